//! What a version-5 block commits to: the counted batches of each shard, and the history.

use basalt_chain::{BlockError, ChainHead};
use basalt_runtime::testing::TestLedger;
use basalt_runtime::{HistoryFrontier, build_block_history};
use basalt_types::encoding::{decode, encode};
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

const DESTINATION: ShardId = ShardId(0);
const VERSION: ProtocolVersion = ProtocolVersion::V5;

fn build_body(chunks: Vec<IncludedChunk>) -> BlockBody {
    BlockBody { version: VERSION, chunks, ..BlockBody::default() }
}

/// Returns a chain at height 0, an empty chunk of [`DESTINATION`], and a chunk that pays it.
fn build_transfer_chunks() -> (TestChain, [IncludedChunk; 2]) {
    let (genesis, states) = build_genesis(4, 4);
    let genesis = Genesis { version: VERSION, ..genesis };
    let chain = TestChain::new((genesis.clone(), states.clone()));
    let ledger = TestLedger::from_genesis(genesis, states);
    let built = ledger.build_all_chunks(&[ledger.sign_transfer(AccountId(1), AccountId(0), 5, 0)]);
    let chunks = [0, 1].map(|index| chain.certify_header(built[index].chunk.header.clone(), 99));
    (chain, chunks)
}

#[test]
fn a_batch_counts_from_the_first_block_that_has_its_debit_and_then_a_chunk_of_its_destination() {
    for heights @ [destination_height, source_height] in [[1, 1], [2, 1], [3, 1], [2, 2], [1, 2]] {
        let (mut chain, chunks) = build_transfer_chunks();
        for height in 1..=3 {
            let included = chunks.iter().zip(heights).filter(|&(_, own)| own == height);
            let body = build_body(included.map(|(chunk, _)| chunk.clone()).collect());
            let block = chain.propose_block(ValidatorId(0), body);
            chain.head = chain.head.apply_block(&block).unwrap();
            let (spec, checkpoint) = (chain.head.spec().clone(), encode(chain.head.state()));
            let head = ChainHead::from_checkpoint(spec, &block.header, &checkpoint).unwrap();

            let is_counted = (source_height..=height).contains(&destination_height);
            let expected = Vec::from_iter(is_counted.then(|| CountedBatch {
                id: chunks[1].header.get_batch_id(DESTINATION),
                credit_height: Height(destination_height),
                credit_count: 1,
                receipts_root: chunks[1].header.receipts_root,
            }));
            assert_eq!(head.ledger().list_counted_batches(DESTINATION), expected, "{heights:?}");
            if let Some(chunk) = block.body.find_chunk(DESTINATION) {
                let (root, watermark) =
                    (compute_inbox_root(&expected), Height(height + u64::from(!is_counted)));
                assert_eq!(chunk.inbox, Some(InboxSummary { root, watermark }), "{heights:?}");
                assert_eq!(
                    chunk.header.counts_batch(DESTINATION, Height(source_height)),
                    is_counted
                );
            }
        }
    }
}

#[test]
fn rejects_a_false_inbox_summary_and_a_false_history() {
    let (mut chain, chunks) = build_transfer_chunks();
    chain.append_block(ValidatorId(0), build_body(Vec::new()));
    let block = chain.propose_block(ValidatorId(0), build_body(chunks.into()));
    assert_eq!(decode(&encode(&block)).as_ref(), Ok(&block));
    let apply_edited = |edit: &dyn Fn(&mut Block)| {
        let mut edited = block.clone();
        edit(&mut edited);
        edited.header.body_hash = edited.body.compute_hash();
        chain.head.apply_block(&edited).err()
    };
    let valid = block.body.chunks[0].inbox.unwrap();
    for inbox in [
        None,
        Some(InboxSummary { root: compute_inbox_root(&[]), ..valid }),
        Some(InboxSummary { watermark: valid.watermark.next(), ..valid }),
    ] {
        let (actual, expected) = (inbox.map(Box::new), Some(Box::new(valid)));
        assert_eq!(
            apply_edited(&|block| block.body.chunks[0].inbox = inbox),
            Some(BlockError::InboxSummary { shard: DESTINATION, actual, expected })
        );
    }
    assert_eq!(
        apply_edited(&|block| block.body.history_peaks[0] = Hash([7; 32])),
        Some(BlockError::HistoryPeaks { height: Height(2) })
    );
    let (actual, expected) = (Hash([7; 32]), block.header.history_root);
    assert_eq!(
        apply_edited(&|block| block.header.history_root = actual),
        Some(BlockError::HashMismatch { field: "history_root", actual, expected })
    );
}

/// The endorsed hash of a version-5 header has no fallback root, so a proposer could choose any.
#[test]
fn rejects_a_fallback_form_with_the_endorsed_roots_as_its_dropped_credits() {
    let (chain, [mut chunk, _]) = build_transfer_chunks();
    chunk.dropped_credits = Some(DroppedCredits {
        sources: CreditedSources::new(4, [(ShardId(1), Hash([1; 32]))].into_iter()),
        credit_root: std::mem::replace(&mut chunk.header.state_root, Hash([7; 32])),
        credit_body_hash: chunk.header.body_hash,
    });
    let mut block = chain.propose_block(ValidatorId(0), build_body(Vec::new()));
    block.body.chunks.push(chunk);
    assert_eq!(
        chain.head.apply_block(&block).err(),
        Some(BlockError::ChunkForm { shard: DESTINATION })
    );
    let received: Block = decode(&encode(&block)).unwrap();
    assert_eq!(received.body.chunks[0].dropped_credits, None);
    for block in [block, received] {
        let expected = BlockError::Certificate(CertificateError::InvalidSignature);
        assert_eq!(chain.head.verify_signatures(&block), Err(expected));
    }
}

#[test]
fn the_history_starts_at_the_switch_block_and_follows_from_each_block_alone() {
    let (genesis, states) = build_genesis(4, 4);
    let mut chain = TestChain::new((Genesis { version: ProtocolVersion::V4, ..genesis }, states));
    let body = BlockBody { version: ProtocolVersion::V4, ..BlockBody::default() };
    assert_eq!(chain.append_block(ValidatorId(0), body).header.history_root, Hash::default());
    for height in 2..12 {
        let chunks = Vec::from_iter((height > 2).then(|| chain.certify_chunk(DESTINATION, 99)));
        let block = chain.append_block(ValidatorId(0), build_body(chunks));
        let peaks = block.body.history_peaks.clone();
        let mut history = HistoryFrontier::from_peaks(Height(2), Height(height), peaks).unwrap();
        history.push_leaf(build_block_history(4, &block).compute_hash());
        assert_eq!(history.compute_root(), block.header.history_root, "height {height}");
    }
}
