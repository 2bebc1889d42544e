//! Chooses the prefix of a shard's seats that gets a witness, and the members that are left out.
//!
//! Every permitted prefix is safe, whoever picks it, so a wrong choice costs only time. Blocks say
//! who is missing, but a faulty proposer can falsify that. So their records only lengthen the
//! prefix, at most until its quorum is two-thirds, and a member is left out only if it also fails
//! to answer this node's own pings.

use std::collections::BTreeSet;

use basalt_chain::{Committee, Prefix};
use basalt_types::{Bitmap, CommitteeSize, SeatDraw, ShardId, ValidatorId};

use crate::driver::{context::Context, height_context::HeightContext};

/// Exceeds the longest round trip, and is over by the time that the next chunk is built.
const PING_TIMEOUT_MS: u32 = 500;

/// The validators that get a witness.
pub(super) struct Recipients {
    pub seat_count: u16,
    /// Indexes the members of the committee with `seat_count` seats.
    pub skipped_members: Bitmap,
    pub recipient_count: usize,
}

impl Recipients {
    fn new(committee: &Committee, skipped: &BTreeSet<ValidatorId>) -> Self {
        let member_count = committee.members.len();
        let indexes = (0..member_count)
            .filter(|&index| skipped.contains(&committee.members[index].validator));
        Self {
            seat_count: committee.size.seat_count,
            recipient_count: member_count - indexes.clone().count(),
            skipped_members: Bitmap::from_indexes(member_count, indexes),
        }
    }
}

/// Pings the validators that recent blocks record as missing.
pub(super) fn ping_missing_validators(context: &mut Context) {
    let mut missing = BTreeSet::from_iter(context.chain.acknowledgement_history.iter_missing());
    missing.remove(&context.chain.identity().id);
    missing.into_iter().for_each(|validator| context.send_ping(validator));
}

/// Returns the missing validators that have not answered [`ping_missing_validators`].
pub(super) fn list_unreachable(context: &Context) -> BTreeSet<ValidatorId> {
    let missing = context.chain.acknowledgement_history.iter_missing();
    missing.filter(|&validator| context.has_unanswered_ping(validator, PING_TIMEOUT_MS)).collect()
}

/// Returns whether the selected seats hold the quorum and spares, even without `late_share` of them.
fn has_spare_seats(prefix: &Prefix, late_share: f64) -> bool {
    let size = prefix.size;
    let has_lowest_quorum =
        size.get_draw() == SeatDraw::WithReplacement && size == CommitteeSize::new(size.seat_count);
    let timely_share = if has_lowest_quorum { 1.0 } else { 1.0 - late_share };
    // A validator's seats fail together. This gives 9 spares for 68 seats of 61 validators, and
    // always covers the loss of any one validator.
    let spare_seats = f64::from(prefix.squared_seats).sqrt();
    timely_share * f64::from(prefix.selected_seats) >= f64::from(size.quorum) + spare_seats
}

/// Returns the fewest recipients that are likely to certify the next chunk of `shard`.
/// `missing_share` is the share of stake that is expected to be late or `unreachable`.
pub(super) fn choose_recipients(
    chain: &HeightContext,
    shard: ShardId,
    missing_share: f64,
    unreachable: &BTreeSet<ValidatorId>,
) -> Recipients {
    let (duties, validators) = (chain.head.duties(), chain.head.validators());
    let (table, is_reachable) = (duties.get_quorum_table(), |id| !unreachable.contains(&id));
    let unreachable_share =
        validators.sum_stake(unreachable.iter().copied()) as f64 / validators.total_stake() as f64;
    let late_share = (missing_share - unreachable_share).max(0.0) / (1.0 - unreachable_share);
    let shorten_committee = |longest: Committee| {
        let prefix = longest
            .iter_prefixes(table, is_reachable)
            .find(|prefix| has_spare_seats(prefix, late_share))?;
        Some(Recipients::new(&duties.draw_committee(shard, prefix.size.seat_count), unreachable))
    };
    let candidates = duties.iter_longest_committees(shard).filter_map(shorten_committee);
    let committee = match chain.config.fixed_seat_count {
        Some(seat_count) => duties.draw_committee(shard, seat_count),
        None => match candidates.min_by_key(|recipients| recipients.recipient_count) {
            Some(recipients) => return recipients,
            // Independent seats give every height a chance of a quorum, however much is missing.
            None => duties.iter_longest_committees(shard).next().expect("a table has a size"),
        },
    };
    // Without a reachable quorum, the chunk's only chance is that members have returned.
    let has_quorum = committee.iter_prefixes(table, is_reachable).any(|prefix| prefix.has_quorum());
    Recipients::new(&committee, if has_quorum { unreachable } else { const { &BTreeSet::new() } })
}
