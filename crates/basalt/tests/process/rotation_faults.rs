//! Faults at each height around a key rotation, while two validators move and the quorum needs both.

use std::{collections::BTreeSet, time::Duration};

use basalt_config::Home;
use basalt_types::Height;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::epochs::{NETWORK, VALIDATOR_COUNT, approve_change, get_json};
use crate::harness::{Network, NetworkOptions, Relay, open_store, wait_for_value, wait_until};

/// The heads at which a fault must occur, relative to the first height of the epoch.
const HEAD_OFFSETS: [i64; 4] = [-3, -2, -1, 0];
/// Ten block intervals.
const FAULT_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
enum Fault {
    Restart,
    Pause,
    Partition,
}

/// A network whose connections pass through one relay for each validator.
struct RelayedNetwork {
    network: Network,
    relays: Vec<Relay>,
    /// The validator whose keys rotate.
    rekeyed: usize,
    /// The validator that is down during the faults.
    stopped: usize,
    /// The validator that moves together with `rekeyed`.
    moved: usize,
}

impl RelayedNetwork {
    async fn start() -> Self {
        let options =
            NetworkOptions { init_arguments: "--block-interval-ms 500", ..Default::default() };
        let mut network = Network::start(options).await;
        network.stop_all_nodes().await;
        let validators = network.ledger.spec.genesis_validators().clone();
        let mut indexes = network.list_node_indexes();
        indexes.sort_by_key(|&index| std::cmp::Reverse(validators.members()[index].stake));
        let [stopped, rekeyed, moved] = [indexes[0], indexes[1], indexes[2]];
        for index in [rekeyed, moved] {
            let down_stake =
                validators.members()[stopped].stake + validators.members()[index].stake;
            assert!(validators.total_stake() - down_stake < validators.quorum_stake());
        }

        let mut this = Self { network, relays: Vec::new(), rekeyed, stopped, moved };
        for index in 0..VALIDATOR_COUNT {
            this.relays.push(this.start_relay(index).await);
        }
        for home in (0..VALIDATOR_COUNT).map(|index| this.get_home(index)) {
            let mut config = home.read_config().unwrap();
            config.network.validator_addresses =
                this.relays.iter().map(Relay::get_address).collect();
            home.write_config(&config).unwrap();
        }
        this.network.start_nodes(0..VALIDATOR_COUNT).await;
        this
    }

    fn get_home(&self, index: usize) -> Home {
        Home::new(self.network.workspace.resolve_path(&self.network.get_home(index)))
    }

    async fn start_relay(&self, index: usize) -> Relay {
        Relay::start(self.get_home(index).read_config().unwrap().network.listen_address).await
    }

    /// Closes the address of the validator for good, and lets it announce another.
    async fn move_validator(&mut self, index: usize) {
        self.relays[index] = self.start_relay(index).await;
        let mut config = self.get_home(index).read_config().unwrap();
        config.network.public_address = Some(self.relays[index].get_address());
        self.get_home(index).write_config(&config).unwrap();
    }

    async fn get_field(
        &self,
        index: usize,
        path: &str,
        pointer: &str,
    ) -> Option<serde_json::Value> {
        let url = format!("{}{path}", self.network.ledger.file.nodes[index].api_url);
        get_json(url).await?.pointer(pointer).cloned()
    }

    /// Waits until the head of the rekeyed validator is at least `min_height`, and returns it.
    async fn wait_for_head(&self, min_height: i64) -> i64 {
        wait_for_value(&format!("the chain reaches height {min_height}"), async || {
            let height = self.get_field(self.rekeyed, "/v1/status", "/head_height").await?;
            height.as_i64().filter(|&height| height >= min_height)
        })
        .await
    }

    async fn apply_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Restart => self.network.kill_nodes([self.rekeyed]),
            Fault::Pause => self.network.signal_node(self.rekeyed, Signal::STOP),
            Fault::Partition => self.relays.iter().for_each(|relay| relay.set_open(false)),
        }
        sleep(FAULT_DURATION).await;
        self.move_validator(self.rekeyed).await;
        self.move_validator(self.moved).await;
        match fault {
            Fault::Restart => self.network.spawn_node(self.rekeyed),
            Fault::Pause => self.network.signal_node(self.rekeyed, Signal::CONT),
            Fault::Partition => self.relays.iter().for_each(|relay| relay.set_open(true)),
        }
    }

    /// Makes rotation `number`, and removes from `offsets` each at which `fault` has occurred.
    async fn rotate_keys(&mut self, number: u32, fault: Fault, offsets: &mut BTreeSet<i64>) {
        let (rekeyed, home) = (self.rekeyed, self.network.get_home(self.rekeyed));
        self.network.workspace.run_command(&format!("validator rotate-keys --home {home}"));
        self.network.stop_node(rekeyed).await;
        self.network.start_nodes([rekeyed]).await;
        let is_online = format!("/validators/{}/is_online", self.stopped);
        wait_until("the validator that will stop is online", async || {
            self.get_field(rekeyed, "/v1/validators", &is_online).await == Some(true.into())
        })
        .await;
        self.network.workspace.run_command(&format!("change status {NETWORK}"));
        let edits =
            format!("--rotate-keys {rekeyed}={home}/keys/rotation-{number}/descriptor.json");
        let submit = approve_change(&self.network, &format!("change-{number}.json"), &edits);
        let _submission = self.network.workspace.spawn_command("submit", &submit);
        let first_height = wait_for_value("the epoch is scheduled", async || {
            self.get_field(rekeyed, "/v1/validators", "/pending_change/first_height")
                .await?
                .as_i64()
        })
        .await;

        self.network.stop_node(self.stopped).await;
        for offset in offsets.clone() {
            // On a busy machine, this test can miss a height. The next rotation covers it.
            if self.wait_for_head(first_height + offset).await == first_height + offset {
                self.apply_fault(fault).await;
                offsets.remove(&offset);
            }
        }
        let height = self.wait_for_head(first_height).await;
        self.wait_for_head(height + 3).await;
        self.network.start_nodes([self.stopped]).await;
    }
}

async fn assert_recovery_at_each_height(fault: Fault) {
    let (mut network, mut offsets) = (RelayedNetwork::start().await, BTreeSet::from(HEAD_OFFSETS));
    for number in 1.. {
        network.rotate_keys(number, fault, &mut offsets).await;
        if offsets.is_empty() {
            break;
        }
    }
    for index in 0..VALIDATOR_COUNT {
        wait_until(&format!("validator {index} reaches all others"), async || {
            let unreachable = network.get_field(index, "/v1/status", "/unreachable_validators");
            unreachable.await == Some(serde_json::json!([]))
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_after_a_restart_at_each_height_around_a_rotation() {
    assert_recovery_at_each_height(Fault::Restart).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_after_a_pause_at_each_height_around_a_rotation() {
    assert_recovery_at_each_height(Fault::Pause).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_after_a_partition_at_each_height_around_a_rotation() {
    assert_recovery_at_each_height(Fault::Partition).await;
}

/// A power loss can leave the last block of an epoch only on a machine whose key that block revokes.
#[tokio::test]
async fn old_machine_of_a_rekeyed_validator_serves_the_last_block_of_its_epoch_and_exits() {
    let options =
        NetworkOptions { init_arguments: "--block-interval-ms 250", ..Default::default() };
    let mut network = Network::start(options).await;
    let mut indexes = network.list_node_indexes();
    indexes.sort_by_key(|&index| network.ledger.file.nodes[index].stake);
    let [rekeyed, behind, source] = [indexes[0], indexes[1], indexes[2]];
    let get_field = async |url: &str, path: &str, pointer: &str| {
        get_json(format!("{url}{path}")).await?.pointer(pointer)?.as_u64()
    };
    let [behind_url, source_url] =
        [behind, source].map(|index| network.ledger.file.nodes[index].api_url.to_string());
    network.ledger.wait_for_blocks(33).await;
    let init = "validator init --home new --peer-address 127.0.0.1:1 --api-url http://127.0.0.1:2";
    network.workspace.run_command(init);
    let edits = format!("--rotate-keys {rekeyed}=new/descriptor.json");
    let submit = approve_change(&network, "change.json", &edits);
    let mut submission = network.workspace.spawn_command("submit", &submit);
    let first_height = wait_for_value("the epoch is scheduled", async || {
        get_field(&source_url, "/v1/validators", "/pending_change/first_height").await
    })
    .await;
    network.kill_nodes([rekeyed, behind]);
    assert!(submission.wait_for_exit().await.success(), "{}", submission.read_output());
    network.stop_all_nodes().await;

    let [old_store, source_store] = [rekeyed, source]
        .map(|index| open_store(&network.workspace.resolve_path(&network.get_home(index))));
    for height in (1..first_height).map(Height) {
        let block = source_store.blocks().get(&height).unwrap().unwrap();
        old_store.blocks().put(height, &block).unwrap();
    }
    old_store.blocks().sync().unwrap();
    drop((old_store, source_store));
    let (home, epochs) =
        (network.get_home(rekeyed), network.workspace.read_file("net/genesis.epochs.json"));
    network.workspace.write_file(&format!("{home}/genesis.epochs.json"), epochs);

    network.spawn_node(behind);
    let mut old_machine = network.workspace.spawn_command("old", &format!("node --home {home}"));
    wait_until("the other validator has the last block", async || {
        get_field(&behind_url, "/v1/status", "/head_height").await == Some(first_height - 1)
    })
    .await;
    assert!(!old_machine.wait_for_exit().await.success());
    assert!(old_machine.read_output().contains("error: a change has revoked network key"));
}
