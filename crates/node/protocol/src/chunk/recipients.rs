//! Chooses the prefix of a shard's seats that gets a witness first, and the members that are left out.
//!
//! Every permitted prefix is safe, whoever picks it, and a committee that proves too short grows. So
//! a wrong choice costs only time. Faulty validators can make another one appear missing, so a member
//! is left out only if it also fails this node's own pings.
//!
//! - Spare seats: The square root of the sum of the members' squared seat counts: about 9 on a
//!   healthy reference network, and never less than one member holds.
//! - The last spare seats would cost many copies, as without a quarter of stake: A shorter prefix,
//!   whose spare seats still cover any one member.
//! - No prefix has enough spare seats: The longest prefix of independent seats.
//! - No prefix of that has a quorum of counted members, but all validators have: The full committee.
//! - A validator is missing from nearly all recent certificates of its committees, such as 15 in a
//!   row. One miss suffices if the committee had to grow past it, and the chunk is among the first
//!   late ones after a complete block: It is *silent*. Its seats are not counted, but it gets the
//!   witness.
//! - A silent validator, or one that blocks record as absent or late, takes over 300 ms to answer
//!   the producer's ping: It is *unreachable*. Its seats are not counted, and it is sent nothing.
//! - The 85th percentile of the last 64 certificates' lengths, less a tenth, is at least twice the
//!   shortest size and over 1.25 times the chosen one: That length, up to three times the shortest
//!   size. A length of the draw without replacement applies if it has full spare seats.
//! - No quorum after 1.5 times the time in which half of the seats endorsed, or 2.5 times while
//!   endorsements keep arriving: Growth, by as many seats as probably make up the quorum if up to a
//!   fifth of them fail, or the second time a third. Only endorsements of this chunk count.

use std::collections::BTreeSet;

use basalt_chain::{Committee, Duties, Prefix};
use basalt_types::{CommitteeSize, MAX_INDEPENDENT_SEATS, SeatDraw, ShardId, ValidatorId};
use basalt_witness::Recipients;

use crate::context::{Context, height_context::HeightContext};

/// Exceeds the longest round trip. A member that is this slow endorses too late to be useful.
const PING_TIMEOUT_MS: u32 = 300;
/// Weighs copies against spare seats. From 2 on, healthy committees would lose spare seats too.
const COPY_COST_EXPONENT: f64 = 1.5;
/// The committees of a healthy network are shorter than this multiple of the shortest size.
const MAX_HEALTHY_LENGTH_RATIO: u16 = 2;
/// The lengths of certificates extend a committee to at most this multiple.
const MAX_EXTENDED_LENGTH_RATIO: u16 = 3;

/// Returns the fewest recipients that are likely to certify the next chunk of `shard`.
pub(super) fn choose_recipients(context: &Context, shard: ShardId) -> Recipients {
    let (chain, timeout) = (&context.chain, context.timers.scale_ms(PING_TIMEOUT_MS));
    let mut unreachable = list_suspects(chain);
    unreachable.retain(|&id| context.peers.pings.get_latency(id, context.timers.now()) >= timeout);
    let uncounted = &chain.endorsement_history.list_silent() | &unreachable;
    let (duties, is_counted) = (chain.head.duties(), |id| !uncounted.contains(&id));
    let committee = match chain.config.fixed_seat_count {
        Some(seat_count) => duties.draw_committee(shard, seat_count),
        None => {
            let drawn = choose_committee(chain, shard, is_counted);
            if can_certify(duties, &drawn, is_counted) {
                drawn
            } else {
                let full = duties.find_full_committee(shard);
                full.filter(|full| full.has_quorum(is_counted)).unwrap_or(drawn)
            }
        }
    };
    let is_reachable = |id| !unreachable.contains(&id);
    // Without a reachable quorum, the chunk's only chance is that members have returned.
    let has_quorum = can_certify(duties, &committee, is_reachable);
    let members =
        committee.iter_validators().filter(|&id| is_reachable(id) || !has_quorum).collect();
    Recipients { committee, members, uncounted, unreachable }
}

/// Returns whether the selected validators have a quorum of `committee` or of one of its prefixes.
fn can_certify(
    duties: &Duties,
    committee: &Committee,
    is_selected: impl Fn(ValidatorId) -> bool + Copy,
) -> bool {
    let mut prefixes = committee.iter_prefixes(duties.get_quorum_table(), is_selected);
    committee.has_quorum(is_selected) || prefixes.any(|prefix| prefix.has_quorum())
}

/// Returns the other validators that are silent, absent, or missing from the head's acknowledgements.
fn list_suspects(chain: &HeightContext) -> BTreeSet<ValidatorId> {
    let (validators, mut suspects) =
        (chain.head.validators(), chain.endorsement_history.list_silent());
    let body = chain.recent_blocks.back().map(|recent| &recent.finalized.block.body);
    // A record without a timely quorum shows only that its proposer missed messages.
    let record = body
        .and_then(|body| body.acknowledgements.as_ref())
        .filter(|record| record.sum_timely_stake(validators) >= validators.quorum_stake());
    suspects.extend(validators.iter_validators().filter(|&id| {
        !chain.head.following_duties().is_present(id)
            || record.is_some_and(|record| !record.is_timely(id.as_index()))
    }));
    suspects.retain(|&id| Some(id) != chain.validator_id());
    suspects
}

/// Pings the suspects among the possible members and the producers under `duties`.
pub(super) fn ping_suspects(context: &mut Context, duties: &Duties, shard: ShardId) {
    let mut suspects = list_suspects(&context.chain);
    let members = duties.iter_longest_committees(shard).flat_map(|committee| committee.members);
    let producers = context.chain.spec.iter_shards().map(|shard| duties.get_chunk_producer(shard));
    for id in Vec::from_iter(members.map(|member| member.validator).chain(producers)) {
        if suspects.remove(&id) {
            context.send_ping(id);
        }
    }
}

pub(super) fn draw_longest_committee(duties: &Duties, shard: ShardId) -> Committee {
    duties.iter_longest_committees(shard).next().expect("a table has a size")
}

/// Returns the selected seats beyond the quorum.
fn count_spare_seats(prefix: &Prefix) -> f64 {
    f64::from(prefix.selected_seats) - f64::from(prefix.size.quorum)
}

/// Returns the spare seats as a fraction of those that suffice, and at most 1.
fn compute_spare_fraction(prefix: &Prefix) -> f64 {
    // A validator's seats fail together. This gives 9 spares for 68 seats of 61 validators, and
    // always covers the loss of any one validator.
    let sufficient_seats = f64::from(prefix.squared_seats).sqrt();
    1.0_f64.min(count_spare_seats(prefix) / sufficient_seats)
}

/// Returns the shortest prefix of `committee` whose counted members have a quorum and full spares.
pub(super) fn find_sufficient_size(
    duties: &Duties,
    committee: &Committee,
    is_counted: impl Fn(ValidatorId) -> bool,
) -> Option<CommitteeSize> {
    let mut prefixes = committee.iter_prefixes(duties.get_quorum_table(), is_counted);
    prefixes.find(|prefix| compute_spare_fraction(prefix) >= 1.0).map(|prefix| prefix.size)
}

/// Returns the prefix of independent seats whose spares, at least `min_spare_seats`, best justify
/// its copies.
///
/// Without a quarter of stake, the last spare seats cost about ten copies each, and every copy
/// delays the endorsements of all shards. See `journal/outages.md`.
fn find_economical_size(
    prefixes: impl Iterator<Item = Prefix>,
    min_spare_seats: u16,
) -> Option<CommitteeSize> {
    let compute_score = |prefix: &Prefix| {
        // The number of equal members that would be as reliable.
        let member_count =
            f64::from(prefix.selected_seats).powi(2) / f64::from(prefix.squared_seats);
        compute_spare_fraction(prefix) / member_count.powf(COPY_COST_EXPONENT)
    };
    prefixes
        .filter(|prefix| prefix.size.get_draw() == SeatDraw::WithReplacement)
        .filter(|prefix| count_spare_seats(prefix) >= min_spare_seats.into())
        .max_by(|left, right| compute_score(left).total_cmp(&compute_score(right)))
        .map(|prefix| prefix.size)
}

fn choose_cheapest_committee(
    duties: &Duties,
    shard: ShardId,
    is_counted: impl Fn(ValidatorId) -> bool + Copy,
) -> Committee {
    let shorten_committee = |longest: Committee| {
        let size = find_sufficient_size(duties, &longest, is_counted)?;
        Some(duties.draw_committee(shard, size.seat_count))
    };
    let count_copies =
        |committee: &Committee| committee.iter_validators().filter(|&id| is_counted(id)).count();
    let candidates = duties.iter_longest_committees(shard).filter_map(shorten_committee);
    let committee = candidates
        .min_by_key(count_copies)
        // Independent seats give every height a chance of a quorum, however much is missing.
        .unwrap_or_else(|| draw_longest_committee(duties, shard));
    let counted = committee.members.iter().filter(|member| is_counted(member.validator));
    let max_member_seats = counted.map(|member| member.seat_count).max().unwrap_or(0);
    let prefixes = committee.iter_prefixes(duties.get_quorum_table(), is_counted);
    find_economical_size(prefixes, max_member_seats)
        .map(|size| duties.draw_committee(shard, size.seat_count))
        .filter(|shorter| count_copies(shorter) < count_copies(&committee))
        .unwrap_or(committee)
}

/// Returns the cheapest committee, or a longer one if recent certificates have needed far more seats.
fn choose_committee(
    chain: &HeightContext,
    shard: ShardId,
    is_counted: impl Fn(ValidatorId) -> bool + Copy,
) -> Committee {
    let duties = chain.head.duties();
    let cheapest = choose_cheapest_committee(duties, shard, is_counted);
    let seat_count = chain.endorsement_history.estimate_sufficient_seats();
    if seat_count > MAX_INDEPENDENT_SEATS {
        let extended = duties.draw_committee(shard, seat_count);
        return find_sufficient_size(duties, &extended, is_counted).map_or(cheapest, |_| extended);
    }
    let shortest_count = duties.get_quorum_table().round_up_size(0).seat_count;
    let seat_count = seat_count.min(shortest_count.saturating_mul(MAX_EXTENDED_LENGTH_RATIO));
    let is_needed = seat_count / MAX_HEALTHY_LENGTH_RATIO >= shortest_count
        && seat_count - seat_count / 5 > cheapest.size.seat_count;
    if is_needed { duties.draw_committee(shard, seat_count) } else { cheapest }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_seats_are_kept_only_while_they_cost_few_copies() {
        // Each prefix has its length, quorum and selected seats, which are all of different members.
        let healthy = [(55, 51, 55), (61, 55, 61), (69, 60, 69)];
        let without_quarter = [(120, 89, 90), (150, 104, 112), (210, 144, 157)];
        for (prefixes, min_spare_seats, expected) in [
            (healthy, 1, Some(69)),
            (without_quarter, 1, Some(150)),
            (without_quarter, 9, Some(210)),
            (without_quarter, 14, None),
        ] {
            let prefixes = prefixes.map(|(seat_count, quorum, selected_seats)| Prefix {
                size: CommitteeSize { seat_count, quorum },
                selected_seats,
                squared_seats: selected_seats.into(),
            });
            let size = find_economical_size(prefixes.into_iter(), min_spare_seats);
            assert_eq!(size.map(|size| size.seat_count), expected);
        }
    }
}
