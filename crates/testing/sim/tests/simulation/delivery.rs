use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use basalt_protocol::{
    HeightMessage, Manifest, Message, Multicast, MulticastContent, PartLayout, WitnessPart,
    decode_witness, encode_witness,
};
use basalt_sim::{FaultKind, OPENING_BALANCE, Outage, Scenario, Simulation, derive_network_key};
use basalt_types::{AccountId, Height, Outcome, PeerId, ShardId, ValidatorId, VoteKind};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

fn build_idle_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 8, 2);
    scenario.workload.requests_per_second = 0;
    scenario
}

/// Numbers the four messages whose order must not matter.
fn classify_message(message: &Message) -> Option<u32> {
    let Message::AtHeight(_, message) = message else { return None };
    match message {
        HeightMessage::Certificate(parent) => {
            matches!(parent.vote.kind, VoteKind::Precommit(_)).then_some(0)
        }
        HeightMessage::ChunkAnnouncement { .. } => Some(1),
        HeightMessage::WitnessPart { .. } => Some(2),
        HeightMessage::Endorsement { .. } => Some(3),
        _ => None,
    }
}

#[test]
fn no_chunk_is_lost_in_any_order_of_parent_header_witness_and_endorsements() -> TestResult {
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..Scenario::new(get_seed(), 7, 2) })?;
    simulation.set_interceptor(build_filter(|_, to, message| {
        let Message::AtHeight(height, step) = message else { return Some(Duration::ZERO) };
        // Slow voting makes each height start as soon as its parent is final, so that a witness
        // can overtake the parent.
        if let HeightMessage::Vote(_) = step {
            return Some(SECOND * 45 / 100);
        }
        // The base-4 digits of 256 consecutive numbers give every order of the four messages.
        let digits = height.0 + u64::from(to.0);
        let rank = classify_message(message).map_or(0, |index| digits >> (2 * index) & 3);
        Some(Duration::from_millis(40 * rank))
    }));
    assert_eq!(count_chunks(finalize_blocks(&mut simulation, 256)?), 2 * 256);
    Ok(())
}

#[test]
fn every_part_count_encodes_and_decodes_from_recovery_parts() {
    let simulation = Simulation::new(Scenario::new(get_seed(), 4, 2));
    let key = derive_network_key(ValidatorId(0));
    for requested_count in [1, 127, 128, 129, 255, 256, 257, 800] {
        let witness: Vec<u8> =
            (0..requested_count * 6000).map(|index| (index % 251) as u8).collect();
        let layout = PartLayout::new(witness.len(), 6000);
        let manifest = Manifest::new(Height(1), ShardId(0), 1, layout);
        let parts = encode_witness(simulation.head().spec(), &key, manifest, witness.clone());
        let last_parts = parts.iter().rev().take(layout.data_part_count.into());
        let mut received: BTreeMap<_, _> =
            last_parts.map(|part| (part.index, part.bytes.clone())).collect();
        assert!(decode_witness(layout, &received) == Some(witness), "{layout:?}");
        received.pop_first();
        assert_eq!(decode_witness(layout, &received), None, "{layout:?}");
    }
}

#[test]
fn relays_reach_every_validator_at_255_256_257_and_800() -> TestResult {
    [255, 256, 257, 800].into_par_iter().try_for_each(|validator_count| {
        let mut scenario = Scenario::new(get_seed(), validator_count, 2);
        scenario.config.max_direct_bytes = 0;
        let mut nodes = scenario.iter_nodes();
        let mut simulation = start_simulation(scenario)?;
        let blocks = finalize_blocks(&mut simulation, 3)?;
        assert_eq!(count_chunks(blocks), 2 * 3, "validator_count {validator_count}");
        assert!(blocks.iter().all(|record| record.finalized.commit.round.0 == 0));
        let height = simulation.head().height();
        simulation.run_for(SECOND / 4)?;
        let lagging = nodes
            .find(|&node| simulation.get_status(node).is_none_or(|status| status.height < height));
        assert_eq!(lagging, None, "validator_count {validator_count}");
        Ok(())
    })
}

/// Returns a corrupt copy of `part`, a conflicting part signed by `forger`, and a duplicate.
fn build_false_parts(
    spec: &basalt_types::ChainSpec,
    forger: PeerId,
    part: &Arc<WitnessPart>,
) -> [Arc<WitnessPart>; 3] {
    let bytes: Vec<u8> = part.bytes.iter().map(|byte| !byte).collect();
    let witness = vec![7; part.manifest.layout.witness_bytes as usize];
    let key = derive_network_key(ValidatorId(forger.0));
    let conflicting = encode_witness(spec, &key, part.manifest.clone(), witness).swap_remove(0);
    [
        Arc::new(WitnessPart { bytes: bytes.into(), ..WitnessPart::clone(part) }),
        conflicting,
        part.clone(),
    ]
}

#[test]
fn false_parts_ahead_of_good_ones_do_not_displace_honest_chunks() -> TestResult {
    const FORGER: ValidatorId = ValidatorId(0);
    (0..3_usize).into_par_iter().try_for_each(|false_part_index| {
        let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 10, 64) };
        scenario.config.max_direct_bytes = 0;
        scenario.adversary.validators = vec![FORGER];
        let mut simulation = start_simulation(scenario)?;
        let (parent, spec) = (simulation.head().clone(), simulation.head().spec().clone());
        let producers = parent.clone();
        simulation.set_interceptor(Some(Box::new(move |from, _, message| match message {
            Message::AtHeight(height, HeightMessage::WitnessPart { part, .. }) => {
                let mut messages = vec![(Duration::from_millis(20), message.clone())];
                if from == FORGER.into()
                    && producers.predict_chunk_producer(part.manifest.shard, *height) != FORGER
                {
                    let part = build_false_parts(&spec, from, part)[false_part_index].clone();
                    let false_message =
                        HeightMessage::WitnessPart { part, roles: Default::default() };
                    messages.push((Duration::ZERO, Message::AtHeight(*height, false_message)));
                }
                messages
            }
            _ => vec![(Duration::ZERO, message.clone())],
        })));
        let mut parent = &parent;
        for record in finalize_blocks(&mut simulation, 4)? {
            let mut omitted = parent
                .spec()
                .iter_shards()
                .filter(|&shard| record.finalized.block.body.find_chunk(shard).is_none());
            let honest_omission =
                omitted.find(|&shard| parent.duties().get_chunk_producer(shard) != FORGER);
            assert_eq!(
                honest_omission,
                None,
                "height {}, false_part_index {false_part_index}",
                record.head.height()
            );
            parent = &record.head;
        }
        Ok(())
    })
}

#[test]
fn conflicting_and_unordered_nonces_resolve_after_the_next_producer_dies() -> TestResult {
    for seed in list_seeds(8) {
        let mut simulation = start_simulation(build_idle_scenario(seed))?;
        let producer = PeerId::from(simulation.head().duties().get_chunk_producer(ShardId(0)));
        let mut replicas = list_replicas(&simulation, ShardId(0));
        replicas.retain(|&replica| replica != producer);
        let hashes =
            [(0, 2, 1), (1, 0, 10), (2, 1, 100), (0, 1, 200)].map(|(index, nonce, amount)| {
                let transfer =
                    build_transfer(&simulation, [AccountId(0), AccountId(1)], nonce, amount);
                simulation.submit_transaction(replicas[index], transfer)
            });
        simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [producer], 60 * SECOND);
        finalize_blocks(&mut simulation, 6)?;
        let is_applied = hashes
            .map(|hash| matches!(simulation.find_outcome(&hash), Some((_, Outcome::Applied))));
        assert!(
            matches!(is_applied, [true, true, first, second] if first != second),
            "{is_applied:?}"
        );
        let expected = OPENING_BALANCE.0 + if is_applied[2] { 111 } else { 211 };
        assert_eq!(simulation.get_balance(AccountId(1), USD).0, expected);
    }
    Ok(())
}

#[test]
fn transfer_whose_first_copies_and_broadcast_are_lost_executes_within_four_blocks() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 12, 2) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let height = simulation.head().height().next();
    let node = PeerId::from(simulation.head().duties().get_chunk_producer(ShardId(0)));
    simulation.run_until(3 * SECOND, |state| state.get_status(node).unwrap().height == height)?;
    for offset in 1..=4 {
        let producer =
            simulation.head().predict_chunk_producer(ShardId(0), height.saturating_add(offset));
        assert_ne!(node, producer.into(), "offset {offset}");
    }
    let mut copy_count = 0;
    simulation.set_interceptor(build_filter(move |_, _, message| match message {
        Message::Multicast {
            multicast: Multicast { content: MulticastContent::Transactions(_), .. },
            ..
        } => None,
        Message::Transactions { .. } if copy_count < 2 => {
            copy_count += 1;
            None
        }
        _ => Some(Duration::ZERO),
    }));
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 5);
    let hash = simulation.submit_transaction(node, transfer);
    finalize_blocks(&mut simulation, 4)?;
    assert_eq!(simulation.find_outcome(&hash), Some((height.saturating_add(4), Outcome::Applied)));
    Ok(())
}

#[test]
fn endorsers_supply_bodies_and_receipts_that_no_source_replica_sends() -> TestResult {
    let mut simulation = start_simulation(build_idle_scenario(get_seed()))?;
    let replicas = list_replicas(&simulation, ShardId(0));
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 5);
    simulation.submit_transaction(replicas[0], transfer);
    let sources = replicas.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_withheld = sources.contains(&from)
            && matches!(
                message,
                Message::Chunks(_)
                    | Message::Multicast {
                        multicast: Multicast { content: MulticastContent::Chunk { .. }, .. },
                        ..
                    }
                    | Message::Receipts(_)
            );
        (!is_withheld).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 10)?;
    assert_eq!(simulation.get_balance(AccountId(1), USD).0, OPENING_BALANCE.0 + 5);
    replicas
        .into_iter()
        .try_for_each(|node| simulation.run_until(10 * SECOND, |state| is_current(state, node)))
}
