//! Sharing of one read barrier among concurrent requests.

use std::{sync::Arc, time::Duration};

use basalt_types::Height;

use crate::Gateway;
use crate::concurrency::{Batch, Batcher, Member};

const BARRIER_TIMEOUT: Duration = Duration::from_secs(8);

/// A request never joins a running barrier, which could return a height below one that its client
/// has seen in the meantime.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ReadBarrier;

impl Batch for ReadBarrier {
    type Item = ();
    type Output = Height;

    const MIN_INTERVAL: Duration = Duration::from_millis(10);

    fn get_batcher(gateway: &Gateway) -> &Batcher<Self> {
        &gateway.barriers
    }

    async fn process_members(self, gateway: Arc<Gateway>, members: Vec<Member<Self>>) {
        let barrier = gateway.backend.wait_for_read_barrier();
        if let Ok(Some(height)) = tokio::time::timeout(BARRIER_TIMEOUT, barrier).await {
            members.into_iter().for_each(|((), sender)| _ = sender.send(height));
        }
    }
}
