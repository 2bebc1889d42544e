//! The protocol of a Basalt node as one state machine, [`Node`].
//!
//! It has no socket, clock or thread. A driver passes it [`Input`]s together with the time and
//! carries out the [`Action`]s that it returns. The production node and the simulator are two
//! such drivers.
//!
//! Components record what arrives in their `handle_*` methods and act on their state in `poll`,
//! which runs after every input. Their behavior therefore does not depend on arrival order.

mod chunk;
mod consensus;
mod context;
mod node;
mod peer;
mod recovery;
mod replica;
mod slices;
mod sync;
#[cfg(test)]
mod tests;

pub use basalt_history::{
    HistoryCopy, HistoryKind, HistoryRecords, HistoryRequest, HistoryStatus,
    MIN_ENDORSED_RETENTION_BLOCKS,
};
pub use basalt_kernel::{Lane, Now};
pub use basalt_witness::{
    Manifest, PartLayout, PartRoles, PayloadFormat, PayloadId, Route, WitnessPart, decode_witness,
    encode_witness, initialize_coding_tables,
};
pub use consensus::slowness::SpeedReport;
pub use consensus::write_ahead::{load_epochs, load_head, read_vote_height, reset_vote_record};
pub use consensus::{CERTIFICATE_COST_BYTES, Preview, Voter};
pub use context::config::{ProtocolConfig, RetentionError};
pub use context::event::{Event, HeightStep, NodeStatus, OmissionCause, ShardStatus};
pub use context::interface::{
    Action, Input, NodeSetup, RequestId, Role, ShardView, SharedShardView,
};
pub use context::job::{Completion, Job};
pub use node::Node;
pub use peer::message::{
    HeadReply, HeightMessage, MAX_CHUNK_MESSAGE_BYTES, MAX_MESSAGE_BYTES, Message, Priority,
    Proposal, RelayRole, Request, SignedVote, TimeClaim,
};
pub use peer::multicast::{Multicast, MulticastContent};
pub use recovery::{
    HaltCause, HaltRequest, MAX_TRUST_AGE_MS, NON_VOTING_BLOCK_COUNT, ProcessId, SafetyMessage,
    VotingState, adopt_restarts, find_shared_height, identify_restarts, read_last_block,
};
pub use replica::TYPICAL_TRANSACTION_BYTES;
pub use sync::handover::{HistoryReport, HistoryReports};
pub use sync::large_part::{PartKey, PartRange};
