//! Accepting and closing HTTP/1.1 connections.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::{server::graceful::GracefulShutdown, service::TowerToHyperService};
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;

use super::connection::Connection;
use crate::Gateway;
use crate::concurrency::{ConnectionPool, Requester};

/// Closes a connection without a complete request header. It exceeds the idle timeouts of common
/// client pools, so that a client does not send a request on a connection that is being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);
/// Closes a connection whose client has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Delay after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the request header, and the buffer memory of each connection.
const MAX_BUFFER_BYTES: usize = 16 << 10;

/// The arguments of [`Gateway::serve`].
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The limit on open connections. Must be positive.
    pub max_connections: usize,
    /// The reverse proxies whose `X-Forwarded-For` header identifies the client.
    pub trusted_proxies: Arc<[IpAddr]>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self { max_connections: 8192, trusted_proxies: Arc::default() }
    }
}

impl Gateway {
    /// Returns the routes as a service that needs no socket.
    pub fn build_router(self: &Arc<Self>) -> axum::Router {
        super::build_router(self.clone())
    }

    /// Serves the API on `listener` until [`Self::stop`], then lets running requests finish for at
    /// most 2 seconds.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, options: ServerOptions) {
        let router = TowerToHyperService::new(self.build_router());
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES);
        let evictions = self.metrics.get_eviction_counter("connections");
        let pool = ConnectionPool::new(options.max_connections, evictions);
        let (graceful_shutdown, mut tasks) = (GracefulShutdown::new(), tokio::task::JoinSet::new());
        while let Some(result) = self.shutdown.run_until_cancelled(listener.accept()).await {
            while tasks.try_join_next().is_some() {}
            let (stream, remote_address) = match result {
                Ok((stream, address)) => (stream, address.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            let Ok(stream) = configure_stream(stream) else { continue };
            let requester = Requester::new(remote_address.into());
            let lease = pool.acquire(&requester).await;
            let (router, trusted_proxies) = (router.clone(), options.trusted_proxies.clone());
            let connection = Arc::new(Connection { remote_address, trusted_proxies, lease });
            let service = service_fn(move |mut request| {
                request.extensions_mut().insert(connection.clone());
                router.call(request)
            });
            let protocol = builder.serve_connection(TokioIo::new(Box::pin(stream)), service);
            let protocol = Box::pin(graceful_shutdown.watch(protocol));
            tasks.spawn(requester.run_future(self.clone().run_connection(protocol)));
        }
        drop(listener);
        if tokio::time::timeout(DRAIN_TIMEOUT, graceful_shutdown.shutdown()).await.is_err() {
            tracing::debug!("closing API connections with unfinished requests");
        }
        tasks.shutdown().await;
    }

    async fn run_connection(self: Arc<Self>, protocol: impl Future<Output = hyper::Result<()>>) {
        let eviction = Requester::get_current().eviction;
        tokio::select! {
            // After an eviction, one more poll lets a waiting request send its error response.
            biased;
            result = self.limits.expensive_polls.throttle_polls(protocol) => {
                if let Err(error) = result {
                    tracing::debug!(%error, "an API connection failed");
                }
            }
            () = eviction.cancelled() => {}
        }
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<TimeoutWriter<TcpStream>> {
    stream.set_nodelay(true)?;
    // The kernel would otherwise buffer megabytes for each client that does not read.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(4 * MAX_BUFFER_BYTES as u32)?;
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(WRITE_TIMEOUT));
    Ok(stream)
}
