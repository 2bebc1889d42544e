//! Encodes a witness as literals and copies from the segments that its recipients already have.
//!
//! The encoding knows nothing of a witness's structure. Segments list their elements in witness
//! order, so most copies continue where the last one from the same segment ended, and take one byte.
//!
//! ```text
//! delta       = instruction*
//! instruction = tag || [v(literal length) || literal] || [v(zigzag(jump))] || [v(copy length)]
//! tag         = bits 0 to 2: the segment; bit 3: has a literal; bit 4: has a jump;
//!               bits 5 to 7: the copy length in hashes, or 0 if it follows
//! ```
//!
//! The jump moves the segment's cursor before the copy, and the copy moves it to its own end.

use std::io;

use basalt_types::encoding::{build_invalid_data, read_varint, write_varint};

/// The number of segments that a delta can name.
pub const MAX_SEGMENT_COUNT: usize = 8;
const HAS_LITERAL: u8 = 1 << 3;
const HAS_JUMP: u8 = 1 << 4;
const HASH_COUNT_SHIFT: u32 = 5;
const MAX_HASH_COUNT: usize = (u8::MAX >> HASH_COUNT_SHIFT) as usize;
const HASH_BYTES: usize = 32;
/// The index has the word at each multiple of this offset, and so one within every hash.
const INDEX_STRIDE: usize = 16;
/// A shorter copy would save little, and move a cursor away from its next element.
const MIN_COPY_BYTES: usize = 16;

fn read_word(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Maps words to positions in the segments. A collision loses a position, so no input slows it.
struct WordIndex {
    /// `offset / INDEX_STRIDE * MAX_SEGMENT_COUNT + segment index`.
    slots: Vec<u32>,
    /// Further bits of each slot's hash. They fit the CPU cache, and refuse most words of a literal.
    fingerprints: Vec<u8>,
}

impl WordIndex {
    fn new(segments: &[&[u8]]) -> Self {
        let word_count: usize = segments.iter().map(|bytes| bytes.len() / INDEX_STRIDE).sum();
        let slot_count = (4 * word_count).next_power_of_two();
        let mut index = Self { slots: vec![0; slot_count], fingerprints: vec![0; slot_count] };
        for (segment_index, bytes) in segments.iter().enumerate() {
            let words = (0..).map_while(|position| read_word(bytes, position * INDEX_STRIDE));
            for (position, word) in words.enumerate() {
                let (slot_index, fingerprint) = index.hash_word(word);
                index.slots[slot_index] = (position * MAX_SEGMENT_COUNT + segment_index) as u32;
                index.fingerprints[slot_index] = fingerprint;
            }
        }
        index
    }

    /// Returns the slot index and the fingerprint of `word`.
    fn hash_word(&self, word: u64) -> (usize, u8) {
        let hash = word.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 36) as usize & (self.slots.len() - 1), (hash >> 56) as u8)
    }

    /// Returns a segment index and an offset at which `word` may be.
    fn find_position(&self, word: u64) -> Option<(usize, usize)> {
        let (slot_index, fingerprint) = self.hash_word(word);
        let slot = (self.fingerprints[slot_index] == fingerprint).then(|| self.slots[slot_index])?
            as usize;
        Some((slot % MAX_SEGMENT_COUNT, slot / MAX_SEGMENT_COUNT * INDEX_STRIDE))
    }
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    let bytes = left[start..].iter().zip(&right[start..]);
    start + bytes.take_while(|(left, right)| left == right).count()
}

fn write_instruction(
    delta: &mut Vec<u8>,
    literal: &[u8],
    (segment_index, jump, copy_bytes): (usize, isize, usize),
) -> io::Result<()> {
    let is_short =
        copy_bytes.is_multiple_of(HASH_BYTES) && copy_bytes <= MAX_HASH_COUNT * HASH_BYTES;
    let hash_count = if is_short { copy_bytes / HASH_BYTES } else { 0 };
    let literal_flag = if literal.is_empty() { 0 } else { HAS_LITERAL };
    let jump_flag = if jump == 0 { 0 } else { HAS_JUMP };
    delta.push(
        segment_index as u8 | literal_flag | jump_flag | (hash_count as u8) << HASH_COUNT_SHIFT,
    );
    if !literal.is_empty() {
        write_varint(&(literal.len() as u64), delta)?;
        delta.extend_from_slice(literal);
    }
    if jump != 0 {
        write_varint(&((jump << 1 ^ jump >> (isize::BITS - 1)) as u64), delta)?;
    }
    if hash_count == 0 {
        write_varint(&(copy_bytes as u64), delta)?;
    }
    Ok(())
}

/// Returns the delta of `witness` against 1 to [`MAX_SEGMENT_COUNT`] `segments`, in linear time.
pub fn encode_delta(witness: &[u8], segments: &[&[u8]]) -> Vec<u8> {
    assert!((1..=MAX_SEGMENT_COUNT).contains(&segments.len()), "{} segments", segments.len());
    let (index, mut cursors) = (WordIndex::new(segments), vec![0; segments.len()]);
    let mut delta = Vec::with_capacity(witness.len() / 4);
    let mut append_instruction = |literal: &[u8], copy| {
        write_instruction(&mut delta, literal, copy).expect("writing to a Vec cannot fail")
    };
    let (mut literal_start, mut position) = (0, 0);
    while let Some(word) = read_word(witness, position) {
        let literal = &witness[literal_start..position];
        // Returns the bytes that match before and from `position`.
        let measure_match = |(segment_index, offset): (usize, usize)| {
            let segment = segments[segment_index];
            read_word(segment, offset).filter(|&candidate| candidate == word)?;
            let preceding = literal.iter().rev().zip(segment[..offset].iter().rev());
            let before = preceding.take_while(|(left, right)| left == right).count();
            let after = count_common_prefix(&witness[position..], &segment[offset..]);
            (before + after >= MIN_COPY_BYTES).then_some((segment_index, offset, before, after))
        };
        let mut continuations = cursors.iter().copied().enumerate();
        let continuation =
            literal.len().is_multiple_of(HASH_BYTES).then(|| continuations.find_map(measure_match));
        let found = continuation.flatten().or_else(|| measure_match(index.find_position(word)?));
        let Some((segment_index, offset, before, after)) = found else {
            position += 1;
            continue;
        };
        let jump = (offset - before) as isize - cursors[segment_index] as isize;
        append_instruction(
            &literal[..literal.len() - before],
            (segment_index, jump, before + after),
        );
        cursors[segment_index] = offset + after;
        position += after;
        literal_start = position;
    }
    append_instruction(&witness[literal_start..], (0, 0, 0));
    delta
}

/// Returns the witness of the untrusted `delta`, which must have exactly `witness_bytes`.
pub fn decode_delta(
    mut delta: &[u8],
    segments: &[&[u8]],
    witness_bytes: usize,
) -> io::Result<Vec<u8>> {
    let (mut witness, mut cursors) = (Vec::with_capacity(witness_bytes), [0; MAX_SEGMENT_COUNT]);
    let build_size_error =
        || build_invalid_data(format!("the delta does not yield witness_bytes {witness_bytes}"));
    while let Some(&tag) = delta.split_off_first() {
        let literal_bytes = if tag & HAS_LITERAL == 0 { 0 } else { read_varint(&mut delta)? };
        let literal = delta.split_off(..literal_bytes).ok_or(io::ErrorKind::UnexpectedEof)?;
        let zigzag: u32 = if tag & HAS_JUMP == 0 { 0 } else { read_varint(&mut delta)? };
        let jump = (zigzag >> 1) as isize ^ -((zigzag & 1) as isize);
        let copy_bytes = match usize::from(tag >> HASH_COUNT_SHIFT) {
            0 => read_varint(&mut delta)?,
            hash_count => hash_count * HASH_BYTES,
        };
        let segment_index = usize::from(tag) % MAX_SEGMENT_COUNT;
        let cursor = &mut cursors[segment_index];
        let start = usize::wrapping_add_signed(*cursor, jump);
        let copy = (segments.get(segment_index))
            .and_then(|segment| segment.get(start..)?.get(..copy_bytes))
            .ok_or_else(|| {
                build_invalid_data(format!(
                    "segment {segment_index} lacks {copy_bytes} bytes at offset {start}"
                ))
            })?;
        *cursor = start + copy_bytes;
        if witness.len() + literal.len() + copy.len() > witness_bytes {
            return Err(build_size_error());
        }
        witness.extend_from_slice(literal);
        witness.extend_from_slice(copy);
    }
    if witness.len() == witness_bytes { Ok(witness) } else { Err(build_size_error()) }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn encode_and_decode(witness: &[u8], segments: &[Vec<u8>]) -> usize {
        let segments = Vec::from_iter(segments.iter().map(Vec::as_slice));
        let delta = encode_delta(witness, &segments);
        assert_eq!(decode_delta(&delta, &segments, witness.len()).unwrap(), witness);
        delta.len()
    }

    #[test]
    fn interleaved_hashes_take_at_most_one_byte_each() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut witness, mut segments) = (Vec::new(), vec![Vec::new(); MAX_SEGMENT_COUNT]);
        for _ in 0..5000 {
            let hash: [u8; HASH_BYTES] = rng.random();
            witness.extend(hash);
            segments[rng.random_range(0..MAX_SEGMENT_COUNT)].extend(hash);
        }
        let delta_bytes = encode_and_decode(&witness, &segments);
        assert!(delta_bytes <= 5000, "delta_bytes={delta_bytes}");
    }

    #[test]
    fn restores_any_mix_of_copies_and_literals() {
        for seed in 0..300 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            // A small alphabet causes overlapping and accidental matches.
            let max_byte = [1, 255][seed as usize % 2];
            let draw_bytes = |rng: &mut ChaCha8Rng, max_count| -> Vec<u8> {
                (0..rng.random_range(0..max_count))
                    .map(|_| rng.random_range(0..=max_byte))
                    .collect()
            };
            let segments = Vec::from_iter((0..=seed % 8).map(|_| draw_bytes(&mut rng, 600)));
            let mut witness = Vec::new();
            for _ in 0..seed % 20 {
                let segment = &segments[rng.random_range(0..segments.len())];
                let start = rng.random_range(0..=segment.len());
                witness.extend(&segment[start..rng.random_range(start..=segment.len())]);
                witness.extend(draw_bytes(&mut rng, 40));
            }
            encode_and_decode(&witness, &segments);
        }
    }

    #[test]
    fn refuses_copies_outside_a_segment_and_other_sizes() {
        let segment = [7; HASH_BYTES];
        let one_hash = 1 << HASH_COUNT_SHIFT;
        assert_eq!(decode_delta(&[one_hash], &[&segment], 32).unwrap(), segment);
        for (delta, witness_bytes, expected) in [
            (&[one_hash][..], 31, "the delta does not yield witness_bytes 31"),
            (&[one_hash], 33, "the delta does not yield witness_bytes 33"),
            (&[one_hash, one_hash], 64, "segment 0 lacks 32 bytes at offset 32"),
            (&[one_hash | 1], 32, "segment 1 lacks 32 bytes at offset 0"),
            (&[one_hash | HAS_JUMP, 2], 32, "segment 0 lacks 32 bytes at offset 1"),
            (&[HAS_LITERAL, 2, 0], 2, "unexpected end of file"),
        ] {
            let error = decode_delta(delta, &[&segment], witness_bytes).unwrap_err();
            assert_eq!(error.to_string(), expected);
        }
        assert!(decode_delta(&[one_hash | HAS_JUMP, 1], &[&segment], 32).is_err());
    }
}
