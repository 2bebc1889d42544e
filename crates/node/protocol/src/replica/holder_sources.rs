//! Chooses the holders from which a replica downloads a certified snapshot.
//!
//! The chain does not record who signed for a slice. Requests therefore go to its holders in turn,
//! until one of them serves a part. That one is asked until it fails.

use std::{ops::Range, sync::Arc};

use basalt_chain::{ChainHead, SnapshotCycle};
use basalt_types::{PeerId, ValidatorId};

use crate::context::Context;

struct SliceSources {
    parts: Range<u32>,
    holders: Vec<PeerId>,
    next_index: usize,
    responsive: Option<PeerId>,
}

pub(super) struct HolderSources {
    pub cycle: Arc<SnapshotCycle>,
    /// Number of abandoned downloads.
    pub failure_count: u32,
    slices: Vec<SliceSources>,
}

impl HolderSources {
    pub fn new(head: &ChainHead, own_id: Option<ValidatorId>, cycle: Arc<SnapshotCycle>) -> Self {
        let get_region = |id| head.topology().get_region_index(id);
        let slices = cycle.iter_slices().map(|slice| {
            let drawn = head.draw_holders(&cycle, slice.index);
            let mut holders = drawn.members().to_vec();
            // The initial holders store the slice unless they have failed, so nearby ones go first.
            holders[..drawn.initial_members().len()]
                .sort_by_key(|&id| own_id.map(get_region) != Some(get_region(id)));
            let holders = holders.into_iter().map(PeerId::from).collect();
            let parts = cycle.get_slice_parts(slice.index);
            SliceSources { parts, holders, next_index: 0, responsive: None }
        });
        Self { slices: slices.collect(), cycle, failure_count: 0 }
    }

    fn get_slice(&mut self, part_index: u32) -> &mut SliceSources {
        let slice = self.slices.iter_mut().find(|slice| slice.parts.contains(&part_index));
        slice.expect("the slices cover the snapshot")
    }

    /// Returns whom to ask for the part at `part_index`, unless all of its holders are banned.
    pub fn choose_source(&mut self, context: &Context, part_index: u32) -> Option<PeerId> {
        let is_usable = |&peer: &PeerId| !context.peers.is_banned(&context.timers, peer);
        let SliceSources { holders, next_index, responsive, .. } = self.get_slice(part_index);
        let take_next = |_| {
            let holder = holders[*next_index];
            *next_index = (*next_index + 1) % holders.len();
            holder
        };
        responsive.iter().copied().chain((0..holders.len()).map(take_next)).find(is_usable)
    }

    pub fn record_success(&mut self, part_index: u32, source: PeerId) {
        self.get_slice(part_index).responsive = Some(source);
    }

    pub fn record_timeout(&mut self, part_index: u32, source: PeerId) {
        self.get_slice(part_index).responsive.take_if(|responsive| *responsive == source);
    }
}
