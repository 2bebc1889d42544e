//! The calls of a client. Each returns the JSON of the SDK's method of the same name.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, HoldJson, StatementQuery, TransactionResponse, get_currency_code};
use basalt_client::{
    AccessToken, ClientError, ClientOptions, Endpoint, FeedQuery, PaymentStatus, Proposal,
    Rejection, SubmissionError, TransportOptions,
};
use basalt_files::{WithPath, format_epochs};
use basalt_payout::PayoutOptions;
use basalt_types::{ChainSpec, Height, ShardId, TransactionId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    arguments::{
        find_currency, parse_account, parse_id_text, parse_payment_id, parse_shard, parse_text,
        parse_with_currencies,
    },
    call::{Call, Progress},
    connection::Connection,
    failure::{Failure, FailureKind, Result},
    feed::Feed,
    genesis::{EndpointArgument, Genesis},
    keys::KeyArgument,
    operations::{AttemptArgument, OperationArgument, resolve_operation},
    orders::{OrderArgument, format_order_status, resolve_payment},
    payout::{RowArgument, pay_rows},
    results::{PaymentStatusJson, ReceiptJson, format_attempt},
    statement::{Bounds, Statement},
};

/// More attempts could expire before a shard has executed them.
const MAX_ATTEMPT_COUNT: usize = 65_536;
/// About 30 years. A deadline much further away overflows the clock.
const MAX_TIMEOUT_SECONDS: f64 = 1e9;

type SdkClient = Arc<basalt_client::Client>;

/// An error of the SDK, which becomes a [`Failure`] once the chain is known, or any other failure.
pub enum CallError {
    Client(SubmissionError),
    Other(Failure),
}

impl From<ClientError> for CallError {
    fn from(error: ClientError) -> Self {
        Self::Client(error.into())
    }
}

impl From<SubmissionError> for CallError {
    fn from(error: SubmissionError) -> Self {
        Self::Client(error)
    }
}

impl From<Failure> for CallError {
    fn from(failure: Failure) -> Self {
        Self::Other(failure)
    }
}

/// Creates a call that runs `create_future` with the client of this process.
pub fn create_call<T: Serialize, F: Future<Output = Result<T, CallError>> + 'static>(
    connection: &Arc<Connection>,
    create_future: impl FnOnce(SdkClient, Arc<Progress>) -> F + Send + 'static,
) -> Result<Call> {
    let (client, connection) = (connection.get_client()?, connection.clone());
    Ok(Call::new(move |progress| async move {
        let result = create_future(client.clone(), progress).await;
        connection.save_height(&client);
        result.map_err(|error| match error {
            CallError::Client(error) => Failure::from_client(client.spec(), error),
            CallError::Other(failure) => failure,
        })
    }))
}

fn parse_timeout(name: &str, seconds: f64) -> Result<Duration> {
    if seconds > 0.0 {
        return Ok(Duration::from_secs_f64(seconds.min(MAX_TIMEOUT_SECONDS)));
    }
    Err(Failure::from_value(format!("{name} is {seconds}, expected a positive number")))
}

fn read_optional_file(path: Option<PathBuf>) -> Result<Option<Vec<u8>>> {
    Ok(path.map(|path| fs::read(&path).with_path(&path)).transpose()?)
}

/// A failed look-up of a receipt leaves open whether the transaction has executed.
fn classify_lookup_error(id: TransactionId, error: ClientError) -> CallError {
    match error {
        ClientError::Unavailable { .. } => {
            build_unknown_outcome(id, error.get_code(), error).into()
        }
        _ => error.into(),
    }
}

fn build_unknown_outcome(
    id: TransactionId,
    code: Option<ErrorCode>,
    cause: impl std::fmt::Display,
) -> Failure {
    let message = format!("the outcome of transaction {id} is unknown: {cause}");
    Failure::new(FailureKind::OutcomeUnknown { code, is_temporary: true }, message)
}

/// The options of [`Client::new`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSettings {
    /// The deadline of a read.
    pub read_timeout_seconds: f64,
    /// The deadline of a submission, and of a feed's next block.
    pub transaction_timeout_seconds: f64,
    /// A PEM file that replaces the trusted CA certificates.
    pub ca_file: Option<PathBuf>,
    /// A PEM file with a certificate chain and its private key.
    pub client_certificate_file: Option<PathBuf>,
    /// The access token. The default is `BASALT_TOKEN`.
    pub token: Option<String>,
}

/// Checks arguments, and creates calls that have not started.
pub struct Client {
    trusted: Arc<ChainSpec>,
    connection: Arc<Connection>,
    token: AccessToken,
}

impl Client {
    /// Prefers earlier `endpoints`. It sends no request.
    pub fn new(
        genesis: &Genesis,
        endpoints: Vec<EndpointArgument>,
        settings: ClientSettings,
    ) -> Result<Self> {
        let ClientSettings {
            read_timeout_seconds,
            transaction_timeout_seconds,
            ca_file,
            client_certificate_file,
            token,
        } = settings;
        let token = token.as_deref().map_or_else(AccessToken::from_environment, AccessToken::new);
        let endpoints = endpoints.into_iter().map(|(api_url, shards)| Endpoint {
            api_url,
            shards: shards.into_iter().map(ShardId).collect(),
        });
        let options = ClientOptions {
            read_timeout: parse_timeout("read_timeout_seconds", read_timeout_seconds)?,
            transaction_timeout: parse_timeout(
                "transaction_timeout_seconds",
                transaction_timeout_seconds,
            )?,
            shuffle_endpoints: false,
            transport: TransportOptions {
                ca_certificates_pem: read_optional_file(ca_file)?,
                client_identity_pem: read_optional_file(client_certificate_file)?,
                token: token.clone(),
                ..TransportOptions::default()
            },
            ..ClientOptions::default()
        };
        let connection = Connection::new(genesis, endpoints.collect(), options)?.into();
        Ok(Self { trusted: genesis.trusted.clone(), connection, token })
    }

    /// Replaces the token, also for the retries of running calls.
    pub fn set_token(&self, token: &str) {
        self.token.replace(token);
    }

    /// Returns the genesis with the currencies that this client has learned.
    pub fn get_genesis(&self) -> Genesis {
        Genesis { trusted: self.trusted.clone(), current: self.connection.spec.clone(), path: None }
    }

    /// Returns the greatest verified height, or 0.
    pub fn get_verified_height(&self) -> u64 {
        self.connection.get_position().0.0
    }

    /// Returns the greatest verified timestamp, or 0.
    pub fn get_verified_timestamp_ms(&self) -> u64 {
        self.connection.get_position().1
    }

    /// Returns the content of `genesis.epochs.json`.
    pub fn export_epochs(&self) -> Result<String> {
        self.connection.check_history()?;
        Ok(format_epochs(&self.connection.spec))
    }

    /// Closes the connections once their calls have ended. A later call opens new ones.
    pub fn close(&self) {
        self.connection.close();
    }

    /// Reads the finalized height.
    pub fn get_head_height(&self) -> Result<Call> {
        create_call(&self.connection, async |client, _| Ok(client.get_head_height().await?))
    }

    /// Reads the timestamp of the head.
    pub fn get_chain_time_ms(&self) -> Result<Call> {
        create_call(&self.connection, async |client, _| Ok(client.get_chain_time_ms().await?))
    }

    /// Waits until the account's recovery can complete.
    pub fn wait_for_due_recovery(&self, account_id: &str) -> Result<Call> {
        let account = parse_account(account_id)?;
        create_call(&self.connection, async move |client, _| {
            Ok(client.wait_for_due_recovery(account).await?)
        })
    }

    /// Waits until `height` is finalized.
    pub fn wait_for_height(&self, height: u64) -> Result<Call> {
        create_call(&self.connection, async move |client, _| {
            Ok(client.wait_for_height(Height(height)).await?)
        })
    }

    /// Reads the version and the timestamp of a block.
    pub fn get_block_header(&self, height: u64) -> Result<Call> {
        create_call(&self.connection, async move |client, _| {
            client.get_head_height().await?;
            let header = &client.get_block(Height(height)).await?.header;
            Ok(json!({ "version": header.version, "timestamp_ms": header.timestamp_ms }))
        })
    }

    /// Reads an account, or its balances at a past `height`.
    pub fn get_account(&self, account_id: &str, height: Option<u64>) -> Result<Call> {
        let account = parse_account(account_id)?;
        create_call(&self.connection, async move |client, _| {
            Ok(match height {
                Some(height) => json!(client.get_account_at(account, Height(height)).await?),
                None => json!(client.get_account(account).await?),
            })
        })
    }

    /// Reads the status of each of `payment_ids`.
    pub fn get_payments(&self, sender: &str, payment_ids: Vec<String>) -> Result<Call> {
        let from = parse_account(sender)?;
        let (mut ids, mut omits_sender) = (Vec::new(), Vec::new());
        for text in &payment_ids {
            ids.push(parse_payment_id(text, from)?);
            omits_sender.push(text.contains('.') && !parse_id_text(text)?.covers_sender());
        }
        create_call(&self.connection, async move |client, _| {
            let statuses = match ids[..] {
                [id] => vec![client.get_payment(from, id).await?],
                _ => client.get_payments(from, &ids).await?,
            };
            let format_status = |(status, omits_sender): (_, bool)| {
                // A person has copied such an id, and may have named the wrong sender.
                let is_reliable = !omits_sender || matches!(status, PaymentStatus::Executed(_));
                let status = if is_reliable { status } else { PaymentStatus::Unknown };
                PaymentStatusJson::new(client.spec(), client.get_verified_height(), &status)
            };
            Ok(Vec::from_iter(statuses.into_iter().zip(omits_sender).map(format_status)))
        })
    }

    /// Follows the successors of `payment_id` past the expired ones.
    pub fn resolve_payment_id(&self, sender: &str, payment_id: &str) -> Result<Call> {
        let from = parse_account(sender)?;
        let payment_id = parse_payment_id(payment_id, from)?;
        create_call(&self.connection, async move |client, _| {
            Ok(client.resolve_payment_id(from, payment_id).await?)
        })
    }

    /// Reads a hold, if it is open.
    pub fn find_hold(&self, hold_id: &str) -> Result<Call> {
        let id = parse_text("hold_id", hold_id)?;
        create_call(&self.connection, async move |client, _| {
            let get_code = |currency| get_currency_code(client.spec(), currency);
            Ok(client.find_hold(id).await?.map(|hold| HoldJson::from_hold(&hold, get_code)))
        })
    }

    /// Waits for the final receipt of a transaction.
    pub fn get_receipt(&self, transaction_id: &str) -> Result<Call> {
        let id = parse_text("transaction_id", transaction_id)?;
        create_call(&self.connection, async move |client, _| {
            let receipt = async {
                client.get_head_height().await?;
                client.wait_for_receipt(id).await
            };
            let receipt = receipt.await.map_err(|error| classify_lookup_error(id, error))?;
            Ok(ReceiptJson::new(client.spec(), &receipt))
        })
    }

    /// Like `get_receipt`, with the proof.
    pub fn export_receipt(&self, transaction_id: &str) -> Result<Call> {
        let id = parse_text("transaction_id", transaction_id)?;
        create_call(&self.connection, async move |client, _| {
            let response = async {
                client.get_head_height().await?;
                client.wait_for_receipt(id).await?;
                client.get_transaction(id).await
            };
            match response.await.map_err(|error| classify_lookup_error(id, error))? {
                response @ TransactionResponse { proof: Some(_), .. }
                    if response.status.state.is_final() =>
                {
                    Ok(client.export_receipt(response).await?)
                }
                _ => Err(build_unknown_outcome(id, None, "no node gave its final proof").into()),
            }
        })
    }

    /// Reads the heights and balances of a statement.
    pub fn get_period(&self, account_id: &str, bounds: Bounds) -> Result<Call> {
        let account = parse_account(account_id)?;
        let query = StatementQuery { balances: Some(true), limit: Some(1), ..bounds.into() };
        create_call(&self.connection, async move |client, _| {
            Ok(client.get_statement(account, query).await?)
        })
    }

    /// Creates a statement without sending a request.
    pub fn open_statement(&self, account_id: &str, bounds: Bounds) -> Result<Statement> {
        Ok(Statement::new(self.connection.clone(), parse_account(account_id)?, bounds))
    }

    /// Creates a feed without sending a request.
    pub fn open_feed(
        &self,
        account_id: Option<&str>,
        shards: Option<Vec<i64>>,
        to_height: Option<u64>,
        include_empty: bool,
    ) -> Result<Feed> {
        let parse_shards = |shards: Vec<i64>| {
            shards.into_iter().map(|shard| parse_shard(&self.trusted, shard)).collect()
        };
        let query = FeedQuery {
            from_height: Height(1),
            to_height: to_height.map(Height),
            shards: shards.map(parse_shards).transpose()?,
            account: account_id.map(parse_account).transpose()?,
            include_empty,
        };
        Ok(Feed::new(self.connection.clone(), query))
    }

    /// Creates a random id with the chain's time.
    pub fn generate_payment_id(&self) -> Result<Call> {
        create_call(&self.connection, async |client, _| Ok(client.create_payment_id().await?))
    }

    /// Selects an expiry above the head.
    pub fn choose_expiry_height(&self, expiry_blocks: Option<u32>) -> Result<Call> {
        create_call(&self.connection, async move |client, _| {
            Ok(client.choose_expiry_height(expiry_blocks).await?)
        })
    }

    /// Signs `operation` without submitting it.
    pub fn prepare_attempt(
        &self,
        sender: &str,
        key: KeyArgument,
        operation: OperationArgument,
        expiry_blocks: Option<u32>,
        payment_id: Option<&str>,
    ) -> Result<Call> {
        let from = parse_account(sender)?;
        let payment_id = payment_id.map(|text| parse_payment_id(text, from)).transpose()?;
        let (create_sender, (terms, new_keys)) =
            (key.bind_account(from)?, operation.parse_terms()?);
        create_call(&self.connection, async move |client, progress| {
            let sender = create_sender(progress).with_new_keys(new_keys);
            let operation =
                parse_with_currencies(&client, |codes| resolve_operation(&terms, codes)).await?;
            let attempt =
                client.prepare_attempt(&sender, payment_id, operation, expiry_blocks).await?;
            let signed = client.sign_attempts(&sender, vec![attempt]).await?;
            Ok(format_attempt(client.spec().chain_id(), &signed[0]))
        })
    }

    /// Submits `attempt` until its outcome is proved.
    pub fn submit_attempt(&self, attempt: AttemptArgument) -> Result<Call> {
        let attempt = attempt.parse_attempt()?;
        create_call(&self.connection, async move |client, _| {
            Ok(ReceiptJson::new(client.spec(), &client.submit_signed_attempt(&attempt).await?))
        })
    }

    /// Like `submit_attempt`, with a result for each of `attempts`.
    pub fn submit_attempts(&self, attempts: Vec<AttemptArgument>) -> Result<Call> {
        if attempts.len() > MAX_ATTEMPT_COUNT {
            let message =
                format!("{} attempts exceed the limit of {MAX_ATTEMPT_COUNT}", attempts.len());
            return Err(Failure::from_value(message));
        }
        let attempts: Vec<_> =
            attempts.iter().map(AttemptArgument::parse_attempt).collect::<Result<_>>()?;
        create_call(&self.connection, async move |client, _| {
            let (results, spec) = (client.submit_signed_attempts(&attempts).await, client.spec());
            Ok(Vec::from_iter(results.into_iter().map(|result| match result {
                Ok(receipt) => Ok(ReceiptJson::new(spec, &receipt)),
                Err(error) => Err(Failure::from_client(spec, error)),
            })))
        })
    }

    /// Executes `operation` at most once under `payment_id` or a successor.
    pub fn execute_order(
        &self,
        sender: &str,
        key: KeyArgument,
        operation: OperationArgument,
        payment_id: &str,
        cosigners: Vec<(String, KeyArgument)>,
    ) -> Result<Call> {
        let from = parse_account(sender)?;
        let payment_id = parse_payment_id(payment_id, from)?;
        let cosigners = (cosigners.into_iter())
            .map(|(account, key)| key.bind_account(parse_account(&account)?))
            .collect::<Result<Vec<_>>>()?;
        let (create_sender, (terms, new_keys)) =
            (key.bind_account(from)?, operation.parse_terms()?);
        create_call(&self.connection, async move |client, progress| {
            let cosigners =
                cosigners.iter().map(|create_cosigner| create_cosigner(progress.clone()));
            let sender =
                create_sender(progress.clone()).with_cosigners(cosigners).with_new_keys(new_keys);
            let operation =
                parse_with_currencies(&client, |codes| resolve_operation(&terms, codes)).await?;
            let error = match client.execute_order(&sender, payment_id, operation, |_| {}).await {
                Ok(receipt) => return Ok(ReceiptJson::new(client.spec(), &receipt)),
                Err(error) => error,
            };
            let receipt = match &error {
                ClientError::Rejected(
                    Rejection::Declined { id, .. } | Rejection::PaymentConflict { id, .. },
                ) => client.wait_for_receipt(*id).await.ok().map(Box::new),
                _ => None,
            };
            Err(SubmissionError { error, receipt }.into())
        })
    }

    /// Adds the signature of `cosigner` to `attempt`.
    pub fn cosign_order(
        &self,
        cosigner: &str,
        key: KeyArgument,
        order: OrderArgument,
        attempt: AttemptArgument,
    ) -> Result<Call> {
        let create_sender = key.bind_account(parse_account(cosigner)?)?;
        let (order, attempt) = (order.parse_order()?, attempt.parse_attempt()?);
        create_call(&self.connection, async move |client, progress| {
            let order = order.resolve_order(&client).await?;
            let signed = client.cosign_order(&create_sender(progress), &order, attempt).await?;
            Ok(format_attempt(client.spec().chain_id(), &signed))
        })
    }

    /// Reads whether `order` is paid.
    pub fn get_order_status(&self, order: OrderArgument) -> Result<Call> {
        let order = order.parse_order()?;
        create_call(&self.connection, async move |client, _| {
            let status = client.get_order_status(&order.resolve_order(&client).await?).await?;
            Ok(format_order_status(client.spec(), status))
        })
    }

    /// Returns the new payment id.
    pub fn renew_order(&self, order: OrderArgument, payment: OperationArgument) -> Result<Call> {
        let (order, (terms, _)) = (order.parse_order()?, payment.parse_terms()?);
        create_call(&self.connection, async move |client, _| {
            let (order, payment) =
                (order.resolve_order(&client).await?, resolve_payment(&client, &terms).await?);
            Ok(client.renew_order(&order, payment).await?.payment_id)
        })
    }

    /// Opens an account on each shard.
    pub fn open_group(
        &self,
        registrar_key: KeyArgument,
        opening: OperationArgument,
        group_id: &str,
    ) -> Result<Call> {
        let create_sender =
            registrar_key.bind_account(self.trusted.get_registrar_account(ShardId(0)))?;
        let cause = "public_key has no proof of possession, so it may be a secret key";
        let key = opening.parse_terms()?.1.pop().ok_or_else(|| Failure::from_value(cause))?;
        let group_id = parse_id_text(group_id)?.get_unverified_id();
        create_call(&self.connection, async move |client, progress| {
            Ok(client.open_group(&create_sender(progress), key, group_id).await?.members().to_vec())
        })
    }

    /// Equalizes the balances of `members`.
    pub fn rebalance_group(
        &self,
        members: Vec<String>,
        key: KeyArgument,
        currency: String,
    ) -> Result<Call> {
        let members = members.iter().map(|text| parse_account(text)).collect::<Result<Vec<_>>>()?;
        let create_sender = key.bind_account(Default::default())?;
        create_call(&self.connection, async move |client, progress| {
            let sender = create_sender(progress);
            let senders =
                Vec::from_iter(members.into_iter().map(|member| sender.with_account(member)));
            let currency =
                parse_with_currencies(&client, |codes| find_currency(codes, &currency)).await?;
            let receipts = client.rebalance_group(&senders, currency).await?;
            Ok(Vec::from_iter(
                receipts.iter().map(|receipt| ReceiptJson::new(client.spec(), receipt)),
            ))
        })
    }

    /// Reads the controller of an account.
    pub fn get_controller(&self, account_id: &str) -> Result<Call> {
        let account = parse_account(account_id)?;
        create_call(&self.connection, async move |client, _| {
            let height = client.get_head_height().await?;
            Ok(client.spec().find_controller(account, height.next()))
        })
    }

    /// Reads which of `account_ids` are closed.
    pub fn list_closed_accounts(&self, account_ids: Vec<String>) -> Result<Call> {
        let accounts =
            account_ids.iter().map(|text| parse_account(text)).collect::<Result<Vec<_>>>()?;
        create_call(&self.connection, async move |client, _| {
            client.get_head_height().await?;
            Ok(client.list_closed_accounts(&accounts).await?)
        })
    }

    /// Creates a proposal without approvals.
    pub fn create_proposal(
        &self,
        sender: &str,
        operation: OperationArgument,
        lifetime_seconds: f64,
        sequence: Option<u64>,
    ) -> Result<Call> {
        let (from, (terms, new_keys)) = (parse_account(sender)?, operation.parse_terms()?);
        let lifetime = parse_timeout("lifetime_seconds", lifetime_seconds)?;
        create_call(&self.connection, async move |client, _| {
            let operation =
                parse_with_currencies(&client, |codes| resolve_operation(&terms, codes)).await?;
            Ok(client.create_proposal(from, operation, &new_keys, lifetime, sequence).await?)
        })
    }

    /// Executes an approved proposal.
    pub fn submit_proposal(&self, proposal_json: &str) -> Result<Call> {
        let proposal: Proposal = serde_json::from_str(proposal_json)?;
        create_call(&self.connection, async move |client, _| {
            Ok(ReceiptJson::new(client.spec(), &client.submit_proposal(&proposal).await?))
        })
    }

    /// Pays each of `rows` once.
    pub fn pay_rows(
        &self,
        sender: &str,
        key: KeyArgument,
        payout_id: &str,
        rows: Vec<RowArgument>,
        new_payments: bool,
        accept_changed_references: bool,
    ) -> Result<Call> {
        let create_sender = key.bind_account(parse_account(sender)?)?;
        let name = payout_id.parse().map_err(|error| Failure::from_payout(&self.trusted, error))?;
        create_call(&self.connection, async move |client, progress| {
            let options = PayoutOptions {
                new_payments,
                accept_changed_references,
                ..PayoutOptions::default()
            };
            Ok(pay_rows(&client, &create_sender(progress), &name, &rows, options).await?)
        })
    }
}
