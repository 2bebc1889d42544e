//! Random chains with every kind of transaction, omitted chunks, small byte budgets, and batches
//! that reach their destinations within the height or later.

use std::{collections::HashSet, sync::Arc};

use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{
    BuiltChunk, LedgerState, MAX_CREDIT_DELAY_BLOCKS, ShardState, VerifiedTransaction,
    derive_batches, derive_deliveries,
};
use basalt_trie::Trie;
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, Amount, CurrencyId, DeclineReason, Feature, Height, Operation, Outcome, Parameters,
    ProtocolVersion, ShardId,
};
use proptest::prelude::{ProptestConfig, proptest};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CURRENCY_COUNT: u8 = 5;
const MIN_APPLIED_CREDITS: u32 = 8;

pub struct RandomChain {
    pub fixture: TestLedger,
    random: ChaCha8Rng,
}

impl RandomChain {
    /// Even seeds have version 4, and odd ones version 5.
    pub fn new(seed: u64) -> Self {
        Self::from_version(seed, [ProtocolVersion::V4, ProtocolVersion::V5][seed as usize % 2])
    }

    pub fn from_version(seed: u64, version: ProtocolVersion) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let config = TestConfig {
            shard_count: 3,
            // Openings then cross a page boundary and add a trie level.
            accounts_per_shard: random.random_range(58..=66),
            currency_count: CURRENCY_COUNT,
            parameters: Parameters {
                max_expiry_blocks: 6,
                min_applied_credits: MIN_APPLIED_CREDITS,
                max_batch_credits: 5,
                ..Parameters::default()
            },
            ..TestConfig::default()
        };
        Self { fixture: TestLedger::from_version(&config, version), random }
    }

    fn generate_transaction(&mut self) -> Option<Arc<VerifiedTransaction>> {
        let Self { fixture, random } = self;
        let numbers = if random.random_bool(0.3) { 0..6 } else { 150..210 };
        let from = AccountId(random.random_range(numbers));
        if !fixture.ledger().has_account(from) {
            return None;
        }
        // Opened accounts start with the shared key, and a rotation switches to the other key.
        let mut keys = [derive_account_key(from), derive_account_key(AccountId(u64::MAX))];
        let shared_key = keys[1].get_public_key();
        let authority = &fixture.get_account(from).authority;
        if authority.public_key == shared_key {
            keys.reverse();
        }
        let operation = match random.random_range(0..11) {
            10 => {
                let shard = ShardId(random.random_range(0..3));
                build_transfer(AccountId::from_leaf_index(shard, u32::MAX, 3), 1)
            }
            0 => Operation::RotateKey { public_key: keys[1].get_public_key() },
            1..4 if from.0 < 3 => Operation::OpenAccount { public_key: shared_key },
            _ => Operation::Transfer {
                to: AccountId(random.random_range(120..240)),
                currency: CurrencyId(random.random_range(0..CURRENCY_COUNT)),
                amount: Amount(random.random_range(1..=5) * 250_000),
                reference: "r".repeat(random.random_range(0..3)).parse().unwrap(),
            },
        };
        let nonce =
            (authority.nonces.get_next_nonce().0 + random.random_range(0..8)).saturating_sub(3);
        Some(fixture.sign_with_key(fixture.build_transaction(from, nonce, operation), &keys[0]))
    }

    /// Builds the chunks of the next height, each with `inclusion_probability`.
    pub fn build_chunks(&mut self, inclusion_probability: f64) -> Vec<BuiltChunk> {
        let candidates: Vec<_> = (0..40).filter_map(|_| self.generate_transaction()).collect();
        let mut chunks = Vec::new();
        for shard in self.fixture.spec().iter_shards() {
            // Shard 0 always applies as few batches as the builder allows.
            let max_index = if shard.0 == 0 { 0 } else { 3 };
            let byte_budget = [0, 1500, 4000, usize::MAX][self.random.random_range(0..=max_index)];
            chunks.push(self.fixture.build_chunk(shard, &candidates, byte_budget));
        }
        let mut batches = self.fixture.list_batches(&chunks);
        batches.retain(|_| self.random.random());
        if !self.fixture.ledger().rules().has(Feature::CreditOverlay) {
            self.fixture.offer_batches(&mut chunks, &batches);
        }
        chunks.retain(|_| self.random.random_bool(inclusion_probability));
        chunks
    }
}

fn assert_supply_is_conserved(fixture: &TestLedger) {
    for (id, entry) in (0..).map(CurrencyId).zip(&fixture.spec().genesis().currencies) {
        let accounts = fixture.states.iter().flat_map(ShardState::iter_accounts);
        let balance_sum: u64 = accounts.map(|account| account.get_balance(id).0).sum();
        let credits = fixture.batches.values().flat_map(|batch| &batch.batch().credits);
        let in_flight: u64 =
            credits.filter(|credit| credit.currency == id).map(|credit| credit.amount.0).sum();
        assert_eq!(balance_sum + in_flight, entry.supply.0, "currency {id}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn witness_replay_and_audit_match_the_rebuilt_full_state(seed: u64) {
        let mut chain = RandomChain::new(seed);
        let mut outcomes = HashSet::new();
        for _ in 0..30 {
            let chunks = chain.build_chunks(0.9);
            let fixture = &mut chain.fixture;
            let mut audited_states = fixture.states.clone();
            let context = fixture.context.clone();
            // This call compares the result of each witness with its chunk.
            let included = fixture.include_chunks(&chunks);
            for (chunk, BuiltChunk { deliveries, .. }) in included.iter().zip(&chunks) {
                assert_eq!(chunk.header.body_hash, chunk.body.compute_hash());
let results = chunk.body.transactions.iter().zip(&chunk.body.outcomes);
let outcome_leaves = results.map(|(signed, outcome)| outcome.compute_leaf_hash(&signed.transaction.compute_hash(fixture.spec().chain_id())));
assert_eq!(chunk.header.outcomes_root, Trie::from_leaves(outcome_leaves.collect()).root());
                assert_eq!(&derive_deliveries(fixture.spec(), chunk), deliveries);
                let state = &mut audited_states[chunk.header.shard.as_index()];
                state.commit(state.audit_chunk(&context, chunk)?);
                outcomes.extend(chunk.body.outcomes.iter().copied());
            }
            assert_eq!(audited_states, fixture.states);
            for (state, summary) in fixture.states.iter().zip(fixture.ledger().shards()) {
                let rebuilt = ShardState::from_accounts(state.shard(), state.iter_accounts().cloned());
                assert_eq!(rebuilt.summary().state_root, summary.state_root);
            }
            for batch in chunks.iter().flat_map(|built| derive_batches(fixture.spec(), &built.chunk)) {
                let applied = included.iter().flat_map(|chunk| &chunk.body.incoming);
                let pending = fixture.batches.values().map(|pending| pending.batch());
                assert_eq!(applied.chain(pending).filter(|other| **other == batch).count(), 1);
            }
        }
        assert!(outcomes.iter().any(|outcome| matches!(outcome, Outcome::Opened(_))));
        assert!(outcomes.contains(&Outcome::Declined(DeclineReason::InsufficientFunds)));
        assert!(outcomes.contains(&Outcome::Declined(DeclineReason::UnknownRecipient)));
    }

    #[test]
    fn conserves_supply_and_credits_within_ten_blocks_under_omissions(
        seed: u64,
        inclusion_probability in 0.3..0.9,
    ) {
        let mut chain = RandomChain::new(seed);
        let mut last_stalled_heights = [Height(0); 3];
        for height in (1..80).map(Height) {
            let chunks = chain.build_chunks(inclusion_probability);
            let fixture = &mut chain.fixture;
            fixture.include_chunks(&chunks);
            assert_supply_is_conserved(fixture);
            let ledger = fixture.ledger().as_ref();
            assert_eq!(decode::<LedgerState>(&encode(ledger)).as_ref(), Ok(ledger));

            let mut pending_ids = Vec::new();
            for shard in fixture.spec().iter_shards() {
                if ledger.is_stalled(shard) {
                    last_stalled_heights[shard.as_index()] = height;
                }
                let inbox = ledger.get_inbox(shard);
                let credit_count: u16 = inbox.iter().map(|entry| entry.credit_count).sum();
                assert!(u32::from(credit_count) <= 2 * MIN_APPLIED_CREDITS);
                pending_ids.extend(inbox.iter().map(|entry| entry.id));
            }
            pending_ids.sort();
            assert!(pending_ids.iter().eq(fixture.batches.keys()));
            for id in pending_ids {
                let has_stalled = last_stalled_heights[id.destination.as_index()] >= id.height;
                let age = height.count_blocks_since(id.height);
                assert!(has_stalled || age < MAX_CREDIT_DELAY_BLOCKS, "{id:?} at {height}");
            }
        }
    }
}
