//! Openings and key rotations: proofs of possession, the time of the report, and restarts.

use std::time::Duration;

use basalt_api::{
    BatchRequest, BatchResponse, Disposition, ErrorCode, Problem, SubmitRequest, TransactionJson,
    TransactionResponse, TransactionState, routes,
};
use basalt_runtime::VerifiedTransaction;
use basalt_runtime::testing::{TestConfig, build_transfer, derive_account_key};
use basalt_types::encoding::encode;
use basalt_types::{
    AccountId, Operation, PaymentId, ProtocolVersion, ProvenKey, PublicKey, SecretKey, ShardId,
    Signature, Transaction,
};

use crate::{Cluster, OBSERVER, get_error_code, send_request};

const REGISTRAR: AccountId = AccountId(0);

pub fn start_version(version: ProtocolVersion) -> Cluster {
    let config = TestConfig { shard_count: 2, replicas_per_shard: 3, ..TestConfig::default() };
    let mut cluster = Cluster::start_with_genesis(&config, |genesis| genesis.version = version);
    cluster.add_node(None, &[]);
    cluster.finalize_blocks(1);
    cluster
}

async fn submit_with_proof(
    cluster: &Cluster,
    node: usize,
    transaction: &VerifiedTransaction,
    key_proof: Option<Signature>,
) -> Result<TransactionResponse, Problem> {
    let json = TransactionJson::from_signed(cluster.spec(), &transaction.signed);
    let (chain_id, transaction) =
        (*cluster.spec().chain_id(), TransactionJson { key_proof, ..json });
    let request = cluster.client.post(cluster.format_url(node, routes::TRANSACTIONS));
    send_request(request.json(&SubmitRequest { chain_id, transaction })).await
}

fn create_key() -> ProvenKey {
    ProvenKey::from_secret_key(&SecretKey::from_seed(&[1; 32]))
}

#[tokio::test]
async fn refuses_every_secret_key_in_place_of_a_public_key() {
    let cluster = start_version(ProtocolVersion::V5);
    let mut seeds = (0..=u8::MAX).map(|byte| PublicKey([byte; 32]));
    let public_key = seeds.find(PublicKey::has_prime_order).unwrap();
    let proof = SecretKey::from_seed(&public_key.0).sign(&ProvenKey::compute_digest(public_key));
    for operation in [Operation::RotateKey { public_key }, Operation::OpenAccount { public_key }] {
        let transaction = cluster.ledger.sign_operation(REGISTRAR, 0, operation);
        for key_proof in [None, Some(proof)] {
            let problem =
                submit_with_proof(&cluster, 0, &transaction, key_proof).await.unwrap_err();
            let expected = (ErrorCode::MalformedRequest, Disposition::NotAccepted);
            assert_eq!((problem.code, problem.disposition), expected);
        }
        let (chain_id, signed) = (cluster.spec().chain_id(), &transaction.signed);
        for (path, body) in [
            (routes::TRANSACTIONS, encode(&(chain_id, signed))),
            (routes::TRANSACTION_BATCH, encode(&(chain_id, vec![signed]))),
        ] {
            let request = cluster.client.post(cluster.format_url(0, path)).body(body);
            let request = request.header("content-type", routes::BINARY_MEDIA_TYPE);
            let result = send_request::<BatchResponse>(request).await;
            let result =
                result.and_then(|mut batch| batch.results.remove(0).error.map_or(Ok(()), Err));
            assert_eq!(get_error_code(result), ErrorCode::MalformedRequest, "{path}");
        }
    }
    assert_eq!(cluster.network.lock().mempool, []);

    let rotation = Operation::RotateKey { public_key: create_key().public_key() };
    let rotation = cluster.ledger.sign_operation(REGISTRAR, 0, rotation);
    submit_with_proof(&cluster, 0, &rotation, Some(create_key().proof())).await.unwrap();
}

#[tokio::test]
async fn repeat_without_key_proof_gets_its_outcome_and_a_missing_proof_fails_only_its_item() {
    let mut cluster = start_version(ProtocolVersion::V5);
    let opening = Operation::OpenAccount { public_key: create_key().public_key() };
    let [executed, unproved] =
        [0, 1].map(|nonce| cluster.ledger.sign_operation(REGISTRAR, nonce, opening.clone()));
    let transfer = cluster.ledger.sign_transfer(AccountId(4), AccountId(6), 1, 0);
    cluster.finalize_block(std::slice::from_ref(&executed), &[]);
    cluster.finalize_blocks(2);
    for node in [0, OBSERVER] {
        let response = submit_with_proof(&cluster, node, &executed, None).await.unwrap();
        assert_eq!(response.status.opened_account, Some(AccountId(32)));

        let transactions = [&executed, &unproved, &transfer]
            .map(|one| TransactionJson::from_signed(cluster.spec(), &one.signed));
        let batch = BatchRequest {
            chain_id: *cluster.spec().chain_id(),
            transactions: transactions.into(),
        };
        let request = cluster.client.post(cluster.format_url(node, routes::TRANSACTION_BATCH));
        let response: BatchResponse = send_request(request.json(&batch)).await.unwrap();
        let results = response.results.into_iter();
        assert_eq!(
            Vec::from_iter(results.map(|item| (item.status.state, item.error.map(|one| one.code)))),
            [
                (TransactionState::Applied, None),
                (TransactionState::Refused, Some(ErrorCode::MalformedRequest)),
                (TransactionState::Accepted, None)
            ]
        );
    }
    let network = cluster.network.lock();
    assert!(network.mempool.iter().all(|pending| pending.signed == transfer.signed));
}

#[tokio::test]
async fn sdk_needs_no_proof_before_version_5_but_a_key_with_a_secret_key() {
    let mut cluster = start_version(ProtocolVersion::V4);
    cluster.use_sdk_headers();
    let mut keys = (0..=u8::MAX).map(|byte| PublicKey([byte; 32]));
    let invalid_key = keys.find(|key| key.is_usable() && !key.has_prime_order()).unwrap();
    for (public_key, expected) in
        [(invalid_key, Err(ErrorCode::MalformedRequest)), (create_key().public_key(), Ok(()))]
    {
        let rotation =
            cluster.ledger.sign_operation(REGISTRAR, 0, Operation::RotateKey { public_key });
        for node in [0, OBSERVER] {
            let result = submit_with_proof(&cluster, node, &rotation, None).await;
            assert_eq!(result.map(drop).map_err(|problem| problem.code), expected);
        }
    }
}

#[tokio::test]
async fn refuses_a_key_without_its_proof_before_version_5() {
    let cluster = start_version(ProtocolVersion::V4);
    let rotation = Operation::RotateKey { public_key: create_key().public_key() };
    let rotation = cluster.ledger.sign_operation(REGISTRAR, 0, rotation);
    let result = submit_with_proof(&cluster, 0, &rotation, None).await;
    assert_eq!(get_error_code(result), ErrorCode::MalformedRequest);
    assert_eq!(cluster.network.lock().mempool, []);
    submit_with_proof(&cluster, 0, &rotation, Some(create_key().proof())).await.unwrap();
}

#[tokio::test]
async fn completion_of_a_recovery_needs_the_proofs_of_its_keys_from_version_6_on() {
    let key = create_key();
    let keys = basalt_types::KeySet::new(1, [key.public_key()]).unwrap();
    let change = basalt_types::AccountChange::CompleteRecovery(keys);
    let operation = Operation::ChangeAccount { account: AccountId(4), change };
    for (version, key_proof, is_malformed) in [
        (ProtocolVersion::V5, None, false),
        (ProtocolVersion::V5, Some(key.proof()), false),
        (ProtocolVersion::V6, None, true),
        (ProtocolVersion::V6, Some(key.proof()), false),
    ] {
        let cluster = start_version(version);
        let transaction = cluster.ledger.sign_operation(REGISTRAR, 0, operation.clone());
        let problem = submit_with_proof(&cluster, 0, &transaction, key_proof).await.err();
        let lacks_proof = problem.as_ref().is_some_and(|one| one.detail.contains("key_proof"));
        assert_eq!(lacks_proof, is_malformed, "version {version}: {problem:?}");
    }
}

#[tokio::test]
async fn reports_an_opening_only_once_two_more_blocks_are_final() {
    let mut cluster = start_version(ProtocolVersion::V5);
    let opening = Operation::OpenAccount { public_key: create_key().public_key() };
    let opening = cluster.ledger.sign_operation(REGISTRAR, 0, opening);
    cluster.finalize_block(std::slice::from_ref(&opening), &[]);
    cluster.finalize_blocks(1);
    let path = routes::format_transaction_path(&cluster.compute_id(&opening));
    let request = cluster.client.get(cluster.format_url(0, &path));
    let mut read = tokio::spawn(send_request::<TransactionResponse>(request));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut read).await.is_err());
    cluster.finalize_blocks(1);
    assert_eq!(read.await.unwrap().unwrap().status.opened_account, Some(AccountId(32)));
}

#[tokio::test]
async fn after_a_restart_opens_accounts_only_for_the_registrar_until_its_lock() {
    let mut cluster = start_version(ProtocolVersion::V5);
    let sign_lock = |cluster: &Cluster, nonce| {
        let to = AccountId::from_leaf_index(ShardId(0), u32::MAX, 2);
        cluster.ledger.sign_operation(REGISTRAR, nonce, build_transfer(to, 1))
    };
    let open_account = async |cluster: &Cluster, node, nonce, key: ProvenKey| {
        let opening = Operation::OpenAccount { public_key: key.public_key() };
        let opening = cluster.ledger.build_transaction(REGISTRAR, 0, opening);
        let replay_key = PaymentId::new(nonce, [0; 10]).into();
        let opening = cluster
            .ledger
            .sign_with_key(Transaction { replay_key, ..opening }, &derive_account_key(REGISTRAR));
        let result = submit_with_proof(cluster, node, &opening, Some(key.proof())).await;
        result.map(|response| response.status.state).map_err(|problem| problem.code)
    };
    // A lock at the restart's own height belongs to the earlier incarnation.
    cluster.finalize_block(&[sign_lock(&cluster, 0)], &[]);
    cluster.restart_chain();
    cluster.finalize_blocks(1);
    for node in [0, OBSERVER] {
        let result = open_account(&cluster, node, 1, create_key()).await;
        assert_eq!(result, Err(ErrorCode::OpeningsSuspended));
    }
    assert_eq!(cluster.network.lock().mempool, []);
    let own_key = ProvenKey::from_secret_key(&derive_account_key(REGISTRAR));
    assert_eq!(open_account(&cluster, 0, 2, own_key).await, Ok(TransactionState::Accepted));
    cluster.finalize_block(&[sign_lock(&cluster, 3)], &[]);
    assert_eq!(open_account(&cluster, 0, 1, create_key()).await, Ok(TransactionState::Accepted));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn refuses_an_unproved_key_of_any_client_before_version_5() {
    let mut cluster = start_version(ProtocolVersion::V4);
    cluster.use_sdk_headers();
    let rotation = Operation::RotateKey { public_key: create_key().public_key() };
    let rotation = cluster.ledger.sign_operation(REGISTRAR, 0, rotation);
    let result = submit_with_proof(&cluster, 0, &rotation, None).await;
    assert!(result.is_err(), "known issue: the SDKs of 0.5.0 omit key_proof before version 5");
}
