//! The second witness of a chunk, which adds batches of the same height to the first one's result.
//!
//! It has no signatures, and no leaf or hash that the transfer witness has. Its batches are not
//! certified, and need not be: their proofs yield the roots that the header commits to, and a block
//! without chunks that have those roots drops the credits.
//!
//! ```text
//! v(batch count) || for each batch, by source:
//!     v(source) || v(credit count) || the credits, details hash and proof, as in a transfer witness
//! for each credited leaf that the transfer witness lacks, by index: P(17, authority) || balances
//! proof of the credited leaves against transfer_root, without the hashes that the transfer witness determines
//! chunk hash
//! ```
//!
//! `max_witness_bytes` limits both witnesses together. A producer takes the smallest batches first,
//! and leaves out any that exceeds its grant or the byte budget, names an unknown account or
//! currency, or could overflow a balance.

use std::sync::Arc;

use basalt_ledger::validate_state_root;
use basalt_trie::{PartialTrie, compute_root_from_bytes};
use basalt_types::encoding::decode;
use basalt_types::{
    BatchId, ChainSpec, Chunk, CreditedSources, DroppedCredits, Hash, HashDomain, ReceiptBatch,
};

use crate::hashing::hash_large_value;
use crate::header_rules::validate_previous;
use crate::partial_state::{LeafAccess, LeafStore, PartialState, find_leaf_index};
use crate::witness::{Varint, validate_witness_bytes, write_batch, write_leaves};
use crate::witness_reader::{Extent, WitnessReader};
use crate::witness_size::WitnessSizeCounter;
use crate::{
    AccountProofError, BuiltChunk, ChunkContext, ExecutionError, ShardState, VerifiedBatch,
    WitnessError, append_encoded,
};

/// What a transfer witness reveals of the state after its chunk's transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransferState {
    pub(crate) accounts: PartialState,
    pub(crate) trie: PartialTrie,
    pub(crate) witness_bytes: usize,
}

impl TransferState {
    /// Returns those of the leaves at `indexes` that the transfer witness lacks.
    fn list_missing_leaves(&self, indexes: &[u32]) -> Vec<LeafAccess> {
        let missing = indexes.iter().filter(|&&index| self.accounts.find_position(index).is_none());
        missing.map(|&index| LeafAccess { index, is_sender: false }).collect()
    }

    /// Applies `witness` to `chunk`, the result of the transfer witness, and checks every rule.
    pub fn validate_credit_witness(
        &self,
        context: &ChunkContext,
        mut chunk: Chunk,
        witness: &[u8],
    ) -> Result<Chunk, WitnessError> {
        validate_witness_bytes(context, self.witness_bytes + witness.len())?;
        let mut reader = WitnessReader { spec: &context.spec, remaining: witness };
        self.apply_batches(context, &mut chunk, &mut reader)?;
        let (actual, expected) = (decode(reader.remaining)?, chunk.header.compute_hash());
        if actual != expected {
            return Err(ExecutionError::ChunkHash { actual, expected }.into());
        }
        Ok(chunk)
    }

    /// Reads a credit witness up to its chunk hash, and converts `chunk` to its credited form.
    fn apply_batches(
        &self,
        ChunkContext { spec, ledger, .. }: &ChunkContext,
        chunk: &mut Chunk,
        reader: &mut WitnessReader,
    ) -> Result<(), WitnessError> {
        let (height, destination) = (chunk.header.height, chunk.header.shard);
        let mut previous_source = None;
        let (batches, roots) = reader.read_batches(destination, |reader| {
            let (source, Varint(credit_count)) = reader.read()?;
            let id = BatchId { height, source, destination };
            if previous_source.replace(source) >= Some(source) || source.0 >= spec.shard_count() {
                return Err(ExecutionError::IncomingBatch { id }.into());
            }
            Ok((id, Extent::Whole(ledger.rules().version, credit_count as usize)))
        })?;
        if batches.is_empty() {
            return Ok(());
        }

        let indexes = list_credited_leaves(spec, chunk, &batches);
        let missing = reader.read_leaves(self.list_missing_leaves(&indexes), None)?;
        let mut accounts = PartialState::default();
        for &index in &indexes {
            let leaf = [&self.accounts, &missing]
                .into_iter()
                .find_map(|state| Some(&state.leaves[state.find_position(index)?]))
                .expect("one of the two witnesses has each leaf");
            accounts.push_recipient(index, leaf.authority_hash).balances.clone_from(&leaf.balances);
        }
        let summary = chunk.header.compute_summary();
        let read_node = |_, _| reader.read_hashes(1).map(|hashes| hashes[0]);
        let proof = self.trie.complete_proof(summary.account_count, indexes, read_node)?;
        let compute_root = |accounts: &mut PartialState| {
            compute_root_from_bytes(summary.account_count, &accounts.compute_leaf_hashes(), &proof)
                .map_err(AccountProofError::from)
        };
        validate_state_root(&summary, compute_root(&mut accounts)?)?;

        let mut store = LeafStore::new(spec, destination, summary.account_count, &mut accounts);
        for &credit in batches.iter().flat_map(|batch| &batch.credits) {
            store.apply_credit(credit)?;
        }
        let sources = batches.iter().map(|batch| batch.id.source).zip(roots);
        let sources = CreditedSources::new(spec.shard_count(), sources);
        chunk.body.incoming.extend(batches);
        chunk.header.add_same_block_credits(DroppedCredits {
            sources,
            credit_root: compute_root(&mut accounts)?,
            credit_body_hash: hash_large_value(HashDomain::ChunkBody, &chunk.body),
        });
        Ok(ledger.validate_credited_sources(spec, &chunk.header)?)
    }
}

/// Returns the indexes of the existing leaves that `batches` credit, in ascending order.
fn list_credited_leaves<'a>(
    spec: &ChainSpec,
    Chunk { header, .. }: &Chunk,
    batches: impl IntoIterator<Item = &'a ReceiptBatch>,
) -> Vec<u32> {
    let credits = batches.into_iter().flat_map(|batch| &batch.credits);
    let mut indexes = Vec::from_iter(credits.filter_map(|credit| {
        find_leaf_index(spec, header.shard, header.account_count, credit.account)
    }));
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}

impl BuiltChunk {
    /// Applies those of `batches` that are valid and fit `byte_budget`, and sets `credit_witness`.
    /// The batches may be in any order and have any contents. `state` is the one that built this
    /// chunk, which must have no same-block credits yet.
    pub fn apply_same_block_batches(
        &mut self,
        context: &ChunkContext,
        state: &ShardState,
        batches: &[Arc<VerifiedBatch>],
        byte_budget: usize,
    ) {
        let (spec, transfer_state) = (context.spec.as_ref(), &self.transfer_state);
        validate_previous(self.chunk.header.previous, &state.summary())
            .expect("state must be that of the parent block");
        let batches = self.select_batches(context, state, batches, byte_budget);
        let mut witness = Vec::new();
        append_encoded(&mut witness, &Varint(batches.len() as u32));
        for verified in &batches {
            let batch = verified.batch();
            append_encoded(&mut witness, &(batch.id.source, Varint(batch.credits.len() as u32)));
            write_batch(&mut witness, spec, batch, &verified.delivery().proof);
        }
        let indexes =
            list_credited_leaves(spec, &self.chunk, batches.iter().map(|batch| batch.batch()));
        let missing = state.extract_leaves(transfer_state.list_missing_leaves(&indexes));
        write_leaves(&mut witness, &missing, None);
        // A node that the transfer witness lacks has no changed leaf below it.
        let write_node = |level, index: u32| {
            let Hash(bytes) = state.trie.get_level(level)[index as usize];
            witness.extend(bytes);
            Ok::<_, std::convert::Infallible>(bytes)
        };
        let account_count = self.chunk.header.account_count;
        let Ok(_) = transfer_state.trie.complete_proof(account_count, indexes, write_node);

        let mut reader = WitnessReader { spec, remaining: &witness };
        transfer_state
            .apply_batches(context, &mut self.chunk, &mut reader)
            .expect("the selected batches are valid");
        witness.extend(self.chunk.header.compute_hash().0);
        self.credit_witness = Some(witness);
    }

    /// Returns at most one batch of each source, in ascending order. Small ones have priority, so
    /// that a flood from one source does not delay the others.
    fn select_batches<'a>(
        &self,
        ChunkContext { spec, ledger, .. }: &ChunkContext,
        state: &ShardState,
        batches: &'a [Arc<VerifiedBatch>],
        byte_budget: usize,
    ) -> Vec<&'a VerifiedBatch> {
        let header = &self.chunk.header;
        let max_bytes = (spec.parameters().max_witness_bytes as usize)
            .saturating_sub(self.transfer_state.witness_bytes)
            .min(byte_budget);
        let mut grants = Vec::from_iter(
            spec.iter_shards()
                .map(|source| ledger.get_grants(spec, source)[header.shard.as_index()]),
        );
        for entry in ledger.get_inbox(header.shard) {
            if !header.covers_batch(entry.id) {
                grants[entry.id.source.as_index()] = 0;
            }
        }
        // A supply is below 2^63, so a balance cannot overflow while the credits sum to no more.
        let mut supplies = Vec::from_iter(spec.iter_currencies().map(|currency| currency.supply.0));
        let mut size = WitnessSizeCounter::new(spec, state, false, None);
        let mut try_select = |batch: &ReceiptBatch| {
            let grant = grants.get_mut(batch.id.source.as_index())?;
            if (batch.id.height, batch.id.destination) != (header.height, header.shard)
                || !(1..=usize::from(*grant)).contains(&batch.credits.len())
            {
                return None;
            }
            let mut remaining = supplies.clone();
            for credit in &batch.credits {
                state.find_leaf_index(spec, credit.account)?;
                let supply = remaining.get_mut(credit.currency.as_index())?;
                *supply = supply.checked_sub(credit.amount.0)?;
            }
            size.try_add_batch(&batch.credits, 0, max_bytes)
                .then(|| (*grant, supplies) = (0, remaining))
        };
        let mut selected = Vec::from_iter(batches.iter().map(Arc::as_ref));
        selected.sort_by_key(|verified| verified.batch().credits.len());
        selected.retain(|verified| {
            verified.matches_version(header.version) && try_select(verified.batch()).is_some()
        });
        selected.sort_by_key(|verified| verified.batch().id);
        selected
    }
}
