//! Two processes with the keys of one validator.

use std::process::Command;

use basalt_client::build_http_client;

use crate::harness::{Network, NetworkOptions, wait_until};

#[tokio::test]
async fn second_process_with_a_validator_key_halts_and_alerts() {
    let network =
        Network::start(NetworkOptions { validator_count: 4, ..NetworkOptions::default() }).await;
    let (workspace, home) =
        (&network.workspace, network.workspace.resolve_path(&network.get_home(0)));
    std::fs::create_dir(workspace.resolve_path("copy")).unwrap();
    let mut copy = Command::new("cp");
    copy.args(["-pR", "keys", "config.toml", "genesis.json"]).arg(workspace.resolve_path("copy"));
    assert!(copy.current_dir(home).status().unwrap().success());
    let port = network.get_spare_port();
    let arguments = format!(
        "node --home copy --set api.listen_address=127.0.0.1:{port}
         --set network.listen_address=127.0.0.1:0"
    );
    let mut duplicate = workspace.spawn_command("copy", &arguments);
    duplicate.wait_for_output("halted: another process uses this validator's keys").await;

    let http_client = build_http_client().unwrap();
    let expected = [
        r#"basalt_halted{cause="duplicate_process"} 1"#,
        "basalt_ready 0",
        "basalt_network_connected_peers 0",
    ];
    wait_until("the duplicate has disconnected", async || {
        let response =
            http_client.get(format!("http://127.0.0.1:{port}/metrics")).send().await.unwrap();
        let metrics = response.text().await.unwrap();
        expected.iter().all(|expected| metrics.lines().any(|line| line == *expected))
    })
    .await;
    let original = network.ledger.select_node(0);
    original.send_transfer(0, 1, 5).await;
    wait_until("the original votes", async || original.nodes[0].check_readiness().await.is_ok())
        .await;
    duplicate.terminate().await;
}
