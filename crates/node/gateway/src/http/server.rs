//! Accepting and closing HTTP/1.1 connections.

use std::{io, net::IpAddr, pin::Pin, sync::Arc, time::Duration};

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderName, Method};
use basalt_api::routes::INCARNATION_HEADER;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::{server::graceful::GracefulShutdown, service::TowerToHyperService};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::{TlsIdentity, authorization::Authenticator, connection::Connection};
use crate::concurrency::{CONNECTION_BYTES, ConnectionPool, Requester};
use crate::{AccessControl, Gateway};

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

/// The time for which a browser may reuse the answer to a preflight request.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);

/// The arguments of [`Gateway::serve`].
#[derive(Clone)]
pub struct ServerOptions {
    /// The limit on open connections. Must be positive.
    pub max_connections: usize,
    /// The reverse proxies whose `X-Forwarded-For` header identifies the client.
    pub trusted_proxies: Arc<[IpAddr]>,
    /// If present, the listener accepts only TLS.
    pub tls: Option<Arc<TlsIdentity>>,
    /// If present, requests need tokens.
    pub access: Option<Arc<AccessControl>>,
    /// The origins whose pages may read responses, or `*` for all.
    pub allowed_origins: Vec<String>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        let (trusted_proxies, tls, access, allowed_origins) = Default::default();
        Self { max_connections: 8192, trusted_proxies, tls, access, allowed_origins }
    }
}

trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

/// A page sends its token explicitly, so no origin may use the browser's stored credentials.
fn build_cors_layer(origins: Vec<String>) -> CorsLayer {
    let incarnation = HeaderName::from_static(INCARNATION_HEADER);
    let last_event_id = HeaderName::from_static("last-event-id");
    let origins = match origins.iter().any(|origin| origin == "*") {
        true => AllowOrigin::any(),
        false => AllowOrigin::list(origins.iter().filter_map(|origin| origin.parse().ok())),
    };
    CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, last_event_id, incarnation.clone()])
        .expose_headers([RETRY_AFTER, incarnation])
        .max_age(PREFLIGHT_MAX_AGE)
}

impl Gateway {
    /// Returns the routes as a service that needs no socket.
    pub fn build_router(self: &Arc<Self>) -> axum::Router {
        super::build_router(self.clone())
    }

    /// Serves the API on `listener` until [`Self::stop`], then lets running requests finish for at
    /// most 2 seconds.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, options: ServerOptions) {
        let mut router = self.build_router();
        if !options.allowed_origins.is_empty() {
            router = router.layer(build_cors_layer(options.allowed_origins));
        }
        let router = TowerToHyperService::new(router);
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES);
        let builder = Arc::new(builder);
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
            let authenticator = options.access.clone().map(Authenticator::new);
            let connection =
                Arc::new(Connection { remote_address, trusted_proxies, lease, authenticator });
            let service = service_fn(move |mut request| {
                request.extensions_mut().insert(connection.clone());
                router.call(request)
            });
            let (builder, tls) = (builder.clone(), options.tls.clone());
            let watcher = graceful_shutdown.watcher();
            let protocol = Box::pin(async move {
                let stream = Box::pin(stream);
                let stream: Pin<Box<dyn Stream>> = match tls {
                    Some(tls) => Box::pin(Box::pin(tls.accept_stream(stream)).await?),
                    None => stream,
                };
                let protocol = builder.serve_connection(TokioIo::new(stream), service);
                watcher.watch(protocol).await.map_err(io::Error::other)
            });
            tasks.spawn(requester.run_future(self.clone().run_connection(protocol)));
        }
        drop(listener);
        if tokio::time::timeout(DRAIN_TIMEOUT, graceful_shutdown.shutdown()).await.is_err() {
            tracing::debug!("closing API connections with unfinished requests");
        }
        tasks.shutdown().await;
    }

    async fn run_connection(self: Arc<Self>, protocol: impl Future<Output = io::Result<()>>) {
        let (eviction, memory) = (Requester::get_current().eviction, &self.limits.response_bytes);
        let _withheld = self.validator.map(|_| memory.withhold_units(CONNECTION_BYTES));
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
