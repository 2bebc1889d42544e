//! Tells a node that is gone from one whose response waits for a block.
//!
//! All requests to a node share its probes, so their rate does not depend on the number of requests.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{NodeClient, NodeError};

/// The time from a request to its first probe, and between probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A probe may take this long, plus three times the duration of the previous one.
const PROBE_MARGIN: Duration = Duration::from_millis(400);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
struct Probe {
    ended_at: Instant,
    duration: Duration,
    is_answered: bool,
}

#[derive(Default)]
pub(crate) struct Liveness {
    /// Locked during a probe.
    latest_probe: Mutex<Option<Probe>>,
    /// When the node last gave no answer, or said that it does not follow the chain.
    lost_at: parking_lot::Mutex<Option<Instant>>,
}

impl Liveness {
    pub fn record_loss(&self) {
        *self.lost_at.lock() = Some(Instant::now());
    }

    /// Returns whether the node may have lost what it accepted at `time`.
    pub fn is_lost_since(&self, time: Instant) -> bool {
        *self.lost_at.lock() > Some(time)
    }
}

impl NodeClient {
    /// Returns once the node has left a probe unanswered that ended after `requested_at`.
    pub(crate) async fn wait_for_silence(&self, requested_at: Instant) {
        let mut checked_at = requested_at;
        loop {
            sleep_until(checked_at + PROBE_INTERVAL).await;
            let mut latest = self.liveness.latest_probe.lock().await;
            let probe = match *latest {
                Some(probe) if probe.ended_at > checked_at => probe,
                previous => *latest.insert(self.send_probe(previous).await),
            };
            if !probe.is_answered {
                return;
            }
            checked_at = probe.ended_at;
        }
    }

    async fn send_probe(&self, previous: Option<Probe>) -> Probe {
        let previous_duration = previous.map_or(Duration::ZERO, |probe| probe.duration);
        let timeout = (PROBE_MARGIN + 3 * previous_duration).min(MAX_PROBE_TIMEOUT);
        let started_at = Instant::now();
        let result = tokio::time::timeout(timeout, self.check_health()).await;
        // A proxy may refuse the route, which shows that the path to the node works.
        let is_answered = !matches!(result, Err(_) | Ok(Err(NodeError::Transport(_))));
        Probe { ended_at: Instant::now(), duration: started_at.elapsed(), is_answered }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodePool, client::build_call_options};

    #[tokio::test(start_paused = true)]
    async fn long_wait_moves_on_from_a_node_that_answers_no_probe() {
        // The kernel accepts its connections, and nothing reads them.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let urls = ["silent", "other"]
            .map(|path| format!("http://{}/{path}", listener.local_addr().unwrap()));
        let timeout = Duration::from_secs(60);
        let pool =
            NodePool::new(urls.iter().map(|url| url.as_str().into()).collect(), timeout).unwrap();
        let (started_at, shard) = (Instant::now(), basalt_types::ShardId(0));
        let first_node = pool.get_preferred_node(shard);
        let request = async |node: &NodeClient| {
            if node.api_url() == urls[0] {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        pool.wait_for_any(build_call_options(None, timeout, timeout), request).await.unwrap();
        assert_eq!(started_at.elapsed(), PROBE_INTERVAL + PROBE_MARGIN);
        assert!(first_node.liveness.is_lost_since(started_at));
        assert_eq!(pool.get_preferred_node(shard).api_url(), urls[1]);
    }
}
