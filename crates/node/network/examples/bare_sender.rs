//! Measures what a group of machines can carry as plain UDP, without encryption, acknowledgements
//! or retransmission. That is the upper bound for the mesh on the same links.
//!
//! Run it on all machines at once. Each sends to all others in turn, and prints what it received
//! and the CPU time of the whole machine, which includes the kernel and any tunnel.

use std::{
    io::IoSliceMut,
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Parser;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};

const SOCKET_BUFFER_BYTES: usize = 32 << 20;
const MAX_WRITE_BYTES: usize = 1 << 16;
const DRAIN_TIME: Duration = Duration::from_secs(1);
const CLOCK_TICK_MS: f64 = 10.0;

#[derive(Parser)]
struct Arguments {
    /// Host names of the other machines.
    #[arg(long, value_delimiter = ',', required = true)]
    peers: Vec<String>,
    #[arg(long, default_value_t = 7000)]
    port: u16,
    /// When to start, in seconds since the Unix epoch.
    #[arg(long)]
    start_at: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    #[arg(long)]
    megabytes_per_second: f64,
    /// Each second's bytes are spread over its first milliseconds, as witness parts are.
    #[arg(long, default_value_t = 1000)]
    burst_ms: u64,
    #[arg(long, default_value_t = 1452)]
    packet_bytes: usize,
    /// Consecutive packets to one peer, which take one system call.
    #[arg(long, default_value_t = 10)]
    packets_per_write: usize,
}

fn read_busy_cpu_ms() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let fields = text.split_whitespace().skip(1).take(7);
    let ticks: Vec<f64> = fields.map(str::parse).collect::<Result<_, _>>()?;
    let (idle_ticks, io_wait_ticks) = (ticks[3], ticks[4]);
    Ok((ticks.iter().sum::<f64>() - idle_ticks - io_wait_ticks) * CLOCK_TICK_MS)
}

/// Returns the number of bytes sent.
fn send_packets(
    arguments: &Arguments,
    (socket, state): (&UdpSocket, &UdpSocketState),
    peers: &[SocketAddr],
    start: Instant,
) -> usize {
    let contents = vec![0x5a; arguments.packet_bytes * arguments.packets_per_write];
    let writes_per_second = (arguments.megabytes_per_second * 1e6 / contents.len() as f64) as u32;
    let write_interval = Duration::from_millis(arguments.burst_ms) / writes_per_second;
    let end = start + Duration::from_secs(arguments.seconds.into());
    let mut sent_bytes = 0;
    for index in (0..writes_per_second * arguments.seconds).take_while(|_| Instant::now() < end) {
        let second = Duration::from_secs((index / writes_per_second).into());
        let due_time = start + second + write_interval * (index % writes_per_second);
        let delay = due_time - Instant::now();
        if delay >= Duration::from_millis(1) {
            thread::sleep(delay);
        }
        let transmit = Transmit {
            destination: peers[rand::random_range(0..peers.len())],
            ecn: None,
            contents: &contents,
            segment_size: Some(arguments.packet_bytes),
            src_ip: None,
        };
        if state.try_send(socket.into(), &transmit).is_ok() {
            sent_bytes += contents.len();
        }
    }
    sent_bytes
}

/// Returns the number of bytes received until `end`.
fn receive_packets((socket, state): (&UdpSocket, &UdpSocketState), end: Instant) -> usize {
    let mut storage = vec![0; BATCH_SIZE * MAX_WRITE_BYTES];
    let mut buffers: Vec<_> = storage.chunks_mut(MAX_WRITE_BYTES).map(IoSliceMut::new).collect();
    let (mut metadata, mut received_bytes) = ([RecvMeta::default(); BATCH_SIZE], 0);
    while Instant::now() < end {
        match state.recv(socket.into(), &mut buffers, &mut metadata) {
            Ok(count) => received_bytes += metadata[..count].iter().map(|m| m.len).sum::<usize>(),
            Err(_) => thread::sleep(Duration::from_millis(1)),
        }
    }
    received_bytes
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let resolve_host = |host: &String| {
        let mut addresses = (host.as_str(), arguments.port).to_socket_addrs()?;
        addresses.find(SocketAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address"))
    };
    let peers: Vec<_> = arguments.peers.iter().map(resolve_host).collect::<Result<_>>()?;
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, arguments.port))?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
    state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
    let start_time = UNIX_EPOCH + Duration::from_secs(arguments.start_at);
    thread::sleep(start_time.duration_since(SystemTime::now()).context("start_at has passed")?);

    let (start, start_cpu_ms) = (Instant::now(), read_busy_cpu_ms()?);
    let end = start + Duration::from_secs(arguments.seconds.into()) + DRAIN_TIME;
    let (sent_bytes, received_bytes) = thread::scope(|scope| {
        let receiver = scope.spawn(|| receive_packets((&socket, &state), end));
        let sent_bytes = send_packets(&arguments, (&socket, &state), &peers, start);
        (sent_bytes, receiver.join().expect("the receiver does not panic"))
    });
    let cpu_ms = read_busy_cpu_ms()? - start_cpu_ms;
    let to_rate = |byte_count: usize| byte_count as f64 / 1e6 / f64::from(arguments.seconds);
    println!(
        "sent {:.1} MB/s, received {:.1} MB/s, {:.1} CPU ms per received MB",
        to_rate(sent_bytes),
        to_rate(received_bytes),
        cpu_ms / (received_bytes as f64 / 1e6),
    );
    Ok(())
}
