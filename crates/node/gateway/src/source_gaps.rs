//! The heights that other nodes have recently lacked. A route asks those nodes last, so a read of
//! pruned history goes straight to an archive. An error still needs a new answer from each of them.

use std::{num::NonZeroUsize, time::Duration};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{Height, ShardId};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::sources::Source;

/// A node that has backfilled its gap is asked first again after this time.
const GAP_LIFETIME: Duration = Duration::from_secs(30);
const MAX_GAP_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// A gap with the time of its expiry.
type Gap = (HeightRange, Instant);

/// The latest gap of each source in each shard.
pub(crate) struct SourceGaps(Mutex<LruCache<(Source, ShardId), Gap>>);

impl Default for SourceGaps {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_GAP_COUNT)))
    }
}

impl SourceGaps {
    /// Records the gap that `source` has named in `problem`, if any.
    pub fn record_problem(&self, source: Source, shard: ShardId, problem: &Problem) {
        if let Some(gap) = &problem.missing_heights
            && problem.code == ErrorCode::NotRetained
            && source != Source::Local
        {
            self.0.lock().put((source, shard), (**gap, Instant::now() + GAP_LIFETIME));
        }
    }

    pub fn lacks_height(&self, source: Source, shard: ShardId, height: Height) -> bool {
        self.0.lock().peek(&(source, shard)).is_some_and(|(gap, expires_at)| {
            (gap.first..=gap.last).contains(&height) && Instant::now() < *expires_at
        })
    }
}
