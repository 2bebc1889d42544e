//! Single-use, unordered nonces.
//!
//! A set stores a floor, below which every nonce is unusable, and the used ranges above it. The gap
//! below a range opened at the first height that used any higher nonce. It stays usable for
//! `max_expiry_blocks` more heights, which is as long as a transaction signed before that height
//! can remain valid. After that, the floor moves over it.

use std::io::{self, Read, Write};
use std::ops::DerefMut;

use basalt_types::encoding::{build_invalid_data, read_varint, write_varint};
use basalt_types::{Height, Nonce};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use thin_vec::ThinVec;

/// Maximum number of used ranges above the floor. A nonce that needs one more is deferred.
pub const MAX_NONCE_RANGES: usize = 1024;
/// Nonces below this value may be used in any order.
const UNRESTRICTED_NONCE_LIMIT: u64 = 1 << 63;
/// Above [`UNRESTRICTED_NONCE_LIMIT`], a nonce must skip fewer than this many others. Otherwise one
/// mistaken nonce could exhaust an account's nonces and lock its funds.
const MAX_NONCE_SKIP: u64 = 1 << 20;

/// A nonce or a sequence number that an account cannot use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum NonceError {
    #[error("nonce {nonce} is used, or a higher nonce was used over max_expiry_blocks ago")]
    Used { nonce: Nonce },
    #[error("nonce {nonce} must be below {limit}")]
    TooHigh { nonce: Nonce, limit: Nonce },
    #[error("nonce {nonce} would exceed the limit of {MAX_NONCE_RANGES} gaps between used nonces")]
    TooManyGaps { nonce: Nonce },
    #[error("sequence {number} is used, and the account's next is {expected}")]
    SequenceUsed { number: u64, expected: u64 },
    #[error("sequence {number} must wait for the account's next, which is {expected}")]
    SequenceAhead { number: u64, expected: u64 },
}

/// The used nonces `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UsedRange {
    start: u64,
    end: u64,
    /// The height at which the gap below `start` opened. It never decreases along a set.
    gap_opened_at: Height,
}

/// The storage of a set's ranges.
pub trait RangeList: DerefMut<Target = [UsedRange]> + for<'a> From<&'a [UsedRange]> {
    /// Creates an empty list.
    fn with_capacity(range_count: usize) -> Self;
    /// Inserts `range` before `index`.
    fn insert(&mut self, index: usize, range: UsedRange);
    /// Keeps the first `range_count` ranges.
    fn truncate(&mut self, range_count: usize);

    /// Removes `removed_count` ranges, starting at `index`.
    fn remove_ranges(&mut self, index: usize, removed_count: usize) {
        self[index..].rotate_left(removed_count);
        self.truncate(self.len() - removed_count);
    }
}

/// Takes 8 bytes in each account of a shard's state.
pub type HeapRanges = ThinVec<UsedRange>;
/// Takes 32 bytes, and saves execution an allocation for each sender with one gap.
pub type InlineRanges = SmallVec<[UsedRange; 1]>;

macro_rules! impl_range_list {
    ($($list:ty),*) => {$(
        impl RangeList for $list {
            fn with_capacity(range_count: usize) -> Self {
                Self::with_capacity(range_count)
            }

            fn insert(&mut self, index: usize, range: UsedRange) {
                self.insert(index, range);
            }

            fn truncate(&mut self, range_count: usize) {
                self.truncate(range_count);
            }
        }
    )*};
}

impl_range_list!(HeapRanges, InlineRanges);

/// The nonces that an account can no longer use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NonceSet<Ranges = HeapRanges> {
    floor: u64,
    ranges: Ranges,
}

impl Default for NonceSet {
    fn default() -> Self {
        Self { floor: 0, ranges: HeapRanges::new() }
    }
}

impl<Ranges: RangeList> NonceSet<Ranges> {
    /// Returns a copy with another storage and no spare capacity.
    pub(crate) fn convert_storage<Other: RangeList>(&self) -> NonceSet<Other> {
        NonceSet { floor: self.floor, ranges: self.ranges[..].into() }
    }

    /// Every nonce below the floor is unusable.
    pub fn floor(&self) -> Nonce {
        Nonce(self.floor)
    }

    /// Number of used ranges above the floor, which equals the number of gaps.
    pub fn range_count(&self) -> usize {
        self.ranges.len()
    }

    /// Returns the highest used nonce, or `None` if no nonce is used.
    pub fn get_highest_used(&self) -> Option<Nonce> {
        self.get_next_nonce().0.checked_sub(1).map(Nonce)
    }

    /// Returns the lowest nonce above all used ones.
    pub fn get_next_nonce(&self) -> Nonce {
        Nonce(self.get_gap_start(self.ranges.len()))
    }

    /// Checks that [`Self::insert`] would succeed.
    pub fn validate(
        &self,
        nonce: Nonce,
        height: Height,
        max_expiry_blocks: u32,
    ) -> Result<(), NonceError> {
        let limit = self.get_next_nonce().0.saturating_add(MAX_NONCE_SKIP);
        let limit = Nonce(limit.max(UNRESTRICTED_NONCE_LIMIT));
        if nonce >= limit {
            return Err(NonceError::TooHigh { nonce, limit });
        }
        let closed_count = self.count_closed_gaps(height, max_expiry_blocks);
        let gap_index = self.find_gap(nonce);
        if gap_index < closed_count || nonce.0 < self.get_gap_start(gap_index) {
            return Err(NonceError::Used { nonce });
        }
        let is_full = self.ranges.len() - closed_count == MAX_NONCE_RANGES;
        if is_full && self.check_adjacency(gap_index, nonce) == (false, false) {
            return Err(NonceError::TooManyGaps { nonce });
        }
        Ok(())
    }

    /// Uses `nonce` at `height` and moves the floor over closed gaps. An error changes nothing.
    pub fn insert(
        &mut self,
        nonce: Nonce,
        height: Height,
        max_expiry_blocks: u32,
    ) -> Result<(), NonceError> {
        self.validate(nonce, height, max_expiry_blocks)?;
        let closed_count = self.count_closed_gaps(height, max_expiry_blocks);
        self.floor = self.get_gap_start(closed_count);
        self.ranges.remove_ranges(0, closed_count);

        let (index, start, end) = (self.find_gap(nonce), nonce.0, nonce.0 + 1);
        match self.check_adjacency(index, nonce) {
            (true, is_last_of_gap) => {
                let end = if is_last_of_gap { self.ranges[index].end } else { end };
                self.ranges.remove_ranges(index, is_last_of_gap.into());
                match index.checked_sub(1) {
                    Some(lower_index) => self.ranges[lower_index].end = end,
                    None => self.floor = end,
                }
            }
            (false, true) => self.ranges[index].start = start,
            (false, false) => {
                let gap_opened_at =
                    self.ranges.get(index).map_or(height, |next| next.gap_opened_at);
                self.ranges.insert(index, UsedRange { start, end, gap_opened_at });
            }
        }
        Ok(())
    }

    fn count_closed_gaps(&self, height: Height, max_expiry_blocks: u32) -> usize {
        let oldest_open = height.saturating_sub(max_expiry_blocks.into());
        self.ranges.partition_point(|range| range.gap_opened_at < oldest_open)
    }

    /// Returns the index of the first range that starts above `nonce`.
    fn find_gap(&self, nonce: Nonce) -> usize {
        self.ranges.partition_point(|range| range.start <= nonce.0)
    }

    fn get_gap_start(&self, gap_index: usize) -> u64 {
        self.ranges[..gap_index].last().map_or(self.floor, |range| range.end)
    }

    /// Returns whether `nonce` is the first, and whether it is the last, of its gap.
    fn check_adjacency(&self, gap_index: usize, nonce: Nonce) -> (bool, bool) {
        let is_last = self.ranges.get(gap_index).is_some_and(|next| next.start == nonce.0 + 1);
        (self.get_gap_start(gap_index) == nonce.0, is_last)
    }
}

impl<Ranges: RangeList> BorshSerialize for NonceSet<Ranges> {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_varint(&self.floor, writer)?;
        write_varint(&(self.ranges.len() as u64), writer)?;
        let (mut previous_end, mut previous_height) = (self.floor, 0);
        for range in self.ranges.iter() {
            write_varint(&(range.start - previous_end), writer)?;
            write_varint(&(range.end - range.start), writer)?;
            write_varint(&(range.gap_opened_at.0 - previous_height), writer)?;
            (previous_end, previous_height) = (range.end, range.gap_opened_at.0);
        }
        Ok(())
    }
}

fn read_offset(reader: &mut impl Read, base: u64, min_delta: u64) -> io::Result<u64> {
    let delta: u64 = read_varint(reader)?;
    let value = base.checked_add(delta).filter(|_| delta >= min_delta);
    value.ok_or_else(|| build_invalid_data("a nonce range or gap is empty or exceeds 64 bits"))
}

impl<Ranges: RangeList> BorshDeserialize for NonceSet<Ranges> {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (floor, range_count): (u64, usize) = (read_varint(reader)?, read_varint(reader)?);
        if range_count > MAX_NONCE_RANGES {
            return Err(build_invalid_data("range_count exceeds MAX_NONCE_RANGES"));
        }
        let mut ranges = Ranges::with_capacity(range_count);
        let (mut end, mut height) = (floor, 0);
        for index in 0..range_count {
            let start = read_offset(reader, end, 1)?;
            end = read_offset(reader, start, 1)?;
            height = read_offset(reader, height, 0)?;
            ranges.insert(index, UsedRange { start, end, gap_opened_at: Height(height) });
        }
        Ok(Self { floor, ranges })
    }
}
