//! The ids and bodies of messages. Both depend only on the chain, so they survive a restart of the relay.

use basalt_api::LedgerEvent;
use basalt_types::{ChainSpec, Hash, Height};
use serde_json::{Value, json};

use crate::output::format_time;

/// Message ids depend on this limit, so a change would make receivers drop or repeat events.
const MAX_MESSAGE_EVENTS: usize = 100;

pub struct Message {
    pub id: String,
    pub body: String,
}

impl Message {
    /// Splits `events`, which are all events of one account in one block, into messages.
    pub fn from_account_events(
        spec: &ChainSpec,
        events: &[LedgerEvent],
    ) -> impl Iterator<Item = Self> {
        events.chunks(MAX_MESSAGE_EVENTS).enumerate().map(|(part_index, events)| {
            let LedgerEvent { account, height, timestamp_ms, .. } = events[0];
            let id = format_id(
                &find_branch_id(spec, height),
                &format!("{height}_{account}_{part_index}"),
            );
            let data = json!({"account": account, "height": height, "events": events});
            Self::new(id, "account.events", timestamp_ms, data)
        })
    }

    /// Announces that the latest incarnation has kept the delivered blocks only through `height`.
    pub fn from_restart(spec: &ChainSpec, height: Height) -> Self {
        let id = format_id(spec.incarnation_id(), &format!("{height}_restarted"));
        let timestamp_ms = spec.restarts().last().map(|signed| signed.restart.created_ms);
        Self::new(id, "chain.restarted", timestamp_ms, json!({"height": height}))
    }

    fn new(id: String, message_type: &str, timestamp_ms: Option<u64>, data: Value) -> Self {
        let timestamp = timestamp_ms.map(|_| format_time(timestamp_ms));
        let mut body = json!({"type": message_type, "timestamp": timestamp});
        body["data"] = data;
        Self { id, body: body.to_string() }
    }
}

/// Returns an id that differs between all blocks of `height`: that of its incarnation, or of the last later
/// restart that has ended a fork, whose branches have one incarnation.
fn find_branch_id(spec: &ChainSpec, height: Height) -> Hash {
    let mut restarts = spec.restarts().iter().map(|signed| signed.restart);
    let fork_end = restarts.rfind(|restart| restart.follows_fork && restart.height >= height);
    fork_end.map_or(*spec.get_signing_domain(height).incarnation_id(), |one| one.compute_id())
}

fn format_id(incarnation_id: &Hash, suffix: &str) -> String {
    format!("msg_{}_{suffix}", hex::encode(&incarnation_id.0[..8]))
}
