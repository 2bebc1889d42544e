//! The proved leaves of many accounts in the current state.

use std::sync::Arc;

use basalt_api::{Problem, limits::MAX_PROVED_ACCOUNTS};
use basalt_runtime::AccountProof;
use basalt_types::{AccountId, Height, encoding::count_encoded_bytes};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Audience, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::check_item_count};

/// An ordinary leaf with its path.
const EXPECTED_LEAF_BYTES: usize = 2 << 10;
/// A leaf with open holds can have over 32 KiB, so the accounts of one reply have a limit in encoded bytes.
pub(crate) const MAX_ACCOUNT_BYTES: usize = 1 << 20;
/// The decoded size of holds and nonce ranges, as a multiple of their encoding.
const DECODED_SIZE_FACTOR: usize = 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountLeavesQuery {
    /// The state must include this chunk.
    pub min_chunk_height: Height,
    pub accounts: Vec<AccountId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountLeavesReply {
    /// Height of the chunk whose state root `leaves` yield.
    pub chunk_height: Height,
    /// Without the accounts that do not exist. It ends with the first that exceeds [`MAX_ACCOUNT_BYTES`].
    pub leaves: Vec<AccountProof>,
}

impl AccountLeavesReply {
    pub fn count_account_bytes(&self) -> usize {
        self.leaves.iter().map(|leaf| count_encoded_bytes(&leaf.account)).sum()
    }
}

impl Query for AccountLeavesQuery {
    const KIND: QueryKind = QueryKind::AccountLeaves;
    type Reply = AccountLeavesReply;

    fn get_audience(&self) -> Audience {
        Audience::Replicas
    }

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(self.accounts.len().min(MAX_PROVED_ACCOUNTS) * EXPECTED_LEAF_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        // The decoded leaves, and the response that encodes them.
        size_of_val(&reply.leaves[..])
            + DECODED_SIZE_FACTOR * reply.count_account_bytes()
            + 2 * count_encoded_bytes(reply)
    }

    async fn answer(self, _: &Gateway, replica: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        check_item_count("accounts", self.accounts.len(), MAX_PROVED_ACCOUNTS)?;
        let reply = replica.read_state(self.min_chunk_height, |state| {
            let (mut leaves, mut byte_count) = (Vec::new(), 0);
            for leaf in
                self.accounts.iter().filter_map(|&id| state.prove_account(&replica.spec, id))
            {
                byte_count += count_encoded_bytes(&leaf.account);
                leaves.push(leaf);
                if byte_count > MAX_ACCOUNT_BYTES {
                    break;
                }
            }
            AccountLeavesReply { chunk_height: state.summary().last_chunk.height, leaves }
        });
        reply.await
    }
}
