//! Keys outside the process: slow, failing and faulty signers.

use std::{sync::Arc, time::Duration};

use basalt_api::{Disposition, TransactionState};
use basalt_client::{
    BatchEntry, ClientError, ClientOptions, Rejection, Sender, Signer, SignerError,
};
use basalt_runtime::testing::{build_transfer, derive_account_key};
use basalt_types::{PublicKey, Signature};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{
    batches::MockJournal,
    mock_node::{Behavior::Honest, MockNetwork, RECIPIENT, SENDER, create_sender},
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Signs only a part of the last message of each call.
    SignsOtherBytes,
    OmitsSignature,
    Fails,
    Hangs,
    /// Takes this long for each message.
    IsSlow(Duration),
    /// Takes this long for each call.
    HasFixedCost(Duration),
}

struct MockSigner {
    fault: Fault,
    message_counts: Mutex<Vec<usize>>,
}

impl Signer for MockSigner {
    fn get_public_key(&self) -> PublicKey {
        derive_account_key(SENDER).get_public_key()
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        Box::pin(async move {
            self.message_counts.lock().push(messages.len());
            let key = derive_account_key(SENDER);
            let mut signatures = key.sign_messages(messages).await?;
            match self.fault {
                Fault::SignsOtherBytes => {
                    signatures[messages.len() - 1] = key.sign_message(&messages[0][1..])
                }
                Fault::OmitsSignature => _ = signatures.pop(),
                Fault::Fails => return Err("the token is locked".into()),
                Fault::Hangs => std::future::pending().await,
                Fault::IsSlow(delay) => tokio::time::sleep(delay * messages.len() as u32).await,
                Fault::HasFixedCost(delay) => tokio::time::sleep(delay).await,
            }
            Ok(signatures)
        })
    }
}

fn create_signer(fault: Fault) -> Arc<MockSigner> {
    Arc::new(MockSigner { fault, message_counts: Mutex::default() })
}

#[tokio::test]
async fn names_the_fault_of_a_signer_and_submits_nothing() {
    let network = MockNetwork::new();
    let options =
        ClientOptions { transaction_timeout: Duration::from_secs(3), ..Default::default() };
    let client = network.create_client_with(&[Honest], options).await;
    for (fault, disposition, expected) in [
        (Fault::SignsOtherBytes, Disposition::Rejected, "rejected: invalid signature"),
        (Fault::OmitsSignature, Disposition::NotAccepted, "signature count is 0, expected 1"),
        (Fault::Fails, Disposition::NotAccepted, "the signer failed: the token is locked"),
        (Fault::Hangs, Disposition::NotAccepted, "no signature before the timeout"),
    ] {
        let sender = Sender::new(SENDER, create_signer(fault));
        let error = client.execute_operation(&sender, build_transfer(RECIPIENT, 7)).await;
        let error = error.unwrap_err();
        assert!(error.to_string().contains(expected), "{fault:?}: {error}");
        assert_eq!(error.get_disposition(), disposition, "{fault:?}");
    }
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn finds_one_invalid_signature_among_many() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    let sender = Sender::new(SENDER, create_signer(Fault::SignsOtherBytes));
    let operations = vec![build_transfer(RECIPIENT, 1); 1000];
    let attempts = client.prepare_attempts(&sender, operations).await.unwrap();
    let result = client.sign_attempts(&sender, attempts).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::InvalidSignature { .. }))));
}

#[tokio::test]
async fn failed_signer_does_not_deny_an_earlier_execution() {
    let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
    let (client, payment_id) =
        (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let attempt = client.prepare_payment(&create_sender(), payment_id, transfer.clone()).await;
    let attempt = attempt.unwrap();
    let sender = Sender::new(SENDER, create_signer(Fault::Fails));
    let result = client.execute_payment(&sender, payment_id, transfer.clone()).await;
    assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
    let first = client.submit_attempt(&create_sender(), &attempt).await.unwrap();
    for fault in [Fault::Fails, Fault::SignsOtherBytes] {
        let sender = Sender::new(SENDER, create_signer(fault));
        let result = client.submit_attempt(&sender, &attempt).await;
        assert_eq!(result.unwrap_err().get_disposition(), Disposition::Unknown);
        let repeat = client.execute_payment(&sender, payment_id, transfer.clone()).await.unwrap();
        assert_eq!((repeat.id, repeat.is_repeat), (first.id, true), "{fault:?}");
    }
}

#[tokio::test]
async fn batch_adapts_its_calls_to_the_speed_of_the_signer() {
    // A block interval is 1 s, so the slow signer fits at most 20 messages into one call.
    for (fault, entry_count, expected) in [
        (Fault::IsSlow(Duration::ZERO), 200, 21..=200),
        (Fault::IsSlow(Duration::from_millis(100)), 30, 1..=20),
        (Fault::HasFixedCost(Duration::from_millis(1100)), 15, 4..=15),
    ] {
        let network = MockNetwork::new();
        let client = network.create_client(&[Honest]).await;
        let signer = create_signer(fault);
        let entries = vec![BatchEntry::New(build_transfer(RECIPIENT, 1)); entry_count];
        let (sender, mut journal) =
            (Sender::new(SENDER, signer.clone()), MockJournal { is_full: false });
        let receipts = client.execute_batch(&sender, &entries, &mut journal).await.unwrap();
        assert!(receipts.iter().all(|receipt| receipt.status.state == TransactionState::Credited));
        assert_eq!(network.get_received_amount(), entry_count as u64);
        let counts = signer.message_counts.lock();
        assert!(expected.contains(counts.iter().max().unwrap()), "message_counts={counts:?}");
        assert_eq!(counts.iter().sum::<usize>(), entry_count);
    }
}
