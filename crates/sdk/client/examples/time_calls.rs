//! Prints the median and maximum time of SDK calls. The argument is the `network.json` of a test network.

use std::time::{Duration, Instant};
use std::{env, error::Error, io, sync::Arc};

use basalt_client::{Attempt, BatchEntry, BatchJournal, Client, ClientError, Receipt, Sender};
use basalt_files::{NetworkFile, TestAccounts};
use basalt_runtime::testing::build_transfer;
use basalt_types::{AccountId, ChainSpec};

const CHAIN_PAYMENT_COUNT: u64 = 20;

struct DiscardingJournal;

impl BatchJournal for DiscardingJournal {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

/// Each sample follows a random delay of up to `max_delay_ms`. Without it, a call that waits for a
/// block would always start just after the previous one.
async fn measure_call<T>(
    name: &str,
    sample_count: usize,
    max_delay_ms: u32,
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<(), ClientError> {
    let mut durations = Vec::new();
    for _ in 0..sample_count {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..=max_delay_ms).into()))
            .await;
        let started_at = Instant::now();
        call().await?;
        durations.push(started_at.elapsed());
    }
    durations.sort();
    let [median_ms, max_ms] =
        [sample_count / 2, sample_count - 1].map(|index| durations[index].as_secs_f64() * 1000.0);
    println!("| Rust: {name} | {median_ms:.2} | {max_ms:.2} |");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let network = NetworkFile::read(env::args().nth(1).ok_or("expected a network file")?.as_ref())?;
    let keys = network.test_accounts.ok_or("expected a test network")?.get_keys();
    let spec = Arc::new(ChainSpec::new(network.read_genesis()?)?);
    let interval_ms = spec.parameters().block_interval_ms;
    let api_urls = network.nodes.iter().map(|node| node.api_url.as_str());
    let create_client = || Client::new(spec.clone(), api_urls.clone(), Default::default());
    let create_sender = |account| Sender::new(account, keys.derive_account_key(account));
    let account = AccountId(30);
    let (client, sender) = (create_client()?, create_sender(account));
    let build_operation = |index: u64| build_transfer(AccountId(101 + index % 800), 1);
    measure_call("first read", 1, 0, async || client.get_account(account).await).await?;
    measure_call("proved account", 101, 0, async || client.get_account(account).await).await?;
    measure_call("a new client's first transfer", 41, interval_ms, async || {
        create_client()?.execute_operation(&create_sender(account), build_operation(0)).await
    })
    .await?;
    for entry_count in [4, 4096] {
        let entries = Vec::from_iter((0..entry_count).map(build_operation).map(BatchEntry::New));
        let execute_batch =
            async || client.execute_batch(&sender, &entries, &mut DiscardingJournal).await;
        measure_call(&format!("batch of {entry_count}"), 3, interval_ms, execute_batch).await?;
    }

    // The amount exceeds an opening balance, so each payment needs the previous credit.
    let get_account = |index| AccountId(60 + index % CHAIN_PAYMENT_COUNT);
    let quarter = TestAccounts::OPENING_BALANCE.0 / 4;
    client.execute_operation(&sender, build_transfer(get_account(0), 2 * quarter)).await?;
    measure_call(&format!("chain of {CHAIN_PAYMENT_COUNT} payments"), 1, 0, async || {
        for index in 0..CHAIN_PAYMENT_COUNT {
            let operation = build_transfer(get_account(index + 1), 5 * quarter);
            client.execute_operation(&create_sender(get_account(index)), operation).await?;
        }
        Ok(())
    })
    .await?;
    Ok(())
}
