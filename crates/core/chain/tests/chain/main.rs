//! Tests of block validity, duties and committee sizing.

mod blocks;
mod duties;
mod epochs;
mod fixture;
mod full_committee;
mod late;
mod overlay;
mod participation;
mod regional_committees;
mod repair;
mod seed_bias;
mod sizing;
mod snapshot_cycles;
mod without_replacement;
