//! Standard BLAKE3 of many short inputs at once, with one input per SIMD lane.

use basalt_types::Hash;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, platform::Platform};

use crate::lanes::{
    CHUNK_END, CHUNK_START, IV, KEYED_HASH, LANE_COUNT, LaneInput, ROOT, hash_lanes,
};

/// The BLAKE3 key of inner nodes.
pub const NODE_KEY: [u8; 32] = *b"basalt merkle trie inner node v1";

/// Number of inputs per `hash_many` call: a multiple of every SIMD width.
pub(crate) const GROUP_SIZE: usize = 64;
/// A [`LeafHasher`] hashes its buffered inputs once they have this size, which fits the L1 cache.
const FLUSH_BYTES: usize = 16 << 10;
/// Fewer inputs than this are faster to hash one at a time.
const MIN_USED_LANE_COUNT: usize = 4;

/// Replaces the contents of `parents` with the inner node of each concatenated pair of `children`.
pub fn hash_nodes(children: &[[u8; 64]], parents: &mut Vec<[u8; 32]>) {
    parents.resize(children.len(), [0; 32]);
    write_node_hashes(children, parents);
}

/// Like [`hash_nodes`], for `parents` that already has the length of `children`.
pub(crate) fn write_node_hashes(children: &[[u8; 64]], parents: &mut [[u8; 32]]) {
    if let [pair] = children {
        // A single path has nothing to put in the other SIMD lanes.
        parents[0] = blake3::keyed_hash(&NODE_KEY, pair).into();
        return;
    }
    let key = std::array::from_fn(|index| u32::from_le_bytes(NODE_KEY.as_chunks().0[index]));
    hash_blocks(children, &key, KEYED_HASH, parents);
}

/// Writes the hash of each of `blocks` to `hashes`.
fn hash_blocks(blocks: &[[u8; BLOCK_LEN]], key: &[u32; 8], flags: u8, hashes: &mut [[u8; 32]]) {
    assert_eq!(hashes.len(), blocks.len(), "hashes must have one element per block");
    let platform = Platform::detect();
    for (inputs, outputs) in blocks.chunks(GROUP_SIZE).zip(hashes.chunks_mut(GROUP_SIZE)) {
        let mut references = [&inputs[0]; GROUP_SIZE];
        references.iter_mut().zip(inputs).for_each(|(reference, input)| *reference = input);
        platform.hash_many(
            &references[..inputs.len()],
            key,
            0,
            IncrementCounter::No,
            flags,
            CHUNK_START,
            CHUNK_END | ROOT,
            outputs.as_flattened_mut(),
        );
    }
}

/// An input in the buffer of a [`LeafHasher`].
#[derive(Debug)]
struct PendingInput {
    start: usize,
    byte_count: usize,
    block_count: usize,
    hash_index: usize,
}

/// Computes the unkeyed BLAKE3 hashes of many short inputs.
#[derive(Debug)]
pub struct LeafHasher {
    /// The pending inputs, each padded with zeros to whole blocks.
    buffer: Vec<u8>,
    pending: Vec<PendingInput>,
    hashes: Vec<Hash>,
}

impl LeafHasher {
    /// Creates a hasher with capacity for `input_count` short inputs.
    pub fn with_capacity(input_count: usize) -> Self {
        Self {
            buffer: Vec::with_capacity((3 * BLOCK_LEN * input_count).min(FLUSH_BYTES + CHUNK_LEN)),
            pending: Vec::with_capacity(input_count.min(FLUSH_BYTES / BLOCK_LEN)),
            hashes: Vec::with_capacity(input_count),
        }
    }

    /// Adds the input that `write_input` appends to its argument, padded with zeros to a multiple
    /// of 64 bytes. Inputs must be self-delimiting, so that padding cannot make two of them equal.
    #[inline]
    pub fn push(&mut self, write_input: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len();
        write_input(&mut self.buffer);
        self.finish_input(start, (self.buffer.len() - start).next_multiple_of(BLOCK_LEN));
    }

    /// Adds the input that `write_input` appends to its argument.
    #[inline]
    pub fn push_unpadded(&mut self, write_input: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len();
        write_input(&mut self.buffer);
        self.finish_input(start, self.buffer.len() - start);
    }

    #[inline(always)]
    fn finish_input(&mut self, start: usize, byte_count: usize) {
        let block_count = byte_count.div_ceil(BLOCK_LEN).max(1);
        self.buffer.extend_from_slice(&[0; BLOCK_LEN]);
        self.buffer.truncate(start + block_count * BLOCK_LEN);
        let hash_index = self.hashes.len() + self.pending.len();
        self.pending.push(PendingInput { start, byte_count, block_count, hash_index });
        if self.buffer.len() >= FLUSH_BYTES {
            self.hash_pending_inputs();
        }
    }

    fn hash_pending_inputs(&mut self) {
        if self.pending.iter().all(|input| input.byte_count == BLOCK_LEN) {
            self.hash_single_blocks();
        } else {
            self.hash_mixed_lengths();
        }
        self.pending.clear();
        self.buffer.clear();
    }

    /// Uses the blake3 crate, which transposes its inputs faster than [`hash_lanes`].
    fn hash_single_blocks(&mut self) {
        let outputs = &mut [[0; 32]; FLUSH_BYTES / BLOCK_LEN][..self.pending.len()];
        hash_blocks(self.buffer.as_chunks().0, &IV, 0, outputs);
        self.hashes.extend(outputs.iter().copied().map(Hash));
    }

    fn hash_mixed_lengths(&mut self) {
        self.hashes.resize(self.hashes.len() + self.pending.len(), Hash::default());
        // A group takes as long as its longest input, so similar lengths are grouped.
        self.pending.sort_unstable_by_key(|input| input.block_count);
        let mut grouped_count = self.pending.partition_point(|input| input.byte_count <= CHUNK_LEN);
        if grouped_count % LANE_COUNT < MIN_USED_LANE_COUNT {
            grouped_count -= grouped_count % LANE_COUNT;
        }
        for group in self.pending[..grouped_count].chunks(LANE_COUNT) {
            let mut lanes = [LaneInput::default(); LANE_COUNT];
            for (lane, input) in lanes.iter_mut().zip(group) {
                let blocks = &self.buffer[input.start..].as_chunks().0[..input.block_count];
                *lane = LaneInput { blocks, byte_count: input.byte_count };
            }
            for (input, hash) in group.iter().zip(&hash_lanes(&lanes)) {
                self.hashes[input.hash_index] = Hash(*hash);
            }
        }
        for input in &self.pending[grouped_count..] {
            let bytes = &self.buffer[input.start..][..input.byte_count];
            self.hashes[input.hash_index] = Hash(blake3::hash(bytes).into());
        }
    }

    /// Returns the hashes in the order of the inputs.
    pub fn finalize(mut self) -> Vec<Hash> {
        self.hash_pending_inputs();
        self.hashes
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn hashes_nodes_like_plain_keyed_blake3(children in vec(any::<[u8; 64]>(), 0..150)) {
            let mut parents = vec![[1; 32]; 3];
            hash_nodes(&children, &mut parents);
            let expected: Vec<[u8; 32]> =
                children.iter().map(|pair| blake3::keyed_hash(&NODE_KEY, pair).into()).collect();
            prop_assert_eq!(parents, expected);
        }

        #[test]
        fn hashes_unpadded_inputs_like_plain_blake3(
            bytes in vec(any::<u8>(), 1200),
            lengths in vec(prop_oneof![0..130_usize, 0..1100_usize, 1023..1026_usize], 0..100),
        ) {
            let mut hasher = LeafHasher::with_capacity(0);
            let mut expected = Vec::new();
            for (start, length) in lengths.into_iter().enumerate() {
                hasher.push_unpadded(|buffer| buffer.extend(&bytes[start..][..length]));
                expected.push(Hash(blake3::hash(&bytes[start..][..length]).into()));
            }
            prop_assert_eq!(hasher.finalize(), expected);
        }

        #[test]
        fn hashes_padded_leaves_like_plain_blake3(
            one_block_inputs in vec(vec(any::<u8>(), 1..=64), 0..600),
            mixed_inputs in vec(vec(any::<u8>(), 0..200), 0..80),
        ) {
            let mut hasher = LeafHasher::with_capacity(0);
            let mut expected = Vec::new();
            for mut input in [&one_block_inputs[..], &mixed_inputs, &one_block_inputs].concat() {
                hasher.push(|buffer| buffer.extend(&input));
                input.resize(input.len().next_multiple_of(64), 0);
                expected.push(Hash(blake3::hash(&input).into()));
            }
            prop_assert_eq!(hasher.finalize(), expected);
        }
    }
}
