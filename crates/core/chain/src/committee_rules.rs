//! Which committees may certify a chunk, given a validator set and a seed.
//!
//! Version 1 permits the sizes of the genesis. Version 2 permits every prefix that the fault
//! threshold and the seed's bias level allow, and small networks also get committees that cannot be
//! captured. A genesis with a single size keeps one length, which grows with the bias level.
//! Version 4 also permits the full committee, unless the genesis has a single size. Version 5
//! gives each [sequence](crate::sequence) of seats its own quorums, and adds those that skip a region.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use basalt_types::{
    ChainSpec, CommitteeId, CommitteeSize, Feature, MAX_INDEPENDENT_SEATS, Placement,
    ProtocolVersion, Seed, ShardId, ValidatorId, ValidatorSet, compute_max_seat_count,
};

use crate::committee::excludes_replicas;
use crate::draw::StakeTable;
use crate::sequence::{Sequence, SkippableRegion, build_sequence_model, list_skippable_regions};
use crate::{
    Committee, FULL_COMMITTEE_SIZE, FaultThreshold, MAX_SEED_BIAS_LEVEL, QuorumTable, RiskModel,
    RiskSchedule,
};

/// With more validators, a draw without replacement has more members than independent seats need.
const MAX_SMALL_NETWORK_VALIDATORS: usize = 320;

/// The committee rules of one validator set.
pub struct CommitteeRules {
    validators: Arc<ValidatorSet>,
    stakes: StakeTable,
    /// The replicas that committees leave out. They stay those of the genesis, like the risk model.
    excluded: Arc<Placement>,
    shard_count: u16,
    fault_threshold: FaultThreshold,
    model: RiskModel,
    fixed_size: Option<CommitteeSize>,
    regions: Vec<SkippableRegion>,
    version_1_table: Arc<QuorumTable>,
    /// Computed on first use. A bias level has at most one for each step of excluded stake.
    tables: Mutex<BTreeMap<(u16, RiskSchedule, RiskModel), Arc<QuorumTable>>>,
}

impl std::fmt::Debug for CommitteeRules {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "CommitteeRules({:?})", self.model)
    }
}

impl CommitteeRules {
    /// Applies the fault threshold of the chain to `validators`.
    pub fn new(spec: &ChainSpec, validators: Arc<ValidatorSet>) -> Self {
        let genesis = spec.genesis();
        let (sizes, fault_threshold) =
            (&genesis.committee_sizes, FaultThreshold::from_genesis(genesis));
        Self {
            stakes: StakeTable::new(&validators, validators.iter_validators()),
            excluded: spec.genesis_placement().clone(),
            shard_count: spec.shard_count(),
            fault_threshold,
            model: fault_threshold.build_risk_model(
                genesis,
                validators.members(),
                ProtocolVersion::V2,
            ),
            fixed_size: (sizes.len() == 1).then(|| sizes[0]),
            regions: list_skippable_regions(&validators),
            version_1_table: QuorumTable::from_sizes(sizes).into(),
            tables: Mutex::default(),
            validators,
        }
    }

    /// Returns the sizes that are safe in every shard at `bias_level`. Slice holders use them, and so
    /// do committees before [`Feature::RegionalCommittees`] or with a single size.
    pub fn get_quorum_table(&self, version: ProtocolVersion, bias_level: u16) -> Arc<QuorumTable> {
        if !version.has(Feature::SeedBias) {
            return self.version_1_table.clone();
        }
        self.get_cached_table(self.model, RiskSchedule::Uniform, bias_level)
    }

    fn get_cached_table(
        &self,
        model: RiskModel,
        schedule: RiskSchedule,
        bias_level: u16,
    ) -> Arc<QuorumTable> {
        let bias_level = bias_level.min(MAX_SEED_BIAS_LEVEL);
        let mut tables = self.tables.lock().unwrap_or_else(PoisonError::into_inner);
        let entry = tables.entry((bias_level, schedule, model));
        entry.or_insert_with(|| self.derive_table(model, schedule, bias_level).into()).clone()
    }

    fn has_regional_rules(&self, version: ProtocolVersion) -> bool {
        version.has(Feature::RegionalCommittees) && self.fixed_size.is_none()
    }

    /// Iterates over the indexes of the regions that a committee of `version` may skip.
    pub fn iter_skippable_regions(&self, version: ProtocolVersion) -> impl Iterator<Item = u8> {
        let is_permitted = self.has_regional_rules(version);
        self.regions.iter().filter(move |_| is_permitted).map(|region| region.index)
    }

    /// Returns the name of the region at `region_index`, if committees may skip it.
    pub fn find_region_name(&self, region_index: u8) -> Option<&str> {
        let region = self.regions.iter().find(|region| region.index == region_index)?;
        let member = ValidatorId(region.members.iter().next()? as u16);
        Some(&self.validators.get_validator(member).region)
    }

    fn find_sequence(
        &self,
        version: ProtocolVersion,
        bias_level: u16,
        shard: ShardId,
        skipped_region: Option<u8>,
    ) -> Option<Sequence<'_>> {
        if shard.0 >= self.shard_count {
            return None;
        }
        let (validators, mut replicas) = (&self.validators, self.excluded.get_replicas(shard));
        let replica_stake = validators.sum_stake(replicas.iter().copied());
        if !excludes_replicas(replica_stake, validators.total_stake()) {
            replicas = &[];
        }
        let is_regional = self.has_regional_rules(version);
        let region = match skipped_region {
            Some(index) => Some(self.regions.iter().find(|one| is_regional && one.index == index)?),
            None => None,
        };
        let table = if is_regional {
            let chain = (self.fault_threshold, self.model);
            let model =
                build_sequence_model(chain, validators, replicas, region, self.regions.len());
            let schedule = region.map_or(RiskSchedule::Declining, |_| RiskSchedule::Regional);
            self.get_cached_table(model, schedule, bias_level)
        } else {
            self.get_quorum_table(version, bias_level)
        };
        let skipped_members = region.map(|region| &region.members);
        Some(Sequence { excluded_replicas: replicas, skipped_region, skipped_members, table })
    }

    /// Returns the sizes of the committees of `shard` that skip `skipped_region`, if it has any.
    pub fn find_sequence_table(
        &self,
        version: ProtocolVersion,
        bias_level: u16,
        shard: ShardId,
        skipped_region: Option<u8>,
    ) -> Option<Arc<QuorumTable>> {
        Some(self.find_sequence(version, bias_level, shard, skipped_region)?.table)
    }

    /// Draws the committee `id` of `shard`, if both are permitted.
    pub fn find_committee(
        &self,
        version: ProtocolVersion,
        seed: Seed,
        shard: ShardId,
        id: CommitteeId,
    ) -> Option<Committee> {
        let sequence = self.find_sequence(version, seed.bias_level, shard, id.skipped_region())?;
        if id == FULL_COMMITTEE_SIZE.seat_count.into() {
            let is_permitted = self.permits_full_committee(version);
            return is_permitted.then(|| Committee::from_all_validators(&self.validators));
        }
        let size = sequence.table.find_size(id.seat_count())?;
        Some(Committee::draw(&self.validators, &self.stakes, &sequence, &seed.hash, shard, size))
    }

    /// Returns whether `version` permits the full committee. Its quorum must exceed the faulty stake
    /// even if rounding adds a seat to every validator, so that it adds no risk.
    fn permits_full_committee(&self, version: ProtocolVersion) -> bool {
        let margin_seats =
            FULL_COMMITTEE_SIZE.quorum - self.fault_threshold.compute_uncapturable_quorum();
        version.has(Feature::FullCommittees)
            && self.fixed_size.is_none()
            && self.validators.validator_count() <= margin_seats.into()
    }

    fn derive_table(
        &self,
        model: RiskModel,
        schedule: RiskSchedule,
        bias_level: u16,
    ) -> QuorumTable {
        if let Some(mut size) = self.fixed_size {
            // Thousands of seats are safe at every level.
            while size.seat_count < MAX_INDEPENDENT_SEATS / 2
                && !model.accepts_sizes(&[size], bias_level)
            {
                size = CommitteeSize { seat_count: size.seat_count + 3, quorum: size.quorum + 2 };
            }
            return QuorumTable::from_sizes(&[size]);
        }
        let mut table = QuorumTable::from_risk_model(model, schedule, bias_level);
        if schedule != RiskSchedule::Regional
            && self.validators.validator_count() <= MAX_SMALL_NETWORK_VALIDATORS
        {
            // This quorum includes an honest validator whatever the seed, so it adds no risk.
            let quorum = self.fault_threshold.compute_uncapturable_quorum();
            let max_seat_count =
                compute_max_seat_count(self.validators.members()).min((3 * quorum - 1) / 2);
            table.append_range(quorum.max(MAX_INDEPENDENT_SEATS + 1)..=max_seat_count, quorum);
        }
        table
    }
}
