//! Loopback proxies between nodes. Each ordered pair has its own TCP and UDP port, so a proxy knows
//! both ends of a connection without reading its encrypted traffic.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream, UdpSocket,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    task::JoinSet,
    time::Instant,
};

const SEGMENT_BYTES: usize = 16 << 10;
/// A direction stops reading while this number of segments await delivery.
const MAX_QUEUED_SEGMENTS: usize = 256;
/// The UDP payload at an MTU of 1500. Larger datagrams are dropped, as on an ordinary link.
const MAX_DATAGRAM_BYTES: usize = 1472;
/// A port drops further delayed datagrams while this number await delivery.
const MAX_DELAYED_DATAGRAMS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    /// Datagrams are dropped. TCP data is held until the fault ends, as if it were retransmitted.
    Blocked,
    /// Datagrams are dropped. TCP connections close, and their data in transit is lost.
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
        let (listener, socket) = bind_shared_port().await?;
        let faults = self.faults.subscribe();
        self.listeners.spawn(async move {
            let result = forward_datagrams(socket, target, link, faults).await;
            result.expect("the proxy can receive a datagram");
        });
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

/// Binds one ephemeral port for both TCP and UDP, because a peer has a single address.
async fn bind_shared_port() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        match UdpSocket::bind(listener.local_addr()?).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            result => return Ok((listener, result?)),
        }
    }
}

/// Forwards datagrams from `target` to the latest other sender, and all other ones to `target`.
async fn forward_datagrams(
    socket: UdpSocket,
    target: SocketAddr,
    link: Link,
    faults: watch::Receiver<LinkFaults>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_DATAGRAMS);
    let receive_datagrams = async {
        let (mut buffer, mut dialer) = ([0; MAX_DATAGRAM_BYTES + 1], None);
        loop {
            let (byte_count, source) = socket.recv_from(&mut buffer).await?;
            let (direction, destination) = if source == target {
                ((link.1, link.0), dialer)
            } else {
                // An observer has a new port after each restart.
                dialer = Some(source);
                (link, Some(target))
            };
            let (Some(destination), ..=MAX_DATAGRAM_BYTES) = (destination, byte_count) else {
                continue;
            };
            let (bytes, fault) = (&buffer[..byte_count], faults.borrow().get(&direction).copied());
            // A full queue or a failed send is packet loss.
            match fault {
                Some(LinkFault::Blocked | LinkFault::Closed) => {}
                Some(LinkFault::Delayed(delay)) => {
                    let _ = sender.try_send((Instant::now() + delay, bytes.to_vec(), destination));
                }
                None => drop(socket.send_to(bytes, destination).await),
            }
        }
    };
    let send_delayed_datagrams = async {
        while let Some((due_at, bytes, destination)) = receiver.recv().await {
            tokio::time::sleep_until(due_at).await;
            let _ = socket.send_to(&bytes, destination).await;
        }
        Ok(())
    };
    tokio::select! {
        result = receive_datagrams => result,
        result = send_delayed_datagrams => result,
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

    async fn receive_first_byte(socket: &UdpSocket) -> io::Result<u8> {
        let mut buffer = [0];
        socket.recv(&mut buffer).await?;
        Ok(buffer[0])
    }

    #[tokio::test]
    async fn applies_faults_to_datagrams() -> io::Result<()> {
        let bind_socket = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0));
        let (dialer, acceptor) = (bind_socket().await?, bind_socket().await?);
        let mut proxies = Proxies::default();
        let proxy = proxies.add_listener((0, 1), acceptor.local_addr()?).await?;

        for fault in [LinkFault::Blocked, LinkFault::Closed] {
            proxies.add_faults([(0, 1)].into_iter(), fault);
            dialer.send_to(&[1], proxy).await?;
            acceptor.send_to(&[2], proxy).await?;
            assert_eq!(receive_first_byte(&dialer).await?, 2);
            proxies.clear_faults();
            dialer.send_to(&[3; MAX_DATAGRAM_BYTES + 1], proxy).await?;
            dialer.send_to(&[4; MAX_DATAGRAM_BYTES], proxy).await?;
            assert_eq!(receive_first_byte(&acceptor).await?, 4);
        }

        let (delay, sent_at) = (Duration::from_millis(100), Instant::now());
        proxies.add_faults([(0, 1)].into_iter(), LinkFault::Delayed(delay));
        let restarted_dialer = bind_socket().await?;
        restarted_dialer.send_to(&[5], proxy).await?;
        assert_eq!(receive_first_byte(&acceptor).await?, 5);
        assert!(sent_at.elapsed() >= delay);
        acceptor.send_to(&[6], proxy).await?;
        assert_eq!(receive_first_byte(&restarted_dialer).await?, 6);
        Ok(())
    }
}
