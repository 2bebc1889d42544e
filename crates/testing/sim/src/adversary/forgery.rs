//! Builds invalid chunks by running the production builder on falsified inputs.
//!
//! The result is consistent in itself, so only the check of the falsified input can reject it.

use std::sync::Arc;

use basalt_runtime::testing::build_payment;
use basalt_runtime::{
    BatchError, BuiltChunk, ChunkContext, ExecutionError, LedgerState, ShardState, VerifiedBatch,
    VerifiedTransaction, WitnessError, build_chunk, count_retention_chunks, derive_deliveries,
    resolve_signing_keys, validate_witness,
};
use basalt_types::encoding::{count_encoded_bytes, decode, encode};
use basalt_types::{
    AccountChange, AccountId, Amount, ChainSpec, Credit, CurrencyId, Feature, Height, KeySignature,
    Nonce, Operation, PaymentId, Reference, SecretKey, Settlement, ShardSummary, Signatures,
    SignedTransaction, Transaction,
};

use super::Behavior;
use crate::checker::Checker;
use crate::genesis::{get_account_key, sign_with_keys};
use crate::workload::account_changes::list_key_sets;

/// Exceeds the supply of every simulated currency.
const FORGED_AMOUNT: Amount = Amount(1 << 40);

/// The inputs of one chunk.
pub(super) struct Forger<'a> {
    pub chain: &'a Checker,
    pub context: ChunkContext,
    pub state: ShardState,
    pub transactions: Vec<SignedTransaction>,
}

impl Forger<'_> {
    /// Returns `None` if the behavior needs a receipt or a payment, and there is none.
    pub fn forge_chunk(mut self, behavior: Behavior) -> Option<BuiltChunk> {
        let (spec, ledger) = (self.context.spec.clone(), self.context.ledger.clone());
        let previous = self.state.summary().last_chunk;
        let mut batches = self.list_batches(&ledger);
        match behavior {
            Behavior::Mint => *batches.first_mut()? = self.inflate_batch(batches.first()?)?,
            Behavior::Overdraw
                if self.state.summary().hold_count > 0 && self.context.parent_hash.0[0] > 64 =>
            {
                return self.misuse_hold(&batches);
            }
            Behavior::Overdraw => self.inflate_balance()?,
            Behavior::ForgeSignature
                if spec.genesis().controllers.is_some() && self.context.parent_hash.0[0] > 64 =>
            {
                return self.exceed_authority(&batches);
            }
            Behavior::ForgeSignature => {
                self.set_transfer(Amount(1));
                let signature = SecretKey::from_seed(&[0; 32]).sign(&self.context.parent_hash);
                self.transactions[0].signatures.iter_mut().for_each(|one| *one = signature);
            }
            Behavior::ForgeCoSignature => self.set_forged_payment()?,
            Behavior::RepeatPayment => return self.repeat_payment(&batches),
            Behavior::ReplayReceipt => {
                let earlier = self.chain.find_head(previous.height.saturating_sub(1))?.ledger();
                batches = Some(self.list_batches(earlier)).filter(|batches| !batches.is_empty())?;
                self.replace_ledger(ledger.shards(), earlier)?;
            }
            Behavior::SkipReceipt => {
                self.replace_ledger(ledger.shards(), &LedgerState::from_genesis(&spec))?;
                self.transactions.clear();
            }
            Behavior::DeclinePrematurely => {
                let inbox = ledger.get_inbox(self.state.shard());
                let entry = inbox.first().filter(|entry| entry.credit_height.is_some())?;
                self.spend_credit(*batches.first()?.get_unapplied_credits(entry).first()?)?;
                self.replace_ledger(ledger.shards(), &LedgerState::from_genesis(&spec))?;
            }
            _ => drop(self.transactions.pop()?),
        }
        let candidates = self.list_candidates(&spec);
        build_chunk(&self.context, &self.state, &batches, &candidates, 1 << 20, false).ok()
    }

    /// The builder skips a repeat, so this builds a placeholder with a nonce and edits the witness.
    fn repeat_payment(mut self, batches: &[Arc<VerifiedBatch>]) -> Option<BuiltChunk> {
        let (spec, summary) = (self.context.spec.clone(), self.state.summary());
        if summary.payments.unpruned_chunk_count >= count_retention_chunks(&spec) {
            return None;
        }
        let expiry_height = self.get_min_expiry_height();
        let is_recorded = self.context.parent_hash.0[0].is_multiple_of(2);
        let originals = match is_recorded {
            true => {
                &self
                    .chain
                    .find_chunk(self.state.shard(), summary.last_chunk.height)?
                    .body
                    .transactions
            }
            false => &self.transactions,
        };
        // The placeholder has a nonce, which excludes co-signers.
        let mut originals =
            originals.iter().filter(|signed| signed.signatures.find_single().is_some());
        let (original, payment_id) = originals.find_map(|signed| {
            Some((signed.clone(), signed.transaction.replay_key.get_payment_id()?))
        })?;
        let repeat = Transaction { expiry_height, ..original.transaction.clone() };
        let (from, sender) = (repeat.from, self.state.get_account(&spec, repeat.from)?);
        let replay_key = sender.authority.nonces.get_next_nonce().into();
        let [placeholder, repeat] = [Transaction { replay_key, ..repeat.clone() }, repeat]
            .map(|transaction| self.sign_transaction(transaction));
        let (pattern, mut replacement) = (encode(&placeholder), encode(&repeat));
        self.transactions = vec![original, placeholder];
        if is_recorded {
            self.transactions.remove(0);
            replacement.extend(self.state.payments().prove_records(&[(from, payment_id)]).ok()?);
        }
        self.build_edited_chunk(batches, &pattern, &replacement)
    }

    /// Appends a transaction that its sender may not send, with the leaves of a placeholder.
    fn exceed_authority(mut self, batches: &[Arc<VerifiedBatch>]) -> Option<BuiltChunk> {
        let (spec, expiry_height) = (self.context.spec.clone(), self.get_min_expiry_height());
        let account = AccountId::from_leaf_index(self.state.shard(), 2, spec.shard_count());
        let controller = spec.find_controller(account, self.context.ledger.height().next())?;
        let sign = |from, nonce_offset, operation, keys: Option<(u8, &[_])>| {
            let authority = self.state.find_authority(&spec, from)?;
            let replay_key = Nonce(authority.nonces.get_next_nonce().0 + nonce_offset).into();
            let transaction = Transaction { from, replay_key, expiry_height, operation };
            Some(sign_with_keys(transaction, spec.signing_domain(), |_| {
                (keys.unwrap_or(authority.get_keys()), authority.get_key_generation())
            }))
        };
        let build_change = |change| Operation::ChangeAccount { account, change };
        let (currency, amount, reference) = (CurrencyId(0), Amount(1), Reference::default());
        let transfer = Operation::Transfer { to: controller, currency, amount, reference };
        let [.., keys, _] = list_key_sets();
        let (first, forged) = match self.context.parent_hash.0[1] % 3 {
            0 => (
                sign(controller, 0, build_change(AccountChange::Freeze), None)?,
                sign(account, 0, transfer, None)?,
            ),
            1 => (
                sign(account, 0, build_change(AccountChange::SetKeys(keys.clone())), None)?,
                sign(account, 1, transfer, Some((1, keys.public_keys())))?,
            ),
            _ => (
                sign(controller, 0, build_change(AccountChange::Reopen), None)?,
                sign(account, 0, build_change(AccountChange::Freeze), None)?,
            ),
        };
        let [anchor, placeholder] = [1, 2]
            .map(|offset| sign(controller, offset, build_change(AccountChange::Reopen), None));
        let (anchor, placeholder) = (anchor?, placeholder?);
        let pattern = encode(&placeholder);
        self.transactions = vec![first, anchor, placeholder];
        self.build_edited_chunk(batches, &pattern, &encode(&forged))
    }

    /// Appends an invalid end of an open hold, with the leaves of a declined settlement.
    fn misuse_hold(mut self, batches: &[Arc<VerifiedBatch>]) -> Option<BuiltChunk> {
        let (spec, expiry_height) = (self.context.spec.clone(), self.get_min_expiry_height());
        let holds =
            self.state.iter_accounts().flat_map(|account| account.authority.get_open_holds());
        let hold = holds
            .filter(|hold| hold.id.from != hold.terms.settler)
            .max_by_key(|hold| hold.terms.expires_at_ms)?
            .clone();
        let sign = |from, nonce_offset, settlement: Settlement| {
            let nonces = &self.state.find_authority(&spec, from)?.nonces;
            let (replay_key, operation) =
                (Nonce(nonces.get_next_nonce().0 + nonce_offset).into(), settlement.into());
            Some(self.sign_transaction(Transaction { from, replay_key, expiry_height, operation }))
        };
        let (settler, mut altered) = (hold.terms.settler, Settlement::full(hold.clone()));
        altered.hold.terms.expires_at_ms = 0;
        let forged = match self.context.parent_hash.0[1] % 6 {
            0 | 4 | 5 if hold.terms.expires_at_ms >= self.context.parent_timestamp_ms => {
                hold.into_release(expiry_height)
            }
            1 => sign(hold.id.from, 0, Settlement::full(hold))?,
            2 => {
                let mut settlement = Settlement::full(hold);
                settlement.amounts[0].0 += 1;
                sign(settler, 1, settlement)?
            }
            _ => altered.hold.clone().into_release(expiry_height),
        };
        let (anchor, placeholder) =
            (sign(settler, 0, altered.clone())?, sign(settler, 1, altered)?);
        let pattern = encode(&placeholder);
        self.transactions = vec![anchor, placeholder];
        self.build_edited_chunk(batches, &pattern, &encode(&forged))
    }

    /// Builds the chunk of the transactions, and replaces `pattern` in its witness.
    fn build_edited_chunk(
        &self,
        batches: &[Arc<VerifiedBatch>],
        pattern: &[u8],
        replacement: &[u8],
    ) -> Option<BuiltChunk> {
        let candidates = self.list_candidates(&self.context.spec);
        let mut built =
            build_chunk(&self.context, &self.state, batches, &candidates, 1 << 20, false).ok()?;
        replace_bytes(&mut built.witness, pattern, replacement)?;
        // Only a validator that lacks the violated check gets as far as the chunk hash.
        if let Err(WitnessError::Execution(ExecutionError::ChunkHash { actual, expected })) =
            validate_witness(&self.context, &built.witness)
        {
            replace_bytes(&mut built.witness, &actual.0, &expected.0)?;
            built.chunk = validate_witness(&self.context, &built.witness).ok()?;
        }
        Some(built)
    }

    fn sign_transaction(&self, transaction: Transaction) -> SignedTransaction {
        let spec = &self.context.spec;
        let get_keys = |account| {
            let authority = self.state.find_authority(spec, account).expect("a signer exists");
            (authority.get_keys(), authority.get_key_generation())
        };
        sign_with_keys(transaction, spec.signing_domain(), get_keys)
    }

    fn get_min_expiry_height(&self) -> Height {
        let ledger = &self.context.ledger;
        ledger.rules().version.get_last_inclusion_height(ledger.height().next())
    }

    fn list_batches(&self, ledger: &LedgerState) -> Vec<Arc<VerifiedBatch>> {
        let spec = &self.context.spec;
        let inbox = ledger.get_inbox(self.state.shard());
        let batches = inbox.iter().filter_map(|entry| {
            let source = self.chain.find_chunk(entry.id.source, entry.debit_height)?;
            let mut deliveries = derive_deliveries(spec, source).into_iter();
            let delivery = deliveries.find(|delivery| delivery.id == entry.id)?;
            VerifiedBatch::new(spec, delivery, &entry.receipts_root).ok().map(Arc::new)
        });
        batches.collect()
    }

    /// Marks every transaction as verified under the keys of its signers.
    fn list_candidates(&self, spec: &ChainSpec) -> Vec<Arc<VerifiedTransaction>> {
        let mark_verified = |signed: &SignedTransaction| {
            let find_authority = |account| self.state.find_authority(spec, account);
            let keys = resolve_signing_keys(signed, find_authority).ok()?;
            let hash = signed.transaction.compute_hash(spec.chain_id());
            Some(Arc::new(VerifiedTransaction { signed: signed.clone(), hash, keys }))
        };
        self.transactions.iter().filter_map(mark_verified).collect()
    }

    /// Replaces the transactions by a transfer from the shard's first account to its second.
    fn set_transfer(&mut self, amount: Amount) {
        let spec = &self.context.spec;
        let [from, to] = [0, 1]
            .map(|index| AccountId::from_leaf_index(self.state.shard(), index, spec.shard_count()));
        let sender = self.state.get_account(spec, from).expect("a shard has an account");
        let (currency, reference) = (CurrencyId(0), Reference::default());
        let transaction = Transaction {
            from,
            replay_key: sender.authority.nonces.get_next_nonce().into(),
            expiry_height: self.get_min_expiry_height(),
            operation: Operation::Transfer { to, currency, amount, reference },
        };
        self.transactions = vec![self.sign_transaction(transaction)];
    }

    /// Replaces the transactions by a payment that debits the shard's second account. That account's
    /// key signs, but as if for the first one.
    fn set_forged_payment(&mut self) -> Option<()> {
        let (spec, shard) = (&self.context.spec, self.state.shard());
        let [from, debited] =
            [0, 1].map(|index| AccountId::from_leaf_index(shard, index, spec.shard_count()));
        let transaction = Transaction {
            from,
            replay_key: PaymentId::new(
                self.context.parent_timestamp_ms,
                *self.context.parent_hash.0.first_chunk()?,
            )
            .into(),
            expiry_height: self.get_min_expiry_height(),
            operation: build_payment(&[(debited.0, from.0, 0, 1)], Some(u64::MAX)),
        };
        let hash = transaction.compute_hash(spec.chain_id());
        let (digest, mut signatures) =
            (transaction.compute_digest(spec.signing_domain(), &hash, from), Signatures::default());
        for (signer_index, account) in (0..).zip([from, debited]) {
            let signature =
                get_account_key(self.state.find_authority(spec, account)?.get_keys().1[0])
                    .sign(&digest);
            signatures.insert(KeySignature { signer_index, key_index: 0, signature });
        }
        self.transactions = vec![SignedTransaction { transaction, signatures }];
        self.context.ledger.rules().has(Feature::MultiLegPayments).then_some(())
    }

    /// Replaces the transactions by a transfer of the recipient's whole balance with `credit`.
    fn spend_credit(&mut self, Credit { account: from, currency, amount }: Credit) -> Option<()> {
        let spec = &self.context.spec;
        let sender = self.state.get_account(spec, from)?;
        let amount = Amount(sender.balances.get_unmasked(spec, from, currency).0 + amount.0);
        let transaction = Transaction {
            from,
            replay_key: sender.authority.nonces.get_next_nonce().into(),
            expiry_height: self.get_min_expiry_height(),
            operation: Operation::Transfer {
                to: from,
                currency,
                amount,
                reference: Reference::default(),
            },
        };
        self.transactions = vec![self.sign_transaction(transaction)];
        Some(())
    }

    fn inflate_balance(&mut self) -> Option<()> {
        let mut accounts: Vec<_> = self.state.iter_accounts().cloned().collect();
        accounts[0].balances.set(CurrencyId(0), FORGED_AMOUNT);
        self.set_transfer(FORGED_AMOUNT);
        self.state = self.state.replace_accounts(accounts);
        let ledger = self.context.ledger.clone();
        let mut shards = ledger.shards().to_vec();
        shards[self.state.shard().as_index()] = self.state.summary();
        self.replace_ledger(&shards, &ledger)
    }

    fn inflate_batch(&mut self, batch: &VerifiedBatch) -> Option<Arc<VerifiedBatch>> {
        let (spec, mut delivery) = (&self.context.spec, batch.delivery().clone());
        if let Operation::Transfer { amount, .. } = &mut delivery.transfers.first_mut()?.operation {
            *amount = FORGED_AMOUNT;
        }
        let error = VerifiedBatch::new(spec, delivery.clone(), batch.receipts_root()).err()?;
        let BatchError::ReceiptsRoot { actual, expected, .. } = error else { return None };
        let mut ledger_bytes = encode(&self.context.ledger);
        replace_bytes(&mut ledger_bytes, &expected.0, &actual.0)?;
        self.context.ledger = decode(&ledger_bytes).ok()?;
        VerifiedBatch::new(spec, delivery, &actual).ok().map(Arc::new)
    }

    /// Gives the context a ledger with `shards` and with the inboxes of `source`. The fields of a
    /// ledger are private, but its encoding starts with the height and the shards.
    fn replace_ledger(&mut self, shards: &[ShardSummary], source: &LedgerState) -> Option<()> {
        let mut bytes = encode(source);
        let prefix_bytes = count_encoded_bytes(&(source.position(), source.shards()));
        bytes.splice(..prefix_bytes, encode(&(self.context.ledger.position(), shards)));
        self.context.ledger = decode(&bytes).ok()?;
        Some(())
    }
}

fn replace_bytes(bytes: &mut Vec<u8>, pattern: &[u8], replacement: &[u8]) -> Option<()> {
    let offset = bytes.windows(pattern.len()).position(|window| window == pattern)?;
    bytes.splice(offset..offset + pattern.len(), replacement.iter().copied());
    Some(())
}
