//! The limit on what relays forward for one shard.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Manifest, Message, WitnessPart, encode_witness};
use basalt_sim::{Behavior, Scenario, derive_network_key};
use basalt_types::{AccountId, Bitmap, ShardId, ValidatorId, encoding::count_encoded_bytes};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

#[test]
fn coalition_cannot_flood_the_network_through_honest_relays() -> TestResult {
    const FAULTY_COUNT: u16 = 21;
    const MAX_HELD_TURN_COUNT: usize = 2;
    let behaviors =
        [Behavior::IncompleteWitness, Behavior::PaddedWitness, Behavior::ConflictingLayouts];
    behaviors.into_par_iter().try_for_each(|behavior| {
        let mut scenario = Scenario::new(get_seed(), 64, 4);
        scenario.config.max_direct_bytes = 0;
        scenario.adversary.validators = (0..FAULTY_COUNT).map(ValidatorId).collect();
        (scenario.adversary.behaviors, scenario.adversary.probability) = (vec![behavior], 1.0);
        let mut simulation = start_simulation(scenario)?;
        let relayed_bytes = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
        let shared_bytes = relayed_bytes.clone();
        // A faulty producer that shows endorsements holds its shard for one block, even without a flood.
        let held_turns = Rc::new(RefCell::new(BTreeSet::new()));
        let shared_turns = held_turns.clone();
        simulation.set_interceptor(build_filter(move |from, _, message| {
            if let Message::AtHeight(height, HeightMessage::ChunkProgress { shard, evidence }) =
                message
                && from.0 < FAULTY_COUNT
                && evidence.is_some()
            {
                shared_turns.borrow_mut().insert((height.next(), *shard));
            }
            if let Some(manifest) = find_manifest(message).filter(|_| from.0 >= FAULTY_COUNT) {
                *shared_bytes.borrow_mut().entry((manifest.height, manifest.shard)).or_default() +=
                    count_encoded_bytes(message);
            }
            Some(Duration::ZERO)
        }));
        let mut held_count = 0;
        for blocks in finalize_blocks(&mut simulation, 31)?.windows(3) {
            for shard in (0..4).map(ShardId) {
                let [is_served, is_next_served] = [0, 1].map(|index| {
                    blocks[index].head.duties().get_chunk_producer(shard).0 < FAULTY_COUNT
                        || blocks[index + 1].finalized.block.body.find_chunk(shard).is_some()
                });
                let height = blocks[1].head.height();
                let is_held = held_turns.borrow().contains(&(height, shard));
                held_count += usize::from(!is_served);
                assert!(
                    is_served || (is_held && is_next_served),
                    "{behavior:?}: shard {shard}, height {height}"
                );
            }
        }
        let turn_count = simulation.counters().get(behavior.into());
        let max_bytes = relayed_bytes.take().into_values().max().unwrap();
        let total_bytes = simulation.counters().get("network.bytes");
        println!(
            "{behavior:?}: {turn_count} turns of at most {max_bytes} bytes, {total_bytes} in total"
        );
        // Data and recovery parts of 2 MiB per validator and height, and a tenth for proofs and demand.
        // Only a padded witness has every part forwarded, and so reaches the minimum allowance of 5 MiB.
        let allowance_bytes = if behavior == Behavior::PaddedWitness { 5 << 20 } else { 2 << 20 };
        assert!(turn_count >= 10 && max_bytes <= 2 * allowance_bytes * 64 / 4 * 11 / 10);
        assert!(held_count <= MAX_HELD_TURN_COUNT, "{behavior:?}: {held_count} held turns");
        Ok(())
    })
}

#[test]
fn manifest_with_a_padded_bitmap_is_not_relayed() -> TestResult {
    const PRODUCER: ValidatorId = ValidatorId(0);
    let mut scenario = Scenario::new(get_seed(), 6, 2);
    scenario.config.max_direct_bytes = 0;
    scenario.adversary.validators = vec![PRODUCER];
    let mut simulation = start_simulation(scenario)?;
    let (spec, padding) = (simulation.head().spec().clone(), Bitmap::from_indexes(1 << 16, []));
    let pad_part = move |part: &WitnessPart| -> Arc<WitnessPart> {
        let manifest = Manifest { skipped_members: padding.clone(), ..part.manifest };
        let witness = vec![0; manifest.layout.witness_bytes as usize];
        encode_witness(&spec, &derive_network_key(PRODUCER), manifest, witness)
            .swap_remove(part.index.into())
    };
    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut message = message.clone();
        if let Some(part) = message.find_part() {
            assert!(count_encoded_bytes(&part.manifest) < 100, "node {from} relayed the padding");
            match &mut message {
                _ if from != PRODUCER.into() => {}
                Message::AtHeight(_, HeightMessage::RelayPart { part, .. }) => {
                    *part = pad_part(part)
                }
                _ => return Vec::new(),
            }
        }
        vec![(Duration::ZERO, message)]
    })));
    simulation.run_until(30 * SECOND, |state| state.counters().get("node.peer_banned") >= 2)
}

#[test]
fn shard_that_turns_hot_grows_past_its_base_allowance_without_an_omission() -> TestResult {
    const SHARD_COUNT: u64 = 40;
    const TRANSFER_COUNT: u64 = 6000;
    const BASE_WITNESS_BYTES: u32 = (5 << 20) / SHARD_COUNT as u32;
    let mut scenario = Scenario::new(get_seed(), 4, SHARD_COUNT as u16);
    (scenario.account_count, scenario.region_count) = (1000 * SHARD_COUNT, 1);
    (scenario.config.max_direct_bytes, scenario.workload.requests_per_second) = (0, 0);
    let mut simulation = start_simulation(scenario)?;
    let replica = simulation.head().duties().get_chunk_producer(ShardId(0)).into();
    for index in 0..TRANSFER_COUNT {
        let accounts = [index, index + 1].map(|index| AccountId(index % 1000 * SHARD_COUNT));
        simulation
            .submit_transaction(replica, build_transfer(&simulation, accounts, index / 1000, 1));
    }
    let chunks = list_chunks(finalize_blocks(&mut simulation, 4)?, ShardId(0));
    // The first chunk may be built before any transfer is admitted.
    let loaded = chunks.iter().skip_while(|chunk| chunk.header.transaction_count == 0);
    let sizes = Vec::from_iter(loaded.map(|chunk| chunk.witness_bytes));
    println!("witness_bytes {sizes:?}");
    let transaction_count: u32 = chunks.iter().map(|chunk| chunk.header.transaction_count).sum();
    assert_eq!((chunks.len(), u64::from(transaction_count)), (4, TRANSFER_COUNT));
    assert!(sizes[0] <= BASE_WITNESS_BYTES && sizes[1] > 2 * BASE_WITNESS_BYTES);
    Ok(())
}
