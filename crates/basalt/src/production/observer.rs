//! `basalt observer init`.

use anyhow::{Result, ensure};
use basalt_config::NodeConfig;
use basalt_files::KeySeed;
use clap::{Args, Subcommand};

use super::join::JoinOptions;
use crate::{
    home_setup::create_key_files,
    options::ShardSelection,
    output::{print_chain_summary, print_line},
};

#[derive(Subcommand)]
pub enum ObserverCommand {
    /// Create the home of a node without stake that follows the chain and serves the API
    Init(InitArguments),
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    join: JoinOptions,
    /// Shards to store: none, all, or a list such as 0,2. Requests for others are routed
    #[arg(long, default_value = "none")]
    shards: ShardSelection,
    /// Store all shards and never prune history
    #[arg(long, conflicts_with = "shards")]
    archive: bool,
}

impl ObserverCommand {
    pub fn run(self) -> Result<()> {
        let Self::Init(InitArguments { join, shards, archive }) = self;
        let (home, spec) = (join.get_home(), join.read_spec()?);
        ensure!(
            !home.config_path().exists() && !home.consensus_key_path().exists(),
            "{} is already the home of a node",
            home.path().display()
        );
        let selection = if archive { ShardSelection::All } else { shards };
        let observer = selection.to_observer_config(spec.genesis())?;
        // An existing key is kept, so that validators can allow it before the observer exists.
        if !home.network_key_path().exists() {
            create_key_files(&home, &KeySeed::generate(), None)?;
        }
        let network_key = KeySeed::read_file(&home.network_key_path())?.to_secret_key();
        join.install_chain(&spec, &observer.shards, false)?;

        let mut config = NodeConfig { observer: Some(observer), ..NodeConfig::default() };
        // Observers dial the validators, so nothing needs to reach this listener.
        config.network.listen_address = ([127, 0, 0, 1], 0).into();
        if archive {
            config.protocol.insert("archive".into(), true.into());
        }
        print_chain_summary(&spec);
        join.write_config(config)?;
        print_line!("Add this key to network.allowed_observers on the validators:");
        print_line!("{}", network_key.get_public_key());
        Ok(())
    }
}
