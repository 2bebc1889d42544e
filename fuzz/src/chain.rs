//! Blocks and checkpoints, against a chain with real certificates.

use std::sync::LazyLock;

use basalt_chain::{ChainHead, ChainState};
use basalt_types::encoding::encode;
use basalt_types::{Block, BlockBody, BlockHeader, Round, ShardId};

use crate::round_trip::decode_canonical;
use crate::target::Seeds;
use crate::test_chain::{TestChain, build_genesis};

/// A chain at height 1, and the header of that block.
static CHAIN: LazyLock<(TestChain, BlockHeader)> = LazyLock::new(|| {
    let mut chain = TestChain::new(build_genesis(2, 3));
    let block = chain.append_block(chain.head.duties().get_base_proposer(), build_body(&chain));
    (chain, block.header)
});

fn build_body(chain: &TestChain) -> BlockBody {
    let shards = chain.head.spec().iter_shards();
    BlockBody {
        chunks: shards.map(|shard| chain.certify_chunk(shard, usize::MAX)).collect(),
        acknowledgements: chain.acknowledge_without(&[]),
        ..BlockBody::default()
    }
}

/// Returns one alternative for the next block from each validator.
pub fn build_blocks() -> Vec<Block> {
    let (chain, _) = &*CHAIN;
    let proposers = chain.head.validators().iter_validators();
    proposers.map(|proposer| chain.propose_block(proposer, build_body(chain))).collect()
}

/// Checks that the duties after `head` are assigned to eligible validators.
pub fn check_duties(head: &ChainHead) {
    let (spec, duties, shard) = (head.spec(), head.duties(), ShardId(0));
    assert!(duties.get_proposer(Round(1)).as_index() < spec.genesis_validators().validator_count());
    assert!(
        spec.genesis_placement().get_replicas(shard).contains(&duties.get_chunk_producer(shard))
    );
    let committee = duties.draw_committee(shard, 0);
    let (members, seat_count) = (committee.members, committee.size.seat_count);
    assert_eq!(members.iter().map(|member| member.seat_count).sum::<u16>(), seat_count);
    assert_eq!(head.ledger().get_grants(spec, shard).len(), usize::from(spec.shard_count()));
}

pub fn build_block_seeds() -> Seeds {
    build_blocks().iter().map(encode).collect()
}

/// Checks that every valid body yields a usable head, which its checkpoint restores.
pub fn check_block(input: &[u8]) -> Option<()> {
    let (head, block) = (&CHAIN.0.head, decode_canonical::<Block>(input)?);
    for chunk in &block.body.chunks {
        if let Ok(claim) = head.validate_chunk(chunk) {
            assert!(!claim.signers.is_empty());
        }
    }
    let is_applied = head.apply_block(&block).is_ok();
    // A faulty proposer can recompute the hashes in the header.
    let BlockHeader { proposer, timestamp_ms, .. } = block.header;
    let rebuilt = head.build_block(proposer, timestamp_ms, block.body.clone()).ok();
    assert_eq!(is_applied, rebuilt.as_ref() == Some(&block));

    let rebuilt = rebuilt?;
    let next_head = head.apply_block(&rebuilt).unwrap();
    let checkpoint = encode(next_head.state());
    let restored =
        ChainHead::from_checkpoint(head.spec().clone(), &rebuilt.header, &checkpoint).unwrap();
    assert_eq!(restored.state(), next_head.state());
    check_duties(&restored);
    head.verify_signatures(&rebuilt).ok()
}

pub fn build_checkpoint_seeds() -> Seeds {
    vec![encode(CHAIN.0.head.state())]
}

/// Checks that only the original state matches the finalized header.
pub fn check_checkpoint(input: &[u8]) -> Option<()> {
    let (chain, header) = &*CHAIN;
    let is_original = decode_canonical::<ChainState>(input).as_ref() == Some(chain.head.state());
    let result = ChainHead::from_checkpoint(chain.head.spec().clone(), header, input);
    assert_eq!(result.is_ok(), is_original);
    is_original.then_some(())
}
