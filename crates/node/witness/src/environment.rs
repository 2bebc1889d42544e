//! All that dissemination reads of its node, and all that it asks of it.

use std::{sync::Arc, time::Duration};

use basalt_kernel::{Identity, Pings, Reachability, Timers};
use basalt_types::{Bitmap, ChainSpec, ShardId, ValidatorId};
use rand_chacha::ChaCha8Rng;

use crate::{PartRoles, PayloadFormat, PayloadId, RelayHistory, Route, WitnessPart};

/// A producer's local settings. The node's configuration documents each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct DisseminationConfig {
    pub part_bytes: usize,
    pub spare_part_percent: usize,
    pub standby_part_percent: usize,
    pub max_upload_bytes: usize,
    pub max_direct_bytes: usize,
    pub route_by_round_trip: bool,
}

/// A message about the parts of one height. The caller adds the height and the wire encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum PartMessage {
    /// For [`crate::Dissemination::handle_part`].
    WitnessPart { part: Arc<WitnessPart>, roles: PartRoles },
    /// For [`crate::Dissemination::relay_part`].
    RelayPart { part: Arc<WitnessPart>, routes: Vec<Route> },
    /// For [`crate::Dissemination::handle_refusal`].
    RelayRefusal { payload_id: PayloadId, index: u16 },
    /// For [`crate::Dissemination::handle_request`].
    PartRequest { payload_id: PayloadId, indexes: Bitmap },
}

/// Something that the caller must do or may report.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Output {
    /// Send `message` to each recipient, which may be this node itself.
    Send { recipients: Vec<ValidatorId>, message: PartMessage },
    /// Ban `peer`, which has sent something that no honest node sends.
    Ban { peer: ValidatorId, reason: &'static str },
    /// This node has received its first part of a payload that it must validate.
    FirstPartReceived(ShardId),
    /// The parts of such a payload decode.
    WitnessReceived(ShardId),
    /// This node has forwarded a part of a witness or delta as its relay.
    PartRelayed(ShardId),
    /// This node has sent a payload of its chunk. `byte_count` is the sum over all members.
    PayloadSent { format: PayloadFormat, byte_count: usize },
    /// This node has sent a requested part, as a standby or as the producer.
    PartResent { is_producer: bool },
}

/// What a validator lends to one call of a [`crate::Dissemination`].
#[allow(missing_docs)]
pub struct Environment<'a> {
    pub spec: &'a ChainSpec,
    pub config: DisseminationConfig,
    pub identity: &'a Identity,
    pub pings: &'a Pings,
    pub reachability: &'a Reachability,
    pub timers: &'a mut Timers,
    pub rng: &'a mut ChaCha8Rng,
    pub relay_history: &'a mut RelayHistory,
    pub outputs: &'a mut Vec<Output>,
}

impl Environment<'_> {
    pub(crate) fn send(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: PartMessage,
    ) {
        self.outputs.push(Output::Send { recipients: recipients.into_iter().collect(), message });
    }

    pub(crate) fn ban_peer(&mut self, peer: ValidatorId, reason: &'static str) {
        self.outputs.push(Output::Ban { peer, reason });
    }

    /// Returns the round trip to `peer` without queueing, if it is known and routing may use it.
    pub(crate) fn get_round_trip(&self, peer: ValidatorId) -> Option<Duration> {
        self.pings.get_round_trip(peer).filter(|_| self.config.route_by_round_trip)
    }
}
