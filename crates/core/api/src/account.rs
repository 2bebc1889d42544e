//! Accounts.

use std::collections::BTreeMap;

use basalt_runtime::{Account, Balances};
use basalt_types::{AccountId, Amount, ChainSpec, Height, Nonce, PublicKey, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountProof, schema};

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
    /// Minor units by currency code, for every currency at `height`.
    #[schema(value_type = BTreeMap<String, schema::Amount>)]
    pub balances: BTreeMap<String, Amount>,
    /// The lowest nonce above all used ones. Pending transactions are not counted.
    #[schema(value_type = schema::Nonce)]
    pub next_nonce: Nonce,
    /// Every nonce below this one is unavailable.
    #[schema(value_type = schema::Nonce)]
    pub nonce_floor: Nonce,
    /// Present on request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<AccountProof>,
}

impl AccountResponse {
    /// Describes `account`, without a proof.
    pub fn from_account(
        spec: &ChainSpec,
        id: AccountId,
        height: Height,
        account: &Account,
    ) -> Self {
        Self {
            id,
            height,
            shard: spec.get_shard(id),
            public_key: account.public_key(),
            balances: describe_balances(spec, id, height, &account.balances),
            next_nonce: account.authority.nonces.get_next_nonce(),
            nonce_floor: account.authority.nonces.floor(),
            proof: None,
        }
    }
}

/// Returns the minor units of `account` by currency code, for every currency at `height`.
pub fn describe_balances(
    spec: &ChainSpec,
    account: AccountId,
    height: Height,
    balances: &Balances,
) -> BTreeMap<String, Amount> {
    let amounts = balances.iter_unmasked(spec, account, spec.count_currencies(height));
    let pairs = spec.iter_currencies().zip(amounts);
    pairs.map(|(currency, (_, amount))| (currency.code.clone(), amount)).collect()
}
