//! Detects that a newly started network finalizes blocks.

use std::time::{Duration, Instant};

use anyhow::Result;
use basalt_client::{NodeClient, build_http_client};
use basalt_files::NetworkFile;
use basalt_types::Height;
use futures::future::join_all;

use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);
/// After this many blocks the network counts as started, even if some nodes are still syncing.
const MAX_SYNC_BLOCK_COUNT: u64 = 20;

/// Waits until a new block is finalized and the nodes are ready, and returns the head height.
pub async fn wait_until_finalizing(network: &NetworkFile) -> Result<Height> {
    let http_client = build_http_client()?;
    let create_client =
        |url| NodeClient::new(http_client.clone(), url).with_timeout(REQUEST_TIMEOUT);
    let clients: Vec<_> = network.nodes.iter().map(|node| create_client(&node.api_url)).collect();
    let mut start_height = None;
    let mut next_progress_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let responses = join_all(clients.iter().map(NodeClient::get_node_status)).await;
        let statuses =
            responses.iter().flatten().filter(|status| status.chain_id == network.chain_id);
        let ready_count = statuses.clone().filter(|status| status.is_ready).count();
        let height = statuses.map(|status| status.head_height).max().unwrap_or_default();
        let node_count = clients.len();
        if ready_count > 0 {
            let block_count = height.count_blocks_since(*start_height.get_or_insert(height));
            if block_count > 0 && ready_count == node_count {
                return Ok(height);
            }
            if block_count > MAX_SYNC_BLOCK_COUNT {
                print_line!("Only {ready_count} of {node_count} nodes are ready");
                return Ok(height);
            }
        }
        if Instant::now() >= next_progress_time {
            next_progress_time += PROGRESS_INTERVAL;
            print_line!(
                "Waiting at height {height} with {ready_count} of {node_count} nodes ready. A slow \
                 machine needs fewer --validators or a longer --block-interval-ms."
            );
        }
    }
}
