//! Snapshot cycles, their holders and their certificates.

use basalt_chain::{BlockError, CommitteeRules, FaultThreshold, MIN_CYCLE_BLOCKS, SnapshotCycle};
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

const SHARD: ShardId = ShardId(0);

/// Returns a chain at height 1 with default committees, whose first shard has `account_count`.
fn start_chain(shard_count: u16, replicas_per_shard: u16, account_count: u32) -> TestChain {
    let (mut genesis, states) = build_genesis(shard_count, replicas_per_shard);
    genesis.shards[0].account_count = account_count;
    genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
    let mut chain = TestChain::new((genesis, states));
    append_certificates(&mut chain, Vec::new());
    chain
}

fn append_certificates(chain: &mut TestChain, slice_certificates: Vec<SliceCertificate>) {
    let proposer = chain.head.duties().get_base_proposer();
    chain.append_block(proposer, BlockBody { slice_certificates, ..BlockBody::default() });
}

fn get_running(chain: &TestChain) -> SnapshotCycle {
    SnapshotCycle::clone(chain.head.state().snapshot_cycles().find_running(SHARD).unwrap())
}

fn sign_slice(chain: &TestChain, slice: SliceId, signers: &[ValidatorId]) -> SliceCertificate {
    let signature = chain.sign_payload(SigningPayload::Slice(slice), signers);
    let indexes = signers.iter().map(|id| id.as_index());
    let signers = Bitmap::from_indexes(chain.head.validators().validator_count(), indexes);
    SliceCertificate { slice, holders: AggregateSignature { signers, signature } }
}

fn certify_slice(chain: &TestChain, slice: SliceId) -> SliceCertificate {
    let holders = chain.head.draw_holders(&get_running(chain), slice.index);
    sign_slice(chain, slice, holders.initial_members())
}

#[test]
fn snapshot_is_certified_by_its_last_slice_and_survives_an_unfinished_cycle() {
    let mut chain = start_chain(2, 4, 33 * 4096);
    let cycle = get_running(&chain);
    assert_eq!([0, 1].map(|index| cycle.get_slice_parts(index)), [0..16, 16..33]);
    assert_eq!([65, 66].map(|tick_count| cycle.count_extensions(1, tick_count)), [None, Some(0)]);
    let find_certified = |chain: &TestChain| {
        chain.head.state().snapshot_cycles().find_certified(SHARD).map(|cycle| cycle.start_height)
    };
    for slice in cycle.iter_slices() {
        assert_eq!(find_certified(&chain), None);
        let certificate = certify_slice(&chain, slice);
        append_certificates(&mut chain, vec![certificate]);
    }
    let mut start_heights = Vec::new();
    while start_heights.len() < 2 {
        append_certificates(&mut chain, Vec::new());
        assert_eq!(find_certified(&chain), Some(Height(1)));
        let (cycles, height) = (chain.head.state().snapshot_cycles(), chain.head.height());
        assert_eq!(cycles.is_overdue(SHARD, height), height.0 > 2 * 264 + 8 * 74);
        let running = cycles.find_running(SHARD).filter(|cycle| cycle.start_height == height);
        start_heights.extend(running.map(|cycle| cycle.start_height.0));
    }
    assert_eq!(start_heights, [1 + 264, 1 + 2 * 264 + 8 * 74]);
}

#[test]
fn small_network_needs_signers_with_over_a_third_of_stake() {
    let chain = start_chain(3, 4, 2);
    let cycle = get_running(&chain);
    assert_eq!(cycle.get_interval_ticks(), MIN_CYCLE_BLOCKS);
    let (slice, holders) =
        (cycle.iter_slices().next().unwrap(), chain.head.draw_holders(&cycle, 0));
    assert_eq!((holders.initial_members().len(), holders.members().len()), (5, 9));
    let extensions = holders.members().iter().map(|&id| holders.find_first_extension(id).unwrap());
    assert_eq!(Vec::from_iter(extensions), [0, 0, 0, 0, 0, 1, 1, 1, 2]);
    let validate = |signers| {
        chain.head.validate_slice_certificate(&sign_slice(&chain, slice, signers)).map(drop)
    };
    assert_eq!(validate(&holders.members()[4..]), Ok(()));
    assert_eq!(validate(&holders.members()[..4]), Err(BlockError::InsufficientHolders { slice }));
}

#[test]
fn large_network_needs_a_quorum_of_seats_outside_the_shard() {
    let chain = start_chain(32, 12, 2);
    let (validators, holders) =
        (chain.head.validators(), chain.head.draw_holders(&get_running(&chain), 0));
    let initial = holders.initial_members();
    let rules = CommitteeRules::new(chain.head.spec(), validators.clone());
    let shortest = rules.get_quorum_table(ProtocolVersion::LATEST, 0).round_up_size(1);
    assert!((30..=usize::from(shortest.seat_count)).contains(&initial.len()), "{initial:?}");
    assert!(holders.has_quorum(validators, |id| initial.contains(&id)));
    assert!(!holders.has_quorum(validators, |id| initial[1..].contains(&id)));
    assert!(holders.has_quorum(validators, |id| holders.members()[1..80].contains(&id)));
    assert!(!holders.has_quorum(validators, |id| id.0 < 128), "a third of stake");
    let replicas = chain.head.placement().get_replicas(SHARD);
    assert!(!holders.members().iter().any(|id| replicas.contains(id)));
}

#[test]
fn rejects_unknown_repeated_and_forged_certificates() {
    let mut chain = start_chain(2, 4, 2);
    let slice = get_running(&chain).iter_slices().next().unwrap();
    let valid = certify_slice(&chain, slice);
    let build_block = |chain: &TestChain, slice_certificates| {
        let proposer = ValidatorId((chain.head.duties().get_base_proposer().0 + 1) % 8);
        let body = BlockBody { slice_certificates, ..BlockBody::default() };
        chain.head.build_block(proposer, chain.head.get_next_timestamp_ms(), body)
    };
    for slice in [
        SliceId { index: 1, ..slice },
        SliceId { index: u8::MAX, ..slice },
        SliceId { start_height: Height(2), ..slice },
        SliceId { shard: ShardId(2), ..slice },
    ] {
        let result = build_block(&chain, vec![SliceCertificate { slice, ..valid.clone() }]);
        assert_eq!(result, Err(BlockError::UnknownSlice { slice }));
    }
    let result = build_block(&chain, vec![valid.clone(); 2]);
    assert_eq!(result, Err(BlockError::SliceOrder { slice }));

    let mut forged = sign_slice(&chain, slice, &[ValidatorId(0)]);
    let verify =
        |certificate| chain.head.verify_signatures(&build_block(&chain, vec![certificate])?);
    assert_eq!(verify(forged.clone()), Err(BlockError::InsufficientHolders { slice }));
    forged.holders.signers = valid.holders.signers.clone();
    assert_eq!(verify(forged), Err(CertificateError::InvalidSignature.into()));

    append_certificates(&mut chain, vec![valid.clone()]);
    assert_eq!(build_block(&chain, vec![valid]), Err(BlockError::UnknownSlice { slice }));
}
