//! Statement pages, which the client derives from an account's proved [events](crate::history).

use basalt_api::{
    Cursor, ErrorCode, Problem, StatementEntry, StatementOrder, StatementQuery, StatementResponse,
    describe_balances, describe_held_amounts, limits::MAX_STATEMENT_ENTRIES,
};
use basalt_types::{AccountId, Height};

use crate::{
    Client, ClientError, NodeError, history::PageRequest, past_holds::HeldAmounts, scan::Scanner,
};

fn build_error(code: ErrorCode, detail: String) -> ClientError {
    ClientError::from_several_nodes(NodeError::Problem(Problem::new(code, detail)))
}

fn check_order<T: Ord + std::fmt::Display>(
    (start_name, start): (&str, Option<T>),
    (end_name, end): (&str, Option<T>),
) -> Result<(), ClientError> {
    match start.zip(end) {
        Some((start, end)) if start > end => {
            let detail = format!("{start_name} {start} is above {end_name} {end}");
            Err(build_error(ErrorCode::MalformedRequest, detail))
        }
        _ => Ok(()),
    }
}

impl Client {
    /// Returns one page of a statement. Every field is proved and no entry is omitted, whatever the
    /// nodes answer. A page exceeds its limit only to end a height with over 1,000 entries.
    /// A time whose blocks no node retains selects the start of the chain, if `account` is proved
    /// to be newer: `from_height` is then 1, or `to_height` is 0.
    /// Heights before protocol version 5 need a scan of every chunk of the account's shard.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let mut page = self.resolve_period(account, &query).await?;
        (page.entries, page.next_cursor) = self.list_entries(&query, &page).await?;
        if page.entries.is_empty()
            && !self.is_genesis_account(account)
            && self.get_recent_authority(account).await?.is_none()
        {
            let detail = format!("account {account} has not been opened");
            return Err(build_error(ErrorCode::AccountNotFound, detail));
        }
        if query.balances == Some(true) {
            let to_height = page.to_height;
            let opening_height = page.from_height.saturating_sub(1);
            let last_height = to_height.max(opening_height);
            let closing = self.fetch_balances(account, to_height).await?;
            let opening = self.fetch_balances(account, opening_height).await?;
            let describe =
                |balances| describe_balances(&self.spec, account, last_height, &balances);
            page.opening_balances = Some(describe(opening));
            page.closing_balances = Some(describe(closing));
            let closing = self.fetch_held_amounts(account, to_height, None).await?;
            let later = closing.clone().filter(|closing| closing.height >= opening_height);
            let opening = self.fetch_held_amounts(account, opening_height, later).await?;
            let describe =
                |held: HeldAmounts| describe_held_amounts(&self.spec, last_height, &held.amounts);
            (page.opening_held, page.closing_held) = (opening.map(describe), closing.map(describe));
        }
        Ok(page)
    }

    /// Returns a page without entries and balances.
    async fn resolve_period(
        &self,
        account: AccountId,
        query: &StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        check_order(("from_height", query.from_height), ("to_height", query.to_height))?;
        check_order(("from_time_ms", query.from_time_ms), ("until_time_ms", query.until_time_ms))?;
        let min_height = query.min_height.max(query.find_required_height());
        // A period that may reach beyond the verified head must not end at a cached one.
        let (head_height, head_time_ms) = self.verifier.proofs.get_head();
        let later_height = query.until_time_ms.map(|time_ms| match time_ms <= head_time_ms {
            true => head_height,
            false => head_height.next(),
        });
        let head_height = match query.to_height.into_iter().chain(later_height).min() {
            Some(last_height) if last_height <= head_height => self.get_head_height().await?,
            last_height => self.fetch_head_height(last_height).await?,
        };
        if min_height > Some(head_height) {
            self.call_any(None, |node| self.fetch_head(node, min_height)).await?;
        }
        let (height, mut is_future_time) = (self.get_verified_height(), false);
        let mut from_height = query.from_height.unwrap_or_default().max(Height(1));
        let mut to_height = query.to_height.unwrap_or(height).min(height);
        if let Some(time_ms) = query.from_time_ms {
            let height_before = self.search_time(time_ms, height, Some(account)).await?;
            from_height = from_height.max(height_before.next());
            is_future_time = height_before == height;
        }
        if let Some(time_ms) = query.until_time_ms {
            let height_before = self.search_time(time_ms, height, Some(account)).await?;
            to_height = to_height.min(height_before);
            is_future_time = height_before == height;
        }
        Ok(StatementResponse {
            account,
            height,
            from_height,
            to_height,
            is_unfinished: query.is_unfinished(height, is_future_time),
            opening_balances: None,
            closing_balances: None,
            opening_held: None,
            closing_held: None,
            entries: Vec::new(),
            next_cursor: None,
        })
    }

    /// Returns the entries of `period` that follow the cursor of `query`, and the next cursor.
    async fn list_entries(
        &self,
        query: &StatementQuery,
        period: &StatementResponse,
    ) -> Result<(Vec<StatementEntry>, Option<Cursor>), ClientError> {
        let (account, order, limit) =
            (period.account, query.order.unwrap_or_default(), query.get_limit() as usize);
        let mut rest =
            PageRequest { order, ..PageRequest::new(period.from_height, period.to_height) };
        let is_descending = order == StatementOrder::Descending;
        if let Some(Cursor { height, index }) = query.cursor {
            if is_descending {
                rest.to_height = rest.to_height.min(height.saturating_sub((index == 0).into()));
            } else {
                let first_height = height.saturating_add((index == u32::MAX).into());
                rest.from_height = rest.from_height.max(first_height);
            }
        }
        let (mut scanner, mut entries, mut end) =
            (Scanner::for_account(self, account), Vec::new(), None);
        while !rest.is_empty() && entries.len() < limit {
            rest.limit = (limit - entries.len()) as u32;
            let mut page = match self.fetch_event_page(&mut scanner, account, rest).await {
                Ok(page) => page,
                Err(error) if entries.is_empty() => return Err(error),
                // The entries before a gap remain readable, and the next page reports the gap.
                Err(_) => break,
            };
            rest.advance(&page);
            end = Some(Cursor::from_height_end(page.to_height));
            if is_descending {
                end = Some(Cursor::from_height_start(page.from_height));
                page.events.reverse();
            }
            let listed =
                page.events.iter().filter_map(|event| event.to_statement_entry(&self.spec));
            let is_new = |entry: &StatementEntry| {
                query.cursor.is_none_or(|cursor| query.precedes(cursor, entry.cursor))
            };
            entries.extend(listed.filter(is_new));
        }
        let entry_count = count_page_entries(&entries, limit);
        if entry_count < entries.len() {
            entries.truncate(entry_count);
            let next_cursor = entries.last().map(|entry| entry.cursor);
            return Ok((entries, next_cursor));
        }
        Ok((entries, end.filter(|_| !rest.is_empty())))
    }
}

/// Returns how many of `entries` the page keeps. The next page reads the height of its cursor again,
/// so a large height is not divided.
fn count_page_entries(entries: &[StatementEntry], limit: usize) -> usize {
    let Some(last_entry) = entries.get(limit - 1) else { return entries.len() };
    let has_same_height = |entry: &&StatementEntry| entry.height == last_entry.height;
    let is_large = entries.iter().filter(has_same_height).count() > MAX_STATEMENT_ENTRIES as usize;
    limit + if is_large { entries[limit..].iter().take_while(has_same_height).count() } else { 0 }
}
