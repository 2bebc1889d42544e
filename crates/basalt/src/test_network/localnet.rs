//! `basalt localnet`.

use std::{
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use basalt_config::{DEFAULT_API_PORT, ProcessLock};
use basalt_files::{NetworkFile, WithPath, create_directory, read_json, write_json};
use basalt_genesis::TestNetwork;
use clap::Args;
use serde::{Deserialize, Serialize};

use super::{
    demo::run_demo,
    layout::{Layout, get_home, get_node_name},
    ports::PortRange,
    readiness::wait_until_finalizing,
    supervisor::{Supervisor, run_until_signal},
};
use crate::{
    home_setup::NETWORK_FILE_NAME,
    options::{ChainOptions, OverrideOptions, ShardSelection},
    output::print_line,
};

#[derive(Args)]
pub struct LocalnetArguments {
    /// Directory of the network. An existing network resumes with its original options
    #[arg(long = "dir", value_name = "DIR", default_value = "localnet")]
    directory: PathBuf,
    #[command(flatten)]
    saved: SavedOptions,
    /// Shards that new observers store: none, all, or a list such as 0,2
    #[arg(long, value_name = "SHARDS", default_value = "none")]
    observer_shards: ShardSelection,
    /// Show one cross-shard transfer finalizing, then keep running
    #[arg(long = "demo")]
    runs_demo: bool,
    #[command(flatten)]
    config: OverrideOptions,
    #[command(flatten)]
    chain: ChainOptions,
}

// The content of `localnet.json`, which supplies the defaults when a network resumes.
#[derive(Args, Clone, Copy, Default, Serialize, Deserialize)]
struct SavedOptions {
    /// Number of validators [default: 16]
    #[arg(long = "validators", value_name = "N")]
    validator_count: Option<u16>,
    /// Number of shards [default: 4]
    #[arg(long = "shards", value_name = "N")]
    shard_count: Option<u16>,
    /// Number of funded accounts [default: 10000]
    #[arg(long = "accounts", value_name = "N")]
    account_count: Option<u64>,
    /// Seed of all keys and stakes [default: 1]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// First of the two ports per node, or 0 for a free range [default: 7100]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Number of observers [default: 0]
    #[arg(long = "observers", value_name = "N")]
    observer_count: Option<u16>,
}

impl LocalnetArguments {
    /// Creates or resumes the network and runs it until SIGINT or SIGTERM.
    pub fn run(self) -> Result<()> {
        let mut supervisor = Supervisor::new(&self.config.overrides)?;
        let directory = std::path::absolute(&self.directory).with_path(&self.directory)?;
        create_directory(&directory)?;
        let _lock = ProcessLock::acquire(&directory.join("localnet.pid"))?;
        // A resuming network keeps its old file until blocks finalize, so readers always find one.
        let network_path = directory.join(NETWORK_FILE_NAME);
        let options_path = directory.join("localnet.json");
        let (mut network, _port_reservation) = self.write_homes(&directory, &options_path)?;
        run_until_signal(async move {
            for index in 0..network.nodes.len() {
                let home = get_home(&directory, &get_node_name(&network.nodes, index));
                network.nodes[index].pid = Some(supervisor.start_node(home)?);
            }
            let height = tokio::select! {
                height = wait_until_finalizing(&network) => height?,
                _ = supervisor.wait_for_exit() => bail!("a node exited during start-up"),
            };
            // The demo precedes network.json, so that it cannot change balances under a script.
            if self.runs_demo
                && let Err(error) = run_demo(&network).await
            {
                eprintln!("warning: the demo transfer failed: {error:#}");
            }
            network.write(&network_path)?;
            print_line!("Network:    {}", network_path.display());
            print_line!(
                "API:        {} (a browser shows the status page)",
                network.nodes[0].api_url
            );
            print_line!("Finalizing blocks since height {height}. Press Ctrl-C to stop.");
            loop {
                supervisor.wait_for_exit().await;
            }
        })
    }

    /// Returns the network, and the listeners that reserve its automatically selected ports.
    fn write_homes(
        &self,
        directory: &Path,
        options_path: &Path,
    ) -> Result<(NetworkFile, Vec<TcpListener>)> {
        let previous =
            if options_path.exists() { read_json(options_path)? } else { SavedOptions::default() };
        let mut options = self.saved.merge_defaults(previous);
        let defaults = TestNetwork::default();
        let host = defaults.hosts[0].clone();
        let network = TestNetwork {
            seed: options.seed.unwrap_or(defaults.seed),
            validator_count: options.validator_count.unwrap_or(defaults.validator_count),
            shard_count: options.shard_count.unwrap_or(defaults.shard_count),
            account_count: options.account_count.unwrap_or(defaults.account_count),
            hosts: defaults.hosts,
        };
        let observer_hosts = vec![host.clone(); options.observer_count.unwrap_or(0).into()];
        let node_count = usize::from(network.validator_count) + observer_hosts.len();
        let (ports, reservation) = match options.base_port.unwrap_or(DEFAULT_API_PORT) {
            0 => PortRange::reserve_free(node_count)?,
            base_port => (PortRange::new(base_port, node_count)?, Vec::new()),
        };
        let layout = Layout {
            directory,
            network,
            chain_options: &self.chain,
            reference_path: None,
            observer_hosts,
            observer_shards: &self.observer_shards,
            local_host: &host.name,
            listen_ip: Some(Ipv4Addr::LOCALHOST.into()),
            ports,
            is_rejoining: false,
        };
        let network_file = layout.write()?;
        options.base_port = Some(ports.get_api_port(0));
        write_json(options_path, &options)?;
        Ok((network_file, reservation))
    }
}

impl SavedOptions {
    fn merge_defaults(self, defaults: Self) -> Self {
        Self {
            validator_count: self.validator_count.or(defaults.validator_count),
            shard_count: self.shard_count.or(defaults.shard_count),
            account_count: self.account_count.or(defaults.account_count),
            seed: self.seed.or(defaults.seed),
            base_port: self.base_port.or(defaults.base_port),
            observer_count: self.observer_count.or(defaults.observer_count),
        }
    }
}
