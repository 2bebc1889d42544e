//! The capacities of hosts and links, and the CPU time that packets and jobs cost.

use std::time::Duration;

/// The resources of a network.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Number of nodes that share one host's cores and links.
    pub nodes_per_host: usize,
    /// The cores of a host that are left for the simulated work.
    pub core_count: f64,
    /// The factor by which the slowest host is slower than the fastest, whose costs are below.
    pub max_slowdown: f64,
    /// Whether hosts also lose CPU time in bursts, and a few have slow processors, as in a cloud.
    pub has_noisy_hosts: bool,
    /// Whether a node may lower the niceness of its network thread during a central duty.
    pub boosts_central_duties: bool,
    /// The rate of a host's uplink, and of its downlink.
    pub link_bytes_per_second: u64,
    /// The rate that all traffic from one region to another shares, if it is limited.
    pub region_link_bytes_per_second: Option<u64>,
    /// CPU time to send one message, and again to receive it.
    pub message_time: Duration,
    /// The same for each byte.
    pub network_byte_time: Duration,
    /// CPU time for each byte in either direction on a host's tunnel, which is one thread without
    /// priorities. Zero means no tunnel.
    pub tunnel_byte_time: Duration,
    /// CPU time of a node's event loop for a timer or a finished job. Unless it is zero, that loop
    /// shares one thread with the node's messages.
    pub event_time: Duration,
    /// CPU time to validate one byte of a witness.
    pub validation_byte_time: Duration,
    /// Further CPU time of a replica to execute a chunk, and twice that to build one.
    pub execution_time: Duration,
    /// CPU time to verify the certificates of one block.
    pub block_verification_time: Duration,
    /// The time after which a restarted node has its last connection.
    pub reconnection_time: Duration,
    /// Each transaction and each witness byte costs as much CPU and link time as this many, so that
    /// a high load runs quickly.
    pub transaction_weight: u32,
}

impl Default for Hardware {
    /// One node on each host, and packets that cost no CPU time.
    fn default() -> Self {
        Self {
            nodes_per_host: 1,
            core_count: 4.0,
            max_slowdown: 1.0,
            has_noisy_hosts: false,
            boosts_central_duties: false,
            link_bytes_per_second: 125_000_000,
            region_link_bytes_per_second: None,
            message_time: Duration::ZERO,
            network_byte_time: Duration::ZERO,
            tunnel_byte_time: Duration::ZERO,
            event_time: Duration::ZERO,
            execution_time: Duration::ZERO,
            validation_byte_time: Duration::from_nanos(40),
            block_verification_time: Duration::from_millis(4),
            reconnection_time: Duration::ZERO,
            transaction_weight: 1,
        }
    }
}

impl Hardware {
    /// The hosts of the reference network with an MTU of 1500. `journal/network-model.md` derives
    /// the values.
    pub const REFERENCE: Self = Self {
        nodes_per_host: 8,
        core_count: 1.6,
        max_slowdown: 1.6,
        has_noisy_hosts: false,
        boosts_central_duties: false,
        link_bytes_per_second: 150_000_000,
        region_link_bytes_per_second: None,
        message_time: Duration::from_micros(100),
        network_byte_time: Duration::from_nanos(11),
        tunnel_byte_time: Duration::ZERO,
        event_time: Duration::ZERO,
        execution_time: Duration::ZERO,
        validation_byte_time: Duration::from_nanos(11),
        block_verification_time: Duration::from_millis(20),
        reconnection_time: Duration::ZERO,
        transaction_weight: 32,
    };

    /// The same hosts with the costs and the noise that their traces show.
    pub const CLOUD: Self = Self {
        core_count: 3.2,
        max_slowdown: 1.2,
        has_noisy_hosts: true,
        boosts_central_duties: true,
        message_time: Duration::from_micros(120),
        network_byte_time: Duration::from_nanos(7),
        tunnel_byte_time: Duration::from_nanos(7),
        event_time: Duration::from_micros(120),
        execution_time: Duration::from_millis(6),
        validation_byte_time: Duration::from_nanos(22),
        block_verification_time: Duration::from_millis(24),
        ..Self::REFERENCE
    };
}
