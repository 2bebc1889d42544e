//! Bounds the connections of a [`crate::NodePool`] by the process's limit of open files.
//!
//! Each request over HTTP/1.1 needs a connection. Further requests wait for a permit, within the
//! deadline of their call.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A greater or absent limit of open files counts as this one.
const MAX_FILE_COUNT: u64 = 1 << 20;

/// One node gets at most this fraction of the permits, or its equal share among fewer nodes, so that
/// the requests to a silent one leave permits for the others.
const NODE_SHARE_DIVISOR: usize = 4;

/// The permits of one node, and those of all.
type Permits = [Arc<Semaphore>; 2];

tokio::task_local! {
    static PERMITS: Permits;
}

/// A quarter of the files for requests that wait for a block, an eighth for the others, which
/// therefore never queue behind them, and a quarter for idle connections.
pub(crate) struct RequestLimits {
    /// By node index, like `reads`.
    long_waits: Vec<Permits>,
    reads: Vec<Permits>,
    pub idle_connection_count: usize,
}

impl RequestLimits {
    pub fn from_file_limit(node_count: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(MAX_FILE_COUNT);
        Self::new(limit.min(MAX_FILE_COUNT) as usize, node_count)
    }

    fn new(file_count: usize, node_count: usize) -> Self {
        let eighth = file_count.div_ceil(8);
        let [long_waits, reads] = [2 * eighth, eighth].map(|count| {
            let (shared, share) = (
                Arc::new(Semaphore::new(count)),
                count.div_ceil(node_count.min(NODE_SHARE_DIVISOR)),
            );
            (0..node_count).map(|_| [Semaphore::new(share).into(), shared.clone()]).collect()
        });
        Self { long_waits, reads, idle_connection_count: 2 * eighth }
    }

    /// Runs `call`, whose requests then each [acquire a permit](acquire_permit).
    pub fn limit_requests<F: Future>(
        &self,
        node_index: usize,
        is_long_wait: bool,
        call: F,
    ) -> impl Future<Output = F::Output> {
        PERMITS.scope(
            if is_long_wait { &self.long_waits } else { &self.reads }[node_index].clone(),
            call,
        )
    }
}

/// Waits until the enclosing call of a pool, if there is one, may send a further request.
pub(crate) async fn acquire_permit() -> Option<[OwnedSemaphorePermit; 2]> {
    let [node, shared] = PERMITS.try_with(Permits::clone).ok()?;
    Some([node.acquire_owned().await.ok()?, shared.acquire_owned().await.ok()?])
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn requests_to_a_silent_node_leave_permits_for_the_others() {
        let limits = RequestLimits::new(1024, 5);
        let take_all = |index| {
            let take_permit =
                || limits.limit_requests(index, false, acquire_permit()).now_or_never();
            Vec::from_iter(std::iter::from_fn(take_permit))
        };
        let permits = [0, 1, 2, 3, 4].map(take_all);
        assert_eq!(permits.each_ref().map(Vec::len), [32, 32, 32, 32, 0]);
    }
}
