//! Replicas that `network.json` lists for a shard whose state they have lost.

use std::sync::Mutex;

use basalt_api::{ErrorCode, NodeStatusResponse};
use basalt_audit::{Backup, SnapshotCommand, run_snapshot};
use basalt_files::{NETWORK_FILE_VERSION, NetworkFile, write_json};
use basalt_types::Height;
use clap::Parser;
use tempfile::TempDir;

use crate::support::*;

static WIPED_SHARD_REQUESTS: Mutex<Vec<String>> = Mutex::new(Vec::new());

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: SnapshotCommand,
}

/// Reports shards without a state, and records each request for one. A real node waits seconds
/// for the state, and then routes such a request to another replica.
fn respond_without_state(path: &str, body: Vec<u8>) -> Result<Vec<u8>, ErrorCode> {
    if path.starts_with("/v1/shards/") {
        WIPED_SHARD_REQUESTS.lock().unwrap().push(path.into());
    }
    let Ok(mut status) = serde_json::from_slice::<NodeStatusResponse>(&body) else {
        return Ok(body);
    };
    status.shards.iter_mut().for_each(|shard| shard.state_height = None);
    Ok(serde_json::to_vec(&status).unwrap())
}

#[tokio::test]
async fn export_requests_no_chunk_or_snapshot_part_from_wiped_replicas() {
    let mut chain = TestChain::with_blocks(8);
    chain.take_snapshots();
    chain.add_blocks(4, &[]);
    let (spec, chain) = (chain.ledger.spec().clone(), chain.into_shared());
    let wiped = MockNode { edit_response: respond_without_state, ..MockNode::new(&chain) };
    let nodes = serve_nodes(&[wiped.clone(), wiped.clone(), MockNode::new(&chain), wiped]).await;

    let directory = TempDir::new().unwrap();
    let [genesis, network_path, backup_path] =
        ["genesis.json", "network.json", "backup"].map(|name| directory.path().join(name));
    write_json(&genesis, spec.genesis()).unwrap();
    let (version, chain_id) = (NETWORK_FILE_VERSION, *spec.chain_id());
    let network = NetworkFile { version, chain_id, genesis, test_accounts: None, nodes };
    network.write(&network_path).unwrap();
    let options = [
        format!("--network={}", network_path.display()),
        format!("--dir={}", backup_path.display()),
    ];
    let command_line = CommandLine::parse_from(["snapshot", "export", &options[0], &options[1]]);
    run_snapshot(command_line.command).await.unwrap();

    assert_eq!(Backup::open(&backup_path, spec).unwrap().manifest.last_height, Height(12));
    // Listings of snapshots go to all nodes at once, and only once for each shard.
    let mut requests = WIPED_SHARD_REQUESTS.lock().unwrap().clone();
    requests.retain(|path| !path.ends_with("/snapshots"));
    assert_eq!(requests, Vec::<String>::new());
}
