//! How a node treats [restarts](basalt_types::Restart): it runs only on data of its own incarnation,
//! and halts once it has proof that a later one has replaced it. It never follows a restart by itself,
//! because retired keys can approve one.

use basalt_store::{Store, StoreError};
use basalt_types::{
    ChainSpec, FinalizedBlock, Height, PeerId, RestartError, RestartList, RestartNotice,
};

use super::{HaltCause, Recovery};
use crate::Lane;
use crate::consensus::write_ahead::{discard_vote_record, load_epochs};
use crate::context::{Context, job::JobResult};

/// Makes `store` a store of the incarnation of `spec`. It fails, and changes nothing, unless `store`
/// already is one, or is of an earlier incarnation and holds only heights that both have in common.
pub fn adopt_restarts(spec: &ChainSpec, store: &Store) -> Result<(), StoreError> {
    let stored = identify_restarts(spec, store)?;
    let Some(restart_height) = spec.restarts().find_divergence_height(&stored) else {
        // An unreadable file may be intact.
        let is_kept =
            store.read_restarts().map_or_else(|error| error.is_read_error(), |list| list == stored);
        return if is_kept { Ok(()) } else { store.write_restarts(&stored) };
    };
    if !spec.restarts().is_later_than(&stored) {
        return Err(StoreError::LaterIncarnation { restart_height });
    }
    store.open_existing_shards(spec.iter_shards())?;
    let stored_height = store.find_highest_height();
    if stored_height > restart_height {
        return Err(StoreError::ReplacedData { stored_height, restart_height });
    }
    // A node leaves only the heads below a restart to the head check.
    if spec.starts_incarnation(stored_height.next())
        && find_shared_height(spec, store, &stored, stored_height).is_none()
    {
        return Err(StoreError::ReplacedBlock { height: stored_height });
    }
    // These may be about the next heights. The first block restarts the snapshot cycles.
    store.endorsed_chunks().clear()?;
    store.slice_parts().clear()?;
    // This may be an old disk of a validator that has signed in the new incarnation.
    discard_vote_record(store)?;
    store.remove_halt_records()?;
    store.write_restarts(spec.restarts())
}

/// Returns the restarts that lead to the incarnation of the data in `store`.
///
/// The file that records them may be lost, damaged or outdated, and the first incarnation has none. Unless it
/// agrees with `spec`, the signatures of the last block therefore decide. Fails if they leave it unknown.
pub fn identify_restarts(spec: &ChainSpec, store: &Store) -> Result<RestartList, StoreError> {
    let recorded = store.read_restarts();
    if recorded.as_ref().is_ok_and(|list| list.find_divergence_height(spec.restarts()).is_none()) {
        return recorded;
    }
    let Some(last) = read_last_block(store)? else { return recorded };
    match (recorded, find_signing_restarts(spec, store, &last)?) {
        (Ok(list), Some(signing)) if signing.is_later_than(&list) => Ok(signing),
        (Ok(list), None) if list.is_empty() => Err(store.build_restarts_error()),
        (Err(StoreError::CorruptRestarts { .. }), Some(signing)) => Ok(signing),
        // An unreadable file may have the restarts that follow the last block.
        (Err(error), Some(signing)) if error.is_read_error() && signing == *spec.restarts() => {
            Ok(signing)
        }
        (recorded, _) => recorded,
    }
}

/// Returns the highest readable block of `store`.
pub fn read_last_block(store: &Store) -> Result<Option<FinalizedBlock>, StoreError> {
    let mut heights = store.blocks().iter_keys_descending(Height(0)..=Height(u64::MAX));
    heights.find_map(|height| store.blocks().get(&height).transpose()).transpose()
}

/// Returns those restarts of `spec` that lead to the incarnation in which `finalized` is signed.
fn find_signing_restarts(
    spec: &ChainSpec,
    store: &Store,
    finalized: &FinalizedBlock,
) -> Result<Option<RestartList>, StoreError> {
    let header = &finalized.block.header;
    let max_count = spec.restarts().partition_point(|signed| signed.restart.height < header.height);
    for count in (0..=max_count).rev() {
        let restarts = spec.restarts()[..count].iter().cloned().collect();
        let Ok(candidate) = spec.with_restarts(restarts) else { continue };
        load_epochs(&candidate, store)?;
        if candidate.verify_commit(header, &finalized.commit).is_ok() {
            return Ok(Some(candidate.restarts().clone()));
        }
    }
    Ok(None)
}

/// Like [`ChainSpec::find_shared_height`], for the blocks of `store`, whose incarnation has `restarts`.
pub fn find_shared_height(
    spec: &ChainSpec,
    store: &Store,
    restarts: &RestartList,
    last_height: Height,
) -> Option<Height> {
    spec.find_shared_height(&restarts.list_ids(), last_height, |height| {
        Some(store.blocks().get(&height).ok()??.block.header.compute_hash())
    })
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
