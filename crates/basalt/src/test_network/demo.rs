//! The transfer that `basalt localnet --demo` shows.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use basalt_client::{Client, ClientOptions, Sender};
use basalt_files::{NetworkFile, format_amount};
use basalt_types::{AccountId, Amount, ChainSpec, CurrencyId, Height, Operation};

use crate::output::print_line;

const SENDER: AccountId = AccountId(0);
const RECIPIENT: AccountId = AccountId(1);
const CURRENCY: CurrencyId = CurrencyId(0);
const AMOUNT: Amount = Amount(1250);

/// Sends one cross-shard transfer, and prints its heights and the proved balances.
pub async fn run_demo(network: &NetworkFile) -> Result<()> {
    let accounts = network.test_accounts.context("the network has no test accounts")?;
    ensure!(accounts.account_count > RECIPIENT.0, "--accounts must be at least 2");
    let spec = Arc::new(ChainSpec::new(network.read_genesis()?)?);
    let urls = network.nodes.iter().map(|node| node.api_url.as_str());
    let client = Client::new(spec.clone(), urls, ClientOptions::default())?;
    let currency = &spec.genesis().currencies[CURRENCY.as_index()];
    let describe_amount = |amount| format!("{} {}", format_amount(amount, currency), currency.code);
    let describe_account = |account| format!("{account} (shard {})", spec.get_shard(account));

    let (source, destination) = (describe_account(SENDER), describe_account(RECIPIENT));
    print_line!("\nSending {} from {source} to {destination}", describe_amount(AMOUNT));
    let sender = Sender::new(SENDER, accounts.get_keys().derive_account_key(SENDER));
    let reference = "demo".parse()?;
    let transfer =
        Operation::Transfer { to: RECIPIENT, currency: CURRENCY, amount: AMOUNT, reference };
    let start_time = Instant::now();
    // A known height replaces the read barrier, which a network that has just started does not need.
    client.wait_for_height(Height(1)).await?;
    let status = client.execute_operation(&sender, transfer).await?.status;
    let heights = status.debit_height.zip(status.credit_height);
    let (debit_height, credit_height) =
        heights.with_context(|| format!("its status is {status:?}"))?;
    print_line!(
        "  debit finalized in block {debit_height}, credit in block {credit_height}; proved after {:.1} s",
        start_time.elapsed().as_secs_f64()
    );
    for id in [SENDER, RECIPIENT] {
        let account =
            client.get_account(id).await?.with_context(|| format!("{id} does not exist"))?;
        let balance = account.balances.get(&currency.code).copied().unwrap_or_default();
        print_line!("  {id} now holds {}", describe_amount(balance));
    }
    print_line!("");
    Ok(())
}
