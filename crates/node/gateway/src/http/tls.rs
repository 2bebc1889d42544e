//! The server's side of TLS.

use std::{io, sync::Arc, time::Duration};

use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem, pem::PemObject};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits the encrypted data that waits for one client.
const MAX_BUFFER_BYTES: usize = 32 << 10;

/// A certificate or its key is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TlsError {
    #[error("the certificate is no PEM: {0}")]
    Certificate(pem::Error),
    /// Without the cause, which could quote the key.
    #[error("the key is no unencrypted private key in PEM")]
    Key,
    #[error("the certificate and the key do not form an identity: {0}")]
    Identity(#[from] rustls::Error),
}

/// The certificate of new connections.
pub struct TlsIdentity(RwLock<Arc<ServerConfig>>);

fn build_config(chain_pem: &[u8], key_pem: &[u8]) -> Result<Arc<ServerConfig>, TlsError> {
    let chain = CertificateDer::pem_slice_iter(chain_pem).collect::<Result<_, _>>();
    let key = PrivateKeyDer::from_pem_slice(key_pem).map_err(|_| TlsError::Key)?;
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.map_err(TlsError::Certificate)?, key)?;
    config.alpn_protocols = vec![b"http/1.1".into()];
    // Tickets let a client resume its session without state on the node.
    config.ticketer = rustls::crypto::aws_lc_rs::Ticketer::new()?;
    Ok(config.into())
}

impl TlsIdentity {
    /// Takes a certificate chain, with the server's first, and its private key.
    pub fn new(chain_pem: &[u8], key_pem: &[u8]) -> Result<Self, TlsError> {
        Ok(Self(build_config(chain_pem, key_pem)?.into()))
    }

    /// Replaces the certificate. Open connections continue. After an error, the previous one stays.
    pub fn replace_certificate(&self, chain_pem: &[u8], key_pem: &[u8]) -> Result<(), TlsError> {
        *self.0.write() = build_config(chain_pem, key_pem)?;
        Ok(())
    }

    pub(super) async fn accept_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
        let acceptor = TlsAcceptor::from(self.0.read().clone());
        let handshake = acceptor
            .accept_with(stream, |session| session.set_buffer_limit(Some(MAX_BUFFER_BYTES)));
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}
