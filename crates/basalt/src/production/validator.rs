//! `basalt validator`.
//!
//! An empty vote record asserts that a key has never voted. Writing one for a key that has voted
//! lets the validator sign twice at one height. `init` alone knows that a key is new, but the record
//! is bound to a chain id that does not exist yet. It therefore leaves a marker in `data/`, which
//! `join` converts into the record once. The marker names the network key, so keys that are restored
//! into a home have none.

use std::{path::PathBuf, time::SystemTime};

use anyhow::{Context, Result, bail, ensure};
use basalt_config::{
    DEFAULT_API_PORT, Home, LoadedHome, NodeConfig, NodeRole, ProcessLock, VALIDATOR_ID_FILE_NAME,
    ValidatorSeeds,
};
use basalt_files::{
    KeySeed, WithPath, create_directory, remove_synced, write_atomically, write_json,
};
use basalt_protocol::{adopt_restarts, load_head, load_vote_height, reset_vote_record};
use basalt_store::{Store, VoteReset};
use basalt_types::{Height, ValidatorId, ValidatorSet};
use clap::Subcommand;

use super::{
    descriptor::{Descriptor, parse_api_url, split_address},
    join::JoinOptions,
};
use crate::{
    home_setup::{open_store, write_empty_vote_record},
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
    /// Last resort after over a third of stake lost its vote records: declare that this validator
    /// has not voted above its last stored block. If it has since reported finalized blocks that it cannot
    /// fetch, a further run gives those up. Finalized transfers can be lost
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
            Self::RotateKeys { home } => generate_next_keys(&Home::new(home)),
            Self::UnsafeResetVotes { home, .. } => reset_votes(&Home::new(home)),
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

fn join_network(options: &JoinOptions, is_rejoining: bool) -> Result<()> {
    let (home, spec) = (options.get_home(), options.read_spec()?);
    basalt_files::load_epochs(&home.genesis_path(), &spec)?;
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

/// Writes a record without votes for the height after the stored head. An empty record would not
/// suffice: the validator's acknowledgements on the chain would reveal it as a rollback.
fn reset_votes(home: &Home) -> Result<()> {
    let loaded_home = home.load_for_recovery()?;
    let NodeRole::Validator { id, .. } = loaded_home.role else {
        bail!("{} is the home of an observer, which never votes", home.path().display());
    };
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let store = open_store(home, &loaded_home.spec, &[])?;
    let head_height = store.blocks().get_last_key().unwrap_or_default();
    let is_intact = load_vote_height(&store)? >= Some(head_height);
    let mut branch = store.read_branch_record()?;
    // Only this command sets that height, so the node has fetched blocks since an earlier run.
    if !is_intact && branch.abandoned_height > Height(0) {
        check_stored_chunks(&loaded_home, &store, id)?;
    }
    let has_discarded = discard_later_epochs(&loaded_home, &store, head_height)?;
    // The run that resets the votes gives up no block, so that the node first reports what peers hold.
    let abandons_blocks = is_intact && branch.missing_height > head_height;
    ensure!(
        !is_intact || has_discarded || abandons_blocks,
        "validator {id} has an intact vote record for its head height {head_height}, which was left unchanged"
    );
    let abandoned_height = if abandons_blocks { branch.missing_height } else { head_height };
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    branch.abandoned_height = abandoned_height;
    branch.reset = Some(VoteReset { height: head_height, unix_ms, next_hash: None });
    store.write_branch_record(&branch)?;
    if abandons_blocks {
        print_line!(
            "Validator {id} gives up blocks {} to {abandoned_height}, which a peer has proved final, and all later blocks of that peer. Their transfers will be lost",
            head_height.next()
        );
    }
    if !is_intact {
        reset_vote_record(&store, head_height.next())?;
        print_line!(
            "Validator {id} will vote as if it had signed nothing after block {head_height}"
        );
    }
    Ok(())
}

/// Fails if a shard of the replica `id` ends before the stored blocks. If the chain continued without
/// those chunks, that shard would never run again.
fn check_stored_chunks(loaded: &LoadedHome, store: &Store, id: ValidatorId) -> Result<()> {
    let (head, _) = load_head(&loaded.spec, store)?;
    let placement = head.duties().placement();
    let shards = loaded.spec.iter_shards();
    store.open_existing_shards(
        shards.filter(|&shard| placement.get_replicas(shard).contains(&id)),
    )?;
    for stored in store.iter_shards() {
        let snapshot_height = stored.snapshots().list_heights().into_iter().max();
        let (shard, stored_height) =
            (stored.shard(), stored.chunks().get_last_key().max(snapshot_height));
        let expected_height = head.ledger().shards()[shard.as_index()].last_chunk.height;
        if let Some(stored_height) = stored_height.filter(|&height| height < expected_height) {
            bail!(
                "validator {id} has blocks with chunks of shard {shard} through height {expected_height}, but those chunks only through {stored_height}. Start the validators so that it fetches them. If no node has them, restore the whole network again, and delete every data/ that has the later blocks"
            );
        }
    }
    Ok(())
}

/// Deletes the proofs of epochs that start in lost blocks above `head_height`, for which the node
/// would wait without end. Returns whether there were any.
fn discard_later_epochs(loaded: &LoadedHome, store: &Store, head_height: Height) -> Result<bool> {
    let is_kept = |height: Height| height <= head_height;
    let mut proofs = loaded.spec.list_epoch_proofs(0, usize::MAX);
    let saved_count = proofs.len();
    proofs.retain(|proof| is_kept(proof.last_header.header.height));
    if proofs.len() == saved_count && store.epoch_proofs().get_last_key().is_none_or(is_kept) {
        return Ok(false);
    }
    let spec = loaded.spec.clone_without_epochs();
    // The store may have proofs that the file lacks.
    for height in store.epoch_proofs().list_keys(..=head_height) {
        proofs.extend(store.epoch_proofs().get(&height)?);
    }
    proofs.into_iter().try_for_each(|proof| spec.add_epoch(proof).map(drop))?;
    for (&height, &hash) in loaded.spec.get_trusted_hashes().range(..=head_height) {
        ensure!(spec.add_trusted_hash(height, hash), "block {height} has two trusted hashes");
    }
    loaded
        .home
        .resolve_role(&loaded.config, &spec)
        .with_context(|| format!("this home has no validator of block {head_height}"))?;
    write_atomically(
        &basalt_files::get_epochs_path(&loaded.home.genesis_path()),
        basalt_files::format_epochs(&spec).as_bytes(),
    )?;
    // The node stores the proofs of that file again with its next write.
    store.epoch_proofs().clear()?;
    print_line!("Discarded the changes that became active after block {head_height}");
    Ok(true)
}
