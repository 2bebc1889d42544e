//! The copies that replicas send of transactions that wait in a backlog.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use basalt_protocol::{Message, Multicast, MulticastContent};
use basalt_sim::{Scenario, Simulation, Violation};
use basalt_types::{AccountId, Hash, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
/// Holds about 40 transfers.
const MAX_CHUNK_BYTES: usize = 16_000;

/// Returns the bytes of transactions that replicas forward in 10 blocks, while `pending_count` wait.
fn measure_forwarded_bytes(pending_count: u64) -> u64 {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario).unwrap();
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
    finalize_blocks(&mut simulation, 1).unwrap();
    let replica = list_replicas(&simulation, SHARD)[0];
    for nonce in 0..pending_count {
        let transfer = build_transfer(&simulation, [AccountId(0), AccountId(2)], nonce, 1);
        simulation.submit_transaction(replica, transfer);
        simulation.run_for(SECOND / 1000).unwrap();
    }
    finalize_blocks(&mut simulation, 6).unwrap();
    simulation.take_traffic();
    finalize_blocks(&mut simulation, 10).unwrap();
    let traffic = simulation.take_traffic().into_iter();
    traffic.filter(|((kind, _), _)| *kind == "transactions").map(|(_, one)| one.byte_count).sum()
}

#[test]
fn forwarding_does_not_grow_with_a_backlog() {
    let [small_bytes, large_bytes] = [50, 500].map(measure_forwarded_bytes);
    assert!(large_bytes <= 2 * small_bytes, "{small_bytes} and {large_bytes} bytes");
}

fn start_small_chunk_simulation() -> Result<Simulation, Violation> {
    start_chunk_simulation(MAX_CHUNK_BYTES)
}

fn start_chunk_simulation(max_chunk_bytes: usize) -> Result<Simulation, Violation> {
    let mut scenario = Scenario { account_count: 20_000, ..Scenario::new(get_seed(), 8, 2) };
    scenario.workload.requests_per_second = 0;
    scenario.config.max_chunk_bytes = max_chunk_bytes;
    start_simulation(scenario)
}

/// Submits to `replica` one transfer of the sender with `sender_index` in [`SHARD`].
fn submit_transfer(simulation: &mut Simulation, replica: PeerId, sender_index: u64) -> Hash {
    let accounts = [AccountId(2 * (100 + sender_index)), AccountId(1)];
    let hash = simulation.submit_transaction(replica, build_transfer(simulation, accounts, 0, 1));
    simulation.run_for(SECOND / 200).unwrap();
    hash
}

#[test]
fn backlog_that_drains_is_rarely_resent() -> TestResult {
    let mut simulation = start_small_chunk_simulation()?;
    let copy_counts = Rc::new(RefCell::new(BTreeMap::<AccountId, usize>::new()));
    let shared_counts = copy_counts.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        if let Message::Transactions { transactions, .. } = message {
            for (signed, _) in transactions {
                *shared_counts.borrow_mut().entry(signed.transaction.from).or_default() += 1;
            }
        }
        Some(Duration::ZERO)
    }));
    let replicas = list_replicas(&simulation, SHARD);
    let mut accepted_count = 0;
    for (sender_index, &replica) in (0..4000).zip(replicas.iter().cycle()) {
        let hash = submit_transfer(&mut simulation, replica, sender_index);
        accepted_count += usize::from(simulation.is_accepted(&hash));
    }
    assert!((500..3000).contains(&accepted_count), "accepted_count {accepted_count}");
    let resent_count = copy_counts.borrow().values().filter(|&&count| count > 2).count();
    assert!(20 * resent_count < accepted_count, "{resent_count} of {accepted_count} were resent");
    Ok(())
}

#[test]
fn early_retry_is_refused_without_a_job() -> TestResult {
    let mut simulation = start_small_chunk_simulation()?;
    finalize_blocks(&mut simulation, 3)?;
    let replica = list_replicas(&simulation, SHARD)[0];
    let build_sender_transfer = |simulation: &Simulation, index: u64| {
        build_transfer(simulation, [AccountId(2 * (100 + index)), AccountId(1)], 0, 1)
    };
    let transfers = Vec::from_iter((0..500).map(|index| build_sender_transfer(&simulation, index)));
    for transfer in &transfers {
        simulation.submit_transaction(replica, transfer.clone());
        simulation.run_for(SECOND / 2000)?;
    }
    simulation.run_for(SECOND / 10)?;
    let refused_count = simulation.counters().get("client.refused");
    simulation.submit_transaction(replica, transfers[499].clone());
    // The shortest job takes 50 microseconds.
    simulation.run_for(Duration::from_micros(49))?;
    assert_eq!(simulation.counters().get("client.refused"), refused_count + 1);
    Ok(())
}

#[test]
fn backlog_whose_copies_are_lost_is_resent() -> TestResult {
    // An idle shard's budget, and so its limit of admission, is a fraction of the maximum.
    let mut simulation = start_chunk_simulation(4 * MAX_CHUNK_BYTES)?;
    let replica = list_replicas(&simulation, SHARD)[0];
    let build_interceptor = |drops_transactions: bool| {
        build_filter(move |from, _, message| {
            let is_dropped = match message {
                Message::Transactions { .. }
                | Message::Multicast {
                    multicast: Multicast { content: MulticastContent::Transactions(_), .. },
                    ..
                } => drops_transactions,
                // The replica's own chunks would execute the backlog without a resend.
                _ => from == replica && message.find_part().is_some(),
            };
            (!is_dropped).then_some(Duration::ZERO)
        })
    };
    simulation.set_interceptor(build_interceptor(true));
    let mut hashes =
        Vec::from_iter((0..300).map(|index| submit_transfer(&mut simulation, replica, index)));
    finalize_blocks(&mut simulation, 4)?;
    hashes.retain(|hash| simulation.is_accepted(hash) && simulation.find_outcome(hash).is_none());
    assert!(hashes.len() > 100, "{} transfers wait", hashes.len());
    simulation.set_interceptor(build_interceptor(false));
    simulation.run_until(30 * SECOND, |state| {
        hashes.iter().all(|hash| state.find_outcome(hash).is_some())
    })
}

#[test]
fn transaction_of_a_replica_that_is_evicted_during_an_outbound_cut_executes() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.parameters.repair_after_blocks = Some(10);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let replica = list_replicas(&simulation, SHARD)[0];
    simulation.set_interceptor(build_filter(move |from, _, _| {
        (from != replica).then_some(Duration::ZERO)
    }));
    let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 1);
    let hash = simulation.submit_transaction(replica, transfer);
    simulation.run_until(60 * SECOND, |state| !list_replicas(state, SHARD).contains(&replica))?;
    finalize_blocks(&mut simulation, 10)?;
    assert_eq!(simulation.counters().get("client.accepted"), 1);
    assert_eq!(simulation.find_outcome(&hash), None);
    simulation.set_interceptor(None);
    simulation.run_until(30 * SECOND, |state| state.find_outcome(&hash).is_some())?;

    // The former replica cannot see the execution, and stops at the expiry height.
    finalize_blocks(&mut simulation, 90)?;
    simulation.take_traffic();
    finalize_blocks(&mut simulation, 5)?;
    assert!(simulation.take_traffic().keys().all(|(kind, _)| *kind != "transactions"));
    Ok(())
}

/// Returns how often replicas verify an executed transfer, if one arrives every `interval`.
fn measure_verifications(transfer_count: u64, interval: Duration) -> Result<f64, Violation> {
    let mut simulation = start_small_chunk_simulation()?;
    let replicas = list_replicas(&simulation, SHARD);
    let mut hashes = Vec::new();
    for (sender_index, &replica) in (0..transfer_count).zip(replicas.iter().cycle()) {
        hashes.push(submit_transfer(&mut simulation, replica, sender_index));
        simulation.run_for(interval - SECOND / 200)?;
    }
    hashes.retain(|hash| simulation.is_accepted(hash));
    simulation.run_until(30 * SECOND, |state| {
        hashes.iter().all(|hash| state.find_outcome(hash).is_some())
    })?;
    let verified_count = simulation.counters().get("node.transaction_verified");
    println!("{verified_count} verifications of {} transfers", hashes.len());
    Ok(verified_count as f64 / hashes.len() as f64)
}

#[test]
fn timely_transfer_is_verified_by_two_replicas() -> TestResult {
    assert!(measure_verifications(200, SECOND / 20)? < 2.1);
    Ok(())
}

/// A transfer that costs more in a backlog lets some loads sustain that backlog.
#[test]
fn transfer_in_a_backlog_is_verified_about_as_often() -> TestResult {
    assert!(measure_verifications(3000, SECOND / 200)? < 2.3);
    Ok(())
}

#[test]
fn second_producer_includes_its_copy_if_the_first_lacks_it() -> TestResult {
    let mut scenario = Scenario { account_count: 1000, ..Scenario::new(get_seed(), 16, 2) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 3)?;
    simulation.run_for(SECOND / 2)?;
    let height = simulation.head().height().next();
    let producers = [0, 1, 2, 3].map(|offset| {
        PeerId::from(simulation.head().predict_chunk_producer(SHARD, height.saturating_add(offset)))
    });
    let replicas = list_replicas(&simulation, SHARD);
    let origin = *replicas.iter().find(|id| !producers.contains(id)).expect("over 4 replicas");
    let recipients = Rc::new(RefCell::new(Vec::new()));
    let shared_recipients = recipients.clone();
    // Only the copy for the second producer arrives.
    simulation.set_interceptor(build_filter(move |_, to, message| match message {
        Message::Transactions { .. } => {
            shared_recipients.borrow_mut().push(to);
            (shared_recipients.borrow().len() == 2).then_some(Duration::ZERO)
        }
        Message::Multicast {
            multicast: Multicast { content: MulticastContent::Transactions(_), .. },
            ..
        } => None,
        _ => Some(Duration::ZERO),
    }));
    let hash = submit_transfer(&mut simulation, origin, 0);
    simulation.run_until(5 * SECOND, |state| state.find_outcome(&hash).is_some())?;
    let (included_height, _) = simulation.find_outcome(&hash).expect("it has executed");
    assert_eq!(
        producers[included_height.count_blocks_since(height) as usize],
        recipients.borrow()[1]
    );
    Ok(())
}

#[test]
fn transaction_of_a_validator_that_is_removed_during_an_outbound_cut_executes() -> TestResult {
    // With two shards, no validator has room for the shard, so the removed one stays its replica.
    for (shard_count, is_still_replica) in [(4, false), (2, true)] {
        let mut scenario = Scenario::new(get_seed(), 8, shard_count);
        scenario.workload.requests_per_second = 0;
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 40)?;
        let replica = list_replicas(&simulation, SHARD)[0];
        simulation.set_interceptor(build_filter(move |from, _, _| {
            (from != replica).then_some(Duration::ZERO)
        }));
        let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], 0, 1);
        let hash = simulation.submit_transaction(replica, transfer);
        let validator = basalt_types::ValidatorId(replica.0);
        simulation.apply_change(vec![basalt_types::Edit::RemoveValidator { validator }])?;
        assert!(!simulation.head().validators().config().is_member(validator));
        assert_eq!(list_replicas(&simulation, SHARD).contains(&replica), is_still_replica);
        assert_eq!(simulation.counters().get("client.accepted"), 1);
        assert_eq!(simulation.find_outcome(&hash), None);
        simulation.set_interceptor(None);
        simulation.run_until(20 * SECOND, |state| state.find_outcome(&hash).is_some())?;
    }
    Ok(())
}
