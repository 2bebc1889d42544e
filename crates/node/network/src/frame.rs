//! Fragment encoding and message reassembly.
//!
//! A fragment is a [`Header`] followed by the next `min(remaining, FRAGMENT_BYTES)` bytes of its
//! message. All fragments of a message have the same header. Only messages of different priorities
//! interleave.

use bytes::Bytes;

use crate::config::{PRIORITY_COUNT, Priority};

pub(crate) const HEADER_BYTES: usize = 10;
/// A full fragment and its header fill one TLS record.
pub(crate) const FRAGMENT_BYTES: usize = (16 << 10) - HEADER_BYTES;
/// A header alone allocates at most this. The buffer of a longer message grows as data arrives.
const MAX_INITIAL_CAPACITY_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Message,
    Request,
    Response,
    Refusal,
}

impl FrameKind {
    const ALL: [Self; 4] = [Self::Message, Self::Request, Self::Response, Self::Refusal];
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("unknown priority {0}")]
    UnknownPriority(u8),
    #[error("unknown frame kind {0}")]
    UnknownKind(u8),
    #[error("message_bytes {message_bytes} exceeds max_message_bytes {max_message_bytes}")]
    Oversized { message_bytes: u32, max_message_bytes: u32 },
    #[error("fragment has header {actual:?}, expected a continuation of {expected:?}")]
    HeaderMismatch { actual: Header, expected: Header },
}

/// Encoded in field order, with little-endian integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub priority: Priority,
    pub kind: FrameKind,
    /// Zero for [`FrameKind::Message`].
    pub request_id: u32,
    pub message_bytes: u32,
}

impl Header {
    /// Describes `payload`. A length above `u32::MAX` saturates, and fails the size check later.
    pub fn new(priority: Priority, kind: FrameKind, request_id: u32, payload: &[u8]) -> Self {
        let message_bytes = payload.len().try_into().unwrap_or(u32::MAX);
        Self { priority, kind, request_id, message_bytes }
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = self.priority as u8;
        bytes[1] = self.kind as u8;
        bytes[2..6].copy_from_slice(&self.request_id.to_le_bytes());
        bytes[6..].copy_from_slice(&self.message_bytes.to_le_bytes());
        bytes
    }

    fn decode(bytes: [u8; HEADER_BYTES]) -> Result<Self, FrameError> {
        let [priority, kind, request_id @ .., _, _, _, _] = bytes;
        let [_, _, _, _, _, _, message_bytes @ ..] = bytes;
        Ok(Self {
            priority: *Priority::ALL
                .get(usize::from(priority))
                .ok_or(FrameError::UnknownPriority(priority))?,
            kind: *FrameKind::ALL.get(usize::from(kind)).ok_or(FrameError::UnknownKind(kind))?,
            request_id: u32::from_le_bytes(request_id),
            message_bytes: u32::from_le_bytes(message_bytes),
        })
    }
}

struct PartialMessage {
    header: Header,
    payload: Vec<u8>,
}

/// Reassembles the messages of one connection from arbitrary slices of its byte stream.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    max_message_bytes: u32,
    header_buffer: Vec<u8>,
    /// The message whose fragment is being read, and the number of bytes left in that fragment.
    current: Option<(PartialMessage, usize)>,
    /// Messages that wait for their next fragment, by priority.
    suspended: [Option<PartialMessage>; PRIORITY_COUNT],
}

impl FrameDecoder {
    pub fn new(max_message_bytes: u32) -> Self {
        Self { max_message_bytes, ..Self::default() }
    }

    /// Consumes `input` up to the end of the next complete message, or entirely if there is none.
    pub fn decode_next(
        &mut self,
        input: &mut &[u8],
    ) -> Result<Option<(Header, Bytes)>, FrameError> {
        loop {
            let Some((mut message, mut missing_bytes)) = self.current.take() else {
                let missing_bytes = HEADER_BYTES - self.header_buffer.len();
                move_bytes(input, &mut self.header_buffer, missing_bytes);
                let Ok(header) = self.header_buffer[..].try_into() else { return Ok(None) };
                self.header_buffer.clear();
                self.begin_fragment(Header::decode(header)?)?;
                continue;
            };
            missing_bytes -= move_bytes(input, &mut message.payload, missing_bytes);
            if missing_bytes > 0 {
                self.current = Some((message, missing_bytes));
                return Ok(None);
            }
            let header = message.header;
            if message.payload.len() == header.message_bytes as usize {
                message.payload.shrink_to_fit();
                return Ok(Some((header, message.payload.into())));
            }
            self.suspended[header.priority as usize] = Some(message);
        }
    }

    /// Returns the memory allocated for incomplete messages.
    pub fn count_buffered_bytes(&self) -> usize {
        let current = self.current.iter().map(|(message, _)| message);
        let messages = current.chain(self.suspended.iter().flatten());
        messages.map(|message| message.payload.capacity()).sum()
    }

    fn begin_fragment(&mut self, header: Header) -> Result<(), FrameError> {
        let (message_bytes, max_message_bytes) = (header.message_bytes, self.max_message_bytes);
        if message_bytes > max_message_bytes {
            return Err(FrameError::Oversized { message_bytes, max_message_bytes });
        }
        let message = self.suspended[header.priority as usize].take().unwrap_or_else(|| {
            let capacity = MAX_INITIAL_CAPACITY_BYTES.min(message_bytes as usize);
            PartialMessage { header, payload: Vec::with_capacity(capacity) }
        });
        if message.header != header {
            return Err(FrameError::HeaderMismatch { actual: header, expected: message.header });
        }
        let fragment_bytes = FRAGMENT_BYTES.min(message_bytes as usize - message.payload.len());
        self.current = Some((message, fragment_bytes));
        Ok(())
    }
}

/// Moves up to `max_bytes` from the start of `input` to `output`, and returns their number.
fn move_bytes(input: &mut &[u8], output: &mut Vec<u8>, max_bytes: usize) -> usize {
    let (moved, remainder) = input.split_at(max_bytes.min(input.len()));
    output.extend_from_slice(moved);
    *input = remainder;
    moved.len()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MAX_MESSAGE_BYTES: u32 = 50_000;

    fn build_header(priority: Priority, message_bytes: u32) -> Header {
        Header { priority, kind: FrameKind::Request, request_id: 7, message_bytes }
    }

    fn decode_stream(stream: &[u8], read_bytes: usize) -> Result<Vec<(Header, Bytes)>, FrameError> {
        let mut decoder = FrameDecoder::new(MAX_MESSAGE_BYTES);
        let mut messages = Vec::new();
        for mut input in stream.chunks(read_bytes) {
            while let Some(message) = decoder.decode_next(&mut input)? {
                messages.push(message);
            }
        }
        Ok(messages)
    }

    #[test]
    fn encodes_header_as_fixture() {
        assert_eq!(build_header(Priority::Sync, 258).encode(), [3, 1, 7, 0, 0, 0, 2, 1, 0, 0]);
    }

    #[test]
    fn rejects_only_lengths_above_the_limit() {
        let decode_header =
            |length| decode_stream(&build_header(Priority::Sync, length).encode(), 1);
        assert_eq!(decode_header(50_000), Ok(Vec::new()));
        let expected = FrameError::Oversized { message_bytes: 50_001, max_message_bytes: 50_000 };
        assert_eq!(decode_header(50_001), Err(expected));
    }

    #[test]
    fn rejects_malformed_headers() {
        assert_eq!(decode_stream(&[4; 10], 10), Err(FrameError::UnknownPriority(4)));
        assert_eq!(decode_stream(&[0, 4].repeat(5), 10), Err(FrameError::UnknownKind(4)));
        let [expected, actual] = [20_000, 5].map(|length| build_header(Priority::Sync, length));
        let stream = [&expected.encode()[..], &[0; FRAGMENT_BYTES], &actual.encode()].concat();
        assert_eq!(
            decode_stream(&stream, 99),
            Err(FrameError::HeaderMismatch { actual, expected })
        );
    }

    proptest! {
        #[test]
        fn reassembles_interleaved_messages(vote_bytes in 0..3u32, read_bytes in 1..20_000usize) {
            let bulk_header = build_header(Priority::Sync, 20_000);
            let bulk: Vec<u8> = (0..20_000).map(|index| (index % 251) as u8).collect();
            let vote_header = build_header(Priority::Consensus, vote_bytes);
            let vote = vec![9; vote_bytes as usize];
            let stream = [
                &bulk_header.encode(), &bulk[..FRAGMENT_BYTES],
                &vote_header.encode(), &vote,
                &bulk_header.encode(), &bulk[FRAGMENT_BYTES..],
            ].concat();
            let expected = vec![(vote_header, vote.into()), (bulk_header, bulk.into())];
            prop_assert_eq!(decode_stream(&stream, read_bytes), Ok(expected));
        }

        #[test]
        fn decodes_arbitrary_input_independently_of_read_size(
            stream in prop::collection::vec(prop_oneof![8 => Just(0), 1 => 0..6u8], 0..400),
            read_bytes in 1..30usize,
        ) {
            prop_assert_eq!(decode_stream(&stream, read_bytes), decode_stream(&stream, 400));
        }
    }
}
