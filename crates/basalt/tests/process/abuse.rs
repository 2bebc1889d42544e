//! Every case of the abusive client, without limits on latency.

use basalt_faults::{AbuseOptions, run_abuse};
use clap::Parser;

use crate::harness::{Reservation, Workspace};

async fn run_light_cases(
    workspace: &Workspace,
    selection: &str,
    seconds: u64,
) -> Result<(), String> {
    let options = AbuseOptions::parse_from([
        "abuse",
        concat!("--binary=", env!("CARGO_BIN_EXE_basalt")),
        &format!("--dir={}", workspace.resolve_path("networks").display()),
        &format!("--seconds={seconds}"),
        "--light",
        selection,
    ]);
    run_abuse(&options).await.map_err(|error| format!("{error:#}"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_survives_each_abuse_and_serves_an_honest_client_meanwhile() {
    let (_reservation, workspace) = (Reservation::acquire().await, Workspace::new());
    assert_eq!(run_light_cases(&workspace, "--skip=largest-payments", 3).await, Ok(()));
}

/// The peak rises for several blocks, until the mempool and the chunks are full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_survives_floods_of_the_largest_payments_within_its_memory() {
    let (_reservation, workspace) = (Reservation::acquire().await, Workspace::new());
    assert_eq!(run_light_cases(&workspace, "--cases=largest-payments", 30).await, Ok(()));
}
