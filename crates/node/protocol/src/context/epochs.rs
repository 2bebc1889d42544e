//! What the components share about epochs: the change that awaits a block, and the epoch proofs
//! that this node has asked for.
//!
//! A node fetches missing proofs from peers before it accepts a later checkpoint, and neither votes
//! nor answers reads until its chain has reached the latest epoch that it knows. Retired keys can
//! sign another history, so it takes a block of an ended epoch only with a hash link from a later
//! one.
//!
//! A validator signs each height with the keys of that height's set, with one vote record for all.
//! At an activation its peers close the connections of the old network key.

use std::{collections::BTreeSet, sync::Arc};

use basalt_chain::ChainHead;
use basalt_types::{
    ChangeError, EpochError, EpochProof, MAX_CHANGE_EDITS, PeerId, SignedChange, ValidatorId,
};

use super::{Context, job::JobResult};
use crate::{Event, Lane, Message, Request, SafetyMessage};

/// Number of proofs in one answer.
pub(crate) const MAX_EPOCH_PROOFS: usize = 16;

#[derive(Default)]
pub(crate) struct Epochs {
    /// Its signatures are valid.
    change: Option<Arc<SignedChange>>,
    is_verifying_change: bool,
    /// The peers whose next proofs are accepted.
    asked_peers: BTreeSet<PeerId>,
    is_verifying_proofs: bool,
    /// The latest epoch that an event has reported.
    reported_epoch: u32,
}

pub(crate) enum EpochJobResult {
    ChangeVerified {
        signed: Arc<SignedChange>,
        result: Result<(), ChangeError>,
    },
    /// `result` is the number of proofs.
    ProofsVerified {
        result: Result<usize, EpochError>,
    },
}

fn is_includable(head: &ChainHead, signed: &SignedChange) -> bool {
    head.state().validate_signed_change(head.spec(), signed).is_ok()
        && head.state().validate_submitted_change(head.spec(), &signed.change).is_ok()
}

/// Returns the validators whose keys differ between the next heights of `old` and `new`.
pub(crate) fn list_rekeyed_validators(old: &ChainHead, new: &ChainHead) -> Vec<ValidatorId> {
    let (old, new) = (old.validators(), new.validators());
    if old.epoch() == new.epoch() {
        return Vec::new();
    }
    let is_rekeyed =
        |&id: &_| old.get_validator(id).network_key != new.get_validator(id).network_key;
    old.iter_validators().filter(is_rekeyed).collect()
}

impl Context {
    /// Returns the change that the next block may include.
    pub fn find_includable_change(&self) -> Option<&Arc<SignedChange>> {
        self.epochs.change.as_ref().filter(|signed| is_includable(&self.chain.head, signed))
    }

    /// Handles a change from a peer, or from a client if `from` is `None`. One that is ignored here
    /// reaches a later proposer.
    pub fn handle_change(&mut self, from: Option<PeerId>, signed: Arc<SignedChange>) {
        // The limits are checked after the signatures, so that no unapproved change costs their time.
        let next_epoch = self.chain.head.validators().epoch().saturating_add(1);
        if self.epochs.is_verifying_change
            || from.is_some_and(|peer| {
                !self.peers.quotas.admit_request(&self.timers, peer, MAX_CHANGE_EDITS)
            })
            || self.epochs.change.is_some()
            || signed.change.epoch != next_epoch
            || signed.change.edits.len() > MAX_CHANGE_EDITS
            || self.chain.head.state().epochs().pending().is_some()
        {
            return;
        }
        self.epochs.is_verifying_change = true;
        let head = self.chain.head.clone();
        self.outbox.spawn_job(Lane::Background, "verify_change", move |_| {
            let result = head.verify_change(&signed);
            Ok(JobResult::Epoch(from, EpochJobResult::ChangeVerified { signed, result }))
        });
    }

    /// Sends the change toward a proposer. It is repeated at each height until no block can have it.
    pub fn forward_change(&mut self) {
        self.epochs.change = self.find_includable_change().cloned();
        let Some(signed) = self.epochs.change.clone() else { return };
        let recipient = match self.chain.validator_id() {
            Some(_) => Some(self.chain.head.following_duties().get_base_proposer()),
            None => self.choose_peer(self.chain.head.validators().iter_validators(), 0),
        };
        self.send(recipient, Message::Change(signed));
    }

    /// Asks `peer`, which has shown a header of an unknown epoch, for the proofs that lead to it.
    pub fn request_epoch_proofs(&mut self, peer: PeerId) {
        self.epochs.asked_peers.insert(peer);
        let known_epoch = self.chain.spec.get_latest_validators().epoch();
        self.send([peer], Message::Request(Request::EpochProofs { known_epoch }));
    }

    pub fn handle_epoch_proofs(&mut self, from: PeerId, proofs: Vec<EpochProof>) {
        if self.epochs.is_verifying_proofs || !self.epochs.asked_peers.remove(&from) {
            return;
        }
        // An end of the head's epoch at or below the head is on another branch, which proves a fork.
        let head = &self.chain.head;
        let mut ends = proofs.iter().map(|proof| &proof.last_header);
        if let Some(end) = ends.find(|end| {
            end.header.epoch == head.validators().epoch() && end.header.height <= head.height()
        }) {
            let message = Message::Safety(SafetyMessage::Head(end.clone().into()));
            return self.outbox.push_local_messages(std::iter::once((from, message)));
        }
        self.epochs.is_verifying_proofs = true;
        let spec = self.chain.spec.clone();
        self.outbox.spawn_job(Lane::Background, "verify_epoch_proofs", move |_| {
            let results = proofs
                .into_iter()
                .take(MAX_EPOCH_PROOFS)
                .map(|proof| spec.add_epoch(proof).map(usize::from));
            Ok(JobResult::Epoch(
                Some(from),
                EpochJobResult::ProofsVerified { result: results.sum() },
            ))
        });
    }

    pub fn finish_epoch_job(&mut self, from: Option<PeerId>, result: EpochJobResult) {
        let error = match result {
            EpochJobResult::ChangeVerified { signed, result } => {
                self.epochs.is_verifying_change = false;
                self.epochs.change = result.is_ok().then_some(signed);
                self.forward_change();
                let is_forged = |error: &_| {
                    matches!(error, ChangeError::Approvals(_) | ChangeError::PossessionProof { .. })
                };
                result.err().filter(is_forged).map(|error| error.to_string())
            }
            EpochJobResult::ProofsVerified { result } => {
                self.epochs.is_verifying_proofs = false;
                self.report_latest_epoch();
                if let Some(peer) = from.filter(|_| result == Ok(MAX_EPOCH_PROOFS)) {
                    self.request_epoch_proofs(peer);
                }
                // An answer to an earlier process may start beyond the known epochs.
                let is_forged = |error: &EpochError| {
                    !matches!(
                        error,
                        EpochError::Certificate(
                            basalt_types::CertificateError::UnknownEpoch { .. }
                        )
                    )
                };
                result.err().filter(is_forged).map(|error| error.to_string())
            }
        };
        if let Some((peer, error)) = from.zip(error) {
            self.ban_peer(peer, error);
        }
    }

    /// Builds the key table and the quorum table of an epoch in the block before it starts, so that
    /// its first height does not wait for them.
    pub fn prepare_next_epoch(&mut self) {
        let duties = self.chain.head.following_duties().clone();
        if duties.validators().epoch() != self.chain.head.validators().epoch() {
            self.outbox.spawn_job(Lane::Background, "prepare_epoch", move |_| {
                let _ = (
                    duties.validators().scheme(),
                    duties.get_quorum_table(basalt_types::ShardId(0)),
                );
                Ok(JobResult::EpochPrepared)
            });
        }
    }

    /// Tells the driver if the node has learned an epoch, so that it connects to its validators.
    pub fn report_latest_epoch(&mut self) {
        let validators = self.chain.spec.get_latest_validators();
        let epoch = validators.epoch();
        if std::mem::replace(&mut self.epochs.reported_epoch, epoch) != epoch {
            let first_height = validators.first_height();
            self.outbox.report_event(Event::EpochLearned { epoch, first_height });
        }
    }
}
