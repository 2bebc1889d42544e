//! Transfers and payments through the SDK.

use anyhow::Result;
use basalt_api::{AccountResponse, TransactionState, TransactionStatus};
use basalt_client::{Client, ClientError, Rejection, Sender};
use basalt_types::{
    AccountId, Amount, CurrencyId, Feature, Height, Leg, Legs, Operation, Outcome, Payment,
    Reference, Transaction,
};
use serde_json::{Value, json};

use super::holds::{choose_hold, draw_hold, draw_settlement};
use super::{OPENING_BALANCE, Probe, ProbeClient, REQUEST_INTERVAL, SENDER_COUNT, history::Call};

const UNKNOWN_RECIPIENT: AccountId = AccountId(1 << 40);
const UNKNOWN_RECIPIENT_PROBABILITY: f64 = 0.05;
const PAYMENT_PROBABILITY: f64 = 0.3;
const HOLD_PROBABILITY: f64 = 0.3;

pub(super) fn build_transfer(to: AccountId, amount: u64) -> Operation {
    Operation::Transfer {
        to,
        currency: CurrencyId(0),
        amount: Amount(amount),
        reference: Reference::default(),
    }
}

fn draw_recipient(opened_account: AccountId) -> AccountId {
    if rand::random_bool(UNKNOWN_RECIPIENT_PROBABILITY) {
        UNKNOWN_RECIPIENT
    } else {
        opened_account
    }
}

/// Amounts of every magnitude give declines without leaving a sender unable to pay.
fn draw_amount() -> u64 {
    1 + (rand::random_range(..4 * OPENING_BALANCE) >> rand::random_range(0..16))
}

fn describe_sdk_outcome(result: &Result<TransactionStatus, ClientError>) -> Value {
    match result {
        Ok(status) => json!({ "response": { "results": [status] } }),
        // The SDK claims to have proved that the attempt can never execute.
        Err(error @ ClientError::NotAccepted { .. }) => {
            json!({ "problem": { "disposition": "rejected", "detail": error.to_string() } })
        }
        Err(error) => json!({ "error": error.to_string() }),
    }
}

fn describe_sdk_read(result: &Result<Option<AccountResponse>, ClientError>) -> Value {
    match result {
        Ok(Some(account)) => {
            json!({ "response": AccountResponse { proof: None, ..account.clone() } })
        }
        // A funded account is unopened only at height 0, which the checker reports as stale.
        Ok(None) => json!({ "response": { "height": 0 } }),
        Err(error) => json!({ "error": error.to_string() }),
    }
}

impl Probe {
    /// Returns a payment that debits some of `signers`. Some deadlines are near the inclusion delay.
    fn draw_payment(&self, signers: &[AccountId], now_ms: u64) -> Operation {
        let legs = (0..rand::random_range(1..=4)).map(|_| Leg {
            from: signers[rand::random_range(..signers.len())],
            to: draw_recipient(self.choose_account()),
            currency: CurrencyId(0),
            amount: Amount(draw_amount().div_ceil(4)),
        });
        let lifetime_blocks = if rand::random_bool(0.3) { rand::random_range(4..10) } else { 1000 };
        let valid_until_ms =
            Some(now_ms + lifetime_blocks * u64::from(self.spec.parameters().block_interval_ms));
        let legs = Legs::new(legs).expect("the count is within the limit");
        Payment { legs, valid_until_ms, reference: Reference::default() }.into()
    }

    pub(super) fn describe_submission(
        &self,
        transaction: &Transaction,
        min_height: Option<Height>,
    ) -> Value {
        let mut transfer =
            json!(basalt_api::OperationJson::from_operation(&self.spec, &transaction.operation));
        transfer["id"] = json!(transaction.compute_id(self.spec.chain_id()));
        transfer["nonce"] = json!(transaction.replay_key.get_nonce());
        transfer["payment_id"] = json!(transaction.replay_key.get_payment_id());
        json!({ "min_height": min_height, "transfers": [transfer] })
    }

    /// Signs one transfer or payment, and submits it until its outcome is known. Returns its credit height.
    pub(super) async fn transfer_with_sdk(
        &self,
        client: &str,
        sdk: &Client,
        sender: &Sender,
        operation: Operation,
    ) -> Result<Option<Height>> {
        let attempts = sdk.prepare_attempts(sender, vec![operation]).await;
        let attempt = match attempts {
            Err(ClientError::Unavailable { .. }) => return Ok(None),
            attempts => attempts?.remove(0),
        };
        loop {
            let call = Call { client, node: None, operation: "submit" };
            let request = self.describe_submission(&attempt.transaction, None);
            let outcome = async {
                match sdk.submit_attempt(sender, &attempt).await {
                    Err(ClientError::Rejected(Rejection::Declined {
                        height, reason, leg, ..
                    })) => Ok(TransactionStatus::from_outcome(
                        Outcome::from_decline(reason, leg),
                        true,
                        height,
                        None,
                    )),
                    result => result.map(|receipt| receipt.status),
                }
            };
            match self.history.record_call(call, request, outcome, describe_sdk_outcome).await? {
                Err(ClientError::Unknown { .. }) => {}
                Err(ClientError::NotAccepted { .. }) => return Ok(None),
                result => {
                    let status = result?;
                    anyhow::ensure!(
                        matches!(
                            status.state,
                            TransactionState::Credited
                                | TransactionState::Applied
                                | TransactionState::Declined
                        ),
                        "the SDK returned {status:?} as an outcome"
                    );
                    return Ok(status.credit_height);
                }
            }
        }
    }
}

impl ProbeClient<'_> {
    pub async fn send_sdk_transfers(self, account: AccountId) -> Result<()> {
        let probe = self.probe;
        let sdk = probe.create_sdk_client()?;
        let sender = Sender::new(account, probe.secret_key.clone());
        let shard = probe.spec.get_shard(account);
        let signers = Vec::from_iter(
            probe.accounts[..SENDER_COUNT]
                .iter()
                .copied()
                .filter(|&one| probe.spec.get_shard(one) == shard),
        );
        let sender = sender.with_cosigners(signers.iter().map(|&one| sender.with_account(one)));
        loop {
            let read_account = probe.choose_account();
            let has_payments = probe.spec.genesis().version.has(Feature::MultiLegPayments);
            let operation = if has_payments && rand::random_bool(PAYMENT_PROBABILITY) {
                probe.draw_payment(&signers, sdk.get_verified_timestamp_ms())
            } else if probe.spec.genesis().version.has(Feature::Holds)
                && rand::random_bool(HOLD_PROBABILITY)
            {
                let state = sdk.get_recent_authority(account).await.ok().flatten();
                let now_ms = sdk.get_verified_timestamp_ms();
                match state.as_ref().and_then(choose_hold).filter(|_| rand::random_bool(0.7)) {
                    Some(hold) => draw_settlement(hold),
                    None => draw_hold(
                        &probe.spec,
                        &probe.draw_payment(&signers, now_ms),
                        account,
                        now_ms,
                    ),
                }
            } else {
                build_transfer(draw_recipient(read_account), draw_amount())
            };
            if let Some(height) =
                probe.transfer_with_sdk(&self.name, &sdk, &sender, operation).await?
            {
                self.report_completion(height);
            }
            let call = Call { client: &self.name, node: None, operation: "account" };
            let request = json!({ "account": read_account });
            if probe
                .history
                .record_call(call, request, sdk.get_account(read_account), describe_sdk_read)
                .await?
                .is_err()
            {
                tokio::time::sleep(REQUEST_INTERVAL).await;
            }
        }
    }
}
