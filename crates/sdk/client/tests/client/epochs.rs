//! Changes of the validator set, and nodes that hold the retired keys.

use std::{sync::Arc, time::Duration};

use basalt_api::testing::{derive_later_keys, sign_commit};
use basalt_api::{Encoded, TransactionResponse, TransactionState, limits};
use basalt_client::{Client, ClientOptions, SavedReceipt, verify_receipt};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer};
use basalt_types::*;
use basalt_verify::HEADER_CHECK_COUNT;
use basalt_verify::ProofVerifier;
use serde_json::{Value, json};

use crate::mock_chain::{FinalizedHeight, MockChain};
use crate::mock_node::{
    Behavior::{HangsOnLargeLookups, Honest, LacksBlock, ListsEpochsSlowly},
    MockNetwork, RECIPIENT, SENDER, create_sender,
};
use crate::same_block::create_version_4_chain;

/// Finalizes a block that ends an epoch, and the first block of the next one.
pub fn start_epoch(chain: &mut MockChain, edits: Vec<Edit>) {
    chain.finalize_blocks(1);
    let spec = chain.ledger.spec().clone();
    let epoch = spec.get_latest_validators().epoch() + 1;
    let (change, state_hash) = (Change { epoch, expiry_height: Height(900), edits }, Hash([7; 32]));
    let commitment = EpochProof::compute_commitment(&state_hash, &change);
    chain.edit_latest_header(|header| header.chain_state_hash = commitment);
    let last_header = chain.heights.last().unwrap().block.to_finalized_header();
    spec.add_epoch(EpochProof { last_header, state_hash, change }).unwrap();
    chain.finalize_blocks(1);
}

pub fn rotate_keys(ids: &[u16]) -> Vec<Edit> {
    let rotate = |validator| Edit::RotateKeys { validator, keys: derive_later_keys(validator) };
    ids.iter().copied().map(ValidatorId).map(rotate).collect()
}

fn move_validator() -> Vec<Edit> {
    vec![Edit::SetRegion { validator: ValidatorId(2), region: "north".into() }]
}

fn execute_transfer(chain: &mut MockChain, amount: u64) -> TransactionId {
    let transfer = chain.ledger.sign_transfer(SENDER, RECIPIENT, amount, chain.height().0);
    chain.mempool.push(transfer.clone());
    chain.finalize_blocks(2);
    transfer.signed.transaction.compute_id(chain.ledger.spec().chain_id())
}

/// Returns a client with one node of each of `networks`, which knows the epochs of `spec`.
async fn create_client(spec: ChainSpec, networks: &[&Arc<MockNetwork>]) -> Client {
    let mut api_urls = Vec::new();
    for network in networks {
        api_urls.extend(network.start_nodes(&[Honest]).await);
    }
    let options = ClientOptions {
        shuffle_endpoints: false,
        max_staleness: Duration::ZERO,
        ..Default::default()
    };
    Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap()
}

fn copy_spec(network: &MockNetwork, epoch: u32) -> ChainSpec {
    network.chain.lock().ledger.spec().clone_through_epoch(epoch)
}

async fn get_received_amount(client: &Client) -> u64 {
    let account = client.get_account(RECIPIENT).await.unwrap().unwrap();
    account.balances["USD"].0 - OPENING_BALANCE.0
}

#[tokio::test]
async fn follows_changes_between_calls_and_over_several_pages() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    assert_eq!(get_received_amount(&client).await, 0);
    start_epoch(&mut network.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
    client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 7)).await.unwrap();
    for _ in 0..limits::MAX_LISTED_EPOCHS {
        start_epoch(&mut network.chain.lock(), move_validator());
    }
    assert_eq!(get_received_amount(&client).await, 7);
    assert_eq!(client.spec().get_latest_validators().epoch(), 65);
}

#[tokio::test]
async fn refuses_later_heights_that_retired_keys_sign() {
    let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
    start_epoch(&mut honest.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
    execute_transfer(&mut forged.chain.lock(), 500);
    forged.chain.lock().finalize_blocks(5);

    let client = create_client(copy_spec(&honest, 0), &[&forged, &forged, &honest]).await;
    assert_eq!(get_received_amount(&client).await, 0);
    assert_eq!(client.get_verified_height(), Height(3));
    let client = create_client(copy_spec(&honest, 1), &[&forged]).await;
    let error = client.get_head_height().await.unwrap_err().to_string();
    assert!(error.contains("its height 8 belongs to epoch 1"), "{error}");
}

/// The lying nodes serve a block that every validator has signed, as if honest ones had precommitted
/// it in a round that failed. With one retired key that is their last block; with all, it is not.
#[tokio::test]
async fn refuses_a_block_of_an_ended_epoch_that_the_later_chain_lacks() {
    for (retired_ids, forged_count) in [(&[0][..], 0), (&[0, 1, 2, 3], 3)] {
        let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
        let id = execute_transfer(&mut honest.chain.lock(), 7);
        honest.chain.lock().finalize_blocks(40);
        start_epoch(&mut honest.chain.lock(), rotate_keys(retired_ids));
        let forged_id = {
            let mut chain = forged.chain.lock();
            let transfer = chain.ledger.sign_transfer(SENDER, AccountId(6), 500, 0);
            chain.mempool.push(transfer.clone());
            chain.finalize_blocks(1 + forged_count);
            chain.signer_count = retired_ids.len();
            transfer.signed.transaction.compute_id(chain.ledger.spec().chain_id())
        };
        let client = create_client(copy_spec(&honest, 0), &[&forged, &forged, &honest]).await;
        assert_eq!(client.get_transaction(forged_id).await.unwrap().proof, None);
        let state = client.get_transaction(id).await.unwrap().status.state;
        assert_eq!(state, TransactionState::Credited);
        // With the proof of the later epoch, the client needs no honest node to refuse it.
        let client = create_client(copy_spec(&honest, 1), &[&forged, &forged]).await;
        let error = client.get_block(Height(2)).await.unwrap_err().to_string();
        assert!(error.contains("retired keys could have forged it"), "{error}");
    }
}

/// Makes the latest block an empty one of version 2.
fn convert_to_version_2(chain: &mut MockChain) {
    let body = &mut Arc::make_mut(&mut chain.heights.last_mut().unwrap().block.block).body;
    (body.version, body.chunks) = (ProtocolVersion::V2, Vec::new());
    let body_hash = body.compute_hash();
    chain.edit_latest_header(|header| {
        (header.version, header.skip_hash) = (ProtocolVersion::V2, Hash::default());
        header.body_hash = body_hash;
    });
}

/// Returns a chain with `block_count` headers of version 2, after which every key is rotated.
fn build_upgraded_network(block_count: u64, timestamp_ms: u64) -> Arc<MockNetwork> {
    let network = MockNetwork::new();
    let mut chain = network.chain.lock();
    *chain = create_version_4_chain();
    for _ in 0..block_count {
        convert_to_version_2(&mut chain);
        chain.edit_latest_header(|header| {
            header.timestamp_ms = timestamp_ms;
        });
        chain.finalize_blocks(1);
    }
    chain.first_skip_height = Height(block_count);
    chain.edit_latest_header(|header| header.skip_hash = Hash::default());
    start_epoch(&mut chain, rotate_keys(&[0, 1, 2, 3]));
    drop(chain);
    network
}

#[tokio::test]
async fn follows_ranges_of_version_2_headers_and_refuses_forged_ones() {
    let [honest, forged] = [1, 2].map(|timestamp_ms| build_upgraded_network(270, timestamp_ms));
    // Only a range has the header of the missing block.
    let client = honest.create_client(&[LacksBlock(100)]).await;
    assert_eq!(client.get_block(Height(2)).await.unwrap().header.timestamp_ms, 1);
    forged.chain.lock().heights[200..].clone_from_slice(&honest.chain.lock().heights[200..]);
    let client = create_client(copy_spec(&honest, 1), &[&forged]).await;
    assert_error(client.get_block(Height(150)).await, Some("block hash differs"));
    let client = create_client(copy_spec(&honest, 1), &[&forged, &honest]).await;
    assert_eq!(client.get_block(Height(150)).await.unwrap().header.timestamp_ms, 1);
}

#[tokio::test]
async fn links_again_if_an_epoch_ends_during_a_range_request() {
    let network = build_upgraded_network(12, 1);
    let spec = network.chain.lock().ledger.spec().clone();
    let api_urls = network.start_nodes(&[Honest]).await;
    // The client shares the chain's epochs, so it learns the new one at once.
    let client = Client::new(spec, [api_urls[0].as_str()], ClientOptions::default()).unwrap();
    *network.range_hook.lock() = Some(Box::new(|chain| start_epoch(chain, move_validator())));
    client.add_trusted_hash(Height(2)).await.unwrap();
    assert_eq!(client.spec().get_latest_validators().epoch(), 2);
}

#[test]
fn link_path_leads_from_the_epoch_end_to_any_height_in_few_requests() {
    let network = build_upgraded_network(100, 1);
    let mut chain = network.chain.lock();
    chain.finalize_blocks(100);
    start_epoch(&mut chain, move_validator());
    let get_header = |height: Height| &chain.heights[height.0 as usize - 1].block.block.header;
    for (height, max_request_count) in [(150, 1), (100, 8), (2, 12)] {
        let (height, proofs) = (Height(height), ProofVerifier::new(chain.ledger.spec().clone()));
        proofs.link_epoch_end();
        for _ in 0..max_request_count {
            let path = Vec::from_iter(proofs.iter_link_path(height).take(32));
            path.into_iter().try_for_each(|one| proofs.follow_link(get_header(one))).ok();
        }
        assert_eq!(proofs.check_finality(get_header(height)), Ok(()), "{height}");
    }
}

#[tokio::test]
async fn links_from_the_nearest_trusted_hash() {
    let [honest, forged] = [1, 2].map(|timestamp_ms| build_upgraded_network(12, timestamp_ms));
    // The forger lacks the current keys, which sign the later blocks.
    forged.chain.lock().heights.truncate(12);
    let client = create_client(copy_spec(&honest, 1), &[&forged, &honest]).await;
    client.add_trusted_hash(Height(8)).await.unwrap();
    honest.chain.lock().heights.truncate(8);
    for (network, expected) in [(&honest, None), (&forged, Some("block hash differs"))] {
        let client = create_client(client.spec().clone_through_epoch(1), &[network]).await;
        for height in [8, 2] {
            assert_error(client.get_block(Height(height)).await, expected);
        }
    }
}

/// Returns a signed header of version 2, at a height from which a client follows no links to 2.
fn build_distant_block(chain: &MockChain) -> FinalizedHeight {
    let mut chain = chain.clone();
    convert_to_version_2(&mut chain);
    chain.edit_latest_header(|header| {
        header.height = Height(20_000);
    });
    chain.heights.pop().unwrap()
}

#[tokio::test]
async fn names_the_command_if_no_trusted_hash_is_near() {
    let network = build_upgraded_network(4, 1);
    let (spec, distant) = (copy_spec(&network, 1), build_distant_block(&network.chain.lock()));
    let header = distant.block.block.header.clone();
    assert!(spec.add_trusted_hash(header.height, header.compute_hash()));
    network.chain.lock().heights.resize(header.height.0 as usize, distant);
    let client = create_client(spec, &[&network]).await;
    assert_error(client.get_block(Height(2)).await, Some("`basalt change link-history`"));
}

fn build_upgrade_vectors() -> Value {
    let chain = build_upgraded_network(6, 1).chain.lock().clone();
    let describe_block = |block: &FinalizedBlock| json!({"header": Encoded(block.block.header.clone()), "commit": Encoded(block.commit.clone())});
    let proofs = chain.ledger.spec().list_epoch_proofs(0, 1);
    let forged = build_upgraded_network(6, 2).chain.lock().heights[3].block.clone();
    json!({
        "proofs": Vec::from_iter(proofs.into_iter().map(Encoded)),
        "head": chain.get_head(),
        "blocks": Vec::from_iter(chain.heights.iter().map(|at| describe_block(&at.block))),
        "forged_block": describe_block(&forged),
        "distant_block": describe_block(&build_distant_block(&chain).block),
    })
}

#[tokio::test]
async fn hears_slow_nodes_that_outnumber_the_fast_one() {
    let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
    start_epoch(&mut honest.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
    let mut api_urls = forged.start_nodes(&[Honest]).await;
    api_urls.extend(honest.start_nodes(&[ListsEpochsSlowly; 2]).await);
    let (spec, api_urls) = (copy_spec(&honest, 0).into(), api_urls.iter().map(String::as_str));
    let client = Client::new(spec, api_urls, ClientOptions::default()).unwrap();
    assert_eq!(client.update_epochs().await.unwrap(), 1);
}

#[tokio::test]
async fn stops_at_two_histories_unless_it_trusts_one() {
    for forged_end_blocks in [0, 1, 2] {
        let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
        honest.chain.lock().finalize_blocks(1);
        start_epoch(&mut honest.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
        forged.chain.lock().finalize_blocks(forged_end_blocks);
        start_epoch(&mut forged.chain.lock(), move_validator());
        execute_transfer(&mut forged.chain.lock(), 500);

        let client = create_client(copy_spec(&honest, 0), &[&forged, &honest]).await;
        let error = client.get_account(RECIPIENT).await.unwrap_err().to_string();
        assert!(error.contains("two valid proofs of epoch 1"), "{error}");
        let client = create_client(copy_spec(&honest, 1), &[&forged, &honest]).await;
        assert_eq!(get_received_amount(&client).await, 0);
    }
}

/// Returns a chain with every kind of edit in two changes, and a receipt that was exported in each
/// epoch. The last receipt is the first one again, exported at the end.
#[tokio::main(flavor = "current_thread")]
async fn build_changed_chain() -> (MockChain, Vec<SavedReceipt>) {
    let network = MockNetwork::new();
    *network.chain.lock() = create_version_4_chain();
    let client = network.create_client(&[Honest]).await;
    let export_receipt =
        async |id| client.export_receipt(client.get_transaction(id).await.unwrap()).await.unwrap();
    let (joiner, stake) = (ValidatorId(4), client.spec().genesis().validators[0].stake);
    let add_joiner = Edit::AddValidator { keys: derive_later_keys(joiner), region: "new".into() };
    let replacement = vec![
        Edit::ActivateVersion { version: 4, is_forced: true },
        Edit::RemoveValidator { validator: ValidatorId(1) },
        Edit::SetStake { validator: joiner, stake },
    ];
    let mut changes = [
        [vec![add_joiner], rotate_keys(&[0])].concat(),
        [replacement, move_validator(), rotate_keys(&[3])].concat(),
    ]
    .into_iter();
    let mut receipts = Vec::new();
    for amount in [7, 8, 9] {
        let id = execute_transfer(&mut network.chain.lock(), amount);
        receipts.push(export_receipt(id).await);
        changes.next().into_iter().for_each(|edits| start_epoch(&mut network.chain.lock(), edits));
    }
    receipts.push(export_receipt(receipts[0].response.id).await);
    let chain = network.chain.lock().clone();
    (chain, receipts)
}

/// Returns headers for a verifier that knows every epoch of `chain`, each with a part of its error.
fn list_header_cases(chain: &MockChain) -> Vec<(FinalizedHeader, Option<&'static str>)> {
    let spec = chain.ledger.spec();
    let get_header = |index: usize| chain.heights[index].block.to_finalized_header();
    let latest = get_header(chain.heights.len() - 1);
    let sign_with_epoch = |signing_epoch, epoch| {
        let header = BlockHeader { epoch, timestamp_ms: 1, ..latest.header.clone() };
        let commit = sign_commit(&spec.clone_through_epoch(signing_epoch), &header, 4);
        FinalizedHeader { header, commit }
    };
    vec![
        (latest.clone(), None),
        // Half of the latest stake has signed this header of epoch 1, which is no proof of finality.
        (get_header(6), Some("retired keys could have forged it")),
        (get_header(1), Some("retired keys could have forged it")),
        (sign_with_epoch(0, 0), Some("belongs to epoch 2")),
        (sign_with_epoch(1, 2), Some("removed")),
        (sign_with_epoch(2, 3), Some("the header has epoch 3, above")),
    ]
}

/// Returns receipts for a verifier that knows every epoch, each with a part of its error.
fn list_receipt_cases(receipts: &[SavedReceipt]) -> Vec<(SavedReceipt, Option<&'static str>)> {
    let retired = Some("retired keys could have forged it");
    // Signers 0 and 2 of epoch 1 still have their keys, but only signer 2 of epoch 0 does.
    let mut cases = Vec::from_iter(receipts.iter().cloned().zip([retired, None, None, None]));
    cases.push((SavedReceipt { descendants: Vec::new(), ..receipts[1].clone() }, retired));
    let mut forged = create_version_4_chain();
    let id = execute_transfer(&mut forged, 500);
    let response = forged.get_transaction(id);
    cases.push((SavedReceipt { response, ..receipts[3].clone() }, Some("block hash differs")));
    cases
}

/// Returns `receipt` as a release saved it whose headers have `version`: without descendants.
fn convert_to_plain_receipt(
    chain: &MockChain,
    receipt: &SavedReceipt,
    version: ProtocolVersion,
) -> TransactionResponse {
    let mut response = receipt.response.clone();
    let proof = response.proof.as_mut().unwrap();
    for chunk in proof.credit.iter_mut().chain([&mut proof.debit]) {
        chunk.shard.header.0.version = version;
        chunk.shard.commit.0 = sign_commit(chain.ledger.spec(), &chunk.shard.header.0, 3);
    }
    response
}

/// Returns receipts of epoch 0, each with the verifier's latest epoch and a part of the error. Two of
/// the three signers are current in epoch 1, and one is in epoch 2.
fn list_plain_receipt_cases(
    chain: &MockChain,
    receipt: &SavedReceipt,
) -> [(TransactionResponse, u32, Option<&'static str>); 4] {
    let retired = Some("retired keys could have forged it");
    [
        (ProtocolVersion::V1, 1, None),
        (ProtocolVersion::V2, 1, None),
        (ProtocolVersion::V2, 2, retired),
        (ProtocolVersion::V3, 1, retired),
    ]
    .map(|(version, epoch, error)| {
        (convert_to_plain_receipt(chain, receipt, version), epoch, error)
    })
}

pub fn build_epoch_vectors() -> Value {
    let (chain, receipts) = build_changed_chain();
    let cases = list_header_cases(&chain).into_iter().map(|(finalized, error)| {
        json!({"header": Encoded(finalized.header), "commit": Encoded(finalized.commit), "error": error})
    });
    let mut fork = create_version_4_chain();
    start_epoch(&mut fork, move_validator());
    let list_proofs = |chain: &MockChain| {
        Vec::from_iter(chain.ledger.spec().list_epoch_proofs(0, 2).into_iter().map(Encoded))
    };
    let receipt_cases = list_receipt_cases(&receipts).into_iter();
    let receipt_cases =
        receipt_cases.map(|(receipt, error)| json!({"receipt": receipt, "error": error}));
    let plain_cases = list_plain_receipt_cases(&chain, &receipts[0])
        .map(|(receipt, epoch, error)| json!({"receipt": receipt, "epoch": epoch, "error": error}));
    let blocks = chain.heights.iter().map(|at| at.block.to_finalized_header());
    let blocks =
        blocks.map(|one| json!({"header": Encoded(one.header), "commit": Encoded(one.commit)}));
    json!({
        "proofs": list_proofs(&chain),
        "head": chain.get_head(),
        "headers": Vec::from_iter(cases),
        "blocks": Vec::from_iter(blocks),
        "receipts": Vec::from_iter(receipt_cases),
        "upgrade": build_upgrade_vectors(),
        "plain_receipts": plain_cases,
        "fork": {"proofs": list_proofs(&fork), "head": fork.get_head()},
    })
}

#[test]
fn verifies_each_header_by_its_epoch() {
    let (chain, _) = build_changed_chain();
    let verifier = ProofVerifier::new(chain.ledger.spec().clone());
    for (FinalizedHeader { header, commit }, expected) in list_header_cases(&chain) {
        assert_error(verifier.verify_header(&header, &commit), expected);
    }
}

#[test]
fn verifies_a_receipt_of_an_ended_epoch_by_its_descendants() {
    let (chain, receipts) = build_changed_chain();
    let genesis_spec = Arc::new(chain.ledger.spec().clone_without_epochs());
    for receipt in &receipts {
        let text = serde_json::to_string(receipt).unwrap();
        assert_eq!(verify_receipt(genesis_spec.clone(), &text).unwrap().id, receipt.response.id);
    }
    assert_eq!(genesis_spec.get_latest_validators().epoch(), 0);
    for (receipt, expected) in list_receipt_cases(&receipts) {
        let text = serde_json::to_string(&receipt).unwrap();
        assert_error(verify_receipt(chain.ledger.spec().clone(), &text), expected);
    }
}

#[test]
fn verifies_a_receipt_of_an_earlier_release_while_a_third_of_stake_has_signed_it() {
    let (chain, receipts) = build_changed_chain();
    for (receipt, epoch, expected) in list_plain_receipt_cases(&chain, &receipts[0]) {
        let spec = Arc::new(chain.ledger.spec().clone_through_epoch(epoch));
        assert_error(verify_receipt(spec, &serde_json::to_string(&receipt).unwrap()), expected);
    }
}

fn assert_error<T>(result: Result<T, impl ToString>, expected: Option<&str>) {
    let error = result.err().map(|error| error.to_string());
    assert_eq!(error.is_some(), expected.is_some(), "{error:?}");
    assert!(error.clone().unwrap_or_default().contains(expected.unwrap_or("")), "{error:?}");
}

#[tokio::test]
async fn a_deadline_does_not_let_two_forgers_outrun_one_honest_node() {
    let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
    start_epoch(&mut honest.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
    let mut api_urls = forged.start_nodes(&[Honest; 2]).await;
    api_urls.extend(honest.start_nodes(&[ListsEpochsSlowly]).await);
    let options = ClientOptions { shuffle_endpoints: false, ..Default::default() };
    let spec = copy_spec(&honest, 0).into();
    let client = Client::new(spec, api_urls.iter().map(String::as_str), options).unwrap();
    let read = client.get_recent_account(RECIPIENT);
    basalt_client::apply_deadline(Duration::from_millis(400), read).await.unwrap_err();
    assert_eq!(client.get_verified_height(), Height(0));
}

#[tokio::test]
async fn a_deadline_does_not_shorten_the_wait_for_later_epochs() {
    let (honest, forged) = (MockNetwork::new(), MockNetwork::new());
    start_epoch(&mut honest.chain.lock(), rotate_keys(&[0, 1, 2, 3]));
    execute_transfer(&mut forged.chain.lock(), 500);
    let mut api_urls = forged.start_nodes(&[Honest]).await;
    api_urls.extend(honest.start_nodes(&[ListsEpochsSlowly; 2]).await);
    let options = ClientOptions { shuffle_endpoints: false, ..Default::default() };
    let spec = copy_spec(&honest, 0).into();
    let client = Client::new(spec, api_urls.iter().map(String::as_str), options).unwrap();
    let read = client.get_recent_account(RECIPIENT);
    basalt_client::apply_deadline(Duration::from_millis(400), read).await.unwrap_err();
    assert_eq!(get_received_amount(&client).await, 0);
}

/// Finalizes one block for each of the returned payments.
fn pay_in_each_block(network: &MockNetwork, payment_count: u16) -> Vec<PaymentId> {
    let mut payment_ids = Vec::new();
    for seed in 0..payment_count {
        let mut attempt = network.build_nonce_attempt(1, 0);
        let created_ms = network.chain.lock().get_head().timestamp_ms;
        let mut random_bytes = [0; 10];
        random_bytes[..2].copy_from_slice(&seed.to_be_bytes());
        payment_ids.push(PaymentId::new(created_ms, random_bytes));
        attempt.transaction.replay_key = payment_ids[usize::from(seed)].into();
        network.queue_attempt(&attempt);
        network.chain.lock().finalize_blocks(1);
    }
    payment_ids
}

#[tokio::test]
async fn looks_up_payments_in_many_blocks_of_an_ended_epoch() {
    let network = MockNetwork::new();
    let payment_ids = pay_in_each_block(&network, 1200);
    start_epoch(&mut network.chain.lock(), move_validator());
    // No timeout may repeat a request, so that the counts are the same on any machine.
    let timeout = Duration::from_secs(3600);
    let options =
        ClientOptions { read_timeout: timeout, request_timeout: timeout, ..Default::default() };
    let client = network.create_client_with(&[Honest], options).await;
    let block_count = network.chain.lock().heights.len();
    let lookup = client.fetch_payments(SENDER, &payment_ids);
    let statuses = run_with_work_limit(lookup, 5 * block_count).await.unwrap();
    assert!(statuses.iter().all(|status| status.get_state() == TransactionState::Credited));
    assert_eq!(*network.lookup_sizes.lock(), [payment_ids.len()]);
    let request_count = network.block_heights.lock().len();
    assert!(request_count <= block_count, "request_count={request_count}");
}

/// Panics once `call` has checked more than `max_header_count` headers.
async fn run_with_work_limit<T>(call: impl Future<Output = T>, max_header_count: usize) -> T {
    let mut call = std::pin::pin!(call);
    HEADER_CHECK_COUNT.set(0);
    let poll_call = |context: &mut std::task::Context| {
        let (poll, header_count) = (call.as_mut().poll(context), HEADER_CHECK_COUNT.get());
        assert!(header_count <= max_header_count, "header_count={header_count}");
        poll
    };
    std::future::poll_fn(poll_call).await
}

#[tokio::test]
async fn splits_a_look_up_that_a_node_cannot_answer_within_the_request_timeout() {
    let network = MockNetwork::new();
    let payment_ids = pay_in_each_block(&network, 40);
    network.chain.lock().finalize_blocks(1);
    let (request_timeout, read_timeout) = (Duration::from_secs(1), Duration::from_secs(60));
    let options = ClientOptions { request_timeout, read_timeout, ..Default::default() };
    let client = network.create_client_with(&[HangsOnLargeLookups(3)], options).await;
    let statuses = client.fetch_payments(SENDER, &payment_ids).await.unwrap();
    assert!(statuses.iter().all(|status| status.get_state() == TransactionState::Credited));
}

#[test]
fn kept_receipt_adds_no_epoch_that_a_restart_has_replaced() {
    let (chain, receipts) = build_changed_chain();
    // The receipt of an early payment, saved after both changes.
    let (receipt, genesis_spec) = (&receipts[3], chain.ledger.spec().clone_without_epochs());
    assert_eq!(receipt.extend_spec(&genesis_spec).unwrap().get_latest_validators().epoch(), 2);

    let height = receipt.response.status.debit_height.unwrap();
    let restarted =
        basalt_api::testing::restart_spec(&genesis_spec, height, Hash::default(), false);
    assert!(restarted.add_epoch(receipt.epoch_proofs[0].0.clone()).is_err());
    assert_eq!(receipt.extend_spec(&restarted).unwrap().get_latest_validators().epoch(), 0);
}
