//! The parts that a standby or the producer holds for members that lack some.

use std::collections::BTreeSet;
use std::sync::Arc;

use basalt_types::{Bitmap, ValidatorId};

use super::routes::{Route, group_by_region};
use crate::{ChunkHeight, Environment, Output, PartMessage, PartRoles, WitnessPart};

#[derive(Default)]
pub(super) struct Reserve {
    parts: Vec<Arc<WitnessPart>>,
    /// The validators that may request each part once.
    members: Vec<ValidatorId>,
    /// Those whose requests arrived before the first part. The producer uploads standby parts last.
    early_requesters: BTreeSet<ValidatorId>,
    served: BTreeSet<(ValidatorId, u16)>,
    /// The producer's limit of parts for each member. Faulty members could exhaust a shared limit.
    max_served_count: Option<usize>,
}

impl Reserve {
    /// Returns the reserve of the producer of `parts`.
    pub fn from_payload(parts: Vec<Arc<WitnessPart>>, members: Vec<ValidatorId>) -> Self {
        let data_part_count = usize::from(parts[0].manifest.layout.data_part_count);
        Self { parts, members, max_served_count: Some(data_part_count), ..Self::default() }
    }

    /// Holds `part` as a standby for `members`.
    pub fn add_part(
        &mut self,
        environment: &mut Environment,
        part: Arc<WitnessPart>,
        members: &[ValidatorId],
    ) {
        if self.parts.is_empty() {
            self.members = members.to_vec();
        }
        let indexes = Bitmap::from_indexes(part.manifest.layout.count_parts(), [part.index.into()]);
        self.parts.push(part);
        for requester in std::mem::take(&mut self.early_requesters) {
            self.serve_request(environment, requester, &indexes);
        }
    }

    /// Sends the producer's part `index` to the members whom `routes` would have given it at once.
    pub fn copy_part(
        &self,
        environment: &mut Environment,
        height: &ChunkHeight,
        index: u16,
        routes: Vec<Route>,
    ) {
        let mut regions = group_by_region(height, environment.identity.id, &self.members);
        for Route { region_index, roles } in routes {
            if roles.active.contains(index.into()) {
                let part = self.parts[usize::from(index)].clone();
                let members = regions.remove(&region_index).unwrap_or_default();
                environment.send(members, PartMessage::WitnessPart { part, roles });
            }
        }
    }

    pub fn serve_request(
        &mut self,
        environment: &mut Environment,
        from: ValidatorId,
        indexes: &Bitmap,
    ) {
        if self.parts.is_empty() {
            self.early_requesters.insert(from);
        }
        if !self.members.contains(&from) {
            return;
        }
        for part in self.parts.iter().filter(|part| indexes.contains(part.index.into())) {
            let served_count = self.served.range((from, 0)..=(from, u16::MAX)).count();
            if self.max_served_count.is_none_or(|max_count| served_count < max_count)
                && self.served.insert((from, part.index))
            {
                let (part, roles) = (part.clone(), PartRoles::default());
                environment.send([from], PartMessage::WitnessPart { part, roles });
                let is_producer = self.max_served_count.is_some();
                environment.outputs.push(Output::PartResent { is_producer });
            }
        }
    }
}
