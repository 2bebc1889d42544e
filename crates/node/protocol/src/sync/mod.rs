//! Fetching, serving and pruning of finalized data.

pub(crate) mod backfill;
pub(crate) mod block_sync;
mod finality;
pub(crate) mod handover;
pub(crate) mod large_part;
pub(crate) mod part_sources;
mod request_queue;
mod reservation;
pub(crate) mod retention;
pub(crate) mod server;
