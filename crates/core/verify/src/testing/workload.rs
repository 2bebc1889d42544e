//! Random chains with every kind of transaction, and with omitted, late and minimal chunks.

use std::{collections::BTreeMap, sync::Arc};

use basalt_ledger::{LOCK_LEAF_INDEX, VerifiedTransaction};
use basalt_runtime::BuiltChunk;
use basalt_runtime::testing::{
    OPENING_BALANCE, TestConfig, build_payment, build_transfer, derive_account_key,
};
use basalt_types::{
    AccountId, Amount, CurrencyId, Height, MAX_INCLUSION_DELAY_BLOCKS, Operation, PaymentId,
    ProtocolVersion, ShardId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::TestChain;

const SHARD_COUNT: u16 = 3;
/// Enough for a batch with two segments.
const ACCOUNTS_PER_SHARD: u32 = 40;
/// Most transactions are among this many accounts.
const ACTIVE_ACCOUNT_COUNT: u64 = 7;

impl TestChain {
    /// Returns a chain of `height_count` random blocks, whose records start at `first_height`.
    pub fn generate(seed: u64, first_height: Height, height_count: u64) -> Self {
        let (shard_count, accounts_per_shard) = (SHARD_COUNT, ACCOUNTS_PER_SHARD);
        let config = TestConfig { shard_count, accounts_per_shard, ..TestConfig::default() };
        let version =
            if first_height > Height(1) { ProtocolVersion::V4 } else { ProtocolVersion::V5 };
        let (mut chain, mut random) =
            (Self::new(&config, version), ChaCha8Rng::seed_from_u64(seed));
        let mut payment_random = ChaCha8Rng::seed_from_u64(!seed);
        let mut omitted_chunks = BTreeMap::<ShardId, BuiltChunk>::new();
        for height in (1..=height_count).map(Height) {
            if height == first_height && height > Height(1) {
                omitted_chunks.clear();
                chain.activate_records();
                continue;
            }
            let (mut candidates, mut chunks) = (chain.draw_transactions(&mut random), Vec::new());
            if height >= first_height {
                candidates.extend((0..2).map(|_| chain.draw_payment(&mut payment_random)));
            }
            for shard in chain.spec().iter_shards() {
                // Before version 5, an opening invalidates a late chunk with an unknown recipient.
                let late_chunk =
                    omitted_chunks.remove(&shard).filter(|BuiltChunk { chunk, .. }| {
                        let delay_blocks = height.count_blocks_since(chunk.header.height);
                        delay_blocks <= MAX_INCLUSION_DELAY_BLOCKS.into()
                            && chunk.header.unknown_recipients.is_empty()
                    });
                let byte_budget = if random.random_ratio(1, 4) { 0 } else { usize::MAX };
                let built = late_chunk
                    .unwrap_or_else(|| chain.ledger.build_chunk(shard, &candidates, byte_budget));
                if random.random_ratio(3, 10) {
                    omitted_chunks.insert(shard, built);
                } else {
                    chunks.push(built);
                }
            }
            chain.include_chunks(&chunks);
        }
        chain
    }

    /// Returns the accounts that [`Self::generate`] uses most, and the first ones that it can open.
    pub fn list_active_accounts(&self) -> Vec<AccountId> {
        let first_opened = u64::from(SHARD_COUNT) * u64::from(ACCOUNTS_PER_SHARD);
        (0..ACTIVE_ACCOUNT_COUNT).chain(first_opened..first_opened + 3).map(AccountId).collect()
    }

    /// Returns a payment whose legs may repeat an account, overdraw it or name an unopened recipient.
    /// Its sender may have no leg.
    fn draw_payment(&self, random: &mut ChaCha8Rng) -> Arc<VerifiedTransaction> {
        let (accounts, shard) =
            (self.list_active_accounts(), random.random_range(0..SHARD_COUNT.into()));
        let draw_signer =
            |random: &mut ChaCha8Rng| shard + u64::from(SHARD_COUNT) * random.random_range(0..2);
        let legs = Vec::from_iter((0..random.random_range(1..=5)).map(|_| {
            let recipient_count = if random.random_ratio(1, 4) {
                accounts.len()
            } else {
                ACTIVE_ACCOUNT_COUNT as usize
            };
            let to = accounts[random.random_range(0..recipient_count)];
            let amount = if random.random_ratio(1, 16) {
                2 * OPENING_BALANCE.0
            } else {
                random.random_range(1..1000)
            };
            (draw_signer(random), to.0, random.random_range(0..2), amount)
        }));
        let deadline_ms = if random.random_ratio(1, 10) { 1 } else { u64::MAX >> 16 };
        let payment_id = PaymentId::new(self.ledger.context.parent_timestamp_ms, random.random());
        let operation = build_payment(&legs, Some(deadline_ms));
        self.ledger.sign_payment(AccountId(draw_signer(random)), payment_id, operation)
    }

    fn draw_transactions(&self, random: &mut ChaCha8Rng) -> Vec<Arc<VerifiedTransaction>> {
        let (accounts, mut operations) = (self.list_active_accounts(), Vec::new());
        for _ in 0..random.random_range(0..12) {
            let from = AccountId(random.random_range(0..ACTIVE_ACCOUNT_COUNT));
            let to = accounts[random.random_range(0..accounts.len())];
            let public_key = derive_account_key(from).get_public_key();
            let lock = AccountId::from_leaf_index(ShardId(0), LOCK_LEAF_INDEX, SHARD_COUNT);
            let operation = match random.random_range(0..16) {
                0 => build_transfer(to, 2 * OPENING_BALANCE.0),
                1 | 2 => build_transfer(lock, 1),
                3 => Operation::RotateKey { public_key },
                4 if from.0 < SHARD_COUNT.into() => Operation::OpenAccount { public_key },
                _ => Operation::Transfer {
                    to,
                    currency: CurrencyId(random.random_range(0..2)),
                    amount: Amount(random.random_range(1..1000)),
                    reference: format!("order {}", random.random::<u8>()).parse().unwrap(),
                },
            };
            operations.push((from, operation));
        }
        if random.random_ratio(1, 6) {
            for (index, currency) in (0..ACCOUNTS_PER_SHARD).flat_map(|one| [(one, 0), (one, 1)]) {
                let to = AccountId::from_leaf_index(ShardId(1), index, SHARD_COUNT);
                let (currency, amount) = (CurrencyId(currency), Amount(3));
                let reference = Default::default();
                operations
                    .push((AccountId(3), Operation::Transfer { to, currency, amount, reference }));
            }
        }
        let numbered = (1000 * self.height().0..).zip(operations);
        numbered.map(|(nonce, (from, one))| self.ledger.sign_operation(from, nonce, one)).collect()
    }
}
