//! Concurrent requests to every read route whose work grows with the data, over payments of 16 legs.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use basalt_api::limits::{MAX_RANGE_BLOCKS, MAX_STATUS_IDS, MAX_STATUS_PAYMENTS};
use basalt_api::{BlockRangeQuery, PaymentKey, PaymentStatusRequest, StatusRequest, routes};
use basalt_types::{
    Amount, CurrencyId, Height, Leg, Legs, MAX_LEG_COUNT, Payment, PaymentId, ShardId,
    SignedTransaction, Transaction,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::cases::{Case, SECOND, SETUP_TIMEOUT, submit_batch};
use super::{largest::execute_transaction, target::Target};

const BATCH_COUNT: u16 = 6;
const BATCH_PAYMENTS: u16 = 3000;
const CONNECTIONS_PER_REQUEST: usize = 32;

/// Signs a payment of account 0 of shard 0, whose legs alternate between the two shards.
fn sign_payment(target: &Target, created_ms: u64, number: u16) -> SignedTransaction {
    let from = target.get_account(0, 0);
    let legs = (0..MAX_LEG_COUNT as u64).map(|index| {
        let to = target.get_account(index % 2, 1);
        Leg { from, to, currency: CurrencyId(0), amount: Amount(1) }
    });
    let legs = Legs::new(legs).expect("the leg count is valid");
    let random_bytes = std::array::from_fn(|index| number.to_le_bytes()[index % 2]);
    let transaction = Transaction {
        from,
        replay_key: PaymentId::new(created_ms, random_bytes).into(),
        expiry_height: target.estimate_expiry_height(),
        operation: Payment { legs, valid_until_ms: None, reference: Default::default() }.into(),
    };
    transaction.sign(target.spec.signing_domain(), &target.keys.derive_account_key(from))
}

async fn execute_payments(target: &Target) -> Result<Vec<Transaction>> {
    let created_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let mut transactions = Vec::new();
    for first_number in (0..BATCH_COUNT).map(|index| index * BATCH_PAYMENTS) {
        let numbers = first_number..first_number + BATCH_PAYMENTS;
        let batch = Vec::from_iter(numbers.map(|number| sign_payment(target, created_ms, number)));
        while !submit_batch(target, &batch).await {
            sleep(SECOND).await;
        }
        execute_transaction(target, batch.last().expect("a batch has payments"), &[]).await?;
        transactions.extend(batch.into_iter().map(|signed| signed.transaction));
    }
    Ok(transactions)
}

/// Executes the payments, and returns the tasks that read them until they are aborted.
pub(super) async fn start_readers(case: Case, target: &Arc<Target>) -> Result<JoinSet<()>> {
    let setup = timeout(SETUP_TIMEOUT, execute_payments(target)).await;
    let transactions = setup.context("the setup was not accepted")??;
    let blocks = target.client.list_blocks(BlockRangeQuery::default()).await?.blocks;
    let counts = blocks.iter().map(|block| (block.transaction_counts[0], block.height));
    let (_, largest_height) = counts.clone().max().context("the chain has no block")?;
    let last_height = counts.filter(|&(count, _)| count > Some(0)).map(|(_, height)| height).max();
    let past_height = last_height.unwrap_or(Height(1)).saturating_sub(1);

    let client = reqwest::Client::builder().no_proxy().build()?;
    let format_url = |path: &str| format!("{}{path}", target.api_url);
    let includes = |part: Case| case == part || case == Case::LargestReads;
    let mut paths = Vec::new();
    // The validator stores shard 0, and reads shard 1 from its peers.
    for (shard, account) in [(0, target.get_account(0, 0)), (1, target.get_account(1, 1))] {
        let (shard, statement) = (ShardId(shard), routes::format_statement_path(account));
        if includes(Case::AccountReads) {
            paths.extend([
                format!("{}?height={past_height}", routes::format_account_path(account)),
                format!("{statement}?to_height={past_height}&order=descending&balances=true"),
                format!(
                    "{}?limit=1000&order=descending",
                    routes::format_account_history_path(account)
                ),
                format!("{}?account={account}&from_height=1", routes::EVENTS),
            ]);
        }
        if includes(Case::ShardReads) {
            paths.extend([
                format!("{}?from_height=1", routes::format_shard_history_path(shard)),
                format!("{}?shard={shard}&from_height=1", routes::EVENTS),
                routes::format_chunk_path(shard, largest_height),
                routes::format_chunk_credits_path(shard, largest_height.next()),
            ]);
        }
    }
    paths.extend(
        includes(Case::ShardReads).then(|| format!("{}?limit={MAX_RANGE_BLOCKS}", routes::BLOCKS)),
    );
    let mut requests = Vec::from_iter(paths.iter().map(|path| client.get(format_url(path))));
    if includes(Case::LargestLookups) {
        let ids = transactions.iter().map(|one| one.compute_id(target.spec.chain_id()));
        let ids = StatusRequest { ids: ids.take(MAX_STATUS_IDS).collect() };
        requests.push(client.post(format_url(routes::TRANSACTION_STATUS)).json(&ids));
        let keys = transactions.iter().step_by(4).filter_map(PaymentKey::from_transaction);
        let keys = PaymentStatusRequest { payments: keys.take(MAX_STATUS_PAYMENTS).collect() };
        let url = format_url(routes::PAYMENT_STATUS);
        requests.push(client.post(url).query(&[("proof", true)]).json(&keys));
    }

    let requests = requests.into_iter().map(Arc::new);
    let copies = requests.flat_map(|request| vec![request; CONNECTIONS_PER_REQUEST]);
    Ok(copies.map(repeat_read).collect())
}

async fn repeat_read(request: Arc<reqwest::RequestBuilder>) {
    loop {
        let request = request.try_clone().expect("the body is not a stream");
        if let Ok(mut response) = request.send().await {
            assert_ne!(response.status(), 400, "{} is malformed", response.url());
            while let Ok(Some(_)) = response.chunk().await {}
        }
        sleep(SECOND).await;
    }
}
