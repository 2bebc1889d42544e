//! Verified held amounts at past heights.
//!
//! Records lack them, so they follow from a later leaf and the account's events since then. If those
//! exceed one page, a node is asked to replay the leaf at the height first.

use basalt_api::{AccountResponse, ErrorCode, StatementOrder};
use basalt_runtime::Effect;
use basalt_types::{AccountId, Amount, Balances, Height};

use crate::{
    Client, ClientError, history::PageRequest, scan::Scanner, verification::check_min_height,
};

/// The held amounts of an account after the block at `height`.
#[derive(Clone)]
pub(crate) struct HeldAmounts {
    pub height: Height,
    pub amounts: Balances,
}

/// Returns the held amounts of the verified `state`, which are zero if the account does not exist.
fn get_leaf_amounts(state: Option<AccountResponse>) -> Balances {
    let account = state.and_then(|state| state.proof).map(|proof| proof.account.0);
    account.map(|account| account.authority.get_held_amounts()).unwrap_or_default()
}

/// Returns whether no node retains the evidence. An unavailable node may still supply it.
fn is_missing_history(error: &ClientError) -> bool {
    error.get_code() == Some(ErrorCode::NotRetained)
}

impl Client {
    /// Returns the held amounts of `account` after the verified `height`, or `None` if no node retains
    /// either that state or all later events. It starts from `later`, or else from the current leaf.
    pub(crate) async fn fetch_held_amounts(
        &self,
        account: AccountId,
        height: Height,
        later: Option<HeldAmounts>,
    ) -> Result<Option<HeldAmounts>, ClientError> {
        // Holds start with the records.
        if self.find_first_record_height_at(height).await?.is_none_or(|first| first > height) {
            return Ok(Some(HeldAmounts { height, amounts: Balances::default() }));
        }
        let mut result = async {
            let later = match later {
                Some(later) => later,
                None => self.fetch_recent_held_amounts(account, height).await?,
            };
            self.revert_event_page(account, height, later).await
        }
        .await;
        let mut replay_error = None;
        if !result.as_ref().is_ok_and(|held| held.height == height) {
            let request = |node| self.fetch_account(node, account, Some(height), false);
            match self.call_any(Some(self.spec.get_shard(account)), request).await {
                Ok(state) => {
                    return Ok(Some(HeldAmounts { height, amounts: get_leaf_amounts(state) }));
                }
                Err(error) => replay_error = Some(error),
            }
        }
        loop {
            result = match result {
                Ok(held) if held.height == height => return Ok(Some(held)),
                Ok(later) => self.revert_event_page(account, height, later).await,
                Err(error) if is_missing_history(&error) => {
                    return replay_error
                        .filter(|one| !is_missing_history(one))
                        .map_or(Ok(None), Err);
                }
                Err(error) => return Err(error),
            };
        }
    }

    /// Returns the held amounts at or above the verified `min_height`.
    async fn fetch_recent_held_amounts(
        &self,
        account: AccountId,
        min_height: Height,
    ) -> Result<HeldAmounts, ClientError> {
        let state = self.get_recent_authority(account).await?;
        let height = state.as_ref().map_or(min_height, |state| state.height);
        Ok(HeldAmounts { height, amounts: get_leaf_amounts(state) })
    }

    /// Returns the held amounts before the last page of the events from above `height` through `later`.
    async fn revert_event_page(
        &self,
        account: AccountId,
        height: Height,
        later: HeldAmounts,
    ) -> Result<HeldAmounts, ClientError> {
        check_min_height(later.height, Some(height)).map_err(ClientError::from_several_nodes)?;
        let order = StatementOrder::Descending;
        let request = PageRequest { order, ..PageRequest::new(height.next(), later.height) };
        if request.is_empty() {
            return Ok(later);
        }
        let mut scanner = Scanner::for_account(self, account);
        let page = self.fetch_event_page(&mut scanner, account, request).await?;
        let mut amounts = later.amounts;
        for posting in page.events.iter().rev().filter_map(|event| event.get_posting()) {
            // The events are verified, so no amount leaves its range.
            match posting.effect {
                Effect::Reserve(currency, amount) => {
                    amounts.set(currency, Amount(amounts.get(currency).0 - amount.0));
                }
                Effect::Release(currency, amount) => {
                    amounts.set(currency, Amount(amounts.get(currency).0 + amount.0));
                }
                _ => {}
            }
        }
        Ok(HeldAmounts { height: page.from_height.saturating_sub(1), amounts })
    }
}
