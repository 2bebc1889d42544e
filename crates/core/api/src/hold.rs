//! Holds in JSON.

use basalt_types::{AccountId, CurrencyId, Hold, OpenHold, Reference, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{LegJson, Problem, schema};

/// An open hold: the id and the fields of the `hold` operation that created it.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct HoldJson {
    /// The transaction that executed. Another attempt with its payment id has another id.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// The held amounts.
    #[schema(min_items = 1, max_items = 16)]
    pub legs: Vec<LegJson>,
    /// The account that may settle or void the hold.
    #[schema(value_type = schema::AccountId)]
    pub settler: AccountId,
    /// No block with a later timestamp pays a leg.
    pub expires_at_ms: u64,
    /// The deadline that the creation had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub valid_until_ms: Option<u64>,
    /// The sender's text.
    #[serde(default)]
    #[schema(value_type = String, max_length = 64)]
    pub reference: Reference,
}

impl HoldJson {
    /// Converts from the wire type. `get_code` returns the code of a currency.
    pub fn from_hold(hold: &OpenHold, get_code: impl Fn(CurrencyId) -> String) -> Self {
        let Hold { ref legs, settler, expires_at_ms, valid_until_ms, ref reference } = hold.terms;
        let (legs, reference) = (LegJson::from_legs(legs, get_code), reference.clone());
        Self { id: hold.id, legs, settler, expires_at_ms, valid_until_ms, reference }
    }

    /// Converts to the wire type. It fails like [`LegJson::to_legs`].
    pub fn to_hold(
        &self,
        find_currency: impl Fn(&str) -> Result<CurrencyId, Problem>,
    ) -> Result<OpenHold, Problem> {
        let Self { id, settler, expires_at_ms, valid_until_ms, .. } = *self;
        let (legs, reference) =
            (LegJson::to_legs(&self.legs, find_currency)?, self.reference.clone());
        Ok(OpenHold { id, terms: Hold { legs, settler, expires_at_ms, valid_until_ms, reference } })
    }
}

/// How a statement entry relates to its hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldEffect {
    /// The amount moved from the available balance to the held one. Nobody was paid.
    Reserve,
    /// The whole amount of the leg moved back, because the hold ended.
    Release,
    /// The settlement paid the amount.
    Capture,
}
