//! `basalt recovery propose`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use basalt_audit::RestartBackups;
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{RestartFile, check_output_file, read_spec, write_json};
use basalt_types::{Hash, Height, Restart};
use clap::Args;

use crate::{home_setup::get_unix_ms, output::print_line};

/// The block after the restart's height has no chunks.
const FIRST_CHUNK_OFFSET: u64 = 2;
/// A restart undoes freezes and key changes that the backup cannot show, so it pauses by default. A wallet
/// command that starts together with the nodes repeats a freeze within a few blocks, and a payment with the
/// default timeout outlasts this pause.
const DEFAULT_PAUSE_BLOCKS: u64 = 60;

#[derive(Args)]
pub struct ProposeArguments {
    /// The backup directory. Repeat it for separate backups of shards
    #[arg(long = "dir", value_name = "BACKUP", required = true)]
    directories: Vec<PathBuf>,
    /// The restart file to write
    #[arg(long, value_name = "RESTART")]
    output: PathBuf,
    /// The last block to keep [default: the last that all backups have]
    #[arg(long)]
    height: Option<Height>,
    /// Execute only freezes and the registrars' transactions for this many blocks of each shard, in which you repeat the undone freezes. With 0, replaced keys can pay too
    #[arg(long, value_name = "N", default_value_t = DEFAULT_PAUSE_BLOCKS, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    pause_blocks: u64,
    /// Validators have finalized two blocks at one height, so earlier blocks need a hash link from now on
    #[arg(long)]
    after_fork: bool,
}

pub async fn propose_restart(arguments: ProposeArguments) -> Result<()> {
    let ProposeArguments { directories, output, height, pause_blocks, after_fork } = arguments;
    check_output_file(&output, &["chain_id", "restart", "resume_height"])?;
    let spec = read_spec(&directories[0].join(GENESIS_FILE_NAME));
    let spec = Arc::new(spec.context("--dir must be a backup from `basalt snapshot export`")?);
    let backups = RestartBackups::verify(&directories, &spec, height, |_, _| true).await?;
    let (head, height) = (backups.head(), backups.head().height());
    let restart = Restart {
        parent: *spec.get_signing_domain(height).incarnation_id(),
        height,
        block_hash: head.hash(),
        epoch: head.validators().epoch(),
        resume_height: height.saturating_add(FIRST_CHUNK_OFFSET + pause_blocks),
        follows_fork: after_fork,
        created_ms: get_unix_ms(),
        nonce: Hash(rand::random()),
    };
    // Validators may have approved or joined the restart in an existing file, of which this is the only copy.
    if std::fs::metadata(&output).is_ok_and(|metadata| metadata.len() > 0) {
        let existing = RestartFile::read(&output)?.restart;
        ensure!(
            existing
                == Restart { created_ms: existing.created_ms, nonce: existing.nonce, ..restart },
            "{} has another restart, at height {}; name a new file",
            output.display(),
            existing.height
        );
        super::print_restart(&existing);
        print_line!(
            "{} has this restart already. A further one needs a new file",
            output.display()
        );
        return Ok(());
    }
    write_json(&output, &RestartFile::new(&spec, restart))?;
    super::print_restart(&restart);
    let age_seconds = restart.created_ms.saturating_sub(head.timestamp_ms()) / 1000;
    print_line!("Wrote {}. Block {height} is {age_seconds} s old", output.display());
    Ok(())
}
