//! How many bytes the relays of one height forward for the chunk of a shard.
//!
//! A relay cannot validate a witness, and sees only its own parts. So the allowance limits the
//! number of parts and the size of each: whatever manifests a producer shows to whichever relays,
//! they forward at most twice the allowance, the second half being recovery parts. All payloads of a
//! chunk share it, because each relay forwards one part for all of them together.
//!
//! The allowance is a small base plus an amount for each transaction and credit that finalized
//! chunk headers prove the shard to have. It counts all copies, so a longer committee gets smaller
//! parts. The producer computes it too, and sizes its chunk to fit. Both limits only grow with the
//! number of recent blocks that a node has, so a producer that has just started is not refused.
//!
//! - Base: 2 MiB per validator, divided among the shards: a witness of about 430 kB on the
//!   reference network.
//! - Proven demand: 1 KiB for each transaction and incoming credit of the shard's busiest block
//!   since its last two chunks, and for each credit in its inbox. A shard that turns hot grows
//!   several times over in each block.
//! - Minimum: 5 MiB per validator for both together, so that the first chunks after a step from idle
//!   to 100,000 transfers/s fit. Demand exceeds it from about 16,000/s on.
//! - Prefetch: Segments use at most the first half of the relays.
//! - Growth: The payloads for added members use further relays of the same allowance. The producer
//!   sends up to 15 MB of what does not fit itself.
//! - Backup: It has half of the allowance again, so that it cannot use up the producer's.
//! - Mandatory credits always fit.
//! - Waste: A member that is left twice with a payload that does not decode, of a chunk that no
//!   block includes, *restricts* its producer for 600 blocks. It then relays only that producer's
//!   first payloads of 4 data parts within the base.
//! - Order: Once a relay has sent 4 MiB for a shard, that shard's further parts leave at 1 Gbit/s.
//!   The shard that has sent least goes first.

use basalt_types::{BlockBody, Feature, ShardId};

use crate::{ChunkHeight, Manifest, PartLayout, coding::MAX_DATA_PART_COUNT};

/// The base allowances of all shards together give each validator this much to receive.
const BASE_BYTES_PER_VALIDATOR: usize = 2 << 20;
/// They give it at least this much together with the proven demand.
const MIN_BYTES_PER_VALIDATOR: usize = 5 << 20;
/// A backup producer has relays of its own, so that it cannot use up the producer's, but fewer.
const BACKUP_DIVISOR: usize = 2;
/// Two to five times the usual size, by which factor a shard's chunks can grow in each block.
const BYTES_PER_OPERATION: usize = 1024;
/// Only the blocks since this many chunks of the shard prove demand. Transactions are free, so a
/// faulty producer would otherwise multiply its allowance in each turn with its own.
const DEMAND_CHUNK_COUNT: usize = 2;
const MIN_DATA_PART_COUNT: usize = 16;
/// A layout with fewer data parts still has this many recovery parts.
const SMALL_DATA_PART_COUNT: usize = 4;
const MIN_PART_BYTES: usize = 4 << 10;
/// A larger allowance permits more parts instead of larger ones.
const FULL_PART_BYTES: usize = 64 << 10;
/// A delta saves less than the size of its segments, by up to that size divided by this: later leaves
/// replace some of their hashes, and each copy needs an instruction.
const UNUSED_SEGMENT_DIVISOR: usize = 3;

/// The proven demand of one shard.
struct Demand {
    /// The shard's share of the base allowance, for all copies together.
    base_bytes: usize,
    /// The same of the minimum.
    min_bytes: usize,
    /// Number of recipients in a healthy network.
    usual_recipient_count: usize,
    /// The most transactions and credits that a recent block had for the shard, plus the credits in
    /// its inbox. The shard's credit window follows from this.
    operation_count: usize,
    /// Credits that a chunk applies whatever its byte budget.
    forced_credit_count: usize,
}

fn compute_shard_bytes(height: &ChunkHeight, bytes_per_validator: usize) -> usize {
    bytes_per_validator * height.parent.validators().validator_count()
        / usize::from(height.parent.spec().shard_count())
}

/// Returns whether relays forward a permitted payload even if its producer has wasted earlier ones.
pub(super) fn is_small_payload(
    height: &ChunkHeight,
    manifest: &Manifest,
    recipient_count: usize,
) -> bool {
    let PartLayout { witness_bytes, data_part_count } = manifest.layout;
    (manifest.growth_index, manifest.first_relay_index) == (0, 0)
        && usize::from(data_part_count) <= SMALL_DATA_PART_COUNT
        && witness_bytes as usize * recipient_count
            <= compute_shard_bytes(height, BASE_BYTES_PER_VALIDATOR)
}

/// The layouts that relays forward.
#[derive(Clone, Copy, Debug)]
pub struct RelayAllowance {
    max_data_part_count: usize,
    max_part_bytes: usize,
}

impl RelayAllowance {
    /// What each transaction or credit of a chunk adds to the allowance of the following ones.
    pub const BYTES_PER_OPERATION: usize = BYTES_PER_OPERATION;

    /// Returns the allowance of the next payload of `shard`, if it goes to `recipient_count` members.
    pub fn new(
        height: &ChunkHeight,
        shard: ShardId,
        is_backup: bool,
        recipient_count: usize,
    ) -> Self {
        let (ledger, validator_count) =
            (height.parent.ledger(), height.parent.validators().validator_count());
        let count_operations = |body: &BlockBody| {
            let headers = body.chunks.iter().map(|chunk| &chunk.header);
            let counts = headers.map(|header| {
                usize::from(header.shard == shard) * header.transaction_count as usize
                    + usize::from(header.credit_counts[shard.as_index()])
            });
            counts.sum::<usize>()
        };
        let mut chunk_count = 0;
        let bodies =
            height.recent_blocks.iter().rev().map(|block| &block.body).take_while(|body| {
                let is_recent = chunk_count < DEMAND_CHUNK_COUNT;
                chunk_count += usize::from(body.find_chunk(shard).is_some());
                is_recent
            });
        let recent_count = bodies.map(count_operations).max().unwrap_or(0);
        let inbox = ledger.get_inbox(shard);
        let credit_counts = || inbox.iter().map(|entry| usize::from(entry.credit_count));
        let mandatory_count = ledger.count_due_credits(height.parent.spec(), shard);
        let shortest_size = height.duties().get_quorum_table(shard).round_up_size(0);
        let demand = Demand {
            base_bytes: compute_shard_bytes(height, BASE_BYTES_PER_VALIDATOR),
            min_bytes: compute_shard_bytes(height, MIN_BYTES_PER_VALIDATOR)
                * usize::from(height.duties().rules().has(Feature::MinimumAllowance)),
            usual_recipient_count: validator_count.min(2 * usize::from(shortest_size.seat_count)),
            operation_count: recent_count + credit_counts().sum::<usize>(),
            forced_credit_count: credit_counts().fold(mandatory_count, usize::max),
        };
        let allowance = Self::from_demand(&demand, recipient_count);
        let divisor = if is_backup { BACKUP_DIVISOR } else { 1 };
        Self { max_data_part_count: allowance.max_data_part_count / divisor, ..allowance }
    }

    /// Returns whether relays forward the payload of `manifest` to `recipient_count` members.
    pub fn permits_manifest(
        height: &ChunkHeight,
        manifest: &Manifest,
        recipient_count: usize,
    ) -> bool {
        Self::new(height, manifest.shard, manifest.is_backup, recipient_count)
            .skip_relays(manifest.first_relay_index)
            .permits_layout(manifest.layout)
    }

    /// Returns the share that a producer uses through the segment that starts at `first_relay_index`.
    /// There is none if that segment would have so few parts that relays must copy recovery parts.
    pub fn limit_to_segment(self, first_relay_index: u16) -> Option<Self> {
        let used_count = usize::from(first_relay_index.div_ceil(2));
        let free_count = (self.max_data_part_count / 2).saturating_sub(used_count);
        let max_data_part_count = used_count + (free_count / 2).max(SMALL_DATA_PART_COUNT);
        (free_count >= SMALL_DATA_PART_COUNT).then_some(Self { max_data_part_count, ..self })
    }

    /// Returns what remains without the first `relay_count` relays.
    pub fn skip_relays(self, relay_count: u16) -> Self {
        let max_data_part_count =
            self.max_data_part_count.saturating_sub(relay_count.div_ceil(2).into());
        Self { max_data_part_count, ..self }
    }

    fn from_demand(demand: &Demand, recipient_count: usize) -> Self {
        let compute_part_bytes =
            |witness_bytes: usize| FULL_PART_BYTES.min(witness_bytes / MIN_DATA_PART_COUNT);
        let witness_bytes = demand.base_bytes / demand.usual_recipient_count
            + BYTES_PER_OPERATION * demand.operation_count;
        let witness_bytes = witness_bytes.max(demand.min_bytes / demand.usual_recipient_count);
        let part_bytes = compute_part_bytes(witness_bytes) * demand.usual_recipient_count
            / recipient_count.max(1);
        let forced_part_bytes =
            compute_part_bytes(BYTES_PER_OPERATION * demand.forced_credit_count);
        Self {
            max_data_part_count: witness_bytes
                .div_ceil(FULL_PART_BYTES)
                .clamp(MIN_DATA_PART_COUNT, MAX_DATA_PART_COUNT),
            max_part_bytes: part_bytes
                .max(forced_part_bytes)
                .max(MIN_PART_BYTES)
                .next_multiple_of(64),
        }
    }

    /// Returns the size of the largest witness that relays forward.
    pub fn get_max_witness_bytes(self) -> usize {
        self.max_data_part_count * self.max_part_bytes
    }

    /// Returns the size of the largest witness whose delta fits, after segments of `segment_bytes` have
    /// used `relay_count` relays. Relays refuse a larger delta, and the producer then makes every copy.
    pub fn get_max_prefetched_bytes(self, relay_count: u16, segment_bytes: usize) -> usize {
        let copied_bytes = segment_bytes - segment_bytes / UNUSED_SEGMENT_DIVISOR;
        let delta_bytes = self.skip_relays(relay_count).get_max_witness_bytes();
        self.get_max_witness_bytes().min(copied_bytes + delta_bytes)
    }

    /// Returns the largest permitted layout.
    pub fn get_max_layout(self) -> PartLayout {
        PartLayout {
            witness_bytes: self.get_max_witness_bytes() as u32,
            data_part_count: self.max_data_part_count as u16,
        }
    }

    fn permits_layout(self, layout: PartLayout) -> bool {
        layout.count_parts() <= 2 * self.max_data_part_count
            && layout.count_part_bytes() <= self.max_part_bytes
    }

    /// Returns the permitted layout that is closest to `preferred`, if the witness is not too large.
    /// A large one leaves half of the relays to later payloads if larger parts permit that, as they do
    /// for few recipients.
    pub fn fit_layout(self, preferred: PartLayout) -> PartLayout {
        let min_count = (preferred.witness_bytes as usize).div_ceil(self.max_part_bytes);
        let share = (self.max_data_part_count / 2).max(MIN_DATA_PART_COUNT);
        let preferred_count = share.min(preferred.data_part_count.into());
        let data_part_count = min_count.max(preferred_count).min(self.max_data_part_count.max(1));
        PartLayout { data_part_count: data_part_count as u16, ..preferred }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the allowance in a network of 800 validators and 64 shards.
    fn compute_allowance(
        operation_count: usize,
        forced_credit_count: usize,
        recipient_count: usize,
    ) -> RelayAllowance {
        let [base_bytes, min_bytes] =
            [BASE_BYTES_PER_VALIDATOR, MIN_BYTES_PER_VALIDATOR].map(|bytes| bytes * 800 / 64);
        let demand = Demand {
            base_bytes,
            min_bytes,
            usual_recipient_count: 78,
            operation_count,
            forced_credit_count,
        };
        RelayAllowance::from_demand(&demand, recipient_count)
    }

    #[test]
    fn idle_shard_gets_the_same_bytes_with_every_committee() {
        for recipient_count in [1, 39, 61, 220] {
            let byte_count =
                compute_allowance(0, 0, recipient_count).get_max_witness_bytes() * recipient_count;
            assert!((65_000_000..66_000_000).contains(&byte_count), "{byte_count}");
        }
    }

    #[test]
    fn idle_shard_reaches_hot_witnesses_in_its_third_chunk() {
        let grow_witness = |witness_bytes: usize| {
            compute_allowance(witness_bytes / 400, 0, 61).get_max_witness_bytes()
        };
        assert!(grow_witness(grow_witness(grow_witness(0))) > 2_700_000);
    }

    #[test]
    fn segments_have_at_least_four_parts_and_leave_half_of_the_relays() {
        for (operation_count, expected) in [(0, &[4, 4][..]), (4700, &[19, 10, 5, 4])] {
            let (allowance, mut counts) = (compute_allowance(operation_count, 0, 61), Vec::new());
            let mut relay_index = 0;
            while let Some(share) = allowance.limit_to_segment(relay_index) {
                let layout = share.skip_relays(relay_index).get_max_layout();
                relay_index += layout.count_parts() as u16;
                counts.push(layout.data_part_count);
            }
            assert_eq!(counts, expected);
            assert!(usize::from(relay_index) <= allowance.max_data_part_count);
        }
    }

    #[test]
    fn largest_witness_for_few_members_leaves_relays_for_both_growths() {
        let mut relay_index = 130;
        for _ in 0..crate::MAX_GROWTH_COUNT {
            let allowance = compute_allowance(20_000, 0, 6).skip_relays(relay_index);
            let layout = allowance.fit_layout(PartLayout::new(8 << 20, 120_000));
            assert!(allowance.permits_layout(layout), "{allowance:?}, {layout:?}");
            relay_index += layout.count_parts() as u16;
        }
    }

    #[test]
    fn forced_credits_fit_with_the_longest_committee() {
        for credit_count in [1, 500, 4096, 8192] {
            let allowance = compute_allowance(credit_count, credit_count, 643);
            assert!(allowance.get_max_witness_bytes() >= BYTES_PER_OPERATION * credit_count);
        }
    }

    #[test]
    fn relay_that_knows_more_demand_permits_every_layout_of_the_producer() {
        for (operation_count, recipient_count) in (0..9000).step_by(7).zip((1..300).cycle()) {
            let allowance = compute_allowance(operation_count, 0, recipient_count);
            for (divisor, part_bytes) in [(1, 6000), (1, 1 << 20), (3, 58_000), (50, 58_000)] {
                let layout = allowance.fit_layout(PartLayout::new(
                    allowance.get_max_witness_bytes() / divisor,
                    part_bytes,
                ));
                for added_count in [0, 1, 64, 5000] {
                    let relay =
                        compute_allowance(operation_count + added_count, 0, recipient_count);
                    assert!(relay.permits_layout(layout), "{relay:?}, {layout:?}");
                }
            }
        }
    }
}
