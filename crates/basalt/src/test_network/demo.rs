//! The transfer that `basalt localnet --demo` shows.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use basalt_api::{
    AccountQuery, AccountResponse, ProofVerifier, SubmitRequest, TransactionJson, TransactionQuery,
    WaitStage,
};
use basalt_client::{NodeClient, NodeError, build_http_client};
use basalt_files::{NetworkFile, format_amount};
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Operation, SignedTransaction, Transaction,
};

use crate::output::print_line;

const SENDER: AccountId = AccountId(0);
const RECIPIENT: AccountId = AccountId(1);
const CURRENCY: CurrencyId = CurrencyId(0);
const AMOUNT: Amount = Amount(1250);
const DEMO_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Sends one cross-shard transfer, and prints its heights and the proved balances.
pub async fn run_demo(network: &NetworkFile) -> Result<()> {
    let result = tokio::time::timeout(DEMO_TIMEOUT, send_transfer(network)).await;
    result.with_context(|| format!("no result within {DEMO_TIMEOUT:?}"))?
}

async fn send_transfer(network: &NetworkFile) -> Result<()> {
    let accounts = network.test_accounts.context("the network has no test accounts")?;
    ensure!(accounts.account_count > RECIPIENT.0, "--accounts must be at least 2");
    let spec = Arc::new(ChainSpec::new(network.read_genesis()?)?);
    let client = DemoClient {
        node: NodeClient::new(build_http_client()?, &network.nodes[0].api_url),
        verifier: ProofVerifier::new(spec.clone()),
        spec: &spec,
    };
    let currency = &spec.genesis().currencies[CURRENCY.as_index()];
    let describe_amount = |amount| format!("{} {}", format_amount(amount, currency), currency.code);
    let [source, destination] =
        [SENDER, RECIPIENT].map(|id| format!("{id} (shard {})", spec.get_shard(id)));
    print_line!("\nSending {} from {source} to {destination}", describe_amount(AMOUNT));

    let sender = client.get_account(SENDER, None).await?;
    let reference = "demo".parse()?;
    let transaction = Transaction {
        from: SENDER,
        nonce: sender.next_nonce,
        expiry_height: sender.height.saturating_add(spec.parameters().max_expiry_blocks.into()),
        operation: Operation::Transfer {
            to: RECIPIENT,
            currency: CURRENCY,
            amount: AMOUNT,
            reference,
        },
    };
    let signed = transaction.sign(spec.chain_id(), &accounts.get_keys().derive_account_key(SENDER));
    let (start_time, mut height) = (Instant::now(), sender.height);
    for (stage, name) in [(WaitStage::Debit, "debit"), (WaitStage::Credit, "credit")] {
        height = client.submit_until_stage(&signed, stage, height).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        print_line!("  {name} finalized in block {height} after {seconds:.1} s; proof verified");
    }
    for id in [SENDER, RECIPIENT] {
        let account = client.get_account(id, Some(height)).await?;
        let balance = account.balances.get(&currency.code).copied().unwrap_or_default();
        print_line!("  {id} now holds {}", describe_amount(balance));
    }
    print_line!("");
    Ok(())
}

/// Reads from one node and verifies each answer against the genesis.
struct DemoClient<'a> {
    node: NodeClient,
    verifier: ProofVerifier,
    spec: &'a ChainSpec,
}

impl DemoClient<'_> {
    async fn get_account(
        &self,
        id: AccountId,
        min_height: Option<Height>,
    ) -> Result<AccountResponse> {
        let query = AccountQuery { min_height, height: None, proof: Some(true) };
        let account = retry_request(async || self.node.get_account(id, query).await).await?;
        self.verifier.verify_account(id, &account)?;
        Ok(account)
    }

    /// Submits `signed` until `stage` is finalized, and returns the proved height of that stage.
    async fn submit_until_stage(
        &self,
        signed: &SignedTransaction,
        stage: WaitStage,
        min_height: Height,
    ) -> Result<Height> {
        let chain_id = *self.spec.chain_id();
        let request = SubmitRequest {
            chain_id,
            transaction: TransactionJson::from_signed(self.spec, signed),
        };
        let query = TransactionQuery {
            min_height: Some(min_height),
            wait: Some(stage),
            timeout_ms: None,
            proof: Some(true),
        };
        loop {
            let response =
                retry_request(async || self.node.submit_transaction(&request, query).await).await?;
            let status = response.status;
            let height = match stage {
                WaitStage::Debit => status.debit_height,
                WaitStage::Credit => status.credit_height,
            };
            if let Some(height) = height
                && status.decline_reason.is_none()
            {
                self.verifier
                    .verify_transaction(&signed.transaction.compute_id(&chain_id), &response)?;
                return Ok(height);
            }
            ensure!(!status.state.is_final(), "the final status is {status:?}");
        }
    }
}

async fn retry_request<T>(
    send_request: impl AsyncFn() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    loop {
        match send_request().await {
            Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}
