//! The fuzz target of the frame decoder. An input is a read size followed by a byte stream.

use bytes::Bytes;

use crate::config::{PRIORITY_COUNT, Priority};
use crate::frame::{FRAGMENT_BYTES, FrameDecoder, FrameError, FrameKind, Header};

const MAX_MESSAGE_BYTES: u32 = 10 << 20;
/// The memory that headers without payload may allocate on one connection.
const MAX_PREALLOCATED_BYTES: usize = PRIORITY_COUNT * (128 << 10);

/// Returns a stream of each frame kind, and one in which a message interrupts another.
pub fn build_frame_seeds() -> Vec<Vec<u8>> {
    let kinds = [FrameKind::Message, FrameKind::Request, FrameKind::Response, FrameKind::Refusal];
    let mut streams =
        Vec::from_iter(kinds.into_iter().zip(Priority::ALL).map(|(kind, priority)| {
            [&Header::new(priority, kind, 0, b"payload").encode()[..], b"payload"].concat()
        }));
    let payload = [7; FRAGMENT_BYTES + 3];
    let header = Header::new(Priority::Sync, FrameKind::Response, 1, &payload).encode();
    let (first, second) = payload.split_at(FRAGMENT_BYTES);
    streams.push([&header, first, &streams[0], &header, second].concat());
    streams.iter().map(|stream| [&[200], &stream[..]].concat()).collect()
}

fn decode_stream(stream: &[u8], read_bytes: usize) -> Result<Vec<(Header, Bytes)>, FrameError> {
    let (mut decoder, mut messages) = (FrameDecoder::new(MAX_MESSAGE_BYTES), Vec::new());
    for mut input in stream.chunks(read_bytes) {
        while let Some((header, payload)) = decoder.decode_next(&mut input)? {
            assert_eq!(payload.len(), header.message_bytes as usize);
            messages.push((header, payload));
        }
        assert!(input.is_empty(), "{} bytes were not consumed", input.len());
        assert!(decoder.count_buffered_bytes() <= MAX_PREALLOCATED_BYTES + 2 * stream.len());
    }
    Ok(messages)
}

/// Checks that decoding is independent of the read size. Returns `Some` if it yields a message.
pub fn check_frames(input: &[u8]) -> Option<()> {
    let (&read_bytes, stream) = input.split_first()?;
    let result = decode_stream(stream, usize::from(read_bytes) + 1);
    assert_eq!(result, decode_stream(stream, usize::MAX));
    result.ok()?.pop().map(drop)
}
