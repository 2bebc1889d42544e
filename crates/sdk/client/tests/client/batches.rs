use std::{collections::HashSet, io, sync::Arc, time::Duration};

use basalt_api::{Disposition, ErrorCode, TransactionState};
use basalt_client::{Attempt, BatchEntry, BatchJournal, Client, ClientOptions, Receipt};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer};
use basalt_types::{AccountId, PaymentId};

use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, create_sender};

pub struct MockJournal {
    pub is_full: bool,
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
    let task = tokio::spawn(async move {
        let mut journal = MockJournal { is_full: false };
        client.execute_batch(&create_sender(), &entries, &mut journal).await
    });
    task.await.unwrap().unwrap().iter().map(|receipt| receipt.status.state).collect()
}

/// Returns the attempts of a run that paid 1 and crashed before it submitted the payment of 10.
async fn simulate_crashed_run(network: &Arc<MockNetwork>, has_nonces: bool) -> Vec<BatchEntry> {
    let attempts = if has_nonces {
        [1, 10].map(|amount| network.build_nonce_attempt(amount, amount)).into()
    } else {
        let client = network.create_client(&[Honest]).await;
        let operations = [1, 10].map(|amount| build_transfer(RECIPIENT, amount)).into();
        client.prepare_attempts(&create_sender(), operations).await.unwrap()
    };
    network.queue_attempt(&attempts[0]);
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
async fn submits_supplied_ids_in_the_order_of_the_payment_set() {
    let (network, from) = (MockNetwork::new(), create_sender().account());
    let mut ids = Vec::from_iter((0..20).map(|byte| PaymentId::new(1000, [byte; 10])));
    let entries = ids.iter().map(|&id| BatchEntry::Payment(id, build_transfer(RECIPIENT, 1)));
    execute_batch(network.create_client(&[Honest]).await, entries.collect()).await;
    ids.sort_by_key(|&id| basalt_runtime::compute_payment_sort_key(from, id));
    let chain = network.chain.lock();
    let chunks = chain.heights.iter().flat_map(|finalized| &finalized.chunks);
    let executed = chunks.flat_map(|chunk| &chunk.body.transactions);
    assert!(executed.filter_map(|signed| signed.transaction.replay_key.get_payment_id()).eq(ids));
}

#[tokio::test]
async fn resumes_at_any_height_before_or_after_expiry() {
    for (block_count, has_nonces) in
        (0..18).chain([40]).flat_map(|count| [(count, false), (count, true)])
    {
        let network = MockNetwork::new();
        let entries = simulate_crashed_run(&network, has_nonces).await;
        network.chain.lock().finalize_blocks(block_count);
        let client = network.create_client(&[HidesTransactions, Honest]).await;
        assert_eq!(execute_batch(client, entries).await, [TransactionState::Credited; 2]);
        assert_eq!(network.get_received_amount(), 11, "block_count={block_count}");
    }
}

#[tokio::test]
async fn without_history_repeats_only_attempts_with_an_unused_nonce() {
    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network, true).await;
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
async fn continues_under_a_rate_limit_and_signs_few_entries_again() {
    let (network, entry_count) = (MockNetwork::new(), 420);
    let entries = vec![BatchEntry::New(build_transfer(RECIPIENT, 1)); entry_count];
    let states = execute_batch(network.create_client(&[LimitsRate(6)]).await, entries).await;
    assert_eq!(states, vec![TransactionState::Credited; entry_count]);
    let submissions = network.submissions.lock();
    let signed = HashSet::<_>::from_iter(submissions.iter().map(|(_, one)| &one.transaction));
    assert!(signed.len() < 4 * entry_count, "{} signatures", signed.len());
}

#[tokio::test]
async fn submits_nothing_if_the_journal_cannot_be_written() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    let entries = [BatchEntry::New(build_transfer(RECIPIENT, 1))];
    let result =
        client.execute_batch(&create_sender(), &entries, &mut MockJournal { is_full: true }).await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn refuses_two_entries_with_one_payment_id() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    let entries = [1, 2, 1].map(|seed| {
        BatchEntry::Payment(network.create_payment_id(seed), build_transfer(RECIPIENT, 1))
    });
    let mut journal = MockJournal { is_full: false };
    let error = client.execute_batch(&create_sender(), &entries, &mut journal).await.unwrap_err();
    assert!(error.to_string().contains("entry 2 repeats the payment id"), "{error}");
    assert_eq!(error.get_disposition(), Disposition::Rejected);
    assert!(network.submissions.lock().is_empty());
}

/// Returns a run that pays the rows at `row_indexes` once it is awaited. Each index has its own id.
async fn prepare_run(
    network: &Arc<MockNetwork>,
    row_indexes: [usize; 3],
) -> impl Future<Output = Vec<TransactionState>> + use<> {
    let build_entry = |index: usize| {
        let operation = build_transfer(RECIPIENT, [1, 1, 10][index]);
        BatchEntry::Payment(network.create_payment_id(index as u64), operation)
    };
    execute_batch(network.create_client(&[Honest]).await, row_indexes.map(build_entry).into())
}

#[tokio::test]
async fn simultaneous_and_delayed_runs_of_a_reordered_batch_pay_once() {
    for block_count in [0, 5, 40] {
        let network = MockNetwork::new();
        let delayed = prepare_run(&network, [0, 1, 2]).await;
        let runs = [prepare_run(&network, [1, 2, 0]).await, prepare_run(&network, [2, 0, 1]).await];
        assert_eq!(futures::future::join_all(runs).await, [[TransactionState::Credited; 3]; 2]);
        network.chain.lock().finalize_blocks(block_count);
        assert_eq!(delayed.await, [TransactionState::Credited; 3]);
        assert_eq!(network.get_received_amount(), 12, "block_count={block_count}");
    }
}

#[tokio::test]
async fn does_not_pay_again_without_the_blocks_of_another_run() {
    for height in 2..=4 {
        let network = MockNetwork::new();
        prepare_run(&network, [0, 1, 2]).await.await;
        let entry =
            BatchEntry::Payment(network.create_payment_id(2), build_transfer(RECIPIENT, 10));
        let client = network.create_client(&[LacksBlock(height)]).await;
        assert_eq!(execute_batch(client, vec![entry]).await, [TransactionState::Credited]);
        assert_eq!(network.get_received_amount(), 12, "height={height}");
    }
}

#[tokio::test]
async fn reports_conflicts_and_expired_ids_without_paying() {
    use TransactionState::{Credited, Expired, Refused};
    let network = MockNetwork::new();
    prepare_run(&network, [0, 1, 2]).await.await;
    network.chain.lock().pass_payment_window();
    let entries = [1, 2, 8].map(|seed| {
        BatchEntry::Payment(network.create_payment_id(seed), build_transfer(RECIPIENT, 1))
    });
    let states = execute_batch(network.create_client(&[Honest]).await, entries.into()).await;
    assert_eq!(states, [Credited, Refused, Expired]);
    assert_eq!(network.get_received_amount(), 12);
}

#[tokio::test]
async fn stops_without_the_history_of_an_unexpired_attempt() {
    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network, true).await;
    network.chain.lock().finalize_blocks(2);
    let client = network.create_client(&[LacksBlock(2)]).await;
    let mut journal = MockJournal { is_full: false };
    let result = client.execute_batch(&create_sender(), &entries, &mut journal).await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn timeout_names_the_missing_history_of_a_payment() {
    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network, false).await;
    let options = ClientOptions { transaction_timeout: Duration::ZERO, ..Default::default() };
    let client = network.create_client_with(&[LacksPayments], options).await;
    let mut journal = MockJournal { is_full: false };
    let error = client.execute_batch(&create_sender(), &entries, &mut journal).await.unwrap_err();
    assert!(error.to_string().contains("no node retains the proof of a payment"), "{error}");
}

#[tokio::test]
async fn records_the_other_receipts_if_the_history_of_one_id_is_unavailable() {
    struct ReceiptIndexes(Vec<usize>);

    impl BatchJournal for ReceiptIndexes {
        fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
            Ok(())
        }

        fn record_receipts(&mut self, receipts: &[(usize, Receipt)]) -> io::Result<()> {
            self.0.extend(receipts.iter().map(|(index, _)| index));
            Ok(())
        }
    }

    let network = MockNetwork::new();
    let entries = simulate_crashed_run(&network, false).await;
    network.chain.lock().finalize_blocks(2);
    let BatchEntry::Attempted(attempt) = &entries[1] else { unreachable!() };
    let behavior = LacksHistoryOf(attempt.transaction.replay_key.get_payment_id().unwrap());
    let client = network.create_client(&[behavior]).await;
    let mut journal = ReceiptIndexes(Vec::new());
    client.execute_batch(&create_sender(), &entries, &mut journal).await.unwrap_err();
    assert_eq!(journal.0, [0]);
}

#[tokio::test]
async fn continues_after_one_look_up_that_passes_its_deadline() {
    let network = MockNetwork::new();
    let [read_timeout, request_timeout] = [10, 3600].map(Duration::from_secs);
    let options = ClientOptions { read_timeout, request_timeout, ..Default::default() };
    let client = network.create_client_with(&[HangsOnFirstLookup], options).await;
    let entries = [BatchEntry::New(build_transfer(RECIPIENT, 7))];
    let mut journal = MockJournal { is_full: false };
    client.execute_batch(&create_sender(), &entries, &mut journal).await.unwrap();
    assert_eq!(network.get_received_amount(), 7);
}
