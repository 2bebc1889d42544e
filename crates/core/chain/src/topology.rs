//! The fixed grouping of validators by region. Committees are safe with any grouping that is fixed
//! before the seeds of its epoch.

use std::sync::{Arc, Mutex, PoisonError};
use std::{cmp::Reverse, collections::BTreeMap};

use basalt_types::{ChainSpec, Height, ValidatorId, ValidatorSet};

use crate::{CommitteeRules, draw::StakeTable};

/// Maximum number of validators to which one relay forwards a proposal.
const MAX_GROUP_SIZE: usize = 32;

/// Committee rules, regions and proposal relay groups of one epoch.
pub struct Topology {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) validators: Arc<ValidatorSet>,
    pub(crate) committee_rules: CommitteeRules,
    pub(crate) all_validators: StakeTable,
    /// In descending order of stake.
    pub(crate) regions: Vec<StakeTable>,
    region_indexes: Vec<usize>,
    groups: Vec<Vec<ValidatorId>>,
    /// The topologies of earlier epochs that have been used, by epoch.
    earlier: Mutex<BTreeMap<u32, Arc<Topology>>>,
}

impl std::fmt::Debug for Topology {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Topology(epoch={})", self.validators.epoch())
    }
}

/// Returns the regions of `validators` in descending order of stake, and equal ones by name.
pub(crate) fn list_regions(validators: &ValidatorSet) -> Vec<StakeTable> {
    let mut members_by_name: BTreeMap<&str, Vec<ValidatorId>> = BTreeMap::new();
    for id in validators.iter_validators() {
        members_by_name.entry(&validators.get_validator(id).region).or_default().push(id);
    }
    let build_table = |members: Vec<_>| StakeTable::new(validators, members.into_iter());
    let mut regions = Vec::from_iter(members_by_name.into_values().map(build_table));
    regions.sort_by_key(|region| Reverse(region.total_stake()));
    regions
}

impl Topology {
    pub(crate) fn new(spec: Arc<ChainSpec>, validators: Arc<ValidatorSet>) -> Self {
        let regions = list_regions(&validators);
        let mut region_indexes = vec![0; validators.validator_count()];
        let mut groups = Vec::new();
        for (region_index, region) in regions.iter().enumerate() {
            let members = region.validators();
            members.iter().for_each(|member| region_indexes[member.as_index()] = region_index);
            let group_size = members.len().div_ceil(members.len().div_ceil(MAX_GROUP_SIZE));
            groups.extend(members.chunks(group_size).map(<[_]>::to_vec));
        }
        let all_validators = StakeTable::new(&validators, validators.iter_validators());
        let committee_rules = CommitteeRules::new(&spec, validators.clone());
        let earlier = Mutex::default();
        Self {
            spec,
            validators,
            committee_rules,
            all_validators,
            regions,
            region_indexes,
            groups,
            earlier,
        }
    }

    /// Returns the topology of `height`, which must not be in a later epoch.
    pub(crate) fn get_topology_at(self: &Arc<Self>, height: Height) -> Arc<Self> {
        if height >= self.validators.first_height() {
            return self.clone();
        }
        let validators = self.spec.get_validator_set(height);
        let mut earlier = self.earlier.lock().unwrap_or_else(PoisonError::into_inner);
        let entry = earlier.entry(validators.epoch());
        entry.or_insert_with(|| Arc::new(Self::new(self.spec.clone(), validators))).clone()
    }

    /// Returns a number that is equal for validators of the same region. It is 0 for a retired
    /// or unknown id.
    pub fn get_region_index(&self, validator: ValidatorId) -> usize {
        self.region_indexes.get(validator.as_index()).copied().unwrap_or(0)
    }

    /// Returns the total stake of a region, which must exist.
    pub fn get_region_stake(&self, region_index: usize) -> u64 {
        self.regions[region_index].total_stake()
    }

    /// The number of regions that have a validator.
    pub fn region_count(&self) -> usize {
        self.regions.len()
    }

    /// A partition of the validators into small groups, each within one region.
    pub fn groups(&self) -> &[Vec<ValidatorId>] {
        &self.groups
    }
}
