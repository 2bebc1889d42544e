//! Verified balances at past heights.

use std::collections::{BTreeMap, HashMap};

use basalt_api::{
    AccountHistoryQuery, AccountResponse, StatementOrder, describe_balances, describe_held_amounts,
};
use basalt_types::{AccountId, Amount, Balances, Height};
use basalt_verify::{AccountEvent, AccountHistory};
use parking_lot::Mutex;
use serde::Serialize;

use crate::history::{EventPage, PageRequest};
use crate::{Client, ClientError, scan::Scanner};

/// The client forgets all its [`ScannedBalances`] at this number.
const MAX_SCANNED_BALANCES: usize = 1024;

/// The balances of an account after a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PastAccount {
    /// The account.
    pub id: AccountId,
    /// The height of the block.
    pub height: Height,
    /// The available minor units by currency code, for every currency at `height`.
    pub balances: BTreeMap<String, Amount>,
    /// The same for what open holds reserve. `None` if no node retains the account's state at `height`
    /// or all its later events.
    pub held: Option<BTreeMap<String, Amount>>,
}

/// The balances at the ends of recently scanned pages. A node replays chunks to prove such a balance.
#[derive(Default)]
pub(crate) struct ScannedBalances(Mutex<HashMap<(AccountId, Height), Balances>>);

impl ScannedBalances {
    fn get_balances(&self, account: AccountId, height: Height) -> Option<Balances> {
        self.0.lock().get(&(account, height)).cloned()
    }

    fn insert_balances(&self, account: AccountId, height: Height, balances: Balances) {
        let entries = &mut *self.0.lock();
        if entries.len() >= MAX_SCANNED_BALANCES {
            entries.clear();
        }
        entries.insert((account, height), balances);
    }
}

/// Returns the balances of the leaf, which are zero for an account that does not exist.
fn get_leaf_balances(account: Option<AccountResponse>) -> Balances {
    account.and_then(|one| one.proof).map(|proof| proof.account.0.balances).unwrap_or_default()
}

impl Client {
    /// Returns the proved balances of `account` after the final block at `height`, or `None` if it is
    /// proved not to exist there.
    pub async fn get_account_at(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Option<PastAccount>, ClientError> {
        let balances = match self.find_history_at(account, height).await? {
            Some(history) => history.is_open.then_some(history.closing_balances),
            None if !self.is_account_open(account, height).await? => None,
            None => Some(self.fetch_scanned_balances(account, height).await?),
        };
        let Some(balances) = balances else { return Ok(None) };
        let held = self.fetch_held_amounts(account, height, None).await?;
        Ok(Some(PastAccount {
            id: account,
            height,
            balances: describe_balances(&self.spec, account, height, &balances),
            held: held.map(|held| describe_held_amounts(&self.spec, height, &held.amounts)),
        }))
    }

    /// Returns whether `account` is proved to exist at `height`, which must be retained.
    pub async fn is_account_open(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<bool, ClientError> {
        if self.is_genesis_account(account) {
            return Ok(true);
        }
        if let Some(history) = self.find_history_at(account, height).await? {
            return Ok(history.is_open);
        }
        let header = self.find_last_chunk(self.spec.get_shard(account), Height(1), height).await?;
        Ok(header.is_some_and(|header| self.has_account(account, header.account_count)))
    }

    /// Returns the balances of `account` after `height`, which are zero before its opening.
    pub(crate) async fn fetch_balances(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Balances, ClientError> {
        match self.find_history_at(account, height).await? {
            Some(history) => Ok(history.closing_balances),
            None if matches!(self.is_account_open(account, height).await, Ok(false)) => {
                Ok(Balances::default())
            }
            None => self.fetch_scanned_balances(account, height).await,
        }
    }

    /// Returns what the records show about `height`, unless the next block precedes them.
    async fn find_history_at(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Option<AccountHistory>, ClientError> {
        let (first_height, next_height) =
            (self.find_first_record_height_at(height).await?, height.next());
        if first_height.is_none_or(|first_height| first_height > next_height) {
            return Ok(None);
        }
        let query = AccountHistoryQuery {
            min_height: first_height.max(Some(height)),
            from_height: Some(next_height),
            to_height: Some(height),
            ..AccountHistoryQuery::default()
        };
        self.fetch_account_history(account, query).await.map(Some)
    }

    /// Like [`Self::fetch_balances`], for a `height` before the records. If no node proves that state,
    /// it reverts the events since then.
    async fn fetch_scanned_balances(
        &self,
        account: AccountId,
        height: Height,
    ) -> Result<Balances, ClientError> {
        if let Some(balances) = self.scanned_balances.get_balances(account, height) {
            return Ok(balances);
        }
        // The genesis has no header to prove its state.
        let state_height = height.max(Height(1));
        let request = |node| self.fetch_account(node, account, Some(state_height), true);
        let (top_height, mut balances) =
            match self.call_any(Some(self.spec.get_shard(account)), request).await {
                Ok(state) => (state_height, get_leaf_balances(state)),
                Err(_) => self.fetch_last_scanned_balances(account).await?,
            };
        let mut request = PageRequest::new(height.next(), top_height);
        request.order = StatementOrder::Descending;
        let mut scanner = Scanner::for_account(self, account);
        while !request.is_empty() {
            let mut page = scanner.scan_page(request).await?;
            request.advance(&page);
            self.revert_events(&mut balances, &mut page.events);
        }
        self.scanned_balances.insert_balances(account, height, balances.clone());
        Ok(balances)
    }

    /// Returns the highest height without records, and the balances after it.
    async fn fetch_last_scanned_balances(
        &self,
        account: AccountId,
    ) -> Result<(Height, Balances), ClientError> {
        let state = self.get_recent_account(account).await?;
        let height = state.as_ref().map_or(Height(0), |state| state.height);
        if let Some(first_height) = self.find_first_record_height_at(height).await? {
            let history = self.find_history_at(account, first_height.saturating_sub(1)).await?;
            let history = history.expect("the records prove the height before their first");
            return Ok((history.to_height, history.closing_balances));
        }
        Ok((height, get_leaf_balances(state)))
    }

    /// Sets the resulting balances in a scanned `page` of all events of `account`.
    pub(crate) async fn add_scanned_balances(
        &self,
        account: AccountId,
        page: &mut EventPage,
    ) -> Result<(), ClientError> {
        let opening_height = page.from_height.saturating_sub(1);
        let mut changes =
            page.events.iter().filter_map(AccountEvent::get_balance_change).peekable();
        let mut balances = match self.scanned_balances.get_balances(account, opening_height) {
            Some(mut balances) => {
                for (currency, change) in changes {
                    let add_change = |balance: u64| balance.checked_add_signed(change);
                    balances.update_balance(&self.spec, account, currency, add_change);
                }
                balances
            }
            None if changes.peek().is_none() => return Ok(()),
            None => self.fetch_balances(account, page.to_height).await?,
        };
        self.scanned_balances.insert_balances(account, page.to_height, balances.clone());
        self.revert_events(&mut balances, &mut page.events);
        self.scanned_balances.insert_balances(account, opening_height, balances);
        Ok(())
    }

    /// Turns the `balances` after the ascending `events` into those before, and sets each event's.
    fn revert_events(&self, balances: &mut Balances, events: &mut [AccountEvent]) {
        for event in events.iter_mut().rev() {
            if let Some((currency, change)) = event.get_balance_change() {
                event.balance = Some(balances.get_unmasked(&self.spec, event.account, currency));
                let revert_change = |balance: u64| balance.checked_sub_signed(change);
                balances.update_balance(&self.spec, event.account, currency, revert_change);
            }
        }
    }
}
