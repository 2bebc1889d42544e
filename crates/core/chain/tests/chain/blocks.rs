use basalt_chain::{BlockError, ChainHead};
use basalt_types::{encoding::encode, *};

use crate::fixture::{COMMITTEE_SIZE, TestChain, build_genesis};

const SHARD: ShardId = ShardId(1);
const INVALID_SIGNATURE: Result<(), BlockError> =
    Err(BlockError::Certificate(CertificateError::InvalidSignature));

fn build_chain_and_block() -> (TestChain, Block) {
    let chain = TestChain::new(build_genesis(4, 4));
    let chunks =
        vec![chain.certify_chunk(ShardId(0), usize::MAX), chain.certify_chunk(SHARD, usize::MAX)];
    let body = BlockBody {
        chunks,
        acknowledgements: chain.acknowledge_without(&[ValidatorId(0)]),
        ..BlockBody::default()
    };
    let block = chain.propose_block(chain.head.duties().get_base_proposer(), body);
    assert_eq!(chain.head.verify_signatures(&block), Ok(()));
    (chain, block)
}

#[test]
fn requires_a_quorum_of_seats_rather_than_members() {
    let chain = TestChain::new(build_genesis(4, 4));
    let members = &chain.head.duties().find_committee(SHARD, 12).unwrap().members;
    assert!(members.len() < 12, "some member must hold several seats");
    for member_count in 1..=members.len() {
        let endorsed_seats = members[..member_count].iter().map(|member| member.seat_count).sum();
        let quorum = COMMITTEE_SIZE.quorum;
        let expected = (endorsed_seats < quorum).then_some(BlockError::InsufficientSeats {
            shard: SHARD,
            endorsed_seats,
            quorum,
        });
        assert_eq!(
            chain.head.validate_chunk(&chain.certify_chunk(SHARD, member_count)).err(),
            expected
        );
    }
}

#[test]
fn rejects_a_committee_size_outside_the_genesis() {
    let (chain, mut block) = build_chain_and_block();
    block.body.chunks[1].committee = 1.into();
    assert_eq!(
        chain.head.verify_signatures(&block),
        Err(BlockError::UnknownCommittee { shard: SHARD, id: 1.into() })
    );
}

#[test]
fn rejects_a_false_or_missing_seed() {
    let (chain, mut block) = build_chain_and_block();
    let seed = chain.head.duties().get_seed();
    for actual in
        [None, Some(Seed { bias_level: 1, ..seed }), Some(Seed { hash: Hash([7; 32]), ..seed })]
    {
        block.body.seed = actual;
        let expected = BlockError::Seed { actual, expected: Some(seed) };
        assert_eq!(chain.head.apply_block(&block).err(), Some(expected));
    }
}

#[test]
fn rejects_each_forged_signature() {
    let (chain, block) = build_chain_and_block();
    let mut forged = block.clone();
    forged.body.chunks[1].endorsements.signature =
        chain.certify_chunk(SHARD, 1).endorsements.signature;
    assert_eq!(chain.head.verify_signatures(&forged), INVALID_SIGNATURE);

    let mut forged = block.clone();
    forged.body.seed_reveal =
        Some(chain.sign_payload(
            SigningPayload::SeedReveal { height: Height(2) },
            &[block.header.proposer],
        ));
    assert_eq!(chain.head.verify_signatures(&forged), INVALID_SIGNATURE);

    let mut forged = block;
    forged.body.acknowledgements.as_mut().unwrap().aggregate.signers =
        Bitmap::from_indexes(16, 0..16);
    assert_eq!(chain.head.verify_signatures(&forged), INVALID_SIGNATURE);
}

#[test]
fn rejects_a_forged_reveal_whose_error_a_chunk_signature_cancels() {
    let (chain, mut block) = build_chain_and_block();
    let reveal = block.body.seed_reveal.as_mut().unwrap();
    std::mem::swap(reveal, &mut block.body.chunks[0].endorsements.signature);
    assert_eq!(chain.head.verify_signatures(&block), INVALID_SIGNATURE);
}

#[test]
fn links_each_block_to_its_skip_ancestor() {
    let mut chain = TestChain::new(build_genesis(4, 4));
    let mut hashes = vec![chain.head.hash()];
    for _ in 0..70 {
        let proposer = chain.head.duties().get_base_proposer();
        let header = chain.append_block(proposer, BlockBody::default()).header;
        let skip_height = BlockHeader::compute_skip_height(header.height);
        assert_eq!(header.skip_hash, hashes[skip_height.0 as usize], "height={}", header.height);
        hashes.push(header.compute_hash());
    }
}

#[test]
fn reaches_any_ancestor_in_logarithmically_many_links() {
    for first_height in [1 << 30, (1 << 30) - 2, 987_654_321] {
        for target in (1..first_height).step_by(999_983) {
            let (mut height, mut link_count) = (first_height, 0);
            while height > target {
                let Height(skip_height) = BlockHeader::compute_skip_height(Height(height));
                height = if skip_height >= target { skip_height } else { height - 1 };
                link_count += 1;
            }
            assert!(link_count <= 90, "{link_count} links from {first_height} to {target}");
        }
    }
}

#[test]
fn rejects_each_wrong_commitment() {
    let (chain, block) = build_chain_and_block();
    for field in ["parent_hash", "body_hash", "shards_root", "chain_state_hash", "skip_hash"] {
        let (mut altered, actual) = (block.clone(), Hash([7; 32]));
        let hash = match field {
            "parent_hash" => &mut altered.header.parent_hash,
            "body_hash" => &mut altered.header.body_hash,
            "shards_root" => &mut altered.header.shards_root,
            "skip_hash" => &mut altered.header.skip_hash,
            _ => &mut altered.header.chain_state_hash,
        };
        let expected = std::mem::replace(hash, actual);
        assert_eq!(
            chain.head.apply_block(&altered).err(),
            Some(BlockError::HashMismatch { field, actual, expected })
        );
    }
}

#[test]
fn rejects_an_early_timestamp_and_a_withheld_reveal() {
    let (chain, mut block) = build_chain_and_block();
    block.body.seed_reveal = None;
    let proposer = block.header.proposer;
    assert_eq!(
        chain.head.apply_block(&block).err(),
        Some(BlockError::SeedReveal { proposer, base_proposer: proposer })
    );
    block.header.timestamp_ms = 999;
    assert_eq!(
        chain.head.apply_block(&block).err(),
        Some(BlockError::Timestamp { timestamp_ms: 999, min_timestamp_ms: 1000 })
    );
}

#[test]
fn continues_from_a_checkpoint_only_with_its_own_header() {
    let mut chain = TestChain::new(build_genesis(4, 4));
    let first = chain.append_block(ValidatorId(0), BlockBody::default());
    let checkpoint = encode(chain.head.state());
    let second = chain.append_block(ValidatorId(1), BlockBody::default());
    let restore =
        |header| ChainHead::from_checkpoint(chain.head.spec().clone(), header, &checkpoint);
    assert_eq!(
        restore(&first.header).unwrap().apply_block(&second).unwrap().state(),
        chain.head.state()
    );
    assert!(matches!(
        restore(&second.header),
        Err(BlockError::HashMismatch { field: "chain_state_hash", .. })
    ));
}

#[test]
fn switches_to_version_2_once_and_only_in_a_block_without_chunks() {
    use ProtocolVersion::{V1, V2};
    let (mut genesis, states) = build_genesis(4, 4);
    genesis.version = V1;
    assert_eq!(genesis.validate(), Err(GenesisError::ParameterVersion { version: V1 }));
    genesis.parameters = genesis.parameters.convert_to_version(V1);
    let mut chain = TestChain::new((genesis, states));
    let build_body = |version| BlockBody { version, ..BlockBody::default() };
    let get_error = |head: &ChainHead, body| {
        let proposer = head.duties().get_proposer(Round(1));
        head.build_block(proposer, head.get_next_timestamp_ms(), body).unwrap_err()
    };
    chain.append_block(ValidatorId(0), build_body(V1));
    let body = BlockBody { chunks: build_chain_and_block().1.body.chunks, ..build_body(V2) };
    assert_eq!(
        get_error(&chain.head, body),
        BlockError::ChunksInSwitchBlock { version: V2, chunk_count: 2 }
    );

    chain.append_block(ValidatorId(0), build_body(V2));
    assert_eq!(
        [1, 2].map(|height| chain.head.get_protocol_rules(Height(height)).version),
        [V1, V2]
    );
    assert_eq!(chain.head.duties().rules().version, V2);
    assert_eq!(
        get_error(&chain.head, build_body(V1)),
        BlockError::Downgrade { version: V1, parent_version: V2 }
    );
}

#[test]
fn a_block_has_the_credited_form_of_a_chunk_exactly_if_it_has_its_source() {
    let ((genesis, states), version) = (build_genesis(4, 4), ProtocolVersion::V4);
    let genesis = Genesis { version, ..genesis };
    let chain = TestChain::new((genesis.clone(), states.clone()));
    let mut ledger = basalt_runtime::testing::TestLedger::from_genesis(genesis, states);
    ledger.has_same_block_credits = true;
    let built = ledger.build_all_chunks(&[ledger.sign_transfer(AccountId(1), AccountId(0), 5, 0)]);
    let [destination, source] =
        [0, 1].map(|index| chain.certify_header(built[index].chunk.header.clone(), usize::MAX));
    let [mut kept, mut dropped] = [vec![destination.clone(), source], vec![destination.clone()]]
        .map(|chunks| {
            let block = chain.propose_block(
                ValidatorId(0),
                BlockBody { version, chunks, ..BlockBody::default() },
            );
            assert_eq!(chain.head.verify_signatures(&block), Ok(()));
            assert_eq!(encoding::decode(&encode(&block)).as_ref(), Ok(&block));
            block
        });
    let compute_root = |block: &Block| {
        chain.head.apply_block(block).map(|head| head.ledger().shards()[0].state_root)
    };
    assert_eq!(compute_root(&kept), Ok(destination.header.state_root));
    assert_eq!(compute_root(&dropped), Ok(ledger.states[0].summary().state_root));

    let expected = BlockError::ChunkForm { shard: ShardId(0) };
    assert_eq!(chain.head.validate_chunk(&dropped.body.chunks[0]).err(), Some(expected.clone()));
    let mut both = kept.clone();
    both.body.chunks[0].dropped_credits.clone_from(&dropped.body.chunks[0].dropped_credits);
    std::mem::swap(&mut kept.body.chunks[0], &mut dropped.body.chunks[0]);
    for block in [kept, dropped, both] {
        assert_eq!(compute_root(&block), Err(expected.clone()));
    }
}
