//! Whether the whole network waits for this node's messages.
//!
//! A proposer or a collector exchanges a message with every validator, in the moments when the cores
//! validate witnesses. Its driver should then give those messages a core. See `journal/central-duties.md`.

use super::delivery::is_sent_directly;
use crate::Node;

impl Node {
    /// Returns whether the node is a likely proposer of this or the following height, a collector, or a
    /// relay whose proposal has no prevotes yet.
    pub fn has_central_duty(&self) -> bool {
        let (chain, consensus) = (&self.context.chain, &self.current.consensus);
        !is_sent_directly(chain)
            && chain.validator_id().is_some_and(|own_id| {
                self.proposer_monitor.is_likely_proposer(own_id)
                    || consensus.is_collector
                    || consensus.round_state.relay.has_forwarded()
                        && !consensus.prevote_certificates.contains_key(&consensus.round())
            })
    }
}
