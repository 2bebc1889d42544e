//! The replacement of replicas that stay away.
//!
//! A replica is overdue after `repair_after_blocks` without an acknowledgement in the chain. One
//! honest proposer resets that count, so faulty validators cannot evict a connected replica. A shard
//! that lacks replicas gets learners. A learner becomes a replica when a block includes its signed
//! readiness, and an overdue replica departs once the shard runs with its successor.
//!
//! A decision of block `h` takes effect at height `h + 2`, like every other input of the duties.
//! Committees keep leaving out the genesis replicas, so no move changes a draw or the capture bound.
//!
//! An overdue replica departs once the shard has a new chunk, and one block holds the
//! acknowledgements of its successor and of three other replicas (two, of fewer than 12). A false
//! readiness therefore only adds a replica that withholds, as a faulty genesis replica can. A shard
//! without a chunk for a whole sync timeout gains replicas and loses none, unless most shards have
//! stopped. Past its maximum size, each addition replaces the oldest one.
//!
//! From version 4 on, a [`ShardConfirmation`] counts as an acknowledgement or readiness for its shard.

mod candidates;
mod shard;

use std::collections::{BTreeMap, BTreeSet};

use basalt_runtime::LedgerState;
use basalt_types::{
    ChainSpec, ChangeError, EpochConfig, Height, Placement, Readiness, ShardConfirmation, ShardId,
    ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use self::candidates::Candidates;
pub use self::shard::MAX_LEARNERS_PER_SHARD;
pub(crate) use self::shard::compute_durable_height;
use self::shard::{ShardRepair, count_required_copies};
use crate::BlockError;

/// A sync gets at least this many blocks, however low `repair_after_blocks` is.
const MIN_SYNC_TIMEOUT_BLOCKS: u64 = 64;

/// What the repair rules read from the state after a block.
#[derive(Clone, Copy)]
pub(crate) struct RepairInput<'a> {
    pub spec: &'a ChainSpec,
    pub ledger: &'a LedgerState,
    /// The validators after the pending change, so that a removal is repaired before it is active.
    pub upcoming: &'a EpochConfig,
    /// Indexed by validator id.
    pub acknowledged_heights: &'a [Height],
    pub confirmed_heights: &'a BTreeMap<(ShardId, ValidatorId), Height>,
}

impl RepairInput<'_> {
    fn count_blocks_since(self, height: Height) -> u64 {
        self.ledger.height().count_blocks_since(height)
    }

    fn get_acknowledged_height(self, validator: ValidatorId) -> Height {
        self.acknowledged_heights[validator.as_index()]
    }

    fn find_confirmed_height(self, shard: ShardId, validator: ValidatorId) -> Option<Height> {
        self.confirmed_heights.get(&(shard, validator)).copied()
    }

    /// Returns the highest block that `validator` has acknowledged, or confirmed for `shard`.
    fn get_recorded_height(self, shard: ShardId, validator: ValidatorId) -> Height {
        let confirmed_height = self.find_confirmed_height(shard, validator).unwrap_or_default();
        confirmed_height.max(self.get_acknowledged_height(validator))
    }

    fn get_last_chunk_height(self, shard: ShardId) -> Height {
        self.ledger.shards()[shard.as_index()].last_chunk.height
    }

    /// Returns whether a sync that started at `height` has used up its time.
    fn has_sync_timed_out(self, height: Height) -> bool {
        let timeout_blocks = self.spec.parameters().get_repair_after_blocks();
        self.count_blocks_since(height) >= timeout_blocks.max(MIN_SYNC_TIMEOUT_BLOCKS)
    }

    /// Returns the number of replicas that `shard` should have.
    fn get_target_count(self, shard: ShardId) -> usize {
        self.spec.genesis_placement().get_replicas(shard).len()
    }
}

/// The replicas, learners and durable height of every shard. It exists from version 3 on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RepairState(Vec<ShardRepair>);

impl RepairState {
    pub fn from_genesis(spec: &ChainSpec) -> Self {
        Self(spec.iter_shards().map(|shard| ShardRepair::from_genesis(spec, shard)).collect())
    }

    pub fn get_shard(&self, shard: ShardId) -> &ShardRepair {
        &self.0[shard.as_index()]
    }

    pub fn build_placement(&self) -> Placement {
        self.0.iter().map(ShardRepair::build_placement).collect()
    }

    /// Returns the replicas of which the chain has no recent acknowledgement or confirmation.
    pub fn list_silent_replicas(&self, input: RepairInput) -> BTreeSet<(ShardId, ValidatorId)> {
        let lists = self
            .0
            .iter()
            .map(|entry| entry.iter_silent_replicas(input).map(|id| (entry.shard, id)));
        lists.flatten().collect()
    }

    /// Returns whether `validator` is a replica or a learner of `shard`, which need not exist.
    pub fn is_member(&self, shard: ShardId, validator: ValidatorId) -> bool {
        let entry = self.0.get(shard.as_index());
        entry.is_some_and(|entry| entry.iter_members().any(|member| member == validator))
    }

    /// Checks that the block at `height` may include `readiness`.
    pub fn validate_readiness(
        &self,
        spec: &ChainSpec,
        signers: &EpochConfig,
        height: Height,
        readiness: &Readiness,
    ) -> Result<(), BlockError> {
        let Readiness { shard, validator, signature } = *readiness;
        let digest = Readiness::compute_digest(spec.get_signing_domain(height), height, shard);
        let is_valid =
            self.0.get(shard.as_index()).is_some_and(|entry| entry.is_learner(validator))
                && signers.is_member(validator)
                && signers.members[validator.as_index()].network_key.verify(&digest, &signature);
        if is_valid { Ok(()) } else { Err(BlockError::Readiness { shard, validator }) }
    }

    /// Checks that each shard from which `input.upcoming` removes an online member of `current`
    /// keeps enough replicas to confirm its chunks, including the learners that it would get.
    pub fn check_successors(
        &self,
        input: RepairInput,
        current: &EpochConfig,
        is_online: impl Fn(ValidatorId) -> bool,
    ) -> Result<(), ChangeError> {
        let is_staying = |&id: &ValidatorId| input.upcoming.is_member(id) && is_online(id);
        let is_leaving = |id| current.is_member(id) && is_online(id) && !is_staying(&id);
        let count_copies = |entry: &ShardRepair| {
            let members = entry.iter_live_replicas(input).chain(entry.iter_active_learners());
            members.filter(is_staying).count()
        };
        let mut assigned = self.clone();
        assigned.assign_learners(input, &self.list_withheld_shards(input));
        for (before, entry) in self.0.iter().zip(&assigned.0) {
            let shard = entry.shard;
            let required_count = count_required_copies(input.get_target_count(shard));
            if count_copies(entry) >= required_count || !before.iter_members().any(is_leaving) {
                continue;
            }
            // Its further learners follow the readiness of the first ones. Any other shard may be
            // faster, and may also replace replicas that are offline but not yet overdue.
            let (mut entry, mut candidates) = (entry.clone(), Candidates::new(input, &assigned.0));
            let mut fill_shard = |entry: &mut ShardRepair, copy_count: usize| {
                (count_copies(entry)..copy_count).for_each(|_| candidates.assign_learner(entry));
            };
            for other in assigned.0.iter().filter(|other| other.shard != shard) {
                fill_shard(&mut other.clone(), input.get_target_count(other.shard));
            }
            fill_shard(&mut entry, required_count);
            let replica_count = count_copies(&entry);
            if replica_count < required_count {
                return Err(ChangeError::NoSuccessor { shard, replica_count, required_count });
            }
        }
        Ok(())
    }

    /// Returns the state after the block that led to `input` and that includes `readiness` and
    /// the valid `confirmations`.
    pub fn apply_block(
        mut self,
        input: RepairInput,
        signers: &EpochConfig,
        readiness: &[Readiness],
        confirmations: &[ShardConfirmation],
    ) -> Result<Self, BlockError> {
        let mut previous_key = None;
        for statement @ &Readiness { shard, validator, .. } in readiness {
            if previous_key.replace((shard, validator)) >= Some((shard, validator)) {
                return Err(BlockError::ReadinessOrder { shard, validator });
            }
            self.validate_readiness(input.spec, signers, input.ledger.height(), statement)?;
        }
        let withheld_shards = self.list_withheld_shards(input);
        for (entry, &is_withheld) in self.0.iter_mut().zip(&withheld_shards) {
            let statements = (readiness.iter().map(|one| (one.shard, one.validator)))
                .chain(confirmations.iter().map(|one| (one.shard, one.validator)));
            let ready =
                statements.filter(|&(shard, id)| shard == entry.shard && entry.is_learner(id));
            let ready = BTreeSet::from_iter(ready.map(|(_, id)| id));
            entry.update_members(input, ready.into_iter(), is_withheld);
        }
        self.assign_learners(input, &withheld_shards);
        Ok(self)
    }

    /// Returns whether each shard is withheld, which replicas that acknowledge can still do. If most
    /// shards have no chunks, the cause is not their placement.
    fn list_withheld_shards(&self, input: RepairInput) -> Vec<bool> {
        let is_idle = |shard| input.has_sync_timed_out(input.get_last_chunk_height(shard));
        let idle_count = input.spec.iter_shards().filter(|&shard| is_idle(shard)).count();
        let is_withheld = |shard| is_idle(shard) && 2 * idle_count <= self.0.len();
        input.spec.iter_shards().map(is_withheld).collect()
    }

    /// Fills the free learner slots, in the order of the shards.
    fn assign_learners(&mut self, input: RepairInput, withheld_shards: &[bool]) {
        let mut requests = Vec::new();
        for (entry, &is_withheld) in self.0.iter().zip(withheld_shards) {
            let request_count = entry.count_free_learner_slots(input, is_withheld);
            requests.extend(std::iter::repeat_n(entry.shard, request_count));
        }
        if !requests.is_empty() {
            let mut candidates = Candidates::new(input, &self.0);
            for shard in requests {
                candidates.assign_learner(&mut self.0[shard.as_index()]);
            }
        }
    }
}
