use std::{collections::BTreeSet, time::Duration};

use basalt_protocol::{HeightMessage, Message, VotingState};
use basalt_sim::{FaultKind, Interceptor, Outage, Scenario};
use basalt_types::{PeerId, Round, ShardId, ValidatorId};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const NODE: PeerId = PeerId(0);

#[test]
fn finality_returns_after_a_total_power_loss_at_any_point_of_a_height() -> TestResult {
    (0..20).into_par_iter().try_for_each(|step: u32| {
        let mut simulation = start_simulation(Scenario::new(get_seed() + u64::from(step), 5, 2))?;
        simulation.run_for(SECOND * step / 20)?;
        let height = simulation.head().height();
        simulation.inject_fault(
            FaultKind::Outage(Outage::PowerLoss),
            (0..5).map(PeerId),
            3600 * SECOND,
        );
        simulation.run_until_recovered()?;
        assert!(simulation.head().height() > height);
        Ok(())
    })
}

#[test]
fn validator_with_an_old_or_empty_disk_does_not_vote_during_a_halt() -> TestResult {
    for outage in [Outage::OldDisk, Outage::EmptyDisk] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
        finalize_blocks(&mut simulation, 5)?;
        simulation.inject_fault(FaultKind::Outage(outage), [NODE], SECOND);
        simulation.inject_fault(FaultKind::Pause, [1, 2].map(PeerId), 30 * SECOND);
        simulation.run_for(29 * SECOND)?;
        let voting_state = simulation.get_status(NODE).map(|status| status.voting_state);
        assert_eq!(voting_state, Some(VotingState::Rejoining), "{outage:?}");
        simulation.run_until_recovered()?;
    }
    Ok(())
}

#[test]
fn full_disk_stops_the_node_and_it_recovers() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 5, 2))?;
    simulation.inject_fault(FaultKind::FullDisk, [NODE], 10 * SECOND);
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.get_status(NODE), None);
    simulation.run_until_recovered()
}

#[test]
fn absent_validator_loses_its_duties_and_regains_them() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 8, 2))?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [NODE], 200 * SECOND);
    finalize_blocks(&mut simulation, 8)?;
    let blocks = finalize_blocks(&mut simulation, 150)?;
    assert!(blocks.iter().all(|record| !record.head.duties().is_present(ValidatorId(NODE.0))));
    assert_eq!(count_chunks(blocks), 2 * 150);
    simulation.run_until_recovered()?;
    assert!(simulation.head().duties().is_present(ValidatorId(NODE.0)));
    assert_eq!(simulation.counters().get("node.snapshot_installed"), 1);
    Ok(())
}

#[test]
fn disk_use_is_bounded_by_retention() -> TestResult {
    check_disk_use(Scenario { uses_payment_ids: false, ..Scenario::new(get_seed(), 4, 2) })?;
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    // Like the history, the payment set must be full before the first measurement.
    (scenario.parameters.payment_id_window_ms, scenario.parameters.max_expiry_blocks) =
        (Some(32_000), 8);
    check_disk_use(scenario)
}

fn check_disk_use(scenario: Scenario) -> TestResult {
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 160)?;
    let initial_bytes = simulation.count_disk_bytes(NODE);
    finalize_blocks(&mut simulation, 480)?;
    let final_bytes = simulation.count_disk_bytes(NODE);
    assert!(final_bytes < initial_bytes * 5 / 4, "{initial_bytes} bytes grew to {final_bytes}");
    Ok(())
}

#[test]
fn lagging_nodes_never_serve_a_read_below_a_finalized_height() -> TestResult {
    let mut scenario =
        Scenario { observers: vec![vec![ShardId(0)]], ..Scenario::new(get_seed(), 5, 2) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let lagging_nodes = [NODE, PeerId(5)];
    simulation.inject_fault(ISOLATION, lagging_nodes, 10 * SECOND);
    for _ in 0..60 {
        lagging_nodes
            .into_iter()
            .chain([PeerId(1)])
            .for_each(|node| simulation.request_read_barrier(node));
        simulation.run_for(SECOND / 3)?;
    }
    simulation.run_until_recovered()?;
    assert!(simulation.counters().get("client.read_refused") > 0);
    assert!(simulation.counters().get("client.read_answered") >= 60 + 2 * 30);
    Ok(())
}

#[test]
fn sync_survives_power_loss_at_each_stage_a_second_sync_and_a_stalled_source() -> TestResult {
    (0..24).into_par_iter().try_for_each(|step: u32| {
        let mut simulation = start_simulation(Scenario {
            account_count: 40_000,
            ..Scenario::new(get_seed() + u64::from(step), 7, 2)
        })?;
        finalize_blocks(&mut simulation, 10)?;
        let replicas = list_replicas(&simulation, ShardId(0));
        let (node, stalled_source) = (replicas[0], replicas[1]);
        simulation.set_interceptor(build_filter(move |from, _, message| {
            (from != stalled_source || !matches!(message, Message::SnapshotPart { .. }))
                .then_some(Duration::ZERO)
        }));
        for _ in 0..2 {
            simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
            simulation.run_for(SECOND * step / 8)?;
            simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [node], Duration::ZERO);
            simulation.run_for(Duration::ZERO)?;
            assert!(!is_current(&simulation, node));
            simulation.run_until(30 * SECOND, |state| is_current(state, node))?;
        }
        Ok(())
    })
}

#[test]
fn shard_recovers_from_one_replica_whose_only_snapshot_was_downloaded() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 12, 3);
    scenario.config = basalt_protocol::ProtocolConfig {
        retention_blocks: Some(32),
        signature_hints: false,
        ..Default::default()
    };
    scenario.workload.requests_per_second = 1;
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, ShardId(0));
    finalize_blocks(&mut simulation, 260)?;
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [replicas[0]], SECOND);
    // The endorsers prune the chunk of the snapshot at height 256 within these blocks.
    finalize_blocks(&mut simulation, 100)?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), replicas[2..].to_vec(), 600 * SECOND);
    // The shard is suspended, and the blocks with its chunk headers are pruned too.
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [replicas[1]], 450 * SECOND);
    simulation.run_for(450 * SECOND)?;
    simulation.run_until(30 * SECOND, |state| is_current(state, replicas[1]))?;
    assert_eq!(simulation.counters().get("node.snapshot_installed"), 2);
    Ok(())
}

#[test]
fn validator_resumes_after_its_peers_lost_the_head_that_they_reported() -> TestResult {
    list_seeds(8).try_for_each(restart_after_head_reports)
}

fn restart_after_head_reports(seed: u64) -> TestResult {
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..Scenario::new(seed, 4, 2) })?;
    let (peers, last_peer) = ([1, 2].map(PeerId), PeerId(3));
    simulation.inject_fault(ISOLATION, [NODE], 5 * SECOND);
    simulation.set_interceptor(build_filter(|_, to, message| {
        (to != NODE || matches!(message, Message::HeadReply(_))).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 8)?;

    // The peers report the block that was just finalized, and lose power before they write it.
    simulation.inject_fault(FaultKind::SlowDisk { latency: 10 * SECOND }, peers, SECOND / 5);
    simulation.inject_fault(FaultKind::FullDisk, peers, SECOND / 5);
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [NODE], SECOND / 20);
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), peers, SECOND);
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [last_peer], 60 * SECOND);
    simulation.run_for(SECOND)?;
    simulation.set_interceptor(None);
    let height = simulation.head().height();
    simulation.run_until(10 * SECOND, |state| state.head().height() > height)
}

#[test]
fn proposer_that_loses_its_disk_does_not_sign_its_round_again() -> TestResult {
    for outage in [Outage::OldDisk, Outage::EmptyDisk] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
        let proposer = PeerId::from(simulation.head().duties().get_proposer(Round(0)));
        simulation.inject_fault(FaultKind::Backup, [proposer], Duration::ZERO);
        simulation.set_interceptor(drop_votes_except_from(proposer));
        simulation.run_for(3 * SECOND)?;
        simulation.inject_fault(FaultKind::Outage(outage), [proposer], SECOND);
        simulation.run_for(20 * SECOND)?;
        let voting_state = simulation.get_status(proposer).map(|status| status.voting_state);
        assert_eq!(voting_state, Some(VotingState::Rejoining), "{outage:?}");
        simulation.set_interceptor(None);
        simulation.run_until_recovered()?;
    }
    Ok(())
}

#[test]
fn false_head_replies_cannot_exclude_a_restarted_validator() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 4, 2))?;
    simulation.set_interceptor(Some(Box::new(|from, _, message| {
        let mut message = message.clone();
        if let (PeerId(1), Message::HeadReply(reply)) = (from, &mut message) {
            reply.height.0 = u64::MAX;
        }
        vec![(Duration::ZERO, message)]
    })));
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [NODE], SECOND);
    simulation.run_until_recovered()?;
    assert_eq!(
        simulation.get_status(NODE).map(|status| status.voting_state),
        Some(VotingState::Voting)
    );
    Ok(())
}

#[test]
fn detected_rollback_is_remembered_after_every_node_restarts() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    let proposer = PeerId::from(simulation.head().duties().get_proposer(Round(0)));
    simulation.inject_fault(FaultKind::Backup, [proposer], Duration::ZERO);
    simulation.set_interceptor(drop_votes_except_from(proposer));
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [proposer], SECOND);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(simulation.counters().get("node.rollback_detected"), 1);

    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), (0..7).map(PeerId), SECOND);
    simulation.run_for(20 * SECOND)?;
    let voting_state = simulation.get_status(proposer).map(|status| status.voting_state);
    assert_eq!(voting_state, Some(VotingState::Rejoining));
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

/// The round then never ends, and its collectors hold the prevote of `voter`.
fn drop_votes_except_from(voter: PeerId) -> Option<Interceptor> {
    build_filter(move |from, _, message| {
        let is_vote = matches!(message, Message::AtHeight(_, HeightMessage::Vote(_)));
        (from == voter || !is_vote).then_some(Duration::ZERO)
    })
}

#[test]
fn rounds_without_a_proposal_are_short_and_the_next_block_has_acknowledgements() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 13, 2))?;
    simulation.set_interceptor(build_filter(|_, _, message| match message {
        Message::AtHeight(_, HeightMessage::Proposal { proposal, .. }) if proposal.round.0 < 4 => {
            None
        }
        _ => Some(Duration::ZERO),
    }));
    let start = simulation.now();
    let record = &finalize_blocks(&mut simulation, 1)?[0];
    assert_eq!(record.finalized.commit.round, Round(4));
    assert!(record.finalized.block.body.acknowledgements.is_some());
    assert!(record.finalized_at - start < 5 * SECOND, "{:?}", record.finalized_at - start);
    Ok(())
}

#[test]
fn blocks_continue_while_every_disk_is_slower_than_the_proposal_timeout() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    simulation.inject_fault(
        FaultKind::SlowDisk { latency: SECOND },
        (0..7).map(PeerId),
        600 * SECOND,
    );
    let height = simulation.head().height().saturating_add(10);
    simulation.run_until(100 * SECOND, |state| state.head().height() >= height)
}

#[test]
fn archive_replays_all_history_from_other_archives() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    scenario.config.archive = true;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 300)?;
    let initial_bytes = simulation.count_disk_bytes(NODE);
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [NODE], SECOND);
    simulation.run_until_recovered()?;
    assert_eq!(simulation.counters().get("node.snapshot_installed"), 0);
    let final_bytes = simulation.count_disk_bytes(NODE);
    assert!(final_bytes > initial_bytes * 3 / 4, "{final_bytes} of {initial_bytes} bytes");
    Ok(())
}

#[test]
fn consecutive_stopped_proposers_are_skipped_without_their_timeouts() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 13, 2))?;
    let stopped = [0, 1, 2, 3].map(|round| simulation.head().duties().get_proposer(Round(round)));
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), stopped, 60 * SECOND);
    let start = simulation.now();
    let record = &finalize_blocks(&mut simulation, 1)?[0];
    assert_eq!(record.finalized.commit.round, Round(4));
    assert!(record.finalized_at - start < 3 * SECOND, "{:?}", record.finalized_at - start);
    Ok(())
}

#[test]
fn proposals_avoid_stopped_relays_that_are_not_yet_recorded_as_absent() -> TestResult {
    const STOPPED_COUNT: u16 = 13;
    let mut simulation = start_simulation(Scenario::new(get_seed(), 40, 2))?;
    simulation.inject_fault(
        FaultKind::Outage(Outage::Kill),
        (0..STOPPED_COUNT).map(PeerId),
        60 * SECOND,
    );
    let groups = simulation.head().topology().groups().to_vec();
    let find_group =
        move |node: PeerId| groups.iter().position(|ids| ids.contains(&ValidatorId(node.0)));
    let mut acknowledged = BTreeSet::new();
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        match message {
            Message::AtHeight(height, HeightMessage::Acknowledgement { .. }) => {
                acknowledged.insert((*height, to, find_group(from)));
            }
            // A proposer cannot tell the members of a group apart until one has acknowledged the parent.
            Message::AtHeight(height, HeightMessage::Proposal { relay_role: Some(_), .. }) => {
                let is_known =
                    height.0 > 4 || acknowledged.contains(&(*height, from, find_group(to)));
                assert!(
                    to.0 >= STOPPED_COUNT || !is_known,
                    "stopped relay {to} at height {height}"
                );
            }
            _ => {}
        }
        vec![(Duration::ZERO, message.clone())]
    })));
    finalize_blocks(&mut simulation, 3).map(drop)
}

#[test]
fn first_proposal_avoids_relays_that_stop_after_all_have_its_parent() -> TestResult {
    const STOPPED_COUNT: u16 = 13;
    let mut simulation = start_simulation(Scenario::new(get_seed(), 40, 2))?;
    let parent_height = simulation.head().height().next();
    simulation.set_interceptor(build_filter(move |from, to, message| match message {
        Message::AtHeight(height, HeightMessage::Acknowledgement { .. }) => {
            (from.0 >= STOPPED_COUNT || *height <= parent_height).then_some(Duration::ZERO)
        }
        Message::AtHeight(height, HeightMessage::Proposal { relay_role: Some(_), .. }) => {
            let is_allowed = to.0 >= STOPPED_COUNT || *height <= parent_height;
            assert!(is_allowed, "stopped relay {to} at height {height}");
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    simulation.run_until(10 * SECOND, |state| {
        (0..40).all(|id| state.get_status(PeerId(id)).unwrap().height == parent_height)
    })?;
    simulation.inject_fault(
        FaultKind::Outage(Outage::Kill),
        (0..STOPPED_COUNT).map(PeerId),
        60 * SECOND,
    );
    finalize_blocks(&mut simulation, 3).map(drop)
}
