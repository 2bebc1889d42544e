//! Accounts.

use std::collections::BTreeMap;

use basalt_types::{AccountId, Amount, Height, Nonce, PublicKey, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountProof, schema};

/// Consecutive used nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NonceRange {
    /// The lowest nonce of the range.
    #[schema(value_type = schema::Nonce)]
    pub first: Nonce,
    /// The highest nonce of the range, inclusive.
    #[schema(value_type = schema::Nonce)]
    pub last: Nonce,
}

/// An account as of a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountResponse {
    /// The account.
    #[schema(value_type = schema::AccountId)]
    pub id: AccountId,
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The shard that stores the account.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// The key that signs the account's transactions.
    #[schema(value_type = schema::PublicKey)]
    pub public_key: PublicKey,
    /// Minor units by currency code, for every currency of the genesis.
    #[schema(value_type = BTreeMap<String, schema::Amount>)]
    pub balances: BTreeMap<String, Amount>,
    /// The lowest nonce above all used ones. Pending transactions are not counted.
    #[schema(value_type = schema::Nonce)]
    pub next_nonce: Nonce,
    /// Every nonce below this one is unavailable.
    #[schema(value_type = schema::Nonce)]
    pub nonce_floor: Nonce,
    /// The used nonces from `nonce_floor` upward, in ascending order.
    pub used_nonces: Vec<NonceRange>,
    /// Present on request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<AccountProof>,
}
