//! A member's check of one payload, from its parts to the chunk that it may endorse.

use std::collections::BTreeMap;

use basalt_runtime::{ChunkContext, WitnessError, validate_witness};
use basalt_types::{Chunk, ShardId};
use bytes::Bytes;

use crate::{Manifest, decode_witness};

/// Why a payload is invalid. Each proves a fault of the producer that signed its parts.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum PayloadError {
    #[error("the parts do not decode")]
    Undecodable,
    #[error(transparent)]
    Witness(#[from] WitnessError),
    #[error("shard is {actual}, expected {expected}")]
    WrongShard { actual: ShardId, expected: ShardId },
}

/// Decodes the verified `parts` of `manifest`, and re-executes their witness.
pub fn validate_parts(
    context: &ChunkContext,
    &Manifest { shard, layout, .. }: &Manifest,
    parts: &BTreeMap<u16, Bytes>,
) -> Result<Chunk, PayloadError> {
    let witness = decode_witness(layout, parts).ok_or(PayloadError::Undecodable)?;
    let chunk = validate_witness(context, &witness)?;
    if chunk.header.shard != shard {
        return Err(PayloadError::WrongShard { actual: chunk.header.shard, expected: shard });
    }
    Ok(chunk)
}
