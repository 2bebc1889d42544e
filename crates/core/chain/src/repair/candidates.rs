//! The choice of learners.
//!
//! Each shard has a fixed order of all validators, drawn by stake from the chain id. The first
//! eligible one becomes the learner. A faulty validator can forfeit its turn, but neither the time of
//! a repair nor a block's contents can cause a new draw.
//!
//! A candidate is online and follows fewer shards than the cap. Those that have neither forfeited
//! their turn nor departed from the shard are preferred, as are those of a region that has fewer of
//! its replicas than at the genesis. Faulty validators can therefore share the region label of the
//! replicas that they hope to succeed.

use basalt_types::{EpochConfig, ShardId, ValidatorId};

use super::{RepairInput, shard::ShardRepair};
use crate::draw::{Purpose, generate_fractions, scale_fraction};
use crate::step_limits::ONLINE_WINDOW_BLOCKS;

/// The validators that can take a further shard.
pub(super) struct Candidates<'a> {
    input: RepairInput<'a>,
    validators: &'a EpochConfig,
    /// The number of further shards that each validator can take.
    free_counts: Vec<usize>,
}

impl<'a> Candidates<'a> {
    pub fn new(input: RepairInput<'a>, shards: &[ShardRepair]) -> Self {
        let validators = input.upcoming;
        let genesis_counts = input.spec.genesis().validators.iter().map(|one| one.shards.len());
        let max_shard_count = (genesis_counts.max().unwrap_or(0) + 1).min(shards.len() - 1);
        let window_blocks =
            ONLINE_WINDOW_BLOCKS.min(input.spec.parameters().get_repair_after_blocks());
        let is_running = |&height| input.count_blocks_since(height) <= window_blocks;
        let mut free_counts = Vec::from_iter(
            (input.acknowledged_heights.iter())
                .map(|height| if is_running(height) { max_shard_count } else { 0 }),
        );
        for member in shards.iter().flat_map(ShardRepair::iter_members) {
            free_counts[member.as_index()] = free_counts[member.as_index()].saturating_sub(1);
        }
        Self { input, validators, free_counts }
    }

    /// Adds a learner to `entry`, unless no validator is eligible.
    pub fn assign_learner(&mut self, entry: &mut ShardRepair) {
        let mut eligible = Vec::from_iter(self.validators.iter_validators().filter(|&validator| {
            self.validators.get_stake(validator) > 0
                && self.free_counts[validator.as_index()] > 0
                && entry.iter_members().all(|member| member != validator)
        }));
        if eligible.is_empty() {
            return;
        }
        if eligible.iter().all(|validator| entry.forfeited.contains(validator)) {
            entry.forfeited.retain(|validator| eligible.binary_search(validator).is_err());
        }
        eligible.retain(|validator| !entry.forfeited.contains(validator));
        let vacant_regions = self.list_vacant_regions(entry);
        let fills_vacancy = |&id: &ValidatorId| vacant_regions.contains(&self.get_region(id));
        if eligible.iter().any(fills_vacancy) {
            eligible.retain(fills_vacancy);
        }
        let mut order = self.generate_order(entry.shard);
        let learner = order.find(|validator| eligible.binary_search(validator).is_ok());
        let learner = learner.expect("the order has every validator");
        self.free_counts[learner.as_index()] -= 1;
        entry.add_learner(self.input, learner);
    }

    fn get_region(&self, validator: ValidatorId) -> &'a str {
        &self.validators.members[validator.as_index()].region
    }

    /// Returns the regions that have fewer members of the shard than at genesis. Preferring the
    /// rarest region instead would let a validator win every repair with a label of its own.
    fn list_vacant_regions(&self, entry: &ShardRepair) -> Vec<&'a str> {
        let genesis_replicas = self.input.spec.genesis_placement().get_replicas(entry.shard);
        let mut regions = Vec::from_iter(genesis_replicas.iter().map(|&id| self.get_region(id)));
        for member in entry.iter_live_replicas(self.input).chain(entry.iter_active_learners()) {
            if let Some(index) = regions.iter().position(|&one| one == self.get_region(member)) {
                regions.swap_remove(index);
            }
        }
        regions
    }

    /// Draws all validators in proportion to stake, without replacement.
    fn generate_order(&self, shard: ShardId) -> impl Iterator<Item = ValidatorId> + use<'a> {
        let validators = self.validators;
        let get_stake = |validator: ValidatorId| validators.get_stake(validator);
        let mut remaining = Vec::from_iter(validators.iter_validators());
        let mut remaining_stake = validators.sum_total_stake();
        let fractions = generate_fractions(self.input.spec.chain_id(), Purpose::Learners(shard));
        fractions.map_while(move |fraction| {
            let (position, mut stake_sum) = (scale_fraction(fraction, remaining_stake), 0);
            let index = remaining.iter().position(|&validator| {
                stake_sum += get_stake(validator);
                stake_sum > position
            })?;
            remaining_stake -= get_stake(remaining[index]);
            Some(remaining.remove(index))
        })
    }
}
