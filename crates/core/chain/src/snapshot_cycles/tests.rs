//! The pace of a shard's cycles at the size of the reference network, with holders that take the whole
//! time of their slice.

use std::collections::BTreeSet;

use basalt_runtime::testing::TestLedger;
use basalt_types::{AggregateSignature, Bitmap, BlsSignature, CommitteeId, Hash, IncludedChunk};

use super::*;

const SHARD_COUNT: u16 = 64;
/// The last shard to start its first cycle.
const SHARD: ShardId = ShardId(SHARD_COUNT - 1);
const FIRST_START_HEIGHT: u64 = 253;
const ACCOUNT_COUNT: u32 = 3_125_000;
const PART_COUNT: u64 = 763;

struct Network {
    cycles: SnapshotCycles,
    height: Height,
    body: BlockBody,
    summaries: Vec<ShardSummary>,
    /// The number of extensions that the holders of a slice need.
    extension_count: u64,
}

impl Network {
    /// Each shard has `transfer_count` transactions and as many credits in each block.
    fn new(transfer_count: u16) -> Self {
        let mut header = TestLedger::default().build_all_chunks(&[]).remove(0).chunk.header;
        header.transaction_count = transfer_count.into();
        let summary = ShardSummary { account_count: ACCOUNT_COUNT, ..header.compute_summary() };
        let include_chunk = |index| {
            let mut header = header.clone();
            header.shard = ShardId(index);
            header.credit_counts = vec![0; SHARD_COUNT.into()];
            header.credit_counts[usize::from(index ^ 1)] = transfer_count;
            IncludedChunk {
                header,
                committee: CommitteeId::new(0, None).unwrap(),
                endorsements: build_signature(),
                witness_bytes: 0,
                certified_after_ms: 0,
                dropped_credits: None,
                inbox: None,
            }
        };
        Self {
            cycles: SnapshotCycles::default(),
            height: Height(0),
            body: BlockBody {
                chunks: (0..SHARD_COUNT).map(include_chunk).collect(),
                ..BlockBody::default()
            },
            summaries: vec![summary; SHARD_COUNT.into()],
            extension_count: 0,
        }
    }

    fn append_block(&mut self) {
        let tick_count = self.cycles.count_ticks(SHARD, self.height) + CERTIFICATION_TICKS;
        let stored = self.cycles.iter_uncertified_slices().find(|(slice, cycle)| {
            slice.shard == SHARD
                && cycle.count_extensions(slice.index, tick_count) > Some(self.extension_count)
        });
        let certify = |(slice, _)| SliceCertificate { slice, holders: build_signature() };
        self.body.slice_certificates = Vec::from_iter(stored.map(certify));
        self.height = self.height.next();
        let seed = Seed { hash: Hash::default(), bias_level: 0 };
        let result = self.cycles.apply_body(
            &Parameters::default(),
            &self.body,
            seed,
            self.height,
            &self.summaries,
            Height(1),
        );
        self.cycles = result.unwrap();
    }

    /// Runs until the next certified snapshot, and returns the height at which its cycle started.
    fn certify_snapshot(&mut self) -> u64 {
        let previous = self.cycles.find_certified(SHARD).cloned();
        while self.cycles.find_certified(SHARD) == previous.as_ref() {
            self.append_block();
        }
        self.cycles.find_certified(SHARD).unwrap().start_height.0
    }

    fn count_first_cycle_blocks(mut self) -> u64 {
        assert_eq!(self.certify_snapshot(), FIRST_START_HEIGHT);
        self.height.0 - FIRST_START_HEIGHT
    }
}

fn build_signature() -> AggregateSignature {
    AggregateSignature { signers: Bitmap::from_indexes(1, []), signature: BlsSignature([0; 48]) }
}

#[test]
fn quiet_network_certifies_every_shard_within_15_minutes() {
    for extension_count in [0, 1] {
        let mut network = Network { extension_count, ..Network::new(512) };
        network.certify_snapshot();
        assert!((FIRST_START_HEIGHT + 576..900).contains(&network.height.0), "{}", network.height);
    }
}

#[test]
fn busy_network_and_version_4_keep_one_tick_a_block() {
    let delay_chunks = |late_count: usize| {
        let mut network = Network::new(0);
        network.body.chunks[..late_count].iter_mut().for_each(|one| one.header.delay_blocks = 1);
        network
    };
    let mut previous_version = Network::new(0);
    previous_version.body.version = ProtocolVersion::V4;
    for network in [Network::new(513), delay_chunks(4), previous_version] {
        assert_eq!(network.count_first_cycle_blocks(), 4 * PART_COUNT + 3);
    }
    assert!(delay_chunks(3).count_first_cycle_blocks() < 600);
}

#[test]
fn late_holders_slow_the_clock_and_finish_before_the_timeout() {
    let block_count = Network { extension_count: 7, ..Network::new(0) }.count_first_cycle_blocks();
    assert!(block_count > 4 * PART_COUNT, "{block_count}");
}

#[test]
fn endorsers_keep_at_most_576_blocks_and_seven_transfers_for_two_records() {
    for transfer_count in [300, 1560, 5000, 8000] {
        let mut network = Network::new(transfer_count);
        let mut start_height = network.certify_snapshot();
        for _ in 0..2 {
            let next_start_height = network.certify_snapshot();
            // The highest pace limits the pause between two cycles.
            let kept_count = (network.height.0 - start_height - 576) * u64::from(transfer_count);
            assert!(2 * kept_count <= 7 * 4096 * PART_COUNT, "{transfer_count}: {kept_count}");
            let is_early = next_start_height - start_height < 8 * PART_COUNT;
            assert!(!is_early || next_start_height % 16 == 15, "{next_start_height}");
            start_height = next_start_height;
        }
    }
}

/// Returns the start heights of the second cycle that replicas can select with the first cycle's last
/// certificate, less than 16 blocks ahead. Also returns the first cycle's timeout.
fn list_selectable_starts(part_count: u32, version: ProtocolVersion) -> (BTreeSet<u64>, u64) {
    let (shard, seed) = (ShardId(0), Seed { hash: Hash::default(), bias_level: 0 });
    let Network { mut body, summaries, .. } = Network::new(0);
    let summaries = [ShardSummary { account_count: part_count * 4096, ..summaries[0] }];
    body.chunks.truncate(1);
    body.version = version;
    let parameters = Parameters::default();
    let mut append_block = |cycles: &SnapshotCycles, height, slice: Option<SliceId>| {
        let certify = |slice| SliceCertificate { slice, holders: build_signature() };
        body.slice_certificates = Vec::from_iter(slice.map(certify));
        cycles.apply_body(&parameters, &body, seed, Height(height), &summaries, Height(1)).unwrap()
    };
    let mut cycles = append_block(&SnapshotCycles::default(), 1, None);
    let first = cycles.find_running(shard).unwrap().clone();
    let (mut slices, mut start_heights) = (first.iter_slices().peekable(), BTreeSet::new());
    // A step below `EARLY_START_BLOCKS` reaches every early start.
    let step = u64::from(first.count_slices()).min(15);
    for height in 2..=first.get_timeout_blocks() {
        let slice = slices.next_if(|slice| slice.index + 1 < first.count_slices());
        if slice.is_none() && height.is_multiple_of(step) {
            let mut branch = append_block(&cycles, height, slices.peek().copied());
            for next_height in height + 1..height + EARLY_START_BLOCKS {
                branch = append_block(&branch, next_height, None);
            }
            start_heights.extend(branch.find_running(shard).map(|cycle| cycle.start_height.0));
        }
        cycles = append_block(&cycles, height, slice);
    }
    (start_heights, first.get_timeout_blocks())
}

#[test]
fn late_certificates_offer_at_most_one_draw_of_holders_in_20_blocks() {
    for (part_count, slice_count) in [(1, 1), (20, 1), (40, 2), (256, 16)] {
        let (start_heights, timeout_blocks) =
            list_selectable_starts(part_count, ProtocolVersion::V5);
        // The timeout offers one more start.
        let draw_count = slice_count * (start_heights.len() as u64 + 1);
        assert!(20 * draw_count <= timeout_blocks, "part_count={part_count}: {start_heights:?}");
    }
    let expected = (BTreeSet::from_iter(33..=112), 112);
    assert_eq!(list_selectable_starts(1, ProtocolVersion::V4), expected);
}
