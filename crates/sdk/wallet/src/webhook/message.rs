//! The ids and bodies of messages. Both depend only on the chain and the cursor, so they survive a restart of the relay.

use basalt_api::LedgerEvent;
use basalt_types::{ChainSpec, Hash, Height};
use serde_json::{Value, json};

use crate::{events::format_storable_json, output::format_time};

/// Message ids depend on these limits, so a change would make receivers drop or repeat events.
const MAX_MESSAGE_EVENTS: usize = 100;
/// Common receivers refuse bodies from 100 KB on. One event is far smaller.
const MAX_BODY_BYTES: usize = 64 << 10;

pub struct Message {
    pub id: String,
    pub body: String,
}

impl Message {
    /// Splits `events`, which are all events of one account in one block, into messages.
    pub fn from_account_events(
        branch_id: &Hash,
        events: &[LedgerEvent],
    ) -> impl Iterator<Item = Self> {
        events.chunks(MAX_MESSAGE_EVENTS).enumerate().flat_map(|(part_index, events)| {
            let LedgerEvent { account, height, .. } = events[0];
            let id = format_id(branch_id, &format!("{height}_{account}_{part_index}"));
            Self::divide_events(id, events)
        })
    }

    /// Halves `events` until each body fits. The id of a half adds `_0` or `_1` to `id`.
    fn divide_events(id: String, events: &[LedgerEvent]) -> Vec<Self> {
        let LedgerEvent { account, height, timestamp_ms, .. } = events[0];
        let data = json!({"account": account, "height": height, "events": events});
        let message = Self::new(id, "account.events", timestamp_ms, data);
        if message.body.len() <= MAX_BODY_BYTES || events.len() == 1 {
            return vec![message];
        }
        let halves = events.chunks(events.len().div_ceil(2)).enumerate();
        halves
            .flat_map(|(index, half)| Self::divide_events(format!("{}_{index}", message.id), half))
            .collect()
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
        Self { id, body: format_storable_json(&body) }
    }
}

/// Returns an id that differs between all blocks of `height`: that of its incarnation, or of the last later
/// restart that has ended a fork, whose branches have one incarnation.
pub fn find_branch_id(spec: &ChainSpec, height: Height) -> Hash {
    let mut restarts = spec.restarts().iter().map(|signed| signed.restart);
    let fork_end = restarts.rfind(|restart| restart.follows_fork && restart.height >= height);
    fork_end.map_or(*spec.get_signing_domain(height).incarnation_id(), |one| one.compute_id())
}

fn format_id(incarnation_id: &Hash, suffix: &str) -> String {
    format!("msg_{}_{suffix}", hex::encode(&incarnation_id.0[..8]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_a_large_body_and_replaces_null_characters() {
        let leg = json!({"from": "BP98-0", "to": "BP95-1", "currency": "USD", "amount": "1"});
        let operation =
            json!({"type": "payment", "legs": vec![leg; 16], "reference": "a\0\\u0000"});
        let build_event = |amount: u64| {
            let id = basalt_types::TransactionId {
                expiry_height: Height(9),
                from: basalt_types::AccountId(0),
                hash: Hash::default(),
            };
            let cursor = basalt_api::Cursor { height: Height(1), index: 0 };
            let event = json!({"cursor": cursor, "height": 1, "kind": "credit", "account": "BP95-1", "id": id,
                "from": "BP98-0", "operation": operation, "balance": amount.to_string()});
            serde_json::from_value::<LedgerEvent>(event).unwrap()
        };
        let events = Vec::from_iter((0..100).map(build_event));
        assert_eq!(Message::divide_events("id".into(), &events[..9])[0].id, "id");
        let messages = Message::divide_events("id".into(), &events);
        assert_eq!(Vec::from_iter(messages.iter().map(|one| &one.id)), ["id_0", "id_1"]);
        let mut balances = Vec::new();
        for Message { body, .. } in messages {
            assert!(body.len() <= MAX_BODY_BYTES);
            for event in body.parse::<Value>().unwrap()["data"]["events"].as_array().unwrap() {
                assert_eq!(event["operation"]["reference"], "a\u{fffd}\\u0000");
                balances.push(event["balance"].as_str().unwrap().parse::<u64>().unwrap());
            }
        }
        assert_eq!(balances, Vec::from_iter(0..100));
    }
}
