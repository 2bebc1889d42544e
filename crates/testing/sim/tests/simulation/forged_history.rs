//! A node that is far behind, and a peer with every key of an ended epoch. The simulator fails a test
//! as soon as a node finalizes a block that is off the chain.

use std::time::Duration;

use basalt_protocol::{
    HaltCause, HeightMessage, HistoryRecords, MAX_TRUST_AGE_MS, Message, SafetyMessage,
};
use basalt_sim::{
    FaultKind, Outage, START_UNIX_MS, Scenario, Simulation, Violation, build_rotation,
};
use basalt_types::{
    Commit, FinalizedBlock, Height, PeerId, Round, ShardId, SigningPayload, ValidatorId, Vote,
    VoteKind, encoding::encode,
};

use crate::support::*;

const FORGER: PeerId = PeerId(0);
const VALIDATOR: PeerId = PeerId(3);
const OBSERVER: PeerId = PeerId(4);

/// Returns a chain that has rotated every genesis key.
fn start_rekeyed_chain(archive: bool) -> Simulation {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    (scenario.observers, scenario.config.retention_blocks) = (vec![vec![ShardId(0)]], None);
    scenario.config.archive = archive;
    (0..4).for_each(|index| scenario.plan_change(vec![build_rotation(ValidatorId(index))]));
    let mut simulation = start_simulation(scenario).unwrap();
    simulation.finish_changes().unwrap();
    simulation
}

/// Returns a valid block that conflicts with the final one at `height`, signed with the keys of its
/// epoch, and the encoded state after it.
pub fn forge_block(simulation: &Simulation, height: Height) -> (FinalizedBlock, Vec<u8>) {
    let index = height.0 as usize - 1;
    let (parent, original) =
        (&simulation.blocks()[index - 1].head, &simulation.blocks()[index].finalized.block);
    let (proposer, timestamp_ms) = (original.header.proposer, original.header.timestamp_ms + 1);
    let block = parent.build_block(proposer, timestamp_ms, original.body.clone()).unwrap();
    let kind = VoteKind::Precommit(block.header.compute_hash());
    let payload = SigningPayload::Vote(Vote { height, round: Round(0), kind });
    let precommits = simulation.sign_by_all(parent.validators(), payload);
    let commit = Commit { round: Round(0), precommits };
    let forged = FinalizedBlock { block: block.into(), commit };
    let state = encode(parent.apply_finalized_block(&forged).unwrap().state());
    (forged, state)
}

/// Drops the answers to the block requests of `target`, and replaces those of [`FORGER`] by `messages`.
fn replace_synced_blocks(simulation: &mut Simulation, target: PeerId, messages: Vec<Message>) {
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        if to != target || !matches!(message, Message::Blocks(_) | Message::Checkpoint { .. }) {
            return vec![(Duration::ZERO, message.clone())];
        }
        let sent = messages.iter().filter(|_| from == FORGER);
        sent.map(|message| (Duration::ZERO, message.clone())).collect()
    })));
}

/// Erases the disk of `target`, sends it `messages`, and requires that it then stores the whole chain.
pub fn check_replay(mut simulation: Simulation, target: PeerId, messages: Vec<Message>) {
    replace_synced_blocks(&mut simulation, target, Vec::new());
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [target], SECOND);
    simulation.run_for(20 * SECOND).unwrap();
    replace_synced_blocks(&mut simulation, target, messages);
    for _ in 0..20 {
        match simulation.run_for(SECOND) {
            Err(Violation::HonestPeerBanned { peer: FORGER, .. }) => {}
            result => result.unwrap(),
        }
    }

    simulation.set_interceptor(None);
    let block_count = simulation.blocks().len();
    simulation.run_for(60 * SECOND).unwrap();
    let store = simulation.copy_store(target);
    for record in &simulation.blocks()[..block_count] {
        let stored = store.blocks().get(&record.head.height()).unwrap().unwrap();
        assert_eq!(stored.block.header.compute_hash(), record.head.hash());
    }
}

#[test]
fn node_that_is_far_behind_keeps_no_block_that_retired_keys_have_forged() {
    for archive in [false, true] {
        let simulation = start_rekeyed_chain(archive);
        let first_block = simulation.blocks()[0].finalized.clone();
        let blocks = vec![first_block, forge_block(&simulation, Height(2)).0];
        check_replay(simulation, OBSERVER, vec![Message::Blocks(blocks)]);
    }
}

#[test]
fn node_that_is_far_behind_takes_no_checkpoint_that_retired_keys_have_forged() {
    let mut simulation = start_rekeyed_chain(false);
    let mut config = simulation.scenario().config.clone();
    config.snapshot_interval_blocks = 4.try_into().unwrap();
    simulation.set_config(config);
    let (block, state) = forge_block(&simulation, Height(20));
    check_replay(simulation, OBSERVER, vec![Message::Checkpoint { block, state }]);
}

#[test]
fn validator_that_is_far_behind_decides_no_block_that_retired_keys_have_forged() {
    let simulation = start_rekeyed_chain(true);
    let FinalizedBlock { block, commit } = forge_block(&simulation, Height(2)).0;
    let kind = VoteKind::Precommit(block.header.compute_hash());
    let vote = Vote { height: Height(2), round: commit.round, kind };
    let certificate = basalt_types::VoteCertificate { vote, aggregate: commit.precommits };
    let true_blocks = vec![simulation.blocks()[0].finalized.clone()];
    let messages = vec![
        Message::Blocks(true_blocks),
        Message::AtHeight(Height(2), HeightMessage::Certificate(certificate)),
        Message::AtHeight(Height(2), HeightMessage::Candidate(block)),
    ];
    check_replay(simulation, VALIDATOR, messages);
}

/// Erases the observer's disk, and lets a forged block reach it 10 s before any honest answer.
fn start_early_forgery() -> Simulation {
    let mut simulation = start_rekeyed_chain(false);
    let blocks =
        vec![simulation.blocks()[0].finalized.clone(), forge_block(&simulation, Height(2)).0];
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        match (from, to, message) {
            (FORGER, OBSERVER, _) => vec![(Duration::ZERO, Message::Blocks(blocks.clone()))],
            (_, OBSERVER, _) => vec![(10 * SECOND, message.clone())],
            _ => vec![(Duration::ZERO, message.clone())],
        }
    })));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [OBSERVER], SECOND);
    simulation
}

/// No node can tell such a block from a final one, so retired keys must stay secret for as long as
/// a node trusts them.
#[test]
fn node_whose_trust_has_expired_stores_no_forged_block_that_precedes_every_honest_answer() {
    let mut simulation = start_early_forgery();
    let start_ms = START_UNIX_MS + (simulation.now() + SECOND).as_millis() as u64;
    simulation.set_trust_confirmation(OBSERVER, start_ms - MAX_TRUST_AGE_MS);
    let expected = Violation::Halted { node: OBSERVER, cause: HaltCause::TrustExpired };
    assert_eq!(simulation.run_for(60 * SECOND), Err(expected));
    assert_eq!(simulation.run_for(60 * SECOND), Ok(()));
    assert_eq!(simulation.copy_store(OBSERVER).blocks().list_keys(..), []);
}

#[test]
fn trust_expires_in_a_running_node_unless_a_third_of_stake_confirms_it() {
    for is_isolated in [false, true] {
        let mut scenario = Scenario::new(get_seed(), 4, 2);
        scenario.observers = vec![Vec::new()];
        let mut simulation = start_simulation(scenario).unwrap();
        simulation.set_trust_confirmation(OBSERVER, START_UNIX_MS - MAX_TRUST_AGE_MS + 40_000);
        simulation.set_interceptor(build_filter(move |from, to, _| {
            (!is_isolated || to != OBSERVER || from == FORGER).then_some(Duration::ZERO)
        }));
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [OBSERVER], SECOND);
        let halt = Violation::Halted { node: OBSERVER, cause: HaltCause::TrustExpired };
        assert_eq!(simulation.run_for(60 * SECOND).err(), is_isolated.then_some(halt));
    }
}

#[test]
fn node_that_has_stored_a_forged_block_halts_once_it_reaches_honest_validators() {
    let mut simulation = start_early_forgery();
    let result = simulation.run_for(60 * SECOND);
    assert!(matches!(result, Err(Violation::ConflictingBlock { .. })), "{result:?}");
    simulation.set_interceptor(None);
    for _ in 0..60 {
        match simulation.run_for(SECOND) {
            Err(Violation::Halted { .. } | Violation::HonestPeerBanned { .. }) => {}
            result => result.unwrap(),
        }
    }
    let causes = [VALIDATOR, OBSERVER].map(|node| simulation.get_halt_cause(node));
    assert_eq!(causes, [None, Some(HaltCause::ReplacedHead { height: Height(2) })]);
}

#[test]
fn archive_takes_a_checkpoint_if_no_peer_has_the_links_to_an_ended_epoch() -> TestResult {
    let mut simulation = start_rekeyed_chain(true);
    finalize_blocks(&mut simulation, 80)?;
    simulation.set_interceptor(Some(Box::new(|_, to, message| {
        let message = match message {
            Message::History { shard: None, .. } if to == OBSERVER => Message::History {
                shard: None,
                records: HistoryRecords::Blocks(Default::default()),
            },
            Message::Blocks(blocks) if to == OBSERVER => Message::Blocks(blocks[..1].to_vec()),
            message => message.clone(),
        };
        vec![(Duration::ZERO, message)]
    })));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [OBSERVER], SECOND);
    simulation.run_for(2 * SECOND)?;
    let first_height = simulation.head().validators().first_height();
    simulation.run_until(60 * SECOND, |state| {
        state.get_status(OBSERVER).is_some_and(|status| status.height >= first_height)
    })
}

#[test]
fn epoch_proof_that_contradicts_the_own_chain_proves_a_fork() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    let mut simulation = start_simulation(scenario.clone())?;
    scenario.plan_change(vec![build_rotation(ValidatorId(0))]);
    let mut branch = start_simulation(scenario)?;
    branch.finish_changes()?;
    let head = finalize_blocks(&mut branch, 1)?[0].finalized.to_finalized_header();
    let proofs = branch.head().spec().list_epoch_proofs(0, 1);
    finalize_blocks(&mut simulation, head.header.height.0 as u32 + 5)?;

    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut messages = vec![message.clone()];
        if from == FORGER && matches!(message, Message::Pong { .. }) {
            messages.push(Message::Safety(SafetyMessage::Head(head.clone().into())));
            messages.push(Message::EpochProofs(proofs.clone()));
        }
        messages.into_iter().map(|message| (Duration::ZERO, message)).collect()
    })));
    for _ in 0..20 {
        match simulation.run_for(SECOND) {
            Err(Violation::Halted { .. }) => {}
            result => result?,
        }
    }
    for node in simulation.scenario().iter_nodes() {
        let cause = simulation.get_halt_cause(node);
        assert!(matches!(cause, Some(HaltCause::ConflictingCommits { .. })), "{node}: {cause:?}");
        assert_eq!(simulation.copy_store(node).epoch_proofs().list_keys(..), [], "{node}");
    }
    Ok(())
}
