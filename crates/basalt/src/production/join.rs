//! Turns a directory with keys into the home of a node of an assembled network.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use basalt_config::{Home, NodeConfig};
use basalt_files::{read_spec, read_trust_confirmation, save_epochs, write_trust_confirmation};
use basalt_runtime::LedgerState;
use basalt_store::Store;
use basalt_types::{ChainSpec, Hash, ShardId, ValidatorId};
use clap::Args;

use super::{bundle::Bundle, descriptor::split_address};
use crate::{
    home_setup::{copy_replaced_keys, install_genesis, open_store, save_address_records},
    opening_copy::install_opening_state,
    output::print_line,
};

#[derive(Args)]
pub struct JoinOptions {
    /// The node's home directory
    #[arg(long)]
    home: PathBuf,
    /// Directory that `genesis create` wrote
    #[arg(long = "bundle", value_name = "DIR")]
    bundle_directory: PathBuf,
    /// Refuse the bundle unless it has this chain id
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    /// Address of the HTTP API [default: 127.0.0.1:7100]
    #[arg(long, value_name = "IP:PORT")]
    api_listen: Option<SocketAddr>,
    /// Address for other nodes [default: 0.0.0.0, with a validator's announced port]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
}

impl JoinOptions {
    pub fn get_home(&self) -> Home {
        Home::new(&self.home)
    }

    pub fn read_spec(&self) -> Result<ChainSpec> {
        let spec = self.get_bundle().read_spec()?;
        if let Some(expected) = self.chain_id {
            let chain_id = *spec.chain_id();
            ensure!(
                chain_id == expected,
                "the bundle has chain id {chain_id}, expected {expected}"
            );
        }
        Ok(spec)
    }

    /// Writes the genesis, the announced addresses and the opening state of each of `shards` that has no
    /// snapshot yet. Unless `requires_snapshots`, a shard that the bundle lacks is left for the node to
    /// sync.
    pub fn install_chain(
        &self,
        spec: &ChainSpec,
        shards: &[ShardId],
        requires_snapshots: bool,
    ) -> Result<Store> {
        let (home, bundle) = (self.get_home(), self.get_bundle());
        install_genesis(&home.genesis_path(), spec)?;
        save_epochs(&home.genesis_path(), spec)?;
        copy_replaced_keys(&bundle.genesis_path(), &home.genesis_path())?;
        let confirmed_ms = read_trust_confirmation(&bundle.genesis_path())?;
        if let Some(unix_ms) = confirmed_ms.max(read_trust_confirmation(&home.genesis_path())?) {
            write_trust_confirmation(&home.genesis_path(), spec, unix_ms)?;
        }
        let records = basalt_node::read_address_records(&bundle.genesis_path())?;
        save_address_records(&home.genesis_path(), spec, records)?;
        let store = open_store(&home, spec, shards)?;
        let ledger = LedgerState::from_genesis(spec);
        for shard_store in store.iter_shards() {
            let shard = shard_store.shard();
            if !shard_store.snapshots().list_complete().is_empty() {
                continue;
            }
            if requires_snapshots || bundle.get_snapshot_path(shard).exists() {
                let state = bundle.read_snapshot(shard, ledger.shards()[shard.as_index()])?;
                install_opening_state(&home, &store, shard, &state)?;
            } else {
                print_line!("The bundle has no snapshot of shard {shard}; the node will sync it");
            }
        }
        Ok(store)
    }

    /// Writes the addresses into the home's configuration, or into `initial_config` if it has none.
    pub fn write_config(&self, initial_config: NodeConfig) -> Result<()> {
        let home = self.get_home();
        let mut config =
            if home.config_path().exists() { home.read_config()? } else { initial_config };
        // A restored configuration is newer than the bundle's list, which dates from the genesis.
        if config.network.validator_addresses.is_empty() {
            config.network.validator_addresses = self.get_bundle().read_validator_addresses()?;
        }
        let genesis_path = home.genesis_path();
        if read_spec(&genesis_path)?.get_latest_validators().epoch() == 0 {
            config.network.genesis_confirmed_at_ms = read_trust_confirmation(&genesis_path)?;
        }
        config.network.listen_address = self.peer_listen.unwrap_or(config.network.listen_address);
        config.api.listen_address = self.api_listen.unwrap_or(config.api.listen_address);
        home.write_config(&config)?;
        print_line!("API:        listens on {}", config.api.listen_address);
        print_line!("Start it:   basalt node --home {}", home.path().display());
        Ok(())
    }

    /// Returns the port that `validator` announced in its descriptor.
    pub fn read_peer_port(&self, validator: ValidatorId) -> Result<u16> {
        let addresses = self.get_bundle().read_validator_addresses()?;
        let address = addresses.get(validator.as_index());
        let address = address.with_context(|| format!("peers.json lacks validator {validator}"))?;
        Ok(split_address(address)?.1)
    }

    fn get_bundle(&self) -> Bundle<'_> {
        Bundle { directory: &self.bundle_directory }
    }
}
