//! An open-loop client. It never retries, except after a retryable error in a light run.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Error, Result};
use basalt_api::{
    SubmitRequest, TransactionJson, TransactionQuery, TransactionState, WaitStage, routes,
};
use basalt_client::NodeError;
use basalt_types::{Amount, Height};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::target::Target;

const TRANSFERS_PER_SECOND: u64 = 200;
const HEIGHT_EVENT: &[u8] = b"event: height";
/// Ends the retries of a light run. It detects a lockout, and is no assertion on speed.
const RETRY_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The abusive client has the senders below this index.
pub(super) const FIRST_SENDER_INDEX: u64 = 1000;
/// Each is read once a second, on a new connection.
const READ_PATHS: [&str; 5] = [
    routes::HEALTH,
    routes::METRICS,
    "/v1/accounts/BP98-0?min_height=1",
    "/v1/events?shard=0&min_height=1",
    "/v1/shards/0/snapshots/0/parts/0",
];
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Measurement {
    /// Includes the time after which the failed transfers ended.
    pub credit_p99: Duration,
    pub request_count: usize,
    pub errors: Vec<Error>,
    /// The errors after which a request was repeated.
    pub retried_errors: Vec<Error>,
}

/// Sends transfers with `nonce` and reads for `seconds`, and waits for all results.
pub(super) async fn measure_honest_client(
    target: &Arc<Target>,
    seconds: u64,
    nonce: u64,
) -> Result<Measurement> {
    let http_client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
    let http_client = http_client.timeout(READ_TIMEOUT).build()?;
    let expiry_height = target.estimate_expiry_height();
    let (mut transfers, mut reads) = (JoinSet::new(), JoinSet::new());
    let rate = target.scale_count(TRANSFERS_PER_SECOND);
    let retry_deadline = Instant::now() + RETRY_TIMEOUT * target.is_light.into();
    let mut timer = interval(Duration::from_millis(1000 / rate));
    for index in 0..seconds * rate {
        let scheduled_at = timer.tick().await;
        for path in READ_PATHS.iter().filter(|_| index % rate == 0) {
            let (http_client, url) = (http_client.clone(), format!("{}{path}", target.api_url));
            reads
                .spawn(retry_request(retry_deadline, move || read_response(http_client.get(&url))));
        }
        let sender_index = FIRST_SENDER_INDEX + index;
        let signed =
            target.sign_transfers(sender_index, Amount(1), expiry_height, [(nonce, index)]);
        let transaction = TransactionJson::from_signed(&target.spec, &signed[0]);
        let target = target.clone();
        transfers.spawn(async move {
            let send_transfer = || wait_for_credit(&target, transaction.clone());
            (retry_request(retry_deadline, send_transfer).await, Instant::now() - scheduled_at)
        });
    }
    let (mut results, mut latencies): (Vec<_>, Vec<_>) =
        transfers.join_all().await.into_iter().unzip();
    results.extend(reads.join_all().await);
    latencies.sort();
    let (results, retried_errors): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    Ok(Measurement {
        credit_p99: latencies[latencies.len() * 99 / 100],
        request_count: results.len(),
        errors: results.into_iter().filter_map(Result::err).collect(),
        retried_errors: retried_errors.into_iter().flatten().collect(),
    })
}

/// Repeats `submit` until the state that it returns is final, and fails unless it has taken effect.
pub(super) async fn retry_setup<F: Future<Output = Result<TransactionState>>>(
    submit: impl Fn() -> F,
) -> Result<()> {
    let check_debit = || async {
        match submit().await? {
            TransactionState::Applied | TransactionState::Debited => Ok(()),
            state => check_credit(state),
        }
    };
    retry_request(Instant::now() + RETRY_TIMEOUT, check_debit).await.0
}

/// Returns the last result, and the errors before it.
async fn retry_request<F: Future<Output = Result<()>>>(
    deadline: Instant,
    send_request: impl Fn() -> F,
) -> (Result<()>, Vec<Error>) {
    let mut retried_errors = Vec::new();
    loop {
        match send_request().await {
            Err(error) if is_retryable_error(&error) && Instant::now() < deadline => {
                retried_errors.push(error);
                sleep(RETRY_DELAY).await
            }
            result => return (result, retried_errors),
        }
    }
}

/// An outcome that a later attempt can change: a transfer in progress, or a closed stream.
#[derive(Debug)]
struct UnfinishedError(String);

impl fmt::Display for UnfinishedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for UnfinishedError {}

/// Only an error that is known to be temporary is retried.
fn is_retryable_error(error: &Error) -> bool {
    error.is::<UnfinishedError>()
        || error.is::<reqwest::Error>()
        || error.downcast_ref().is_some_and(NodeError::is_temporary)
}

fn check_credit(state: TransactionState) -> Result<()> {
    let message = format!("the transfer's state is {state:?}");
    match state {
        TransactionState::Credited => Ok(()),
        TransactionState::Accepted | TransactionState::Pending | TransactionState::Debited => {
            Err(UnfinishedError(message).into())
        }
        _ => Err(Error::msg(message)),
    }
}

/// Returns the error of a response with an unsuccessful `status`.
fn decode_error(status: reqwest::StatusCode, body: &[u8]) -> NodeError {
    serde_json::from_slice(body).map_or(NodeError::Http(status), NodeError::Problem)
}

async fn wait_for_credit(target: &Target, transaction: TransactionJson) -> Result<()> {
    let (min_height, wait) = (Some(Height(1)), Some(WaitStage::Credit));
    let query = TransactionQuery { min_height, wait, ..TransactionQuery::default() };
    let request = SubmitRequest { chain_id: *target.spec.chain_id(), transaction };
    check_credit(target.client.submit_transaction(&request, query).await?.status.state)
}

/// Reads a whole response, or a stream through its first `height` event.
async fn read_response(request: reqwest::RequestBuilder) -> Result<()> {
    let mut response = request.send().await?;
    if !response.status().is_success() {
        return Err(decode_error(response.status(), &response.bytes().await?).into());
    }
    if response.url().path() != routes::EVENTS {
        return Ok(response.bytes().await.map(drop)?);
    }
    let mut bytes = Vec::new();
    while !bytes.windows(HEIGHT_EVENT.len()).any(|window| window == HEIGHT_EVENT) {
        // Only the end of the searched bytes can begin a match. A block's events take megabytes.
        bytes.drain(..bytes.len().saturating_sub(HEIGHT_EVENT.len()));
        bytes.extend(response.chunk().await?.ok_or(UnfinishedError("the stream ended".into()))?);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use basalt_api::{ErrorCode, Problem};
    use reqwest::StatusCode;

    use super::*;

    #[test]
    fn retries_only_temporary_errors() {
        let build_error = |status, code| {
            let body = serde_json::to_vec(&Problem::new(code, "")).unwrap();
            Error::from(decode_error(status, &body))
        };
        for (error, expected) in [
            (check_credit(TransactionState::Debited).unwrap_err(), true),
            (check_credit(TransactionState::Declined).unwrap_err(), false),
            (check_credit(TransactionState::Expired).unwrap_err(), false),
            (build_error(StatusCode::SERVICE_UNAVAILABLE, ErrorCode::Overloaded), true),
            (build_error(StatusCode::SERVICE_UNAVAILABLE, ErrorCode::NotRetained), false),
            (NodeError::Transport(String::new()).into(), true),
            (NodeError::InvalidResponse(String::new()).into(), false),
        ] {
            assert_eq!(is_retryable_error(&error), expected, "error={error}");
        }
    }
}
