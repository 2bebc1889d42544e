//! `basalt localnet`.

use std::net::TcpListener;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use crate::harness::{Ledger, Reservation, Workspace};

fn list_pids(ledger: &Ledger) -> Vec<Pid> {
    ledger.file.nodes.iter().map(|node| Pid::from_raw(node.pid.unwrap() as i32).unwrap()).collect()
}

#[tokio::test]
async fn runs_demo_stops_its_nodes_and_resumes_with_saved_options() {
    let (reservation, workspace) = (Reservation::acquire().await, Workspace::new());
    let network_path = workspace.resolve_path("localnet/network.json");
    let options =
        format!("--validators 8 --shards 2 --observers 1 --base-port {}", reservation.base_port);
    let mut localnet = workspace
        .spawn_command("first", &format!("localnet {options} --demo --set log.format=json"));
    localnet.wait_for_output("Finalizing blocks").await;
    let output = localnet.read_output();
    assert!(output.contains("BP95-1 now holds 10000012.50 USD"), "{output}");
    assert!(workspace.read_file("localnet/nodes/observer-0/node.log").starts_with('{'));
    workspace.assert_failure("localnet", "is locked by running process");

    let pids = list_pids(&Ledger::open(&network_path));
    kill_process(pids[0], Signal::KILL).unwrap();
    localnet.wait_for_output("validator-0/node.log").await;
    localnet.terminate().await;
    assert!(pids.into_iter().all(|pid| test_kill_process(pid).is_err()));

    let first_file = workspace.read_file("localnet/network.json");
    workspace.assert_failure("localnet --shards 3", "created with a different --shards");
    assert_eq!(workspace.read_file("localnet/network.json"), first_file);
    let mut localnet = workspace.spawn_command("second", "localnet");
    localnet.wait_for_output("Finalizing blocks").await;
    assert_ne!(workspace.read_file("localnet/network.json"), first_file);
    let ledger = Ledger::open(&network_path);
    assert_eq!(list_pids(&ledger).len(), 9);
    assert_eq!(ledger.get_balance_changes([0, 1, 2]).await, [-1250, 1250, 0]);
    localnet.send_signal(Signal::INT);
    assert!(localnet.wait_for_exit().await.success());
}

#[tokio::test]
async fn fails_without_network_file_when_port_is_in_use() {
    let (reservation, workspace) = (Reservation::acquire().await, Workspace::new());
    let _listener = TcpListener::bind(("127.0.0.1", reservation.base_port + 1)).unwrap();
    let arguments =
        format!("localnet --validators 4 --shards 2 --base-port {}", reservation.base_port);
    workspace.assert_failure(&arguments, "a node exited during start-up");
    assert!(!workspace.resolve_path("localnet/network.json").exists());
}
