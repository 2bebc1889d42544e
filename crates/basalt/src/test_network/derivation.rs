//! Derives the genesis of a test network and the shard states that one machine needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use basalt_files::read_genesis;
use basalt_genesis::{GenesisPlan, TestNetwork};
use basalt_runtime::FrozenState;
use basalt_types::{Genesis, ShardId};
use rayon::prelude::*;

use crate::options::ChainOptions;

/// Bounds the memory of shards that are built only for their root.
const MAX_CONCURRENT_SHARD_COUNT: usize = 2;

/// A test network's genesis, whose state roots are complete after [`Derivation::build_shards`].
pub struct Derivation {
    pub plan: GenesisPlan,
    pub genesis: Genesis,
    has_state_roots: bool,
}

impl Derivation {
    /// Derives everything except the accounts. The genesis at `reference_path`, if any, supplies
    /// the state roots and the defaults of `options`, and must equal the derived one.
    pub fn new(
        network: &TestNetwork,
        options: &ChainOptions,
        reference_path: Option<&Path>,
    ) -> Result<Self> {
        let mut plan = network.derive_plan()?;
        let Some(reference_path) = reference_path else {
            let genesis = options.build_genesis(&mut plan)?;
            return Ok(Self { plan, genesis, has_state_roots: false });
        };
        let reference = read_genesis(reference_path)?;
        (plan.version, plan.parameters) = (reference.version, reference.parameters.clone());
        if let Some((controllers, expected)) =
            plan.controllers.as_mut().zip(reference.controllers.as_ref())
        {
            controllers.recovery_delay_ms = expected.recovery_delay_ms;
        }
        plan.committee.sizes = reference.committee_sizes.clone();
        plan.committee.allows_unsafe_sizes = true;
        let mut genesis = options.build_genesis(&mut plan)?;
        for (shard, reference_shard) in genesis.shards.iter_mut().zip(&reference.shards) {
            shard.state_root = reference_shard.state_root;
        }
        check_equal(&genesis, &reference).with_context(|| reference_path.display().to_string())?;
        Ok(Self { plan, genesis, has_state_roots: true })
    }

    /// Returns the states of `required_shards`. With a reference genesis it builds only these and
    /// checks their roots. Otherwise it builds every shard to set its root.
    pub fn build_shards(
        &mut self,
        required_shards: &BTreeSet<ShardId>,
    ) -> Result<BTreeMap<ShardId, FrozenState>> {
        let shards: Vec<ShardId> = (0..self.genesis.shards.len() as u16)
            .map(ShardId)
            .filter(|shard| !self.has_state_roots || required_shards.contains(shard))
            .collect();
        let build_shard = |&shard: &ShardId| (shard, self.plan.opening_state.build_shard(shard));
        let mut states = BTreeMap::new();
        for batch in shards.chunks(MAX_CONCURRENT_SHARD_COUNT) {
            for (shard, state) in batch.par_iter().map(build_shard).collect::<Vec<_>>() {
                let state_root = state.summary().state_root;
                let entry = &mut self.genesis.shards[shard.as_index()];
                ensure!(
                    !self.has_state_roots || entry.state_root == state_root,
                    "shard {shard} has derived state_root {state_root}, but the genesis has {}",
                    entry.state_root
                );
                entry.state_root = state_root;
                if required_shards.contains(&shard) {
                    states.insert(shard, state.freeze());
                }
            }
        }
        Ok(states)
    }
}

fn check_equal(derived: &Genesis, reference: &Genesis) -> Result<()> {
    let comparisons = [
        ("--seed", derived.name == reference.name),
        ("--validators", derived.validators.len() == reference.validators.len()),
        ("--shards", derived.shards.len() == reference.shards.len()),
        ("--accounts", derived.shards == reference.shards),
        ("--hosts", derived.validators == reference.validators),
        (
            "--payment-id-window-ms",
            derived.parameters.payment_id_window_ms == reference.parameters.payment_id_window_ms,
        ),
        (
            "--repair-after-blocks",
            derived.parameters.repair_after_blocks == reference.parameters.repair_after_blocks,
        ),
        ("--block-interval-ms", derived.parameters == reference.parameters),
        ("--recovery-delay-ms", derived.controllers == reference.controllers),
        ("committee size", derived.committee_sizes == reference.committee_sizes),
        ("version of basalt", derived == reference),
    ];
    if let Some((option, _)) = comparisons.iter().find(|(_, is_equal)| !is_equal) {
        bail!(
            "this network was created with a different {option}; \
             pass the original value, or create a new network in another --dir"
        );
    }
    Ok(())
}
