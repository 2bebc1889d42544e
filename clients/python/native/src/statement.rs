//! The pages of one statement, newest first.

use std::sync::{Arc, Mutex};

use basalt_api::{StatementOrder, StatementQuery, limits::MAX_STATEMENT_ENTRIES};
use basalt_types::{AccountId, Height};
use pyo3::prelude::*;

use crate::{call::Call, client::create_call, connection::Connection, failure::Result, lock_mutex};

/// `from_height`, `to_height`, `from_time_ms` and `until_time_ms`.
#[derive(FromPyObject)]
pub struct Bounds(Option<u64>, Option<u64>, Option<u64>, Option<u64>);

impl From<Bounds> for StatementQuery {
    fn from(Bounds(from_height, to_height, from_time_ms, until_time_ms): Bounds) -> Self {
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

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Statement {
    connection: Arc<Connection>,
    account: AccountId,
    /// `None` after the last page.
    next_query: Arc<Mutex<Option<StatementQuery>>>,
}

impl Statement {
    pub fn new(connection: Arc<Connection>, account: AccountId, bounds: Bounds) -> Self {
        Self { connection, account, next_query: Arc::new(Some(bounds.into()).into()) }
    }
}

#[pymethods]
impl Statement {
    fn read_page(&self) -> Result<Call> {
        let (account, next_query) = (self.account, self.next_query.clone());
        create_call(&self.connection, async move |client, _| {
            let Some(query) = *lock_mutex(&next_query) else { return Ok(None) };
            let page = client.get_statement(account, query).await?;
            // The first page has turned the times into heights.
            let bounds = Bounds(Some(page.from_height.0), Some(page.to_height.0), None, None);
            *lock_mutex(&next_query) = page
                .next_cursor
                .map(|cursor| StatementQuery { cursor: Some(cursor), ..bounds.into() });
            Ok(Some(page.entries))
        })
    }
}
