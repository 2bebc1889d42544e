//! The commands that set up a network in which every party generates its own keys.

pub mod bundle;
mod descriptor;
mod genesis;
mod join;
mod observer;
mod opening_balances;
mod validator;

pub use descriptor::Descriptor;
pub use genesis::GenesisCommand;
pub use observer::ObserverCommand;
pub use validator::ValidatorCommand;
