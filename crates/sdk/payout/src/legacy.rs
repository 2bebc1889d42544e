//! Refuses the rows that release 0.1.0 or 0.2.0 may have paid. Their payments carry no name, so on
//! a chain that they started, a rerun of an old file looks like a new payout.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
};

use basalt_api::ErrorCode;
use basalt_client::ClientError;
use basalt_types::{AccountId, Amount, CurrencyId, Height, Outcome::Applied, TransactionId};
use futures::TryStreamExt;

use crate::{Payment, Payout, PayoutError, ids::has_legacy_phase};

pub const MISSING_HISTORY_ADVICE: &str = "the ledger cannot show what earlier releases have paid; \
    nothing was sent. It needs a node or an archive with the sender's whole history";

/// Compares the sender's debits with the unpaid rows.
struct DebitSearch<'a> {
    payout: &'a Payout<'a>,
    /// No block from this height on has a version below 3.
    upgrade_height: Height,
    /// The references of the unpaid rows, by their recipient, currency and amount.
    references: HashMap<(AccountId, CurrencyId, Amount), HashSet<String>>,
    next_height: Height,
    /// A debit that equals a row, preferably one with its reference.
    suspect: Option<(TransactionId, Payment)>,
}

impl DebitSearch<'_> {
    /// A row without a reference equals any.
    fn has_equal_reference(&self, debit: &Payment) -> bool {
        let texts = &self.references[&debit.get_terms()];
        texts.contains("") || texts.contains(&debit.normalize_reference())
    }

    /// An error keeps the progress made.
    async fn read_debits(&mut self, to_height: Height) -> Result<(), ClientError> {
        let Payout { client, sender, matcher, options, .. } = self.payout;
        let window_ms = client.spec().parameters().get_payment_id_window_ms();
        let mut pages = pin!(client.stream_sent_transactions(*sender, self.next_height, to_height));
        while let Some(events) = pages.try_next().await? {
            for event in events {
                let (height, payment_id) =
                    (event.cursor.height, event.transaction.replay_key.get_payment_id());
                self.next_height = height.next();
                let is_earlier = height < self.upgrade_height
                    || payment_id.is_none_or(|id| has_legacy_phase(id, *sender, window_ms));
                if is_earlier
                    && event.outcome == Applied
                    && !payment_id.is_some_and(|id| matcher.ids.contains(id))
                    && let Some(debit) = Payment::from_operation(&event.transaction.operation)
                    && self.references.contains_key(&debit.get_terms())
                    && (self.has_equal_reference(&debit)
                        || (!options.new_payments && self.suspect.is_none()))
                {
                    self.suspect = Some((event.id, debit));
                }
            }
        }
        Ok(())
    }

    /// With `new_payments`, it skips the heights that no node retains.
    async fn search_heights(&mut self, to_height: Height) -> Result<(), ClientError> {
        let mut skipped_count = 1;
        while self.next_height <= to_height
            && let Err(error) = self.read_debits(to_height).await
        {
            if !self.payout.options.new_payments || error.get_code() != Some(ErrorCode::NotRetained)
            {
                return Err(error);
            }
            self.next_height = match error.get_missing_heights() {
                Some(heights) if heights.last >= self.next_height => heights.last.saturating_add(1),
                _ => self.next_height.saturating_add(skipped_count),
            };
            skipped_count = skipped_count.saturating_mul(2);
        }
        Ok(())
    }
}

impl Payout<'_> {
    /// Fails if an earlier release may have paid an unpaid row from `from_height` through `to_height`.
    ///
    /// That is any debit with the row's recipient, currency and amount from before `upgrade_height`,
    /// or with the nonce or id of an unnamed payout. The journal shortens nothing here, since the
    /// rows may have changed.
    pub(crate) async fn check_earlier_payments(
        &self,
        upgrade_height: Height,
        [from_height, to_height]: [Height; 2],
    ) -> Result<(), PayoutError> {
        let mut references = HashMap::<_, HashSet<_>>::new();
        for payment in self.iter_unsent_rows() {
            references
                .entry(payment.get_terms())
                .or_default()
                .insert(payment.normalize_reference());
        }
        if references.is_empty() {
            return Ok(());
        }
        let mut search = DebitSearch {
            payout: self,
            upgrade_height,
            references,
            next_height: from_height,
            suspect: None,
        };
        let result = search.search_heights(to_height).await;
        if let Some((id, debit)) = &search.suspect {
            let advice = match search.has_equal_reference(debit) {
                true => {
                    "give it a reference of its own, such as the month, and pass --new-payments"
                }
                false => "pass --new-payments",
            };
            return Err(PayoutError::Refused(format!(
                "transfer {id} of {} equals an unpaid row, and an earlier release may have paid \
                 that row with it; nothing was sent. If so, remove the row. If the row is a new \
                 payment, {advice}",
                debit.format_summary(self.client.spec())
            )));
        }
        let advice = match self.options.new_payments {
            true => "",
            false => {
                ". If that history is pruned and no earlier release has paid any of the unpaid \
                 rows, pass --new-payments"
            }
        };
        result.map_err(|error| {
            PayoutError::from(error)
                .explain_missing_history(format_args!("{MISSING_HISTORY_ADVICE}{advice}"))
        })
    }
}
