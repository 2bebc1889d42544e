//! Accepts connections and hands the authenticated ones to their peers' tasks.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tokio::{
    net::TcpListener,
    task::{AbortHandle, JoinSet},
};

use crate::{network::Mesh, transport::Accepted};

/// Pending handshakes allowed in addition to one per peer. At the limit, a new connection aborts
/// the oldest handshake of the IP address that has the most.
pub(crate) const EXTRA_PENDING_HANDSHAKES: usize = 128;
/// Delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn run_listener(mesh: Arc<Mesh>, listener: TcpListener) {
    let max_pending_count = mesh.peers.iter().count() + EXTRA_PENDING_HANDSHAKES;
    let mut tasks = JoinSet::new();
    let mut handshakes: Vec<(IpAddr, AbortHandle)> = Vec::new();
    loop {
        let accepted = tokio::select! {
            accepted = Accepted::accept(&mesh, &listener) => accepted,
            Some(_) = tasks.join_next() => {
                while tasks.try_join_next().is_some() {}
                handshakes.retain(|(_, task)| !task.is_finished());
                continue;
            }
        };
        match accepted {
            Ok((mut connection, source)) => {
                if handshakes.len() >= max_pending_count {
                    let Some(validated) = connection.validate_address() else { continue };
                    connection = validated;
                    handshakes.remove(select_handshake_to_abort(&handshakes)).1.abort();
                    mesh.metrics.handshake_failures.inc();
                }
                let task = tasks.spawn(run_handshake(mesh.clone(), connection, source));
                handshakes.push((source.ip(), task));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn run_handshake(mesh: Arc<Mesh>, connection: Accepted, source: SocketAddr) {
    let started_at = tokio::time::Instant::now();
    match connection.authenticate(&mesh).await {
        Ok((peer, session)) => mesh.peers[peer].offer_session((session, started_at)),
        Err(error) => {
            mesh.metrics.handshake_failures.inc();
            tracing::debug!(%source, %error, "inbound handshake failed");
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
