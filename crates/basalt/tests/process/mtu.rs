//! A falling MTU under load, in a network namespace that the test creates.

use std::{process::Command, thread};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, has_programs, report_skipped_test};

fn set_loopback_mtu(mtu: u32) {
    let arguments = ["link", "set", "lo", "up", "mtu", &mtu.to_string()];
    assert!(Command::new("ip").args(arguments).status().unwrap().success());
}

async fn lower_mtu_under_load() {
    set_loopback_mtu(1500);
    let network = Network::start(NetworkOptions::default()).await;
    let (ledger, workspace) = (&network.ledger, &network.workspace);
    let command = "load --network net/network.json --rate 500 --seconds 25 --report report.json";
    let mut load = workspace.spawn_command("load", command);
    ledger.wait_for_blocks(6).await;

    set_loopback_mtu(1380);
    load.assert_running();
    ledger.wait_for_blocks(10).await;
    assert!(load.wait_for_exit().await.success(), "{}", load.read_output());
    let report: Value = workspace.read_file("report.json").parse().unwrap();
    assert_eq!(report["credited"], report["scheduled"]);
    // The kernel has refused a QUIC packet, so the lower MTU took effect.
    let mut logs = network.list_node_indexes().into_iter().map(|index| format!("node-{index}.log"));
    assert!(logs.any(|log| workspace.read_file(&log).contains("MTU has fallen")));
}

#[test]
fn every_transfer_is_credited_after_the_mtu_falls() {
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
