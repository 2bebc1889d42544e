//! What every state machine of a node uses: time, effects, jobs and observations of peers.
//!
//! The crate knows no message, event or job result. The crate that composes the state machines
//! supplies those types through [`Effect`]. Nothing here reads a clock, a socket or global randomness.

mod identity;
mod job;
mod outbox;
mod peers;
mod pings;
mod quota;
mod reachability;
mod retry;
mod stall_detector;
mod timers;

pub use identity::Identity;
pub use job::{Completion, HeightJob, Job, Lane};
pub use outbox::{Effect, Outbox};
pub use peers::PeerTable;
pub use pings::{Pings, Reply};
pub use quota::Quotas;
pub use reachability::{Probe, Reachability};
pub use retry::Retry;
pub use stall_detector::StallDetector;
pub use timers::{Now, Timers};
