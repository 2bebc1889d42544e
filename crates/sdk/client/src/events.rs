//! Decoding of a node's server-sent events.

use std::num::NonZeroUsize;

use basalt_api::{Cursor, HeightEvent, LedgerEvent};
use basalt_types::Height;
use sse_core::{SseDecoder, SseEvent};

use crate::{NodeError, transport::parse_json};

/// A longer event is an [`NodeError::InvalidResponse`].
const MAX_EVENT_BYTES: NonZeroUsize = NonZeroUsize::new(64 << 10).unwrap();

/// One server-sent event.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "most events are transactions")]
pub enum StreamEvent {
    /// The position at which the stream starts. Resume from it if no other event follows.
    Start(Cursor),
    /// A transaction affected the shard or account.
    Transaction(LedgerEvent),
    /// The stream has delivered every event through this height.
    Height(Height),
}

pub(crate) struct EventDecoder {
    decoder: SseDecoder,
    has_started: bool,
}

impl EventDecoder {
    pub fn new() -> Self {
        Self { decoder: SseDecoder::with_limit(MAX_EVENT_BYTES), has_started: false }
    }

    /// Returns the events that the next `bytes` of the stream complete.
    pub fn decode_bytes(&mut self, bytes: &[u8]) -> Vec<Result<StreamEvent, NodeError>> {
        let mut events = Vec::new();
        // The first cursor has no data, so it is visible only in the decoder's state between lines.
        for mut line in bytes.split_inclusive(|&byte| byte == b'\n') {
            while let Some(result) = self.decoder.next(&mut line) {
                let event = result.map_err(NodeError::from_invalid_response).and_then(parse_event);
                events.extend(event.transpose());
            }
            self.has_started |= !events.is_empty();
            if let Some(id) = self.decoder.last_event_id().filter(|_| !self.has_started) {
                let cursor = id.parse().map_err(NodeError::from_invalid_response);
                events.push(cursor.map(StreamEvent::Start));
                self.has_started = true;
            }
        }
        events
    }
}

fn parse_event(event: SseEvent) -> Result<Option<StreamEvent>, NodeError> {
    let SseEvent::Message(message) = event else { return Ok(None) };
    let data = message.data.as_bytes();
    match &*message.event {
        "transaction" => Ok(Some(StreamEvent::Transaction(parse_json(data)?))),
        "height" => Ok(Some(StreamEvent::Height(parse_json::<HeightEvent>(data)?.height))),
        "problem" => Err(NodeError::Problem(parse_json(data)?)),
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_first_cursor_after_byte_order_mark_at_every_fragment_size() {
        let stream = "\u{feff}id: 43-0\n\nevent: height\ndata: {\"height\":43}\nid: 43-9\n\n";
        let start = StreamEvent::Start(Cursor::from_height_start(Height(43)));
        for byte_count in 1..=stream.len() {
            let (mut decoder, fragments) =
                (EventDecoder::new(), stream.as_bytes().chunks(byte_count));
            let events = Vec::from_iter(fragments.flat_map(|bytes| decoder.decode_bytes(bytes)));
            assert_eq!(events, [Ok(start.clone()), Ok(StreamEvent::Height(Height(43)))]);
        }
    }

    #[test]
    fn refuses_an_unterminated_event_above_the_size_limit() {
        let stream = format!("data: {}", "x".repeat(MAX_EVENT_BYTES.get() + 1));
        let events = EventDecoder::new().decode_bytes(stream.as_bytes());
        assert!(matches!(events[..], [Err(NodeError::InvalidResponse(_))]), "{events:?}");
    }
}
