//! `basalt recovery`: the commands that restart the chain from a backup.

mod approve;
mod join;
mod propose;
mod reopen;

use std::path::PathBuf;

use anyhow::Result;
use basalt_files::{NetworkFile, accept_restart, read_genesis};
use basalt_types::Restart;
use clap::{Args, Subcommand};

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
                let spec = accept_restart(&path, &restart.path, restart.discard_later_validators)?;
                spec.restarts().last().iter().for_each(|last| print_restart(&last.restart));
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
