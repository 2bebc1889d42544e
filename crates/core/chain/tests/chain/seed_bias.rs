//! The seeds that a third of stake can reach by withholding reveals and suppressing honest blocks.

use basalt_chain::*;
use basalt_types::{encoding::encode, *};

use crate::fixture::{TestChain, build_genesis};

const SHARD_COUNT: u16 = 2;
/// The loose risk setting: one captured committee in this many heights.
const HEIGHTS_PER_CAPTURE: u32 = 2;
const SEARCH_COUNT: u32 = 100;
const SEARCH_DEPTH: u32 = 18;

/// Holds for 10 of the 30 equal validators.
fn is_faulty(validator: ValidatorId) -> bool {
    validator.0.is_multiple_of(3)
}

fn build_genesis_head() -> ChainHead {
    let (mut genesis, states) = build_genesis(SHARD_COUNT, 15);
    genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
    TestChain::new((genesis, states)).head
}

/// Applies a block of the base proposer or of another validator. A hash of the signer and the
/// height stands in for the reveal, which is just as unique.
fn apply_next_block(head: &ChainHead, has_reveal: bool) -> ChainHead {
    let base_proposer = head.duties().get_base_proposer();
    let hash = Hash::from_value(HashDomain::DerivedKey, &(base_proposer, head.height()));
    let seed_reveal =
        has_reveal.then(|| BlsSignature(std::array::from_fn(|index| hash.0[index % 32])));
    let proposer = ValidatorId(base_proposer.0 ^ u16::from(!has_reveal));
    let body = BlockBody { seed_reveal, ..BlockBody::default() };
    head.apply_block(&head.build_block(proposer, head.get_next_timestamp_ms(), body).unwrap())
        .unwrap()
}

#[test]
fn level_rises_to_its_cap_without_reveals_falls_with_them_and_survives_a_checkpoint() {
    let (mut head, mut levels) = (build_genesis_head(), Vec::new());
    for block_index in 0..160 {
        head = apply_next_block(&head, block_index >= 60);
        levels.push(head.duties().get_seed().bias_level);
        assert_eq!(encoding::decode(&encode(head.state())).as_ref(), Ok(head.state()));
    }
    assert_eq!(levels[..3], [0, 5, 10]);
    assert_eq!(levels[53..63], [265, 268, 268, 268, 268, 268, 268, 268, 265, 262]);
    assert_eq!(levels[148..152], [4, 1, 0, 0]);
}

#[test]
fn seed_tree_weighs_less_than_assumed() {
    // Element `level` converges to the expected weight of the tree below a seed of that level.
    let mut weights = [0.0; MAX_SEED_BIAS_LEVEL as usize];
    for _ in 0..2000 {
        weights = std::array::from_fn(|level| {
            let without_reveal = weights.get(level + 5).unwrap_or(&0.0);
            0.8125_f64.powi(level as i32) + without_reveal + weights[level.saturating_sub(3)] / 3.0
        });
    }
    // The adversary may arrange to propose after each honest height, so in every second one.
    let weight_per_height = (1.0 + weights[5] + weights[0]) / 2.0;
    assert!(
        (9.0..f64::from(TIGHT_SEED_TREE_WEIGHT)).contains(&weight_per_height),
        "{weight_per_height}"
    );
}

struct SeedSearch {
    /// Indexed by bias level.
    loose_tables: Vec<QuorumTable>,
    seed_count: u32,
    /// With the table of each seed's level, and with that of level 0.
    capture_counts: [u32; 2],
}

impl SeedSearch {
    /// Visits every chain of `depth` further blocks in which no honest base proposer succeeds.
    fn visit_children(&mut self, head: &ChainHead, depth: u32) {
        // Both children of `head` draw the committees of their next height from the same seed.
        let child = apply_next_block(head, false);
        self.count_captures(child.duties());
        if depth > 0 {
            self.visit_children(&child, depth - 1);
            if is_faulty(head.duties().get_base_proposer()) {
                self.visit_children(&apply_next_block(head, true), depth - 1);
            }
        }
    }

    fn count_captures(&mut self, duties: &Duties) {
        self.seed_count += 1;
        let levels = [duties.get_seed().bias_level, 0];
        let tables = levels.map(|level| &self.loose_tables[usize::from(level)]);
        let seat_counts = tables.map(|table| table.round_up_size(u16::MAX).seat_count);
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let committee = duties.draw_committee(shard, seat_counts[0].max(seat_counts[1]));
            for (capture_count, table) in self.capture_counts.iter_mut().zip(tables) {
                let mut prefixes = committee.iter_table_prefixes(table, is_faulty);
                *capture_count += u32::from(prefixes.any(|prefix| prefix.has_quorum()));
            }
        }
    }
}

#[test]
fn seed_search_stays_within_the_bound_only_with_the_bias_level() {
    let model = RiskModel {
        faulty_seat_share: SHARE_DENOMINATOR / 3,
        draws_per_capture: (HEIGHTS_PER_CAPTURE * TIGHT_SEED_TREE_WEIGHT * u32::from(SHARD_COUNT))
            .into(),
    };
    let levels = 0..=5 * SEARCH_DEPTH as u16;
    let loose_tables = levels
        .map(|level| QuorumTable::from_risk_model(model, RiskSchedule::Declining, level))
        .collect();
    let mut search = SeedSearch { loose_tables, seed_count: 0, capture_counts: [0; 2] };
    let (mut head, mut search_count) = (build_genesis_head(), 0);
    while search_count < SEARCH_COUNT {
        let is_honest_reveal = !is_faulty(head.duties().get_base_proposer());
        head = apply_next_block(&head, true);
        // This is the adversary's best start: it proposes directly after the honest reveal.
        if is_honest_reveal && is_faulty(head.duties().get_base_proposer()) {
            search.visit_children(&head, SEARCH_DEPTH);
            search_count += 1;
        }
    }
    let SeedSearch { seed_count, capture_counts: [with_level, without_level], .. } = search;
    let bound = SEARCH_COUNT / HEIGHTS_PER_CAPTURE;
    println!(
        "{seed_count} seeds: {with_level} captures, {without_level} without the level, bound {bound}"
    );
    assert!((1..=bound).contains(&with_level) && without_level > 4 * bound);
}
