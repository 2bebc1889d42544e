//! Loopback proxies between nodes. Each ordered pair has its own listener, so a proxy knows both
//! ends of a connection without reading its TLS traffic.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    task::JoinSet,
    time::Instant,
};

const SEGMENT_BYTES: usize = 16 << 10;
/// A direction stops reading while this number of segments await delivery.
const MAX_QUEUED_SEGMENTS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    /// Data is held until the fault ends, as when TCP retransmits through a partition.
    Blocked,
    /// Connections close, and data in transit is lost.
    Closed,
    Delayed(Duration),
}

/// The node indexes of the sender and the receiver.
pub type Link = (usize, usize);
type LinkFaults = BTreeMap<Link, LinkFault>;

/// Dropping it closes every listener and connection.
#[derive(Default)]
pub struct Proxies {
    faults: watch::Sender<LinkFaults>,
    listeners: JoinSet<()>,
}

impl Proxies {
    /// Returns the address through which node `link.0` reaches `target`, the port of node `link.1`.
    pub async fn add_listener(&mut self, link: Link, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, faults) = (listener.local_addr()?, self.faults.subscribe());
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (stream, _) =
                    listener.accept().await.expect("the proxy can accept a connection");
                while connections.try_join_next().is_some() {}
                connections.spawn(forward_connection(stream, target, link, faults.clone()));
            }
        });
        Ok(address)
    }

    pub fn add_faults(&self, links: impl Iterator<Item = Link>, fault: LinkFault) {
        self.faults.send_modify(|faults| faults.extend(links.map(|link| (link, fault))));
    }

    pub fn clear_faults(&self) {
        self.faults.send_modify(LinkFaults::clear);
    }
}

async fn forward_connection(
    mut dialer: TcpStream,
    target: SocketAddr,
    link: Link,
    faults: watch::Receiver<LinkFaults>,
) -> io::Result<()> {
    let mut acceptor = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    acceptor.set_nodelay(true)?;
    let ((dialer_input, dialer_output), (acceptor_input, acceptor_output)) =
        (dialer.split(), acceptor.split());
    tokio::select! {
        result = forward_data(dialer_input, acceptor_output, link, faults.clone()) => result,
        result = forward_data(acceptor_input, dialer_output, (link.1, link.0), faults) => result,
    }
}

async fn forward_data(
    mut input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
    link: Link,
    mut faults: watch::Receiver<LinkFaults>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_SEGMENTS);
    let read_segments = async move {
        let mut buffer = vec![0; SEGMENT_BYTES];
        while let byte_count @ 1.. = input.read(&mut buffer).await? {
            let segment = (Instant::now(), buffer[..byte_count].to_vec());
            sender.send(segment).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let write_segments = async {
        while let Some((received_at, bytes)) = receiver.recv().await {
            let is_open = |faults: &LinkFaults| faults.get(&link) != Some(&LinkFault::Blocked);
            let fault =
                faults.wait_for(is_open).await.map_err(io::Error::other)?.get(&link).copied();
            match fault {
                Some(LinkFault::Closed) => {
                    return Err(io::Error::from(io::ErrorKind::ConnectionReset));
                }
                Some(LinkFault::Delayed(delay)) => {
                    tokio::time::sleep_until(received_at + delay).await
                }
                _ => {}
            }
            output.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_segments, write_segments).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn applies_faults_to_one_direction() -> io::Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let mut proxies = Proxies::default();
        let mut dialer =
            TcpStream::connect(proxies.add_listener((0, 1), listener.local_addr()?).await?).await?;
        let (mut acceptor, _) = listener.accept().await?;

        proxies.add_faults([(0, 1)].into_iter(), LinkFault::Blocked);
        dialer.write_u8(1).await?;
        acceptor.write_u8(2).await?;
        assert_eq!(dialer.read_u8().await?, 2);
        assert!(
            tokio::time::timeout(Duration::from_millis(100), acceptor.read_u8()).await.is_err()
        );
        proxies.clear_faults();
        assert_eq!(acceptor.read_u8().await?, 1);

        proxies.add_faults([(0, 1)].into_iter(), LinkFault::Closed);
        dialer.write_u8(3).await?;
        assert!(acceptor.read_u8().await.is_err());
        Ok(())
    }
}
