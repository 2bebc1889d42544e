//! Threads of one scheduling class that share a FIFO queue.
//!
//! Idle threads sleep at once. The spinning of general-purpose pools and channels wastes CPU time
//! when several nodes share a core.

use std::{
    collections::VecDeque,
    io,
    ops::ControlFlow,
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::{Condvar, Mutex};

use crate::scheduling::SchedulingClass;

struct WorkQueue<T> {
    /// `None` once the queue is closed.
    items: Mutex<Option<VecDeque<T>>>,
    changed: Condvar,
}

impl<T> WorkQueue<T> {
    fn wait_for_item(&self) -> Option<T> {
        let mut items = self.items.lock();
        self.changed.wait_while(&mut items, |items| items.as_ref().is_some_and(VecDeque::is_empty));
        items.as_mut()?.pop_front()
    }

    fn close(&self) {
        *self.items.lock() = None;
        self.changed.notify_all();
    }
}

/// Dropping the pool discards the queued items and waits for those in progress.
pub(crate) struct ThreadPool<T> {
    queue: Arc<WorkQueue<T>>,
    threads: Vec<JoinHandle<()>>,
}

impl<T: Send + 'static> ThreadPool<T> {
    /// Starts the threads. After `handle_item` returns `Break`, the pool starts no further item.
    pub fn start(
        name: &str,
        thread_count: usize,
        class: SchedulingClass,
        handle_item: impl Fn(T) -> ControlFlow<()> + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let queue = WorkQueue { items: Mutex::new(Some(VecDeque::new())), changed: Condvar::new() };
        let mut pool = Self { queue: Arc::new(queue), threads: Vec::new() };
        for _ in 0..thread_count {
            let (queue, handle_item) = (pool.queue.clone(), handle_item.clone());
            pool.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
                class.apply_to_current_thread();
                while let Some(item) = queue.wait_for_item() {
                    if handle_item(item).is_break() {
                        queue.close();
                    }
                }
            })?);
        }
        Ok(pool)
    }

    /// Queues `item`. The caller bounds the number of unfinished items.
    pub fn submit_item(&self, item: T) {
        if let Some(items) = self.queue.items.lock().as_mut() {
            items.push_back(item);
        }
        self.queue.changed.notify_one();
    }
}

impl<T> Drop for ThreadPool<T> {
    fn drop(&mut self) {
        self.queue.close();
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a panic.
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn runs_items_in_order_until_one_fails() {
        let (sender, receiver) = mpsc::channel();
        let handle_item = move |item| {
            sender.send(item).unwrap();
            if item == 3 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let pool = ThreadPool::start("test", 1, SchedulingClass::Critical, handle_item).unwrap();
        (0..10).for_each(|item| pool.submit_item(item));
        assert_eq!(Vec::from_iter(receiver), [0, 1, 2, 3]);
    }

    #[test]
    fn completes_concurrent_items_before_drop_returns() {
        let (sender, receiver) = mpsc::channel();
        let handle_item = move |barrier: Arc<Barrier>| {
            barrier.wait();
            sender.send(()).unwrap();
            ControlFlow::Continue(())
        };
        let pool = ThreadPool::start("test", 3, SchedulingClass::Critical, handle_item).unwrap();
        let barrier = Arc::new(Barrier::new(4));
        (0..3).for_each(|_| pool.submit_item(barrier.clone()));
        barrier.wait();
        drop(pool);
        assert_eq!(receiver.try_iter().count(), 3);
    }
}
