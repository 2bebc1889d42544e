//! The ports of a test network. They are unique across machines, so that several hosts of a hosts
//! file may be one machine.

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, ensure};

const PORTS_PER_NODE: usize = 2;
/// Below the ephemeral range, where an outgoing connection could take a port before its node binds.
const AUTOMATIC_BASE_PORTS: Range<u16> = 20_000..26_000;
/// Each block of this many automatic ports is reserved by listening on one port below all blocks.
const PORTS_PER_BLOCK: u16 = 32;
const MAX_SEARCH_ATTEMPT_COUNT: usize = 100;

/// Consecutive ports: the API port and then the peer port of each node.
#[derive(Clone, Copy)]
pub struct PortRange {
    base_port: u16,
    last_port: u16,
}

impl PortRange {
    pub fn new(base_port: u16, node_count: usize) -> Result<Self> {
        let port_count = PORTS_PER_NODE * node_count;
        let end = usize::from(base_port) + port_count;
        ensure!(
            base_port > 0 && end <= 1 << 16,
            "{port_count} ports from --base-port {base_port} are outside the range 1 to 65535"
        );
        Ok(Self { base_port, last_port: (end - 1) as u16 })
    }

    /// Returns a random range in which every loopback port is free for both TCP and UDP. Other
    /// processes do not select its ports while the returned listeners are open.
    pub fn reserve_free(node_count: usize) -> Result<(Self, Vec<TcpListener>)> {
        let is_free = |port| {
            let address = (Ipv4Addr::LOCALHOST, port);
            TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
        };
        (0..MAX_SEARCH_ATTEMPT_COUNT)
            .filter_map(|_| Self::new(rand::random_range(AUTOMATIC_BASE_PORTS), node_count).ok())
            .filter_map(|range| Some((range, range.reserve_blocks()?)))
            .find(|(range, _)| (range.base_port..=range.last_port).all(is_free))
            .with_context(|| format!("found no free port range for {node_count} nodes"))
    }

    fn reserve_blocks(self) -> Option<Vec<TcpListener>> {
        let first_port = AUTOMATIC_BASE_PORTS.start;
        let get_block_index = |port| (port - first_port) / PORTS_PER_BLOCK;
        (get_block_index(self.base_port)..=get_block_index(self.last_port))
            .map(|index: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, first_port - 1 - index)).ok())
            .collect()
    }

    pub fn get_api_port(self, node_index: usize) -> u16 {
        self.base_port + (PORTS_PER_NODE * node_index) as u16
    }

    pub fn get_peer_port(self, node_index: usize) -> u16 {
        self.get_api_port(node_index) + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ranges_are_disjoint_before_their_nodes_start() {
        let mut reservations =
            Vec::from_iter((0..40).map(|_| PortRange::reserve_free(16).unwrap()));
        reservations.sort_by_key(|(range, _)| range.base_port);
        assert!(reservations.is_sorted_by(|(low, _), (high, _)| low.last_port < high.base_port));
    }
}
