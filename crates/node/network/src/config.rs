//! Parameters of a mesh.

use std::net::SocketAddr;

use basalt_types::{PeerId, PublicKey, SigningDomain};

pub(crate) const PRIORITY_COUNT: usize = Priority::ALL.len();
/// Added to the length of each queued message, so that byte limits also bound empty messages.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// Transmission order of messages to one peer, highest priority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Votes, endorsements and proposals.
    Consensus,
    /// Witness parts and other data with a deadline in the current height.
    Witness,
    /// Forwarded transactions.
    Transactions,
    /// Bulk transfers and queries.
    Sync,
}

impl Priority {
    /// All priorities, highest first. The index of each is its wire encoding.
    pub const ALL: [Self; 4] = [Self::Consensus, Self::Witness, Self::Transactions, Self::Sync];

    pub(crate) fn as_label(self) -> &'static str {
        ["consensus", "witness", "transactions", "sync"][self as usize]
    }
}

/// The protocol with which a node dials. Every node that listens also accepts TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// QUIC, except on routes with very large packets, such as loopback.
    Auto,
    /// TLS over TCP.
    Tcp,
    /// QUIC, on the UDP port with the same number.
    Quic,
}

/// The identity and location of a validator.
#[derive(Clone, Debug)]
pub struct ValidatorEndpoint {
    /// The network key.
    pub public_key: PublicKey,
    /// The network key that an included change will activate. It is accepted too.
    pub pending_key: Option<PublicKey>,
    /// Each `host:port`, in descending order of preference. While dials fail, they are tried in turn
    /// and resolved again.
    pub addresses: Vec<String>,
    /// The region label. Traffic is paced per region, and repaired between regions.
    pub region: String,
    /// The weight of what the validator reports about its packet loss.
    pub stake: u64,
}

/// The members of a mesh and the local node's identity in it.
#[derive(Clone)]
pub struct NetworkConfig {
    /// Peers of another chain fail the handshake. Those of another incarnation get only a notice.
    pub domain: SigningDomain,
    /// The local node's index in `validators`, or `None` for an observer.
    pub local_id: Option<PeerId>,
    /// RFC 8032 seed of the local key.
    pub secret_seed: [u8; 32],
    /// Where to accept connections. An observer needs none.
    pub listen_address: Option<SocketAddr>,
    /// Indexed by `PeerId`.
    pub validators: Vec<ValidatorEndpoint>,
    /// Keys of the observers that may connect. Their ids start at `PeerId::FIRST_OBSERVER`.
    pub observers: Vec<PublicKey>,
    /// Longer outbound messages are dropped. A peer that sends one is disconnected.
    pub max_message_bytes: u32,
    /// The protocol of outbound connections.
    pub transport: Transport,
    /// Whether QUIC traffic to other regions includes repair packets.
    pub sends_repair_packets: bool,
    /// TCP congestion control algorithm. The system default applies if the kernel refuses it.
    pub congestion_control: Option<String>,
}
