//! What has become of a hold, for `basalt status`.

use anyhow::{Context, bail};
use basalt_api::{HoldEffect, StatementQuery};
use basalt_types::{Amount, ChainSpec, Height, Hold, Operation, Settlement, TransactionId};
use serde_json::{Value, json};

use crate::{hold::describe_payments, wallet::Wallet};

pub enum HoldOutcome {
    Open,
    /// The transaction `id` has settled or voided the hold.
    Settled {
        id: TransactionId,
        settlement: Box<Settlement>,
    },
    /// The transaction `id` has released the hold after its expiry.
    Expired {
        id: TransactionId,
        leg_count: usize,
    },
    /// The hold's creation is proved, but its end is beyond the token's scope or the nodes' history.
    Unknown(anyhow::Error),
}

impl HoldOutcome {
    /// Finds the outcome of the hold that transaction `id` created at `height`.
    pub async fn find(wallet: &Wallet, id: TransactionId, terms: &Hold, height: Height) -> Self {
        wallet
            .apply_timeout(read_outcome(wallet, id, terms, height))
            .await
            .unwrap_or_else(Self::Unknown)
    }

    fn get_state(&self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Settled { settlement, .. } if settlement.is_void() => "voided",
            Self::Settled { .. } => "settled",
            Self::Expired { .. } => "expired",
            Self::Unknown(_) => "unknown",
        }
    }

    /// Returns lines, each after a line break.
    pub fn format_text(&self, spec: &ChainSpec) -> String {
        let details = match self {
            Self::Open => "; nothing is paid so far".to_owned(),
            Self::Settled { id, settlement } if !settlement.is_void() => {
                format!(" by transaction {id}{}", describe_payments(spec, settlement))
            }
            Self::Settled { id, .. } | Self::Expired { id, .. } => {
                format!("; nothing was paid, and transaction {id} released the amounts")
            }
            Self::Unknown(error) => format!("; it may have ended: {error:#}"),
        };
        format!("\nState {}{details}", self.get_state())
    }

    pub fn to_json(&self) -> Value {
        let (id, amounts) = match self {
            Self::Settled { id, settlement } => (id, settlement.amounts.clone()),
            Self::Expired { id, leg_count } => (id, vec![Amount(0); *leg_count]),
            Self::Open | Self::Unknown(_) => return json!({"state": self.get_state()}),
        };
        json!({"state": self.get_state(), "ended_by": id, "paid_amounts": amounts})
    }
}

/// The end of a hold releases each leg in the statement of the debited account.
async fn read_outcome(
    wallet: &Wallet,
    id: TransactionId,
    terms: &Hold,
    height: Height,
) -> anyhow::Result<HoldOutcome> {
    let client = &wallet.client;
    let is_sender_readable = !client.is_outside_scope(id.from);
    if is_sender_readable && client.find_hold(id).await?.is_some() {
        return Ok(HoldOutcome::Open);
    }
    let account = (terms.legs.iter().map(|leg| leg.from))
        .find(|&account| !client.is_outside_scope(account))
        .context("the access token covers no account that the hold debits")?;
    let mut next_query = Some(StatementQuery { from_height: Some(height), ..Default::default() });
    while let Some(query) = next_query {
        let page = client.get_statement(account, query).await?;
        let mut entries = page.entries.iter().filter(|entry| entry.hold_id == Some(id));
        if let Some(entry) = entries.find(|entry| entry.hold_effect == Some(HoldEffect::Release)) {
            let id = entry.id;
            return Ok(match client.wait_for_receipt(id).await?.operation {
                Operation::Settle(settlement) => HoldOutcome::Settled { id, settlement },
                _ => HoldOutcome::Expired { id, leg_count: terms.legs.len() },
            });
        }
        next_query =
            page.next_cursor.map(|cursor| StatementQuery { cursor: Some(cursor), ..query });
    }
    if is_sender_readable {
        bail!("the hold is not open, but the statement of {account} lacks its end");
    }
    Ok(HoldOutcome::Open)
}
