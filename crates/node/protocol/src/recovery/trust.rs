//! The expiry of a node's trust in its latest known validators.
//!
//! Keys that have retired can sign another history, which a node that has missed their retirement
//! cannot tell from the real one. It therefore runs only for [`MAX_TRUST_AGE_MS`] after it last knew
//! that its validators were current. It knows that once a third of their stake, which includes an
//! honest validator, reports no block above its head.
//!
//! The wall clock counts only until the first confirmation, so that a jump of all clocks halts no running network.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{Height, ValidatorId};

use super::has_honest_stake;
use crate::{Event, Message, context::Context};

/// Retired keys must stay secret for this long.
pub const MAX_TRUST_AGE_MS: u64 = 14 * MAX_CONFIRMATION_LEAD_MS;
/// A confirmation that is further ahead of the clock was written by a wrong one.
const MAX_CONFIRMATION_LEAD_MS: u64 = 24 * 3_600_000;
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(3600);
const QUERY_INTERVAL: Duration = Duration::from_secs(60);
const EVALUATION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Trust {
    expires_at: Duration,
    /// The saved confirmation and the time of the stored head, until this process has a confirmation.
    /// The wall clock may be corrected after the start.
    saved_times_ms: Option<[u64; 2]>,
    /// When the next confirmation is due, or its replies are evaluated again.
    evaluate_at: Duration,
    query_at: Duration,
    /// The head that each validator has reported since the last confirmation.
    reported_heights: BTreeMap<ValidatorId, Height>,
}

fn compute_age_ms([confirmed_ms, head_ms]: [u64; 2], unix_ms: u64) -> u64 {
    let is_plausible = confirmed_ms <= unix_ms.saturating_add(MAX_CONFIRMATION_LEAD_MS);
    unix_ms.saturating_sub(head_ms.max(if is_plausible { confirmed_ms } else { 0 }))
}

impl Trust {
    /// The validators were current at `confirmed_ms`, and at the time of the stored head.
    pub fn new(context: &Context, confirmed_ms: u64) -> Self {
        let (now, unix_ms) = (context.timers.now(), context.timers.unix_ms());
        let saved_times_ms = [confirmed_ms, context.chain.head.timestamp_ms()];
        let age_ms = compute_age_ms(saved_times_ms, unix_ms);
        Self {
            expires_at: now + Duration::from_millis(MAX_TRUST_AGE_MS.saturating_sub(age_ms)),
            saved_times_ms: Some(saved_times_ms),
            evaluate_at: now,
            // The node's first probe gets the first replies.
            query_at: now + QUERY_INTERVAL,
            reported_heights: BTreeMap::new(),
        }
    }

    pub fn is_expired(&self, context: &Context) -> bool {
        context.timers.now() >= self.expires_at
            || self.saved_times_ms.is_some_and(|times| {
                compute_age_ms(times, context.timers.unix_ms()) >= MAX_TRUST_AGE_MS
            })
    }

    pub fn handle_reply(&mut self, from: ValidatorId, height: Height) {
        self.reported_heights.insert(from, height);
    }

    pub fn poll(&mut self, context: &mut Context) {
        let now = context.timers.now();
        if now < self.evaluate_at {
            return;
        }
        self.evaluate_at = now + EVALUATION_INTERVAL;
        let (validators, height) =
            (context.chain.get_latest_validators(), context.chain.head.height());
        let reports = self.reported_heights.iter().filter(|(_, reported)| **reported <= height);
        let stake = reports.map(|(&id, _)| validators.config().get_stake(id)).sum();
        if has_honest_stake(&validators, stake) {
            self.reported_heights.clear();
            self.expires_at = now + Duration::from_millis(MAX_TRUST_AGE_MS);
            self.saved_times_ms = None;
            self.evaluate_at = now + CONFIRMATION_INTERVAL;
            self.query_at = self.evaluate_at;
            // A reset clock must not make the saved confirmation older than the head.
            let unix_ms = context.timers.unix_ms().max(context.chain.head.timestamp_ms());
            context.outbox.report_event(Event::TrustConfirmed { unix_ms });
        } else if now >= self.query_at {
            self.query_at = now + QUERY_INTERVAL;
            // No probe has this nonce, except with negligible probability.
            context.send(validators.iter_validators(), Message::HeadQuery { nonce: 0 });
        }
    }
}
