//! BLAKE3 of inputs of any length up to one chunk, with one input per SIMD lane.
//!
//! The `hash_many` of the blake3 crate accepts only inputs of equal length in whole blocks. Here the
//! compiler vectorizes the compression function of the specification across the lanes.

use blake3::BLOCK_LEN;

/// Number of inputs per call: the 32-bit words of an AVX-512 register.
pub(crate) const LANE_COUNT: usize = 16;

// The initialization vector, domain flags and message permutation of the BLAKE3 specification.
pub(crate) const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
pub(crate) const CHUNK_START: u8 = 1;
pub(crate) const CHUNK_END: u8 = 2;
pub(crate) const ROOT: u8 = 8;
pub(crate) const KEYED_HASH: u8 = 16;
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// One word of each input.
type Lanes = [u32; LANE_COUNT];

/// An input of `byte_count` bytes, padded with zeros to between 1 and 16 blocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneInput<'a> {
    pub blocks: &'a [[u8; BLOCK_LEN]],
    pub byte_count: usize,
}

#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(first);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(second);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

/// Applies one round to `state`, and permutes `message` for the next round.
#[inline(always)]
fn apply_round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let words = *message;
    mix_words(state, [0, 4, 8, 12], words[0], words[1]);
    mix_words(state, [1, 5, 9, 13], words[2], words[3]);
    mix_words(state, [2, 6, 10, 14], words[4], words[5]);
    mix_words(state, [3, 7, 11, 15], words[6], words[7]);
    mix_words(state, [0, 5, 10, 15], words[8], words[9]);
    mix_words(state, [1, 6, 11, 12], words[10], words[11]);
    mix_words(state, [2, 7, 8, 13], words[12], words[13]);
    mix_words(state, [3, 4, 9, 14], words[14], words[15]);
    for index in 0..16 {
        message[index] = words[PERMUTATION[index]];
    }
}

/// Compresses one block of each lane. A lane without a block keeps its chaining value.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn compress_lanes(chaining_values: &mut [Lanes; 8], blocks: &LaneBlocks) {
    for lane in 0..LANE_COUNT {
        let (mut state, mut message) = ([0; 16], [0; 16]);
        for (word, lanes) in message.iter_mut().zip(&blocks.words) {
            *word = lanes[lane];
        }
        for (word, lanes) in state.iter_mut().zip(&*chaining_values) {
            *word = lanes[lane];
        }
        state[8..12].copy_from_slice(&IV[..4]);
        (state[14], state[15]) = (blocks.byte_counts[lane], blocks.flags[lane]);
        // The compiler vectorizes only an innermost loop, so the seven rounds are not a loop.
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        let mask = blocks.masks[lane];
        for (index, lanes) in chaining_values.iter_mut().enumerate() {
            lanes[lane] = ((state[index] ^ state[index + 8]) & mask) | (lanes[lane] & !mask);
        }
    }
}

/// The arguments of the compression function for each lane.
#[derive(Default)]
#[repr(align(64))]
struct LaneBlocks {
    words: [Lanes; 16],
    byte_counts: Lanes,
    flags: Lanes,
    /// All ones for a lane that has a block, otherwise zero.
    masks: Lanes,
}

/// Returns the unkeyed BLAKE3 hash of each input. That of an input without blocks is unspecified.
pub(crate) fn hash_lanes(inputs: &[LaneInput; LANE_COUNT]) -> [[u8; 32]; LANE_COUNT] {
    let mut chaining_values = IV.map(|word| [word; LANE_COUNT]);
    let mut blocks = LaneBlocks::default();
    for block_index in 0..inputs.iter().map(|input| input.blocks.len()).max().unwrap_or(0) {
        blocks.masks = Lanes::default();
        for (lane, input) in inputs.iter().enumerate() {
            let Some(block) = input.blocks.get(block_index) else { continue };
            for (lanes, bytes) in blocks.words.iter_mut().zip(block.as_chunks().0) {
                lanes[lane] = u32::from_le_bytes(*bytes);
            }
            let remaining_bytes = input.byte_count - block_index * BLOCK_LEN;
            let start_flag = if block_index == 0 { CHUNK_START } else { 0 };
            let end_flags = if remaining_bytes <= BLOCK_LEN { CHUNK_END | ROOT } else { 0 };
            blocks.byte_counts[lane] = remaining_bytes.min(BLOCK_LEN) as u32;
            blocks.flags[lane] = (start_flag | end_flags).into();
            blocks.masks[lane] = u32::MAX;
        }
        compress_lanes(&mut chaining_values, &blocks);
    }
    let mut hashes = [[0; 32]; LANE_COUNT];
    for (lane, hash) in hashes.iter_mut().enumerate() {
        for (bytes, lanes) in hash.as_chunks_mut().0.iter_mut().zip(&chaining_values) {
            *bytes = lanes[lane].to_le_bytes();
        }
    }
    hashes
}
