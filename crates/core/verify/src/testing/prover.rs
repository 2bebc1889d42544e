//! The answers of an honest node that has all of a [`TestChain`].

use std::collections::BTreeSet;

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, AccountProof, AccountResponse, ChunkEntry, Encoded,
    HeadResponse, HistoryProof, InboxEvidence, LeafEvidence, LockHistoryProof, LockQuery,
    ProvedRecord, ShardHistoryProof, ShardHistoryQuery, ShardProof, StatementOrder, TimeProof,
};
use basalt_ledger::{Record, derive_records};
use basalt_runtime::testing::TestLedger;
use basalt_runtime::{BatchProof, InboxProof, build_chunks_trie, build_shards_trie};
use basalt_trie::Trie;
use basalt_types::{
    AccountId, ChunkHistory, FinalizedHeader, Height, ShardId, iter_inclusion_heights,
};

use super::TestChain;
use crate::{build_batch_details, build_record_evidence, sum_balances};

/// Proves the counted batches of `shard` after the last height of `ledger`.
pub fn prove_inbox(ledger: &TestLedger, shard: ShardId) -> InboxEvidence {
    let counted = ledger.ledger().list_counted_batches(shard);
    let (batches, transfers) = counted
        .iter()
        .map(|counted| (counted, &ledger.batches[&counted.id]))
        .map(|(one, batch)| (BatchProof::new(one, batch), batch.delivery().transfers.clone()))
        .unzip();
    InboxEvidence { proof: InboxProof { batches }, transfers }
}

impl TestChain {
    /// Returns the last block.
    pub fn get_head(&self) -> HeadResponse {
        let FinalizedHeader { header, commit } =
            self.get_block(self.height()).finalized.to_finalized_header();
        HeadResponse {
            chain_id: *self.spec().chain_id(),
            height: header.height,
            hash: header.compute_hash(),
            timestamp_ms: header.timestamp_ms,
            header: Encoded(header),
            commit: Encoded(commit),
        }
    }

    /// Proves `shard` as of the last block.
    pub fn prove_shard(&self, shard: ShardId) -> ShardProof {
        let (HeadResponse { header, commit, .. }, leaves) =
            (self.get_head(), self.ledger.ledger().list_shard_leaves());
        let (leaf, path) =
            (leaves[shard.as_index()], build_shards_trie(&leaves).prove(&[shard.0.into()]));
        ShardProof {
            header,
            commit,
            summary: Encoded(leaf.summary),
            path,
            inbox_root: leaf.inbox_root,
        }
    }

    fn prove_leaf(&self, account: AccountId) -> Option<basalt_ledger::AccountProof> {
        let state = &self.ledger.states[self.spec().get_shard(account).as_index()];
        state.prove_account(self.spec(), account)
    }

    /// Proves `id` as of the last block, unless it is unopened.
    pub fn prove_account(&self, id: AccountId) -> Option<AccountResponse> {
        let (spec, leaf) = (self.spec(), self.prove_leaf(id)?);
        let (shard, mut account) = (spec.get_shard(id), leaf.account.clone());
        let inbox = prove_inbox(&self.ledger, shard).proof;
        account.balances = sum_balances(spec, id, &account, &inbox);
        let proof = Some(AccountProof {
            shard: self.prove_shard(shard),
            account: Encoded(leaf.account),
            path: leaf.path,
            inbox: (!inbox.batches.is_empty()).then_some(Encoded(inbox)),
            history: None,
        });
        Some(AccountResponse {
            proof,
            ..AccountResponse::from_account(spec, id, self.height(), &account)
        })
    }

    /// Proves the last block and those at `heights` that have records.
    fn prove_history(&self, heights: impl IntoIterator<Item = Height>) -> HistoryProof {
        let first_height = self.find_first_height().expect("the chain has records");
        let heights = BTreeSet::from_iter(heights.into_iter().chain([self.height()]));
        let leaves = Vec::from_iter(self.blocks.iter().filter_map(|block| block.history));
        let blocks =
            Vec::from_iter(leaves.iter().copied().filter(|one| heights.contains(&one.height)));
        let indexes =
            blocks.iter().map(|block| block.height.count_blocks_since(first_height) as u32);
        let trie = Trie::from_leaves(leaves.iter().map(|leaf| leaf.compute_hash()).collect());
        HistoryProof { first_height, path: trie.prove(&Vec::from_iter(indexes)), blocks }
    }

    /// Proves the chunk of `shard` in the block at `height`, if it has one with records.
    pub fn prove_entry(&self, shard: ShardId, height: Height) -> Option<ChunkEntry> {
        let body = &self.get_block(height).finalized.block.body;
        let chunk = ChunkHistory::from_chunk(body.find_chunk(shard)?)?;
        let path = build_chunks_trie(self.spec().shard_count(), body).prove(&[shard.0.into()]);
        Some(ChunkEntry { height, chunk, path })
    }

    /// Returns the records of `account` from the one at the execution height `pointer` downward.
    fn iter_records(
        &self,
        account: AccountId,
        pointer: Height,
        get_pointer: fn(&Record) -> Height,
    ) -> impl Iterator<Item = ProvedRecord> {
        let (spec, shard) = (self.spec(), self.spec().get_shard(account));
        let find_record = move |pointer| {
            let mut heights = iter_inclusion_heights(pointer).filter(|_| pointer > Height(0));
            let entry = heights.find_map(|height| self.prove_entry(shard, height))?;
            let (chunk, details) = &self.get_block(entry.height).chunks[&shard];
            let records = derive_records(spec, chunk).expect("the chunk is valid");
            let evidence = build_record_evidence(spec, chunk, &records, Some(details), account)?;
            Some(ProvedRecord { entry, evidence })
        };
        let find_next =
            move |last: &ProvedRecord| find_record(get_pointer(&last.evidence.proof.record));
        std::iter::successors(find_record(pointer), find_next)
    }

    /// Answers `query` with a page that has the heights of at most `query.limit` records.
    pub fn prove_account_history(
        &self,
        account: AccountId,
        query: &AccountHistoryQuery,
    ) -> AccountHistoryProof {
        let (spec, shard, leaf) =
            (self.spec(), self.spec().get_shard(account), self.prove_leaf(account));
        let first_height = self.find_first_height().expect("the chain has records");
        let (mut from_height, mut to_height) = query.get_range(first_height, self.height());
        let pointer = leaf.as_ref().map_or(Height(0), |leaf| leaf.account.last_record_height);
        let mut records =
            Vec::from_iter(self.iter_records(account, pointer, |one| one.previous_record_height));
        let heights = records.iter().map(|record| record.entry.height);
        let heights = Vec::from_iter(heights.filter(|one| (from_height..=to_height).contains(one)));
        let limit = query.get_limit() as usize;
        match query.order.unwrap_or_default() {
            _ if heights.len() <= limit => {}
            StatementOrder::Ascending => to_height = heights[heights.len() - limit],
            StatementOrder::Descending => from_height = heights[limit - 1],
        }
        let top = records.iter().rposition(|record| record.entry.chunk.inbox.watermark > to_height);
        records.drain(..top.unwrap_or(0));
        let leaf = leaf.filter(|_| top.is_none()).map(|proof| {
            let InboxEvidence { proof: inbox, transfers } = prove_inbox(&self.ledger, shard);
            let details = transfers.iter().map(|one| build_batch_details(spec, one, account));
            LeafEvidence { proof, inbox, details: details.collect() }
        });
        let record_count = records.partition_point(|record| record.entry.height >= from_height);
        let predecessor =
            cut_records(&mut records, record_count.max(top.is_some().into()), from_height);
        let entries = records.iter().map(|record| &record.entry).chain(&predecessor);
        let heights =
            entries.map(|entry| entry.height).chain((from_height.0..=to_height.0).map(Height));
        let (anchor, history) = (self.prove_shard(shard), self.prove_history(heights));
        AccountHistoryProof {
            anchor,
            history,
            from_height,
            to_height,
            leaf,
            records,
            predecessor,
            last_entry: None,
        }
    }

    /// Answers `query` with at most `max_record_count` records.
    pub fn prove_locks(
        &self,
        account: AccountId,
        query: &LockQuery,
        max_record_count: usize,
    ) -> LockHistoryProof {
        let leaf = self.prove_leaf(account).filter(|_| query.start.is_none());
        let pointer = leaf.as_ref().map(|leaf| leaf.account.authority.last_lock_height);
        let pointer = pointer.or(query.start).unwrap_or_default();
        let mut records =
            Vec::from_iter(self.iter_records(account, pointer, |one| one.previous_lock_height));
        let from_height = query.from_height.unwrap_or_default();
        let record_count = records.partition_point(|record| record.entry.height >= from_height);
        let predecessor =
            cut_records(&mut records, record_count.min(max_record_count), from_height);
        let entries = records.iter().map(|record| &record.entry).chain(&predecessor);
        let history = self.prove_history(entries.map(|entry| entry.height));
        let anchor = self.prove_shard(self.spec().get_shard(account));
        LockHistoryProof { anchor, history, leaf, records, predecessor }
    }

    /// Proves which blocks precede `time_ms`.
    pub fn prove_time(&self, time_ms: u64) -> TimeProof {
        let count =
            self.blocks.partition_point(|one| one.finalized.block.header.timestamp_ms < time_ms);
        let first_height = self.find_first_height().expect("the chain has records");
        let height = Height(count as u64);
        let history = self.prove_history([height, height.next().max(first_height)]);
        TimeProof { anchor: self.get_block(self.height()).finalized.to_finalized_header(), history }
    }

    /// Answers `query` for `shard`.
    pub fn prove_shard_history(
        &self,
        shard: ShardId,
        query: &ShardHistoryQuery,
    ) -> ShardHistoryProof {
        let heights = (query.from_height.0..=self.height().0).map(Height);
        let mut entries = Vec::from_iter(heights.filter_map(|one| self.prove_entry(shard, one)));
        let to_height = query.to_height.unwrap_or(self.height());
        let end = entries.iter().position(|entry| entry.chunk.inbox.watermark > to_height);
        entries.truncate(end.map_or(usize::MAX, |index| index + 1));
        let anchor = self.clone_through(end.map_or(self.height(), |index| entries[index].height));
        let chunks =
            entries.iter().map(|entry| self.get_block(entry.height).chunks[&shard].clone());
        ShardHistoryProof {
            anchor: anchor.prove_shard(shard),
            history: anchor.prove_history(entries.iter().map(|entry| entry.height)),
            chunks: chunks.collect(),
            inbox: (end.is_none() && query.inbox == Some(true))
                .then(|| prove_inbox(&self.ledger, shard)),
            last_entry: entries.pop(),
        }
    }
}

/// Keeps `record_count` records, and returns the entry of the next one if it has to end the page.
fn cut_records(
    records: &mut Vec<ProvedRecord>,
    record_count: usize,
    from_height: Height,
) -> Option<ChunkEntry> {
    let entry = records.drain(record_count..).next()?.entry;
    let may_be_listed =
        iter_inclusion_heights(entry.chunk.execution_height).any(|one| one >= from_height);
    (may_be_listed && entry.height < from_height).then_some(entry)
}
