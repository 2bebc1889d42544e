//! A TCP relay with which a test cuts the connections to a node.

use std::net::{Ipv4Addr, SocketAddr};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

/// Forwards connections while it is open. Dropping it closes it for good. It needs a runtime with
/// worker threads, because tests block on commands.
pub struct Relay {
    address: SocketAddr,
    is_open: watch::Sender<bool>,
}

async fn forward_stream(mut inbound: TcpStream, target: SocketAddr) -> std::io::Result<()> {
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    copy_bidirectional(&mut inbound, &mut outbound).await.map(drop)
}

impl Relay {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (address, (is_open, receiver)) = (listener.local_addr().unwrap(), watch::channel(true));
        // The listener outlives the relay, so that no other test gets a port that nodes still dial.
        tokio::spawn(async move {
            loop {
                let (inbound, mut is_open) = (listener.accept().await.unwrap().0, receiver.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = is_open.wait_for(|is_open| !is_open) => {}
                        _ = forward_stream(inbound, target) => {}
                    }
                });
            }
        });
        Self { address, is_open }
    }

    pub fn get_address(&self) -> String {
        self.address.to_string()
    }

    pub fn set_open(&self, is_open: bool) {
        self.is_open.send_replace(is_open);
    }
}
