//! Prefetch segments, and the deltas of witnesses against them.

use std::sync::LazyLock;

use basalt_runtime::{SegmentBuilder, SegmentInput, VerifiedSegment};
use basalt_types::encoding::encode;
use basalt_witness::{decode_delta, encode_delta};
use borsh::BorshDeserialize;

use crate::ledger::{LEDGER, build_chunks, sign_transactions};
use crate::target::Seeds;

static SEGMENTS: LazyLock<Seeds> = LazyLock::new(build_segment_seeds);

pub fn build_segment_seeds() -> Seeds {
    let batches = LEDGER.batches.values();
    let deliveries = Vec::from_iter(batches.map(|batch| batch.delivery().clone()));
    let build_segment = |has_hints| {
        let input = SegmentInput {
            spec: LEDGER.spec(),
            height: LEDGER.ledger().height().next(),
            state: &LEDGER.states[0],
            update: None,
            deliveries: &deliveries,
            candidates: &sign_transactions(&LEDGER),
            has_hints,
            remaining_bytes: 0,
        };
        SegmentBuilder::default().build_segment(&input, 0, usize::MAX).unwrap()
    };
    [false, true].map(build_segment).into()
}

pub fn check_segment(input: &[u8]) -> Option<()> {
    let height = LEDGER.ledger().height().next();
    VerifiedSegment::new(LEDGER.spec(), height, input.to_vec()).ok().map(drop)
}

fn list_sources() -> Vec<&'static [u8]> {
    SEGMENTS.iter().map(Vec::as_slice).collect()
}

pub fn build_delta_seeds() -> Seeds {
    let witnesses = build_chunks().into_iter().map(|built| built.witness);
    let build_seed = |witness: Vec<u8>| {
        [encode(&(witness.len() as u16)), encode_delta(&witness, &list_sources())].concat()
    };
    witnesses.map(build_seed).collect()
}

/// Checks that a delta yields its stated size, and that the encoder reproduces that result.
pub fn check_delta(mut input: &[u8]) -> Option<()> {
    let (witness_bytes, sources) = (u16::deserialize(&mut input).ok()?.into(), list_sources());
    let witness = decode_delta(input, &sources, witness_bytes).ok()?;
    assert_eq!(witness.len(), witness_bytes);
    let delta = encode_delta(&witness, &sources);
    assert_eq!(decode_delta(&delta, &sources, witness_bytes).unwrap(), witness);
    Some(())
}
