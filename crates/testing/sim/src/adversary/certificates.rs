//! The adversary as a chunk producer that releases its certificate in a later block, to displace
//! the chunks of its successors.

use basalt_chain::ChainHead;
use basalt_protocol::{HeightMessage, Message};
use basalt_types::{Height, MAX_INCLUSION_DELAY_BLOCKS, ShardId};
use rand::RngExt;

use super::{Adversary, Behavior, Envelope};

impl Adversary {
    /// Removes the honest recipients of a message that would reveal a delayed certificate too early.
    /// The producer's node offers the certificate again for each block.
    pub(super) fn delay_certificate(&mut self, head: &ChainHead, envelope: &mut Envelope) {
        let Message::AtHeight(height, message) = &envelope.message else { return };
        let (execution_height, shard) = match message {
            HeightMessage::ChunkAnnouncement { header, .. } => (*height, header.shard),
            HeightMessage::ChunkProgress { shard, .. } => (*height, *shard),
            HeightMessage::CertifiedChunk(chunk) => (chunk.header.height, chunk.header.shard),
            _ => return,
        };
        let duties = head.find_duties(execution_height);
        if duties.is_some_and(|duties| self.controls_node(duties.get_chunk_producer(shard).into()))
            && *height < self.choose_release_height(execution_height, shard)
        {
            envelope.recipients.retain(|&node| self.controls_node(node));
        }
    }

    fn choose_release_height(&mut self, execution_height: Height, shard: ShardId) -> Height {
        if let Some(&height) = self.release_heights.get(&(execution_height, shard)) {
            return height;
        }
        let behavior = self.choose_behavior(&[Behavior::DelayCertificates]);
        self.performed.extend(behavior);
        let delay_blocks = behavior.map(|_| self.rng.random_range(1..=MAX_INCLUSION_DELAY_BLOCKS));
        let height = execution_height.saturating_add(delay_blocks.unwrap_or(0).into());
        self.release_heights.insert((execution_height, shard), height);
        height
    }

    /// Returns whether the certificate of `shard` at `execution_height` was delayed.
    pub fn has_delayed(&self, execution_height: Height, shard: ShardId) -> bool {
        self.release_heights.get(&(execution_height, shard)) > Some(&execution_height)
    }
}
