//! Chooses the prefix of a shard's seats that gets a witness first, and the members that are left out.
//!
//! Every permitted prefix is safe, whoever picks it, and a committee that proves too short grows. So
//! a wrong choice costs only time. Faulty validators can make another one appear missing, so a member
//! is left out only if it fails this node's own probes.
//!
//! - Spare seats: 30% of the square root of the sum of the members' squared seat counts: about 3 on
//!   a healthy reference network, and never less than one member holds. They are 70% while certificates
//!   are early and there is no outage, and rise to 300% if recent ones have needed more.
//! - The last spare seats would cost many copies, as without a quarter of stake: A prefix of either
//!   draw with fewer, which still cover any one member.
//! - No prefix has enough spare seats: The longest prefix of independent seats.
//! - No prefix of that has a quorum of counted members, but all validators have: The full committee. The same
//!   applies to reachable members.
//! - A validator is missing from nearly all recent certificates of its committees: Its seats are not
//!   counted, but it gets the witness.
//! - A validator or its region does not answer probes, or answers late and blocks record it as late or
//!   absent and lack its endorsements: It is *unreachable*. Its seats are not counted, and it is sent nothing.
//! - Most members do not answer: This node is overloaded itself, so only the recorded ones count.

use std::{collections::BTreeSet, iter::repeat};

use basalt_chain::{Committee, Duties, Prefix};
use basalt_types::{Acknowledgements, Block, ShardId, ValidatorId};
use basalt_witness::Recipients;

use crate::context::{Context, height_context::HeightContext};

/// One record may be that of a slow proposer, or lack a timely quorum.
const SUSPECT_RECORD_COUNT: usize = 3;
/// It is an outage if the unreachable validators have more than the total stake divided by this.
const OUTAGE_STAKE_DIVISOR: u64 = 20;
/// Weighs copies against spare seats. From 2 on, healthy committees would lose spare seats too.
const COPY_COST_EXPONENT: f64 = 1.5;

/// Returns the fewest recipients that are likely to certify the chunk of `shard` under `duties`.
pub(super) fn choose_recipients(context: &Context, duties: &Duties, shard: ShardId) -> Recipients {
    let (chain, unreachable) = (&context.chain, list_unreachable(context, duties, shard));
    let uncounted = &chain.endorsement_history.list_silent() | &unreachable;
    let is_counted = |id| !uncounted.contains(&id);
    let is_reachable = |id| !unreachable.contains(&id);
    let committee = match chain.config.fixed_seat_count {
        Some(seat_count) => duties.draw_committee(shard, seat_count),
        None => {
            let validators = duties.validators();
            let has_outage = validators.sum_stake(unreachable.iter().copied())
                > validators.total_stake() / OUTAGE_STAKE_DIVISOR;
            let spare_factor = chain.endorsement_history.estimate_spare_factor(has_outage);
            let drawn = choose_cheapest_committee(duties, shard, is_counted, spare_factor);
            if can_certify(&drawn, is_counted) {
                drawn
            } else {
                let full = duties.find_full_committee(shard);
                let is_only_quorum = |full: &Committee| {
                    full.has_quorum(is_reachable) && !can_certify(&drawn, is_reachable)
                };
                full.filter(|full| full.has_quorum(is_counted) || is_only_quorum(full))
                    .unwrap_or(drawn)
            }
        }
    };
    // Without a reachable quorum, the chunk's only chance is that members have returned.
    let has_quorum = can_certify(&committee, is_reachable);
    let members =
        committee.iter_validators().filter(|&id| is_reachable(id) || !has_quorum).collect();
    Recipients { committee, members, uncounted, unreachable }
}

/// Returns the validators that fail this node's probes, unless its own load probably explains that.
pub(super) fn list_unreachable(
    context: &Context,
    duties: &Duties,
    shard: ShardId,
) -> BTreeSet<ValidatorId> {
    let (reachability, suspects) = (&context.peers.reachability, list_suspects(&context.chain));
    let shortest = duties.draw_committee(shard, 0);
    let unconfirmed = (shortest.iter_validators())
        .filter(|id| reachability.is_silent(*id) && !suspects.contains(id));
    let is_plausible = 2 * unconfirmed.count() <= shortest.members.len();
    let is_unreachable = |&id: &ValidatorId| match suspects.contains(&id) {
        // Under load the slower machines answer late too, and leaving them out would add to the load.
        true if context.chain.endorsement_history.is_late_signer(id) => reachability.is_silent(id),
        true => !reachability.is_timely(id),
        false => is_plausible && reachability.is_silent(id),
    };
    duties.validators().iter_validators().filter(is_unreachable).collect()
}

/// Returns whether the selected validators have a quorum of `committee` or of one of its prefixes.
pub(super) fn can_certify(
    committee: &Committee,
    is_selected: impl Fn(ValidatorId) -> bool + Copy,
) -> bool {
    let mut prefixes = committee.iter_prefixes(is_selected);
    committee.has_quorum(is_selected) || prefixes.any(|prefix| prefix.has_quorum())
}

/// Returns the acknowledgements in `block`, which has `duties`, if they have a timely quorum.
pub(super) fn find_timely_record<'a>(
    duties: &Duties,
    block: &'a Block,
) -> Option<&'a Acknowledgements> {
    let record = block.body.acknowledgements.as_ref();
    record.filter(|record| duties.has_timely_quorum(record))
}

/// Returns the latest acknowledgements that have a timely quorum, newest first.
fn list_recent_records(chain: &HeightContext) -> Vec<&Acknowledgements> {
    let blocks = chain.recent_blocks.iter().rev().take(SUSPECT_RECORD_COUNT);
    blocks
        .filter_map(|recent| find_timely_record(&recent.duties, &recent.finalized.block))
        .collect()
}

/// Returns the validators that have not signed the latest of those acknowledgements.
pub(super) fn list_stopped(chain: &HeightContext) -> Vec<ValidatorId> {
    let Some(&record) = list_recent_records(chain).first() else { return Vec::new() };
    let validators = chain.head.validators().iter_validators();
    validators.filter(|id| !record.aggregate.signers.contains(id.as_index())).collect()
}

/// Returns the validators that are absent, or missing from the latest acknowledgements.
pub(super) fn list_suspects(chain: &HeightContext) -> BTreeSet<ValidatorId> {
    let (validators, records) = (chain.head.validators(), list_recent_records(chain));
    let is_suspect = |&id: &ValidatorId| {
        !chain.head.following_duties().is_present(id)
            || records.iter().any(|record| !record.is_timely(id.as_index()))
    };
    validators.iter_validators().filter(is_suspect).collect()
}

pub(super) fn draw_longest_committee(duties: &Duties, shard: ShardId) -> Committee {
    duties.iter_longest_committees(shard).next().expect("a table has a size")
}

/// Returns the selected seats beyond the quorum.
fn count_spare_seats(prefix: &Prefix) -> f64 {
    f64::from(prefix.selected_seats) - f64::from(prefix.size.quorum)
}

/// Returns whether `prefix` keeps its quorum without any one selected member.
pub(super) fn covers_any_member(prefix: &Prefix) -> bool {
    count_spare_seats(prefix) >= prefix.max_member_seats.max(1).into()
}

/// Returns the spare seats as a multiple of the square root of the members' squared seat counts.
pub(super) fn compute_spare_factor(prefix: &Prefix) -> f64 {
    // A validator's seats fail together. The root is 9 for 68 seats of 61 validators.
    count_spare_seats(prefix) / f64::from(prefix.squared_seats).sqrt()
}

/// Returns the prefix whose spare seats, up to `spare_factor`, best justify its copies. They must cover
/// any one member.
///
/// Without a quarter of stake, the last spare seats cost about ten copies each, and every copy
/// delays the endorsements of all shards. See `journal/outages.md`.
fn find_economical_prefix<T>(
    prefixes: impl Iterator<Item = (T, Prefix)>,
    spare_factor: f64,
) -> Option<(T, Prefix)> {
    let compute_cost = |prefix: &Prefix| {
        f64::from(prefix.selected_members).powf(COPY_COST_EXPONENT)
            / compute_spare_factor(prefix).min(spare_factor)
    };
    prefixes
        .filter(|(_, prefix)| covers_any_member(prefix))
        .min_by(|(_, left), (_, right)| compute_cost(left).total_cmp(&compute_cost(right)))
}

fn choose_cheapest_committee(
    duties: &Duties,
    shard: ShardId,
    is_counted: impl Fn(ValidatorId) -> bool + Copy,
    spare_factor: f64,
) -> Committee {
    let longest = Vec::from_iter(duties.iter_longest_committees(shard));
    let prefixes = longest.iter().flat_map(|one| repeat(one).zip(one.iter_prefixes(is_counted)));
    match find_economical_prefix(prefixes, spare_factor) {
        Some((longest, prefix)) => longest.take_prefix(&prefix),
        // Independent seats give every height a chance of a quorum, however much is missing.
        None => draw_longest_committee(duties, shard),
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::CommitteeSize;

    use super::*;

    #[test]
    fn spare_seats_are_kept_only_while_they_cost_few_copies() {
        // Each prefix has its length, quorum and selected seats, which are all of different members.
        let healthy = [(55, 51, 55), (61, 55, 61), (69, 60, 69)];
        let without_quarter = [(120, 89, 90), (150, 104, 112), (210, 144, 157)];
        for (prefixes, max_member_seats, spare_factor, expected) in [
            (healthy, 1, 1.0, Some(69)),
            (healthy, 1, 0.5, Some(55)),
            (without_quarter, 1, 1.0, Some(150)),
            (without_quarter, 9, 1.0, Some(210)),
            (without_quarter, 14, 1.0, None),
        ] {
            let prefixes = prefixes.map(|(seat_count, quorum, selected_seats)| Prefix {
                size: CommitteeSize { seat_count, quorum },
                selected_seats,
                selected_members: selected_seats,
                max_member_seats,
                squared_seats: selected_seats.into(),
            });
            let found = find_economical_prefix(repeat(()).zip(prefixes), spare_factor);
            assert_eq!(found.map(|(_, prefix)| prefix.size.seat_count), expected);
        }
    }
}
