//! Limits the cost of dials, however many peers are unreachable or return at once.
//!
//! A dial first checks with one packet that the peer answers, and only then starts a handshake.
//! Repeated dials to one region take turns at a low rate. Each answer admits several more at once,
//! so a returning region is found within a few round trips. See `journal/dials.md`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, net::SocketAddr, time::Duration};

use basalt_types::{PeerId, PublicKey};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    network::Mesh,
    overload::Overload,
    socket::connect_stream,
    transport::{Dialed, Reached, RoundTrip},
};

/// Time between repeated dials to one region while none is answered.
pub(crate) const RETRY_SPACING: Duration = Duration::from_millis(200);
pub(crate) const RETRY_BURST_COUNT: u32 = 4;
/// The additional dials that one answer to a repeated dial admits.
const RETRIES_PER_ANSWER: usize = 8;
const MAX_EXTRA_TURNS: usize = 256;
/// Time between the starts of outbound QUIC handshakes. A limit on concurrent handshakes would let
/// peers that stall theirs delay all others.
const HANDSHAKE_SPACING: Duration = Duration::from_millis(5);
/// The same after `START_PERIOD`. When a region returns, every node shakes hands with each of its
/// nodes, and at the higher rate that delays all chunks for seconds.
const RECONNECTION_SPACING: Duration = Duration::from_millis(25);
const START_PERIOD: Duration = Duration::from_secs(30);
const HANDSHAKE_BURST_COUNT: u32 = 32;
/// Both ends notice the end of a partition at once, so the secondary lets the primary dial first.
const SECONDARY_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);
/// Age from which a repeated dial resolves the host name again.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(30);

/// A token bucket whose waiters proceed in the order of their arrival.
struct Throttle {
    spacing: Duration,
    burst_count: u32,
    /// When the bucket is full again.
    refilled_at: Mutex<Instant>,
    extra_turns: Semaphore,
}

impl Throttle {
    fn new(spacing: Duration, burst_count: u32) -> Self {
        let refilled_at = Mutex::new(Instant::now());
        Self { spacing, burst_count, refilled_at, extra_turns: Semaphore::new(0) }
    }

    /// This is cancel safe.
    async fn wait_for_turn(&self) {
        let mut refilled_at = self.refilled_at.lock().await;
        let wait_time =
            (*refilled_at - Instant::now()).saturating_sub(self.spacing * (self.burst_count - 1));
        if !wait_time.is_zero() {
            tokio::select! {
                Ok(turn) = self.extra_turns.acquire() => return turn.forget(),
                () = sleep(wait_time) => {}
            }
        }
        *refilled_at = Instant::now().max(*refilled_at) + self.spacing;
    }

    fn add_turns(&self, count: usize) {
        let free_count = MAX_EXTRA_TURNS.saturating_sub(self.extra_turns.available_permits());
        self.extra_turns.add_permits(count.min(free_count));
    }
}

/// The limits that all dials of a node share.
pub(crate) struct DialLimits {
    retries_by_region: Vec<Throttle>,
    started_at: Instant,
    start_handshakes: Throttle,
    later_handshakes: Throttle,
    pub overload: Overload,
}

impl DialLimits {
    pub fn new(region_count: usize) -> Self {
        let create_throttle = |_| Throttle::new(RETRY_SPACING, RETRY_BURST_COUNT);
        Self {
            retries_by_region: (0..region_count).map(create_throttle).collect(),
            started_at: Instant::now(),
            start_handshakes: Throttle::new(HANDSHAKE_SPACING, HANDSHAKE_BURST_COUNT),
            later_handshakes: Throttle::new(RECONNECTION_SPACING, HANDSHAKE_BURST_COUNT),
            overload: Overload::default(),
        }
    }

    async fn wait_for_handshake_turn(&self) {
        let is_starting = self.started_at.elapsed() < START_PERIOD;
        let throttle = if is_starting { &self.start_handshakes } else { &self.later_handshakes };
        throttle.wait_for_turn().await;
    }
}

/// Where to dial a peer, and which end's connection wins.
pub(crate) struct DialTarget {
    pub address: String,
    /// The key that the peer is asked to present.
    pub peer_key: PublicKey,
    pub is_primary: bool,
    /// The handshakes since the peer was last connected. Each presents the next local key.
    pub handshake_count: AtomicUsize,
    region_index: usize,
    round_trip: RoundTrip,
    /// The time and the result of the latest successful name resolution.
    resolution: parking_lot::Mutex<Option<(Instant, Vec<SocketAddr>)>>,
}

impl DialTarget {
    pub fn new(
        address: String,
        peer_key: PublicKey,
        is_primary: bool,
        region_index: usize,
    ) -> Self {
        let (handshake_count, round_trip, resolution) = Default::default();
        Self {
            address,
            peer_key,
            is_primary,
            handshake_count,
            region_index,
            round_trip,
            resolution,
        }
    }

    /// Dials once, not before `dial_time`. `is_retry` means that the previous dial failed.
    pub async fn dial_peer(
        &self,
        mesh: &Mesh,
        dial_time: Instant,
        is_retry: bool,
    ) -> io::Result<Dialed> {
        let reached = self.probe_peer(mesh, dial_time, is_retry).await?;
        if matches!(reached, Reached::Quic(..)) {
            if is_retry && !self.is_primary {
                sleep(SECONDARY_HANDSHAKE_DELAY).await;
            }
            mesh.dial_limits.wait_for_handshake_turn().await;
        }
        let failure_count = self.handshake_count.fetch_add(1, Ordering::Relaxed);
        let config = mesh.authenticator.build_dial_config(&self.peer_key, failure_count);
        reached.connect(config, &self.round_trip).await
    }

    /// Performs the first step of [`Self::dial_peer`], which checks that the peer answers.
    pub async fn probe_peer<'a>(
        &self,
        mesh: &'a Mesh,
        dial_time: Instant,
        is_retry: bool,
    ) -> io::Result<Reached<'a>> {
        // A region that appears after the start shares the limit of another.
        let throttles = &mesh.dial_limits.retries_by_region;
        let retries = &throttles[self.region_index % throttles.len()];
        sleep_until(dial_time).await;
        if is_retry {
            retries.wait_for_turn().await;
        }
        mesh.dial_limits.overload.wait_for_dial_turn().await;
        mesh.metrics.dials.inc();
        let reached = self.reach_peer(mesh, is_retry).await?;
        if is_retry {
            retries.add_turns(RETRIES_PER_ANSWER);
        }
        Ok(reached)
    }

    /// Exchanges restart notices with `peer`, which has refused the protocol names of the mesh.
    pub async fn exchange_notices(&self, mesh: &Mesh, peer: PeerId) -> io::Result<()> {
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in self.resolve_address(false).await? {
            result = self.round_trip.wait_for_answer(connect_stream(address)).await;
            if result.is_ok() {
                break;
            }
        }
        let failure_count = self.handshake_count.load(Ordering::Relaxed);
        let config = mesh.authenticator.build_dial_config(&self.peer_key, failure_count);
        let stream = mesh.authenticator.connect_for_notices(result?, config, peer).await?;
        mesh.exchange_notices(peer, *stream).await
    }

    /// Returns the first of the peer's addresses that answers.
    async fn reach_peer<'a>(&self, mesh: &'a Mesh, is_retry: bool) -> io::Result<Reached<'a>> {
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for address in self.resolve_address(is_retry).await? {
            match Reached::probe_address(mesh, address, &self.round_trip).await {
                Ok(reached) => return Ok(reached),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// The first dial after a disconnection uses the cache at any age, because the loss of a region
    /// would otherwise start hundreds of lookups at once. So does a dial whose lookup fails.
    async fn resolve_address(&self, is_retry: bool) -> io::Result<Vec<SocketAddr>> {
        let cached = self.resolution.lock().clone();
        let addresses = match cached {
            Some((time, addresses)) if !is_retry || time.elapsed() < ADDRESS_LIFETIME => {
                return Ok(addresses);
            }
            _ => match tokio::net::lookup_host(&self.address).await {
                Ok(addresses) => Vec::from_iter(addresses),
                Err(error) => cached.ok_or(error)?.1,
            },
        };
        *self.resolution.lock() = Some((Instant::now(), addresses.clone()));
        Ok(addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn spaces_turns_after_burst_and_extra_turns() {
        let (throttle, start) = (Throttle::new(RETRY_SPACING, 2), Instant::now());
        throttle.add_turns(1);
        let mut times_ms = Vec::new();
        for _ in 0..5 {
            throttle.wait_for_turn().await;
            times_ms.push(start.elapsed().as_millis());
        }
        assert_eq!(times_ms, [0, 0, 0, 200, 400]);
    }

    #[tokio::test(start_paused = true)]
    async fn spaces_handshakes_more_widely_after_the_start_period() {
        let limits = DialLimits::new(1);
        for expected_ms in [50, 250] {
            let start = Instant::now();
            for _ in 0..HANDSHAKE_BURST_COUNT + 10 {
                limits.wait_for_handshake_turn().await;
            }
            assert_eq!(start.elapsed().as_millis(), expected_ms);
            sleep(START_PERIOD).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn resolves_name_again_only_for_retry_with_old_address() {
        let target = DialTarget::new("127.0.0.1:2".into(), PublicKey([0; 32]), true, 0);
        *target.resolution.lock() = Some((Instant::now(), vec![([127, 0, 0, 1], 1).into()]));
        let mut ports = vec![target.resolve_address(true).await.unwrap()[0].port()];
        sleep(ADDRESS_LIFETIME).await;
        for is_retry in [false, true] {
            ports.push(target.resolve_address(is_retry).await.unwrap()[0].port());
        }
        assert_eq!(ports, [1, 1, 2]);
    }
}
