//! Messages that arrive before this node has finalized their height's parent.

use std::collections::BTreeMap;

use basalt_types::{Height, PeerId, encoding::count_encoded_bytes};

use crate::{HeightMessage, Message};

/// Beyond this total, the messages of the peer with the most buffered bytes are dropped.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

/// The lists of a chunk header have varints, which take up to 8 bytes in memory.
const DECODED_SIZE_FACTOR: usize = 8;
/// A route's two bitmaps are separate allocations.
const ROUTE_BYTES: usize = size_of::<crate::Route>() + 64;

fn estimate_decoded_bytes(message: &HeightMessage) -> usize {
    let encoded_bytes = count_encoded_bytes(message);
    match message {
        HeightMessage::WitnessPart { .. } => encoded_bytes,
        HeightMessage::RelayPart { routes, .. } => encoded_bytes + routes.len() * ROUTE_BYTES,
        // The largest valid message must fit alone.
        _ => (encoded_bytes * DECODED_SIZE_FACTOR).min(MAX_BUFFERED_BYTES - size_of::<Message>()),
    }
}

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
        let byte_count = estimate_decoded_bytes(&message) + size_of::<Message>();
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

#[cfg(test)]
mod tests {
    use basalt_types::encoding::{decode, encode};
    use basalt_types::{ChunkBody, MAX_CHUNK_ITEMS, MAX_VALIDATOR_COUNT};

    use super::*;

    /// Encodes a `RelayPart` of zeros with `route_count` empty routes.
    fn encode_relay_part(route_count: usize) -> Vec<u8> {
        let mut bytes = [&[1][..], &[0; 512]].concat();
        let mut rest = &bytes[..];
        <HeightMessage as borsh::BorshDeserialize>::deserialize(&mut rest).unwrap();
        bytes.truncate(bytes.len() - rest.len() - size_of::<u32>());
        let route = crate::Route { region_index: 0, roles: Default::default() };
        [bytes, encode(&vec![route; route_count])].concat()
    }

    #[test]
    fn buffers_only_as_many_routes_as_fit_in_memory() {
        let (mut buffer, bytes) =
            (EarlyMessages::default(), encode_relay_part(MAX_VALIDATOR_COUNT));
        for _ in 0..100 {
            buffer.push(PeerId(0), Height(1), decode(&bytes).unwrap());
        }
        let route_count = buffer.drain().count() * MAX_VALIDATOR_COUNT;
        assert!(route_count * size_of::<crate::Route>() <= MAX_BUFFERED_BYTES);
    }

    #[test]
    fn refuses_to_decode_lists_that_no_valid_message_has() {
        assert!(decode::<HeightMessage>(&encode_relay_part(MAX_VALIDATOR_COUNT + 1)).is_err());
        for (record_count, is_valid) in [(MAX_CHUNK_ITEMS, true), (MAX_CHUNK_ITEMS + 1, false)] {
            let body = ChunkBody {
                records: vec![Default::default(); record_count],
                ..ChunkBody::default()
            };
            assert_eq!(decode::<ChunkBody>(&encode(&body)).is_ok(), is_valid);
        }
    }
}
