//! `basalt testnet init` and `basalt testnet start`.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use basalt_config::{DEFAULT_API_PORT, Home, ProcessLock};
use basalt_files::{CsvReader, NetworkFile, WithPath, create_directory};
use basalt_genesis::{Host, TestNetwork};
use clap::{Args, Subcommand};

use super::{
    layout::{Layout, get_home, get_node_name},
    ports::PortRange,
    supervisor::{Supervisor, run_until_signal},
};
use crate::{
    home_setup::{NETWORK_FILE_NAME, parse_host, parse_region},
    options::{ChainOptions, OverrideOptions, ShardSelection},
    output::print_line,
};

#[derive(Subcommand)]
pub enum TestnetCommand {
    /// Derive the genesis and write network.json and this machine's homes. Existing data is kept
    Init(Box<InitArguments>),
    /// Run this machine's stopped nodes in the foreground, until SIGINT or SIGTERM
    Start(StartArguments),
}

#[derive(Args)]
pub struct InitArguments {
    /// Directory of the network on this machine
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// CSV file of the validators' machines, with the columns host and region
    #[arg(long = "hosts", value_name = "FILE")]
    hosts_path: PathBuf,
    /// This machine's name. A name outside the hosts file gets no validators
    #[arg(long = "host", value_name = "NAME", value_parser = parse_host)]
    local_host: String,
    /// Seed of all keys and stakes
    #[arg(long, value_name = "N")]
    seed: u64,
    /// Number of validators on all machines together
    #[arg(long = "validators", value_name = "N")]
    validator_count: u16,
    /// Number of shards
    #[arg(long = "shards", value_name = "N")]
    shard_count: u16,
    /// Number of funded accounts
    #[arg(long = "accounts", value_name = "N")]
    account_count: u64,
    /// genesis.json of an earlier run. Only this machine's shards are then derived and checked
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
    /// Replace a machine of a running network: create homes without the "never voted" record
    #[arg(long)]
    rejoin: bool,
    /// First port. Node i of network.json has API port PORT + 2i and peer port PORT + 2i + 1
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_API_PORT)]
    base_port: u16,
    /// IP address of the API and peer listeners. Clients on other machines, such as `basalt load`,
    /// need 0.0.0.0 [default: 127.0.0.1 for the API, 0.0.0.0 for peers]
    #[arg(long, value_name = "IP")]
    listen_ip: Option<IpAddr>,
    /// Add an observer on this machine, which need not be in the hosts file; repeatable
    #[arg(long = "observer", value_name = "NAME", value_parser = parse_host)]
    observer_hosts: Vec<String>,
    /// Shards that new observers store: none, all, or a list such as 0,2
    #[arg(long, value_name = "SHARDS", default_value = "none")]
    observer_shards: ShardSelection,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Args)]
pub struct StartArguments {
    /// Directory that `testnet init` wrote
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Start only these nodes, given as indexes in network.json (a validator's index is its id)
    #[arg(long = "nodes", value_name = "I,J", value_delimiter = ',')]
    node_indexes: Vec<usize>,
    #[command(flatten)]
    config: OverrideOptions,
}

impl TestnetCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init(arguments) => write_homes(&arguments),
            Self::Start(arguments) => run_until_signal(run_nodes(&arguments)),
        }
    }
}

fn write_homes(arguments: &InitArguments) -> Result<()> {
    let &InitArguments { seed, validator_count, shard_count, account_count, listen_ip, .. } =
        arguments;
    let hosts = read_hosts(&arguments.hosts_path)?;
    let find_host = |name: &String| {
        let host = hosts.iter().find(|host| host.name == *name).cloned();
        host.unwrap_or(Host { region: String::new(), name: name.clone() })
    };
    let observer_hosts: Vec<Host> = arguments.observer_hosts.iter().map(find_host).collect();
    let node_count = usize::from(validator_count) + observer_hosts.len();
    let directory = std::path::absolute(&arguments.directory).with_path(&arguments.directory)?;
    let layout = Layout {
        directory: &directory,
        network: TestNetwork { seed, validator_count, shard_count, account_count, hosts },
        chain_options: &arguments.chain,
        reference_path: arguments.genesis_path.as_deref(),
        observer_hosts,
        observer_shards: &arguments.observer_shards,
        local_host: &arguments.local_host,
        listen_ip,
        ports: PortRange::new(arguments.base_port, node_count)?,
        is_rejoining: arguments.rejoin,
    };
    create_directory(&directory)?;
    let _lock = ProcessLock::acquire(&directory.join(".init.pid"))?;
    let network = layout.write()?;
    let network_path = directory.join(NETWORK_FILE_NAME);
    network.write(&network_path)?;

    let local_count = network.nodes.iter().filter(|node| node.host == layout.local_host).count();
    print_line!("Network:    {}", network_path.display());
    print_line!("Nodes:      {local_count} of {node_count} run on {}", layout.local_host);
    let local_node = network.nodes.iter().find(|node| node.host == layout.local_host);
    if let Some(home) = local_node.and_then(|node| node.home.as_ref()) {
        match Home::new(home).read_config()?.api.listen_address.ip() {
            api_ip if api_ip.is_loopback() => print_line!(
                "Their APIs listen on {api_ip}. For clients on other machines, repeat this command \
                 with --listen-ip 0.0.0.0."
            ),
            api_ip => print_line!(
                "Their APIs listen on {api_ip}. Anyone who reaches them can read every balance, and \
                 with the seed can sign for every account."
            ),
        }
    }
    Ok(())
}

fn read_hosts(path: &Path) -> Result<Vec<Host>> {
    let mut reader = CsvReader::open(path, &["host", "region"], &[])?;
    let mut hosts: Vec<Host> = Vec::new();
    while let Some(row) = reader.read_row()? {
        let name = row.parse_with("host", parse_host)?;
        if hosts.iter().any(|host| host.name == name) {
            return Err(row.build_error("host", "an earlier row has the same host").into());
        }
        let region = row.parse_with("region", |text| parse_region(text, &hosts))?;
        hosts.push(Host { name, region });
    }
    ensure!(!hosts.is_empty(), "{} lists no host", path.display());
    Ok(hosts)
}

async fn run_nodes(arguments: &StartArguments) -> Result<()> {
    let StartArguments { directory, node_indexes, config } = arguments;
    let directory = &std::path::absolute(directory).with_path(directory)?;
    let nodes = NetworkFile::read(&directory.join(NETWORK_FILE_NAME))?.nodes;
    let get_node_home = |index| get_home(directory, &get_node_name(&nodes, index));
    let mut indexes: Vec<usize> =
        (0..nodes.len()).filter(|&index| get_node_home(index).path().exists()).collect();
    for index in node_indexes {
        ensure!(
            indexes.contains(index),
            "--nodes has {index}, but this machine has nodes {indexes:?}"
        );
    }
    indexes.retain(|index| node_indexes.is_empty() || node_indexes.contains(index));

    let mut supervisor = Supervisor::new(&config.overrides)?;
    for &index in &indexes {
        let pid = supervisor.start_node(get_node_home(index))?;
        print_line!(
            "{} has pid {pid} and API {}",
            get_node_name(&nodes, index),
            nodes[index].api_url
        );
    }
    let started_count = supervisor.count_running_nodes();
    print_line!(
        "Started {started_count} nodes; {} were already running",
        indexes.len() - started_count
    );
    let mut failed_count = 0;
    while supervisor.count_running_nodes() > 0 {
        failed_count += usize::from(!supervisor.wait_for_exit().await.success());
    }
    ensure!(failed_count == 0, "{failed_count} of {started_count} nodes failed");
    Ok(())
}
