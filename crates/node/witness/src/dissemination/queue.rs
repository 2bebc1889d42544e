//! The order in which a relay forwards parts: the shard that has sent the fewest bytes goes first.
//!
//! Connections send in FIFO order, so a shard that has used its quantum waits here until the link
//! should be idle. Another shard's first parts then queue behind at most one quantum of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basalt_kernel::Timers;
use basalt_types::ShardId;

/// A shard's parts do not wait until it has sent this much: a full part for a usual committee.
const QUANTUM_BYTES: usize = 4 << 20;
/// The assumed link rate of 1 Gbit/s.
const NANOSECONDS_PER_BYTE: u64 = 8;

/// The parts of one height. Each shard's relay allowance bounds their number.
pub(super) struct RelayQueue<T> {
    /// Each part with the size of all its copies. No queue is empty.
    queues: BTreeMap<ShardId, VecDeque<(T, usize)>>,
    sent_bytes: BTreeMap<ShardId, usize>,
    busy_until: Duration,
}

impl<T> Default for RelayQueue<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), sent_bytes: BTreeMap::new(), busy_until: Duration::ZERO }
    }
}

impl<T> RelayQueue<T> {
    pub fn push_part(&mut self, shard: ShardId, part: T, byte_count: usize) {
        self.queues.entry(shard).or_default().push_back((part, byte_count));
    }

    pub fn retain_shards(&mut self, is_kept: impl Fn(ShardId) -> bool) {
        self.queues.retain(|&shard, _| is_kept(shard));
    }

    /// Returns the next part if it is due, and otherwise arms the timer for it.
    pub fn poll_part(&mut self, timers: &mut Timers) -> Option<T> {
        let (&shard, queue) =
            self.queues.iter_mut().min_by_key(|(shard, _)| self.sent_bytes.get(shard))?;
        let sent_bytes = self.sent_bytes.entry(shard).or_default();
        if *sent_bytes >= QUANTUM_BYTES && timers.poll_deadline(self.busy_until).is_pending() {
            return None;
        }
        let (part, byte_count) = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&shard);
        }
        *sent_bytes += byte_count;
        self.busy_until = self.busy_until.max(timers.now())
            + Duration::from_nanos(NANOSECONDS_PER_BYTE * byte_count as u64);
        Some(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use basalt_kernel::Now;

    fn list_due_parts(queue: &mut RelayQueue<u8>, time_ms: u64) -> Vec<u8> {
        let mut timers =
            Timers::new(Now { monotonic: Duration::from_millis(time_ms), unix_ms: 0 }, 1000);
        std::iter::from_fn(|| queue.poll_part(&mut timers)).collect()
    }

    #[test]
    fn later_shard_overtakes_a_backlog_and_then_alternates_with_it() {
        // Each part occupies the link for 40 ms.
        let mut queue = RelayQueue::default();
        (0..9).for_each(|part| queue.push_part(ShardId(0), part, 5_000_000));
        assert_eq!(list_due_parts(&mut queue, 0), [0]);
        (10..12).for_each(|part| queue.push_part(ShardId(1), part, 5_000_000));
        for (time_ms, expected) in
            [(1, &[10][..]), (79, &[]), (80, &[1]), (120, &[11]), (160, &[2]), (200, &[3])]
        {
            assert_eq!(list_due_parts(&mut queue, time_ms), expected, "time_ms={time_ms}");
        }
    }
}
