//! The proved heights of times, and of the first block with account records.

use basalt_api::{ErrorCode, TimeQuery};
use basalt_types::{AccountId, Feature, Height};
use basalt_verify::{ProofError, TimePosition, TimeSearch};

use crate::{Client, ClientError, NodeClient, scan::is_history_missing};

impl Client {
    /// Returns the first height of protocol version 5, from which accounts have records, if the chain
    /// has reached it.
    pub async fn find_first_record_height(&self) -> Result<Option<Height>, ClientError> {
        self.find_first_record_height_at(self.get_head_height().await?).await
    }

    /// Like [`Self::find_first_record_height`], but `None` only covers the blocks through `height`,
    /// which must be final.
    pub(crate) async fn find_first_record_height_at(
        &self,
        height: Height,
    ) -> Result<Option<Height>, ClientError> {
        if self.spec.genesis().version.has(Feature::AccountRecords) {
            return Ok(Some(Height(1)));
        }
        if self.get_verified_height() < height.max(Height(1)) {
            self.call_any(None, |node| self.fetch_head(node, Some(height.max(Height(1))))).await?;
        }
        if !self.verifier.proofs.has_feature(Feature::AccountRecords) {
            return Ok(None);
        }
        // Every block precedes this time, so the proof needs only the latest one.
        let fetch_height = || async {
            self.fetch_time_position(u64::MAX, height).await.map(|position| position.first_height)
        };
        self.first_record_height.get_or_try_init(fetch_height).await.copied().map(Some)
    }

    /// Returns the last finalized height whose block is dated before `time_ms`, or 0.
    pub async fn find_height_before(&self, time_ms: u64) -> Result<Height, ClientError> {
        self.search_time(time_ms, self.get_head_height().await?, None).await
    }

    /// Returns the last height through `head_height` whose block precedes `time_ms`. If no node has
    /// the blocks of that time, and `account` was opened after them, it returns 0.
    pub(crate) async fn search_time(
        &self,
        time_ms: u64,
        head_height: Height,
        account: Option<AccountId>,
    ) -> Result<Height, ClientError> {
        let mut high = head_height;
        if self.find_first_record_height_at(head_height).await?.is_some() {
            match self.fetch_time_position(time_ms, head_height).await {
                Ok(TimePosition { height_before: Some(height), .. }) => return Ok(height.min(high)),
                Ok(TimePosition { first_height: Height(1), .. }) => return Ok(Height(0)),
                Ok(TimePosition { first_height, .. }) => high = high.min(first_height),
                // The path from the head can need a lost block although those of the time are retained.
                Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {}
                Err(error) if account.is_some() && is_history_missing(&error) => {}
                Err(error) => return Err(error),
            }
        }
        let head = (high, self.get_block(high).await?.header.timestamp_ms);
        let mut search = TimeSearch::new(&self.spec, time_ms, Height(0), head);
        while let Some(height) = search.select_height() {
            match self.get_block(height).await {
                Ok(block) => search.record_block(height, block.header.timestamp_ms),
                Err(error) if !is_history_missing(&error) => return Err(error),
                Err(error) => {
                    let is_retryable = error.get_code() != Some(ErrorCode::NotRetained);
                    search.record_gap(height, error.get_missing_heights(), (error, is_retryable));
                }
            }
        }
        match (search.finish(), account) {
            (Ok(height), _) => Ok(height),
            // The genesis precedes every time, and `account` has no entry between it and the exact height.
            (Err((next_height, _)), Some(account))
                if matches!(self.is_account_open(account, next_height).await, Ok(false)) =>
            {
                Ok(Height(0))
            }
            (Err((_, error)), _) => Err(error),
        }
    }

    async fn fetch_time_position(
        &self,
        time_ms: u64,
        min_height: Height,
    ) -> Result<TimePosition, ClientError> {
        let min_height = min_height.max(self.verifier.get_min_height());
        let request = |node| async move {
            let query = TimeQuery { min_height: Some(min_height), time_ms };
            let proof = NodeClient::get_time(node, query).await?;
            let verify = || self.verifier.proofs.verify_time(time_ms, &proof);
            match self.verify_response(node, verify).await? {
                position if position.anchor_height >= min_height => Ok(position),
                _ => Err(ProofError::Mismatch { field: "height" }.into()),
            }
        };
        self.call_any(None, request).await
    }
}
