//! The commands that create and run networks with derived keys.

mod demo;
mod derivation;
mod layout;
mod localnet;
mod ports;
mod readiness;
mod supervisor;
mod testnet;

pub use localnet::LocalnetArguments;
pub use testnet::TestnetCommand;
