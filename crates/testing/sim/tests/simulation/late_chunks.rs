//! Late inclusion, committees that grow, and backup producers.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, sync::Arc, time::Duration};

use basalt_chain::Duties;
use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{
    BlockRecord, FaultKind, Interceptor, LoadGenerator, Outage, Scenario, Simulation, Violation,
};
use basalt_types::{AccountId, Hash, Height, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 4;

fn start_network() -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 16, SHARD_COUNT))?;
    finalize_blocks(&mut simulation, 5)?;
    Ok(simulation)
}

fn start_single_region_network() -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(Scenario {
        region_count: 1,
        ..Scenario::new(get_seed(), 16, SHARD_COUNT)
    })?;
    finalize_blocks(&mut simulation, 5)?;
    Ok(simulation)
}

/// Returns the first height whose chunks nobody has started to build.
fn get_unbuilt_height(simulation: &Simulation) -> Height {
    simulation.head().following_duties().height()
}

/// Returns for the blocks from `height` on the execution height of their chunk of [`SHARD`], counted
/// from `height`.
fn list_execution_offsets(
    simulation: &mut Simulation,
    height: Height,
) -> Result<[Option<u64>; 4], Violation> {
    finalize_blocks(simulation, 5)?;
    Ok(std::array::from_fn(|index| {
        let body = &simulation.blocks()[height.0 as usize - 1 + index].finalized.block.body;
        Some(body.find_chunk(SHARD)?.header.get_execution_height().count_blocks_since(height))
    }))
}

/// Returns the execution height and the shard of an endorsement.
fn find_endorsed(message: &Message) -> Option<(Height, ShardId)> {
    match message {
        Message::AtHeight(height, HeightMessage::Endorsement { shard, .. }) => {
            Some((*height, *shard))
        }
        _ => None,
    }
}

/// The recipients that the announced chunks of [`SHARD`] have declined as unknown, by execution height.
#[derive(Clone, Default)]
struct Declines(Rc<RefCell<BTreeMap<Height, Vec<AccountId>>>>);

impl Declines {
    /// Returns `interceptor`, which then also records the announcements.
    fn wrap_interceptor(&self, interceptor: Option<Interceptor>) -> Option<Interceptor> {
        let (declines, mut interceptor) = (self.clone(), interceptor?);
        Some(Box::new(move |from, to, message| {
            if let Message::AtHeight(_, HeightMessage::ChunkAnnouncement { header, .. }) = message
                && header.shard == SHARD
            {
                declines.0.borrow_mut().insert(header.height, header.unknown_recipients.clone());
            }
            interceptor(from, to, message)
        }))
    }

    /// Returns whether the chunk of `height` is invalid `delay_blocks` later, because the workload
    /// has opened a recipient that it declined.
    fn is_invalid(&self, simulation: &Simulation, height: Height, delay_blocks: usize) -> bool {
        let ledger = simulation.blocks()[height.0 as usize + delay_blocks - 2].head.ledger();
        self.0.borrow().get(&height).into_iter().flatten().any(|&id| ledger.has_account(id))
    }
}

#[test]
fn next_producer_waits_for_a_chunk_that_misses_its_block() -> TestResult {
    let mut simulation = start_network()?;
    let height = get_unbuilt_height(&simulation);
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == SHARD);
        assert_ne!(manifest.as_ref().map(|manifest| manifest.height), Some(height.next()));
        // This witness leaves up to 200 ms early, so a shorter delay can still meet the timeout.
        Some(SECOND * 8 / 10 * manifest.is_some_and(|manifest| manifest.height == height).into())
    }));
    assert_eq!(list_execution_offsets(&mut simulation, height)?, [None, Some(0), Some(2), Some(3)]);
    Ok(())
}

/// The next producer ignores the late chunk's progress, and has its own chunk certified first.
#[test]
fn next_producer_cannot_replace_a_late_chunk() -> TestResult {
    let mut simulation = start_single_region_network()?;
    let height = get_unbuilt_height(&simulation);
    let has_competitor = Rc::new(Cell::new(false));
    let shared_flag = has_competitor.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        if matches!(message, Message::AtHeight(_, HeightMessage::ChunkProgress { .. })) {
            return None;
        }
        shared_flag.update(|flag| flag || find_endorsed(message) == Some((height.next(), SHARD)));
        Some(SECOND * 14 / 10 * (find_endorsed(message) == Some((height, SHARD))).into())
    }));
    assert_eq!(list_execution_offsets(&mut simulation, height)?, [None, Some(0), Some(2), Some(3)]);
    assert!(has_competitor.get());
    Ok(())
}

/// The first block waits until the endorsement deadline, and the second one for 100 ms less.
#[test]
fn complete_block_after_an_omission_closes_before_the_deadline() -> TestResult {
    let mut simulation = start_single_region_network()?;
    let height = get_unbuilt_height(&simulation);
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let is_dropped = find_endorsed(message) == Some((height, SHARD))
            || matches!(message, Message::AtHeight(_, HeightMessage::ChunkProgress { .. }));
        (!is_dropped).then_some(Duration::ZERO)
    }));
    assert_eq!(list_execution_offsets(&mut simulation, height)?, [None, Some(1), Some(2), Some(3)]);
    let blocks = &simulation.blocks()[height.0 as usize - 1..];
    let interval = blocks[1].finalized_at - blocks[0].finalized_at;
    assert!(interval < SECOND * 95 / 100, "{interval:?}");
    Ok(())
}

/// The same after a block without any chunk, which makes the network count as loaded.
#[test]
fn complete_block_after_omissions_of_all_shards_closes_before_the_deadline() -> TestResult {
    for shard_count in [2, SHARD_COUNT] {
        let scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 16, shard_count) };
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 5)?;
        let height = get_unbuilt_height(&simulation);
        simulation.set_interceptor(build_filter(move |_, _, message| {
            let is_dropped = find_endorsed(message).is_some_and(|(other, _)| other == height)
                || matches!(message, Message::AtHeight(_, HeightMessage::ChunkProgress { .. }));
            (!is_dropped).then_some(Duration::ZERO)
        }));
        finalize_blocks(&mut simulation, 3)?;
        let blocks = &simulation.blocks()[height.0 as usize - 1..];
        assert_eq!([blocks[0].chunks.len(), blocks[1].chunks.len()], [0, shard_count.into()]);
        let interval = blocks[1].finalized_at - blocks[0].finalized_at;
        assert!(interval < SECOND * 95 / 100, "shard_count {shard_count}: {interval:?}");
    }
    Ok(())
}

/// They lack the chunks of all shards, because producers wait a second time only in a loaded network.
#[test]
fn chunk_that_two_proposers_lack_is_included_by_the_third() -> TestResult {
    // Among fewer validators, the proposers aggregate half of the chunks themselves too often.
    let mut simulation = start_simulation(Scenario::new(get_seed(), 64, SHARD_COUNT))?;
    finalize_blocks(&mut simulation, 5)?;
    let height = get_unbuilt_height(&simulation);
    simulation.set_interceptor(build_filter(move |_, _, message| match message {
        Message::AtHeight(block_height, HeightMessage::CertifiedChunk(_)) => {
            (!(height..=height.next()).contains(block_height)).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    // A proposer that aggregates the chunk itself includes it sooner.
    let offsets = list_execution_offsets(&mut simulation, height)?;
    assert_eq!(offsets.into_iter().flatten().next(), Some(0), "{offsets:?}");
    assert!(offsets[..3].iter().any(Option::is_some) && offsets[3] == Some(3), "{offsets:?}");
    Ok(())
}

/// How far a faulty producer lets its chunk get.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Deception {
    /// It sends no part and announces nothing.
    Silence,
    /// It sends no part.
    Announcement,
    /// It shows endorsements with a false signature.
    FalseEvidence,
    /// It shows valid endorsements of a third of the seats.
    Evidence,
    /// It shows its certificate only to the replicas.
    Certificate,
    /// It shows that to the proposer of the last block that may include it, and to nobody else.
    WithheldCertificate,
    /// It shows that to the replicas too, except to the producer of the next height.
    SelectiveCertificate,
}

/// Changes the messages about the chunk of [`SHARD`] with `duties`. Its aggregators are faulty, unless one
/// is the next producer.
fn deceive(deception: Deception, duties: Arc<Duties>) -> Option<Interceptor> {
    use Deception::*;
    let (height, mut aggregators) =
        (duties.height(), Vec::from(duties.get_aggregators(SHARD).map(PeerId::from)));
    let next_producer = PeerId::from(duties.predict_chunk_producer(SHARD, height.next()));
    aggregators.retain(|&id| id != next_producer);
    let mut endorsement_counts = BTreeMap::<PeerId, u32>::new();
    Some(Box::new(move |from, to, message| {
        let (mut message, mut delay) = (message.clone(), Duration::ZERO);
        let has_no_parts = matches!(deception, Silence | Announcement);
        let mut is_dropped = has_no_parts
            && find_manifest(&message)
                .is_some_and(|manifest| (manifest.height, manifest.shard) == (height, SHARD));
        if find_endorsed(&message) == Some((height, SHARD)) {
            // The producer has over a third of about 21 members at its deadline, and a quorum only later.
            let count = endorsement_counts.entry(to).or_default();
            *count += 1;
            delay = SECOND * (*count > 10).into();
        }
        match &mut message {
            Message::AtHeight(block_height, HeightMessage::CertifiedChunk(chunk))
                if (chunk.header.height, chunk.header.shard) == (height, SHARD)
                    && aggregators.contains(&from) =>
            {
                is_dropped = !matches!(deception, WithheldCertificate | SelectiveCertificate)
                    || *block_height <= height.next();
            }
            Message::AtHeight(chunk_height, HeightMessage::ChunkProgress { shard, evidence })
                if (*chunk_height, *shard) == (height, SHARD) =>
            {
                is_dropped = deception == Silence;
                if let Some(chunk) = evidence {
                    let committee = duties.find_committee(SHARD, chunk.committee).unwrap();
                    let seat_count: u16 = committee
                        .iter_signers(&chunk.endorsements.signers)
                        .map(|member| member.seat_count)
                        .sum();
                    let shows_certificate = deception == Certificate
                        || (deception == SelectiveCertificate && to != next_producer);
                    is_dropped = seat_count >= committee.size.quorum && !shows_certificate;
                    chunk.endorsements.signature.0[0] ^= 2 * u8::from(deception == FalseEvidence);
                }
            }
            _ => {}
        }
        Vec::from_iter((!is_dropped).then_some((delay, message)))
    }))
}

#[test]
fn faulty_producer_holds_its_shard_at_most_one_block_longer_than_a_silent_one() -> TestResult {
    for (deception, expected) in [
        (Deception::Silence, [None, Some(1), Some(2), Some(3)]),
        (Deception::Announcement, [None, Some(1), Some(2), Some(3)]),
        (Deception::FalseEvidence, [None, Some(1), Some(2), Some(3)]),
        (Deception::Evidence, [None, None, Some(2), Some(3)]),
        (Deception::Certificate, [None, Some(0), Some(2), Some(3)]),
        (Deception::WithheldCertificate, [None, None, Some(2), Some(3)]),
        (Deception::SelectiveCertificate, [None, None, Some(2), Some(3)]),
    ] {
        let mut scenario =
            Scenario { region_count: 1, ..Scenario::new(get_seed(), 48, SHARD_COUNT) };
        // The checker lets honest validators ban only faulty ones.
        let genesis_head = Simulation::new(scenario.clone()).head().clone();
        scenario.adversary.validators =
            vec![genesis_head.predict_chunk_producer(SHARD, Height(10))];
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 5)?;
        let duties = simulation.head().following_duties().clone();
        let (height, aggregators) = (duties.height(), duties.get_aggregators(SHARD));
        let declines = Declines::default();
        simulation.set_interceptor(declines.wrap_interceptor(deceive(deception, duties)));
        let offsets = list_execution_offsets(&mut simulation, height)?;
        // No producer waits for an invalid chunk.
        let is_invalid = declines.is_invalid(&simulation, height, 1);
        let expected = if is_invalid { [None, Some(1), Some(2), Some(3)] } else { expected };
        // A faulty aggregator that is also a proposer includes the chunk.
        let is_proposer =
            |record: &BlockRecord| aggregators.contains(&record.finalized.block.header.proposer);
        let is_included = simulation.blocks()[height.0 as usize - 1..][..3].iter().any(is_proposer)
            && offsets.contains(&Some(0));
        assert!(
            offsets == expected || is_included,
            "{deception:?}: {offsets:?}, expected {expected:?}"
        );
    }
    Ok(())
}

/// The design permits one block. `journal/rule-changes-review.md` has the second as an open finding.
#[test]
fn faulty_producer_holds_its_shard_at_most_two_blocks_longer_under_load() -> TestResult {
    for (deception, max_offset) in
        [(Deception::Silence, 1), (Deception::Evidence, 2), (Deception::SelectiveCertificate, 3)]
    {
        let mut simulation = start_simulation(Scenario {
            region_count: 1,
            ..Scenario::new(get_seed(), 48, SHARD_COUNT)
        })?;
        finalize_blocks(&mut simulation, 5)?;
        let duties = simulation.head().following_duties().clone();
        let height = duties.height();
        let mut interceptor = deceive(deception, duties).expect("each deception has one");
        // The network counts as loaded, because the other shards' witnesses are late.
        simulation.set_interceptor(Some(Box::new(move |from, to, message| {
            let is_late = find_manifest(message)
                .is_some_and(|manifest| manifest.shard != SHARD && manifest.height >= height);
            let mut messages = interceptor(from, to, message);
            messages.iter_mut().for_each(|(delay, _)| *delay += SECOND * 8 / 10 * is_late.into());
            messages
        })));
        let chunks = list_chunks(finalize_blocks(&mut simulation, 8)?, SHARD);
        let heights = chunks.iter().map(|chunk| chunk.header.get_execution_height());
        let honest_height = heights.filter(|&other| other > height).min().expect("a later chunk");
        let offset = honest_height.count_blocks_since(height);
        assert!(offset <= max_offset, "{deception:?}: offset {offset}");
    }
    Ok(())
}

/// The next producer ignores an honest chunk that misses two blocks, and its own chunk misses one.
#[test]
fn next_producer_that_replaces_a_late_chunk_delays_no_later_one() -> TestResult {
    for is_silent in [true, false] {
        let mut simulation = start_simulation(Scenario {
            region_count: 1,
            ..Scenario::new(get_seed(), 48, SHARD_COUNT)
        })?;
        finalize_blocks(&mut simulation, 5)?;
        let height = get_unbuilt_height(&simulation);
        let next_producer = simulation.head().predict_chunk_producer(SHARD, height.next()).into();
        let declines = Declines::default();
        simulation.set_interceptor(declines.wrap_interceptor(build_filter(
            move |_, to, message| match (find_endorsed(message), message) {
                (Some(chunk), _) if chunk == (height, SHARD) => Some(2 * SECOND),
                (Some(chunk), _) if chunk == (height.next(), SHARD) => {
                    (!is_silent).then_some(SECOND * 12 / 10)
                }
                (Some((other_height, _)), _) if other_height >= height => Some(SECOND * 12 / 10),
                (_, Message::AtHeight(_, HeightMessage::ChunkProgress { .. }))
                    if to == next_producer =>
                {
                    None
                }
                _ => Some(Duration::ZERO),
            },
        )));
        let chunks = list_chunks(finalize_blocks(&mut simulation, 7)?, SHARD);
        let heights = chunks.iter().map(|chunk| chunk.header.get_execution_height());
        let offsets =
            heights.filter(|&other| other >= height).map(|other| other.count_blocks_since(height));
        let offsets = Vec::from_iter(offsets);
        let is_invalid = |offset, delay_blocks| {
            declines.is_invalid(&simulation, height.saturating_add(offset), delay_blocks)
        };
        // The block of offset 2 includes an earlier chunk if one is valid. Every chunk is then late.
        let lacks_valid_chunk = is_invalid(0, 2) && (is_silent || is_invalid(1, 1));
        let (first_offsets, next_offset) = if lacks_valid_chunk { (2..=2, 4) } else { (0..=1, 3) };
        let expected = next_offset + u64::from(is_invalid(next_offset, 1));
        assert!(
            first_offsets.contains(&offsets[0]) && offsets[1] == expected,
            "is_silent {is_silent}: offsets {offsets:?}"
        );
    }
    Ok(())
}

/// How a quarter of the stake makes its endorsements useless.
#[derive(Clone, Copy, Debug)]
enum Attack {
    OtherHash,
    Delay,
    /// It endorses only if the witness has gone to a long prefix.
    LongPrefixesOnly,
}

/// Networks above 320 validators use only independent seats, as the reference network does.
#[test]
fn useless_endorsements_of_a_quarter_of_stake_stall_no_shard() -> TestResult {
    const VALIDATOR_COUNT: u16 = 330;
    const BLOCK_COUNT: usize = 12;
    for attack in [Attack::OtherHash, Attack::Delay, Attack::LongPrefixesOnly] {
        let mut simulation =
            start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT))?;
        let mut long_prefixes = BTreeSet::new();
        simulation.set_interceptor(Some(Box::new(move |from, _, message| {
            let (mut message, mut delay) = (message.clone(), Duration::ZERO);
            if let Some(manifest) =
                find_manifest(&message).filter(|manifest| manifest.committee.seat_count() >= 110)
            {
                long_prefixes.insert((manifest.height, manifest.shard));
            }
            if let Message::AtHeight(height, HeightMessage::Endorsement { shard, chunk_hash, .. }) =
                &mut message
                && from.0 < VALIDATOR_COUNT / 4
            {
                match attack {
                    Attack::OtherHash => *chunk_hash = Hash([7; 32]),
                    Attack::Delay => delay = 2 * SECOND,
                    Attack::LongPrefixesOnly if long_prefixes.contains(&(*height, *shard)) => {}
                    Attack::LongPrefixesOnly => return Vec::new(),
                }
            }
            vec![(delay, message)]
        })));
        let blocks = finalize_blocks(&mut simulation, BLOCK_COUNT as u32)?;
        let (chunk_count, gap) = (count_chunks(blocks), find_longest_gap(blocks));
        println!("{attack:?}: {chunk_count} chunks, longest gap {gap}");
        assert!(gap <= 1 && 6 * chunk_count >= 5 * BLOCK_COUNT * usize::from(SHARD_COUNT));
        assert!(simulation.counters().get("node.committee_grown") > 0);
    }
    Ok(())
}

#[test]
fn backups_take_the_turns_of_stopped_producers() -> TestResult {
    for region_count in [1, 4] {
        check_takeover(Scenario { region_count, ..Scenario::new(get_seed(), 48, SHARD_COUNT) })?;
    }
    Ok(())
}

fn check_takeover(scenario: Scenario) -> TestResult {
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 5)?;
    // Each has a turn in one of the heights whose duties cannot know of the fault.
    let stopped = (0..SHARD_COUNT).map(|index| {
        let height = get_unbuilt_height(&simulation).saturating_add(u64::from(index % 2));
        simulation.head().predict_chunk_producer(ShardId(index), height).into()
    });
    let stopped = Vec::<PeerId>::from_iter(stopped);
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), stopped, 60 * SECOND);
    finalize_blocks(&mut simulation, 1)?;
    assert_eq!(count_chunks(finalize_blocks(&mut simulation, 6)?), 6 * usize::from(SHARD_COUNT));
    Ok(())
}

/// The producers' replies to pings are lost, so every backup builds a chunk, and is faster.
#[test]
fn backup_does_not_replace_a_running_producer() -> TestResult {
    // Both may build the same chunk, so this unsigned size marks the offers of the backup.
    const MARKER_BYTES: u32 = 1;
    let mut simulation = start_simulation(Scenario {
        region_count: 1,
        ..Scenario::new(get_seed(), 48, SHARD_COUNT)
    })?;
    let backup_chunks = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_chunks = backup_chunks.clone();
    let mut backup_heights = BTreeSet::new();
    let replicas = list_replicas(&simulation, SHARD);
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut forwarded = message.clone();
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == SHARD);
        backup_heights.extend(
            manifest
                .iter()
                .filter(|manifest| manifest.is_backup)
                .map(|manifest| (manifest.height, from)),
        );
        if let Message::AtHeight(height, HeightMessage::CertifiedChunk(chunk)) = &mut forwarded
            && backup_heights.contains(&(*height, from))
            && chunk.header.shard == SHARD
        {
            recorded_chunks.borrow_mut().insert(chunk.header.compute_hash());
            chunk.witness_bytes = MARKER_BYTES;
        }
        let is_lost = matches!(message, Message::Pong { .. })
            && replicas.contains(&from)
            && replicas.contains(&to);
        let is_slow = manifest.is_some_and(|manifest| !manifest.is_backup);
        Vec::from_iter((!is_lost).then_some((SECOND / 5 * is_slow.into(), forwarded)))
    })));
    finalize_blocks(&mut simulation, 3)?;
    let chunks = list_chunks(finalize_blocks(&mut simulation, 10)?, SHARD);
    assert!(backup_chunks.borrow().len() >= 8);

    assert_eq!(chunks.len(), 10);
    assert!(chunks.iter().all(|chunk| chunk.witness_bytes != MARKER_BYTES));
    Ok(())
}

/// Returns a replica's budget after an honest chunk that is one block late. If `is_forging`, the backup
/// has sent a false certificate before it. Otherwise that names another shard, and so is ignored.
fn measure_budget_after_late_chunk(is_forging: bool) -> Result<usize, Violation> {
    let mut scenario = Scenario::new(get_seed(), 48, SHARD_COUNT);
    scenario.account_count = 20_000;
    (scenario.workload.requests_per_second, scenario.workload.max_batch_length) = (40, 80);
    let mut simulation = start_simulation(scenario)?;
    let mut forged = list_chunks(finalize_blocks(&mut simulation, 5)?, SHARD)[0].clone();
    let duties = simulation.head().following_duties().clone();
    let height = duties.height();
    let backup = PeerId::from(duties.find_backup_producer(SHARD).expect("several replicas"));
    (forged.header.height, forged.header.delay_blocks) = (height, 0);
    // Both runs send a message, because the random workload would otherwise differ.
    forged.header.shard.0 += u16::from(!is_forging);
    let mut replicas = list_replicas(&simulation, SHARD);
    replicas.retain(|&id| id != backup);
    let observed = replicas[0];
    let is_sent = Rc::new(Cell::new(false));
    let shared_flag = is_sent.clone();
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let is_late = find_endorsed(message) == Some((height, SHARD));
        let mut messages = vec![(SECOND * 7 / 10 * is_late.into(), message.clone())];
        if (from, to) == (backup, observed) && !shared_flag.replace(true) {
            let evidence = Some(Box::new(forged.clone()));
            let progress = HeightMessage::ChunkProgress { shard: SHARD, evidence };
            messages.push((SECOND / 5, Message::AtHeight(height, progress)));
        }
        messages
    })));
    finalize_blocks(&mut simulation, 3)?;
    let chunk = list_chunks(get_latest_blocks(&simulation, 1), SHARD)[0];
    assert!(is_sent.get() && chunk.header.get_execution_height() == height);
    simulation
        .run_until(SECOND, |state| state.get_status(observed).unwrap().height == height.next())?;
    let shards = &simulation.get_status(observed).unwrap().shards;
    Ok(shards.iter().find(|status| status.shard == SHARD).expect("a replica").byte_budget)
}

#[test]
fn false_certificate_of_a_backup_does_not_lower_the_budget() -> TestResult {
    let expected = measure_budget_after_late_chunk(false)?;
    let byte_budget = measure_budget_after_late_chunk(true)?;
    println!("byte_budget {byte_budget}, expected {expected}");
    assert!(10 * byte_budget >= 9 * expected);
    Ok(())
}

#[test]
fn shards_leave_the_two_block_cycle_within_five_seconds_of_a_backlog() -> TestResult {
    let mut generator =
        LoadGenerator::start(Scenario::from_reference_hosts(get_seed(), 12), 80_000.0)?;
    // A network that carries this load for longer gets more of it, so that it enters the cycle.
    for interval_count in 1.. {
        let share = generator.run_for(6)?.compute_included_share();
        println!("interval {interval_count}: included share {share}");
        if share < 0.75 {
            break;
        }
        assert!(interval_count < 4, "the load does not cause the cycle");
    }
    generator.transfers_per_second = 25_000.0;
    // Without a backlog, a transfer waits for at most one chunk of two blocks and its inclusion.
    for second_count in 0.. {
        assert!(second_count < 15, "the backlog remains");
        if generator.run_for(1)?.get_debit_latency(100) < 4 * SECOND {
            break;
        }
    }
    generator.run_for(5)?;
    let blocks = generator.run_for(3)?.blocks;
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    assert_eq!(find_longest_gap(&blocks), 0);
    assert!(chunks.into_iter().all(|chunk| chunk.header.delay_blocks == 0));
    Ok(())
}
