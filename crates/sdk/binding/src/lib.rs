//! The Rust SDK as the Python and TypeScript SDKs call it.
//!
//! Arguments are text and numbers, and results and failures are JSON. Every [`Call`] runs on one
//! native thread, which never enters the caller's interpreter, and a panic fails only its call.
//! A binding adds a way to wait for a call, and the types of its language.

pub mod arguments;
mod call;
mod client;
mod connection;
mod failure;
mod feed;
mod genesis;
pub mod keys;
pub mod operations;
mod orders;
mod payout;
pub mod results;
pub mod runtime;
mod statement;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use crate::{
    call::{Call, Messages, NotRunning, Progress, create_panicking_call},
    client::{Client, ClientSettings},
    failure::{Failure, Result, redact_secret_keys},
    feed::Feed,
    genesis::{EndpointArgument, Genesis, read_network_file},
    orders::OrderArgument,
    payout::RowArgument,
    statement::{Bounds, Statement},
};

/// A panic ends only its own call, so a poisoned lock stays usable.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Fails if a panic would end the application's process. A binding calls it when it is loaded.
pub fn check_panic_strategy() -> Result<(), &'static str> {
    if cfg!(panic = "abort") {
        return Err("the extension aborts on a panic; build it with the Cargo profile `binding`");
    }
    Ok(())
}
