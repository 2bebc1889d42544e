//! A shard whose replicas all lose their disks comes back from the other validators.
//!
//! The checker compares every replica's accounts with its model, so a shard that resumes has every
//! finalized transfer.

use std::time::Duration;

use basalt_chain::{MIN_CYCLE_BLOCKS, SnapshotCycle};
use basalt_protocol::{MIN_ENDORSED_RETENTION_BLOCKS, Message, ProtocolConfig};
use basalt_sim::{FaultKind, Interceptor, Outage, Recipients, Scenario, Simulation, Violation};
use basalt_types::{AccountId, Bitmap, Height, PeerId, ShardId, ValidatorId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const VALIDATOR_COUNT: u16 = 32;
/// Outlasts the retention of blocks and endorsed chunks, and the interval of pruning.
const RETENTION_BLOCKS: u32 = MIN_ENDORSED_RETENTION_BLOCKS as u32 + 32;

/// Each shard has an eighth of the stake, so its replicas are neither endorsers nor holders.
fn build_scenario() -> Scenario {
    Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 8)
}

fn find_certified(simulation: &Simulation) -> Option<&SnapshotCycle> {
    simulation.head().state().snapshot_cycles().find_certified(SHARD).map(AsRef::as_ref)
}

/// Runs until a cycle of [`SHARD`] that starts after now is certified, and returns it.
fn certify_new_snapshot(simulation: &mut Simulation) -> Result<SnapshotCycle, Violation> {
    let height = simulation.head().height();
    simulation.run_until(6 * MIN_CYCLE_BLOCKS as u32 * SECOND, |state| {
        find_certified(state).is_some_and(|cycle| cycle.start_height > height)
    })?;
    Ok(find_certified(simulation).unwrap().clone())
}

fn wipe_disks(simulation: &mut Simulation, nodes: &[PeerId]) -> TestResult {
    let count_wiped = |state: &Simulation| state.counters().get("fault.empty_disk");
    let expected_count = count_wiped(simulation) + nodes.len() as u64;
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), nodes.to_vec(), SECOND);
    simulation.run_for(SECOND / 2)?;
    assert_eq!(count_wiped(simulation), expected_count);
    Ok(())
}

/// Wipes the replicas of [`SHARD`], and runs until everything has recovered.
fn recover_shard(simulation: &mut Simulation) -> TestResult {
    wipe_disks(simulation, &list_replicas(simulation, SHARD))?;
    simulation.run_until_recovered()?;
    assert!(simulation.counters().get("node.recovery_started") > 0);
    Ok(())
}

/// Returns the first holders of `cycle` that have just under a third of stake.
fn select_faulty_holders(simulation: &Simulation, cycle: &SnapshotCycle) -> Vec<PeerId> {
    let holders = simulation.head().draw_holders(cycle, 0);
    holders.members()[..usize::from(VALIDATOR_COUNT) / 3].iter().map(|&id| id.into()).collect()
}

/// Lets `rewrite` change the messages of `senders`. It returns whether to deliver each.
fn rewrite_messages(
    senders: Vec<PeerId>,
    rewrite: impl Fn(&mut Message) -> bool + 'static,
) -> Option<Interceptor> {
    Some(Box::new(move |from, _, message| {
        let mut message = message.clone();
        let is_delivered = !senders.contains(&from) || rewrite(&mut message);
        Vec::from_iter(is_delivered.then_some((Duration::ZERO, message)))
    }))
}

fn get_last_chunk_height(simulation: &Simulation, shard: ShardId) -> Height {
    simulation.head().ledger().shards()[shard.as_index()].last_chunk.height
}

#[test]
fn shard_recovers_once_its_first_snapshot_is_certified() -> TestResult {
    // The snapshot has several parts.
    let mut simulation = Simulation::new(Scenario { account_count: 40_000, ..build_scenario() });
    assert_eq!(certify_new_snapshot(&mut simulation)?.start_height, Height(1));
    let traffic = simulation.take_traffic();
    let [local, crossing] =
        [false, true].map(|flag| traffic.contains_key(&("snapshot_part", flag)));
    assert!(local && !crossing, "holders must download from their own region");
    recover_shard(&mut simulation)?;
    // The recovered replicas supply the next snapshot.
    certify_new_snapshot(&mut simulation).map(drop)
}

#[test]
fn first_cycle_runs_at_two_ticks_a_block_without_further_holders() -> TestResult {
    let mut scenario = Scenario { account_count: 4 * 40_000, ..Scenario::new(get_seed(), 16, 4) };
    scenario.parameters.repair_after_blocks = Some(16);
    scenario.config.snapshot_interval_blocks = ProtocolConfig::default().snapshot_interval_blocks;
    let mut simulation = Simulation::new(scenario);
    simulation.run_until(60 * SECOND, |state| find_certified(state).is_some())?;
    // The first 8 blocks have one tick each.
    let (head, cycles) = (simulation.head(), simulation.head().state().snapshot_cycles());
    assert!(cycles.count_ticks(SHARD, head.height()) >= 2 * head.height().0 - 12);
    let cycle = find_certified(&simulation).unwrap().clone();
    for slice in cycle.iter_slices() {
        let holders = simulation.head().draw_holders(&cycle, slice.index);
        let key = (SHARD, cycle.snapshot_height(), cycle.get_slice_parts(slice.index).start);
        let has_part = |&id: &ValidatorId| {
            simulation.get_store(id.into()).unwrap().slice_parts().contains(&key)
        };
        let storing = Vec::from_iter(holders.members().iter().copied().filter(has_part));
        assert_eq!(storing, holders.initial_members(), "slice {} was extended", slice.index);
    }
    recover_shard(&mut simulation)
}

#[test]
fn empty_node_starts_from_the_head_and_backfills_the_blocks() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.config.retention_blocks = None;
    scenario.config.snapshot_interval_blocks = ProtocolConfig::default().snapshot_interval_blocks;
    let mut simulation = Simulation::new(scenario);
    finalize_blocks(&mut simulation, 80)?;
    let wiped = list_replicas(&simulation, SHARD)[0];
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let is_replay =
            matches!(message, Message::Blocks(blocks) if blocks[0].block.header.height.0 < 80);
        (to != wiped || !is_replay).then_some(Duration::ZERO)
    }));
    wipe_disks(&mut simulation, &[wiped])?;
    simulation.run_for(SECOND)?;
    simulation.run_until(10 * SECOND, |state| is_current(state, wiped))?;
    simulation.run_until_recovered()?;
    assert!(simulation.get_store(wiped).unwrap().blocks().contains(&Height(1)));
    Ok(())
}

#[test]
fn parts_above_the_message_limit_are_certified_and_restore_replicas() -> TestResult {
    // The only part of each shard has over 10 MiB.
    let scenario = Scenario::new(get_seed(), 8, 2);
    let scenario = Scenario { account_count: 2400, nonce_range_count: 1000, ..scenario };
    let mut simulation = Simulation::new(scenario);
    certify_new_snapshot(&mut simulation)?;
    let replicas = list_replicas(&simulation, SHARD);
    wipe_disks(&mut simulation, &replicas[..1])?;
    simulation.run_until_recovered()?;
    assert!(simulation.take_traffic().keys().any(|&(kind, _)| kind == "snapshot_range"));
    Ok(())
}

#[test]
fn shard_without_a_certified_snapshot_recovers_from_its_opening_state() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    let replicas = list_replicas(&simulation, SHARD);
    simulation.set_interceptor(rewrite_messages(replicas.clone(), |message| {
        !matches!(message, Message::SnapshotPart { .. })
    }));
    finalize_blocks(&mut simulation, 2 * RETENTION_BLOCKS)?;
    assert_eq!(find_certified(&simulation), None);
    // Without a backup, the disks revert to the genesis.
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), replicas.clone(), SECOND);
    simulation.run_for(SECOND / 2)?;
    replicas.into_iter().for_each(|replica| simulation.restore_backup(replica));
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn replicas_that_withhold_snapshots_release_nothing() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    let cycle = certify_new_snapshot(&mut simulation)?;
    let replicas = list_replicas(&simulation, SHARD);
    // They keep acknowledging blocks, which must not let endorsers delete the chunks.
    simulation.set_interceptor(rewrite_messages(replicas, |message| {
        !matches!(message, Message::SnapshotPart { .. })
    }));
    finalize_blocks(&mut simulation, RETENTION_BLOCKS)?;
    assert_eq!(find_certified(&simulation), Some(&cycle));
    simulation.set_interceptor(None);
    recover_shard(&mut simulation)
}

#[test]
fn replicas_with_disks_from_before_or_after_the_snapshot_recover() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    certify_new_snapshot(&mut simulation)?;
    let replicas = list_replicas(&simulation, SHARD);
    // The other two disks revert to the genesis.
    simulation.inject_fault(FaultKind::Backup, replicas[..2].to_vec(), Duration::ZERO);
    finalize_blocks(&mut simulation, 20)?;
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), replicas, 20 * SECOND);
    simulation.run_until_recovered()?;
    assert_eq!(simulation.counters().get("fault.old_disk"), 4);
    Ok(())
}

#[test]
fn holders_do_not_sign_for_a_forged_part() -> TestResult {
    let mut scenario = build_scenario();
    let replicas = list_replicas(&Simulation::new(scenario.clone()), SHARD);
    scenario.adversary.validators = replicas.iter().map(|peer| ValidatorId(peer.0)).collect();
    let mut simulation = Simulation::new(scenario);
    simulation.set_interceptor(rewrite_messages(replicas, |message| {
        if let Message::SnapshotPart { shard: SHARD, bytes, .. } = message {
            bytes[10] ^= 1;
        }
        true
    }));
    finalize_blocks(&mut simulation, MIN_CYCLE_BLOCKS as u32)?;
    assert_eq!(find_certified(&simulation), None);
    assert!(simulation.counters().get("node.peer_banned") > 0);
    Ok(())
}

#[test]
fn shard_recovers_although_a_third_of_stake_signed_and_serves_nothing() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    let cycle = certify_new_snapshot(&mut simulation)?;
    finalize_blocks(&mut simulation, 10)?;
    // One honest signer remains. The others also claim to have endorsed every chunk.
    let faulty = select_faulty_holders(&simulation, &cycle);
    simulation.set_interceptor(rewrite_messages(faulty, |message| match message {
        Message::Inventory { heights, .. } => {
            *heights = Bitmap::from_indexes(8192, 0..8192);
            true
        }
        Message::Chunks(chunks) => chunks.iter().all(|chunk| chunk.header.shard != SHARD),
        Message::SnapshotPart { shard, .. } => *shard != SHARD,
        Message::ChunkHeaders(_) => false,
        _ => true,
    }));
    recover_shard(&mut simulation)
}

#[test]
fn further_holders_certify_a_snapshot_while_a_third_of_stake_is_silent() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    finalize_blocks(&mut simulation, 1)?;
    let cycle = simulation.head().state().snapshot_cycles().find_running(SHARD).unwrap().clone();
    let faulty = select_faulty_holders(&simulation, &cycle);
    simulation.set_interceptor(rewrite_messages(faulty, |message| {
        !matches!(message, Message::SliceShare { .. } | Message::SnapshotPart { .. })
    }));
    simulation.run_until(MIN_CYCLE_BLOCKS as u32 * SECOND, |state| {
        find_certified(state) == Some(&cycle)
    })?;
    simulation.set_interceptor(None);
    recover_shard(&mut simulation)
}

#[test]
fn shard_recovers_after_holders_have_lost_their_disks_too() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    let cycle = certify_new_snapshot(&mut simulation)?;
    let holders = select_faulty_holders(&simulation, &cycle);
    // With the four replicas, just under a third of stake loses its disks in this cycle.
    wipe_disks(&mut simulation, &holders[..6])?;
    finalize_blocks(&mut simulation, 10)?;
    recover_shard(&mut simulation)
}

#[test]
fn faulty_replicas_cannot_prevent_the_recovery_with_offers() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    certify_new_snapshot(&mut simulation)?;
    finalize_blocks(&mut simulation, 12)?;
    let mut faulty = list_replicas(&simulation, SHARD);
    let wiped = faulty.pop().unwrap();
    simulation.set_interceptor(rewrite_messages(faulty, |message| {
        !matches!(message, Message::SnapshotPart { .. } | Message::Chunks(_))
    }));
    wipe_disks(&mut simulation, &[wiped])?;
    simulation.run_for(SECOND)?;
    simulation.run_until(30 * SECOND, |state| is_current(state, wiped))?;
    assert!(simulation.counters().get("node.recovery_started") > 0);
    Ok(())
}

#[test]
fn shard_without_new_chunks_stays_recoverable() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    finalize_blocks(&mut simulation, 10)?;
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
    finalize_blocks(&mut simulation, 4)?;
    let cycle = certify_new_snapshot(&mut simulation)?;
    assert_eq!(cycle.snapshot_height(), get_last_chunk_height(&simulation, SHARD));
    simulation.set_interceptor(None);
    recover_shard(&mut simulation)
}

#[test]
fn batches_from_before_the_snapshot_are_still_credited() -> TestResult {
    const DESTINATION: ShardId = ShardId(1);
    let mut scenario = build_scenario();
    scenario.workload.recipients = Recipients::Shard(DESTINATION);
    let mut simulation = start_simulation(scenario)?;
    let accounts = [SHARD, DESTINATION].map(|shard| AccountId(16 + u64::from(shard.0)));
    let transfer = build_transfer(&simulation, accounts, 1000, 7);
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == DESTINATION));
    simulation.submit_transaction(list_replicas(&simulation, SHARD)[0], transfer);
    finalize_blocks(&mut simulation, RETENTION_BLOCKS)?;
    let snapshot_height = find_certified(&simulation).unwrap().snapshot_height();
    let inbox = simulation.head().ledger().get_inbox(DESTINATION);
    assert!(
        inbox.iter().any(|entry| entry.id.source == SHARD && entry.id.height < snapshot_height)
    );

    // Only the endorsers of the source chunk have the batch now.
    let replicas = [SHARD, DESTINATION].map(|shard| list_replicas(&simulation, shard)).concat();
    wipe_disks(&mut simulation, &replicas)?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

/// The promises exclude this adversary. It costs the shard, but no wrong answer and no other shard.
#[test]
fn shard_stays_stalled_while_every_holder_is_lost() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    certify_new_snapshot(&mut simulation)?;
    let nodes = simulation.scenario().iter_nodes().collect();
    simulation.set_interceptor(rewrite_messages(nodes, |message| {
        !matches!(message, Message::SnapshotPart { shard: SHARD, .. })
    }));
    let replicas = list_replicas(&simulation, SHARD);
    wipe_disks(&mut simulation, &replicas)?;
    finalize_blocks(&mut simulation, 20)?;
    let (head, ledger) = (simulation.head(), simulation.head().ledger());
    assert!(head.spec().iter_shards().all(|shard| ledger.is_stalled(shard) == (shard == SHARD)));
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

/// Runs until the latest chunk of [`SHARD`] is late and leaves the rest of a batch unapplied.
fn divide_batch(simulation: &mut Simulation) -> TestResult {
    const BYTES_PER_SECOND: u32 = 30_000;
    simulation.set_interceptor(build_filter(|_, _, message| {
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == SHARD);
        let witness_bytes = manifest.map(|manifest| manifest.layout.witness_bytes);
        let delay = witness_bytes.map(|bytes| SECOND / 2 + SECOND * bytes / BYTES_PER_SECOND);
        Some(delay.unwrap_or_default())
    }));
    finalize_blocks(simulation, 8)?;
    let replica = list_replicas(simulation, ShardId(1))[0];
    for index in 0..2000 {
        let accounts = [1 + 8 * (index % 32), 8 * (index * 104_729 % 5000)].map(AccountId);
        simulation.submit_transaction(replica, build_transfer(simulation, accounts, index / 32, 1));
    }
    simulation.run_until(60 * SECOND, |state| {
        let chunks = list_chunks(get_latest_blocks(state, 1), SHARD);
        chunks.iter().any(|one| one.header.delay_blocks > 0 && one.header.partial_batch.is_some())
    })
}

#[test]
fn recovery_continues_a_batch_that_a_late_chunk_applied_in_part() -> TestResult {
    for is_in_snapshot in [false, true] {
        let mut scenario = Scenario { account_count: 40_000, ..build_scenario() };
        scenario.workload.requests_per_second = 0;
        let mut simulation = Simulation::new(scenario);
        certify_new_snapshot(&mut simulation)?;
        divide_batch(&mut simulation)?;
        simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
        if is_in_snapshot {
            finalize_blocks(&mut simulation, 3)?;
            certify_new_snapshot(&mut simulation)?;
        }
        let snapshot_height = find_certified(&simulation).unwrap().snapshot_height();
        assert_eq!(snapshot_height == get_last_chunk_height(&simulation, SHARD), is_in_snapshot);
        let chunks = list_chunks(simulation.blocks(), SHARD);
        assert!(chunks.last().unwrap().header.partial_batch.is_some());
        simulation.set_interceptor(None);
        recover_shard(&mut simulation)?;
    }
    Ok(())
}

/// A replica that is this far behind prefers a snapshot, and no newer one exists.
#[test]
fn recovery_replays_more_than_four_default_snapshot_intervals() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    let interval_blocks = ProtocolConfig::default().snapshot_interval_blocks;
    scenario.config.snapshot_interval_blocks = interval_blocks;
    let mut simulation = Simulation::new(scenario);
    let cycle = certify_new_snapshot(&mut simulation)?;
    let nodes = simulation.scenario().iter_nodes().collect();
    simulation.set_interceptor(rewrite_messages(nodes, |message| {
        !matches!(message, Message::SliceShare { slice, .. } if slice.shard == SHARD)
            && !matches!(message, Message::SnapshotPart { shard: SHARD, .. })
    }));
    finalize_blocks(&mut simulation, 4 * interval_blocks.get() as u32 + 64)?;
    let replicas = list_replicas(&simulation, SHARD);
    wipe_disks(&mut simulation, &replicas)?;
    // The holders of later cycles have no parts, so they cannot shorten the replay.
    simulation.set_interceptor(None);
    simulation.run_until(60 * SECOND, |state| replicas.iter().any(|&id| is_current(state, id)))?;
    assert_eq!(find_certified(&simulation), Some(&cycle));
    simulation.run_until_recovered()
}

#[test]
fn holders_in_a_region_without_replicas_store_their_slices() -> TestResult {
    // Three validators keep the label of the last region, too few for a replica of every shard.
    let (region, mislabeled_validators) = ([3, 7, 11], (15..32).step_by(4).map(PeerId).collect());
    let mut simulation = Simulation::new(Scenario {
        account_count: 40_000,
        mislabeled_validators,
        ..build_scenario()
    });
    let mut holder_count = 0;
    for shard in (0..8).map(ShardId) {
        let find_cycle = |state: &Simulation| {
            state.head().state().snapshot_cycles().find_certified(shard).cloned()
        };
        simulation
            .run_until(2 * MIN_CYCLE_BLOCKS as u32 * SECOND, |one| find_cycle(one).is_some())?;
        let cycle = find_cycle(&simulation).unwrap();
        assert!(cycle.start_height.0 <= MIN_CYCLE_BLOCKS, "the first cycle of {shard} failed");
        if list_replicas(&simulation, shard).iter().any(|replica| region.contains(&replica.0)) {
            continue;
        }
        let holders = simulation.head().draw_holders(&cycle, 0);
        for &holder in holders.initial_members().iter().filter(|id| region.contains(&id.0)) {
            let store = simulation.copy_store(holder.into());
            let has_part =
                |index| store.slice_parts().contains(&(shard, cycle.snapshot_height(), index));
            assert!(cycle.get_slice_parts(0).all(has_part), "shard {shard}, holder {holder}");
            holder_count += 1;
        }
    }
    println!("{holder_count} holders had no replica in their region");
    recover_shard(&mut simulation)
}

#[test]
fn holders_replace_stored_parts_that_do_not_match_the_snapshot() -> TestResult {
    let mut simulation = Simulation::new(build_scenario());
    let find_running = |state: &Simulation| {
        state.head().state().snapshot_cycles().find_running(SHARD).map(|one| one.snapshot_height())
    };
    simulation.run_until(60 * SECOND, |state| find_running(state).is_some())?;
    let (height, replicas) =
        (find_running(&simulation).unwrap(), list_replicas(&simulation, SHARD));
    // The records have valid checksums.
    for node in (0..VALIDATOR_COUNT).map(PeerId).filter(|node| !replicas.contains(node)) {
        let parts = simulation.get_store(node).unwrap().slice_parts();
        parts.put((SHARD, height, 0), &vec![1; 100]).unwrap();
    }
    simulation
        .run_until(2 * MIN_CYCLE_BLOCKS as u32 * SECOND, |state| find_certified(state).is_some())?;
    assert_eq!(find_certified(&simulation).unwrap().snapshot_height(), height);
    recover_shard(&mut simulation)
}

#[test]
fn next_cycle_restores_the_copies_of_wiped_holders() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    // Every cycle of a stopped shard has the same parts, which a holder must not assume it has.
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
    finalize_blocks(&mut simulation, 4)?;
    for _ in 0..3 {
        let cycle = certify_new_snapshot(&mut simulation)?;
        let holders = select_faulty_holders(&simulation, &cycle);
        wipe_disks(&mut simulation, &holders[..6])?;
    }
    finalize_blocks(&mut simulation, 10)?;
    simulation.set_interceptor(None);
    recover_shard(&mut simulation)
}

#[test]
fn shard_recovers_with_the_open_holds_of_its_snapshot() -> TestResult {
    let mut simulation = Simulation::new(Scenario { hold_share: 1.0, ..build_scenario() });
    simulation.run_until(300 * SECOND, |state| {
        find_certified(state).is_some_and(|cycle| cycle.summary.hold_count > 0)
    })?;
    recover_shard(&mut simulation)
}

#[test]
fn recovered_replicas_fetch_the_chunks_below_the_snapshot_from_their_endorsers() -> TestResult {
    let mut scenario = build_scenario();
    scenario.config.retention_blocks = None;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, RETENTION_BLOCKS)?;
    let snapshot_height = certify_new_snapshot(&mut simulation)?.snapshot_height();
    let blocks = get_latest_blocks(&simulation, MIN_ENDORSED_RETENTION_BLOCKS as usize - 8);
    let heights = Vec::from_iter(list_chunks(blocks, SHARD).iter().map(|one| one.header.height));
    assert!(heights[8] < snapshot_height);
    // The backfill is slower than the endorsers' usual retention.
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::History { shard: Some(_), .. })).then_some(Duration::ZERO)
    }));
    let replicas = list_replicas(&simulation, SHARD);
    wipe_disks(&mut simulation, &replicas)?;
    finalize_blocks(&mut simulation, RETENTION_BLOCKS + 32)?;
    simulation.set_interceptor(None);
    simulation.run_until(60 * SECOND, |state| {
        replicas.iter().all(|&node| {
            let chunks = state.get_store(node).unwrap().get_shard(SHARD).unwrap().chunks();
            heights.iter().all(|height| chunks.contains(height))
        })
    })
}

#[test]
fn shard_recovers_once_its_endorsed_chunks_are_readable_again() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    certify_new_snapshot(&mut simulation)?;
    finalize_blocks(&mut simulation, 4)?;
    let replicas = list_replicas(&simulation, SHARD);
    let fail_reads = |simulation: &Simulation, range: std::ops::Range<usize>| {
        for disk in (0..VALIDATOR_COUNT).map(|node| simulation.get_disk(PeerId(node))) {
            let files = disk.list_files();
            for (path, _) in files.iter().filter(|(path, _)| path.starts_with("endorsed-chunks/")) {
                disk.fail_reads(path, range.clone()).unwrap();
            }
        }
    };
    wipe_disks(&mut simulation, &replicas)?;
    fail_reads(&simulation, 0..usize::MAX);
    simulation.run_for(25 * SECOND)?;
    let stalled_height = get_last_chunk_height(&simulation, SHARD);
    assert!(stalled_height.saturating_add(20) < simulation.head().height());
    fail_reads(&simulation, 0..0);
    simulation.run_until(30 * SECOND, |state| get_last_chunk_height(state, SHARD) > stalled_height)
}

#[test]
fn replica_with_an_empty_disk_fetches_old_chunks_whose_credits_are_pending() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.workload.recipients = Recipients::Shard(SHARD);
    let mut simulation = start_simulation(scenario)?;
    // The shard stops with a batch in its inbox, since its sources refuse transfers soon afterwards.
    simulation.run_until(10 * SECOND, |state| {
        state.head().ledger().iter_pending_chunks().any(|(_, source)| source != SHARD)
    })?;
    let stopped = list_replicas(&simulation, SHARD);
    simulation.inject_lasting_fault(FaultKind::Outage(Outage::Kill), stopped);
    finalize_blocks(&mut simulation, RETENTION_BLOCKS)?;
    let (height, source) = simulation.head().ledger().iter_pending_chunks().next().unwrap();
    assert!(height.0 < 16, "{height}");
    let wiped = list_replicas(&simulation, source)[0];
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [wiped], SECOND);
    simulation.run_for(SECOND / 2)?;
    simulation.erase_disk(wiped);
    simulation.run_for(2 * SECOND)?;
    simulation.run_until(60 * SECOND, |state| state.is_history_reported_complete(wiped))?;
    let store = simulation.get_store(wiped).unwrap();
    assert!(store.blocks().contains(&height));
    assert!(store.get_shard(source).unwrap().chunks().contains(&height));
    Ok(())
}
