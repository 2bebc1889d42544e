//! The handshake: TLS 1.3 with pinned raw Ed25519 keys (RFC 7250) on both ends.
//!
//! Each ALPN protocol name holds a wire version and the incarnation id. The dialer offers all its
//! versions, and the listener selects the highest common one. Sessions are never resumed.

use std::{any::Any, collections::HashMap, io, ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_types::{Hash, PeerId, PublicKey};
use parking_lot::RwLock;
use quinn_proto::{ConnectionError, TransportErrorCode};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, CommonState, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
    sign::CertifiedKey,
    version::TLS13,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::local_keys::{LocalKey, LocalKeys, PUBLIC_KEY_PREFIX, format_server_name};
use crate::{config::NetworkConfig, socket};

/// The peer protocol versions that this release speaks. Peers without a common one do not connect.
pub const WIRE_VERSIONS: RangeInclusive<u16> = 5..=7;

/// Applies once the peer has answered. A retry would repeat the work that made a busy peer slow.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// Accepts exactly the keys of the configured peers.
#[derive(Debug)]
struct PinnedKeys {
    peers_by_key: RwLock<HashMap<PublicKey, PeerId>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKeys {
    fn find_peer(&self, encoded_key: &[u8]) -> Result<PeerId, Error> {
        let key = encoded_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
        let key = PublicKey(key.ok_or(CertificateError::BadEncoding)?);
        let peer = self.peers_by_key.read().get(&key).copied();
        Ok(peer.ok_or(CertificateError::ApplicationVerificationFailure)?)
    }

    fn identify_peer(&self, session: &CommonState) -> Result<PeerId, Error> {
        // rustls rejects a different protocol name, but not an absent one.
        session.alpn_protocol().ok_or(Error::NoApplicationProtocol)?;
        let key = session.peer_certificates().and_then(<[_]>::first);
        self.find_peer(key.ok_or(Error::NoCertificatesPresented)?)
    }
}

/// Defines the methods that the client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_peer(key).map(|_| ServerCertVerified::assertion())
    }
}

/// Accepts only the keys of `peer`, so that a dial of a stale address fails before the dialer
/// authenticates. Another listener would otherwise replace its working connection to the dialer.
#[derive(Debug)]
struct ExpectedPeer {
    peer: PeerId,
    pinned_keys: Arc<PinnedKeys>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for ExpectedPeer {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_peer(self.pinned_keys.find_peer(key)?, self.peer)
            .map(|()| ServerCertVerified::assertion())
            .map_err(|error| Error::General(error.to_string()))
    }
}

impl ClientCertVerifier for PinnedKeys {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_peer(key).map(|_| ClientCertVerified::assertion())
    }
}

/// The key with which the local node signs the handshake of one dial.
#[derive(Debug)]
struct DialKey(Arc<CertifiedKey>);

impl ResolvesClientCert for DialKey {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The TLS parameters of one dial.
#[derive(Clone)]
pub(crate) struct DialConfig {
    pub tls: Arc<ClientConfig>,
    /// Names the key that the listener should present.
    pub server_name: String,
}

/// Authenticates the peers of connections.
pub(crate) struct Authenticator {
    pub local_keys: Arc<LocalKeys>,
    pinned_keys: Arc<PinnedKeys>,
    /// The name under which peers of different incarnations exchange their notices.
    pub notice_protocol: Vec<u8>,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub socket_options: socket::SocketOptions,
}

impl Authenticator {
    /// It accepts no peer before [`Self::set_peer_keys`].
    pub fn new(config: &NetworkConfig, local_key: PublicKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let algorithms = provider.signature_verification_algorithms;
        let pinned_keys = Arc::new(PinnedKeys { peers_by_key: RwLock::default(), algorithms });
        let local_keys = Arc::new(LocalKeys::new(LocalKey::new(&config.secret_seed, local_key)?));
        let protocols = list_protocol_names(WIRE_VERSIONS, config.domain.incarnation_id());
        let notice_protocol = format!("basalt/restarts/{}", config.domain.chain_id()).into_bytes();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(pinned_keys.clone())
            .with_no_client_auth();
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(pinned_keys.clone())
            .with_cert_resolver(local_keys.clone());
        server.alpn_protocols = [protocols, vec![notice_protocol.clone()]].concat();
        server.send_tls13_tickets = 0;

        Ok(Self {
            pinned_keys,
            local_keys,
            notice_protocol,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            socket_options: socket::SocketOptions {
                congestion_control: config.congestion_control.clone(),
                is_observer: config.local_id.is_none(),
            },
        })
    }

    pub fn set_peer_keys(&self, peers_by_key: HashMap<PublicKey, PeerId>) {
        *self.pinned_keys.peers_by_key.write() = peers_by_key;
    }

    /// Returns the parameters of a dial of the owner of `peer_key` that follows `failure_count`
    /// failed handshakes.
    pub fn build_dial_config(&self, peer_key: &PublicKey, failure_count: usize) -> DialConfig {
        let mut tls = ClientConfig::clone(self.connector.config());
        tls.client_auth_cert_resolver =
            Arc::new(DialKey(self.local_keys.select_dial_key(failure_count)));
        DialConfig { tls: tls.into(), server_name: format_server_name(peer_key) }
    }

    /// Authenticates `expected_peer` and waits until it calls [`confirm_stream`].
    pub async fn authenticate_outbound(
        &self,
        stream: TcpStream,
        config: DialConfig,
        expected_peer: PeerId,
    ) -> io::Result<Box<TlsStream>> {
        let mut stream = self.connect_stream(stream, config, expected_peer).await?;
        timeout(HANDSHAKE_TIMEOUT, stream.read_u8()).await??;
        Ok(stream)
    }

    /// Authenticates `expected_peer` for an exchange of restart notices.
    pub async fn connect_for_notices(
        &self,
        stream: TcpStream,
        mut config: DialConfig,
        expected_peer: PeerId,
    ) -> io::Result<Box<TlsStream>> {
        Arc::make_mut(&mut config.tls).alpn_protocols = vec![self.notice_protocol.clone()];
        self.connect_stream(stream, config, expected_peer).await
    }

    async fn connect_stream(
        &self,
        stream: TcpStream,
        config: DialConfig,
        expected_peer: PeerId,
    ) -> io::Result<Box<TlsStream>> {
        socket::configure_stream(&stream, &self.socket_options)?;
        let mut tls = Arc::unwrap_or_clone(config.tls);
        tls.dangerous().set_certificate_verifier(Arc::new(ExpectedPeer {
            peer: expected_peer,
            pinned_keys: self.pinned_keys.clone(),
            algorithms: self.pinned_keys.algorithms,
        }));
        let connector = TlsConnector::from(Arc::new(tls));
        let handshake = async {
            let server_name = ServerName::try_from(config.server_name).map_err(io::Error::other)?;
            let stream =
                connector.connect(server_name, stream).await.map_err(extract_verifier_error)?;
            let peer =
                self.pinned_keys.identify_peer(stream.get_ref().1).map_err(io::Error::other)?;
            check_peer(peer, expected_peer)?;
            Ok(Box::new(stream.into()))
        };
        // Boxing keeps the handshake state out of the long-lived task of the caller.
        timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await?
    }

    /// Returns the owner of the key that the handshake proved. QUIC itself enforces ALPN.
    pub fn identify_quic_peer(&self, identity: Option<Box<dyn Any>>) -> io::Result<PeerId> {
        let key =
            identity.as_ref().and_then(|keys| keys.downcast_ref::<Vec<CertificateDer>>()?.first());
        let key = key.ok_or(Error::NoCertificatesPresented);
        key.and_then(|key| self.pinned_keys.find_peer(key)).map_err(io::Error::other)
    }

    pub async fn authenticate_inbound(
        &self,
        stream: TcpStream,
    ) -> io::Result<(PeerId, Box<TlsStream>)> {
        socket::configure_stream(&stream, &self.socket_options)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(stream)).await??;
        let peer = self.pinned_keys.identify_peer(stream.get_ref().1).map_err(io::Error::other)?;
        Ok((peer, Box::new(stream.into())))
    }
}

/// Returns the ALPN names of `versions`, in descending order of preference.
pub(crate) fn list_protocol_names(
    versions: RangeInclusive<u16>,
    incarnation_id: &Hash,
) -> Vec<Vec<u8>> {
    versions
        .rev()
        .map(|version| format!("basalt/{version}/{incarnation_id}").into_bytes())
        .collect()
}

/// Returns the wire version in a name of [`list_protocol_names`].
pub(crate) fn parse_wire_version(protocol_name: &[u8]) -> Option<u16> {
    str::from_utf8(protocol_name).ok()?.split('/').nth(1)?.parse().ok()
}

pub(crate) fn check_peer(peer: PeerId, expected_peer: PeerId) -> io::Result<()> {
    if peer == expected_peer {
        return Ok(());
    }
    Err(io::Error::other(format!("reached peer {peer}, expected {expected_peer}")))
}

/// Removes the prefix "unexpected error" that rustls adds to the message of [`ExpectedPeer`].
fn extract_verifier_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(Error::General(message)) => io::Error::other(message.clone()),
        _ => error,
    }
}

/// Returns whether a dial failed because one end rejected the key, chain or version of the other.
pub(crate) fn is_rejection(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::Other)
}

/// Returns whether a dial failed because the two ends have no protocol name in common.
pub(crate) fn is_protocol_mismatch(error: &io::Error) -> bool {
    let (Some(source), alert) = (error.get_ref(), AlertDescription::NoApplicationProtocol) else {
        return false;
    };
    source.downcast_ref() == Some(&Error::AlertReceived(alert))
        || matches!(source.downcast_ref(), Some(ConnectionError::ConnectionClosed(close))
            if close.error_code == TransportErrorCode::crypto(alert.into()))
}

/// Tells the dialer that its key is accepted and that `stream` now carries the pair's messages.
pub(crate) async fn confirm_stream(stream: &mut TlsStream) -> io::Result<()> {
    stream.write_u8(0).await?;
    stream.flush().await
}
