//! Tests of the SDK against mock nodes that fail and lie. They run the real state transition.

mod addresses;
mod batches;
mod changes;
#[allow(dead_code)]
#[path = "../../../../node/gateway/tests/api/clock.rs"]
mod clock;
mod epochs;
mod feeds;
mod heads;
mod history_node;
mod mock_chain;
mod mock_node;
mod openings;
mod orders;
mod past_holds;
mod payouts;
mod reads;
mod restarts;
mod same_block;
mod signed_attempts;
mod signers;
mod slow_links;
mod statements;
mod stored_attempts;
mod submissions;
mod transport;
mod vectors;
