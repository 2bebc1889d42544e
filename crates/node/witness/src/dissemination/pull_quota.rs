//! How many parts of a payload its producer sends to each member that requests some.
//!
//! A request is unverified, and a fifth of the members could make the producer upload a dozen witnesses.
//! A limit that all members share would let them exclude the honest ones.
//!
//! - Every member gets an eighth of the data parts, and at least [`MIN_PART_COUNT`]. Relays and standbys
//!   rarely leave it with more missing.
//! - The first [`MAX_SINGLE_PULLS`] members that request more get one witness's worth.
//! - Half of a region's members have requested more: Its relays have failed, so all of them get that.

use std::collections::BTreeMap;

use basalt_types::{Bitmap, ValidatorId};

use crate::PartLayout;

const SHARE_DIVISOR: usize = 8;
const MIN_PART_COUNT: usize = 2;
const MAX_SINGLE_PULLS: usize = 2;

pub(super) struct PullQuota {
    layout: PartLayout,
    /// The members that each region's relays serve.
    regions: Vec<Vec<ValidatorId>>,
    /// The first request of each member that exceeds its share.
    large_requests: BTreeMap<ValidatorId, Bitmap>,
}

impl PullQuota {
    pub fn new(layout: PartLayout, regions: Vec<Vec<ValidatorId>>) -> Self {
        Self { layout, regions, large_requests: BTreeMap::new() }
    }

    /// Returns the requests to serve now, each with its member's limit of parts for the payload.
    pub fn admit_request(
        &mut self,
        member: ValidatorId,
        indexes: &Bitmap,
    ) -> Vec<(ValidatorId, Bitmap, usize)> {
        let data_part_count = usize::from(self.layout.data_part_count);
        let share =
            data_part_count.div_ceil(SHARE_DIVISOR).max(MIN_PART_COUNT).min(data_part_count);
        let part_count = self.layout.count_parts();
        let indexes = Bitmap::from_indexes(
            part_count,
            (0..part_count).filter(|&index| indexes.contains(index)),
        );
        if indexes.iter().count() <= share || share == data_part_count {
            return vec![(member, indexes, share)];
        }
        self.large_requests.entry(member).or_insert_with(|| indexes.clone());
        let region = self.regions.iter().find(|members| members.contains(&member));
        let members = region.map_or(&[][..], Vec::as_slice);
        let requests =
            Vec::from_iter(members.iter().filter_map(|id| {
                Some((*id, self.large_requests.get(id)?.clone(), data_part_count))
            }));
        if 2 * requests.len() >= members.len() {
            return requests;
        }
        let is_single = self.large_requests.len() <= MAX_SINGLE_PULLS;
        vec![(member, indexes, if is_single { data_part_count } else { share })]
    }
}
