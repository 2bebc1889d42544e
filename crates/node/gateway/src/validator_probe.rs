//! Finds the validators that a node cannot reach.
//!
//! A suspended process can keep its connection, and during a halt no block shows who is running. A
//! stalled node therefore queries every validator, but only while its status or metrics are read.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use basalt_types::{Height, ValidatorId};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::{Gateway, replica::encode_ping};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ValidatorProbe {
    started_at: Option<Instant>,
    /// The head at the start of the latest complete probe. Its result holds only for that head.
    head_height: Height,
    unanswered_ids: BTreeSet<ValidatorId>,
}

impl Gateway {
    /// Returns the other validators that have no connection or did not answer the latest probe.
    /// Starts a probe in the background if the node is stalled.
    pub(crate) fn list_unreachable_validators(self: &Arc<Self>) -> Vec<ValidatorId> {
        let head_height = self.chain.get_head_height();
        let validators = self.spec.get_validator_set(head_height.next());
        let peers = validators.iter_validators().filter(|&id| Some(id) != self.validator);
        let is_stalled = self.backend.get_health().is_stalled;
        let mut probe = self.validator_probe.lock();
        if is_stalled && probe.started_at.is_none_or(|time| time.elapsed() >= MIN_PROBE_INTERVAL) {
            probe.started_at = Some(Instant::now());
            tokio::spawn(self.clone().probe_validators(peers.clone().collect(), head_height));
        }
        let is_unreachable = |id: &ValidatorId| {
            !self.backend.is_peer_connected((*id).into())
                || (probe.head_height == head_height && probe.unanswered_ids.contains(id))
        };
        peers.filter(is_unreachable).collect()
    }

    async fn probe_validators(self: Arc<Self>, ids: Vec<ValidatorId>, head_height: Height) {
        let send_ping = async |id: ValidatorId| {
            let reply = timeout(PROBE_TIMEOUT, self.backend.query_peer(id.into(), encode_ping()));
            reply.await.ok().flatten().is_none().then_some(id)
        };
        let unanswered_ids = join_all(ids.into_iter().map(send_ping)).await.into_iter().flatten();
        let mut probe = self.validator_probe.lock();
        (probe.head_height, probe.unanswered_ids) = (head_height, unanswered_ids.collect());
    }
}
