//! The task that keeps one peer connected.
//!
//! Both validators of a pair dial at start-up and after a failure, so a restarted node never waits
//! for the backoff of its peers. One of the two is the primary dialer:
//!
//! - When both dial at once, the primary's connection wins. The primary ignores inbound
//!   connections during its own handshake, and the secondary abandons its handshake for one. The
//!   dialer sends nothing before the acceptor confirms, so the losing connection holds no message.
//! - Once the primary must have noticed the failure too, the secondary dials rarely. That halves
//!   the dials to dead peers.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use basalt_types::PeerId;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::{
    connection::{Connection, ConnectionError},
    network::Mesh,
    outbound::OutboundQueue,
    socket,
    tls::{self, TlsStream},
};

const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(2);
/// Dial interval of the secondary after `FAILURE_DETECTION_TIME`. It matters only if the primary
/// cannot dial, for example because it has a wrong address.
const FALLBACK_DIAL_INTERVAL: Duration = Duration::from_secs(20);

/// Where to dial a peer, and which end's connection wins.
pub(crate) struct DialTarget {
    pub address: String,
    pub is_primary: bool,
}

/// Returns whether `local` is the primary dialer. Each validator is primary for half of its peers.
pub(crate) fn is_primary_dialer(local: PeerId, remote: PeerId) -> bool {
    (local < remote) == (local.0 % 2 == remote.0 % 2)
}

pub(crate) struct Peer {
    pub id: PeerId,
    pub outbound: Mutex<OutboundQueue>,
    pub is_connected: AtomicBool,
    /// Ends the current connection.
    pub eviction: Notify,
    /// `None` for an observer.
    dial_target: Option<DialTarget>,
    /// The newest authenticated inbound stream that the task has not taken.
    offered_stream: Mutex<Option<Box<TlsStream>>>,
    stream_offered: Notify,
}

impl Peer {
    pub fn new(id: PeerId, dial_target: Option<DialTarget>) -> Self {
        Self {
            id,
            outbound: Mutex::default(),
            is_connected: AtomicBool::new(false),
            eviction: Notify::new(),
            dial_target,
            offered_stream: Mutex::default(),
            stream_offered: Notify::new(),
        }
    }

    /// Hands an authenticated inbound stream to the task, which replaces its connection with it.
    pub fn offer_stream(&self, stream: Box<TlsStream>) {
        *self.offered_stream.lock() = Some(stream);
        self.stream_offered.notify_one();
    }

    /// Waits for an inbound stream that its dialer has not abandoned. This is cancel safe.
    async fn take_offered_stream(&self) -> Box<TlsStream> {
        loop {
            self.stream_offered.notified().await;
            let stream = self.offered_stream.lock().take();
            if let Some(stream) =
                stream.filter(|stream| socket::is_open_and_idle(stream.get_ref().0))
            {
                return stream;
            }
        }
    }

    /// Dials once at `dial_time`, unless an inbound stream arrives first.
    async fn obtain_stream(&self, mesh: &Mesh, dial_time: Instant) -> Option<Box<TlsStream>> {
        let connect = async {
            sleep_until(dial_time).await;
            let target = self.dial_target.as_ref()?;
            mesh.metrics.dials.inc();
            let result = socket::connect_stream(&target.address).await;
            let log_error = |error: &_| tracing::trace!(peer = %self.id, %error, "dial failed");
            Some((target, result.inspect_err(log_error).ok()?))
        };
        let (target, socket) = tokio::select! {
            biased;
            stream = self.take_offered_stream() => return Some(stream),
            connected = connect => connected?,
        };
        let result = tokio::select! {
            biased;
            result = mesh.authenticator.authenticate_outbound(socket, self.id) => result,
            stream = self.take_offered_stream(), if !target.is_primary => return Some(stream),
        };
        if let Err(error) = &result {
            mesh.report_handshake_failure(self.id, &target.address, error);
        }
        result.ok()
    }

    /// Runs one connection to its end. Returns the stream that replaced it, if any.
    async fn serve_stream(
        &self,
        mesh: &Mesh,
        mut stream: Box<TlsStream>,
    ) -> Option<Box<TlsStream>> {
        if matches!(*stream, TlsStream::Server(_)) {
            tls::confirm_stream(&mut stream).await.ok()?;
        }
        let mut connection = Connection::new(mesh, self, *{ stream });
        self.is_connected.store(true, Ordering::SeqCst);
        mesh.metrics.connected_peers.inc();
        let (cause, replacement) = tokio::select! {
            biased;
            error = connection.exchange_messages() => (error, None),
            stream = self.take_offered_stream() => (ConnectionError::Replaced, Some(stream)),
            () = self.eviction.notified() => (ConnectionError::Evicted, None),
        };
        self.is_connected.store(false, Ordering::SeqCst);
        mesh.pending_requests.fail_requests(self.id);
        mesh.metrics.connected_peers.dec();
        mesh.metrics.disconnections.get_or_create(&[("cause", cause.as_label())]).inc();
        tracing::debug!(peer = %self.id, %cause, "connection ended");
        replacement
    }
}

/// Exponential backoff with jitter, measured between the starts of consecutive dials.
struct DialSchedule {
    disconnected_at: Instant,
    interval: Duration,
    dial_time: Instant,
}

impl DialSchedule {
    fn new(now: Instant) -> Self {
        Self { disconnected_at: now, interval: MIN_DIAL_INTERVAL, dial_time: now }
    }

    fn record_failure(&mut self, now: Instant, is_primary: bool) {
        let is_fallback =
            !is_primary && now > self.disconnected_at + socket::FAILURE_DETECTION_TIME;
        let interval = if is_fallback { FALLBACK_DIAL_INTERVAL } else { self.interval };
        let delay = interval.mul_f64(rand::random_range(0.75..=1.0));
        self.dial_time = now.max(self.dial_time.min(now) + delay);
        self.interval = MAX_DIAL_INTERVAL.min(2 * self.interval);
    }
}

pub(crate) async fn run_peer(mesh: Arc<Mesh>, id: PeerId) {
    let peer = &mesh.peers[id.as_index()];
    let is_primary = peer.dial_target.as_ref().is_some_and(|target| target.is_primary);
    let drop_unsendable =
        || peer.outbound.lock().drop_unsendable(Instant::now().into_std(), &mesh.metrics);
    let mut schedule = DialSchedule::new(Instant::now());
    loop {
        let mut next_stream = peer.obtain_stream(&mesh, schedule.dial_time).await;
        let connected_at = Instant::now();
        drop_unsendable();
        while let Some(stream) = next_stream {
            next_stream = peer.serve_stream(&mesh, stream).await;
            drop_unsendable();
        }
        // A short connection counts as a failure, so a peer cannot induce a loop of handshakes.
        if connected_at.elapsed() > MAX_DIAL_INTERVAL {
            schedule = DialSchedule::new(Instant::now());
        } else {
            schedule.record_failure(Instant::now(), is_primary);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_steady_dial_interval(is_primary: bool) -> Duration {
        let mut schedule = DialSchedule::new(Instant::now());
        let mut previous_time = schedule.dial_time;
        for _ in 0..100 {
            previous_time = schedule.dial_time;
            schedule.record_failure(previous_time, is_primary);
        }
        schedule.dial_time - previous_time
    }

    #[test]
    fn assigns_one_primary_per_pair_evenly() {
        for local in (0..9).map(PeerId) {
            let remotes = (0..9).map(PeerId).filter(|&remote| remote != local);
            for remote in remotes.clone() {
                assert_ne!(is_primary_dialer(local, remote), is_primary_dialer(remote, local));
            }
            assert_eq!(remotes.filter(|&remote| is_primary_dialer(local, remote)).count(), 4);
        }
    }

    #[test]
    fn keeps_only_primary_dialing_frequently() {
        let interval = compute_steady_dial_interval(true);
        assert!((MAX_DIAL_INTERVAL / 2..=MAX_DIAL_INTERVAL).contains(&interval), "{interval:?}");
        assert!(compute_steady_dial_interval(false) > FALLBACK_DIAL_INTERVAL / 2);
    }
}
