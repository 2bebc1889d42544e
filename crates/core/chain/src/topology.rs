//! The fixed grouping of validators by region. It affects routing, never safety.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use basalt_types::{ChainSpec, Height, ValidatorId};

use crate::{CommitteeRules, draw::StakeTable};

/// Maximum number of validators to which one relay forwards a proposal.
const MAX_GROUP_SIZE: usize = 32;

/// Committee rules, regions and proposal relay groups of the validator set.
#[derive(Debug)]
pub struct Topology {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) committee_rules: CommitteeRules,
    pub(crate) all_validators: StakeTable,
    /// In descending order of stake.
    pub(crate) regions: Vec<StakeTable>,
    region_indexes: Vec<usize>,
    groups: Vec<Vec<ValidatorId>>,
}

impl Topology {
    pub(crate) fn new(spec: Arc<ChainSpec>, height: Height) -> Self {
        let validators = spec.get_validator_set(height);
        let mut members_by_name: BTreeMap<&str, Vec<ValidatorId>> = BTreeMap::new();
        for validator in validators.iter_validators() {
            members_by_name
                .entry(&validators.get_validator(validator).region)
                .or_default()
                .push(validator);
        }
        let mut regions: Vec<_> = members_by_name
            .into_values()
            .map(|members| StakeTable::new(validators, members.into_iter()))
            .collect();
        regions.sort_by_key(|region| Reverse(region.total_stake()));

        let mut region_indexes = vec![0; validators.validator_count()];
        let mut groups = Vec::new();
        for (region_index, region) in regions.iter().enumerate() {
            let members = region.validators();
            members.iter().for_each(|member| region_indexes[member.as_index()] = region_index);
            let group_size = members.len().div_ceil(members.len().div_ceil(MAX_GROUP_SIZE));
            groups.extend(members.chunks(group_size).map(<[_]>::to_vec));
        }
        let all_validators = StakeTable::new(validators, validators.iter_validators());
        let committee_rules = CommitteeRules::new(&spec, validators.clone());
        Self { spec, committee_rules, all_validators, regions, region_indexes, groups }
    }

    /// Returns a number that is equal for validators of the same region.
    pub fn get_region_index(&self, validator: ValidatorId) -> usize {
        self.region_indexes[validator.as_index()]
    }

    /// A partition of the validators into small groups, each within one region.
    pub fn groups(&self) -> &[Vec<ValidatorId>] {
        &self.groups
    }
}
