//! Finds the validators that a node cannot reach.
//!
//! A suspended process can keep its connection, and during a halt no block shows who is running. A
//! node without new blocks therefore queries every validator, but only while its status or metrics
//! are read, or a request waits for a peer.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use basalt_types::{Height, PeerId, ValidatorId};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{Gateway, replica::encode_ping};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// It exceeds the time between the results of consecutive probes.
const MAX_PROBE_AGE: Duration = Duration::from_secs(12);
/// A node that starts during a halt never catches up, so it never reports a stall. It probes once it
/// has not been ready at one head for this long, which also lets it open its connections.
const UNREADY_PROBE_DELAY: Duration = Duration::from_secs(5);
/// It exceeds a round trip, so that a peer that has resumed since the latest probe can answer.
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct ValidatorProbe {
    started_at: Option<Instant>,
    completed_at: Option<Instant>,
    /// A head at which the node was not ready, and when that was first observed.
    unready_since: Option<(Height, Instant)>,
    /// The head at the start of the latest complete probe. Its result holds only for that head.
    head_height: Height,
    unanswered_ids: BTreeSet<PeerId>,
}

impl Gateway {
    /// Returns the other validators that have no connection or did not answer the latest probe.
    /// Starts a probe in the background if the node gets no blocks.
    pub(crate) fn list_unreachable_validators(self: &Arc<Self>) -> Vec<ValidatorId> {
        self.start_probe();
        let mut ids = self.list_other_validators();
        ids.retain(|&id| {
            !self.backend.is_peer_connected(id.into()) || self.has_failed_probe(id.into())
        });
        ids
    }

    /// Returns whether a probe at the current head has ended within `MAX_PROBE_AGE`.
    pub(crate) fn has_current_probe(&self) -> bool {
        let head_height = self.chain.get_head_height();
        let probe = self.validator_probe.lock();
        probe.head_height == head_height
            && probe.completed_at.is_some_and(|time| time.elapsed() < MAX_PROBE_AGE)
    }

    /// Returns once this node gets no blocks and `peer` has not answered a probe.
    pub(crate) async fn wait_for_failed_probe(self: &Arc<Self>, peer: PeerId) {
        loop {
            sleep(PROBE_POLL_INTERVAL).await;
            self.start_probe();
            if self.has_failed_probe(peer) {
                return;
            }
        }
    }

    fn list_other_validators(&self) -> Vec<ValidatorId> {
        let validators = self.spec.get_validator_set(self.chain.get_head_height().next());
        validators.iter_validators().filter(|&id| Some(id) != self.validator).collect()
    }

    fn has_failed_probe(&self, peer: PeerId) -> bool {
        let head_height = self.chain.get_head_height();
        let probe = self.validator_probe.lock();
        probe.head_height == head_height && probe.unanswered_ids.contains(&peer)
    }

    /// Returns whether the node is stalled, or has not been ready at its head for
    /// `UNREADY_PROBE_DELAY` since an earlier call.
    fn detect_stall(&self) -> bool {
        let (health, head_height) = (self.backend.get_health(), self.chain.get_head_height());
        if health.is_stalled || health.is_ready {
            return health.is_stalled;
        }
        let mut probe = self.validator_probe.lock();
        probe.unready_since.take_if(|(height, _)| *height != head_height);
        let (_, time) = probe.unready_since.get_or_insert((head_height, Instant::now()));
        time.elapsed() >= UNREADY_PROBE_DELAY
    }

    /// Does nothing unless the node gets no blocks and a probe is due.
    fn start_probe(self: &Arc<Self>) {
        if !self.detect_stall() {
            return;
        }
        {
            let mut probe = self.validator_probe.lock();
            if probe.started_at.is_some_and(|time| time.elapsed() < MIN_PROBE_INTERVAL) {
                return;
            }
            probe.started_at = Some(Instant::now());
        }
        let head_height = self.chain.get_head_height();
        let mut ids = BTreeSet::from_iter(self.list_other_validators());
        // A retired validator stays a replica until it has a successor.
        let placement = self.replicas.get_placement();
        let replicas = self.spec.iter_shards().flat_map(|shard| placement.get_replicas(shard));
        ids.extend(replicas.filter(|&&id| Some(id) != self.validator));
        tokio::spawn(self.clone().probe_validators(ids, head_height));
    }

    async fn probe_validators(self: Arc<Self>, ids: BTreeSet<ValidatorId>, head_height: Height) {
        let send_ping = async |id: ValidatorId| {
            let reply = timeout(PROBE_TIMEOUT, self.backend.query_peer(id.into(), encode_ping()));
            reply.await.ok().flatten().is_none().then_some(PeerId::from(id))
        };
        let unanswered_ids = join_all(ids.into_iter().map(send_ping)).await.into_iter().flatten();
        let mut probe = self.validator_probe.lock();
        (probe.head_height, probe.unanswered_ids) = (head_height, unanswered_ids.collect());
        probe.completed_at = Some(Instant::now());
    }
}
