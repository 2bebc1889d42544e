//! The history file: one JSON line for every request and every reply.
//!
//! ```json
//! {"type":"request","time_us":1799373000000000,"client":"0/shard-1","node":5,"request_id":88,"operation":"status","min_height":12,"ids":["0000…"]}
//! {"type":"reply","time_us":1799373000000700,"client":"0/shard-1","node":5,"request_id":88,"operation":"status","response":{"height":12,"statuses":[{"state":"credited","debit_height":11,"credit_height":12}]}}
//! ```
//!
//! | Field | Meaning |
//! |---|---|
//! | `time_us` | Unix time at startup plus monotonic time. Lines are only approximately in this order |
//! | `client` | The partition index, a slash, and `shard-N`, `reader`, `model` (opening and closing balances) or `monitor`. A client's requests overlap |
//! | `node` | Index in `nodes` of `network.json` |
//! | `request_id` | Pairs a reply with its request. Unique within one file |
//! | `min_height` | In requests: the parameter, or `null` |
//! | `response`, `problem`, `error` | A reply has exactly one: the answer, the API's problem details, or the text of a failure without a valid answer. After `error`, including `cancelled`, the request may have taken effect |
//!
//! | `operation` | Request fields | `response` |
//! |---|---|---|
//! | `submit` | `transfers`, each with `id`, `from`, `payment_id`, `expiry_height`, and `to`, `currency`, `amount` or the fields of another operation | `results` in request order, each with `id`, a status and, if refused, `error`; `height` if present |
//! | `status` | `ids` | `height`, and `statuses` in request order |
//! | `account` | `account` | The API's account, with `height`, `balances` and the used nonces |
//! | `head` | | `height`, `hash` |
//! | `block` | `height` | `height`, `hash`, `parent_hash`, `included_shards` |
//! | `node_status` | | The API's node status. Its heights are diagnostics and may be stale |
//!
//! A status has `state` and, where they apply, `debit_height`, `credit_height`, `timestamp_ms` and
//! `decline_reason`. Values have the API's JSON form: amounts and nonces are strings, and accounts
//! look like `BP95-1`.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use basalt_api::{OperationJson, Problem};
use basalt_types::{AccountId, Amount, Height, PaymentId, TransactionId};
use parking_lot::Mutex;
use serde::Serialize;

/// A task that finds the queue full blocks until the disk catches up. No record is dropped.
const MAX_QUEUED_RECORDS: usize = 1 << 16;
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// The writer sleeps for this time when the queue is empty, so that a record wakes no thread.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// The signed fields of a transaction.
#[derive(Serialize)]
pub struct TransferFields<'a> {
    pub id: TransactionId,
    pub from: AccountId,
    #[serde(flatten)]
    pub operation: OperationFields<'a>,
    pub payment_id: Option<PaymentId>,
    pub expiry_height: Height,
}

/// A transfer omits its type and its empty reference, which keeps large histories small.
#[derive(Serialize)]
#[serde(untagged)]
pub enum OperationFields<'a> {
    Transfer { to: AccountId, currency: &'a str, amount: Amount },
    Other(OperationJson),
}

/// The arguments of a request, other than `min_height`.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Request<'a> {
    Submit { transfers: Vec<TransferFields<'a>> },
    Status { ids: &'a [TransactionId] },
    Account { account: AccountId },
    Block { height: Height },
    Head {},
    NodeStatus {},
}

impl Request<'_> {
    fn get_operation(&self) -> &'static str {
        match self {
            Self::Submit { .. } => "submit",
            Self::Status { .. } => "status",
            Self::Account { .. } => "account",
            Self::Block { .. } => "block",
            Self::Head {} => "head",
            Self::NodeStatus {} => "node_status",
        }
    }
}

/// How a request ended.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply<'a, T> {
    Response(T),
    Problem(&'a Problem),
    /// No valid response arrived.
    Error(String),
}

#[derive(Serialize)]
struct RequestBody<'a> {
    min_height: Option<Height>,
    #[serde(flatten)]
    request: Request<'a>,
}

#[derive(Serialize)]
struct Record<'a, T> {
    r#type: &'static str,
    time_us: u64,
    client: &'a str,
    node: usize,
    request_id: u64,
    operation: &'static str,
    #[serde(flatten)]
    body: T,
}

/// Returns the time since the Unix epoch.
pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub struct History {
    /// `None` ends the writer thread.
    lines: SyncSender<Option<Vec<u8>>>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
    created_at: Instant,
    created_at_unix: Duration,
    next_request_id: AtomicU64,
}

impl History {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path)?;
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_RECORDS);
        Ok(Self {
            lines,
            writer: Mutex::new(Some(thread::spawn(move || write_lines(file, &receiver)))),
            created_at: Instant::now(),
            created_at_unix: get_unix_time(),
            next_request_id: AtomicU64::new(0),
        })
    }

    /// Records a request. Call it before sending the request.
    pub fn record_request(
        &self,
        client: String,
        node: usize,
        min_height: Option<Height>,
        request: Request,
    ) -> OpenRequest<'_> {
        let open_request = OpenRequest {
            history: self,
            client,
            node,
            request_id: self.next_request_id.fetch_add(1, Ordering::Relaxed),
            operation: request.get_operation(),
            has_reply: false,
        };
        open_request.write_record("request", RequestBody { min_height, request });
        open_request
    }

    /// Writes all queued records, and returns the first write error of the run.
    pub fn close_file(&self) -> io::Result<()> {
        self.send_line(None);
        let writer = self.writer.lock().take();
        writer.map_or(Ok(()), |writer| writer.join().expect("the history writer does not panic"))
    }

    fn send_line(&self, line: Option<Vec<u8>>) {
        // Sending fails only after a write error, which `close_file` returns.
        self.lines.send(line).ok();
    }
}

fn write_lines(file: File, lines: &Receiver<Option<Vec<u8>>>) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
    loop {
        match lines.try_recv() {
            Ok(Some(line)) => output.write_all(&line)?,
            Ok(None) | Err(mpsc::TryRecvError::Disconnected) => return output.flush(),
            Err(mpsc::TryRecvError::Empty) => {
                output.flush()?;
                thread::sleep(WRITE_INTERVAL);
            }
        }
    }
}

/// A recorded request. Dropping it without a reply records the error `cancelled`.
pub struct OpenRequest<'a> {
    history: &'a History,
    client: String,
    node: usize,
    request_id: u64,
    operation: &'static str,
    has_reply: bool,
}

impl OpenRequest<'_> {
    pub fn record_reply(mut self, reply: Reply<impl Serialize>) {
        self.write_record("reply", reply);
        self.has_reply = true;
    }

    fn write_record(&self, r#type: &'static str, body: impl Serialize) {
        let Self { history, ref client, node, request_id, operation, .. } = *self;
        // The monotonic clock keeps the order of records valid if the system clock is adjusted.
        let time_us = (history.created_at_unix + history.created_at.elapsed()).as_micros() as u64;
        let record = Record { r#type, time_us, client, node, request_id, operation, body };
        let mut line = serde_json::to_vec(&record).expect("a record has only string keys");
        line.push(b'\n');
        history.send_line(Some(line));
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        if !self.has_reply {
            self.write_record("reply", Reply::<()>::Error("cancelled".to_owned()));
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn records_a_reply_for_a_cancelled_request() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let history = History::create(file.path()).unwrap();
        let request = Request::Account { account: AccountId(1) };
        drop(history.record_request("0/reader".to_owned(), 3, Some(Height(7)), request));
        history.close_file().unwrap();

        let text = std::fs::read_to_string(file).unwrap();
        let records: Vec<Value> = text.lines().map(|line| line.parse().unwrap()).collect();
        let expected = json!([
            { "type": "request", "time_us": records[0]["time_us"], "client": "0/reader", "node": 3,
              "request_id": 0, "operation": "account", "min_height": 7, "account": "BP95-1" },
            { "type": "reply", "time_us": records[1]["time_us"], "client": "0/reader", "node": 3,
              "request_id": 0, "operation": "account", "error": "cancelled" },
        ]);
        assert_eq!(json!(records), expected);
    }
}
