//! What crosses region boundaries, and the repairs that stay within a region.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, MulticastContent, PartRoles, WitnessPart};
use basalt_sim::{
    Hardware, LoadGenerator, Recipients, Scenario, Simulation, Traffic, Violation, Workload,
};
use basalt_types::{PeerId, ValidatorId};

use crate::support::*;

const BLOCK_COUNT: u32 = 6;
const SHARD_COUNT: u16 = 2;

/// Returns a network in which every region has enough members for relays of its own.
fn build_scenario(max_upload_bytes: usize) -> Scenario {
    let workload =
        Workload { requests_per_second: 20, max_batch_length: 8, recipients: Recipients::Uniform };
    let mut scenario =
        Scenario { account_count: 1000, workload, ..Scenario::new(get_seed(), 48, SHARD_COUNT) };
    let config = &mut scenario.config;
    (config.max_direct_bytes, config.part_bytes) = (0, 4000);
    (config.max_upload_bytes, config.fixed_seat_count) = (max_upload_bytes, Some(100));
    scenario
}

fn start_network(max_upload_bytes: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(build_scenario(max_upload_bytes))?;
    simulation.take_traffic();
    Ok(simulation)
}

/// Requires every chunk of the next blocks, and returns their traffic and their witness bytes.
fn measure_traffic(
    simulation: &mut Simulation,
) -> Result<(impl Fn(&'static str, bool) -> Traffic + use<>, u64), Violation> {
    let blocks = finalize_blocks(simulation, BLOCK_COUNT)?;
    assert_eq!(count_chunks(blocks), usize::from(SHARD_COUNT) * BLOCK_COUNT as usize);
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    let witness_bytes = chunks.map(|chunk| u64::from(chunk.witness_bytes)).sum();
    let traffic = simulation.take_traffic();
    Ok((
        move |kind, is_crossing| traffic.get(&(kind, is_crossing)).copied().unwrap_or_default(),
        witness_bytes,
    ))
}

#[test]
fn each_part_enters_each_region_once_with_one_or_two_relay_layers() -> TestResult {
    for max_upload_bytes in [usize::MAX, 0] {
        let mut simulation = start_network(max_upload_bytes)?;
        let mut entries = BTreeSet::new();
        simulation.set_interceptor(build_filter(move |from, to, message| {
            if let Some(part) = message.find_part().filter(|_| from.0 % 4 != to.0 % 4) {
                assert!(entries.insert((part.parts_root, part.index, to.0 % 4)));
            }
            Some(Duration::ZERO)
        }));
        let (get_traffic, witness_bytes) = measure_traffic(&mut simulation)?;
        assert_eq!(get_traffic("witness_part", true).message_count, 0);
        assert_eq!(get_traffic("part_request", false).message_count, 0);
        // Three copies, at most as many standby parts, and proofs and packet headers.
        assert!((3..8).contains(&(get_traffic("relay_part", true).byte_count / witness_bytes)));
    }
    Ok(())
}

/// Drops the messages of the parts with `is_dropped(index)` that `is_hop` selects.
fn drop_parts(
    simulation: &mut Simulation,
    is_hop: fn(&HeightMessage) -> bool,
    is_dropped: fn(u16) -> bool,
) {
    simulation.set_interceptor(build_filter(move |_, _, message| {
        match (message, message.find_part()) {
            (Message::AtHeight(_, hop), Some(part)) if is_hop(hop) && is_dropped(part.index) => {
                None
            }
            _ => Some(Duration::ZERO),
        }
    }));
}

#[test]
fn two_failed_relays_in_every_region_are_repaired_within_it() -> TestResult {
    let hops: [fn(&HeightMessage) -> bool; 2] = [
        |message| matches!(message, HeightMessage::RelayPart { .. }),
        |message| matches!(message, HeightMessage::WitnessPart { .. }),
    ];
    for (max_upload_bytes, is_hop) in [(usize::MAX, hops[0]), (0, hops[0]), (usize::MAX, hops[1])] {
        let mut simulation = start_network(max_upload_bytes)?;
        drop_parts(&mut simulation, is_hop, |index| index < 2);
        let (get_traffic, _) = measure_traffic(&mut simulation)?;
        assert!(get_traffic("part_request", false).message_count > 0);
        assert_eq!(get_traffic("part_request", true).message_count, 0);
    }
    Ok(())
}

/// Each notice costs a signature check on the event loop. Its relay cannot be banned for invalid roles,
/// because it forwards the producer's without a check.
#[test]
fn member_checks_only_the_first_notice_of_a_part_that_exists() -> TestResult {
    type Rewrite = fn(Notice) -> Vec<Notice>;
    type Notice = (WitnessPart, PartRoles);
    let cases: [(&str, Rewrite, bool); 3] = [
        ("unchanged", |notice| vec![notice], true),
        (
            "after invalid roles",
            |(part, roles)| {
                let forged = PartRoles { active: roles.standby.clone(), ..roles.clone() };
                vec![(part.clone(), forged), (part, roles)]
            },
            false,
        ),
        (
            // The sender is the relay of about one in twelve of these indexes.
            "index out of range",
            |(part, roles)| {
                let build_notice = |index| (WitnessPart { index, ..part.clone() }, roles.clone());
                (1000..1100).map(build_notice).collect()
            },
            false,
        ),
    ];
    for (name, rewrite, expects_requests) in cases {
        let mut scenario = build_scenario(usize::MAX);
        (scenario.config.prefetch, scenario.config.part_bytes) = (false, 1 << 20);
        let mut simulation = start_simulation(scenario)?;
        let counts = Rc::new(RefCell::new((0, 0)));
        let shared_counts = counts.clone();
        let min_height = simulation.head().height().saturating_add(3);
        // The member loses every part that has bytes, so only a notice can start its requests.
        let member = PeerId(5);
        let mut relayed_chunks = BTreeSet::new();
        simulation.set_interceptor(Some(Box::new(move |from, to, message| {
            match message {
                Message::AtHeight(height, _) if *height < min_height => {}
                Message::AtHeight(height, HeightMessage::WitnessPart { part, roles })
                    if to == member =>
                {
                    if !part.is_notice() {
                        return Vec::new();
                    }
                    shared_counts.borrow_mut().0 += 1;
                    let notices = rewrite(((**part).clone(), roles.clone()));
                    return Vec::from_iter((0..).zip(notices).map(|(index, (part, roles))| {
                        let notice = HeightMessage::WitnessPart { part: part.into(), roles };
                        let delay = Duration::from_millis(20 * index.min(1));
                        (delay, Message::AtHeight(*height, notice))
                    }));
                }
                // As a relay or a producer, the member has parts anyway.
                Message::AtHeight(height, HeightMessage::RelayPart { part, .. })
                    if to == member || from == member =>
                {
                    relayed_chunks.insert((*height, part.manifest.shard));
                }
                Message::AtHeight(height, HeightMessage::PartRequest { payload_id, .. })
                    if from == member && !relayed_chunks.contains(&(*height, payload_id.shard)) =>
                {
                    shared_counts.borrow_mut().1 += 1;
                }
                _ => {}
            }
            vec![(Duration::ZERO, message.clone())]
        })));
        finalize_blocks(&mut simulation, 10)?;
        let (notice_count, request_count) = counts.take();
        assert!(notice_count >= 4, "{name}: notice_count {notice_count}");
        assert_eq!(request_count > 0, expects_requests, "{name}: request_count {request_count}");
    }
    Ok(())
}

#[test]
fn producer_repairs_a_region_whose_standbys_fail_too() -> TestResult {
    let mut simulation = start_network(usize::MAX)?;
    simulation.set_interceptor(build_filter(|_, to, message| {
        let Message::AtHeight(_, HeightMessage::RelayPart { part, .. }) = message else {
            return Some(Duration::ZERO);
        };
        (to.0 % 4 > 1 || part.index + 1 < part.manifest.layout.data_part_count)
            .then_some(Duration::ZERO)
    }));
    let (get_traffic, _) = measure_traffic(&mut simulation)?;
    assert!(get_traffic("witness_part", true).message_count > 0);
    Ok(())
}

#[test]
fn body_enters_each_region_once_and_no_replica_has_to_fetch_it() -> TestResult {
    let mut simulation = start_network(usize::MAX)?;
    // The bodies of this height may have been sent before the interceptor is set.
    let start_height = simulation.head().height();
    let mut segment_senders = BTreeSet::new();
    let crossing_counts = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let shared_counts = crossing_counts.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        if let Message::AtHeight(height, HeightMessage::RelayPart { part, .. }) = message
            && part.manifest.get_payload_id().is_segment()
        {
            segment_senders.insert((from, *height, part.manifest.shard));
        }
        // A producer of segments sends its successor one early copy. Any other answers a request.
        if let Message::Chunks(chunks) = message
            && chunks.iter().any(|chunk| chunk.header.height > start_height)
        {
            assert!(segment_senders.remove(&(
                from,
                chunks[0].header.height,
                chunks[0].header.shard
            )));
        }
        if let Message::Multicast { multicast, .. } = message
            && matches!(multicast.content, MulticastContent::Chunk { .. })
            && multicast.height > start_height
        {
            *shared_counts.borrow_mut().entry((multicast.height, multicast.shard)).or_default() +=
                usize::from(from.0 % 4 != to.0 % 4);
        }
        Some(Duration::ZERO)
    }));
    _ = measure_traffic(&mut simulation)?;
    assert_eq!(BTreeSet::from_iter(crossing_counts.take().into_values()), BTreeSet::from([3]));
    Ok(())
}

#[test]
fn replicas_do_not_fetch_large_bodies_that_their_block_overtakes() -> TestResult {
    let Scenario { hardware, config, .. } = Scenario::from_reference_hosts(get_seed(), 4);
    let hardware = Hardware { nodes_per_host: 1, core_count: 4.0, ..hardware };
    let base = Scenario::new(get_seed(), 24, SHARD_COUNT);
    let mut scenario = Scenario { hardware, config, account_count: 3000, region_count: 1, ..base };
    scenario.workload.requests_per_second = 0;
    // Each chunk has the cost of 4,000 transfers.
    let mut generator = LoadGenerator::start(scenario, 256_000.0)?;
    generator.run_for(5)?;
    let report = generator.run_for(10)?;
    let [fetched_bytes, multicast_bytes] = ["chunks", "multicast"]
        .map(|kind| report.traffic.get(&(kind, false)).map_or(0, |traffic| traffic.byte_count));
    println!("{fetched_bytes} bytes fetched, {multicast_bytes} by multicast: {report}");
    assert!(10 * fetched_bytes < multicast_bytes);
    assert!(report.read_waits.iter().all(|&wait| wait < Duration::from_millis(100)));
    Ok(())
}

#[test]
fn replica_that_changes_a_relayed_body_cannot_get_its_producer_banned() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, SHARD_COUNT);
    scenario.adversary.validators = (0..4).map(ValidatorId).collect();
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(Some(Box::new(|from, _, message| {
        let mut message = message.clone();
        if let Message::Multicast { multicast, .. } = &mut message
            && let MulticastContent::Chunk { chunk, .. } = &mut multicast.content
            && from < PeerId(4)
            && from != multicast.origin.into()
        {
            std::sync::Arc::make_mut(chunk).body.outcomes.push(basalt_types::Outcome::Applied);
        }
        vec![(Duration::ZERO, message)]
    })));
    simulation.take_traffic();
    // A ban of an honest producer is a violation.
    let (get_traffic, _) = measure_traffic(&mut simulation)?;
    assert!(get_traffic("chunks", false).message_count > 0, "no replica had to fetch a body");
    Ok(())
}

/// The coalition answers pings, so producers choose it as relays. It relays and endorses nothing.
/// Each of its members keeps at most one part, and so requests all others from the producer.
#[test]
fn fifth_of_stake_that_withholds_parts_cannot_exhaust_the_repairs_of_the_producer() -> TestResult {
    const COALITION_SIZE: u16 = 10;
    let mut counts = Vec::new();
    for max_upload_bytes in [usize::MAX, 0] {
        let mut scenario = build_scenario(max_upload_bytes);
        // This quorum needs no member of the coalition.
        scenario.config.fixed_seat_count = Some(180);
        let mut simulation = start_simulation(scenario)?;
        let mut producers = BTreeMap::new();
        simulation.set_interceptor(Some(Box::new(move |from, to, message| {
            let mut copies = vec![(Duration::ZERO, message.clone())];
            if let Some(part) = message.find_part() {
                let producer = *producers.entry(part.parts_root).or_insert(from);
                let is_withheld = from.0 < COALITION_SIZE && from != producer;
                let is_copy =
                    matches!(message, Message::AtHeight(_, HeightMessage::WitnessPart { .. }));
                if is_withheld || (to.0 < COALITION_SIZE && is_copy && part.index > 0) {
                    copies.clear();
                }
            }
            copies
        })));
        counts.push(count_chunks(finalize_blocks(&mut simulation, 20)?));
    }
    // A region whose active relays all withhold learns of no payload, and so requests nothing.
    assert!(counts.iter().sum::<usize>() >= 68, "{counts:?} of 40 chunks each were included");
    Ok(())
}
