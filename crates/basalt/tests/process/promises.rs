//! A short schedule of the fault runner, with its probe clients, history check and audit.

use basalt_faults::{RunOptions, run_faults};
use clap::Parser;

use crate::harness::{Reservation, Workspace};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_promises_through_process_link_and_disk_faults() {
    // On Linux loopback, `auto` selects TCP.
    run_fault_schedule("auto").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_promises_through_the_same_faults_over_quic() {
    run_fault_schedule("quic").await;
}

async fn run_fault_schedule(transport: &str) {
    let reservation = Reservation::acquire().await;
    let workspace = Workspace::new();
    let options = RunOptions::parse_from([
        "run",
        concat!("--binary=", env!("CARGO_BIN_EXE_basalt")),
        &format!("--dir={}", workspace.resolve_path("network").display()),
        &format!("--base-port={}", reservation.base_port),
        &format!("--set=network.transport={transport}"),
        "--validators=8",
        "--shards=2",
        "--rate=100",
        "--seconds=25",
        "--schedule=one-way,wipe,pause,kill-all",
    ]);
    assert_eq!(run_faults(&options).await.map_err(|error| format!("{error:#}")), Ok(()));
}
