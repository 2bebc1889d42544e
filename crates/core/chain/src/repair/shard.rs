//! The members of one shard, and their promotion and departure.

use std::{cmp::Reverse, collections::BTreeSet};

use basalt_types::{
    ChainSpec, Height, MAX_CONFIRMATION_AGE_BLOCKS, ShardId, ShardPlacement, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::RepairInput;

/// Number of concurrent syncs of a stalled shard. A running shard has one.
const STALLED_SYNC_COUNT: usize = 3;
/// A learner that has timed out keeps syncing until this many newer ones exist.
pub const MAX_LEARNERS_PER_SHARD: usize = 2 * STALLED_SYNC_COUNT;
/// A shard may exceed its target by this many replicas, or by its target if that is larger.
const MAX_ADDED_REPLICAS: usize = 12;
/// Number of departed replicas that stay known as sources of history.
const MAX_FORMER_REPLICAS: usize = 24;
const MAX_REQUIRED_COPIES: usize = 3;
/// A replica is silent if this many blocks in a row lack its acknowledgement, even a late one.
const SILENT_AFTER_BLOCKS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Member {
    validator: ValidatorId,
    /// The first height at which it has its role.
    first_height: Height,
    /// Whether this replica has a successor. A return does not undo that, or faulty replicas could
    /// enlarge their shard at no cost.
    is_departing: bool,
}

impl Member {
    fn new(input: RepairInput, validator: ValidatorId) -> Self {
        let first_height = input.ledger.height().saturating_add(2);
        Self { validator, first_height, is_departing: false }
    }

    /// Returns the highest block that it has acknowledged as a replica. The acknowledgement of a
    /// block covers the shards of the next height's placement.
    fn get_confirmed_height(&self, input: RepairInput, shard: ShardId) -> Height {
        let height = input.get_recorded_height(shard, self.validator);
        if height.next() >= self.first_height { height } else { Height(0) }
    }

    /// Returns whether one of the latest `block_count` blocks holds its acknowledgement, or a recent
    /// one its confirmation.
    fn is_current(&self, input: RepairInput, shard: ShardId, block_count: u64) -> bool {
        let height = self.get_confirmed_height(input, shard);
        let is_confirmation = input.find_confirmed_height(shard, self.validator) == Some(height);
        let max_age = if is_confirmation { MAX_CONFIRMATION_AGE_BLOCKS } else { block_count };
        input.count_blocks_since(height) <= max_age
    }

    fn is_overdue(&self, input: RepairInput, shard: ShardId) -> bool {
        let height = input.get_recorded_height(shard, self.validator).next().max(self.first_height);
        input.count_blocks_since(height) >= input.spec.parameters().get_repair_after_blocks()
            || !input.upcoming.is_member(self.validator)
    }
}

/// Returns how many replicas must confirm a chunk: three of twelve or more, otherwise two.
pub(super) fn count_required_copies(target_count: usize) -> usize {
    (target_count / 4).clamp(2, MAX_REQUIRED_COPIES)
}

/// Returns the height through which enough replicas have confirmed the chunks of a shard with
/// `target_count` replicas, given the block that each has acknowledged.
pub(crate) fn compute_durable_height(mut heights: Vec<Height>, target_count: usize) -> Height {
    heights.sort_unstable_by_key(|&height| Reverse(height));
    heights[count_required_copies(target_count) - 1].saturating_sub(1)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardRepair {
    pub(super) shard: ShardId,
    /// Never decreases, because endorsers delete the chunks through it.
    pub durable_height: Height,
    /// Oldest first. There are never fewer than the target.
    replicas: Vec<Member>,
    /// Oldest first.
    learners: Vec<Member>,
    /// Oldest first.
    pub former_replicas: Vec<ValidatorId>,
    /// Validators that have timed out or departed. They are drawn again only if no other is left.
    pub(super) forfeited: BTreeSet<ValidatorId>,
}

impl ShardRepair {
    pub(super) fn from_genesis(spec: &ChainSpec, shard: ShardId) -> Self {
        let create_member =
            |&validator| Member { validator, first_height: Height(0), is_departing: false };
        Self {
            shard,
            durable_height: Height(0),
            replicas: spec
                .genesis_placement()
                .get_replicas(shard)
                .iter()
                .map(create_member)
                .collect(),
            learners: Vec::new(),
            former_replicas: Vec::new(),
            forfeited: BTreeSet::new(),
        }
    }

    pub(super) fn build_placement(&self) -> ShardPlacement {
        let [replicas, learners] = [&self.replicas, &self.learners].map(|members| {
            let mut validators = Vec::from_iter(members.iter().map(|member| member.validator));
            validators.sort_unstable();
            validators
        });
        ShardPlacement { replicas, learners }
    }

    pub(super) fn iter_silent_replicas(
        &self,
        input: RepairInput,
    ) -> impl Iterator<Item = ValidatorId> {
        let is_silent =
            move |replica: &&Member| !replica.is_current(input, self.shard, SILENT_AFTER_BLOCKS);
        self.replicas.iter().filter(is_silent).map(|replica| replica.validator)
    }

    pub(crate) fn is_learner(&self, validator: ValidatorId) -> bool {
        self.learners.iter().any(|learner| learner.validator == validator)
    }

    /// Iterates over the replicas and learners.
    pub(super) fn iter_members(&self) -> impl Iterator<Item = ValidatorId> {
        self.replicas.iter().chain(&self.learners).map(|member| member.validator)
    }

    /// Iterates over the replicas that are neither overdue nor departing.
    pub(super) fn iter_live_replicas(
        &self,
        input: RepairInput,
    ) -> impl Iterator<Item = ValidatorId> {
        let is_live = move |replica: &&Member| {
            !replica.is_departing && !replica.is_overdue(input, self.shard)
        };
        self.replicas.iter().filter(is_live).map(|replica| replica.validator)
    }

    /// Iterates over the learners that have not timed out.
    pub(super) fn iter_active_learners(&self) -> impl Iterator<Item = ValidatorId> {
        let validators = self.learners.iter().map(|learner| learner.validator);
        validators.filter(|validator| !self.forfeited.contains(validator))
    }

    pub fn count_missing_replicas(&self, input: RepairInput) -> usize {
        input.get_target_count(self.shard).saturating_sub(self.iter_live_replicas(input).count())
    }

    /// Applies the acknowledgements of `input` and the readiness of `ready_learners`.
    pub(super) fn update_members(
        &mut self,
        input: RepairInput,
        ready_learners: impl Iterator<Item = ValidatorId>,
        is_withheld: bool,
    ) {
        let heights = self.replicas.iter().map(|one| one.get_confirmed_height(input, self.shard));
        let height = compute_durable_height(heights.collect(), input.get_target_count(self.shard));
        self.durable_height = self.durable_height.max(height);

        let needs_replica = |shard: &Self| is_withheld || shard.count_missing_replicas(input) > 0;
        for validator in ready_learners {
            if needs_replica(self) {
                self.learners.retain(|learner| learner.validator != validator);
                self.replicas.push(Member::new(input, validator));
            }
        }
        for learner in &self.learners {
            if input.has_sync_timed_out(learner.first_height)
                || !input.upcoming.is_member(learner.validator)
            {
                self.forfeited.insert(learner.validator);
            }
        }
        // These learners keep their turn, so a replica cannot skip a candidate by returning.
        if !needs_replica(self) {
            self.learners.clear();
        }
        self.mark_departures(input);
        self.remove_replicas(input);
    }

    /// Marks the overdue replicas beyond the target, removed ones first and then the longest silent.
    fn mark_departures(&mut self, input: RepairInput) {
        let mut staying = Vec::from_iter(self.replicas.iter_mut().filter(|one| !one.is_departing));
        let surplus_count = staying.len().saturating_sub(input.get_target_count(self.shard));
        staying.retain(|replica| replica.is_overdue(input, self.shard));
        staying.sort_by_key(|&&mut Member { validator, .. }| {
            (input.upcoming.is_member(validator), input.get_recorded_height(self.shard, validator))
        });
        staying.into_iter().take(surplus_count).for_each(|replica| replica.is_departing = true);
    }

    fn remove_replicas(&mut self, input: RepairInput) {
        let target_count = input.get_target_count(self.shard);
        let can_depart = self.is_confirmed_by_successor(input);
        let mut removed =
            Vec::from_iter(self.replicas.extract_if(.., |one| can_depart && one.is_departing));
        // Readiness can be false, so a shard that stays stopped replaces its oldest additions.
        while self.replicas.len() > target_count + target_count.max(MAX_ADDED_REPLICAS) {
            removed.push(self.replicas.remove(target_count));
        }
        for Member { validator, .. } in removed {
            self.forfeited.insert(validator);
            self.former_replicas.retain(|&former| former != validator);
            self.former_replicas.push(validator);
        }
        self.former_replicas
            .drain(..self.former_replicas.len().saturating_sub(MAX_FORMER_REPLICAS));
    }

    /// Returns whether the shard has a chunk since the last promotion, and the latest block holds
    /// acknowledgements of the newest replica and of enough others to keep the shard durable.
    fn is_confirmed_by_successor(&self, input: RepairInput) -> bool {
        let target_count = input.get_target_count(self.shard);
        let staying = self.replicas.iter().filter(|replica| !replica.is_departing);
        let has_confirmed = |replica: &&Member| replica.is_current(input, self.shard, 1);
        staying.clone().count() >= target_count
            && staying.clone().next_back().filter(has_confirmed).is_some_and(|newest| {
                input.get_last_chunk_height(self.shard) >= newest.first_height
            })
            && staying.filter(has_confirmed).count()
                >= target_count.min(count_required_copies(target_count) + 1)
    }

    pub(super) fn count_free_learner_slots(&self, input: RepairInput, is_withheld: bool) -> usize {
        // A promoted replica first gets time to restart the shard.
        let has_timed_out = |replica: &Member| input.has_sync_timed_out(replica.first_height);
        let slot_count = if is_withheld && self.replicas.iter().all(has_timed_out) {
            STALLED_SYNC_COUNT
        } else {
            let sync_count =
                if input.ledger.is_stalled(self.shard) { STALLED_SYNC_COUNT } else { 1 };
            sync_count.min(self.count_missing_replicas(input))
        };
        slot_count.saturating_sub(self.iter_active_learners().count())
    }

    pub(super) fn add_learner(&mut self, input: RepairInput, validator: ValidatorId) {
        if self.learners.len() == MAX_LEARNERS_PER_SHARD {
            self.learners.remove(0);
        }
        self.forfeited.remove(&validator);
        self.learners.push(Member::new(input, validator));
    }
}
