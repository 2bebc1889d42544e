//! The state that every node derives from the finalized blocks.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use basalt_runtime::{HistoryFrontier, LedgerState};
use basalt_types::{
    BlockBody, BlockHeader, BlockHistory, ChainSpec, EpochProof, Feature, Hash, HashDomain, Height,
    MAX_CONFIRMATION_AGE_BLOCKS, MAX_CONFIRMATIONS_PER_BLOCK, ProtocolVersion, Readiness,
    ShardConfirmation, ShardId, ValidatorId, ValidatorSet,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::open_height::OpenHeight;
use crate::repair::{RepairInput, RepairState, compute_durable_height};
use crate::{
    BlockError, EpochState, SnapshotCycles, duties::DrawInput, participation::Participation,
    seed::derive_seed,
};

/// A shard is suspended once its latest chunk is this far above its durable height.
pub const MAX_UNREPLICATED_BLOCKS: u64 = 64;

/// Everything needed to validate the next block. Its encoding is a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainState {
    pub(crate) ledger: Arc<LedgerState>,
    /// Inputs for the duties of the next two heights.
    pub(crate) draw_inputs: [DrawInput; 2],
    participation: Participation,
    /// Present from the first block of version 3 on.
    pub(crate) repair: Option<RepairState>,
    /// The latest heights, newest first, as long as their chunks are includable. Empty before
    /// version 3.
    pub(crate) open_heights: Vec<OpenHeight>,
    pub(crate) snapshot_cycles: SnapshotCycles,
    epochs: EpochState,
    /// The hashes of the ancestors to which this block or a later one has a skip link.
    ancestor_hashes: BTreeMap<Height, Hash>,
    /// Present from the first block of version 5 on.
    history: Option<HistoryFrontier>,
}

impl BorshSerialize for ChainState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            ledger,
            draw_inputs,
            participation,
            repair,
            open_heights,
            snapshot_cycles,
            epochs,
            ancestor_hashes,
            history,
        } = self;
        (ledger, draw_inputs, participation).serialize(writer)?;
        let bias_levels = draw_inputs.each_ref().map(|input| input.seed_bias_level);
        self.version().write_field(ProtocolVersion::V2, &bias_levels, writer)?;
        let placements = draw_inputs.each_ref().map(|input| &input.placement);
        self.version().write_field(
            ProtocolVersion::V3,
            &(repair, placements, open_heights),
            writer,
        )?;
        self.version().write_field(ProtocolVersion::V3, ancestor_hashes, writer)?;
        self.version().write_field(ProtocolVersion::V3, &(snapshot_cycles, epochs), writer)?;
        self.version().write_field(
            ProtocolVersion::V4,
            &participation.confirmed_heights,
            writer,
        )?;
        self.version().write_field(
            ProtocolVersion::V5,
            &(history, &snapshot_cycles.clocks),
            writer,
        )?;
        let open_inputs = open_heights.iter().map(|open| &open.draw_input);
        draw_inputs.iter().chain(open_inputs).try_for_each(|input| {
            self.version().write_field(ProtocolVersion::V6, &input.silent_replicas, writer)
        })
    }
}

impl BorshDeserialize for ChainState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        // The ledger's encoding starts with the version of the whole state.
        let ledger = Arc::new(LedgerState::deserialize_reader(reader)?);
        let (draw_inputs, participation) = BorshDeserialize::deserialize_reader(reader)?;
        let mut state = Self {
            ledger,
            draw_inputs,
            participation,
            repair: None,
            open_heights: Vec::new(),
            snapshot_cycles: SnapshotCycles::default(),
            epochs: EpochState::default(),
            ancestor_hashes: BTreeMap::new(),
            history: None,
        };
        [state.draw_inputs[0].seed_bias_level, state.draw_inputs[1].seed_bias_level] =
            state.version().read_field::<[u16; 2]>(ProtocolVersion::V2, reader)?;
        (
            state.repair,
            [state.draw_inputs[0].placement, state.draw_inputs[1].placement],
            state.open_heights,
        ) = state.version().read_field::<(_, [_; 2], _)>(ProtocolVersion::V3, reader)?;
        state.ancestor_hashes = state.version().read_field(ProtocolVersion::V3, reader)?;
        (state.snapshot_cycles, state.epochs) =
            state.version().read_field(ProtocolVersion::V3, reader)?;
        state.participation.confirmed_heights =
            state.version().read_field(ProtocolVersion::V4, reader)?;
        (state.history, state.snapshot_cycles.clocks) =
            state.version().read_field(ProtocolVersion::V5, reader)?;
        let version = state.version();
        let open_inputs = state.open_heights.iter_mut().map(|open| &mut open.draw_input);
        for input in state.draw_inputs.iter_mut().chain(open_inputs) {
            input.silent_replicas = version.read_field(ProtocolVersion::V6, reader)?;
        }
        Ok(state)
    }
}

impl ChainState {
    /// Returns the state at height 0.
    pub fn from_genesis(spec: &ChainSpec) -> Self {
        let participation = Participation::new(spec.genesis_validators().validator_count());
        let draw_inputs = [1_u64, 2].map(|height| DrawInput {
            seed: Hash::from_value(HashDomain::Seed, &(spec.chain_id(), height)),
            seed_bias_level: 0,
            absent: participation.build_absent_set(),
            placement: None,
            silent_replicas: Default::default(),
        });
        Self {
            ledger: Arc::new(LedgerState::from_genesis(spec)),
            draw_inputs,
            participation,
            repair: None,
            open_heights: Vec::new(),
            snapshot_cycles: SnapshotCycles::default(),
            epochs: EpochState::default(),
            ancestor_hashes: BTreeMap::new(),
            history: None,
        }
    }

    /// Height of the last applied block.
    pub fn height(&self) -> Height {
        self.ledger.height()
    }

    /// Version of the last applied block, or of the genesis.
    pub fn version(&self) -> ProtocolVersion {
        self.ledger.rules().version
    }

    /// Shard summaries and inboxes.
    pub fn ledger(&self) -> &Arc<LedgerState> {
        &self.ledger
    }

    /// The snapshots from which shards are recoverable without their replicas.
    pub fn snapshot_cycles(&self) -> &SnapshotCycles {
        &self.snapshot_cycles
    }

    /// The validators of the next height, and the pending change.
    pub fn epochs(&self) -> &EpochState {
        &self.epochs
    }

    /// Returns the hash that the block header commits to.
    pub fn compute_hash(&self) -> Hash {
        let state_hash = self.compute_state_hash();
        let change = self.epochs.find_starting_change(self.height());
        change.map_or(state_hash, |change| EpochProof::compute_commitment(&state_hash, change))
    }

    /// Records the parent of the last applied block, and returns that block's `skip_hash`.
    pub(crate) fn record_parent(&mut self, parent_hash: Hash) -> Hash {
        let skip_height = BlockHeader::compute_skip_height(self.height());
        if self.version().has(Feature::SkipLinks) {
            self.ancestor_hashes.insert(self.height().saturating_sub(1), parent_hash);
            // Skip links never cross, so no later block names a height that this one skips.
            self.ancestor_hashes.retain(|&height, _| height <= skip_height);
        }
        self.ancestor_hashes.get(&skip_height).copied().unwrap_or_default()
    }

    /// The history through the last applied block, if that has one.
    pub fn history(&self) -> Option<&HistoryFrontier> {
        self.history.as_ref()
    }

    /// Appends `leaf`, which is that of the last applied block, and returns its `history_root`.
    pub(crate) fn record_history(&mut self, leaf: BlockHistory) -> Hash {
        if !self.version().has(Feature::AccountRecords) {
            return Hash::default();
        }
        let history = self.history.get_or_insert_with(|| HistoryFrontier::new(leaf.height));
        history.push_leaf(leaf.compute_hash());
        history.compute_root()
    }

    pub(crate) fn compute_state_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChainState, self)
    }

    /// Returns the highest block for which the chain holds an acknowledgement by `validator`.
    pub fn get_acknowledged_height(&self, validator: ValidatorId) -> Height {
        self.participation
            .acknowledged_heights
            .get(validator.as_index())
            .copied()
            .unwrap_or_default()
    }

    /// Returns the height through which several replicas have confirmed the chunks of `shard` on
    /// disk: three of twelve or more replicas, otherwise two. It never decreases.
    pub fn get_durable_height(&self, spec: &ChainSpec, shard: ShardId) -> Height {
        if let Some(repair) = &self.repair {
            return repair.get_shard(shard).durable_height;
        }
        let replicas = spec.genesis_placement().get_replicas(shard);
        let heights = replicas.iter().map(|&id| self.get_acknowledged_height(id));
        compute_durable_height(heights.collect(), replicas.len())
    }

    pub(crate) fn build_repair_input<'a>(&'a self, spec: &'a ChainSpec) -> RepairInput<'a> {
        self.participation.build_repair_input(spec, &self.ledger, &self.epochs)
    }

    /// Returns how many fewer replicas than at genesis `shard` has, not counting the overdue ones.
    pub fn count_missing_replicas(&self, spec: &ChainSpec, shard: ShardId) -> usize {
        let input = self.build_repair_input(spec);
        self.repair
            .as_ref()
            .map_or(0, |repair| repair.get_shard(shard).count_missing_replicas(input))
    }

    /// Returns the latest validators to depart from `shard`, which may still have its history.
    pub fn get_former_replicas(&self, shard: ShardId) -> &[ValidatorId] {
        self.repair.as_ref().map_or(&[], |repair| &repair.get_shard(shard).former_replicas)
    }

    /// Checks that the next block may include `readiness`.
    pub fn validate_readiness(
        &self,
        spec: &ChainSpec,
        readiness: &Readiness,
    ) -> Result<(), BlockError> {
        let Readiness { shard, validator, .. } = *readiness;
        let repair = self.repair.as_ref().ok_or(BlockError::Readiness { shard, validator })?;
        repair.validate_readiness(
            spec,
            self.epochs.get_config(spec),
            self.height().next(),
            readiness,
        )
    }

    /// Returns whether `validator` is a replica or a learner of `shard` after the last applied block.
    pub fn is_shard_member(&self, shard: ShardId, validator: ValidatorId) -> bool {
        self.repair.as_ref().is_some_and(|repair| repair.is_member(shard, validator))
    }

    fn is_learner(&self, shard: ShardId, validator: ValidatorId) -> bool {
        self.repair.as_ref().is_some_and(|repair| {
            repair.is_member(shard, validator) && repair.get_shard(shard).is_learner(validator)
        })
    }

    /// Returns the lowest height that the next block accepts in a confirmation by `validator`.
    pub fn get_min_confirmation_height(&self, shard: ShardId, validator: ValidatorId) -> Height {
        let min_height = self.get_confirmed_height(shard, validator).next();
        if self.is_learner(shard, validator) {
            return min_height.max(self.height().saturating_sub(MAX_CONFIRMATION_AGE_BLOCKS));
        }
        min_height
    }

    /// Returns the highest block that `validator` has confirmed for `shard`, or acknowledged unless
    /// it is a learner, whose acknowledgements do not cover the shard.
    pub fn get_confirmed_height(&self, shard: ShardId, validator: ValidatorId) -> Height {
        let is_learner = self.is_learner(shard, validator);
        let confirmed_height = self.participation.confirmed_heights.get(&(shard, validator));
        let acknowledged_height = (!is_learner).then(|| self.get_acknowledged_height(validator));
        confirmed_height.copied().max(acknowledged_height).unwrap_or_default()
    }

    /// Checks that the next block may include `confirmation`.
    pub fn validate_confirmation(
        &self,
        spec: &ChainSpec,
        confirmation: &ShardConfirmation,
    ) -> Result<(), BlockError> {
        let ShardConfirmation { shard, validator, height, signature } = *confirmation;
        let (min_height, max_height) =
            (self.get_min_confirmation_height(shard, validator), self.height());
        if !(min_height..=max_height).contains(&height) {
            return Err(BlockError::ConfirmationHeight { height, min_height, max_height });
        }
        let signers = self.epochs.get_config(spec);
        let domain = spec.get_signing_domain(self.height().next());
        let digest = ShardConfirmation::compute_digest(domain, height, shard);
        let is_valid = self.version().has(Feature::ShardConfirmations)
            && self.is_shard_member(shard, validator)
            && signers.is_member(validator)
            && signers.members[validator.as_index()].network_key.verify(&digest, &signature);
        if is_valid { Ok(()) } else { Err(BlockError::Confirmation { shard, validator }) }
    }

    /// Adds the `confirmations` of the next block to `participation`, and drops the obsolete ones.
    fn record_confirmations(
        &self,
        spec: &ChainSpec,
        participation: &mut Participation,
        confirmations: &[ShardConfirmation],
    ) -> Result<(), BlockError> {
        let get_key = |one: &ShardConfirmation| (one.shard, one.validator);
        if confirmations.len() > MAX_CONFIRMATIONS_PER_BLOCK
            || !confirmations.is_sorted_by(|left, right| get_key(left) < get_key(right))
        {
            return Err(BlockError::ConfirmationList { confirmation_count: confirmations.len() });
        }
        let Participation { acknowledged_heights, confirmed_heights, .. } = participation;
        for confirmation in confirmations {
            self.validate_confirmation(spec, confirmation)?;
            confirmed_heights.insert(get_key(confirmation), confirmation.height);
        }
        confirmed_heights.retain(|&(shard, validator), height| {
            self.is_shard_member(shard, validator)
                && *height > acknowledged_heights[validator.as_index()]
        });
        Ok(())
    }

    /// Checks that enough replicas keep up with `shard` for it to add a chunk.
    pub fn check_replication(&self, spec: &ChainSpec, shard: ShardId) -> Result<(), BlockError> {
        let durable_height = self.get_durable_height(spec, shard);
        let chunk_height = self.ledger.shards()[shard.as_index()].last_chunk.height;
        if chunk_height.count_blocks_since(durable_height) >= MAX_UNREPLICATED_BLOCKS {
            return Err(BlockError::UnderReplicated { shard, durable_height });
        }
        Ok(())
    }

    /// Checks that the version does not decrease, and rises only in a block without chunks.
    fn check_version(&self, body: &BlockBody) -> Result<(), BlockError> {
        let (version, parent_version) = (body.version, self.version());
        if version < parent_version {
            return Err(BlockError::Downgrade { version, parent_version });
        }
        if version > parent_version && !body.chunks.is_empty() {
            return Err(BlockError::ChunksInSwitchBlock {
                version,
                chunk_count: body.chunks.len(),
            });
        }
        Ok(())
    }

    pub(crate) fn apply_body(
        &self,
        spec: &ChainSpec,
        validators: &ValidatorSet,
        proposer: ValidatorId,
        body: &BlockBody,
    ) -> Result<Self, BlockError> {
        self.check_version(body)?;
        let min_version = validators.config().min_version;
        if u16::from(body.version) < min_version {
            return Err(BlockError::OutdatedVersion { version: body.version, min_version });
        }
        let headers: Vec<_> = body.chunks.iter().map(|chunk| &chunk.header).collect();
        let mut ledger = self.ledger.apply_headers(spec, &headers)?;
        if body.version > self.version() {
            ledger.activate_version(body.version);
        }
        let ledger = Arc::new(ledger);
        let mut participation = self.participation.clone();
        if let Some(acknowledgements) = &body.acknowledgements {
            participation.record_acknowledgements(
                self.height(),
                proposer,
                acknowledgements,
                self.draw_inputs[0].has_timely_quorum(validators, self.version(), acknowledgements),
            );
        }
        self.record_confirmations(spec, &mut participation, &body.confirmations)?;
        let included = match &body.change {
            Some(signed) => Some((&signed.change, self.validate_signed_change(spec, signed)?)),
            None => None,
        };
        let revealer = body.seed_reveal.map(|_| proposer);
        let epochs = self.epochs.apply_block(validators, ledger.height(), included, revealer);
        let config = epochs.get_config(spec);
        participation.add_validators(config.members.len());
        let repair_input = participation.build_repair_input(spec, &ledger, &epochs);
        let repair = body
            .version
            .has(Feature::ReplicaRepair)
            .then(|| self.repair.clone().unwrap_or_else(|| RepairState::from_genesis(spec)))
            .map(|repair| {
                repair.apply_block(
                    repair_input,
                    validators.config(),
                    &body.readiness,
                    &body.confirmations,
                )
            })
            .transpose()?;
        let [input, next_input] = &self.draw_inputs;
        let snapshot_cycles = self.snapshot_cycles.apply_body(
            spec.parameters(),
            body,
            input.get_seed(),
            ledger.height(),
            ledger.shards(),
            config.first_height,
        )?;
        let seed = derive_seed(next_input.get_seed(), ledger.height(), body);
        let following_input = DrawInput {
            seed: seed.hash,
            seed_bias_level: seed.bias_level,
            absent: participation.build_absent_set(),
            placement: repair.as_ref().map(|repair| Arc::new(repair.build_placement())),
            silent_replicas: (repair.as_ref().filter(|_| body.version.has(Feature::TurnCycles)))
                .map(|repair| repair.list_silent_replicas(repair_input))
                .unwrap_or_default(),
        };
        Ok(Self {
            ledger,
            draw_inputs: [next_input.clone(), following_input],
            participation,
            repair,
            open_heights: Vec::new(),
            snapshot_cycles,
            epochs,
            ancestor_hashes: self.ancestor_hashes.clone(),
            history: self.history.clone(),
        })
    }
}
