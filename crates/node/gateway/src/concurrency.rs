//! The concurrency limits of a node's API. Past a limit, a request gets `overloaded`.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Maximum time that a request waits for a limit that has a queue.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

/// A named number of permits.
pub(crate) struct Limit {
    name: &'static str,
    permit_count: usize,
    semaphore: Arc<Semaphore>,
}

impl Limit {
    fn new(name: &'static str, permit_count: usize) -> Self {
        Self { name, permit_count, semaphore: Arc::new(Semaphore::new(permit_count)) }
    }

    /// Takes `count` permits, or fails at once.
    pub fn try_acquire(&self, count: u32) -> Result<OwnedSemaphorePermit, Problem> {
        self.semaphore.clone().try_acquire_many_owned(count).map_err(|_| self.build_problem())
    }

    /// Takes one permit, or fails after [`QUEUE_TIMEOUT`].
    pub async fn acquire(&self) -> Result<OwnedSemaphorePermit, Problem> {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, self.semaphore.clone().acquire_owned());
        permit.await.ok().and_then(Result::ok).ok_or_else(|| self.build_problem())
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

    fn build_problem(&self) -> Problem {
        let detail = format!("the node is at its limit of {} {}", self.permit_count, self.name);
        Problem::new(ErrorCode::Overloaded, detail)
    }
}

pub(crate) struct Limits {
    pub connections: Limit,
    pub requests: Limit,
    pub body_bytes: Limit,
    pub streams: Limit,
    /// Requests whose response can have megabytes: chunks, snapshot parts and checkpoints.
    pub downloads: Limit,
    pub disk_reads: Limit,
    pub state_replays: Limit,
    /// Searches that ask many validators at once.
    pub block_searches: Limit,
    pub incoming_queries: Limit,
    pub outgoing_queries: Limit,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: Limit::new("connections", 8192),
            requests: Limit::new("concurrent requests", 4096),
            body_bytes: Limit::new("bytes of request bodies", 64 << 20),
            streams: Limit::new("event streams", 256),
            downloads: Limit::new("concurrent downloads", 32),
            disk_reads: Limit::new("concurrent disk reads", 8),
            state_replays: Limit::new("concurrent replay of a past state", 1),
            block_searches: Limit::new("concurrent search for a block", 1),
            incoming_queries: Limit::new("queries from peers", 2048),
            outgoing_queries: Limit::new("queries to peers", 1024),
        }
    }
}

/// Checks the length of the list `field` of a request.
pub(crate) fn check_item_count(
    field: &str,
    item_count: usize,
    max_count: usize,
) -> Result<(), Problem> {
    if item_count <= max_count {
        return Ok(());
    }
    let detail = format!("{field} has {item_count} items, the limit is {max_count}");
    Err(Problem::new(ErrorCode::RequestTooLarge, detail))
}

/// Logs `error`, which may name local paths, and returns a problem without its text.
pub(crate) fn report_internal_error(error: impl std::fmt::Display) -> Problem {
    tracing::error!(%error, "an API request failed");
    Problem::new(ErrorCode::Internal, "the node's log has the cause")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_only_while_all_permits_are_taken() {
        let limit = Limit::new("items", 3);
        let permit = limit.try_acquire(3).unwrap();
        let expected = Problem::new(ErrorCode::Overloaded, "the node is at its limit of 3 items");
        assert_eq!(limit.try_acquire(1).unwrap_err(), expected);
        drop(permit);
        assert!(limit.try_acquire(1).is_ok());
    }
}
