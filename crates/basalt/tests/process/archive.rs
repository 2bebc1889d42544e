//! An archive that joins a running network.

use crate::{
    harness::{Network, NetworkOptions, wait_until},
    wallet::{NETWORK, run_json},
};

#[tokio::test]
async fn fills_itself_from_the_genesis_with_a_bundle_without_snapshots() {
    let node_arguments = "--set protocol.snapshot_interval_blocks=4";
    let network =
        Network::start(NetworkOptions { node_arguments, ..NetworkOptions::default() }).await;
    let workspace = &network.workspace;
    let transfer = run_json(workspace, "transfer --from 0 --to 1 --amount 12.50");
    let credit_height = transfer["credit_height"].as_u64().unwrap();
    wait_until("every replica has a snapshot after the transfer", async || {
        let status = network.ledger.nodes[0].get_node_status().await.unwrap();
        status.head_height.0 > credit_height + 8
    })
    .await;

    let api_address = format!("127.0.0.1:{}", network.get_spare_port());
    let output = workspace.run_command(&format!(
        "observer init --home archive --bundle net --archive --api-listen {api_address}"
    ));
    let allowed = format!("allowed_observers = [{:?}]", output.lines().last().unwrap());
    for index in network.list_node_indexes() {
        let path = format!("{}/config.toml", network.get_home(index));
        let config = workspace.read_file(&path).replace("allowed_observers = []", &allowed);
        workspace.write_file(&path, config);
    }
    let _archive = workspace.spawn_command("archive", "node --home archive");

    // With `--node`, the audit reads only the records that the archive stores.
    let audit = format!("audit {NETWORK} --node http://{api_address} --json");
    wait_until("the archive passes an audit from the genesis", async || {
        let output = workspace.create_command(&audit).output().unwrap();
        let report =
            serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default();
        output.status.success()
            && report["from_height"] == 0
            && report["to_height"].as_u64() > Some(credit_height)
    })
    .await;
}
