//! Bounds the connections of a [`crate::NodePool`] by the process's limit of open files.
//!
//! Each request over HTTP/1.1 needs a connection. Further requests wait for a permit, within the
//! deadline of their call.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A greater or absent limit of open files counts as this one.
const MAX_FILE_COUNT: u64 = 1 << 20;

tokio::task_local! {
    static PERMITS: Arc<Semaphore>;
}

/// A quarter of the files for requests that wait for a block, an eighth for the others, which
/// therefore never queue behind them, and a quarter for idle connections.
pub(crate) struct RequestLimits {
    long_waits: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    pub idle_connection_count: usize,
}

impl RequestLimits {
    pub fn from_file_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(MAX_FILE_COUNT);
        let eighth = (limit.min(MAX_FILE_COUNT) as usize).div_ceil(8);
        let [long_waits, reads] = [2 * eighth, eighth].map(|count| Semaphore::new(count).into());
        Self { long_waits, reads, idle_connection_count: 2 * eighth }
    }

    /// Runs `call`, whose requests then each [acquire a permit](acquire_permit).
    pub fn limit_requests<F: Future>(
        &self,
        is_long_wait: bool,
        call: F,
    ) -> impl Future<Output = F::Output> {
        PERMITS.scope(if is_long_wait { &self.long_waits } else { &self.reads }.clone(), call)
    }
}

/// Waits until the enclosing call of a pool, if there is one, may send a further request.
pub(crate) async fn acquire_permit() -> Option<OwnedSemaphorePermit> {
    PERMITS.try_with(Arc::clone).ok()?.acquire_owned().await.ok()
}
