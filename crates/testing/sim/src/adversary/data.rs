//! The behaviors that change or withhold one message at a time.

use std::sync::Arc;

use basalt_protocol::{
    HeadReply, HeightMessage, Message, Multicast, MulticastContent, VotingState,
};
use basalt_types::{Hash, Height, SigningPayload, ValidatorId, VoteKind};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Adversary, Behavior, Envelope};
use crate::checker::Checker;
use crate::mutation::{mutate_message, mutate_value};

fn list_applicable_behaviors(message: &Message) -> &'static [Behavior] {
    use Behavior::*;
    match message {
        Message::AtHeight(_, message) => match message {
            HeightMessage::WitnessPart { .. }
            | HeightMessage::RelayPart { .. }
            | HeightMessage::Preview { .. }
            | HeightMessage::Candidate(_) => &[CorruptData, WithholdData],
            HeightMessage::Endorsement { .. } => &[InvalidShares, WithholdData],
            HeightMessage::Vote(_) => &[InvalidShares],
            HeightMessage::Acknowledgement { .. } => &[InvalidShares, FalseSnapshotOffers],
            HeightMessage::CertifiedChunk(_) => {
                &[ShortCertificate, ForgedCertificate, SelectiveCollector]
            }
            HeightMessage::Certificate(_) => &[ForgedCertificate, SelectiveCollector],
            _ => &[],
        },
        Message::Receipts(_)
        | Message::Multicast {
            multicast: Multicast { content: MulticastContent::Receipts(_), .. },
            ..
        } => &[CorruptData, WithholdData, WithholdBatches],
        Message::Chunks(_) | Message::Multicast { .. } => &[CorruptData, WithholdData],
        Message::HeadReply(_) | Message::Head(_) => &[FalseHead],
        Message::Pong { .. } => &[FalseTime],
        Message::Blocks(_)
        | Message::Checkpoint { .. }
        | Message::ChunkHeaders(_)
        | Message::Inventory { .. }
        | Message::SnapshotOffer { .. } => &[FalseSyncData],
        Message::SliceShare { .. } | Message::SliceCertificate(_) => &[CorruptData, WithholdData],
        Message::SnapshotPart { .. } | Message::SnapshotRange(_) => {
            &[FalseSyncData, FalseSnapshotOffers]
        }
        _ => &[],
    }
}

impl Adversary {
    pub(super) fn rewrite_data(&mut self, chain: &Checker, mut envelope: Envelope) {
        let behavior = self.choose_behavior(list_applicable_behaviors(&envelope.message));
        let behavior = behavior
            .or_else(|| self.choose_behavior(&[Behavior::MutateMessages, Behavior::Silence]));
        if let Some(behavior) = behavior {
            self.performed.push(behavior);
            self.apply_behavior(chain, behavior, &mut envelope);
        }
        self.outbox.push(envelope);
    }

    fn apply_behavior(&mut self, chain: &Checker, behavior: Behavior, envelope: &mut Envelope) {
        let sender = envelope.sender();
        match (behavior, &mut envelope.message) {
            (Behavior::FalseSnapshotOffers, Message::AtHeight(..)) => {
                self.offer_snapshots(chain, sender)
            }
            (Behavior::Silence | Behavior::FalseSnapshotOffers | Behavior::WithholdBatches, _) => {
                envelope.recipients.clear()
            }
            (Behavior::FalseSyncData, _) if self.rng.random() => envelope.recipients.clear(),
            (Behavior::WithholdData | Behavior::SelectiveCollector, _) => {
                let probability = *[0.0, 0.2, 0.7].choose(&mut self.rng).expect("it is not empty");
                envelope.recipients.retain(|_| self.rng.random_bool(probability));
            }
            (Behavior::MutateMessages, message) => {
                mutate_message(&mut self.rng, &self.spec, sender, message)
            }
            (_, Message::AtHeight(height, message)) => match message {
                HeightMessage::Endorsement { share, .. }
                | HeightMessage::Acknowledgement { share, .. }
                | HeightMessage::Vote(basalt_protocol::SignedVote { share, .. }) => {
                    // The first byte makes the share invalid, and the last one makes it malformed.
                    share.0[if self.rng.random() { 0 } else { 95 }] ^= 2;
                }
                HeightMessage::CertifiedChunk(chunk) => {
                    let parent = chain.find_head(height.saturating_sub(1));
                    self.forge_certificate(parent.expect("a parent is finalized"), chunk, behavior);
                }
                HeightMessage::Certificate(certificate) => {
                    let kinds = [VoteKind::Timeout, VoteKind::Precommit(Hash(self.rng.random()))];
                    let commit = certificate.vote.kind.get_block_hash().map(VoteKind::Precommit);
                    certificate.vote.kind = commit
                        .filter(|_| self.rng.random())
                        .unwrap_or(kinds[self.rng.random_range(0..2)]);
                    let payload = SigningPayload::Vote(certificate.vote);
                    certificate.aggregate.signature =
                        self.sign_jointly(self.validators.iter_validators(), payload);
                }
                HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. } => {
                    mutate_value(&mut self.rng, Arc::make_mut(part))
                }
                message => mutate_value(&mut self.rng, message),
            },
            (_, Message::HeadReply(reply)) => self.falsify_reply(reply),
            (_, Message::Pong { unix_ms, time_claim, .. }) => {
                *unix_ms = self.falsify_time(*unix_ms);
                time_claim.max_unix_ms = *unix_ms;
            }
            (_, Message::Head(height)) => *height = self.falsify_height(*height),
            (_, message) => mutate_value(&mut self.rng, message),
        }
    }

    /// Each sender offers another height, so that each offer costs a download of its own.
    fn offer_snapshots(&mut self, chain: &Checker, sender: ValidatorId) {
        let rank = self.plan.validators.iter().filter(|&&id| id < sender).count();
        let head = chain.find_head(chain.head().height().saturating_sub(rank as u64));
        let head = head.expect("the height is finalized");
        for shard in head.placement().iter_followed_shards(sender) {
            let summary = head.ledger().shards()[shard.as_index()];
            self.send(sender, self.nodes.clone(), Message::SnapshotOffer { shard, summary });
        }
    }

    fn falsify_reply(&mut self, reply: &mut HeadReply) {
        let voting_states = [VotingState::Rejoining, VotingState::Resumable, VotingState::Voting];
        reply.voting_state = voting_states[self.rng.random_range(0..voting_states.len())];
        reply.height = self.falsify_height(reply.height);
        reply.has_precommit = false;
        reply.latest_vote = reply.latest_vote.filter(|_| self.rng.random());
        if let Some(signed) = &mut reply.latest_vote {
            signed.vote.height = signed.vote.height.next();
        }
    }

    fn falsify_height(&mut self, height: Height) -> Height {
        let heights =
            [Height(0), height.saturating_sub(2), height.saturating_add(3), Height(u64::MAX)];
        heights[self.rng.random_range(0..heights.len())]
    }
}
