//! The rules of the chain: which blocks are valid, and who has which duty at each height.
//!
//! Everything here is a pure function of the genesis and the finalized blocks.

mod committee;
mod draw;
mod duties;
mod error;
mod head;
mod participation;
mod profile;
pub mod sizing;
mod state;
mod topology;

pub use committee::{Committee, Member};
pub use duties::Duties;
pub use error::BlockError;
pub use head::ChainHead;
pub use profile::CommitteeProfile;
pub use state::{ChainState, MAX_UNREPLICATED_BLOCKS};
pub use topology::Topology;
