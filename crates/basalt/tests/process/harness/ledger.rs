//! A client's view of a network, from its `network.json`.
//!
//! It is stricter than an SDK, which hides a faulty node by failing over: an invalid proof or a
//! non-retryable error from any node fails the test.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use basalt_api::{
    AccountQuery, AccountResponse, HeadQuery, SubmitRequest, TransactionJson, TransactionQuery,
    TransactionResponse, TransactionState, TransactionStatus, WaitStage,
};
use basalt_client::{Client, ClientOptions, NodeClient, NodeError, build_http_client};
use basalt_files::{NetworkFile, TestAccounts};
use basalt_types::{
    AccountId, Amount, Block, ChainSpec, CurrencyId, Height, Operation, Reference, SecretKey,
    SignedTransaction, Transaction,
};
use basalt_verify::{ProofError, ProofVerifier};
use futures::future::join_all;

use super::wait_for_value;

/// A transaction that is not final after this time is submitted to the next node.
const RESUBMISSION_TIMEOUT_MS: u32 = 5000;

/// Returns a transfer of `amount` minor units of the first currency to account number `to`.
pub fn create_transfer(to: u64, amount: u64) -> Operation {
    let (to, amount) = (AccountId(to), Amount(amount));
    Operation::Transfer { to, currency: CurrencyId(0), amount, reference: Reference::default() }
}

pub struct Ledger {
    pub file: NetworkFile,
    pub spec: Arc<ChainSpec>,
    /// The plain API of each node of `file`.
    pub nodes: Vec<NodeClient>,
    verifier: ProofVerifier,
    request_count: AtomicUsize,
}

impl Ledger {
    pub fn open(network_path: &Path) -> Self {
        let file = NetworkFile::read(network_path).unwrap();
        let spec = Arc::new(file.read_spec().unwrap());
        Self::new(file, spec)
    }

    fn new(file: NetworkFile, spec: Arc<ChainSpec>) -> Self {
        let http_client = build_http_client().unwrap();
        let nodes = file
            .nodes
            .iter()
            .map(|node| {
                NodeClient::new(http_client.clone(), &node.api_url).with_incarnation(spec.clone())
            })
            .collect();
        let verifier = ProofVerifier::new(spec.clone());
        Self { file, spec, nodes, verifier, request_count: AtomicUsize::new(0) }
    }

    /// Returns a view that sends every request to the node at `node_index`.
    pub fn select_node(&self, node_index: usize) -> Self {
        let nodes = vec![self.file.nodes[node_index].clone()];
        Self::new(NetworkFile { nodes, ..self.file.clone() }, self.spec.clone())
    }

    /// Sends a request to the nodes in round-robin order until one answers it.
    pub async fn call_any_node<T>(
        &self,
        description: &str,
        send_request: impl AsyncFn(&NodeClient) -> Result<T, NodeError>,
    ) -> T {
        wait_for_value(description, async || {
            let node_index = self.request_count.fetch_add(1, Ordering::Relaxed) % self.nodes.len();
            let check_error = |error: &NodeError| {
                assert!(error.is_retryable(), "node {node_index} answered {error}");
                eprintln!("retrying until {description}: node {node_index}: {error}");
            };
            send_request(&self.nodes[node_index]).await.inspect_err(check_error).ok()
        })
        .await
    }

    /// Signs `operation` with the next nonce of `from` and the latest permitted expiry.
    pub async fn sign_operation(
        &self,
        from: AccountId,
        key: &SecretKey,
        operation: Operation,
    ) -> SignedTransaction {
        let account = self.get_account(from).await;
        let expiry_height =
            account.height.saturating_add(self.spec.parameters().max_expiry_blocks.into());
        Transaction { from, replay_key: account.next_nonce.into(), expiry_height, operation }
            .sign(self.spec.signing_domain(), key)
    }

    /// Signs a USD transfer between test accounts.
    pub async fn sign_transfer(&self, from: u64, to: u64, amount: u64) -> SignedTransaction {
        let key = self.file.test_accounts.unwrap().get_keys().derive_account_key(AccountId(from));
        self.sign_operation(AccountId(from), &key, create_transfer(to, amount)).await
    }

    /// Returns an SDK client of this network.
    pub fn create_client(&self) -> Client {
        let urls = self.file.nodes.iter().map(|node| node.api_url.as_str());
        Client::new(self.spec.clone(), urls, ClientOptions::default()).unwrap()
    }

    /// Submits `signed` until a node accepts it, and returns that node's unverified response.
    pub async fn post_transaction(
        &self,
        signed: &SignedTransaction,
        query: TransactionQuery,
    ) -> TransactionResponse {
        let transaction = TransactionJson::from_signed(&self.spec, signed);
        let request = SubmitRequest { chain_id: *self.spec.chain_id(), transaction };
        let submit = async |node: &NodeClient| node.submit_transaction(&request, query).await;
        self.call_any_node("the transaction is accepted", submit).await
    }

    /// Submits `signed` until it is final, and returns its proved status.
    pub async fn submit_transaction(&self, signed: &SignedTransaction) -> TransactionStatus {
        let query = TransactionQuery {
            min_height: None,
            wait: Some(WaitStage::Credit),
            timeout_ms: Some(RESUBMISSION_TIMEOUT_MS),
            proof: Some(true),
        };
        let response = wait_for_value("the transaction is final", async || {
            let response = self.post_transaction(signed, query).await;
            response.status.state.is_final().then_some(response)
        })
        .await;
        let id = signed.transaction.compute_id(self.spec.chain_id());
        self.verifier.verify_transaction(&id, &response).unwrap();
        response.status
    }

    /// Sends USD between test accounts and waits for the proof of the credit. Concurrent calls
    /// must have different values of `from`.
    pub async fn send_transfer(&self, from: u64, to: u64, amount: u64) -> TransactionStatus {
        let status = self.submit_transaction(&self.sign_transfer(from, to, amount).await).await;
        assert_eq!(status.state, TransactionState::Credited, "transfer from {from} to {to}");
        status
    }

    /// Returns the proved state of an existing account, from a linearizable read.
    pub async fn get_account(&self, id: AccountId) -> AccountResponse {
        self.read_account(id, AccountQuery::default()).await
    }

    /// Returns the proved state of an existing account at the height that `query` selects.
    pub async fn read_account(&self, id: AccountId, query: AccountQuery) -> AccountResponse {
        let query = AccountQuery { proof: Some(true), ..query };
        let account = self
            .call_any_node("the account is read", async |node| node.get_account(id, query).await)
            .await;
        self.verifier.verify_account(id, &account).unwrap();
        account
    }

    /// Returns a proved balance in minor units.
    pub async fn get_balance(&self, account_number: u64, currency_code: &str) -> u64 {
        let account = self.get_account(AccountId(account_number)).await;
        account.balances.get(currency_code).map_or(0, |amount| amount.0)
    }

    /// Returns how much the USD balance of each test account has changed since genesis.
    pub async fn get_balance_changes(
        &self,
        account_numbers: impl IntoIterator<Item = u64>,
    ) -> Vec<i64> {
        let reads = account_numbers.into_iter().map(|number| self.get_balance(number, "USD"));
        let compute_change = |balance| balance as i64 - TestAccounts::OPENING_BALANCE.0 as i64;
        join_all(reads).await.into_iter().map(compute_change).collect()
    }

    /// Waits until `height` is finalized, and returns the proved head height of one node.
    pub async fn wait_for_height(&self, height: Height) -> Height {
        let query = HeadQuery { min_height: Some(height), timeout_ms: None };
        let description = format!("height {height} is finalized");
        wait_for_value(&description, async || {
            let head =
                self.call_any_node(&description, async |node| node.get_head(query).await).await;
            match self.verifier.verify_head(&head) {
                // The node has not reached the latest known epoch yet.
                Err(ProofError::RetiredKeys { .. }) => return None,
                result => result.unwrap(),
            }
            (head.height >= height).then_some(head.height)
        })
        .await
    }

    /// Waits until `block_count` more blocks are finalized, and returns the head height.
    pub async fn wait_for_blocks(&self, block_count: u64) -> Height {
        let head_height = self.wait_for_height(Height(1)).await;
        self.wait_for_height(head_height.saturating_add(block_count)).await
    }

    /// Waits for the block at `height`, and verifies its commit.
    pub async fn get_block(&self, height: Height) -> Arc<Block> {
        self.wait_for_height(height).await;
        let finalized = self
            .call_any_node("the block is read", async |node| node.get_block(height).await)
            .await;
        self.verifier.verify_header(&finalized.block.header, &finalized.commit).unwrap();
        finalized.block
    }
}
