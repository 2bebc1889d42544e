//! A falling MTU under load, in a network namespace that the test creates.

use std::{process::Command, thread};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, has_programs, report_skipped_test};

/// Twice the default, which also doubles the endorsement timeout. With 600 ms, a busy machine alone
/// omits up to 10% of chunks. `heights_are_normal_one_second_after_the_interface_mtu_falls` checks
/// the default in virtual time.
const BLOCK_INTERVAL_MS: u64 = 2000;
/// The blocks after the fall that may be irregular.
const RECOVERY_BLOCK_COUNT: u64 = 2;
const MAX_RECOVERY_MS: u64 = 5000;
const MEASURED_BLOCK_COUNT: u64 = 10;

fn set_loopback_mtu(mtu: u32) {
    let arguments = ["link", "set", "lo", "up", "mtu", &mtu.to_string()];
    assert!(Command::new("ip").args(arguments).status().unwrap().success());
}

async fn lower_mtu_under_load() {
    set_loopback_mtu(1500);
    let options =
        NetworkOptions { init_arguments: "--block-interval-ms 2000", ..NetworkOptions::default() };
    let network = Network::start(options).await;
    let (ledger, workspace) = (&network.ledger, &network.workspace);
    let command = "load --network net/network.json --rate 500 --seconds 40 --report report.json";
    let mut load = workspace.spawn_command("load", command);
    let mut block = ledger.get_block(ledger.wait_for_blocks(1).await).await;
    while block.body.chunks.iter().all(|chunk| chunk.header.transaction_count == 0) {
        load.assert_running();
        block = ledger.get_block(block.header.height.next()).await;
    }

    set_loopback_mtu(1380);
    let fall_height = ledger.nodes[0].get_node_status().await.unwrap().head_height;
    let mut blocks = Vec::new();
    for offset in 0..=RECOVERY_BLOCK_COUNT + MEASURED_BLOCK_COUNT {
        blocks.push(ledger.get_block(fall_height.saturating_add(offset)).await);
    }
    let timestamps_ms = Vec::from_iter(blocks.iter().map(|block| block.header.timestamp_ms));
    let [fall_ms, recovery_ms, end_ms] =
        [0, RECOVERY_BLOCK_COUNT as usize, blocks.len() - 1].map(|index| timestamps_ms[index]);
    // The fall occurred up to one interval after the block at `fall_height`.
    assert!(recovery_ms - fall_ms <= BLOCK_INTERVAL_MS + MAX_RECOVERY_MS, "{timestamps_ms:?}");
    let max_duration_ms = MEASURED_BLOCK_COUNT * BLOCK_INTERVAL_MS * 10 / 9;
    assert!(end_ms - recovery_ms <= max_duration_ms, "{timestamps_ms:?}");
    let measured_blocks = &blocks[RECOVERY_BLOCK_COUNT as usize + 1..];
    let chunk_count: usize = measured_blocks.iter().map(|block| block.body.chunks.len()).sum();
    let max_chunk_count = measured_blocks.len() * usize::from(ledger.spec.shard_count());
    assert!(10 * chunk_count >= 9 * max_chunk_count, "{chunk_count} of {max_chunk_count} chunks");
    load.assert_running();

    assert!(load.wait_for_exit().await.success(), "{}", load.read_output());
    let report: Value = workspace.read_file("report.json").parse().unwrap();
    assert_eq!(report["credited"], report["scheduled"]);
    // The kernel has refused a QUIC packet, so the lower MTU took effect.
    let mut logs = network.list_node_indexes().into_iter().map(|index| format!("node-{index}.log"));
    assert!(logs.any(|log| workspace.read_file(&log).contains("MTU has fallen")));
}

#[test]
fn blocks_are_normal_five_seconds_after_the_mtu_falls() {
    if !has_programs(&["ip"]) {
        return;
    }
    // The namespace applies to this thread and to the processes that it starts.
    let run_in_namespace = || {
        // SAFETY: Only `UnshareFlags::FILES` can invalidate the descriptors of other threads.
        #[allow(unsafe_code)]
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(lower_mtu_under_load());
        rustix::io::Result::Ok(())
    };
    if let Err(error) = thread::spawn(run_in_namespace).join().unwrap() {
        report_skipped_test(&format!("cannot create a network namespace: {error}"));
    }
}
