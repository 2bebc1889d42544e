//! Concurrency helpers.

use std::num::NonZeroUsize;

use futures::{FutureExt, future::BoxFuture};
use tokio::task::JoinHandle;

/// Runs `future` as its own task, which is cancelled when the returned future is dropped.
pub(crate) fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    let (task, output) = future.remote_handle();
    // Polling `output` panics if a runtime shutdown has dropped `task`, so join the task first.
    join_task(tokio::spawn(task)).then(|()| output).boxed()
}

/// Runs `work` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

async fn join_task<T>(handle: JoinHandle<T>) -> T {
    match handle.await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and will drop the calling task.
        Err(Err(_)) => std::future::pending().await,
    }
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::channel::oneshot;
    use tokio::runtime::Runtime;

    use super::*;

    #[test]
    fn task_stays_pending_after_runtime_shutdown() {
        let runtime = Runtime::new().unwrap();
        let task = {
            let _guard = runtime.enter();
            spawn_task(pending::<()>())
        };
        drop(runtime);
        assert_eq!(task.now_or_never(), None);
    }

    #[tokio::test]
    async fn dropping_the_future_cancels_the_task() {
        let (sender, receiver) = oneshot::channel::<()>();
        drop(spawn_task(async move {
            let _sender = sender;
            pending::<()>().await;
        }));
        assert_eq!(receiver.await, Err(oneshot::Canceled));
    }
}
