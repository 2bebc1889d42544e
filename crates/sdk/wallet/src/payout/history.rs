//! Finds the rows that the sender has paid without a record in the payout's journal.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use basalt_api::{Direction, StatementEntry, StatementQuery};
use basalt_client::{Attempt, Receipt};
use basalt_types::{AccountId, Height, PaymentId, ReplayKey, Transaction};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    ids::{IdSeries, RowKey},
    input::Payment,
    journal::{Header, JournalEntry},
};
use crate::{statement::StatementPages, wallet::Wallet};

const MAX_CONCURRENT_PROOFS: usize = 32;

/// A debit of the sender's statement.
pub struct Debit {
    pub payment: Payment,
    pub entry: StatementEntry,
}

/// Timestamps are not compared, because a node may lack their blocks.
impl PartialEq for Debit {
    fn eq(&self, other: &Self) -> bool {
        let get_key = |entry: &StatementEntry| (entry.id, entry.payment_id, entry.height);
        self.payment == other.payment && get_key(&self.entry) == get_key(&other.entry)
    }
}

/// Returns the debits from `from_height` that `entries` lack, and that have the recipient and
/// amount of one of `payments`. The newest is first.
///
/// An omitted debit would be paid again, so the replicas of the sender's shard must agree.
pub async fn list_foreign_debits(
    wallet: &Wallet,
    header: &Header,
    from_height: Height,
    entries: &[JournalEntry],
    payments: &[&Payment],
) -> anyhow::Result<Vec<Debit>> {
    let (from_height, to_height) = (Some(from_height), Some(wallet.client.get_verified_height()));
    let period = StatementQuery { from_height, to_height, ..Default::default() };
    let transfers: HashSet<_> =
        payments.iter().map(|payment| (payment.to, payment.amount)).collect();
    let sent_entries = entries.iter().filter(|entry| !entry.is_unpaid());
    let own_ids: HashSet<_> =
        sent_entries.clone().filter_map(|entry| entry.get_id(header)).collect();
    let own_payment_ids: HashSet<_> =
        sent_entries.filter_map(JournalEntry::get_payment_id).collect();
    let debits = wallet.client.confirm_statement(header.sender, async |source| {
        let mut pages = StatementPages::new(source, header.sender, period);
        let (mut seen_ids, mut debits) = (HashSet::new(), Vec::new());
        while let Some(page) = pages.fetch_page(usize::MAX).await? {
            for entry in page.entries {
                let (to, amount) = (entry.counterparty, entry.amount);
                if entry.direction != Direction::Debit
                    || !transfers.contains(&(to, amount))
                    || own_ids.contains(&entry.id)
                    || !seen_ids.insert(entry.id)
                    || entry.payment_id.is_some_and(|id| own_payment_ids.contains(&id))
                {
                    continue;
                }
                let currency = wallet.parse_currency(&entry.currency)?;
                let payment = Payment { to, currency, amount, reference: entry.reference.parse()? };
                let has_salt = |id: PaymentId| {
                    let key = RowKey::from(&payment);
                    [key.to_group_key(), key].iter().any(|key| {
                        IdSeries::new(key, header.repeat_salt, id.get_created_ms()).contains(id)
                    })
                };
                if header.repeat_salt.is_none() || entry.payment_id.is_some_and(has_salt) {
                    debits.push(Debit { payment, entry });
                }
            }
        }
        anyhow::Ok(debits)
    });
    Ok(debits.await?)
}

/// Pairs each of `rows` with a different, equal one of `debits`, as (row index, debit index).
///
/// Fails with a remaining pair whose references differ only as in a re-saved file: a spreadsheet
/// has converted the reference, or one of the two has lost it.
pub fn match_debits(
    rows: &[&Payment],
    debits: &[&Payment],
) -> Result<Vec<(usize, usize)>, (usize, usize)> {
    let mut unmatched = HashMap::<&Payment, Vec<usize>>::new();
    for (index, debit) in debits.iter().enumerate().rev() {
        unmatched.entry(debit).or_default().push(index);
    }
    let (mut pairs, mut unpaid_indexes) = (Vec::new(), Vec::new());
    for (row_index, row) in rows.iter().enumerate() {
        match unmatched.get_mut(row).and_then(Vec::pop) {
            Some(debit_index) => pairs.push((row_index, debit_index)),
            None => unpaid_indexes.push(row_index),
        }
    }
    let keys = unmatched.into_values().flatten().map(|index| (RowKey::from(debits[index]), index));
    let by_key: HashMap<_, _> = keys.collect();
    let by_transfer: HashMap<_, _> =
        by_key.iter().map(|(key, &index)| (key.transfer, index)).collect();
    for row_index in unpaid_indexes {
        let key = RowKey::from(rows[row_index]);
        let similar_index = if key.reference.is_empty() {
            by_transfer.get(&key.transfer)
        } else {
            by_key.get(&key).or(by_key.get(&RowKey { reference: String::new(), ..key }))
        };
        if let Some(&debit_index) = similar_index {
            return Err((row_index, debit_index));
        }
    }
    Ok(pairs)
}

/// Returns the proved final receipt of each of `debits`, because a statement has no proof.
pub async fn prove_debits(
    wallet: &Wallet,
    from: AccountId,
    debits: &[&Debit],
) -> anyhow::Result<Vec<Receipt>> {
    let build_attempt = |Debit { payment, entry }: &Debit| {
        let (replay_key, expiry_height) =
            (ReplayKey::Payment(entry.payment_id?), entry.id.expiry_height);
        let transaction =
            Transaction { from, replay_key, expiry_height, operation: payment.to_operation() };
        Some(Attempt { transaction, created_after: entry.height })
    };
    let attempts = Vec::from_iter(debits.iter().copied().filter_map(build_attempt));
    let mut receipts = wallet.client.wait_for_outcomes(&attempts).await?.into_iter();
    let proofs = stream::iter(debits).map(|debit| {
        let receipt = debit.entry.payment_id.and_then(|_| receipts.next());
        async move {
            let receipt = match receipt {
                Some(receipt) => receipt,
                None => wallet.client.wait_for_receipt(debit.entry.id).await?,
            };
            let is_equal = (receipt.id, receipt.id.from) == (debit.entry.id, from)
                && receipt.operation == debit.payment.to_operation();
            ensure!(
                is_equal && receipt.status.credit_height.is_some(),
                "a node listed transfer {}, which has no proof",
                debit.entry.id
            );
            Ok(receipt)
        }
    });
    proofs.buffered(MAX_CONCURRENT_PROOFS).try_collect().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payout::journal::tests::build_payment;

    fn match_references(
        rows: &[&str],
        debits: &[&str],
    ) -> Result<Vec<(usize, usize)>, (usize, usize)> {
        let build = |text: &&str| Payment { reference: text.parse().unwrap(), ..build_payment(5) };
        let [rows, debits] = [rows, debits].map(|texts| Vec::from_iter(texts.iter().map(build)));
        match_debits(&Vec::from_iter(&rows), &Vec::from_iter(&debits))
    }

    #[test]
    fn each_debit_pays_one_equal_row() {
        assert_eq!(match_references(&["a", "b", "a"], &["c", "a"]), Ok(vec![(0, 1)]));
        assert_eq!(match_references(&["007", "7"], &["7"]), Ok(vec![(1, 0)]));
        assert_eq!(match_references(&["2027-02"], &["2027-01"]), Ok(vec![]));
    }

    #[test]
    fn refuses_a_row_whose_reference_was_converted_or_lost() {
        for (paid, saved) in
            [("000123", "123"), ("2027-01", "Jan-27"), ("\u{e9}a", "e\u{301}a"), ("rent", "")]
        {
            assert_eq!(match_references(&[saved], &[paid]), Err((0, 0)), "{paid}");
            assert_eq!(match_references(&[paid], &[saved]), Err((0, 0)), "{paid}");
        }
    }
}
