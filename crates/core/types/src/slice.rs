//! Slices: the ranges of a snapshot's parts that validators outside its shard store.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AggregateSignature, Height, ShardId};

/// Identifies one slice of one snapshot cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SliceId {
    /// The shard whose state the snapshot holds.
    pub shard: ShardId,
    /// Height of the block that started the cycle.
    pub start_height: Height,
    /// Index of the slice in the snapshot.
    pub index: u8,
}

/// Proof that an honest validator stores a slice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceCertificate {
    /// The slice.
    pub slice: SliceId,
    /// Signatures of [`crate::SigningPayload::Slice`], indexed by validator id.
    pub holders: AggregateSignature,
}
