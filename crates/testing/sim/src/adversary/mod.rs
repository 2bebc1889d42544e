//! Colluding Byzantine validators.
//!
//! Each runs the production node. The adversary rewrites, withholds and forges their messages with
//! their keys, and reads the finalized chain and every message sent to them.
//!
//! Their behaviors, by role:
//!
//! - Chunk producer: mint, overdraw, forge a signature, repeat a payment id, replay or skip credit
//!   batches, decline before applying counted ones, withhold batches, conflicting chunks,
//!   certificates released one or two blocks late; incomplete, padded
//!   or differently split witnesses through relays.
//! - Endorser, relay: endorse every forgery, invalid signature shares, corrupt or withheld parts,
//!   bodies and credit batches.
//! - Proposer, collector: short or forged certificates, forged earlier prevotes, equivocation,
//!   selective delivery, false absence records, false times.
//! - Coalition: empty or early blocks, a search for false absences that keep the proposer role,
//!   withheld reveals and chunks, withheld proposals and votes and early timeouts in honest rounds.
//! - Server: false or withheld blocks, checkpoints, headers and snapshots, false snapshot offers,
//!   false head replies.
//! - Any: mutated messages, silence.

mod blocks;
mod certificates;
mod chunks;
mod coalition;
mod data;
mod flooding;
mod forgery;

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_protocol::{Message, SharedShardView, WitnessPart};
use basalt_types::bls::ShareSigner;
use basalt_types::{
    BlsSignature, ChainSpec, Height, PeerId, ShardId, SignatureShare, SigningPayload, ValidatorId,
    Vote,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::Checker;
use crate::genesis::TestChain;
use crate::signatures::LinearKey;
use crate::{Counters, Scenario};

/// A deviation from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case", prefix = "byzantine.")]
pub enum Behavior {
    /// Produces a chunk that credits more than was debited.
    Mint,
    /// Produces a chunk that spends a balance which the state does not hold.
    Overdraw,
    /// Produces a chunk with a transfer that its sender did not sign.
    ForgeSignature,
    /// Produces a chunk with a payment that debits an account whose signature is for another one.
    ForgeCoSignature,
    /// Produces a chunk that repeats a payment id of the same or the previous chunk.
    RepeatPayment,
    /// Produces a chunk that applies the previous chunk's receipts again.
    ReplayReceipt,
    /// Produces a chunk that applies no receipts, even overdue ones.
    SkipReceipt,
    /// Produces a chunk that ignores the counted batches, and declines a transfer that they cover.
    DeclinePrematurely,
    /// Produces two valid chunks, and sends each to some of the recipients.
    ConflictingChunks,
    /// Has relays forward all but one part of a large witness, which nobody can then validate.
    IncompleteWitness,
    /// Has relays forward all data and recovery parts of a witness with surplus signature hints.
    PaddedWitness,
    /// Shows each relay the manifest that makes its part the largest.
    ConflictingLayouts,
    /// Sends endorsements, votes and acknowledgements with invalid signatures.
    InvalidShares,
    /// Sends witness parts, chunk bodies and receipts with changed contents.
    CorruptData,
    /// Withholds witness parts, chunk bodies, receipts and endorsements from some or all peers.
    WithholdData,
    /// Sends no credit batch, as a producer, a forwarder or a signer.
    WithholdBatches,
    /// Offers and proposes chunks that fewer than a quorum of seats endorsed.
    ShortCertificate,
    /// Offers and proposes chunks, and sends vote certificates, that claim honest signers.
    ForgedCertificate,
    /// Proposes two blocks in one round and ignores locks. Votes for every block.
    Equivocate,
    /// Sends each certificate to only a few validators.
    SelectiveCollector,
    /// Proposes blocks that record honest validators as late.
    FalseAbsence,
    /// Proposes blocks without chunks.
    OmitChunks,
    /// Proposes empty blocks, with the false absences that give the coalition the longest run of
    /// further proposals.
    SteerProposers,
    /// Withholds a block with a seed reveal if the seed without it is as good for the coalition.
    WithholdReveal,
    /// Proposes an empty block as soon as the parent is final.
    RushProposal,
    /// Votes to time out honest rounds at once, and withholds their proposals, votes and
    /// certificates.
    ObstructRounds,
    /// Sends its batches and no witness, in its turns as a chunk producer.
    WithholdChunks,
    /// Keeps the certificate of its chunk secret, and offers it one or two blocks later.
    DelayCertificates,
    /// Proposes a new block instead of a locked one, and claims the latter's prevotes for it.
    ForgedPrevotes,
    /// Answers pings with a false clock, and proposes future timestamps.
    FalseTime,
    /// Serves changed blocks, checkpoints, chunk headers and snapshots, or none.
    FalseSyncData,
    /// Offers a snapshot of each new chunk, and serves no part.
    FalseSnapshotOffers,
    /// Reports a false head, voting state or latest vote.
    FalseHead,
    /// Mutates any message.
    MutateMessages,
    /// Sends nothing.
    Silence,
}

/// Which validators are Byzantine, and what they do.
#[derive(Clone, Debug, Default)]
pub struct AdversaryPlan {
    /// The validators whose keys the adversary holds. All of them endorse every forged chunk.
    pub validators: Vec<ValidatorId>,
    /// The enabled behaviors.
    pub behaviors: Vec<Behavior>,
    /// The probability of deviating at each opportunity.
    pub probability: f64,
    /// Forges a chunk only with a quorum of its committee's seats, and so avoids being banned.
    pub waits_for_capture: bool,
    /// Sends forged chunks to the committee with the fewest members instead of the most.
    pub targets_smallest_committee: bool,
    /// Forged proposals also claim that every certificate arrived at the endorsement timeout.
    pub overstates_certificate_times: bool,
}

/// A message with its sender and recipients.
#[derive(Clone)]
pub(crate) struct Envelope {
    pub from: PeerId,
    pub recipients: Vec<PeerId>,
    pub message: Message,
}

impl Envelope {
    fn sender(&self) -> ValidatorId {
        ValidatorId(self.from.0)
    }
}

pub(crate) struct Adversary {
    plan: AdversaryPlan,
    spec: Arc<ChainSpec>,
    /// The validators of the height after the highest finalized block.
    validators: Arc<basalt_types::ValidatorSet>,
    nodes: Vec<PeerId>,
    rng: ChaCha8Rng,
    /// The behavior of each turn as a chunk producer, which spans several messages.
    chunk_behaviors: BTreeMap<(Height, ShardId), Option<Behavior>>,
    /// The first block for which it offers the certificate of each of those turns.
    release_heights: BTreeMap<(Height, ShardId), Height>,
    /// The parts of the witness that each shard's latest replaced chunk had.
    original_parts: BTreeMap<ShardId, Vec<Arc<WitnessPart>>>,
    /// Shares of each vote, or `None` once it is certified.
    vote_shares: BTreeMap<Vote, Option<BTreeMap<ValidatorId, SignatureShare>>>,
    outbox: Vec<Envelope>,
    performed: Vec<Behavior>,
}

impl Adversary {
    pub fn new(scenario: &Scenario, chain: &TestChain) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(2);
        Self {
            plan: scenario.adversary.clone(),
            spec: chain.spec.clone(),
            validators: chain.spec.genesis_validators().clone(),
            nodes: scenario.iter_nodes().collect(),
            rng,
            chunk_behaviors: BTreeMap::new(),
            release_heights: BTreeMap::new(),
            original_parts: BTreeMap::new(),
            vote_shares: BTreeMap::new(),
            outbox: Vec::new(),
            performed: Vec::new(),
        }
    }

    /// Continues in the incarnation of `spec`, whose first block `validators` sign.
    pub fn restart(&mut self, spec: Arc<ChainSpec>, validators: &Arc<basalt_types::ValidatorSet>) {
        (self.spec, self.validators) = (spec, validators.clone());
        (self.chunk_behaviors, self.release_heights) = Default::default();
        (self.original_parts, self.vote_shares) = Default::default();
    }

    pub fn add_validator(&mut self, validator: ValidatorId) {
        self.plan.validators.push(validator);
    }

    pub fn set_validators(&mut self, validators: &Arc<basalt_types::ValidatorSet>) {
        self.validators = validators.clone();
    }

    pub fn controls_node(&self, node: PeerId) -> bool {
        self.plan.validators.contains(&ValidatorId(node.0))
    }

    /// Replaces a message of a Byzantine node, whose shards are `views`, by any messages.
    pub fn rewrite_message(
        &mut self,
        chain: &Checker,
        views: &BTreeMap<ShardId, SharedShardView>,
        mut envelope: Envelope,
    ) {
        self.delay_certificate(chain.head(), &mut envelope);
        if !self.withhold_message(chain.head(), &envelope)
            && !self.replace_chunk(chain, views, &envelope)
            && !self.replace_proposal(chain, &envelope)
        {
            self.rewrite_data(chain, envelope);
        }
    }

    /// Returns the messages to send, and counts the behaviors behind them.
    pub fn take_messages(&mut self, counters: &mut Counters) -> Vec<Envelope> {
        self.performed.drain(..).for_each(|behavior| counters.add(behavior.into(), 1));
        std::mem::take(&mut self.outbox)
    }

    /// Returns one of the enabled `candidates`, with the plan's probability.
    fn choose_behavior(&mut self, candidates: &[Behavior]) -> Option<Behavior> {
        let enabled = candidates.iter().filter(|behavior| self.plan.behaviors.contains(behavior));
        let behavior = *enabled.choose(&mut self.rng)?;
        self.rng.random_bool(self.plan.probability).then_some(behavior)
    }

    fn send(
        &mut self,
        sender: ValidatorId,
        recipients: impl IntoIterator<Item: Into<PeerId>>,
        message: Message,
    ) {
        let from = sender.into();
        let recipients = recipients.into_iter().map(Into::into).filter(|&to| to != from).collect();
        self.outbox.push(Envelope { from, recipients, message });
    }

    fn sign_payload(&self, signer: ValidatorId, payload: SigningPayload) -> SignatureShare {
        assert!(self.controls_node(signer.into()), "validator {signer} is honest");
        LinearKey::new(signer).sign_share(&payload.compute_digest(self.spec.signing_domain()))
    }

    /// Returns the aggregate of the Byzantine ones among `signers`.
    fn sign_jointly(
        &self,
        signers: impl Iterator<Item = ValidatorId>,
        payload: SigningPayload,
    ) -> BlsSignature {
        let signers = signers.filter(|&signer| self.controls_node(signer.into()));
        let shares: Vec<_> = signers.map(|signer| self.sign_payload(signer, payload)).collect();
        self.validators.scheme().aggregate_shares(&shares).unwrap_or(BlsSignature([0; 48]))
    }
}
