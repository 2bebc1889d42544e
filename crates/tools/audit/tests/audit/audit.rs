//! The audit accepts a valid chain from any nodes, and names each violation and gap.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use basalt_api::{ErrorCode, StoredHistory};
use basalt_audit::{AuditError, AuditReport, CreditTotals, MemoryBudget, Record, Result};
use basalt_runtime::ExecutionError;
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{AccountId, Amount, BatchId, Height, ShardId, encoding::encode};

use crate::support::*;

async fn audit_chain(chain: TestChain) -> Result<AuditReport> {
    audit_network(&start_nodes(&[MockNode::new(&chain.into_shared())]).await, None).await
}

#[tokio::test]
async fn reports_the_range_credits_and_supply_of_a_valid_chain() {
    let chain = TestChain::with_blocks(70);
    let expected = format!(
        "chain id      {}\n\
         last block    {}\n\
         shards        4\n\
         chunks        280\n\
         transactions  280\n\
         credits       276 applied once, max delay 1 blocks, 0 beyond 10 because of a stalled shard\n\
         supply        USD 64000000 in balances + 0 in flight (minor units)\n\
         supply        EUR 64000000 in balances + 0 in flight (minor units)\n\
         verified heights 0 to 70",
        chain.ledger.spec().chain_id(),
        chain.get_head().hash()
    );
    assert_eq!(audit_chain(chain).await.unwrap().to_string(), expected);
}

#[tokio::test]
async fn counts_only_the_credits_that_a_block_did_not_keep_as_in_flight() {
    let mut chain = TestChain::with_same_block_credits();
    // Shard 2 is offered batches of shards 1 and 3, so it falls back if shard 1 is omitted.
    for (nonce, (omitted, expected)) in
        (0..).zip([(None, (0, 0)), (Some(ShardId(1)), (12, 0)), (None, (0, 1))])
    {
        let mut transfers = chain.sign_transfers();
        transfers.push(chain.ledger.sign_transfer(AccountId(11), AccountId(6), 7, nonce));
        chain.advance(omitted.as_slice(), &transfers);
        let report = audit_chain(chain.clone()).await.unwrap();
        assert_eq!((report.supply[0].in_flight.0, report.credits.max_delay_blocks), expected);
    }
}

#[tokio::test]
async fn follows_same_block_credits_through_a_stall_of_four_blocks() {
    let (mut chain, stalled) = (TestChain::with_same_block_credits(), ShardId(1));
    chain.add_blocks(1, &[]);
    chain.add_blocks(4, &[stalled]);
    assert!(chain.ledger.ledger().is_stalled(stalled));
    let summarize_audit = async |chain: &TestChain| {
        let AuditReport { supply, credits, .. } = audit_chain(chain.clone()).await.unwrap();
        (supply[0].in_flight.0, credits.applied_count, credits.max_delay_blocks)
    };
    // The two transfers between running shards stay in their blocks, and four wait in the inbox.
    assert_eq!(summarize_audit(&chain).await, (20, 4 + 4 * 2, 0));
    // The first chunk after the stall empties the inbox, and cannot receive a new transfer yet.
    chain.add_blocks(1, &[]);
    assert_eq!(summarize_audit(&chain).await, (0, 12 + 4 + 3, 4));
    chain.add_blocks(1, &[]);
    assert_eq!(summarize_audit(&chain).await, (0, 19 + 4, 4));
}

#[tokio::test]
async fn detects_a_certified_same_block_credit_that_exceeds_its_debit() {
    let mut chain = TestChain::with_same_block_credits();
    let [mut chunks, mut inflated] = [5, 6].map(|amount| {
        chain
            .build_chunks(&[], &[chain.ledger.sign_transfer(AccountId(4), AccountId(5), amount, 0)])
    });
    let honest = std::mem::replace(&mut chunks[1], inflated.remove(1)).chunk.header;
    chunks[1].chunk.header.same_block_credits.as_mut().unwrap().sources =
        honest.same_block_credits.unwrap().sources;
    chain.finalize_block(&chunks, |_| {});
    let error = audit_chain(chain).await.unwrap_err();
    assert!(matches!(error, AuditError::AlteredBatch { height: Height(1), .. }), "{error}");
}

#[tokio::test]
async fn exempts_credits_to_a_stalled_shard_from_the_delay_bound() {
    let mut chain = TestChain::with_blocks(2);
    chain.add_blocks(11, &[ShardId(1)]);
    chain.add_blocks(1, &[]);
    let CreditTotals { stalled_count, max_delay_blocks, .. } =
        audit_chain(chain).await.unwrap().credits;
    assert_eq!((stalled_count, max_delay_blocks), (2, 12));
}

#[tokio::test]
async fn gives_the_same_report_with_one_honest_node_among_faulty_ones() {
    let chain = TestChain::with_blocks(6);
    let expected = audit_chain(chain.clone()).await.unwrap();
    let pool = start_faulty_nodes(&chain.into_shared()).await;
    assert_eq!(audit_network(&pool, None).await.unwrap(), expected);
}

#[tokio::test]
async fn combines_partial_histories_and_retries_an_overloaded_node() {
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut pruned = TestChain::with_blocks(6);
    pruned.prune_history(Height(4));
    let edit_response = |path: &str, body| {
        let is_refused =
            path == "/v1/blocks/2" && REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) < 2;
        if is_refused { Err(ErrorCode::Overloaded) } else { Ok(body) }
    };
    let lagging =
        MockNode { edit_response, ..MockNode::new(&TestChain::with_blocks(3).into_shared()) };
    let pool = start_nodes(&[lagging, MockNode::new(&pruned.into_shared())]).await;
    assert_eq!(audit_network(&pool, None).await.unwrap().to_height, Height(6));
}

#[tokio::test]
async fn names_the_record_that_no_node_has() {
    let shard = ShardId(2);
    for expected in [
        Record::Block(Height(2)),
        Record::Chunk(shard, Height(3)),
        Record::Snapshot(shard, Height(0)),
    ] {
        let mut chain = TestChain::with_blocks(3);
        chain.blocks.retain(|&height, _| Record::Block(height) != expected);
        chain.encoded_chunks.retain(|key, _| Record::Chunk(key.0, key.1) != expected);
        chain.snapshots.retain(|key, _| Record::Snapshot(key.0, key.1) != expected);
        let error = audit_chain(chain).await.unwrap_err();
        assert!(
            matches!(error, AuditError::Unavailable { record, .. } if record == expected),
            "{error}"
        );
    }
}

#[tokio::test]
async fn detects_a_finalized_block_with_a_forged_chunk_certificate() {
    let mut chain = TestChain::with_blocks(2);
    chain.finalize_block(&chain.build_chunks(&[], &[]), |body| {
        body.chunks[0].endorsements.signature = body.chunks[1].endorsements.signature;
    });
    let error = audit_chain(chain).await.unwrap_err();
    assert!(matches!(error, AuditError::InvalidBlock { height: Height(3), .. }), "{error}");
}

#[tokio::test]
async fn detects_a_certified_transfer_with_a_forged_signature() {
    let mut chain = TestChain::with_blocks(2);
    let mut transfers = chain.sign_transfers();
    Arc::make_mut(&mut transfers[1]).signed.signatures = transfers[0].signed.signatures.clone();
    chain.advance(&[], &transfers);
    let expected =
        "finalized chunk 3 of shard 1 is invalid: a transaction has an invalid signature";
    assert_eq!(audit_chain(chain).await.unwrap_err().to_string(), expected);
}

#[tokio::test]
async fn detects_a_certified_empty_chunk_that_changes_the_state_root() {
    let mut chain = TestChain::with_blocks(0);
    let mut chunks = chain.build_chunks(&[], &[]);
    chunks[2].chunk.header.state_root.0[0] ^= 1;
    chain.finalize_block(&chunks, |_| {});
    let Err(AuditError::InvalidChunk { shard: ShardId(2), height: Height(1), error }) =
        audit_chain(chain).await
    else {
        panic!("expected chunk 1 of shard 2 to be invalid");
    };
    assert!(matches!(*error, ExecutionError::StateRoot { .. }), "{error}");
}

#[tokio::test]
async fn detects_a_certified_credit_that_exceeds_its_debit() {
    let mut chain = TestChain::with_blocks(0);
    let inflated = chain.ledger.sign_transfer(AccountId(4), AccountId(5), 6, 0);
    let mut conflicting = chain.clone();
    conflicting.advance(&[], &[inflated]);
    chain.advance(&[], &chain.sign_transfers()[..1]);
    conflicting.ledger.context.parent_hash = chain.get_head().hash();
    chain.finalize_block(&conflicting.build_chunks(&[ShardId(0)], &[]), |_| {});

    let expected = BatchId { height: Height(1), source: ShardId(0), destination: ShardId(1) };
    let error = audit_chain(chain).await.unwrap_err();
    assert!(
        matches!(error, AuditError::AlteredBatch { height: Height(2), id } if id == expected),
        "{error}"
    );
}

#[tokio::test]
async fn detects_opening_balances_that_differ_from_the_supply() {
    let states = TestLedger::default().states;
    let mut genesis = TestConfig::default().build_genesis(&states);
    genesis.currencies[1].supply = Amount(63_999_999);
    let mut chain = TestChain::new(TestLedger::from_genesis(genesis, states));
    chain.add_blocks(1, &[]);
    let expected = "EUR sums to 64000000 at height 0, expected the supply 63999999";
    assert_eq!(audit_chain(chain).await.unwrap_err().to_string(), expected);
}

#[tokio::test]
async fn audits_a_node_whose_retention_window_has_no_checkpoint() {
    let mut chain = TestChain::with_blocks(6);
    chain.take_snapshots();
    chain.add_blocks(6, &[]);
    chain.checkpoint_heights.clear();
    chain.snapshots.retain(|key, _| key.1 > Height(0));
    chain.history = vec![StoredHistory::new("blocks", None, Height(8)..=Height(12), Vec::new())];
    let pool = start_nodes(&[MockNode::new(&chain.into_shared())]).await;
    let report = audit_node(&pool).await.unwrap();
    assert_eq!((report.from_height, report.to_height), (Height(8), Height(12)));
}

#[tokio::test]
async fn executes_a_shard_in_a_later_pass_once_the_states_outgrow_the_budget() {
    static DOWNLOAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let edit_response = |path: &str, body| {
        let is_counted = path == "/v1/shards/3/snapshots/0/parts/0";
        DOWNLOAD_COUNT.fetch_add(is_counted.into(), Ordering::Relaxed);
        Ok(body)
    };
    let audit_within_budget = async |chain: &TestChain| {
        let node = MockNode { edit_response, ..MockNode::new(&chain.clone().into_shared()) };
        let (pool, budget) = (start_nodes(&[node]).await, MemoryBudget { state_memory_mib: 1 });
        let result = basalt_audit::audit_network(&pool, None, budget).await;
        (result, DOWNLOAD_COUNT.swap(0, Ordering::Relaxed))
    };
    // The accounts leave room for 131 payment ids.
    let config = TestConfig { accounts_per_shard: 1250, ..TestConfig::default() };
    let mut chain = TestChain::new(TestLedger::new(&config));
    chain.add_blocks(2, &[]);
    assert!(matches!(audit_within_budget(&chain).await, (Ok(_), 1)));

    chain.add_payments(200);
    chain.add_blocks(2, &[]);
    let (result, download_count) = audit_within_budget(&chain).await;
    assert_eq!((result.unwrap(), download_count), (audit_chain(chain.clone()).await.unwrap(), 2));

    let mut transfers = chain.sign_transfers();
    Arc::make_mut(&mut transfers[3]).signed.signatures = transfers[0].signed.signatures.clone();
    chain.advance(&[], &transfers);
    let expected =
        "finalized chunk 6 of shard 3 is invalid: a transaction has an invalid signature";
    assert_eq!(audit_within_budget(&chain).await.0.unwrap_err().to_string(), expected);
}

#[tokio::test]
async fn detects_another_branch_in_a_later_pass() {
    static OTHER_BLOCK: OnceLock<Vec<u8>> = OnceLock::new();
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut chain = TestChain::with_blocks(1);
    let mut other = chain.clone();
    chain.add_blocks(1, &[]);
    other.add_blocks(1, &[ShardId(1)]);
    OTHER_BLOCK.set(encode(&other.blocks[&Height(2)])).unwrap();
    // The second pass executes shard 1, whose chunk the other block omits.
    let edit_response = |path: &str, body| {
        let is_replaced =
            path == "/v1/blocks/2" && REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) == 1;
        Ok(if is_replaced { OTHER_BLOCK.get().unwrap().clone() } else { body })
    };
    let node = MockNode { edit_response, ..MockNode::new(&chain.into_shared()) };
    let (pool, budget) = (start_nodes(&[node]).await, MemoryBudget { state_memory_mib: 0 });
    let error = basalt_audit::audit_network(&pool, None, budget).await.unwrap_err();
    assert!(matches!(error, AuditError::Fork { height: Height(2), .. }), "{error}");
}
