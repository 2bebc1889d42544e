//! Admission and shares of a replica whose peers report their backlogs.

use basalt_mempool::BacklogReport;

use super::*;

/// Returns a pool with reports of the largest possible backlog from `reporter_count` replicas.
fn build_owner(reporter_count: u16, byte_budget: usize) -> Producer {
    let mut owner = Producer::new(2048, 40, byte_budget);
    let report = BacklogReport {
        cumulative_bytes: [u32::MAX; _],
        transfer_counts: vec![u32::MAX; 1000],
        executed_permille: 0,
    };
    (0..reporter_count).for_each(|id| owner.pool.observe_report(ValidatorId(id), report.clone()));
    owner
}

/// Submits one transfer of each sender until the first refusal, and returns the accepted count.
fn fill_owner(owner: &mut Producer, get_recipient: impl Fn(u64) -> AccountId) -> usize {
    (1..2048)
        .take_while(|&sender| owner.submit_transfer(sender, get_recipient(sender), 0).is_ok())
        .count()
}

#[test]
fn largest_reports_leave_an_equal_share_of_admission_and_of_chunks() {
    let [alone, shared] = [0, 3].map(|reporter_count| {
        let mut owner = build_owner(reporter_count, 20_000);
        [fill_owner(&mut owner, |_| AccountId(1)), owner.pool.select_owned(100).len()]
    });
    assert_eq!(shared, alone.map(|count| count.div_ceil(4)));
}

#[test]
fn largest_reports_leave_an_equal_share_of_a_grant() {
    let [alone_count, shared_count] = [0, 3].map(|reporter_count| {
        fill_owner(&mut build_owner(reporter_count, usize::MAX), |index| get_account(1, index))
    });
    assert_eq!((alone_count, shared_count), (160, 40));
}

#[test]
fn owner_selects_no_forwarded_transaction() {
    let mut owner = build_owner(0, 20_000);
    for (nonce, origin) in (0..4).zip([FORWARDER, Origin::Client].into_iter().cycle()) {
        let transfer = owner.sign_transfer(1, AccountId(1), nonce);
        assert_eq!(owner.admit_transaction(transfer, origin), Ok(()));
    }
    let expected = [1, 3].map(|nonce| owner.sign_transfer(1, AccountId(1), nonce));
    assert_eq!(owner.pool.select_owned(100), expected);
}

#[test]
fn sender_is_scattered_only_with_many_nonce_gaps() {
    let mut owner = build_owner(0, usize::MAX);
    for index in 0..100 {
        for (sender, nonce) in [(1, index), (2, 2 * index)] {
            assert_eq!(owner.submit_transfer(sender, AccountId(1), nonce), Ok(()));
        }
    }
    let senders = [1, 2].map(|sender| get_account(0, sender));
    assert_eq!(senders.map(owner.pool.build_scatter_filter()), [false, true]);
}

#[test]
fn origins_of_one_height_alternate_in_a_chunk() {
    let mut producer = build_owner(0, 20_000);
    let transfers = [1, 2, 3, 4].map(|sender| producer.sign_transfer(sender, AccountId(1), 0));
    for (transfer, id) in transfers.iter().zip([1, 1, 2, 2]) {
        let origin = Origin::Replica(ValidatorId(id));
        assert_eq!(producer.admit_transaction(transfer.clone(), origin), Ok(()));
    }
    let expected = [0, 2, 1, 3].map(|index| transfers[index].clone());
    assert_eq!(producer.pool.select_candidates(20_000), expected);
}
