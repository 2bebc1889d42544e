//! The rules of the chain: which blocks are valid, and who has which duty at each height.
//!
//! Everything here is a pure function of the genesis and the finalized blocks.

mod committee;
mod committee_rules;
mod cycle_clock;
mod draw;
mod duties;
mod epoch;
mod error;
mod head;
mod holders;
mod open_height;
mod participation;
mod quorum_table;
mod release;
mod repair;
mod restart;
mod risk;
mod seed;
mod sequence;
mod sizing;
mod snapshot_cycles;
mod state;
mod step_limits;
mod topology;
mod turns;

pub use committee::{Committee, FULL_COMMITTEE_SIZE, Member, Prefix};
pub use committee_rules::CommitteeRules;
pub use cycle_clock::{MAX_TICKS_PER_BLOCK, TICKS_PER_PART};
pub use duties::Duties;
pub use epoch::{ACTIVATION_DELAY_BLOCKS, AcceptedChange, EpochState};
pub use error::BlockError;
pub use head::ChainHead;
pub use holders::Holders;
pub use quorum_table::QuorumTable;
pub use release::{Access, Dependencies, Retirements};
pub use repair::MAX_LEARNERS_PER_SHARD;
pub use risk::{RiskModel, RiskSchedule, SHARE_DENOMINATOR};
pub use seed::{MAX_SEED_BIAS_LEVEL, SEED_TREE_WEIGHT, TIGHT_SEED_TREE_WEIGHT};
pub use sizing::FaultThreshold;
pub use snapshot_cycles::{MIN_CYCLE_BLOCKS, SnapshotCycle, SnapshotCycles};
pub use state::{ChainState, MAX_UNREPLICATED_BLOCKS};
pub use step_limits::{ONLINE_WINDOW_BLOCKS, READY_REPLICA_COUNT};
pub use topology::Topology;
