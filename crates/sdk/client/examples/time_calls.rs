//! Prints the median and maximum time of SDK calls. The argument is the `network.json` of a test network.

use std::{env, error::Error, io, time::Instant};

use basalt_client::{Attempt, BatchEntry, BatchJournal, Client, ClientError, Receipt, Sender};
use basalt_files::NetworkFile;
use basalt_runtime::testing::build_transfer;
use basalt_types::{AccountId, ChainSpec};

struct DiscardingJournal;

impl BatchJournal for DiscardingJournal {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

async fn measure_call<T>(
    name: &str,
    sample_count: usize,
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<(), ClientError> {
    let mut durations = Vec::new();
    for _ in 0..sample_count {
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
    let api_urls = network.nodes.iter().map(|node| node.api_url.as_str());
    let client =
        Client::new(ChainSpec::new(network.read_genesis()?)?.into(), api_urls, Default::default())?;
    let account = AccountId(30);
    let sender = Sender::new(account, keys.derive_account_seed(account).to_secret_key());
    let build_operation = |index: u64| build_transfer(AccountId(101 + index % 800), 1);
    measure_call("first read", 1, async || client.get_account(account).await).await?;
    measure_call("proved account", 101, async || client.get_account(account).await).await?;
    measure_call("transfer", 3, async || {
        client.execute_operation(&sender, build_operation(0)).await
    })
    .await?;
    for entry_count in [4, 4096] {
        let entries = Vec::from_iter((0..entry_count).map(build_operation).map(BatchEntry::New));
        let execute_batch =
            async || client.execute_batch(&sender, &entries, &mut DiscardingJournal).await;
        measure_call(&format!("batch of {entry_count}"), 3, execute_batch).await?;
    }
    Ok(())
}
