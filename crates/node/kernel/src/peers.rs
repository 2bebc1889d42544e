//! Bans, round trips and quotas of peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_types::{PeerId, ValidatorId, ValidatorSet};

use crate::{Pings, Quotas, Reachability, Timers};

const BAN_MS: u32 = 600_000;

/// What this node has observed of its peers itself.
pub struct PeerTable {
    /// Round trips and clocks.
    pub pings: Pings,
    /// Which regions and validators answer right now.
    pub reachability: Reachability,
    /// The cost of each peer's requests.
    pub quotas: Quotas,
    banned_until: BTreeMap<PeerId, Duration>,
    /// Validators that have sent an invalid signature share.
    pub invalid_signers: BTreeSet<PeerId>,
    /// Validators that have answered a head query. An observer may be refused by all others.
    pub responders: BTreeSet<ValidatorId>,
}

impl PeerTable {
    /// Returns the table of a node that has observed nothing of `validators`.
    pub fn new(validators: &ValidatorSet) -> Self {
        let mut pings = Pings::default();
        pings.add_validators(validators);
        Self {
            pings,
            reachability: Reachability::default(),
            quotas: Quotas::default(),
            banned_until: BTreeMap::new(),
            invalid_signers: BTreeSet::new(),
            responders: BTreeSet::new(),
        }
    }

    /// Forgets the misbehavior of `validator`, whose previous key may have been stolen.
    pub fn lift_ban(&mut self, validator: ValidatorId) {
        self.banned_until.remove(&validator.into());
        self.invalid_signers.remove(&validator.into());
    }

    /// Returns whether the ban of `peer` has yet to end.
    pub fn is_banned(&self, timers: &Timers, peer: PeerId) -> bool {
        self.banned_until.get(&peer).is_some_and(|&until| until > timers.now())
    }

    /// Bans `peer` for 600 block intervals.
    pub fn ban_peer(&mut self, timers: &Timers, peer: PeerId) {
        self.banned_until.insert(peer, timers.compute_deadline(BAN_MS));
    }
}
