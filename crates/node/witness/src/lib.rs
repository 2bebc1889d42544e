//! The path of a witness from its producer to a committee: coding, dissemination and validation.
//!
//! The caller keeps a [`ChunkHeight`] and a [`Dissemination`] for each height whose chunks a block may
//! include, and one [`RelayHistory`]. It lends each call an [`Environment`], and then performs the
//! [`Output`]s in their order. The crate starts no job: [`encode_witness`] and [`validate_payload`] are
//! pure functions that the caller runs off the event loop.

mod coding;
mod delta;
mod dissemination;
mod environment;
mod erasure;
mod height;
mod recipients;
mod validation;

pub use coding::{
    DeltaHeader, MAX_GROWTH_COUNT, Manifest, PartLayout, PayloadFormat, PayloadId, WitnessPart,
    decode_witness, encode_witness, get_max_segment_bytes, hash_segment_roots,
    initialize_coding_tables,
};
pub use delta::{MAX_SEGMENT_COUNT, decode_delta, encode_delta};
pub use dissemination::{
    Dissemination, PartRoles, RelayAllowance, RelayHistory, Route, choose_layout,
    list_candidate_relays,
};
pub use environment::{DisseminationConfig, Environment, Output, PartMessage};
pub use height::ChunkHeight;
pub use recipients::Recipients;
pub use validation::{Payload, PayloadError, Segment, validate_payload};
