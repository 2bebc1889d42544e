//! Segments that precede a chunk, and members or producers that lack or falsify them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Manifest, Message, PayloadFormat, ProtocolConfig};
use basalt_sim::{
    Attack, BlockRecord, FaultKind, Outage, Scenario, Simulation, Violation, derive_network_key,
};
use basalt_types::{Hash, HashDomain, PeerId, ShardId, ValidatorId};
use rayon::prelude::*;

use crate::support::*;

const BLOCK_COUNT: u32 = 8;
const SHARD_COUNT: u16 = 2;

/// Starts a network whose witnesses have about ten parts, and go through relays.
fn start_network(validator_count: usize, prefetch: bool) -> Result<Simulation, Violation> {
    start_configured_network(validator_count, |config| config.prefetch = prefetch)
}

fn start_configured_network(
    validator_count: usize,
    configure: impl FnOnce(&mut ProtocolConfig),
) -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), validator_count, SHARD_COUNT);
    (scenario.account_count, scenario.workload.requests_per_second) = (2000, 40);
    let config = &mut scenario.config;
    (config.max_direct_bytes, config.part_bytes) = (0, 640);
    configure(config);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 2)?;
    Ok(simulation)
}

fn is_segment(manifest: &Manifest) -> bool {
    matches!(manifest.format, PayloadFormat::Segment(_))
}

fn count_timely_chunks(blocks: &[BlockRecord]) -> usize {
    blocks.iter().map(|record| record.finalized.block.body.count_timely_chunks()).sum()
}

fn assert_all_chunks_timely(simulation: &Simulation) {
    let timely_count = count_timely_chunks(get_latest_blocks(simulation, BLOCK_COUNT as usize));
    assert_eq!(timely_count, BLOCK_COUNT as usize * usize::from(SHARD_COUNT));
}

#[test]
fn deltas_have_under_half_of_the_witness_bytes_unless_prefetch_is_off() -> TestResult {
    [true, false].into_par_iter().try_for_each(|prefetch| {
        let mut simulation = start_network(20, prefetch)?;
        let manifests = collect_manifests(&mut simulation, BLOCK_COUNT, |_| false)?;
        assert_all_chunks_timely(&simulation);
        assert_eq!(manifests.iter().any(is_segment), prefetch);
        let sizes = manifests.iter().filter(|one| !is_segment(one)).map(|manifest| {
            let payload_bytes = manifest.layout.witness_bytes;
            let witness_bytes = match manifest.format {
                PayloadFormat::Delta(header) => header.witness_bytes,
                _ => payload_bytes,
            };
            ((manifest.height, manifest.shard), [payload_bytes, witness_bytes])
        });
        let sizes = BTreeMap::from_iter(sizes);
        let [payload_bytes, witness_bytes]: [u32; 2] =
            [0, 1].map(|index| sizes.values().map(|pair| pair[index]).sum());
        println!("prefetch {prefetch}: {payload_bytes} of {witness_bytes} bytes");
        assert_eq!(2 * payload_bytes < witness_bytes, prefetch);
        Ok(())
    })
}

/// A first segment leaves before its producer's probes of the members are overdue.
#[test]
fn first_segments_leave_out_stopped_validators() -> TestResult {
    let mut simulation = start_network(40, true)?;
    let stopped = Vec::from_iter((0..40).step_by(9).map(PeerId));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), stopped.clone(), 60 * SECOND);
    finalize_blocks(&mut simulation, 5)?;
    let manifests = collect_manifests(&mut simulation, BLOCK_COUNT, |_| false)?;
    let mut segment_count = 0;
    for manifest in manifests.iter().filter(|manifest| is_segment(manifest)) {
        let grandparent = &simulation.blocks()[manifest.height.0 as usize - 3].head;
        let recipients = manifest.find_recipients(grandparent.following_duties()).unwrap();
        assert_eq!(recipients.into_iter().find(|&id| stopped.contains(&id.into())), None);
        segment_count += 1;
    }
    assert!(segment_count > 0);
    Ok(())
}

#[test]
fn members_fetch_the_segments_that_no_relay_has_forwarded() -> TestResult {
    let mut simulation = start_network(20, true)?;
    let manifests = collect_manifests(&mut simulation, BLOCK_COUNT, |message| {
        matches!(message, Message::AtHeight(_, HeightMessage::RelayPart { part, .. })
            if is_segment(&part.manifest))
    })?;
    assert!(manifests.iter().any(|manifest| matches!(manifest.format, PayloadFormat::Delta(_))));
    // The further round trip can make a chunk late. Without it, no member would endorse.
    let blocks = get_latest_blocks(&simulation, BLOCK_COUNT as usize);
    assert!(find_longest_gap(blocks) <= 1);
    let chunk_count: usize =
        [0, 1].map(|shard| list_chunks(blocks, ShardId(shard)).len()).iter().sum();
    assert!(chunk_count >= 12, "chunk_count={chunk_count}");
    Ok(())
}

#[test]
fn segments_precede_the_proposal_of_a_block_that_waits_for_another_shard() -> TestResult {
    let mut simulation = start_network(20, true)?;
    let early_heights = Rc::new(RefCell::new(BTreeSet::new()));
    let (shared, mut proposed_height) = (early_heights.clone(), simulation.head().height());
    simulation.set_interceptor(build_filter(move |_, _, message| {
        if let Message::AtHeight(height, HeightMessage::Proposal { .. }) = message {
            proposed_height = proposed_height.max(*height);
        }
        match find_manifest(message) {
            Some(manifest) if manifest.shard == ShardId(1) => return None,
            Some(manifest) if manifest.height > proposed_height.next() => {
                shared.borrow_mut().insert(manifest.height);
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }));
    let chunk_count = list_chunks(finalize_blocks(&mut simulation, BLOCK_COUNT)?, ShardId(0)).len();
    assert_eq!(chunk_count, BLOCK_COUNT as usize);
    assert!(early_heights.borrow().len() >= 2, "{early_heights:?}");
    Ok(())
}

#[test]
fn members_that_a_committee_adds_get_the_whole_witness() -> TestResult {
    let mut simulation = start_network(120, true)?;
    let received = Rc::new(RefCell::new([(); 2].map(|()| BTreeSet::new())));
    let shared = received.clone();
    // A fifth of the validators stop endorsing, so that committees grow.
    simulation.set_interceptor(build_filter(move |from: PeerId, to, message| match message {
        Message::AtHeight(_, HeightMessage::Endorsement { .. }) if from.0.is_multiple_of(5) => None,
        Message::AtHeight(height, HeightMessage::WitnessPart { part, .. }) => {
            let (key, [prefetched, added]) =
                ((*height, part.manifest.shard, to), &mut *shared.borrow_mut());
            match part.manifest.format {
                PayloadFormat::Segment(_) => _ = prefetched.insert(key),
                PayloadFormat::Delta(_) => assert!(prefetched.contains(&key), "{key:?}"),
                PayloadFormat::Witness => _ = added.insert(key),
            }
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    let blocks = finalize_blocks(&mut simulation, 4)?;
    assert!(find_longest_gap(blocks) <= 2);
    let [prefetched, added] = received.take();
    let has_segments =
        |height, shard| prefetched.iter().any(|key| (key.0, key.1) == (height, shard));
    assert!(added.iter().any(|&(height, shard, _)| has_segments(height, shard)));
    Ok(())
}

#[test]
fn false_or_withheld_segments_cost_only_the_chunks_of_their_producer() -> TestResult {
    let cases = [
        (Attack::WithheldSegments, false),
        (Attack::ReplacedSegments, false),
        (Attack::InvalidSegments, true),
    ];
    cases.into_par_iter().try_for_each(|(attack, is_proof_of_fault)| {
        let mut simulation = start_network(10, true)?;
        let attacker = simulation.head().duties().get_chunk_producer(ShardId(0));
        simulation.start_attacks(&[attacker], &[attack]);
        let mut omitted_count = 0;
        for pair in finalize_blocks(&mut simulation, 14)?.windows(2) {
            for shard in pair[0].head.spec().iter_shards() {
                if pair[1].finalized.block.body.find_chunk(shard).is_none() {
                    let producer = pair[0].head.duties().get_chunk_producer(shard);
                    assert_eq!(producer, attacker, "{attack:?}, height {}", pair[1].head.height());
                    omitted_count += 1;
                }
            }
        }
        // The backup replaces a banned producer.
        assert!(omitted_count > 0 || is_proof_of_fault, "{attack:?} had no effect");
        let ban_count = simulation.counters().get("node.peer_banned");
        assert_eq!(ban_count > 0, is_proof_of_fault, "{attack:?}");
        Ok(())
    })
}

#[test]
fn full_chunks_of_a_backlog_use_their_segments() -> TestResult {
    const MAX_CHUNK_BYTES: usize = 6000;
    let mut simulation =
        start_configured_network(20, |config| config.max_chunk_bytes = MAX_CHUNK_BYTES)?;
    finalize_blocks(&mut simulation, 4)?;
    let manifests = collect_manifests(&mut simulation, BLOCK_COUNT, |_| false)?;
    assert_all_chunks_timely(&simulation);
    let blocks = get_latest_blocks(&simulation, BLOCK_COUNT as usize - 1);
    let heights = blocks[0].head.height()..=simulation.head().height();
    let payloads = BTreeMap::from_iter(
        manifests
            .iter()
            .filter(|one| heights.contains(&one.height))
            .map(|one| ((one.height, one.get_payload_id()), one)),
    );
    let [segment_bytes, closing_bytes]: [u32; 2] = [true, false].map(|selects_segments| {
        let selected = payloads.values().filter(|one| is_segment(one) == selects_segments);
        selected.map(|one| one.layout.witness_bytes).sum()
    });
    let chunks = || blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    let witness_bytes: u32 = chunks().map(|chunk| chunk.witness_bytes).sum();
    println!("witnesses {witness_bytes}, segments {segment_bytes}, others {closing_bytes}");
    assert!(10 * witness_bytes as usize > 8 * MAX_CHUNK_BYTES * chunks().count());
    assert!(10 * closing_bytes < 6 * witness_bytes);
    assert!(4 * (segment_bytes + closing_bytes) < 5 * witness_bytes);
    Ok(())
}

#[test]
fn chunk_after_a_late_one_has_segments_before_its_parent_is_final() -> TestResult {
    let mut simulation = start_network(20, true)?;
    let late_height = simulation.head().height().saturating_add(3);
    let segment_heights = Rc::new(RefCell::new(BTreeSet::new()));
    let shared = segment_heights.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let segment = find_manifest(message).filter(|one| is_segment(one) && one.shard.0 == 0);
        shared.borrow_mut().extend(segment.map(|manifest| manifest.height));
        Some(match message {
            Message::AtHeight(height, HeightMessage::Endorsement { shard: ShardId(0), .. })
                if *height == late_height =>
            {
                Duration::from_millis(750)
            }
            _ => Duration::ZERO,
        })
    }));
    let chunks = list_chunks(&finalize_blocks(&mut simulation, 4)?[2..], ShardId(0));
    assert_eq!(Vec::from_iter(chunks.iter().map(|chunk| chunk.header.delay_blocks)), [1]);
    assert!(segment_heights.borrow().contains(&late_height.saturating_add(2)));
    let chunks = list_chunks(finalize_blocks(&mut simulation, 1)?, ShardId(0));
    assert_eq!(chunks.first().map(|chunk| chunk.header.delay_blocks), Some(0));
    Ok(())
}

/// Release 0.5.0 names the parent in a delta that it has built on a proposal.
#[test]
fn members_accept_an_early_delta_only_on_the_final_parent() -> TestResult {
    for is_final_parent in [true, false] {
        let mut simulation =
            start_configured_network(20, |config| config.max_direct_bytes = usize::MAX)?;
        let head = simulation.head().clone();
        let parent_hash = if is_final_parent { head.hash() } else { Hash::default() };
        let rewritten_count = Rc::new(Cell::new(0));
        let shared_count = rewritten_count.clone();
        simulation.set_interceptor(Some(Box::new(move |from, _, message| {
            let mut message = message.clone();
            if let Message::AtHeight(_, HeightMessage::WitnessPart { part, .. }) = &mut message
                && let part = Arc::make_mut(part)
                && let PayloadFormat::Delta(header) = &mut part.manifest.format
            {
                header.proposed_parent = Some(parent_hash);
                let signed = (head.spec().signing_domain(), &part.manifest, &part.parts_root);
                let digest = Hash::from_value(HashDomain::WitnessManifest, &signed);
                part.signature = derive_network_key(ValidatorId(from.0)).sign(&digest);
                shared_count.set(shared_count.get() + 1);
            }
            vec![(Duration::ZERO, message)]
        })));
        let timely_count = count_timely_chunks(finalize_blocks(&mut simulation, 1)?);
        assert!(rewritten_count.get() > 0);
        assert_eq!(timely_count == usize::from(SHARD_COUNT), is_final_parent);
    }
    Ok(())
}
