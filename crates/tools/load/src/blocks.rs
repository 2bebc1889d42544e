//! Follows the chain: the head before the run, and the blocks during it.

use std::time::Duration;

use anyhow::Context;
use basalt_client::NodeError;
use basalt_types::{FinalizedBlock, Height, IncludedChunk};
use tokio::time::{sleep, timeout};

use crate::{
    client::{Call, Caller, Client},
    context::RunContext,
    nodes::NodePool,
    report::BlockRecord,
};

const HEAD_WAIT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Repeats `request` on nearby nodes until it succeeds. `height` selects the first node.
async fn retry_request<T>(
    client: &Client,
    nodes: &NodePool,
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

async fn fetch_block(client: &Client, nodes: &NodePool, height: Height) -> FinalizedBlock {
    retry_request(client, nodes, height, async |call| client.get_block(call, height).await).await
}

/// Waits for a block above the highest known height, and returns its height.
pub async fn wait_for_next_block(client: &Client, nodes: &NodePool) -> anyhow::Result<Height> {
    let height = client.get_highest_height().next();
    let request = async |call| client.get_head(call, height, HEAD_WAIT).await;
    timeout(NEXT_BLOCK_TIMEOUT, retry_request(client, nodes, height, request))
        .await
        .with_context(|| format!("height {height} was not finalized in {NEXT_BLOCK_TIMEOUT:?}"))
}

/// Waits for a block without transactions and credits, so that the backlog of an earlier run does
/// not change the opening balances. Prints a warning if there is none within `IDLE_TIMEOUT`.
pub async fn wait_until_idle(client: &Client, nodes: &NodePool) -> anyhow::Result<()> {
    let is_idle = |IncludedChunk { header, .. }: &IncludedChunk| {
        header.transaction_count == 0 && header.applied_ages.iter().all(|&age| age == 0)
    };
    let find_idle_block = async {
        loop {
            let height = wait_for_next_block(client, nodes).await?;
            let block = fetch_block(client, nodes, height).await.block;
            if !block.body.chunks.is_empty() && block.body.chunks.iter().all(is_idle) {
                return Ok(());
            }
        }
    };
    timeout(IDLE_TIMEOUT, find_idle_block).await.unwrap_or_else(|_| {
        eprintln!("warning: the network is not idle; other clients may cause balance mismatches");
        Ok(())
    })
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
