//! Lists a sender's transactions from the verified chunks of its shard.

use basalt_api::Cursor;
use basalt_client::{Client, ClientError};
use basalt_types::{AccountId, Height, Outcome, Transaction, TransactionId};
use futures::{Stream, StreamExt, stream};

/// Number of heights that are downloaded concurrently.
const PREFETCH_BLOCK_COUNT: usize = 8;

pub struct SentTransaction {
    pub cursor: Cursor,
    pub id: TransactionId,
    pub transaction: Transaction,
    pub outcome: Outcome,
}

type Page = Result<Vec<SentTransaction>, ClientError>;

/// Treats every height as one without records, so that no lock pointer is followed.
pub trait Scan {
    fn stream_sent_transactions(
        &self,
        sender: AccountId,
        from: Height,
        to: Height,
    ) -> impl Stream<Item = Page> + Send;

    async fn find_first_record_height(&self) -> Result<Option<Height>, ClientError> {
        Ok(None)
    }

    async fn list_locks(&self, _: AccountId, _: Height, _: Height) -> Page {
        unreachable!("no height has records")
    }

    async fn find_height_before(&self, _: u64) -> Result<Height, ClientError> {
        unreachable!("no height has records")
    }
}

impl Scan for Client {
    fn stream_sent_transactions(
        &self,
        sender: AccountId,
        from: Height,
        to: Height,
    ) -> impl Stream<Item = Page> + Send {
        let read_height = move |height| async move {
            let block = self.get_block(Height(height)).await?;
            let body = match block.body.find_chunk(self.spec().get_shard(sender)) {
                Some(included) if included.header.transaction_count > 0 => {
                    self.get_chunk(&included.header).await?.body
                }
                _ => Default::default(),
            };
            let executions =
                body.transactions.into_iter().map(|signed| signed.transaction).zip(body.outcomes);
            let sent = executions.filter(|(transaction, _)| transaction.from == sender);
            let cursor = Cursor { height: Height(height), index: 0 };
            Ok(Vec::from_iter(sent.map(|(transaction, outcome)| SentTransaction {
                cursor,
                id: transaction.compute_id(self.spec().chain_id()),
                transaction,
                outcome,
            })))
        };
        stream::iter(from.0..=to.0).map(read_height).buffered(PREFETCH_BLOCK_COUNT)
    }
}
