//! Tests of the runtime through its public API.

mod authorities;
mod execution;
mod fixtures;
mod grants;
mod holds;
mod inbox;
mod late;
mod legs;
mod nonces;
mod payments;
mod pinned_history;
mod random_chains;
mod records;
mod restrictions;
mod same_block;
mod segments;
mod snapshots;
mod witnesses;
