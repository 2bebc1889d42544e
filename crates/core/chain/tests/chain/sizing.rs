use basalt_chain::sizing::*;
use basalt_types::{CommitteeSize, SeatDraw};

use crate::fixture::build_genesis;

#[test]
fn matches_an_exact_binomial_tail() {
    // (220 * 8 + 66 * 4 + 12 * 2 + 1) / 3^12
    let expected = 2049.0 / 531_441.0;
    assert!((compute_binomial_tail(12, 9, 1.0 / 3.0) / expected - 1.0).abs() < 1e-12);
}

#[test]
fn derives_safe_sizes_and_rates_a_dozen_seats_as_unsafe() {
    let (mut genesis, _) = build_genesis(64, 2);
    assert_eq!(genesis.committee_sizes, [CommitteeSize { seat_count: 12, quorum: 9 }]);
    assert_eq!(compute_yearly_risk(&genesis, 1.0 / 3.0), 1.0);
    assert!((0.008..0.011).contains(&compute_tolerated_stake(&genesis)));

    genesis.committee_sizes = derive_committee_sizes(&genesis, 1.0 / 3.0).unwrap();
    assert_eq!(genesis.validate(), Ok(()));
    let largest =
        genesis.committee_sizes.iter().rfind(|size| size.get_draw() == SeatDraw::WithReplacement);
    assert!((144..=156).contains(&largest.unwrap().seat_count));
    assert!(compute_yearly_risk(&genesis, 1.0 / 3.0) <= MAX_YEARLY_RISK);
    assert_eq!(compute_tolerated_stake(&genesis), 1.0 / 3.0);
    assert_eq!(derive_committee_sizes(&genesis, 0.7), Err(SizingError { faulty_stake: 0.7 }));
}
