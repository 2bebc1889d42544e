//! Detects a second process with this validator's keys.
//!
//! Each process has an unpredictable id, which peers pass on to other processes of its validator.
//! A process that learns of a higher id signs a halt request for it. A process halts only on a valid
//! halt request for its own id, which proves that another holder of the key ran after it started. A
//! faulty peer can therefore neither forge nor replay one, and two processes never halt each other.

use std::collections::BTreeMap;

use basalt_types::{Hash, HashDomain, Signature, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;

use super::SafetyMessage;
use crate::{Message, context::Context};

/// The charge for signing a halt request on the event loop. A peer's quota covers 16 a block, and an
/// honest peer asks for at most 2.
const HALT_REQUEST_COST_ITEMS: usize = 64;

/// Identifies one run of a node. Of two concurrent processes, the one with the lower id continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct ProcessId {
    pub started_unix_ms: u64,
    pub nonce: u128,
}

/// A demand that `process` halts, signed with its own validator's network key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct HaltRequest {
    pub process: ProcessId,
    pub signature: Signature,
}

/// What this node has received from the processes of one other validator.
#[derive(Default)]
struct PeerProcesses {
    /// The last two distinct ids, the latest first.
    ids: [Option<ProcessId>; 2],
    request: Option<HaltRequest>,
}

pub(super) struct DuplicateDetector {
    pub own_process: ProcessId,
    peers: BTreeMap<ValidatorId, PeerProcesses>,
}

pub(super) fn compute_digest(context: &Context, process: ProcessId) -> Hash {
    Hash::from_value(HashDomain::HaltRequest, &(context.chain.spec.signing_domain(), process))
}

impl DuplicateDetector {
    pub fn new(context: &mut Context) -> Self {
        let own_process =
            ProcessId { started_unix_ms: context.timers.unix_ms(), nonce: context.rng.random() };
        Self { own_process, peers: BTreeMap::new() }
    }

    /// Tells `process` of `from` about a halt request for it, or about a process with a higher id.
    pub fn handle_check(&mut self, context: &mut Context, from: ValidatorId, process: ProcessId) {
        let peer = self.peers.entry(from).or_default();
        if peer.ids[0] != Some(process) {
            peer.ids = [Some(process), peer.ids[0]];
        }
        let request = peer.request.filter(|request| request.process == process);
        let other = peer.ids[1].filter(|&other| other > process).map(SafetyMessage::OtherProcess);
        if let Some(answer) = request.map(SafetyMessage::RelayedHaltRequest).or(other) {
            context.send([from], Message::Safety(answer));
        }
    }

    /// Requests the halt of `process` if its id is higher. That has no effect if no such process runs.
    pub fn handle_other_process(
        &self,
        context: &mut Context,
        from: ValidatorId,
        process: ProcessId,
    ) {
        if process > self.own_process
            && context.peers.quotas.admit_request(
                &context.timers,
                from.into(),
                HALT_REQUEST_COST_ITEMS,
            )
        {
            let signature =
                context.chain.identity().network_key.sign(&compute_digest(context, process));
            let request = SafetyMessage::HaltRequest(HaltRequest { process, signature });
            context.send([from], Message::Safety(request));
        }
    }

    pub fn forget_validator(&mut self, validator: ValidatorId) {
        self.peers.remove(&validator);
    }

    pub fn store_halt_request(&mut self, from: ValidatorId, request: HaltRequest) {
        self.peers.entry(from).or_default().request = Some(request);
    }

    /// Returns whether `request` proves that this process is a duplicate.
    pub fn verify_halt_request(
        &self,
        context: &mut Context,
        from: ValidatorId,
        request: HaltRequest,
    ) -> bool {
        if request.process != self.own_process {
            return false;
        }
        let digest = compute_digest(context, self.own_process);
        let validators = context.chain.get_latest_validators();
        let latest_key = validators.get_validator(context.chain.identity().id).network_key;
        if latest_key.verify(&digest, &request.signature) {
            return true;
        }
        // A revoked key may have leaked, so it proves nothing. A process in another epoch signs with
        // another key too, and repeats its halt request later.
        let mut own_keys =
            context.chain.identities().iter().map(|one| one.network_key.get_public_key());
        if !own_keys.any(|key| key.verify(&digest, &request.signature)) {
            context.ban_peer(from, "halt request with an invalid signature");
        }
        false
    }
}
