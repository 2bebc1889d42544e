//! Chunks that are built and validated on their parent's proposal.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, PayloadFormat, encode_witness};
use basalt_sim::{Scenario, Simulation, Violation, derive_network_key};
use basalt_types::{Hash, Height, PeerId, ProtocolVersion, ShardId, ValidatorId, VoteKind};
use rayon::prelude::*;

use crate::support::*;

const BLOCK_COUNT: u32 = 8;

/// With `has_segments`, witnesses have about ten parts. Otherwise they are too small for segments.
fn build_scenario(has_segments: bool) -> Scenario {
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 20, 2) };
    (scenario.account_count, scenario.workload.requests_per_second) = (2000, 40);
    if has_segments {
        (scenario.config.max_direct_bytes, scenario.config.part_bytes) = (0, 640);
    }
    scenario
}

fn start_network(scenario: Scenario) -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 2)?;
    Ok(simulation)
}

fn is_precommit(message: &Message) -> bool {
    matches!(message, Message::AtHeight(_, HeightMessage::Vote(signed))
        if matches!(signed.vote.kind, VoteKind::Precommit(_)))
}

/// Makes each block final a little over 1 s into its height, and its certificates slow enough for a lead.
fn compute_delay(message: &Message) -> Duration {
    Duration::from_millis(match message {
        Message::AtHeight(_, HeightMessage::CertifiedChunk(_)) => 400,
        _ if is_precommit(message) => 600,
        _ => 0,
    })
}

#[derive(Debug, Default)]
struct SentMessages {
    /// The height, the shard and the proposed parent of each delta and witness.
    payloads: BTreeSet<(Height, ShardId, Option<Hash>)>,
    /// The height, the shard and the chunk hash of each endorsement.
    endorsements: BTreeSet<(Height, ShardId, Hash)>,
    has_early_witness: bool,
}

/// Finalizes `block_count` blocks with [`compute_delay`], and without the messages that `is_dropped` selects.
fn collect_messages(
    simulation: &mut Simulation,
    block_count: u32,
    is_dropped: impl Fn(PeerId, &Message) -> bool + 'static,
) -> Result<SentMessages, Violation> {
    let sent = Rc::new(RefCell::new(SentMessages::default()));
    let shared = sent.clone();
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let mut sent = shared.borrow_mut();
        if let Some(manifest) = find_manifest(message)
            && !manifest.get_payload_id().is_segment()
        {
            let parent_hash = manifest.format.find_proposed_parent();
            sent.payloads.insert((manifest.height, manifest.shard, parent_hash));
            sent.has_early_witness |= matches!(manifest.format, PayloadFormat::EarlyWitness(_));
        }
        if let Message::AtHeight(height, HeightMessage::Endorsement { shard, chunk_hash, .. }) =
            message
        {
            sent.endorsements.insert((*height, *shard, *chunk_hash));
        }
        (!is_dropped(to, message)).then_some(compute_delay(message))
    }));
    finalize_blocks(simulation, block_count)?;
    simulation.set_interceptor(None);
    Ok(sent.take())
}

#[test]
fn members_validate_chunks_before_a_slow_parent_is_final() -> TestResult {
    [true, false].into_par_iter().try_for_each(|has_segments| {
        let mut simulation = start_network(build_scenario(has_segments))?;
        collect_messages(&mut simulation, 4, |_, _| false)?;
        simulation.take_timeline();
        let SentMessages { payloads, .. } =
            collect_messages(&mut simulation, BLOCK_COUNT, |_, _| false)?;
        for record in get_latest_blocks(&simulation, BLOCK_COUNT as usize) {
            assert_eq!(record.finalized.block.body.count_timely_chunks(), 2);
        }
        let early = Vec::from_iter(payloads.iter().filter(|(.., parent)| parent.is_some()));
        assert!(early.len() >= BLOCK_COUNT as usize, "{payloads:?}");
        assert!(
            early.iter().all(|&&(height, shard, _)| !payloads.contains(&(height, shard, None)))
        );
        // A producer reports `chunk_built` when the parent is final.
        let steps = simulation.take_timeline().list_offsets_ms();
        let names = Vec::from_iter(steps.iter().map(|&(name, _)| name));
        let find_index = |name| names.iter().position(|&one| one == name).unwrap();
        assert!(find_index("witness_validated") < find_index("chunk_built"), "{names:?}");
        Ok(())
    })
}

#[test]
fn block_that_waits_for_one_shard_does_not_make_another_late() -> TestResult {
    [true, false].into_par_iter().try_for_each(|has_early_chunks| {
        let mut scenario = build_scenario(false);
        scenario.config.prefetch = has_early_chunks;
        let mut simulation = start_network(scenario)?;
        // Each block is final at the start of the next height, 600 ms before that height's deadline.
        simulation.set_interceptor(build_filter(|_, _, message| match find_manifest(message) {
            Some(manifest) => (manifest.shard == ShardId(0)).then_some(Duration::from_millis(650)),
            None => Some(Duration::from_millis(380) * is_precommit(message).into()),
        }));
        let blocks = &finalize_blocks(&mut simulation, 3 + BLOCK_COUNT)?[3..];
        let timely_count: usize =
            blocks.iter().map(|record| record.finalized.block.body.count_timely_chunks()).sum();
        assert_eq!(timely_count, if has_early_chunks { blocks.len() } else { 0 });
        Ok(())
    })
}

#[test]
fn chunk_on_a_proposal_that_fails_is_replaced_without_an_endorsement_or_a_ban() -> TestResult {
    [true, false].into_par_iter().try_for_each(|has_segments| {
        let mut simulation = start_network(build_scenario(has_segments))?;
        for _ in 0..4 {
            // No validator learns of the first round's prevotes, so none locks its block.
            let height = simulation.head().height().next();
            let sent = collect_messages(&mut simulation, 2, move |_, message| {
                matches!(message, Message::AtHeight(_, HeightMessage::Vote(signed))
                    if (signed.vote.height, signed.vote.round.0) == (height, 0)
                        && matches!(signed.vote.kind, VoteKind::Prevote(_)))
            })?;
            finalize_blocks(&mut simulation, 2)?;
            let blocks = get_latest_blocks(&simulation, 4);
            let stale =
                Vec::from_iter(sent.payloads.iter().filter(|(payload_height, _, parent)| {
                    *payload_height == height.next()
                        && parent.is_some_and(|hash| hash != blocks[0].head.hash())
                }));
            assert_eq!(stale.len(), 2, "{sent:?}");
            for &(height, shard, _) in stale {
                assert!(sent.payloads.contains(&(height, shard, None)));
                let chunk = list_chunks(&blocks[1..], shard)[0];
                assert_eq!(chunk.header.get_execution_height(), height);
                let endorsed =
                    sent.endorsements.iter().filter(|one| (one.0, one.1) == (height, shard));
                assert_eq!(
                    Vec::from_iter(endorsed.map(|one| one.2)),
                    [chunk.compute_endorsed_hash()]
                );
            }
        }
        assert_eq!(simulation.counters().get("node.peer_banned"), 0);
        Ok(())
    })
}

#[test]
fn invalid_early_witness_bans_its_producer() -> TestResult {
    let mut simulation = start_network(build_scenario(false))?;
    let (spec, height) =
        (simulation.head().spec().clone(), simulation.head().height().saturating_add(5));
    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut message = message.clone();
        if let Message::AtHeight(_, HeightMessage::WitnessPart { part, .. }) = &mut message
            && (part.manifest.height, part.manifest.shard) == (height, ShardId(0))
            && matches!(part.manifest.format, PayloadFormat::EarlyWitness(_))
        {
            let (key, manifest) = (derive_network_key(ValidatorId(from.0)), part.manifest.clone());
            let witness = vec![u8::MAX; manifest.layout.witness_bytes as usize];
            *part = encode_witness(&spec, &key, manifest, witness).swap_remove(part.index.into());
        }
        vec![(compute_delay(&message), message)]
    })));
    // The checker takes the producer for honest.
    let violation = finalize_blocks(&mut simulation, 6).err();
    assert!(
        matches!(&violation, Some(Violation::HonestPeerBanned { reason, .. }) if reason.starts_with("invalid witness:")),
        "{violation:?}"
    );
    assert_eq!(simulation.head().height().next(), height, "the ban must wait for the parent");
    Ok(())
}

#[test]
fn whole_witnesses_of_version_5_wait_for_their_parent() -> TestResult {
    let scenario = Scenario { genesis_version: ProtocolVersion::V5, ..build_scenario(false) };
    let mut simulation = start_network(scenario)?;
    assert_eq!(simulation.head().rules().version, ProtocolVersion::V5);
    assert!(!collect_messages(&mut simulation, 4, |_, _| false)?.has_early_witness);
    Ok(())
}
