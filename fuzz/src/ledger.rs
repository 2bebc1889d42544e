//! Witnesses, chunks, records, receipt batches and snapshot parts, against a ledger with pending credits.

use std::sync::{Arc, LazyLock};

use basalt_ledger::{
    ChunkRecords, LOCK_LEAF_INDEX, RecordProof, compute_records_root, derive_records,
};
use basalt_runtime::testing::{
    TestConfig, TestLedger, build_hold, build_payment, build_transfer, derive_account_key,
};
use basalt_runtime::{
    BatchProof, BuiltChunk, ExecutionError, InboxProof, ShardState, VerifiedBatch,
    VerifiedTransaction, WitnessError, build_chunk, validate_witness, verify_snapshot_part,
};
use basalt_types::encoding::encode;
use basalt_types::{
    AccountChange, AccountId, Amount, Chunk, CurrencyId, Feature, GENESIS_VERSION, Hash, KeySet,
    Operation, PaymentId, ProtocolVersion, ReceiptDelivery, ReplayKey, SecretKey, Sequence,
    Settlement, ShardId, Transaction,
};

use crate::round_trip::decode_canonical;
use crate::target::Seeds;

pub static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| build_ledger(GENESIS_VERSION));
/// One ledger for each format of witnesses, bodies and leaves. The last has records.
static LEDGERS: LazyLock<[TestLedger; 2]> =
    LazyLock::new(|| [ProtocolVersion::V4, GENESIS_VERSION].map(build_ledger));

fn build_ledger(version: ProtocolVersion) -> TestLedger {
    let mut ledger = match version.has(Feature::Controllers) {
        true => TestLedger::with_controllers(&TestConfig::default(), 1000),
        false => TestLedger::from_version(&TestConfig::default(), version),
    };
    ledger.advance(&sign_transactions(&ledger));
    ledger.advance_without(&[ShardId(1)], &sign_transactions(&ledger));
    ledger
}

/// The account of shard 0 that uses payment ids.
pub const PAYER: AccountId = AccountId(12);

pub fn build_payment_id(number: u64) -> PaymentId {
    PaymentId::new(number / 2, [number as u8; 10])
}

/// Returns transactions for the next height: each operation, and transfers that are declined.
pub fn sign_transactions(ledger: &TestLedger) -> Vec<Arc<VerifiedTransaction>> {
    // Gaps between nonces give the accounts several nonce ranges.
    let nonce = 200 * ledger.ledger().height().0;
    let public_key = derive_account_key(AccountId(5)).get_public_key();
    let transfer = Operation::Transfer {
        to: AccountId(9),
        currency: CurrencyId(1),
        amount: Amount(300),
        reference: "café 7".parse().unwrap(),
    };
    let sign_payment = |index| {
        ledger.sign_payment(PAYER, build_payment_id(nonce + index), build_transfer(AccountId(8), 1))
    };
    let mut transactions = vec![
        sign_payment(0),
        sign_payment(1),
        sign_payment(2),
        ledger.sign_operation(AccountId(4), nonce, transfer),
        ledger.sign_operation(AccountId(0), nonce, Operation::OpenAccount { public_key }),
        ledger.sign_operation(AccountId(5), nonce, Operation::RotateKey { public_key }),
        ledger.sign_transfer(AccountId(6), AccountId(10), 1, nonce),
        ledger.sign_transfer(AccountId(7), AccountId(4), 70_000, nonce),
        ledger.sign_transfer(AccountId(8), AccountId(1), 1 << 40, nonce),
        ledger.sign_transfer(AccountId(9), AccountId(1 << 20), 1, nonce),
        ledger.sign_transfer(
            PAYER,
            AccountId::from_leaf_index(ShardId(0), LOCK_LEAF_INDEX, 4),
            1,
            nonce,
        ),
    ];
    if ledger.ledger().rules().has(Feature::MultiLegPayments) {
        let payments = [
            [(13, 17, 0, 100), (17, 2, 1, 90), (13, 3, 0, 1)],
            [(13, 2, 0, 1); 3],
            [(13, 1 << 20, 0, 1); 3],
        ];
        transactions.extend((3..).zip(payments).map(|(index, legs)| {
            ledger.sign_payment(
                AccountId(13),
                build_payment_id(nonce + index),
                build_payment(&legs, Some(1 << 40)),
            )
        }));
    }
    if ledger.ledger().rules().has(Feature::Holds) {
        // Each height leaves one more hold open.
        let (owner, terms) =
            (AccountId(24), build_hold(&[(24, 1, 0, 9), (28, 8, 1, 5)], PAYER, 1 << 30));
        let oldest = ledger.get_account(owner).authority.get_open_holds().first().cloned();
        let settlement = oldest.map(|hold| (PAYER, Settlement::full(hold).into()));
        let operations =
            [(owner, terms.clone().into()), (owner, terms.into())].into_iter().chain(settlement);
        transactions.extend((6..).zip(operations).map(|(index, (from, operation))| {
            ledger.sign_payment(from, build_payment_id(nonce + index), operation)
        }));
    }
    if ledger.spec().genesis().controllers.is_some() {
        transactions.extend(sign_account_changes(ledger, nonce));
    }
    transactions
}

/// Returns changes by the controller of shard 0, and a transaction that gives account 16 two keys or uses them.
fn sign_account_changes(ledger: &TestLedger, nonce: u64) -> Vec<Arc<VerifiedTransaction>> {
    let (owner, height) = (AccountId(16), ledger.ledger().height());
    let secret_keys = [owner, PAYER].map(derive_account_key);
    let keys = KeySet::new(2, secret_keys.iter().map(SecretKey::get_public_key)).unwrap();
    let operation =
        Operation::ChangeAccount { account: owner, change: AccountChange::SetKeys(keys.clone()) };
    let own_change = match height.0.checked_sub(1) {
        None => ledger.sign_operation(owner, nonce, operation),
        Some(number) => {
            let replay_key = ReplayKey::Sequence(Sequence { number, valid_until_ms: 3_600_000 });
            let transaction = Transaction {
                from: owner,
                replay_key,
                expiry_height: height.saturating_add(10),
                operation,
            };
            ledger.sign_with_key_set(transaction, &keys, &secret_keys)
        }
    };
    let changes = [
        AccountChange::Freeze,
        AccountChange::CompleteRecovery(keys.clone()),
        AccountChange::Close,
        AccountChange::RequestRecovery(keys),
    ];
    let sign_change = |(nonce, change)| {
        ledger.sign_operation(
            AccountId(4),
            nonce,
            Operation::ChangeAccount { account: AccountId(20), change },
        )
    };
    (nonce + 1..).zip(changes).map(sign_change).chain([own_change]).collect()
}

/// Returns two alternatives for the next chunk of each shard: with and without transactions.
pub fn build_chunks() -> Vec<BuiltChunk> {
    build_ledger_chunks(&LEDGER)
}

fn build_ledger_chunks(ledger: &TestLedger) -> Vec<BuiltChunk> {
    let transactions = sign_transactions(ledger);
    let build_alternatives = |shard| {
        [&transactions[..], &[]].map(|candidates| ledger.build_chunk(shard, candidates, usize::MAX))
    };
    ledger.spec().iter_shards().flat_map(build_alternatives).collect()
}

pub fn build_witness_seeds() -> Seeds {
    let build_seeds = |ledger: &TestLedger| {
        // Batches of fewer than 20 signatures ignore their hints.
        let sign_transfer = |nonce| ledger.sign_transfer(AccountId(4), AccountId(8), 1, nonce);
        let transfers = Vec::from_iter((1000..1020).map(sign_transfer));
        let hinted =
            build_chunk(&ledger.context, &ledger.states[0], &[], &transfers, usize::MAX, true)
                .unwrap();
        assert_eq!(hinted.chunk.body.transactions.len(), transfers.len());
        build_ledger_chunks(ledger).into_iter().chain([hinted]).map(|built| built.witness)
    };
    LEDGERS.iter().flat_map(build_seeds).collect()
}

/// Checks that a chunk with a valid witness is also valid against the full state.
pub fn check_witness(input: &[u8]) -> Option<()> {
    let check_ledger = |TestLedger { context, states, .. }: &TestLedger| {
        let chunk = match validate_witness(context, input) {
            // A faulty producer can recompute the hash that ends the witness.
            Err(WitnessError::Execution(ExecutionError::ChunkHash { actual, expected })) => {
                let witness = [input.strip_suffix(&actual.0).unwrap(), &expected.0].concat();
                validate_witness(context, &witness).ok()?
            }
            result => result.ok()?,
        };
        states[chunk.header.shard.as_index()].audit_chunk(context, &chunk).unwrap();
        derive_records(&context.spec, &chunk).unwrap();
        Some(())
    };
    LEDGERS.iter().map(check_ledger).max()?
}

pub fn build_chunk_seeds() -> Seeds {
    LEDGERS.iter().flat_map(build_ledger_chunks).map(|built| encode(&built.chunk)).collect()
}

/// Checks that a replica reaches the stated roots with every chunk that an auditor accepts.
pub fn check_chunk(input: &[u8]) -> Option<()> {
    let mut chunk: Chunk = decode_canonical(input)?;
    chunk.header.body_hash = chunk.body.compute_hash();
    let TestLedger { context, states, .. } =
        &LEDGERS[usize::from(chunk.header.version == GENESIS_VERSION)];
    let mut state = states[chunk.header.shard.as_index() % states.len()].clone();
    let update = state.execute_certified(&context.spec, &chunk);
    let records = derive_records(&context.spec, &chunk);
    state.audit_chunk(context, &chunk).ok()?;
    records.unwrap();
    state.commit(update.unwrap());
    assert_eq!(state.summary().state_root, chunk.header.state_root);
    Some(())
}

static RECORDS: LazyLock<ChunkRecords> = LazyLock::new(|| {
    derive_records(LEDGERS[1].spec(), &build_ledger_chunks(&LEDGERS[1])[0].chunk).unwrap()
});

pub fn build_record_seeds() -> Seeds {
    (0..RECORDS.records().len()).map(|index| encode(&RECORDS.prove(index))).collect()
}

/// Checks that only a chunk's own records have a path to its `records_root`.
pub fn check_record(input: &[u8]) -> Option<()> {
    let proof: RecordProof = decode_canonical(input)?;
    (proof.compute_root().ok()? == compute_records_root(RECORDS.records()))
        .then(|| assert!(RECORDS.records().contains(&proof.record)))
}

pub fn build_receipt_seeds() -> Seeds {
    LEDGER.batches.values().map(|batch| encode(batch.delivery())).collect()
}

/// Checks that only the original delivery matches its source chunk's `receipts_root`.
pub fn check_receipts(input: &[u8]) -> Option<()> {
    let delivery: ReceiptDelivery = decode_canonical(input)?;
    LEDGER.batches.values().find_map(|expected| {
        VerifiedBatch::new(LEDGER.spec(), delivery.clone(), expected.receipts_root()).ok()?;
        assert_eq!(&delivery, expected.delivery());
        Some(())
    })
}

/// The proof of a shard's counted batches, one of which is divisible, and their `inbox_root`.
static INBOX: LazyLock<(InboxProof, Hash)> = LazyLock::new(|| {
    let config = TestConfig { accounts_per_shard: 70, ..TestConfig::default() };
    let mut ledger = TestLedger::from_version(&config, basalt_types::ProtocolVersion::V5);
    let senders = (0..70).map(|index| (1, index)).chain([(2, 0), (3, 1)]);
    let transfers = senders
        .map(|(from, index)| ledger.sign_transfer(AccountId(from), AccountId(4 * index), 5, index));
    ledger.advance(&Vec::from_iter(transfers));
    let counted = ledger.ledger().list_counted_batches(ShardId(0));
    let batches = counted.iter().map(|entry| BatchProof::new(entry, &ledger.batches[&entry.id]));
    (InboxProof { batches: batches.collect() }, basalt_types::compute_inbox_root(&counted))
});

pub fn build_inbox_seeds() -> Seeds {
    vec![encode(&INBOX.0)]
}

/// Checks that only the original proof yields the `inbox_root`.
pub fn check_inbox_proof(input: &[u8]) -> Option<()> {
    let (proof, (original, root)) = (decode_canonical::<InboxProof>(input)?, &*INBOX);
    assert!(proof.iter_credits(AccountId(4)).all(|(_, credit)| credit.account == AccountId(4)));
    let is_valid = proof.compute_root(4).as_ref() == Ok(root);
    assert_eq!(is_valid, proof == *original);
    is_valid.then_some(())
}

pub fn build_snapshot_seeds() -> Seeds {
    LEDGERS.iter().map(|ledger| ledger.states[0].freeze().encode_part(0).unwrap()).collect()
}

/// Checks that only the canonical part matches the state root.
pub fn check_snapshot_part(input: &[u8]) -> Option<()> {
    LEDGERS.iter().find_map(|ledger| {
        let summary = ledger.states[0].summary();
        let part = verify_snapshot_part(&summary, 0, input).ok()?;
        let payments = ledger.states[0].payments().clone();
        let state =
            ShardState::from_account_parts(ShardId(0), summary, vec![part], payments).unwrap();
        assert_eq!(state.freeze().encode_part(0).unwrap(), input);
        Some(())
    })
}
