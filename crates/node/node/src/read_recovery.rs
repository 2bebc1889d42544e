//! Stops a node that is stalled after it started without data that it can read now.
//!
//! A node reads its vote record and derives its head only at a start. If read errors hid them from a
//! third of stake, no peer can supply them, and only a restart resumes the chain.

use std::{sync::Arc, time::Duration};

use basalt_store::Store;

use crate::NodeError;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Returns once such data has become readable, and no higher block is stored in `POLL_INTERVAL`.
pub(crate) async fn wait_for_required_restart(store: Arc<Store>) -> NodeError {
    loop {
        let polled_store = store.clone();
        let poll = tokio::task::spawn_blocking(move || polled_store.poll_recovered_data());
        let has_recovered_data = match poll.await {
            Ok(Ok(has_recovered_data)) => has_recovered_data,
            Ok(Err(error)) => return error.into(),
            // The runtime is shutting down.
            Err(_) => false,
        };
        let last_height = store.blocks().get_last_key();
        tokio::time::sleep(POLL_INTERVAL).await;
        if has_recovered_data && store.blocks().get_last_key() == last_height {
            return NodeError::RestartRequired;
        }
    }
}

#[cfg(test)]
mod tests {
    use basalt_store::{MemoryFileSystem, StoreOptions};
    use basalt_types::Hash;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requires_a_restart_once_the_vote_record_is_readable_again() {
        let files = Arc::new(MemoryFileSystem::new());
        let open_store =
            || Store::open(files.clone(), &Hash::default(), &[], StoreOptions::default()).unwrap();
        open_store().votes().write_synced(&[1]).unwrap();
        files.fail_reads("votes", 0..usize::MAX).unwrap();
        let mut restart = std::pin::pin!(wait_for_required_restart(Arc::new(open_store())));
        assert!(timeout(10 * POLL_INTERVAL, &mut restart).await.is_err());
        files.fail_reads("votes", 0..0).unwrap();
        let result = timeout(3 * POLL_INTERVAL, restart).await;
        assert!(matches!(result, Ok(NodeError::RestartRequired)), "{result:?}");
    }
}
