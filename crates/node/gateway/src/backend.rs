//! What the gateway requires from the node that runs it.

use basalt_mempool::AdmissionError;
use basalt_runtime::ShardState;
use basalt_types::{Height, PeerId, ProtocolVersion, ShardId, SignedChange, SignedTransaction};
use bytes::Bytes;
use futures::future::BoxFuture;

/// The local condition of the protocol.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeHealth {
    /// Whether the node has caught up with the chain.
    pub is_ready: bool,
    /// Whether the head has stopped advancing, or the node is isolated.
    pub is_stalled: bool,
    /// The protocol's description of its activity.
    pub phase: String,
    /// Number of peers with an open connection.
    pub connected_peer_count: u32,
}

/// The node's services. The gateway applies its own timeouts and may drop any returned future.
pub trait Backend: Send + Sync + 'static {
    /// Offers `transactions` to the mempool of `shard`, which this node stores. Returns one result
    /// per transaction, or `None` if it is unknown whether they were accepted.
    fn submit_transactions(
        &self,
        shard: ShardId,
        transactions: Vec<SignedTransaction>,
    ) -> BoxFuture<'_, Option<Vec<Result<(), AdmissionError>>>>;

    /// Passes a verified change to the protocol, which may drop it.
    fn submit_change(&self, signed: SignedChange);

    /// Returns a height that is at least every height that any client saw before this call.
    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Option<Height>>;

    /// Returns the result of [`crate::Gateway::answer_peer_query`] on `peer`.
    fn query_peer(&self, peer: PeerId, request: Bytes) -> BoxFuture<'_, Option<Bytes>>;

    /// Returns the valid address record of each validator that has announced one.
    fn list_address_records(&self) -> Vec<basalt_types::AddressRecord>;

    /// Returns a number that changes with each new connection to `peer`, if one is open.
    fn get_connection_id(&self, peer: PeerId) -> Option<u64>;

    /// Returns the last protocol version of `peer`, as its latest connection has shown it.
    fn find_last_version(&self, peer: PeerId) -> Option<ProtocolVersion>;

    /// Returns whether a connection to `peer` is open.
    fn is_peer_connected(&self, peer: PeerId) -> bool {
        self.get_connection_id(peer).is_some()
    }

    /// Returns the observers that may connect. Any of them may be an archive.
    fn list_allowed_observers(&self) -> Vec<PeerId>;

    /// Calls `reader` with a finalized height and the state of `shard` as of that height. Does not
    /// call it if the node has no such state.
    fn read_shard_state(&self, shard: ShardId, reader: &mut dyn FnMut(Height, &ShardState));

    /// Returns the local condition of the protocol.
    fn get_health(&self) -> NodeHealth;

    /// Returns whether the node has halted on a conflict, or the validators have yet to confirm its head.
    fn may_have_replaced_blocks(&self) -> bool;

    /// Gives the calling thread the CPU priority of work that no client waits for.
    fn lower_thread_priority(&self) {}

    /// Returns all metrics in the OpenMetrics text format.
    fn encode_metrics(&self) -> String;
}
