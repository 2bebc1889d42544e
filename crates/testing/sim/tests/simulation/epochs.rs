//! Changes of the validator set.

use basalt_chain::ACTIVATION_DELAY_BLOCKS;
use basalt_protocol::{
    HaltCause, HeightMessage, HistoryRecords, Message, SafetyMessage, VotingState,
};
use basalt_sim::{
    FaultKind, Outage, Recipients, Scenario, Simulation, Violation, build_currency_addition,
    build_rotation,
};
use basalt_types::{
    AccountId, Amount, Block, ChangeError, Commit, CurrencyId, Edit, FinalizedBlock, Height,
    Operation, PeerId, ProtocolVersion, Reference, Round, ShardId, SigningPayload, Transaction,
    ValidatorId, Vote, VoteKind,
};

use crate::support::*;

const LEAVING: ValidatorId = ValidatorId(1);
const POWER_LOSS: FaultKind = FaultKind::Outage(Outage::PowerLoss);

/// Runs until the head is `block_count` blocks below the first height of `epoch`.
fn approach_epoch(simulation: &mut Simulation, epoch: u32, block_count: u64) -> TestResult {
    assert!((2..ACTIVATION_DELAY_BLOCKS).contains(&block_count));
    simulation.run_until(600 * SECOND, |state| {
        let pending =
            state.head().state().epochs().pending().filter(|one| one.change.epoch == epoch);
        let first_height = pending.and_then(|pending| pending.find_first_height());
        first_height
            .is_some_and(|height| height.count_blocks_since(state.head().height()) <= block_count)
    })
}

fn get_voting_state(simulation: &Simulation, node: impl Into<PeerId>) -> Option<VotingState> {
    simulation.get_status(node.into()).map(|status| status.voting_state)
}

#[test]
fn replaces_a_validator_under_load_without_a_late_block_or_a_missing_chunk() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 8, 4);
    scenario.workload.requests_per_second = 10;
    scenario.observers = vec![vec![ShardId(0)]];
    let joiner = scenario.plan_replacement(LEAVING);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    finalize_blocks(&mut simulation, 10)?;

    let blocks = &simulation.blocks()[3..];
    assert!(blocks.iter().all(|record| record.finalized.commit.round == Round(0)));
    assert!(blocks.windows(2).all(|pair| pair[1].finalized_at - pair[0].finalized_at < 2 * SECOND));
    assert_eq!(find_longest_gap(blocks), 0);
    let placement = simulation.head().placement();
    assert_eq!(placement.iter_followed_shards(LEAVING).count(), 0);
    assert!(
        simulation.head().spec().iter_shards().all(|shard| placement.get_replicas(shard).len()
            == simulation.head().spec().genesis_placement().get_replicas(shard).len())
    );
    assert_eq!(get_voting_state(&simulation, joiner), Some(VotingState::Voting));
    let retired = simulation.get_status(LEAVING.into()).unwrap();
    assert!(
        retired.voting_state == VotingState::Observing
            && retired.height.next() >= simulation.head().height()
    );
    simulation.run_until_recovered()
}

#[test]
fn survives_a_loss_of_all_power_at_each_height_around_an_activation() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 5, 2);
    scenario.plan_replacement(LEAVING);
    scenario.changes[1]
        .edits
        .push(Edit::SetRegion { validator: ValidatorId(2), region: "moved".into() });
    let mut simulation = start_simulation(scenario)?;
    for epoch in [1, 2] {
        approach_epoch(&mut simulation, epoch, 4)?;
        for _ in 0..7 {
            simulation.inject_fault(POWER_LOSS, simulation.scenario().iter_nodes(), SECOND);
            finalize_blocks(&mut simulation, 1)?;
        }
        assert_eq!(simulation.head().validators().epoch(), epoch);
    }
    simulation.run_until_recovered()
}

#[test]
fn finalizes_the_last_block_of_an_epoch_from_its_stored_proof_without_a_quorum() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 5, 2);
    scenario.plan_change(vec![build_rotation(LEAVING)]);
    let mut simulation = start_simulation(scenario)?;
    approach_epoch(&mut simulation, 1, 2)?;
    let (stopped, survivors) = ([PeerId(0), LEAVING.into()], [2, 3, 4].map(PeerId));
    let pending = simulation.head().state().epochs().pending().unwrap();
    let last_height = pending.find_first_height().unwrap().saturating_sub(1);
    simulation.set_interceptor(Some(Box::new(move |_, to, message| {
        let vote = match message {
            Message::AtHeight(_, HeightMessage::Vote(signed)) => Some(signed.vote),
            Message::AtHeight(_, HeightMessage::Certificate(certificate)) => Some(certificate.vote),
            _ => None,
        };
        let is_last_precommit = vote.is_some_and(|vote| {
            vote.height == last_height && matches!(vote.kind, VoteKind::Precommit(_))
        });
        let is_delivered = !is_last_precommit || !survivors.contains(&to);
        Vec::from_iter(is_delivered.then(|| (std::time::Duration::ZERO, message.clone())))
    })));
    simulation.run_until(60 * SECOND, |state| state.head().height() == last_height)?;

    // A power loss between the sync of the proof and that of its block leaves the block only in locks.
    let proof = simulation.head().spec().list_epoch_proofs(0, 1).remove(0);
    for node in survivors {
        let proofs = simulation.get_store(node).unwrap().epoch_proofs();
        proofs.put(last_height, &proof).and_then(|()| proofs.sync()).unwrap();
    }
    simulation.inject_fault(POWER_LOSS, stopped, 300 * SECOND);
    simulation.inject_fault(POWER_LOSS, survivors, SECOND);
    simulation.run_for(SECOND / 100)?;
    simulation.set_interceptor(None);
    for node in survivors {
        assert!(!simulation.copy_store(node).blocks().contains(&last_height), "node {node}");
    }
    simulation.run_until(60 * SECOND, |state| {
        survivors
            .iter()
            .all(|&node| state.get_status(node).is_some_and(|one| one.height == last_height))
    })?;
    simulation.run_until_recovered()
}

#[test]
fn validator_that_restarts_during_its_rotation_votes_with_the_new_key() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    scenario.plan_change(vec![build_rotation(LEAVING)]);
    let mut simulation = start_simulation(scenario)?;
    approach_epoch(&mut simulation, 1, 2)?;
    simulation.inject_fault(POWER_LOSS, [LEAVING], SECOND);
    finalize_blocks(&mut simulation, 12)?;
    // No quorum exists without the rotated validator.
    simulation.inject_fault(POWER_LOSS, [ValidatorId(0)], 60 * SECOND);
    let stopped_at = simulation.now();
    finalize_blocks(&mut simulation, 5)?;
    assert!(simulation.now() < stopped_at + 60 * SECOND);
    simulation.run_until_recovered()
}

#[test]
fn validator_and_observer_with_empty_disks_cross_several_epochs_by_proofs() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 6, 2);
    scenario.config.retention_blocks = Some(8);
    scenario.observers = vec![vec![ShardId(1)]];
    let joiner = scenario.plan_replacement(LEAVING);
    scenario.plan_change(vec![build_rotation(ValidatorId(0))]);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    finalize_blocks(&mut simulation, 40)?;
    for node in [PeerId(0), joiner.into(), PeerId(7)] {
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
        finalize_blocks(&mut simulation, 20)?;
        let store = simulation.copy_store(node);
        assert_eq!(store.epoch_proofs().list_keys(..).len(), 3);
        assert!(!store.blocks().contains(&Height(1)), "node {node} did not replay the chain");
    }
    simulation.run_until_recovered()
}

#[test]
fn offline_joiner_gets_no_stake() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    let joiner = scenario.plan_replacement(LEAVING);
    let swap = scenario.changes[1].edits.clone();
    let mut simulation = start_simulation(scenario)?;
    simulation.inject_fault(POWER_LOSS, [joiner], 60 * SECOND);
    finalize_blocks(&mut simulation, 50)?;
    assert_eq!(
        simulation.approve_change(swap),
        Err(ChangeError::OfflineValidator { validator: joiner })
    );
    simulation.run_until_recovered()
}

#[test]
fn shard_recovers_from_the_holders_of_an_earlier_epoch() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.plan_change(vec![Edit::RemoveValidator { validator: LEAVING }]);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    let shard = ShardId(3);
    let certified = simulation.head().state().snapshot_cycles().find_certified(shard).unwrap();
    assert!(certified.start_height < simulation.head().validators().first_height());
    let replicas = list_replicas(&simulation, shard);
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), replicas.clone(), SECOND);
    simulation.run_until_recovered()?;
    assert_eq!(simulation.counters().get("fault.empty_disk"), replicas.len() as u64);
    assert!(simulation.counters().get("node.recovery_started") > 0);
    Ok(())
}

#[test]
fn chain_of_version_3_switches_to_version_4_with_the_epoch_that_activates_it() -> TestResult {
    let scenario = Scenario::new(get_seed(), 8, 4);
    let mut scenario = Scenario { genesis_version: ProtocolVersion::V3, ..scenario };
    scenario.workload.requests_per_second = 10;
    scenario.plan_change(vec![Edit::ActivateVersion { version: 4, is_forced: false }]);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    simulation.inject_fault(POWER_LOSS, simulation.scenario().iter_nodes(), SECOND);
    simulation.run_until_recovered()?;
    for record in simulation.blocks() {
        let header = &record.finalized.block.header;
        let expected = if header.epoch == 0 { ProtocolVersion::V3 } else { ProtocolVersion::V4 };
        assert_eq!(header.version, expected, "height {}", header.height);
    }
    assert_eq!(simulation.head().ledger().rules().version, ProtocolVersion::V4);
    Ok(())
}

#[test]
fn outdated_release_halts_before_it_signs_in_the_epoch_of_a_new_version() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    scenario.plan_change(vec![Edit::ActivateVersion { version: 7, is_forced: false }]);
    let mut simulation = start_simulation(scenario)?;
    approach_epoch(&mut simulation, 1, 2)?;
    let first_height = simulation.head().height().saturating_add(2);
    simulation.set_interceptor(build_filter(move |from, _, message| {
        assert!(
            !matches!(message, Message::AtHeight(height, _) if *height >= first_height),
            "node {from} sent {message:?}"
        );
        Some(std::time::Duration::ZERO)
    }));
    let cause = HaltCause::OutdatedRelease { min_version: 7 };
    for _ in 0..2 {
        while let Err(violation) = simulation.run_for(10 * SECOND) {
            assert!(
                matches!(violation, Violation::Halted { cause: actual, .. } if actual == cause),
                "{violation}"
            );
        }
        assert!(
            simulation
                .scenario()
                .iter_nodes()
                .all(|node| simulation.get_halt_cause(node) == Some(cause))
        );
        simulation.inject_fault(
            FaultKind::Outage(Outage::Kill),
            simulation.scenario().iter_nodes(),
            SECOND,
        );
    }
    assert_eq!(simulation.head().height().next(), first_height);
    Ok(())
}

/// Returns a conflicting block 2 that the genesis validators have signed.
fn forge_old_block(simulation: &Simulation) -> FinalizedBlock {
    let mut block = Block::clone(&simulation.blocks()[1].finalized.block);
    block.header.timestamp_ms += 1;
    let kind = VoteKind::Precommit(block.header.compute_hash());
    let payload = SigningPayload::Vote(Vote { height: block.header.height, round: Round(0), kind });
    let precommits = simulation.sign_by_all(simulation.head().spec().genesis_validators(), payload);
    FinalizedBlock { block: block.into(), commit: Commit { round: Round(0), precommits } }
}

/// Makes `LEAVING` answer each ping with `forged` too, and serve it in place of the real block.
fn spread_forged_block(simulation: &mut Simulation, forged: FinalizedBlock) {
    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut messages = vec![message.clone()];
        match &mut messages[0] {
            Message::History { records: HistoryRecords::Blocks(blocks), .. } => {
                blocks
                    .entry(forged.block.header.height)
                    .and_modify(|block| *block = forged.clone());
            }
            Message::Pong { .. } if from == LEAVING.into() => {
                messages.push(Message::Safety(SafetyMessage::Head(
                    forged.to_finalized_header().into(),
                )));
            }
            _ => {}
        }
        messages.into_iter().map(|message| (std::time::Duration::ZERO, message)).collect()
    })));
}

#[test]
fn keys_of_an_old_epoch_neither_halt_a_node_nor_replace_its_history() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    scenario.config.retention_blocks = None;
    let mut unchanged = start_simulation(scenario.clone())?;
    let forged = forge_old_block(&unchanged);
    spread_forged_block(&mut unchanged, forged);
    assert!(matches!(unchanged.run_for(20 * SECOND), Err(Violation::Halted { .. })));

    scenario.plan_change(vec![build_rotation(ValidatorId(0))]);
    scenario.plan_change(vec![build_rotation(ValidatorId(2))]);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    finalize_blocks(&mut simulation, 2)?;
    let (forged, target) = (forge_old_block(&simulation), PeerId(3));
    spread_forged_block(&mut simulation, forged.clone());
    let disk = simulation.get_disk(target);
    disk.corrupt_file("blocks/0000000000.log", Vec::clear).unwrap();
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [target], SECOND);
    finalize_blocks(&mut simulation, 30)?;
    let blocks = simulation.copy_store(target);
    assert!(blocks.blocks().contains(&Height(3)), "the backfill has reached the forged height");
    assert_eq!(blocks.blocks().get(&forged.block.header.height).unwrap(), None);
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn credits_of_a_stalled_shard_apply_once_after_a_replica_and_an_endorser_has_retired() -> TestResult
{
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.workload.recipients = Recipients::Shard(ShardId(0));
    scenario.workload.requests_per_second = 10;
    scenario.plan_replacement(LEAVING);
    let mut simulation = start_simulation(scenario)?;
    approach_epoch(&mut simulation, 1, 2)?;
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == ShardId(0)));
    simulation.finish_changes()?;
    let first_height = simulation.head().validators().first_height();
    assert!(
        simulation.head().ledger().iter_pending_chunks().any(|(height, _)| height < first_height)
    );
    simulation.inject_lasting_fault(POWER_LOSS, vec![LEAVING.into()]);
    finalize_blocks(&mut simulation, 20)?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn added_currency_circulates_from_its_treasury_and_survives_the_loss_of_its_shard() -> TestResult {
    const GBP: CurrencyId = CurrencyId(3);
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.workload.requests_per_second = 0;
    scenario.plan_change(vec![build_currency_addition()]);
    let mut simulation = start_simulation(scenario)?;
    let [treasury, local, remote] = [1, 5, 2].map(AccountId);
    let send_pounds = |simulation: &mut Simulation, [from, to]: [AccountId; 2], nonce, amount| {
        let (amount, reference) = (Amount(amount), Reference::default());
        let operation = Operation::Transfer { to, currency: GBP, amount, reference };
        let transfer = build_transfer(simulation, [from, to], nonce, 1);
        let node = list_replicas(simulation, simulation.head().spec().get_shard(from))[0];
        simulation.submit_transaction(node, Transaction { operation, ..transfer });
        finalize_blocks(simulation, 5)?;
        Ok([treasury, local, remote].map(|account| simulation.get_balance(account, GBP).0))
    };
    assert_eq!(send_pounds(&mut simulation, [treasury, remote], 0, 1)?, [5000, 0, 0]);
    simulation.finish_changes()?;
    finalize_blocks(&mut simulation, 2)?;
    assert_eq!(send_pounds(&mut simulation, [treasury, remote], 1, 5001)?, [5000, 0, 0]);
    assert_eq!(send_pounds(&mut simulation, [treasury, remote], 2, 3000)?, [2000, 0, 3000]);
    assert_eq!(send_pounds(&mut simulation, [treasury, local], 3, 2000)?, [0, 2000, 3000]);
    let replicas = list_replicas(&simulation, ShardId(1));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), replicas, SECOND);
    simulation.run_until_recovered()?;
    // An empty treasury gets no second supply.
    assert_eq!(send_pounds(&mut simulation, [treasury, local], 4, 1)?, [0, 2000, 3000]);
    assert_eq!(send_pounds(&mut simulation, [remote, treasury], 0, 700)?, [700, 2000, 2300]);
    simulation.run_until_recovered()
}
