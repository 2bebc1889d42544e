//! Validating the witnesses of this node's committees, whose payloads may arrive in either order.

use std::collections::{BTreeMap, BTreeSet};

use basalt_runtime::{ChunkContext, TransferState, validate_transfer_witness};
use basalt_types::{Chunk, ShardId};
use bytes::Bytes;

use super::{ChunkHeight, ChunkJobResult, endorser::ValidatedChunk};
use crate::context::Context;
use crate::context::height_context::Identity;
use crate::context::job::HeightJob;
use crate::{HeightStep, Lane, Manifest, PayloadKind, decode_witness};

/// A shard, and whether the chunk is its backup producer's.
type ChunkKey = (ShardId, bool);

/// A chunk after its transfer witness.
type TransferResult = (Chunk, TransferState);

/// The result of one valid payload.
pub(crate) enum Validation {
    /// A credit witness follows.
    Partial(TransferResult),
    Complete(ValidatedChunk),
}

/// Enough parts to decode a payload.
struct Payload {
    manifest: Manifest,
    parts: BTreeMap<u16, Bytes>,
}

/// The witnesses of one height of which one payload is still missing or being validated.
#[derive(Default)]
pub(super) struct WitnessValidator {
    /// A member validates one transfer witness of each producer.
    started: BTreeSet<ChunkKey>,
    transfer_results: BTreeMap<ChunkKey, TransferResult>,
    credit_payloads: BTreeMap<ChunkKey, Payload>,
}

impl WitnessValidator {
    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        manifest: Manifest,
        parts: BTreeMap<u16, Bytes>,
    ) {
        let (key, payload) = ((manifest.shard, manifest.is_backup), Payload { manifest, parts });
        if payload.manifest.kind != PayloadKind::Credits {
            if self.started.insert(key) {
                payload.start_validation(context, height, None);
            }
        } else if let Some(result) = self.transfer_results.remove(&key) {
            payload.start_validation(context, height, Some(result));
        } else {
            self.credit_payloads.insert(key, payload);
        }
    }

    /// Returns the chunk if its witness is complete. Bans the producer of an invalid one.
    pub fn finish_validation(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        key @ (shard, is_backup): ChunkKey,
        result: Result<Validation, String>,
    ) -> Option<ValidatedChunk> {
        match result {
            Ok(Validation::Complete(validated)) => {
                context.report_step(HeightStep::WitnessValidated);
                return Some(validated);
            }
            Ok(Validation::Partial(result)) => match self.credit_payloads.remove(&key) {
                Some(payload) => payload.start_validation(context, height, Some(result)),
                None => _ = self.transfer_results.insert(key, result),
            },
            Err(reason) => {
                let producer = height.duties().select_producer(shard, is_backup);
                context.ban_peer(producer, format!("invalid witness: {reason}"));
            }
        }
        None
    }

    pub fn remove_closed_shards(&mut self, height: &ChunkHeight) {
        self.transfer_results.retain(|&(shard, _), _| height.is_open(shard));
        self.credit_payloads.retain(|&(shard, _), _| height.is_open(shard));
    }
}

impl Payload {
    fn start_validation(
        self,
        context: &mut Context,
        height: &ChunkHeight,
        transfer_result: Option<TransferResult>,
    ) {
        let job = HeightJob {
            lane: Lane::Validation,
            name: if transfer_result.is_some() { "validate_credits" } else { "validate_witness" },
            input_bytes: self.manifest.layout.witness_bytes as usize,
            deadline: height.get_expiry(),
        };
        let (chunk_context, identity) =
            (height.parent.get_chunk_context(), context.chain.identity().clone());
        height.spawn_job(context, self.manifest.shard, job, move || {
            let result = self.validate(&chunk_context, &identity, transfer_result);
            let (is_backup, result) =
                (self.manifest.is_backup, result.map_err(|error| error.to_string()));
            Some(ChunkJobResult::WitnessValidated { is_backup, result })
        });
    }

    fn validate(
        &self,
        context: &ChunkContext,
        identity: &Identity,
        transfer_result: Option<TransferResult>,
    ) -> Result<Validation, Box<dyn std::error::Error>> {
        let Manifest { shard, is_backup, kind, layout, .. } = self.manifest;
        let bytes = decode_witness(layout, &self.parts).ok_or("the parts do not decode")?;
        let (transfer_witness, credit_witness) = kind.split_payload(&bytes);
        let (mut chunk, state) = match transfer_result {
            Some(result) => result,
            None => validate_transfer_witness(context, transfer_witness)?,
        };
        if chunk.header.shard != shard {
            return Err(format!("shard is {}, expected {shard}", chunk.header.shard).into());
        }
        if kind == PayloadKind::Transfers {
            return Ok(Validation::Partial((chunk, state)));
        }
        if !credit_witness.is_empty() {
            chunk = state.validate_credit_witness(context, chunk, credit_witness)?;
        }
        Ok(Validation::Complete(ValidatedChunk::endorse(identity, chunk, is_backup)))
    }
}
