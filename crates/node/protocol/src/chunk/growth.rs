//! Sends a witness to further seats if its recipients do not reach a quorum in time.
//!
//! Load delays all members, so they endorse in close succession. Those that are still missing well
//! after half of the seats have endorsed count as failed, whatever else they have sent.
//!
//! - A region falls silent, and the other recipients have no quorum: The recipients are chosen again at once.
//! - No quorum after 1.5 times the time in which half of the seats endorsed, or 2.5 times while
//!   endorsements keep arriving: The committee grows by as many seats as probably make up the quorum
//!   if up to a fifth of them fail, or the second time a third.
//! - A wait beyond 1.5 times that time would leave added members too little of it before the chunk's own
//!   block closes: The wait ends then, unless the network is loaded.
//! - Half of the seats took over 360 ms: The network is loaded, so many missing members are probably behind
//!   the same queue, and every other shard would grow too. The wait rises with the missing share, as
//!   long as both growths still fit.
//! - Added members would endorse only after the last block that may include the chunk: No growth.

use std::collections::BTreeSet;
use std::time::Duration;

use basalt_chain::{Committee, Duties};
use basalt_kernel::Timers;
use basalt_types::{ShardId, ValidatorId};
use basalt_witness::{ChunkHeight, MAX_GROWTH_COUNT, Recipients};

use super::aggregator::Aggregator;
use super::recipients::{can_certify, choose_recipients, draw_longest_committee, list_unreachable};
use crate::context::Context;

/// Recipients get this multiple of the time in which half of the first ones endorsed.
const TIMEOUT_FACTOR: f64 = 1.5;
/// They also get this much longer than that half, because a quorum needs the most distant region too.
const MIN_EXTRA_TIME_MS: u32 = 160;
/// They get up to this multiple while endorsements follow each other within `MAX_GAP_MS`.
const MAX_TIMEOUT_FACTOR: f64 = 2.5;
const MAX_GAP_MS: u32 = 100;
/// Under load the gap is the time of that half divided by this.
const MAX_GAP_DIVISOR: u32 = 3;
/// The margin above the quorum, in standard deviations of the added seats that endorse.
const MARGIN_DEVIATIONS: f64 = 1.5;
/// The last growth adds the equivalent of this many equal members. The margin alone allows a single
/// one, whose silence would cost the shard three blocks.
const MIN_LAST_MEMBER_COUNT: f64 = 4.0;
/// The lowest share of the added seats that is expected to fail too.
const MIN_FAILURE_SHARE: f64 = 0.1;
/// The highest, for each growth. A committee that lacks its quorum misses more seats than the network
/// does, and a third would make the first growth send the witness to the longest prefix.
const MAX_FAILURE_SHARES: [f64; MAX_GROWTH_COUNT as usize] = [0.2, 1.0 / 3.0];

/// The part of the time in which half of the seats endorse that exceeds this is spent in queues.
const UNLOADED_LATENCY_MS: u32 = 250;
/// Recipients also get that part times their missing share times this. See `journal/fault-onset.md`.
const QUEUEING_WAIT_FACTOR: f64 = 10.0;
/// Below this time there is no such wait, because missing members have more likely failed.
const MIN_LOADED_LATENCY_MS: u32 = 360;

/// Load alone delays a certificate to at most this multiple of the time in which half of the seats endorse.
const MAX_LOAD_SPREAD: f64 = 1.4;

pub(super) struct Growth {
    /// When the first recipients were sent the witness.
    started_at: Duration,
    /// The time from the first segment until then.
    prefetch_time: Duration,
    /// All validators that have been sent the witness.
    served: BTreeSet<ValidatorId>,
    /// When the latest of them were sent it.
    sent_at: Duration,
    /// `None` until half of the first recipients' seats have endorsed.
    majority_latency: Option<Duration>,
    /// The number of endorsed seats, and when it last changed.
    endorsed: (u16, Duration),
    /// The share of the counted seats that had not endorsed then.
    missing_share: f64,
    /// At the latest check.
    silent_region_count: usize,
    pub step_count: u8,
}

impl Growth {
    pub fn new(
        recipients: &Recipients,
        prefetched_at: Option<Duration>,
        sent_at: Duration,
    ) -> Self {
        let served = recipients.members.iter().copied().collect();
        Self {
            started_at: sent_at,
            prefetch_time: sent_at - prefetched_at.unwrap_or(sent_at),
            served,
            sent_at,
            majority_latency: None,
            endorsed: (0, sent_at),
            missing_share: 1.0,
            silent_region_count: 0,
            step_count: 0,
        }
    }

    /// Returns the time from the first byte to the certificate, without any wait for missing members. That
    /// wait would be as long for a smaller chunk. It is zero while unknown.
    pub fn estimate_load_latency(&self, timers: &Timers, is_certified: bool) -> Duration {
        let certificate_latency = is_certified.then(|| timers.now() - self.started_at);
        let bound = self.majority_latency.map(|latency| latency.mul_f64(MAX_LOAD_SPREAD));
        let latency = certificate_latency.into_iter().chain(bound).min();
        // Segments leave gaps, unless the network is so loaded that the rest is slow too.
        let latency = latency.map(|latency| latency + self.prefetch_time.min(latency / 2));
        latency.map_or(Duration::ZERO, |latency| latency.max(Duration::from_millis(1)))
    }

    fn get_queueing_time(&self, timers: &Timers) -> Duration {
        let min_latency = timers.scale_ms(MIN_LOADED_LATENCY_MS);
        let latency = self.majority_latency.filter(|&latency| latency > min_latency);
        latency.unwrap_or_default().saturating_sub(timers.scale_ms(UNLOADED_LATENCY_MS))
    }

    /// Returns the latest time that leaves room for all remaining growths before `expiry`.
    fn get_last_chance(&self, expiry: Duration) -> Duration {
        let factor = TIMEOUT_FACTOR * f64::from(MAX_GROWTH_COUNT - self.step_count);
        expiry.saturating_sub(self.majority_latency.unwrap_or_default().mul_f64(factor))
    }

    /// Returns when the latest recipients count as failed. The chunk's own block closes at `closing_time`,
    /// and the last one that may include it at `expiry`.
    fn get_deadline(
        &self,
        timers: &Timers,
        closing_time: Duration,
        expiry: Duration,
    ) -> Option<Duration> {
        let latency = self.majority_latency?;
        let compute_deadline = |factor| {
            self.sent_at + latency.mul_f64(factor).max(latency + timers.scale_ms(MIN_EXTRA_TIME_MS))
        };
        let gap_end = self.endorsed.1 + timers.scale_ms(MAX_GAP_MS).max(latency / MAX_GAP_DIVISOR);
        let earliest = compute_deadline(TIMEOUT_FACTOR);
        let deadline = gap_end.min(compute_deadline(MAX_TIMEOUT_FACTOR)).max(earliest);
        let wait =
            self.get_queueing_time(timers).mul_f64(self.missing_share * QUEUEING_WAIT_FACTOR);
        let deadline = deadline.max((deadline + wait).min(self.get_last_chance(expiry)));
        let last_timely = closing_time.saturating_sub(latency);
        let may_be_timely = earliest <= last_timely && self.get_queueing_time(timers).is_zero();
        Some(if may_be_timely { deadline.min(last_timely) } else { deadline })
    }

    /// Replaces `recipients` by further ones and returns true, once those are needed.
    pub fn poll(
        &mut self,
        context: &mut Context,
        (height, shard): (&ChunkHeight, ShardId),
        aggregator: &Aggregator,
        recipients: &mut Recipients,
    ) -> bool {
        if self.step_count == MAX_GROWTH_COUNT || aggregator.is_aggregating() {
            return false;
        }
        let (duties, reachability) = (height.duties(), &context.peers.reachability);
        let regions = 0..duties.topology().region_count();
        let silent_count = regions.filter(|&index| reachability.is_region_silent(index)).count();
        if std::mem::replace(&mut self.silent_region_count, silent_count) < silent_count {
            recipients.unreachable = list_unreachable(context, duties, shard);
            recipients.uncounted.extend(&recipients.unreachable);
            let may_endorse = |id| {
                aggregator.has_endorsed(id)
                    || (self.served.contains(&id) && !recipients.unreachable.contains(&id))
            };
            if !can_certify(&recipients.committee, may_endorse) {
                let committee = choose_recipients(context, duties, shard).committee;
                if self.add_members(context.timers.now(), committee, recipients) {
                    return true;
                }
            }
        }
        let timers = &mut context.timers;
        let endorsed_seats = aggregator.count_endorsed_seats(&recipients.committee);
        if endorsed_seats != self.endorsed.0 {
            let members = recipients.committee.members.iter();
            let counted =
                members.filter(|member| !recipients.uncounted.contains(&member.validator));
            let (missing, total) = counted.fold((0, 0), |(missing, total), member| {
                let is_missing = !aggregator.has_endorsed(member.validator);
                (missing + u16::from(is_missing) * member.seat_count, total + member.seat_count)
            });
            self.missing_share = f64::from(missing) / f64::from(total.max(1));
            self.endorsed = (endorsed_seats, timers.now());
            if self.missing_share <= 0.5 {
                self.majority_latency.get_or_insert(timers.now() - self.started_at);
            }
        }
        if self
            .get_deadline(timers, height.get_deadline(), height.get_expiry())
            .is_none_or(|deadline| timers.poll_deadline(deadline).is_pending())
        {
            return false;
        }
        if self.majority_latency.is_some_and(|latency| timers.now() + latency > height.get_expiry())
        {
            self.step_count = MAX_GROWTH_COUNT;
            return false;
        }
        let is_new = |id| !self.served.contains(&id) && !recipients.unreachable.contains(&id);
        let is_last = self.step_count + 1 == MAX_GROWTH_COUNT;
        let find_committee = |failure_share| {
            find_grown_committee(
                duties,
                shard,
                |id| aggregator.has_endorsed(id),
                |id| is_new(id) && !recipients.uncounted.contains(&id),
                failure_share,
                if is_last { MIN_LAST_MEMBER_COUNT } else { 0.0 },
            )
        };
        let max_share = MAX_FAILURE_SHARES[usize::from(self.step_count)];
        let failure_share = self.missing_share.clamp(MIN_FAILURE_SHARE, max_share);
        // Without a region no prefix has that margin, and the longest would add half as many copies again.
        let committee = find_committee(failure_share)
            .or_else(|| find_committee(0.0).filter(|_| !is_last))
            .unwrap_or_else(|| draw_longest_committee(duties, shard));
        let has_grown = self.add_members(timers.now(), committee, recipients);
        if !has_grown {
            self.step_count = MAX_GROWTH_COUNT;
        }
        has_grown
    }

    /// Replaces `recipients` by the reachable members of `committee` that lack the witness, if any.
    fn add_members(
        &mut self,
        now: Duration,
        committee: Committee,
        recipients: &mut Recipients,
    ) -> bool {
        let is_new = |id: &_| !self.served.contains(id) && !recipients.unreachable.contains(id);
        let members = Vec::from_iter(committee.iter_validators().filter(is_new));
        if members.is_empty() {
            return false;
        }
        self.served.extend(&members);
        (self.sent_at, self.step_count) = (now, self.step_count + 1);
        (recipients.committee, recipients.members) = (committee, members);
        true
    }
}

/// Returns the committee that needs the fewest candidates to reach its quorum, if `failure_share`
/// of their seats fail. Their seats are spread at least as over `min_member_count` equal members.
fn find_grown_committee(
    duties: &Duties,
    shard: ShardId,
    has_endorsed: impl Fn(ValidatorId) -> bool,
    is_candidate: impl Fn(ValidatorId) -> bool,
    failure_share: f64,
    min_member_count: f64,
) -> Option<Committee> {
    let shorten_committee = |longest: Committee| {
        let endorsed = longest.iter_prefixes(&has_endorsed);
        let mut prefixes = endorsed.zip(longest.iter_prefixes(&is_candidate));
        let (prefix, _) = prefixes.find(|(endorsed, added)| {
            let variance = f64::from(added.squared_seats) * failure_share * (1.0 - failure_share);
            let expected_seats = f64::from(added.selected_seats) * (1.0 - failure_share);
            f64::from(endorsed.selected_seats) + expected_seats
                >= f64::from(endorsed.size.quorum) + MARGIN_DEVIATIONS * variance.sqrt()
                && f64::from(added.selected_seats).powi(2)
                    >= min_member_count * f64::from(added.squared_seats)
        })?;
        Some(longest.take_prefix(&prefix))
    };
    let committees = duties.iter_longest_committees(shard).filter_map(shorten_committee);
    committees
        .min_by_key(|committee| committee.iter_validators().filter(|&id| is_candidate(id)).count())
}

#[cfg(test)]
mod tests {
    use basalt_kernel::Now;

    use super::*;

    #[test]
    fn trickling_endorsements_delay_growth_only_while_it_stays_timely() {
        let from_ms = Duration::from_millis;
        let timers = Timers::new(Now { monotonic: Duration::ZERO, unix_ms: 0 }, 1000);
        // Half of the seats took 250 ms, so recipients get 410 to 625 ms. The latest endorsed at 500 ms.
        let growth = Growth {
            started_at: Duration::ZERO,
            prefetch_time: Duration::ZERO,
            served: BTreeSet::new(),
            sent_at: Duration::ZERO,
            majority_latency: Some(from_ms(250)),
            endorsed: (60, from_ms(500)),
            missing_share: 0.1,
            silent_region_count: 0,
            step_count: 0,
        };
        for (closing_ms, expected_ms) in [(900, 600), (750, 500), (660, 410), (659, 600)] {
            let actual =
                growth.get_deadline(&timers, from_ms(closing_ms), from_ms(closing_ms + 2000));
            assert_eq!(actual, Some(from_ms(expected_ms)), "closing_ms {closing_ms}");
        }
    }
}
