//! The directory of a test network: `genesis.json`, and a home under `nodes/` for each local node.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::IpAddr,
    num::NonZeroUsize,
    path::Path,
};

use anyhow::Result;
use basalt_config::{GENESIS_FILE_NAME, Home, NodeConfig, ObserverConfig, ThreadConfig};
use basalt_files::{
    DerivedKeys, NETWORK_FILE_VERSION, NetworkFile, NetworkNode, WithPath, read_spec, save_epochs,
    write_atomically,
};
use basalt_genesis::{Host, TestNetwork};
use basalt_runtime::FrozenState;
use basalt_types::{ChainSpec, ShardId, ValidatorId};
use rayon::prelude::*;

use super::{derivation::Derivation, ports::PortRange};
use crate::{
    home_setup::{
        confirm_test_trust, create_key_files, get_unix_ms, install_genesis, open_store,
        write_empty_vote_record,
    },
    opening_copy::install_opening_state,
    options::{ChainOptions, ShardSelection},
    output::print_chain_summary,
};

/// What one machine writes for a test network.
pub struct Layout<'a> {
    /// An existing directory, as an absolute path.
    pub directory: &'a Path,
    pub network: TestNetwork,
    pub chain_options: &'a ChainOptions,
    /// The genesis of an earlier run. The directory's own genesis is the default.
    pub reference_path: Option<&'a Path>,
    /// The host of each observer.
    pub observer_hosts: Vec<Host>,
    pub observer_shards: &'a ShardSelection,
    /// Homes are created only for the nodes on this host.
    pub local_host: &'a str,
    /// Replaces the default addresses of both listeners.
    pub listen_ip: Option<IpAddr>,
    pub ports: PortRange,
    /// Creates homes without a vote record, for validators that may have voted elsewhere.
    pub is_rejoining: bool,
}

/// Returns the name of a node's home, given the node's index in `nodes`.
pub fn get_node_name(nodes: &[NetworkNode], node_index: usize) -> String {
    match nodes[node_index].validator {
        Some(validator) => format!("validator-{validator}"),
        None => {
            let validator_count = nodes.partition_point(|node| node.validator.is_some());
            format!("observer-{}", node_index - validator_count)
        }
    }
}

/// Returns the home of the node named `node_name`.
pub fn get_home(directory: &Path, node_name: &str) -> Home {
    Home::new(directory.join("nodes").join(node_name))
}

impl Layout<'_> {
    /// Creates the missing homes and updates the addresses in existing ones, whose keys and data
    /// it never changes. Returns the content of `network.json`.
    pub fn write(&self) -> Result<NetworkFile> {
        let genesis_path = self.directory.join(GENESIS_FILE_NAME);
        let reference_path = self.reference_path.or(genesis_path.exists().then_some(&genesis_path));
        let mut derivation = Derivation::new(&self.network, self.chain_options, reference_path)?;
        let nodes = self.list_nodes(&derivation)?;
        let (existing_indexes, missing_indexes): (Vec<usize>, Vec<usize>) = (0..nodes.len())
            .filter(|&index| nodes[index].host == self.local_host)
            .partition(|&index| nodes[index].home.as_deref().is_some_and(Path::exists));
        let required_shards: BTreeSet<ShardId> =
            missing_indexes.iter().flat_map(|&index| nodes[index].shards.clone()).collect();
        let states = derivation.build_shards(&required_shards)?;
        let spec = ChainSpec::new(derivation.genesis)?;
        install_genesis(&genesis_path, &spec)?;
        confirm_test_trust(&genesis_path);
        print_chain_summary(&spec);

        let writer = HomeWriter {
            layout: self,
            spec: &spec,
            nodes: &nodes,
            states,
            keys: self.network.get_accounts().get_keys(),
            threads: share_cores(existing_indexes.len() + missing_indexes.len()),
        };
        // With this file, the directory is a bundle from which further nodes can join.
        crate::production::bundle::Bundle { directory: self.directory }
            .write_validator_addresses(writer.list_validator_addresses())?;
        existing_indexes.into_par_iter().try_for_each(|index| writer.update_home(index))?;
        missing_indexes.into_par_iter().try_for_each(|index| writer.create_home(index))?;
        Ok(NetworkFile {
            version: NETWORK_FILE_VERSION,
            chain_id: *spec.chain_id(),
            genesis: genesis_path,
            test_accounts: Some(self.network.get_accounts()),
            nodes,
        })
    }

    fn list_nodes(&self, derivation: &Derivation) -> Result<Vec<NetworkNode>> {
        let genesis = &derivation.genesis;
        let observer_shards = self.observer_shards.to_observer_config(genesis)?.shards;
        let validator_hosts = derivation.plan.validators.iter().map(|validator| &validator.host);
        let mut nodes = Vec::new();
        for (index, host) in validator_hosts.chain(&self.observer_hosts).enumerate() {
            let validator = genesis.validators.get(index);
            nodes.push(NetworkNode {
                validator: validator.map(|_| ValidatorId(index as u16)),
                host: host.name.clone(),
                region: host.region.clone(),
                api_url: format!("http://{}:{}", host.name, self.ports.get_api_port(index)),
                shards: validator.map_or(&observer_shards, |entry| &entry.shards).clone(),
                stake: validator.map_or(0, |entry| entry.stake),
                ..NetworkNode::default()
            });
            let home = get_home(self.directory, &get_node_name(&nodes, index));
            if validator.is_none() && home.config_path().exists() {
                nodes[index].shards = home.read_config()?.observer.unwrap_or_default().shards;
            }
            nodes[index].home = Some(home.path().to_owned());
        }
        Ok(nodes)
    }
}

/// Sizes the thread pools of nodes that share one machine. Their work comes in bursts, so each
/// node gets more than an equal share of the cores.
fn share_cores(node_count: usize) -> ThreadConfig {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let share = core_count / node_count.max(1);
    ThreadConfig {
        worker_count: NonZeroUsize::new((2 * share).max(4).min(core_count)),
        io_count: None,
        // A second thread would find no idle core, and costs each request another wake-up.
        api_count: (share == 0).then_some(NonZeroUsize::MIN),
    }
}

struct HomeWriter<'a> {
    layout: &'a Layout<'a>,
    spec: &'a ChainSpec,
    nodes: &'a [NetworkNode],
    states: BTreeMap<ShardId, FrozenState>,
    keys: DerivedKeys,
    threads: ThreadConfig,
}

impl HomeWriter<'_> {
    /// Builds the home under a temporary name, so that an existing home is always complete.
    fn create_home(&self, node_index: usize) -> Result<()> {
        let (node, name) = (&self.nodes[node_index], get_node_name(self.nodes, node_index));
        let final_path = get_home(self.layout.directory, &name).path().to_owned();
        // The marker outlives a deleted home, whose validator may have voted.
        let marker_path = final_path.with_file_name(format!(".{name}.created"));
        let home = Home::new(final_path.with_file_name(format!(".{name}.partial")));
        if home.path().exists() {
            fs::remove_dir_all(home.path()).with_path(home.path())?;
        }

        let network_key = match node.validator {
            Some(validator) => self.keys.derive_network_seed(validator),
            None => self.keys.derive_observer_seed(
                (node_index - self.spec.genesis_validators().validator_count()) as u16,
            ),
        };
        let consensus_key = node.validator.map(|id| self.keys.derive_consensus_seed(id));
        create_key_files(&home, &network_key, consensus_key.as_ref())?;
        install_genesis(&home.genesis_path(), self.spec)?;
        // Without the accepted restarts, the node would halt. `write` has reported a damaged file.
        if let Ok(spec) = read_spec(&self.layout.directory.join(GENESIS_FILE_NAME))
            && !spec.restarts().is_empty()
        {
            save_epochs(&home.genesis_path(), &spec)?;
            let source_path = self.layout.directory.join(GENESIS_FILE_NAME);
            crate::home_setup::copy_replaced_keys(&source_path, &home.genesis_path())?;
        }
        confirm_test_trust(&home.genesis_path());
        home.write_config(&self.create_config(node_index))?;

        let store = open_store(&home, self.spec, &node.shards)?;
        for &shard in &node.shards {
            install_opening_state(&home, &store, shard, &self.states[&shard])?;
        }
        if node.validator.is_some() && !self.layout.is_rejoining && !marker_path.exists() {
            write_empty_vote_record(&store)?;
        }
        drop(store);
        fs::rename(home.path(), &final_path).with_path(&final_path)?;
        // This also syncs the directory that holds the renamed home.
        Ok(write_atomically(&marker_path, &[])?)
    }

    fn update_home(&self, node_index: usize) -> Result<()> {
        let home = get_home(self.layout.directory, &get_node_name(self.nodes, node_index));
        install_genesis(&home.genesis_path(), self.spec)?;
        confirm_test_trust(&home.genesis_path());
        let config = home.read_config()?;
        let updated_config = self.set_addresses(config.clone(), node_index);
        if updated_config != config {
            home.write_config(&updated_config)?;
        }
        Ok(())
    }

    fn create_config(&self, node_index: usize) -> NodeConfig {
        let node = &self.nodes[node_index];
        let observer =
            node.validator.is_none().then(|| ObserverConfig { shards: node.shards.clone() });
        let mut config = NodeConfig { threads: self.threads, observer, ..NodeConfig::default() };
        config.network.genesis_confirmed_at_ms = Some(get_unix_ms());
        self.set_addresses(config, node_index)
    }

    fn list_validator_addresses(&self) -> Vec<String> {
        (0..self.spec.genesis_validators().validator_count())
            .map(|index| {
                format!("{}:{}", self.nodes[index].host, self.layout.ports.get_peer_port(index))
            })
            .collect()
    }

    fn set_addresses(&self, mut config: NodeConfig, node_index: usize) -> NodeConfig {
        if let Some(listen_ip) = self.layout.listen_ip {
            config.api.listen_address.set_ip(listen_ip);
            config.network.listen_address.set_ip(listen_ip);
        }
        let ports = self.layout.ports;
        config.api.listen_address.set_port(ports.get_api_port(node_index));
        config.network.listen_address.set_port(ports.get_peer_port(node_index));
        config.network.validator_addresses = self.list_validator_addresses();
        for observer_index in 0..self.layout.observer_hosts.len() as u16 {
            let key =
                self.keys.derive_observer_seed(observer_index).to_secret_key().get_public_key();
            if !config.network.allowed_observers.contains(&key) {
                config.network.allowed_observers.push(key);
            }
        }
        config
    }
}
