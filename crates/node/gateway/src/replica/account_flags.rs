//! The flags of many accounts, without proofs.

use std::sync::Arc;

use basalt_api::{Problem, limits::MAX_FLAG_ACCOUNTS};
use basalt_runtime::AccountStatus;
use basalt_types::{AccountId, Height};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Audience, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::check_item_count};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountFlagsQuery {
    /// The state must include this chunk.
    pub min_chunk_height: Height,
    /// The height whose roles apply.
    pub height: Height,
    pub accounts: Vec<AccountId>,
}

impl Query for AccountFlagsQuery {
    const KIND: QueryKind = QueryKind::AccountFlags;
    /// For each account, whether it is frozen and whether it is closed.
    type Reply = Vec<[bool; 2]>;

    fn get_audience(&self) -> Audience {
        Audience::Replicas
    }

    async fn answer(self, _: &Gateway, replica: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        check_item_count("accounts", self.accounts.len(), MAX_FLAG_ACCOUNTS)?;
        let spec = &replica.spec;
        let flags = replica.read_state(self.min_chunk_height, |state| {
            Vec::from_iter(self.accounts.iter().map(|&id| {
                let status = state
                    .find_authority(spec, id)
                    .map(|authority| AccountStatus::new(spec, id, authority, self.height));
                status.map_or([false; 2], |status| [status.is_frozen, status.is_closed])
            }))
        });
        flags.await
    }
}
