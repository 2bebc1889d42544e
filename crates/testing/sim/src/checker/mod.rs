//! The safety checks, which run at every finalized block and every change of a replica's state.
//!
//! - P1: All nodes finalize one chain, across restarts. Each commit has more than two-thirds of
//!   stake. A finalized chunk of an honest producer has reached an honest endorser's disk, and an
//!   endorsed chunk survives power loss.
//! - P2: Each included chunk has valid endorsements from more than two-thirds of its seats, and
//!   from so many that a capture is within the bound at that seed bias level. In a committee
//!   without replacement, the endorsers hold over a third of all stake.
//! - P3: Balances plus credits in flight equal each supply. Every signature, expiry and outcome
//!   matches the model.
//! - P4: Each nonce, payment id and credit batch applies once. An id executes only in its window,
//!   and is not pruned early. A credit counts once, from its destination's next chunk, and no later
//!   chunk declines a transfer that it covers. It is applied within 10 blocks unless its shard
//!   stalls, and an inbox keeps its bound. Stored credit details equal the debits.
//! - P5: A replica's state has the root of its height, which never decreases. A read barrier is at
//!   least every height finalized before the request.
//! - P6: Every account of every honest replica equals the model. A transaction never executes after
//!   a replica's state has shown it as expired, its nonce as used or its payment id as never used.
//! - Records: Each chunk has exactly the model's records, with their pointers and credit heights.
//! - Snapshot cycles: Each starts, advances and is certified at the heights of the model.
//! - Restarts: No order is paid by a delayed transaction and by its repeat. No chunk executes at or
//!   below the first height, and only registrars send transactions below `resume_height`.
//! - Signing: No honest validator sends two votes or proposals for one round and step. In generated
//!   scenarios, signatures lost with an old disk are exempt, as faulty stake.
//! - Accusations: No honest node bans an honest peer, reports a rollback of an intact disk, or
//!   halts without a duplicate.

mod authority_model;
mod capture_risk;
mod claims;
mod counting;
mod cycle_model;
mod late_chunks;
mod model;
mod payment_model;
mod records;
mod restarts;
mod signatures;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_protocol::{Message, SharedShardView};
use basalt_types::bls::AggregateClaim;
use basalt_types::{
    AccountId, Chunk, CreditDetails, FinalizedBlock, Hash, Height, IncludedChunk,
    MAX_INDEPENDENT_SEATS, PeerId, ShardId, SigningPayload,
};

use self::capture_risk::{CaptureRisk, find_skipped_share, is_within_risk};
use self::claims::Claims;
use self::counting::CountingChecker;
use self::cycle_model::CycleModel;
pub(crate) use self::model::Model;
use self::records::RecordModel;
use self::signatures::SignatureLog;
use crate::Violation;
use crate::genesis::TestChain;

/// A block as the first node finalized it.
#[derive(Clone, Debug)]
pub struct BlockRecord {
    /// The virtual time of that event.
    pub finalized_at: Duration,
    /// The block and its commit.
    pub finalized: FinalizedBlock,
    /// The included chunks.
    pub chunks: Vec<Arc<Chunk>>,
    /// The head after the block.
    pub head: Arc<ChainHead>,
}

pub(crate) struct Checker {
    genesis_head: Arc<ChainHead>,
    blocks: Vec<BlockRecord>,
    /// Chunks that are not finalized, from honest endorsers' disks and the adversary's messages.
    pending_chunks: BTreeMap<Hash, Arc<Chunk>>,
    /// The last checked height of each view of each running process.
    view_heights: BTreeMap<(PeerId, ShardId), Height>,
    /// The height of the head at each start of a process but the first ones.
    restart_heights: Vec<Height>,
    capture_risk: CaptureRisk,
    records: RecordModel,
    counting: CountingChecker,
    cycles: CycleModel,
    /// The hashes of a transaction of a replaced branch, and of the one that repeats its order.
    orders: Vec<[Hash; 2]>,
    pub claims: Claims,
    pub model: Model,
    pub signatures: SignatureLog,
}

impl Checker {
    pub fn new(chain: &TestChain) -> Self {
        Self {
            genesis_head: Arc::new(ChainHead::from_genesis(chain.spec.clone())),
            blocks: Vec::new(),
            pending_chunks: BTreeMap::new(),
            view_heights: BTreeMap::new(),
            restart_heights: Vec::new(),
            capture_risk: CaptureRisk::default(),
            records: RecordModel::default(),
            counting: CountingChecker::default(),
            cycles: CycleModel::default(),
            orders: Vec::new(),
            claims: Claims::default(),
            model: Model::new(chain),
            signatures: SignatureLog::new(*chain.spec.signing_domain()),
        }
    }

    pub fn head(&self) -> &Arc<ChainHead> {
        self.blocks.last().map_or(&self.genesis_head, |record| &record.head)
    }

    pub fn blocks(&self) -> &[BlockRecord] {
        &self.blocks
    }

    pub fn find_head(&self, height: Height) -> Option<&Arc<ChainHead>> {
        let Some(index) = height.0.checked_sub(1) else { return Some(&self.genesis_head) };
        self.blocks.get(index as usize).map(|record| &record.head)
    }

    pub fn find_chunk(&self, shard: ShardId, height: Height) -> Option<&Arc<Chunk>> {
        let record = self.blocks.get(height.0.checked_sub(1)? as usize)?;
        record.chunks.iter().find(|chunk| chunk.header.shard == shard)
    }

    pub fn record_chunks(&mut self, message: &Message) {
        match message {
            Message::Chunks(chunks) => {
                chunks.iter().for_each(|chunk| self.record_chunk(chunk.clone()))
            }
            Message::Multicast { multicast, .. } => {
                multicast.clone().into_messages().iter().for_each(|inner| self.record_chunks(inner))
            }
            _ => {}
        }
    }

    pub fn has_chunk(&self, chunk_hash: &Hash) -> bool {
        self.pending_chunks.contains_key(chunk_hash)
    }

    pub fn record_chunk(&mut self, chunk: Arc<Chunk>) {
        if self.head().is_includable_later(chunk.header.height)
            && chunk.body.compute_hash() == chunk.header.body_hash
        {
            self.pending_chunks.insert(chunk.header.compute_hash(), chunk);
        }
    }

    pub fn record_restart(&mut self, node: PeerId) {
        self.restart_heights.extend(self.blocks.last().map(|record| record.head.height()));
        self.view_heights.retain(|&(owner, _), _| owner != node);
    }

    pub fn forget_view(&mut self, node: PeerId, shard: ShardId) {
        self.view_heights.remove(&(node, shard));
    }

    pub fn check_block(
        &mut self,
        node: PeerId,
        now: Duration,
        finalized: FinalizedBlock,
        head: Arc<ChainHead>,
    ) -> Result<(), Violation> {
        let (header, included) = (&finalized.block.header, &finalized.block.body.chunks);
        let (height, hash) = (header.height, header.compute_hash());
        if self.find_head(height).is_some_and(|known| known.hash() == hash) {
            return Ok(());
        }
        if header.parent_hash != self.head().hash() {
            return Err(Violation::ConflictingBlock { node, height, hash });
        }
        let validators = self.head().validators();
        let signers = finalized.commit.precommits.signers.iter();
        let signed_stake = signers.map(|index| validators.members()[index].stake).sum();
        if 3 * signed_stake <= 2 * validators.total_stake() {
            return Err(Violation::MissingPrecommits {
                height,
                signed_stake,
                total_stake: validators.total_stake(),
            });
        }
        let shards: Vec<_> = included.iter().map(|chunk| chunk.header.shard.0).collect();
        let (proposer, round) = (header.proposer, finalized.commit.round);
        tracing::info!(
            "{now:.3?} block {height} of {proposer} in round {round}, shards {shards:?}"
        );

        let mut chunks = Vec::new();
        for chunk in included {
            self.check_endorsements(chunk)?;
            let endorsed = self.pending_chunks.remove(&chunk.compute_endorsed_hash());
            let body = endorsed
                .and_then(|endorsed| {
                    Arc::unwrap_or_clone(endorsed).into_form(chunk.header.compute_pointer())
                })
                .map(Arc::new);
            chunks.push(
                body.ok_or(Violation::UnavailableChunk { shard: chunk.header.shard, height })?,
            );
        }
        self.append_block(BlockRecord { finalized_at: now, finalized, chunks, head })
    }

    fn append_block(&mut self, record: BlockRecord) -> Result<(), Violation> {
        let BlockRecord { finalized, chunks, head, .. } = &record;
        let result = self.model.apply_block(chunks, finalized.block.header.timestamp_ms);
        let result = result.and(self.records.check_block(head.spec(), &self.model, chunks));
        let result =
            result.and(self.counting.check_block(&self.model, head, &finalized.block, chunks));
        let result = result.and(self.cycles.check_block(head, &finalized.block, chunks));
        self.model.currency_count = head.validators().config().currencies.len() as u8;
        self.model.roles = authority_model::Roles::new(head.spec(), head.validators().epoch());
        self.capture_risk
            .record_block(&finalized.block, head.spec().starts_incarnation(head.height()));
        self.blocks.push(record);
        self.check_incarnation().and(result).and(self.claims.check_outcomes(&self.model))
    }

    fn check_endorsements(&self, chunk: &IncludedChunk) -> Result<(), Violation> {
        let (spec, shard, id) = (self.head().spec(), chunk.header.shard, chunk.committee);
        let seat_count = id.seat_count();
        let execution_height = chunk.header.get_execution_height();
        let parent = self.find_head(execution_height.saturating_sub(1));
        let committee = parent.and_then(|head| head.duties().find_committee(shard, id));
        let members = committee.iter().flat_map(|committee| &committee.members).enumerate();
        let signers = members.filter(|(index, _)| chunk.endorsements.signers.contains(*index));
        let payload = SigningPayload::Endorsement { chunk_hash: chunk.compute_endorsed_hash() };
        let validators = self.head().validators();
        let is_signed = validators.scheme().verify_claims(&[AggregateClaim {
            digest: payload.compute_digest(spec.signing_domain()),
            signers: signers.clone().map(|(_, member)| member.validator).collect(),
            signature: chunk.endorsements.signature,
        }]);
        let signer_ids = signers.clone().map(|(_, member)| member.validator);
        let endorsed_stake = validators.sum_stake(signer_ids.clone());
        let skipped_share = (id.skipped_region())
            .map_or(Some(0.0), |index| find_skipped_share(validators, index, signer_ids));
        let (height, total_stake) = (chunk.header.height, validators.total_stake());
        let endorsed_seats =
            signers.filter(|_| is_signed).map(|(_, member)| member.seat_count).sum();
        if 3 * endorsed_seats <= 2 * seat_count {
            return Err(Violation::MissingEndorsements {
                shard,
                height,
                endorsed_seats,
                seat_count,
            });
        }
        let bias_level = self.capture_risk.get_bias_level(execution_height);
        let (rules, seats) = ((chunk.header.version, bias_level), [seat_count, endorsed_seats]);
        if !skipped_share.is_some_and(|share| is_within_risk(spec.genesis(), rules, seats, share)) {
            return Err(Violation::CaptureRisk {
                shard,
                height,
                endorsed_seats,
                seat_count,
                bias_level,
            });
        }
        // This does not trust the seats that the draw assigned.
        if seat_count > MAX_INDEPENDENT_SEATS && 3 * endorsed_stake <= total_stake {
            return Err(Violation::InsufficientEndorserStake {
                shard,
                height,
                endorsed_stake,
                total_stake,
            });
        }
        Ok(())
    }

    /// Compares the state that `node` serves with the block and the model of the same height.
    pub fn check_view(
        &mut self,
        node: PeerId,
        shard: ShardId,
        view: &SharedShardView,
    ) -> Result<(), Violation> {
        let guard = view.read();
        let Some(view) = guard.as_ref() else { return Ok(()) };
        let height = view.height;
        match self.view_heights.insert((node, shard), height) {
            Some(min_height) if min_height > height => {
                return Err(Violation::StaleRead { node, height, min_height });
            }
            Some(checked_height) if checked_height == height => return Ok(()),
            _ => {}
        }
        let summary = view.state.summary();
        let head = self.find_head(height);
        if head.is_none_or(|head| head.ledger().shards()[shard.as_index()] != summary)
            || self.model.get_accounts(shard, height).len() != summary.account_count as usize
        {
            return Err(Violation::WrongStateRoot { node, shard, height });
        }
        let mut pairs = model::iter_account_values(self.genesis_head.spec(), &view.state)
            .zip(self.model.get_accounts(shard, height));
        if let Some(index) = pairs.position(|(actual, expected)| *expected != actual) {
            let shard_count = self.head().spec().shard_count();
            let account = AccountId::from_leaf_index(shard, index as u32, shard_count);
            return Err(Violation::WrongAccount { node, account, height });
        }
        let spec = self.genesis_head.spec();
        if height == self.model.height()
            && let Some(account) = self.records.find_wrong_pointer(spec, &view.state)
        {
            return Err(Violation::WrongAccount { node, account, height });
        }
        self.claims.record_view(spec, &self.model, (shard, height), &view.state);
        self.claims.check_outcomes(&self.model)
    }

    pub fn check_credit_details(
        &self,
        node: PeerId,
        shard: ShardId,
        height: Height,
        details: &CreditDetails,
    ) -> Result<(), Violation> {
        if self.model.find_credit_details(shard, height) != Some(details) {
            return Err(Violation::WrongCreditDetails { node, shard, height });
        }
        Ok(())
    }
}
