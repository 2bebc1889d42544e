//! Releases a retired validator once the remaining ones have its history.
//!
//! After the [chain's condition](basalt_chain::ChainHead::list_dependent_shards), each node asks the
//! validators for [reports](HistoryReport). A retired validator is released once its history is
//! confirmed by every online replica of each shard that it has stored, and its blocks by over
//! two-thirds of stake. One honest replica then suffices, and a liar only delays the release. A release
//! is stored, so it outlasts a restart and any later loss of history. A node that cannot reach every
//! replica follows the releases of validators with over a third of stake.
//!
//! A report covers only its sender's retention window. While the retired validator's own window has a
//! height from before its removal, one of the confirming validators must therefore [keep](keeps_copy)
//! as much. A retired validator that does not state its retention may keep everything.
//!
//! A retired validator that never answers may be gone, or may be offline with the only copy. It is not
//! released, but *restricted*: it is sent nothing but requests, and only a node that lacks some history
//! admits it. So is one on which the chain had ceased to depend before the node first stored its releases,
//! because release 0.3.0 refuses it from then on. A restriction ends once the validator supplies history.
//! One that has sent nothing since its removal is *gone*: its operators have removed it in that state, so reads stop waiting for it.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_chain::{Access, ChainHead, Dependencies, Retirements};
use basalt_history::keeps_copy;
use basalt_store::{Store, StoreError};
use basalt_types::{Height, PeerId, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::context::{Context, job::JobResult};
use crate::{Event, Lane, Message, Request};

const UPDATE_INTERVAL_MS: u32 = 1000;
/// Validators that have not confirmed are asked at one of this many updates.
const UPDATES_PER_REQUEST: u32 = 4;
/// The others are asked at one of this many requests, because they may have lost data or released since.
const REQUESTS_PER_REFRESH: u32 = 8;
/// Number of updates that wait for a retired validator's handover before it can be restricted.
const MIN_UPDATES_BEFORE_RESTRICTION: u32 = 300;

/// What a node has of the blocks or of one shard, within its retention window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryReport {
    /// The node lacks nothing through this height.
    pub complete_height: Height,
    /// The retired validators that have nothing of what it lacks.
    pub exhausted_sources: BTreeSet<ValidatorId>,
    /// Whether no peer has supplied anything of what it lacks for many requests.
    pub is_stalled: bool,
    /// The retired validators that have supplied some of it since it last stalled or lacked nothing.
    pub suppliers: BTreeSet<ValidatorId>,
}

/// A validator's answer to a [`Request::HistoryReports`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryReports {
    /// By the shard, or `None` for the blocks.
    pub reports: BTreeMap<Option<ShardId>, HistoryReport>,
    /// The retired validators that it has released.
    pub released: BTreeSet<ValidatorId>,
}

/// What the remaining validators must confirm.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Demand {
    /// Their retention windows are complete, and include that of the retired validator.
    Everything,
    /// Their retention windows are complete.
    Windows,
    /// Their retention windows are complete, or their backfills have stalled.
    Progress,
}

#[derive(Default)]
pub(crate) struct Handover {
    answers: BTreeMap<ValidatorId, HistoryReports>,
    /// The latest [`Message::RetentionBlocks`] of each validator before any removal.
    retention_blocks: BTreeMap<ValidatorId, u64>,
    /// The retired validators that have sent any message since their removal, with the retention
    /// that they have stated since. Release 0.5.0 states none.
    retired_senders: BTreeMap<ValidatorId, Option<u64>>,
    next_update_at: Duration,
    /// Number of consecutive updates that have waited for reports.
    update_count: u32,
    /// Number of those updates for each retired validator.
    wait_counts: BTreeMap<ValidatorId, u32>,
    restricted: BTreeSet<ValidatorId>,
}

impl Handover {
    /// Starts with the stored releases and restrictions of validators on which the chain does not depend.
    pub fn new(context: &mut Context, store: &Store) -> Result<Self, StoreError> {
        let (head, file) = (context.chain.head.clone(), store.released_validators());
        let entries = head.list_dependent_shards().into_iter();
        let mut independent =
            BTreeSet::from_iter(entries.filter_map(|(id, shards)| shards.is_empty().then_some(id)));
        let [released, restricted] = match file.read_value()? {
            Some(sets) => sets.map(|set| &set & &independent),
            None => {
                independent.retain(|&id| Some(id) != context.chain.find_own_id());
                let sets = [BTreeSet::new(), independent];
                file.write_value(&sets).map(|()| sets)?
            }
        };
        let handover = Self { restricted, ..Self::default() };
        let mut entries = BTreeMap::from_iter(released.iter().map(|&id| (id, Default::default())));
        for &id in handover.restricted.difference(&released) {
            let unconfirmed_history =
                handover.list_unconfirmed_history(&head, id, Demand::Everything);
            let access = Access::Refused;
            entries.insert(id, Dependencies { unconfirmed_history, access, ..Default::default() });
        }
        context.set_retirements(Retirements(entries));
        Ok(handover)
    }

    pub fn handle_reports(
        &mut self,
        head: &ChainHead,
        from: ValidatorId,
        mut answer: HistoryReports,
    ) {
        if self.update_count == 0 {
            return;
        }
        // These filters bound the memory that a faulty validator can occupy.
        let is_retired = |id: &ValidatorId| head.validators().config().retired.contains(id);
        answer.released.retain(is_retired);
        answer.reports.retain(|shard, report| {
            report.exhausted_sources.retain(is_retired);
            report.suppliers.retain(is_retired);
            shard.is_none_or(|shard| shard.0 < head.spec().shard_count())
        });
        self.answers.insert(from, answer);
    }

    /// Must precede the handling of each message of `from`.
    pub fn observe_sender(&mut self, head: &ChainHead, from: ValidatorId) {
        if head.validators().config().retired.contains(&from) {
            self.retired_senders.entry(from).or_default();
        }
    }

    pub fn handle_retention(&mut self, from: ValidatorId, block_count: u64) {
        if let Some(retention_blocks) = self.retired_senders.get_mut(&from) {
            *retention_blocks = Some(block_count);
        } else if self
            .retention_blocks
            .insert(from, block_count)
            .is_some_and(|old| old != block_count)
        {
            // An earlier report describes another window.
            self.answers.remove(&from);
        }
    }

    /// Returns whether one of `confirming` keeps every height that `retired` does.
    fn is_retained_by(
        &self,
        head: &ChainHead,
        retired: ValidatorId,
        confirming: &[ValidatorId],
    ) -> bool {
        let mut block_counts = confirming.iter().filter_map(|id| self.retention_blocks.get(id));
        let copy_blocks = self.retired_senders.get(&retired).copied().flatten().unwrap_or(u64::MAX);
        head.height().saturating_sub(copy_blocks) > head.find_retirement_height(retired)
            || block_counts.any(|&block_count| keeps_copy(block_count, copy_blocks))
    }

    /// `lacks_history` is whether this node's backfill has anything to request.
    pub fn poll(&mut self, context: &mut Context, is_caught_up: bool, lacks_history: bool) {
        let head = context.chain.head.clone();
        if head.validators().config().retired.len() == context.retirements.iter_released().count()
            || context.timers.poll_deadline(self.next_update_at).is_pending()
        {
            return;
        }
        self.next_update_at = context.timers.compute_deadline(UPDATE_INTERVAL_MS);
        let was_restricted = self.restricted.clone();
        let list_dependencies = |(validator, unrenewed_shards): (ValidatorId, Vec<ShardId>)| {
            let mut dependencies = Dependencies { unrenewed_shards, ..Dependencies::default() };
            if dependencies.is_empty() && !context.retirements.is_released(validator) {
                dependencies.unconfirmed_history =
                    self.list_unconfirmed_history(&head, validator, Demand::Everything);
                let wait_count = self.wait_counts.entry(validator).or_default();
                *wait_count = wait_count.saturating_add(1);
                if Some(validator) != context.chain.find_own_id()
                    && self.update_restriction(&head, validator)
                {
                    // Requests for heights below the others' windows need its connection.
                    let is_source = lacks_history
                        || dependencies.unconfirmed_history
                            != self.list_unconfirmed_history(&head, validator, Demand::Windows);
                    dependencies.access =
                        if is_source { Access::SupplyOnly } else { Access::Refused };
                    dependencies.is_gone = !self.retired_senders.contains_key(&validator)
                        && self.wait_counts[&validator] >= MIN_UPDATES_BEFORE_RESTRICTION;
                }
            }
            (validator, dependencies)
        };
        let entries = head.list_dependent_shards().into_iter().map(list_dependencies);
        let retirements = Retirements(entries.collect());
        let histories = retirements.0.values().flat_map(|one| one.unconfirmed_history.values());
        let is_waiting = histories.clone().next().is_some();
        if !is_waiting || !is_caught_up {
            (self.answers, self.update_count, self.wait_counts) = Default::default();
        } else {
            if self.update_count.is_multiple_of(UPDATES_PER_REQUEST) {
                let turn = self.update_count / UPDATES_PER_REQUEST % REQUESTS_PER_REFRESH;
                let validators = head.validators().iter_validators();
                let refreshed =
                    validators.filter(|id| u32::from(id.0) % REQUESTS_PER_REFRESH == turn);
                let mut recipients =
                    BTreeSet::from_iter(histories.flatten().copied().chain(refreshed));
                let entries = retirements.0.iter();
                let awaited = entries.filter(|(_, one)| !one.unconfirmed_history.is_empty());
                recipients.extend(awaited.map(|(&id, _)| id));
                context.send(recipients, Message::Request(Request::HistoryReports));
            }
            self.update_count += 1;
        }
        if !retirements.iter_released().eq(context.retirements.iter_released())
            || self.restricted != was_restricted
        {
            let sets = [retirements.iter_released().collect(), self.restricted.clone()];
            context.outbox.spawn_job(
                Lane::Maintenance,
                "write_released_validators",
                move |store| {
                    store
                        .released_validators()
                        .write_value(&sets)
                        .map(|()| JobResult::ReleaseWritten)
                },
            );
        }
        context.set_retirements(retirements);
    }

    /// Restricts `retired` once its handover has long waited only for stalled backfills, and until
    /// it supplies one. Returns whether it is restricted.
    fn update_restriction(&mut self, head: &ChainHead, retired: ValidatorId) -> bool {
        let mut reports = self.answers.values().flat_map(|answer| answer.reports.values());
        if reports.any(|report| report.suppliers.contains(&retired)) {
            self.restricted.remove(&retired);
        } else if self.wait_counts[&retired] >= MIN_UPDATES_BEFORE_RESTRICTION
            && self.list_unconfirmed_history(head, retired, Demand::Progress).is_empty()
        {
            self.restricted.insert(retired);
        }
        self.restricted.contains(&retired)
    }

    /// See [`Dependencies::unconfirmed_history`].
    fn list_unconfirmed_history(
        &self,
        head: &ChainHead,
        retired: ValidatorId,
        demand: Demand,
    ) -> BTreeMap<Option<ShardId>, Vec<ValidatorId>> {
        let (validators, state) = (head.validators(), head.state());
        let sum_stake = |ids: &[ValidatorId]| -> u128 {
            ids.iter().map(|&id| u128::from(validators.get_validator(id).stake)).sum()
        };
        let total_stake = u128::from(validators.total_stake());
        let has_released = |id: &ValidatorId| {
            self.answers.get(id).is_some_and(|answer| answer.released.contains(&retired))
        };
        if 3 * sum_stake(&Vec::from_iter(validators.iter_validators().filter(has_released)))
            > total_stake
        {
            return BTreeMap::new();
        }
        let retirement_height = head.find_retirement_height(retired);
        let has_confirmed = |id: ValidatorId, shard: Option<ShardId>| {
            let summary = shard.map(|shard| head.ledger().shards()[shard.as_index()]);
            let last_height = summary.map_or(retirement_height, |one| one.last_chunk.height);
            let report = self.answers.get(&id).and_then(|answer| answer.reports.get(&shard));
            has_released(&id)
                || report.is_some_and(|report| {
                    report.complete_height >= retirement_height.min(last_height)
                        || report.exhausted_sources.contains(&retired)
                        || (demand == Demand::Progress && report.is_stalled)
                })
        };
        // Without one that keeps enough, the confirming validators are listed, and so asked again.
        let is_retained = |confirming: &[ValidatorId]| {
            demand != Demand::Everything || self.is_retained_by(head, retired, confirming)
        };
        let mut unconfirmed = BTreeMap::new();
        let (confirming, others): (Vec<_>, Vec<_>) =
            validators.iter_validators().partition(|&id| has_confirmed(id, None));
        if 3 * sum_stake(&confirming) <= 2 * total_stake {
            unconfirmed
                .insert(None, others.into_iter().filter(|&id| state.is_online(id)).collect());
        } else if !is_retained(&confirming) {
            unconfirmed.insert(None, confirming);
        }
        for shard in head.spec().iter_shards() {
            let replicas = head.placement().get_replicas(shard);
            if !replicas.contains(&retired) && !state.get_former_replicas(shard).contains(&retired)
            {
                continue;
            }
            let is_online =
                |&id: &ValidatorId| validators.config().is_member(id) && state.is_online(id);
            let (confirming, others): (Vec<_>, Vec<_>) = replicas
                .iter()
                .copied()
                .filter(is_online)
                .partition(|&id| has_confirmed(id, Some(shard)));
            if confirming.is_empty() || !others.is_empty() {
                unconfirmed.insert(Some(shard), others);
            } else if !is_retained(&confirming) {
                unconfirmed.insert(Some(shard), confirming);
            }
        }
        unconfirmed
    }
}

impl Context {
    fn set_retirements(&mut self, retirements: Retirements) {
        if *self.retirements != retirements {
            self.retirements = Arc::new(retirements);
            self.outbox.report_event(Event::RetirementsChanged(self.retirements.clone()));
        }
    }

    /// Returns whether `peer` may be sent more than requests.
    pub fn has_full_access(&self, peer: PeerId) -> bool {
        let id = ValidatorId(peer.0);
        self.retirements.0.get(&id).is_none_or(|one| one.access == Access::Full)
    }

    /// Returns the retired validators that may still supply history, without this node.
    pub fn list_unreleased_validators(&self) -> Vec<ValidatorId> {
        let retired = self.chain.head.validators().config().retired.iter().copied();
        let others = retired.filter(|&id| Some(id) != self.chain.find_own_id());
        others.filter(|&id| !self.retirements.is_released(id)).collect()
    }
}
