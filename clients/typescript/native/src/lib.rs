//! The Node.js addon of the package `basalt-ledger`, which binds `basalt-binding`.
//!
//! It has no rules of its own. Numbers cross as JSON, because Node-API would truncate a fraction or
//! wrap a negative value. `src/native.ts` declares everything that is exported here. Every export
//! has `catch_unwind`, without which a panic ends the process.

// The macro `napi` generates public items without documentation.
#![allow(missing_docs)]

pub mod call;
pub mod client;
pub mod genesis;
pub mod keys;

use basalt_binding::Failure;
use napi::Error;
use napi_derive::napi;
use serde::de::DeserializeOwned;

/// Returns an error whose message is the JSON of `failure`, from which `errors.ts` makes its own.
fn convert_failure(failure: impl Into<Failure>) -> Error {
    Error::from_reason(serde_json::json!(failure.into()).to_string())
}

fn parse_json<T: DeserializeOwned>(text: &str) -> napi::Result<T> {
    serde_json::from_str(text).map_err(convert_failure)
}

#[napi(catch_unwind)]
pub fn check_panic_strategy() -> napi::Result<()> {
    basalt_binding::check_panic_strategy().map_err(Error::from_reason)
}

#[napi(catch_unwind)]
pub fn format_account_id(number_json: String) -> napi::Result<String> {
    Ok(basalt_types::AccountId(parse_json(&number_json)?).to_string())
}
