//! Messages that arrive before this node has finalized their height's parent.

use std::collections::BTreeMap;

use basalt_types::{Height, PeerId, encoding::count_encoded_bytes};

use crate::{HeightMessage, Message};

/// Beyond this total, the messages of the peer with the most buffered bytes are dropped.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

#[derive(Default)]
struct PeerBuffer {
    messages: Vec<Message>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct EarlyMessages {
    buffers: BTreeMap<PeerId, PeerBuffer>,
    byte_count: usize,
}

impl EarlyMessages {
    pub fn push(&mut self, from: PeerId, height: Height, message: HeightMessage) {
        let byte_count = count_encoded_bytes(&message) + size_of::<Message>();
        let buffer = self.buffers.entry(from).or_default();
        buffer.messages.push(Message::AtHeight(height, message));
        buffer.byte_count += byte_count;
        self.byte_count += byte_count;
        if self.byte_count > MAX_BUFFERED_BYTES
            && let Some(largest) = self.buffers.values_mut().max_by_key(|buffer| buffer.byte_count)
        {
            self.byte_count -= std::mem::take(largest).byte_count;
        }
    }

    pub fn discard_messages(&mut self, from: PeerId) {
        self.byte_count -= self.buffers.remove(&from).map_or(0, |buffer| buffer.byte_count);
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (PeerId, Message)> + use<> {
        let buffers = std::mem::take(self).buffers.into_iter();
        buffers.flat_map(|(from, buffer)| {
            buffer.messages.into_iter().map(move |message| (from, message))
        })
    }
}
