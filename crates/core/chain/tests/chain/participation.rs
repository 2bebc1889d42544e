use basalt_chain::{BlockError, MAX_UNREPLICATED_BLOCKS};
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

const SILENT: ValidatorId = ValidatorId(5);

fn append_without(chain: &mut TestChain, proposers: &[u16], silent: &[ValidatorId]) {
    for &proposer in proposers {
        let (version, acknowledgements) =
            (chain.head.rules().version, chain.acknowledge_without(silent));
        chain.append_block(
            ValidatorId(proposer),
            BlockBody { version, acknowledgements, ..BlockBody::default() },
        );
    }
}

#[test]
fn one_proposer_cannot_make_a_validator_absent() {
    let mut chain = TestChain::new(build_genesis(2, 4));
    for _ in 0..3 {
        append_without(&mut chain, &[0; 5], &[SILENT]);
        assert!(chain.head.duties().is_present(SILENT));
        append_without(&mut chain, &[1], &[]);
    }
}

#[test]
fn blocks_without_a_quorum_of_acknowledgements_count_no_miss() {
    let mut chain = TestChain::new(build_genesis(2, 4));
    append_without(&mut chain, &[0, 1, 2, 3], &[SILENT, ValidatorId(6), ValidatorId(7)]);
    assert!(chain.head.duties().is_present(SILENT));
}

#[test]
fn absences_of_two_proposers_change_no_proposer_and_only_add_collectors() {
    let [mut honest, mut falsified] = [(); 2].map(|()| TestChain::new(build_genesis(2, 4)));
    for _ in 0..8 {
        append_without(&mut honest, &[0, 1, 0], &[]);
        append_without(&mut falsified, &[0, 1, 0], &[SILENT]);
        let (expected, actual) = (honest.head.duties(), falsified.head.duties());
        assert!(!actual.is_present(SILENT));
        for round in (0..10).map(Round) {
            assert_eq!(actual.get_proposer(round), expected.get_proposer(round));
            let mut collectors = expected.get_collectors(round);
            // Validator 4 is the other one in the region.
            collectors.extend(collectors.contains(&SILENT).then_some(ValidatorId(4)));
            assert_eq!(actual.get_collectors(round), collectors);
        }
    }
}

#[test]
fn an_absent_validator_loses_chunk_duties_keeps_seats_and_returns() {
    let mut chain = TestChain::new(build_genesis(2, 4));
    let mut seat_count = 0;
    for _ in 0..8 {
        append_without(&mut chain, &[0, 1, 2], &[SILENT]);
        let (duties, shard) = (chain.head.duties(), ShardId(1));
        assert!(!duties.get_aggregators(shard).contains(&SILENT));
        let region_index = chain.head.topology().get_region_index(SILENT);
        assert!((0..64).all(|index| duties.get_relay(shard, region_index, index) != SILENT));
        seat_count += duties.draw_committee(shard, 12).count_seats(SILENT);
    }
    assert!(seat_count > 0);
    append_without(&mut chain, &[0, 1], &[]);
    assert!(chain.head.duties().is_present(SILENT));
}

#[test]
fn suspends_a_shard_with_one_copy_until_a_second_replica_confirms() {
    let (mut chain, shard) = (TestChain::new(build_genesis(4, 2)), ShardId(1));
    for _ in 0..MAX_UNREPLICATED_BLOCKS {
        let (chunks, acknowledgements) =
            (vec![chain.certify_chunk(shard, usize::MAX)], chain.acknowledge_without(&[SILENT]));
        chain.append_block(
            ValidatorId(0),
            BlockBody { chunks, acknowledgements, ..BlockBody::default() },
        );
    }
    let expected = BlockError::UnderReplicated { shard, durable_height: Height(0) };
    assert_eq!(
        chain.head.validate_chunk(&chain.certify_chunk(shard, usize::MAX)).err(),
        Some(expected)
    );
    append_without(&mut chain, &[0], &[]);
    assert!(chain.head.validate_chunk(&chain.certify_chunk(shard, usize::MAX)).is_ok());
}

/// Of 8 equal validators, 2 have stopped. Another one is late, which leaves 5 timely ones.
#[test]
fn stopped_validators_do_not_count_toward_the_timely_quorum_from_version_6() {
    let stopped = [ValidatorId(6), ValidatorId(7)];
    for (version, stopped_block_count, silent_count, late_ids, expected_presence) in [
        (ProtocolVersion::V6, 3, 2, &[5][..], false),
        (ProtocolVersion::V5, 3, 2, &[5], true),
        // Only the second of the two blocks finds the stopped ones absent.
        (ProtocolVersion::V6, 2, 2, &[5], true),
        // Exactly two-thirds of the running stake is timely.
        (ProtocolVersion::V6, 3, 2, &[4, 5], true),
        // The absent ones sign again, and are late.
        (ProtocolVersion::V6, 3, 0, &[5, 6, 7], true),
    ] {
        let (mut genesis, states) = build_genesis(2, 4);
        genesis.version = version;
        let mut chain = TestChain::new((genesis, states));
        append_without(&mut chain, &[0, 1, 2][..stopped_block_count], &stopped);
        for proposer in [3, 0] {
            let late = Bitmap::from_indexes(8, late_ids.iter().copied());
            let record = chain.acknowledge_without(&stopped[..silent_count]);
            let acknowledgements = record.map(|record| Acknowledgements { late, ..record });
            let body = BlockBody { version, acknowledgements, ..BlockBody::default() };
            chain.append_block(ValidatorId(proposer), body);
        }
        assert_eq!(
            chain.head.following_duties().is_present(SILENT),
            expected_presence,
            "{version:?}, stopped_block_count {stopped_block_count}, late_ids {late_ids:?}"
        );
    }
}
