//! The time by which tokens expire. A token must be valid by both the wall clock and the chain, so
//! neither revives one. If the two differ widely and disagree about it, the refusal is retryable.

use std::time::UNIX_EPOCH;

use basalt_api::{ErrorCode, Problem};

use crate::Gateway;

/// The wall clock may be this far ahead of the chain, or two block intervals if that is more.
const MAX_CLOCK_LEAD_SECONDS: u64 = 60;

#[derive(Clone, Copy)]
pub(super) struct TokenClock {
    /// The head's timestamp plus the time since its arrival.
    pub chain_seconds: u64,
    pub wall_seconds: u64,
    max_lead_seconds: u64,
}

impl TokenClock {
    pub fn from_gateway(gateway: &Gateway) -> Self {
        let interval_ms = u64::from(gateway.spec.parameters().block_interval_ms);
        Self {
            chain_seconds: gateway.chain.estimate_time_ms() / 1000,
            wall_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            max_lead_seconds: MAX_CLOCK_LEAD_SECONDS.max(2 * interval_ms / 1000),
        }
    }

    /// Fails if the wall clock is so far ahead of the chain that it would expire all fresh tokens.
    pub fn check_agreement(self) -> Result<(), Problem> {
        self.check_difference(self.wall_seconds.saturating_sub(self.chain_seconds))
    }

    /// Fails if the node cannot tell whether the wall clock or the chain time is right.
    pub fn check_difference(self, difference_seconds: u64) -> Result<(), Problem> {
        if difference_seconds <= self.max_lead_seconds {
            return Ok(());
        }
        let detail = format!(
            "the node's clock differs by over {} s from its latest block, so it cannot tell whether an \
             access token has expired; use another node",
            self.max_lead_seconds
        );
        Err(Problem::new(ErrorCode::NodeBehind, detail))
    }
}
