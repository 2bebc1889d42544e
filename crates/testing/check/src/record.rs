//! The lines of a history file, and a parallel reader for them.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
    sync::mpsc,
    thread,
};

use rayon::prelude::*;
use serde::Deserialize;

use crate::{
    CheckError,
    authority::Recovery,
    listing::{Event, StatementEntry},
    payment_id::PaymentKey,
    values::{
        Account, ChangeKind, Currency, Decimal, DeclineReason, Hash, Height, KeySet, Leg, OpenHold,
        Operation, OperationType, PaymentId, Terms, TransactionId,
    },
};

/// The file is parsed in segments of this size, extended to the end of a line.
const SEGMENT_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordType {
    Request,
    Reply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Submit,
    Status,
    Payments,
    Account,
    Head,
    Block,
    NodeStatus,
    Statement,
    Events,
}

#[derive(Deserialize)]
pub struct Record {
    pub r#type: RecordType,
    pub time_us: u64,
    pub client: String,
    /// Absent for a call of the SDK, which selects nodes and `min_height` itself.
    pub node: Option<u32>,
    pub request_id: u64,
    pub operation: RequestKind,
    pub min_height: Option<Height>,
    pub height: Option<Height>,
    #[serde(default)]
    pub transfers: Vec<SubmittedTransfer>,
    #[serde(default)]
    pub ids: Vec<TransactionId>,
    #[serde(default)]
    pub payments: Vec<PaymentKey>,
    pub account: Option<Account>,
    pub shard: Option<usize>,
    pub from_height: Option<Height>,
    pub cursor: Option<String>,
    pub order: Option<String>,
    pub response: Option<Box<Response>>,
    pub problem: Option<Problem>,
}

#[derive(Deserialize)]
pub struct SubmittedTransfer {
    pub id: TransactionId,
    pub payment_id: Option<PaymentId>,
    // These are the fields of `Operation`. Flattening it would buffer every transfer.
    to: Option<Account>,
    currency: Option<Currency>,
    amount: Option<Decimal>,
    legs: Option<Vec<Leg>>,
    valid_until_ms: Option<u64>,
    account: Option<Account>,
    change: Option<ChangeKind>,
    keys: Option<Box<KeySet>>,
    settler: Option<Account>,
    expires_at_ms: Option<u64>,
    hold: Option<Box<OpenHold>>,
    amounts: Option<Vec<Decimal>>,
}

impl SubmittedTransfer {
    pub fn to_terms(&self) -> Option<Terms> {
        let Self {
            to,
            currency,
            amount,
            valid_until_ms,
            account,
            change,
            settler,
            expires_at_ms,
            ..
        } = *self;
        let (hold, amounts) = (self.hold.clone(), self.amounts.clone());
        let (r#type, legs, keys) = (OperationType::Other, self.legs.clone(), self.keys.clone());
        Operation {
            r#type,
            account,
            change,
            keys,
            to,
            currency,
            amount,
            legs,
            valid_until_ms,
            settler,
            expires_at_ms,
            hold,
            amounts,
        }
        .to_terms(self.id.from)
    }
}

#[derive(Deserialize)]
pub struct PaymentStatus {
    #[serde(flatten)]
    pub status: Status,
    pub operation: Option<Operation>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Response {
    pub height: Option<Height>,
    pub hash: Option<Hash>,
    #[serde(alias = "results")]
    pub statuses: Vec<Status>,
    pub payments: Vec<PaymentStatus>,
    pub balances: BTreeMap<Currency, Decimal>,
    pub held: BTreeMap<Currency, Decimal>,
    pub holds: Vec<OpenHold>,
    pub public_key: Option<Hash>,
    // These are the fields of `AuthorityRead`. Flattening it would buffer every response.
    pub keys: Option<KeySet>,
    pub sequence: u64,
    pub is_frozen: bool,
    pub is_closed: bool,
    pub recovery: Option<Recovery>,
    pub entries: Vec<StatementEntry>,
    pub next_cursor: Option<String>,
    pub events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Accepted,
    Refused,
    Pending,
    Debited,
    Credited,
    Applied,
    Declined,
    Expired,
    Unknown,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Status {
    pub state: State,
    pub debit_height: Option<Height>,
    pub credit_height: Option<Height>,
    pub decline_reason: Option<DeclineReason>,
    pub declined_leg: Option<u8>,
    pub error: Option<Problem>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Problem {
    pub disposition: Disposition,
    pub code: Option<ErrorCode>,
    pub retryable: Option<bool>,
    height: Option<Height>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    AccountNotFound,
    NotRetained,
    PaymentConflict,
    PaymentExpired,
    #[serde(other)]
    Other,
}

impl Problem {
    /// Converts `account_not_found`, which is a read at a height, to an account without balances.
    pub fn to_account_response(self) -> Option<Box<Response>> {
        let build_response = || Box::new(Response { height: self.height, ..Response::default() });
        (self.code == Some(ErrorCode::AccountNotFound)).then(build_response)
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    Rejected,
    NotAccepted,
    Unknown,
}

fn parse_segment(reader: &mut BufReader<File>, text: &mut String) -> Result<Vec<Record>, String> {
    let mut bytes = std::mem::take(text).into_bytes();
    bytes.clear();
    let result = reader.take(SEGMENT_BYTES).read_to_end(&mut bytes);
    result.and_then(|_| reader.read_until(b'\n', &mut bytes)).map_err(|error| error.to_string())?;
    *text = String::from_utf8(bytes).map_err(|error| error.to_string())?;
    let parse_line =
        |line| serde_json::from_str(line).map_err(|error| format!("{error} of {line:.160}"));
    text.par_lines().map(parse_line).collect()
}

/// Passes each record of the file at `path` to `handle_record`, in file order.
pub fn read_records(
    path: &Path,
    mut handle_record: impl FnMut(Record) -> Result<(), String>,
) -> Result<(), CheckError> {
    let file = File::open(path).map_err(|error| CheckError::from_file(path, error))?;
    let (sender, receiver) = mpsc::sync_channel(2);
    let result = thread::scope(|scope| {
        scope.spawn(move || {
            let (mut reader, mut text) = (BufReader::new(file), String::new());
            while sender.send(parse_segment(&mut reader, &mut text)).is_ok() && !text.is_empty() {}
        });
        receiver
            .into_iter()
            .try_for_each(|records| records?.into_iter().try_for_each(&mut handle_record))
    });
    result.map_err(|cause| CheckError::from_file(path, cause))
}
