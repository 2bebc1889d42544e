//! Detects that a quorum may be finalizing blocks while what this validator sends is lost.
//!
//! Such a validator would accept transactions that it cannot forward. It is *isolated* while the
//! regions that do not answer hold a quorum, which takes about half a second to show.
//!
//! A second rule needs no other region, but needs blocks to arrive. If a block has the
//! acknowledgements of a quorum but not its own, the validator pings a few of those signers, and then
//! all of them. It is isolated if none answers, until one does or a block has its acknowledgement.
//! That outlasts the blocks, which stop arriving once the peers close their connections.
//!
//! A quorum includes honest validators that have just been running, so a faulty proposer causes only
//! pings. A halt has no new block, and so starts no probe. Only a pong with the nonce of a ping counts,
//! because a faulty signer could otherwise hide the isolation with unsolicited ones.

use std::time::Duration;

use basalt_types::{Height, ValidatorId};
use rand::{RngExt, seq::IndexedRandom};

use crate::{Message, context::Context};

/// The number of signers, drawn by stake, that are pinged first.
const SAMPLE_COUNT: usize = 8;
/// The timeout of each of the two steps. It exceeds the round trips between regions, and so does not
/// scale with the block interval. On slower links it is twice the shortest round trip.
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Connected,
    AwaitingSample {
        deadline: Duration,
    },
    AwaitingQuorum {
        deadline: Duration,
    },
    Isolated,
}

#[derive(Default)]
pub(crate) struct IsolationDetector {
    state: State,
    /// The quorum whose acknowledgements started the latest probe.
    signers: Vec<ValidatorId>,
    /// The nonce of that probe's pings.
    nonce: u64,
    checked_height: Height,
    is_quorum_silent: bool,
}

/// Returns the deadline of the replies. These pings are not recorded as measurements, because a
/// quorum would still appear slow after the isolation.
fn send_pings(context: &mut Context, peers: &[ValidatorId], nonce: u64) -> Duration {
    context.send(peers.iter().copied(), Message::Ping { nonce });
    let round_trips = peers.iter().filter_map(|&peer| context.peers.pings.get_round_trip(peer));
    let timeout = REPLY_TIMEOUT.max(2 * round_trips.min().unwrap_or_default());
    let deadline = context.timers.now() + timeout;
    context.timers.arm_timer(deadline);
    deadline
}

impl IsolationDetector {
    pub fn is_isolated(&self) -> bool {
        self.state == State::Isolated || self.is_quorum_silent
    }

    /// Must precede [`Context::handle_pong`], which forgets the ping.
    pub fn handle_pong(&mut self, context: &Context, from: ValidatorId, nonce: u64) {
        if self.state != State::Connected
            && self.signers.contains(&from)
            && (nonce == self.nonce || context.peers.pings.is_pending_nonce(from, nonce))
        {
            self.state = State::Connected;
        }
    }

    /// Only a node that `is_voting` acknowledges blocks.
    pub fn poll(&mut self, context: &mut Context, is_voting: bool) {
        let height = context.chain.head.height();
        self.is_quorum_silent = is_voting && context.is_quorum_unanswered();
        if !is_voting {
            self.state = State::Connected;
        } else if std::mem::replace(&mut self.checked_height, height) != height {
            self.check_acknowledgements(context);
        }
        let mut has_passed = |deadline| context.timers.poll_deadline(deadline).is_ready();
        self.state = match self.state {
            State::AwaitingSample { deadline } if has_passed(deadline) => {
                State::AwaitingQuorum { deadline: send_pings(context, &self.signers, self.nonce) }
            }
            State::AwaitingQuorum { deadline } if has_passed(deadline) => State::Isolated,
            state => state,
        };
    }

    fn check_acknowledgements(&mut self, context: &mut Context) {
        let Some(recent) = context.chain.recent_blocks.back() else { return };
        let Some(record) = &recent.finalized.block.body.acknowledgements else { return };
        let has_signed = |id: &ValidatorId| record.aggregate.signers.contains(id.as_index());
        if has_signed(&context.chain.identity().id) {
            self.state = State::Connected;
            return;
        }
        let validators = recent.duties.validators();
        let signers = Vec::from_iter(validators.iter_validators().filter(has_signed));
        if self.state == State::Connected
            && validators.sum_stake(signers.iter().copied()) >= validators.quorum_stake()
        {
            let get_weight = |&id: &ValidatorId| validators.get_validator(id).stake.max(1) as f64;
            let sample = signers.sample_weighted(&mut context.rng, SAMPLE_COUNT, get_weight);
            let sample = Vec::from_iter(sample.expect("each weight is positive").copied());
            (self.signers, self.nonce) = (signers, context.rng.random());
            self.state =
                State::AwaitingSample { deadline: send_pings(context, &sample, self.nonce) };
        }
    }
}
