//! Answers to API requests at one finalized height. Replies from other nodes are verified here
//! against this node's finalized headers.

mod account;
mod account_history;
mod anchors;
mod approvals;
mod block_search;
mod blocks;
mod chunk_scan;
mod events;
mod gaps;
mod history_paths;
mod idle_streams;
mod inbox;
mod lookup;
mod new_recipients;
mod openings;
mod past_account;
mod payment_set;
mod payments;
mod period;
mod private_proofs;
mod records;
mod refusal;
mod remote_chunks;
mod repeats;
mod shard_history;
mod shard_pages;
mod stalls;
mod statement;
mod status;
mod submit;
mod summaries;
mod wait;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, limits::MIN_HEIGHT_WAIT_MS};
use basalt_types::{AccountId, Height, ShardId};

pub(crate) use blocks::BlockCache;
pub(crate) use events::EventSource;
pub(crate) use idle_streams::StreamBatch;
pub(crate) use lookup::Confirmation;
pub(crate) use submit::ClientKind;
pub(crate) use submit::SubmissionBatch;
pub(crate) use wait::StatusBatch;

use crate::{Gateway, barrier::ReadBarrier, chain_view::Head};

const MIN_HEIGHT_TIMEOUT: Duration = Duration::from_millis(MIN_HEIGHT_WAIT_MS as u64);

impl Gateway {
    /// Returns a head that is not below any height that the client has seen: at least `min_height`
    /// if the client sent one, and otherwise at least a new read barrier.
    pub(crate) async fn select_head(
        self: &Arc<Self>,
        min_height: Option<Height>,
    ) -> Result<Head, Problem> {
        let min_height = match min_height {
            Some(min_height) => min_height,
            None => self.join_batch(ReadBarrier, ()).await.ok_or_else(|| {
                let detail = "the read barrier timed out; a request with min_height needs none";
                Problem::new(ErrorCode::NodeBehind, detail)
            })?,
        };
        // Retired keys can forge the blocks that a node replays, but not the end of their epoch.
        let validators = self.spec.get_latest_validators();
        let end_height = validators.first_height().saturating_sub(1);
        let head = self.chain.wait_for_head(min_height.max(end_height), MIN_HEIGHT_TIMEOUT).await?;
        let header = &head.view.finalized.block.header;
        let is_epoch_end = || {
            let proofs = self.spec.list_epoch_proofs(header.epoch, 1);
            proofs.iter().any(|proof| proof.last_header.header == *header)
        };
        if header.epoch < validators.epoch() && !is_epoch_end() {
            let detail = format!("the node's chain does not lead to epoch {}", validators.epoch());
            return Err(Problem::new(ErrorCode::NodeBehind, detail));
        }
        Ok(head)
    }

    /// Groups the indexes of `senders` by the shard that stores each account.
    fn group_by_shard(
        &self,
        senders: impl Iterator<Item = (usize, AccountId)>,
    ) -> BTreeMap<ShardId, Vec<usize>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        senders.for_each(|(index, sender)| {
            groups.entry(self.spec.get_shard(sender)).or_default().push(index)
        });
        groups
    }
}
