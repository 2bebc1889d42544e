//! Tests of engines on simulated links, with a virtual clock.

mod congestion;
mod outages;
mod packets;
mod simulation;
