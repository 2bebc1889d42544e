//! Tables of inputs and expected outputs for single components.

mod batch_forwarding;
mod consensus;
mod endorser;
mod fixture;
mod head_check;
mod producer;
mod restarts;
mod safety;
mod start_up;
mod upgrade;
