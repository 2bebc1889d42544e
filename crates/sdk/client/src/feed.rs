//! One verified feed of the events of all shards, of some shards or of one account.
//!
//! The feed reads in rounds. Each round fetches a page for every shard that has no unread height, and
//! then yields the heights that all shards have completed. It holds at most one page of each shard,
//! which ends with the height that reaches [`TARGET_SHARD_PAGE_EVENTS`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basalt_api::{
    AccountHistoryQuery, EventKind, LedgerEvent, ShardHistoryProof, ShardHistoryQuery,
};
use basalt_types::{AccountId, Height, ShardId};
use basalt_verify::{AccountEvent, ShardHistory, TARGET_SHARD_PAGE_EVENTS, count_max_events};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use crate::{Client, ClientError, NodeClient, history::PageRequest, scan::Scanner};

const MAX_CONCURRENT_REQUESTS: usize = 16;
/// The heights of a round double while it has under half this many events, and halve above it.
const MAX_ROUND_EVENTS: usize = 1 << 17;
/// A shard's buffer with fewer events gets its next page before it is empty.
const MAX_REFILLED_EVENTS: usize = 1024;
const MIN_ROUND_HEIGHTS: u64 = 2;
const MAX_ROUND_HEIGHTS: u64 = 1024;
/// No node limits the size of a scanned window.
const MAX_SCANNED_HEIGHTS: u64 = 32;
/// A credit's resulting balance is in the chunk that applies it, normally the next one. After this many
/// blocks without that chunk, the feed proves the balance of each recipient separately.
const MAX_AWAITED_BLOCKS: u32 = 3;

/// Selects the events of [`Client::stream_events`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedQuery {
    /// The first height. To resume, pass the last processed one plus 1.
    pub from_height: Height,
    /// The last height. Without it, the feed never ends.
    pub to_height: Option<Height>,
    /// The default is all shards. Feeds of disjoint shards share no event.
    pub shards: Option<Vec<ShardId>>,
    /// Selects one account instead of `shards`.
    pub account: Option<AccountId>,
    /// Whether to also yield some heights without events, so that an idle consumer's position advances.
    pub include_empty: bool,
}

/// All selected events of one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BlockEvents {
    /// The height of the block.
    pub height: Height,
    /// By shard, and then in the order of execution.
    pub events: Vec<LedgerEvent>,
}

/// The unread events of one shard or account, which are complete through `to_height`.
#[derive(Default)]
struct Buffer {
    to_height: Height,
    events: VecDeque<AccountEvent>,
}

struct Feed<'a> {
    client: &'a Client,
    query: FeedQuery,
    buffers: BTreeMap<ShardId, Buffer>,
    /// Everything through this height has been yielded.
    height: Height,
    round_heights: u64,
}

impl Client {
    /// Yields each block that has selected events, in ascending order, with every event proved and none
    /// omitted. From protocol version 5 on, and always for an account, each debit and credit has its
    /// resulting balance. The stream ends after an error, as when no block arrives within
    /// `transaction_timeout`; open another one after the last height.
    pub fn stream_events(
        &self,
        query: FeedQuery,
    ) -> impl Stream<Item = Result<BlockEvents, ClientError>> + Send + '_ {
        let feed = Feed::new(self, query);
        stream::try_unfold(feed, |feed| async move {
            let mut feed = feed?;
            Ok(feed.fetch_next_block().await?.map(|block| (block, Ok(feed))))
        })
    }

    /// Returns the events of `shard` from the final `from_height` through some height up to `to_height`.
    async fn fetch_shard_page(
        &self,
        shard: ShardId,
        from_height: Height,
        to_height: Height,
    ) -> Result<ShardHistory, ClientError> {
        let first_height = self.find_first_record_height_at(to_height).await?;
        if first_height.is_none_or(|first_height| from_height < first_height) {
            let last_height = first_height.map_or(to_height, |first| first.saturating_sub(1));
            let max_height = from_height.saturating_add(MAX_SCANNED_HEIGHTS - 1);
            let to_height = to_height.min(last_height).min(max_height);
            let events =
                Scanner::for_shard(self, shard).scan_window(from_height, to_height).await?;
            return Ok(ShardHistory { to_height, events });
        }
        let mut query =
            ShardHistoryQuery { from_height, to_height: Some(to_height), ..Default::default() };
        for block_count in 0..=MAX_AWAITED_BLOCKS {
            let min_height = from_height.saturating_add((block_count + 1).into());
            if block_count < MAX_AWAITED_BLOCKS {
                // The page is requested anyway if the chain is slow or halted.
                let _ =
                    timeout(self.get_block_interval() * 2, self.wait_for_height(min_height)).await;
            }
            query.min_height = Some(self.get_verified_height());
            query.inbox = (block_count == MAX_AWAITED_BLOCKS).then_some(true);
            let request = |node| async move {
                let proof = NodeClient::get_shard_history(node, shard, query).await?;
                let to_height = find_page_end(&proof)
                    .map_or(to_height, |end| end.clamp(from_height, to_height));
                let query = ShardHistoryQuery { to_height: Some(to_height), ..query };
                let verify = || self.verifier.proofs.verify_shard_history(shard, &query, &proof);
                self.verify_response(node, verify).await
            };
            let (_, mut page) = self.fetch_page(shard, request).await?;
            if page.to_height >= from_height {
                self.add_missing_balances(&mut page.events).await?;
                return Ok(page);
            }
        }
        unreachable!("a verified page with the inbox has from_height")
    }

    /// Sets the balances of the credits that no chunk has applied yet.
    async fn add_missing_balances(&self, events: &mut [AccountEvent]) -> Result<(), ClientError> {
        let lacks_balance = |event: &AccountEvent| event.is_credit && event.balance.is_none();
        let get_key = |event: &AccountEvent| (event.account, event.cursor.height);
        let keys = BTreeSet::from_iter(events.iter().filter(|one| lacks_balance(one)).map(get_key));
        let reads = Vec::from_iter(keys.into_iter().map(|(account, height)| async move {
            let (min_height, from_height, to_height) = (Some(height), Some(height), Some(height));
            let query =
                AccountHistoryQuery { min_height, from_height, to_height, ..Default::default() };
            Ok::<_, ClientError>(self.fetch_account_history(account, query).await?.events)
        }));
        let reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let proved_events = reads.try_concat().await?;
        // A shard lists the credits of one payment by leg, and an account lists them by currency.
        let get_posting_key = |event: &AccountEvent| (event.id, event.posting_index);
        let balances = BTreeMap::from_iter(
            proved_events.iter().map(|one| (get_posting_key(one), one.balance)),
        );
        for event in events {
            if let Some(&balance) = balances.get(&get_posting_key(event)) {
                event.balance = balance;
            }
        }
        Ok(())
    }
}

/// Returns the height at which the events of `proof` fill a page. A node may send more, which the feed
/// then requests again instead of keeping them.
fn find_page_end(proof: &ShardHistoryProof) -> Option<Height> {
    let mut event_count = 0;
    let (chunk, _) = proof.chunks.iter().find(|(chunk, details)| {
        event_count += count_max_events(chunk, details);
        event_count >= TARGET_SHARD_PAGE_EVENTS
    })?;
    Some(chunk.header.height)
}

impl<'a> Feed<'a> {
    fn new(client: &'a Client, query: FeedQuery) -> Result<Self, ClientError> {
        let (spec, height) = (&client.spec, query.from_height.saturating_sub(1));
        let shards = match (query.account, &query.shards) {
            (Some(account), None) => vec![spec.get_shard(account)],
            (None, None) => spec.iter_shards().collect(),
            (None, Some(shards)) => shards.clone(),
            (Some(_), Some(_)) => {
                return Err(ClientError::Configuration("set either account or shards".to_owned()));
            }
        };
        if shards.is_empty() || shards.iter().any(|shard| shard.0 >= spec.shard_count()) {
            return Err(ClientError::Configuration(format!(
                "shards is {:?}, expected one or more from 0 to {}",
                Vec::from_iter(shards.iter().map(|shard| shard.0)),
                spec.shard_count() - 1
            )));
        }
        let create_buffer = |shard| (shard, Buffer { to_height: height, ..Buffer::default() });
        let buffers = shards.into_iter().map(create_buffer).collect();
        Ok(Self { client, query, buffers, height, round_heights: MIN_ROUND_HEIGHTS })
    }

    async fn fetch_next_block(&mut self) -> Result<Option<BlockEvents>, ClientError> {
        while self.query.to_height.is_none_or(|to_height| self.height < to_height) {
            let complete_height = self.buffers.values().map(|buffer| buffer.to_height).min();
            let Some(complete_height) = complete_height.filter(|&height| height > self.height)
            else {
                self.fill_buffers_with_retries().await?;
                continue;
            };
            let first_events = self.buffers.values().filter_map(|buffer| buffer.events.front());
            let height = first_events.map(|one| one.cursor.height).fold(complete_height, Ord::min);
            let is_due = |event: &AccountEvent| event.cursor.height <= height;
            let due_events = self
                .buffers
                .values()
                .flat_map(|buffer| buffer.events.iter().take_while(|one| is_due(one)));
            let mut events =
                Vec::from_iter(due_events.map(|one| one.to_ledger_event(&self.client.spec)));
            for event in events.iter_mut().filter(|event| event.kind == EventKind::Recovered) {
                let (client, account) = (self.client, event.account);
                let request = |node| client.fetch_account(node, account, Some(height), false);
                // A feed outlasts the retention of past states, so the flag may stay unknown.
                let state =
                    Box::pin(client.call_any(Some(client.spec.get_shard(account)), request)).await;
                event.is_account_frozen = state.ok().flatten().map(|state| state.is_frozen);
            }
            self.height = height;
            for buffer in self.buffers.values_mut() {
                buffer.events.drain(..buffer.events.partition_point(is_due));
            }
            if !events.is_empty() || self.query.include_empty {
                return Ok(Some(BlockEvents { height, events }));
            }
        }
        Ok(None)
    }

    /// Waits through an outage of a shard's replicas, for up to `transaction_timeout`.
    async fn fill_buffers_with_retries(&mut self) -> Result<(), ClientError> {
        let deadline = Instant::now() + self.client.options.transaction_timeout;
        loop {
            match self.fill_buffers().await {
                Err(ClientError::Unavailable { last_error, .. })
                    if last_error.is_temporary() && Instant::now() < deadline => {}
                result => return result,
            }
        }
    }

    /// Fetches the next page of each shard that has few events left.
    async fn fill_buffers(&mut self) -> Result<(), ClientError> {
        let (client, from_height) = (self.client, self.height.next());
        let head_height = client.wait_for_height(from_height).await?;
        let to_height = self.query.to_height.unwrap_or(head_height).min(head_height);
        if let Some(account) = self.query.account {
            let (mut scanner, request) =
                (Scanner::for_account(client, account), PageRequest::new(from_height, to_height));
            let page = client.fetch_event_page(&mut scanner, account, request).await?;
            let buffer = Buffer { to_height: page.to_height, events: page.events.into() };
            self.buffers.insert(client.spec.get_shard(account), buffer);
            return Ok(());
        }
        let to_height = to_height.min(self.height.saturating_add(self.round_heights));
        // Pages end at different heights. If only empty buffers were filled, the shards would take turns.
        let short_buffers = self.buffers.iter().filter(|(_, buffer)| {
            buffer.to_height < to_height && buffer.events.len() < MAX_REFILLED_EVENTS
        });
        let reads = Vec::from_iter(short_buffers.map(|(&shard, buffer)| {
            let first_height = buffer.to_height.next();
            async move {
                match client.fetch_shard_page(shard, first_height, to_height).await {
                    // The heights before the error are yielded first.
                    Err(_) if first_height > from_height => Ok(None),
                    result => result.map(|page| Some((shard, page))),
                }
            }
        }));
        let mut reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some(read) = reads.try_next().await? {
            let Some((shard, page)) = read else { continue };
            let buffer = self.buffers.entry(shard).or_default();
            buffer.to_height = page.to_height;
            buffer.events = buffer.events.drain(..).chain(page.events).collect();
        }
        let event_count: usize = self.buffers.values().map(|buffer| buffer.events.len()).sum();
        let height_count = to_height.count_blocks_since(self.height);
        self.round_heights = match event_count {
            _ if event_count > MAX_ROUND_EVENTS => height_count / 2,
            _ if event_count < MAX_ROUND_EVENTS / 2 => height_count * 2,
            _ => height_count,
        }
        .clamp(MIN_ROUND_HEIGHTS, MAX_ROUND_HEIGHTS);
        Ok(())
    }
}
