//! `basalt validator`.
//!
//! An empty vote record asserts that a key has never voted. Writing one for a key that has voted
//! lets the validator sign twice at one height. `init` alone knows that a key is new, but the record
//! is bound to a chain id that does not exist yet. It therefore leaves a marker in `data/`, which
//! `join` converts into the record once. Keys restored on another machine come without the marker.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use basalt_config::{DEFAULT_API_PORT, Home, NodeConfig, NodeRole, ProcessLock};
use basalt_files::{KeySeed, create_directory, remove_synced, write_atomically, write_json};
use basalt_protocol::{load_vote_height, reset_vote_record};
use basalt_types::ChainSpec;
use clap::Subcommand;

use super::{
    descriptor::{Descriptor, parse_api_url, split_address},
    join::JoinOptions,
};
use crate::{
    home_setup::{create_key_files, open_store, write_empty_vote_record},
    output::{print_chain_summary, print_line},
};

#[derive(Subcommand)]
pub enum ValidatorCommand {
    /// Generate a validator's keys, and the public descriptor that `genesis create` reads
    Init {
        /// Directory for the new home
        #[arg(long)]
        home: PathBuf,
        /// Address at which other nodes reach this validator
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// URL at which clients reach this validator [default: http://HOST:7100]
        // Not a `value_parser`, whose error would quote the URL with its password.
        #[arg(long, value_name = "URL")]
        api_url: Option<String>,
    },
    /// Install a genesis bundle in a home that has a validator's keys
    Join {
        #[command(flatten)]
        options: JoinOptions,
        /// Treat the keys as already used, even if this home is a copy made before its first join
        #[arg(long)]
        rejoin: bool,
    },
    /// Last resort after over a third of stake lost its vote records: declare that this validator
    /// has not voted above its last stored block. Finalized transfers can be lost
    UnsafeResetVotes {
        /// The stopped validator's home
        #[arg(long)]
        home: PathBuf,
        /// Confirm that the validator may contradict its earlier votes
        #[arg(long, required = true)]
        accept_double_signing_risk: bool,
    },
}

impl ValidatorCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init { home, peer_address, api_url } => {
                generate_keys(&Home::new(home), peer_address, api_url)
            }
            Self::Join { options, rejoin } => join_network(&options, rejoin),
            Self::UnsafeResetVotes { home, .. } => reset_votes(&Home::new(home)),
        }
    }
}

fn get_marker_path(home: &Home) -> PathBuf {
    home.data_directory().join("never-voted")
}

fn generate_keys(home: &Home, peer_address: String, api_url: Option<String>) -> Result<()> {
    let (host, _) = split_address(&peer_address)?;
    let api_url = api_url.as_deref().map(parse_api_url).transpose()?;
    let api_url = api_url.unwrap_or_else(|| format!("http://{host}:{DEFAULT_API_PORT}"));
    let (consensus_seed, network_seed) = (KeySeed::generate(), KeySeed::generate());
    create_key_files(home, &network_seed, Some(&consensus_seed))?;
    create_directory(&home.data_directory())?;
    write_atomically(&get_marker_path(home), &[])?;
    let descriptor_path = home.path().join("descriptor.json");
    write_json(
        &descriptor_path,
        &Descriptor::new(&consensus_seed, &network_seed, peer_address, api_url),
    )?;
    print_line!("Keys:       {} (secret; back them up)", home.keys_directory().display());
    print_line!("Descriptor: {} (public; input of `genesis create`)", descriptor_path.display());
    Ok(())
}

fn join_network(options: &JoinOptions, is_rejoining: bool) -> Result<()> {
    let (home, spec) = (options.get_home(), options.read_spec()?);
    let network_key = KeySeed::read_file(&home.network_key_path())?.to_secret_key();
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let mut config = NodeConfig::default();
    let (role, shards) =
        home.resolve_role(&config, spec.genesis(), network_key.get_public_key())?;
    let NodeRole::Validator { id, .. } = role else {
        unreachable!("the default configuration has no [observer] table");
    };

    let marker_path = get_marker_path(&home);
    let has_new_keys = marker_path.exists() && !is_rejoining;
    let store = options.install_chain(&spec, &shards, has_new_keys)?;
    if has_new_keys {
        write_empty_vote_record(&store)?;
    }
    // The node cannot start before it has a configuration, so the marker never outlives a vote.
    remove_synced(&marker_path)?;

    print_chain_summary(&spec);
    let shard_numbers: Vec<u16> = shards.iter().map(|shard| shard.0).collect();
    let (stake, total_stake) = (
        spec.genesis_validators().get_validator(id).stake,
        spec.genesis_validators().total_stake(),
    );
    print_line!("Validator:  id {id}, stake {stake} of {total_stake}, shards {shard_numbers:?}");
    if store.votes().load()?.is_none() {
        print_line!(
            "Votes:      no record; the node votes after it catches up with a running quorum"
        );
    }
    config.network.listen_address.set_port(options.read_peer_port(id)?);
    options.write_config(config)
}

/// Writes a record without votes for the height after the stored head. An empty record would not
/// suffice: the validator's acknowledgements on the chain would reveal it as a rollback.
fn reset_votes(home: &Home) -> Result<()> {
    let loaded_home = home.load(&[])?;
    let NodeRole::Validator { id, .. } = loaded_home.role else {
        bail!("{} is the home of an observer, which never votes", home.path().display());
    };
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let store = open_store(home, &ChainSpec::new(loaded_home.genesis)?, &[])?;
    let head_height = store.blocks().get_last_key().unwrap_or_default();
    ensure!(
        load_vote_height(&store)? < Some(head_height),
        "validator {id} has an intact vote record for its head height {head_height}, which was left unchanged"
    );
    reset_vote_record(&store, head_height.next())?;
    print_line!("Validator {id} will vote as if it had signed nothing after block {head_height}");
    Ok(())
}
