//! Accepting and closing HTTP/1.1 connections.

use std::{sync::Arc, time::Duration};

use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::{server::graceful::GracefulShutdown, service::TowerToHyperService};
use tokio::net::TcpListener;

use crate::Gateway;

/// Closes a connection without a complete request header. It exceeds the idle timeouts of common
/// client pools, so that a client does not send a request on a connection that is being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Delay after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the request header, and the buffer memory of each connection.
const MAX_BUFFER_BYTES: usize = 64 << 10;

impl Gateway {
    /// Returns the routes as a service that needs no socket.
    pub fn build_router(self: &Arc<Self>) -> axum::Router {
        super::build_router(self.clone())
    }

    /// Serves the API on `listener` until [`Self::stop`], then lets running requests finish for at
    /// most 2 seconds.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let service = TowerToHyperService::new(self.build_router());
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES);
        let (graceful_shutdown, mut connections) =
            (GracefulShutdown::new(), tokio::task::JoinSet::new());
        while let Some(result) = self.shutdown.run_until_cancelled(listener.accept()).await {
            while connections.try_join_next().is_some() {}
            let stream = match result {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            let (Ok(permit), Ok(())) =
                (self.limits.connections.try_acquire(1), stream.set_nodelay(true))
            else {
                continue;
            };
            let connection = graceful_shutdown
                .watch(builder.serve_connection(TokioIo::new(stream), service.clone()));
            connections.spawn(async move {
                let _permit = permit;
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "an API connection failed");
                }
            });
        }
        drop(listener);
        if tokio::time::timeout(DRAIN_TIMEOUT, graceful_shutdown.shutdown()).await.is_err() {
            tracing::debug!("closing API connections with unfinished requests");
        }
        connections.shutdown().await;
    }
}
