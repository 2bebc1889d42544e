//! Tests of audit, export, verify and restore against mock nodes that serve a real chain.

mod audit;
mod backup;
mod fixture;
mod support;
mod trial_balance;
