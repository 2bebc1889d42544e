//! Pairs requests with replies and reduces them to what the checks need.

use std::{collections::BTreeMap, path::Path};

use rustc_hash::FxHashMap;
use serde::Deserialize;

use crate::{
    CheckError, Report,
    authority::AuthorityRead,
    holds::HoldRead,
    listing::Listings,
    ordering::{Scope, TimedAnswer},
    payment_id::{PaymentAnswer, PaymentAnswers, PaymentKey},
    record::{ErrorCode, Problem, Record, RecordType, RequestKind, Response, read_records},
    report::require,
    transfer::Transfer,
    values::{Account, Currency, Decimal, Hash, Height, TransactionId},
};

#[derive(Deserialize)]
pub struct AccountRead {
    #[serde(rename = "id")]
    pub account: Account,
    pub height: Height,
    pub balances: BTreeMap<Currency, Decimal>,
    pub public_key: Option<Hash>,
    #[serde(flatten)]
    pub authority: Box<AuthorityRead>,
    #[serde(flatten)]
    pub holds: Box<HoldRead>,
}

#[derive(Default)]
pub struct ShardHistory {
    /// The transfers whose sender is in the shard.
    pub transfers: FxHashMap<TransactionId, Transfer>,
    /// The payment ids of those senders about which some answer made a claim.
    pub payments: FxHashMap<PaymentKey, PaymentAnswers>,
    pub reads: Vec<AccountRead>,
}

#[derive(Default)]
pub struct History {
    pub shards: Vec<ShardHistory>,
    pub block_hashes: BTreeMap<Height, Hash>,
    pub answers: Vec<TimedAnswer>,
    pub listings: Listings,
    /// Describes each request that was answered with `not_retained`.
    pub unretained_requests: Vec<String>,
    pub request_count: u64,
    client_count: u32,
}

impl History {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shards: (0..shard_count).map(|_| ShardHistory::default()).collect(),
            ..Self::default()
        }
    }

    pub fn add_file(&mut self, path: &Path, report: &Report) -> Result<(), CheckError> {
        let mut open_requests = FxHashMap::default();
        let mut client_indexes = FxHashMap::default();
        read_records(path, |mut record| {
            let request_id = record.request_id;
            if record.r#type == RecordType::Request {
                self.add_request(&record);
                open_requests.insert(request_id, record);
                return Ok(());
            }
            let client_index =
                *client_indexes.entry(std::mem::take(&mut record.client)).or_insert_with(|| {
                    self.client_count += 1;
                    self.client_count
                });
            let request = open_requests.remove(&request_id).ok_or("no request precedes the reply");
            let result =
                request.and_then(|request| self.add_reply(&request, record, client_index, report));
            result.map_err(|cause| format!("request_id {request_id}: {cause}"))
        })
    }

    pub fn add_block_hash(&mut self, height: Height, hash: Hash, report: &Report) {
        let first = *self.block_hashes.entry(height).or_insert(hash);
        require!(
            report,
            P1,
            first == hash,
            "height {height} has the hashes {first:?} and {hash:?}"
        );
    }

    fn get_transfer(&mut self, id: TransactionId) -> &mut Transfer {
        let shard = id.from.get_shard(self.shards.len());
        self.shards[shard].transfers.entry(id).or_default()
    }

    fn add_payment_answer(&mut self, key: PaymentKey, answer: PaymentAnswer) {
        if answer.has_claim() {
            let shard = key.from.get_shard(self.shards.len());
            self.shards[shard].payments.entry(key).or_default().answers.push(answer);
        }
    }

    fn add_request(&mut self, request: &Record) {
        self.request_count += 1;
        for transfer in &request.transfers {
            self.get_transfer(transfer.id).add_submission(transfer.to_terms());
        }
    }

    fn add_reply(
        &mut self,
        request: &Record,
        reply: Record,
        client_index: u32,
        report: &Report,
    ) -> Result<(), &'static str> {
        if let Some(problem) = reply.problem {
            self.add_problem(request, problem, report);
            for transfer in &request.transfers {
                self.get_transfer(transfer.id).add_refusal(problem);
            }
        }
        match reply.response.or_else(|| reply.problem?.to_account_response()) {
            Some(response) if request.operation != RequestKind::NodeStatus => {
                if let Some(height) = response.height {
                    self.answers.push(TimedAnswer {
                        request_id: request.request_id,
                        request_time_us: request.time_us,
                        reply_time_us: reply.time_us,
                        height,
                        client_index,
                        scope: check_height_bounds(request, height, report),
                    });
                }
                self.add_response(request, *response, client_index, report)
            }
            _ => Ok(()),
        }
    }

    /// The recorded reads are valid, so only two final errors can be true. The replay checks those.
    fn add_problem(&mut self, request: &Record, problem: Problem, report: &Report) {
        let Record { request_id, node, operation, .. } = request;
        let describe_request =
            || format!("node {node:?} answered {operation:?} request {request_id}");
        match problem.code {
            Some(ErrorCode::NotRetained) => self.unretained_requests.push(describe_request()),
            Some(ErrorCode::AccountNotFound) if *operation == RequestKind::Account => {}
            _ => require!(
                report,
                P6,
                *operation == RequestKind::Submit || problem.retryable != Some(false),
                "{} with a final error: {problem:?}",
                describe_request()
            ),
        }
    }

    fn add_response(
        &mut self,
        request: &Record,
        response: Response,
        client_index: u32,
        report: &Report,
    ) -> Result<(), &'static str> {
        let height = response.height.ok_or("the response has no height");
        match request.operation {
            RequestKind::Submit | RequestKind::Status => {
                if response.statuses.len() != request.transfers.len() + request.ids.len() {
                    return Err("the response does not have one status for each transaction");
                }
                let ids = request.transfers.iter().map(|transfer| &transfer.id).chain(&request.ids);
                for (index, (id, status)) in ids.zip(response.statuses).enumerate() {
                    if let Some(transfer) = request.transfers.get(index)
                        && let Some(payment_id) = transfer.payment_id
                    {
                        let (height, terms) = (response.height, transfer.to_terms());
                        let key = PaymentKey { from: id.from, payment_id };
                        self.add_payment_answer(key, PaymentAnswer { status, height, terms });
                        if status.debit_height.is_some() {
                            continue;
                        }
                    }
                    self.get_transfer(*id).add_status(id, status, response.height, report);
                }
            }
            RequestKind::Payments => {
                if response.payments.len() != request.payments.len() {
                    return Err("the response does not have one status for each payment");
                }
                for (key, item) in request.payments.iter().zip(response.payments) {
                    let terms = item.operation.and_then(|operation| operation.to_terms(key.from));
                    let answer =
                        PaymentAnswer { status: item.status, height: Some(height?), terms };
                    self.add_payment_answer(*key, answer);
                }
            }
            RequestKind::Account => {
                let account = request.account.ok_or("the request has no account")?;
                let shard = account.get_shard(self.shards.len());
                let Response {
                    balances,
                    public_key,
                    keys,
                    sequence,
                    is_frozen,
                    is_closed,
                    recovery,
                    held,
                    holds,
                    ..
                } = response;
                let authority =
                    AuthorityRead { keys, sequence, is_frozen, is_closed, recovery }.into();
                let read = AccountRead {
                    account,
                    height: height?,
                    balances,
                    public_key,
                    authority,
                    holds: HoldRead { held, holds }.into(),
                };
                self.shards[shard].reads.push(read);
            }
            RequestKind::Head | RequestKind::Block => {
                let hash = response.hash.ok_or("the response has no hash")?;
                self.add_block_hash(height?, hash, report);
            }
            RequestKind::Statement | RequestKind::Events => {
                self.listings.add_page(client_index, request, response)?;
            }
            RequestKind::NodeStatus => {}
        }
        Ok(())
    }
}

/// Checks the bounds that `request` names, and returns the scope of its real-time bound.
fn check_height_bounds(request: &Record, height: Height, report: &Report) -> Scope {
    // The height of a stream is its position, which may be in the past.
    if request.operation == RequestKind::Events {
        return Scope::Request;
    }
    let Record { request_id, node, min_height, height: exact_height, .. } = *request;
    let is_within_bounds = exact_height.map_or(Some(height) >= min_height, |exact| exact == height);
    require!(
        report,
        P5,
        is_within_bounds,
        "node {node:?} answered request {request_id} at height {height}; it has min_height {min_height:?} and height {exact_height:?}"
    );
    match (min_height.or(exact_height), node) {
        (Some(_), _) => Scope::Request,
        (None, None) => Scope::Client,
        (None, Some(_)) => Scope::Network,
    }
}
