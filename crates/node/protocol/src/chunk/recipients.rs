//! Chooses the prefix of a shard's seats that gets a witness, and the members that are left out.
//!
//! Every permitted prefix is safe, whoever picks it, so a wrong choice costs only time. Blocks say
//! who is missing, but a faulty proposer can falsify that. So a member is left out only if it also
//! fails this node's own pings, and the records lengthen the prefix only if the shard's previous
//! producer missed about as many endorsements.

use std::collections::BTreeSet;

use basalt_chain::{Committee, Duties, Prefix};
use basalt_types::{Bitmap, CommitteeSize, SeatDraw, ShardId, ValidatorId};

use super::planner::{Observation, Share, estimate_losses};
use crate::context::{Context, height_context::HeightContext};

/// Exceeds the longest round trip. A member that is this slow endorses too late to be useful.
const PING_TIMEOUT_MS: u32 = 300;
/// Weighs copies against spare seats. From 2 on, healthy committees would lose spare seats too.
const COPY_COST_EXPONENT: f64 = 1.5;

/// The validators that get a witness.
pub(super) struct Recipients {
    pub committee: Committee,
    /// Its members, without the skipped ones.
    pub members: Vec<ValidatorId>,
    /// The validators that are not expected to endorse or relay.
    pub uncounted: BTreeSet<ValidatorId>,
    pub silent_share: Share,
    pub unreachable_share: Share,
}

impl Recipients {
    /// Returns the fewest recipients that are likely to certify the next chunk of `shard`.
    pub fn choose(context: &Context, shard: ShardId, observations: &[Observation]) -> Self {
        let chain = &context.chain;
        let recorded = list_recorded_missing(chain);
        let timeout = context.timers.scale_ms(PING_TIMEOUT_MS);
        let mut unreachable = recorded.clone();
        unreachable
            .retain(|&id| context.peers.pings.get_latency(id, context.timers.now()) >= timeout);
        // Only this committee's members have been pinged, so its seats stand for all stake.
        let longest = draw_longest_committee(chain.head.duties(), shard);
        let compute_share = |ids: &BTreeSet<ValidatorId>| {
            let members = longest.members.iter().filter(|member| ids.contains(&member.validator));
            let seat_count: u16 = members.map(|member| member.seat_count).sum();
            Share(f64::from(seat_count) / f64::from(longest.size.seat_count))
        };
        let unreachable_share = compute_share(&unreachable);
        let losses = estimate_losses(observations, compute_share(&recorded), unreachable_share);
        let uncounted = if losses.confirms_records { recorded } else { unreachable.clone() };
        let explained_share = compute_share(&uncounted).saturating_sub(unreachable_share);
        let unexplained_share = losses.silent_share.saturating_sub(explained_share);

        let committee = choose_committee(chain, shard, &uncounted, unexplained_share);
        let is_reachable = |id| !unreachable.contains(&id);
        // Without a reachable quorum, the chunk's only chance is that members have returned.
        let has_quorum = committee
            .iter_prefixes(chain.head.duties().get_quorum_table(), is_reachable)
            .any(|prefix| prefix.has_quorum());
        let members =
            committee.iter_validators().filter(|&id| is_reachable(id) || !has_quorum).collect();
        Self { committee, members, uncounted, silent_share: losses.silent_share, unreachable_share }
    }

    /// Returns the bitmap of the committee's members that get no witness.
    pub fn build_skipped_bitmap(&self) -> Bitmap {
        let drawn = &self.committee.members;
        let indexes =
            (0..drawn.len()).filter(|&index| !self.members.contains(&drawn[index].validator));
        Bitmap::from_indexes(drawn.len(), indexes)
    }

    /// Returns about how many members the certificate will list.
    pub fn estimate_endorser_count(&self) -> usize {
        let (size, member_count) = (self.committee.size, self.committee.members.len());
        (member_count * usize::from(size.quorum)).div_ceil(size.seat_count.into())
    }
}

fn list_recorded_missing(chain: &HeightContext) -> BTreeSet<ValidatorId> {
    let missing = chain.acknowledgement_history.iter_missing();
    missing.filter(|&id| Some(id) != chain.validator_id()).collect()
}

/// Pings the possible members under `duties` that recent blocks record as missing.
pub(super) fn ping_missing_members(context: &mut Context, duties: &Duties, shard: ShardId) {
    let mut missing = list_recorded_missing(&context.chain);
    for member in duties.iter_longest_committees(shard).flat_map(|committee| committee.members) {
        if missing.remove(&member.validator) {
            context.send_ping(member.validator);
        }
    }
}

fn draw_longest_committee(duties: &Duties, shard: ShardId) -> Committee {
    duties.iter_longest_committees(shard).next().expect("a table has a size")
}

/// Returns the selected seats beyond the quorum, without `silent_share` of them.
fn count_spare_seats(prefix: &Prefix, silent_share: Share) -> f64 {
    let size = prefix.size;
    let has_lowest_quorum =
        size.get_draw() == SeatDraw::WithReplacement && size == CommitteeSize::new(size.seat_count);
    let timely_share = if has_lowest_quorum { 1.0 } else { 1.0 - silent_share.0 };
    timely_share * f64::from(prefix.selected_seats) - f64::from(size.quorum)
}

/// Returns the spare seats as a fraction of those that suffice, and at most 1.
fn compute_spare_fraction(prefix: &Prefix, silent_share: Share) -> f64 {
    // A validator's seats fail together. This gives 9 spares for 68 seats of 61 validators, and
    // always covers the loss of any one validator.
    let sufficient_seats = f64::from(prefix.squared_seats).sqrt();
    1.0_f64.min(count_spare_seats(prefix, silent_share) / sufficient_seats)
}

/// Returns the prefix of independent seats whose spares, at least `min_spare_seats`, best justify
/// its copies.
///
/// Without a quarter of stake, the last spare seats cost about ten copies each, and every copy
/// delays the endorsements of all shards. See `journal/outages.md`.
fn find_economical_size(
    prefixes: impl Iterator<Item = Prefix>,
    silent_share: Share,
    min_spare_seats: u16,
) -> Option<CommitteeSize> {
    let compute_score = |prefix: &Prefix| {
        // The number of equal members that would be as reliable.
        let member_count =
            f64::from(prefix.selected_seats).powi(2) / f64::from(prefix.squared_seats);
        compute_spare_fraction(prefix, silent_share) / member_count.powf(COPY_COST_EXPONENT)
    };
    prefixes
        .filter(|prefix| prefix.size.get_draw() == SeatDraw::WithReplacement)
        .filter(|prefix| count_spare_seats(prefix, silent_share) >= min_spare_seats.into())
        .max_by(|left, right| compute_score(left).total_cmp(&compute_score(right)))
        .map(|prefix| prefix.size)
}

fn choose_committee(
    chain: &HeightContext,
    shard: ShardId,
    uncounted: &BTreeSet<ValidatorId>,
    silent_share: Share,
) -> Committee {
    let (duties, is_counted) = (chain.head.duties(), |id| !uncounted.contains(&id));
    if let Some(seat_count) = chain.config.fixed_seat_count {
        return duties.draw_committee(shard, seat_count);
    }
    let shorten_committee = |longest: Committee| {
        let prefix = longest
            .iter_prefixes(duties.get_quorum_table(), is_counted)
            .find(|prefix| compute_spare_fraction(prefix, silent_share) >= 1.0)?;
        Some(duties.draw_committee(shard, prefix.size.seat_count))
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
    find_economical_size(prefixes, silent_share, max_member_seats)
        .map(|size| duties.draw_committee(shard, size.seat_count))
        .filter(|shorter| count_copies(shorter) < count_copies(&committee))
        .unwrap_or(committee)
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
            let size = find_economical_size(prefixes.into_iter(), Share(0.0), min_spare_seats);
            assert_eq!(size.map(|size| size.seat_count), expected);
        }
    }
}
