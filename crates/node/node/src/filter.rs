//! The extension point through which fault tests change the messages of a real node.

use std::time::Duration;

use basalt_protocol::{Message, Node};
use basalt_types::PeerId;

/// Sees each message between the protocol and the transport. `basalt node` has none.
pub trait MessageFilter: Send {
    /// Returns whether `node` gets `message`.
    fn admit_message(&mut self, node: &Node, message: &Message) -> bool;

    /// Replaces a message that `node` sends at the monotonic time `now` by any messages, each with a
    /// delay and its recipients.
    fn rewrite_message(
        &mut self,
        node: &Node,
        now: Duration,
        recipients: Vec<PeerId>,
        message: Message,
    ) -> Vec<(Duration, Vec<PeerId>, Message)>;
}
