//! What a client concludes from the finalized blocks, and the promises that it checks.

use std::collections::{BTreeMap, BTreeSet};

use basalt_runtime::TransactionRules;
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_runtime::{NonceError, TransactionError, validate_payment_time};
use basalt_types::{
    AccountId, BatchId, Chunk, CurrencyId, Height, Outcome, ReplayKey, Transaction,
};

use super::chain::{Chain, DESTINATION};

const MAX_CREDIT_DELAY_BLOCKS: u64 = 10;
const STALL_BLOCKS: u64 = 4;

/// A property of one block. The first five violate a promise, and the others show coverage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
pub enum Event {
    InvalidBlock,
    WrongCredit,
    InboxOverflow,
    LateCredit,
    FalseClaim,
    CreditAfterTenBlocks,
    FullInboxAfterLateChunk,
    LateCreditedForm,
    LateFallbackWithPartialBatch,
    Expired,
    GapClosed,
    NeverUsed,
    LateChunkAtDeadline,
}

#[derive(Clone, Default)]
pub struct Observer {
    /// The block of each debit whose credit no header has shown, and the sum of its amounts.
    pending: BTreeMap<(BatchId, AccountId), (Height, u64)>,
    credited_amounts: BTreeMap<AccountId, u64>,
    /// The last height at which the destination was stalled.
    pub stall_height: Height,
    /// For each transaction with a deadline, whether it is final.
    pub is_executed: [bool; 4],
    /// Whether an answer has said that it never executes.
    pub is_ruled_out: [bool; 4],
}

impl Observer {
    /// Returns the events of the latest block of `chain`, which has `chunks`.
    pub fn observe_block(&mut self, chain: &Chain, chunks: &[Chunk]) -> BTreeSet<Event> {
        let mut events = self.observe_credits(chain, chunks).to_vec();
        for (index, transaction) in chain.list_deadline_transactions().iter().enumerate() {
            let has_transaction = |chunk: &&Chunk| {
                chunk.body.transactions.iter().any(|signed| signed.transaction == *transaction)
            };
            if let Some(Chunk { header, .. }) = chunks.iter().find(has_transaction) {
                self.is_executed[index] = true;
                let is_last_block = header.height == transaction.expiry_height;
                events.push((Event::FalseClaim, self.is_ruled_out[index]));
                events.push((Event::LateChunkAtDeadline, is_last_block && header.delay_blocks > 0));
            } else if !self.is_executed[index] {
                let claims = list_claims(chain, transaction);
                self.is_ruled_out[index] |= claims.iter().any(|&(_, holds)| holds);
                events.extend(claims);
            }
        }
        events.into_iter().filter_map(|(event, holds)| holds.then_some(event)).collect()
    }

    fn observe_credits(&mut self, chain: &Chain, chunks: &[Chunk]) -> [(Event, bool); 5] {
        let (height, ledger) = (chain.head.height(), chain.head.ledger());
        for Chunk { header, body } in chunks {
            for (signed, outcome) in body.transactions.iter().zip(&body.outcomes) {
                assert_eq!(*outcome, Outcome::Applied);
                for credit in signed.transaction.list_credits() {
                    let key = (header.get_batch_id(DESTINATION), credit.account);
                    self.pending.entry(key).or_insert((height, 0)).1 += credit.amount.0;
                }
            }
        }
        let last_height = ledger.shards()[DESTINATION.as_index()].last_chunk.height;
        if height.count_blocks_since(last_height) >= STALL_BLOCKS {
            self.stall_height = height;
        }
        let was_at_deadline = self.has_credit_at_deadline(height);
        let header = chunks.first().map(|chunk| &chunk.header);
        let credited = self.pending.extract_if(.., |&(id, account), _| {
            header.is_some_and(|header| header.covers_credit(id, (account, CurrencyId(0))))
        });
        for ((_, account), (_, amount)) in credited {
            *self.credited_amounts.entry(account).or_default() += amount;
        }
        let max_count = 2 * chain.head.spec().parameters().min_applied_credits as usize;
        let has_late_chunk = chunks.iter().any(|chunk| chunk.header.delay_blocks > 0);
        [
            (Event::WrongCredit, !self.matches_state(chain)),
            (Event::InboxOverflow, self.pending.len() > max_count),
            (Event::LateCredit, self.has_credit_at_deadline(height)),
            (Event::CreditAfterTenBlocks, was_at_deadline),
            (Event::FullInboxAfterLateChunk, has_late_chunk && self.pending.len() == max_count),
        ]
    }

    fn has_credit_at_deadline(&self, height: Height) -> bool {
        self.pending.values().any(|&(debit_height, _)| {
            debit_height > self.stall_height
                && height.count_blocks_since(debit_height) >= MAX_CREDIT_DELAY_BLOCKS
        })
    }

    /// Returns whether the balances have exactly the credits that headers have shown, the inbox has
    /// the others, and the replicas have the finalized roots.
    fn matches_state(&self, chain: &Chain) -> bool {
        let (ledger, states) = (chain.head.ledger(), &chain.shards.states);
        let mut credit_counts = BTreeMap::new();
        self.pending.keys().for_each(|&(id, _)| *credit_counts.entry(id).or_default() += 1);
        let inbox = ledger.get_inbox(DESTINATION).into_iter();
        let has_balance = |leaf_index| {
            let account = chain.get_account_id(DESTINATION, leaf_index);
            let credited_amount = self.credited_amounts.get(&account).unwrap_or(&0);
            chain.shards.get_balance(account).0 == OPENING_BALANCE.0 + credited_amount
        };
        credit_counts == BTreeMap::from_iter(inbox.map(|entry| (entry.id, entry.credit_count)))
            && (0..ledger.shards()[DESTINATION.as_index()].account_count).all(has_balance)
            && states.iter().map(|state| state.summary()).eq(ledger.shards().iter().copied())
    }
}

/// Returns the answers of the API for `transaction`, which is absent through the head of `chain`.
fn list_claims(chain: &Chain, transaction: &Transaction) -> [(Event, bool); 2] {
    let (spec, height) = (chain.head.spec(), chain.head.height());
    let replay_claim = match transaction.replay_key {
        ReplayKey::Nonce(nonce) => {
            let nonces = &chain.shards.get_account(transaction.from).authority.nonces;
            let result = nonces.validate(nonce, height.next(), spec.parameters().max_expiry_blocks);
            (Event::GapClosed, matches!(result, Err(NonceError::Used { .. })))
        }
        ReplayKey::Sequence(_) | ReplayKey::Absent => {
            unreachable!("the model has no sequence and no hold")
        }
        ReplayKey::Payment(id) => {
            let result = validate_payment_time(spec, id, chain.shards.context.parent_timestamp_ms);
            (Event::NeverUsed, matches!(result, Err(TransactionError::PaymentExpired { .. })))
        }
    };
    [(Event::Expired, transaction.expiry_height <= height), replay_claim]
}
