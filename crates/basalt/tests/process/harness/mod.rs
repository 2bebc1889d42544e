//! Runs commands and networks in temporary directories, and stops every process when a test ends.

mod chain;
mod ledger;
mod network;
mod process;
mod programs;
mod relay;
mod store;
mod webhook_receiver;

use std::{
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    sync::LazyLock,
    time::Duration,
};

pub use chain::ChainFollower;
pub use ledger::{Ledger, create_transfer};
pub use network::{Network, NetworkOptions};
pub use process::{Process, Workspace};
pub use programs::{has_programs, report_skipped_test};
pub use relay::Relay;
pub use store::open_store;
use tokio::sync::{Semaphore, SemaphorePermit};
pub use webhook_receiver::{Reply, WebhookReceiver};

/// Timeout of every wait. It detects a hang and is no assertion on speed.
pub const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A network uses 0.4 cores on average, and several at its start or under load.
const CORES_PER_NETWORK: usize = 4;
const RESERVED_PORT_COUNT: u16 = 99;
/// Below the ephemeral range, and above the ports that `localnet --base-port 0` selects.
const BASE_PORTS: Range<u16> = 28_001..32_600;

static NETWORK_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count / CORES_PER_NETWORK).max(1))
});

/// The CPU capacity and the ports of one network. Hold it until the network has stopped.
pub struct Reservation {
    /// The first of [`RESERVED_PORT_COUNT`] consecutive free ports.
    pub base_port: u16,
    /// Occupies the port below the range, so that no other test takes the ports of a stopped node.
    _guard: TcpListener,
    _permit: SemaphorePermit<'static>,
}

impl Reservation {
    /// Waits until the machine has capacity for one more network.
    pub async fn acquire() -> Self {
        let permit = NETWORK_PERMITS.acquire().await.unwrap();
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        for base_port in BASE_PORTS.step_by(usize::from(RESERVED_PORT_COUNT) + 1) {
            if let Ok(guard) = bind_port(base_port - 1)
                && (base_port..base_port + RESERVED_PORT_COUNT).all(|port| bind_port(port).is_ok())
            {
                return Self { base_port, _guard: guard, _permit: permit };
            }
        }
        panic!("no free port range starts in {BASE_PORTS:?}");
    }
}

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || condition().await.then_some(())).await;
}

/// Polls `find_value` until it returns a value, and panics with `description` after [`TIMEOUT`].
pub async fn wait_for_value<T>(
    description: &str,
    mut find_value: impl AsyncFnMut() -> Option<T>,
) -> T {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = find_value().await {
            return value;
        }
        assert!(tokio::time::Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
