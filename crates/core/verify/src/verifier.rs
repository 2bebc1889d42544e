//! Verification of responses from the genesis and the known epochs.

use std::{collections::BTreeMap, sync::Arc};

use basalt_api::{
    ChunkProof, HeadResponse, OperationJson, ShardProof, TransactionResponse, TransactionStatus,
};
use basalt_ledger::TransactionRules;
use basalt_trie::compute_root;
use basalt_types::{
    Block, BlockHeader, ChainSpec, Chunk, ChunkHeader, ChunkPointer, CreditKey, Feature,
    FinalizedBlock, Hash, Height, Outcome, ShardId, ShardLeaf, ShardSummary, Transaction,
    TransactionId,
};
use parking_lot::Mutex;

use crate::error::{ProofError, check_field, check_path};
use crate::finality::VerifiedHeaders;

/// Verified headers of the chunks that may prove credits, by shard and height.
pub(crate) type CreditChunks<'a> = BTreeMap<(ShardId, Height), &'a ChunkHeader>;

/// Checks `stated`, from a response at `height`, against the `proved` status.
pub(crate) fn check_status(
    stated: TransactionStatus,
    proved: TransactionStatus,
    height: Option<Height>,
) -> Result<(), ProofError> {
    let timestamp_ms = stated.timestamp_ms.and(proved.timestamp_ms);
    check_field("status", stated == TransactionStatus { timestamp_ms, ..proved })?;
    check_field("height", height >= proved.credit_height.max(proved.debit_height))
}

/// Checks that `chunk` is the one that `pointer`, from a verified summary or header, names.
pub fn check_chunk(
    pointer: ChunkPointer,
    Chunk { header, body }: &Chunk,
) -> Result<(), ProofError> {
    check_field(
        "chunk",
        header.compute_pointer() == pointer && body.compute_hash() == header.body_hash,
    )
}

/// Checks that `block` is at `height`, and has the body that its header names.
pub fn check_block(height: Height, Block { header, body }: &Block) -> Result<(), ProofError> {
    check_field("block", header.height == height && body.compute_hash() == header.body_hash)
}

/// Checks that the chunk of the verified `header` has the outcomes whose hashes are `sorted_leaves`.
pub fn check_outcomes(
    header: &ChunkHeader,
    sorted_leaves: &[(u32, Hash)],
    path: &[Hash],
) -> Result<(), ProofError> {
    let root = compute_root(header.transaction_count, sorted_leaves, path);
    if root == Ok(header.outcomes_root) {
        Ok(())
    } else {
        Err(ProofError::Path { root_name: "outcomes_root" })
    }
}

/// Checks that `ancestors` are the consecutive headers before the verified `header`, newest first.
pub fn check_ancestors<'a>(
    mut header: &'a BlockHeader,
    ancestors: impl IntoIterator<Item = &'a BlockHeader>,
) -> Result<(), ProofError> {
    ancestors.into_iter().try_for_each(|parent| {
        let child = std::mem::replace(&mut header, parent);
        check_field("block hash", parent.compute_hash() == child.parent_hash)
    })
}

/// Returns whether the finalized `destination` chunk shows that the credit with `key`, of the finalized
/// `source` chunk, is final at its height. Under the credit overlay only the first such chunk does,
/// so that a receipt has the same height as the recipient's statement.
pub fn proves_credit(source: &ChunkHeader, destination: &ChunkHeader, key: CreditKey) -> bool {
    if !destination.version.has(Feature::CreditOverlay) {
        return destination.covers_credit(source.get_batch_id(destination.shard), key);
    }
    destination.counts_batch(destination.shard, source.height)
        && (destination.previous.height < source.height
            || !source.version.has(Feature::CreditOverlay))
}

/// Checks that every field of a response follows from its proof.
#[derive(Debug)]
pub struct ProofVerifier {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) headers: Mutex<VerifiedHeaders>,
}

impl ProofVerifier {
    /// Creates a verifier that trusts only `spec`.
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self { spec, headers: Mutex::default() }
    }

    /// Checks that `response` describes a finalized block. It need not be the latest one.
    pub fn verify_head(&self, response: &HeadResponse) -> Result<(), ProofError> {
        let header = &response.header.0;
        check_field("chain_id", response.chain_id == *self.spec.chain_id())?;
        check_field("height", response.height == header.height)?;
        check_field("hash", response.hash == header.compute_hash())?;
        check_field("timestamp_ms", response.timestamp_ms == header.timestamp_ms)?;
        self.verify_header(header, &response.commit.0)
    }

    /// Checks that `finalized` is the final block at `height`.
    pub fn verify_block(
        &self,
        height: Height,
        finalized: &FinalizedBlock,
    ) -> Result<(), ProofError> {
        let FinalizedBlock { block, commit } = finalized;
        check_block(height, block)?;
        self.verify_header(&block.header, commit)
    }

    /// Checks that the transaction `id` executed as `response` states. For a debit from before the
    /// credit overlay, `credit_height` is an upper bound: the credit may have been final earlier.
    pub fn verify_transaction(
        &self,
        id: &TransactionId,
        response: &TransactionResponse,
    ) -> Result<(), ProofError> {
        let proof = response.proof.as_ref().ok_or(ProofError::Missing)?;
        let (transaction, outcome) = (&proof.transaction.0, proof.outcome.0);
        check_field(
            "id",
            response.id == *id && transaction.compute_id(self.spec.chain_id()) == *id,
        )?;
        let debit = self.verify_chunk(self.spec.get_shard(id.from), &proof.debit)?;
        let leaf = (proof.index, outcome.compute_leaf_hash(&id.hash));
        check_outcomes(debit, &[leaf], &proof.path)?;

        let payment_id = transaction.replay_key.get_payment_id();
        check_field("payment_id", response.payment_id == payment_id)?;
        let mut credits = CreditChunks::new();
        for credit in proof.iter_credits() {
            self.add_credit_chunk(&mut credits, credit)?;
        }
        let status =
            self.derive_status(transaction, outcome, &proof.debit, &credits, Height(u64::MAX));
        check_status(response.status, status, response.height)?;
        let operation = OperationJson::from_operation(&self.spec, &transaction.operation);
        check_field(
            "operation",
            response.operation.as_ref().is_none_or(|stated| *stated == operation),
        )
    }

    /// Verifies `proof`, and adds its header to `credits`.
    pub(crate) fn add_credit_chunk<'a>(
        &self,
        credits: &mut CreditChunks<'a>,
        proof: &'a ChunkProof,
    ) -> Result<(), ProofError> {
        let header = self.verify_chunk(proof.chunk_header.0.shard, proof)?;
        credits.insert((header.shard, header.height), header);
        Ok(())
    }

    /// Returns the status of a transaction of the verified chunk `debit`, as far as those of `credits`
    /// through `max_credit_height` show it. It is credited once each of its credits is.
    pub(crate) fn derive_status(
        &self,
        transaction: &Transaction,
        outcome: Outcome,
        debit: &ChunkProof,
        credits: &CreditChunks,
        max_credit_height: Height,
    ) -> TransactionStatus {
        let source = &debit.chunk_header.0;
        let (height, mut credit_height) = (source.height, Some(source.height));
        for credit in transaction.list_credits() {
            let destination = self.spec.get_shard(credit.account);
            if destination != source.shard {
                let headers =
                    credits.range((destination, Height(0))..=(destination, max_credit_height));
                let mut headers = headers
                    .rev()
                    .map(|(_, header)| header)
                    .take_while(|header| header.height >= height);
                let header = headers.find(|header| proves_credit(source, header, credit.get_key()));
                credit_height = credit_height.zip(header).map(|(one, other)| one.max(other.height));
            }
        }
        let has_credits = transaction.list_credits().next().is_some();
        let status = TransactionStatus::from_outcome(outcome, has_credits, height, credit_height);
        let block = &debit.shard.header.0;
        // A later block, whose shard has no newer chunk, proves the chunk but not its time.
        let timestamp_ms = (block.height == height).then_some(block.timestamp_ms);
        TransactionStatus { timestamp_ms, ..status }
    }

    /// Returns the summary of `shard` as of the block of `proof`.
    pub fn verify_shard(
        &self,
        shard: ShardId,
        proof: &ShardProof,
    ) -> Result<ShardSummary, ProofError> {
        let (header, summary) = (&proof.header.0, proof.summary.0);
        let leaf =
            (shard.0.into(), ShardLeaf { summary, inbox_root: proof.inbox_root }.compute_hash());
        check_path(
            "shards_root",
            header.shards_root,
            self.spec.shard_count().into(),
            leaf,
            &proof.path,
        )?;
        self.verify_header(header, &proof.commit.0)?;
        Ok(summary)
    }

    pub(crate) fn verify_chunk<'a>(
        &self,
        shard: ShardId,
        proof: &'a ChunkProof,
    ) -> Result<&'a ChunkHeader, ProofError> {
        let summary = self.verify_shard(shard, &proof.shard)?;
        check_field("chunk_header", proof.chunk_header.0.compute_pointer() == summary.last_chunk)?;
        Ok(&proof.chunk_header.0)
    }
}
