//! A member's check of one chunk, from the parts of its payloads to the chunk that it may endorse.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::{ChunkContext, VerifiedSegment, WitnessError, validate_prefetched_witness};
use basalt_types::{ChainSpec, Chunk, Hash, ShardId};
use bytes::Bytes;

use crate::{Manifest, PayloadFormat, decode_delta, decode_witness};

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

/// The verified parts of one payload, by index.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Payload {
    pub manifest: Manifest,
    pub parts_root: Hash,
    pub parts: BTreeMap<u16, Bytes>,
}

impl Payload {
    fn decode_parts(&self) -> Result<Vec<u8>, PayloadError> {
        decode_witness(self.manifest.layout, &self.parts).ok_or(PayloadError::Undecodable)
    }

    /// Decodes a segment and verifies its signatures.
    pub fn verify_segment(&self, spec: &ChainSpec) -> Result<Arc<VerifiedSegment>, PayloadError> {
        Ok(VerifiedSegment::new(spec, self.manifest.height, self.decode_parts()?)?.into())
    }
}

/// A prefetch segment of a member.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum Segment {
    Received(Payload),
    Verified(Arc<VerifiedSegment>),
}

/// Re-executes the witness of `payload`. A delta needs the `segments` that its header names.
pub fn validate_payload(
    context: &ChunkContext,
    payload: &Payload,
    segments: Vec<Segment>,
) -> Result<Chunk, PayloadError> {
    let segments = segments.into_iter().map(|segment| match segment {
        Segment::Received(payload) => payload.verify_segment(&context.spec),
        Segment::Verified(verified) => Ok(verified),
    });
    let segments = segments.collect::<Result<Vec<_>, _>>()?;
    let (Manifest { shard, format, .. }, mut witness) =
        (&payload.manifest, payload.decode_parts()?);
    if let PayloadFormat::Delta(header) = format {
        let sources = Vec::from_iter(segments.iter().map(|segment| segment.bytes()));
        witness = decode_delta(&witness, &sources, header.witness_bytes as usize)
            .map_err(WitnessError::from)?;
    }
    let chunk = validate_prefetched_witness(context, &witness, &segments)?;
    if chunk.header.shard != *shard {
        return Err(PayloadError::WrongShard { actual: chunk.header.shard, expected: *shard });
    }
    Ok(chunk)
}
