//! Tests of engines on simulated links, with a virtual clock.

mod congestion;
mod packets;
mod simulation;
