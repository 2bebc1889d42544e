//! The nonce set, compared with a model that remembers every use.

use std::collections::BTreeMap;

use basalt_runtime::{MAX_NONCE_RANGES, NonceError, NonceSet};
use basalt_types::encoding::{decode, encode};
use basalt_types::{Height, Nonce};
use proptest::{collection::vec, prelude::*};

const MAX_EXPIRY_BLOCKS: u32 = 10;

fn insert_nonce(nonces: &mut NonceSet, nonce: u64, height: u64) -> Result<(), NonceError> {
    nonces.insert(Nonce(nonce), Height(height), MAX_EXPIRY_BLOCKS)
}

#[test]
fn keeps_a_gap_open_through_the_longest_validity_window() {
    let mut nonces = NonceSet::default();
    assert_eq!(nonces.get_highest_used(), None);
    assert_eq!(insert_nonce(&mut nonces, 9, 5), Ok(()));
    assert_eq!(insert_nonce(&mut nonces, 3, 15), Ok(()));
    assert_eq!(insert_nonce(&mut nonces, 4, 16), Err(NonceError::Used { nonce: Nonce(4) }));
    assert_eq!(insert_nonce(&mut nonces, 10, 16), Ok(()));
    assert_eq!((nonces.floor(), nonces.range_count()), (Nonce(11), 0));
}

#[test]
fn refuses_a_new_range_only_while_the_list_is_full() {
    let mut nonces = NonceSet::default();
    for index in 1..=MAX_NONCE_RANGES as u64 {
        assert_eq!(insert_nonce(&mut nonces, 4 * index, 1), Ok(()));
    }
    for nonce in [6, 9000] {
        let expected = NonceError::TooManyGaps { nonce: Nonce(nonce) };
        assert_eq!(insert_nonce(&mut nonces, nonce, 11), Err(expected));
    }
    for adjacent_nonce in [0, 5, 7, 4097] {
        assert_eq!(insert_nonce(&mut nonces, adjacent_nonce, 11), Ok(()));
    }
    assert_eq!(insert_nonce(&mut nonces, 9000, 12), Ok(()));
    assert_eq!(nonces.range_count(), 1);
}

#[test]
fn one_high_nonce_cannot_exhaust_an_account() {
    let (mut nonces, limit) = (NonceSet::default(), Nonce(1 << 63));
    for nonce in [limit, Nonce(u64::MAX)] {
        assert_eq!(
            insert_nonce(&mut nonces, nonce.0, 1),
            Err(NonceError::TooHigh { nonce, limit })
        );
    }
    assert_eq!(insert_nonce(&mut nonces, limit.0 - 1, 1), Ok(()));
    assert_eq!(insert_nonce(&mut nonces, limit.0 + 1000, 99), Ok(()));
}

proptest! {
    #[test]
    fn matches_the_model(steps in vec((0..20_u64, 0..3_u64), 0..200)) {
        let (mut nonces, mut use_heights) = (NonceSet::default(), BTreeMap::new());
        let mut height = 1;
        for (step_index, (offset, block_count)) in (0..).zip(steps) {
            let nonce = step_index / 2 + offset;
            height += block_count;
            let is_closed = |(_, used_at): (_, &u64)| height > used_at + u64::from(MAX_EXPIRY_BLOCKS);
            let is_usable = !use_heights.contains_key(&nonce) && !use_heights.range(nonce..).any(is_closed);
            prop_assert_eq!(insert_nonce(&mut nonces, nonce, height).is_ok(), is_usable);
            use_heights.extend(is_usable.then_some((nonce, height)));
            prop_assert_eq!(nonces.get_highest_used(), use_heights.keys().max().copied().map(Nonce));
            prop_assert_eq!(decode(&encode(&nonces)), Ok(nonces.clone()));
        }
    }
}
