//! The production driver of the protocol state machine.
//!
//! A node has three groups of threads. The network runtime runs the peer connections and the event
//! loop, which owns the state machine. Each lane of jobs has its own threads. The API runtime runs
//! the gateway. Thread niceness orders them, so clients cannot delay validation or voting.
//!
//! Jobs run on prioritized lanes: chunk building and certificates first, then witness validation,
//! then admission. Each kind of disk write has its own thread. Nodes that share a machine keep that
//! order only within one control group and session.

mod allocator;
mod api_access;
mod backend;
mod clock;
mod disk_monitor;
mod error;
mod event_loop;
mod executor;
mod filter;
mod log_writer;
mod membership;
mod metrics;
mod process;
mod read_recovery;
mod reporter;
mod scheduling;
mod signals;
mod thread_pool;

pub use error::NodeError;
pub use filter::MessageFilter;
pub use log_writer::{LogWriter, run_before_exit};
pub use membership::{AddressBook, read_address_records};
pub use process::{PrepareStore, run_filtered_node, run_node};
pub use signals::listen_for_stop_signal;
