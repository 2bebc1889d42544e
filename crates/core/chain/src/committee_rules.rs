//! Which committees may certify a chunk, given a validator set and a seed.
//!
//! Version 1 permits the sizes of the genesis. Version 2 permits every prefix that the fault
//! threshold and the seed's bias level allow, and small networks also get committees that cannot be
//! captured. A genesis with a single size keeps one length, which grows with the bias level.
//! Version 4 also permits the full committee, unless the genesis has a single size.

use std::sync::{Arc, OnceLock};

use basalt_types::{
    ChainSpec, CommitteeSize, Feature, MAX_INDEPENDENT_SEATS, Placement, ProtocolVersion, Seed,
    ShardId, ValidatorSet, compute_max_seat_count,
};

use crate::draw::StakeTable;
use crate::{
    Committee, FULL_COMMITTEE_SIZE, FaultThreshold, MAX_SEED_BIAS_LEVEL, QuorumTable, RiskModel,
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
    version_1_table: QuorumTable,
    /// Indexed by bias level, and computed on first use.
    tables: Vec<OnceLock<QuorumTable>>,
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
            version_1_table: QuorumTable::from_sizes(sizes),
            tables: vec![OnceLock::new(); usize::from(MAX_SEED_BIAS_LEVEL) + 1],
            validators,
        }
    }

    /// Returns the sizes that `version` permits at `bias_level`.
    pub fn get_quorum_table(&self, version: ProtocolVersion, bias_level: u16) -> &QuorumTable {
        if !version.has(Feature::SeedBias) {
            return &self.version_1_table;
        }
        let bias_level = bias_level.min(MAX_SEED_BIAS_LEVEL);
        self.tables[usize::from(bias_level)].get_or_init(|| self.derive_table(bias_level))
    }

    /// Draws the committee of `shard` with `seat_count` seats, if both are permitted.
    pub fn find_committee(
        &self,
        version: ProtocolVersion,
        seed: Seed,
        shard: ShardId,
        seat_count: u16,
    ) -> Option<Committee> {
        if shard.0 >= self.shard_count {
            return None;
        }
        if seat_count == FULL_COMMITTEE_SIZE.seat_count {
            let is_permitted = self.permits_full_committee(version);
            return is_permitted.then(|| Committee::from_all_validators(&self.validators));
        }
        let size = self.get_quorum_table(version, seed.bias_level).find_size(seat_count)?;
        Some(Committee::draw(
            &self.validators,
            &self.stakes,
            &self.excluded,
            &seed.hash,
            shard,
            size,
        ))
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

    fn derive_table(&self, bias_level: u16) -> QuorumTable {
        if let Some(mut size) = self.fixed_size {
            // Thousands of seats are safe at every level.
            while size.seat_count < MAX_INDEPENDENT_SEATS / 2
                && !self.model.accepts_sizes(&[size], bias_level)
            {
                size = CommitteeSize { seat_count: size.seat_count + 3, quorum: size.quorum + 2 };
            }
            return QuorumTable::from_sizes(&[size]);
        }
        let mut table = QuorumTable::from_risk_model(self.model, bias_level);
        if self.validators.validator_count() <= MAX_SMALL_NETWORK_VALIDATORS {
            // This quorum includes an honest validator whatever the seed, so it adds no risk.
            let quorum = self.fault_threshold.compute_uncapturable_quorum();
            let max_seat_count =
                compute_max_seat_count(self.validators.members()).min((3 * quorum - 1) / 2);
            table.append_range(quorum.max(MAX_INDEPENDENT_SEATS + 1)..=max_seat_count, quorum);
        }
        table
    }
}
