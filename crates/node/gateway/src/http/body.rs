//! Leases of the memory that request and response bodies occupy.

use std::{convert::Infallible, time::Duration};

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use basalt_api::{ErrorCode, limits::MAX_BODY_BYTES};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::codec::{ApiError, ApiResult};
use crate::Gateway;
use crate::concurrency::{Lease, LeasePool, get_size_class};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// The decoded items of a request, their copies and their errors, as a multiple of its body.
const DECODED_SIZE_FACTOR: usize = 12;
/// The limits on item counts bound that size, except for legs and signatures, which have their own factor.
const MAX_DECODED_BYTES: usize = 4 << 20;
const LARGE_ITEM_SIZE_FACTOR: usize = 10;
/// A request body of at most this size, such as one transfer, counts as memory of its connection.
const MAX_UNLEASED_BODY_BYTES: usize = 1 << 10;
/// A response of at most this size needs no lease, and a larger one is sent in frames of this size.
const FRAME_BYTES: usize = 16 << 10;

/// Receives a request's `body`. The lease covers its decoded form. Only received bytes count,
/// so a declared length reserves nothing.
pub(super) async fn receive_body(
    pool: &LeasePool,
    body: Body,
) -> ApiResult<(Bytes, Option<Lease>)> {
    if body.is_end_stream() {
        return Ok((Bytes::new(), None));
    }
    let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX);
    let max_bytes = declared_bytes.min(MAX_BODY_BYTES as u64) as usize;
    let (mut frames, mut buffer, mut leases) = (body.into_data_stream(), Vec::new(), Vec::new());
    let receive_frames = async {
        while let Some(frame) = frames.try_next().await.map_err(ApiError::from_parse_error)? {
            let byte_count = buffer.len() + frame.len();
            if byte_count > max_bytes {
                let detail = format!("the body exceeds {max_bytes} bytes");
                return Err(ApiError::new(ErrorCode::RequestTooLarge, detail));
            }
            if byte_count > buffer.capacity().max(MAX_UNLEASED_BODY_BYTES) {
                let capacity = byte_count.next_power_of_two().min(max_bytes);
                let added_bytes = capacity - buffer.capacity();
                leases
                    .push(pool.acquire(("receiving", get_size_class(capacity)), added_bytes).await);
                buffer.reserve_exact(capacity - buffer.len());
            }
            buffer.extend_from_slice(&frame);
        }
        Ok(())
    };
    tokio::time::timeout(BODY_TIMEOUT, receive_frames).await.map_err(|_| {
        let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
        ApiError::new(ErrorCode::RequestTimeout, detail)
    })??;
    drop(leases);
    if buffer.len() <= MAX_UNLEASED_BODY_BYTES {
        return Ok((buffer.into(), None));
    }
    let max_bytes = MAX_DECODED_BYTES.max(LARGE_ITEM_SIZE_FACTOR * buffer.len());
    let byte_count = (DECODED_SIZE_FACTOR * buffer.len()).min(max_bytes);
    let lease = pool.acquire(get_size_class(buffer.len()), byte_count).await;
    Ok((buffer.into(), Some(lease)))
}

/// Makes a large `response` hold a lease until it is sent, unless it has one. Each sent frame renews the
/// lease, so the responses that nobody reads are evicted first.
pub(super) async fn lease_response(gateway: &Gateway, response: Response) -> Response {
    let byte_count = response.body().size_hint().exact().unwrap_or(0) as usize;
    if byte_count <= FRAME_BYTES {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let buffer = axum::body::to_bytes(body, byte_count).await.expect("a sized body is a buffer");
    // A buffer that has grown by doubling has up to twice the leased size.
    let buffer = Vec::from(buffer).into_boxed_slice();
    let pool = &gateway.limits.response_bytes;
    let lease = pool.acquire(get_size_class(byte_count), byte_count).await;
    let frames = stream::iter((0..byte_count).step_by(FRAME_BYTES)).map(move |offset| {
        lease.renew();
        // An unsent slice would keep the whole buffer allocated after the lease has ended.
        let frame = &buffer[offset..byte_count.min(offset + FRAME_BYTES)];
        Ok::<_, Infallible>(Bytes::copy_from_slice(frame))
    });
    parts.headers.insert(CONTENT_LENGTH, byte_count.into());
    Response::from_parts(parts, Body::from_stream(frames))
}
