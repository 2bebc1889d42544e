//! Tables of inputs and expected outputs for single components.

mod branches;
mod consensus;
mod endorser;
mod fixture;
mod producer;
mod safety;
mod start_up;
mod upgrade;
