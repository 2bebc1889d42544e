//! The assignment of validators to the duties of one height.
//!
//! The duties of height `h` follow from the state after block `h - 2`, so every node knows them
//! one height in advance. Proposers and committees depend on the seed alone, because nobody can
//! check the absences that a block records. Absences only add collectors, and move the duties around
//! a chunk until the next honest block ends them.

use std::{collections::BTreeSet, sync::Arc};

use basalt_types::{
    Acknowledgements, Bitmap, CommitteeId, Feature, Hash, Height, Placement, ProtocolRules,
    ProtocolVersion, Round, Seed, ShardId, ValidatorId, ValidatorSet,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::draw::{
    Purpose, StakeTable, draw_fraction, generate_fractions, generate_spaced_fractions,
    get_spaced_fraction, scale_fraction,
};
use crate::{Committee, QuorumTable, Topology, turns};

/// Number of regions, largest first, that get a vote collector.
const MAX_COLLECTOR_REGIONS: usize = 4;
const MIN_COLLECTOR_COUNT: usize = 3;
/// From this many present validators on, a region has two collectors, so that one slow machine does
/// not delay all the others.
const MIN_TWO_COLLECTOR_REGION_SIZE: usize = 32;
/// Bounds the search for a validator that differs from earlier draws.
const MAX_REDRAW_COUNT: usize = 16;
/// Rounds are grouped by this number, and a group avoids repeating a proposer.
const DISTINCT_PROPOSER_ROUNDS: u32 = 8;
/// A region with fewer validators leaves relaying to the whole network.
const MIN_REGIONAL_RELAY_COUNT: usize = 4;

/// The inputs from which the duties of one height are drawn.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DrawInput {
    pub seed: Hash,
    /// Encoded at the end of the chain state, from version 2 on.
    #[borsh(skip)]
    pub seed_bias_level: u16,
    pub absent: Bitmap,
    /// Encoded like `seed_bias_level`, from version 3 on. `None` is the genesis placement.
    #[borsh(skip)]
    pub placement: Option<Arc<Placement>>,
    /// The replicas that have stopped acknowledging. Encoded likewise, from version 6 on.
    #[borsh(skip)]
    pub silent_replicas: BTreeSet<(ShardId, ValidatorId)>,
}

impl DrawInput {
    pub fn get_seed(&self) -> Seed {
        Seed { hash: self.seed, bias_level: self.seed_bias_level }
    }

    /// See [`Duties::sum_running_stake`].
    fn sum_running_stake(
        &self,
        validators: &ValidatorSet,
        version: ProtocolVersion,
        signers: &Bitmap,
    ) -> u64 {
        let is_running = |id: &ValidatorId| {
            !version.has(Feature::RunningQuorums)
                || signers.contains(id.as_index())
                || !self.absent.contains(id.as_index())
        };
        validators.sum_stake(validators.iter_validators().filter(is_running))
    }

    /// See [`Duties::has_timely_quorum`].
    pub fn has_timely_quorum(
        &self,
        validators: &ValidatorSet,
        version: ProtocolVersion,
        record: &Acknowledgements,
    ) -> bool {
        let signers = &record.aggregate.signers;
        let signed_stake = validators
            .sum_stake(validators.iter_validators().filter(|id| signers.contains(id.as_index())));
        let running_stake = self.sum_running_stake(validators, version, signers);
        signed_stake >= validators.quorum_stake()
            && 3 * u128::from(record.sum_timely_stake(validators)) > 2 * u128::from(running_stake)
    }
}

/// Who does what at one height.
#[derive(Debug)]
pub struct Duties {
    topology: Arc<Topology>,
    height: Height,
    rules: ProtocolRules,
    input: DrawInput,
    present: StakeTable,
    present_by_region: Vec<StakeTable>,
    chunk_producers: Vec<ValidatorId>,
    backup_producers: Vec<ValidatorId>,
    regional_aggregators: Vec<ValidatorId>,
    /// The start of the spaced fractions that select relays.
    relay_fraction: u64,
}

impl Duties {
    pub(crate) fn new(
        topology: Arc<Topology>,
        height: Height,
        rules: ProtocolRules,
        input: DrawInput,
    ) -> Self {
        let spec = topology.spec.clone();
        let filter_present = |table: &StakeTable| {
            let validators = table.validators().iter().copied();
            StakeTable::new(
                &topology.validators,
                validators.filter(|id| !input.absent.contains(id.as_index())),
            )
        };
        let mut duties = Self {
            present: filter_present(&topology.all_validators),
            present_by_region: topology.regions.iter().map(filter_present).collect(),
            chunk_producers: Vec::new(),
            backup_producers: Vec::new(),
            regional_aggregators: Vec::new(),
            relay_fraction: draw_fraction(&input.seed, Purpose::Relays),
            topology,
            height,
            rules,
            input,
        };
        [duties.chunk_producers, duties.backup_producers] = [height, height.next()].map(|turn| {
            spec.iter_shards().map(|shard| duties.predict_chunk_producer(shard, turn)).collect()
        });
        let mut proposers =
            (0..DISTINCT_PROPOSER_ROUNDS).map(|round| duties.get_proposer(Round(round)));
        // An absent validator whose region runs is more often slow than stopped, and then proposes.
        let may_propose = |&id: &ValidatorId| {
            let index = duties.topology.get_region_index(id);
            duties.is_present(id)
                || rules.has(Feature::SpeedReports)
                    && duties.present_by_region[index].total_stake()
                        > duties.topology.get_region_stake(index) / 2
        };
        let region = proposers.find(may_propose).map_or(&duties.present, |id| {
            &duties.present_by_region[duties.topology.get_region_index(id)]
        });
        let fractions = generate_spaced_fractions(&duties.input.seed, Purpose::Aggregators);
        duties.regional_aggregators = fractions
            .take(spec.shard_count().into())
            .map(|fraction| region.select_validator(fraction))
            .collect();
        duties
    }

    /// The height that the duties belong to.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The rules of this height's chunks and committees.
    pub fn rules(&self) -> ProtocolRules {
        self.rules
    }

    /// Returns the version of a new block at this height. It is never above what the genesis, a
    /// change or a restart has activated, whatever else this release implements.
    pub fn get_block_version(&self) -> ProtocolVersion {
        let activated = ProtocolVersion::try_from(self.validators().config().min_version).ok();
        let restarted = self.starts_incarnation().then_some(Feature::Restarts.get_first_version());
        self.rules.version.max(activated.max(restarted).unwrap_or(ProtocolVersion::FIRST_ROLLING))
    }

    /// Returns whether a new block at this height switches the version or follows a restart, and so has
    /// no chunks.
    pub fn is_switch_height(&self) -> bool {
        self.get_block_version() > self.rules.version || self.starts_incarnation()
    }

    fn starts_incarnation(&self) -> bool {
        self.topology.spec.starts_incarnation(self.height())
    }

    /// The validators of this height.
    pub fn validators(&self) -> &Arc<ValidatorSet> {
        &self.topology.validators
    }

    /// The regions of those validators.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// The replicas and learners of this height.
    pub fn placement(&self) -> &Arc<Placement> {
        self.input.placement.as_ref().unwrap_or(self.topology.spec.genesis_placement())
    }

    /// Returns whether `validator` has recently acknowledged blocks on time.
    pub fn is_present(&self, validator: ValidatorId) -> bool {
        !self.input.absent.contains(validator.as_index())
            && self.validators().config().is_member(validator)
    }

    /// Returns the stake of the validators that are present or among the `signers` of this height's
    /// acknowledgements. Before [`Feature::RunningQuorums`] it is all stake.
    pub fn sum_running_stake(&self, signers: &Bitmap) -> u64 {
        self.input.sum_running_stake(self.validators(), self.rules.version, signers)
    }

    /// Returns whether this height's `record` has a quorum of signers, and over two-thirds of the
    /// running stake is timely. Any other record shows only that its proposer missed messages.
    pub fn has_timely_quorum(&self, record: &Acknowledgements) -> bool {
        self.input.has_timely_quorum(self.validators(), self.rules.version, record)
    }

    /// Returns the only validator that may contribute to the seed at this height.
    pub fn get_base_proposer(&self) -> ValidatorId {
        let fraction = draw_fraction(&self.input.seed, Purpose::BaseProposer);
        self.topology.all_validators.select_validator(fraction)
    }

    /// Returns the block proposer of `round`.
    pub fn get_proposer(&self, round: Round) -> ValidatorId {
        let mut failed = Vec::new();
        for earlier in round.0 - round.0 % DISTINCT_PROPOSER_ROUNDS..round.0 {
            failed.push(self.draw_proposer(Round(earlier), &failed));
        }
        self.draw_proposer(round, &failed)
    }

    /// Draws the proposer of `round`, avoiding the `failed` proposers of earlier rounds. Regions
    /// play no part, because validators could choose labels that favor them.
    fn draw_proposer(&self, round: Round, failed: &[ValidatorId]) -> ValidatorId {
        if round == Round(0) {
            return self.get_base_proposer();
        }
        let draws = || self.draw_validators(Purpose::Proposer(round));
        let untried = draws().find(|id| !failed.contains(id));
        untried.or_else(|| draws().next()).expect("MAX_REDRAW_COUNT is positive")
    }

    /// Returns the validators that aggregate the votes of `round`: the proposer, one validator in
    /// each other large region, and an additional one for each of those that is absent or alone in a
    /// region of many validators. Voters act on the first certificate that reaches them.
    pub fn get_collectors(&self, round: Round) -> Vec<ValidatorId> {
        let proposer = self.get_proposer(round);
        let mut collectors = vec![proposer];
        let fraction = draw_fraction(&self.input.seed, Purpose::Collectors(round));
        for (index, region) in self.topology.regions.iter().enumerate().take(MAX_COLLECTOR_REGIONS)
        {
            if index != self.topology.get_region_index(proposer) && region.total_stake() > 0 {
                collectors.push(region.select_validator(fraction));
            }
        }
        for validator in self.draw_validators(Purpose::Collectors(round)) {
            if collectors.len() < MIN_COLLECTOR_COUNT && !collectors.contains(&validator) {
                collectors.push(validator);
            }
        }
        for index in 0..collectors.len() {
            let get_region_index = |id: &ValidatorId| self.topology.get_region_index(*id);
            let region_index = get_region_index(&collectors[index]);
            let region = &self.present_by_region[region_index];
            let peer_count =
                collectors.iter().filter(|id| get_region_index(id) == region_index).count();
            let backup_fraction = if !self.is_present(collectors[index]) {
                fraction
            } else if peer_count == 1 && region.validators().len() >= MIN_TWO_COLLECTOR_REGION_SIZE
            {
                fraction.wrapping_add(u64::MAX / 2)
            } else {
                continue;
            };
            let backup =
                (region.total_stake() > 0).then(|| region.select_validator(backup_fraction));
            collectors.extend(backup.filter(|backup| !collectors.contains(backup)));
        }
        collectors
    }

    /// Returns the replica that builds the chunk of `shard`.
    pub fn get_chunk_producer(&self, shard: ShardId) -> ValidatorId {
        self.chunk_producers[shard.as_index()]
    }

    /// Returns the chunk producer of `shard` at `height`, provided participation does not change.
    ///
    /// Before [`Feature::TurnCycles`] the turn rotates over regions first, and then over their replicas.
    pub fn predict_chunk_producer(&self, shard: ShardId, height: Height) -> ValidatorId {
        let has_cycles = self.rules.has(Feature::TurnCycles);
        let is_running = |id| {
            has_cycles
                && self.validators().config().is_member(id)
                && !self.input.silent_replicas.contains(&(shard, id))
        };
        let replicas = self.placement().get_replicas(shard);
        let mut candidates = turns::list_candidates(replicas, |id| self.is_present(id), is_running);
        let get_region = |validator: &ValidatorId| self.topology.get_region_index(*validator);
        candidates.sort_by_key(get_region);
        let turn = height.saturating_add(shard.0.into()).0 as usize;
        if has_cycles {
            return candidates[turns::interleave_halves(turn % candidates.len(), candidates.len())];
        }
        let regions: Vec<_> =
            candidates.chunk_by(|left, right| get_region(left) == get_region(right)).collect();
        let region = regions[turn % regions.len()];
        let rank = turn / regions.len() % region.len();
        if regions.len() > 1 || !self.rules.has(Feature::InterleavedTurns) {
            return region[rank];
        }
        region[turns::interleave_halves(rank, region.len())]
    }

    /// Returns the validators that turn the endorsements of `shard` into a certificate: one in the
    /// region of the likely proposer, and the chunk producer as a backup. They may coincide.
    pub fn get_aggregators(&self, shard: ShardId) -> [ValidatorId; 2] {
        [self.regional_aggregators[shard.as_index()], self.get_chunk_producer(shard)]
    }

    /// Returns the replica that builds the chunk of `shard` if its producer has stopped: the next
    /// one in turn, which already gets the shard's transactions and receipts.
    pub fn find_backup_producer(&self, shard: ShardId) -> Option<ValidatorId> {
        Some(self.backup_producers[shard.as_index()])
            .filter(|&id| id != self.get_chunk_producer(shard))
    }

    /// Returns the backup producer of `shard` if `is_backup`, and otherwise its producer.
    pub fn select_producer(&self, shard: ShardId, is_backup: bool) -> ValidatorId {
        (if is_backup { &self.backup_producers } else { &self.chunk_producers })[shard.as_index()]
    }

    /// Returns whether `validator` is the producer of `shard` or its backup.
    pub fn may_produce(&self, validator: ValidatorId, shard: ShardId) -> bool {
        [false, true]
            .into_iter()
            .any(|is_backup| self.select_producer(shard, is_backup) == validator)
    }

    /// Like [`Self::get_aggregators`], but a backup producer aggregates its chunk alone.
    pub fn list_aggregators(&self, shard: ShardId, is_backup: bool) -> [ValidatorId; 2] {
        if is_backup { [self.select_producer(shard, true); 2] } else { self.get_aggregators(shard) }
    }

    /// Returns the validator that copies one witness part of `shard` to the members in a region.
    pub fn get_relay(&self, shard: ShardId, region_index: usize, part_index: u16) -> ValidatorId {
        let (region, present) =
            (&self.topology.regions[region_index], &self.present_by_region[region_index]);
        let table =
            if region.validators().len() < MIN_REGIONAL_RELAY_COUNT || region.total_stake() == 0 {
                &self.present
            } else if present.total_stake() < region.total_stake().div_ceil(2) {
                // The first validators to return after an outage could not serve the whole region.
                region
            } else {
                present
            };
        // The table is cut into one slice per shard. For each part index the shards take different
        // slices. Successive indexes are evenly spaced over the slices and within a slice.
        let slice_count = self.chunk_producers.len() as u64;
        let fraction = get_spaced_fraction(self.relay_fraction, part_index.into());
        let slice = (u64::from(shard.0) + scale_fraction(fraction, slice_count)) % slice_count;
        table.select_validator(u64::MAX / slice_count * slice + fraction / slice_count)
    }

    /// Returns the seed of this height.
    pub fn get_seed(&self) -> Seed {
        self.input.get_seed()
    }

    /// Returns the sizes of the committees of `shard` that skip no region. `shard` must exist.
    pub fn get_quorum_table(&self, shard: ShardId) -> Arc<QuorumTable> {
        self.find_sequence_table(shard, None).expect("the shard exists")
    }

    fn find_sequence_table(&self, shard: ShardId, region: Option<u8>) -> Option<Arc<QuorumTable>> {
        let rules = &self.topology.committee_rules;
        rules.find_sequence_table(self.rules.version, self.input.seed_bias_level, shard, region)
    }

    /// Draws the committee `id` of `shard`, if this height permits both.
    pub fn find_committee(&self, shard: ShardId, id: impl Into<CommitteeId>) -> Option<Committee> {
        let rules = &self.topology.committee_rules;
        rules.find_committee(self.rules.version, self.get_seed(), shard, id.into())
    }

    /// Returns the committee of all validators, if this height permits it for `shard`.
    pub fn find_full_committee(&self, shard: ShardId) -> Option<Committee> {
        self.find_committee(shard, crate::FULL_COMMITTEE_SIZE.seat_count)
    }

    /// Draws the shortest committee with at least `min_seat_count` seats, or else the longest. It
    /// skips no region. `shard` must exist.
    pub fn draw_committee(&self, shard: ShardId, min_seat_count: u16) -> Committee {
        let size = self.get_quorum_table(shard).round_up_size(min_seat_count);
        self.find_committee(shard, size.seat_count).expect("the shard exists")
    }

    /// Draws the longest committee of each sequence of `shard`: independent seats, those without
    /// replacement, and then the ones that skip a region. Every drawn committee is a prefix of one.
    pub fn iter_longest_committees(&self, shard: ShardId) -> impl Iterator<Item = Committee> + '_ {
        let regions = self.topology.committee_rules.iter_skippable_regions(self.rules.version);
        let ids = [None].into_iter().chain(regions.map(Some)).flat_map(move |region| {
            let table = self.find_sequence_table(shard, region);
            let sizes = table.iter().flat_map(|table| table.iter_longest_sizes());
            Vec::from_iter(sizes.filter_map(|size| CommitteeId::new(size.seat_count, region)))
        });
        ids.filter_map(move |id| self.find_committee(shard, id))
    }

    /// Returns the present validator at `fraction / 2^64` of the present stake.
    pub fn select_present(&self, fraction: u64) -> ValidatorId {
        self.present.select_validator(fraction)
    }

    fn draw_validators(&self, purpose: Purpose) -> impl Iterator<Item = ValidatorId> + '_ {
        let fractions = generate_fractions(&self.input.seed, purpose).take(MAX_REDRAW_COUNT);
        fractions.map(|fraction| self.topology.all_validators.select_validator(fraction))
    }
}
