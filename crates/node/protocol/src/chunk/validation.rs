//! Validating the witnesses of this node's committees, whose payloads may arrive in either order.

use std::collections::BTreeMap;

use basalt_runtime::{ChunkContext, TransferState, validate_transfer_witness};
use basalt_types::{Chunk, ShardId};
use bytes::Bytes;

use super::endorser::ValidatedChunk;
use crate::context::Context;
use crate::context::height_context::Identity;
use crate::context::job::{HeightJob, HeightJobResult};
use crate::{HeightStep, Lane, Manifest, PayloadKind, decode_witness};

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
pub(crate) struct WitnessValidator {
    transfer_results: BTreeMap<ShardId, TransferResult>,
    credit_payloads: BTreeMap<ShardId, Payload>,
}

impl WitnessValidator {
    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        manifest: Manifest,
        parts: BTreeMap<u16, Bytes>,
    ) {
        let (shard, payload) = (manifest.shard, Payload { manifest, parts });
        if payload.manifest.kind != PayloadKind::Credits {
            payload.start_validation(context, None);
        } else if let Some(result) = self.transfer_results.remove(&shard) {
            payload.start_validation(context, Some(result));
        } else {
            self.credit_payloads.insert(shard, payload);
        }
    }

    /// Returns the chunk of `shard` if its witness is complete. Bans the producer of an invalid one.
    pub fn finish_validation(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        result: Result<Validation, String>,
    ) -> Option<ValidatedChunk> {
        match result {
            Ok(Validation::Complete(validated)) => {
                context.report_step(HeightStep::WitnessValidated);
                return Some(validated);
            }
            Ok(Validation::Partial(result)) => match self.credit_payloads.remove(&shard) {
                Some(payload) => payload.start_validation(context, Some(result)),
                None => _ = self.transfer_results.insert(shard, result),
            },
            Err(reason) => {
                let producer = context.chain.head.duties().get_chunk_producer(shard);
                context.ban_peer(producer, format!("invalid witness: {reason}"));
            }
        }
        None
    }
}

impl Payload {
    fn start_validation(self, context: &mut Context, transfer_result: Option<TransferResult>) {
        let job = HeightJob {
            lane: Lane::Validation,
            name: if transfer_result.is_some() { "validate_credits" } else { "validate_witness" },
            input_bytes: self.manifest.layout.witness_bytes as usize,
            deadline: context.get_witness_expiry(),
        };
        let (chunk_context, identity) =
            (context.chain.head.get_chunk_context(), context.chain.identity().clone());
        context.outbox.spawn_height_job(job, move || {
            let result = self.validate(&chunk_context, &identity, transfer_result);
            HeightJobResult::WitnessValidated(
                self.manifest.shard,
                result.map_err(|error| error.to_string()),
            )
        });
    }

    fn validate(
        &self,
        context: &ChunkContext,
        identity: &Identity,
        transfer_result: Option<TransferResult>,
    ) -> Result<Validation, Box<dyn std::error::Error>> {
        let Manifest { shard, kind, layout, .. } = self.manifest;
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
        Ok(Validation::Complete(ValidatedChunk::endorse(identity, chunk)))
    }
}
