//! The memory of reads, in decoded bytes.
//!
//! A read reserves before it loads, and its reservations last until the end of its *scope*. It holds
//! them while it waits for more, which could deadlock, and a single height can exceed the whole budget.
//! So one scope at a time has the *overdraft*, with which it reserves any amount without a wait.
//!
//! A client may hold as much as it leaves free, and one of its routes as much as the client could still
//! add. So one route gets a third of the budget, one client half, and the next client always finds some.
//! A route's small and large reservations count separately, and each kind has a minimum share, so that
//! the programs at one address do not starve each other.
//!
//! Reservations are pinned in the pool of request and response bodies, so that all three have one limit.
//!
//! A scope must not reserve while it holds a permit that a scope with reservations can need.

use std::sync::{Arc, OnceLock};

use basalt_api::{ErrorCode, Problem};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use super::lease::{Holder, LeaseKey, LeasePool, LeaseTable, PinnedUnits};
use super::{ClientId, DOWNLOAD_QUEUE_TIMEOUT, Limit, Requester, compute_class_id};

const MAX_SMALL_BYTES: usize = 256 << 10;
/// The budget divided by this is the minimum share, while a quarter of the budget is free.
const MIN_SHARE_DIVISOR: usize = 32;

tokio::task_local! {
    static CURRENT: Arc<Scope>;
}

#[derive(Default)]
struct Scope {
    parent: Option<Arc<Scope>>,
    reservations: Mutex<Vec<Reservation>>,
    overdraft: OnceLock<OwnedSemaphorePermit>,
    /// Shared with the parent.
    overdraft_granted: Arc<Notify>,
}

impl Scope {
    /// Outside any scope, a reservation ends with the call that has made it.
    fn get_current() -> Arc<Self> {
        CURRENT.try_with(Arc::clone).unwrap_or_default()
    }

    fn has_overdraft(&self) -> bool {
        self.overdraft.get().is_some()
            || self.parent.as_ref().is_some_and(|one| one.has_overdraft())
    }
}

/// Runs `future` in a new scope. Its output must not keep much of what it has loaded.
pub(crate) fn run_in_memory_scope<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let parent = CURRENT.try_with(Arc::clone).ok();
    let overdraft_granted =
        parent.as_ref().map_or_else(Arc::default, |one| one.overdraft_granted.clone());
    let (reservations, overdraft) = Default::default();
    CURRENT.scope(Arc::new(Scope { parent, reservations, overdraft, overdraft_granted }), future)
}

#[derive(Default)]
struct Reservations {
    table: Mutex<LeaseTable>,
    released: Notify,
}

/// A part of the current client's share.
struct Share(Arc<Reservations>, LeaseKey);

impl Drop for Share {
    fn drop(&mut self) {
        self.0.table.lock().remove_holder(self.1);
        self.0.released.notify_waiters();
    }
}

/// The share is dropped last, so the pinned bytes never exceed the shares.
struct Reservation {
    pinned: PinnedUnits,
    _share: Share,
}

fn get_current_class(byte_count: usize) -> (ClientId, u64) {
    let Requester { client, route_id, .. } = Requester::get_current();
    (client, compute_class_id((route_id, byte_count <= MAX_SMALL_BYTES)))
}

/// The budget of all reads.
pub(crate) struct ReadMemory {
    pool: LeasePool,
    reservations: Arc<Reservations>,
    overdraft: Limit,
}

impl ReadMemory {
    pub fn new(pool: LeasePool) -> Self {
        let overdraft = Limit::new("read beyond the budget", 1, DOWNLOAD_QUEUE_TIMEOUT);
        Self { pool, reservations: Arc::default(), overdraft }
    }

    /// Reserves `byte_count` for the current scope.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Result<(), Problem> {
        let scope = Scope::get_current();
        let reservation = self.wait_for_reservation(&scope, byte_count).await?;
        scope.reservations.lock().extend(reservation);
        Ok(())
    }

    /// Returns the result of `load`, whose size is known only afterwards, and reserves that size for the
    /// current scope. A value that exceeds `expected_bytes` and the client's share is dropped, and loaded
    /// again once it has its reservation.
    pub async fn load_value<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        mut expected_bytes: usize,
        load: impl Fn() -> F,
        count_bytes: impl Fn(&T) -> usize,
    ) -> Result<T, Problem> {
        let scope = Scope::get_current();
        loop {
            let mut reservation = self.wait_for_reservation(&scope, expected_bytes).await?;
            // Boxing keeps the futures of all callers small.
            let value = Box::pin(load()).await?;
            let byte_count = count_bytes(&value);
            if byte_count <= expected_bytes {
                if let Some(Reservation { pinned, _share: share }) = &mut reservation {
                    pinned.shrink_to(byte_count);
                    let smaller =
                        self.insert_share(&mut self.reservations.table.lock(), byte_count);
                    *share = smaller;
                }
            } else if let Some(share) = self.try_take_share(byte_count - expected_bytes) {
                let excess = self.pin_share(share, byte_count - expected_bytes).await;
                scope.reservations.lock().push(excess);
            } else if !scope.has_overdraft() {
                // A peer whose replies keep growing causes only a few attempts.
                expected_bytes = byte_count.max(2 * expected_bytes);
                continue;
            }
            scope.reservations.lock().extend(reservation);
            return Ok(value);
        }
    }

    /// Returns `None` if the overdraft covers `byte_count`.
    async fn wait_for_reservation(
        &self,
        scope: &Scope,
        byte_count: usize,
    ) -> Result<Option<Reservation>, Problem> {
        let Some(share) = self.wait_for_share(scope, byte_count).await? else { return Ok(None) };
        Ok(Some(self.pin_share(share, byte_count).await))
    }

    async fn pin_share(&self, share: Share, byte_count: usize) -> Reservation {
        Reservation { pinned: self.pool.pin_units(byte_count).await, _share: share }
    }

    async fn wait_for_share(
        &self,
        scope: &Scope,
        byte_count: usize,
    ) -> Result<Option<Share>, Problem> {
        let share = self.try_take_share(byte_count);
        if share.is_some() || scope.has_overdraft() {
            return Ok(share);
        }
        let wait_for_release = async {
            // A release wakes only one read of each class.
            let (client, class_id) = get_current_class(byte_count);
            let _guard = self.overdraft.lock_class_queue(client, class_id).await;
            loop {
                let released = self.reservations.released.notified();
                match self.try_take_share(byte_count) {
                    Some(share) => return share,
                    None => released.await,
                }
            }
        };
        // A concurrent reservation of this scope or of an outer one may get the overdraft.
        let wait_for_shared_overdraft = async {
            loop {
                let granted = scope.overdraft_granted.notified();
                if scope.has_overdraft() {
                    return;
                }
                granted.await;
            }
        };
        Box::pin(async {
            tokio::select! {
                biased;
                share = wait_for_release => Ok(Some(share)),
                () = wait_for_shared_overdraft => Ok(None),
                permit = self.overdraft.acquire() => {
                    _ = scope.overdraft.set(permit.map_err(|_| self.build_problem())?);
                    scope.overdraft_granted.notify_waiters();
                    Ok(None)
                }
            }
        })
        .await
    }

    fn try_take_share(&self, byte_count: usize) -> Option<Share> {
        let (client, class_id) = get_current_class(byte_count);
        let capacity = self.pool.get_max_pinned_count();
        let mut table = self.reservations.table.lock();
        let (client_bytes, class_bytes) = table.count_units(client, class_id);
        let [total_bytes, client_bytes, class_bytes] =
            [table.unit_count, client_bytes, class_bytes].map(|sum| sum.saturating_add(byte_count));
        let has_share =
            total_bytes.saturating_add(client_bytes).saturating_add(class_bytes) <= capacity;
        let has_minimum =
            class_bytes <= capacity / MIN_SHARE_DIVISOR && total_bytes <= capacity / 4 * 3;
        (has_share || has_minimum).then(|| self.insert_share(&mut table, byte_count))
    }

    /// Ignores the limits.
    fn insert_share(&self, table: &mut LeaseTable, byte_count: usize) -> Share {
        let (client, class_id) = get_current_class(byte_count);
        let holder = Holder { unit_count: byte_count, eviction: Default::default() };
        Share(self.reservations.clone(), table.insert_holder(client, class_id, holder))
    }

    fn build_problem(&self) -> Problem {
        let detail = format!(
            "the node is at its limit of {} bytes for reads",
            self.pool.get_max_pinned_count()
        );
        Problem::new(ErrorCode::Overloaded, detail)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use basalt_types::PeerId;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const CAPACITY: usize = 3000;
    const STEP: Duration = Duration::from_millis(10);

    fn create_memory() -> ReadMemory {
        ReadMemory::new(LeasePool::new(CAPACITY, CAPACITY, Default::default()))
    }

    fn run_read<F: Future>(peer: u16, route_id: u64, read: F) -> impl Future<Output = F::Output> {
        let requester = Requester { route_id, ..Requester::new(ClientId::Peer(PeerId(peer))) };
        requester.run_future(async { run_in_memory_scope(read).await })
    }

    #[tokio::test(start_paused = true)]
    async fn growing_reads_of_unknown_size_all_finish_within_their_share() {
        const VALUE_BYTES: usize = 200;
        let memory = create_memory();
        let (held_bytes, peak_bytes) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let read_values = async || {
            for _ in 0..4 {
                memory.load_value(10, async || Ok(()), |()| VALUE_BYTES).await.unwrap();
                peak_bytes.fetch_max(held_bytes.fetch_add(VALUE_BYTES, Relaxed), Relaxed);
                sleep(STEP).await;
            }
            held_bytes.fetch_sub(4 * VALUE_BYTES, Relaxed);
        };
        join_all((0..50).map(|_| run_read(0, 0, read_values()))).await;
        assert!(peak_bytes.load(Relaxed) + VALUE_BYTES <= CAPACITY / 3 + 4 * VALUE_BYTES);
        assert_eq!(memory.reservations.table.lock().unit_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn read_above_the_capacity_succeeds_alone_with_its_nested_scopes() {
        let memory = create_memory();
        let read = async {
            futures::try_join!(memory.reserve_bytes(CAPACITY), memory.reserve_bytes(CAPACITY))?;
            run_in_memory_scope(memory.reserve_bytes(10 * CAPACITY)).await
        };
        assert_eq!(run_read(0, 0, read).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn small_read_passes_a_flood_of_its_own_client_on_many_routes() {
        let memory = create_memory();
        let hold_bytes = async || {
            _ = memory.reserve_bytes(100).await;
            sleep(2 * DOWNLOAD_QUEUE_TIMEOUT).await;
        };
        let flood = join_all((0..50).map(|index| run_read(0, index % 10, hold_bytes())));
        let small_read = run_read(0, 10, memory.reserve_bytes(CAPACITY / MIN_SHARE_DIVISOR));
        assert_eq!(futures::join!(flood, small_read).1, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn flood_is_refused_and_delays_no_other_client_or_route() {
        let memory = create_memory();
        let hold_bytes = async || {
            memory.reserve_bytes(100).await?;
            sleep(2 * DOWNLOAD_QUEUE_TIMEOUT).await;
            Ok(())
        };
        let flood = join_all((0..50).map(|_| run_read(0, 0, hold_bytes())));
        let others = async {
            sleep(STEP).await;
            let started_at = Instant::now();
            run_read(1, 0, memory.reserve_bytes(CAPACITY / 5)).await.unwrap();
            run_read(0, 1, memory.reserve_bytes(CAPACITY / 10)).await.unwrap();
            assert_eq!(started_at.elapsed(), Duration::ZERO);
        };
        let (results, ()) = futures::join!(flood, others);
        let refusal = Err(memory.build_problem());
        // Ten reads fit the route's share, and one has the overdraft.
        assert_eq!(results.iter().filter(|&result| *result != refusal).count(), 11);
    }
}
