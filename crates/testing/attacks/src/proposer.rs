//! The attacks of a block proposer and of a voter.

use std::{sync::Arc, time::Duration};

use basalt_protocol::{HeightMessage, Message, Node};
use basalt_types::{Bitmap, BlockBody, PeerId, ValidatorId, ValidatorSet};

use crate::{Attack, Attacker, Outgoing, get_block_interval, get_time_to_deadline};

impl Attacker {
    pub(crate) fn attack_as_proposer(&self, node: &Node, now: Duration, outgoing: &mut Outgoing) {
        let head = node.head();
        let Message::AtHeight(height, message) = &mut outgoing.message else { return };
        let (proposal, signature, relay_role) = match message {
            HeightMessage::Proposal { proposal, signature, relay_role }
                if *height == head.height().next()
                    && head.duties().get_proposer(proposal.round) == self.id =>
            {
                (proposal, signature, relay_role)
            }
            HeightMessage::Proposal { .. }
            | HeightMessage::Preview { .. }
            | HeightMessage::Vote(_)
            | HeightMessage::Certificate(_)
                if self.performs(Attack::WithheldVotes) =>
            {
                return outgoing.recipients.clear();
            }
            _ => return,
        };
        let body = self.falsify_body(node, proposal.block.body.clone());
        if body != proposal.block.body && proposal.earlier_prevotes.is_none() {
            let block = head.build_block(self.id, proposal.block.header.timestamp_ms, body);
            Arc::make_mut(proposal).block = Arc::new(block.expect("any subset of chunks is valid"));
            *signature =
                self.network_key.sign(&proposal.compute_digest(head.spec().signing_domain()));
        }
        if self.performs(Attack::WithheldProposals) {
            outgoing.recipients.clear();
        } else if self.performs(Attack::StalledRounds) {
            // Voters that have a proposal wait longer, and half of them prevent a timeout certificate.
            let is_chosen = |peer: &PeerId| peer.0 % 8 < 4 && peer.0 != self.id.0;
            if relay_role.take().is_some() {
                outgoing.recipients = head.validators().iter_validators().map(Into::into).collect();
            }
            outgoing.recipients.retain(is_chosen);
            outgoing.delay = get_time_to_deadline(node, now, get_block_interval(node) / 4);
        }
    }

    fn falsify_body(&self, node: &Node, mut body: BlockBody) -> BlockBody {
        let head = node.head();
        for attack in &self.attacks {
            match attack {
                Attack::EmptyProposals => body.chunks.clear(),
                Attack::SelectiveProposals => {
                    body.chunks.retain(|chunk| chunk.header.shard.0 % 2 == 1)
                }
                Attack::FalseReports => {
                    let timeout_ms = head.spec().parameters().endorsement_timeout_ms as u16;
                    body.chunks.iter_mut().for_each(|chunk| chunk.certified_after_ms = timeout_ms);
                    mark_late(head.validators(), &mut body, head.validators().iter_validators());
                }
                _ => {}
            }
        }
        if let Some(witness_bytes) = self.get_overstated_bytes(node) {
            body.chunks.iter_mut().for_each(|chunk| chunk.witness_bytes = witness_bytes);
        }
        body
    }
}

/// Marks as many `candidates` as late as leaves a timely quorum, so that the misses count.
pub fn mark_late(
    validators: &ValidatorSet,
    body: &mut BlockBody,
    candidates: impl Iterator<Item = ValidatorId>,
) {
    let Some(record) = &mut body.acknowledgements else { return };
    let signers = &record.aggregate.signers;
    let mut timely_stake =
        validators.sum_stake(signers.iter().map(|index| ValidatorId(index as u16)));
    let targets = candidates.filter(|id| signers.contains(id.as_index())).take_while(|&id| {
        timely_stake -= validators.get_validator(id).stake;
        timely_stake >= validators.quorum_stake()
    });
    record.late =
        Bitmap::from_indexes(validators.validator_count(), targets.map(|id| id.as_index()));
}
