//! Statements and event streams that continue on a random node after each page or connection.

use std::time::Duration;

use anyhow::Result;
use basalt_api::{Cursor, EventsQuery, LedgerEvent, StatementOrder, StatementQuery};
use basalt_client::{NodeClient, NodeError, StreamEvent};
use basalt_types::Height;
use futures::StreamExt;
use serde::Serialize;
use serde_json::json;

use super::ProbeClient;

const MAX_PAGE_ENTRIES: u32 = 16;
const BARRIER_PROBABILITY: f64 = 0.02;
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(3);
/// Limits of the items per connection. They make connections end in the middle of a height.
const MAX_ACCOUNT_STREAM_ITEMS: usize = 8;
const MAX_SHARD_STREAM_ITEMS: usize = 8192;

/// What one connection delivered.
#[derive(Default, Serialize)]
pub(super) struct StreamSegment {
    events: Vec<LedgerEvent>,
    /// The last `height` event.
    height: Option<Height>,
    #[serde(skip)]
    pub cursor: Option<Cursor>,
}

pub(super) async fn read_stream_segment(
    node: &NodeClient,
    query: EventsQuery,
    item_count: usize,
) -> Result<StreamSegment, NodeError> {
    let mut segment = StreamSegment::default();
    let read_items = async {
        let mut items = node.stream_events(query).await?.take(1 + item_count);
        while let Some(item) = items.next().await {
            match item? {
                StreamEvent::Start(_) => {}
                StreamEvent::Transaction(event) => {
                    segment.cursor = Some(event.cursor);
                    segment.events.push(event);
                }
                StreamEvent::Height(height) => {
                    segment.cursor = Some(Cursor::from_height_end(height));
                    segment.height = Some(height);
                }
            }
        }
        Ok::<_, NodeError>(())
    };
    match tokio::time::timeout(MAX_CONNECTION_TIME, read_items).await {
        // A final error must be checked even if events precede it.
        Ok(Err(error)) if segment.cursor.is_none() || !error.is_retryable() => Err(error),
        _ => Ok(segment),
    }
}

impl ProbeClient<'_> {
    pub async fn read_statements(mut self) -> Result<()> {
        loop {
            let account = self.probe.choose_account();
            let order =
                if rand::random() { StatementOrder::Ascending } else { StatementOrder::Descending };
            let from_height =
                if rand::random() { self.probe.start_height } else { self.choose_past_height() };
            let mut query = StatementQuery {
                from_height: Some(from_height),
                order: Some(order),
                ..Default::default()
            };
            loop {
                query.min_height = self.choose_min_height(BARRIER_PROBABILITY);
                query.limit = Some(rand::random_range(1..=MAX_PAGE_ENTRIES));
                let mut request = json!(query);
                request["account"] = json!(account);
                let reply = self.call_random_node("statement", request, |node| {
                    node.get_statement(account, query)
                });
                let Some(page) = reply.await? else { continue };
                self.observe_height(page.height);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    break;
                }
            }
            if from_height == self.probe.start_height {
                self.report_completion(self.seen_height);
            }
        }
    }

    pub async fn follow_events(self, is_shard_stream: bool) -> Result<()> {
        let account = self.probe.choose_account();
        let mut query = EventsQuery {
            shard: is_shard_stream.then(|| self.probe.spec.get_shard(account)),
            account: (!is_shard_stream).then_some(account),
            cursor: None,
            from_height: Some(self.probe.start_height),
            min_height: Some(self.probe.start_height),
        };
        let max_item_count =
            if is_shard_stream { MAX_SHARD_STREAM_ITEMS } else { MAX_ACCOUNT_STREAM_ITEMS };
        loop {
            let item_count = rand::random_range(1..=max_item_count);
            let reply = self.call_random_node("events", json!(query), |node| {
                read_stream_segment(node, query, item_count)
            });
            if let Some(StreamSegment { cursor: Some(cursor), height, .. }) = reply.await? {
                query = EventsQuery { cursor: Some(cursor), from_height: None, ..query };
                if let Some(height) = height {
                    self.report_completion(height);
                }
            }
        }
    }
}
