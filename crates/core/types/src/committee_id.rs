//! The name of one of the committees that a shard has at one height.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A committee can skip only one of this many regions with the most stake.
pub const MAX_SKIPPABLE_REGIONS: u8 = 8;

/// An encoding with this bit has a region index above its `REGIONAL_SEAT_BITS` lowest bits. Before
/// version 5 it was a seat count that no committee has.
const REGIONAL_FLAG: u16 = 1 << 15;
const REGIONAL_SEAT_BITS: u32 = 12;

/// Selects a sequence of seats and a prefix of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitteeId(u16);

impl CommitteeId {
    /// Returns `None` if no committee can have these values.
    pub fn new(seat_count: u16, skipped_region: Option<u8>) -> Option<Self> {
        let Some(index) = skipped_region else {
            return (seat_count < REGIONAL_FLAG).then_some(Self(seat_count));
        };
        (index < MAX_SKIPPABLE_REGIONS && seat_count < 1 << REGIONAL_SEAT_BITS)
            .then(|| Self(REGIONAL_FLAG | u16::from(index) << REGIONAL_SEAT_BITS | seat_count))
    }

    /// The length of the prefix.
    pub fn seat_count(self) -> u16 {
        match self.skipped_region() {
            Some(_) => self.0 % (1 << REGIONAL_SEAT_BITS),
            None => self.0,
        }
    }

    /// The region whose validators get no seats, as an index into the regions of the committee's epoch.
    pub fn skipped_region(self) -> Option<u8> {
        self.0.checked_sub(REGIONAL_FLAG).map(|bits| (bits >> REGIONAL_SEAT_BITS) as u8)
    }
}

impl From<u16> for CommitteeId {
    /// Returns the id of the committee with `seat_count` seats that skips no region.
    fn from(seat_count: u16) -> Self {
        Self(seat_count.min(REGIONAL_FLAG - 1))
    }
}

impl fmt::Display for CommitteeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seat_count {}", self.seat_count())?;
        match self.skipped_region() {
            Some(index) => write!(formatter, " and skipped_region {index}"),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_encoding_has_its_own_id_and_plain_ones_are_seat_counts() {
        for bits in 0..=u16::MAX {
            let id: CommitteeId = borsh::from_slice(&bits.to_le_bytes()).unwrap();
            assert_eq!(CommitteeId::new(id.seat_count(), id.skipped_region()), Some(id));
            assert_eq!(id == bits.into(), bits < REGIONAL_FLAG, "bits {bits}");
        }
        for (seat_count, skipped_region) in [(1 << 15, None), (4096, Some(0)), (1, Some(8))] {
            assert_eq!(CommitteeId::new(seat_count, skipped_region), None);
        }
    }
}
