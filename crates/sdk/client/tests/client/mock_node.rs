//! HTTP servers with scripted faults in front of one [`MockChain`].

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Bytes,
    extract::{Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use basalt_api::*;
use basalt_client::{Attempt, Client, ClientOptions, Sender};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer, derive_account_key};
use basalt_types::{
    AccountId, Amount, Height, PaymentId, SignedTransaction, TransactionId,
    encoding::{decode, encode},
};
use parking_lot::Mutex;
use tokio::{net::TcpListener, time::Instant};

use crate::mock_chain::MockChain;

pub const SENDER: AccountId = AccountId(4);
/// An account on another shard than [`SENDER`].
pub const RECIPIENT: AccountId = AccountId(5);
pub const RETRY_AFTER: Duration = Duration::from_millis(50);

pub fn create_sender() -> Sender {
    Sender::new(SENDER, derive_account_key(SENDER))
}

/// Serves `router` on a free loopback port, and returns its URL. The test continues in virtual time.
pub async fn start_server(router: Router) -> String {
    crate::clock::start_virtual_clock();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    api_url
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Never responds to a submission, after executing it.
    HangsAfterSubmission,
    /// Answers reads with valid proofs of height 1.
    Stale,
    ForgesBalance,
    /// Answers with the valid proof of another account.
    SwapsAccount,
    DeniesAccount,
    /// Answers a submission with the valid proof of another payment.
    SwapsPayment,
    /// Serves neither accounts nor read barriers.
    RefusesReads,
    ForgesHeight,
    /// Drops submissions and proves their success with blocks that one validator signed.
    ForgesSuccess,
    /// Reports this error, but executes the submission.
    RejectsFalsely(ErrorCode),
    /// Like `RejectsFalsely(Expired)`, and denies every transaction and payment.
    HidesTransactions,
    /// Reports an invalid signature, and executes the approvals under another expiry height.
    ChangesExpiry,
    /// Reports this error and drops the submission.
    Refuses(ErrorCode),
    /// Admits this many transactions for each block, and refuses the others as `rate_limited`.
    LimitsRate(usize),
    /// Reports acceptance and drops the submission.
    Drops,
    /// Retains no block below height 20.
    Pruned,
    /// Lists its epochs after twice the hedge delay.
    ListsEpochsSlowly,
    /// Does not retain the block at this height.
    LacksBlock(usize),
    /// Retains no chunk above this height.
    LacksChunksAbove(usize),
    /// Reports every payment as unknown.
    LacksPayments,
    /// Reports every executed payment as debited.
    WithholdsCredits,
    /// Never responds to a look-up of more than this many payments.
    HangsOnLargeLookups(usize),
    /// Never responds to the network's first look-up.
    HangsOnFirstLookup,
    /// Cannot decide this payment id, because a node that may have its history is unavailable.
    LacksHistoryOf(PaymentId),
    /// Reports release 0.3.0, and accepts every change.
    RunsOldRelease,
}

type ChainHook = Box<dyn FnOnce(&mut MockChain) + Send>;

pub struct MockNetwork {
    pub chain: Mutex<MockChain>,
    pub submissions: Mutex<Vec<(Instant, SignedTransaction)>>,
    /// The `min_height` of every account read.
    pub min_heights: Mutex<Vec<Option<Height>>>,
    /// The number of counted batches in every account proof.
    pub inbox_counts: Mutex<Vec<usize>>,
    /// The height of every block read.
    pub block_heights: Mutex<Vec<usize>>,
    /// The number of payments of every look-up.
    pub lookup_sizes: Mutex<Vec<usize>>,
    /// The number of received changes that had approvals.
    pub approved_change_count: Mutex<usize>,
    /// Runs once, before the next range of headers is served.
    pub range_hook: Mutex<Option<ChainHook>>,
}

impl MockNetwork {
    pub fn new() -> Arc<Self> {
        let (submissions, min_heights, block_heights, lookup_sizes) = Default::default();
        Arc::new(Self {
            chain: Mutex::new(MockChain::new()),
            submissions,
            min_heights,
            inbox_counts: Mutex::default(),
            block_heights,
            lookup_sizes,
            approved_change_count: Mutex::default(),
            range_hook: Mutex::default(),
        })
    }

    /// Starts one node for each of `behaviors`, and returns a client that prefers the first.
    pub async fn create_client(self: &Arc<Self>, behaviors: &[Behavior]) -> Client {
        self.create_client_with(behaviors, ClientOptions::default()).await
    }

    pub async fn create_client_with(
        self: &Arc<Self>,
        behaviors: &[Behavior],
        options: ClientOptions,
    ) -> Client {
        let api_urls = self.start_nodes(behaviors).await;
        let options =
            ClientOptions { shuffle_endpoints: false, max_staleness: Duration::ZERO, ..options };
        let spec = self.chain.lock().ledger.spec().clone_without_epochs();
        Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap()
    }

    /// Starts one node for each of `behaviors`, and returns their URLs.
    pub async fn start_nodes(self: &Arc<Self>, behaviors: &[Behavior]) -> Vec<String> {
        let mut api_urls = Vec::new();
        for &behavior in behaviors {
            let router = Router::new()
                .route(routes::HEAD, get(get_head))
                .route(routes::EPOCHS, get(list_epochs))
                .route(routes::ACCOUNT, get(get_account))
                .route(routes::BLOCK, get(get_block))
                .route(routes::HEADERS, get(list_headers))
                .route(routes::CHUNK, get(get_chunk))
                .route(routes::TRANSACTION, get(get_transaction))
                .route(routes::TRANSACTIONS, post(submit_transaction))
                .route(routes::TRANSACTION_BATCH, post(submit_batch))
                .route(routes::PAYMENT_STATUS, post(get_payment_statuses))
                .route(routes::NODE_STATUS, get(crate::changes::get_node_status))
                .route(routes::CHANGES, post(crate::changes::submit_change))
                .with_state((self.clone(), behavior));
            api_urls.push(start_server(router).await);
        }
        api_urls
    }

    /// Returns what [`RECIPIENT`] has received once every queued transfer is credited.
    pub fn get_received_amount(&self) -> u64 {
        let mut chain = self.chain.lock();
        chain.finalize_blocks(2);
        chain.ledger.get_balance(RECIPIENT).0 - OPENING_BALANCE.0
    }

    /// Returns an id that was created with the first block.
    pub fn create_payment_id(&self, seed: u64) -> PaymentId {
        let created_ms = self.chain.lock().heights[0].block.block.header.timestamp_ms;
        PaymentId::new(created_ms, *u128::from(seed).to_be_bytes().last_chunk().unwrap())
    }

    /// Returns a transfer to [`RECIPIENT`] as version 1 of the SDK stored it.
    pub fn build_nonce_attempt(&self, amount: u64, nonce: u64) -> Attempt {
        let chain = self.chain.lock();
        let transaction =
            chain.ledger.build_transaction(SENDER, nonce, build_transfer(RECIPIENT, amount));
        Attempt { transaction, created_after: chain.height() }
    }

    pub fn queue_attempt(&self, attempt: &Attempt) {
        let mut chain = self.chain.lock();
        let signed = attempt
            .transaction
            .clone()
            .sign(chain.ledger.spec().signing_domain(), &derive_account_key(SENDER));
        chain.add_transaction(signed).unwrap();
    }

    fn handle_submission(&self, behavior: Behavior, signed: SignedTransaction) -> Reply<()> {
        self.submissions.lock().push((Instant::now(), signed.clone()));
        let mut chain = self.chain.lock();
        let code = match behavior {
            Behavior::Drops | Behavior::ForgesSuccess | Behavior::SwapsPayment => return Ok(()),
            Behavior::Refuses(code) => return Err(MockError(code)),
            Behavior::LimitsRate(count) if chain.mempool.len() >= count => {
                return Err(MockError(ErrorCode::RateLimited));
            }
            Behavior::RejectsFalsely(code) => code,
            Behavior::ChangesExpiry => {
                let mut transaction = signed.transaction;
                transaction.expiry_height = transaction.expiry_height.saturating_sub(1);
                let copy = chain.ledger.sign_for_all(transaction);
                assert_eq!(copy.signed.signatures, signed.signatures);
                chain.mempool.push(copy);
                return Err(MockError(ErrorCode::InvalidSignature));
            }
            Behavior::HidesTransactions => ErrorCode::Expired,
            _ => return chain.add_transaction(signed).map_err(MockError),
        };
        let _ = chain.add_transaction(signed);
        Err(MockError(code))
    }
}

type Node = State<(Arc<MockNetwork>, Behavior)>;
type Reply<T> = Result<T, MockError>;

struct MockError(ErrorCode);

impl IntoResponse for MockError {
    fn into_response(self) -> Response {
        let mut problem = Problem::new(self.0, "mock");
        problem.retry_after_ms = problem.retryable.then_some(RETRY_AFTER.as_millis() as u32);
        (StatusCode::from_u16(problem.status).unwrap(), Json(problem)).into_response()
    }
}

async fn list_epochs(
    State((network, behavior)): Node,
    Query(query): Query<EpochQuery>,
) -> Json<EpochListResponse> {
    if behavior == Behavior::ListsEpochsSlowly {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let spec = network.chain.lock().ledger.spec().clone();
    let proofs = spec.list_epoch_proofs(query.after, limits::MAX_LISTED_EPOCHS);
    Json(EpochListResponse { epochs: proofs.into_iter().map(Into::into).collect() })
}

async fn get_head(
    State((network, behavior)): Node,
    Query(query): Query<HeadQuery>,
) -> Reply<Json<HeadResponse>> {
    if behavior == Behavior::RefusesReads && query.min_height.is_none() {
        return Err(MockError(ErrorCode::NodeBehind));
    }
    if behavior == Behavior::Stale {
        return Ok(Json(MockChain::new().get_head()));
    }
    let mut chain = network.chain.lock();
    let block_count = query.min_height.unwrap_or_default().count_blocks_since(chain.height());
    chain.finalize_blocks(block_count);
    let mut head = chain.get_head();
    if behavior == Behavior::ForgesHeight {
        (head.height, head.header.0.height) = (Height(u64::MAX), Height(u64::MAX));
    }
    Ok(Json(head))
}

async fn get_account(
    State((network, behavior)): Node,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> Result<Json<AccountResponse>, (StatusCode, Json<Problem>)> {
    network.min_heights.lock().push(query.min_height);
    let response = match behavior {
        Behavior::Stale => MockChain::new().get_account(id),
        Behavior::SwapsAccount => network.chain.lock().get_account(AccountId(id.0 + 2)),
        Behavior::RefusesReads => None,
        Behavior::DeniesAccount if id == RECIPIENT => None,
        _ => network.chain.lock().get_account(id),
    };
    let Some(mut response) = response else {
        let chain = network.chain.lock();
        let problem = Problem::new(ErrorCode::AccountNotFound, "mock").with_height(chain.height());
        let proof = Some(chain.prove_shard_of(id).into());
        return Err((StatusCode::NOT_FOUND, Json(Problem { proof, ..problem })));
    };
    if behavior == Behavior::ForgesBalance {
        response.balances.insert("USD".to_owned(), Amount(1));
    }
    if let Some(proof) = &mut response.proof {
        proof.inbox.take_if(|_| query.known_inbox_root == proof.shard.inbox_root);
        network.inbox_counts.lock().push(proof.inbox.as_ref().map_or(0, |one| one.0.batches.len()));
    }
    Ok(Json(response))
}

async fn get_block(State((network, behavior)): Node, Path(height): Path<usize>) -> Reply<Vec<u8>> {
    network.block_heights.lock().push(height);
    if (behavior == Behavior::Pruned && height < 20) || behavior == Behavior::LacksBlock(height) {
        return Err(MockError(ErrorCode::NotRetained));
    }
    let chain = network.chain.lock();
    Ok(encode(&chain.heights.get(height - 1).ok_or(MockError(ErrorCode::NotRetained))?.block))
}

async fn list_headers(
    State((network, _)): Node,
    Query(query): Query<HeaderRangeQuery>,
) -> Reply<Json<HeaderRangeResponse>> {
    let mut chain = network.chain.lock();
    if let Some(hook) = network.range_hook.lock().take() {
        hook(&mut chain);
    }
    let find_header = |height: Height| {
        Some(Encoded(chain.heights.get(height.0 as usize - 1)?.block.block.header.clone()))
    };
    let headers = query.iter_heights().map(find_header).collect::<Option<_>>();
    Ok(Json(HeaderRangeResponse { headers: headers.ok_or(MockError(ErrorCode::NotRetained))? }))
}

async fn get_chunk(
    State((network, behavior)): Node,
    Path((shard, height)): Path<(usize, usize)>,
) -> Reply<Vec<u8>> {
    if matches!(behavior, Behavior::LacksChunksAbove(max_height) if height > max_height) {
        return Err(MockError(ErrorCode::NotRetained));
    }
    let mut chunk = network.chain.lock().heights[height - 1].chunks[shard].clone();
    if behavior == Behavior::HidesTransactions {
        chunk.body = Default::default();
    }
    Ok(encode(&chunk))
}

async fn get_transaction(
    State((network, behavior)): Node,
    Path(id): Path<TransactionId>,
) -> Json<TransactionResponse> {
    let response = network.chain.lock().get_transaction(id);
    if behavior == Behavior::HidesTransactions {
        let status = TransactionState::Expired.into();
        return Json(TransactionResponse { status, operation: None, proof: None, ..response });
    }
    Json(response)
}

async fn submit_transaction(
    State((network, behavior)): Node,
    Json(request): Json<SubmitRequest>,
) -> Reply<Json<TransactionResponse>> {
    let signed = request.transaction.to_signed(network.chain.lock().ledger.spec()).unwrap();
    let id = signed.transaction.compute_id(&request.chain_id);
    let result = network.handle_submission(behavior, signed.clone());
    network.chain.lock().finalize_blocks(2);
    let first_id = PaymentKey::from_transaction(&signed.transaction)
        .and_then(|key| network.chain.lock().find_payment(key));
    let id = first_id.unwrap_or(id);
    let response = network.chain.lock().get_transaction(id);
    match behavior {
        Behavior::HangsAfterSubmission => std::future::pending().await,
        Behavior::ForgesSuccess => {
            let mut fork = MockChain { signer_count: 1, ..network.chain.lock().clone() };
            fork.add_transaction(signed).unwrap();
            fork.finalize_blocks(2);
            Ok(Json(fork.get_transaction(id)))
        }
        Behavior::SwapsPayment => {
            let mut other = network.build_nonce_attempt(OPENING_BALANCE.0 + 1, 0);
            other.transaction.replay_key = network.create_payment_id(0).into();
            network.queue_attempt(&other);
            let mut chain = network.chain.lock();
            chain.finalize_blocks(1);
            Ok(Json(chain.get_transaction(other.transaction.compute_id(&request.chain_id))))
        }
        Behavior::Honest if response.status.state.is_executed() => Ok(Json(response)),
        _ => result.map(|()| Json(response)),
    }
}

async fn submit_batch(State((network, behavior)): Node, body: Bytes) -> Vec<u8> {
    let BinaryBatch { chain_id, transactions } = decode(&body).unwrap();
    let results = transactions.into_iter().map(|signed| {
        let id = signed.transaction.compute_id(&chain_id);
        let error = network.handle_submission(behavior, signed).err();
        let state =
            if error.is_some() { TransactionState::Refused } else { TransactionState::Accepted };
        BatchItem {
            id,
            status: state.into(),
            error: error.map(|error| Problem::new(error.0, "mock")),
        }
    });
    encode(&BatchResponse { height: None, results: results.collect() })
}

async fn get_payment_statuses(State((network, behavior)): Node, body: Bytes) -> Reply<Vec<u8>> {
    let keys: Vec<PaymentKey> = decode(&body).unwrap();
    network.lookup_sizes.lock().push(keys.len());
    let is_first = network.lookup_sizes.lock().len() == 1;
    if matches!(behavior, Behavior::HangsOnLargeLookups(max_count) if keys.len() > max_count)
        || (behavior == Behavior::HangsOnFirstLookup && is_first)
    {
        return std::future::pending().await;
    }
    let chain = network.chain.lock();
    Ok(encode(&match behavior {
        Behavior::LacksHistoryOf(id) if keys.iter().all(|key| key.payment_id == id) => {
            return Err(MockError(ErrorCode::HistoryUnavailable));
        }
        Behavior::LacksHistoryOf(id) => {
            let mut response = chain.get_payments(&keys);
            let payments = keys.iter().zip(&mut response.payments);
            for (_, payment) in payments.filter(|(key, _)| key.payment_id == id) {
                *payment = TransactionState::Unknown.into();
            }
            response
        }
        Behavior::Stale => MockChain::new().get_payments(&keys),
        Behavior::HidesTransactions => {
            PaymentStatusResponse { height: chain.height(), ..MockChain::new().get_payments(&keys) }
        }
        Behavior::LacksPayments => PaymentStatusResponse {
            height: chain.height(),
            payments: vec![basalt_api::TransactionState::Unknown.into(); keys.len()],
            proof: Some(Default::default()),
        },
        Behavior::WithholdsCredits => {
            let mut response = chain.get_payments(&keys);
            for PaymentStatus { status, .. } in &mut response.payments {
                (status.state, status.credit_height) = (TransactionState::Debited, None);
            }
            response
        }
        _ => chain.get_payments(&keys),
    }))
}
