//! Balance reads that switch nodes: open-loop ones, and proved ones that follow a credit.

use std::{sync::Arc, time::Duration};

use basalt_types::{AccountId, ShardId};
use basalt_verify::ProofError;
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
    schedule::ScheduledTransfer,
    transfer::{Progress, TransferResult},
};

/// Share of reads without `min_height`. Each waits for a read barrier.
const BARRIER_SHARE: f64 = 0.05;
/// Share of reads sent to a replica of a random shard, which routes them.
const ROUTED_SHARE: f64 = 0.05;
/// A read that is scheduled at this limit is never sent, and counts as unfinished.
const MAX_CONCURRENT_READS: usize = 4096;
const CREDITS_PER_READ: usize = 100;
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
    kind: ReadKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadKind {
    WithMinHeight,
    WithoutMinHeight,
    /// A read with a proof, of an account whose credit the client has just learned of.
    AfterCredit,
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
        let is_barrier = random.random_bool(BARRIER_SHARE);
        let kind = if is_barrier { ReadKind::WithoutMinHeight } else { ReadKind::WithMinHeight };
        let read = Read { offset, account, entry_shard, rotation, kind };

        sleep_until(context.start + offset).await;
        start_read(&mut reads, &context, read);
    }
    reads.join_all().await;
}

/// Reads the proved balance of one in [`CREDITS_PER_READ`] recipients from their own shard.
#[derive(Default)]
pub struct RecipientReader {
    credit_count: usize,
    reads: JoinSet<()>,
}

impl RecipientReader {
    /// Must follow as soon as the client learns of `result`.
    pub fn handle_result(&mut self, context: &Arc<RunContext>, result: &TransferResult) {
        let Progress::Credited { .. } = result.progress else { return };
        if result.transfer.iter_legs().next().is_none() {
            return;
        }
        // Results arrive in the order of their schedule, so each shard samples another position.
        let ScheduledTransfer { offset, from, to: account, .. } = result.transfer;
        let spec = &context.client.spec;
        self.credit_count += 1;
        let position = self.credit_count + spec.get_shard(from).as_index();
        if position % CREDITS_PER_READ == 1 {
            let (entry_shard, rotation) = (spec.get_shard(account), position / CREDITS_PER_READ);
            let read = Read { offset, account, entry_shard, rotation, kind: ReadKind::AfterCredit };
            start_read(&mut self.reads, context, read);
        }
    }

    pub async fn finish_reads(self) {
        self.reads.join_all().await;
    }
}

fn start_read(reads: &mut JoinSet<()>, context: &Arc<RunContext>, read: Read) {
    while reads.try_join_next().is_some() {}
    if reads.len() == MAX_CONCURRENT_READS {
        return record_read(context, read, false);
    }
    let context = context.clone();
    reads.spawn(async move {
        let result = timeout_at(context.deadline, send_read(&context, read)).await;
        record_read(&context, read, result == Ok(true));
    });
}

/// Returns whether a node answered.
async fn send_read(context: &RunContext, read: Read) -> bool {
    let RunContext { client, nodes, .. } = context;
    let has_min_height = read.kind != ReadKind::WithoutMinHeight;
    let is_direct = has_min_height && read.entry_shard == client.spec.get_shard(read.account);
    let timeout = if is_direct { DIRECT_READ_TIMEOUT } else { INDIRECT_READ_TIMEOUT };
    for attempt in 0..MAX_ATTEMPTS {
        let node = nodes.select_nearby_replica(read.entry_shard, read.rotation + attempt);
        let timeout = timeout + nodes.get_slow_threshold(node);
        let call = Call { caller: Caller::Reader, node, timeout };
        let known_height = client.get_highest_height();
        let min_height = has_min_height.then_some(known_height);
        let result = if read.kind == ReadKind::AfterCredit {
            client.prove_balances(call, known_height, read.account).await
        } else {
            client.get_balances(call, min_height, read.account).await.map(|(height, _)| Ok(height))
        };
        match result {
            Ok(Ok(height)) => {
                if height < known_height {
                    context.results.lock().record.check.record_mismatch(format!(
                        "node {node} answered at height {height} after height {known_height}"
                    ));
                }
                return true;
            }
            Ok(Err(ProofError::Missing)) => return false,
            Ok(Err(error)) => {
                let text = format!("node {node} sent a wrong proof of {}: {error}", read.account);
                context.results.lock().record.check.record_mismatch(text);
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
    let latencies = match read.kind {
        ReadKind::WithMinHeight => &mut measurements.reads_with_min_height,
        ReadKind::WithoutMinHeight => &mut measurements.reads_without_min_height,
        ReadKind::AfterCredit => &mut measurements.reads_after_credit,
    };
    latencies.record_operation(read.offset, finished);
}
