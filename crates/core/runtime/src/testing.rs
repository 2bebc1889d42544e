//! A small ledger with derived keys, for tests and benchmarks. Its functions panic on failure.
//!
//! Accounts `0..shard_count` are the registrars. Every genesis account holds [`OPENING_BALANCE`] of
//! every currency and has the key [`derive_account_key`].

use std::{collections::BTreeMap, sync::Arc};

use basalt_ledger::TransactionRules;
use basalt_types::{
    AccountId, AggregateSignature, Amount, BatchId, Bitmap, BlockBody, BlsSecretKey, BlsSignature,
    ChainSpec, Chunk, CommitteeSize, Controllers, Currency, CurrencyId, GENESIS_VERSION, Genesis,
    GenesisShard, GenesisValidator, Hash, HashDomain, Height, Hold, IncludedChunk, KeySet,
    KeySignature, Leg, Legs, Nonce, Operation, Parameters, Payment, PaymentId, ReceiptBatch,
    Reference, SecretKey, ShardId, Signatures, SignedTransaction, Transaction, ValidatorId,
};

use crate::{
    Account, BuiltChunk, ChunkContext, LedgerState, ShardState, VerifiedBatch, VerifiedTransaction,
    build_chunk, validate_witness,
};

/// The genesis balance of every account in every currency.
pub const OPENING_BALANCE: Amount = Amount(1_000_000);

fn derive_seed(purpose: &str, number: u64) -> [u8; 32] {
    Hash::from_value(HashDomain::DerivedKey, &("fixture", purpose, number)).0
}

/// Returns the genesis key of `account`.
pub fn derive_account_key(account: AccountId) -> SecretKey {
    SecretKey::from_seed(&derive_seed("account", account.0))
}

/// Returns the consensus key of `validator`.
pub fn derive_consensus_key(validator: ValidatorId) -> BlsSecretKey {
    BlsSecretKey::from_seed(&derive_seed("consensus", validator.0.into()))
}

/// Returns the network key of `validator`.
pub fn derive_network_key(validator: ValidatorId) -> SecretKey {
    SecretKey::from_seed(&derive_seed("network", validator.0.into()))
}

/// Returns a transfer of `amount` in currency 0, without a reference.
pub fn build_transfer(to: AccountId, amount: u64) -> Operation {
    let (currency, reference) = (CurrencyId(0), Reference::default());
    Operation::Transfer { to, currency, amount: Amount(amount), reference }
}

/// Returns a payment of `legs`, each with its debited account, recipient, currency index and amount.
pub fn build_payment(legs: &[(u64, u64, u8, u64)], valid_until_ms: Option<u64>) -> Operation {
    let legs = legs.iter().map(|&(from, to, currency, amount)| Leg {
        from: AccountId(from),
        to: AccountId(to),
        currency: CurrencyId(currency),
        amount: Amount(amount),
    });
    let legs = Legs::new(legs).expect("a test has from 1 to 16 legs");
    Payment { legs, valid_until_ms, reference: Default::default() }.into()
}

/// Returns the terms of a hold of `legs`, which are as in [`build_payment`].
pub fn build_hold(legs: &[(u64, u64, u8, u64)], settler: AccountId, expires_at_ms: u64) -> Hold {
    let legs = build_payment(legs, None).find_legs().expect("a payment has legs").clone();
    Hold { legs, settler, expires_at_ms, valid_until_ms: None, reference: Reference::default() }
}

/// Signs `transaction` for each of its signers, with the only key of that account.
pub fn sign_for_signers<K: std::borrow::Borrow<SecretKey>>(
    transaction: Transaction,
    spec: &ChainSpec,
    get_key: impl Fn(AccountId) -> K,
) -> SignedTransaction {
    let (hash, mut signatures) = (transaction.compute_hash(spec.chain_id()), Signatures::default());
    for (signer_index, account) in (0..).zip(transaction.list_signers()) {
        let digest = transaction.compute_digest(spec.signing_domain(), &hash, account);
        let signature = get_key(account).borrow().sign(&digest);
        signatures.insert(KeySignature { signer_index, key_index: 0, signature });
    }
    SignedTransaction { transaction, signatures }
}

/// Returns a body with the endorsed forms of `chunks`, and empty certificates.
pub fn build_block_body(chunks: &[BuiltChunk]) -> BlockBody {
    let chunks = chunks.iter().map(|built| IncludedChunk {
        header: built.chunk.header.clone(),
        committee: 0.into(),
        endorsements: AggregateSignature {
            signers: Bitmap::default(),
            signature: BlsSignature([0; 48]),
        },
        witness_bytes: 0,
        certified_after_ms: 0,
        dropped_credits: None,
        inbox: None,
    });
    BlockBody { chunks: chunks.collect(), ..BlockBody::default() }
}

impl ShardState {
    /// Returns a state with `accounts`, and with the latest chunk and the payment set of this one.
    pub fn replace_accounts(&self, accounts: Vec<Account>) -> Self {
        let (last_chunk, payments) = (self.last_chunk, self.payments.clone());
        Self { last_chunk, payments, ..Self::from_accounts(self.shard, accounts) }
    }
}

/// The dimensions of a [`TestLedger`].
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct TestConfig {
    pub shard_count: u16,
    pub accounts_per_shard: u32,
    pub currency_count: u8,
    /// Validator `v` has stake 100 and stores shard `v % shard_count`.
    pub replicas_per_shard: u16,
    pub parameters: Parameters,
}

impl Default for TestConfig {
    fn default() -> Self {
        Self {
            shard_count: 4,
            accounts_per_shard: 16,
            currency_count: 2,
            replicas_per_shard: 2,
            parameters: Parameters::default(),
        }
    }
}

impl TestConfig {
    /// Builds the genesis state of `shard`.
    pub fn build_state(&self, shard: ShardId) -> ShardState {
        let accounts = (0..self.accounts_per_shard).map(|index| {
            let key =
                derive_account_key(AccountId::from_leaf_index(shard, index, self.shard_count));
            let balances = (0..self.currency_count).map(|id| (CurrencyId(id), OPENING_BALANCE));
            Account::new(key.get_public_key(), balances)
        });
        ShardState::from_accounts(shard, accounts)
    }

    /// Builds the genesis whose shards are `states`. Currency 0 is USD and currency 1 is EUR.
    pub fn build_genesis(&self, states: &[ShardState]) -> Genesis {
        let currencies = (0..self.currency_count).map(|id| {
            let accounts = states.iter().flat_map(ShardState::iter_accounts);
            let supply =
                Amount(accounts.map(|account| account.get_balance(CurrencyId(id)).0).sum());
            let code = match id {
                0 => "USD".into(),
                1 => "EUR".into(),
                _ => format!("X{id:02}"),
            };
            Currency { code, decimals: 2, supply, treasury: AccountId(0) }
        });
        let shards = states.iter().map(ShardState::summary).map(|summary| GenesisShard {
            state_root: summary.state_root,
            account_count: summary.account_count,
        });
        let validators = (0..self.shard_count * self.replicas_per_shard).map(|id| {
            let consensus_key = derive_consensus_key(ValidatorId(id));
            GenesisValidator {
                consensus_key: consensus_key.get_public_key(),
                possession_proof: consensus_key.prove_possession(),
                network_key: derive_network_key(ValidatorId(id)).get_public_key(),
                stake: 100,
                region: "local".into(),
                shards: vec![ShardId(id % self.shard_count)],
            }
        });
        Genesis {
            version: GENESIS_VERSION,
            name: "fixture".into(),
            parameters: self.parameters.clone(),
            committee_sizes: vec![CommitteeSize { seat_count: 4, quorum: 3 }],
            currencies: currencies.collect(),
            first_registrar_account: AccountId(0),
            shards: shards.collect(),
            validators: validators.collect(),
            controllers: None,
        }
    }
}

/// All shards of a chain, advanced without blocks or consensus.
#[derive(Clone, Debug)]
pub struct TestLedger {
    /// The context of the next chunks. A test with real blocks replaces `parent_hash`.
    pub context: ChunkContext,
    /// Indexed by shard.
    pub states: Vec<ShardState>,
    /// The batches that are debited and not yet wholly applied.
    pub batches: BTreeMap<BatchId, Arc<VerifiedBatch>>,
    /// Whether [`Self::build_all_chunks`] and [`Self::advance`] use [`Self::offer_batches`].
    pub has_same_block_credits: bool,
    /// The history of the blocks that a test has built, from the first one with records.
    pub history: Option<crate::HistoryFrontier>,
}

impl Default for TestLedger {
    fn default() -> Self {
        Self::new(&TestConfig::default())
    }
}

impl TestLedger {
    /// Creates a ledger at height 0.
    pub fn new(config: &TestConfig) -> Self {
        Self::from_version(config, GENESIS_VERSION)
    }

    /// Creates a ledger at height 0 whose genesis has `version`.
    pub fn from_version(config: &TestConfig, version: basalt_types::ProtocolVersion) -> Self {
        let states: Vec<_> =
            (0..config.shard_count).map(|id| config.build_state(ShardId(id))).collect();
        let parameters = config.parameters.clone().convert_to_version(version);
        Self::from_genesis(Genesis { version, parameters, ..config.build_genesis(&states) }, states)
    }

    /// Creates a ledger at height 0 in which the second account of each shard is its controller.
    pub fn with_controllers(config: &TestConfig, recovery_delay_ms: u64) -> Self {
        let states =
            Vec::from_iter((0..config.shard_count).map(|id| config.build_state(ShardId(id))));
        let accounts = (config.shard_count..2 * config.shard_count).map(|id| AccountId(id.into()));
        let controllers = Some(Controllers { accounts: accounts.collect(), recovery_delay_ms });
        Self::from_genesis(Genesis { controllers, ..config.build_genesis(&states) }, states)
    }

    /// Creates a ledger at height 0 from `genesis` and the matching `states`.
    pub fn from_genesis(genesis: Genesis, states: Vec<ShardState>) -> Self {
        let spec = Arc::new(ChainSpec::new(genesis).expect("the genesis must be valid"));
        let ledger = Arc::new(LedgerState::from_genesis(&spec));
        let context = ChunkContext {
            parent_hash: *spec.chain_id(),
            parent_timestamp_ms: 0,
            spec,
            ledger,
            last_opening_height: Height(0),
        };
        Self {
            context,
            states,
            batches: BTreeMap::new(),
            has_same_block_credits: false,
            history: None,
        }
    }

    /// The chain.
    pub fn spec(&self) -> &Arc<ChainSpec> {
        &self.context.spec
    }

    /// The ledger after the latest height.
    pub fn ledger(&self) -> &Arc<LedgerState> {
        &self.context.ledger
    }

    /// Returns the account `id`.
    pub fn get_account(&self, id: AccountId) -> &Account {
        let state = &self.states[self.spec().get_shard(id).as_index()];
        state.get_account(self.spec(), id).expect("the account must exist")
    }

    /// Returns the balance of `id` in currency 0.
    pub fn get_balance(&self, id: AccountId) -> Amount {
        self.get_account(id).get_balance(CurrencyId(0))
    }

    /// Returns a transaction that expires `max_expiry_blocks` after the latest height.
    pub fn build_transaction(
        &self,
        from: AccountId,
        nonce: u64,
        operation: Operation,
    ) -> Transaction {
        let max_expiry_blocks = self.spec().parameters().max_expiry_blocks;
        let expiry_height = self.ledger().height().saturating_add(max_expiry_blocks.into());
        Transaction { from, replay_key: Nonce(nonce).into(), expiry_height, operation }
    }

    /// Signs `transaction` with `key`.
    pub fn sign_with_key(
        &self,
        transaction: Transaction,
        key: &SecretKey,
    ) -> Arc<VerifiedTransaction> {
        let hash = transaction.compute_hash(self.spec().chain_id());
        let signed = transaction.sign(self.spec().signing_domain(), key);
        Arc::new(VerifiedTransaction { signed, hash, keys: key.get_public_key().into() })
    }

    /// Signs `transaction` with `keys`, which belong to the sender's `key_set`.
    pub fn sign_with_key_set(
        &self,
        transaction: Transaction,
        key_set: &KeySet,
        keys: &[SecretKey],
    ) -> Arc<VerifiedTransaction> {
        let hash = transaction.compute_hash(self.spec().chain_id());
        let digest =
            transaction.compute_digest(self.spec().signing_domain(), &hash, transaction.from);
        let generation = self.get_account(transaction.from).authority.get_key_generation();
        let key_set_id =
            transaction.replay_key.bind_key_generation(key_set.find_covered_id(), generation);
        let digest = basalt_types::bind_digest(digest, key_set_id);
        let signatures =
            Signatures::from_iter(
                keys.iter().map(|key| KeySignature {
                    signer_index: 0,
                    key_index: key_set
                        .find_key_index(key.get_public_key())
                        .expect("the set must have the key"),
                    signature: key.sign(&digest),
                }),
            );
        let keys = signatures
            .as_slice()
            .iter()
            .map(|one| key_set.public_keys()[usize::from(one.key_index)])
            .map(|public_key| crate::SigningKey { public_key, key_set_id })
            .collect();
        Arc::new(VerifiedTransaction {
            signed: SignedTransaction { transaction, signatures },
            hash,
            keys,
        })
    }

    /// Signs `operation` with the genesis key of `from`.
    pub fn sign_operation(
        &self,
        from: AccountId,
        nonce: u64,
        operation: Operation,
    ) -> Arc<VerifiedTransaction> {
        self.sign_with_key(
            self.build_transaction(from, nonce, operation),
            &derive_account_key(from),
        )
    }

    /// Signs `operation` under `payment_id` with the genesis keys of `from` and any co-signers.
    pub fn sign_payment(
        &self,
        from: AccountId,
        payment_id: PaymentId,
        operation: Operation,
    ) -> Arc<VerifiedTransaction> {
        let transaction = Transaction {
            replay_key: payment_id.into(),
            ..self.build_transaction(from, 0, operation)
        };
        self.sign_for_all(transaction)
    }

    /// Signs `transaction` with the genesis key of each of its signers.
    pub fn sign_for_all(&self, transaction: Transaction) -> Arc<VerifiedTransaction> {
        let hash = transaction.compute_hash(self.spec().chain_id());
        let signers = transaction.list_signers();
        let keys = signers.iter().map(|&account| derive_account_key(account).get_public_key());
        let signed = sign_for_signers(transaction, self.spec(), derive_account_key);
        let keys = keys.map(|public_key| crate::SigningKey { public_key, key_set_id: None });
        Arc::new(VerifiedTransaction { signed, hash, keys: keys.collect() })
    }

    /// Signs a transfer in currency 0 with the genesis key of `from`.
    pub fn sign_transfer(
        &self,
        from: AccountId,
        to: AccountId,
        amount: u64,
        nonce: u64,
    ) -> Arc<VerifiedTransaction> {
        self.sign_operation(from, nonce, build_transfer(to, amount))
    }

    /// Builds the next chunk of `shard` from its pending batches and its senders' `candidates`.
    pub fn build_chunk(
        &self,
        shard: ShardId,
        candidates: &[Arc<VerifiedTransaction>],
        byte_budget: usize,
    ) -> BuiltChunk {
        let batches = self.batches.values().filter(|batch| batch.batch().id.destination == shard);
        let batches: Vec<_> = batches.cloned().collect();
        let mut candidates = candidates.to_vec();
        candidates.retain(|entry| self.spec().get_shard(entry.signed.transaction.from) == shard);
        let state = &self.states[shard.as_index()];
        build_chunk(&self.context, state, &batches, &candidates, byte_budget, false)
            .expect("every pending batch is available")
    }

    /// Returns the batches that `chunks` emit.
    pub fn list_batches<'a>(
        &self,
        chunks: impl IntoIterator<Item = &'a BuiltChunk>,
    ) -> Vec<Arc<VerifiedBatch>> {
        let batches = chunks.into_iter().flat_map(|BuiltChunk { chunk, deliveries, .. }| {
            deliveries.iter().map(|delivery| {
                VerifiedBatch::new(self.spec(), delivery.clone(), &chunk.header.receipts_root)
            })
        });
        batches.map(|batch| Arc::new(batch.expect("the proof must hold"))).collect()
    }

    /// Converts each of `chunks` to the credited form that releases through 0.4.0 produced, with the
    /// credits that it can take from `batches`. It changes nothing under the credit overlay.
    pub fn offer_batches(&self, chunks: &mut [BuiltChunk], batches: &[Arc<VerifiedBatch>]) {
        for BuiltChunk { chunk, .. } in chunks {
            let (header, inbox) = (&chunk.header, self.ledger().get_inbox(chunk.header.shard));
            let is_applicable = |&&ReceiptBatch { id, .. }: &&ReceiptBatch| {
                let mut older = inbox.iter().filter(|entry| entry.id.source == id.source);
                (id.height, id.destination) == (header.height, header.shard)
                    && older.all(|entry| header.covers_batch(entry.id))
            };
            let mut selected =
                Vec::from_iter(batches.iter().filter(|verified| is_applicable(&verified.batch())));
            selected.sort_by_key(|verified| verified.batch().id);
            if !selected.is_empty() && !header.version.has(basalt_types::Feature::CreditOverlay) {
                self.credit_batches(chunk, &selected);
            }
        }
    }

    fn credit_batches(&self, chunk: &mut Chunk, batches: &[&Arc<VerifiedBatch>]) {
        let roots = batches.iter().map(|one| (one.batch().id.source, *one.receipts_root()));
        chunk.body.incoming.extend(batches.iter().map(|verified| verified.batch().clone()));
        chunk.header.add_same_block_credits(basalt_types::DroppedCredits {
            sources: basalt_types::CreditedSources::new(self.spec().shard_count(), roots),
            credit_root: Hash::default(),
            credit_body_hash: chunk.body.compute_hash(),
        });
        // The error of the replay has the root.
        match self.states[chunk.header.shard.as_index()].execute_certified(self.spec(), chunk) {
            Err(crate::ExecutionError::StateRoot { expected, .. }) => {
                chunk.header.state_root = expected
            }
            result => panic!("the credited form must execute: {:?}", result.err()),
        }
    }

    /// Builds the next chunk of every shard, in the form that a committee would endorse.
    pub fn build_all_chunks(&self, candidates: &[Arc<VerifiedTransaction>]) -> Vec<BuiltChunk> {
        let build = |shard| self.build_chunk(shard, candidates, usize::MAX);
        let mut chunks = Vec::from_iter(self.spec().iter_shards().map(build));
        if self.has_same_block_credits {
            let batches = self.list_batches(&chunks);
            self.offer_batches(&mut chunks, &batches);
        }
        chunks
    }

    /// Advances by one height that includes `built_chunks`, after validating the witnesses of those
    /// that are not late.
    /// Returns the form of each that took effect.
    pub fn include_chunks(&mut self, built_chunks: &[BuiltChunk]) -> Vec<Chunk> {
        let (spec, mut body) = (self.spec().clone(), build_block_body(built_chunks));
        self.ledger().choose_chunk_forms(&mut body);
        let emitted = self.list_batches(built_chunks);
        self.batches.extend(emitted.into_iter().map(|batch| (batch.batch().id, batch)));
        let mut chunks = Vec::new();
        for (built, included) in built_chunks.iter().zip(&body.chunks) {
            if included.header.delay_blocks == 0 {
                let mut expected = built.chunk.clone();
                expected.drop_same_block_credits();
                assert_eq!(validate_witness(&self.context, &built.witness), Ok(expected));
            }
            let chunk = built.chunk.clone().into_form(included.header.compute_pointer());
            let chunk = chunks.push_mut(chunk.expect("a block holds a form of the chunk"));
            let state = &mut self.states[chunk.header.shard.as_index()];
            state.commit(state.execute_certified(&spec, chunk).expect("the chunk must execute"));
            for batch in &chunk.body.incoming {
                let pending =
                    self.batches.get(&batch.id).expect("an applied batch must be pending");
                let credits = &pending.batch().credits;
                let inbox = self.context.ledger.get_inbox(batch.id.destination);
                let entry = inbox.iter().find(|entry| entry.id == batch.id);
                let start =
                    entry.map_or(0, |entry| credits.len() - usize::from(entry.credit_count));
                assert!(credits[start..].starts_with(&batch.credits));
                assert_eq!(pending.batch().details_hash, batch.details_hash);
                if start + batch.credits.len() == credits.len() {
                    self.batches.remove(&batch.id);
                }
            }
        }
        let headers: Vec<_> = chunks.iter().map(|chunk| &chunk.header).collect();
        let ledger = self.ledger().apply_headers(&spec, &headers);
        let mut ledger = ledger.expect("headers must be valid");
        ledger.update_pauses(&spec, 1000);
        self.context.parent_hash = Hash::from_value(HashDomain::ChainState, &ledger);
        if ledger.count_accounts() > self.ledger().count_accounts() {
            self.context.last_opening_height = ledger.height();
        }
        self.context.ledger = Arc::new(ledger);
        self.context.parent_timestamp_ms += 1000;
        chunks
    }

    /// Advances by one height with a chunk of every shard, and returns the chunks in shard order.
    pub fn advance(&mut self, candidates: &[Arc<VerifiedTransaction>]) -> Vec<BuiltChunk> {
        self.advance_without(&[], candidates)
    }

    /// Like [`Self::advance`], without chunks of `omitted_shards`. Those still offer their batches,
    /// so a returned `chunk` may be a fallback form.
    pub fn advance_without(
        &mut self,
        omitted_shards: &[ShardId],
        candidates: &[Arc<VerifiedTransaction>],
    ) -> Vec<BuiltChunk> {
        let mut chunks = self.build_all_chunks(candidates);
        chunks.retain(|built| !omitted_shards.contains(&built.chunk.header.shard));
        for (chunk, built) in self.include_chunks(&chunks).into_iter().zip(&mut chunks) {
            built.chunk = chunk;
        }
        chunks
    }
}
