//! Combines the work of concurrent requests.

use std::collections::hash_map::{Entry, HashMap};
use std::{hash::Hash, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::run_in_memory_scope;
use crate::Gateway;

/// An item with the channel for its result. The channel is closed once its request has ended.
pub(crate) type Member<B> = (<B as Batch>::Item, oneshot::Sender<<B as Batch>::Output>);

/// One kind of shared work. Items with equal values of this type are processed together.
pub(crate) trait Batch: Copy + Eq + Hash + Send + Sync + 'static {
    type Item: Send;
    type Output: Send;

    /// The minimum time between the starts of equal batches. The first one starts at once.
    const MIN_INTERVAL: Duration;
    /// More items form several concurrent batches.
    const MAX_ITEM_COUNT: usize = usize::MAX;

    fn get_batcher(gateway: &Gateway) -> &Batcher<Self>;

    /// Returns whether the batch can start. It must wait for some time before it returns false.
    fn wait_for_start(self, _gateway: &Gateway) -> impl Future<Output = bool> + Send {
        async { true }
    }

    /// Runs after all `members` have joined, in a task that no request can cancel.
    fn process_members(
        self,
        gateway: Arc<Gateway>,
        members: Vec<Member<Self>>,
    ) -> impl Future<Output = ()> + Send;
}

/// The members whose batches have not started. The limit on connections bounds their number.
pub(crate) struct Batcher<B: Batch>(Mutex<HashMap<B, Vec<Member<B>>>>);

impl<B: Batch> Default for Batcher<B> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl Gateway {
    /// Returns the result for `item` of a `batch` that starts after this call, if it gives one.
    pub(crate) async fn join_batch<B: Batch>(
        self: &Arc<Self>,
        batch: B,
        item: B::Item,
    ) -> Option<B::Output> {
        let (sender, receiver) = oneshot::channel();
        self.add_members(batch, [(item, sender)]);
        receiver.await.ok()
    }

    pub(crate) fn add_members<B: Batch>(
        self: &Arc<Self>,
        batch: B,
        members: impl IntoIterator<Item = Member<B>>,
    ) {
        match B::get_batcher(self).0.lock().entry(batch) {
            Entry::Occupied(entry) => entry.into_mut().extend(members),
            Entry::Vacant(entry) => {
                entry.insert(Vec::from_iter(members));
                tokio::spawn(self.clone().start_batches(batch));
            }
        }
    }

    /// Starts batches until `batch` has no members, and then removes its entry.
    async fn start_batches<B: Batch>(self: Arc<Self>, batch: B) {
        loop {
            let can_start = batch.wait_for_start(&self).await;
            let mut members = {
                let mut batches = B::get_batcher(&self).0.lock();
                let members = batches.get_mut(&batch).expect("only this task removes the entry");
                members.retain(|(_, sender)| !sender.is_closed());
                if members.is_empty() {
                    batches.remove(&batch);
                    return;
                }
                if !can_start {
                    continue;
                }
                std::mem::take(members)
            };
            while members.len() > B::MAX_ITEM_COUNT {
                let excess = members.split_off(members.len() - B::MAX_ITEM_COUNT);
                tokio::spawn(run_in_memory_scope(batch.process_members(self.clone(), excess)));
            }
            tokio::spawn(run_in_memory_scope(batch.process_members(self.clone(), members)));
            tokio::time::sleep(B::MIN_INTERVAL).await;
        }
    }
}
