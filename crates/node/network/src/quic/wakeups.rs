//! Tells the driver which connections have work, without the engine's lock.

use std::{
    sync::Arc,
    task::{Wake, Waker},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quinn_proto::ConnectionHandle;

#[derive(Default)]
pub(super) struct Wakeups {
    pub driver: AtomicWaker,
    handles: Mutex<Vec<ConnectionHandle>>,
}

impl Wakeups {
    /// Returns a waker that adds `handle` to the next result of [`Self::take_handles`].
    pub fn create_waker(self: &Arc<Self>, handle: ConnectionHandle) -> Waker {
        Arc::new(ConnectionWaker { wakeups: self.clone(), handle }).into()
    }

    pub fn take_handles(&self) -> Vec<ConnectionHandle> {
        std::mem::take(&mut self.handles.lock())
    }
}

struct ConnectionWaker {
    wakeups: Arc<Wakeups>,
    handle: ConnectionHandle,
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.wakeups.handles.lock().push(self.handle);
        self.wakeups.driver.wake();
    }
}
