//! Resolves host names so that a slow name server does not prevent every connection.
//!
//! The system's resolver waits 5 s for a silent server before it asks the next, which exceeds the timeout
//! of a connection. A look-up therefore continues after that timeout, and later attempts use its result.

use std::{
    collections::HashMap, io, net::SocketAddr, net::ToSocketAddrs, sync::Arc, time::Duration,
};

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;

/// After this time, a connection uses the previous addresses of its host.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Default)]
struct Host {
    /// The result of the latest successful look-up.
    addresses: Vec<SocketAddr>,
    running_lookup: Option<watch::Receiver<Option<LookupResult>>>,
}

pub(crate) struct Resolver {
    hosts: Arc<Mutex<HashMap<String, Host>>>,
    look_up_host: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self {
            hosts: Arc::default(),
            look_up_host: |name| Ok((name, 0).to_socket_addrs()?.collect()),
        }
    }
}

impl Resolver {
    fn start_lookup(&self, name: String) -> watch::Receiver<Option<LookupResult>> {
        let (hosts, look_up_host, (sender, receiver)) =
            (self.hosts.clone(), self.look_up_host, watch::channel(None));
        tokio::task::spawn_blocking(move || {
            let result = look_up_host(&name).map_err(Arc::new);
            if let Ok(addresses) = &result {
                hosts.lock().entry(name).or_default().addresses.clone_from(addresses);
            }
            sender.send_replace(Some(result));
        });
        receiver
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let mut hosts = self.hosts.lock();
        let host = hosts.entry(name.as_str().to_owned()).or_default();
        // The channel closes when its look-up ends.
        host.running_lookup.take_if(|lookup| lookup.has_changed().is_err());
        let start_lookup = || self.start_lookup(name.as_str().to_owned());
        let mut lookup = host.running_lookup.get_or_insert_with(start_lookup).clone();
        let previous = host.addresses.clone();
        Box::pin(async move {
            let wait_for_result = async { lookup.wait_for(Option::is_some).await.ok()?.clone() };
            let addresses = if previous.is_empty() {
                wait_for_result.await.ok_or("the look-up was cancelled")??
            } else {
                let result = tokio::time::timeout(REFRESH_TIMEOUT, wait_for_result).await;
                result.ok().flatten().and_then(Result::ok).unwrap_or(previous)
            };
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;

    #[tokio::test]
    async fn later_attempts_use_a_look_up_that_has_outlasted_the_first() {
        static STARTED_COUNT: AtomicU16 = AtomicU16::new(0);
        static NAME_SERVER: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(0);
        let look_up_host = |_: &str| {
            let port = STARTED_COUNT.fetch_add(1, Ordering::SeqCst) + 1;
            futures::executor::block_on(NAME_SERVER.acquire()).map_err(io::Error::other)?.forget();
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], port))])
        };
        let resolver = Resolver { look_up_host, ..Resolver::default() };
        let start_attempt = || resolver.resolve("node.example".parse().unwrap());
        drop(start_attempt());
        let second_attempt = start_attempt();
        NAME_SERVER.add_permits(1);
        assert_eq!(second_attempt.await.unwrap().next().unwrap().port(), 1);
        // The name server does not answer again.
        assert_eq!(start_attempt().await.unwrap().next().unwrap().port(), 1);
        NAME_SERVER.close();
    }
}
