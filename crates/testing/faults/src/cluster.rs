//! The node processes of a local test network, and the faults that apply to them.

use std::{
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use basalt_api::NodeStatusResponse;
use basalt_client::{NodeClient, build_http_client};
use basalt_files::NetworkFile;
use basalt_types::Height;
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep},
};

use crate::{
    proxy::{LinkFault, Proxies},
    schedule::{Fault, FaultKind},
};

const SLOW_LINK_DELAY: Duration = Duration::from_millis(300);
/// Detects a hang. It is no assertion on speed.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// A recovering validator votes from 3 heights above the head that it learned.
const RECOVERY_BLOCKS: u64 = 5;
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

struct Node {
    home: PathBuf,
    command: Command,
    /// `None` while a fault keeps the node stopped.
    process: Option<Child>,
    client: NodeClient,
}

/// Dropping it kills the nodes.
pub struct Cluster {
    nodes: Vec<Node>,
    proxies: Proxies,
    shard_count: usize,
}

/// Returns a command that appends its output to `log_path` and is killed when dropped.
pub fn build_logged_command(binary: &Path, log_path: &Path) -> io::Result<Command> {
    let log = File::options().create(true).append(true).open(log_path)?;
    let mut command = Command::new(binary);
    command.stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
    Ok(command)
}

impl Node {
    fn start_process(&mut self) -> Result<()> {
        self.process = Some(self.command.spawn()?);
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = self.process.as_ref().and_then(|process| Pid::from_raw(process.id()? as i32));
        Ok(kill_process(pid.context("the node is not running")?, signal)?)
    }

    async fn back_up_disk(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let status = Command::new("cp")
            .args(["-R", "data", "data.old"])
            .current_dir(&self.home)
            .status()
            .await?;
        ensure!(status.success(), "cannot copy the data directory of {}", self.home.display());
        self.send_signal(Signal::CONT)
    }

    fn restore_disk(&self) -> io::Result<()> {
        self.wipe_disk()?;
        fs::rename(self.home.join("data.old"), self.home.join("data"))
    }

    fn wipe_disk(&self) -> io::Result<()> {
        fs::remove_dir_all(self.home.join("data"))
    }
}

impl Cluster {
    /// Starts every node, with all peer connections through proxies.
    pub async fn start(
        binary: &Path,
        network: &NetworkFile,
        base_port: u16,
        overrides: &[String],
    ) -> Result<Self> {
        let genesis = network.read_genesis()?;
        let (mut nodes, mut proxies, http_client) =
            (Vec::new(), Proxies::default(), build_http_client()?);
        for (index, node) in network.nodes.iter().enumerate() {
            let mut addresses = Vec::new();
            for (validator, port) in (0..genesis.validators.len()).zip((base_port + 1..).step_by(2))
            {
                let target = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
                addresses.push(proxies.add_listener((index, validator), target).await?.to_string());
            }
            let home = node.home.clone().context("a node of network.json has no home")?;
            let mut command = build_logged_command(binary, &home.join("node.log"))?;
            command.args(["node", "--home"]).arg(&home);
            command.arg(format!("--set=network.validator_addresses={addresses:?}"));
            command.args(overrides.iter().map(|assignment| format!("--set={assignment}")));
            let client = NodeClient::new(http_client.clone(), &node.api_url);
            nodes.push(Node { home, command, process: None, client });
        }
        nodes.iter_mut().try_for_each(Node::start_process)?;
        Ok(Self { nodes, proxies, shard_count: genesis.shards.len() })
    }

    /// Applies `faults` for `duration`, then ends them.
    pub async fn inject_faults(&mut self, faults: &[Fault], duration: Duration) -> Result<()> {
        for fault in faults {
            self.begin_fault(fault).await?;
        }
        sleep(duration).await;
        self.proxies.clear_faults();
        for fault in faults {
            self.end_fault(fault).await?;
        }
        self.check_processes()
    }

    async fn begin_fault(&mut self, Fault { kind, nodes }: &Fault) -> Result<()> {
        let others = (0..self.nodes.len()).filter(|index| !nodes.contains(index));
        let outbound = others.flat_map(|other| nodes.iter().map(move |&node| (node, other)));
        let links = outbound.clone().flat_map(|(node, other)| [(node, other), (other, node)]);
        match kind {
            FaultKind::Partition => self.proxies.add_faults(links, LinkFault::Blocked),
            FaultKind::OneWay => self.proxies.add_faults(outbound, LinkFault::Blocked),
            FaultKind::Disconnect => self.proxies.add_faults(links, LinkFault::Closed),
            FaultKind::Slow => self.proxies.add_faults(links, LinkFault::Delayed(SLOW_LINK_DELAY)),
            FaultKind::Kill | FaultKind::Wipe => self.kill_nodes(nodes).await?,
            FaultKind::Pause => self.send_signals(nodes, Signal::STOP)?,
            FaultKind::Rollback => {
                for &index in nodes {
                    self.nodes[index].back_up_disk().await?;
                }
            }
        }
        Ok(())
    }

    async fn end_fault(&mut self, Fault { kind, nodes }: &Fault) -> Result<()> {
        match kind {
            FaultKind::Partition | FaultKind::OneWay | FaultKind::Disconnect | FaultKind::Slow => {
                return Ok(());
            }
            FaultKind::Pause => return self.send_signals(nodes, Signal::CONT),
            FaultKind::Kill => {}
            FaultKind::Wipe => nodes.iter().try_for_each(|&index| self.nodes[index].wipe_disk())?,
            FaultKind::Rollback => {
                self.kill_nodes(nodes).await?;
                nodes.iter().try_for_each(|&index| self.nodes[index].restore_disk())?;
            }
        }
        nodes.iter().try_for_each(|&index| self.nodes[index].start_process())
    }

    fn send_signals(&self, indexes: &[usize], signal: Signal) -> Result<()> {
        indexes.iter().try_for_each(|&index| self.nodes[index].send_signal(signal))
    }

    /// Returns once every process has exited and released its ports and data directory.
    pub async fn kill_all_nodes(mut self) -> Result<()> {
        self.kill_nodes(&Vec::from_iter(0..self.nodes.len())).await
    }

    async fn kill_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        self.check_processes()?;
        self.send_signals(indexes, Signal::KILL)?;
        for mut process in indexes.iter().filter_map(|&index| self.nodes[index].process.take()) {
            process.wait().await?;
        }
        Ok(())
    }

    /// Fails if a node has exited by itself.
    fn check_processes(&mut self) -> Result<()> {
        for Node { home, process, .. } in &mut self.nodes {
            if let Some(process) = process
                && let Some(status) = process.try_wait()?
            {
                bail!("the node in {} ended with {status}; see its node.log", home.display());
            }
        }
        Ok(())
    }

    /// Waits until every node is ready and has followed [`RECOVERY_BLOCKS`] further blocks with
    /// all its shards, and the latest block has a chunk of every shard.
    pub async fn wait_for_recovery(&mut self) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let mut target_height = None;
        loop {
            self.check_processes()?;
            let statuses =
                join_all(self.nodes.iter().map(|node| node.client.get_node_status())).await;
            let heights: Vec<_> =
                statuses.into_iter().map(|status| get_current_height(&status.ok()?)).collect();
            if let (Some(&Some(lowest)), Some(&Some(highest))) =
                (heights.iter().min(), heights.iter().max())
                && lowest >= *target_height.get_or_insert(highest + RECOVERY_BLOCKS)
                && let Ok(finalized) = self.nodes[0].client.get_block(Height(lowest)).await
                && finalized.block.body.chunks.len() == self.shard_count
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "no recovery within {RECOVERY_TIMEOUT:?}; heights of the ready nodes: {heights:?}"
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the lowest height of a ready node's head and shards.
fn get_current_height(status: &NodeStatusResponse) -> Option<u64> {
    let heights = status.shards.iter().map(|shard| shard.state_height);
    Some(heights.chain([status.is_ready.then_some(status.head_height)]).min()??.0)
}
