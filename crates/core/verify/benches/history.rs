//! The time to decode and verify a statement page of 1,000 entries, and a shard's events.
//!
//! Run it with `cargo bench -p basalt-verify`. The target for the page is 100 ms.

use std::{hint::black_box, time::Instant};

use basalt_api::{AccountHistoryQuery, ShardHistoryQuery};
use basalt_runtime::testing::TestConfig;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId};
use basalt_verify::{ProofVerifier, testing::TestChain};

const ENTRY_COUNT: u64 = 1000;
const ACCOUNT: AccountId = AccountId(0);
/// Each height has this many transfers to the shard of `ACCOUNT`, as at 25,000 a second on 64 shards.
const TRANSFERS_PER_HEIGHT: u64 = 390;
/// The transfers of a batch, at that rate.
const TRANSFERS_PER_BATCH: u64 = 6;
const RUN_COUNT: usize = 9;

/// Builds the worst case of a page: each entry is a credit from another shard, at its own height.
fn build_chain() -> TestChain {
    let config = TestConfig { shard_count: 2, accounts_per_shard: 512, ..TestConfig::default() };
    let mut chain = TestChain::new(&config, ProtocolVersion::V5);
    for height in 0..=ENTRY_COUNT {
        let transfers = Vec::from_iter((0..TRANSFERS_PER_HEIGHT).map(|index| {
            let from = AccountId(2 * (index + 1) + u64::from(index < TRANSFERS_PER_BATCH));
            chain.ledger.sign_transfer(from, AccountId(2 * index), 1, height)
        }));
        chain.include_chunks(&chain.ledger.build_all_chunks(&transfers));
    }
    chain
}

/// Prints the median and the worst time of `verify`, which returns its number of items.
fn measure(name: &str, chain: &TestChain, bytes: &[u8], verify: impl Fn(&ProofVerifier) -> usize) {
    let mut runs = Vec::from_iter((0..RUN_COUNT).map(|_| {
        // A new verifier has not cached the anchor's commit.
        let (verifier, started_at) = (ProofVerifier::new(chain.spec().clone()), Instant::now());
        let item_count = black_box(verify(&verifier));
        (started_at.elapsed(), item_count)
    }));
    runs.sort();
    let ((median, item_count), (worst, _)) = (runs[RUN_COUNT / 2], runs[RUN_COUNT - 1]);
    let (rate, item_bytes) = (item_count as f64 / median.as_secs_f64(), bytes.len() / item_count);
    println!(
        "{name}: {item_count} in {median:.1?} (worst {worst:.1?}), {rate:.0}/s, {item_bytes} bytes each"
    );
}

fn main() {
    let chain = build_chain();
    let (spec, to_height) = (chain.spec(), Some(Height(ENTRY_COUNT)));
    let query = AccountHistoryQuery { to_height, limit: Some(1000), ..Default::default() };
    let bytes = encode(&chain.prove_account_history(ACCOUNT, &query));
    measure("statement entries", &chain, &bytes, |verifier| {
        let page =
            verifier.verify_account_history(ACCOUNT, &query, &decode(&bytes).unwrap()).unwrap();
        Vec::from_iter(page.events.iter().filter_map(|event| event.to_statement_entry(spec))).len()
    });
    let (shard, from_height, to_height) = (ShardId(0), Height(1), Some(Height(64)));
    let query = ShardHistoryQuery { from_height, to_height, ..Default::default() };
    let bytes = encode(&chain.prove_shard_history(shard, &query));
    measure("shard events", &chain, &bytes, |verifier| {
        let page = verifier.verify_shard_history(shard, &query, &decode(&bytes).unwrap()).unwrap();
        Vec::from_iter(page.events.iter().map(|event| event.to_ledger_event(spec))).len()
    });
}
