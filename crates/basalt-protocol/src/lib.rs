//! The protocol of a Basalt node as one state machine, [`Node`].
//!
//! It has no socket, clock or thread. A driver passes it [`Input`]s together with the time and
//! carries out the [`Action`]s that it returns. The production node and the simulator are two
//! such drivers.
//!
//! Components record what arrives in their `handle_*` methods and act on their state in `poll`,
//! which runs after every input. Their behavior therefore does not depend on arrival order.

mod block_sync;
mod clock;
mod config;
mod consensus;
mod context;
mod dispatch;
mod early_messages;
mod event;
mod interface;
mod job;
mod message;
mod node;
mod peers;
mod pings;
mod quota;
mod recovery;
mod replica;
mod retention;
mod retry;
mod server;
mod stall_detector;
mod tally;
mod witness;
mod write_ahead;

pub use config::ProtocolConfig;
pub use consensus::Voter;
pub use event::{Event, HeightStep, NodeStatus, OmissionCause, ShardStatus};
pub use interface::{Action, Input, NodeSetup, Now, RequestId, Role, ShardView, SharedShardView};
pub use job::{Completion, Job, Lane};
pub use message::{
    HeadReply, HeightMessage, MAX_MESSAGE_BYTES, Message, Priority, Proposal, Request, SignedVote,
};
pub use node::Node;
pub use recovery::{SILENT_BLOCK_COUNT, Standing};
pub use witness::{
    Manifest, PartLayout, WitnessPart, decode_witness, encode_witness, initialize_coding_tables,
};
pub use write_ahead::{load_vote_height, reset_vote_record};
