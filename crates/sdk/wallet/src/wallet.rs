//! The connection to a network, and the parsing of values that depend on it.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use basalt_api::{AccountResponse, OperationJson, PaymentIdText, PaymentKey};
use basalt_client::{
    Client, ClientError, ClientOptions, Endpoint, Receipt, SavedHeight, Sender, TransportOptions,
    apply_deadline,
};
use basalt_files::{NetworkFile, TestAccounts, read_spec, save_epochs};
use basalt_types::{AccountId, Amount, ChainSpec, Currency, CurrencyId};
use clap::Args;
use serde_json::json;

use crate::order::CheckError;
use crate::output::{Output, UnknownOutcome, format_money, print_progress};
use crate::proposal::ProposeArguments;
use crate::signers::load_signer;
use crate::statement::create_scan_progress;

#[derive(Debug, Args)]
pub struct NetworkPath {
    /// The file that names the genesis and the nodes
    #[arg(long, value_name = "FILE", env = "BASALT_NETWORK", hide_env_values = true)]
    #[arg(default_value = "localnet/network.json")]
    network: PathBuf,
}

impl NetworkPath {
    pub fn read_file(&self) -> anyhow::Result<NetworkFile> {
        NetworkFile::read(&self.network)
            .context("cannot read the network file; set --network or BASALT_NETWORK")
    }
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Network options")]
pub struct NetworkArguments {
    #[command(flatten)]
    network: NetworkPath,
    /// Use this genesis file and --node instead of a network file
    #[arg(long, value_name = "FILE", requires = "nodes")]
    genesis: Option<PathBuf>,
    /// Use only these API URLs; repeat the option or separate them with commas
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Stop a transaction after this many seconds, and a payout after that many without progress; the default is at least 120 blocks
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u32,
}

#[derive(Debug, Args)]
pub struct PaymentArguments {
    /// A UUIDv7 or ULID; a repeat with it does nothing and reports the first outcome [default: new]
    #[arg(long, value_name = "ID")]
    pub payment_id: Option<PaymentIdText>,
    /// If the payment id has expired unused, continue with its successor; pass it in every repeat
    #[arg(long, requires = "payment_id")]
    pub use_successor: bool,
    #[command(flatten)]
    pub proposal: ProposeArguments,
}

impl PaymentArguments {
    pub fn is_proposal(&self) -> bool {
        self.proposal.propose.is_some()
    }
    /// Returns the supplied payment id of `from`, after verifying its check digits.
    pub fn verify_key(&self, from: AccountId) -> anyhow::Result<Option<PaymentKey>> {
        Ok(self.payment_id.as_ref().map(|text| text.verify_key(from)).transpose()?)
    }

    /// Like [`Wallet::open`]. Without its files, a repeat cannot look its payment id up.
    pub fn open_wallet(&self, network: &NetworkArguments) -> anyhow::Result<Wallet> {
        Wallet::open(network).map_err(|error| self.mark_undecided(error))
    }

    /// Marks an `error` that has prevented the look-up of the supplied payment id.
    pub fn mark_undecided(&self, error: anyhow::Error) -> anyhow::Error {
        let is_marked = error.is::<UnknownOutcome>();
        if self.payment_id.is_none() || is_marked { error } else { error.context(UnknownOutcome) }
    }

    /// A failed read leaves open whether an earlier command has used the supplied payment id.
    pub fn classify_error(&self, error: anyhow::Error) -> anyhow::Error {
        match error.downcast_ref() {
            Some(ClientError::Unavailable { .. }) => self.mark_undecided(error),
            _ => error,
        }
    }
}

pub struct Wallet {
    pub client: Client,
    test_accounts: Option<TestAccounts>,
    genesis_path: PathBuf,
    saved_height: SavedHeight,
    /// `--timeout` after the start of the command.
    deadline: Instant,
}

impl Drop for Wallet {
    fn drop(&mut self) {
        self.save_epochs();
        if !self.client.has_conflicting_epochs() {
            let _ = self.saved_height.store_height(self.client.get_saved_height());
        }
    }
}

impl Wallet {
    /// Reads the network's files. It sends no request.
    pub fn open(arguments: &NetworkArguments) -> anyhow::Result<Self> {
        Self::open_with_transport(arguments, TransportOptions::default())
    }

    pub fn open_with_transport(
        arguments: &NetworkArguments,
        transport: TransportOptions,
    ) -> anyhow::Result<Self> {
        let (spec, genesis_path, nodes, test_accounts) = match &arguments.genesis {
            Some(path) => (read_spec(path)?, path.clone(), Vec::new(), None),
            None => {
                let network = arguments.network.read_file()?;
                (network.read_spec()?, network.genesis, network.nodes, network.test_accounts)
            }
        };
        let mut endpoints: Vec<Endpoint> =
            arguments.nodes.iter().map(|url| url[..].into()).collect();
        if endpoints.is_empty() {
            endpoints.extend(
                nodes
                    .into_iter()
                    .map(|node| Endpoint { api_url: node.api_url, shards: node.shards }),
            );
        }
        let (defaults, timeout) =
            (ClientOptions::default(), Duration::from_secs(arguments.timeout.into()));
        let read_timeout = defaults.read_timeout.min(timeout);
        let options = ClientOptions {
            transaction_timeout: timeout,
            read_timeout,
            transport,
            scan_cache_directory: Some(genesis_path.with_extension("scans")),
            scan_progress: Some(create_scan_progress()),
            ..defaults
        };
        let saved_height = SavedHeight::read(&genesis_path, *spec.incarnation_id());
        let client =
            Client::new(spec.into(), endpoints, options)?.with_saved_height(saved_height.height);
        Ok(Self {
            deadline: Instant::now() + client.get_transaction_timeout(),
            client,
            test_accounts,
            genesis_path,
            saved_height,
        })
    }

    /// Saves the learned epochs, so that later commands refuse retired keys whichever nodes answer.
    pub fn save_epochs(&self) {
        if !self.client.has_conflicting_epochs()
            && let Err(error) = save_epochs(&self.genesis_path, self.spec())
        {
            print_progress(format_args!("warning: cannot save the validator sets: {error}"));
        }
    }

    /// Ends the client calls in `call` once the command has run for `--timeout`.
    pub fn apply_timeout<F: Future>(&self, call: F) -> impl Future<Output = F::Output> {
        apply_deadline(self.deadline.saturating_duration_since(Instant::now()), call)
    }

    pub fn spec(&self) -> &ChainSpec {
        self.client.spec()
    }

    pub fn is_test_network(&self) -> bool {
        self.test_accounts.is_some()
    }

    /// Parses an account id. Only test networks accept a number without check digits.
    pub fn parse_account(&self, text: &str) -> anyhow::Result<AccountId> {
        Ok(basalt_files::parse_account(text, self.is_test_network())?)
    }

    /// Like [`Self::parse_account`], with the argument's `name` and value in the error.
    pub fn parse_account_argument(&self, name: &str, text: &str) -> anyhow::Result<AccountId> {
        self.parse_account(text).with_context(|| format!("{name} is {text:?}"))
    }

    pub fn parse_currency(&self, code: &str) -> anyhow::Result<CurrencyId> {
        Ok(basalt_files::parse_currency(self.spec(), code)?)
    }

    /// Calls `parse`, and again if it fails and the network has a currency that the saved epochs lack.
    /// If no node can tell, the error is [`ClientError::Unavailable`].
    pub async fn parse_with_current_currencies<T>(
        &self,
        parse: impl Fn() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (known_count, result) = (self.spec().iter_currencies().count(), parse());
        let Err(error) = result else { return result };
        // A lagging node lacks the latest epoch, which the head after a read barrier has.
        (self.client.get_head_height().await)
            .with_context(|| format!("{error:#}; cannot look for added currencies"))?;
        if self.spec().iter_currencies().count() > known_count { parse() } else { Err(error) }
    }

    /// Parses a positive amount in major units.
    pub fn parse_amount(&self, text: &str, currency: CurrencyId) -> anyhow::Result<Amount> {
        Ok(basalt_files::parse_positive_amount(text, self.get_currency(currency))?)
    }

    pub fn get_currency(&self, currency: CurrencyId) -> &Currency {
        self.spec().get_currency(currency).expect("a parsed or proved currency is known")
    }

    /// Formats `amount` in major units, without the currency code.
    pub fn format_amount(&self, amount: Amount, currency: CurrencyId) -> String {
        basalt_files::format_amount(amount, self.get_currency(currency))
    }

    /// Formats `amount` in major units, followed by the currency code.
    pub fn format_money(&self, amount: Amount, currency: CurrencyId) -> String {
        format_money(amount, self.get_currency(currency))
    }

    /// Opens the `keys` of `account`. Without any, it derives the key on a test network.
    pub async fn load_sender(
        &self,
        account: AccountId,
        keys: &[PathBuf],
    ) -> anyhow::Result<Sender> {
        let mut signers = Vec::new();
        for index in 0..keys.len().max(1) {
            let key = keys.get(index).map(PathBuf::as_path);
            signers.push(load_signer(self.spec(), self.test_accounts, account, key).await?);
        }
        Ok(self.apply_timeout(self.client.create_sender(account, signers)).await?)
    }

    /// Returns the proved state of `account`, which must exist.
    pub async fn get_opened_account(&self, account: AccountId) -> anyhow::Result<AccountResponse> {
        let state = self.client.get_account(account).await?;
        state.with_context(|| format!("account {account} has not been opened"))
    }

    /// Returns whether `account` is closed, and fails unless it has been opened. It may be outside the
    /// scope of the access token.
    pub async fn check_account(&self, account: AccountId) -> anyhow::Result<bool> {
        let missing = CheckError::from_invalidity(format!("account {account} has not been opened"));
        let client = &self.client;
        if client.is_outside_scope(account) {
            let account_count = client.get_account_count(self.spec().get_shard(account)).await?;
            ensure!(
                account.get_leaf_index(self.spec().shard_count()) < account_count.into(),
                missing
            );
            return Ok(!client.list_closed_accounts(&[account]).await?.is_empty());
        }
        // The comparison of heads excludes a stale node. Only a refusal needs the read barrier.
        client.get_recent_height().await?;
        if client.get_recent_authority(account).await?.is_some_and(|state| !state.is_closed) {
            return Ok(false);
        }
        Ok(client.get_authority(account).await?.ok_or(missing)?.is_closed)
    }

    /// Fails unless `account` is opened and not closed.
    pub async fn check_recipient(&self, account: AccountId) -> anyhow::Result<()> {
        let refusal = CheckError::from_refusal(format!("account {account} is closed"));
        ensure!(!self.check_account(account).await?, refusal);
        Ok(())
    }
}

/// Returns `text`, and as JSON `receipt` with its proved terms.
pub fn build_receipt_output(spec: &ChainSpec, text: String, receipt: &Receipt) -> Output {
    Output::new(text, &build_receipt_json(spec, receipt))
}

pub fn build_receipt_json(spec: &ChainSpec, receipt: &Receipt) -> serde_json::Value {
    let mut value = json!(receipt);
    value["from"] = json!(receipt.id.from);
    value["operation"] = json!(OperationJson::from_operation(spec, &receipt.operation));
    value
}
