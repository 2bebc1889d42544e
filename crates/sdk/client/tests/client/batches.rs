use std::{io, sync::Arc};

use basalt_api::{Disposition, ErrorCode, TransactionState};
use basalt_client::{
    Attempt, BatchEntry, BatchJournal, Client, Deduplication, Receipt, derive_nonce_residues,
};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer, derive_account_key};
use basalt_types::AccountId;

use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, SENDER, create_sender};

struct MockJournal {
    is_full: bool,
}

impl BatchJournal for MockJournal {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        if self.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

async fn execute_batch(client: Client, entries: Vec<BatchEntry>) -> Vec<TransactionState> {
    execute_deduplicated(client, entries, None).await
}

async fn execute_deduplicated(
    client: Client,
    entries: Vec<BatchEntry>,
    deduplication: Option<Deduplication>,
) -> Vec<TransactionState> {
    let task = tokio::spawn(async move {
        let mut journal = MockJournal { is_full: false };
        client.execute_batch(&create_sender(), &entries, deduplication, &mut journal).await
    });
    task.await.unwrap().unwrap().iter().map(|receipt| receipt.status.state).collect()
}

/// Returns the attempts of a run that paid 1 and crashed before it submitted the payment of 10.
async fn simulate_crashed_run(network: &Arc<MockNetwork>) -> Vec<BatchEntry> {
    let client = network.create_client(&[Honest]).await;
    let operations = [1, 10].map(|amount| build_transfer(RECIPIENT, amount)).into();
    let attempts = client.prepare_attempts(&create_sender(), operations).await.unwrap();
    let signed =
        attempts[0].transaction.clone().sign(client.spec().chain_id(), &derive_account_key(SENDER));
    network.chain.lock().add_transaction(signed).unwrap();
    attempts.into_iter().map(BatchEntry::Attempted).collect()
}

#[tokio::test]
async fn pays_equal_entries_once_each_despite_one_faulty_node() {
    for behavior in [Honest, Drops, HidesTransactions, Refuses(ErrorCode::Congested), Stale] {
        let network = MockNetwork::new();
        let entries = vec![BatchEntry::New(build_transfer(RECIPIENT, 1)); 100];
        let states = execute_batch(network.create_client(&[behavior, Honest]).await, entries).await;
        assert_eq!(states, [TransactionState::Credited; 100], "{behavior:?}");
        assert_eq!(network.get_received_amount(), 100, "{behavior:?}");
    }
}

#[tokio::test]
async fn returns_receipts_in_entry_order() {
    use TransactionState::{Credited, Declined};
    let transfers = [(5, OPENING_BALANCE.0 + 1), (6, 1), (1000, 1), (5, 1)];
    let entries =
        transfers.map(|(to, amount)| BatchEntry::New(build_transfer(AccountId(to), amount)));
    let states =
        execute_batch(MockNetwork::new().create_client(&[Honest]).await, entries.into()).await;
    assert_eq!(states, [Declined, Credited, Declined, Credited]);
}

#[tokio::test]
async fn resumes_at_any_height_before_or_after_expiry() {
    for block_count in (0..10).chain([40]) {
        let network = MockNetwork::new();
        let entries = simulate_crashed_run(&network).await;
        network.chain.lock().finalize_blocks(block_count);
        let client = network.create_client(&[HidesTransactions, Honest]).await;
        assert_eq!(execute_batch(client, entries).await, [TransactionState::Credited; 2]);
        assert_eq!(network.get_received_amount(), 11, "block_count={block_count}");
    }
}

#[tokio::test]
async fn without_history_repeats_only_attempts_with_an_unused_nonce() {
    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network).await;
    network.chain.lock().finalize_blocks(20);
    let client = network.create_client(&[Pruned]).await;
    let states = execute_batch(client, entries).await;
    assert_eq!(states, [TransactionState::Unknown, TransactionState::Credited]);
    assert_eq!(network.get_received_amount(), 11);
}

#[tokio::test]
async fn stops_signing_after_the_attempt_limit() {
    let client = MockNetwork::new().create_client(&[Drops]).await;
    let states = execute_batch(client, vec![BatchEntry::New(build_transfer(RECIPIENT, 1))]).await;
    assert_eq!(states, [TransactionState::Expired]);
}

#[tokio::test]
async fn submits_nothing_if_the_journal_cannot_be_written() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    let entries = [BatchEntry::New(build_transfer(RECIPIENT, 1))];
    let result = client
        .execute_batch(&create_sender(), &entries, None, &mut MockJournal { is_full: true })
        .await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    assert!(network.submissions.lock().is_empty());
}

/// Returns the entries that pay `amounts`, and their deduplication as of the current height.
async fn prepare_batch(client: &Client, amounts: [u64; 3]) -> (Vec<BatchEntry>, Deduplication) {
    let operations = amounts.map(|amount| build_transfer(RECIPIENT, amount));
    let account = client.get_sender_account(&create_sender()).await.unwrap();
    let residues = derive_nonce_residues(client.spec(), &operations);
    (operations.map(BatchEntry::New).into(), Deduplication { account, residues })
}

/// Reads the sender's account now, and returns a run that pays `amounts` once it is awaited.
async fn prepare_run(
    network: &Arc<MockNetwork>,
    amounts: [u64; 3],
) -> impl Future<Output = Vec<TransactionState>> + use<> {
    let client = network.create_client(&[Honest]).await;
    let (entries, deduplication) = prepare_batch(&client, amounts).await;
    execute_deduplicated(client, entries, Some(deduplication))
}

#[tokio::test]
async fn simultaneous_and_delayed_runs_of_a_reordered_batch_pay_once() {
    for block_count in [0, 5, 40] {
        let network = MockNetwork::new();
        let delayed = prepare_run(&network, [1, 1, 10]).await;
        let runs =
            [prepare_run(&network, [1, 10, 1]).await, prepare_run(&network, [10, 1, 1]).await];
        assert_eq!(futures::future::join_all(runs).await, [[TransactionState::Credited; 3]; 2]);
        network.chain.lock().finalize_blocks(block_count);
        assert_eq!(delayed.await, [TransactionState::Credited; 3]);
        assert_eq!(network.get_received_amount(), 12, "block_count={block_count}");
    }
}

#[tokio::test]
async fn deduplicated_batch_pays_once_before_and_after_the_gap_of_its_nonces_closes() {
    for block_count in 12..20 {
        let network = MockNetwork::new();
        let distant = network.chain.lock().ledger.sign_transfer(SENDER, RECIPIENT, 100, 1 << 62);
        network.chain.lock().mempool.push(distant);
        network.chain.lock().finalize_blocks(block_count);
        let runs = [prepare_run(&network, [1, 2, 4]).await, prepare_run(&network, [1, 2, 4]).await];
        assert_eq!(futures::future::join_all(runs).await, [[TransactionState::Credited; 3]; 2]);
        assert_eq!(network.get_received_amount(), 107, "block_count={block_count}");
    }
}

#[tokio::test]
async fn stops_if_another_run_pays_an_entry_with_another_residue() {
    let network = MockNetwork::new();
    let (client, sender) = (network.create_client(&[Honest]).await, create_sender());
    let operations = [1, 2, 4].map(|amount| build_transfer(RECIPIENT, amount));
    let account = client.get_sender_account(&sender).await.unwrap();
    // A journal derives the residues of rows that were added later separately.
    let residues =
        operations.chunks(2).flat_map(|group| derive_nonce_residues(client.spec(), group));
    let deduplication = Some(Deduplication { account, residues: residues.collect() });
    prepare_run(&network, [1, 2, 4]).await.await;
    let (entries, mut journal) = (operations.map(BatchEntry::New), MockJournal { is_full: false });
    let result = client.execute_batch(&sender, &entries, deduplication, &mut journal).await;
    assert_eq!(network.get_received_amount(), 7);
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
}

#[tokio::test]
async fn stops_without_the_history_of_an_unexpired_attempt() {
    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network).await;
    network.chain.lock().finalize_blocks(2);
    let client = network.create_client(&[LacksBlock(2)]).await;
    let mut journal = MockJournal { is_full: false };
    let result = client.execute_batch(&create_sender(), &entries, None, &mut journal).await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn stops_without_the_block_that_credits_the_transfers_of_another_run() {
    let network = MockNetwork::new();
    let client = network.create_client(&[LacksBlock(3)]).await;
    let (entries, deduplication) = prepare_batch(&client, [1, 2, 4]).await;
    // Block 2 has the debits, and block 3 the credits.
    prepare_run(&network, [1, 2, 4]).await.await;
    network.submissions.lock().clear();
    let mut journal = MockJournal { is_full: false };
    let result =
        client.execute_batch(&create_sender(), &entries, Some(deduplication), &mut journal).await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    assert!(network.submissions.lock().is_empty());
    assert_eq!(network.get_received_amount(), 7);
}

#[tokio::test]
async fn concurrent_run_pays_an_entry_that_another_run_reports_as_declined() {
    use TransactionState::{Credited, Declined};
    let (network, amounts) = (MockNetwork::new(), [1, 2, OPENING_BALANCE.0 + 1]);
    let delayed = prepare_run(&network, amounts).await;
    assert_eq!(prepare_run(&network, amounts).await.await, [Credited, Credited, Declined]);
    let deposit = network.chain.lock().ledger.sign_transfer(AccountId(6), SENDER, 4, 0);
    network.chain.lock().mempool.push(deposit);
    network.chain.lock().finalize_blocks(1);
    assert_eq!(delayed.await, [Credited; 3]);
    assert_eq!(network.get_received_amount(), amounts.iter().sum::<u64>());
}
