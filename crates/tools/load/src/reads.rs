//! Open-loop balance reads that switch nodes.

use std::{sync::Arc, time::Duration};

use basalt_types::{AccountId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until, timeout_at},
};

use crate::{
    client::{Call, Caller, get_problem, is_node_failure},
    context::RunContext,
};

/// Share of reads without `min_height`. Each waits for a read barrier.
const BARRIER_SHARE: f64 = 0.05;
/// Share of reads sent to a replica of a random shard, which routes them.
const ROUTED_SHARE: f64 = 0.05;
/// A read that is scheduled at this limit is never sent, and counts as unfinished.
const MAX_CONCURRENT_READS: usize = 4096;
const MAX_ATTEMPTS: usize = 4;
const DIRECT_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a read for which the node waits for other nodes.
const INDIRECT_READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Read {
    offset: Duration,
    account: AccountId,
    /// The shard whose replicas get the request.
    entry_shard: ShardId,
    rotation: usize,
    has_min_height: bool,
}

/// Reads the parties of recently scheduled transfers, with Poisson arrivals, until the schedule
/// ends. `total_reads_per_second` is divided among the partitions.
pub async fn run_reads(context: Arc<RunContext>, total_reads_per_second: u32, seed: u64) {
    let rate = f64::from(total_reads_per_second) / f64::from(context.partition.count);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(1 + u64::from(context.partition.index));
    let spec = &context.client.spec;
    let mut transfers = context.schedule.iter().peekable();
    let Some(mut transfer) = transfers.next().filter(|_| rate > 0.0) else { return };
    let (mut reads, mut offset) = (JoinSet::new(), Duration::ZERO);
    for rotation in 0.. {
        offset += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / rate);
        if offset >= context.schedule.get_duration() {
            break;
        }
        while let Some(next) = transfers.next_if(|next| next.offset <= offset) {
            transfer = next;
        }
        let account = if random.random() { transfer.from } else { transfer.to };
        let entry_shard = if random.random_bool(ROUTED_SHARE) {
            ShardId(random.random_range(0..spec.shard_count()))
        } else {
            spec.get_shard(account)
        };
        let has_min_height = !random.random_bool(BARRIER_SHARE);
        let read = Read { offset, account, entry_shard, rotation, has_min_height };

        sleep_until(context.start + offset).await;
        while reads.try_join_next().is_some() {}
        if reads.len() == MAX_CONCURRENT_READS {
            record_read(&context, read, false);
            continue;
        }
        let context = context.clone();
        reads.spawn(async move {
            let result = timeout_at(context.deadline, send_read(&context, read)).await;
            record_read(&context, read, result == Ok(true));
        });
    }
    reads.join_all().await;
}

/// Returns whether a node answered.
async fn send_read(context: &RunContext, read: Read) -> bool {
    let RunContext { client, nodes, .. } = context;
    let is_direct = read.has_min_height && read.entry_shard == client.spec.get_shard(read.account);
    let timeout = if is_direct { DIRECT_READ_TIMEOUT } else { INDIRECT_READ_TIMEOUT };
    for attempt in 0..MAX_ATTEMPTS {
        let node = nodes.select_nearby_replica(read.entry_shard, read.rotation + attempt);
        let timeout = timeout + nodes.get_slow_threshold(node);
        let call = Call { caller: Caller::Reader, node, timeout };
        let known_height = client.get_highest_height();
        let min_height = read.has_min_height.then_some(known_height);
        match client.get_balances(call, min_height, read.account).await {
            Ok((height, _)) => {
                if height < known_height {
                    context.results.lock().record.check.record_mismatch(format!(
                        "node {node} answered at height {height} after height {known_height}"
                    ));
                }
                return true;
            }
            Err(error) => match error.get_retry_after() {
                _ if is_direct && get_problem(&error).is_none_or(is_node_failure) => {
                    nodes.mark_failed(node)
                }
                Some(delay) => sleep(delay).await,
                None => {}
            },
        }
    }
    false
}

fn record_read(context: &RunContext, read: Read, is_finished: bool) {
    let finished = is_finished.then(|| context.get_offset());
    let measurements = &mut context.results.lock().record.measurements;
    let latencies = if read.has_min_height {
        &mut measurements.reads_with_min_height
    } else {
        &mut measurements.reads_without_min_height
    };
    latencies.record_operation(read.offset, finished);
}
