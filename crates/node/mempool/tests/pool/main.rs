//! Limits and fairness of the pool, together with the chunk builder.

mod copies;
mod costs;
mod counted_credits;
mod currencies;
mod drain;
mod fairness;
mod freezes;
mod payments;
mod retries;
mod scenario;

use std::sync::Arc;

use basalt_mempool::{
    AdmissionError, CheckedTransaction, MAX_POOL_TRANSACTIONS, MAX_SENDER_TRANSACTIONS, Mempool,
    Origin, TransactionError, check_transactions,
};
use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{TRANSFER_MEMORY_BYTES, TransactionCost, VerifiedTransaction, WitnessBytes};
use basalt_types::{
    AccountId, Amount, Chunk, Hash, Height, Operation, Parameters, PublicKey, ShardId, Signature,
    SignedTransaction, Transaction, ValidatorId,
};

const SHARD: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 4;
const FORWARDER: Origin = Origin::Replica(ValidatorId(4));

fn get_account(shard: u64, index: u64) -> AccountId {
    AccountId::from_leaf_index(ShardId(shard as u16), index as u32, SHARD_COUNT)
}

fn list_hashes(fixture: &TestLedger, chunk: &Chunk) -> Vec<Hash> {
    let transactions = chunk.body.transactions.iter();
    transactions.map(|signed| signed.transaction.compute_hash(fixture.spec().chain_id())).collect()
}

/// The producer of shard 0. Senders are named by their leaf index.
struct Producer {
    fixture: TestLedger,
    pool: Mempool,
    byte_budget: usize,
}

impl Producer {
    fn new(accounts_per_shard: u32, max_batch_credits: u16, byte_budget: usize) -> Self {
        let parameters = Parameters { max_batch_credits, ..Parameters::default() };
        let config = TestConfig {
            shard_count: SHARD_COUNT,
            accounts_per_shard,
            parameters,
            ..TestConfig::default()
        };
        Self::from_config(&config, byte_budget)
    }

    fn from_config(config: &TestConfig, byte_budget: usize) -> Self {
        Self::from_ledger(TestLedger::new(config), byte_budget)
    }

    fn from_ledger(fixture: TestLedger, byte_budget: usize) -> Self {
        let mut pool = Mempool::new(fixture.spec().clone(), SHARD);
        pool.advance(fixture.ledger(), byte_budget);
        Self { fixture, pool, byte_budget }
    }

    fn submit_transfer(
        &mut self,
        sender: u64,
        to: AccountId,
        nonce: u64,
    ) -> Result<(), AdmissionError> {
        self.admit_transaction(self.sign_transfer(sender, to, nonce), Origin::Client)
    }

    /// The expiry is fixed, so a later call returns the same bytes.
    fn sign_transfer(&self, sender: u64, to: AccountId, nonce: u64) -> Arc<VerifiedTransaction> {
        let from = get_account(0, sender);
        let template = self.fixture.build_transaction(from, nonce, build_transfer(to, 1));
        let transaction = Transaction { expiry_height: Height(100), ..template };
        self.fixture.sign_with_key(transaction, &derive_account_key(from))
    }

    /// Runs all steps of admission. Asserts that a refusal needs no signature verification, and that
    /// the later steps agree with the refusal of an early retry.
    fn admit_transaction(
        &mut self,
        transaction: Arc<VerifiedTransaction>,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let is_early_retry = origin == Origin::Client
            && self.pool.screen_retry(&transaction.signed.transaction).is_err();
        let mut batch = self.screen_batch(vec![transaction.signed.clone()], origin);
        let verified_count = batch.count_unverified();
        batch.verify_valid_prefix();
        let result =
            batch.into_results().remove(0).and_then(|checked| self.pool.insert(checked, origin));
        assert!(result.is_ok() || verified_count == 0, "{result:?} followed a verification");
        assert!(result.is_err() || !is_early_retry, "screen_retry refused an admissible retry");
        result
    }

    fn screen_batch(
        &mut self,
        signed: Vec<SignedTransaction>,
        origin: Origin,
    ) -> basalt_mempool::CheckedBatch {
        let Self { fixture, pool, .. } = self;
        let mut batch = check_transactions(
            fixture.spec(),
            &fixture.states[0],
            fixture.ledger().height(),
            signed,
        );
        pool.screen_batch(&mut batch, origin);
        batch
    }

    /// Finalizes one height, and returns the sender and nonce of each executed transaction.
    fn advance_without(&mut self, omitted_shards: &[ShardId]) -> Vec<(u64, u64)> {
        let Self { fixture, pool, byte_budget } = self;
        let candidates = pool.select_candidates(*byte_budget);
        let shards = fixture.spec().iter_shards().filter(|shard| !omitted_shards.contains(shard));
        let chunks: Vec<_> =
            shards.map(|shard| fixture.build_chunk(shard, &candidates, *byte_budget)).collect();
        fixture.include_chunks(&chunks);
        let mut executed = Vec::new();
        for built in chunks {
            pool.remove(&built.invalid);
            if built.chunk.header.shard == SHARD {
                pool.remove_executed(&built.chunk.header, &list_hashes(fixture, &built.chunk));
            }
            for SignedTransaction { transaction, .. } in built.chunk.body.transactions {
                executed.push((
                    transaction.from.get_leaf_index(SHARD_COUNT),
                    transaction.replay_key.get_nonce().map_or(0, |nonce| nonce.0),
                ));
            }
        }
        pool.advance(fixture.ledger(), *byte_budget);
        executed
    }

    fn advance(&mut self) -> Vec<(u64, u64)> {
        self.advance_without(&[])
    }
}

#[test]
fn serves_the_oldest_first_with_ascending_nonces() {
    let mut producer = Producer::new(16, 2048, usize::MAX);
    for (sender, nonce) in [(9, 2), (9, 0), (9, 1), (3, 7), (5, 1), (5, 0), (9, 0)] {
        assert_eq!(producer.submit_transfer(sender, AccountId(1), nonce), Ok(()));
    }
    assert_eq!(producer.advance(), [(9, 0), (9, 1), (9, 2), (3, 7), (5, 0), (5, 1)]);
    assert!(producer.pool.is_empty());
}

#[test]
fn executes_one_of_two_transactions_with_the_same_nonce() {
    let mut producer = Producer::new(16, 2048, usize::MAX);
    assert_eq!(producer.submit_transfer(1, AccountId(1), 0), Ok(()));
    assert_eq!(producer.submit_transfer(1, AccountId(2), 0), Ok(()));
    assert_eq!((producer.advance(), producer.advance()), (vec![(1, 0)], vec![]));
    assert!(
        producer.fixture.get_balance(AccountId(1)) > producer.fixture.get_balance(AccountId(2))
    );
    assert!(producer.pool.is_empty());
}

#[test]
fn sustains_bursts_of_one_sender() {
    let mut producer = Producer::new(2048, 2048, 1 << 20);
    for height in 0..3 {
        for nonce in height * 6250..(height + 1) * 6250 {
            assert_eq!(producer.submit_transfer(1, AccountId(nonce % 8192), nonce), Ok(()));
        }
        assert_eq!(producer.submit_transfer(2, AccountId(1), height), Ok(()));
        assert_eq!(producer.advance().len(), 6251);
    }
}

#[test]
fn refuses_an_excessive_sender_without_affecting_others() {
    let mut producer = Producer::new(64, 2048, 10_000);
    let refused_nonce =
        (0..1000).find(|&nonce| producer.submit_transfer(1, AccountId(1), nonce).is_err()).unwrap();
    assert!((375..420).contains(&refused_nonce), "three budgets hold about 405: {refused_nonce}");
    let expected = AdmissionError::SenderBacklog {
        from: get_account(0, 1),
        pending_count: refused_nonce as u32,
    };
    assert_eq!(producer.submit_transfer(1, AccountId(1), refused_nonce), Err(expected));

    let others: Vec<_> = (2..12).flat_map(|sender| [(sender, 0), (sender, 1)]).collect();
    for &(sender, nonce) in &others {
        assert_eq!(producer.submit_transfer(sender, AccountId(1), nonce), Ok(()));
    }
    let executed = producer.advance();
    assert!(others.iter().all(|transaction| executed.contains(transaction)));
}

#[test]
fn refuses_overload_and_still_drains_an_accepted_burst() {
    let mut producer = Producer::new(2048, 2048, 20_000);
    for nonce in 0..100 {
        assert_eq!(producer.submit_transfer(0, AccountId(1), nonce), Ok(()));
    }
    let (mut senders, mut executed) = (1..2048, Vec::new());
    for _ in 0..7 {
        let error = senders.find_map(|sender| {
            producer.submit_transfer(sender * 773 % 2048, AccountId(1), 0).err()
        });
        assert_eq!(error, Some(AdmissionError::ShardBacklog { shard: SHARD }));
        assert!(producer.pool.len() < 400);
        executed.extend(producer.advance());
    }
    assert_eq!(executed.iter().filter(|(sender, _)| *sender == 0).count(), 100);
    (0..3).for_each(|_| drop(producer.advance()));
    assert!(producer.pool.is_empty());
}

#[test]
fn limits_distinct_credits_for_each_destination() {
    let mut producer = Producer::new(128, 10, usize::MAX);
    let expected = Err(AdmissionError::DestinationBacklog { destination: ShardId(1) });
    for index in 0..30 {
        assert_eq!(producer.submit_transfer(1, get_account(1, index), index), Ok(()));
    }
    assert_eq!(producer.submit_transfer(1, get_account(1, 30), 30), expected);
    for index in 30..40 {
        assert_eq!(producer.submit_transfer(index, get_account(1, index), 0), Ok(()));
    }
    assert_eq!(producer.submit_transfer(40, get_account(1, 40), 0), expected);
    // A queued credit, another destination and the sender's own shard are not limited.
    for sender in 41..91 {
        assert_eq!(producer.submit_transfer(sender, get_account(1, 0), 0), Ok(()));
        assert_eq!(producer.submit_transfer(sender, get_account(0, sender), 1), Ok(()));
    }
    assert_eq!(producer.submit_transfer(1, get_account(2, 0), 31), Ok(()));

    let executed_counts = [(); 5].map(|()| producer.advance().len());
    assert_eq!(executed_counts, [10 + 100 + 1, 10, 10, 10, 0]);
    assert_eq!(producer.submit_transfer(1, get_account(1, 30), 30), Ok(()));
}

#[test]
fn transfers_without_a_grant_do_not_use_the_byte_budget() {
    let mut producer = Producer::new(512, 2, 1500);
    let accepted = (0..500).take_while(|&index| {
        let transfer =
            producer.fixture.sign_transfer(get_account(0, index), get_account(1, index), 1, 0);
        producer.admit_transaction(transfer, FORWARDER).is_ok()
    });
    assert_eq!(accepted.count(), 9 * 2, "a replica may forward 9 grants, here over 4 byte budgets");
    assert_eq!(producer.submit_transfer(499, get_account(2, 0), 1), Ok(()));
    assert_eq!(producer.advance(), [(0, 0), (1, 0), (499, 1)]);
}

#[test]
fn keeps_the_byte_limit_while_credits_without_a_grant_outnumber_the_transactions() {
    let mut producer = Producer::new(512, 64, 1000);
    let results = (0..32).map(|sender| {
        let from = get_account(0, sender);
        let legs = (0..16).map(|leg| (from.0, get_account(1, 16 * sender + leg).0, 0, 1));
        let operation = basalt_runtime::testing::build_payment(&Vec::from_iter(legs), None);
        producer.admit_transaction(producer.fixture.sign_operation(from, 0, operation), FORWARDER)
    });
    assert_eq!(Vec::from_iter(results), vec![Ok(()); 32]);
    let errors =
        (32..512).filter_map(|sender| producer.submit_transfer(sender, AccountId(0), 0).err());
    assert!(errors.count() > 300, "transactions that need no grant are still limited in bytes");
}

#[test]
fn reserves_the_grants_of_the_oldest_payment_that_needs_them_whole() {
    let mut producer = Producer::new(512, 4, 6000);
    let from = get_account(0, 500);
    // The recipients on its own shard put the payment in a later cost class than the transfers.
    let legs = [0, 0, 1, 2]
        .map(|shard| (0..4).map(move |index| (from.0, get_account(shard, 500 + index).0, 0, 1)));
    let operation =
        basalt_runtime::testing::build_payment(&Vec::from_iter(legs.into_iter().flatten()), None);
    let payment = producer.fixture.sign_operation(from, 7, operation);
    let heights = (0..8).map(|step| {
        for index in 12 * step..12 * (step + 1) {
            _ = producer.submit_transfer(index, get_account(1 + index % 2, index), 0);
        }
        if step == 1 {
            assert_eq!(producer.admit_transaction(payment.clone(), FORWARDER), Ok(()));
        }
        producer.advance()
    });
    // It follows the transfers that arrived before it, and precedes the later ones.
    assert_eq!(
        Vec::from_iter(heights).iter().position(|executed| executed.contains(&(500, 7))),
        Some(3)
    );
}

#[test]
fn refuses_clients_while_the_source_or_destination_is_stalled() {
    for shard in [SHARD, ShardId(1)] {
        let mut producer = Producer::new(16, 2048, usize::MAX);
        (0..3).for_each(|_| drop(producer.advance_without(&[shard])));
        assert_eq!(producer.submit_transfer(1, AccountId(1), 0), Ok(()));
        producer.advance_without(&[shard]);
        assert_eq!(
            producer.submit_transfer(1, AccountId(1), 1),
            Err(AdmissionError::Stalled { shard })
        );

        let forwarded = producer.sign_transfer(1, AccountId(1), 1);
        assert_eq!(producer.admit_transaction(forwarded, FORWARDER), Ok(()));
        assert_eq!(producer.submit_transfer(1, AccountId(1), 1), Ok(()), "a duplicate succeeds");
        assert_eq!(producer.advance_without(&[shard]), []);
        assert!([producer.advance(), producer.advance()].concat().contains(&(1, 1)));
        assert_eq!(producer.submit_transfer(1, AccountId(1), 2), Ok(()));
    }
}

#[test]
fn replaces_a_copy_signed_by_a_rotated_key() {
    let mut producer = Producer::new(16, 2048, usize::MAX);
    let (sender, new_key) = (get_account(0, 1), derive_account_key(AccountId(999)));
    let rotation = Operation::RotateKey { public_key: new_key.get_public_key() };
    assert_eq!(
        producer.admit_transaction(
            producer.fixture.sign_operation(sender, 0, rotation),
            Origin::Client
        ),
        Ok(())
    );
    let stale = producer.fixture.sign_transfer(sender, AccountId(1), 1, 1);
    assert_eq!(producer.admit_transaction(stale.clone(), Origin::Client), Ok(()));
    assert_eq!(producer.advance(), [(1, 0)]);

    let replacement = producer.fixture.sign_with_key(stale.signed.transaction.clone(), &new_key);
    assert!(producer.pool.contains(&replacement.hash));
    assert_eq!(producer.admit_transaction(replacement, Origin::Client), Ok(()));
    assert_eq!(producer.advance(), [(1, 1)]);
}

#[test]
fn drops_a_transaction_after_its_expiry_height() {
    let mut producer = Producer::new(16, 2048, usize::MAX);
    let template =
        producer.fixture.build_transaction(AccountId(4), 0, build_transfer(AccountId(1), 1));
    let transaction = Transaction { expiry_height: Height(2), ..template };
    let transfer = producer.fixture.sign_with_key(transaction, &derive_account_key(AccountId(4)));
    assert_eq!(producer.admit_transaction(transfer.clone(), Origin::Client), Ok(()));
    for expected_count in [1, 0] {
        producer.advance_without(&[SHARD]);
        assert_eq!(producer.pool.len(), expected_count);
    }
    let expected = TransactionError::Expired { expiry_height: Height(2), height: Height(3) };
    assert_eq!(producer.admit_transaction(transfer, FORWARDER), Err(expected.into()));
}

/// Fills a pool with `heavy_count` transactions of as few senders as possible and then with one
/// transaction per sender, and returns its size.
fn fill_pool(heavy_count: usize) -> usize {
    let Producer { fixture, mut pool, .. } = Producer::new(16, 2048, usize::MAX);
    let mut insert_unsigned = |from: AccountId, nonce: usize| {
        let transaction =
            fixture.build_transaction(from, nonce as u64, build_transfer(AccountId(1), 1));
        let hash = transaction.compute_hash(fixture.spec().chain_id());
        let signed = SignedTransaction { transaction, signatures: Signature([0; 64]).into() };
        let transaction =
            Arc::new(VerifiedTransaction { signed, hash, keys: PublicKey([0; 32]).into() });
        let checked = CheckedTransaction {
            transaction,
            cost: TransactionCost {
                own_bytes: WitnessBytes(80),
                sender_bytes: WitnessBytes(40),
                memory_bytes: TRANSFER_MEMORY_BYTES,
                ..Default::default()
            },
            proof: Default::default(),
            balances: [Amount(u64::MAX)].into(),
        };
        pool.insert(checked, Origin::Replica(ValidatorId((from.0 / 100_000) as u16)))
    };
    for index in 0..heavy_count {
        let from = get_account(0, (index / MAX_SENDER_TRANSACTIONS) as u64);
        assert_eq!(insert_unsigned(from, index % MAX_SENDER_TRANSACTIONS), Ok(()));
    }
    let (from, pending_count) = (get_account(0, 0), MAX_SENDER_TRANSACTIONS as u32);
    let expected = AdmissionError::SenderBacklog { from, pending_count };
    assert_eq!(insert_unsigned(from, MAX_SENDER_TRANSACTIONS), Err(expected));
    let error = (10..=MAX_POOL_TRANSACTIONS)
        .find_map(|index| insert_unsigned(get_account(0, index as u64), 0).err());
    assert_eq!(error, Some(AdmissionError::ShardBacklog { shard: SHARD }));
    pool.len()
}

#[test]
fn bounds_the_transactions_of_a_sender_and_of_the_pool() {
    // The last tenth is for the lowest cost class, while that has no backlog.
    assert_eq!(
        [MAX_SENDER_TRANSACTIONS, 163_840].map(fill_pool),
        [MAX_POOL_TRANSACTIONS * 9 / 10, MAX_POOL_TRANSACTIONS]
    );
}

#[test]
fn removes_transactions_with_a_used_nonce_or_a_replaced_key() {
    let mut producer = Producer::new(16, 2048, usize::MAX);
    let sender = get_account(0, 1);
    let transfers = [(1, 1), (1, 2), (2, 1)].map(|(nonce, amount)| {
        producer.fixture.sign_operation(sender, nonce, build_transfer(AccountId(1), amount))
    });
    for transfer in &transfers {
        assert_eq!(producer.admit_transaction(transfer.clone(), Origin::Client), Ok(()));
    }
    producer.pool.remove_conflicting(&transfers[0].signed.transaction);
    assert_eq!(
        transfers.map(|transfer| producer.pool.contains(&transfer.hash)),
        [false, false, true]
    );

    let rotation =
        Operation::RotateKey { public_key: derive_account_key(AccountId(999)).get_public_key() };
    let rotation = producer.fixture.sign_operation(sender, 3, rotation);
    producer.fixture.advance(std::slice::from_ref(&rotation));
    producer
        .pool
        .remove_unusable(std::slice::from_ref(&rotation.signed), &producer.fixture.states[0]);
    assert!(producer.pool.is_empty());
}
