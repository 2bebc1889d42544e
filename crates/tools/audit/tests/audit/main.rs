//! Tests of audit, export, verify and restore against mock nodes that serve a real chain.

mod audit;
mod backup;
mod divided_batches;
mod fixture;
mod retired_keys;
mod support;
mod trial_balance;
mod wiped_replicas;
