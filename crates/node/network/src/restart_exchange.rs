//! The only contact between peers of different incarnations.
//!
//! Their protocol names differ, so they get no connection of the mesh. The dialer then opens a TCP
//! connection under a name that has only the chain id. Each end sends its restart notice, which may be
//! empty, and closes it. That connection never replaces one of the mesh.

use std::io;

use basalt_types::PeerId;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{sync::mpsc, time::timeout};

use crate::Network;
use crate::network::Mesh;
use crate::tls::{HANDSHAKE_TIMEOUT, TlsStream};

/// A longer notice is cut off. This holds the proofs of about a thousand changes.
const MAX_NOTICE_BYTES: u64 = 1 << 20;
/// Further notices are dropped. Their senders repeat them with each dial.
const MAX_QUEUED_NOTICES: usize = 8;

pub(crate) struct RestartExchange {
    own_notice: Mutex<Bytes>,
    sender: mpsc::Sender<(PeerId, Vec<u8>)>,
    receiver: tokio::sync::Mutex<mpsc::Receiver<(PeerId, Vec<u8>)>>,
}

impl RestartExchange {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_NOTICES);
        Self { own_notice: Mutex::default(), sender, receiver: receiver.into() }
    }
}

impl Mesh {
    /// Exchanges the notices over `stream`, unless another exchange with `peer` is running.
    pub(crate) async fn exchange_notices(&self, peer: PeerId, stream: TlsStream) -> io::Result<()> {
        let Ok(_guard) = self.peers[peer].notice_exchange.try_lock() else { return Ok(()) };
        let (reader, mut writer) = tokio::io::split(stream);
        let own_notice = self.restart_exchange.own_notice.lock().clone();
        let send = async {
            writer.write_all(&own_notice).await?;
            writer.shutdown().await
        };
        let (mut reader, mut notice) = (reader.take(MAX_NOTICE_BYTES), Vec::new());
        let exchange = async { tokio::try_join!(send, reader.read_to_end(&mut notice)) };
        timeout(HANDSHAKE_TIMEOUT, exchange).await??;
        if !notice.is_empty() {
            self.restart_exchange.sender.try_send((peer, notice)).ok();
        }
        Ok(())
    }
}

impl Network {
    /// Sets the bytes that each peer of another incarnation gets.
    pub fn set_restart_notice(&self, notice: Bytes) {
        *self.mesh.restart_exchange.own_notice.lock() = notice;
    }

    /// Waits for the notice of a peer of another incarnation. This is cancel safe.
    pub async fn receive_restart_notice(&self) -> (PeerId, Vec<u8>) {
        let mut receiver = self.mesh.restart_exchange.receiver.lock().await;
        receiver.recv().await.expect("the mesh holds the sender")
    }
}
