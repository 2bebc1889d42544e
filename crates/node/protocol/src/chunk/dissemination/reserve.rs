//! The parts that a standby or the producer holds for members that lack some.

use std::collections::BTreeSet;
use std::sync::Arc;

use basalt_types::{Bitmap, ValidatorId};

use crate::chunk::ChunkHeight;
use crate::{Event, HeightMessage, WitnessPart, context::Context};

pub(super) struct Reserve {
    parts: Vec<Arc<WitnessPart>>,
    /// The validators that may request each part once.
    members: Vec<ValidatorId>,
    served: BTreeSet<(ValidatorId, u16)>,
    /// The producer's limit of parts for each member. Faulty members could exhaust a shared limit.
    max_served_count: Option<usize>,
}

impl Reserve {
    /// Returns the empty reserve of a standby.
    pub fn new(members: Vec<ValidatorId>) -> Self {
        Self { parts: Vec::new(), members, served: BTreeSet::new(), max_served_count: None }
    }

    /// Returns the reserve of the producer of `parts`.
    pub fn from_payload(parts: Vec<Arc<WitnessPart>>, members: Vec<ValidatorId>) -> Self {
        let data_part_count = usize::from(parts[0].manifest.layout.data_part_count);
        Self { parts, max_served_count: Some(data_part_count), ..Self::new(members) }
    }

    pub fn add_part(&mut self, part: Arc<WitnessPart>) {
        self.parts.push(part);
    }

    pub fn serve_request(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        from: ValidatorId,
        indexes: &Bitmap,
    ) {
        if !self.members.contains(&from) {
            return;
        }
        for part in self.parts.iter().filter(|part| indexes.contains(part.index.into())) {
            let served_count = self.served.range((from, 0)..=(from, u16::MAX)).count();
            if self.max_served_count.is_none_or(|max_count| served_count < max_count)
                && self.served.insert((from, part.index))
            {
                let (part, standby_indexes) = (part.clone(), Bitmap::default());
                height.send(context, [from], HeightMessage::WitnessPart { part, standby_indexes });
                let is_producer = self.max_served_count.is_some();
                context.outbox.report_event(Event::PartResent { is_producer });
            }
        }
    }
}
