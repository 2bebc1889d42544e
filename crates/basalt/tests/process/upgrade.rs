//! Opens the files of protocol version 1 that `scripts/record_upgrade_fixture.py` recorded.

use std::{fs, process::Command};

use basalt_client::build_http_client;
use basalt_types::{Height, ProtocolVersion};
use serde_json::Value;

use crate::harness::{
    ChainFollower, Ledger, Process, Reservation, Workspace, wait_for_value, wait_until,
};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1.tar.xz");
const RECORDED_BASE_PORT: u16 = 13_370;
const HOMES: [&str; 5] = ["v0", "v1", "v2", "v3", "archive"];
const NETWORK: &str = "--network bundle/network.json";
/// The balances of accounts 0 to 3 after the recorded transfers, including the unfinished ones.
const UPGRADED_BALANCES: [u64; 4] = [99_987, 99_807, 97_206, 103_000];

fn extract_fixture(workspace: &Workspace, member: &str) {
    let mut command = Command::new("tar");
    command.args(["-xpf", FIXTURE_PATH, member]).current_dir(workspace.resolve_path(""));
    assert!(command.status().unwrap().success());
}

fn read_json(workspace: &Workspace, path: &str) -> Value {
    workspace.read_file(path).parse().unwrap()
}

/// Asserts equality, except that objects in `actual` may have further fields, and that
/// transaction ids have gained 8 check digits.
fn assert_includes(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().for_each(|(name, field)| {
                assert_includes(&actual[name], field, &format!("{path}.{name}"))
            });
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual
                .iter()
                .zip(expected)
                .for_each(|(actual, expected)| assert_includes(actual, expected, path));
        }
        (Value::String(actual), Value::String(expected))
            if path.ends_with(".id") && actual.len() == expected.len() + 8 =>
        {
            assert!(actual.starts_with(expected), "{path} is {actual}")
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// The recorded production network, moved to reserved ports.
struct RecordedNetwork {
    workspace: Workspace,
    ledger: Ledger,
    expected: Value,
    reservation: Reservation,
}

impl RecordedNetwork {
    async fn extract() -> Self {
        let (reservation, workspace) = (Reservation::acquire().await, Workspace::new());
        extract_fixture(&workspace, ".");
        let config_paths = HOMES.map(|home| format!("{home}/config.toml"));
        for path in config_paths.iter().map(String::as_str).chain(["bundle/network.json"]) {
            let replace_port = |text: String, offset| {
                let [recorded, reserved] = [RECORDED_BASE_PORT, reservation.base_port]
                    .map(|base_port: u16| format!(":{}", base_port + offset));
                text.replace(&recorded, &reserved)
            };
            workspace.write_file(path, (0..10_u16).fold(workspace.read_file(path), replace_port));
        }
        let ledger = Ledger::open(&workspace.resolve_path("bundle/network.json"));
        Self { expected: read_json(&workspace, "expected.json"), workspace, ledger, reservation }
    }

    fn start_node(&self, home: &str) -> Process {
        self.workspace.spawn_command(home, &format!("node --home {home}"))
    }

    /// Waits for a successful response of the node at `node_index` that satisfies `is_complete`.
    async fn get_json(
        &self,
        node_index: usize,
        path: &str,
        is_complete: impl Fn(&Value) -> bool,
    ) -> Value {
        let port = self.reservation.base_port + 2 * node_index as u16;
        let (url, http_client) =
            (format!("http://127.0.0.1:{port}{path}"), build_http_client().unwrap());
        wait_for_value(&format!("{url} is served"), async || {
            let response = http_client.get(&url).send().await.ok()?.error_for_status().ok()?;
            response.json().await.ok().filter(&is_complete)
        })
        .await
    }

    /// Checks that the locked block is final and is the last of version 1. Returns its height.
    async fn check_switch(&self) -> u64 {
        let locked_height = self.expected["locked_height"].as_u64().unwrap();
        let mut follower = ChainFollower::new(&self.ledger);
        let mut blocks = Vec::new();
        for _ in 0..locked_height + 3 {
            blocks.push(follower.apply_next_block(&self.ledger).await);
        }
        let [locked, switch, ..] = blocks.last_chunk::<4>().unwrap();
        assert_eq!(locked.header.compute_hash().to_string(), self.expected["locked_block_hash"]);
        assert_eq!((locked.header.version, locked.body.chunks.len()), (ProtocolVersion::V1, 2));
        assert_eq!((switch.header.version, switch.body.chunks.len()), (ProtocolVersion::V3, 0));
        locked_height
    }

    /// Checks that the transfers in flight are credited. Returns a height that includes them all.
    async fn check_unfinished_transfers(&self, locked_height: u64) -> Height {
        let ids = self.expected["unfinished_transfers"].as_array().unwrap();
        for (id, debit_height) in ids.iter().zip([locked_height - 1, locked_height, locked_height])
        {
            let path = format!("/v1/transactions/{}?wait=credit", id.as_str().unwrap());
            let status = self.get_json(0, &path, |status| status["state"] == "credited").await;
            assert_eq!(status["debit_height"], debit_height);
        }
        self.ledger.wait_for_blocks(2).await
    }

    /// Compares the answers of one node at `height` or later with the recorded ones.
    async fn check_responses(&self, node_index: usize, height: Height) {
        for (path, mut expected) in self.expected["responses"].as_object().unwrap().clone() {
            let recorded_height = expected.as_object_mut().unwrap().remove("height").unwrap();
            let path = match expected.get("balances") {
                Some(_) => format!("{path}?height={recorded_height}"),
                None => format!("{path}?min_height={height}"),
            };
            let mut actual = self.get_json(node_index, &path, |_| true).await;
            if let Some(Value::Array(entries)) = actual.get_mut("entries") {
                entries.retain(|entry| entry["height"].as_u64() <= recorded_height.as_u64());
                (actual, expected) = (actual["entries"].take(), expected["entries"].take());
            }
            assert_includes(&actual, &expected, &format!("{} {path}", HOMES[node_index]));
        }
    }

    async fn check_balances(&self, node_index: usize, expected: [u64; 4]) {
        let node = self.ledger.select_node(node_index);
        wait_until("the node is ready", async || node.nodes[0].check_readiness().await.is_ok())
            .await;
        let reads = (0..4).map(|account_number| node.get_balance(account_number, "JPY"));
        assert_eq!(futures::future::join_all(reads).await, expected, "node {node_index}");
    }

    fn check_audit_and_backup(&self, min_height: Height) {
        let report: Value =
            self.workspace.run_command(&format!("audit --json {NETWORK}")).parse().unwrap();
        assert_eq!([&report["from_height"], &report["transaction_count"]], [0, 9]);
        self.workspace.run_command(&format!("audit {NETWORK} --snapshot backup"));
        self.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
        let manifest = read_json(&self.workspace, "backup/manifest.json");
        assert!(manifest["last_height"].as_u64() >= Some(min_height.0), "{manifest}");
        self.workspace.run_command("snapshot verify --dir backup --genesis bundle/genesis.json");
    }
}

#[tokio::test]
async fn network_killed_with_a_lock_continues_under_version_2() {
    let network = RecordedNetwork::extract().await;
    let workspace = &network.workspace;
    let mut nodes = HOMES.map(|home| Some(network.start_node(home)));
    let height = network.check_unfinished_transfers(network.check_switch().await).await;
    for node_index in 0..HOMES.len() {
        network.check_responses(node_index, height).await;
    }
    network.check_balances(0, UPGRADED_BALANCES).await;
    workspace.run_command(&format!(
        "transfer {NETWORK} --key user.key --from BP98-0 --to BP95-1 --amount 7 --currency JPY"
    ));
    network.check_audit_and_backup(height);

    // An empty disk, the disk from before the upgrade, and the backup that spans it.
    let [first, second, third, fourth] = UPGRADED_BALANCES;
    for (node_index, home) in HOMES.into_iter().enumerate().take(3) {
        nodes[node_index].take().unwrap().terminate().await;
        fs::remove_dir_all(workspace.resolve_path(home).join("data")).unwrap();
        match home {
            "v1" => extract_fixture(workspace, "./v1/data"),
            "v2" => {
                drop(workspace.run_command("snapshot restore --dir backup --home v2 --offline"))
            }
            _ => {}
        }
        nodes[node_index] = Some(network.start_node(home));
        network.check_balances(node_index, [first - 7, second + 7, third, fourth]).await;
    }
}

#[test]
fn opens_descriptors_bundle_backup_test_network_and_load_reports() {
    let workspace = Workspace::new();
    extract_fixture(&workspace, ".");
    let read_chain_id = |directory| {
        read_json(&workspace, &format!("{directory}/network.json"))["chain_id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let chain_id = read_chain_id("bundle");
    workspace.run_command(&format!(
        "observer init --home new --bundle bundle --archive --chain-id {chain_id}"
    ));
    workspace.run_command("snapshot verify --dir backup --genesis bundle/genesis.json");
    workspace.run_command("snapshot restore --dir backup --home new --offline");

    let registrar_key = workspace.run_command("key generate registrar.key");
    workspace.run_command(&format!(
        "genesis create --name next --shards 2 --validators validators.csv --output next
         --currencies currencies.csv --payment-id-window-ms 60000 --registrar-key {registrar_key}"
    ));
    let genesis = read_json(&workspace, "next/genesis.json");
    assert_eq!([&genesis["version"], &genesis["parameters"]["payment_id_window_ms"]], [3, 60_000]);

    let test_chain_id = read_chain_id("net");
    let init = "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --seed 1 --validators 4
                --shards 2 --accounts 100";
    workspace.run_command(init);
    assert_eq!(read_chain_id("net"), test_chain_id);
    workspace.assert_failure(
        &format!("{init} --payment-id-window-ms 60000"),
        "different --payment-id-window-ms",
    );

    workspace.run_command("report merge report-0.json report-1.json --output merged.json");
    let count_credited = |path| read_json(&workspace, path)["credited"].as_u64().unwrap();
    assert_eq!(
        count_credited("merged.json"),
        count_credited("report-0.json") + count_credited("report-1.json")
    );
}
