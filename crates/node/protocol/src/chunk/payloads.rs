//! Encodes and signs the payloads of one turn, which share its relays.

use std::{sync::Arc, time::Duration};

use basalt_kernel::Identity;
use basalt_types::{ChainSpec, Height, ShardId};
use basalt_witness::{ChunkHeight, DisseminationConfig, Recipients, RelayAllowance, choose_layout};
use bytes::Bytes;

use super::planner::Plan;
use crate::context::Context;
use crate::{Manifest, PayloadFormat, WitnessPart, encode_witness};

/// Members wait this much longer for the parts of a segment, because they need it only later.
const SEGMENT_REPAIR_DELAY_MS: u32 = 100;

/// The recipients of one payload, with what relays forward to that many.
#[derive(Clone)]
pub(super) struct Audience {
    pub recipients: Recipients,
    pub allowance: RelayAllowance,
}

#[derive(Clone)]
pub(super) struct PayloadEncoder {
    pub shard: ShardId,
    pub is_backup: bool,
    pub plan: Plan,
    /// The relays before this index have carried a payload.
    pub next_relay_index: u16,
    pub spec: Arc<ChainSpec>,
    height: Height,
    identity: Arc<Identity>,
    config: DisseminationConfig,
    segment_repair_delay: Duration,
}

impl PayloadEncoder {
    pub fn new(context: &Context, height: &ChunkHeight, shard: ShardId, plan: Plan) -> Self {
        let identity = context.chain.identity().clone();
        Self {
            shard,
            is_backup: height.duties().get_chunk_producer(shard) != identity.id,
            plan,
            next_relay_index: 0,
            spec: context.chain.spec.clone(),
            height: height.height(),
            identity,
            config: context.chain.config.get_dissemination(),
            segment_repair_delay: context.timers.scale_ms(SEGMENT_REPAIR_DELAY_MS),
        }
    }

    pub fn build_audience(&self, height: &ChunkHeight, recipients: Recipients) -> Audience {
        let member_count = recipients.members.len();
        let allowance = RelayAllowance::new(height, self.shard, self.is_backup, member_count);
        Audience { recipients, allowance }
    }

    /// Returns the manifest of the next payload, and reserves its relays.
    pub fn build_manifest(
        &mut self,
        Audience { recipients, allowance }: &Audience,
        format: PayloadFormat,
        payload_bytes: usize,
    ) -> Manifest {
        let first_relay_index = self.next_relay_index;
        let preferred = choose_layout(&self.config, payload_bytes, recipients.members.len());
        let layout = allowance.skip_relays(first_relay_index).fit_layout(preferred);
        self.next_relay_index += layout.count_parts() as u16;
        let mut repair_delay = self.plan.get_repair_delay(payload_bytes, self.config.part_bytes);
        if let PayloadFormat::Segment(_) = format {
            repair_delay += self.segment_repair_delay;
        }
        Manifest {
            height: self.height,
            shard: self.shard,
            is_backup: self.is_backup,
            format,
            growth_index: 0,
            first_relay_index,
            committee: recipients.committee.id(),
            skipped_members: recipients.build_skipped_bitmap(),
            layout,
            repair_delay_ms: repair_delay.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    pub fn encode_parts(&self, manifest: Manifest, payload: Bytes) -> Vec<Arc<WitnessPart>> {
        encode_witness(&self.spec, &self.identity.network_key, manifest, payload)
    }
}
