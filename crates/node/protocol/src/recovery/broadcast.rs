//! Repeated messages from a recovering node to all validators.
//!
//! When a large network starts at once, repeating them to everyone would displace the handshakes.
//! So the first copy waits for the connections, and each repetition goes to a random sample.

use basalt_types::ValidatorId;
use rand::seq::SliceRandom;

use crate::{Message, context::Context};

const FIRST_COPY_LIFETIME_MS: u32 = 15_000;
const SAMPLE_SIZE: usize = 32;

pub(super) fn send_first_copy(
    context: &mut Context,
    recipients: Vec<ValidatorId>,
    message: Message,
) {
    if recipients.len() <= SAMPLE_SIZE {
        return context.send(recipients, message);
    }
    let expires_at = context.timers.compute_deadline(FIRST_COPY_LIFETIME_MS);
    context.outbox.send(recipients.into_iter().map(Into::into).collect(), message, expires_at);
}

/// Keeps `SAMPLE_SIZE + extra_count` random `recipients`. Returns whether it removed any.
pub(super) fn sample_recipients(
    context: &mut Context,
    recipients: &mut Vec<ValidatorId>,
    extra_count: usize,
) -> bool {
    let is_oversized = recipients.len() > SAMPLE_SIZE + extra_count;
    if is_oversized {
        recipients.shuffle(&mut context.rng);
        recipients.truncate(SAMPLE_SIZE + extra_count);
    }
    is_oversized
}
