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
    /// The rate of a host's uplink, and of its downlink.
    pub link_bytes_per_second: u64,
    /// The rate that all traffic from one region to another shares, if it is limited.
    pub region_link_bytes_per_second: Option<u64>,
    /// CPU time to send one message, and again to receive it.
    pub message_time: Duration,
    /// The same for each byte.
    pub network_byte_time: Duration,
    /// CPU time to validate one byte of a witness.
    pub validation_byte_time: Duration,
    /// CPU time to verify the certificates of one block.
    pub block_verification_time: Duration,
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
            link_bytes_per_second: 125_000_000,
            region_link_bytes_per_second: None,
            message_time: Duration::ZERO,
            network_byte_time: Duration::ZERO,
            validation_byte_time: Duration::from_nanos(40),
            block_verification_time: Duration::from_millis(4),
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
        link_bytes_per_second: 150_000_000,
        region_link_bytes_per_second: None,
        message_time: Duration::from_micros(100),
        network_byte_time: Duration::from_nanos(11),
        validation_byte_time: Duration::from_nanos(11),
        block_verification_time: Duration::from_millis(20),
        transaction_weight: 32,
    };
}
