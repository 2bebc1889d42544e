//! Restarts: nodes that have missed one, forged notices, and the trust file.

use std::{io, path::Path, sync::Arc, time::Duration};

use axum::{Json, Router, http::StatusCode};
use basalt_api::testing::restart_spec;
use basalt_api::{Encoded, ErrorCode, Problem, TransactionState};
use basalt_client::{
    Attempt, BatchEntry, BatchJournal, Client, ClientError, ClientOptions, Receipt,
};
use basalt_files::{
    FileErrorKind, RestartFile, RestartOverrides, accept_restart, format_epochs, parse_epochs,
    read_spec, read_trust_confirmation, save_epochs, write_json, write_trust_confirmation,
};
use basalt_runtime::testing::derive_consensus_key;
use basalt_types::{ChainSpec, Height, ReplayKey, Restart, RestartNotice};

use crate::batches::MockJournal;
use crate::epochs::{rotate_keys, start_epoch};
use crate::mock_node::{Behavior::Honest, MockNetwork, create_sender, start_server};

/// Returns a network that has restarted at height 1, and has finalized the next block.
fn create_restarted_network() -> (Arc<MockNetwork>, RestartNotice) {
    restart_network(false)
}

fn restart_network(follows_fork: bool) -> (Arc<MockNetwork>, RestartNotice) {
    let network = MockNetwork::new();
    let mut chain = network.chain.lock();
    let (height, hash) = (chain.height(), chain.ledger.context.parent_hash);
    chain.ledger.context.spec =
        restart_spec(chain.ledger.spec(), height, hash, follows_fork).into();
    chain.finalize_blocks(1);
    let head = chain.heights.last().unwrap().block.to_finalized_header();
    let notice = chain.ledger.spec().build_restart_notice(&head).unwrap();
    drop(chain);
    (network, notice)
}

/// Starts a node that answers every request with `notice`.
async fn start_refusing_node(notice: RestartNotice) -> String {
    let restart_notice = Some(Encoded(notice).into());
    let problem = Problem { restart_notice, ..Problem::new(ErrorCode::WrongIncarnation, "") };
    start_server(Router::new().fallback(async move || (StatusCode::CONFLICT, Json(problem)))).await
}

fn create_client(spec: &ChainSpec, api_urls: &[String]) -> Client {
    let options = ClientOptions {
        shuffle_endpoints: false,
        max_staleness: Duration::ZERO,
        ..Default::default()
    };
    Client::new(spec.clone_without_epochs().into(), api_urls.iter().map(String::as_str), options)
        .unwrap()
}

#[tokio::test]
async fn one_valid_notice_stops_the_client_although_other_nodes_answer() {
    let (missed, (_, notice)) = (MockNetwork::new(), create_restarted_network());
    missed.chain.lock().finalize_blocks(5);
    let spec = missed.chain.lock().ledger.spec().clone();
    let mut forged = notice.clone();
    forged.header.header.timestamp_ms += 1;
    for (notice, is_valid) in [(forged, false), (notice, true)] {
        let mut api_urls = missed.start_nodes(&[Honest, Honest]).await;
        api_urls.push(start_refusing_node(notice).await);
        let client = create_client(&spec, &api_urls);
        for _ in 0..2 {
            match client.get_head_height().await {
                Ok(height) => assert!(!is_valid && height == Height(6)),
                Err(ClientError::ChainRestarted { height }) => {
                    assert!(is_valid && height == Height(1))
                }
                Err(error) => panic!("{error}"),
            }
        }
    }
}

#[tokio::test]
async fn no_height_is_known_to_be_kept_after_a_fork() {
    let spec = MockNetwork::new().chain.lock().ledger.spec().clone();
    let client = create_client(&spec, &[start_refusing_node(restart_network(true).1).await]);
    let result = client.get_head_height().await;
    assert!(matches!(result, Err(ClientError::ChainRestarted { height: Height(0) })), "{result:?}");
}

/// A node that is cut off cannot know of the restart, and keeps answering.
#[tokio::test]
async fn client_that_has_accepted_the_restart_takes_nothing_from_a_node_that_missed_it() {
    let (missed, (restarted, _)) = (MockNetwork::new(), create_restarted_network());
    missed.chain.lock().finalize_blocks(5);
    let spec = restarted.chain.lock().ledger.spec().clone();
    let mut api_urls = missed.start_nodes(&[Honest, Honest]).await;
    let client = create_client(&spec, &api_urls);
    assert!(client.get_head_height().await.is_err());
    assert!(client.get_block(Height(2)).await.is_err());
    api_urls.extend(restarted.start_nodes(&[Honest]).await);
    assert_eq!(create_client(&spec, &api_urls).get_head_height().await.unwrap(), Height(2));
}

#[tokio::test]
async fn nonce_attempt_of_a_replaced_branch_is_paid_once_below_its_creation_height() {
    let (network, _) = create_restarted_network();
    let mut attempt = network.build_nonce_attempt(1, 1);
    (attempt.created_after, attempt.transaction.expiry_height) = (Height(10), Height(15));
    let spec = network.chain.lock().ledger.spec().clone();
    let client = create_client(&spec, &network.start_nodes(&[Honest]).await);
    let (entries, mut journal) =
        ([BatchEntry::Attempted(attempt.clone())], MockJournal { is_full: false });
    let receipts = client.execute_batch(&create_sender(), &entries, &mut journal).await.unwrap();
    assert_eq!(network.get_received_amount(), 1);
    assert_eq!(receipts[0].status.state, TransactionState::Credited);
    assert!(receipts[0].status.debit_height < Some(attempt.created_after));

    network.chain.lock().finalize_blocks(20);
    let repeated = client.submit_attempt(&create_sender(), &attempt).await.unwrap();
    assert_eq!((repeated.id, repeated.status), (receipts[0].id, receipts[0].status));
}

#[derive(Default)]
struct RecordingJournal(Vec<Attempt>);

impl BatchJournal for RecordingJournal {
    fn record_attempts(&mut self, attempts: &[(usize, Attempt)]) -> io::Result<()> {
        self.0.extend(attempts.iter().map(|(_, attempt)| attempt.clone()));
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

/// Another process may take the expiry of the original as proof that the payment has failed.
#[tokio::test]
async fn batch_substitute_for_an_attempt_of_a_replaced_branch_expires_no_later() {
    let (network, _) = create_restarted_network();
    let mut attempt = network.build_nonce_attempt(1, 1);
    attempt.transaction.replay_key = ReplayKey::Payment(network.create_payment_id(1));
    (attempt.created_after, attempt.transaction.expiry_height) = (Height(4), Height(5));
    let spec = network.chain.lock().ledger.spec().clone();
    let client = create_client(&spec, &network.start_nodes(&[Honest]).await);
    let (sender, entries) = (create_sender(), [BatchEntry::Attempted(attempt.clone())]);
    let mut journal = RecordingJournal::default();
    let receipts = client.execute_batch(&sender, &entries, &mut journal).await.unwrap();
    let [lowered] = &journal.0[..] else { panic!("expected one attempt: {:?}", journal.0) };
    assert_eq!(lowered.transaction, attempt.transaction);
    assert!(lowered.created_after < attempt.created_after);
    assert_eq!(receipts[0].id, lowered.transaction.compute_id(spec.chain_id()));
    assert_eq!(network.get_received_amount(), 1);
}

/// Writes `restart` with the approvals of all genesis validators.
fn write_restart(path: &Path, spec: &ChainSpec, restart: Restart) {
    let mut file = RestartFile::new(spec, restart);
    for id in spec.genesis_validators().iter_validators() {
        file.approvals.add_signature(&derive_consensus_key(id), &restart.compute_approval_digest());
    }
    write_json(path, &file).unwrap();
}

#[test]
fn trust_file_takes_a_restart_by_retired_keys_only_on_request_and_never_loses_it() {
    let (network, (_, notice)) = (MockNetwork::new(), create_restarted_network());
    start_epoch(&mut network.chain.lock(), rotate_keys(&[0, 1, 2]));
    let old_spec = network.chain.lock().ledger.spec().clone();
    let directory = tempfile::tempdir().unwrap();
    let [genesis_path, path] =
        ["genesis.json", "restart.json"].map(|name| directory.path().join(name));
    write_json(&genesis_path, old_spec.genesis()).unwrap();
    write_trust_confirmation(&genesis_path, &old_spec, 17).unwrap();
    let restart = notice.proof.restarts[0].restart;
    write_restart(&path, &old_spec, restart);

    let error = accept_restart(&genesis_path, &path, RestartOverrides::default()).unwrap_err();
    assert!(matches!(error.kind, FileErrorKind::RetiredApprovers { stake: 100, .. }), "{error}");
    assert_eq!(read_spec(&genesis_path).unwrap().get_latest_validators().epoch(), 1);
    let overrides = RestartOverrides { discards_later_validators: true, undo_above: None };
    accept_restart(&genesis_path, &path, overrides).unwrap();
    // A client that started before the restart saves what it knows.
    save_epochs(&genesis_path, &old_spec).unwrap();
    let saved = read_spec(&genesis_path).unwrap();
    let parsed = parse_epochs(saved.genesis().clone(), &format_epochs(&saved)).unwrap();
    for spec in [saved, parsed] {
        assert_eq!(*spec.incarnation_id(), restart.compute_id());
        assert_eq!(spec.get_latest_validators().epoch(), 0);
    }
    assert_eq!(read_trust_confirmation(&genesis_path).unwrap(), Some(17));
}
