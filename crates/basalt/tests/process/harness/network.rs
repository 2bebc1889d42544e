//! A test network in which the test controls each node's process.

use std::collections::BTreeMap;

use rustix::process::Signal;

use super::{Ledger, Process, Reservation, Workspace, wait_until};

pub struct NetworkOptions {
    pub validator_count: u16,
    pub shard_count: u16,
    pub account_count: u64,
    /// Additional arguments of `basalt testnet init`.
    pub init_arguments: &'static str,
    /// Additional arguments of `basalt node`, such as `--set protocol.retention_blocks=50`.
    pub node_arguments: &'static str,
}

impl Default for NetworkOptions {
    /// No validator of 8 has more than a quarter of stake, so any one may fail.
    fn default() -> Self {
        Self {
            validator_count: 8,
            shard_count: 2,
            account_count: 1000,
            init_arguments: "",
            node_arguments: "",
        }
    }
}

/// A network in the directory `net` of `workspace`. Node indexes are those of `net/network.json`.
pub struct Network {
    processes: BTreeMap<usize, Process>,
    pub ledger: Ledger,
    pub workspace: Workspace,
    node_arguments: &'static str,
    reservation: Reservation,
}

impl Network {
    /// Creates a network, starts all its nodes and waits until they are ready.
    pub async fn start(options: NetworkOptions) -> Self {
        let NetworkOptions {
            validator_count,
            shard_count,
            account_count,
            init_arguments,
            node_arguments,
        } = options;
        let (reservation, workspace) = (Reservation::acquire().await, Workspace::new());
        workspace.write_file("hosts.csv", "host,region\n127.0.0.1,local\n");
        workspace.run_command(&format!(
            "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --listen-ip 127.0.0.1 --seed 1
             --validators {validator_count} --shards {shard_count} --accounts {account_count}
             --base-port {} {init_arguments}",
            reservation.base_port
        ));
        let ledger = Ledger::open(&workspace.resolve_path("net/network.json"));
        let mut network =
            Self { processes: BTreeMap::new(), ledger, workspace, node_arguments, reservation };
        network.start_nodes(network.list_node_indexes()).await;
        network
    }

    /// Returns a reserved port that no node uses.
    pub fn get_spare_port(&self) -> u16 {
        self.reservation.base_port + 2 * self.ledger.nodes.len() as u16
    }

    pub fn list_node_indexes(&self) -> Vec<usize> {
        (0..self.ledger.nodes.len()).collect()
    }

    /// Returns a node's home, relative to the workspace.
    pub fn get_home(&self, node_index: usize) -> String {
        let home = self.ledger.file.nodes[node_index].home.as_ref().unwrap();
        format!("net/nodes/{}", home.file_name().unwrap().display())
    }

    /// Starts a stopped node without waiting for it.
    pub fn spawn_node(&mut self, node_index: usize) {
        assert!(!self.processes.contains_key(&node_index), "node {node_index} is running");
        let arguments =
            format!("node --home {} {}", self.get_home(node_index), self.node_arguments);
        let process = self.workspace.spawn_command(&format!("node-{node_index}"), &arguments);
        self.processes.insert(node_index, process);
    }

    /// Starts stopped nodes, and waits until every running node is ready.
    pub async fn start_nodes(&mut self, node_indexes: impl IntoIterator<Item = usize>) {
        node_indexes.into_iter().for_each(|node_index| self.spawn_node(node_index));
        wait_until("every running node is ready", async || {
            self.processes.values_mut().for_each(Process::assert_running);
            let checks =
                self.processes.keys().map(|&index| self.ledger.nodes[index].check_readiness());
            futures::future::try_join_all(checks).await.is_ok()
        })
        .await;
    }

    /// Sends SIGTERM to a node and asserts that it exits with status 0.
    pub async fn stop_node(&mut self, node_index: usize) {
        self.processes.remove(&node_index).unwrap().terminate().await;
    }

    /// Like [`Self::stop_node`], for all running nodes at once.
    pub async fn stop_all_nodes(&mut self) {
        let processes = std::mem::take(&mut self.processes).into_values();
        futures::future::join_all(processes.map(Process::terminate)).await;
    }

    pub fn signal_node(&self, node_index: usize, signal: Signal) {
        self.processes[&node_index].send_signal(signal);
    }

    /// Sends SIGKILL to all of `node_indexes`, then waits for them to exit.
    pub fn kill_nodes(&mut self, node_indexes: impl IntoIterator<Item = usize>) {
        let remove_process = |node_index| self.processes.remove(&node_index).unwrap();
        let processes: Vec<Process> = node_indexes.into_iter().map(remove_process).collect();
        processes.iter().for_each(|process| process.send_signal(Signal::KILL));
    }
}

impl Drop for Network {
    /// Fails the test if a node crashed, which failover would otherwise hide.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.processes.values_mut().for_each(Process::assert_running);
            self.processes.values().for_each(|process| process.send_signal(Signal::KILL));
        }
    }
}
