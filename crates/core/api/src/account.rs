//! Accounts.

use std::collections::BTreeMap;

use basalt_runtime::{Account, AccountStatus, Balances};
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, KeySet, Nonce, PublicKey, ShardId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountProof, HoldJson, get_currency_code, schema};

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A requested recovery. It can complete after a block that has reached both the height and the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryJson {
    /// The `public_key` that the account will have.
    #[schema(value_type = schema::PublicKey)]
    pub public_key: PublicKey,
    /// The height.
    #[schema(value_type = u64)]
    pub due_height: Height,
    /// The Unix time.
    pub due_time_ms: u64,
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
    /// The key that signs the account's transactions or, with `keys`, their hash.
    #[schema(value_type = schema::PublicKey)]
    pub public_key: PublicKey,
    /// Present if the account has several keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::KeySet>)]
    pub keys: Option<KeySet>,
    /// The available minor units by currency code, for every currency at `height`.
    #[schema(value_type = BTreeMap<String, schema::Amount>)]
    pub balances: BTreeMap<String, Amount>,
    /// The same for what open holds reserve. A node of release 0.4.0 omits it.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, schema::Amount>)]
    pub held: BTreeMap<String, Amount>,
    /// The open holds that the account has sent, oldest first. Omitted if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<HoldJson>,
    /// The lowest nonce above all used ones. Pending transactions are not counted.
    #[schema(value_type = schema::Nonce)]
    pub next_nonce: Nonce,
    /// Every nonce below this one is unavailable.
    #[schema(value_type = schema::Nonce)]
    pub nonce_floor: Nonce,
    /// The `sequence` of the next transaction with offline approvals. Omitted while it is 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sequence: u64,
    /// The number of key changes, which the signatures of a `sequence` cover. Omitted while it is 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub key_generation: u64,
    /// Whether the controller has stopped the account from signing. Omitted if false.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_frozen: bool,
    /// Whether payers should not pay the account. Omitted if false.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_closed: bool,
    /// Present while the controller's request for new keys can complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery: Option<RecoveryJson>,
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
        let AccountStatus { is_frozen, is_closed, recovery } =
            AccountStatus::new(spec, id, &account.authority, height);
        let recovery = recovery.map(|recovery| RecoveryJson {
            public_key: recovery.public_key,
            due_height: recovery.due_time.height.saturating_sub(1),
            due_time_ms: recovery.due_time.timestamp_ms,
        });
        let authority = &account.authority;
        let describe_hold =
            |hold| HoldJson::from_hold(hold, |currency| get_currency_code(spec, currency));
        Self {
            id,
            height,
            held: describe_held_amounts(spec, height, &authority.get_held_amounts()),
            holds: authority.get_open_holds().iter().map(describe_hold).collect(),
            shard: spec.get_shard(id),
            public_key: account.public_key(),
            keys: account.authority.extension().and_then(|extension| extension.keys.clone()),
            balances: describe_balances(spec, id, height, &account.balances),
            next_nonce: account.authority.nonces.get_next_nonce(),
            nonce_floor: account.authority.nonces.floor(),
            sequence: account.authority.get_sequence(),
            key_generation: account.authority.get_key_generation(),
            is_frozen,
            is_closed,
            recovery,
            proof: None,
        }
    }

    /// Returns the account's keys, also if it has only one.
    pub fn get_key_set(&self) -> KeySet {
        self.keys.clone().unwrap_or_else(|| self.public_key.into())
    }
}

/// Asks which of many accounts are frozen or closed.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AccountFlagsRequest {
    /// At most 4,096 accounts, of any shards.
    #[schema(value_type = Vec<schema::AccountId>)]
    pub accounts: Vec<AccountId>,
}

/// The accounts whose leaves are proved.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AccountLeavesRequest {
    /// 1 to 1,024 accounts of one shard, whose leaves have at most 1 MiB without their paths.
    #[schema(value_type = Vec<schema::AccountId>)]
    pub accounts: Vec<AccountId>,
}

/// Proves many accounts of one shard at one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountLeavesProof {
    /// The accounts' shard.
    pub anchor: crate::ShardProof,
    /// In the order of the request, without the accounts that the anchor's summary lacks.
    pub leaves: Vec<basalt_runtime::AccountProof>,
}

/// The requested accounts that have a flag, as replicas state them. An account read proves each.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct AccountFlagsResponse {
    /// The flags are those of this finalized height or of a later one.
    #[schema(value_type = u64)]
    pub height: Height,
    /// In ascending order.
    #[schema(value_type = Vec<schema::AccountId>)]
    pub frozen: Vec<AccountId>,
    /// In ascending order.
    #[schema(value_type = Vec<schema::AccountId>)]
    pub closed: Vec<AccountId>,
}

/// Returns the minor units of `held` by currency code, for every currency at `height`.
pub fn describe_held_amounts(
    spec: &ChainSpec,
    height: Height,
    held: &Balances,
) -> BTreeMap<String, Amount> {
    let currencies = spec.iter_currencies().take(spec.count_currencies(height)).zip(0..);
    currencies
        .map(|(currency, index)| (currency.code.clone(), held.get(CurrencyId(index))))
        .collect()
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
