//! Decoding of the elements that witnesses consist of.

use std::io;

use basalt_trie::{ProofError, compute_path_roots, compute_root_from_bytes};
use basalt_types::ed25519::SignatureHint;
use basalt_types::{
    AccountId, BatchId, ChainSpec, Credit, Hash, HashDomain, ReceiptBatch, ShardId,
};
use borsh::BorshDeserialize;

use crate::account::validate_state_root;
use crate::execution::ChunkInput;
use crate::hashing::hash_values;
use crate::partial_state::{LeafAccess, PartialState};
use crate::receipts::validate_receipts_root;
use crate::witness::{HINTS_TAG, Varint, count_receipt_proof_hashes, find_inbox_indexes};
use crate::witness_size::HASH_BYTES;
use crate::{AccountProofError, InboxEntry, WitnessError};

pub(crate) struct WitnessReader<'a> {
    pub spec: &'a ChainSpec,
    pub remaining: &'a [u8],
}

impl<'a> WitnessReader<'a> {
    #[inline]
    pub fn read<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize(&mut self.remaining)
    }

    pub fn read_list<Packed: BorshDeserialize, T>(
        &mut self,
        element_count: usize,
        unpack: impl Fn(Packed) -> T,
    ) -> io::Result<Vec<T>> {
        // `element_count` is untrusted, so the input length limits the initial allocation.
        let capacity = element_count.min(self.remaining.len() / size_of::<T>());
        let mut elements = Vec::with_capacity(capacity);
        for _ in 0..element_count {
            elements.push(unpack(self.read()?));
        }
        Ok(elements)
    }

    /// Borrows the next `hash_count` hashes.
    pub fn read_hashes(&mut self, hash_count: usize) -> io::Result<&'a [[u8; HASH_BYTES]]> {
        let bytes = self.remaining.split_off(..hash_count * HASH_BYTES);
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.as_chunks().0)
    }

    /// Borrows the prefix of hints, which may be absent.
    pub fn read_hints(&mut self) -> io::Result<&'a [SignatureHint]> {
        let Some(remaining) = self.remaining.strip_prefix(&[HINTS_TAG]) else { return Ok(&[]) };
        self.remaining = remaining;
        let Varint(hint_count) = self.read()?;
        Ok(self.read_hashes(2 * hint_count as usize)?.as_chunks().0)
    }

    /// Reads the incoming batches and verifies them against `inbox`.
    pub fn read_incoming(
        &mut self,
        shard: ShardId,
        inbox: &[InboxEntry],
    ) -> Result<Vec<ReceiptBatch>, WitnessError> {
        let (mut entries, mut min_index) = (Vec::new(), 0);
        let (incoming, roots) = self.read_batches(shard, |reader| {
            let Varint(index) = reader.read()?;
            let entry = inbox.get(index as usize).filter(|_| index >= min_index);
            let entry =
                entry.ok_or(WitnessError::InboxIndex { index, batch_count: inbox.len() })?;
            entries.push(entry);
            min_index = index + 1;
            Ok((entry.id, entry.credit_count.into()))
        })?;
        for (entry, root) in entries.into_iter().zip(roots) {
            validate_receipts_root(entry.id, root, entry.receipts_root)?;
        }
        find_inbox_indexes(self.spec, inbox, &incoming)?;
        Ok(incoming)
    }

    /// Reads batches for `shard`, and returns them with the root that the proof of each yields.
    /// `read_prefix` returns the id and the credit count of the next one.
    pub fn read_batches(
        &mut self,
        shard: ShardId,
        mut read_prefix: impl FnMut(&mut Self) -> Result<(BatchId, usize), WitnessError>,
    ) -> Result<(Vec<ReceiptBatch>, Vec<Hash>), WitnessError> {
        let (Varint(batch_count), shard_count) = (self.read()?, self.spec.shard_count());
        let (mut batches, mut paths) = (Vec::new(), Vec::new());
        let path_hash_count = count_receipt_proof_hashes(self.spec, shard);
        for _ in 0..batch_count {
            let (id, credit_count) = read_prefix(self)?;
            let credits = self.read_list(credit_count, |(Varint(index), currency, amount)| {
                let account = AccountId::from_leaf_index(shard, index, shard_count);
                Credit { account, currency, amount }
            })?;
            batches.push(ReceiptBatch { id, credits, details_hash: self.read()? });
            paths.push(self.read_hashes(path_hash_count)?);
        }
        let leaves = hash_values(HashDomain::ReceiptBatch, batches.iter());
        Ok((batches, compute_path_roots(shard_count.into(), shard.0.into(), &leaves, &paths)))
    }

    pub fn read_leaves(&mut self, accesses: Vec<LeafAccess>) -> io::Result<PartialState> {
        let mut state = PartialState::with_capacity(&accesses);
        for access in accesses {
            let balances = if access.is_sender {
                state.push_account(access.index, self.read()?)
            } else {
                state.push_recipient(access.index, Hash(self.read_hashes(1)?[0]))
            };
            balances.read_in_place(&mut self.remaining)?;
        }
        Ok(state)
    }

    /// Borrows all remaining hashes but the last, and verifies that they prove `state` against the
    /// state root before the chunk.
    pub fn read_state_proof(
        &mut self,
        input: &ChunkInput,
        state: &mut PartialState,
    ) -> Result<&'a [[u8; HASH_BYTES]], WitnessError> {
        let hash_count = (self.remaining.len() / HASH_BYTES).saturating_sub(1);
        let proof = self.read_hashes(hash_count)?;
        if !state.leaves.is_empty() {
            let leaves = state.compute_leaf_hashes();
            let root = compute_root_from_bytes(input.before.account_count, &leaves, proof);
            validate_state_root(&input.before, root.map_err(AccountProofError::from)?)?;
        } else if hash_count > 0 {
            let error = ProofError::SurplusHashes { hash_count, expected_count: 0 };
            return Err(WitnessError::StateProof(error.into()));
        }
        Ok(proof)
    }
}
