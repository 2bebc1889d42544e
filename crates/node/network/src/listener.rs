//! Accepts connections and hands the authenticated ones to their peers' tasks.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{
    net::TcpListener,
    task::{AbortHandle, JoinSet},
};

use crate::{
    network::Mesh,
    rate_limit::{Source, SourceFailures},
    transport::{Accepted, Session},
};

/// Pending handshakes allowed in addition to one per peer. At the limit, a new connection aborts
/// the oldest handshake of the IP address that has the most.
pub(crate) const EXTRA_PENDING_HANDSHAKES: usize = 128;
/// Delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn run_listener(mesh: Arc<Mesh>, listener: TcpListener) {
    let max_pending_count = mesh.peers.iter().count() + EXTRA_PENDING_HANDSHAKES;
    let mut tasks = JoinSet::new();
    let mut handshakes: Vec<(IpAddr, (AbortHandle, Source))> = Vec::new();
    let mut failures = SourceFailures::new(max_pending_count as u32);
    loop {
        let accepted = tokio::select! {
            accepted = Accepted::accept(&mesh, &listener) => accepted,
            Some(result) = tasks.join_next() => {
                for result in [result].into_iter().chain(std::iter::from_fn(|| tasks.try_join_next())) {
                    if let Ok(Err(source)) = result {
                        failures.record_failure(source, Instant::now());
                    }
                }
                handshakes.retain(|(_, (task, _))| !task.is_finished());
                continue;
            }
        };
        match accepted {
            Ok((mut connection, address)) => {
                let (now, is_full) = (Instant::now(), handshakes.len() >= max_pending_count);
                if failures.is_exhausted(Some(address.ip()), now) {
                    mesh.metrics.limited_handshakes.inc();
                    continue;
                }
                if is_full || failures.is_exhausted(None, now) {
                    let Some(validated) = connection.validate_address() else { continue };
                    connection = validated;
                }
                if is_full {
                    let (_, (task, source)) =
                        handshakes.remove(select_handshake_to_abort(&handshakes));
                    task.abort();
                    failures.record_failure(source, now);
                    mesh.metrics.handshake_failures.inc();
                }
                let source = connection.is_source_validated().then_some(address.ip());
                let task = tasks.spawn(run_handshake(mesh.clone(), connection, address, source));
                handshakes.push((address.ip(), (task, source)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Fails with the source against which the failure counts.
async fn run_handshake(
    mesh: Arc<Mesh>,
    connection: Accepted,
    address: SocketAddr,
    source: Source,
) -> Result<(), Source> {
    let started_at = tokio::time::Instant::now();
    match connection.authenticate(&mesh).await {
        Ok((peer, session)) => {
            if !mesh.peers[peer].handshake_limit.lock().admit_units(1, Instant::now()) {
                mesh.metrics.limited_handshakes.inc();
                tracing::debug!(%peer, %address, "the peer exceeds its rate of handshakes");
                return Err(Some(address.ip()));
            }
            let notice_protocol = Some(mesh.authenticator.notice_protocol.as_slice());
            match session {
                Session::Tcp(stream) if stream.get_ref().1.alpn_protocol() == notice_protocol => {
                    return mesh.exchange_notices(peer, *stream).await.map_err(|_| source);
                }
                session => mesh.peers[peer].offer_session((session, started_at)),
            }
            Ok(())
        }
        Err(error) => {
            mesh.metrics.handshake_failures.inc();
            tracing::debug!(source = %address, %error, "inbound handshake failed");
            Err(source)
        }
    }
}

/// Returns the index of the first entry of the most frequent address.
fn select_handshake_to_abort<T>(handshakes: &[(IpAddr, T)]) -> usize {
    let mut counts: HashMap<IpAddr, usize> = HashMap::new();
    handshakes.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
    (0..handshakes.len()).rev().max_by_key(|&index| counts[&handshakes[index].0]).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aborts_oldest_handshake_of_most_frequent_address() {
        let handshakes = [1, 2, 3, 2].map(|host| (IpAddr::from([127, 0, 0, host]), ()));
        assert_eq!(select_handshake_to_abort(&handshakes), 1);
        assert_eq!(select_handshake_to_abort(&handshakes[..3]), 0);
    }
}
