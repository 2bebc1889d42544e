//! `basalt validator`.
//!
//! An empty vote record asserts that a key has never voted. Writing one for a key that has voted
//! lets the validator sign twice at one height. `init` alone knows that a key is new, but the record
//! is bound to a chain id that does not exist yet. It therefore leaves a marker in `data/`, which
//! `join` converts into the record once. The marker names the network key, so keys that are restored
//! into a home have none.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use basalt_config::{
    DEFAULT_API_PORT, Home, NodeConfig, NodeRole, ProcessLock, VALIDATOR_ID_FILE_NAME,
    ValidatorSeeds,
};
use basalt_files::{
    KeySeed, WithPath, build_spec, create_directory, load_epochs, remove_synced, write_atomically,
    write_json,
};
use basalt_protocol::{adopt_restarts, reset_vote_record};
use basalt_types::{ChainSpec, Height, ValidatorSet};
use clap::Subcommand;

use super::{
    descriptor::{Descriptor, parse_api_url, split_address},
    join::JoinOptions,
};
use crate::{
    home_setup::{open_read_only_store, write_empty_vote_record},
    output::{print_chain_summary, print_line},
};

const DESCRIPTOR_FILE_NAME: &str = "descriptor.json";

#[derive(Subcommand)]
pub enum ValidatorCommand {
    /// Generate a validator's keys, and the public descriptor that `genesis create` or
    /// `change propose` reads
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
    /// Generate further keys for a validator, and the descriptor that `change propose` reads
    RotateKeys {
        /// The validator's home
        #[arg(long)]
        home: PathBuf,
    },
}

impl ValidatorCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init { home, peer_address, api_url } => {
                generate_keys(&Home::new(home), peer_address, api_url)
            }
            Self::Join { options, rejoin } => join_network(&options, rejoin),
            Self::RotateKeys { home } => generate_next_keys(&Home::new(home)),
        }
    }
}

fn get_marker_path(home: &Home) -> PathBuf {
    home.data_directory().join("never-voted")
}

/// Returns whether `init` has generated the home's first keys, and `join` has not yet used them.
fn has_unused_keys(home: &Home) -> Result<bool> {
    let path = get_marker_path(home);
    if !path.exists() || !home.network_key_path().exists() {
        return Ok(false);
    }
    let network_key =
        KeySeed::read_file(&home.network_key_path())?.to_secret_key().get_public_key();
    let marker = std::fs::read(&path).with_path(&path)?;
    // The markers of release 0.3.0 and earlier are empty.
    Ok(marker.is_empty() || marker == network_key.0)
}

fn generate_keys(home: &Home, peer_address: String, api_url: Option<String>) -> Result<()> {
    let (host, _) = split_address(&peer_address)?;
    let api_url = api_url.as_deref().map(parse_api_url).transpose()?;
    let api_url = api_url.unwrap_or_else(|| format!("http://{host}:{DEFAULT_API_PORT}"));
    // The descriptor comes last, so a home without one continues an interrupted command.
    let descriptor_path = home.path().join(DESCRIPTOR_FILE_NAME);
    create_directory(&home.keys_directory())?;
    let has_keys = home.network_key_path().exists()
        || home.consensus_key_path().exists()
        || !home.list_rotation_directories()?.is_empty();
    if !has_keys {
        let seed = KeySeed::generate();
        remove_synced(&descriptor_path)?;
        create_directory(&home.data_directory())?;
        write_atomically(&get_marker_path(home), &seed.to_secret_key().get_public_key().0)?;
        seed.create_file(&home.network_key_path())?;
    }
    ensure!(
        !descriptor_path.exists() && has_unused_keys(home)?,
        "{} has keys, and a key file is never overwritten",
        home.keys_directory().display()
    );
    if !home.consensus_key_path().exists() {
        KeySeed::generate().create_file(&home.consensus_key_path())?;
    }
    let ValidatorSeeds { network: network_seed, consensus: consensus_seed } =
        ValidatorSeeds::read_files(&home.keys_directory())?;
    write_json(
        &descriptor_path,
        &Descriptor::new(&consensus_seed, &network_seed, peer_address, api_url),
    )?;
    print_line!("Keys:       {} (secret; back them up)", home.keys_directory().display());
    print_line!(
        "Descriptor: {} (public; input of `genesis create` or `change propose`)",
        descriptor_path.display()
    );
    Ok(())
}

/// Adds a pair of keys to the home. The vote record stays, because it covers all of them.
fn generate_next_keys(home: &Home) -> Result<()> {
    let loaded_home = home.load(&[])?;
    let NodeRole::Validator { id, .. } = loaded_home.role else {
        bail!("{} is the home of an observer, expected a validator", home.path().display());
    };
    let network = &loaded_home.config.network;
    let peer_address =
        network.public_address.as_ref().or(network.validator_addresses.get(id.as_index()));
    let peer_address = peer_address.context("network.public_address must be set")?;
    let api_url = format!(
        "http://{}:{}",
        split_address(peer_address)?.0,
        loaded_home.config.api.listen_address.port()
    );
    let keys = ValidatorSeeds { network: KeySeed::generate(), consensus: KeySeed::generate() };
    let descriptor = Descriptor::new(&keys.consensus, &keys.network, peer_address.clone(), api_url);

    // A node must never find half of a pair.
    let partial_directory = tempfile::tempdir_in(home.keys_directory())?;
    keys.create_files(partial_directory.path())?;
    write_json(&partial_directory.path().join(DESCRIPTOR_FILE_NAME), &descriptor)?;
    write_json(&partial_directory.path().join(VALIDATOR_ID_FILE_NAME), &id)?;
    let directory = home.get_next_rotation_directory()?;
    std::fs::rename(partial_directory.keep(), &directory)?;
    std::fs::File::open(home.keys_directory())?.sync_all()?;
    print_line!("Keys:       {} (secret; back them up)", directory.display());
    print_line!("Descriptor: {} (public)", directory.join(DESCRIPTOR_FILE_NAME).display());
    print_line!(
        "Restart validator {id} now, so that it holds both keys before the change is active"
    );
    Ok(())
}

/// Returns the later incarnation of the bundle's `spec` and of a trust file that was restored into `home`.
fn merge_trust_file(home: &Home, spec: ChainSpec) -> Result<ChainSpec> {
    let restored = build_spec(spec.genesis().clone(), &home.genesis_path())?;
    if restored.restarts().is_later_than(spec.restarts()) {
        return Ok(restored);
    }
    // A home with blocks needs `recovery join`, which keeps them for the reconciliation.
    let store = open_read_only_store(&home.data_directory(), &spec);
    let has_blocks = store.is_ok_and(|store| store.blocks().get_last_key().is_some());
    if has_blocks || !spec.restarts().is_later_than(restored.restarts()) {
        load_epochs(&home.genesis_path(), &spec)?;
    }
    Ok(spec)
}

fn join_network(options: &JoinOptions, is_rejoining: bool) -> Result<()> {
    let home = options.get_home();
    let spec = merge_trust_file(&home, options.read_spec()?)?;
    home.read_validator_keys()?;
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let mut config = NodeConfig::default();
    let (role, _, shards) = home.resolve_role(&config, &spec)?;
    let NodeRole::Validator { id, .. } = role else {
        unreachable!("the default configuration has no [observer] table");
    };

    let validators = spec.get_latest_validators();
    let has_own_key = |set: &ValidatorSet| {
        let member = set.members().get(id.as_index());
        member.is_some_and(|member| member.network_key == validators.get_validator(id).network_key)
    };
    let first_set = spec.list_validator_sets().into_iter().find(|set| has_own_key(set));
    let first_height = first_set.expect("the latest set has the key").first_height();
    let has_genesis_keys = first_height == Height(0);
    let has_new_keys = !is_rejoining && has_unused_keys(&home)?;
    let store = options.install_chain(&spec, &shards, has_new_keys && has_genesis_keys)?;
    let lacks_record = store.votes().load()?.is_none();
    adopt_restarts(&spec, &store)?;
    if has_new_keys && has_genesis_keys && spec.restarts().is_empty() {
        write_empty_vote_record(&store)?;
    } else if has_new_keys && lacks_record {
        // The validator's previous keys can have signed only below that height.
        reset_vote_record(&store, first_height.max(spec.get_restart_height().next()))?;
    }
    // The node cannot start before it has a configuration, so the marker never outlives a vote.
    remove_synced(&get_marker_path(&home))?;

    print_chain_summary(&spec);
    let shard_numbers: Vec<u16> = shards.iter().map(|shard| shard.0).collect();
    let (stake, total_stake) = (validators.get_validator(id).stake, validators.total_stake());
    print_line!("Validator:  id {id}, stake {stake} of {total_stake}, shards {shard_numbers:?}");
    if store.votes().load()?.is_none() {
        print_line!(
            "Votes:      no record; the node votes after it catches up with a running quorum"
        );
    }
    let (genesis_entry, descriptor_path) =
        (spec.genesis().validators.get(id.as_index()), home.path().join(DESCRIPTOR_FILE_NAME));
    if !has_genesis_keys && descriptor_path.exists() {
        // The bundle lacks this machine's address, so the validator announces it.
        let address = Descriptor::read(&descriptor_path)?.peer_address;
        config.network.listen_address.set_port(split_address(&address)?.1);
        config.network.public_address = Some(address);
    } else if genesis_entry.is_some() {
        config.network.listen_address.set_port(options.read_peer_port(id)?);
    }
    options.write_config(config)
}
