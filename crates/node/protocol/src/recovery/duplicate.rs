//! Detects a second process with this validator's keys.
//!
//! Each process has an unpredictable id, which peers pass on to other processes of its validator.
//! A process that learns of a higher id signs a halt request for it. A process halts only on a valid
//! halt request for its own id, which proves that another holder of the key ran after it started. A
//! faulty peer can therefore neither forge nor replay one, and two processes never halt each other.
//!
//! An id starts with the time of the process's start. Finalized timestamps and the peers' clocks raise
//! it if the wall clock is behind, until the process votes or signs a halt request.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{Hash, HashDomain, Signature, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;

use super::SafetyMessage;
use crate::{Message, context::Context};

/// The charge for signing a halt request on the event loop. A peer's quota covers 16 a block, and an
/// honest peer asks for at most 2.
const HALT_REQUEST_COST_ITEMS: usize = 64;
/// Time from the first report of another process in which a starting one can still learn the chain's time.
const SIGNING_DELAY_MS: u32 = 1000;
/// A smaller change of the peers' clocks leaves the id unchanged, because a halt request names one id.
const CLOCK_TOLERANCE_MS: u64 = 1000;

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
    started_at: Duration,
    /// The time of the start according to the wall clock or, if that is later, the chain.
    min_started_unix_ms: u64,
    /// Whether `own_process` no longer changes.
    pub is_id_final: bool,
    first_report_at: Option<Duration>,
    peers: BTreeMap<ValidatorId, PeerProcesses>,
}

pub(super) fn compute_digest(context: &Context, process: ProcessId) -> Hash {
    Hash::from_value(HashDomain::HaltRequest, &(context.chain.spec.signing_domain(), process))
}

impl DuplicateDetector {
    pub fn new(context: &mut Context) -> Self {
        let own_process =
            ProcessId { started_unix_ms: context.timers.unix_ms(), nonce: context.rng.random() };
        let (started_at, peers) = (context.timers.now(), BTreeMap::new());
        Self {
            own_process,
            started_at,
            min_started_unix_ms: own_process.started_unix_ms,
            is_id_final: false,
            first_report_at: None,
            peers,
        }
    }

    /// Dates the start by `chain_time_ms`, and by the slowest of the peers' clocks, which also advance
    /// during a stall. A faulty peer therefore has an effect only until an honest one replies.
    pub fn update_id(&mut self, context: &Context, chain_time_ms: u64) {
        if self.is_id_final || context.chain.find_own_id().is_none() {
            return;
        }
        let uptime_ms = (context.timers.now() - self.started_at).as_millis() as u64;
        let min_ms = chain_time_ms.saturating_sub(uptime_ms).max(self.min_started_unix_ms);
        let peer_time_ms = context.iter_peer_clocks().map(|(_, time_ms)| time_ms).min();
        let estimate_ms = peer_time_ms.unwrap_or(0).saturating_sub(uptime_ms).max(min_ms);
        let started_unix_ms = &mut self.own_process.started_unix_ms;
        if *started_unix_ms < min_ms || started_unix_ms.abs_diff(estimate_ms) > CLOCK_TOLERANCE_MS {
            *started_unix_ms = estimate_ms;
        }
        self.min_started_unix_ms = min_ms;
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
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        process: ProcessId,
    ) {
        if !self.is_id_final && self.first_report_at.is_none() {
            context.send_ping(from);
        }
        let first_report_at = *self.first_report_at.get_or_insert(context.timers.now());
        let signing_time = first_report_at + context.timers.scale_ms(SIGNING_DELAY_MS);
        self.is_id_final |= context.timers.has_passed(signing_time);
        if self.is_id_final
            && process > self.own_process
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
