//! The members to which a producer sends a payload.

use std::collections::BTreeSet;

use basalt_chain::Committee;
use basalt_types::{Bitmap, ValidatorId};

/// The validators that get a witness.
#[derive(Clone)]
pub struct Recipients {
    /// The seats that may certify the chunk.
    pub committee: Committee,
    /// Its members, without the skipped ones.
    pub members: Vec<ValidatorId>,
    /// The validators that are not expected to endorse or relay.
    pub uncounted: BTreeSet<ValidatorId>,
    /// Those of them that get no witness.
    pub unreachable: BTreeSet<ValidatorId>,
}

impl Recipients {
    /// Returns the bitmap of the committee's members that get no witness.
    pub fn build_skipped_bitmap(&self) -> Bitmap {
        let drawn = &self.committee.members;
        let indexes =
            (0..drawn.len()).filter(|&index| !self.members.contains(&drawn[index].validator));
        Bitmap::from_indexes(drawn.len(), indexes)
    }
}
