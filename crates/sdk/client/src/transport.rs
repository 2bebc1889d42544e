//! HTTP connections, and response bodies of bounded size.

use std::time::Duration;

use basalt_api::routes::BINARY_MEDIA_TYPE;
use basalt_types::encoding;
use borsh::BorshDeserialize;
use reqwest::{RequestBuilder, Response, header, redirect};
use serde::de::DeserializeOwned;

use crate::NodeError;

/// Limit of a block, chunk, snapshot part, genesis or list. A longer body is an invalid response.
const MAX_BULK_BYTES: usize = 64 << 20;
/// Limit of every other body, errors included.
const MAX_JSON_BYTES: usize = 2 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends an event stream whose node has stopped sending. It exceeds every server-side wait.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// Builds a connection pool for [`crate::NodeClient`]s to share. It uses no proxy, follows no
/// redirect, and trusts the system's CA certificates or, on Linux, those of `SSL_CERT_FILE`.
pub fn build_http_client() -> Result<reqwest::Client, NodeError> {
    let create_builder = || {
        let builder = reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none());
        builder.connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT)
    };
    // A system without CA certificates can use `http`, and trusts no `https` node.
    Ok(create_builder().build().or_else(|_| create_builder().tls_certs_only([]).build())?)
}

/// Returns `url` without its user name, password and query, for messages and logs.
pub fn redact_url(url: &str) -> String {
    let (scheme, address) = url.split_at(url.find("://").map_or(0, |index| index + 3));
    // A URL parser would take an unescaped `/` or `?` in the password for the end of the host.
    let address = address.rsplit_once('@').map_or(address, |(_, address)| address);
    format!("{scheme}{}", address.split_once('?').map_or(address, |(address, _)| address))
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, NodeError> {
    serde_json::from_slice(body).map_err(NodeError::from_invalid_response)
}

pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response, NodeError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let problem = read_body(response, MAX_JSON_BYTES).await.and_then(|body| parse_json(&body));
    Err(problem.map_or(NodeError::Http(status), NodeError::Problem))
}

async fn read_body(mut response: Response, max_bytes: usize) -> Result<Vec<u8>, NodeError> {
    let mut body = Vec::new();
    while let Some(bytes) = response.chunk().await? {
        if body.len() + bytes.len() > max_bytes {
            return Err(NodeError::InvalidResponse(format!("the body exceeds {max_bytes} bytes")));
        }
        body.extend_from_slice(&bytes);
    }
    Ok(body)
}

pub(crate) async fn fetch_bytes(request: RequestBuilder) -> Result<Vec<u8>, NodeError> {
    read_body(send_request(request).await?, MAX_BULK_BYTES).await
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(
    request: RequestBuilder,
) -> Result<T, NodeError> {
    parse_json(&read_body(send_request(request).await?, MAX_JSON_BYTES).await?)
}

pub(crate) async fn fetch_binary<T: BorshDeserialize>(
    request: RequestBuilder,
) -> Result<T, NodeError> {
    let body = fetch_bytes(request.header(header::ACCEPT, BINARY_MEDIA_TYPE)).await?;
    encoding::decode(&body).map_err(NodeError::from_invalid_response)
}
