//! Standard BLAKE3 of many short inputs at once, with one input per SIMD lane.

use basalt_types::Hash;
use blake3::{BLOCK_LEN, IncrementCounter, platform::Platform};

/// The BLAKE3 key of inner nodes.
pub const NODE_KEY: [u8; 32] = *b"basalt merkle trie inner node v1";

// The initialization vector and domain flags of the BLAKE3 specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Number of inputs per `hash_many` call: a multiple of every SIMD width.
const GROUP_SIZE: usize = 64;

fn hash_inputs<const N: usize>(
    inputs: &[[u8; N]],
    key: &[u32; 8],
    flags: u8,
    outputs: &mut Vec<[u8; 32]>,
) {
    let platform = Platform::detect();
    outputs.resize(inputs.len(), [0; 32]);
    for (inputs, outputs) in inputs.chunks(GROUP_SIZE).zip(outputs.chunks_mut(GROUP_SIZE)) {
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

/// Replaces the contents of `parents` with the inner node of each concatenated pair of `children`.
pub fn hash_nodes(children: &[[u8; 64]], parents: &mut Vec<[u8; 32]>) {
    if let [pair] = children {
        // A single path has nothing to put in the other SIMD lanes.
        parents.clear();
        parents.push(blake3::keyed_hash(&NODE_KEY, pair).into());
        return;
    }
    let key = std::array::from_fn(|index| u32::from_le_bytes(NODE_KEY.as_chunks().0[index]));
    hash_inputs(children, &key, KEYED_HASH, parents);
}

/// Computes the unkeyed BLAKE3 hashes of inputs padded with zeros to a multiple of 64 bytes.
///
/// Inputs must be self-delimiting, so that padding cannot make two of them equal.
#[derive(Debug)]
pub struct LeafHasher {
    input: Vec<u8>,
    block_counts: Vec<usize>,
    single_blocks: Vec<[u8; BLOCK_LEN]>,
    double_blocks: Vec<[u8; 2 * BLOCK_LEN]>,
    long_input_hashes: Vec<[u8; 32]>,
}

impl LeafHasher {
    /// Creates a hasher with capacity for `input_count` short inputs.
    pub fn with_capacity(input_count: usize) -> Self {
        Self {
            input: Vec::with_capacity(2 * BLOCK_LEN),
            block_counts: Vec::with_capacity(input_count),
            single_blocks: Vec::with_capacity(input_count),
            double_blocks: Vec::new(),
            long_input_hashes: Vec::new(),
        }
    }

    /// Adds the input that `write_input` appends to an empty buffer.
    #[inline]
    pub fn push(&mut self, write_input: impl FnOnce(&mut Vec<u8>)) {
        self.input.clear();
        write_input(&mut self.input);
        let block_count = self.input.len().div_ceil(BLOCK_LEN);
        self.input.extend_from_slice(&[0; BLOCK_LEN]);
        let padded = &self.input[..block_count * BLOCK_LEN];
        self.block_counts.push(block_count);
        match block_count {
            1 => self.single_blocks.push(padded.as_chunks().0[0]),
            2 => self.double_blocks.push(padded.as_chunks().0[0]),
            _ => self.long_input_hashes.push(blake3::hash(padded).into()),
        }
    }

    /// Returns the hashes in the order of the inputs.
    pub fn finalize(self) -> Vec<Hash> {
        let (mut singles, mut doubles) = (Vec::new(), Vec::new());
        hash_inputs(&self.single_blocks, &IV, 0, &mut singles);
        hash_inputs(&self.double_blocks, &IV, 0, &mut doubles);
        let mut groups = [self.long_input_hashes.iter(), singles.iter(), doubles.iter()];
        let take_hash = |&block_count: &usize| {
            let group = &mut groups[if block_count > 2 { 0 } else { block_count }];
            Hash(*group.next().expect("each input has a hash in the group of its block_count"))
        };
        self.block_counts.iter().map(take_hash).collect()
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
        fn hashes_padded_leaves_like_plain_blake3(inputs in vec(vec(any::<u8>(), 0..200), 0..80)) {
            let mut hasher = LeafHasher::with_capacity(0);
            let mut expected = Vec::new();
            for mut input in inputs {
                hasher.push(|buffer| buffer.extend(&input));
                input.resize(input.len().next_multiple_of(64), 0);
                expected.push(Hash(blake3::hash(&input).into()));
            }
            prop_assert_eq!(hasher.finalize(), expected);
        }
    }
}
