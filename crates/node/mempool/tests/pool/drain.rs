//! The backlog of a shard whose chunks carry less than its budget or its grants suggest.

use std::collections::VecDeque;

use super::*;

const ACCOUNT_COUNT: u64 = 16_384;
/// The budget that the pools see. It would hold about 200 transfers.
const PLANNED_BYTES: usize = 60_000;

/// Transfers, each with the index of its replica.
type Submissions = Vec<(usize, Arc<VerifiedTransaction>)>;

/// The replicas of shard 0, which has a chunk in every second block.
struct Shard {
    producer: Producer,
    pools: Vec<Mempool>,
    /// What a chunk really has for transactions.
    chunk_bytes: usize,
    /// The transfers that each of the last blocks accepted, until they are broadcast.
    unsent: VecDeque<Submissions>,
    refused: Submissions,
    next_sender: u64,
    /// The accepted transfers that have not executed, oldest first.
    backlog: Vec<Arc<VerifiedTransaction>>,
}

impl Shard {
    fn new(replica_count: usize, max_batch_credits: u16, chunk_bytes: usize) -> Self {
        let producer = Producer::new(ACCOUNT_COUNT as u32, max_batch_credits, PLANNED_BYTES);
        let (pools, unsent) = (vec![producer.pool.clone(); replica_count], [Vec::new()].into());
        Self {
            producer,
            pools,
            chunk_bytes,
            unsent,
            refused: vec![],
            next_sender: 0,
            backlog: vec![],
        }
    }

    fn admit_at(&mut self, replica: usize, transfer: &Arc<VerifiedTransaction>) -> bool {
        std::mem::swap(&mut self.producer.pool, &mut self.pools[replica]);
        let result = self.producer.admit_transaction(transfer.clone(), Origin::Client);
        std::mem::swap(&mut self.producer.pool, &mut self.pools[replica]);
        result.is_ok()
    }

    /// Signs `count` transfers of new senders to `destination`, for the first `replica_count` replicas in turn.
    fn sign_transfers(
        &mut self,
        count: usize,
        destination: u64,
        replica_count: usize,
    ) -> Submissions {
        let sign_transfer = |index| {
            self.next_sender += 1;
            let sender = self.next_sender * 2731 % ACCOUNT_COUNT;
            let to = get_account(destination, sender);
            (index % replica_count, self.producer.sign_transfer(sender, to, 0))
        };
        (0..count).map(sign_transfer).collect()
    }

    /// Submits the refused transfers again and then `transfers`, and finalizes a block. Returns the number
    /// of its transactions.
    fn run_block(&mut self, transfers: Submissions) -> usize {
        let submitted = std::mem::take(&mut self.refused).into_iter().chain(transfers);
        let (accepted, refused): (Vec<_>, _) =
            submitted.partition(|(replica, transfer)| self.admit_at(*replica, transfer));
        self.refused = refused;
        self.backlog.extend(accepted.iter().map(|(_, transfer)| transfer.clone()));
        self.unsent.push_back(accepted);
        for (origin, transfer) in self.unsent.pop_front().unwrap() {
            if self.pools[origin].contains(&transfer.hash) {
                let copy = vec![(transfer.signed.clone(), transfer.keys.compute_fingerprint())];
                let origin = ValidatorId(origin as u16);
                self.pools.iter_mut().for_each(|pool| pool.store_copies(origin, copy.clone()));
            }
        }
        let fixture = &mut self.producer.fixture;
        let has_chunk = fixture.ledger().height().0.is_multiple_of(2);
        let shards = fixture.spec().iter_shards().filter(|&shard| shard != SHARD || has_chunk);
        let chunks = Vec::from_iter(shards.map(|shard| match shard {
            SHARD => fixture.build_chunk(shard, &self.backlog, self.chunk_bytes),
            _ => fixture.build_chunk(shard, &[], usize::MAX),
        }));
        let chunk = fixture.include_chunks(&chunks).remove(0);
        let hashes = list_hashes(fixture, &chunk);
        self.backlog.retain(|transfer| !hashes.contains(&transfer.hash));
        for pool in &mut self.pools {
            pool.advance(fixture.ledger(), PLANNED_BYTES);
            if has_chunk {
                pool.remove_executed(&chunk.header, &hashes);
            }
        }
        hashes.len()
    }

    /// Offers `rate` transfers for `destination` in each block. Returns the transfers that a block finalizes
    /// in the last 20, and the longest backlog there as a multiple of that.
    fn measure_overload(
        &mut self,
        rate: usize,
        destination: u64,
        replica_count: usize,
    ) -> (usize, usize) {
        let samples = Vec::from_iter((0..70).map(|_| {
            let transfers = self.sign_transfers(rate, destination, replica_count);
            let executed_count = self.run_block(transfers);
            (executed_count, self.backlog.len() + executed_count)
        }));
        let executed_count = samples[50..].iter().map(|sample| sample.0).sum::<usize>() / 20;
        let max_count = samples[50..].iter().map(|sample| sample.1).max().unwrap();
        (executed_count, max_count / executed_count)
    }
}

#[test]
fn backlog_is_a_few_blocks_of_the_finalized_rate_for_any_number_of_replicas() {
    for replica_count in [1, 4, 12] {
        let mut shard = Shard::new(replica_count, 2048, 30_000);
        let (executed_count, block_count) = shard.measure_overload(120, 1, replica_count);
        assert!(executed_count >= 45, "every chunk is full: {executed_count}");
        assert!(block_count <= 8, "replica_count {replica_count}, block_count {block_count}");
    }
}

#[test]
fn backlog_for_a_congested_destination_is_a_few_blocks_and_refuses_no_other_burst() {
    let mut shard = Shard::new(4, 48, PLANNED_BYTES);
    let (executed_count, block_count) = shard.measure_overload(60, 1, 4);
    assert!(executed_count == 24 && block_count <= 8, "{executed_count}, {block_count}");
    let burst = shard.sign_transfers(150, 0, 1);
    assert!(burst.iter().all(|(replica, transfer)| shard.admit_at(*replica, transfer)));
}

#[test]
fn replica_without_clients_limits_those_that_fail_over_to_it() {
    let mut shard = Shard::new(4, 2048, 30_000);
    let (executed_count, _) = shard.measure_overload(120, 0, 3);
    let burst = shard.sign_transfers(1000, 0, 1);
    let accepted_count = burst.iter().filter(|(_, transfer)| shard.admit_at(3, transfer)).count();
    assert!(
        (executed_count / 2..executed_count).contains(&accepted_count),
        "{accepted_count} of {executed_count}"
    );
}

#[test]
fn overload_whose_clients_give_up_leaves_no_limit_behind() {
    let mut shard = Shard::new(4, 2048, 30_000);
    shard.measure_overload(120, 1, 4);
    shard.refused.clear();
    let refused_counts = Vec::from_iter((0..16).map(|_| {
        let transfers = shard.sign_transfers(12, 1, 4);
        shard.run_block(transfers);
        shard.refused.len()
    }));
    assert_eq!(refused_counts[7..], [0; 9], "{refused_counts:?}");
    let burst = shard.sign_transfers(500, 1, 1);
    assert!(burst.iter().all(|(replica, transfer)| shard.admit_at(*replica, transfer)));
}
