//! `basalt node`.

use std::{io::IsTerminal, path::PathBuf};

use anyhow::{Context, Result};
use basalt_config::{Home, LogConfig, LogFormat, ProcessLock};
use basalt_files::revoke_public_access;
use basalt_node::LogWriter;
use clap::Args;
use rustix::process::{Resource, Rlimit, setrlimit};

use tracing_subscriber::EnvFilter;

use crate::options::OverrideOptions;

#[derive(Args)]
pub struct NodeArguments {
    /// Directory with the node's config.toml, genesis.json, keys/ and data/
    #[arg(long)]
    home: PathBuf,
    #[command(flatten)]
    config: OverrideOptions,
}

impl NodeArguments {
    /// Runs the node until SIGINT or SIGTERM.
    pub fn run(self) -> Result<()> {
        // A violated invariant aborts the process, and its core dump would hold the secret keys.
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        let home = Home::new(self.home);
        crate::epochs_repair::repair_epochs_file(&home)?;
        let loaded_home = home.load_for_node(&self.config.overrides)?;
        let _lock = ProcessLock::acquire(&home.lock_path())?;
        crate::recovery::check_finished_join(&home, &loaded_home.spec)?;
        revoke_public_access(home.path());
        revoke_public_access(&home.data_directory());
        let log_writer = LogWriter::start()?;
        install_logger(&loaded_home.config.log, log_writer.clone())?;

        let result =
            basalt_node::run_node(loaded_home, crate::opening_copy::restore_opening_states);
        log_writer.flush_before_exit();
        Ok(result?)
    }
}

fn install_logger(config: &LogConfig, writer: LogWriter) -> Result<()> {
    let filter = EnvFilter::try_new(&config.filter)
        .with_context(|| format!("log.filter {:?} is invalid", config.filter))?;
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || writer.clone());
    match config.format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
