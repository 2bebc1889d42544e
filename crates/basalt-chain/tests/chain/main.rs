//! Tests of block validity, duties and committee sizing.

mod attendance;
mod blocks;
mod duties;
mod fixture;
mod seed_bias;
mod sizing;
mod without_replacement;
