//! HTTP connections, and response bodies of bounded size.

use std::{env, fmt, net::IpAddr, time::Duration};

use basalt_api::routes::BINARY_MEDIA_TYPE;
use basalt_types::encoding;
use borsh::BorshDeserialize;
use reqwest::{
    Certificate, Identity, NoProxy, Proxy, RequestBuilder, Response, Url, header, redirect,
};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::{
    AccessToken, NodeError,
    deadline::{compute_transfer_time, record_transfer},
    request_limits::acquire_permit,
};

/// Limit of an account, block, chunk, snapshot part, genesis or list. A longer body is an invalid response.
const MAX_BULK_BYTES: usize = basalt_api::limits::MAX_BINARY_RESPONSE_BYTES;
/// Limit of every other body, errors included.
const MAX_JSON_BYTES: usize = 2 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Ends an event stream whose node has stopped sending. It exceeds every server-side wait.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// With the value `1`, this environment variable lets a token travel over `http` beyond loopback.
const PLAINTEXT_TOKEN_VARIABLE: &str = "BASALT_ALLOW_HTTP_TOKEN";

/// How a client reaches its nodes.
#[derive(Clone)]
pub struct TransportOptions {
    /// The only trusted CA certificates. By default they are the system's or, on Linux, those of
    /// `SSL_CERT_FILE`.
    pub ca_certificates_pem: Option<Vec<u8>>,
    /// A client certificate chain with its private key.
    pub client_identity_pem: Option<Vec<u8>>,
    /// The URL of the proxy for `https` nodes that `NO_PROXY` does not exclude. By default it is
    /// `HTTPS_PROXY` or `https_proxy`. Connections to `http` nodes are always direct.
    pub https_proxy: Option<String>,
    /// Is sent to every node whose URL has no password, and needs `https` beyond loopback. By default it is `BASALT_TOKEN`.
    pub token: AccessToken,
}

impl Default for TransportOptions {
    fn default() -> Self {
        let mut urls = ["HTTPS_PROXY", "https_proxy"].into_iter().flat_map(env::var);
        let https_proxy = urls.find(|url| !url.is_empty());
        let token = AccessToken::from_environment();
        Self { ca_certificates_pem: None, client_identity_pem: None, https_proxy, token }
    }
}

impl fmt::Debug for TransportOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let https_proxy = self.https_proxy.as_deref().map(redact_url);
        write!(formatter, "TransportOptions {{ https_proxy: {https_proxy:?}, .. }}")
    }
}

impl TransportOptions {
    /// Builds a connection pool for [`crate::NodeClient`]s to share. It follows no redirect.
    pub fn build_http_client(&self) -> Result<reqwest::Client, NodeError> {
        self.build_bounded_client(usize::MAX)
    }

    /// Like [`Self::build_http_client`], with at most `max_idle_count` idle connections to a node.
    pub(crate) fn build_bounded_client(
        &self,
        max_idle_count: usize,
    ) -> Result<reqwest::Client, NodeError> {
        let create_builder = || {
            let mut builder =
                reqwest::Client::builder().no_proxy().pool_max_idle_per_host(max_idle_count);
            if let Some(url) = &self.https_proxy {
                // The password of a malformed URL cannot be located, so the URL is not quoted.
                let error = NodeError::Configuration("HTTPS_PROXY is no valid URL".to_owned());
                let proxy = Proxy::https(url).map_err(|_| error)?;
                builder = builder.proxy(proxy.no_proxy(NoProxy::from_env()));
            }
            if let Some(pem) = &self.ca_certificates_pem {
                builder = builder.tls_certs_only(Certificate::from_pem_bundle(pem)?);
            }
            if let Some(pem) = &self.client_identity_pem {
                builder = builder.identity(Identity::from_pem(pem)?);
            }
            // A timeout closes an HTTP/1.1 connection, whereas HTTP/2 would retry on the same dead one.
            let builder = builder.redirect(redirect::Policy::none()).http1_only();
            let builder = builder.dns_resolver(crate::resolver::Resolver::default());
            Ok::<_, NodeError>(builder.connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT))
        };
        // A system without CA certificates can use `http`, and trusts no `https` node.
        create_builder()?.build().or_else(|_| Ok(create_builder()?.tls_certs_only([]).build()?))
    }
}

/// Builds a connection pool with the default [`TransportOptions`].
pub fn build_http_client() -> Result<reqwest::Client, NodeError> {
    TransportOptions::default().build_http_client()
}

/// Returns whether a request to `url` leaves this machine unencrypted.
pub fn is_plaintext_url(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = |ip: IpAddr| ip.to_canonical().is_loopback() || ip.is_unspecified();
    url.scheme() != "https" && host != "localhost" && !host.parse().is_ok_and(is_local)
}

fn refuse_plaintext_token(request: &reqwest::Request) -> Result<(), NodeError> {
    let credentials = request.headers().get(header::AUTHORIZATION);
    if credentials.is_some_and(|value| value.as_bytes().starts_with(b"Bearer "))
        && is_plaintext_url(request.url())
        && env::var_os(PLAINTEXT_TOKEN_VARIABLE).is_none_or(|value| value != "1")
    {
        return Err(NodeError::Configuration(format!(
            "the access token would travel unencrypted; use https, or set {PLAINTEXT_TOKEN_VARIABLE}=1"
        )));
    }
    Ok(())
}

/// Returns `url` without its user name, password and query, for messages and logs.
pub fn redact_url(url: &str) -> String {
    let (scheme, address) = url.split_at(url.find("://").map_or(0, |index| index + 3));
    // A URL parser would take an unescaped `/` or `?` in the password for the end of the host.
    let address = address.rsplit_once('@').map_or(address, |(_, address)| address);
    format!("{scheme}{}", address.split_once('?').map_or(address, |(address, _)| address))
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, NodeError> {
    let result = serde_json::from_slice(body);
    result.map_err(|cause| NodeError::InvalidResponse(format!("the body is malformed: {cause}")))
}

/// Applies a request's timeout to each wait for its response instead of the whole transfer.
struct IdleTimeout {
    timeout: Duration,
    /// The timeout plus the time that the received bytes may have taken.
    deadline: Instant,
}

impl IdleTimeout {
    async fn wait_for<T>(
        &self,
        future: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, NodeError> {
        let result = timeout_at(self.deadline.min(Instant::now() + self.timeout), future).await;
        Ok(result.map_err(|_| NodeError::Transport("operation timed out".to_owned()))??)
    }

    async fn read_body(
        mut self,
        mut response: Response,
        max_bytes: usize,
    ) -> Result<Vec<u8>, NodeError> {
        let (mut body, mut start_time) = (Vec::new(), Instant::now());
        while let Some(bytes) = self.wait_for(response.chunk()).await? {
            if body.len() + bytes.len() > max_bytes {
                let cause = format!("the body exceeds {max_bytes} bytes");
                return Err(NodeError::InvalidResponse(cause));
            }
            body.extend_from_slice(&bytes);
            crate::transfer_race::record_received_bytes(bytes.len());
            self.deadline += compute_transfer_time(bytes.len());
            record_transfer(std::mem::replace(&mut start_time, Instant::now()), bytes.len());
        }
        Ok(body)
    }
}

async fn start_request(builder: RequestBuilder) -> Result<(Response, IdleTimeout), NodeError> {
    // Nothing is decompressed, so the size limits hold.
    let (http_client, request) = builder.header(header::ACCEPT_ENCODING, "identity").build_split();
    let mut request = request?;
    refuse_plaintext_token(&request)?;
    let timeout = request.timeout_mut().take().unwrap_or(READ_TIMEOUT);
    let idle_timeout = IdleTimeout { timeout, deadline: Instant::now() + timeout };
    let response = idle_timeout.wait_for(http_client.execute(request)).await?;
    let status = response.status();
    if status.is_success() {
        let encoding = response.headers().get(header::CONTENT_ENCODING);
        if let Some(encoding) = encoding.filter(|&encoding| encoding != "identity") {
            let encoding = String::from_utf8_lossy(encoding.as_bytes());
            let cause = format!("Content-Encoding is {encoding:.32}, expected identity");
            return Err(NodeError::InvalidResponse(cause));
        }
        return Ok((response, idle_timeout));
    }
    let body = idle_timeout.read_body(response, MAX_JSON_BYTES).await;
    Err(body.and_then(|body| parse_json(&body)).map_or(NodeError::Http(status), NodeError::Problem))
}

pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response, NodeError> {
    Ok(start_request(request).await?.0)
}

async fn fetch_body(request: RequestBuilder, max_bytes: usize) -> Result<Vec<u8>, NodeError> {
    let _permit = acquire_permit().await;
    let (response, idle_timeout) = start_request(request).await?;
    idle_timeout.read_body(response, max_bytes).await
}

pub(crate) async fn fetch_bytes(request: RequestBuilder) -> Result<Vec<u8>, NodeError> {
    fetch_body(request, MAX_BULK_BYTES).await
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(
    request: RequestBuilder,
) -> Result<T, NodeError> {
    parse_json(&fetch_body(request, MAX_JSON_BYTES).await?)
}

pub(crate) async fn fetch_binary<T: BorshDeserialize>(
    request: RequestBuilder,
) -> Result<T, NodeError> {
    let body = fetch_bytes(request.header(header::ACCEPT, BINARY_MEDIA_TYPE)).await?;
    encoding::decode(&body).map_err(NodeError::from_invalid_response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_token_only_over_http_beyond_loopback() {
        let client = build_http_client().unwrap();
        for (url, is_refused) in [
            ("http://192.0.2.1:7100", true),
            ("http://gateway.example", true),
            ("http://localhost.example", true),
            ("https://gateway.example", false),
            ("http://localhost:7100", false),
            ("http://127.0.0.2:7100", false),
            ("http://[::1]:7100", false),
        ] {
            let check_request =
                |builder: RequestBuilder| refuse_plaintext_token(&builder.build().unwrap());
            assert_eq!(
                check_request(client.get(url).bearer_auth("token")).is_err(),
                is_refused,
                "{url}"
            );
            assert_eq!(check_request(client.get(url)), Ok(()), "{url}");
        }
    }
}
