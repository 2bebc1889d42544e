//! Measures the CPU time, memory and reconnection time of one node with many peers, on Linux.
//!
//! Run `fanout echo ADDRESS` in one process, and another mode in a second one.

use std::{
    fs,
    net::SocketAddr,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use basalt_network::{Network, NetworkConfig, Priority, Transport, ValidatorEndpoint};
use basalt_types::{Hash, PeerId, SecretKey, SigningDomain};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use tokio::time::sleep;

const ROUND_COUNT: usize = 20;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const SPARSE_INTERVAL: Duration = Duration::from_millis(30);
const SPARSE_MESSAGE_COUNT: usize = 200;
const MESSAGE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Run all peers, which return each message to its sender
    Echo,
    /// Print the CPU time per echoed message and the memory per connection
    Measure,
    /// Print the CPU time and wake-ups per echo at the message rate of an idle validator
    Sparse,
    /// Print the number of echoes in each 100 ms, for partition experiments
    Probe,
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    /// Listen address of the measured node
    address: SocketAddr,
    #[arg(long, default_value_t = 799)]
    peer_count: u16,
    /// Use QUIC instead of TCP
    #[arg(long)]
    quic: bool,
    /// Put the peers in another region, which adds repair packets
    #[arg(long)]
    remote: bool,
}

fn build_config(arguments: &Arguments, index: u16) -> NetworkConfig {
    let derive_seed = |index: u16| std::array::from_fn(|offset| index.to_le_bytes()[offset % 2]);
    let derive_key = |index| SecretKey::from_seed(&derive_seed(index)).get_public_key();
    let build_endpoint = |index| ValidatorEndpoint {
        public_key: derive_key(index),
        // The other validators do not listen.
        pending_key: None,
        addresses: Vec::from_iter((index == 0).then(|| arguments.address.to_string())),
        region: if index == 0 || !arguments.remote { "local" } else { "remote" }.into(),
        stake: 1,
    };
    // Each peer knows only the measured node.
    let indexes =
        if index == 0 { Vec::from_iter(0..=arguments.peer_count) } else { vec![0, index] };
    NetworkConfig {
        domain: SigningDomain::from_chain_id(Hash([0; 32])),
        local_id: Some(PeerId(index)),
        secret_seed: derive_seed(index),
        listen_address: (index == 0).then_some(arguments.address),
        validators: indexes.into_iter().map(build_endpoint).collect(),
        observers: Vec::new(),
        max_message_bytes: 1 << 20,
        transport: if arguments.quic { Transport::Quic } else { Transport::Tcp },
        sends_repair_packets: true,
        congestion_control: Some("bbr".into()),
    }
}

fn read_proc_field(path: &str, index: usize) -> Result<usize> {
    Ok(fs::read_to_string(path)?.split_whitespace().nth(index).context("missing field")?.parse()?)
}

async fn echo_messages(config: NetworkConfig) -> Result<()> {
    let (network, _driver) = Network::start(&config)?;
    loop {
        let message = network.receive_message().await;
        let expires_at = Instant::now() + MESSAGE_LIFETIME;
        network.send_message(&[message.from], message.priority, message.payload, expires_at);
    }
}

async fn measure_costs(config: &NetworkConfig, peers: &[PeerId]) -> Result<()> {
    let read_cpu_ns = || read_proc_field("/proc/thread-self/schedstat", 0);
    let read_resident_kib = || read_proc_field("/proc/self/statm", 1).map(|pages| 4 * pages);
    let (start, start_ns, start_kib) = (Instant::now(), read_cpu_ns()?, read_resident_kib()?);
    let (network, _driver) = Network::start(config)?;
    while network.count_connected_peers() < peers.len() {
        sleep(Duration::from_millis(10)).await;
    }
    let handshake_us = (read_cpu_ns()? - start_ns) / peers.len() / 1000;
    println!("connected after {:.2?}, {handshake_us} us of CPU per handshake", start.elapsed());
    for (message_bytes, recipient_count) in [(200, peers.len()), (32_000, 150), (100_000, 150)] {
        let (payload, start_ns) = (Bytes::from(vec![1; message_bytes]), read_cpu_ns()?);
        for recipients in (0..ROUND_COUNT).flat_map(|_| peers.chunks(recipient_count)) {
            let expires_at = Instant::now() + MESSAGE_LIFETIME;
            network.send_message(recipients, Priority::Witness, payload.clone(), expires_at);
            for _ in recipients {
                network.receive_message().await;
            }
        }
        let cpu_ns = (read_cpu_ns()? - start_ns) / ROUND_COUNT / peers.len();
        let resident_kib = read_resident_kib()?.saturating_sub(start_kib) / peers.len();
        println!("{message_bytes} bytes: {cpu_ns} ns per echo, {resident_kib} KiB per connection");
    }
    Ok(())
}

async fn measure_sparse_costs(config: &NetworkConfig, peers: &[PeerId]) -> Result<()> {
    let read_counts = || [0, 2].map(|index| read_proc_field("/proc/thread-self/schedstat", index));
    let (network, _driver) = Network::start(config)?;
    while network.count_connected_peers() < peers.len() {
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_secs(1)).await;
    let [start_ns, start_count] = read_counts();
    for &peer in peers.iter().cycle().take(SPARSE_MESSAGE_COUNT) {
        let expires_at = Instant::now() + MESSAGE_LIFETIME;
        network.send_message(&[peer], Priority::Consensus, vec![1; 200].into(), expires_at);
        network.receive_message().await;
        sleep(SPARSE_INTERVAL).await;
    }
    let [end_ns, end_count] = read_counts();
    let cpu_ns = (end_ns? - start_ns?) / SPARSE_MESSAGE_COUNT;
    let wakeup_count = (end_count? - start_count?) as f64 / SPARSE_MESSAGE_COUNT as f64;
    println!("{cpu_ns} ns and {wakeup_count:.2} wake-ups per echo");
    Ok(())
}

async fn probe_peers(config: &NetworkConfig, peers: &[PeerId]) -> Result<()> {
    let (network, _driver) = Network::start(config)?;
    loop {
        network.send_message(peers, Priority::Sync, Bytes::new(), Instant::now() + PROBE_INTERVAL);
        sleep(PROBE_INTERVAL).await;
        let mut senders: Vec<_> =
            std::iter::from_fn(|| Some(network.try_receive_message()?.from)).collect();
        senders.sort();
        senders.dedup();
        println!("{:.2} {}", UNIX_EPOCH.elapsed()?.as_secs_f64(), senders.len());
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let peers: Vec<_> = (1..=arguments.peer_count).map(PeerId).collect();
    match arguments.mode {
        Mode::Echo => {
            let tasks = (1..=arguments.peer_count)
                .map(|index| echo_messages(build_config(&arguments, index)));
            tokio::task::JoinSet::from_iter(tasks).join_next().await.context("no peers")??
        }
        Mode::Measure => measure_costs(&build_config(&arguments, 0), &peers).await,
        Mode::Sparse => measure_sparse_costs(&build_config(&arguments, 0), &peers).await,
        Mode::Probe => probe_peers(&build_config(&arguments, 0), &peers).await,
    }
}
