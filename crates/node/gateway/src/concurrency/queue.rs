//! Permits for work that the node finishes by itself, granted round-robin.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use basalt_api::{ErrorCode, Problem};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use super::{ClientId, Requester, report_internal_error};

#[derive(PartialEq, Eq, Hash)]
enum QueueKey {
    Requester(u64),
    Route(ClientKey, u64),
    Client(ClientKey),
    /// Independent of the wait for a permit.
    Separate(ClientId, u64),
}

/// Expensive requesters are polled late, so the client's other ones do not queue behind them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ClientKey {
    client: ClientId,
    is_expensive: bool,
}

/// A named number of permits. Waiting clients alternate, as do the routes of each client and the
/// requesters of each route.
pub(crate) struct Limit {
    name: &'static str,
    permit_count: usize,
    queue_timeout: Duration,
    semaphore: Arc<Semaphore>,
    queues: Mutex<HashMap<QueueKey, Weak<AsyncMutex<()>>>>,
}

impl Limit {
    pub(super) fn new(name: &'static str, permit_count: usize, queue_timeout: Duration) -> Self {
        let semaphore = Arc::new(Semaphore::new(permit_count));
        Self { name, permit_count, queue_timeout, semaphore, queues: Mutex::default() }
    }

    /// Takes one permit, or fails after `queue_timeout`.
    pub async fn acquire(&self) -> Result<OwnedSemaphorePermit, Problem> {
        if let Ok(permit) = self.semaphore.clone().try_acquire_owned() {
            return Ok(permit);
        }
        // Boxing keeps the futures of all callers small.
        let permit = Box::pin(tokio::time::timeout(self.queue_timeout, self.wait_for_permit()));
        permit.await.map_err(|_| {
            let detail = format!("the node is at its limit of {} {}", self.permit_count, self.name);
            Problem::new(ErrorCode::Overloaded, detail)
        })
    }

    /// Runs `job` on a blocking thread. The job keeps its permit even if the request is cancelled.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let permit = self.acquire().await?;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job()
        });
        task.await.map_err(report_internal_error)?
    }

    /// Passes four FIFO queues. Only the first waiter of one queue enters the next, so the
    /// semaphore has one waiter for each client.
    pub(super) async fn wait_for_permit(&self) -> OwnedSemaphorePermit {
        let Requester { id, client, route_id, is_expensive, .. } = Requester::get_current();
        let client = ClientKey { client, is_expensive };
        let _requester_guard = self.get_queue(QueueKey::Requester(id)).lock_owned().await;
        let _route_guard = self.get_queue(QueueKey::Route(client, route_id)).lock_owned().await;
        let _client_guard = self.get_queue(QueueKey::Client(client)).lock_owned().await;
        self.semaphore.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Passes a FIFO queue that does not lead to a permit.
    pub(super) async fn lock_class_queue(
        &self,
        client: ClientId,
        class_id: u64,
    ) -> OwnedMutexGuard<()> {
        self.get_queue(QueueKey::Separate(client, class_id)).lock_owned().await
    }

    fn get_queue(&self, key: QueueKey) -> Arc<AsyncMutex<()>> {
        let mut queues = self.queues.lock();
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
        }
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::PeerId;
    use futures::future::join_all;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    #[tokio::test(start_paused = true)]
    async fn refuses_only_while_all_permits_are_taken() {
        let limit = Limit::new("items", 1, TIMEOUT);
        let permit = limit.acquire().await.unwrap();
        let expected = Problem::new(ErrorCode::Overloaded, "the node is at its limit of 1 items");
        assert_eq!(limit.acquire().await.unwrap_err(), expected);
        drop(permit);
        assert!(limit.acquire().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn alternates_between_clients_routes_and_requesters() {
        let (limit, order) = (Limit::new("items", 1, TIMEOUT), Mutex::new(Vec::new()));
        let create_requester = |peer| Requester::new(ClientId::Peer(PeerId(peer)));
        let mut waiters = vec![("one connection", create_requester(0)); 100];
        waiters.extend((0..100).map(|_| ("many connections", create_requester(1))));
        waiters.extend([("last", create_requester(0)), ("last", create_requester(2))]);
        waiters.push(("last", Requester { route_id: 1, ..create_requester(1) }));
        let hold_permit = async |name| {
            let _permit = limit.acquire().await.unwrap();
            order.lock().push(name);
            tokio::time::sleep(Duration::from_millis(1)).await;
        };
        join_all(waiters.into_iter().map(|(name, waiter)| waiter.run_future(hold_permit(name))))
            .await;
        assert_eq!(order.lock()[..8].iter().filter(|name| **name == "last").count(), 3);
    }
}
