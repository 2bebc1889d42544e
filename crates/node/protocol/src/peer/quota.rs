//! Charges answers to the quotas of the peers that requested them.

use basalt_types::{PeerId, encoding::count_encoded_bytes};

use crate::{Message, context::Context};

impl Context {
    /// Returns the total stake divided by that of `peer`. An observer counts as a mean validator.
    pub fn get_share_divisor(&self, peer: PeerId) -> u64 {
        let validators = self.chain.head.validators();
        let stake = validators.find_validator(peer).map(|id| validators.get_validator(id).stake);
        let divisor = stake.and_then(|stake| validators.total_stake().checked_div(stake));
        divisor.unwrap_or(validators.validator_count() as u64)
    }

    /// Sends `answer` and charges its size to `peer`, unless `peer` has used its share of a busy node.
    pub fn send_answer(&mut self, peer: PeerId, answer: Message) {
        let share_divisor = self.get_share_divisor(peer);
        if self.peers.quotas.admit_answer(peer, share_divisor, || count_encoded_bytes(&answer)) {
            self.send([peer], answer);
        }
    }
}
