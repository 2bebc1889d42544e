//! `basalt recovery approve`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basalt_config::Home;
use basalt_files::{
    Approvals, FileErrorKind, ReplacedKeysFile, RestartFile, UndoneChanges, UndoneKeyChange,
    WithPath, lock_parent, read_genesis, read_spec, write_json,
};
use basalt_protocol::identify_restarts;
use basalt_store::Store;
use basalt_types::{
    AccountId, BlsSecretKey, ChainSpec, Height, PublicKey, Restart, RestartList, ValidatorSet,
};
use clap::Args;

use super::replaced_data::read_issued_counts;
use super::replaced_keys::{
    add_old_keys, list_replaced_controllers, parse_new_key, print_restrictions,
};
use super::undone_operations::report_undone_operations;
use super::{UndoLimit, unused_approval};
use crate::home_setup::{get_unix_ms, open_read_only_store};
use crate::output::print_line;

/// A restart that is dated further ahead would outrank the next one.
const MAX_CLOCK_SKEW_MS: u64 = 60_000;

#[derive(Args)]
pub struct ApproveArguments {
    /// The restart file
    #[arg(value_name = "RESTART")]
    path: PathBuf,
    /// The homes of the validators that approve
    #[arg(long = "home", value_name = "HOME", num_args = 1.., required = true)]
    homes: Vec<PathBuf>,
    /// Also add the signatures in these copies of the file
    #[arg(long = "merge", value_name = "COPY", num_args = 1..)]
    copies: Vec<PathBuf>,
    /// Let the keys of ACCOUNT change only to KEY, whatever the undone blocks show. Its key in the backup lifts the restriction
    #[arg(long = "new-key", value_name = "ACCOUNT=KEY", value_parser = parse_new_key)]
    new_keys: Vec<(AccountId, PublicKey)>,
    #[command(flatten)]
    undo: UndoLimit,
}

pub fn approve_restart(arguments: &ApproveArguments) -> Result<()> {
    let ApproveArguments { path, homes, copies, new_keys, undo } = arguments;
    let _lock = lock_parent(path)?;
    let mut file = RestartFile::read(path)?;
    let (restart, digest) = (file.restart, file.restart.compute_approval_digest());
    let lead_ms = restart.created_ms.saturating_sub(get_unix_ms());
    ensure!(
        lead_ms <= MAX_CLOCK_SKEW_MS,
        "the restart is dated {} s after this machine's clock; correct the wrong clock, and propose a \
         new restart if it is the proposer's",
        lead_ms / 1000
    );
    let genesis = read_genesis(&Home::new(&homes[0]).genesis_path())?;
    let ancestors = file.verify_ancestors(&genesis).with_path(path)?;
    let validators = ancestors.get_validator_set(restart.height.next());
    let aggregate_signatures = |approvals: &Approvals| {
        approvals.aggregate_signatures(&validators, digest, validators.quorum_stake())
    };
    let had_quorum = !copies.is_empty() && aggregate_signatures(&file.approvals).is_ok();
    for copy_path in copies {
        let copy = RestartFile::read(copy_path)?;
        ensure!(copy.restart == restart, "{} has another restart", copy_path.display());
        file.merge_copy(copy, had_quorum);
    }
    let height = UndoneKeyChange::OPERATOR_HEIGHT;
    let key_changes = new_keys
        .iter()
        .map(|&(account, new_key)| (account, UndoneKeyChange { height, new_key, old_keys: None }));
    let key_changes = key_changes.collect();
    file.undone.merge_changes(UndoneChanges { key_changes, ..UndoneChanges::default() });
    let (may_have_run, mut approvers) = (aggregate_signatures(&file.approvals).is_ok(), Vec::new());
    for home in homes.iter().map(Home::new) {
        let find_key = || {
            let spec = read_spec(&home.genesis_path())?;
            ensure!(*spec.genesis() == genesis, "it belongs to another chain, {}", spec.chain_id());
            let mut undone =
                check_home(&home, &spec, &file, ancestors.restarts(), undo.undo_above)?;
            if *spec.incarnation_id() != restart.compute_id() {
                undone
                    .replaced_controllers
                    .extend(list_replaced_controllers(&spec, &ancestors, &restart));
            }
            Ok((find_consensus_key(&home, &validators)?, undone))
        };
        let (key, undone) =
            find_key().with_context(|| format!("{} cannot approve", home.path().display()))?;
        file.undone.merge_changes(undone);
        approvers.push((home, key));
    }
    for (home, key) in approvers {
        // Copies of a file with this signature may have been merged into a quorum.
        if !may_have_run && !file.approvals.has_signature(&key.get_public_key()) {
            // The home may be a copy of the keys.
            match unused_approval::write_marker(&home, &restart) {
                Ok(marker_id) => file.add_marker_id(key.get_public_key(), marker_id),
                Err(error) => {
                    eprintln!("warning: {error}; `join` then needs the validator's intact data/")
                }
            }
        }
        file.approvals.add_signature(&key, &digest);
    }
    write_json(path, &file)?;
    super::print_restart(&restart);
    print_restrictions(&restart, &file.undone);
    match aggregate_signatures(&file.approvals) {
        Ok(_) => print_line!("Approved by over two-thirds of stake. The nodes can join"),
        Err(error) => print_line!("Approved. More must follow: {error}"),
    }
    Ok(())
}

fn find_consensus_key(home: &Home, validators: &ValidatorSet) -> Result<BlsSecretKey> {
    ensure!(home.read_config()?.observer.is_none(), "it is an observer, expected a validator");
    let keys =
        home.read_validator_keys()?.into_iter().map(|keys| keys.consensus.to_bls_secret_key());
    let is_member = |key: &BlsSecretKey| {
        let public_key = key.get_public_key();
        validators.members().iter().any(|member| member.consensus_key == public_key)
    };
    keys.into_iter().find(is_member).with_context(|| {
        format!(
            "it has no key of epoch {}; restore its older keys, or use a later backup",
            validators.epoch()
        )
    })
}

/// Returns whether `store` has the block of `restart`, or `None` if it has no readable block at that height.
pub(super) fn compare_block(store: &Store, restart: &Restart) -> Option<bool> {
    let stored = store.blocks().get(&restart.height).ok()??;
    Some(stored.block.header.compute_hash() == restart.block_hash)
}

/// Compares the restart in `file` with what the home knows, and prints which of its blocks would be undone.
/// `kept` has the restarts that precede it. Returns the file's undone changes with those that the home shows.
fn check_home(
    home: &Home,
    spec: &ChainSpec,
    file: &RestartFile,
    kept: &RestartList,
    undo_above: Option<Height>,
) -> Result<UndoneChanges> {
    let (restart, name) = (file.restart, home.path().display());
    let mut undone = file.undone.clone();
    if spec.restarts().last().is_some_and(|last| last.restart == restart) {
        // `join` has saved what the old data showed.
        let mut saved = ReplacedKeysFile::read(&home.genesis_path())?.undone;
        saved.merge_changes(undone);
        return Ok(saved);
    }
    // The approval must also be possible with a lost or unreadable disk.
    let store = open_read_only_store(&home.data_directory(), spec).ok();
    let stored = store.as_ref().and_then(|store| identify_restarts(spec, store).ok());
    // A restored trust file may be older than data/.
    for known in [spec.restarts()].into_iter().chain(&stored) {
        if let Some(last) = known.last().filter(|last| last.restart != restart) {
            ensure!(
                last.restart.created_ms < restart.created_ms,
                "it has joined the later restart {}; propose a new one",
                last.restart.compute_id()
            );
        }
        file.check_replaced_restarts(kept, known, undo_above)?;
    }
    // Clients may have accepted a restart that no validator has joined.
    let mut replaced = unused_approval::list_restarts(home);
    replaced.retain(|one| kept.iter().all(|signed| signed.restart != *one));
    ensure!(
        restart.follows_fork || !replaced.iter().any(|one| one.follows_fork),
        FileErrorKind::ReplacedForkEnd
    );
    let known = stored.as_ref().unwrap_or(spec.restarts());
    let height = known.find_divergence_height(kept).unwrap_or(restart.height).min(restart.height);
    if height < restart.height {
        print_line!("{name} shares only the blocks through {height} with the restart's branch");
    }
    let has_block = store.as_ref().and_then(|store| compare_block(store, &restart));
    let has_other_block = height == restart.height && has_block == Some(false);
    let has_conflict = store.as_ref().map_or(Ok(false), Store::has_conflicting_commits);
    ensure!(
        restart.follows_fork || !(has_other_block || has_conflict?),
        "it has seen a fork, whose losing blocks would still verify; propose a new restart with --after-fork"
    );
    // Without the block, the home cannot tell the branches of a known fork apart.
    let is_doubtful = has_block.is_none() && spec.precedes_fork_end(restart.height);
    for known in [spec.restarts(), known] {
        file.check_kept_block(known, has_other_block || is_doubtful, undo_above)?;
    }
    let Some(store) = store else { return Ok(undone) };
    match read_issued_counts(&store, spec, known) {
        Ok((account_counts, _)) => undone.account_counts = account_counts,
        Err(error) => {
            eprintln!("warning: cannot count the accounts that {name} has seen: {error:#}")
        }
    }
    if restart.follows_fork && has_block != Some(true) {
        print_line!("{name} may have blocks of the losing branch. `join` lists their operations");
    } else if let Some(last_height) = store.blocks().get_last_key().filter(|&last| last > height) {
        print_line!("{name} has blocks through {last_height}, which the backup lacks");
        let key_changes = report_undone_operations(home, spec, &restart, height);
        undone.merge_changes(UndoneChanges { key_changes, ..UndoneChanges::default() });
    }
    if has_block == Some(true) {
        add_old_keys(&home.data_directory(), spec, restart.height, &mut undone.key_changes);
    }
    Ok(undone)
}
