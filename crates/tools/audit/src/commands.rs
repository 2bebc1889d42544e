//! The arguments and output of `basalt audit` and `basalt snapshot`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use basalt_config::{GENESIS_FILE_NAME, Home};
use basalt_files::{NetworkFile, read_genesis};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{ChainSpec, Height, ShardId};
use clap::{Args, Subcommand};

use crate::{
    AuditError, AuditReport, Backup, ExportOptions, Exporter, Manifest, NodePool, Result,
    audit_network, restore_backup, verify_backup,
};

/// Selects the nodes to read from.
#[derive(Args, Debug)]
pub struct NetworkArguments {
    /// The network.json that names the genesis and the nodes
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Fail once a record has been temporarily unavailable on every node for this long
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    retry_seconds: u64,
}

impl NetworkArguments {
    fn build_pool(&self) -> Result<Arc<NodePool>> {
        let network = NetworkFile::read(&self.network)?;
        let spec = Arc::new(ChainSpec::new(network.read_genesis()?)?);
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
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// The subcommands of `basalt snapshot`.
#[derive(Subcommand, Debug)]
pub enum SnapshotCommand {
    /// Create a backup at a finalized height, or extend an existing one
    Export {
        /// The nodes to read from.
        #[command(flatten)]
        network: NetworkArguments,
        /// The backup directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// What the backup holds.
        #[command(flatten)]
        options: ExportOptions,
        /// Export this finalized height instead of the head
        #[arg(long)]
        height: Option<Height>,
        /// Keep appending each new height until the process is stopped
        #[arg(long)]
        follow: bool,
    },
    /// Verify a backup from the genesis file alone, without a network
    Verify {
        /// The backup directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// A trusted genesis.json [default: the backup's own copy]
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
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
    },
}

/// Runs `basalt audit`.
pub async fn run_audit(arguments: AuditArguments) -> Result<()> {
    raise_open_file_limit();
    let pool = arguments.network.build_pool()?;
    let backup = arguments.snapshot.map(|directory| Backup::open(&directory, pool.spec.clone()));
    print_report(&audit_network(&pool, backup.transpose()?).await?, arguments.json);
    Ok(())
}

/// Runs a subcommand of `basalt snapshot`.
pub async fn run_snapshot(command: SnapshotCommand) -> Result<()> {
    raise_open_file_limit();
    match command {
        SnapshotCommand::Export { network, directory, options, height, follow } => {
            let exporter =
                Exporter::export(network.build_pool()?, &directory, &options, height).await?;
            print_contents("exported", &exporter.manifest().shards, exporter.manifest());
            if follow { Err(exporter.follow_chain().await) } else { Ok(()) }
        }
        SnapshotCommand::Verify { directory, genesis, json } => {
            let genesis = read_genesis(&genesis.unwrap_or(directory.join(GENESIS_FILE_NAME)))?;
            let backup = Backup::open(&directory, Arc::new(ChainSpec::new(genesis)?))?;
            print_report(&verify_backup(backup).await?, json);
            Ok(())
        }
        SnapshotCommand::Restore { directory, home } => {
            restore_home(&directory, &Home::new(home)).await
        }
    }
}

async fn restore_home(directory: &Path, home: &Home) -> Result<()> {
    let loaded = home.load(&[]).map_err(|error| AuditError::Config(error.into()))?;
    let spec = Arc::new(ChainSpec::new(loaded.genesis)?);
    let backup = Backup::open(directory, spec.clone())?;
    let files = Arc::new(DiskFileSystem::new(home.data_directory()));
    let store = Store::open(files, spec.chain_id(), &loaded.shards, StoreOptions::default())?;
    print_contents("restored", &restore_backup(&backup, &Arc::new(store)).await?, &backup.manifest);
    Ok(())
}

/// Failover leaves idle connections to many nodes. With the default limit, it is only slower.
fn raise_open_file_limit() {
    let _ = rlimit::increase_nofile_limit(u64::MAX);
}

fn print_report(report: &AuditReport, is_json: bool) {
    if is_json {
        println!("{}", serde_json::to_string(report).expect("the report has only string keys"));
    } else {
        println!("{report}");
    }
}

fn print_contents(action: &str, shards: &[ShardId], manifest: &Manifest) {
    let shards = shards.iter().map(ShardId::to_string).collect::<Vec<_>>().join(",");
    let Manifest { base_height, last_height, .. } = manifest;
    println!(
        "{action} shards {shards}: snapshots at height {base_height}, history through height {last_height}"
    );
}
