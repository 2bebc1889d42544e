//! The inputs of a genesis and its assembly.

use basalt_runtime::{CreditLimits, ShardState};
use basalt_types::{
    BlsPublicKey, BlsSignature, Controllers, DEFAULT_CREDIT_LIMIT, Feature, Genesis, GenesisShard,
    GenesisValidator, Hash, MAX_VALIDATOR_COUNT, Parameters, ProtocolVersion, PublicKey, ShardId,
};

use crate::{CommitteePolicy, Host, OpeningState, PlanError, error::check_count, placement};

/// A validator before it is assigned shards. The keys and stake are those of [`GenesisValidator`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ValidatorPlan {
    pub consensus_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
    pub network_key: PublicKey,
    pub stake: u64,
    pub host: Host,
}

/// Every input of a genesis. Equal plans give equal chain ids on every machine.
pub struct GenesisPlan {
    /// The protocol version of the first block. `parameters` must have the fields of that version.
    pub version: ProtocolVersion,
    /// Distinguishes chains that are otherwise equal.
    pub name: String,
    /// Limits and timings.
    pub parameters: Parameters,
    /// The choice of committee sizes.
    pub committee: CommitteePolicy,
    /// Indexed by validator id. The caller verifies the proofs of possession.
    pub validators: Vec<ValidatorPlan>,
    /// Currencies and accounts.
    pub opening_state: OpeningState,
    /// Ignored if `version` has no controllers.
    pub controllers: Option<Controllers>,
}

impl GenesisPlan {
    /// Returns the genesis and the state of every shard, all of which it holds in memory.
    pub fn build(&self) -> Result<(Genesis, Vec<ShardState>), PlanError> {
        let mut genesis = self.build_without_roots()?;
        let mut states = Vec::new();
        for (entry, shard) in genesis.shards.iter_mut().zip(0..) {
            let state = self.opening_state.build_shard(ShardId(shard));
            entry.state_root = state.summary().state_root;
            states.push(state);
        }
        Ok((genesis, states))
    }

    /// Returns a valid genesis whose state roots are zero, without creating any account. The caller
    /// sets each root from [`OpeningState::build_shard`].
    pub fn build_without_roots(&self) -> Result<Genesis, PlanError> {
        check_count(
            "validator count",
            self.validators.len() as u64,
            4,
            MAX_VALIDATOR_COUNT as u64,
        )?;
        let create_shard = |shard| GenesisShard {
            state_root: Hash::default(),
            account_count: self.opening_state.count_shard_accounts(ShardId(shard)),
        };
        let mut genesis = Genesis {
            version: self.version,
            name: self.name.clone(),
            parameters: self.parameters.clone(),
            committee_sizes: Vec::new(),
            currencies: self.opening_state.currencies.clone(),
            first_registrar_account: self.opening_state.get_first_registrar_account(),
            shards: (0..self.opening_state.shard_count).map(create_shard).collect(),
            validators: self.assign_shards(),
            controllers: self
                .controllers
                .clone()
                .filter(|_| self.version.has(Feature::Controllers)),
        };
        self.committee.apply_to(&mut genesis)?;
        genesis.validate()?;
        lower_default_credit_limits(&mut genesis);
        basalt_runtime::validate_witness_limit(&genesis)?;
        Ok(genesis)
    }

    fn assign_shards(&self) -> Vec<GenesisValidator> {
        let candidates: Vec<_> =
            self.validators.iter().map(|plan| (plan.stake, &plan.host)).collect();
        let shards = placement::assign_shards(&candidates, self.opening_state.shard_count);
        let create_validator = |(plan, shards): (&ValidatorPlan, _)| GenesisValidator {
            consensus_key: plan.consensus_key,
            possession_proof: plan.possession_proof,
            network_key: plan.network_key,
            stake: plan.stake,
            region: plan.host.region.clone(),
            shards,
        };
        self.validators.iter().zip(shards).map(create_validator).collect()
    }
}

/// Lowers the credit limits, unless they were chosen, until mandatory credits always fit a witness.
fn lower_default_credit_limits(genesis: &mut Genesis) {
    let Parameters { min_applied_credits, max_batch_credits, .. } = genesis.parameters;
    if (min_applied_credits, max_batch_credits)
        == (DEFAULT_CREDIT_LIMIT.into(), DEFAULT_CREDIT_LIMIT)
        && let Some(limits) = CreditLimits::fit_defaults(genesis)
    {
        genesis.parameters.min_applied_credits = limits.min_applied_credits;
        genesis.parameters.max_batch_credits = limits.max_batch_credits;
    }
}
