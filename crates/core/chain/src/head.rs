//! The latest block of a chain, and the construction and validation of its successor.

use std::{iter, sync::Arc};

use basalt_runtime::{ChunkContext, LedgerState, build_chunks_trie, build_shards_trie};
use basalt_types::bls::AggregateClaim;
use basalt_types::encoding::decode;
use basalt_types::{
    Block, BlockBody, BlockHeader, BlockHistory, CertificateError, ChainSpec, ChangeError,
    EpochProof, Feature, FinalizedBlock, FinalizedHeader, Hash, Height, IncludedChunk,
    MAX_INCLUSION_DELAY_BLOCKS, Placement, ProtocolRules, ProtocolVersion, Seed, ShardId,
    SignedChange, SigningDomain, SigningPayload, ValidatorId, ValidatorSet, VoteCertificate,
};

use crate::duties::DrawInput;
use crate::error::check_hash;
use crate::open_height::OpenHeight;
use crate::{BlockError, ChainState, Duties, Topology};

/// A block's hash, the state after it, and the duties of the two heights that follow.
#[derive(Debug)]
pub struct ChainHead {
    hash: Hash,
    timestamp_ms: u64,
    /// See [`ChunkContext::last_opening_height`]. After a checkpoint it is at least that height.
    last_opening_height: Height,
    state: ChainState,
    duties: [Arc<Duties>; 2],
    /// The duties of each of the state's `open_heights`.
    open_duties: Vec<Arc<Duties>>,
}

/// Returns the topology of `height`, one of the next two after `state`. It reuses `known` if that
/// has the same epoch.
fn build_topology(
    spec: &Arc<ChainSpec>,
    state: &ChainState,
    height: Height,
    known: Option<&Arc<Topology>>,
) -> Arc<Topology> {
    let config = state.epochs().get_config_at(spec, height);
    if let Some(known) = known.filter(|known| known.validators.epoch() == config.epoch) {
        return known.clone();
    }
    let mut validators = spec.get_validator_set(height);
    if validators.config() != config {
        validators = Arc::new(validators.with_config(config.clone()));
    }
    Arc::new(Topology::new(spec.clone(), validators))
}

fn draw_duties(topology: &Arc<Topology>, state: &ChainState, input_index: usize) -> Arc<Duties> {
    let height = state.height().saturating_add(input_index as u64 + 1);
    draw_duties_at(topology, state, height, &state.draw_inputs[input_index])
}

fn draw_duties_at(
    topology: &Arc<Topology>,
    state: &ChainState,
    height: Height,
    input: &DrawInput,
) -> Arc<Duties> {
    let rules = state.ledger().get_protocol_rules(height);
    Arc::new(Duties::new(topology.clone(), height, rules, input.clone()))
}

impl ChainHead {
    /// Returns the head at height 0, whose hash is the chain id.
    pub fn from_genesis(spec: Arc<ChainSpec>) -> Self {
        let (hash, state) = (*spec.chain_id(), ChainState::from_genesis(&spec));
        Self::from_state(spec, hash, 0, state)
    }

    /// Returns the head at `header`, which the caller must know to be finalized.
    pub fn from_checkpoint(
        spec: Arc<ChainSpec>,
        header: &BlockHeader,
        checkpoint: &[u8],
    ) -> Result<Self, BlockError> {
        let state: ChainState = decode(checkpoint)?;
        check_hash("chain_state_hash", state.compute_hash(), header.chain_state_hash)?;
        Ok(Self::from_state(spec, header.compute_hash(), header.timestamp_ms, state))
    }

    fn from_state(spec: Arc<ChainSpec>, hash: Hash, timestamp_ms: u64, state: ChainState) -> Self {
        let topology = build_topology(&spec, &state, state.height().next(), None);
        let following =
            build_topology(&spec, &state, state.height().saturating_add(2), Some(&topology));
        let duties = [draw_duties(&topology, &state, 0), draw_duties(&following, &state, 1)];
        let draw_open_duties = |(age, open): (u64, &OpenHeight)| {
            draw_duties_at(&topology, &state, state.height().saturating_sub(age), &open.draw_input)
        };
        let open_duties = (0..).zip(&state.open_heights).map(draw_open_duties).collect();
        Self { hash, timestamp_ms, last_opening_height: state.height(), state, duties, open_duties }
    }

    /// The chain's description.
    pub fn spec(&self) -> &Arc<ChainSpec> {
        &self.topology().spec
    }

    /// The domain of every signature in the next block.
    pub fn signing_domain(&self) -> &SigningDomain {
        self.spec().get_signing_domain(self.height().next())
    }

    /// The validators of the next height.
    pub fn validators(&self) -> &Arc<ValidatorSet> {
        self.duties().validators()
    }

    /// The replicas and learners of the next height.
    pub fn placement(&self) -> &Arc<Placement> {
        self.duties().placement()
    }

    /// The rules of this block and of the chunks of the next height.
    pub fn rules(&self) -> ProtocolRules {
        self.ledger().rules()
    }

    /// Returns the rules of `height`. Above this block, it assumes no further switch.
    pub fn get_protocol_rules(&self, height: Height) -> ProtocolRules {
        self.ledger().get_protocol_rules(height)
    }

    /// The validators' regions.
    pub fn topology(&self) -> &Topology {
        self.duties().topology()
    }

    /// Height of the block.
    pub fn height(&self) -> Height {
        self.state.height()
    }

    /// Hash of the block.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The state after the block.
    pub fn state(&self) -> &ChainState {
        &self.state
    }

    /// Shard summaries and inboxes after the block.
    pub fn ledger(&self) -> &Arc<LedgerState> {
        self.state.ledger()
    }

    /// Duties of the next height.
    pub fn duties(&self) -> &Arc<Duties> {
        &self.duties[0]
    }

    /// Returns the duties of `execution_height` if the next block may include its chunks.
    pub fn find_duties(&self, execution_height: Height) -> Option<&Arc<Duties>> {
        self.iter_includable_heights()
            .map(|(_, duties)| duties)
            .find(|duties| duties.height() == execution_height)
    }

    /// Returns whether a block after this one may include a chunk of `execution_height`.
    pub fn is_includable_later(&self, execution_height: Height) -> bool {
        execution_height > self.height() || self.find_duties(execution_height).is_some()
    }

    /// Iterates over the parent hash and the duties of each height whose chunks the next block may
    /// include, newest first.
    fn iter_includable_heights(&self) -> impl Iterator<Item = (Hash, &Arc<Duties>)> {
        let parent_hashes = self.state.open_heights.iter().map(|open| open.parent_hash);
        iter::once((self.hash, self.duties())).chain(parent_hashes.zip(&self.open_duties))
    }

    /// Returns the open heights after the next block, which has `timestamp_ms`.
    fn list_next_open_heights(&self, timestamp_ms: u64) -> Vec<OpenHeight> {
        let version = self.rules().version;
        let max_delay_ms = self.spec().parameters().get_max_inclusion_delay_ms(version);
        let newest = OpenHeight {
            parent_hash: self.hash,
            parent_timestamp_ms: self.timestamp_ms,
            draw_input: self.state.draw_inputs[0].clone(),
        };
        iter::once(newest)
            .chain(self.state.open_heights.iter().cloned())
            .take(MAX_INCLUSION_DELAY_BLOCKS.into())
            .take_while(|open| timestamp_ms - open.parent_timestamp_ms <= max_delay_ms)
            .collect()
    }

    /// Duties of the height after the next.
    pub fn following_duties(&self) -> &Arc<Duties> {
        &self.duties[1]
    }

    /// Returns the chunk producer of `shard` at a `height` whose chunks are includable later. The
    /// result is exact through the next two heights and a prediction beyond them.
    pub fn predict_chunk_producer(&self, shard: ShardId, height: Height) -> ValidatorId {
        match self.duties.iter().chain(&self.open_duties).find(|duties| duties.height() == height) {
            Some(duties) => duties.get_chunk_producer(shard),
            None => self.duties[1].predict_chunk_producer(shard, height),
        }
    }

    /// The timestamp of the head's block.
    pub fn timestamp_ms(&self) -> u64 {
        self.timestamp_ms
    }

    /// Returns the scheduled start of the next height, which is its lowest valid timestamp.
    pub fn get_next_timestamp_ms(&self) -> u64 {
        self.timestamp_ms.saturating_add(self.spec().parameters().block_interval_ms.into())
    }

    /// Returns what building or validating a chunk of the next height needs.
    pub fn get_chunk_context(&self) -> ChunkContext {
        ChunkContext {
            parent_timestamp_ms: self.timestamp_ms,
            spec: self.spec().clone(),
            parent_hash: self.hash,
            ledger: self.ledger().clone(),
            last_opening_height: self.last_opening_height,
        }
    }

    /// Builds the next block around `body`, in which it sets the `seed`, the `history_peaks`, and the
    /// form and the `inbox` of each chunk.
    pub fn build_block(
        &self,
        proposer: ValidatorId,
        timestamp_ms: u64,
        mut body: BlockBody,
    ) -> Result<Block, BlockError> {
        body.seed = self.get_recorded_seed(body.version);
        self.ledger().choose_chunk_forms(&mut body);
        let mut state = self.execute_body(proposer, timestamp_ms, &body)?;
        body.history_peaks = self.get_history_peaks().to_vec();
        for chunk in &mut body.chunks {
            chunk.inbox = state.ledger().find_inbox_summary(chunk.header.shard);
        }
        let header = self.build_header(proposer, timestamp_ms, &body, &mut state);
        Ok(Block { header, body })
    }

    /// Returns the head after `block`. Checks every rule except those of
    /// [`Self::verify_signatures`], which a commit certificate implies.
    pub fn apply_block(&self, block: &Block) -> Result<Self, BlockError> {
        let header = &block.header;
        if header.height != self.height().next() {
            return Err(BlockError::Height {
                actual: header.height,
                expected: self.height().next(),
            });
        }
        check_hash("parent_hash", header.parent_hash, self.hash)?;
        let (actual, expected) = (block.body.seed, self.get_recorded_seed(block.body.version));
        if actual != expected {
            return Err(BlockError::Seed { actual, expected });
        }
        let mut state = self.execute_body(header.proposer, header.timestamp_ms, &block.body)?;
        self.check_derived_fields(&block.body, state.ledger())?;
        let expected =
            self.build_header(header.proposer, header.timestamp_ms, &block.body, &mut state);
        if (header.version, header.epoch) != (expected.version, expected.epoch) {
            return Err(BlockError::Unsupported { version: header.version, epoch: header.epoch });
        }
        check_hash("body_hash", header.body_hash, expected.body_hash)?;
        check_hash("shards_root", header.shards_root, expected.shards_root)?;
        check_hash("chain_state_hash", header.chain_state_hash, expected.chain_state_hash)?;
        check_hash("skip_hash", header.skip_hash, expected.skip_hash)?;
        check_hash("history_root", header.history_root, expected.history_root)?;
        // The duties that were drawn in advance assumed no switch.
        let next_duties = if state.version() == self.state.version() {
            self.duties[1].clone()
        } else {
            draw_duties(self.duties[1].topology(), &state, 0)
        };
        let following_height = state.height().saturating_add(2);
        let following =
            build_topology(self.spec(), &state, following_height, Some(next_duties.topology()));
        let open_duties = self.iter_includable_heights().map(|(_, duties)| duties.clone());
        let has_opening = state.ledger().count_accounts() > self.ledger().count_accounts();
        Ok(Self {
            last_opening_height: if has_opening { header.height } else { self.last_opening_height },
            open_duties: open_duties.take(state.open_heights.len()).collect(),

            hash: header.compute_hash(),
            timestamp_ms: header.timestamp_ms,
            duties: [next_duties, draw_duties(&following, &state, 1)],
            state,
        })
    }

    /// Checks that more than two-thirds of the next height's stake signed the vote of `certificate`.
    pub fn verify_certificate(
        &self,
        certificate: &VoteCertificate,
    ) -> Result<(), CertificateError> {
        let digest = SigningPayload::Vote(certificate.vote).compute_digest(self.signing_domain());
        self.validators().verify_quorum(digest, &certificate.aggregate)
    }

    /// Verifies the commit of `finalized`, applies its block, and adds the epoch that it may start
    /// to [`Self::spec`].
    pub fn apply_finalized_block(&self, finalized: &FinalizedBlock) -> Result<Self, BlockError> {
        self.spec().verify_commit(&finalized.block.header, &finalized.commit)?;
        let head = self.apply_block(&finalized.block)?;
        head.record_epoch(finalized)?;
        Ok(head)
    }

    /// If this block, which `finalized` must be, ends an epoch, adds the next to [`Self::spec`].
    pub fn record_epoch(&self, finalized: &FinalizedBlock) -> Result<(), BlockError> {
        if let Some(change) = self.state.epochs().find_starting_change(self.height()) {
            let last_header: FinalizedHeader = finalized.to_finalized_header();
            let state_hash = self.state.compute_state_hash();
            self.spec().add_epoch(EpochProof {
                last_header,
                state_hash,
                change: change.clone(),
            })?;
        }
        Ok(())
    }

    /// Verifies the approvals and the possession proofs of `signed`, at about 1 ms each. See
    /// [`ChainState::validate_change`] for the other rules.
    pub fn verify_change(&self, signed: &SignedChange) -> Result<(), ChangeError> {
        let digest = signed.change.to_payload().compute_digest(self.signing_domain());
        self.validators().verify_quorum(digest, &signed.approvals)?;
        self.state.check_version_readiness(self.spec(), signed)?;
        let invalid_index = self.validators().find_unproved_key(&signed.change);
        invalid_index.map_or(Ok(()), |edit_index| Err(ChangeError::PossessionProof { edit_index }))
    }

    /// Verifies the sum of the chunk certificates, the seed reveal, the acknowledgements, the
    /// slice certificates and the change of `block`. The sum proves every endorsement, though a
    /// single chunk certificate's bytes may be wrong.
    pub fn verify_signatures(&self, block: &Block) -> Result<(), BlockError> {
        self.verify_signatures_with(block, &self.list_chunk_claims(block)?)
    }

    /// Returns the unverified claims of the chunk certificates of `block`.
    pub fn list_chunk_claims(&self, block: &Block) -> Result<Vec<AggregateClaim>, BlockError> {
        block.body.chunks.iter().map(|chunk| self.build_chunk_claim(chunk)).collect()
    }

    /// Like [`Self::verify_signatures`], but sums only `chunk_claims`. The caller must verify the sum of
    /// the block's other [chunk claims](Self::list_chunk_claims).
    pub fn verify_signatures_with(
        &self,
        block: &Block,
        chunk_claims: &[AggregateClaim],
    ) -> Result<(), BlockError> {
        let body = &block.body;
        // The bytes of the reveal determine the next seed, so it must not be part of the sum.
        let mut claims = Vec::new();
        if let Some(signature) = body.seed_reveal {
            let digest = SigningPayload::SeedReveal { height: block.header.height }
                .compute_digest(self.signing_domain());
            claims.push(AggregateClaim { digest, signers: vec![block.header.proposer], signature });
        }
        if let Some(acknowledgements) = &body.acknowledgements {
            let signers = self.validators();
            acknowledgements.late.check_bit_count(signers.validator_count())?;
            let payload = SigningPayload::Acknowledgement { block_hash: self.hash };
            let digest = payload.compute_digest(self.signing_domain());
            claims.push(signers.build_digest_claim(digest, &acknowledgements.aggregate)?);
        }
        body.change.iter().try_for_each(|signed| self.verify_change(signed))?;
        for certificate in &body.slice_certificates {
            claims.push(self.validate_slice_certificate(certificate)?);
        }
        if !self.validators().scheme().verify_summed_claims(chunk_claims, &claims) {
            return Err(CertificateError::InvalidSignature.into());
        }
        Ok(())
    }

    /// Checks that the next block may include `chunk`, which must have its endorsed form, provided
    /// the returned claim holds. The result does not depend on the block's other chunks.
    pub fn validate_chunk(&self, chunk: &IncludedChunk) -> Result<AggregateClaim, BlockError> {
        if chunk.dropped_credits.is_some() || chunk.header.delay_blocks > 0 {
            return Err(BlockError::ChunkForm { shard: chunk.header.shard });
        }
        let mut header = chunk.header.clone();
        header.set_inclusion_height(self.height().next());
        self.ledger().validate_header(self.spec(), &header)?;
        self.check_chunk_position(chunk)?;
        self.build_chunk_claim(chunk)
    }

    fn get_recorded_seed(&self, version: ProtocolVersion) -> Option<Seed> {
        version.has(Feature::SeedBias).then(|| self.duties().get_seed())
    }

    /// Returns the parent hash and the duties of the height at which `chunk` executed.
    fn find_execution_height(
        &self,
        chunk: &IncludedChunk,
    ) -> Result<(Hash, &Arc<Duties>), BlockError> {
        let (shard, execution_height) = (chunk.header.shard, chunk.header.get_execution_height());
        self.iter_includable_heights()
            .find(|(_, duties)| duties.height() == execution_height)
            .ok_or(BlockError::ClosedHeight { shard, execution_height })
    }

    fn check_chunk_position(&self, chunk: &IncludedChunk) -> Result<(), BlockError> {
        let (parent_hash, _) = self.find_execution_height(chunk)?;
        check_hash("chunk parent_hash", chunk.header.parent_hash, parent_hash)?;
        self.state.check_replication(self.spec(), chunk.header.shard)
    }

    fn build_chunk_claim(&self, chunk: &IncludedChunk) -> Result<AggregateClaim, BlockError> {
        let (shard, id) = (chunk.header.shard, chunk.committee);
        let (_, duties) = self.find_execution_height(chunk)?;
        let committee = duties.find_committee(shard, id);
        let committee = committee.ok_or(BlockError::UnknownCommittee { shard, id })?;
        chunk.endorsements.signers.check_bit_count(committee.members.len())?;
        let signers: Vec<_> = committee.iter_signers(&chunk.endorsements.signers).collect();
        let endorsed_seats = signers.iter().map(|member| member.seat_count).sum();
        let quorum = committee.size.quorum;
        if endorsed_seats < quorum {
            return Err(BlockError::InsufficientSeats { shard, endorsed_seats, quorum });
        }
        let payload = SigningPayload::Endorsement { chunk_hash: chunk.compute_endorsed_hash() };
        Ok(AggregateClaim {
            digest: payload.compute_digest(self.signing_domain()),
            signers: signers.iter().map(|member| member.validator).collect(),
            signature: chunk.endorsements.signature,
        })
    }

    fn get_history_peaks(&self) -> &[Hash] {
        self.state.history().map_or(&[], |history| history.peaks())
    }

    /// Checks the fields that `body` repeats from the chain state. `ledger` is the one after it.
    fn check_derived_fields(
        &self,
        body: &BlockBody,
        ledger: &LedgerState,
    ) -> Result<(), BlockError> {
        if body.history_peaks != self.get_history_peaks() {
            return Err(BlockError::HistoryPeaks { height: ledger.height() });
        }
        for IncludedChunk { header, inbox, .. } in &body.chunks {
            let expected = ledger.find_inbox_summary(header.shard);
            if *inbox != expected {
                let [actual, expected] = [*inbox, expected].map(|inbox| inbox.map(Box::new));
                return Err(BlockError::InboxSummary { shard: header.shard, actual, expected });
            }
        }
        Ok(())
    }

    /// Returns the state after `body`, except for what [`Self::build_header`] records.
    fn execute_body(
        &self,
        proposer: ValidatorId,
        timestamp_ms: u64,
        body: &BlockBody,
    ) -> Result<ChainState, BlockError> {
        let min_timestamp_ms = self.get_next_timestamp_ms();
        if timestamp_ms < min_timestamp_ms {
            return Err(BlockError::Timestamp { timestamp_ms, min_timestamp_ms });
        }
        self.validators()
            .find_validator(proposer.into())
            .ok_or(BlockError::UnknownProposer { proposer })?;
        let base_proposer = self.duties().get_base_proposer();
        if body.seed_reveal.is_some() != (proposer == base_proposer) {
            return Err(BlockError::SeedReveal { proposer, base_proposer });
        }
        let mut state = self.state.apply_body(self.spec(), self.validators(), proposer, body)?;
        state.update_pauses(self.spec(), timestamp_ms - self.timestamp_ms());
        // No chunk crosses into an epoch, whose validators could not accept the earlier keys.
        if self.spec().starts_incarnation(state.height()) {
            state.start_incarnation(body)?;
        } else if state.epochs().find_starting_change(state.height()).is_none() {
            state.open_heights = self.list_next_open_heights(timestamp_ms);
        }
        body.chunks.iter().try_for_each(|chunk| self.check_chunk_position(chunk))?;
        if let Some(chunk) =
            body.chunks.iter().find(|chunk| !chunk.header.meets_deadlines(timestamp_ms))
        {
            return Err(BlockError::ChunkDeadline { shard: chunk.header.shard, timestamp_ms });
        }
        if let Some(shard) = self.ledger().find_wrong_chunk_form(body) {
            return Err(BlockError::ChunkForm { shard });
        }
        Ok(state)
    }

    /// Records the block with `body` in `state`, the result of its execution, and returns its header.
    fn build_header(
        &self,
        proposer: ValidatorId,
        timestamp_ms: u64,
        body: &BlockBody,
        state: &mut ChainState,
    ) -> BlockHeader {
        let skip_hash = state.record_parent(self.hash);
        let chunks_root = build_chunks_trie(self.spec().shard_count(), body).root();
        let history_root = state.record_history(BlockHistory {
            height: state.height(),
            timestamp_ms,
            chunks_root,
        });
        BlockHeader {
            version: body.version,
            epoch: self.validators().epoch(),
            height: state.height(),
            parent_hash: self.hash,
            timestamp_ms,
            proposer,
            body_hash: body.compute_hash(),
            shards_root: build_shards_trie(&state.ledger().list_shard_leaves()).root(),
            chain_state_hash: state.compute_hash(),
            skip_hash,
            history_root,
        }
    }
}
