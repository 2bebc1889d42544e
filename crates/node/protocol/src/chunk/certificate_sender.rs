//! Offering a certified chunk to the proposers of each block that may include it.

use basalt_kernel::Retry;
use basalt_types::{Height, IncludedChunk, Round};

use super::ProposalState;
use crate::{HeightMessage, context::Context};

/// Time without a proposal after which a certificate is sent again. A proposer that was over a block
/// behind, or restarting, has dropped the first copy.
const RESEND_DELAY_MS: u32 = 350;

pub(super) struct CertificateSender {
    pub chunk: IncludedChunk,
    /// The height of the block to which the other fields refer.
    block_height: Height,
    /// The first round whose proposer has not been sent the chunk. `None` if the block may not
    /// include it.
    first_unsent_round: Option<Round>,
    resend: Retry,
}

impl CertificateSender {
    pub fn new(chunk: IncludedChunk) -> Self {
        Self { chunk, block_height: Height(0), first_unsent_round: None, resend: Retry::default() }
    }

    pub fn poll(&mut self, context: &mut Context, proposal: &ProposalState) {
        let head = context.chain.head.clone();
        if std::mem::replace(&mut self.block_height, context.chain.height()) != self.block_height {
            // A proposer bans the sender of a chunk that its block may not include.
            self.first_unsent_round = head.validate_chunk(&self.chunk).is_ok().then_some(Round(0));
            self.resend = Retry::default();
        }
        let Some(round) = &mut self.first_unsent_round else { return };
        let current_round = Round(*proposal.likely_rounds.start());
        let should_resend = !proposal.is_received
            && self.resend.poll(&mut context.timers, RESEND_DELAY_MS, RESEND_DELAY_MS).is_some();
        if should_resend || *round < current_round {
            *round = current_round;
        }
        while proposal.likely_rounds.contains(&round.0) {
            let message = HeightMessage::CertifiedChunk(Box::new(self.chunk.clone()));
            context.send_at_height([head.duties().get_proposer(*round)], message);
            *round = round.next();
        }
    }
}
