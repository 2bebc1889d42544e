//! Restarts of a network from a backup, and restores of single nodes.

use std::fs;

use basalt_api::{ReadQuery, ShardOverview};
use basalt_client::{ClientError, Rejection, Sender};
use basalt_types::{AccountId, Height, Operation, ProvenKey, SecretKey, ShardId};
use serde_json::Value;

use crate::epochs::NETWORK;
use crate::harness::{
    Ledger, Network, NetworkOptions, create_transfer, wait_for_value, wait_until,
};
use crate::restart_evidence::{list_paths, save_home};

pub const FAST_BLOCKS: &str = "--block-interval-ms 250";

pub fn delete_data(network: &Network, home: &str) {
    fs::remove_dir_all(network.workspace.resolve_path(home).join("data")).unwrap();
}

pub fn list_validators(network: &Network) -> std::ops::Range<usize> {
    0..network.ledger.spec.genesis().validators.len()
}

pub fn list_homes(network: &Network) -> Vec<String> {
    list_validators(network).map(|index| network.get_home(index)).collect()
}

/// Proposes the restart `name` with `arguments`, and approves it with all validators. It has no pause
/// unless `arguments` set one.
pub fn approve_restart(network: &Network, name: &str, arguments: &str) {
    let pause = if arguments.contains("--pause-blocks") { "" } else { "--pause-blocks 0" };
    network.workspace.run_command(&format!("recovery propose --output {name} {pause} {arguments}"));
    let approval = format!("recovery approve {name} --home {}", list_homes(network).join(" "));
    assert!(network.workspace.run_command(&approval).contains("The nodes can join"));
}

pub fn join_validators(network: &Network, name: &str, backup: &str) {
    for home in list_homes(network) {
        network
            .workspace
            .run_command(&format!("recovery join {name} --home {home} --dir {backup}"));
    }
}

pub fn accept_restart(network: &mut Network, name: &str) {
    network.workspace.run_command(&format!("recovery accept {name} {NETWORK}"));
    network.ledger = Ledger::open(&network.workspace.resolve_path("net/network.json"));
}

/// Restarts the stopped validators from `backup`. The commands and `network.ledger` accept that.
pub fn restart_validators(network: &mut Network, backup: &str) {
    let name = format!("{backup}-restart.json");
    approve_restart(network, &name, &format!("--dir {backup}"));
    join_validators(network, &name, backup);
    accept_restart(network, &name);
}

/// Pays from account 0 to account 1 with the wallet, and saves the receipt as `name`.
fn pay_with_receipt(network: &Network, amount: &str, name: &str) {
    let transfer = format!("transfer {NETWORK} --from 0 --to 1 --amount {amount} --json");
    let result: Value = network.workspace.run_command(&transfer).parse().unwrap();
    let id = result["id"].as_str().unwrap();
    network.workspace.run_command(&format!("receipt save {id} {NETWORK} --output {name}"));
}

pub fn export_backup(network: &Network, directory: &str) {
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir {directory}"));
}

/// Returns the names in the directory `path`, and the content of its trust file.
fn describe_home(network: &Network, path: &str) -> (Vec<std::ffi::OsString>, String) {
    let entries = fs::read_dir(network.workspace.resolve_path(path)).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    names.sort();
    (names, network.workspace.read_file(&format!("{path}/genesis.epochs.json")))
}

/// Copies `from` with all that it contains.
pub fn copy_directory(network: &Network, from: &str, to: &str) {
    let paths = [from, to].map(|path| network.workspace.resolve_path(path));
    assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

async fn wait_until_halted(network: &Network, node_index: usize) {
    wait_until("the node has halted", async || {
        let status = network.ledger.nodes[node_index].get_node_status().await;
        status.is_ok_and(|status| status.phase == "halted")
    })
    .await;
}

pub async fn start_small_network(init_arguments: &'static str) -> Network {
    Network::start(NetworkOptions { validator_count: 4, init_arguments, ..Default::default() })
        .await
}

pub async fn activate_change(network: &Network, name: &str, edits: &str) {
    let workspace = &network.workspace;
    workspace.run_command(&format!("change propose {NETWORK} --output {name} {edits}"));
    let homes = list_homes(network);
    workspace.run_command(&format!("change approve {name} --home {}", homes.join(" ")));
    let mut submission = workspace.spawn_command(name, &format!("change submit {name} {NETWORK}"));
    assert!(submission.wait_for_exit().await.success(), "{}", submission.read_output());
    basalt_files::load_epochs(&network.ledger.file.genesis, &network.ledger.spec).unwrap();
}

/// Returns the head height and shard 0, as the node `node_index` sees them.
async fn get_first_shard(network: &Network, node_index: usize) -> (Height, ShardOverview) {
    let (node, min_height) = (&network.ledger.nodes[node_index], Some(Height(1)));
    let list_shards = async || node.list_shards(ReadQuery { min_height }).await.ok();
    let mut listing = wait_for_value("the node lists the shards", list_shards).await;
    (listing.height, listing.shards.remove(0))
}

#[tokio::test]
async fn credits_in_flight_to_a_stalled_shard_survive_a_backup_with_a_retention() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let export = format!("snapshot export {NETWORK} --dir backup --retention-blocks 4 --follow");
    let mut exporter = network.workspace.spawn_command("export", &export);
    exporter.wait_for_output("exported shards").await;
    let load = format!("load {NETWORK} --rate 200 --seconds 600 --checked-balances 0");
    let load = network.workspace.spawn_command("load", &load);

    // A shard stops with one of its four replicas, which still serves the export.
    let spec = network.ledger.spec.clone();
    let mut replicas = spec.genesis_placement().get_replicas(ShardId(0)).to_vec();
    replicas.sort_by_key(|&id| spec.genesis_validators().get_validator(id).stake);
    let running = replicas.pop().unwrap().as_index();
    let stopped = Vec::from_iter(replicas.iter().map(|id| id.as_index()));
    let stall_height = loop {
        network.ledger.select_node(running).wait_for_blocks(8).await;
        network.kill_nodes(stopped.clone());
        let find_stall = async || {
            let (height, shard) = get_first_shard(&network, running).await;
            let has_stopped = height.count_blocks_since(shard.last_chunk_height) > 12;
            has_stopped.then_some((height, shard.inbox_credit_count))
        };
        match wait_for_value("shard 0 has stopped", find_stall).await {
            // The load had not sent a transfer in the last blocks before the stall.
            (_, 0) => network.start_nodes(stopped.clone()).await,
            (height, _) => break height,
        }
    };
    drop(load);
    wait_until("the backup has deleted the heights of the debits", async || {
        let manifest: Value = network.workspace.read_file("backup/manifest.json").parse().unwrap();
        let first_height = manifest.get("first_height").unwrap_or(&manifest["base_height"]);
        first_height.as_u64() > Some(stall_height.0 + 8)
    })
    .await;
    drop(exporter);
    network.kill_nodes(list_validators(&network).filter(|index| !stopped.contains(index)));

    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    wait_until("shard 0 has applied its credits", async || {
        let (_, shard) = get_first_shard(&network, running).await;
        shard.inbox_credit_count == 0 && shard.last_chunk_height > stall_height
    })
    .await;
    network.ledger.send_transfer(1, 0, 5).await;
    network.workspace.run_command(&format!("audit {NETWORK} --snapshot backup"));
}

#[tokio::test]
async fn nothing_of_a_replaced_branch_verifies_executes_or_is_served() {
    let mut network = start_small_network("--block-interval-ms 250 --observer 127.0.0.1").await;
    let (gateway_index, gateway) = (4, network.get_home(4));
    activate_change(&network, "kept.json", "--set-region 1=north").await;
    pay_with_receipt(&network, "0.25", "kept-receipt.json");
    export_backup(&network, "older");
    let manifest: Value = network.workspace.read_file("older/manifest.json").parse().unwrap();
    let delayed = network.ledger.sign_transfer(2, 3, 500).await;
    activate_change(&network, "lost.json", "--set-region 1=south").await;
    pay_with_receipt(&network, "1.00", "undone-receipt.json");
    let keys = network.ledger.file.test_accounts.unwrap().get_keys();
    let sender = Sender::new(AccountId(4), keys.derive_account_key(AccountId(4)));
    let old_client = network.ledger.create_client();
    let attempt =
        old_client.prepare_attempts(&sender, vec![create_transfer(5, 9)]).await.unwrap().remove(0);
    old_client.submit_attempt(&sender, &attempt).await.unwrap();
    export_backup(&network, "newer");
    // The proof of the lost change, which this export learns, must not outlast the restart.
    export_backup(&network, &format!("older --height {}", manifest["last_height"]));
    network.stop_all_nodes().await;

    // The gateway misses the restart, and one validator has lost its disk.
    delete_data(&network, &network.get_home(0));
    approve_restart(&network, "restart.json", "--dir older");
    join_validators(&network, "restart.json", "older");
    network.start_nodes(list_validators(&network)).await;
    let restart: Value = network.workspace.read_file("restart.json").parse().unwrap();
    let height = Height(restart["restart"]["height"].as_u64().unwrap());
    wait_until("the old client has stopped", async || {
        let result = old_client.get_account(AccountId(0)).await;
        matches!(result, Err(ClientError::ChainRestarted { height: actual }) if actual == height)
    })
    .await;
    let result = old_client.submit_attempt(&sender, &attempt).await;
    assert!(matches!(result, Err(ClientError::ChainRestarted { .. })), "{result:?}");
    let output =
        network.workspace.create_command(&format!("balance 0 {NETWORK}")).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("the chain has restarted"),
        "{output:?}"
    );
    let expected = format!("the chain has restarted after block {height}");
    network.workspace.assert_failure(&format!("load {NETWORK} --rate 1 --seconds 1"), &expected);
    network.spawn_node(gateway_index);
    wait_until_halted(&network, gateway_index).await;
    // A client may know no other node.
    let url = &network.ledger.file.nodes[gateway_index].api_url;
    let balance = format!("balance 0 {NETWORK} --node {url}");
    let output = network.workspace.create_command(&balance).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains(&expected), "{output:?}");
    let query = ReadQuery { min_height: Some(Height(1)) };
    let error = network.ledger.nodes[gateway_index].list_validators(query).await.unwrap_err();
    assert!(error.to_string().contains("missed a restart"), "{error}");
    network.workspace.assert_failure(&format!("snapshot export {NETWORK} --dir stale"), &expected);
    network.stop_node(gateway_index).await;

    // A node that is restored from the replaced branch also stops only itself.
    delete_data(&network, &gateway);
    network
        .workspace
        .run_command(&format!("snapshot restore --dir newer --home {gateway} --offline"));
    network.spawn_node(gateway_index);
    wait_until_halted(&network, gateway_index).await;
    network.stop_node(gateway_index).await;

    accept_restart(&mut network, "restart.json");
    let workspace = &network.workspace;
    workspace.run_command(&format!("receipt verify kept-receipt.json {NETWORK}"));
    workspace
        .assert_failure(&format!("receipt verify undone-receipt.json {NETWORK}"), "has undone");
    let batch = network.ledger.nodes[0]
        .submit_batch(
            network.ledger.spec.chain_id(),
            std::slice::from_ref(&delayed),
            ReadQuery::default(),
        )
        .await;
    assert_eq!(
        batch.unwrap().results[0].error.as_ref().unwrap().code,
        basalt_api::ErrorCode::InvalidSignature
    );
    let client = network.ledger.create_client();
    for _ in 0..2 {
        client.submit_attempt(&sender, &attempt).await.unwrap();
    }
    assert_eq!(network.ledger.get_balance_changes(0..6).await, [-25, 25, 0, 0, -9, 9]);

    // Only the backup that ends at the restart continues. The other is usable through that height.
    workspace.assert_failure(
        &format!("snapshot export {NETWORK} --dir newer"),
        "a restart has replaced",
    );
    workspace.assert_failure(
        "snapshot verify --dir newer --genesis net/genesis.json",
        "a restart has replaced",
    );
    export_backup(&network, "older");
    workspace.run_command("snapshot verify --dir older");
    workspace.assert_failure(
        &format!("snapshot restore --dir older --home {gateway}"),
        "that the trust file lacks",
    );
    workspace.run_command(&format!("recovery join restart.json --home {gateway} --dir newer"));
    network.start_nodes([gateway_index]).await;
    activate_change(&network, "again.json", "--set-region 1=south").await;
    for arguments in ["", "--snapshot newer", "--snapshot older"] {
        network.workspace.run_command(&format!("audit {NETWORK} {arguments}"));
    }

    // Without data, a node with an old confirmation starts only after `confirm`, which keeps the restart.
    network.stop_node(gateway_index).await;
    delete_data(&network, &gateway);
    let (workspace, path) = (&network.workspace, format!("{gateway}/genesis.epochs.json"));
    let mut trust: Value = workspace.read_file(&path).parse().unwrap();
    trust["confirmed_at_ms"] = 1.into();
    workspace.write_file(&path, trust.to_string());
    workspace.assert_failure(&format!("node --home {gateway}"), "basalt recovery confirm");
    workspace.assert_failure("recovery confirm --genesis restart.json", "restart.json");
    let output =
        workspace.run_command(&format!("recovery confirm --genesis {gateway}/genesis.json"));
    let epoch = trust["proofs"].as_array().unwrap().len();
    assert!(output.starts_with(&format!("Confirmed that epoch {epoch},")), "{output}");
    let mut confirmed: Value = workspace.read_file(&path).parse().unwrap();
    confirmed["confirmed_at_ms"] = 1.into();
    assert_eq!(confirmed, trust);
    network.start_nodes([gateway_index]).await;
    let balances = network.ledger.select_node(gateway_index).get_balance_changes([0, 1]).await;
    assert_eq!(balances, [-25, 25]);
}

#[tokio::test]
async fn gives_no_issued_account_number_to_another_key() {
    let mut network = start_small_network("--block-interval-ms 250 --observer 127.0.0.1").await;
    let stale_data = format!("{}/data", network.get_home(4));
    network.stop_node(4).await;
    network.ledger.wait_for_blocks(4).await;
    export_backup(&network, "backup");
    let [alice, bob, mallory] = ["alice", "bob", "mallory"].map(|name| {
        network.workspace.run_command(&format!("key generate {name}.key")).trim().to_owned()
    });
    let format_opening = |key: &str| format!("account open {NETWORK} --shard 0 --public-key {key}");
    let [alice_account, bob_account] = [&alice, &bob]
        .map(|key| network.workspace.run_command(&format_opening(key)).trim().to_owned());
    let old_id = network.ledger.create_client().create_opening_id(ShardId(0)).await.unwrap();
    let replaced_height = network.ledger.wait_for_blocks(1).await;
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    let home = network.get_home(0);
    let names = describe_home(&network, &home).0;

    // A second restart, above all blocks that the first has undone, precedes `reopen`.
    network.start_nodes(list_validators(&network)).await;
    network.ledger.wait_for_height(replaced_height.saturating_add(8)).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    approve_restart(&network, "restart.json", "--dir backup --pause-blocks 20");
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    network.start_nodes(list_validators(&network)).await;

    let workspace = &network.workspace;
    workspace.assert_failure(&format_opening(&mallory), "basalt recovery reopen");
    workspace.assert_failure(&format!("recovery reopen {NETWORK}"), "--replaced-data");
    // Only the old data shows that the second number was issued.
    workspace.write_file("accounts.csv", format!("account,public_key\n{alice_account},{alice}\n"));
    let stale_reopen = format!("recovery reopen {NETWORK} --replaced-data {stale_data}");
    workspace.assert_failure(&stale_reopen, "shows no undone opening");
    let wrong_data = format!("recovery reopen {NETWORK} --replaced-data {home}/data");
    workspace.assert_failure(&wrong_data, "belongs to the running chain");
    let old_data = names
        .iter()
        .find_map(|name| name.to_str().filter(|name| name.starts_with("data.before-")))
        .unwrap();
    let reopen = format!(
        "recovery reopen {NETWORK} --accounts accounts.csv --replaced-data {home}/{old_data}"
    );
    for expected in ["Reserved 2 account numbers", "Reserved 0 account numbers"] {
        let output = workspace.run_command(&reopen);
        assert!(output.contains(expected) && output.contains("1 of 1 listed"), "{output}");
    }
    let new_account = workspace.run_command(&format_opening(&mallory));
    assert!(
        ![&alice_account, &bob_account].contains(&&new_account.trim().to_owned()),
        "{new_account}"
    );

    workspace.write_file("accounts.csv", format!("account,public_key\n{bob_account},{bob}\n"));
    workspace.run_command(&reopen);
    for (name, account) in [("alice", alice_account), ("bob", bob_account)] {
        workspace.run_command(&format!("transfer {NETWORK} --from 0 --to {account} --amount 2"));
        let spend = format!("transfer {NETWORK} --from {account} --to 1 --amount 1 --key");
        workspace.assert_failure(&format!("{spend} mallory.key"), "the signing key has");
        workspace.run_command(&format!("{spend} {name}.key"));
    }

    let (spec, keys) =
        (&network.ledger.spec, network.ledger.file.test_accounts.unwrap().get_keys());
    let key = ProvenKey::from_secret_key(&SecretKey::from_seed(&[1; 32]));
    let registrar = Sender::new(
        spec.get_registrar_account(ShardId(0)),
        keys.derive_registrar_seed().to_secret_key(),
    );
    let (registrar, opening) =
        (registrar.with_new_keys([key]), Operation::OpenAccount { public_key: key.public_key() });
    let result = network.ledger.create_client().execute_payment(&registrar, old_id, opening).await;
    assert!(
        matches!(result, Err(ClientError::Rejected(Rejection::OpeningPrecedesRestart { .. }))),
        "{result:?}"
    );
}

#[tokio::test]
async fn each_step_refuses_wrong_input_without_a_change_and_is_safe_to_repeat() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "older");
    network.ledger.send_transfer(0, 1, 25).await;
    for shard in 0..2 {
        export_backup(&network, &format!("shard-{shard} --shards {shard}"));
    }
    let (workspace, home) = (&network.workspace, network.get_home(0));
    let both = "--dir shard-0 --dir shard-1";
    workspace
        .assert_failure("recovery propose --dir shard-0 --output first.json", "the shards [1]");
    workspace.assert_failure("recovery propose --dir net --output first.json", "holds no backup");
    workspace.assert_failure(
        "recovery propose --dir older --output first.json --height 9999",
        "outside",
    );
    copy_directory(&network, "shard-0", "damaged");
    fs::remove_dir_all(workspace.resolve_path("damaged/store/shards/0/chunks")).unwrap();
    let damaged = "--dir damaged --dir shard-1";
    workspace.assert_failure(&format!("recovery propose {damaged} --output first.json"), "chunk");
    assert!(!workspace.resolve_path("first.json").exists());
    let (propose, approve) = (
        format!("recovery propose {both} --output first.json --pause-blocks 0"),
        format!("recovery approve first.json --home {home}"),
    );
    workspace.run_command(&propose);
    assert!(workspace.run_command(&approve).contains("More must follow"));
    let text = workspace.read_file("first.json");
    workspace.run_command(&propose);
    workspace.run_command(&approve);
    workspace
        .assert_failure("recovery propose --dir older --output first.json", "has another restart");
    assert_eq!(workspace.read_file("first.json"), text);
    let mut future: Value = text.parse().unwrap();
    future["restart"]["created_ms"] =
        (future["restart"]["created_ms"].as_u64().unwrap() + 3_600_000).into();
    workspace.write_file("future.json", future.to_string());
    workspace.assert_failure(
        &format!("recovery approve future.json --home {home}"),
        "this machine's clock",
    );

    let join = format!("recovery join first.json --home {home}");
    workspace.assert_failure(&format!("{join} {both}"), "stop the node first");
    network.stop_all_nodes().await;
    let (workspace, before) = (&network.workspace, describe_home(&network, &home));
    workspace.assert_failure(&format!("{join} {both}"), "expected a stake of at least");
    workspace.assert_failure(
        &format!("recovery accept first.json {NETWORK}"),
        "expected a stake of at least",
    );
    // The other validators sign their own copies. A repeated copy adds no stake.
    let mut merge = format!("{approve} --merge");
    for (index, other_home) in list_homes(&network).iter().enumerate().skip(1) {
        workspace.write_file(&format!("copy-{index}.json"), &text);
        workspace.run_command(&format!("recovery approve copy-{index}.json --home {other_home}"));
        merge += &format!(" copy-{index}.json");
    }
    workspace.assert_failure(&format!("{merge} future.json"), "future.json has another restart");
    let output = workspace.run_command(&format!("{approve} --merge first.json first.json"));
    assert!(output.contains("More must follow"), "{output}");
    assert_eq!(workspace.read_file("first.json"), text);
    assert!(workspace.run_command(&merge).contains("The nodes can join"));
    let merged: Value = workspace.read_file("first.json").parse().unwrap();
    assert_eq!(merged["approvals"].as_array().unwrap().len(), 4);
    workspace.assert_failure(&format!("{join} --dir older"), "outside the backup's heights");
    let other_shard = 1 - network.ledger.file.nodes[0].shards[0].0;
    workspace
        .assert_failure(&format!("{join} --dir shard-{other_shard}"), "no backup has the shards");
    // After `accept`, `join` could not know that the validator has not voted.
    workspace.assert_failure(
        &format!("recovery accept first.json --genesis {home}/genesis.json"),
        "run `basalt recovery join`",
    );
    assert_eq!(describe_home(&network, &home), before);

    join_validators(&network, "first.json", "shard-0 --dir shard-1");
    copy_directory(&network, &format!("{home}/data"), "restored");
    for _ in 0..2 {
        accept_restart(&mut network, "first.json");
    }
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([1]).await, [32]);
    network.stop_all_nodes().await;
    let workspace = &network.workspace;
    assert!(workspace.run_command(&format!("{join} {both}")).contains("has already joined"));
    delete_data(&network, &home);
    assert!(workspace.run_command(&format!("{join} {both}")).contains("may have voted"));

    // A node writes the restart into an empty data/, and a join ends before its last rename.
    let id = &network.ledger.spec.incarnation_id().to_string()[..12];
    let [joining, replaced] = ["joining", "before"]
        .map(|state| workspace.resolve_path(&format!("{home}/data.{state}-{id}")));
    fs::remove_dir_all(replaced).unwrap();
    delete_data(&network, &home);
    network.spawn_node(0);
    wait_until("the node runs", async || network.ledger.nodes[0].get_node_status().await.is_ok())
        .await;
    network.stop_node(0).await;
    fs::rename(network.workspace.resolve_path("restored"), &joining).unwrap();
    network.workspace.assert_failure(&format!("node --home {home}"), "repeat that command");
    let output = network.workspace.run_command(&format!("{join} {both}"));
    assert!(output.contains("has joined") && output.contains("may have voted"), "{output}");
    assert!(!joining.exists());
    let output = network.workspace.run_command(&format!("{join} {both}"));
    assert!(output.contains("has already joined"), "{output}");

    // The older backup does not know the first restart, which must not return after the second.
    restart_validators(&mut network, "older");
    let workspace = &network.workspace;
    workspace.assert_failure(&approve, "has joined the later restart");
    workspace.assert_failure(&format!("{join} {both}"), "is not later than");
    workspace.assert_failure(&format!("recovery accept first.json {NETWORK}"), "is not later than");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(0, 1, 1).await;
    assert_eq!(network.ledger.get_balance_changes([1]).await, [1]);
}

#[tokio::test]
async fn a_restart_after_a_fork_invalidates_the_losing_blocks_below_its_height() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    let rename_data = |network: &Network, from: &str, to: &str| {
        for home in list_homes(network).iter().map(|home| network.workspace.resolve_path(home)) {
            fs::rename(home.join(from), home.join(to)).unwrap();
        }
    };
    // All validators return to old disks, which no peer can reveal.
    network.stop_all_nodes().await;
    for home in list_homes(&network) {
        copy_directory(&network, &format!("{home}/data"), &format!("{home}/old"));
    }
    network.start_nodes(list_validators(&network)).await;
    pay_with_receipt(&network, "1.00", "losing-receipt.json");
    let open_account = |network: &Network, name: &str| {
        let key = network.workspace.run_command(&format!("key generate {name}.key"));
        network
            .workspace
            .run_command(&format!("account open {NETWORK} --shard 0 --public-key {key}"))
    };
    let contested_account = open_account(&network, "carol");
    let losing_account = open_account(&network, "alice");
    network.workspace.run_command(&format!("account freeze 10 {NETWORK}"));
    export_backup(&network, "losing");
    let losing_height = network.ledger.wait_for_blocks(1).await;
    network.stop_all_nodes().await;
    rename_data(&network, "data", "losing");
    rename_data(&network, "old", "data");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(2, 3, 5).await;
    assert_eq!(open_account(&network, "bob"), contested_account);
    network.ledger.wait_for_height(losing_height.saturating_add(8)).await;
    export_backup(&network, "winning");
    network.ledger.wait_for_blocks(2).await;
    export_backup(&network, "longer");
    network.stop_all_nodes().await;

    let home = network.get_home(0);
    network.workspace.run_command("recovery propose --dir losing --output plain.json");
    network
        .workspace
        .assert_failure(&format!("recovery approve plain.json --home {home}"), "--after-fork");
    approve_restart(&network, "restart.json", "--dir winning --after-fork");
    // The losing branch's freeze is below the restart's height.
    let files = list_homes(&network).into_iter().enumerate().map(|(index, home)| {
        let copy = format!("losing-home-{index}");
        save_home(&network, &home, &copy);
        copy_directory(&network, &format!("{home}/losing"), &format!("{copy}/data"));
        network
            .workspace
            .run_command(&format!("recovery join restart.json --home {copy} --dir winning"));
        list_paths(&network, &copy, "undone-")
    });
    let lists =
        files.filter(|path| !path.is_empty()).map(|path| network.workspace.read_file(&path));
    assert!(lists.collect::<String>().contains(",freeze,BP"));
    network.workspace.assert_failure(
        &format!("recovery join restart.json --home {home} --dir losing"),
        "losing branch",
    );
    join_validators(&network, "restart.json", "winning");
    let workspace = &network.workspace;
    workspace.run_command("recovery propose --dir losing --after-fork --output other.json");
    workspace
        .assert_failure(&format!("recovery approve other.json --home {home}"), "another branch");
    // A restart that replaces this one must also end the fork, which data/ no longer shows.
    for backup in ["winning", "longer"] {
        let propose = format!("recovery propose --dir {backup} --output {backup}.json");
        network.workspace.run_command(&propose);
        let approve = format!("recovery approve {backup}.json --home {home}");
        network.workspace.assert_failure(&approve, "--after-fork");
    }
    let verify = format!("receipt verify losing-receipt.json {NETWORK}");
    network.workspace.run_command(&verify);
    accept_restart(&mut network, "restart.json");
    network.workspace.assert_failure(&verify, "may be of the losing branch");
    network.start_nodes(list_validators(&network)).await;
    let kept_data = list_paths(&network, &home, "data.before-");
    network.workspace.assert_failure(
        &format!("recovery reopen {NETWORK} --replaced-data {kept_data}"),
        "openings stay suspended",
    );
    network.workspace.assert_failure(
        &format!("recovery reopen {NETWORK} --replaced-data {home}/losing --reserve 0"),
        &format!("has issued account {} too", contested_account.trim()),
    );
    let reopen = format!("recovery reopen {NETWORK} --replaced-data {kept_data}");
    assert!(network.workspace.run_command(&reopen).contains("resumed on all shards"));
    assert_ne!(open_account(&network, "mallory"), losing_account);
    pay_with_receipt(&network, "0.07", "receipt.json");
    assert_eq!(network.ledger.get_balance_changes(0..4).await, [-7, 7, -5, 5]);
    export_backup(&network, "winning");
    network.workspace.run_command(&format!("audit {NETWORK}"));
}

#[tokio::test]
async fn archive_joins_only_with_a_backup_of_its_whole_history() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1 --observer-shards all";
    let (mut network, archive_index) = (start_small_network(init_arguments).await, 4);
    let home = network.get_home(archive_index);
    network.stop_node(archive_index).await;
    let config_path = format!("{home}/config.toml");
    let config = network.workspace.read_file(&config_path);
    let config = config.replace("[protocol]", "[protocol]\narchive = true");
    network.workspace.write_file(&config_path, config);
    network.start_nodes([archive_index]).await;
    network.ledger.send_transfer(0, 1, 25).await;
    network.ledger.wait_for_blocks(2).await;
    export_backup(&network, "recent --skip-history");
    let height = network.ledger.wait_for_blocks(2).await;
    network.ledger.select_node(archive_index).wait_for_height(height).await;
    network.stop_all_nodes().await;
    approve_restart(&network, "restart.json", "--dir recent");
    join_validators(&network, "restart.json", "recent");
    let join = format!("recovery join restart.json --home {home} --dir");
    let before = describe_home(&network, &home);
    network.workspace.assert_failure(&format!("{join} recent"), "archive has the heights from 1");
    assert_eq!(describe_home(&network, &home), before);

    // The archive halts beside the restarted validators, and still exports its own disk.
    network.start_nodes(list_validators(&network)).await;
    network.spawn_node(archive_index);
    wait_until_halted(&network, archive_index).await;
    let restart: Value = network.workspace.read_file("restart.json").parse().unwrap();
    let (url, height) =
        (network.ledger.file.nodes[archive_index].api_url.clone(), &restart["restart"]["height"]);
    export_backup(&network, &format!("whole --node {url} --height {height}"));
    network.stop_node(archive_index).await;
    network.workspace.run_command(&format!("{join} whole"));
    accept_restart(&mut network, "restart.json");
    network.start_nodes([archive_index]).await;
    let statement = network.workspace.run_command(&format!("statement 1 {NETWORK} --node {url}"));
    assert!(statement.contains("+0.25"), "{statement}");
}

#[tokio::test]
async fn restore_and_import_first_delete_the_index_segments_that_are_ahead_of_the_chunks() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1 --observer-shards all";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let (mut network, observer_index) = (Network::start(options).await, 4);
    network.stop_node(observer_index).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    let home = network.get_home(observer_index);
    let segment = format!("{home}/data/index/shard-0/{:020}.index", 1_000_000);
    for command in ["restore --dir backup".to_owned(), format!("import {NETWORK}")] {
        fs::create_dir_all(network.workspace.resolve_path(&segment).parent().unwrap()).unwrap();
        network.workspace.write_file(&segment, "");
        network.workspace.run_command(&format!("snapshot {command} --home {home}"));
        assert!(!network.workspace.resolve_path(&segment).exists(), "{command}");
    }
}

#[tokio::test]
async fn restores_a_validator_whose_keys_a_lost_change_has_revoked() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    let get_stake = |&index: &usize| network.ledger.spec.genesis().validators[index].stake;
    let index = list_validators(&network).min_by_key(get_stake).unwrap();
    let home = network.get_home(index);
    network.workspace.run_command(&format!("validator rotate-keys --home {home}"));
    network.stop_node(index).await;
    network.start_nodes([index]).await;
    let new_keys = format!("{home}/keys/rotation-1");
    let edits = format!("--rotate-keys {index}={new_keys}/descriptor.json");
    activate_change(&network, "lost.json", &edits).await;
    network.stop_all_nodes().await;

    // The old machine of a moved validator has the proof of the change, but not the new keys.
    fs::remove_dir_all(network.workspace.resolve_path(&new_keys)).unwrap();
    let epochs = network.workspace.read_file("net/genesis.epochs.json");
    network.workspace.write_file(&format!("{home}/genesis.epochs.json"), epochs);
    network.workspace.assert_failure(&format!("node --home {home}"), "a change has revoked");
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.select_node(index).wait_for_blocks(2).await;
}

#[tokio::test]
async fn restarts_a_version_4_chain_from_an_observer_that_reaches_no_validator() {
    let init_arguments =
        "--block-interval-ms 250 --observer 127.0.0.1 --observer-shards all --protocol-version 4";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let (mut network, observer_index) = (Network::start(options).await, 4);
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    network.ledger.send_transfer(0, 1, 25).await;
    let height = get_first_shard(&network, 0).await.0.saturating_add(2);
    let url = network.ledger.file.nodes[observer_index].api_url.clone();
    let export = format!("snapshot export {NETWORK} --node {url} --height {height} --dir");
    // This export waits until the observer has stored every record.
    network.workspace.run_command(&format!("{export} complete"));
    network.stop_all_nodes().await;

    network.spawn_node(observer_index);
    let observer = &network.ledger.nodes[observer_index];
    wait_until("the observer runs", async || observer.get_node_status().await.is_ok()).await;
    // Before version 5, its blocks may be those of a replaced branch.
    let query = ReadQuery { min_height: Some(Height(1)) };
    let error = observer.list_validators(query).await.unwrap_err();
    assert!(error.to_string().contains("not yet confirmed"), "{error}");
    network.workspace.run_command(&format!("{export} backup"));
    let report = network.workspace.run_command("snapshot verify --dir backup --json");
    assert_eq!(report.parse::<Value>().unwrap()["to_height"], height.0);

    network.spawn_node(0);
    get_first_shard(&network, observer_index).await;
    network.stop_all_nodes().await;
    list_homes(&network).iter().for_each(|home| delete_data(&network, home));
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-32, 32]);
    network.workspace.run_command(&format!("audit {NETWORK}"));

    // A home that `testnet init` creates now must know the restart.
    fs::remove_dir_all(network.workspace.resolve_path(&network.get_home(observer_index))).unwrap();
    network.workspace.run_command(&format!(
        "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --listen-ip 127.0.0.1 --seed 1
         --validators 4 --shards 2 --accounts 1000 --base-port {} {init_arguments}",
        network.get_spare_port() - 2 * network.ledger.nodes.len() as u16
    ));
    network.start_nodes([observer_index]).await;
}

#[tokio::test]
async fn restores_the_shard_of_an_added_validator_to_an_empty_disk() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let network = Network::start(options).await;
    let (workspace, api_port) = (&network.workspace, network.get_spare_port());
    let peer_address = format!("127.0.0.1:{}", api_port + 1);
    workspace.run_command(&format!("validator init --home joiner --peer-address {peer_address}"));
    activate_change(&network, "add.json", "--add-validator local=joiner/descriptor.json").await;
    workspace.run_command(&format!(
        "validator join --home joiner --bundle net --api-listen 127.0.0.1:{api_port} --peer-listen {peer_address}"
    ));
    let joiner = workspace.spawn_command("joiner", "node --home joiner");
    // Only the added validator has room for the shard of the removed one.
    let validators = network.ledger.spec.genesis().validators.iter().enumerate();
    let (index, removed) = validators.min_by_key(|(_, validator)| validator.stake).unwrap();
    let (edits, shard) =
        (format!("--remove-validator {index} --set-stake 8={}", removed.stake), removed.shards[0]);
    wait_until("the added validator is online", async || {
        let propose = format!("change propose {NETWORK} --output probe.json {edits}");
        workspace.create_command(&propose).output().unwrap().status.success()
    })
    .await;
    activate_change(&network, "swap.json", &edits).await;
    wait_until("the added validator has the shard", async || {
        workspace.resolve_path(&format!("joiner/data/shards/{shard}")).exists()
    })
    .await;
    workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    joiner.terminate().await;
    delete_data(&network, "joiner");
    // The index can outlast the directory of its shard.
    let segment = format!("joiner/data/index/shard-{shard}/{:020}.index", 1_000_000);
    fs::create_dir_all(workspace.resolve_path(&segment).parent().unwrap()).unwrap();
    workspace.write_file(&segment, "");
    let output = workspace.run_command("snapshot restore --dir backup --home joiner --offline");
    assert!(output.starts_with(&format!("restored shards {shard}:")), "{output}");
    assert!(!workspace.resolve_path(&segment).exists());
}
