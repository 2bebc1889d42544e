use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

#[test]
fn draws_seats_by_stake_from_non_replicas() {
    let (mut genesis, states) = build_genesis(16, 4);
    // Validator 1 holds a quarter of the stake outside shard 0.
    genesis.validators[1].stake = 1967;
    let mut chain = TestChain::new((genesis, states));
    let mut seat_count = 0;
    for _ in 0..500 {
        let committee = chain.head.duties().find_committee(ShardId(0), 12).unwrap();
        assert_eq!(committee.members.iter().map(|member| member.seat_count).sum::<u16>(), 12);
        assert!(committee.iter_validators().all(|id| id.0 % 16 != 0));
        seat_count += committee.count_seats(ValidatorId(1));
        chain.append_block(chain.head.duties().get_base_proposer(), BlockBody::default());
    }
    assert!((1350..1650).contains(&seat_count), "seat_count {seat_count} of 6000");
}

#[test]
fn spreads_producers_relays_and_collectors_evenly() {
    let mut chain = TestChain::new(build_genesis(16, 8));
    for _ in 0..8 {
        let (duties, topology) = (chain.head.duties(), chain.head.topology());
        let (mut producer_counts, mut relay_counts) = ([0; 4], [0; 128]);
        for shard in chain.head.spec().iter_shards() {
            let region_index = topology.get_region_index(duties.get_chunk_producer(shard));
            producer_counts[region_index] += 1;
            for (region_index, part_index) in (0..16).map(|index| (index / 4, index as u16 % 4)) {
                let relay = duties.get_relay(shard, region_index, part_index);
                assert_eq!(topology.get_region_index(relay), region_index);
                relay_counts[relay.as_index()] += 1;
            }
        }
        assert_eq!(producer_counts, [4; 4]);
        assert!(relay_counts.iter().all(|count| (1..=3).contains(count)), "{relay_counts:?}");
        let mut regions: Vec<_> = duties
            .get_collectors(Round(0))
            .iter()
            .map(|&id| topology.get_region_index(id))
            .collect();
        regions.sort();
        assert_eq!(regions, [0, 0, 1, 1, 2, 2, 3, 3]);
        chain.append_block(ValidatorId(0), BlockBody::default());
    }
}

#[test]
fn turns_within_a_region_alternate_between_low_and_high_ids() {
    for (replica_count, expected) in [(5, &[0, 3, 1, 4, 2][..]), (6, &[0, 3, 1, 4, 2, 5])] {
        let (mut genesis, states) = build_genesis(4, replica_count);
        genesis.validators.iter_mut().for_each(|validator| validator.region = "0".into());
        let duties = TestChain::new((genesis, states)).head.duties().clone();
        let producers = (0..replica_count.into())
            .map(|height| duties.predict_chunk_producer(ShardId(0), Height(height)));
        assert_eq!(Vec::from_iter(producers.map(|id| id.0 / 4)), expected);
    }
}
