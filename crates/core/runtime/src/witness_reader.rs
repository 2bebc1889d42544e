//! Decoding of the elements that witnesses consist of.

use std::io;

use basalt_ledger::{Authority, validate_state_root};
use basalt_trie::{ProofError, compute_path_roots, compute_root_from_bytes};
use basalt_types::ed25519::SignatureHint;
use basalt_types::encoding::build_invalid_data;
use basalt_types::{
    AccountId, BatchId, ChainSpec, Credit, Hash, Height, ProtocolVersion, ReceiptBatch, ShardId,
};
use borsh::BorshDeserialize;

use crate::execution::ChunkInput;
use crate::partial_state::{AccessDepth, LeafAccess, PartialState};
use crate::receipts::validate_receipts_root;
use crate::segments::{BatchPart, SEGMENT_CREDITS, find_divisible_hash, hash_batches};
use crate::witness::{HINTS_TAG, Varint, count_receipt_proof_hashes, find_inbox_indexes};
use crate::witness_size::HASH_BYTES;
use crate::{AccountProofError, ExecutionError, InboxEntry, WitnessError};

/// The credits of a batch that a witness has.
pub(crate) enum Extent {
    /// All, with the version of the source chunk and their count.
    Whole(ProtocolVersion, usize),
    Part(BatchPart),
}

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

    /// Reads the incoming batches and verifies them against `inbox`. Also returns the one that stays
    /// in the inbox.
    pub fn read_incoming(
        &mut self,
        shard: ShardId,
        inbox: &[InboxEntry],
    ) -> Result<(Vec<ReceiptBatch>, Option<BatchId>), WitnessError> {
        let (mut entries, mut min_index, mut partial_batch) = (Vec::new(), 0, None);
        let (incoming, roots) = self.read_batches(shard, |reader| {
            // The index of a divided batch is raised by the length of the inbox.
            let Varint(raised_index) = reader.read()?;
            let divided_index = raised_index.checked_sub(inbox.len() as u32);
            let index = divided_index.unwrap_or(raised_index);
            let entry = inbox.get(index as usize).filter(|_| index >= min_index);
            let entry =
                entry.ok_or(WitnessError::InboxIndex { index, batch_count: inbox.len() })?;
            entries.push(entry);
            min_index = index + 1;
            let (id, version) = (entry.id, entry.version);
            if divided_index.is_none() {
                return Ok((id, Extent::Whole(version, entry.credit_count.into())));
            }
            let part = reader.read_part(entry)?;
            if part.range.end < part.credit_count {
                partial_batch = Some(id);
            }
            Ok((id, Extent::Part(part)))
        })?;
        for (entry, root) in entries.into_iter().zip(roots) {
            validate_receipts_root(entry.id, root, entry.receipts_root)?;
        }
        find_inbox_indexes(self.spec, inbox, &incoming, partial_batch)?;
        Ok((incoming, partial_batch))
    }

    /// The batch's hash commits to its credit count. So only the part that starts at the first
    /// unapplied credit of `entry` has a proof, and only if the batch is divisible.
    fn read_part(&mut self, entry: &InboxEntry) -> Result<BatchPart, WitnessError> {
        let [Varint(first_segment), Varint(applied_count)] = self.read()?;
        let start = first_segment as usize * SEGMENT_CREDITS;
        let credit_count = start + usize::from(entry.credit_count);
        let part = BatchPart::new(start..start + applied_count as usize, credit_count);
        Ok(part.ok_or(ExecutionError::IncomingBatch { id: entry.id })?)
    }

    /// Reads batches for `shard`, and returns them with the root that the proof of each yields.
    /// `read_prefix` returns the id and the extent of the next one.
    pub fn read_batches(
        &mut self,
        shard: ShardId,
        mut read_prefix: impl FnMut(&mut Self) -> Result<(BatchId, Extent), WitnessError>,
    ) -> Result<(Vec<ReceiptBatch>, Vec<Hash>), WitnessError> {
        let (Varint(batch_count), shard_count) = (self.read()?, self.spec.shard_count());
        let (mut batches, mut paths, mut divisible_hashes) = (Vec::new(), Vec::new(), Vec::new());
        let path_hash_count = count_receipt_proof_hashes(self.spec, shard);
        for _ in 0..batch_count {
            let (id, extent) = read_prefix(self)?;
            let credit_count = match &extent {
                Extent::Whole(_, credit_count) => *credit_count,
                Extent::Part(part) => part.range.len(),
            };
            let credits = self.read_list(credit_count, |(Varint(index), currency, amount)| {
                let account = AccountId::from_leaf_index(shard, index, shard_count);
                Credit { account, currency, amount }
            })?;
            let batch = ReceiptBatch { id, credits, details_hash: self.read()? };
            paths.push(self.read_hashes(path_hash_count)?);
            divisible_hashes.push(match extent {
                Extent::Whole(version, _) => find_divisible_hash(version, &batch),
                Extent::Part(part) => Some(part.compute_batch_hash(&batch, || self.read())?),
            });
            batches.push(batch);
        }
        let leaves = hash_batches(&batches, divisible_hashes);
        Ok((batches, compute_path_roots(shard_count.into(), shard.0.into(), &leaves, &paths)))
    }

    /// Reads the output of `write_leaves`.
    pub fn read_leaves(
        &mut self,
        accesses: Vec<LeafAccess>,
        record_height: Option<Height>,
    ) -> io::Result<PartialState> {
        let mut state = PartialState::with_capacity(&accesses);
        for access in accesses {
            let leaf = if access.has_authority() {
                let mut authority =
                    Authority::read_packed(record_height.is_some(), &mut self.remaining)?;
                if access.depth == AccessDepth::Holds {
                    authority.read_holds(&mut self.remaining)?;
                }
                state.push_account(access.index, authority)
            } else {
                state.push_recipient(access.index, Hash(self.read_hashes(1)?[0]))
            };
            leaf.balances.read_in_place(&mut self.remaining)?;
            if let Some(height) = record_height {
                leaf.last_record_height = self.read_pointer(height)?;
            }
        }
        Ok(state)
    }

    /// Reads the result of `pack_pointer`.
    #[inline]
    fn read_pointer(&mut self, height: Height) -> io::Result<Height> {
        match self.read()? {
            Height(0) => Ok(Height(0)),
            distance if distance < height => Ok(height.saturating_sub(distance.0)),
            _ => Err(build_invalid_data("a record pointer must name a height above 0")),
        }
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
