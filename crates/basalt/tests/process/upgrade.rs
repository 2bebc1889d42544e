//! Opens the files of releases 0.1.0 to 0.5.0 that `scripts/record_upgrade_fixture.py` recorded.

use std::{fs, process::Command};

use basalt_client::build_http_client;
use basalt_types::{AccountId, Height, PaymentId, ProtocolVersion};
use serde_json::Value;

use crate::{
    harness::{ChainFollower, Ledger, Process, Reservation, Workspace, wait_for_value, wait_until},
    payouts::{Fault, start_faulty_node},
};

/// The files of one release.
#[derive(Clone, Copy)]
struct Fixture {
    file_name: &'static str,
    base_port: u16,
    has_version_1_stores: bool,
}

const VERSION_1: Fixture =
    Fixture { file_name: "version-1.tar.xz", base_port: 13_370, has_version_1_stores: true };
const VERSION_2: Fixture =
    Fixture { file_name: "version-2.tar.xz", base_port: 22_370, has_version_1_stores: true };
const VERSION_3: Fixture =
    Fixture { file_name: "version-3.tar.xz", base_port: 22_370, has_version_1_stores: false };
const VERSION_4: Fixture =
    Fixture { file_name: "version-4.tar.xz", base_port: 10_370, has_version_1_stores: false };
const VERSION_5: Fixture = Fixture { file_name: "version-5.tar.xz", ..VERSION_4 };
const HOMES: [&str; 5] = ["v0", "v1", "v2", "v3", "archive"];
const NETWORK: &str = "--network bundle/network.json";
/// The balances of accounts 0 to 3 after the transfers that all fixtures begin with.
const COMMON_BALANCES: [u64; 4] = [99_997, 99_997, 100_006, 100_000];
/// Those transfers, one of which is declined, and the opening of an account.
const COMMON_TRANSACTION_COUNT: usize = 5;

fn extract_fixture(workspace: &Workspace, fixture: Fixture, member: &str) {
    let path = format!(
        "{}/crates/basalt/tests/fixtures/{}",
        env!("CARGO_MANIFEST_DIR"),
        fixture.file_name
    );
    let mut command = Command::new("tar");
    command.args(["-xpf", &path, member]).current_dir(workspace.resolve_path(""));
    assert!(command.status().unwrap().success());
}

fn list_stores() -> impl Iterator<Item = String> {
    HOMES.iter().map(|home| format!("{home}/data")).chain(["backup/store".to_owned()])
}

fn read_json(workspace: &Workspace, path: &str) -> Value {
    workspace.read_file(path).parse().unwrap()
}

/// Returns whether releases 0.1.0 and 0.2.0 exit on the store in `directory` before they change it.
///
/// Both first read `chain-id`. They exit if it starts with their magic, a version other than 1 and
/// the CRC-32 of both. They replace any other content as corrupt, and continue.
fn is_refused_by_released_readers(workspace: &Workspace, directory: &str) -> bool {
    let bytes = fs::read(workspace.resolve_path(directory).join("chain-id")).unwrap();
    let (header, checksum) = bytes[..16].split_at(12);
    header.strip_prefix(b"BSLTCHID").is_some_and(|version| version != 1_u32.to_le_bytes())
        && checksum == crc32fast::hash(header).to_le_bytes()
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
    fixture: Fixture,
    workspace: Workspace,
    ledger: Ledger,
    expected: Value,
    reservation: Reservation,
}

impl RecordedNetwork {
    async fn extract(fixture: Fixture) -> Self {
        let (reservation, workspace) = (Reservation::acquire().await, Workspace::new());
        extract_fixture(&workspace, fixture, ".");
        for directory in list_stores() {
            let is_refused = is_refused_by_released_readers(&workspace, &directory);
            assert_eq!(is_refused, !fixture.has_version_1_stores, "{directory}");
        }
        let config_paths = HOMES.map(|home| format!("{home}/config.toml"));
        for path in config_paths.iter().map(String::as_str).chain(["bundle/network.json"]) {
            let replace_port = |text: String, offset| {
                let [recorded, reserved] = [fixture.base_port, reservation.base_port]
                    .map(|base_port: u16| format!(":{}", base_port + offset));
                text.replace(&recorded, &reserved)
            };
            workspace.write_file(path, (0..10_u16).fold(workspace.read_file(path), replace_port));
        }
        let ledger = Ledger::open(&workspace.resolve_path("bundle/network.json"));
        let expected = read_json(&workspace, "expected.json");
        Self { fixture, expected, workspace, ledger, reservation }
    }

    fn start_node(&self, home: &str) -> Process {
        // The recorded chain has been down since it was recorded.
        let unix_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let confirmation = format!("--set protocol.confirmed_unix_seconds={unix_seconds}");
        self.workspace.spawn_command(home, &format!("node --home {home} {confirmation}"))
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

    /// Returns the response at `path`, with the entries of all pages if it is a statement.
    async fn get_all_pages(&self, node_index: usize, path: &str) -> Value {
        let mut response = self.get_json(node_index, path, |_| true).await;
        while let Some(cursor) = response.get("next_cursor").and_then(Value::as_str) {
            let mut page =
                self.get_json(node_index, &format!("{path}&cursor={cursor}"), |_| true).await;
            let entries = page["entries"].as_array_mut().unwrap();
            response["entries"].as_array_mut().unwrap().append(entries);
            response["next_cursor"] = page["next_cursor"].take();
        }
        response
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

    /// Verifies the chain through its first block of the latest version, and returns that height.
    async fn find_switch_height(&self) -> u64 {
        let mut follower = ChainFollower::new(&self.ledger);
        loop {
            let block = follower.apply_next_block(&self.ledger).await;
            if block.header.version != ProtocolVersion::V2 {
                assert_eq!(
                    (block.header.version, block.body.chunks.len()),
                    (ProtocolVersion::V3, 0)
                );
                return block.header.height.0;
            }
        }
    }

    /// Checks that each recorded payment kept its result, or was executed at most once if it had
    /// none. Returns the resulting balances, and the statuses of the executed payments.
    async fn check_payments(&self, height: Height) -> ([u64; 4], Vec<Value>) {
        let (mut balances, mut statuses) = (COMMON_BALANCES, Vec::new());
        for payment in self.expected["payments"].as_array().unwrap() {
            let [from, to, amount] =
                ["from", "to", "amount"].map(|name| payment[name].as_u64().unwrap());
            let path = format!("/v1/accounts/{}/statement?min_height={height}", AccountId(from));
            let statement = self.get_all_pages(0, &path).await;
            let entries = statement["entries"].as_array().unwrap().iter();
            let debits = entries.filter(|entry| entry["payment_id"] == payment["payment_id"]);
            match debits.count() {
                0 if payment["result"].is_null() => continue,
                debit_count => assert_eq!(debit_count, 1, "{payment}"),
            }
            let id = payment["payment_id"].as_str().unwrap();
            let path =
                format!("/v1/accounts/{}/payments/{id}?min_height={height}", AccountId(from));
            let status = self.get_json(0, &path, |status| status["state"] == "credited").await;
            for name in ["id", "debit_height", "credit_height", "timestamp_ms", "operation"] {
                if let Some(expected) = payment["result"].get(name) {
                    assert_includes(&status[name], expected, &format!("{path}.{name}"));
                }
            }
            balances[from as usize] -= amount;
            balances[to as usize] += amount;
            statuses.push(status);
        }
        (balances, statuses)
    }

    /// Waits for the release of the recorded open hold, if there is one, and repeats the recorded payout,
    /// proposal and webhook relay. Returns the number of transactions that those have added to the chain.
    async fn check_version_5_operations(&self) -> usize {
        if self.expected.get("open_hold").is_none() {
            return 0;
        }
        let path = format!("/v1/accounts/{}", AccountId(3));
        self.get_json(0, &path, |account| account["holds"].as_array().is_none_or(Vec::is_empty))
            .await;
        for command in [
            "payout payout.csv --key user.key --from BP98-0 --currency JPY --payout-id recorded",
            "proposal submit proposal.json",
            "webhook --url http://127.0.0.1:1 --secret-file webhook.secret --cursor webhook.cursor --to-height 2",
        ] {
            self.workspace.run_command(&format!("{command} {NETWORK}"));
        }
        // Two rows and a lock of the payout, the proposal, two holds, a settlement and a release.
        8
    }

    /// Compares the answers of one node at `height` or later with the recorded ones.
    async fn check_responses(&self, node_index: usize, height: Height) {
        for (path, mut expected) in self.expected["responses"].as_object().unwrap().clone() {
            let recorded_height = expected.as_object_mut().unwrap().remove("height").unwrap();
            let path = match expected.get("balances") {
                Some(_) => format!("{path}?height={recorded_height}"),
                None => format!("{path}?min_height={height}"),
            };
            let mut actual = self.get_all_pages(node_index, &path).await;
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

    /// Pays 1 JPY with an id of the payouts of 0.2.0. A named payout must refuse that row, and pay
    /// one with another reference only as a new payment, which needs no history below `switch_height`.
    async fn check_renamed_payout(&self, switch_height: u64) {
        let block = self.ledger.get_block(self.ledger.wait_for_blocks(1).await).await;
        let window_ms = self.ledger.spec.parameters().get_payment_id_window_ms();
        let start_ms = (block.header.timestamp_ms + 60_000) / window_ms * window_ms;
        let options = format!("{NETWORK} --key user.key --from BP98-0 --currency JPY");
        let id = PaymentId::new(start_ms, [1; 10]);
        self.workspace.run_command(&format!(
            "transfer {options} --to BP95-1 --amount 1 --reference may --payment-id {id}"
        ));
        let write_payout = |rows: &str, new_payments: &str| {
            self.workspace.write_file("rows.csv", format!("to,amount,reference\n{rows}"));
            format!("payout rows.csv {options} --payout-id renamed {new_payments}")
        };
        let assert_earlier_payment = |payout: &str| {
            self.workspace.assert_failure(payout, "an earlier release may have paid");
        };
        // The fixture has paid 10 JPY with the reference año-10 and an id that no payout has.
        for row in ["BP95-1,1,may", "BP95-1,1,", "BP95-1,10,año-10"] {
            assert_earlier_payment(&write_payout(row, "--new-payments"));
        }
        let lying = start_faulty_node(self.ledger.nodes[0].api_url(), Fault::OmitsEntries).await;
        let payout = write_payout("BP95-1,10,año-10", &format!("--node {lying}"));
        self.workspace.assert_failure(&payout, "the ledger cannot show what");
        for row in ["BP95-1,1,May-27", "BP95-1,10,converted"] {
            assert_earlier_payment(&write_payout(row, ""));
        }
        let build_faulty_run = async |row, new_payments, fault| {
            let url = start_faulty_node(self.ledger.nodes[0].api_url(), fault).await;
            format!("{} --node {url}", write_payout(row, new_payments))
        };
        let (june, last_height) = ("BP95-1,1,june", Height(switch_height - 2));
        let pruned = Fault::Pruned(last_height);
        assert_earlier_payment(&build_faulty_run("BP95-1,1,may", "--new-payments", pruned).await);
        for (new_payments, fault) in [("", pruned), ("--new-payments", Fault::Outage(last_height))]
        {
            let payout = build_faulty_run("BP95-1,77,july", new_payments, fault).await;
            self.workspace.assert_failure(&payout, "cannot show what earlier releases have paid");
        }
        let fault = Fault::Pruned(Height(switch_height));
        let payout = build_faulty_run(june, "--new-payments", fault).await;
        self.workspace.assert_failure(&payout, "retain the sender's history from height");
        let payout = build_faulty_run(june, "--new-payments", pruned).await;
        for journal in ["first", "second"] {
            self.workspace.run_command(&format!("{payout} --journal {journal}"));
        }
        // The journal has checked these heights only for the rows that the file had then.
        assert_earlier_payment(&write_payout("BP95-1,1,june\nBP95-1,1,may", "--journal first"));
    }

    fn check_audit_and_backup(&self, min_height: Height, transaction_count: usize) {
        let report: Value =
            self.workspace.run_command(&format!("audit --json {NETWORK}")).parse().unwrap();
        assert_eq!([&report["from_height"], &report["transaction_count"]], [0, transaction_count]);
        self.workspace.run_command(&format!("audit {NETWORK} --snapshot backup"));
        self.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
        let manifest = read_json(&self.workspace, "backup/manifest.json");
        assert!(manifest["last_height"].as_u64() >= Some(min_height.0), "{manifest}");
        self.workspace.run_command("snapshot verify --dir backup --genesis bundle/genesis.json");
    }

    /// Checks the recorded history, a new payment, the audit, and three ways to replace a disk.
    async fn check_upgraded_network(
        &self,
        nodes: [Process; 5],
        height: Height,
        balances: [u64; 4],
        transaction_count: usize,
    ) {
        let workspace = &self.workspace;
        for node_index in 0..HOMES.len() {
            self.check_responses(node_index, height).await;
        }
        self.check_balances(0, balances).await;
        workspace.run_command(&format!(
            "transfer {NETWORK} --key user.key --from BP98-0 --to BP95-1 --amount 7 --currency JPY"
        ));
        self.check_audit_and_backup(height, transaction_count + 1);
        for directory in list_stores() {
            assert!(is_refused_by_released_readers(workspace, &directory), "{directory}");
        }
        let is_protected = |shard: &Value| shard["certified_snapshot_height"].is_u64();
        let are_protected =
            |list: &Value| list["shards"].as_array().unwrap().iter().all(is_protected);
        self.get_json(0, "/v1/shards", are_protected).await;

        // An empty disk, the disk from before the upgrade, and the backup that spans it.
        let [first, second, third, fourth] = balances;
        let mut nodes = nodes.map(Some);
        for (node_index, home) in HOMES.into_iter().enumerate().take(3) {
            nodes[node_index].take().unwrap().terminate().await;
            fs::remove_dir_all(workspace.resolve_path(home).join("data")).unwrap();
            match home {
                "v1" => extract_fixture(workspace, self.fixture, "./v1/data"),
                "v2" => {
                    drop(workspace.run_command("snapshot restore --dir backup --home v2 --offline"))
                }
                _ => {}
            }
            nodes[node_index] = Some(self.start_node(home));
            self.check_balances(node_index, [first - 7, second + 7, third, fourth]).await;
        }
    }
}

#[tokio::test]
async fn version_1_network_killed_with_a_lock_continues_under_version_3() {
    let network = RecordedNetwork::extract(VERSION_1).await;
    let nodes = HOMES.map(|home| network.start_node(home));
    let height = network.check_unfinished_transfers(network.check_switch().await).await;
    let balances = [99_987, 99_807, 97_206, 103_000];
    network.check_upgraded_network(nodes, height, balances, COMMON_TRANSACTION_COUNT + 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_2_network_killed_under_load_continues_under_version_3() {
    let network = RecordedNetwork::extract(VERSION_2).await;
    let nodes = HOMES.map(|home| network.start_node(home));
    let switch_height = network.find_switch_height().await;
    let height = network.ledger.wait_for_blocks(3).await;
    let (balances, statuses) = network.check_payments(height).await;
    let spans_switch = |status: &Value| {
        let [debit, credit] = ["debit_height", "credit_height"].map(|name| status[name].as_u64());
        (debit..credit).contains(&Some(switch_height))
    };
    assert!(statuses.iter().any(spans_switch), "no credit was in flight");

    for _ in 0..2 {
        network.workspace.run_command(&format!("change link-history {NETWORK}"));
    }
    let block = network.get_json(0, "/v1/blocks/256", |_| true).await;
    let epochs = read_json(&network.workspace, "bundle/genesis.epochs.json");
    assert_eq!(epochs["block_hashes"], serde_json::json!({"256": block["hash"]}));

    // A repeat pays nothing, however old its id is by now.
    let payment = &network.expected["payments"][0];
    let repeat = network.workspace.run_command(&format!(
        "transfer {NETWORK} --json --key user.key --from BP98-0 --to BP95-1 --amount 10
         --currency JPY --reference año-10 --payment-id {}",
        payment["payment_id"].as_str().unwrap()
    ));
    assert_eq!(repeat.parse::<Value>().unwrap()["id"], payment["result"]["id"]);
    network.check_renamed_payout(switch_height).await;
    let transaction_count = COMMON_TRANSACTION_COUNT + statuses.len() + 3;
    let balances = [balances[0] - 2, balances[1] + 2, balances[2], balances[3]];
    network.check_upgraded_network(nodes, height, balances, transaction_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_3_network_killed_under_load_continues_and_activates_version_4() {
    continue_and_activate(VERSION_3, [ProtocolVersion::V3, ProtocolVersion::V4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_4_network_killed_under_load_continues_and_activates_version_5() {
    continue_and_activate(VERSION_4, [ProtocolVersion::V4, ProtocolVersion::V5]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_5_network_killed_under_load_continues_and_activates_version_6() {
    continue_and_activate(VERSION_5, [ProtocolVersion::V5, ProtocolVersion::V6]).await;
}

async fn continue_and_activate(
    fixture: Fixture,
    [recorded_version, next_version]: [ProtocolVersion; 2],
) {
    let network = RecordedNetwork::extract(fixture).await;
    let nodes = HOMES.map(|home| network.start_node(home));
    network.get_json(0, "/v1/head", |_| true).await;
    let operation_count = network.check_version_5_operations().await;
    let height = network.ledger.wait_for_blocks(5).await;
    let (balances, statuses) = network.check_payments(height).await;
    assert_eq!(network.ledger.get_block(height).await.header.version, recorded_version);
    // No earlier release opens a directory of version 5.
    let read_version = |home: &str| {
        fs::read(network.workspace.resolve_path(home).join("data/chain-id")).unwrap()[8]
    };
    assert_eq!(HOMES.map(read_version), HOMES.map(|_| 5));

    for command in [
        format!("change propose {NETWORK} --output version.json --activate-version {next_version}"),
        "change approve version.json --home v0 v1 v2 v3".to_owned(),
        format!("change submit version.json {NETWORK}"),
    ] {
        network.workspace.run_command(&command);
    }
    basalt_files::load_epochs(&network.ledger.file.genesis, &network.ledger.spec).unwrap();
    let height = network.ledger.wait_for_blocks(2).await;
    assert_eq!(network.ledger.get_block(height).await.header.version, next_version);
    assert_eq!(network.check_payments(height).await.0, balances);
    let transaction_count = COMMON_TRANSACTION_COUNT + operation_count + statuses.len();
    network.check_upgraded_network(nodes, height, balances, transaction_count).await;
}

#[test]
fn opens_descriptors_bundle_backup_test_network_and_load_reports() {
    [VERSION_1, VERSION_2, VERSION_3, VERSION_4, VERSION_5].into_iter().for_each(open_files);
}

fn open_files(fixture: Fixture) {
    let workspace = Workspace::new();
    extract_fixture(&workspace, fixture, ".");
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
    let creation = format!(
        "genesis create --name next --shards 2 --validators validators.csv --output next
         --currencies currencies.csv --payment-id-window-ms 60000 --registrar-key {registrar_key}"
    );
    let currencies = workspace.read_file("currencies.csv");
    let recorded_key = currencies.trim_end().rsplit(',').next().unwrap();
    let expected_error = match recorded_key.starts_with("basalt-public-key:") {
        true => "treasury_key: the text has no proof of possession",
        false => "treasury_key: digits without a prefix",
    };
    if fixture.file_name != VERSION_5.file_name {
        workspace.assert_failure(&creation, expected_error);
    }
    let treasury_key = workspace.run_command("key show user.key");
    let digits = treasury_key.split([':', '.']).nth(1).unwrap();
    assert!(recorded_key.contains(digits), "{treasury_key} differs from {recorded_key}");
    workspace.write_file("currencies.csv", currencies.replace(recorded_key, &treasury_key));
    workspace.run_command(&creation);
    let genesis = read_json(&workspace, "next/genesis.json");
    assert_eq!([&genesis["version"], &genesis["parameters"]["payment_id_window_ms"]], [6, 60_000]);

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
