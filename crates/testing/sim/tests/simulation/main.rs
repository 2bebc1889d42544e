//! Seeded and scripted simulations. Every run also applies all safety checks at every height.

mod byzantine;
mod clocks;
mod coalitions;
mod committees;
mod congestion;
mod delivery;
mod flooding;
mod history;
mod load;
mod mutation;
mod outages;
mod payments;
mod planning;
mod proposers;
mod read_barrier;
mod recovery;
mod regions;
mod relays;
mod repair;
mod rollbacks;
mod routing;
mod same_block;
mod seeds;
mod shard_recovery;
mod stalls;
mod support;
