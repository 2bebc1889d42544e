//! A chain under the production block rules and runtime, and the chunks that its next block may hold.

use std::{fmt, sync::Arc};

use basalt_chain::{BlockError, ChainHead};
use basalt_runtime::testing::{TestConfig, TestLedger, build_block_body, build_transfer};
use basalt_runtime::{BuiltChunk, VerifiedTransaction, build_chunk, validate_witness};
use basalt_types::{
    AccountId, Block, BlockBody, Chunk, Height, Nonce, Parameters, PaymentId, ReplayKey, ShardId,
    Signature, SignedTransaction, Transaction, ValidatorId,
};

use super::Scope;

pub const DESTINATION: ShardId = ShardId(0);
/// The source that has the transactions with deadlines.
pub const FIRST_SOURCE: ShardId = ShardId(1);
const MAX_EXPIRY_BLOCKS: u32 = 4;
/// The inclusion delay is half of this.
const PAYMENT_ID_WINDOW_MS: u64 = 6000;
/// With the block interval, this exceeds the inclusion delay.
const HALT_MS: u64 = 3000;

/// How a block differs from its parent, apart from its chunks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transition {
    Regular,
    Halt,
    /// To the latest version, without chunks.
    Switch,
}

/// What a source's producer puts into a chunk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transfers {
    Empty,
    /// As many as its grant permits, each of this amount. Different amounts make conflicting chunks.
    Full(u64),
}

/// What the destination's producer applies of its inbox.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Drain {
    /// The fewest batches with which the block accepts the chunk.
    Minimal,
    /// The credits that are due, or else one segment.
    Segment,
    All,
}

/// A certified chunk.
#[derive(Clone, PartialEq)]
pub struct Candidate {
    pub built: Arc<BuiltChunk>,
    /// Names the producer's choices in a counterexample.
    pub label: String,
}

impl fmt::Debug for Candidate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = &self.built.chunk.header;
        write!(formatter, "shard {} at {}: {}", header.shard, header.height, self.label)
    }
}

/// The chain after one block.
#[derive(Clone)]
pub struct Chain {
    pub head: Arc<ChainHead>,
    pub shards: TestLedger,
}

impl Chain {
    pub fn new(scope: &Scope) -> Self {
        let config = TestConfig {
            shard_count: scope.source_count + 1,
            accounts_per_shard: scope.max_batch_credits.max(4).into(),
            currency_count: 1,
            parameters: Parameters {
                min_applied_credits: scope.min_applied_credits,
                max_batch_credits: scope.max_batch_credits,
                max_expiry_blocks: MAX_EXPIRY_BLOCKS,
                payment_id_window_ms: Some(PAYMENT_ID_WINDOW_MS),
                ..Parameters::default()
            },
            ..TestConfig::default()
        };
        let shards = TestLedger::from_version(&config, scope.genesis_version);
        Self { head: Arc::new(ChainHead::from_genesis(shards.spec().clone())), shards }
    }

    pub fn get_account_id(&self, shard: ShardId, leaf_index: u32) -> AccountId {
        AccountId::from_leaf_index(shard, leaf_index, self.head.spec().shard_count())
    }

    /// Returns a transaction that expires early, one that opens a nonce gap, one that fills the gap as
    /// it closes, and one at the end of its payment id's window.
    pub fn list_deadline_transactions(&self) -> [Transaction; 4] {
        let payment_id = ReplayKey::from(PaymentId::new(0, [0; 10]));
        [
            (1, Nonce(0).into(), 4),
            (2, Nonce(1).into(), 5),
            (2, Nonce(0).into(), 9),
            (3, payment_id, 8),
        ]
        .map(|(leaf_index, replay_key, expiry_height)| Transaction {
            from: self.get_account_id(FIRST_SOURCE, leaf_index),
            replay_key,
            expiry_height: Height(expiry_height),
            operation: build_transfer(self.get_account_id(DESTINATION, 0), 1),
        })
    }

    /// Only committees verify signatures, and the model gives them no chunk with transactions.
    fn to_candidate(&self, transaction: Transaction) -> Arc<VerifiedTransaction> {
        Arc::new(VerifiedTransaction {
            hash: transaction.compute_hash(self.head.spec().chain_id()),
            keys: self.shards.get_account(transaction.from).public_key().into(),
            signed: SignedTransaction { transaction, signatures: Signature([0; 64]).into() },
        })
    }

    pub fn build_source_chunk(&self, scope: &Scope, shard: ShardId, kind: Transfers) -> BuiltChunk {
        let mut transactions = Vec::new();
        if let Transfers::Full(amount) = kind {
            if scope.has_deadlines {
                transactions.extend(self.list_deadline_transactions());
            }
            let sender = self.get_account_id(shard, 0);
            let first_nonce = self.shards.get_account(sender).authority.nonces.get_next_nonce().0;
            let indexes = (0..scope.max_batch_credits.into()).zip(first_nonce..);
            transactions.extend(indexes.map(|(leaf_index, nonce)| {
                let operation =
                    build_transfer(self.get_account_id(DESTINATION, leaf_index), amount);
                self.shards.build_transaction(sender, nonce, operation)
            }));
        }
        let candidates =
            Vec::from_iter(transactions.into_iter().map(|item| self.to_candidate(item)));
        self.shards.build_chunk(shard, &candidates, usize::MAX)
    }

    /// Builds the chunk of the destination on this block, for the block after `tip`.
    pub fn build_destination_chunk(&self, drain: Drain, tip: &Self) -> Option<BuiltChunk> {
        let inbox = self.head.ledger().get_inbox(DESTINATION);
        let batches =
            Vec::from_iter(inbox.iter().map(|entry| self.shards.batches[&entry.id].clone()));
        let min_count = if drain == Drain::Minimal { 0 } else { batches.len() };
        let byte_budget = if drain == Drain::All { usize::MAX } else { 0 };
        let (context, state) = (&self.shards.context, &self.shards.states[DESTINATION.as_index()]);
        let build = |count| build_chunk(context, state, &batches[..count], &[], byte_budget, false);
        (min_count..=batches.len()).flat_map(build).find(|built| tip.accepts_chunk(built))
    }

    /// Validates the witness of `built`, and before version 5 adds the credits of the `offered` chunks.
    pub fn endorse_chunk(&self, mut built: BuiltChunk, offered: &[BuiltChunk]) -> BuiltChunk {
        assert_eq!(
            validate_witness(&self.shards.context, &built.witness).as_ref(),
            Ok(&built.chunk)
        );
        let batches = self.shards.list_batches(offered);
        self.shards.offer_batches(std::slice::from_mut(&mut built), &batches);
        built
    }

    pub fn accepts_chunk(&self, built: &BuiltChunk) -> bool {
        self.build_block(std::slice::from_ref(built), Transition::Regular).is_ok()
    }

    fn build_block(
        &self,
        chunks: &[BuiltChunk],
        transition: Transition,
    ) -> Result<Block, BlockError> {
        // The base proposer would have to sign a reveal.
        let proposer =
            ValidatorId((self.head.duties().get_base_proposer() == ValidatorId(0)).into());
        let (halt_ms, version) = match transition {
            Transition::Regular => (0, self.head.rules().version),
            Transition::Halt => (HALT_MS, self.head.rules().version),
            Transition::Switch => (0, basalt_types::GENESIS_VERSION),
        };
        let body = BlockBody { version, ..build_block_body(chunks) };
        self.head.build_block(proposer, self.head.get_next_timestamp_ms() + halt_ms, body)
    }

    /// Returns the chain after a block with `chunks`, and the form of each that took effect.
    pub fn append_block(
        &self,
        chunks: &[BuiltChunk],
        transition: Transition,
    ) -> Result<(Self, Vec<Chunk>), BlockError> {
        let block = self.build_block(chunks, transition)?;
        let (head, mut shards) = (self.head.apply_block(&block)?, self.shards.clone());
        let mut forms = Vec::new();
        for (built, included) in chunks.iter().zip(&block.body.chunks) {
            let chunk = built.chunk.clone().into_form(included.header.compute_pointer()).unwrap();
            let state = &mut shards.states[chunk.header.shard.as_index()];
            state.commit(state.execute_certified(head.spec(), &chunk).unwrap());
            forms.push(chunk);
        }
        let emitted = shards.list_batches(chunks);
        shards.batches.extend(emitted.into_iter().map(|batch| (batch.batch().id, batch)));
        shards.context = head.get_chunk_context();
        Ok((Self { head: Arc::new(head), shards }, forms))
    }
}
