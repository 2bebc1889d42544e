//! The calls of a client, of a statement and of a feed.

use basalt_api::{OperationJson, select_registrar};
use basalt_binding::{
    Bounds, Failure, arguments::parse_id_text, keys::KeyArgument, operations::OperationArgument,
};
use basalt_files::parse_public_key;
use napi::{Either, Error, Result, bindgen_prelude::Uint8Array};
use napi_derive::napi;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    call::Call,
    convert_failure,
    genesis::Genesis,
    keys::{SecretKey, convert_key},
    parse_json,
};

/// A misspelled option is an error, because ignoring it could give another answer.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Request {
    GetHeadHeight {},
    GetChainTimeMs {},
    GeneratePaymentId {},
    WaitForHeight { height: u64 },
    GetAccount { account_id: String },
    GetAccountAt { account_id: String, height: u64 },
    GetPayments { sender: String, payment_ids: Vec<String> },
    ResolvePaymentId { sender: String, payment_id: String },
    FindHold { hold_id: String },
    GetReceipt { transaction_id: String },
    ExportReceipt { transaction_id: String },
    GetPeriod { account_id: String, bounds: Bounds },
    ExecuteOrder { sender: String, operation: Value, payment_id: String, cosigners: Vec<String> },
    OpenAccount { public_key: String, payment_id: String },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FeedOptions {
    account_id: Option<String>,
    shards: Option<Vec<i64>>,
    to_height: Option<u64>,
    #[serde(default)]
    include_empty: bool,
}

#[napi]
pub struct Client {
    client: basalt_binding::Client,
}

#[napi]
impl Client {
    #[napi(constructor, catch_unwind)]
    pub fn new(genesis: &Genesis, endpoints_json: String, settings_json: String) -> Result<Self> {
        let (endpoints, settings) = (parse_json(&endpoints_json)?, parse_json(&settings_json)?);
        let client = basalt_binding::Client::new(&genesis.genesis, endpoints, settings);
        Ok(Self { client: client.map_err(convert_failure)? })
    }

    #[napi(catch_unwind)]
    pub fn set_token(&self, token: String) {
        self.client.set_token(&token);
    }

    #[napi(catch_unwind)]
    pub fn get_genesis(&self) -> Genesis {
        Genesis { genesis: self.client.get_genesis() }
    }

    #[napi(catch_unwind)]
    pub fn export_epochs(&self) -> Result<String> {
        self.client.export_epochs().map_err(convert_failure)
    }

    #[napi(catch_unwind)]
    pub fn close(&self) {
        self.client.close();
    }

    /// `keys` has the sender's key, and then those of the co-signers.
    #[napi(catch_unwind)]
    pub fn create_call(
        &self,
        request_json: String,
        keys: Vec<Either<&SecretKey, Uint8Array>>,
    ) -> Result<Call> {
        let call = dispatch_request(
            &self.client,
            parse_json(&request_json)?,
            keys.into_iter().map(convert_key),
        );
        Ok(call.map_err(convert_failure)?.into())
    }

    #[napi(catch_unwind)]
    pub fn open_statement(&self, account_id: String, bounds_json: String) -> Result<Statement> {
        let statement = self.client.open_statement(&account_id, parse_json(&bounds_json)?);
        Ok(Statement { statement: statement.map_err(convert_failure)? })
    }

    #[napi(catch_unwind)]
    pub fn open_feed(&self, options_json: String) -> Result<Feed> {
        let FeedOptions { account_id, shards, to_height, include_empty } =
            parse_json(&options_json)?;
        let feed = self.client.open_feed(account_id.as_deref(), shards, to_height, include_empty);
        Ok(Feed { feed: Some(feed.map_err(convert_failure)?) })
    }
}

fn dispatch_request(
    client: &basalt_binding::Client,
    request: Request,
    mut keys: impl Iterator<Item = KeyArgument>,
) -> basalt_binding::Result<basalt_binding::Call> {
    let sender_key = keys.next().ok_or_else(|| Failure::from_value("key is missing"));
    match request {
        Request::GetHeadHeight {} => client.get_head_height(),
        Request::GetChainTimeMs {} => client.get_chain_time_ms(),
        Request::GeneratePaymentId {} => client.generate_payment_id(),
        Request::WaitForHeight { height } => client.wait_for_height(height),
        Request::GetAccount { account_id } => client.get_account(&account_id, None),
        Request::GetAccountAt { account_id, height } => {
            client.get_account(&account_id, Some(height))
        }
        Request::GetPayments { sender, payment_ids } => client.get_payments(&sender, payment_ids),
        Request::ResolvePaymentId { sender, payment_id } => {
            client.resolve_payment_id(&sender, &payment_id)
        }
        Request::FindHold { hold_id } => client.find_hold(&hold_id),
        Request::GetReceipt { transaction_id } => client.get_receipt(&transaction_id),
        Request::ExportReceipt { transaction_id } => client.export_receipt(&transaction_id),
        Request::GetPeriod { account_id, bounds } => client.get_period(&account_id, bounds),
        Request::ExecuteOrder { sender, operation, payment_id, cosigners } => {
            let operation = OperationArgument(operation.to_string(), None);
            let cosigners = cosigners.into_iter().zip(keys).collect();
            client.execute_order(&sender, sender_key?, operation, &payment_id, cosigners)
        }
        Request::OpenAccount { public_key, payment_id } => {
            let key = parse_public_key(&public_key).map_err(|error| {
                Failure::from_value(format_args!("publicKey is no public key: {error}"))
            })?;
            let terms = json!(OperationJson::OpenAccount { public_key: key.public_key() });
            let opening = OperationArgument(terms.to_string(), Some(key.proof().0.into()));
            let id = parse_id_text(&payment_id)?.get_unverified_id();
            let sender = select_registrar(&client.get_genesis().trusted, id).to_string();
            client.execute_order(&sender, sender_key?, opening, &payment_id, Vec::new())
        }
    }
}

#[napi]
pub struct Statement {
    statement: basalt_binding::Statement,
}

#[napi]
impl Statement {
    #[napi(catch_unwind)]
    pub fn read_page(&self) -> Result<Call> {
        Ok(self.statement.read_page().map_err(convert_failure)?.into())
    }
}

#[napi]
pub struct Feed {
    feed: Option<basalt_binding::Feed>,
}

#[napi]
impl Feed {
    #[napi(catch_unwind)]
    pub fn read_block(&self, from_height_json: String) -> Result<Call> {
        let feed = self.feed.as_ref().ok_or_else(|| Error::from_reason("the feed is closed"))?;
        Ok(feed.read_block(parse_json(&from_height_json)?).map_err(convert_failure)?.into())
    }

    /// Stops reading ahead, without waiting for the garbage collector.
    #[napi(catch_unwind)]
    pub fn close(&mut self) {
        self.feed = None;
    }
}
