//! `basalt recovery`: the commands that restart the chain from a backup.

mod approve;
mod join;
mod propose;
mod reopen;
mod replaced_data;
mod replaced_keys;
mod undone_operations;
mod unused_approval;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use basalt_config::Home;
use basalt_files::{
    NetworkFile, RestartFile, RestartOverrides, accept_restart, read_genesis, read_spec,
};
use basalt_types::{ChainSpec, Height, Restart};
use clap::{Args, Subcommand};

pub use self::join::check_finished_join;
use crate::{home_setup::confirm_trust, output::print_line};

#[derive(Subcommand)]
pub enum RecoveryCommand {
    /// Write a restart at a backup's last height. The blocks above it will be undone
    Propose(propose::ProposeArguments),
    /// Add validators' signatures to a restart. It needs no running node
    Approve(approve::ApproveArguments),
    /// Prepare a stopped node, with or without its data/, to continue under an approved restart
    Join(join::JoinArguments),
    /// Add an approved restart to the trust file of a client or a bundle
    Accept {
        #[command(flatten)]
        restart: ApprovedRestart,
        #[command(flatten)]
        trust: TrustFile,
    },
    /// Return the account numbers that the undone blocks issued to their owners, and resume openings
    Reopen(reopen::ReopenArguments),
    /// Declare that the validators in a trust file are the current ones, which a node needs after 14 days
    Confirm(TrustFile),
}

#[derive(Args)]
pub struct ApprovedRestart {
    /// The restart file
    #[arg(value_name = "RESTART")]
    path: PathBuf,
    /// Follow the restart even if its approvers hold at most a third of the latest known stake
    #[arg(long)]
    discard_later_validators: bool,
    #[command(flatten)]
    undo: UndoLimit,
}

impl ApprovedRestart {
    fn get_overrides(&self) -> RestartOverrides {
        let discards_later_validators = self.discard_later_validators;
        RestartOverrides { discards_later_validators, undo_above: self.undo.undo_above }
    }
}

#[derive(Args)]
struct UndoLimit {
    /// Allow a restart from the backup of an older branch, which replaces all blocks above this height
    #[arg(long, value_name = "HEIGHT")]
    undo_above: Option<Height>,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct TrustFile {
    /// The network.json whose genesis has the trust file beside it
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// That genesis.json itself
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl TrustFile {
    fn find_genesis_path(self) -> Result<PathBuf> {
        let Some(path) = self.network else {
            let path = self.genesis.expect("the group is required");
            return Ok(read_genesis(&path).map(|_| path)?);
        };
        let network = NetworkFile::read(&path)?;
        Ok(network.read_genesis().map(|_| network.genesis)?)
    }
}

impl RecoveryCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Propose(arguments) => propose::propose_restart(arguments).await,
            Self::Approve(arguments) => approve::approve_restart(&arguments),
            Self::Join(arguments) => join::join_restart(&arguments).await,
            Self::Reopen(arguments) => reopen::reopen_accounts(&arguments).await,
            Self::Accept { restart, trust } => {
                let path = trust.find_genesis_path()?;
                check_client_directory(&path, &restart.path)?;
                let known = read_spec(&path)?;
                let spec = accept_restart(&path, &restart.path, restart.get_overrides())?;
                let file = RestartFile::read(&restart.path)?;
                replaced_keys::save_replaced_keys(&path, &file.restart, file.undone.clone())?;
                replaced_data::save_approved_counts(&path, file.undone)?;
                spec.restarts().last().iter().for_each(|last| print_restart(&last.restart));
                print_shared_height(&path, &known, &spec);
                print_line!("Accepted. Restart the programs that read {}", path.display());
                Ok(())
            }
            Self::Confirm(trust) => {
                let validators =
                    confirm_trust(&trust.find_genesis_path()?)?.get_latest_validators();
                let (epoch, height) = (validators.epoch(), validators.first_height());
                print_line!(
                    "Confirmed that epoch {epoch}, which starts at height {height}, is current"
                );
                Ok(())
            }
        }
    }
}

/// Fails if `genesis_path` is that of a validator that has not joined the restart. `join` would take its
/// trust file as a sign that it may have voted, and a network of such validators never starts.
fn check_client_directory(genesis_path: &Path, restart_path: &Path) -> Result<()> {
    let home = Home::new(genesis_path.parent().unwrap_or(genesis_path));
    let incarnation_id = RestartFile::read(restart_path)?.restart.compute_id();
    ensure!(
        !home.read_config().is_ok_and(|config| config.observer.is_none())
            || *read_spec(genesis_path)?.incarnation_id() == incarnation_id,
        "{} is in a validator's home, expected a client's or a bundle's; run `basalt recovery join`",
        genesis_path.display()
    );
    Ok(())
}

/// Prints from where the readers of `path`, which has trusted `known`, must reconcile, if that is below
/// the latest restart of `spec`.
fn print_shared_height(path: &Path, known: &ChainSpec, spec: &ChainSpec) {
    let (known_ids, name) = (known.restarts().list_ids(), path.display());
    match spec.find_shared_height(&known_ids, spec.get_restart_height(), |_| None) {
        Some(height) if height == spec.get_restart_height() => {}
        Some(height) => print_line!(
            "{name} shares only the blocks through {height} with the restarted chain. Reconcile all later ones"
        ),
        None => print_line!(
            "{name} may have followed the losing branch of a fork. Reconcile from the height of that fork"
        ),
    }
}

/// Prints what an approval of `restart` agrees to.
fn print_restart(restart: &Restart) {
    let Restart { height, block_hash, resume_height, .. } = *restart;
    print_line!("Restart {}", restart.compute_id());
    print_line!("  keeps block {height}, {block_hash}, and undoes all later blocks");
    print_line!("  resumes transfers at height {resume_height}");
    if restart.follows_fork {
        print_line!("  ends a fork, so receipts from before it must be saved again");
    }
}
