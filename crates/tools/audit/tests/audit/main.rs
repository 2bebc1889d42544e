//! Tests of audit, export, verify and restore against mock nodes that serve a real chain.

mod audit;
mod backup;
mod damaged_backups;
mod divided_batches;
mod fixture;
mod restore;
mod retired_keys;
mod seeded_restores;
mod support;
mod trial_balance;
mod wiped_replicas;
