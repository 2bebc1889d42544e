//! The disk side of the backfill: a scan finds what the store lacks of its retention window, and a
//! step authenticates and stores a peer's answer.

pub mod records;
pub mod scan;
pub mod step;
