//! Reads the opening and closing balances for the model.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    time::Duration,
};

use basalt_api::get_currency_code;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    client::{Call, Caller, Client},
    model::{Balance, BalanceKey},
    nodes::NodeMonitor,
};

const MAX_CONCURRENT_READS: usize = 64;
const MAX_ATTEMPTS: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const TOTAL_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads `keys` at the highest known height or later. Omits those that no replica answers in time.
pub async fn read_balances(
    client: &Client,
    nodes: &NodeMonitor,
    keys: &BTreeSet<BalanceKey>,
) -> BTreeMap<BalanceKey, Balance> {
    let read_balance = async |(account, currency): BalanceKey| {
        let rotation = account.get_leaf_index(client.spec.shard_count()) as usize;
        for attempt in 0..MAX_ATTEMPTS {
            let node =
                nodes.select_nearby_replica(client.spec.get_shard(account), rotation + attempt);
            let call = Call { caller: Caller::Model, node, timeout: REQUEST_TIMEOUT };
            match client.get_balances(call, Some(client.get_highest_height()), account).await {
                Ok((height, amounts)) => {
                    let code = get_currency_code(&client.spec, currency);
                    let [available, held] =
                        amounts.map(|one| one.get(&code).copied().unwrap_or_default());
                    let amount = basalt_types::Amount(available.0.saturating_add(held.0));
                    let balance = Balance { height, amount, held };
                    return Some(((account, currency), balance));
                }
                Err(_) => nodes.mark_failed(node),
            }
        }
        None
    };
    let reads = stream::iter(keys.iter().copied()).map(read_balance);
    let results = reads.buffer_unordered(MAX_CONCURRENT_READS).take_until(sleep(TOTAL_TIMEOUT));
    let balances: BTreeMap<_, _> = results.filter_map(ready).collect().await;
    if balances.len() < keys.len() {
        eprintln!("warning: only {} of {} balances could be read", balances.len(), keys.len());
    }
    balances
}
