//! The task that keeps one peer connected.
//!
//! Both validators of a pair dial at start-up and after a failure, so a restarted node never waits
//! for the backoff of its peers. One of the two is the primary dialer:
//!
//! - When both dial at once, the primary's connection wins. The primary ignores inbound
//!   connections during its own handshake, and the secondary abandons its handshake for one. The
//!   dialer sends nothing before the acceptor confirms, so the losing connection holds no message.
//! - The closing of the losing connection can arrive at any later time, but its handshake started
//!   before the winner was established. Only a handshake that started later replaces a connection.
//! - A starting node spreads its dials over up to about a second, those as the primary first. Nodes
//!   that start together therefore rarely dial each other at once.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use basalt_types::PeerId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use crate::{
    connection::ConnectionError,
    dial::DialTarget,
    network::Mesh,
    outbound::OutboundQueue,
    quic::PeerLossBudget,
    rate_limit::{PEER_HANDSHAKES, PEER_INPUT, RateLimit},
    tls::is_rejection,
    transport::Session,
};

const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A peer that has been unreachable for this long causes a warning.
const UNREACHABLE_WARNING_DELAY: Duration = Duration::from_secs(10);
/// A starting node with at most this many peers dials all of them at once.
const MAX_SIMULTANEOUS_DIALS: usize = 32;
/// Each further peer lengthens the period of the first dials by this time.
const FIRST_DIAL_SPACING: Duration = Duration::from_micros(1500);

/// The location of a peer.
#[derive(Clone, Copy)]
pub(crate) struct PeerRegion {
    /// Equal for validators with the same label. All observers share one further index.
    pub index: usize,
    /// Whether the peer and the local node are validators with different labels.
    pub is_remote: bool,
}

/// Returns whether `local` is the primary dialer. Each validator is primary for half of its peers.
pub(crate) fn is_primary_dialer(local: PeerId, remote: PeerId) -> bool {
    (local < remote) == (local.0 % 2 == remote.0 % 2)
}

/// An authenticated session, and the time at which its handshake started.
type TimedSession = (Session, Instant);

pub(crate) struct Peer {
    pub id: PeerId,
    pub region: PeerRegion,
    /// The stake, or 1 for a peer without any.
    pub weight: AtomicU64,
    pub outbound: Mutex<OutboundQueue>,
    pub loss_budget: Mutex<PeerLossBudget>,
    pub input_limit: Mutex<RateLimit>,
    pub handshake_limit: Mutex<RateLimit>,
    /// Held during an exchange of restart notices.
    pub notice_exchange: tokio::sync::Mutex<()>,
    pub is_connected: AtomicBool,
    /// The number of connections so far.
    pub connection_count: AtomicU64,
    /// The wire version of the latest connection.
    pub wire_version: Mutex<Option<u16>>,
    /// Ends the current connection.
    pub eviction: Notify,
    /// Dialed in turn. Empty for an observer, and for a validator that is excluded or has no known
    /// address.
    pub dial_targets: Mutex<Vec<Arc<DialTarget>>>,
    /// When a key of the peer was last revoked. An earlier handshake may have used that key.
    revoked_at: watch::Sender<Option<Instant>>,
    /// The newest authenticated inbound session that the task has not taken.
    offered_session: Mutex<Option<TimedSession>>,
    session_offered: Notify,
}

impl Peer {
    pub fn new(id: PeerId, region: PeerRegion) -> Self {
        Self {
            id,
            region,
            weight: AtomicU64::new(1),
            outbound: Mutex::default(),
            loss_budget: Mutex::default(),
            input_limit: RateLimit::new(PEER_INPUT).into(),
            handshake_limit: RateLimit::new(PEER_HANDSHAKES).into(),
            notice_exchange: Default::default(),
            is_connected: AtomicBool::new(false),
            connection_count: AtomicU64::new(0),
            wire_version: Mutex::default(),
            eviction: Notify::new(),
            dial_targets: Mutex::default(),
            revoked_at: watch::Sender::new(None),
            offered_session: Mutex::default(),
            session_offered: Notify::new(),
        }
    }

    pub fn get_weight(&self) -> u64 {
        self.weight.load(Ordering::Relaxed)
    }

    /// Ends every session whose handshake has started by now.
    pub fn revoke_sessions(&self) {
        self.revoked_at.send_replace(Some(Instant::now()));
    }

    /// Hands an authenticated inbound session to the task, which replaces its connection with it.
    pub fn offer_session(&self, session: TimedSession) {
        *self.offered_session.lock() = Some(session);
        self.session_offered.notify_one();
    }

    pub fn drop_offered_session(&self) {
        *self.offered_session.lock() = None;
    }

    /// Waits for an inbound session that its dialer has not abandoned. This is cancel safe.
    async fn take_offered_session(&self) -> TimedSession {
        loop {
            self.session_offered.notified().await;
            let session = self.offered_session.lock().take();
            if let Some(session) = session.filter(|(session, _)| session.is_awaiting_confirmation())
            {
                return session;
            }
        }
    }

    fn select_dial_target(&self, failure_count: usize) -> Option<Arc<DialTarget>> {
        let targets = self.dial_targets.lock();
        Some(targets[failure_count.checked_rem(targets.len())?].clone())
    }

    /// Dials once, unless an inbound session arrives first.
    async fn obtain_session(&self, mesh: &Mesh, schedule: &DialSchedule) -> Option<TimedSession> {
        let (started_at, dial_target) =
            (Instant::now(), self.select_dial_target(schedule.failure_count));
        let connect = async {
            let Some(target) = &dial_target else {
                sleep(MAX_DIAL_INTERVAL).await;
                return None;
            };
            // Boxing keeps the state of the dial out of the task while the peer is connected.
            let is_retry = schedule.failure_count > 0;
            let dial = Box::pin(target.dial_peer(mesh, schedule.dial_time, is_retry));
            let result = dial.await;
            if let Err(error) = &result {
                self.report_dial_failure(mesh, target, schedule, error);
                self.compare_incarnations(mesh, target, error).await;
            }
            Some((target, result.ok()?))
        };
        let (target, dialed) = tokio::select! {
            biased;
            session = self.take_offered_session() => return Some(session),
            connected = connect => connected?,
        };
        let result = tokio::select! {
            biased;
            result = dialed.authenticate(mesh, self.id) => result,
            session = self.take_offered_session(), if !target.is_primary => return Some(session),
        };
        if let Err(error) = &result {
            mesh.report_handshake_failure(self.id, &target.address, error);
            self.compare_incarnations(mesh, target, error).await;
        }
        Some((result.ok()?, started_at))
    }

    /// Exchanges restart notices if the `error` of a dial suggests another incarnation.
    async fn compare_incarnations(&self, mesh: &Mesh, target: &DialTarget, error: &std::io::Error) {
        if crate::tls::is_protocol_mismatch(error)
            && let Err(error) = Box::pin(target.exchange_notices(mesh, self.id)).await
        {
            tracing::debug!(peer = %self.id, %error, "cannot exchange restart notices");
        }
    }

    fn report_dial_failure(
        &self,
        mesh: &Mesh,
        DialTarget { address, .. }: &DialTarget,
        schedule: &DialSchedule,
        error: &std::io::Error,
    ) {
        if is_rejection(error) {
            mesh.report_handshake_failure(self.id, address, error);
        } else if schedule.disconnected_at.elapsed() > UNREACHABLE_WARNING_DELAY
            && mesh.unreachable_warnings.admit_warning()
        {
            let connected_peers = mesh.metrics.connected_peers.get();
            tracing::warn!(peer = %self.id, address, %error, connected_peers, "peer is unreachable");
        } else {
            tracing::trace!(peer = %self.id, %error, "dial failed");
        }
    }

    /// Runs one connection to its end. Returns the session that replaced it, if any.
    async fn serve_session(
        &self,
        mesh: &Mesh,
        (mut session, started_at): TimedSession,
    ) -> Option<TimedSession> {
        let established_at = Instant::now();
        session.confirm().await.ok()?;
        for target in self.dial_targets.lock().iter() {
            target.handshake_count.store(0, Ordering::Relaxed);
        }
        *self.wire_version.lock() = session.get_wire_version();
        self.record_connection(mesh);
        let take_replacement = async {
            loop {
                let (session, started_at) = self.take_offered_session().await;
                if started_at >= established_at {
                    return (session, started_at);
                }
            }
        };
        let mut revoked_at = self.revoked_at.subscribe();
        let revocation =
            async { drop(revoked_at.wait_for(|&time| time >= Some(started_at)).await) };
        let (cause, replacement) = tokio::select! {
            biased;
            () = revocation => (ConnectionError::Revoked, None),
            error = session.exchange_messages(mesh, self) => (error, None),
            session = take_replacement => (ConnectionError::Replaced, Some(session)),
            () = self.eviction.notified() => (ConnectionError::Evicted, None),
        };
        mesh.reassembly_budget.lock().set_usage(self.id, 0, Instant::now().into_std());
        self.record_disconnection(mesh, &cause);
        replacement
    }

    pub fn record_connection(&self, mesh: &Mesh) {
        self.connection_count.fetch_add(1, Ordering::SeqCst);
        self.is_connected.store(true, Ordering::SeqCst);
        mesh.metrics.connected_peers.inc();
    }

    /// Has no effect if the peer is already disconnected.
    pub fn record_disconnection(&self, mesh: &Mesh, cause: &ConnectionError) {
        if self.is_connected.swap(false, Ordering::SeqCst) {
            mesh.pending_requests.fail_requests(self.id);
            mesh.metrics.connected_peers.dec();
            mesh.metrics.disconnections.get_or_create(&[("cause", cause.as_label())]).inc();
            tracing::debug!(peer = %self.id, %cause, "connection ended");
        }
    }

    /// Probes the peer at the rate of dials, and returns true once it answers. Returns false if its
    /// suspended connection is useless, because its port is closed or it has no address.
    pub async fn wait_until_reachable(&self, mesh: &Mesh) -> bool {
        let mut schedule = DialSchedule::new(Instant::now());
        while let Some(target) = self.select_dial_target(schedule.failure_count) {
            match target.probe_peer(mesh, schedule.dial_time, schedule.failure_count > 0).await {
                Ok(_) => return true,
                Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => break,
                Err(error) => self.report_dial_failure(mesh, &target, &schedule, &error),
            }
            schedule.record_failure(Instant::now());
            self.outbound.lock().drop_expired(Instant::now().into_std(), &mesh.metrics);
        }
        false
    }
}

/// Exponential backoff with jitter, measured between the starts of consecutive dials.
struct DialSchedule {
    disconnected_at: Instant,
    interval: Duration,
    dial_time: Instant,
    failure_count: usize,
}

impl DialSchedule {
    fn new(now: Instant) -> Self {
        Self { disconnected_at: now, interval: MIN_DIAL_INTERVAL, dial_time: now, failure_count: 0 }
    }

    fn record_failure(&mut self, now: Instant) {
        let delay = self.interval.mul_f64(rand::random_range(0.75..=1.0));
        self.failure_count += 1;
        self.dial_time = now.max(self.dial_time.min(now) + delay);
        self.interval = MAX_DIAL_INTERVAL.min(2 * self.interval);
    }
}

fn choose_first_dial_delay(peer_count: usize, is_primary: bool) -> Duration {
    let period = FIRST_DIAL_SPACING * peer_count.saturating_sub(MAX_SIMULTANEOUS_DIALS) as u32;
    period.mul_f64(rand::random_range(if is_primary { 0.0..0.5 } else { 0.5..1.0 }))
}

pub(crate) async fn run_peer(mesh: Arc<Mesh>, id: PeerId) {
    let peer = &mesh.peers[id];
    let is_primary = peer.dial_targets.lock().first().is_some_and(|target| target.is_primary);
    let drop_unsendable =
        || peer.outbound.lock().drop_unsendable(Instant::now().into_std(), &mesh.metrics);
    let first_dial_delay = choose_first_dial_delay(mesh.peers.iter().count(), is_primary);
    let mut schedule = DialSchedule::new(Instant::now() + first_dial_delay);
    loop {
        let mut next_session = peer.obtain_session(&mesh, &schedule).await;
        let connected_at = Instant::now();
        drop_unsendable();
        while let Some(session) = next_session {
            next_session = peer.serve_session(&mesh, session).await;
            drop_unsendable();
        }
        // A short connection counts as a failure, so a peer cannot induce a loop of handshakes.
        if connected_at.elapsed() > MAX_DIAL_INTERVAL {
            schedule = DialSchedule::new(Instant::now());
        } else {
            schedule.record_failure(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn delays_first_dials_only_in_large_meshes_and_as_secondary_longest() {
        assert_eq!(choose_first_dial_delay(MAX_SIMULTANEOUS_DIALS, false), Duration::ZERO);
        let [primary, secondary] = [true, false].map(|flag| choose_first_dial_delay(800, flag));
        assert!(primary.as_millis() <= 576 && (576..=1152).contains(&secondary.as_millis()));
    }

    #[test]
    fn backs_off_to_the_maximum_dial_interval() {
        let mut schedule = DialSchedule::new(Instant::now());
        (0..100).for_each(|_| schedule.record_failure(schedule.dial_time));
        let previous_time = schedule.dial_time;
        schedule.record_failure(previous_time);
        let interval = schedule.dial_time - previous_time;
        assert!((MAX_DIAL_INTERVAL / 2..=MAX_DIAL_INTERVAL).contains(&interval), "{interval:?}");
    }
}
