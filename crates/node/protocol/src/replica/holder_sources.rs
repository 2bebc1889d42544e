//! Chooses the holders from which a replica downloads a certified snapshot.
//!
//! The chain does not record who signed for a slice, so every holder that was drawn is a source.

use std::{ops::Range, sync::Arc};

use basalt_chain::{ChainHead, SnapshotCycle};
use basalt_types::{PeerId, ValidatorId};

use crate::sync::part_sources::PartSources;

pub(super) struct HolderSources {
    pub cycle: Arc<SnapshotCycle>,
    /// Number of abandoned downloads.
    pub failure_count: u32,
    slices: Vec<(Range<u32>, PartSources)>,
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
            (cycle.get_slice_parts(slice.index), PartSources::new(holders))
        });
        Self { slices: slices.collect(), cycle, failure_count: 0 }
    }

    pub fn get_sources(&mut self, part_index: u32) -> &mut PartSources {
        let slice = self.slices.iter_mut().find(|(parts, _)| parts.contains(&part_index));
        &mut slice.expect("the slices cover the snapshot").1
    }
}
