//! The arguments and output of `basalt audit`, `basalt trial-balance` and `basalt snapshot`.

use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use basalt_api::routes::LOCAL_PREFIX;
use basalt_chain::ChainHead;
use basalt_config::{GENESIS_FILE_NAME, Home};
use basalt_files::{
    Date, FileErrorKind, NetworkFile, NetworkNode, WithPath, compute_day_start_ms, parse_date,
    read_spec,
};
use basalt_history::truncate_indexes;
use basalt_protocol::{MIN_ENDORSED_RETENTION_BLOCKS, ProtocolConfig, adopt_restarts};
use basalt_store::{DiskFileSystem, Store, StoreError, StoreOptions};
use basalt_types::{ChainSpec, Height, ShardId, ValidatorId};
use clap::{Args, Subcommand};
use tokio::net::TcpListener;

use crate::{
    AuditError, AuditReport, Backup, ExportOptions, Exporter, Manifest, MemoryBudget, NodePool,
    Result, audit_network, audit_node, check_restored_shards, export_trial_balance,
    find_closing_height, import_history, restore_backup, verify_backup,
};
use crate::{
    download::download_head, monitor::BackupMonitor, node_pool::update_shard_lists,
    tasks::spawn_task,
};

const DEFAULT_RETRY_SECONDS: u64 = 30;

/// Selects the nodes to read from.
#[derive(Args, Debug)]
pub struct NetworkArguments {
    /// The network.json that names the genesis and the nodes
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Fail once a record has been temporarily unavailable on every node for this long
    #[arg(long, default_value_t = DEFAULT_RETRY_SECONDS, value_name = "SECONDS")]
    retry_seconds: u64,
}

impl NetworkArguments {
    /// Returns a pool of all nodes, or of the local routes of the node at `node_url`.
    async fn build_pool(&self, node_url: Option<&str>) -> Result<Arc<NodePool>> {
        let mut network = NetworkFile::read(&self.network)?;
        let spec = Arc::new(network.read_spec()?);
        match node_url {
            Some(url) => {
                let api_url = format!("{}{LOCAL_PREFIX}", url.trim_end_matches('/'));
                let shards = spec.iter_shards().collect();
                network.nodes = vec![NetworkNode { api_url, shards, ..NetworkNode::default() }];
            }
            None => update_shard_lists(&mut network.nodes).await?,
        }
        NodePool::new(spec, &network.nodes, Duration::from_secs(self.retry_seconds))
    }
}

/// The arguments of `basalt audit`.
#[derive(Args, Debug)]
pub struct AuditArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// Start from this export of all shards instead of the genesis
    #[arg(long, value_name = "DIR")]
    snapshot: Option<PathBuf>,
    /// Audit only what the node with this API URL holds on its own disk
    #[arg(long, value_name = "URL", conflicts_with = "snapshot")]
    node: Option<String>,
    #[command(flatten)]
    budget: MemoryBudget,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// The arguments of `basalt trial-balance`.
#[derive(Args, Debug)]
pub struct TrialBalanceArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Export the state after this finalized height instead of the head
    #[arg(long)]
    height: Option<Height>,
    /// Export the state at the end of this day in UTC, such as 2027-01-31
    #[arg(long, value_name = "DATE", value_parser = parse_date, conflicts_with = "height")]
    to_date: Option<Date>,
    #[command(flatten)]
    budget: MemoryBudget,
    /// Print the totals as JSON
    #[arg(long)]
    json: bool,
}

/// The subcommands of `basalt snapshot`.
#[derive(Subcommand, Debug)]
pub enum SnapshotCommand {
    /// Create a backup from the genesis, or extend, check and repair an existing one
    Export {
        /// The nodes to read from.
        #[command(flatten)]
        network: NetworkArguments,
        /// Read only what the node with this API URL holds on its own disk, even if it reaches no validator
        #[arg(long, value_name = "URL")]
        node: Option<String>,
        /// The backup directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// What the backup holds.
        #[command(flatten)]
        options: ExportOptions,
        /// Export through this finalized height instead of the head
        #[arg(long)]
        height: Option<Height>,
        /// Keep appending each new height until the process is stopped
        #[arg(long)]
        follow: bool,
        /// Serve the backup's heights at /metrics on this address
        #[arg(long, value_name = "IP:PORT", requires = "follow")]
        metrics_listen: Option<SocketAddr>,
    },
    /// Verify a backup from the genesis file alone, without a network
    Verify {
        /// The backup directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// A trusted genesis.json [default: the backup's own copy]
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
        /// Limits the shards that are executed at once.
        #[command(flatten)]
        budget: MemoryBudget,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Copy a node's shards from a backup into its home. The node must be stopped
    Restore {
        /// The backup directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// The node's home directory
        #[arg(long)]
        home: PathBuf,
        /// The network.json with which to check that the backup is current [default: that of the export]
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
        /// Do not check the backup against the network
        #[arg(long, conflicts_with = "network")]
        offline: bool,
        /// Restore through this height instead of the backup's last. The home keeps any later blocks that it has
        #[arg(long)]
        height: Option<Height>,
    },
    /// Copy history from an archive into a node's home. The node must be stopped
    Import {
        /// The nodes to read from.
        #[command(flatten)]
        network: NetworkArguments,
        /// Read from the archive with this API URL instead of the nodes in network.json
        #[arg(long, value_name = "URL")]
        node: Option<String>,
        /// The node's home directory
        #[arg(long)]
        home: PathBuf,
        /// Start from the state at this height
        #[arg(long, default_value = "0", value_name = "HEIGHT")]
        from_height: Height,
    },
}

/// Runs `basalt audit`.
pub async fn run_audit(arguments: AuditArguments) -> Result<()> {
    raise_open_file_limit();
    let pool = arguments.network.build_pool(arguments.node.as_deref()).await?;
    let backup = arguments.snapshot.map(|directory| Backup::open(&directory, pool.spec.clone()));
    let report = match arguments.node {
        Some(_) => audit_node(&pool, arguments.budget).await?,
        None => audit_network(&pool, backup.transpose()?, arguments.budget).await?,
    };
    print_report(&report, arguments.json)
}

/// Runs `basalt trial-balance`.
pub async fn run_trial_balance(arguments: TrialBalanceArguments) -> Result<()> {
    raise_open_file_limit();
    let pool = arguments.network.build_pool(None).await?;
    let height = match arguments.to_date {
        Some(date) => Some(find_closing_height(&pool, compute_day_start_ms(date, 1)).await?),
        None => arguments.height,
    };
    let totals = export_trial_balance(&pool, height, &arguments.output, arguments.budget).await?;
    print_result(&totals, totals.display(&pool.spec), arguments.json)
}

/// Runs a subcommand of `basalt snapshot`.
pub async fn run_snapshot(command: SnapshotCommand) -> Result<()> {
    raise_open_file_limit();
    match command {
        SnapshotCommand::Export {
            network,
            node,
            directory,
            mut options,
            height,
            follow,
            metrics_listen,
        } => {
            let listener = match metrics_listen {
                Some(address) => Some(
                    TcpListener::bind(address)
                        .await
                        .map_err(|error| AuditError::Listen { address, error })?,
                ),
                None => None,
            };
            options.network_path =
                std::path::absolute(&network.network).ok().filter(|path| path.to_str().is_some());
            let exporter = Exporter::export(
                network.build_pool(node.as_deref()).await?,
                &directory,
                &options,
                height,
            )
            .await?;
            let repairer = exporter.create_repairer();
            print_contents("exported", &exporter.manifest().shards, exporter.manifest())?;
            if !follow {
                return repairer.repair_backup(Height(0)).await;
            }
            let monitor = BackupMonitor::new(repairer);
            let _server =
                listener.map(|listener| spawn_task(monitor.clone().serve_metrics(listener)));
            let _maintenance = spawn_task(monitor.maintain_backup());
            Err(exporter.follow_chain().await)
        }
        SnapshotCommand::Verify { directory, genesis, budget, json } => {
            let spec = read_spec(&genesis.unwrap_or(directory.join(GENESIS_FILE_NAME)))?;
            let backup = Backup::open(&directory, spec.into())?;
            print_report(&verify_backup(backup, budget).await?, json)
        }
        SnapshotCommand::Restore { directory, home, network, offline, height } => {
            let home = StoppedHome::open(home)?;
            let backup = Backup::open(&directory, home.spec.clone())?.limit_height(height)?;
            let network = network.or(backup.manifest.network_path.clone());
            if home.validator.is_some() {
                home.open_assigned_shards(&*backup.load_last_head().await?)?;
            }
            let shards = restore_backup(&backup, &home.store, &home.config).await?;
            // No shard waits for an observer, which reports its own gaps once it runs.
            if home.validator.is_some() && !offline {
                home.check_backup_age(&backup, &shards, network).await?;
            }
            print_contents("restored", &shards, &backup.manifest)
        }
        SnapshotCommand::Import { network, node, home, from_height } => {
            let (pool, home) =
                (network.build_pool(node.as_deref()).await?, StoppedHome::open(home)?);
            let (actual, expected) = (*pool.spec.chain_id(), *home.spec.chain_id());
            if actual != expected {
                let path = network.network.display().to_string();
                return Err(StoreError::WrongChain { path, actual, expected }.into());
            }
            if pool.spec.incarnation_id() != home.spec.incarnation_id() {
                let expected = *home.spec.incarnation_id();
                Err(FileErrorKind::OtherIncarnation { expected }).with_path(&network.network)?;
            }
            if home.validator.is_some() {
                let head_height = pool.fetch_head(Height(1)).await?.height;
                home.open_assigned_shards(&*download_head(&pool, head_height).await?)?;
            }
            let last_height = import_history(&pool, &home.store, &home.config, from_height).await?;
            print_line(format_args!("imported heights {from_height} to {last_height}"))
        }
    }
}

/// The home of a node that does not run, with its store locked.
struct StoppedHome {
    spec: Arc<ChainSpec>,
    store: Arc<Store>,
    config: ProtocolConfig,
    index_directory: PathBuf,
    /// `None` for an observer.
    validator: Option<ValidatorId>,
}

impl StoppedHome {
    fn open(directory: PathBuf) -> Result<Self> {
        let loaded = Home::new(directory)
            .load_for_recovery()
            .map_err(|error| AuditError::Config(error.into()))?;
        let spec = loaded.spec;
        let files = Arc::new(DiskFileSystem::new(loaded.home.data_directory()));
        let store =
            Arc::new(Store::open(files, spec.chain_id(), &loaded.shards, StoreOptions::default())?);
        adopt_restarts(&spec, &store)?;
        let validator = loaded.role.find_validator_id();
        if validator.is_some() {
            // It may have become a replica of shards that the genesis does not list.
            store.open_existing_shards(spec.iter_shards())?;
        }
        let index_directory = loaded.home.index_directory();
        let index_files = Arc::new(DiskFileSystem::new(&index_directory));
        truncate_indexes(&spec, &store, index_files).with_path(&index_directory)?;
        let config = loaded.config.protocol.try_into::<ProtocolConfig>();
        let mut config = config.map_err(|error| AuditError::ProtocolConfig(error.to_string()))?;
        config.archive |= store.is_archive()?;
        Ok(Self { spec, store, config, index_directory, validator })
    }

    /// Adds the shards that the validator follows at `head`, which a lost disk no longer shows.
    fn open_assigned_shards(&self, head: &ChainHead) -> Result<()> {
        let Some(validator) = self.validator else { return Ok(()) };
        for duties in [head.duties(), head.following_duties()] {
            for shard in duties.placement().iter_followed_shards(validator) {
                self.store.open_shard(shard)?;
            }
        }
        // The index of such a shard may have outlasted its chunks.
        let directory = &self.index_directory;
        let index_files = Arc::new(DiskFileSystem::new(directory));
        Ok(truncate_indexes(&self.spec, &self.store, index_files).with_path(directory)?)
    }

    async fn check_backup_age(
        &self,
        backup: &Backup,
        shards: &[ShardId],
        network: Option<PathBuf>,
    ) -> Result<()> {
        let last_height = backup.manifest.last_height;
        // The chain cannot have advanced beyond the endorsers' retention since a recent block, but a
        // restart has discarded their chunks.
        if last_height >= self.spec.get_restart_height().max(Height(1)) {
            let block = backup.get_source().fetch_block(&self.spec, last_height).await?.block;
            let retention_ms =
                MIN_ENDORSED_RETENTION_BLOCKS * u64::from(self.spec.parameters().block_interval_ms);
            let expiry =
                Duration::from_millis(block.header.timestamp_ms.saturating_add(retention_ms));
            if SystemTime::now() < SystemTime::UNIX_EPOCH + expiry {
                return Ok(());
            }
        }
        let build_error = |cause| AuditError::UncheckedRestore { last_height, cause };
        let network =
            network.ok_or_else(|| build_error("its manifest names no network.json".into()))?;
        let pool = NetworkArguments { network, retry_seconds: DEFAULT_RETRY_SECONDS }
            .build_pool(None)
            .await;
        let pool = pool.map_err(|error| build_error(error.to_string()))?;
        check_restored_shards(&pool, &self.store, shards, last_height).await
    }
}

/// Failover leaves idle connections to many nodes. With the default limit, it is only slower.
fn raise_open_file_limit() {
    let _ = rlimit::increase_nofile_limit(u64::MAX);
}

/// A reader that has closed the pipe needs no more output.
fn print_line(text: impl std::fmt::Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(AuditError::Output(error)),
        _ => Ok(()),
    }
}

fn print_report(report: &AuditReport, is_json: bool) -> Result<()> {
    print_result(report, report, is_json)
}

fn print_result(
    value: &impl serde::Serialize,
    text: impl std::fmt::Display,
    is_json: bool,
) -> Result<()> {
    if is_json {
        print_line(serde_json::to_string(value).expect("the value has only string keys"))
    } else {
        print_line(text)
    }
}

fn print_contents(action: &str, shards: &[ShardId], manifest: &Manifest) -> Result<()> {
    let shards = shards.iter().map(ShardId::to_string).collect::<Vec<_>>().join(",");
    let shards = if shards.is_empty() { "no shard".into() } else { format!("shards {shards}") };
    let Manifest { base_height, last_height, .. } = manifest;
    print_line(format_args!(
        "{action} {shards}: snapshots at height {base_height}, history through height {last_height}"
    ))
}
