//! The trial balance: every available balance, every held amount and every credit in flight at one height, as CSV.

use std::{collections::BTreeMap, fmt, io::Write, path::Path, sync::Arc};

use basalt_api::HeadQuery;
use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_files::{AtomicFile, WithPath, format_amount};
use basalt_runtime::ShardState;
use basalt_types::{AccountId, Amount, ChainSpec, CurrencyId, Hash, Height};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::download::{download_base, download_final_block, download_state_to_memory};
use crate::memory::release_freed_memory;
use crate::supply::{check_supply, iter_balances, iter_held_amounts, sum_balances};
use crate::tasks::run_blocking;
use crate::{AuditError, CurrencySupply, MemoryBudget, NodePool, Record, Result};

const CSV_HEADER: &str = "kind,account,currency,amount,debit_height\n";

/// The sums of one shard's credits that a block has counted and no chunk has applied.
type CountedCredits = BTreeMap<(AccountId, CurrencyId), u64>;

/// The totals of an exported trial balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TrialBalance {
    /// Hash of the genesis.
    pub chain_id: Hash,
    /// The balances are those after this height.
    pub height: Height,
    /// Hash of that block.
    pub block_hash: Hash,
    /// Unix time of that block, or 0 for the genesis.
    pub timestamp_ms: u64,
    /// Each currency's totals, which add up to its supply.
    pub supply: Vec<CurrencySupply>,
}

impl TrialBalance {
    /// Formats the totals in major units.
    pub fn display(&self, spec: &ChainSpec) -> impl fmt::Display {
        fmt::from_fn(move |formatter| {
            write!(
                formatter,
                "trial balance at height {}, block {}",
                self.height, self.block_hash
            )?;
            for (totals, currency) in self.supply.iter().zip(spec.iter_currencies()) {
                let [balances, in_flight, supply] =
                    [totals.balances, totals.in_flight, currency.supply]
                        .map(|amount| format_amount(amount, currency));
                let code = &currency.code;
                write!(formatter, "\n{code} {balances} in balances")?;
                if totals.held.0 > 0 {
                    write!(formatter, " + {} held", format_amount(totals.held, currency))?;
                }
                write!(formatter, " + {in_flight} in flight = supply {supply}")?;
            }
            Ok(())
        })
    }
}

/// Writes the proved trial balance at `height`, or at the head, to `path`. An error leaves `path`
/// unchanged. Each shard is written and freed as soon as those before it are.
pub async fn export_trial_balance(
    pool: &Arc<NodePool>,
    height: Option<Height>,
    path: &Path,
    budget: MemoryBudget,
) -> Result<TrialBalance> {
    basalt_files::check_output_file(path, &["kind", "account", "debit_height"])?;
    let (spec, mut file) = (&pool.spec, AtomicFile::create(path)?);
    file.write_all(CSV_HEADER.as_bytes()).with_path(path)?;
    let height = match height {
        Some(height) => pool.fetch_head(height.max(Height(1))).await.map(|_| height)?,
        None => fetch_latest_height(pool).await?,
    };
    let shards = Vec::from_iter(spec.iter_shards());
    let base = download_base(pool, height, &shards).await?;
    let inboxes = spec.iter_shards().flat_map(|shard| base.head.ledger().get_inbox(shard));
    let entries = BTreeMap::from_iter(inboxes.map(|entry| (entry.id, entry)));
    let unapplied = base.in_flight.iter().flat_map(|verified| {
        let entry = entries[&verified.batch().id];
        verified.get_unapplied_credits(&entry).iter().map(move |credit| (entry, credit))
    });
    let mut counted = vec![CountedCredits::new(); shards.len()];
    for (entry, credit) in unapplied.clone().filter(|(entry, _)| entry.credit_height.is_some()) {
        let sum = counted[entry.id.destination.as_index()]
            .entry((credit.account, credit.currency))
            .or_default();
        // An overflow fails the check of the supply.
        *sum = sum.saturating_add(credit.amount.0);
    }
    let concurrency = budget.count_concurrent_shards(&base.head, &shards);
    let summaries = shards.into_iter().zip(base.head.ledger().shards().to_vec()).zip(counted);
    let exports = stream::iter(summaries).map(async |((shard, summary), counted)| -> Result<_> {
        let (state, head) =
            (download_state_to_memory(pool, shard, summary).await?, base.head.clone());
        Ok(run_blocking(move || {
            let export = (format_balances(&head, &state, counted), sum_balances(&head, &state));
            drop(state);
            release_freed_memory();
            export
        })
        .await)
    });
    let (mut exports, mut shard_sums) = (exports.buffered(concurrency), Vec::new());
    while let Some((rows, sums)) = exports.try_next().await? {
        file.write_all(rows.as_bytes()).with_path(path)?;
        shard_sums.push(sums);
    }
    let in_flight = unapplied.clone().filter(|(entry, _)| entry.credit_height.is_none());
    let rows = in_flight.map(|(entry, credit)| {
        format_row(
            spec,
            "in_flight",
            credit.account,
            (credit.currency, credit.amount),
            Some(entry.debit_height),
        )
    });
    file.write_all(String::from_iter(rows).as_bytes()).with_path(path)?;
    let supply = check_supply(&base.head, &shard_sums, unapplied)?;
    file.commit()?;
    let timestamp_ms = base.finalized.map_or(0, |finalized| finalized.block.header.timestamp_ms);
    Ok(TrialBalance {
        chain_id: *spec.chain_id(),
        height,
        block_hash: base.head.hash(),
        timestamp_ms,
        supply,
    })
}

/// Returns the last height that is dated before `until_time_ms`, or 0. The next block proves it, so this
/// fails until there is one.
pub async fn find_closing_height(pool: &Arc<NodePool>, until_time_ms: u64) -> Result<Height> {
    let is_later = async |height| -> Result<_> {
        let finalized = download_final_block(pool, Height(height)).await?;
        Ok(finalized.block.header.timestamp_ms >= until_time_ms)
    };
    let head = pool.fetch_head(Height(1)).await?;
    if head.timestamp_ms < until_time_ms {
        return Err(AuditError::UnfinishedDay { height: head.height });
    }
    // The search passes over pruned blocks, and fails only if the result is one of them.
    let (mut low, mut high, mut low_result) = (0, head.height.0, Ok(()));
    while high - low > 1 {
        let middle = low.midpoint(high);
        match is_later(middle).await {
            Ok(true) => high = middle,
            result @ (Ok(false) | Err(AuditError::Unavailable { .. })) => {
                (low, low_result) = (middle, result.map(drop));
            }
            Err(error) => return Err(error),
        }
    }
    low_result.map(|()| Height(low))
}

/// Returns the latest finalized height. The read barrier fails on an outdated node, and during a
/// halt, when a node cannot know whether its head is the latest.
async fn fetch_latest_height(pool: &NodePool) -> Result<Height> {
    let request = |node: NodeClient| async move {
        Ok(pool.fetch_node_head(&node, HeadQuery::default()).await?.height)
    };
    let confirmed_height = pool.fetch_record(Record::LatestHead, request).await?;
    // A faulty node may answer with an older head, so others are asked too.
    Ok(pool.fetch_head(confirmed_height).await?.height)
}

/// Returns a row for each balance above zero, and then for each such held amount.
fn format_balances(head: &ChainHead, state: &ShardState, counted: CountedCredits) -> String {
    let (mut rows, mut counted) = (String::new(), counted.into_iter().peekable());
    let mut add_row = |(id, currency), amount| {
        rows += &format_row(head.spec(), "balance", id, (currency, Amount(amount)), None)
    };
    for (id, (currency, amount)) in iter_balances(head, state) {
        while let Some((key, sum)) = counted.next_if(|(key, _)| *key < (id, currency)) {
            add_row(key, sum);
        }
        let sum = counted.next_if(|(key, _)| *key == (id, currency)).map_or(0, |(_, sum)| sum);
        add_row((id, currency), amount.0.saturating_add(sum));
    }
    counted.for_each(|(key, sum)| add_row(key, sum));
    for (id, held) in iter_held_amounts(head.spec(), state) {
        rows += &format_row(head.spec(), "held", id, held, None);
    }
    rows
}

/// No cell needs quotes: a currency code has only letters and digits.
fn format_row(
    spec: &ChainSpec,
    kind: &str,
    account: AccountId,
    (currency, amount): (CurrencyId, Amount),
    debit_height: Option<Height>,
) -> String {
    let currency = spec.get_currency(currency).expect("a proved amount has a known currency");
    let (code, amount) = (&currency.code, format_amount(amount, currency));
    let height = debit_height.map(|height| height.to_string()).unwrap_or_default();
    format!("{kind},{account},{code},{amount},{height}\n")
}
