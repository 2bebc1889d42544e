//! Voters verify chunk certificates ahead of their proposal, and accept the same blocks as without that.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Scenario, Simulation, Violation, derive_network_key};
use basalt_types::{BlsSignature, Height, PeerId, Round, ShardId};

use crate::support::*;

const REGION_COUNT: u16 = 4;
const SHARD_COUNT: u16 = 17;
/// It outlasts the prevotes, and fits between the first preview and the deadline.
const VERIFICATION_TIME: Duration = Duration::from_millis(240);

/// Returns a network without a region, and the first height whose chunks cannot have been sent yet.
/// That height's proposer is reachable.
fn start_network(validator_count: usize) -> Result<(Simulation, Height), Violation> {
    let mut scenario = Scenario::new(get_seed(), validator_count, SHARD_COUNT);
    scenario.workload.requests_per_second = 0;
    scenario.hardware.block_verification_time = VERIFICATION_TIME;
    let mut simulation = start_simulation(scenario)?;
    cut_first_region(&mut simulation, validator_count as u16);
    finalize_blocks(&mut simulation, 10)?;
    while simulation.head().following_duties().get_proposer(Round(0)).0.is_multiple_of(REGION_COUNT)
    {
        finalize_blocks(&mut simulation, 1)?;
    }
    let height = simulation.head().following_duties().height();
    Ok((simulation, height))
}

fn cut_first_region(simulation: &mut Simulation, validator_count: u16) {
    let nodes = (0..validator_count).step_by(REGION_COUNT.into()).map(PeerId);
    simulation.inject_fault(ISOLATION, nodes, 3600 * SECOND);
}

/// Returns whether `message` is an endorsement of the last shard. Without those, a proposer waits until its deadline.
fn is_last_endorsement(message: &Message, height: Height) -> bool {
    matches!(message, Message::AtHeight(at, HeightMessage::Endorsement { shard, .. })
        if *at == height && *shard == ShardId(SHARD_COUNT - 1))
}

#[test]
fn block_that_waits_for_one_chunk_is_final_sooner_with_previews() -> TestResult {
    // The smaller network has no relays.
    for validator_count in [32, 64] {
        let measure_latency = |has_previews: bool| -> Result<Duration, Violation> {
            let (mut simulation, height) = start_network(validator_count)?;
            simulation.set_interceptor(build_filter(move |_, _, message| {
                let is_preview =
                    matches!(message, Message::AtHeight(_, HeightMessage::Preview { .. }));
                (!is_last_endorsement(message, height) && (has_previews || !is_preview))
                    .then_some(Duration::ZERO)
            }));
            let start = simulation.now();
            Ok(finalize_blocks(&mut simulation, 2)?[1].finalized_at - start)
        };
        let [with, without] = [measure_latency(true)?, measure_latency(false)?];
        assert!(with + VERIFICATION_TIME / 4 < without, "{validator_count}: {with:?}, {without:?}");
    }
    Ok(())
}

#[test]
fn blocks_have_previews_only_without_a_region() -> TestResult {
    for is_cut in [false, true] {
        let mut scenario = Scenario::new(get_seed(), 32, SHARD_COUNT);
        scenario.workload.requests_per_second = 0;
        let mut simulation = start_simulation(scenario)?;
        if is_cut {
            cut_first_region(&mut simulation, 32);
        }
        finalize_blocks(&mut simulation, 10)?;
        let heights = Rc::new(RefCell::new(BTreeSet::new()));
        let shared_heights = heights.clone();
        simulation.set_interceptor(build_filter(move |_, _, message| {
            if let Message::AtHeight(height, HeightMessage::Preview { .. }) = message {
                shared_heights.borrow_mut().insert(*height);
            }
            Some(Duration::ZERO)
        }));
        let blocks = finalize_blocks(&mut simulation, 10)?.iter();
        let early = Vec::from_iter(blocks.filter(|record| {
            let chunks = &record.finalized.block.body.chunks;
            chunks.len() == usize::from(SHARD_COUNT)
                && chunks.iter().all(|chunk| chunk.certified_after_ms < 230)
        }));
        assert!(!early.is_empty(), "is_cut {is_cut}");
        let has_previews =
            early.iter().any(|record| heights.borrow().contains(&record.head.height()));
        assert_eq!((has_previews, !heights.borrow().is_empty()), (is_cut, is_cut));
    }
    Ok(())
}

#[test]
fn only_the_signatures_in_the_block_decide_whether_it_is_valid() -> TestResult {
    const FORGED: BlsSignature = BlsSignature([0; 48]);
    for (forges_preview, forges_block) in [(true, false), (false, true), (true, true)] {
        let (mut simulation, height) = start_network(32)?;
        let head = simulation.head().clone();
        let proposer = head.following_duties().get_proposer(Round(0));
        let (key, domain) = (derive_network_key(proposer), *head.spec().signing_domain());
        let mut target = None;
        simulation.set_interceptor(Some(Box::new(move |from, _, message| {
            let mut message = message.clone();
            match &mut message {
                Message::AtHeight(at, _) if *at != height || from != proposer.into() => {}
                Message::AtHeight(_, HeightMessage::Preview { preview, signature }) => {
                    let first = &mut Arc::make_mut(preview).certificates[0].1.signature;
                    if *target.get_or_insert(*first) == *first && forges_preview {
                        *first = FORGED;
                        *signature = key.sign(&preview.compute_digest(&domain, height));
                    }
                }
                Message::AtHeight(_, HeightMessage::Proposal { proposal, signature, .. })
                    if proposal.round == Round(0) =>
                {
                    let block = Arc::make_mut(&mut Arc::make_mut(proposal).block);
                    let mut signatures =
                        block.body.chunks.iter_mut().map(|chunk| &mut chunk.endorsements.signature);
                    let previewed = signatures.find(|signature| Some(**signature) == target);
                    let previewed = previewed.expect("the block has the previewed certificate");
                    if forges_block {
                        *previewed = FORGED;
                        block.header.body_hash = block.body.compute_hash();
                        *signature = key.sign(&proposal.compute_digest(&domain));
                    }
                }
                _ => {}
            }
            Vec::from_iter(
                (!is_last_endorsement(&message, height)).then_some((Duration::ZERO, message)),
            )
        })));
        let finalized = &finalize_blocks(&mut simulation, 2)?[1].finalized;
        assert_eq!(
            finalized.commit.round > Round(0),
            forges_block,
            "forges_preview {forges_preview}"
        );
    }
    Ok(())
}
