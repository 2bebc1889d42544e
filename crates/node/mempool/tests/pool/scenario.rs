//! Drives a pool and the chunk builder with a sequence of steps that is decoded from arbitrary bytes.
//!
//! Every operation occurs with its smallest and largest sizes and amounts, while budgets, allowances and
//! grants shrink and shards stall. A seeded test and a fuzz target share it.

use std::sync::{Arc, LazyLock};

use basalt_mempool::{ChunkCapacity, Mempool, Origin, Query, check_transactions};
use basalt_runtime::VerifiedTransaction;
use basalt_runtime::testing::{
    OPENING_BALANCE, TestConfig, TestLedger, build_hold, build_payment, build_transfer,
    derive_account_key,
};
use basalt_types::{
    AccountChange, AccountId, Amount, Nonce, OpenHold, Operation, Parameters, PaymentId,
    Settlement, ShardId, Transaction, ValidatorId,
};

const SHARD: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 4;
const ACCOUNTS_PER_SHARD: u32 = 48;
const MAX_EXPIRY_BLOCKS: u32 = 8;
/// Bounds the time and the memory of one input.
const MAX_STEP_COUNT: usize = 96;

static GENESIS: LazyLock<TestLedger> = LazyLock::new(|| {
    let parameters = Parameters {
        min_applied_credits: 64,
        max_batch_credits: 16,
        max_expiry_blocks: MAX_EXPIRY_BLOCKS,
        ..Parameters::default()
    };
    let (shard_count, accounts_per_shard) = (SHARD_COUNT, ACCOUNTS_PER_SHARD);
    let config =
        TestConfig { shard_count, accounts_per_shard, parameters, ..TestConfig::default() };
    TestLedger::with_controllers(&config, 1000)
});

fn get_account(shard: u16, index: u32) -> AccountId {
    AccountId::from_leaf_index(ShardId(shard), index, SHARD_COUNT)
}

struct Scenario<'a> {
    input: std::slice::Iter<'a, u8>,
    ledger: TestLedger,
    pool: Mempool,
    byte_budget: usize,
    transaction_count: u8,
    executed_count: usize,
}

impl Scenario<'_> {
    fn read_byte(&mut self) -> u8 {
        self.input.next().copied().unwrap_or(0)
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[usize::from(self.read_byte()) % values.len()]
    }

    fn choose_amount(&mut self) -> u64 {
        self.choose_value(&[1, 1, 1, 1, 1, OPENING_BALANCE.0, u64::MAX / 2, u64::MAX])
    }

    fn choose_legs(&mut self, from: AccountId) -> Vec<(u64, u64, u8, u64)> {
        let (leg_count, amount) = (self.choose_value(&[1, 2, 16, 16]), self.choose_amount());
        let has_cosigners = self.choose_value(&[false, false, false, true]);
        let (first_shard, shard_step) = (self.choose_value(&[0, 1, 2]), self.choose_value(&[0, 1]));
        // The highest indexes are unopened accounts.
        let first_index = u32::from(self.read_byte()) % (ACCOUNTS_PER_SHARD - 12);
        let legs = (0..leg_count).map(|leg: u16| {
            let debited = if has_cosigners { get_account(0, 8 + u32::from(leg)) } else { from };
            let shard = (first_shard + shard_step * leg) % SHARD_COUNT;
            (debited.0, get_account(shard, first_index + u32::from(leg)).0, 0, amount)
        });
        legs.collect()
    }

    /// Returns an operation and its sender.
    fn choose_operation(&mut self) -> (AccountId, Operation) {
        let (from, now_ms) = (
            get_account(0, self.choose_value(&[2, 2, 3, 4, 8])),
            self.ledger.context.parent_timestamp_ms,
        );
        let (legs, public_key) =
            (self.choose_legs(from), derive_account_key(from).get_public_key());
        let mut terms = build_hold(&legs, from, now_ms + self.choose_value(&[0, 6000, 60_000]));
        terms.valid_until_ms = Some(u64::MAX);
        match self.read_byte() % 12 {
            0 | 1 => (from, build_transfer(AccountId(legs[0].1), legs[0].3)),
            2..=5 => (from, build_payment(&legs, Some(u64::MAX))),
            6 | 7 => (from, terms.into()),
            8 | 9 => {
                let transaction = self.ledger.build_transaction(from, 0, terms.clone().into());
                let invented =
                    OpenHold { id: transaction.compute_id(self.ledger.spec().chain_id()), terms };
                let open_holds = self.ledger.get_account(from).authority.get_open_holds();
                let hold = open_holds.first().cloned().unwrap_or(invented);
                let is_void = self.choose_value(&[false, true]);
                let amounts =
                    hold.terms.legs.iter().map(|leg| if is_void { Amount(0) } else { leg.amount });
                (from, Settlement { amounts: amounts.collect(), hold }.into())
            }
            10 => {
                let change = [AccountChange::Freeze, AccountChange::Unfreeze];
                let change = change[usize::from(self.read_byte() % 2)].clone();
                (get_account(0, 1), Operation::ChangeAccount { account: from, change })
            }
            _ if self.read_byte().is_multiple_of(2) => (from, Operation::RotateKey { public_key }),
            _ => (get_account(0, 0), Operation::OpenAccount { public_key }),
        }
    }

    fn sign_transaction(&mut self) -> Arc<VerifiedTransaction> {
        self.transaction_count += 1;
        let ((from, operation), number) = (self.choose_operation(), self.transaction_count);
        let replay_key = match self.read_byte() % 8 {
            0 => Nonce(number.into()).into(),
            1 => Nonce(u64::from(number % 4) << 52).into(),
            _ => PaymentId::new(self.ledger.context.parent_timestamp_ms, [number; 10]).into(),
        };
        let block_count = self.choose_value(&[1, 3, MAX_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS]);
        let expiry_height = self.ledger.ledger().height().saturating_add(block_count.into());
        self.ledger.sign_for_all(Transaction { from, replay_key, expiry_height, operation })
    }

    fn submit_transaction(&mut self) {
        let (verified, path) = (self.sign_transaction(), self.read_byte() % 4);
        let (Self { ledger, pool, .. }, replica) = (self, ValidatorId(4));
        if path == 0 {
            let copy = (verified.signed.clone(), verified.keys.compute_fingerprint());
            return pool.store_copies(replica, vec![copy]);
        }
        let origin = if path == 1 { Origin::Replica(replica) } else { Origin::Client };
        _ = pool.screen_retry(&verified.signed.transaction);
        let signed = vec![verified.signed.clone(); 2];
        let mut batch =
            check_transactions(ledger.spec(), &ledger.states[0], ledger.ledger().height(), signed);
        if path != 2 {
            pool.screen_batch(&mut batch, origin);
        }
        batch.verify_together();
        for checked in batch.into_results().into_iter().flatten() {
            let result = if path == 2 {
                pool.insert_unscreened(checked, origin)
            } else {
                pool.insert(checked, origin)
            };
            assert!(result.is_err() || pool.contains(&verified.hash));
        }
    }

    fn verify_copies(&mut self) {
        let Self { ledger, pool, .. } = self;
        for copies in pool.list_copy_batches(0, |_| true) {
            let (origin, height) = (copies.origin, ledger.ledger().height());
            let mut batch = copies.check_copies(|signed| {
                check_transactions(ledger.spec(), &ledger.states[0], height, signed)
            });
            pool.screen_new_copies(&mut batch, origin);
            batch.verify_together();
            for checked in batch.into_results().into_iter().flatten() {
                _ = pool.insert(checked, Origin::Replica(origin));
            }
        }
    }

    /// Finalizes a block without the chunk of `omitted_shard`. It validates every witness.
    fn finalize_block(&mut self, omitted_shard: Option<ShardId>, capacity: ChunkCapacity) {
        self.verify_copies();
        let Self { ledger, pool, byte_budget, .. } = self;
        let is_prefetched = &|hash: &basalt_types::Hash| hash.0[0] < 64;
        let query = Query {
            byte_budget: *byte_budget,
            is_prefetched,
            is_executed: &|_| false,
            is_segment: false,
        };
        let candidates = pool.query_candidates(&query).transactions;
        let shards = ledger.spec().iter_shards().filter(|&shard| Some(shard) != omitted_shard);
        let chunks = Vec::from_iter(
            shards.map(|shard| ledger.build_chunk(shard, &candidates, *byte_budget)),
        );
        ledger.include_chunks(&chunks);
        for built in chunks.iter().filter(|built| built.chunk.header.shard == SHARD) {
            let executed = &built.chunk.body.transactions;
            pool.remove(&built.invalid);
            for signed in executed {
                pool.remove(&[signed.transaction.compute_hash(ledger.spec().chain_id())]);
                pool.remove_conflicting(&signed.transaction);
            }
            pool.remove_unusable(executed, &ledger.states[0]);
            self.executed_count += executed.len();
        }
        let inbox = ledger.batches.values().filter(|one| one.batch().id.destination == SHARD);
        pool.observe_counted_credits(inbox.flat_map(|one| one.batch().credits.clone()));
        pool.advance(ledger.ledger(), capacity);
        *byte_budget = capacity.byte_budget.min(capacity.allowance_bytes);
    }

    fn finalize_blocks(&mut self) {
        let sizes = [0, 1, 1500, 6000, 6000, 1 << 20, usize::MAX];
        let capacity = ChunkCapacity {
            byte_budget: self.choose_value(&sizes),
            allowance_bytes: self.choose_value(&sizes),
            allowance_bytes_per_transaction: 1024,
        };
        let timely_ratio = self.choose_value(&[0.0, 1.0, f64::INFINITY, f64::NAN]);
        self.pool.observe_chunk_latency(self.executed_count, timely_ratio);
        let omitted_shard = self.choose_value(&[None, None, Some(SHARD), Some(ShardId(1))]);
        for _ in 0..self.choose_value(&[1, 1, 1, 4]) {
            self.finalize_block(omitted_shard, capacity);
        }
    }
}

/// Runs the steps of `input`, and returns the number of executed transactions. Panics if a total overflows,
/// a chunk is invalid, or anything remains once every transaction has expired.
pub fn run_scenario(input: &[u8]) -> usize {
    let ledger = GENESIS.clone();
    let pool = Mempool::new(ledger.spec().clone(), SHARD);
    let mut scenario = Scenario {
        input: input.iter(),
        ledger,
        pool,
        byte_budget: usize::MAX,
        transaction_count: 0,
        executed_count: 0,
    };
    for _ in 0..MAX_STEP_COUNT {
        match scenario.input.next() {
            Some(step) if step % 16 == 0 => scenario.finalize_blocks(),
            Some(_) => scenario.submit_transaction(),
            None => break,
        }
    }
    for _ in 0..=MAX_EXPIRY_BLOCKS {
        if scenario.pool.len() + scenario.pool.count_copies() > 0 {
            scenario.finalize_block(None, scenario.byte_budget.into());
        }
    }
    let Scenario { mut pool, ledger, executed_count, .. } = scenario;
    pool.advance(ledger.ledger(), 1);
    assert_eq!((pool.len(), pool.count_copies(), pool.estimate_max_wait_chunks()), (0, 0, 0));
    executed_count
}
