//! The heights whose chunks a block may include.

use basalt_chain::{BlockError, ChainHead};
use basalt_types::encoding::encode;
use basalt_types::{BlockBody, Height, IncludedChunk, ShardId, ValidatorId};

use crate::fixture::{TestChain, build_genesis};

const SHARD: ShardId = ShardId(0);
const PROPOSER: ValidatorId = ValidatorId(0);

fn build_chain_and_chunk() -> (TestChain, IncludedChunk) {
    let mut chain = TestChain::new(build_genesis(4, 8));
    chain.append_block(PROPOSER, BlockBody::default());
    let chunk = chain.certify_chunk(SHARD, usize::MAX);
    (chain, chunk)
}

fn build_closed_error() -> BlockError {
    BlockError::ClosedHeight { shard: SHARD, execution_height: Height(2) }
}

#[test]
fn includes_a_chunk_with_the_committee_of_its_own_height_in_the_next_two_blocks() {
    for delay_blocks in 0..=2 {
        let (mut chain, chunk) = build_chain_and_chunk();
        for _ in 0..delay_blocks {
            let header = chain.append_block(PROPOSER, BlockBody::default()).header;
            let (spec, checkpoint) = (chain.head.spec().clone(), encode(chain.head.state()));
            chain.head = ChainHead::from_checkpoint(spec, &header, &checkpoint).unwrap();
        }
        let claim = chain.head.validate_chunk(&chunk).unwrap();
        assert!(chain.head.validators().scheme().verify_claims(&[claim]));
        let body = BlockBody { chunks: vec![chunk.clone()], ..BlockBody::default() };
        let block = chain.append_block(PROPOSER, body);
        let included = &block.body.chunks[0];
        assert_eq!(
            (included.header.height, included.header.delay_blocks),
            (block.header.height, delay_blocks)
        );
        assert_eq!(included.to_endorsed_header(), chunk.header);
        assert!(chain.head.validate_chunk(&chunk).is_err(), "the chunk is includable twice");
    }
}

#[test]
fn rejects_a_block_that_is_dated_after_a_deadline_of_its_chunk() {
    let (chain, IncludedChunk { mut header, .. }) = build_chain_and_chunk();
    let deadline_ms = chain.head.get_next_timestamp_ms() + 7000;
    header.min_deadline_ms = Some(deadline_ms);
    let body = BlockBody {
        chunks: vec![chain.certify_header(header, usize::MAX)],
        ..BlockBody::default()
    };
    let mut block = chain.propose_block(PROPOSER, body);
    block = chain.head.build_block(PROPOSER, deadline_ms, block.body).unwrap();
    assert!(chain.head.apply_block(&block).is_ok());
    block.header.timestamp_ms += 1;
    let expected = BlockError::ChunkDeadline { shard: SHARD, timestamp_ms: deadline_ms + 1 };
    assert_eq!(chain.head.apply_block(&block).err(), Some(expected));
}

#[test]
fn rejects_a_chunk_after_three_blocks() {
    let (mut chain, chunk) = build_chain_and_chunk();
    (0..3).for_each(|_| drop(chain.append_block(PROPOSER, BlockBody::default())));
    assert!(!chain.head.is_includable_later(Height(2)));
    assert!(chain.head.validate_chunk(&chunk).is_err());
}

#[test]
fn rejects_a_chunk_once_the_time_of_the_chain_has_advanced_by_over_five_intervals() {
    for (delay_ms, expected) in [(4000, None), (4001, Some(build_closed_error()))] {
        let (mut chain, chunk) = build_chain_and_chunk();
        let body = chain.propose_block(PROPOSER, BlockBody::default()).body;
        let timestamp_ms = chain.head.get_next_timestamp_ms() + delay_ms;
        let block = chain.head.build_block(PROPOSER, timestamp_ms, body).unwrap();
        chain.head = chain.head.apply_block(&block).unwrap();
        assert_eq!(chain.head.validate_chunk(&chunk).err(), expected);
    }
}

#[test]
fn rejects_the_certificate_of_the_including_height_for_an_earlier_chunk() {
    let (mut chain, chunk) = build_chain_and_chunk();
    chain.append_block(PROPOSER, BlockBody::default());
    let forged = chain.certify_header(chunk.header, usize::MAX);
    let claim = chain.head.validate_chunk(&forged);
    assert!(!claim.is_ok_and(|claim| chain.head.validators().scheme().verify_claims(&[claim])));
}
