//! The pages of one statement, newest first.

use std::sync::{Arc, Mutex};

use basalt_api::{StatementOrder, StatementQuery, limits::MAX_STATEMENT_ENTRIES};
use basalt_types::{AccountId, Height};
use serde::Deserialize;

use crate::{call::Call, client::create_call, connection::Connection, failure::Result, lock_mutex};

/// The period of a statement.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// Inclusive.
    pub from_height: Option<u64>,
    /// Inclusive.
    pub to_height: Option<u64>,
    /// Inclusive.
    pub from_time_ms: Option<u64>,
    /// Exclusive.
    pub until_time_ms: Option<u64>,
}

impl From<Bounds> for StatementQuery {
    fn from(Bounds { from_height, to_height, from_time_ms, until_time_ms }: Bounds) -> Self {
        Self {
            from_height: from_height.map(Height),
            to_height: to_height.map(Height),
            from_time_ms,
            until_time_ms,
            order: Some(StatementOrder::Descending),
            limit: Some(MAX_STATEMENT_ENTRIES),
            ..Self::default()
        }
    }
}

/// The position in a statement.
pub struct Statement {
    connection: Arc<Connection>,
    account: AccountId,
    /// `None` after the last page.
    next_query: Arc<Mutex<Option<StatementQuery>>>,
}

impl Statement {
    pub(crate) fn new(connection: Arc<Connection>, account: AccountId, bounds: Bounds) -> Self {
        Self { connection, account, next_query: Arc::new(Some(bounds.into()).into()) }
    }

    /// Returns the entries of the next page, or `None` after the last.
    pub fn read_page(&self) -> Result<Call> {
        let (account, next_query) = (self.account, self.next_query.clone());
        create_call(&self.connection, async move |client, _| {
            let Some(query) = *lock_mutex(&next_query) else { return Ok(None) };
            let page = client.get_statement(account, query).await?;
            // The first page has turned the times into heights.
            let bounds = Bounds {
                from_height: Some(page.from_height.0),
                to_height: Some(page.to_height.0),
                ..Bounds::default()
            };
            *lock_mutex(&next_query) = page
                .next_cursor
                .map(|cursor| StatementQuery { cursor: Some(cursor), ..bounds.into() });
            Ok(Some(page.entries))
        })
    }
}
