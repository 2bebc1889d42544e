//! Minorities that try to take over the proposer role, the schedule or a lock.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Behavior, OPENING_BALANCE, Scenario, Simulation};
use basalt_types::{AccountId, PeerId, Round, ShardId, Transaction, ValidatorId, Vote, VoteKind};

use crate::support::*;

const BLOCKS_PER_TRANSFER: u32 = 4;
const MAX_RETRY_BLOCKS: u32 = 50;

/// Makes the first `faulty_count` validators Byzantine, and gives them `stake_percent` of the stake.
fn build_scenario(
    validator_count: u16,
    faulty_count: u16,
    stake_percent: u64,
    behaviors: &[Behavior],
) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count.into(), 2);
    let (faulty_stakes, honest_stakes) = scenario.stakes.split_at_mut(faulty_count.into());
    faulty_stakes.fill(stake_percent * honest_stakes.len() as u64);
    honest_stakes.fill((100 - stake_percent) * u64::from(faulty_count));
    scenario.workload.requests_per_second = 0;
    scenario.adversary.validators = (0..faulty_count).map(ValidatorId).collect();
    scenario.adversary.behaviors = behaviors.to_vec();
    scenario.adversary.probability = 1.0;
    scenario
}

/// Submits the transfers that an honest replica has not accepted yet. A run of empty blocks stalls a
/// shard, and transfers to it are then refused retryably.
fn submit_transfers(simulation: &mut Simulation, transfers: &mut Vec<Transaction>) {
    let chain_id = *simulation.head().spec().chain_id();
    let honest_replica = list_replicas(simulation, ShardId(0)).into_iter().max().unwrap();
    transfers.retain(|transfer| !simulation.is_accepted(&transfer.compute_hash(&chain_id)));
    for transfer in transfers {
        simulation.submit_transaction(honest_replica, transfer.clone());
    }
}

/// `block_count` must put 1.25 times the share over three standard deviations above the share.
fn check_block_share(
    validator_count: u16,
    faulty_count: u16,
    stake_percent: u64,
    block_count: u32,
) -> TestResult {
    let behaviors = [
        Behavior::SteerProposers,
        Behavior::WithholdReveal,
        Behavior::ObstructRounds,
        Behavior::WithholdChunks,
    ];
    let mut simulation =
        start_simulation(build_scenario(validator_count, faulty_count, stake_percent, &behaviors))?;
    let (mut coalition_count, mut replaced_count) = (0, 0);
    let mut unaccepted = Vec::new();
    for block_index in 0..block_count {
        if block_index % BLOCKS_PER_TRANSFER == 0 {
            let nonce = (block_index / BLOCKS_PER_TRANSFER).into();
            unaccepted.push(build_transfer(&simulation, [AccountId(0), AccountId(1)], nonce, 1));
        }
        submit_transfers(&mut simulation, &mut unaccepted);
        let base_proposer = simulation.head().duties().get_base_proposer();
        let proposer = finalize_blocks(&mut simulation, 1)?[0].finalized.block.header.proposer;
        coalition_count += u64::from(proposer.0 < faulty_count);
        replaced_count += u32::from(base_proposer.0 >= faulty_count && proposer != base_proposer);
    }
    println!(
        "{stake_percent}% of stake proposed {coalition_count} of {block_count} blocks in {:.0?}",
        simulation.now()
    );
    assert!(
        100 * 100 * coalition_count <= 125 * stake_percent * u64::from(block_count),
        "the coalition exceeded its share of blocks"
    );
    assert_eq!(replaced_count, 0, "honest base proposers lost their heights");
    assert_eq!(simulation.counters().get("node.peer_banned"), 0);
    for _ in 0..MAX_RETRY_BLOCKS {
        submit_transfers(&mut simulation, &mut unaccepted);
        finalize_blocks(&mut simulation, 1)?;
    }
    simulation.run_until_recovered()?;
    let expected_balance = OPENING_BALANCE.0 + u64::from(block_count / BLOCKS_PER_TRANSFER);
    assert_eq!(simulation.get_balance(AccountId(1), USD).0, expected_balance);
    Ok(())
}

#[test]
fn twentieth_of_stake_proposes_only_its_share() -> TestResult {
    check_block_share(7, 2, 5, 3000)
}

#[test]
fn fifth_of_stake_proposes_only_its_share() -> TestResult {
    check_block_share(15, 3, 20, 700)
}

/// Proposals use relays at this size.
#[test]
fn third_of_stake_proposes_only_its_share() -> TestResult {
    check_block_share(36, 12, 33, 600)
}

#[test]
fn false_absences_end_with_the_next_honest_block() -> TestResult {
    let scenario = build_scenario(12, 4, 33, &[Behavior::FalseAbsence]);
    let mut simulation = start_simulation(Scenario { region_count: 1, ..scenario })?;
    let mut affected_count = 0;
    for record in finalize_blocks(&mut simulation, 120)? {
        let duties = record.head.following_duties();
        if record.head.validators().iter_validators().any(|id| !duties.is_present(id)) {
            assert!(record.finalized.block.header.proposer.0 < 4, "height {}", duties.height());
            affected_count += 1;
        }
    }
    assert!(affected_count > 0);
    Ok(())
}

#[test]
fn empty_blocks_do_not_shrink_honest_chunks() -> TestResult {
    let mut scenario = build_scenario(12, 4, 33, &[Behavior::OmitChunks]);
    (scenario.account_count, scenario.region_count) = (20_000, 1);
    (scenario.workload.requests_per_second, scenario.workload.max_batch_length) = (10, 80);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 10)?;
    for _ in 0..40 {
        finalize_blocks(&mut simulation, 1)?;
        // From the blocks alone, the budget would fall to its minimum of 32,000 bytes.
        let byte_budget = simulation.get_status(PeerId(11)).unwrap().shards[0].byte_budget;
        assert!(byte_budget > 48_000, "byte_budget {byte_budget}");
    }
    Ok(())
}

#[test]
fn early_empty_blocks_do_not_move_the_schedule() -> TestResult {
    const HONEST_NODE: PeerId = PeerId(11);
    for region_count in [1, 4] {
        let scenario = build_scenario(12, 4, 33, &[Behavior::RushProposal]);
        let mut simulation = start_simulation(Scenario { region_count, ..scenario })?;
        finalize_blocks(&mut simulation, 60)?;
        let mut starts = Vec::new();
        for _ in 0..60 {
            let height = finalize_blocks(&mut simulation, 1)?[0].head.height();
            simulation.run_until(SECOND, |state| {
                state.get_status(HONEST_NODE).unwrap().height == height
            })?;
            starts.extend(simulation.get_height_start(HONEST_NODE));
        }
        for interval in starts.windows(2).map(|pair| pair[1] - pair[0]) {
            assert!(
                interval.abs_diff(SECOND) < SECOND / 100,
                "region_count={region_count}, interval {interval:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn forged_prevotes_do_not_release_the_locks_of_a_finalized_block() -> TestResult {
    let mut simulation = start_simulation(build_scenario(7, 2, 28, &[Behavior::ForgedPrevotes]))?;
    let get_proposer = |state: &Simulation, round| state.head().duties().get_proposer(Round(round));
    simulation.run_until(100 * SECOND, |state| {
        get_proposer(state, 0).0 >= 2 && get_proposer(state, 1).0 < 2
    })?;
    // Only the honest proposer of round 0 learns that its block is final.
    let (proposer, height) =
        (PeerId::from(get_proposer(&simulation, 0)), simulation.head().height().next());
    let is_hidden = move |vote: Vote| {
        (vote.height, vote.round) == (height, Round(0))
            && matches!(vote.kind, VoteKind::Precommit(_))
    };
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let is_dropped = match message {
            Message::AtHeight(_, HeightMessage::Vote(signed)) => {
                to != proposer && is_hidden(signed.vote)
            }
            Message::AtHeight(_, HeightMessage::Certificate(commit)) => is_hidden(commit.vote),

            _ => false,
        };
        (!is_dropped).then_some(Duration::ZERO)
    }));
    assert_eq!(finalize_blocks(&mut simulation, 1)?[0].finalized.commit.round, Round(0));
    simulation.inject_fault(ISOLATION, [proposer], 60 * SECOND);
    let count_forgeries =
        |state: &Simulation| state.counters().get(Behavior::ForgedPrevotes.into());
    let earlier_count = count_forgeries(&simulation);
    let locked_node = (2..7).map(PeerId).find(|&node| node != proposer).unwrap();
    simulation
        .run_until(30 * SECOND, |state| state.get_status(locked_node).unwrap().height == height)?;
    assert!(count_forgeries(&simulation) > earlier_count);
    Ok(())
}
