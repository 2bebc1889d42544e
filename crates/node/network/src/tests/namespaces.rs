//! Changes and faults of real interfaces, in network namespaces that each test creates.

use std::{
    fs::File,
    io::Write,
    os::fd::{AsFd, AsRawFd},
    process::{Child, Command, Stdio},
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::*;
use crate::dial::{RETRY_BURST_COUNT, RETRY_SPACING};

const PART_BYTES: usize = 58_000;
const IPV4_ADDRESSES: [&str; 2] = ["10.0.0.1:7000", "10.0.0.2:7000"];

/// A network namespace without a name, which ends with its last user.
pub(crate) struct Host {
    namespace: File,
}

impl Host {
    fn create() -> Option<Self> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "echo && read line"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child: Child = command.spawn().ok()?;
        let is_started = io::Read::read_exact(child.stdout.as_mut()?, &mut [0]).is_ok();
        let namespace = File::open(format!("/proc/{}/ns/net", child.id())).ok();
        child.wait().ok()?;
        Some(Self { namespace: namespace.filter(|_| is_started)? })
    }

    /// Moves the calling thread, and the threads and processes that it starts, to this host.
    pub(crate) fn enter_namespace(&self) {
        move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))
            .unwrap();
    }

    pub(crate) fn run_script(&self, script: &str) {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                self.enter_namespace();
                let status = Command::new("sh").args(["-ec", script]).status().unwrap();
                assert!(status.success(), "{script}: {status}");
            });
        });
    }

    /// Starts a node for each of `indexes`, on a runtime whose threads are in this namespace.
    fn start_nodes(
        &self,
        addresses: &[SocketAddr],
        indexes: impl IntoIterator<Item = u8>,
    ) -> Nodes {
        let indexes = Vec::from_iter(indexes);
        let start = || {
            self.enter_namespace();
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(1).enable_all().build().unwrap();
            let _guard = runtime.enter();
            let start_node = |&index: &u8| {
                let mut config = build_config(addresses, index, Transport::Auto);
                config.listen_address = Some(([0; 4], addresses[usize::from(index)].port()).into());
                TestNode::start(&config)
            };
            Nodes { nodes: indexes.iter().map(start_node).collect(), runtime: Some(runtime) }
        };
        std::thread::scope(|scope| scope.spawn(start).join().unwrap())
    }
}

struct Nodes {
    nodes: Vec<TestNode>,
    runtime: Option<tokio::runtime::Runtime>,
}

impl Drop for Nodes {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

/// Returns two hosts whose interfaces `eth0` are linked, or `None` if the test must be skipped.
pub(crate) fn create_linked_hosts() -> Option<[Host; 2]> {
    let has_tools = ["ip", "tc"].iter().all(|name| Command::new(name).arg("-V").output().is_ok());
    let hosts = Host::create().zip(Host::create());
    let Some(hosts) = hosts.filter(|_| has_tools) else {
        let is_required = std::env::var_os("CI").is_some();
        assert!(!is_required, "iproute2 and network namespaces must be available when CI is set");
        let test_name = std::thread::current().name().unwrap_or("test").to_owned();
        // The test runner captures `eprintln!`, and discards the output of a passing test.
        let message = format!("SKIPPED {test_name}: needs iproute2 and network namespaces\n");
        io::stderr().write_all(message.as_bytes()).unwrap();
        return None;
    };
    let hosts: [Host; 2] = hosts.into();
    let path = format!("/proc/{}/fd/{}", std::process::id(), hosts[1].namespace.as_raw_fd());
    hosts[0].run_script(&format!("ip link add eth0 type veth peer name eth0 netns {path}"));
    for (host, number) in hosts.iter().zip(1..) {
        host.run_script(&format!(
            "ip address add 10.0.0.{number}/16 dev eth0; ip link set lo up; ip link set eth0 up"
        ));
    }
    Some(hosts)
}

/// Starts validator 0 on the first host and validator 1 on the second, and awaits a first delivery.
async fn start_pair(hosts: &[Host; 2], addresses: &[impl AsRef<str>]) -> [Nodes; 2] {
    let addresses = Vec::from_iter(addresses.iter().map(|text| text.as_ref().parse().unwrap()));
    let pair = [0, 1].map(|index| hosts[usize::from(index)].start_nodes(&addresses, [index]));
    exchange_parts(&pair, 10).await;
    pair
}

/// Sends `count` witness parts in each direction, and checks that all arrive.
async fn exchange_parts(pair: &[Nodes; 2], count: u8) {
    for (from, to) in [(0, 1), (1, 0)] {
        let payloads = (0..count).map(|tag| Bytes::from(vec![tag; PART_BYTES]));
        for payload in payloads.clone() {
            pair[from].nodes[0].send_message(to, Priority::Witness, payload);
        }
        for payload in payloads {
            assert!(pair[usize::from(to)].nodes[0].receive_message().await.1 == payload);
        }
    }
}

fn get_metrics(nodes: &Nodes) -> &crate::metrics::NetworkMetrics {
    &nodes.nodes[0].network.mesh.metrics
}

#[rstest]
#[case::both_ends(&[0, 1])]
#[case::one_end(&[1])]
#[tokio::test]
async fn keeps_connection_when_mtu_falls(#[case] host_indexes: &[usize]) {
    let Some(hosts) = create_linked_hosts() else { return };
    let pair = start_pair(&hosts, &IPV4_ADDRESSES).await;
    host_indexes.iter().for_each(|&index| hosts[index].run_script("ip link set eth0 mtu 1380"));
    exchange_parts(&pair, 1).await;
    exchange_parts(&pair, 50).await;
    for nodes in &pair {
        // Only the first part, of 42 packets, may be lost.
        assert!(get_metrics(nodes).quic_lost_packets.get() < 60);
        assert_eq!(nodes.nodes[0].count_disconnections("timeout"), 0);
    }
}

#[rstest]
#[tokio::test]
async fn uses_tcp_below_the_minimum_mtu_of_quic(#[values(false, true)] is_connected: bool) {
    let Some(hosts) = create_linked_hosts() else { return };
    let lower_mtu = || hosts.iter().for_each(|host| host.run_script("ip link set eth0 mtu 1200"));
    if !is_connected {
        lower_mtu();
    }
    let pair = start_pair(&hosts, &IPV4_ADDRESSES).await;
    if is_connected {
        lower_mtu();
        let sender = &pair[0].nodes[0];
        sender.send_message(1, Priority::Sync, vec![0; PART_BYTES]);
        wait_until(|| sender.count_disconnections("closed") == 1).await;
    }
    exchange_parts(&pair, 10).await;
    assert_eq!(get_metrics(&pair[0]).quic_sent_packets.get() > 0, is_connected);
}

#[rstest]
#[tokio::test]
async fn connects_over_ipv6_with_default_listen_address(
    #[values("[fd00::1]:7000", "10.0.0.1:7000")] first_address: &str,
) {
    let Some(hosts) = create_linked_hosts() else { return };
    for (host, number) in hosts.iter().zip(1..) {
        host.run_script(&format!("ip address add fd00::{number}/64 dev eth0 nodad"));
    }
    let pair = start_pair(&hosts, &[first_address, "[fd00::2]:7000"]).await;
    assert!(get_metrics(&pair[0]).quic_sent_packets.get() > 400);
}

#[tokio::test]
async fn delivers_all_messages_through_slow_interface() {
    let Some(hosts) = create_linked_hosts() else { return };
    let pair = start_pair(&hosts, &IPV4_ADDRESSES).await;
    hosts[0].run_script("tc qdisc add dev eth0 root tbf rate 100mbit burst 100k limit 50m");
    exchange_parts(&pair, 120).await;
    assert_eq!(pair[0].nodes[0].count_disconnections("timeout"), 0);
}

#[tokio::test]
async fn spends_no_handshake_and_few_dials_on_hosts_that_ignore_arp() {
    const DEAD_COUNT: u64 = 240;
    let Some(hosts) = create_linked_hosts() else { return };
    let dead_addresses = (0..DEAD_COUNT).map(|index| format!("10.0.1.{index}:7000"));
    let addresses =
        Vec::from_iter(IPV4_ADDRESSES.map(String::from).into_iter().chain(dead_addresses));
    let started_at = Instant::now();
    let pair = start_pair(&hosts, &addresses).await;
    let metrics = get_metrics(&pair[0]);
    wait_until(|| metrics.dials.get() > DEAD_COUNT + 10).await;
    exchange_parts(&pair, 10).await;
    let retry_count = metrics.dials.get() - DEAD_COUNT;
    let turn_count = started_at.elapsed().div_duration_f64(RETRY_SPACING) as u64;
    // The live peer's answer can admit eight more.
    assert!(retry_count <= turn_count + u64::from(RETRY_BURST_COUNT) + 10, "{retry_count}");
    // The 20 parts take 820 to 1,000 packets, and their acknowledgements fewer than 100.
    assert!(metrics.quic_sent_packets.get() < 1100, "{}", metrics.quic_sent_packets.get());
}

#[tokio::test]
async fn reconnects_all_peers_after_partition_with_few_dials_and_no_handshake() {
    const PEER_COUNT: u8 = 40;
    let Some(hosts) = create_linked_hosts() else { return };
    let get_address = |index: u8| ([10, 0, 0, 1 + index.min(1)], 7000 + u16::from(index)).into();
    let addresses = Vec::from_iter((0..=PEER_COUNT).map(get_address));
    let (local, remote) =
        (hosts[0].start_nodes(&addresses, [0]), hosts[1].start_nodes(&addresses, 1..=PEER_COUNT));
    let node = &local.nodes[0];
    wait_until(|| node.network.count_connected_peers() == PEER_COUNT.into()).await;
    hosts[0].run_script("ip link set eth0 down");
    (1..=PEER_COUNT).for_each(|index| node.send_message(index.into(), Priority::Consensus, "vote"));
    wait_until(|| node.network.count_connected_peers() == 0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let dial_count = get_metrics(&local).dials.get();
    // A busy machine can suspend and resume a connection before the partition.
    let expected_resumptions = get_metrics(&local).quic_resumptions.get() + u64::from(PEER_COUNT);
    hosts[0].run_script("ip link set eth0 up");
    let healed_at = Instant::now();
    wait_until(|| node.network.count_connected_peers() == PEER_COUNT.into()).await;
    println!("reconnected after {:?}", healed_at.elapsed());
    assert!(get_metrics(&local).dials.get() - dial_count <= 2 * u64::from(PEER_COUNT));
    assert_eq!(get_metrics(&local).quic_resumptions.get(), expected_resumptions);
    node.send_message(1, Priority::Consensus, "later vote");
    for expected in ["vote", "later vote"] {
        assert_eq!(remote.nodes[0].receive_message().await, (0, expected.into()));
    }
}
