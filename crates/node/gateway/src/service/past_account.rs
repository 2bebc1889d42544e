//! An account at a past height, without a replay of any other account.
//!
//! The next record proves its balances. Records lack the key, the nonces and the holds, so those come from the
//! current leaf if no later transaction has changed them. Otherwise the account's own transactions are
//! applied to its leaf in an earlier snapshot.

use std::sync::Arc;

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, ErrorCode, Problem, ProvedRecord, StatementOrder,
};
use basalt_ledger::{
    Account, Authority, Effect, ExecutionTime, Posting, TransactionRules, change_authority,
    change_holds, raise_key_generation, use_replay_key,
};
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Feature, Height, Operation, Outcome, ProtocolVersion,
    Transaction,
};
use basalt_verify::check_leaf;
use tokio::time::Instant;

use super::account_history::PageRequest;
use super::blocks::find_chunk_header;
use super::records::{Link, NO_HEIGHTS, RecordReader, get_last_inclusion_height};
use crate::replica::{SnapshotAccountQuery, SnapshotAccountReply, Traversal};
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, chain_view::BlockView, concurrency::run_in_memory_scope};

/// With more items since the snapshot, the account's subtree is replayed, which takes less time.
const MAX_APPLIED_ITEMS: usize = 1 << 16;

/// The transactions of one record that can change an authority, with their execution height and
/// a version that counts their key changes as their chunk did.
type AuthorityChanges = (Height, ProtocolVersion, Vec<(Transaction, Outcome)>);

/// Applies `changes` of `id` to its `authority`, which is absent before its opening. Returns `None`
/// if they contradict it, or do not determine it.
fn apply_changes(
    spec: &ChainSpec,
    id: AccountId,
    authority: &mut Option<Authority>,
    (execution_height, version, transactions): &AuthorityChanges,
) -> Option<()> {
    let nonce_height = get_last_inclusion_height(*execution_height);
    for (transaction, outcome) in transactions {
        if transaction.from == id {
            use_replay_key(authority.as_mut()?, transaction, nonce_height, spec.parameters())
                .ok()?;
        }
        for posting in transaction.list_postings(*outcome).filter(|one| one.account == id) {
            match posting.effect {
                Effect::Opening(public_key) => *authority = Some(Authority::new(public_key)),
                Effect::KeyRotation(public_key) => {
                    let change = AccountChange::SetKeys(public_key.into());
                    raise_key_generation(spec, authority.as_mut()?, &change, *version);
                    change_authority(authority.as_mut()?, &change, ExecutionTime::default());
                }
                Effect::AccountChange => match &transaction.operation {
                    // A record lacks the time that a request stores.
                    Operation::ChangeAccount { change, .. }
                        if !matches!(change, AccountChange::RequestRecovery(_)) =>
                    {
                        raise_key_generation(spec, authority.as_mut()?, change, *version);
                        change_authority(authority.as_mut()?, change, ExecutionTime::default());
                    }
                    _ => return None,
                },
                Effect::Reserve(..)
                | Effect::Release(..)
                | Effect::HoldCreation
                | Effect::HoldRemoval => {
                    change_holds(spec, authority.as_mut()?, posting.effect, transaction)?;
                }
                Effect::Debit(..) | Effect::Credit(..) => {}
            }
        }
    }
    Some(())
}

/// Returns whether `transaction` can change the authority of `id`, other than by its opening.
fn changes_authority(id: AccountId, (transaction, outcome): &(Transaction, Outcome)) -> bool {
    let is_change = |posting: Posting| {
        posting.account == id
            && !matches!(
                posting.effect,
                Effect::Debit(..) | Effect::Credit(..) | Effect::Opening(_)
            )
    };
    (transaction.from == id && transaction.replay_key.get_payment_id().is_none())
        || transaction.list_postings(*outcome).any(is_change)
}

/// Returns whether `transaction` can raise a key generation.
fn replaces_keys(transaction: &Transaction) -> bool {
    match &transaction.operation {
        Operation::ChangeAccount { change, .. } => change.find_keys().is_some(),
        operation => matches!(operation, Operation::RotateKey { .. }),
    }
}

/// Returns whether a record of `proof` above `height` can have changed the authority of `id`.
fn has_later_change(id: AccountId, height: Height, proof: &AccountHistoryProof) -> bool {
    let records = proof.records.iter().filter(|record| record.entry.height > height);
    records.flat_map(|record| &record.evidence.transactions).any(|one| changes_authority(id, one))
}

/// Returns the value of `first`, or else the result of `second`, which is another source. A retryable
/// error of `first` replaces a lack of history in `second`, and an overload starts no further work.
pub(super) async fn try_two_sources<T>(
    first: Result<Option<T>, Problem>,
    second: impl Future<Output = Result<Option<T>, Problem>>,
) -> Result<Option<T>, Problem> {
    match first {
        Ok(Some(value)) => Ok(Some(value)),
        Err(problem) if problem.code == ErrorCode::Overloaded => Err(problem),
        Err(problem) if problem.retryable => match second.await {
            Ok(None) | Err(Problem { code: ErrorCode::NotRetained, .. }) => Err(problem),
            result => result,
        },
        _ => second.await,
    }
}

/// Returns the execution height of the latest record through the last height of `proof`, or 0.
fn find_last_pointer(proof: &AccountHistoryProof) -> Height {
    let pointer = proof.leaf.as_ref().map(|leaf| leaf.proof.account.last_record_height);
    let pointers = proof.records.iter().map(|record| match record.entry.height > proof.to_height {
        true => record.evidence.proof.record.previous_record_height,
        false => record.entry.chunk.execution_height,
    });
    // Only the lowest record can be at that height.
    pointer.into_iter().chain(pointers).next_back().unwrap_or_default()
}

impl Gateway {
    /// Derives the account after `height`, which has records, except for its pointers. Returns `None`
    /// if it is not open there, or if its records do not determine it.
    pub(super) async fn derive_past_account(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
        head: Arc<BlockView>,
    ) -> Result<Option<Account>, Problem> {
        let _permit = self.limits.listings.acquire().await?;
        run_in_memory_scope(self.build_past_account(id, height, head)).await
    }

    async fn build_past_account(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
        head: Arc<BlockView>,
    ) -> Result<Option<Account>, Problem> {
        let (from_height, to_height) = (Some(height.next()), Some(height));
        let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
        let request = PageRequest { account: id, query };
        let proof = Arc::new(Box::pin(self.fetch_history_page(request, head)).await?);
        let history = self.read_history_proof(id, proof.clone()).await?;
        if !history.is_open {
            return Ok(None);
        }
        let leaf = proof.leaf.as_ref().filter(|_| !has_later_change(id, height, &proof));
        let mut authority = leaf.map(|leaf| leaf.proof.account.authority.clone());
        let pointer = find_last_pointer(&proof);
        drop(proof);
        if authority.is_none() {
            let derived = Box::pin(self.derive_authority(id, height, pointer)).await;
            let search = Box::pin(self.search_unchanged_authority(id, height));
            authority = try_two_sources(derived, search).await?;
        }
        let balances = history.closing_balances;
        Ok(authority.map(|authority| Account {
            authority,
            balances,
            last_record_height: Height(0),
        }))
    }

    /// Returns the current authority of `id` if its events after `height` are few and leave it
    /// unchanged. That needs no snapshot.
    async fn search_unchanged_authority(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
    ) -> Result<Option<Authority>, Problem> {
        let query = AccountHistoryQuery {
            from_height: Some(height.next()),
            order: Some(StatementOrder::Descending),
            ..Default::default()
        };
        let Some(head) = self.chain.get_head() else { return Ok(None) };
        let (view, leaf) = self.fetch_account(id, head.view, true).await?;
        let proof = self.fetch_history_page(PageRequest { account: id, query }, view).await?;
        let is_known = proof.from_height == height.next() && !has_later_change(id, height, &proof);
        Ok(is_known.then_some(leaf.account.authority))
    }

    /// Returns the authority of `id` after `height`, where `pointer` names its latest record.
    async fn derive_authority(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
        mut pointer: Height,
    ) -> Result<Option<Authority>, Problem> {
        let (SnapshotAccountReply { summary, proof }, snapshot_route) =
            self.fetch_snapshot_account(id, height).await?;
        let slow_at = Instant::now() + SLOW_PEER_DURATION;
        let from_height = summary.last_chunk.height.next();
        if self.find_first_record_height().is_none_or(|first_height| from_height < first_height) {
            return Ok(None);
        }
        let snapshot_pointer =
            proof.as_ref().map_or(Height(0), |one| one.account.last_record_height);
        let mut reader = RecordReader::new(self, id, Traversal::RecordPointers, NO_HEIGHTS);
        let (mut changes, mut item_count) = (Vec::new(), MAX_APPLIED_ITEMS);
        let last_version = (self.chain.get_head())
            .map_or(ProtocolVersion::LATEST, |head| head.view.finalized.block.header.version);
        let is_upgraded = last_version.has(Feature::KeyGenerations)
            && !self.spec.genesis().version.has(Feature::KeyGenerations);
        while pointer != snapshot_pointer {
            // The replica may have withheld a later snapshot, so a retry asks another.
            if Instant::now() > slow_at {
                snapshot_route.penalize_source();
            }
            let ProvedRecord { entry, evidence } =
                match reader.follow_pointer(pointer, from_height, item_count.max(1)).await {
                    Link::Record(record) => *record,
                    Link::End(_) => return Ok(None),
                    Link::Missing(_, problem) => return Err(problem),
                };
            let (record, mut transactions) = (evidence.proof.record, evidence.transactions);
            let Some(remaining_count) = item_count.checked_sub(record.items.len()) else {
                return Ok(None);
            };
            (pointer, item_count) = (record.previous_record_height, remaining_count);
            transactions.retain(|one| one.1 == Outcome::Opened(id) || changes_authority(id, one));
            transactions.shrink_to_fit();
            // A record lacks its version, which only a key change on an upgraded chain needs.
            let mut version = self.spec.genesis().version;
            if is_upgraded && transactions.iter().any(|(transaction, _)| replaces_keys(transaction))
            {
                let block = Box::pin(self.load_block(entry.height)).await?.block;
                version = find_chunk_header(&block, self.spec.get_shard(id))?.version;
            }
            changes.push((entry.chunk.execution_height, version, transactions));
        }
        let mut authority = proof.map(|proof| proof.account.authority);
        let apply_next = |changes| apply_changes(&self.spec, id, &mut authority, changes);
        Ok(changes.iter().rev().try_for_each(apply_next).and(authority))
    }

    async fn fetch_snapshot_account(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
    ) -> Result<(SnapshotAccountReply, Route<'_>), Problem> {
        let query = SnapshotAccountQuery { id, height };
        let mut route = Route::new(self, self.spec.get_shard(id));
        while let Some(reply) = route.fetch_next_reply(&query).await {
            if route.is_local() {
                return Ok((reply, route));
            }
            let result = self.verify_snapshot_account(&query, &reply).await;
            if route.record_verification(result.map(|is_valid| is_valid.then_some(()))).is_some() {
                return Ok((reply, route));
            }
        }
        Err(route.build_problem())
    }

    /// Checks the snapshot's height and the account against this node's own blocks.
    async fn verify_snapshot_account(
        self: &Arc<Self>,
        &SnapshotAccountQuery { id, height }: &SnapshotAccountQuery,
        SnapshotAccountReply { summary, proof }: &SnapshotAccountReply,
    ) -> Result<bool, Problem> {
        let (shard, snapshot_height) = (self.spec.get_shard(id), summary.last_chunk.height);
        let expected = match snapshot_height {
            Height(0) => {
                let genesis = &self.spec.genesis().shards[shard.as_index()];
                Some((genesis.state_root, genesis.account_count))
            }
            _ if snapshot_height > height => None,
            _ => {
                let block = Box::pin(self.load_block(snapshot_height)).await?.block;
                let header = find_chunk_header(&block, shard).ok();
                header.map(|header| (header.state_root, header.account_count))
            }
        };
        Ok(expected == Some((summary.state_root, summary.account_count))
            && match proof {
                Some(proof) => check_leaf(&self.spec, summary, id, proof).is_ok(),
                None => id.get_leaf_index(self.spec.shard_count()) >= summary.account_count.into(),
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lack_of_history_is_final_only_if_the_other_source_has_not_failed_temporarily() {
        let build_error = |code| Err::<Option<u8>, _>(Problem::new(code, "mock"));
        let [lost, unavailable] =
            [ErrorCode::NotRetained, ErrorCode::ShardUnavailable].map(build_error);
        for (first, second, expected) in [
            (&unavailable, &lost, &unavailable),
            (&unavailable, &Ok(None), &unavailable),
            (&unavailable, &Ok(Some(1)), &Ok(Some(1))),
            (&lost, &unavailable, &unavailable),
            (&Ok(None), &lost, &lost),
        ] {
            assert_eq!(try_two_sources(first.clone(), async { second.clone() }).await, *expected);
        }
    }
}
