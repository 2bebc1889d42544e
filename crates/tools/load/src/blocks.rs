//! Follows the chain: the head before the run, and the blocks during it.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use basalt_client::{ClientError, NodeError};
use basalt_types::{Block, ChunkHeader, FinalizedBlock, Height, IncludedChunk};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    client::{Call, Caller, Client, get_problem},
    context::RunContext,
    nodes::NodeMonitor,
    report::BlockRecord,
};

const HEAD_WAIT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// A shard is stalled once this many blocks in a row lack its chunk.
const STALL_BLOCK_COUNT: u32 = 4;
/// The first chunk after a stall can be empty despite a backlog.
const IDLE_CHUNK_COUNT: u32 = 2;
/// A payment that executes this long after the time of its id is part of a backlog.
const MIN_BACKLOG_AGE_MS: u64 = 5000;
/// A credit follows its debit within this many blocks, unless it is part of a backlog.
const CREDIT_DELAY_BLOCKS: u64 = 10;

/// Repeats `request` on nearby nodes until it succeeds. `height` selects the first node.
async fn retry_request<T>(
    client: &Client,
    nodes: &NodeMonitor,
    height: Height,
    request: impl AsyncFn(Call) -> Result<T, NodeError>,
) -> T {
    let first_index = height.0 % u64::from(client.spec.shard_count());
    let mut shards = client.spec.iter_shards().cycle().skip(first_index as usize).enumerate();
    loop {
        let (attempt, shard) = shards.next().expect("a chain has at least one shard");
        let rotation = attempt / usize::from(client.spec.shard_count());
        let node = nodes.select_nearby_replica(shard, rotation);
        match request(Call { caller: Caller::Monitor, node, timeout: REQUEST_TIMEOUT }).await {
            Ok(response) => return response,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

async fn fetch_block(client: &Client, nodes: &NodeMonitor, height: Height) -> FinalizedBlock {
    retry_request(client, nodes, height, async |call| client.get_block(call, height).await).await
}

/// Returns whether `block` executes payments or credits that have waited, unlike those of a client
/// that is running now.
async fn has_backlog(client: &Client, nodes: &NodeMonitor, block: &Block) -> bool {
    let checks = (block.body.chunks.iter())
        .map(|chunk| has_chunk_backlog(client, nodes, &chunk.header, block.header.timestamp_ms));
    timeout(REQUEST_TIMEOUT, join_all(checks)).await.map_or(true, |results| results.contains(&true))
}

async fn has_chunk_backlog(
    client: &Client,
    nodes: &NodeMonitor,
    header: &ChunkHeader,
    timestamp_ms: u64,
) -> bool {
    let has_old_credits = header.applied_ages.iter().any(|&age| age > CREDIT_DELAY_BLOCKS);
    if has_old_credits || header.transaction_count == 0 {
        return has_old_credits;
    }
    let request = |call| client.get_chunk(call, header);
    let chunk = retry_request(client, nodes, Height(header.shard.0.into()), request).await;
    (chunk.body.transactions.iter())
        .filter_map(|signed| signed.transaction.replay_key.get_payment_id())
        .any(|payment_id| payment_id.get_created_ms() + MIN_BACKLOG_AGE_MS < timestamp_ms)
}

/// Waits for a block above the highest known height, and returns its height. Fails at once if a node
/// proves a restart of the chain that the trust file lacks.
pub async fn wait_for_next_block(client: &Client, nodes: &NodeMonitor) -> anyhow::Result<Height> {
    let height = client.get_highest_height().next();
    let request = async |call| {
        client.get_head(call, height, HEAD_WAIT).await.map(Ok).or_else(|error| {
            let notice = get_problem(&error).and_then(|problem| problem.restart_notice.as_ref());
            match notice.map(|notice| client.spec.verify_restart_notice(&notice.0)) {
                Some(Ok(height)) => Ok(Err(ClientError::ChainRestarted { height }.into())),
                _ => Err(error),
            }
        })
    };
    timeout(NEXT_BLOCK_TIMEOUT, retry_request(client, nodes, height, request))
        .await
        .with_context(|| format!("height {height} was not finalized in {NEXT_BLOCK_TIMEOUT:?}"))?
}

/// Waits until every shard has had `IDLE_CHUNK_COUNT` chunks since the last transaction or credit,
/// so that the backlog of an earlier run does not change the opening balances.
///
/// Prints a warning if the network is still busy after `busy_timeout`, but first waits until a
/// backlog has drained or expired. Fails if a shard stays stalled, because no block shows its backlog.
pub async fn wait_until_idle(
    client: &Client,
    nodes: &NodeMonitor,
    busy_timeout: Duration,
) -> anyhow::Result<()> {
    let is_idle = |IncludedChunk { header, .. }: &IncludedChunk| {
        header.transaction_count == 0 && header.applied_ages.iter().all(|&age| age == 0)
    };
    let shard_count = usize::from(client.spec.shard_count());
    let (mut idle_counts, mut omission_counts) = (vec![0; shard_count], vec![0; shard_count]);
    let mut unseen_shards = BTreeSet::from_iter(client.spec.iter_shards());
    let started_at = Instant::now();
    let mut busy_deadline = started_at + busy_timeout;
    let max_expiry_blocks = client.spec.parameters().max_expiry_blocks;
    let expiry_height = client.get_highest_height().saturating_add(max_expiry_blocks.into());
    let mut backlog_end = Height(0);
    loop {
        let height = wait_for_next_block(client, nodes).await?;
        let finalized = timeout(NEXT_BLOCK_TIMEOUT, fetch_block(client, nodes, height)).await;
        let block = finalized.with_context(|| format!("no node serves block {height}"))?.block;
        omission_counts.iter_mut().for_each(|count| *count += 1);
        for IncludedChunk { header, .. } in &block.body.chunks {
            unseen_shards.remove(&header.shard);
            omission_counts[header.shard.as_index()] = 0;
            idle_counts[header.shard.as_index()] += 1;
        }
        let is_busy = !block.body.chunks.iter().all(is_idle);
        if is_busy {
            idle_counts.fill(0);
            if height <= expiry_height && has_backlog(client, nodes, &block).await {
                eprintln!("height {height}: waiting for a backlog of earlier payments");
                backlog_end = height.saturating_add(CREDIT_DELAY_BLOCKS);
            }
        }
        if let Some(shard) = omission_counts.iter().position(|&count| count >= STALL_BLOCK_COUNT) {
            ensure!(
                started_at.elapsed() < busy_timeout + STALL_TIMEOUT,
                "shard {shard} is stalled, and its pending transfers could change the checked \
                 balances; start its replicas, or pass --checked-balances 0"
            );
            eprintln!("height {height}: waiting for shard {shard}, which is stalled");
            idle_counts.fill(0);
            busy_deadline = Instant::now() + busy_timeout.max(IDLE_TIMEOUT);
        } else if idle_counts.iter().all(|&count| count >= IDLE_CHUNK_COUNT) {
            return Ok(());
        } else if is_busy
            && unseen_shards.is_empty()
            && height > backlog_end
            && Instant::now() >= busy_deadline
        {
            eprintln!(
                "warning: the network is not idle; other clients may cause balance mismatches"
            );
            return Ok(());
        }
    }
}

/// Adds the blocks from `first_height` through `last_height` to the results as they are finalized.
/// Skips those that an earlier call has added.
pub async fn record_blocks(context: &RunContext, first_height: Height, last_height: Height) {
    let RunContext { client, nodes, results, .. } = context;
    let recorded_count = results.lock().record.blocks.len();
    for height in (first_height.0..=last_height.0).skip(recorded_count).map(Height) {
        client.wait_for_height(height).await;
        let block = fetch_block(client, nodes, height).await.block;
        let record = BlockRecord::from_block(&block, client.spec.shard_count());
        let mut results = results.lock();
        results.record.blocks.insert(height, record);
        for IncludedChunk { header, .. } in &block.body.chunks {
            results.model.record_chunk(header.shard, height, header.delay_blocks);
        }
    }
}
