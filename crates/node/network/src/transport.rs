//! The stages of a connection, over TCP or QUIC.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use basalt_types::PeerId;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};

use crate::{
    config::Transport,
    connection::{Connection, ConnectionError},
    network::Mesh,
    peer::Peer,
    quic, socket,
    tls::{self, DialConfig, HANDSHAKE_TIMEOUT, TlsStream},
};

/// Time for the first answer of the peer. Over TCP, it covers one retransmission of the SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1900);
/// An answer within this time still shows the round trip, for the next dial.
const MAX_ANSWER_TIME: Duration = Duration::from_secs(8);
/// From this MTU, the initial window of TCP holds several witness parts, and TCP uses less CPU than
/// QUIC. It excludes jumbo frames, which rarely survive between regions.
const MIN_TCP_ROUTE_MTU: u32 = 16_000;

/// The time that the latest answer of an address took. The timeouts of a dial grow with it.
#[derive(Clone, Default)]
pub(crate) struct RoundTrip(Arc<AtomicU64>);

impl RoundTrip {
    fn get_duration(&self) -> Duration {
        Duration::from_millis(self.0.load(Ordering::Relaxed))
    }

    /// Waits for `answer`. After a timeout it continues in the background, so that an unreachable peer
    /// is probed as often as before, and the next dial of a slow one waits longer.
    pub async fn wait_for_answer<T: Send + 'static>(
        &self,
        answer: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (round_trip, started_at) = (self.clone(), Instant::now());
        let mut measured = Box::pin(async move {
            let value = answer.await?;
            let elapsed = started_at.elapsed().min(MAX_ANSWER_TIME);
            round_trip.0.store(elapsed.as_millis() as u64, Ordering::Relaxed);
            Ok(value)
        });
        let duration = (2 * self.get_duration()).clamp(CONNECT_TIMEOUT, MAX_ANSWER_TIME);
        timeout(duration, &mut measured).await.unwrap_or_else(|_| {
            tokio::spawn(timeout(MAX_ANSWER_TIME - duration, measured));
            Err(io::ErrorKind::TimedOut.into())
        })
    }
}

/// An address that has answered. No cryptography has been spent on it yet.
pub(crate) enum Reached<'a> {
    Tcp(TcpStream),
    Quic(&'a quic::QuicEndpoint, SocketAddr),
}

impl<'a> Reached<'a> {
    /// Chooses the transport for `address`, and waits for the answer to one packet.
    pub async fn probe_address(
        mesh: &'a Mesh,
        address: SocketAddr,
        round_trip: &RoundTrip,
    ) -> io::Result<Self> {
        let (result, protocol) = match choose_quic_endpoint(mesh, address) {
            Some(endpoint) => {
                let result = round_trip.wait_for_answer(quic::probe_endpoint(address)).await;
                (result.map(|()| Self::Quic(endpoint, address)), "UDP")
            }
            None => {
                let result = round_trip.wait_for_answer(socket::connect_stream(address)).await;
                (result.map(Self::Tcp), "TCP")
            }
        };
        result.map_err(|error| {
            io::Error::new(error.kind(), format!("{protocol} to {address}: {error}"))
        })
    }

    pub async fn connect(self, config: DialConfig, round_trip: &RoundTrip) -> io::Result<Dialed> {
        match self {
            Self::Tcp(stream) => Ok(Dialed::Tcp(stream, config)),
            Self::Quic(endpoint, address) => {
                let connect = endpoint.connect(address, config);
                // A handshake with a validation of the address takes two round trips.
                let duration = socket::ACKNOWLEDGEMENT_TIMEOUT + 2 * round_trip.get_duration();
                timeout(duration, connect).await?.map(Dialed::Quic)
            }
        }
    }
}

/// Returns `None` if `address` must be dialed over TCP.
fn choose_quic_endpoint(mesh: &Mesh, address: SocketAddr) -> Option<&quic::QuicEndpoint> {
    let endpoint = mesh.quic_endpoint.as_ref()?;
    let route_mtu = socket::estimate_route_mtu(address);
    if mesh.transport == Transport::Auto && route_mtu >= MIN_TCP_ROUTE_MTU {
        return None;
    }
    let Err(cause) = endpoint.check_route(address, route_mtu) else { return Some(endpoint) };
    if mesh.fallback_warnings.admit_warning() {
        tracing::warn!(%address, %cause, "dialing over TCP, because QUIC is impossible");
    }
    None
}

/// An outbound connection that the dialer can still abandon without effect on the peer.
pub(crate) enum Dialed {
    Tcp(TcpStream, DialConfig),
    Quic(quic::Connection),
}

impl Dialed {
    /// Authenticates `expected_peer` and waits until it calls [`Session::confirm`].
    pub async fn authenticate(self, mesh: &Mesh, expected_peer: PeerId) -> io::Result<Session> {
        match self {
            Self::Tcp(stream, config) => mesh
                .authenticator
                .authenticate_outbound(stream, config, expected_peer)
                .await
                .map(Session::Tcp),
            Self::Quic(mut connection) => {
                tls::check_peer(connection.peer, expected_peer)?;
                connection.send_signal();
                timeout(HANDSHAKE_TIMEOUT, connection.receive_signal()).await??;
                Ok(Session::Quic { connection, is_outbound: true })
            }
        }
    }
}

/// An inbound connection before its handshake.
pub(crate) enum Accepted {
    Tcp(TcpStream),
    Quic(quic::Incoming),
}

impl Accepted {
    /// Waits for a connection over either transport. This is cancel safe.
    pub async fn accept(mesh: &Mesh, listener: &TcpListener) -> io::Result<(Self, SocketAddr)> {
        tokio::select! {
            result = listener.accept() => result.map(|(stream, source)| (Self::Tcp(stream), source)),
            Some(incoming) = async { mesh.quic_endpoint.as_ref()?.accept().await } => {
                let source = incoming.source;
                Ok((Self::Quic(incoming), source))
            }
        }
    }

    /// Returns false if the source address could be forged.
    pub fn is_source_validated(&self) -> bool {
        !matches!(self, Self::Quic(incoming) if !incoming.is_source_validated)
    }

    /// Returns `None` if the source address could be forged, and asks the dialer to prove it.
    pub fn validate_address(self) -> Option<Self> {
        match self {
            Self::Quic(incoming) if !incoming.is_source_validated => {
                incoming.send_retry();
                None
            }
            validated => Some(validated),
        }
    }

    pub async fn authenticate(self, mesh: &Mesh) -> io::Result<(PeerId, Session)> {
        match self {
            Self::Tcp(stream) => {
                let (peer, stream) = mesh.authenticator.authenticate_inbound(stream).await?;
                Ok((peer, Session::Tcp(stream)))
            }
            Self::Quic(incoming) => {
                let handshake = async {
                    let mut connection = incoming.complete_handshake().await?;
                    connection.receive_signal().await?;
                    Ok((connection.peer, Session::Quic { connection, is_outbound: false }))
                };
                timeout(HANDSHAKE_TIMEOUT, handshake).await?
            }
        }
    }
}

/// A mutually authenticated connection.
#[derive(Debug)]
pub(crate) enum Session {
    Tcp(Box<TlsStream>),
    Quic { connection: quic::Connection, is_outbound: bool },
}

impl Session {
    /// Returns whether the dialer of an inbound session still waits for its confirmation.
    pub fn is_awaiting_confirmation(&self) -> bool {
        match self {
            Self::Tcp(stream) => socket::is_open_and_idle(stream.get_ref().0),
            Self::Quic { connection, .. } => connection.is_open(),
        }
    }

    pub fn get_wire_version(&self) -> Option<u16> {
        match self {
            Self::Tcp(stream) => tls::parse_wire_version(stream.get_ref().1.alpn_protocol()?),
            Self::Quic { connection, .. } => connection.wire_version,
        }
    }

    /// Tells the dialer of an inbound session that it now carries the pair's messages.
    pub async fn confirm(&mut self) -> io::Result<()> {
        match self {
            Self::Tcp(stream) if matches!(**stream, TlsStream::Server(_)) => {
                tls::confirm_stream(stream).await
            }
            Self::Quic { connection, is_outbound: false } => {
                connection.send_signal();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Exchanges messages until the connection fails.
    pub async fn exchange_messages(self, mesh: &Mesh, peer: &Peer) -> ConnectionError {
        match self {
            Self::Tcp(stream) => {
                let mut connection = Connection::new(mesh, peer, *{ stream });
                connection.exchange_messages().await
            }
            Self::Quic { connection, .. } => connection.exchange_messages(mesh).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_follows_the_time_of_the_latest_answer() {
        let round_trip = RoundTrip::default();
        for (delay_ms, expected) in
            [(3000, false), (3000, true), (10, true), (9000, false), (2000, false), (2000, true)]
        {
            let answer = async move {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                Ok(())
            };
            assert_eq!(round_trip.wait_for_answer(answer).await.is_ok(), expected, "{delay_ms} ms");
            tokio::time::sleep(MAX_ANSWER_TIME).await;
        }
    }
}
