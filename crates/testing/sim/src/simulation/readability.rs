//! How long a node lacks the counted batches of its shards, and so cannot answer a balance read.

use std::collections::BTreeSet;
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_types::{BatchId, ShardId};

/// The batches that one process has reported.
#[derive(Default)]
pub(super) struct Readability {
    verified: BTreeSet<BatchId>,
    /// The counted batches at the head that the process lacks.
    missing: BTreeSet<BatchId>,
    /// When each block became the head whose reads still wait.
    waiting_since: Vec<Duration>,
}

impl Readability {
    /// Records the head of a process that stores `shards`, and adds the ended `waits`.
    pub fn observe_head(
        &mut self,
        now: Duration,
        head: &ChainHead,
        shards: impl Iterator<Item = ShardId>,
        waits: &mut Vec<Duration>,
    ) {
        let counted = shards.flat_map(|shard| head.ledger().list_counted_batches(shard));
        self.missing =
            counted.map(|batch| batch.id).filter(|id| !self.verified.contains(id)).collect();
        self.waiting_since.push(now);
        self.end_waits(now, waits);
    }

    pub fn observe_batch(&mut self, now: Duration, id: BatchId, waits: &mut Vec<Duration>) {
        self.verified.insert(id);
        if self.missing.remove(&id) {
            self.end_waits(now, waits);
        }
    }

    fn end_waits(&mut self, now: Duration, waits: &mut Vec<Duration>) {
        if self.missing.is_empty() {
            waits.extend(self.waiting_since.drain(..).map(|start| now - start));
        }
    }

    /// Iterates over the durations of the waits that have not ended.
    pub fn iter_open_waits(&self, now: Duration) -> impl Iterator<Item = Duration> {
        self.waiting_since.iter().map(move |&start| now - start)
    }
}

impl super::Simulation {
    /// Returns how long each honest node has lacked a counted batch after each of its blocks since the
    /// last call, in ascending order. A wait that has not ended counts with its duration so far.
    pub fn take_read_waits(&mut self) -> Vec<Duration> {
        let mut waits = std::mem::take(&mut self.read_waits);
        for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            waits.extend(process.readability.iter_open_waits(self.now));
        }
        waits.sort();
        waits
    }
}
