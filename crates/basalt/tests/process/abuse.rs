//! Every case of the abusive client, without limits on latency.

use basalt_faults::{AbuseOptions, run_abuse};
use clap::Parser;

use crate::harness::{Reservation, Workspace};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_survives_each_abuse_and_serves_an_honest_client_meanwhile() {
    let (_reservation, workspace) = (Reservation::acquire().await, Workspace::new());
    let options = AbuseOptions::parse_from([
        "abuse",
        concat!("--binary=", env!("CARGO_BIN_EXE_basalt")),
        &format!("--dir={}", workspace.resolve_path("networks").display()),
        "--seconds=3",
        "--light",
    ]);
    assert_eq!(run_abuse(&options).await.map_err(|error| format!("{error:#}")), Ok(()));
}
