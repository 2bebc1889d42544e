//! Checks of the rows before anything is sent. Those for rows that the ledger would decline are optional.

use std::collections::{BTreeMap, BTreeSet};

use basalt_client::Sender;
use basalt_types::{Amount, CurrencyId};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::{Payment, Payout, PayoutError, PayoutRow, error::report_rows, row::format_money};

const MAX_CONCURRENT_READS: usize = 16;

impl Payout<'_> {
    /// Checks that every recipient has been opened, with one proved read per shard.
    pub async fn check_recipients(&self) -> Result<(), PayoutError> {
        let (client, spec, rows) = (self.client, self.client.spec(), self.matcher.rows);
        let shards = BTreeSet::from_iter(rows.iter().map(|row| spec.get_shard(row.payment.to)));
        let account_counts: BTreeMap<_, _> = stream::iter(shards)
            .map(|shard| client.get_account_count(shard).map_ok(move |count| (shard, count)))
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_collect()
            .await?;
        let mut errors = Vec::new();
        for PayoutRow { line, payment: Payment { to, .. }, .. } in rows {
            if to.get_leaf_index(spec.shard_count()) >= account_counts[&spec.get_shard(*to)].into()
            {
                errors.push(format!("line {line}: account {to} has not been opened"));
            }
        }
        report_rows("the payout", &errors)
    }

    /// Checks that `sender` can sign, and that no unpaid row has a closed recipient, which the ledger
    /// would credit. [`Self::pay_rows`] calls it. The rows must be [reconciled](Self::reconcile_rows).
    pub async fn check_sending(&self, sender: &Sender) -> Result<(), PayoutError> {
        self.client.get_sender_account(sender).await?;
        self.check_closed_recipients().await
    }

    /// The part of [`Self::check_sending`] that needs no key.
    pub async fn check_closed_recipients(&self) -> Result<(), PayoutError> {
        let recipients = BTreeSet::from_iter(self.iter_unsent_rows().map(|payment| payment.to));
        let closed = BTreeSet::from_iter(
            self.client.list_closed_accounts(&Vec::from_iter(recipients)).await?,
        );
        let rows = self.matcher.rows.iter().filter(|row| closed.contains(&row.payment.to));
        let errors =
            rows.map(|row| format!("line {}: account {} is closed", row.line, row.payment.to));
        report_rows("the payout", &Vec::from_iter(errors))
    }

    /// [Reconciles](Self::reconcile_rows) the rows, and checks that the sender can fund the unpaid
    /// ones. Returns their total for each currency.
    pub async fn check_funds(&mut self) -> Result<BTreeMap<CurrencyId, Amount>, PayoutError> {
        let (spec, sender) = (self.client.spec(), self.sender);
        // The balance precedes the reconciliation, so that a concurrent run's debits do not count twice.
        let balances = self.client.get_account(sender).await?.map(|account| account.balances);
        self.reconcile_rows().await?;
        let mut totals = BTreeMap::<CurrencyId, Amount>::new();
        for payment in self.iter_unsent_rows() {
            let total = totals.entry(payment.currency).or_default();
            refuse_unless!(total.0 <= u64::MAX - payment.amount.0, "the total exceeds 64 bits");
            total.0 += payment.amount.0;
        }
        for (&currency, &total) in &totals {
            let find_balance = || balances.as_ref()?.get(&spec.get_currency(currency)?.code);
            let balance = find_balance().copied().unwrap_or_default();
            refuse_unless!(
                total <= balance,
                "the unpaid rows total {}, but account {sender} has {}; nothing was sent",
                format_money(spec, total, currency),
                format_money(spec, balance, currency),
            );
        }
        Ok(totals)
    }
}
