//! How a node treats [restarts](basalt_types::Restart): it runs only on data of its own incarnation,
//! and halts once it has proof that a later one has replaced it. It never follows a restart by itself,
//! because retired keys can approve one.

use basalt_store::{Store, StoreError};
use basalt_types::{ChainSpec, Height, PeerId, RestartError, RestartNotice};

use super::{HaltCause, Recovery};
use crate::Lane;
use crate::consensus::write_ahead::{discard_vote_record, load_epochs};
use crate::context::{Context, job::JobResult};

/// Makes `store` a store of the incarnation of `spec`. It fails, and changes nothing, unless `store`
/// already is one, or is of an earlier incarnation and holds only heights that both have in common.
pub fn adopt_restarts(spec: &ChainSpec, store: &Store) -> Result<(), StoreError> {
    let stored = match store.read_restarts() {
        Err(StoreError::CorruptRestarts { .. }) if has_latest_incarnation(spec, store)? => {
            return store.write_restarts(spec.restarts());
        }
        result => result?,
    };
    let Some(restart_height) = spec.restarts().find_divergence_height(&stored) else {
        return Ok(());
    };
    if !spec.restarts().is_later_than(&stored) {
        return Err(StoreError::LaterIncarnation { restart_height });
    }
    store.open_existing_shards(spec.iter_shards())?;
    let stored_height = store.find_highest_height();
    if stored_height > restart_height {
        return Err(StoreError::ReplacedData { stored_height, restart_height });
    }
    check_last_block(spec, store, stored_height)?;
    // These may be about the next heights. The first block restarts the snapshot cycles.
    store.endorsed_chunks().clear()?;
    store.slice_parts().clear()?;
    // This may be an old disk of a validator that has signed in the new incarnation.
    discard_vote_record(store)?;
    store.remove_halt_records()?;
    store.write_restarts(spec.restarts())
}

/// Fails if `height` is that of a restart, and `store` may have another block there. A node leaves only
/// the heads below a restart to the head check.
fn check_last_block(spec: &ChainSpec, store: &Store, height: Height) -> Result<(), StoreError> {
    let restart = spec.find_restart(height.next());
    let Some(restart) = restart.filter(|one| one.height == height && height > Height(0)) else {
        return Ok(());
    };
    let is_kept = match store.blocks().get(&height)? {
        Some(stored) => stored.block.header.compute_hash() == restart.block_hash,
        // The block may be readable later, and the other records may be of the losing branch.
        None => !restart.follows_fork,
    };
    is_kept.then_some(()).ok_or(StoreError::ReplacedBlock { height })
}

/// Returns whether the last stored block is signed in the latest incarnation of `spec`.
fn has_latest_incarnation(spec: &ChainSpec, store: &Store) -> Result<bool, StoreError> {
    load_epochs(spec, store)?;
    let height = store.blocks().get_last_key().filter(|&last| last > spec.get_restart_height());
    let last = height.map(|height| store.blocks().get(&height)).transpose()?.flatten();
    Ok(last.is_some_and(|last| spec.verify_commit(&last.block.header, &last.commit).is_ok()))
}

/// Returns the cause for which an earlier process has halted, if it still holds.
pub(crate) fn load_halt_cause(
    spec: &ChainSpec,
    store: &Store,
) -> Result<Option<HaltCause>, StoreError> {
    let notice = store.restart_notice().read_value()?;
    let height = notice.and_then(|notice| spec.verify_restart_notice(&notice).ok());
    let conflict = store.has_conflicting_commits()?.then_some(HaltCause::StoredConflict);
    Ok(height.map(|height| HaltCause::ChainRestarted { height }).or(conflict))
}

impl Recovery {
    /// Verifies one notice at a time. Its sender repeats one that is dropped.
    pub fn handle_restart_notice(
        &mut self,
        context: &mut Context,
        from: PeerId,
        notice: Box<RestartNotice>,
    ) {
        let spec = context.chain.spec.clone();
        if self.is_halted
            || !notice.proof.restarts.is_later_than(spec.restarts())
            || context.peers.is_banned(&context.timers, from)
            || std::mem::replace(&mut self.is_verifying_notice, true)
        {
            return;
        }
        context.outbox.spawn_job(Lane::Background, "verify_restart_notice", move |store| {
            let result = spec.verify_restart_notice(&notice);
            if result.is_ok() {
                store.restart_notice().write_value(&notice)?;
            }
            Ok(JobResult::RestartNoticeVerified { from, result })
        });
    }

    pub fn finish_notice_verification(
        &mut self,
        context: &mut Context,
        from: PeerId,
        result: Result<Height, RestartError>,
    ) {
        self.is_verifying_notice = false;
        match result {
            Ok(height) => self.halt_node(context, HaltCause::ChainRestarted { height }),
            Err(error) => context.ban_peer(from, error),
        }
    }
}
