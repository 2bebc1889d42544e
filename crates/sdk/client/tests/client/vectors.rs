//! The test vectors that other SDKs check. `UPDATE_VECTORS=1` rewrites the file.

use std::{env, fs};

use basalt_api::{
    AccountHistoryQuery, Encoded, LockQuery, PaymentIdText, PaymentKey, ShardHistoryQuery,
    TransactionJson, derive_successor_id, describe_balances, select_registrar,
};
use basalt_client::verify_receipt;
use basalt_ledger::{LOCK_LEAF_INDEX, derive_records};
use basalt_runtime::testing::{
    TestConfig, TestLedger, build_hold, build_payment, derive_account_key,
};
use basalt_types::*;
use basalt_verify::{AccountEvent, ProofVerifier, testing::TestChain};
use serde_json::{Value, json};

use crate::{
    mock_chain::MockChain,
    same_block::{
        build_counted_vectors, build_credit_vectors, build_divided_vectors, build_late_vectors,
    },
};

const VECTORS_FILE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../clients/test-vectors.json");

fn describe_transaction(chain: &MockChain, signed: &SignedTransaction) -> Value {
    let spec = chain.ledger.spec();
    json!({
        "signed": TransactionJson::from_signed(spec, signed),
        "response": chain.get_transaction(signed.transaction.compute_id(spec.chain_id())),
    })
}

/// Returns three version-5 chunks of shard 0 with every kind of record item, and the leaves after them.
fn build_record_vectors() -> Value {
    let config = TestConfig { shard_count: 2, accounts_per_shard: 3, ..TestConfig::default() };
    let mut ledger = TestLedger::from_version(&config, ProtocolVersion::V5);
    let (spec, sender) = (ledger.spec().clone(), AccountId(2));
    let lock_recipient = AccountId::from_leaf_index(ShardId(0), LOCK_LEAF_INDEX, 2);
    let public_key = SecretKey::from_seed(&[7; 32]).get_public_key();
    let chunks = [0, 1, 2].map(|nonce| {
        let candidates = [
            ledger.sign_transfer(AccountId(1), sender, 300, nonce),
            ledger.sign_transfer(
                sender,
                [lock_recipient, AccountId(4)][nonce as usize % 2],
                1,
                nonce,
            ),
            ledger.sign_operation(AccountId(0), nonce, Operation::OpenAccount { public_key }),
        ];
        let chunk = ledger.advance(&candidates).remove(0).chunk;
        let records = derive_records(&spec, &chunk).unwrap();
        let proofs = (0..records.records().len()).map(|index| Encoded(records.prove(index)));
        json!({
            "records_root": chunk.header.records_root,
            "record_proofs": Vec::from_iter(proofs),
            "chunk_hash": chunk.header.compute_hash(),
            "chunk": Encoded(chunk),
        })
    });
    let accounts = ledger.states[0]
        .iter_accounts()
        .map(|account| json!({ "account": Encoded(account), "leaf": account.compute_leaf_hash() }));
    json!({ "chain_id": spec.chain_id(), "chunks": chunks, "accounts": Vec::from_iter(accounts) })
}

/// Returns the answers of a chain of `version` about each kind of transaction.
fn build_chain_vectors(version: ProtocolVersion) -> Value {
    let mut chain = MockChain::with_version(11, version);
    let (spec, registrar, key_seed) = (chain.ledger.spec().clone(), AccountId(0), [7; 32]);
    let secret_key = SecretKey::from_seed(&key_seed);
    let public_key = secret_key.get_public_key();
    chain.mempool.push(chain.ledger.sign_operation(
        registrar,
        0,
        Operation::RotateKey { public_key },
    ));
    chain.finalize_blocks(1);

    let build_transfer = |to, amount, reference: &str| Operation::Transfer {
        to: AccountId(to),
        currency: CurrencyId(1),
        amount: Amount(amount),
        reference: reference.parse().unwrap(),
    };
    let operations = [
        (1, build_transfer(5, 1250, "año 7")),
        (2, build_transfer(20, 1, "")),
        (300, build_transfer(5, i64::MAX as u64, "declined")),
        (301, Operation::OpenAccount { public_key }),
        (1 << 40, Operation::RotateKey { public_key }),
    ];
    let transactions = operations.map(|(nonce, operation)| {
        let transaction = chain.ledger.build_transaction(registrar, nonce, operation);
        chain.ledger.sign_with_key(transaction, &secret_key)
    });
    chain.mempool.extend(transactions.clone());
    chain.finalize_blocks(2);

    let transactions = transactions.map(|entry| describe_transaction(&chain, &entry.signed));
    let accounts = [0, 5, 22].map(|number| chain.get_account(AccountId(number)).unwrap());
    let chunks: Vec<_> = chain.heights.iter().map(|at| Encoded(at.chunks[0].clone())).collect();
    let head = chain.get_head();

    let create_key = |created_ms, byte| PaymentKey {
        from: registrar,
        payment_id: PaymentId::new(created_ms, [byte; 10]),
    };
    // Credited, declined, expired and pending.
    let keys =
        [create_key(4000, 1), create_key(4000, 2), create_key(4000, 3), create_key(100_000, 4)];
    let payments = [(keys[0], 75), (keys[1], i64::MAX as u64)].map(|(key, amount)| {
        let transaction =
            chain.ledger.build_transaction(registrar, 0, build_transfer(5, amount, "order 9"));
        chain.ledger.sign_with_key(
            Transaction { replay_key: key.payment_id.into(), ..transaction },
            &secret_key,
        )
    });
    chain.mempool.extend(payments.clone());
    chain.pass_payment_window();
    let payments = payments.map(|entry| describe_transaction(&chain, &entry.signed));
    json!({
        "genesis": spec.genesis(),
        "key_seed": hex::encode(key_seed),
        "head": head,
        "accounts": accounts,
        "transactions": transactions,
        "shard_0_chunks": chunks,
        "payments": payments,
        "payment_lookup": {"payments": keys, "response": chain.get_payments(&keys)},
        "derived_ids": {
            "text": PaymentIdText::from_key(keys[0]).to_string(),
            "successor": derive_successor_id(&spec, keys[0].payment_id),
            "registrar": select_registrar(&spec, keys[0].payment_id),
        },
    })
}

/// Returns one proof of each kind of history, with what it yields. The records start at height 4.
fn build_history_vectors() -> Value {
    let chain = TestChain::generate(1, Height(4), 12);
    let (spec, account, shard) = (chain.spec(), AccountId(4), ShardId(2));
    let verifier = ProofVerifier::new(spec.clone());
    let describe_events = |events: &[AccountEvent]| {
        Vec::from_iter(events.iter().map(|one| one.to_ledger_event(spec)))
    };
    // The first page starts at a record, and the second at the leaf.
    let account_pages = [(5, 7), (11, 12)].map(|(from, to)| {
        let (from_height, to_height) = (Some(Height(from)), Some(Height(to)));
        let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
        let proof = chain.prove_account_history(account, &query);
        assert_eq!(proof.leaf.is_some(), to == 12);
        let page = verifier.verify_account_history(account, &query, &proof).unwrap();
        let closing_balances =
            describe_balances(spec, account, page.to_height, &page.closing_balances);
        json!({
            "query": query,
            "proof": Encoded(proof),
            "events": describe_events(&page.events),
            "closing_balances": closing_balances,
        })
    });
    let query =
        ShardHistoryQuery { from_height: Height(11), inbox: Some(true), ..Default::default() };
    let shard_proof = chain.prove_shard_history(shard, &query);
    let events = verifier.verify_shard_history(shard, &query, &shard_proof).unwrap().events;
    let lock_proof = chain.prove_locks(account, &LockQuery::default(), usize::MAX);
    let locks =
        verifier.verify_lock_history(account, &LockQuery::default(), &lock_proof).unwrap().locks;
    json!({
        "genesis": spec.genesis(),
        "account": chain.prove_account(account),
        "account_pages": account_pages,
        "shard_page":
            {"shard": shard, "query": query, "proof": Encoded(shard_proof), "events": describe_events(&events)},
        "locks": {"proof": Encoded(lock_proof), "events": describe_events(&locks)},
        "time": {"time_ms": 7500, "proof": Encoded(chain.prove_time(7500)), "height_before": 7},
    })
}

/// Returns the encodings of each operation of version 5, with the proofs of those that executed.
fn build_operation_vectors() -> Value {
    let mut chain = MockChain::with_version(11, ProtocolVersion::V5);
    let (spec, [owner, settler]) = (chain.ledger.spec().clone(), [2, 6].map(AccountId));
    let sign = |chain: &MockChain, from, number, operation| {
        chain.ledger.sign_payment(from, PaymentId::new(0, [number; 10]), operation)
    };
    let legs = [(2, 3, 0, 100), (4, 8, 1, 30)];
    let terms = Hold { reference: "hotel".parse().unwrap(), ..build_hold(&legs, settler, 20_000) };
    let secret_keys = [2, 4, 6].map(|number| derive_account_key(AccountId(number)));
    let keys = KeySet::new(2, secret_keys.iter().map(SecretKey::get_public_key)).unwrap();
    let build_change = |change| Operation::ChangeAccount { account: AccountId(10), change };
    let first = [
        sign(&chain, owner, 1, build_payment(&legs, Some(20_000))),
        sign(&chain, owner, 2, terms.clone().into()),
        sign(&chain, owner, 3, Hold { valid_until_ms: Some(9000), ..terms.clone() }.into()),
        sign(&chain, owner, 4, terms.into()),
        sign(&chain, AccountId(10), 5, build_change(AccountChange::SetKeys(keys.clone()))),
    ];
    chain.mempool.extend(first.clone());
    chain.finalize_blocks(1);

    let (account, holds) = (
        chain.get_account(owner),
        chain.ledger.get_account(owner).authority.get_open_holds().to_vec(),
    );
    let closure = Transaction {
        replay_key: ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 20_000 }),
        ..chain.ledger.build_transaction(AccountId(10), 0, build_change(AccountChange::Close))
    };
    let second = [
        sign(
            &chain,
            settler,
            6,
            Settlement { hold: holds[0].clone(), amounts: vec![Amount(60), Amount(0)] }.into(),
        ),
        sign(&chain, settler, 7, Settlement::void(holds[1].clone()).into()),
        chain.ledger.sign_with_key_set(closure, &keys, &secret_keys[..2]),
    ];
    chain.mempool.extend(second.clone());
    chain.finalize_blocks(22);
    let bodies = chain.heights.iter().map(|at| &at.chunks[0].body);
    let release = bodies.flat_map(|body| &body.transactions).next_back().unwrap();
    assert!(matches!(release.transaction.operation, Operation::Release(_)));

    // The chain has no controller, so these have no proof.
    let changes = [
        AccountChange::Freeze,
        AccountChange::Unfreeze,
        AccountChange::RequestRecovery(keys.clone()),
        AccountChange::CompleteRecovery(keys),
        AccountChange::Reopen,
    ];
    let unsent = changes.map(|change| sign(&chain, AccountId(0), 8, build_change(change)));
    let signed =
        first.iter().chain(&second).chain(&unsent).map(|entry| &entry.signed).chain([release]);
    let describe = |signed: &SignedTransaction| {
        let id = signed.transaction.compute_id(spec.chain_id());
        let mut vector = json!({
            "id": id,
            "transaction": Encoded(&signed.transaction),
            "signed_transaction": Encoded(signed),
            "signed": TransactionJson::from_signed(&spec, signed),
        });
        if id.from != AccountId(0) {
            vector["response"] = json!(chain.get_transaction(id));
            let receipt = verify_receipt(spec.clone(), &vector["response"].to_string()).unwrap();
            assert_eq!(
                (receipt.operation, receipt.status.decline_reason),
                (signed.transaction.operation.clone(), None)
            );
        }
        vector
    };
    json!({ "genesis": spec.genesis(), "account_with_holds": account, "transactions": Vec::from_iter(signed.map(describe)) })
}

/// The top level has version 4, whose receipts and stored history stay valid.
fn build_vectors() -> Value {
    let (divided_chain, divided_answers) = build_divided_vectors();
    let mut vectors = build_chain_vectors(ProtocolVersion::V4);
    vectors["divided_batch"] =
        json!({ "genesis": divided_chain.ledger.spec().genesis(), "answers": divided_answers });
    vectors["epochs"] = json!(crate::epochs::build_epoch_vectors());
    vectors["records"] = build_record_vectors();
    vectors["late_chunk"] = json!(build_late_vectors());
    vectors["same_block_credits"] = json!(build_credit_vectors());
    vectors["version_5"] = build_chain_vectors(ProtocolVersion::V5);
    vectors["version_5"]["counted_credits"] = json!(build_counted_vectors());
    vectors["version_5"]["history"] = build_history_vectors();
    vectors["version_5"]["operations"] = build_operation_vectors();
    vectors
}

#[test]
fn vectors_file_matches_the_implementation() {
    let expected = serde_json::to_string_pretty(&build_vectors()).unwrap() + "\n";
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(VECTORS_FILE, &expected).unwrap();
    }
    let parse_json = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    let is_current =
        parse_json(&fs::read_to_string(VECTORS_FILE).unwrap()) == parse_json(&expected);
    assert!(is_current, "a wire format changed; update the other SDKs and set UPDATE_VECTORS=1");
}

#[test]
fn verifies_a_saved_receipt_and_refuses_each_edit() {
    [ProtocolVersion::V4, ProtocolVersion::V5].into_iter().for_each(check_saved_receipt);
}

fn check_saved_receipt(version: ProtocolVersion) {
    let spec = MockChain::with_version(11, version).ledger.spec().clone();
    let vectors = build_chain_vectors(version);
    let saved = &vectors["payments"][0]["response"];
    let receipt = verify_receipt(spec.clone(), &saved.to_string()).unwrap();
    let basalt_types::Operation::Transfer { to, amount, .. } = receipt.operation else {
        panic!("expected a transfer")
    };
    assert_eq!((receipt.id.from.0, to.0, amount.0), (0, 5, 75));
    for (pointer, value, expected) in [
        ("/operation/amount", json!("7500"), "operation differs from the proved value"),
        ("/operation/to", json!("BP95-1"), "operation differs from the proved value"),
        (
            "/payment_id",
            vectors["payments"][1]["response"]["payment_id"].clone(),
            "payment_id differs",
        ),
        ("/credit_height", json!(saved["credit_height"].as_u64().unwrap() - 1), "status differs"),
        ("/proof", Value::Null, "has no proof"),
        ("", json!([]), "is malformed"),
    ] {
        let mut edited = saved.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        let error = verify_receipt(spec.clone(), &edited.to_string()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    for (name, value, is_valid) in
        [("from", "BP98-0", true), ("from", "BP95-1", false), ("amount", "7500", false)]
    {
        let mut edited = saved.clone();
        edited[name] = json!(value);
        assert_eq!(verify_receipt(spec.clone(), &edited.to_string()).is_ok(), is_valid, "{name}");
    }
    let text = saved.to_string();
    for (original, replacement, name) in [
        ("{", r#"{"from":"BP95-1","from":null,"#, "from"),
        ("{", r#"{"from":"BP95-1","from":"BP98-0","#, "from"),
        ("{", r#"{"note":"paid","note":null,"#, "note"),
        (r#""shard":{"#, r#""shard":{"amount":"7500","#, "amount"),
    ] {
        let error = verify_receipt(spec.clone(), &text.replacen(original, replacement, 1));
        assert!(error.unwrap_err().to_string().ends_with(&format!("its field {name:?}")));
    }
}
