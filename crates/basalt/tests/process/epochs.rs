//! Changes of the validator set on running nodes.

use basalt_types::ShardId;
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, Process, wait_until};

pub const NETWORK: &str = "--network net/network.json";
const INIT_ARGUMENTS: &str = "--block-interval-ms 500 --observer 127.0.0.1 --observer-shards 0";
const QUIC: &str = "--set network.transport=quic";
pub const VALIDATOR_COUNT: usize = 8;

/// Proposes `edits` and has all genesis validators approve them. Returns the command that submits them.
pub fn approve_change(network: &Network, name: &str, edits: &str) -> String {
    let workspace = &network.workspace;
    workspace.run_command(&format!("change propose {NETWORK} --output {name} {edits}"));
    let homes = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| network.get_home(index)));
    let output =
        workspace.run_command(&format!("change approve {name} --home {}", homes.join(" ")));
    let file: serde_json::Value = serde_json::from_str(&workspace.read_file(name)).unwrap();
    let edits = file["change"]["edits"].as_array().unwrap();
    for keys in edits.iter().filter_map(|edit| edit.get("keys")) {
        for field in ["consensus_key", "network_key"] {
            assert!(output.contains(keys[field].as_str().unwrap()), "no {field} in {output}");
        }
    }
    format!("change submit {name} {NETWORK}")
}

async fn wait_for_success(mut process: Process) {
    assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
}

async fn activate_change(network: &Network, name: &str, edits: &str) {
    let command = approve_change(network, name, edits);
    wait_for_success(network.workspace.spawn_command(&format!("submit-{name}"), &command)).await;
    load_epochs(network);
}

/// Lets the harness verify the epochs that `change submit` has saved.
fn load_epochs(network: &Network) {
    basalt_files::load_epochs(&network.ledger.file.genesis, &network.ledger.spec).unwrap();
}

pub async fn get_json(url: String) -> Option<Value> {
    reqwest::get(url).await.ok()?.text().await.ok()?.parse().ok()
}

async fn wait_for_peer_count(api_url: &str, expected: usize) {
    let line = format!("basalt_network_connected_peers {expected}\n");
    wait_until(&format!("{api_url} has {expected} peers"), async || {
        let Ok(response) = reqwest::get(format!("{api_url}/metrics")).await else { return false };
        response.text().await.is_ok_and(|text| text.contains(&line))
    })
    .await
}

/// Waits until the chain holds an acknowledgement by `validator` from after this call.
async fn wait_for_acknowledgement(network: &Network, validator: usize) {
    wait_until("the validator acknowledges a block", async || {
        let block = network.ledger.get_block(network.ledger.wait_for_blocks(1).await).await;
        block
            .body
            .acknowledgements
            .as_ref()
            .is_some_and(|record| record.aggregate.signers.contains(validator))
    })
    .await;
}

/// Waits until the peers have disconnected `validator`, and it reports its removal.
async fn wait_for_release(network: &Network, validator: usize) {
    wait_for_peer_count(&network.ledger.file.nodes[validator].api_url, 0).await;
    wait_until("the retired validator reports its removal", async || {
        let status = network.ledger.nodes[validator].get_node_status().await;
        status.is_ok_and(|status| matches!(&*status.phase, "released" | "retired"))
    })
    .await;
}

#[tokio::test]
async fn releases_a_removed_validator_that_has_no_successor() {
    let options = NetworkOptions { init_arguments: INIT_ARGUMENTS, ..Default::default() };
    let mut network = Network::start(options).await;
    let stakes = network.ledger.spec.genesis_validators().clone();
    let mut replicas = network.ledger.spec.genesis_placement().get_replicas(ShardId(0)).to_vec();
    replicas.sort_by_key(|&id| stakes.get_validator(id).stake);
    let leaving = replicas[0].as_index();
    activate_change(&network, "remove.json", &format!("--remove-validator {leaving}")).await;
    wait_for_release(&network, leaving).await;
    network.stop_node(leaving).await;

    let status = network.workspace.run_command(&format!("change status {NETWORK}"));
    for expected in [
        format!("Released validators, whose nodes can stop: {leaving}\n"),
        "Shard 0 has 3 of 4 replicas, and no validator has room for it".to_owned(),
    ] {
        assert!(status.contains(&expected), "{status}");
    }
    network.ledger.send_transfer(0, 1, 25).await;
}

#[tokio::test]
async fn refuses_a_removal_that_would_suspend_a_shard() {
    let network = Network::start(NetworkOptions { validator_count: 5, ..Default::default() }).await;
    network.ledger.wait_for_blocks(3).await;
    // Validators 1 and 2 are the only replicas of shard 1, and all others store shard 0.
    // The added stake keeps every validator below a third.
    let edits = "--remove-validator 1 --set-stake 3=1240000";
    let propose = format!("change propose {NETWORK} --output remove.json {edits}");
    network.workspace.assert_failure(&propose, "shard 1 would stop, with 1 of the 2 online");
}

#[tokio::test]
async fn replaces_a_validator_under_load() {
    let options = NetworkOptions {
        init_arguments: INIT_ARGUMENTS,
        node_arguments: QUIC,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let (api_port, joiner) = (network.get_spare_port(), VALIDATOR_COUNT);
    let peer_address = format!("127.0.0.1:{}", api_port + 1);
    network
        .workspace
        .run_command(&format!("validator init --home joiner --peer-address {peer_address}"));
    activate_change(&network, "add.json", "--add-validator new-region=joiner/descriptor.json")
        .await;

    let stakes =
        Vec::from_iter(network.ledger.spec.genesis().validators.iter().map(|one| one.stake));
    let leaving = (0..VALIDATOR_COUNT).max_by_key(|&index| stakes[index]).unwrap();
    let swap = format!("--remove-validator {leaving} --set-stake {joiner}={}", stakes[leaving]);
    let propose = format!("change propose {NETWORK} --output early.json {swap}");
    network.workspace.assert_failure(&propose, "start its node first");
    network.workspace.run_command(&format!(
        "validator join --home joiner --bundle net --api-listen 127.0.0.1:{api_port} --peer-listen {peer_address}"
    ));
    let mut joiner_process =
        network.workspace.spawn_command("joiner", &format!("node --home joiner {QUIC}"));
    wait_for_acknowledgement(&network, joiner).await;

    let submission =
        network.workspace.spawn_command("swap", &approve_change(&network, "swap.json", &swap));
    let load = format!("load {NETWORK} --rate 200 --seconds 40 --report report.json");
    wait_for_success(network.workspace.spawn_command("load", &load)).await;
    wait_for_success(submission).await;
    load_epochs(&network);
    let report: Value = network.workspace.read_file("report.json").parse().unwrap();
    assert_eq!((&report["unfinished"], &report["credited"]), (&0.into(), &report["scheduled"]));

    // The peers release the retired validator, and the observer has learned the joiner's address.
    wait_for_release(&network, leaving).await;
    network.stop_node(leaving).await;
    let observer_url = &network.ledger.file.nodes[VALIDATOR_COUNT].api_url;
    let observer_addresses = format!("{}/addresses.json", network.get_home(VALIDATOR_COUNT));
    assert!(network.workspace.read_file(&observer_addresses).contains(&peer_address));
    wait_until("successors hold the shards of the retired validator", async || {
        let Some(listing) = get_json(format!("{observer_url}/v1/shards")).await else {
            return false;
        };
        let mut shards = listing["shards"].as_array().into_iter().flatten().peekable();
        shards.peek().is_some()
            && shards.all(|shard| !shard["replicas"].as_array().unwrap().contains(&leaving.into()))
    })
    .await;

    // The joiner crosses both epochs with an empty disk.
    joiner_process.assert_running();
    joiner_process.terminate().await;
    std::fs::remove_dir_all(network.workspace.resolve_path("joiner/data")).unwrap();
    network.ledger.wait_for_blocks(3).await;
    let _joiner_process = network.workspace.spawn_command("joiner-again", "node --home joiner");
    wait_for_acknowledgement(&network, joiner).await;
    network.workspace.run_command(&format!("load {NETWORK} --rate 100 --seconds 2"));
    network.workspace.run_command(&format!("audit {NETWORK}"));

    // The bundle has gained the joiner's address, and passes it on to new homes.
    network.workspace.run_command("observer init --home late --bundle net");
    assert!(network.workspace.read_file("late/addresses.json").contains(&peer_address));
}

#[tokio::test]
async fn rotates_the_keys_of_a_running_and_of_a_stopped_validator() {
    let options = NetworkOptions {
        init_arguments: INIT_ARGUMENTS,
        node_arguments: QUIC,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let mut indexes = Vec::from_iter(0..VALIDATOR_COUNT);
    indexes.sort_by_key(|&index| network.ledger.spec.genesis().validators[index].stake);
    let [running, stopped] = [indexes[0], indexes[1]];
    let mut edits = String::new();
    for index in [running, stopped] {
        let home = network.get_home(index);
        network.workspace.run_command(&format!("validator rotate-keys --home {home}"));
        edits += &format!(" --rotate-keys {index}={home}/keys/rotation-1/descriptor.json");
        network.stop_node(index).await;
    }
    network.start_nodes([running]).await;
    activate_change(&network, "rotate.json", &edits).await;
    wait_for_acknowledgement(&network, running).await;
    network.start_nodes([stopped]).await;
    wait_for_acknowledgement(&network, stopped).await;

    network.stop_node(running).await;
    network.stop_node(stopped).await;
    let [running_home, stopped_home] =
        [running, stopped].map(|index| network.workspace.resolve_path(&network.get_home(index)));
    for home in [&running_home, &stopped_home] {
        for name in ["keys/network.key", "keys/consensus.key"] {
            std::fs::remove_file(home.join(name)).unwrap();
        }
    }
    // One home has damaged files, and the other knows no epoch with its keys.
    for name in ["genesis.epochs.json", "addresses.json"] {
        std::fs::write(running_home.join(name), "{").unwrap();
    }
    std::fs::remove_file(stopped_home.join("genesis.epochs.json")).unwrap();
    std::fs::remove_dir_all(stopped_home.join("data")).unwrap();
    network.start_nodes([running, stopped]).await;
    wait_for_acknowledgement(&network, running).await;
    wait_for_acknowledgement(&network, stopped).await;
    let spec = basalt_files::read_spec(&running_home.join("genesis.json")).unwrap();
    assert_eq!(spec.get_latest_validators().epoch(), 1);
}

#[tokio::test]
async fn revokes_stolen_keys_and_moves_the_validator_to_a_new_machine() {
    let options = NetworkOptions { init_arguments: INIT_ARGUMENTS, ..Default::default() };
    let network = Network::start(options).await;
    // The running node stands for the thief.
    let (stolen, api_port) = (VALIDATOR_COUNT - 1, network.get_spare_port());
    let peer_address = format!("127.0.0.1:{}", api_port + 1);
    network
        .workspace
        .run_command(&format!("validator init --home new --peer-address {peer_address}"));
    activate_change(
        &network,
        "revoke.json",
        &format!("--rotate-keys {stolen}=new/descriptor.json"),
    )
    .await;
    wait_for_peer_count(&network.ledger.file.nodes[stolen].api_url, 0).await;

    network.workspace.run_command(&format!(
        "validator join --rejoin --home new --bundle net --api-listen 127.0.0.1:{api_port} --peer-listen {peer_address}"
    ));
    let _process = network.workspace.spawn_command("new", "node --home new");
    wait_for_acknowledgement(&network, stolen).await;
    let addresses_path =
        network.workspace.resolve_path(&network.get_home(0)).join("addresses.json");
    wait_until("the peers know the new address", async || {
        std::fs::read_to_string(&addresses_path).is_ok_and(|text| text.contains(&peer_address))
    })
    .await;
}

#[tokio::test]
async fn new_machine_ends_a_halt_at_the_activation_of_its_keys() {
    let options =
        NetworkOptions { init_arguments: "--block-interval-ms 500", ..Default::default() };
    let mut network = Network::start(options).await;
    let mut indexes = network.list_node_indexes();
    indexes.sort_by_key(|&index| network.ledger.spec.genesis().validators[index].stake);
    let [.., moved, stopped] = indexes[..] else { unreachable!() };
    wait_for_acknowledgement(&network, stopped).await;
    let api_port = network.get_spare_port();
    let peer_address = format!("127.0.0.1:{}", api_port + 1);
    network
        .workspace
        .run_command(&format!("validator init --home new --peer-address {peer_address}"));
    let edits = format!("--rotate-keys {moved}=new/descriptor.json");
    let submit = approve_change(&network, "move.json", &edits);
    let mut submission = network.workspace.spawn_command("submit", &submit);
    submission.wait_for_output("the epoch starts at height").await;
    network.stop_node(stopped).await;

    submission.wait_for_output("Saved the proof of epoch 1").await;
    network.stop_node(moved).await;
    network.workspace.run_command(&format!(
        "validator join --home new --bundle net --api-listen 127.0.0.1:{api_port} --peer-listen {peer_address}"
    ));
    let _process = network.workspace.spawn_command("new", "node --home new");
    wait_for_success(submission).await;
}

#[tokio::test]
async fn allows_and_excludes_an_observer_without_a_restart() {
    let network = Network::start(NetworkOptions::default()).await;
    let api_address = format!("127.0.0.1:{}", network.get_spare_port());
    let command = format!("observer init --home observer --bundle net --api-listen {api_address}");
    let output = network.workspace.run_command(&command);
    let allowed = format!("allowed_observers = [{:?}]", output.lines().last().unwrap());
    let _observer = network.workspace.spawn_command("observer", "node --home observer");
    let replace_in_configs = |from: &str, to: &str| {
        for index in network.list_node_indexes() {
            let path = format!("{}/config.toml", network.get_home(index));
            network
                .workspace
                .write_file(&path, network.workspace.read_file(&path).replace(from, to));
        }
    };
    let api_url = format!("http://{api_address}");
    replace_in_configs("allowed_observers = []", &allowed);
    wait_for_peer_count(&api_url, VALIDATOR_COUNT).await;
    replace_in_configs(&allowed, "allowed_observers = []");
    wait_for_peer_count(&api_url, 0).await;
}
