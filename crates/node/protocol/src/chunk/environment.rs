//! Connects the components of one [`ChunkHeight`] to the node's messages, jobs and events.

use basalt_kernel::HeightJob;
use basalt_types::{ShardId, ValidatorId};
use basalt_witness::{ChunkHeight, Environment, Output, PartMessage, RelayAllowance};

use super::ChunkJobResult;
use crate::context::{Context, height_context::HeightContext, job::JobResult};
use crate::{Event, HeightMessage, HeightStep, Manifest, Message, PartLayout};

impl HeightContext {
    /// Returns the height that is being decided.
    pub(super) fn build_chunk_height(&self) -> ChunkHeight {
        let blocks = self.recent_blocks.iter().map(|recent| recent.finalized.block.clone());
        ChunkHeight::new(self.head.clone(), blocks.collect(), self.height_start)
    }

    /// Returns the witness bytes that relays forward for the chunk of `shard` to its shortest committee.
    pub(crate) fn estimate_allowance_bytes(&self, shard: ShardId) -> usize {
        let member_count = self.head.duties().draw_committee(shard, 0).members.len();
        RelayAllowance::new(&self.build_chunk_height(), shard, false, member_count)
            .get_max_witness_bytes()
    }
}

impl From<PartMessage> for HeightMessage {
    fn from(message: PartMessage) -> Self {
        match message {
            PartMessage::WitnessPart { part, roles } => Self::WitnessPart { part, roles },
            PartMessage::RelayPart { part, routes } => Self::RelayPart { part, routes },
            PartMessage::RelayRefusal { payload_id, index } => {
                Self::RelayRefusal { payload_id, index }
            }
            PartMessage::PartRequest { payload_id, indexes } => {
                Self::PartRequest { payload_id, indexes }
            }
        }
    }
}

impl Context {
    /// Sends a message about the chunks of `height`.
    pub(super) fn send_chunk_message(
        &mut self,
        height: &ChunkHeight,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: HeightMessage,
    ) {
        self.send(recipients, Message::AtHeight(height.height(), message));
    }

    /// Runs `work` unless `shard` is closed by then. It returns `None` to report nothing.
    pub(super) fn spawn_chunk_job(
        &mut self,
        height: &ChunkHeight,
        shard: ShardId,
        job: HeightJob,
        work: impl FnOnce() -> Option<ChunkJobResult> + Send + 'static,
    ) {
        let (is_closed, height) = (height.build_closed_check(shard), height.height());
        let work = move || work().map(|result| JobResult::Chunk(height, shard, result));
        self.outbox.spawn_expiring_job(job, is_closed, work);
    }

    /// Calls `step` for the dissemination of `height`, and performs its outputs. An observer has no
    /// share in it, and returns `None`.
    pub(super) fn run_dissemination<T>(
        &mut self,
        height: &ChunkHeight,
        step: impl FnOnce(&mut Environment) -> T,
    ) -> Option<T> {
        let mut outputs = Vec::new();
        let result = step(&mut Environment {
            spec: &self.chain.spec,
            config: self.chain.config.get_dissemination(),
            identity: self.chain.identities().first()?,
            pings: &self.peers.pings,
            reachability: &self.peers.reachability,
            timers: &mut self.timers,
            rng: &mut self.rng,
            relay_history: &mut self.relay_history,
            outputs: &mut outputs,
        });
        for output in outputs {
            match output {
                Output::Send { recipients, message } => {
                    self.send_chunk_message(height, recipients, message.into())
                }
                Output::Ban { peer, reason } => self.ban_peer(peer, reason),
                Output::FirstPartReceived(shard) => {
                    self.report_chunk_step(height.height(), shard, HeightStep::FirstPartReceived)
                }
                Output::WitnessReceived(shard) => {
                    self.report_chunk_step(height.height(), shard, HeightStep::WitnessReceived)
                }
                Output::PartRelayed(shard) => {
                    self.report_chunk_step(height.height(), shard, HeightStep::PartRelayed)
                }
                Output::PayloadSent { format, byte_count } => {
                    self.outbox.report_event(Event::PayloadSent { format, byte_count })
                }
                Output::PartResent { is_producer } => {
                    self.outbox.report_event(Event::PartResent { is_producer })
                }
            }
        }
        Some(result)
    }
}

/// Returns the largest layout that relays forward for the payload of `manifest`, which is of the
/// height after the head of `chain`. Without `has_demand`, it ignores the recent blocks.
pub(crate) fn compute_max_layout(
    chain: &HeightContext,
    manifest: &Manifest,
    recipient_count: usize,
    has_demand: bool,
) -> PartLayout {
    let mut height = chain.build_chunk_height();
    height.recent_blocks.retain(|_| has_demand);
    let Manifest { shard, is_backup, .. } = *manifest;
    RelayAllowance::new(&height, shard, is_backup, recipient_count).get_max_layout()
}
