//! The events of heights before the account records, from every chunk of their shard.
//!
//! Those heights have no shorter proof. A verified block names the newest chunk of a window of
//! heights, and each chunk names its predecessor, so only the blocks of events are needed besides.

use std::{collections::BTreeMap, fmt, sync::Arc};

use basalt_api::{ErrorCode, HeaderRangeQuery, StatementOrder, limits::MAX_RANGE_BLOCKS};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountId, BatchId, Chunk, ChunkHeader, ChunkPointer, CreditDetails, Height, Outcome, ShardId,
    Transaction, iter_inclusion_heights,
};
use basalt_verify::{
    AccountEvent, ProofError, check_ancestors, check_chunk, check_credit_details, list_chunk_events,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::history::{EventPage, PageRequest};
use crate::scan_cache::{CachedWindow, WindowKey};
use crate::{Client, ClientError, NodeClient, NodeError};

const MAX_CONCURRENT_CHUNKS: usize = 16;
/// A page's windows grow by `WINDOW_GROWTH` from the first size to the second. Each ends at a multiple
/// of its size, so that later scans find the same windows in the cache.
const MIN_WINDOW_HEIGHTS: u64 = 16;
const MAX_WINDOW_HEIGHTS: u64 = 4096;
const WINDOW_GROWTH: u64 = 4;

/// Receives each height that a scan of chunks from before protocol version 5 has read.
#[derive(Clone)]
pub struct ScanProgress(pub Arc<dyn Fn(Height) + Send + Sync>);

impl fmt::Debug for ScanProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ScanProgress")
    }
}

struct ScannedChunk {
    pointer: ChunkPointer,
    /// The default if the scanned account is not open yet.
    previous: ChunkPointer,
    events: Vec<AccountEvent>,
}

pub(crate) struct Scanner<'a> {
    client: &'a Client,
    shard: ShardId,
    account: Option<AccountId>,
    includes_credits: bool,
    window_heights: u64,
    /// The height below the last window, and the shard's latest chunk as of that height.
    below_window: Option<(Height, ChunkPointer)>,
}

impl<'a> Scanner<'a> {
    pub fn for_shard(client: &'a Client, shard: ShardId) -> Self {
        let (account, below_window, window_heights) = (None, None, MIN_WINDOW_HEIGHTS);
        Self { client, shard, account, includes_credits: true, window_heights, below_window }
    }

    pub fn for_account(client: &'a Client, account: AccountId) -> Self {
        Self { account: Some(account), ..Self::for_shard(client, client.spec.get_shard(account)) }
    }

    /// Lists only the transactions that `account` sent, which need no credit details.
    pub fn for_sender(client: &'a Client, account: AccountId) -> Self {
        Self { includes_credits: false, ..Self::for_account(client, account) }
    }

    pub fn includes_credits(&self) -> bool {
        self.includes_credits
    }

    /// Returns the first page of `request`, without balances. It ends before heights that no node
    /// supplies, so that only the next page fails.
    pub async fn scan_page(&mut self, request: PageRequest) -> Result<EventPage, ClientError> {
        let (mut rest, is_descending) = (request, request.order == StatementOrder::Descending);
        if let Some(account) = self.account.filter(|_| !is_descending) {
            rest.from_height = self.client.skip_unopened_heights(account, request).await;
        }
        let (mut events, start) = (Vec::new(), (rest.from_height, rest.to_height));
        while !rest.is_empty() && events.len() < request.limit as usize {
            let (size, PageRequest { mut from_height, mut to_height, .. }) =
                (self.window_heights, rest);
            match is_descending {
                true => from_height = from_height.max(Height(to_height.0 / size * size)),
                false => to_height = to_height.min(Height(from_height.0 | (size - 1))),
            }
            let window_events = match self.scan_window(from_height, to_height).await {
                Ok(window_events) => window_events,
                // A smaller window may lie outside the gap.
                Err(error) if is_gap(&error) && from_height < to_height => {
                    self.window_heights = size / WINDOW_GROWTH;
                    continue;
                }
                Err(error) if (rest.from_height, rest.to_height) == start => return Err(error),
                Err(_) => break,
            };
            let window = EventPage { from_height, to_height, events: window_events };
            rest.advance(&window);
            events.extend(window.events);
            self.window_heights = (size * WINDOW_GROWTH).min(MAX_WINDOW_HEIGHTS);
        }
        events.sort_by_key(|event| event.cursor);
        let (from_height, to_height) = match is_descending {
            true => (rest.to_height.next(), request.to_height),
            false => (request.from_height, rest.from_height.saturating_sub(1)),
        };
        Ok(EventPage { from_height, to_height, events })
    }

    /// Returns the events from `low` through `high` in ascending order, without balances.
    pub async fn scan_window(
        &mut self,
        low: Height,
        high: Height,
    ) -> Result<Vec<AccountEvent>, ClientError> {
        let top = match self.below_window.filter(|&(height, _)| height == high) {
            Some((_, pointer)) => pointer,
            None => match self.client.find_last_chunk(self.shard, low, high).await? {
                Some(header) if self.has_account(&header) => header.compute_pointer(),
                Some(_) => ChunkPointer::default(),
                None => return Ok(Vec::new()),
            },
        };
        let directory = self.client.options.scan_cache_directory.as_deref();
        let key = self.account.zip(directory).map(|(account, directory)| {
            (WindowKey { account, includes_credits: self.includes_credits, top, low }, directory)
        });
        let window = match key.and_then(|(key, directory)| key.load_window(directory)) {
            Some(window) => window,
            None => {
                let window = self.read_window(low, top).await?;
                key.inspect(|(key, directory)| key.store_window(directory, &window));
                window
            }
        };
        self.below_window = Some((low.saturating_sub(1), window.previous));
        Ok(window.events)
    }

    fn has_account(&self, header: &ChunkHeader) -> bool {
        self.account.is_none_or(|account| self.client.has_account(account, header.account_count))
    }

    async fn read_window(
        &self,
        low: Height,
        top: ChunkPointer,
    ) -> Result<CachedWindow, ClientError> {
        // Which heights have chunks is known only one chunk at a time, so all are requested ahead.
        let read_height = |height| async move {
            Ok::<_, ClientError>((height, self.read_chunk(height, None).await?))
        };
        let heights = (low.0..=top.height.0).rev().map(Height);
        let mut chunks = stream::iter(heights).map(read_height).buffered(MAX_CONCURRENT_CHUNKS);
        let (mut previous, mut events) = (top, Vec::new());
        while previous.height >= low
            && let Some((height, mut chunk)) = chunks.try_next().await?
        {
            if height == previous.height && chunk.as_ref().is_none_or(|one| one.pointer != previous)
            {
                chunk = self.read_chunk(height, Some(previous)).await?;
            }
            if let Some(chunk) = chunk.filter(|chunk| chunk.pointer == previous) {
                previous = chunk.previous;
                events.extend(chunk.events.into_iter().rev());
            }
            if let Some(ScanProgress(report_height)) = &self.client.options.scan_progress {
                report_height(height);
            }
        }
        drop(chunks);
        self.add_timestamps(&mut events).await?;
        events.reverse();
        Ok(CachedWindow { previous, events })
    }

    /// Returns the chunk that `expected` names, or else what one node claims about `height`.
    async fn read_chunk(
        &self,
        height: Height,
        expected: Option<ChunkPointer>,
    ) -> Result<Option<ScannedChunk>, ClientError> {
        let request = |node| async move {
            let chunk = match find_chunk(node, self.shard, height).await? {
                Some(chunk) => chunk,
                None if expected.is_none() => return Ok(None),
                None => return Err(ProofError::Missing.into()),
            };
            let pointer = expected.unwrap_or_else(|| chunk.header.compute_pointer());
            check_chunk(pointer, &chunk)?;
            if pointer.height != height {
                return Err(ProofError::Mismatch { field: "the height of a chunk" }.into());
            }
            let mut credits = chunk.body.incoming.iter().flat_map(|batch| &batch.credits);
            let needs_details = self.includes_credits
                && credits.any(|credit| self.account.is_none_or(|only| only == credit.account));
            let details = match needs_details {
                true => self.fetch_details(node, &chunk).await?,
                false => CreditDetails::default(),
            };
            let mut events = list_chunk_events(&self.client.spec, &chunk, &details, self.account);
            events.retain(|event| self.includes_credits || !event.is_credit);
            let previous = self.has_account(&chunk.header).then_some(chunk.header.previous);
            Ok(Some(ScannedChunk { pointer, previous: previous.unwrap_or_default(), events }))
        };
        self.client.call_any(Some(self.shard), request).await
    }

    async fn fetch_details(
        &self,
        node: &NodeClient,
        chunk: &Chunk,
    ) -> Result<CreditDetails, NodeError> {
        let details = match node.get_chunk_credits(self.shard, chunk.header.height).await {
            // Release 0.4.0 serves the transfers only within their source chunks.
            Err(error) if error.get_code() == Some(ErrorCode::RouteNotFound) => {
                let batches = chunk.body.incoming.iter();
                let reads = Vec::from_iter(batches.map(|one| self.fetch_transfers(node, one.id)));
                let batches = stream::iter(reads).buffered(MAX_CONCURRENT_CHUNKS).try_collect();
                CreditDetails { batches: batches.await? }
            }
            result => result?,
        };
        check_credit_details(&self.client.spec, chunk, &details)?;
        Ok(details)
    }

    /// Returns what `node` claims to be the transfers of `batch`.
    async fn fetch_transfers(
        &self,
        node: &NodeClient,
        batch: BatchId,
    ) -> Result<Vec<Transaction>, NodeError> {
        for height in iter_inclusion_heights(batch.height) {
            let Some(Chunk { body, .. }) = find_chunk(node, batch.source, height).await? else {
                continue;
            };
            let is_in_batch = |(transfer, outcome): &(Transaction, Outcome)| {
                let mut recipients = transfer.list_credits().map(|credit| credit.account);
                *outcome == Outcome::Applied
                    && recipients.any(|to| self.client.spec.get_shard(to) == batch.destination)
            };
            let transactions = body.transactions.into_iter().map(|signed| signed.transaction);
            return Ok(transactions
                .zip(body.outcomes)
                .filter(is_in_batch)
                .map(|one| one.0)
                .collect());
        }
        Err(ProofError::Missing.into())
    }

    /// Sets the times of `events`, which are in descending order.
    async fn add_timestamps(&self, mut events: &mut [AccountEvent]) -> Result<(), ClientError> {
        while let Some(high) = events.first().map(|event| event.cursor.height) {
            let min_height = high.saturating_sub(MAX_RANGE_BLOCKS.into());
            let event_count = events.partition_point(|event| event.cursor.height >= min_height);
            let group = events.split_off_mut(..event_count).expect("event_count is in range");
            let low = group[event_count - 1].cursor.height;
            let timestamps_ms = self.client.fetch_timestamps_ms(low, high).await?;
            for event in group {
                event.timestamp_ms = timestamps_ms.get(&event.cursor.height).copied();
            }
        }
        Ok(())
    }
}

/// Returns whether `error` says that no node retains the requested heights.
fn is_gap(error: &ClientError) -> bool {
    error.get_code() == Some(ErrorCode::NotRetained)
}

/// Returns whether `error` says that no node, or no available one, has the requested heights.
pub(crate) fn is_history_missing(error: &ClientError) -> bool {
    is_gap(error) || error.get_code() == Some(ErrorCode::HistoryUnavailable)
}

async fn find_chunk(
    node: &NodeClient,
    shard: ShardId,
    height: Height,
) -> Result<Option<Chunk>, NodeError> {
    match node.get_chunk(shard, height).await {
        Err(error) if error.get_code() == Some(ErrorCode::ChunkOmitted) => Ok(None),
        result => result.map(Some),
    }
}

impl Client {
    /// Returns whether `account` exists while its shard has `account_count` accounts.
    pub(crate) fn has_account(&self, account: AccountId, account_count: u32) -> bool {
        account.get_leaf_index(self.spec.shard_count()) < account_count.into()
    }

    pub(crate) fn is_genesis_account(&self, account: AccountId) -> bool {
        let shard = &self.spec.genesis().shards[self.spec.get_shard(account).as_index()];
        self.has_account(account, shard.account_count)
    }

    /// Returns the verified header of the last chunk of `shard` from `low` through `high`.
    pub(crate) async fn find_last_chunk(
        &self,
        shard: ShardId,
        low: Height,
        high: Height,
    ) -> Result<Option<ChunkHeader>, ClientError> {
        for height in (low.0.max(1)..=high.0).rev() {
            if let Some(chunk) = self.get_block(Height(height)).await?.body.find_chunk(shard) {
                return Ok(Some(chunk.header.clone()));
            }
        }
        Ok(None)
    }

    /// Returns `request.from_height`, or a later height before which `account` is proved not to exist.
    async fn skip_unopened_heights(&self, account: AccountId, request: PageRequest) -> Height {
        let PageRequest { mut from_height, to_height, .. } = request;
        let (mut low, mut middle, mut high) = (from_height, from_height, to_height.next());
        while low < high && !self.is_genesis_account(account) {
            match self.is_account_open(account, middle).await {
                Ok(true) => high = middle,
                Ok(false) => (low, from_height) = (middle.next(), middle.next()),
                // A missing block is probably pruned, so the search continues above it.
                Err(error) if is_history_missing(&error) => low = middle.next(),
                Err(_) => break,
            }
            middle = Height(low.0.midpoint(high.0));
        }
        from_height
    }

    /// Returns the proved time of each block from `low` through `high`, which is at most 256 above it.
    async fn fetch_timestamps_ms(
        &self,
        low: Height,
        high: Height,
    ) -> Result<BTreeMap<Height, u64>, ClientError> {
        let top = &self.get_block(high).await?.header;
        let query = HeaderRangeQuery { from_height: low, to_height: high.saturating_sub(1) };
        let request = |node| async move {
            let headers = NodeClient::list_headers(node, query).await?.headers;
            check_ancestors(top, headers.iter().map(|header| &header.0))?;
            match headers.last().is_some_and(|header| header.0.height == low) {
                true => Ok(headers),
                false => Err(ProofError::Missing.into()),
            }
        };
        let ancestors = if low < high { self.call_any(None, request).await? } else { Vec::new() };
        let headers = ancestors.iter().map(|header| &header.0).chain([top]);
        Ok(headers.map(|header| (header.height, header.timestamp_ms)).collect())
    }
}
