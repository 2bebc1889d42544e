//! Sharing of one read barrier among concurrent requests.

use std::{sync::Arc, time::Duration};

use basalt_types::Height;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Backend;

/// Time during which requests join a barrier before it starts.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(50);
const BARRIER_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) struct ReadBarrier {
    backend: Arc<dyn Backend>,
    /// Requests whose barrier has not started. The limit on concurrent requests bounds it.
    waiters: Arc<Mutex<Vec<oneshot::Sender<Height>>>>,
}

impl ReadBarrier {
    pub fn new(backend: Arc<dyn Backend>) -> Self {
        Self { backend, waiters: Arc::default() }
    }

    /// Returns the height of a barrier that started after this call. Joining a running barrier
    /// could return a height below one that the client saw in the meantime.
    pub async fn wait_for_height(&self) -> Option<Height> {
        let (sender, receiver) = oneshot::channel();
        let is_first = {
            let mut waiters = self.waiters.lock();
            waiters.push(sender);
            waiters.len() == 1
        };
        if is_first {
            let (backend, waiters) = (self.backend.clone(), self.waiters.clone());
            tokio::spawn(async move {
                tokio::time::sleep(COLLECTION_INTERVAL).await;
                let senders = std::mem::take(&mut *waiters.lock());
                let barrier =
                    tokio::time::timeout(BARRIER_TIMEOUT, backend.wait_for_read_barrier());
                if let Ok(Some(height)) = barrier.await {
                    for sender in senders {
                        // An error means that the client has disconnected.
                        let _ = sender.send(height);
                    }
                }
            });
        }
        receiver.await.ok()
    }
}
