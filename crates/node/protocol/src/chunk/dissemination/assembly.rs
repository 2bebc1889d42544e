//! A member's collection of one payload's parts, and its requests for missing ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_types::{Bitmap, ValidatorId};
use bytes::Bytes;
use rand::seq::SliceRandom;

use super::routes::group_by_region;
use crate::chunk::ChunkHeight;
use crate::context::{Context, timers::Timers};
use crate::{HeightMessage, Manifest, WitnessPart};

/// Whom a member asks next. Each step follows the manifest's repair delay without a new part.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RepairStep {
    /// One standby for each missing part.
    #[default]
    NeededStandbys,
    AllStandbys,
    Producer,
    Finished,
}

#[derive(Default)]
pub(super) struct Assembly {
    parts: BTreeMap<u16, Bytes>,
    /// The parts that any relay has said standbys hold.
    standby_indexes: BTreeSet<u16>,
    repair_step: RepairStep,
    /// The time of the latest new part or request.
    idle_since: Duration,
}

impl Assembly {
    pub fn lacks_part(&self, index: u16) -> bool {
        !self.parts.contains_key(&index)
    }

    /// Adds the verified `part`, and returns all parts once they decode.
    pub fn add_part(
        &mut self,
        timers: &Timers,
        part: &WitnessPart,
        standby_indexes: &Bitmap,
    ) -> Option<BTreeMap<u16, Bytes>> {
        let layout = part.manifest.layout;
        let indexes = 0..layout.count_parts() as u16;
        self.standby_indexes
            .extend(indexes.filter(|&index| standby_indexes.contains(index.into())));
        self.parts.insert(part.index, part.bytes.clone());
        self.idle_since = timers.now();
        (self.parts.len() == usize::from(layout.data_part_count))
            .then(|| std::mem::take(&mut self.parts))
    }

    pub fn pull_missing_parts(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        manifest: &Manifest,
        recipients: &[ValidatorId],
    ) {
        let delay = Duration::from_millis(manifest.repair_delay_ms.into());
        while self.repair_step != RepairStep::Finished
            && !self.parts.is_empty()
            && context.timers.poll_deadline(self.idle_since + delay).is_ready()
            && !context.timers.has_passed(height.get_expiry())
        {
            self.idle_since = context.timers.now();
            self.repair_step = self.send_requests(context, height, manifest, recipients);
        }
    }

    /// Performs the current repair step and returns the next.
    fn send_requests(
        &self,
        context: &mut Context,
        height: &ChunkHeight,
        manifest: &Manifest,
        recipients: &[ValidatorId],
    ) -> RepairStep {
        let (duties, own_id) = (height.duties(), context.chain.identity().id);
        let missing_count = usize::from(manifest.layout.data_part_count) - self.parts.len();
        let is_missing = |index: &u16| self.lacks_part(*index);
        let mut indexes = Vec::from_iter(self.standby_indexes.iter().copied().filter(is_missing));
        if indexes.is_empty() || self.repair_step == RepairStep::Producer {
            // The last parts are the least likely to be in transit through a relay.
            let indexes = (0..manifest.layout.count_parts() as u16).rev().filter(is_missing);
            let producer = manifest.get_producer(duties);
            send_request(context, height, manifest, producer, indexes.take(missing_count));
            return RepairStep::Finished;
        }
        let is_first_step = self.repair_step == RepairStep::NeededStandbys;
        if is_first_step {
            indexes.shuffle(&mut context.rng);
            indexes.truncate(missing_count);
        }
        let (region_index, _) = group_by_region(height, manifest.get_producer(duties), recipients)
            .into_iter()
            .find(|(_, members)| members.contains(&own_id))
            .expect("only recipients collect parts");
        for index in indexes {
            let standby = manifest.get_relay(duties, region_index, index);
            send_request(context, height, manifest, standby, [index]);
        }
        if is_first_step { RepairStep::AllStandbys } else { RepairStep::Producer }
    }
}

fn send_request(
    context: &mut Context,
    height: &ChunkHeight,
    manifest: &Manifest,
    holder: ValidatorId,
    indexes: impl IntoIterator<Item = u16>,
) {
    let indexes = indexes.into_iter().map(usize::from);
    let indexes = Bitmap::from_indexes(manifest.layout.count_parts(), indexes);
    let payload_id = manifest.get_payload_id();
    height.send(context, [holder], HeightMessage::PartRequest { payload_id, indexes });
}
