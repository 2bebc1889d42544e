//! Times audit, export, verify and restore against mock nodes in the same process.
//!
//! `cargo bench -p basalt-audit -- --shards 64 --accounts 40000000 --blocks 800 --transfers 25000`

#[path = "../tests/audit/fixture/mod.rs"]
mod fixture;

use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use basalt_audit::{
    Backup, ExportOptions, Exporter, Result, audit_network, restore_backup, verify_backup,
};
use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{Account, ShardState};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{AccountId, Amount, CurrencyId, Hash, HashDomain, Height, ShardId};
use clap::Parser;
use fixture::chain::TestChain;
use fixture::server::{MockNode, start_nodes};
use rayon::prelude::*;

/// Accounts share this many keys, which shortens the setup. It is prime, so every shard has all.
const KEY_COUNT: u64 = 65_537;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4)]
    shards: u16,
    #[arg(long, default_value_t = 10_000)]
    accounts: u64,
    #[arg(long, default_value_t = 60)]
    blocks: u64,
    /// Transfers per block, between uniformly drawn accounts
    #[arg(long, default_value_t = 100)]
    transfers: u64,
    /// Delay of every response
    #[arg(long, default_value_t = 160)]
    delay_ms: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn build_chain(arguments: &Arguments) -> TestChain {
    let shard_count = arguments.shards;
    let keys: Vec<_> = (0..KEY_COUNT)
        .into_par_iter()
        .map(|number| derive_account_key(AccountId(number)))
        .collect();
    let get_key = |account_number: u64| &keys[(account_number % KEY_COUNT) as usize];
    let build_state = |shard: u16| {
        let numbers = (u64::from(shard)..arguments.accounts).step_by(shard_count.into());
        let balances = [(CurrencyId(0), Amount(1_000_000_000))];
        ShardState::from_accounts(
            ShardId(shard),
            numbers.map(|number| Account::new(get_key(number).get_public_key(), balances)),
        )
    };
    let states: Vec<_> = (0..shard_count).into_par_iter().map(build_state).collect();
    let config = TestConfig { shard_count, currency_count: 1, ..TestConfig::default() };
    let mut chain = TestChain::new(TestLedger::from_genesis(config.build_genesis(&states), states));
    for height in 0..arguments.blocks {
        let sign_transfer = |index: u64| {
            let random = Hash::from_value(HashDomain::Seed, &(height, index)).0;
            let [from, to] = [0, 1].map(|word| {
                AccountId(u64::from_le_bytes(random.as_chunks().0[word]) % arguments.accounts)
            });
            let nonce = height * arguments.transfers + index;
            let transaction = chain.ledger.build_transaction(from, nonce, build_transfer(to, 2500));
            chain.ledger.sign_with_key(transaction, get_key(from.0))
        };
        let transfers: Vec<_> =
            (0..arguments.transfers).into_par_iter().map(sign_transfer).collect();
        chain.advance(&[], &transfers);
    }
    chain
}

async fn measure_step<T>(name: &str, step: impl Future<Output = Result<T>>) -> T {
    let started_at = Instant::now();
    let output = step.await.unwrap();
    println!("{name:24} {:8.2} s", started_at.elapsed().as_secs_f64());
    output
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let chain = measure_step("setup", async { Ok(build_chain(&arguments)) }).await;
    let (spec, chain) = (chain.ledger.spec().clone(), Arc::new(RwLock::new(chain)));
    let node =
        MockNode { delay: Duration::from_millis(arguments.delay_ms), ..MockNode::new(&chain) };
    let pool = start_nodes(&vec![node; 16]).await;
    let report = measure_step("audit", audit_network(&pool, None, Default::default())).await;

    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("backup");
    let options = ExportOptions { base_interval_blocks: u64::MAX, ..ExportOptions::default() };
    measure_step(
        "export snapshots",
        Exporter::export(pool.clone(), &directory, &options, Some(Height(0))),
    )
    .await;
    measure_step("export history", Exporter::export(pool.clone(), &directory, &options, None))
        .await;
    let backup =
        measure_step("open backup", async { Backup::open(&directory, spec.clone()) }).await;
    measure_step("verify", verify_backup(backup.clone(), Default::default())).await;
    let files = Arc::new(DiskFileSystem::new(root.path().join("data")));
    let store =
        Store::open(files, spec.chain_id(), &[ShardId(0)], StoreOptions::default()).unwrap();
    measure_step(
        "restore one shard",
        restore_backup(&backup, &Arc::new(store), &Default::default()),
    )
    .await;
    let options = ExportOptions { base_interval_blocks: arguments.blocks, ..options };
    measure_step("replace snapshots", Exporter::export(pool, &directory, &options, None)).await;
    println!("{} transactions in {} chunks", report.transaction_count, report.chunk_count);
}
