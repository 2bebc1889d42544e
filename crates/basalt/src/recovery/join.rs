//! `basalt recovery join`.
//!
//! The new `data/` is built beside the old one, so a refusal changes nothing. Once it is complete, the
//! command writes the trust file, from which on the node refuses the old one, and then exchanges the two.
//! A repeat after a crash continues with the complete directory, and the node does not start before that.
//!
//! An empty vote record states that the validator has not signed in the new incarnation. The new directory
//! gets one only on evidence of that: the [unused approval](super::unused_approval) that the restart's file names for
//! the key, or, if it names none, the intact vote record of an earlier incarnation. A trust file without the restart is
//! none, because it may have been restored.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use basalt_audit::{AuditError, RestartBackups};
use basalt_chain::ChainHead;
use basalt_config::{ConfigError, Home, NodeConfig, NodeRole, ProcessLock};
use basalt_files::{
    RestartFile, UndoneChanges, WithPath, create_directory, read_spec, read_trust_confirmation,
    rename_synced, write_trust_confirmation,
};
use basalt_protocol::{ProtocolConfig, identify_restarts, read_vote_height, reset_vote_record};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{BlsPublicKey, ChainSpec, Hash, Height, ShardId, ValidatorId};
use clap::Args;

use super::approve::compare_block;
use super::replaced_keys::{
    add_old_keys, list_replaced_controllers, print_restrictions, save_replaced_keys,
};
use super::undone_operations::{find_fork_height, report_undone_operations};
use super::{ApprovedRestart, unused_approval};
use crate::{home_setup::open_read_only_store, opening_copy::RestartCopies, output::print_line};

/// Number of digits of the incarnation id in the name of a directory.
const ID_DIGIT_COUNT: usize = 12;
/// The state in the name of the old data.
pub(super) const REPLACED_STATE: &str = "before";

/// Returns the extension of a directory in `state` during the join of `incarnation_id`.
pub(super) fn format_directory_suffix(state: &str, incarnation_id: &Hash) -> String {
    format!("{state}-{}", &incarnation_id.to_string()[..ID_DIGIT_COUNT])
}

#[derive(Args)]
pub struct JoinArguments {
    #[command(flatten)]
    restart: ApprovedRestart,
    /// The home of the stopped node
    #[arg(long)]
    home: PathBuf,
    /// A backup with the restart's height. Repeat it for separate backups of shards
    #[arg(long = "dir", value_name = "BACKUP", required = true)]
    directories: Vec<PathBuf>,
}

/// What the node is at the restart's height.
enum Member {
    Validator(ValidatorId),
    Observer(Vec<ShardId>),
    /// An undone change gave this home its place.
    Outsider,
}

impl Member {
    fn from_home(home: &Home, config: &NodeConfig, spec: &ChainSpec) -> Result<Self> {
        // The home may know later epochs of the new incarnation.
        let epoch = spec.get_validator_set(spec.get_restart_height().next()).epoch();
        match home.resolve_role(config, &spec.clone_through_epoch(epoch)) {
            Ok((NodeRole::Validator { id, .. }, ..)) => Ok(Self::Validator(id)),
            Ok((NodeRole::Observer, _, shards)) => Ok(Self::Observer(shards)),
            Err(ConfigError::UnknownValidator { .. }) => Ok(Self::Outsider),
            Err(error) => Err(error.into()),
        }
    }

    fn find_consensus_key(&self, spec: &ChainSpec) -> Option<BlsPublicKey> {
        let Self::Validator(id) = *self else { return None };
        let validators = spec.get_validator_set(spec.get_restart_height().next());
        Some(validators.get_validator(id).consensus_key)
    }

    fn follows_shard(&self, head: &ChainHead, shard: ShardId) -> bool {
        match self {
            Self::Validator(id) => [head.duties(), head.following_duties()]
                .iter()
                .any(|duties| duties.placement().iter_followed_shards(*id).any(|one| one == shard)),
            Self::Observer(shards) => shards.contains(&shard),
            Self::Outsider => false,
        }
    }
}

/// The directories of one join, all on the volume of `data/`.
struct Directories {
    data: PathBuf,
    partial: PathBuf,
    complete: PathBuf,
    replaced: PathBuf,
}

impl Directories {
    fn new(home: &Home, spec: &ChainSpec) -> Self {
        let link = home.data_directory();
        // The target of a link may be missing, after a lost disk or an interrupted join.
        let data = fs::read_link(&link).map_or(link, |target| home.path().join(target));
        let id = spec.incarnation_id();
        let [partial, complete, replaced] = ["partial", "joining", REPLACED_STATE]
            .map(|state| data.with_added_extension(format_directory_suffix(state, id)));
        Self { data, partial, complete, replaced }
    }

    fn check_mount_point(&self) -> Result<()> {
        let data = &self.data;
        let get_device = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev());
        if let Ok(device) = get_device(data) {
            ensure!(
                device == get_device(&data.join("..")).with_path(data)?,
                "{} is a mount point, which cannot be moved aside; mount the volume elsewhere, and \
                 make data/ a symbolic link to a directory on it",
                data.display()
            );
        }
        Ok(())
    }
}

/// Fails if a join has written the trust file, but has not installed its directory. A repeat would
/// install an empty vote record, so the node must not vote before it. Otherwise it deletes the
/// approvals from which a later join could make one.
pub fn check_finished_join(home: &Home, spec: &ChainSpec) -> Result<()> {
    let path = Directories::new(home, spec).complete;
    ensure!(
        !path.exists(),
        "{} is from an interrupted `basalt recovery join`; repeat that command",
        path.display()
    );
    unused_approval::remove_markers(home, spec)
}

fn remove_directory(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_dir_all(path).with_path(path)?;
    }
    Ok(())
}

pub async fn join_restart(arguments: &JoinArguments) -> Result<()> {
    let (home, path) = (Home::new(&arguments.home), &arguments.restart.path);
    let config = home.read_config()?;
    let _lock = ProcessLock::acquire(&home.lock_path()).context("stop the node first")?;
    let (file, known) = (RestartFile::read(path)?, read_spec(&home.genesis_path())?);
    let spec = file.apply_to_spec(&known, arguments.restart.get_overrides());
    let spec = Arc::new(spec.with_path(path)?);
    let (is_known, directories) =
        (known.incarnation_id() == spec.incarnation_id(), Directories::new(&home, &spec));
    directories.check_mount_point()?;

    let old_store = open_read_only_store(&directories.data, &spec).ok();
    let old_restarts = old_store.as_ref().and_then(|store| {
        identify_restarts(&spec, store).or_else(|_| identify_restarts(&known, store)).ok()
    });
    let has_block = old_store.as_ref().and_then(|store| compare_block(store, &file.restart));
    for list in [known.restarts()].into_iter().chain(&old_restarts) {
        file.check_kept_block(list, has_block == Some(false), arguments.restart.undo.undo_above)?;
    }
    let has_old_votes = old_restarts.is_some()
        && old_store.as_ref().is_some_and(|store| matches!(read_vote_height(store), Ok(Some(_))));
    let old_first_height = old_store.as_ref().and_then(|store| store.blocks().get_first_key());
    let old_last_height = old_store.as_ref().and_then(|store| store.blocks().get_last_key());
    let is_archive = old_store.is_some_and(|store| store.is_archive().unwrap_or(true));
    // A node also writes the restarts, into an empty data/ or one that ends below the restart.
    let has_restarts = old_restarts
        .as_ref()
        .is_some_and(|old| old.find_divergence_height(spec.restarts()).is_none());
    let has_joined = has_restarts && old_last_height.unwrap_or_default() >= file.restart.height;
    let shared_height =
        old_restarts.as_ref().and_then(|old| old.find_divergence_height(spec.restarts()));
    ensure!(
        !old_restarts.is_some_and(|old| old.is_later_than(spec.restarts())),
        "{} belongs to a later restart; join that one",
        directories.data.display()
    );
    let mut damage = None;
    if !has_joined && (has_restarts || !directories.complete.exists()) {
        ensure!(
            !(directories.data.exists() && directories.replaced.exists()),
            "{} exists, so data/ cannot be moved there; move one of them away",
            directories.replaced.display()
        );
        let member = Member::from_home(&home, &config, &spec)?;
        let protocol = config.protocol.try_into::<ProtocolConfig>();
        let protocol = protocol.context("the [protocol] table of config.toml is invalid")?;
        let protocol = ProtocolConfig { archive: protocol.archive || is_archive, ..protocol };
        let archived_height = old_first_height.filter(|_| protocol.archive);
        let has_evidence =
            match member.find_consensus_key(&spec).and_then(|key| file.find_marker_id(&key)) {
                Some(id) => unused_approval::find_marker_id(&home, &file.restart) == Some(id),
                None => has_old_votes,
            };
        let copy = DataCopy {
            spec: &spec,
            opening_copies: RestartCopies::new(&home, &spec),
            member: &member,
            protocol,
            archived_height,
            has_never_voted: !is_known && !has_restarts && has_evidence,
        };
        remove_directory(&directories.partial)?;
        match copy.write_directory(&directories.partial, &arguments.directories).await {
            Ok(result) => damage = result,
            Err(error) => return remove_directory(&directories.partial).and(Err(error)),
        }
        remove_directory(&directories.complete)?;
        rename_synced(&directories.partial, &directories.complete)?;
    }

    let mut undone = file.undone.clone();
    if let Some(mut height) = shared_height {
        if spec.precedes_fork_end(height) {
            height = find_fork_height(&directories.data, &directories.complete, &spec, height);
        }
        let key_changes = report_undone_operations(&home, &spec, &file.restart, height);
        undone.merge_changes(UndoneChanges { key_changes, ..UndoneChanges::default() });
    }
    if !is_known {
        undone.replaced_controllers.extend(list_replaced_controllers(&known, &spec, &file.restart));
    }
    let new_data = if has_joined { &directories.data } else { &directories.complete };
    add_old_keys(new_data, &spec, file.restart.height, &mut undone.key_changes);
    print_restrictions(&file.restart, &undone);
    if undone != file.undone && file.restart.count_pause_blocks() > 0 {
        eprintln!(
            "warning: {} lacks some of these restrictions, and one replica without them admits the replaced \
             keys. Run `recovery approve` in this home, and repeat `join` and `accept` everywhere with that file",
            path.display()
        );
    }
    save_replaced_keys(&home.genesis_path(), &file.restart, undone)?;

    // The approvals show which validators were current when the restart was created.
    let confirmed_ms = read_trust_confirmation(&home.genesis_path())?.unwrap_or_default();
    write_trust_confirmation(
        &home.genesis_path(),
        &spec,
        confirmed_ms.max(file.restart.created_ms),
    )?;
    unused_approval::remove_markers(&home, &spec)?;
    if has_joined {
        remove_directory(&directories.complete)?;
    } else {
        if directories.data.exists() {
            rename_synced(&directories.data, &directories.replaced)?;
            print_line!("Moved the old data to {}", directories.replaced.display());
        }
        rename_synced(&directories.complete, &directories.data)?;
    }
    super::print_shared_height(home.path(), &known, &spec);
    let (id, height) = (spec.incarnation_id(), file.restart.height);
    let state = if has_joined { "has already joined" } else { "has joined" };
    print_line!(
        "{} {state} restart {id} at height {height}. Start the node",
        home.path().display()
    );
    damage.map_or(Ok(()), |error| Err(error).context("the node has joined and can run"))
}

struct DataCopy<'a> {
    spec: &'a Arc<ChainSpec>,
    opening_copies: RestartCopies,
    member: &'a Member,
    protocol: ProtocolConfig,
    /// The first height in the old data of an archive, which may be the only copy of it.
    archived_height: Option<Height>,
    /// Whether the node cannot have run in the new incarnation.
    has_never_voted: bool,
}

impl DataCopy<'_> {
    /// Returns the error that names the damaged records of the backups, if the node can run without them.
    async fn write_directory(
        &self,
        directory: &Path,
        backup_directories: &[PathBuf],
    ) -> Result<Option<AuditError>> {
        let Self { spec, member, .. } = *self;
        let height = spec.get_restart_height();
        let is_needed = |head: &ChainHead, shard| member.follows_shard(head, shard);
        // `spec` accepts only the restart's own block at that height.
        let backups =
            RestartBackups::verify(backup_directories, spec, Some(height), is_needed).await;
        let backups =
            backups.with_context(|| format!("cannot restore block {height} of the restart"))?;
        let first_height = backups.get_first_height();
        if let Some(archived_height) = self.archived_height.filter(|&one| one < first_height) {
            bail!(
                "the archive has the heights from {archived_height}, but the backup only those from \
                 {first_height}; start the node, run `basalt snapshot export --node URL --height {height}` \
                 with a client that has not accepted the restart, and join with that backup. To give \
                 those heights up, move data/ aside"
            );
        }
        let shards =
            Vec::from_iter(spec.iter_shards().filter(|&shard| is_needed(backups.head(), shard)));
        let summaries = backups.head().ledger().shards().to_vec();
        create_directory(directory)?;
        let files = Arc::new(DiskFileSystem::new(directory));
        let store =
            Arc::new(Store::open(files, spec.chain_id(), &shards, StoreOptions::default())?);
        store.write_restarts(spec.restarts())?;
        if self.protocol.archive {
            store.mark_archive()?;
        }
        let damage = match backups.restore_store(&store, &self.protocol).await {
            Err(error @ AuditError::IncompleteRestore(_)) => Some(error),
            result => result.map(|()| None)?,
        };
        for stored in store.iter_shards().filter(|_| matches!(member, Member::Validator(_))) {
            let (shard, state) = (stored.shard(), stored.load_state(spec, height)?);
            if let Some(state) = state.filter(|one| one.summary() == summaries[shard.as_index()]) {
                self.opening_copies.write_state(shard, &state.freeze())?;
            }
        }
        match member {
            Member::Validator(_) if self.has_never_voted => {
                reset_vote_record(&store, height.next())?
            }
            Member::Validator(_) => print_line!(
                "These keys may have voted since the restart, or have approved it in another home, so the node \
                 votes only after it catches up with a running quorum. If a third of stake is in this state, propose and approve a new restart"
            ),
            Member::Observer(_) => {}
            Member::Outsider => print_line!(
                "These keys belong to no validator of block {height}. Repeat the undone change, copy its \
                 genesis.epochs.json into this home, and only then start the node"
            ),
        }
        Ok(damage)
    }
}
