//! Attacks on throughput by validators that otherwise run the production node.
//!
//! An [`Attacker`] sits between one node and its transport, and drops, delays or replaces messages.
//! The simulator and `basalt-faulty-node` drive it alike. `docs/coalitions.md` has the results.

mod member;
mod producer;
mod proposer;

use std::{collections::BTreeMap, time::Duration};

use basalt_chain::Duties;
use basalt_protocol::{HeightMessage, Manifest, Message, MulticastContent, Node};
use basalt_types::{Height, PeerId, SecretKey, ShardId, ValidatorId};

pub use proposer::mark_late;

/// A deviation that lowers throughput. Only the `Invalid` ones are proof of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    /// Endorses another hash.
    UselessEndorsements,
    /// Endorses with invalid signatures.
    InvalidEndorsements,
    /// Endorses at the endorsement deadline.
    LateEndorsements,
    /// Endorses only for long or grown committees.
    LongPrefixEndorsements,
    /// Endorses one chunk in three, which is too many to count as silent.
    IntermittentEndorsements,
    /// Requests every part that a producer or standby will serve.
    ExcessRequests,
    /// Relays no part.
    WithheldParts,
    /// Refuses to relay, so that producers make the copies.
    RefusedParts,
    /// Relays each part to only half of its recipients.
    SelectiveParts,
    /// Relays each part half a block interval late.
    LateParts,
    /// Withholds the parts with odd indexes. With the others it claims that all further relays are
    /// standbys, so that a member that believed it would record no miss.
    FalseRoles,
    /// Overstates the witness size of the chunks that it produces, aggregates or proposes.
    OverstatedSizes,
    /// Sends batches and announces chunks, and sends no witness.
    WithheldChunks,
    /// Sends and serves no prefetch segments, and then deltas against them.
    WithheldSegments,
    /// Sends segments without transactions in place of those that its deltas name.
    ReplacedSegments,
    /// Sends segments that do not decode.
    InvalidSegments,
    /// Has its chunks endorsed, and shows only partial aggregates.
    WithheldCertificates,
    /// Sends its witnesses a block interval late.
    LateChunks,
    /// Sends nearly empty chunks a block interval late and unannounced, so that proposers prefer them
    /// to those of the next producers.
    DisplacingChunks,
    /// Leaves the first members of one region without its witness, so that they count as silent.
    SkippedRegions,
    /// Sends no chunk bodies, receipts or transactions to replicas, and answers no request for them.
    WithheldBodies,
    /// Sends, forwards and serves no credit batches.
    WithheldBatches,
    /// Ignores transactions from other replicas, so that its chunks are nearly empty.
    EmptyChunks,
    /// Has relays forward the largest payloads that they permit, which never decode.
    RelayFlood,
    /// The same with the payloads that relays forward even for a producer that has wasted others.
    SmallRelayFlood,
    /// Proposes blocks without chunks.
    EmptyProposals,
    /// Proposes blocks without the chunks of even shards.
    SelectiveProposals,
    /// Claims that every certificate of its blocks arrived at the endorsement timeout, and that as
    /// many validators as possible were late.
    FalseReports,
    /// Answers pings and proposes nothing.
    WithheldProposals,
    /// Sends its proposals just before the timeout, and to too few voters for a quorum.
    StalledRounds,
    /// Sends no votes or certificates, and relays no proposals.
    WithheldVotes,
}

/// A message that leaves after `delay`.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Outgoing {
    pub delay: Duration,
    pub recipients: Vec<PeerId>,
    pub message: Message,
}

/// One faulty validator.
pub struct Attacker {
    id: ValidatorId,
    network_key: SecretKey,
    attacks: Vec<Attack>,
    /// The number of transactions for which one stands in the simulator. Floods shrink by it.
    transaction_weight: usize,
    /// The latest manifest that the validator has received or signed for each recent chunk.
    manifests: BTreeMap<(Height, ShardId), Manifest>,
    /// The messages that the node has not sent itself.
    added: Vec<Outgoing>,
}

impl Attacker {
    /// Returns a validator that performs all of `attacks`.
    pub fn new(
        id: ValidatorId,
        network_key: SecretKey,
        attacks: Vec<Attack>,
        transaction_weight: usize,
    ) -> Self {
        let (manifests, added) = Default::default();
        Self { id, network_key, attacks, transaction_weight, manifests, added }
    }

    /// Returns whether `node` gets `message`.
    pub fn admit_message(&mut self, node: &Node, message: &Message) -> bool {
        match message {
            Message::AtHeight(_, HeightMessage::WitnessPart { part, .. }) => {
                if self.record_manifest(node, &part.manifest)
                    && self.performs(Attack::ExcessRequests)
                {
                    self.request_all_parts(node, &part.manifest);
                }
                true
            }
            Message::AtHeight(height, HeightMessage::RelayPart { part, .. })
                if self.performs(Attack::RefusedParts) =>
            {
                if let Some(duties) = find_duties(node, *height) {
                    let (payload_id, index) = (part.manifest.get_payload_id(), part.index);
                    let refusal = HeightMessage::RelayRefusal { payload_id, index };
                    self.add_message(part.manifest.get_producer(duties), *height, refusal);
                }
                false
            }
            Message::Multicast { multicast, .. } => {
                !matches!(multicast.content, MulticastContent::Transactions(_))
                    || !(self.performs(Attack::EmptyChunks)
                        || self.performs(Attack::DisplacingChunks))
            }
            _ => true,
        }
    }

    /// Returns what is sent when `node` sends `message` at the monotonic time `now`.
    pub fn rewrite_message(
        &mut self,
        node: &Node,
        now: Duration,
        recipients: Vec<PeerId>,
        message: Message,
    ) -> Vec<Outgoing> {
        let mut outgoing = Outgoing { delay: Duration::ZERO, recipients, message };
        self.attack_as_member(node, now, &mut outgoing);
        self.attack_as_producer(node, &mut outgoing);
        self.attack_as_proposer(node, now, &mut outgoing);
        self.added.extend(Some(outgoing).filter(|outgoing| !outgoing.recipients.is_empty()));
        std::mem::take(&mut self.added)
    }

    fn performs(&self, attack: Attack) -> bool {
        self.attacks.contains(&attack)
    }

    /// Returns whether `manifest` differs from the previous one of its chunk.
    fn record_manifest(&mut self, node: &Node, manifest: &Manifest) -> bool {
        self.manifests.retain(|&(height, _), _| height >= node.head().height().saturating_sub(2));
        let previous = self.manifests.insert((manifest.height, manifest.shard), manifest.clone());
        previous.as_ref() != Some(manifest)
    }

    fn has_signed(&self, node: &Node, manifest: &Manifest) -> bool {
        find_duties(node, manifest.height)
            .is_some_and(|duties| manifest.get_producer(duties) == self.id)
    }

    fn add_message(&mut self, recipient: ValidatorId, height: Height, message: HeightMessage) {
        if recipient != self.id {
            let (recipients, message) =
                (vec![recipient.into()], Message::AtHeight(height, message));
            self.added.push(Outgoing { delay: Duration::ZERO, recipients, message });
        }
    }
}

/// Returns the duties of a `height` whose chunks or segments are in progress.
fn find_duties(node: &Node, height: Height) -> Option<&Duties> {
    let following = Some(node.head().following_duties()).filter(|duties| duties.height() == height);
    following.or(node.head().find_duties(height)).map(AsRef::as_ref)
}

fn get_block_interval(node: &Node) -> Duration {
    Duration::from_millis(node.head().spec().parameters().block_interval_ms.into())
}

/// Returns the time from `now` until the endorsement deadline of the height being decided.
fn get_time_to_deadline(node: &Node, now: Duration, extension: Duration) -> Duration {
    let timeout_ms = node.head().spec().parameters().endorsement_timeout_ms;
    (node.get_height_start() + Duration::from_millis(timeout_ms.into()) + extension)
        .saturating_sub(now)
}
