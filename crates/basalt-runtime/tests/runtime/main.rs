//! Tests of the runtime through its public API.

mod random_chains;
