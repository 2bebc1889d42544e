//! HTTP delivery of one message, until the receiver acknowledges it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, path::PathBuf};

use anyhow::{Context, anyhow, ensure};
use basalt_client::build_http_client;
use clap::Args;
use reqwest::{Response, Url, header};

use super::{backoff::Backoff, message::Message, signature::Secrets};

/// A response body is read only to reuse the connection. A longer one closes it.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

#[derive(Debug, Args)]
pub struct ReceiverArguments {
    /// The receiver of the POST requests
    #[arg(long, value_name = "URL")]
    url: String,
    /// A file with the signing secret: whsec_ and 24 to 64 bytes in base64; each line adds a signature
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// Permit an http URL beyond loopback, which sends the events unencrypted
    #[arg(long)]
    allow_http: bool,
    /// Repeat a request that has no response after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=60))]
    request_timeout: u64,
}

pub struct Receiver {
    http_client: reqwest::Client,
    /// Never logged, because any part of it may be a credential.
    url: Url,
    secrets: Secrets,
    request_timeout: Duration,
}

impl Receiver {
    pub fn new(arguments: &ReceiverArguments) -> anyhow::Result<Self> {
        let url = parse_url(&arguments.url, arguments.allow_http)?;
        let read_secrets = || Secrets::parse(&fs::read_to_string(&arguments.secret_file)?);
        // The value is not quoted, because it may be the secret instead of a path.
        let secrets = read_secrets().context("cannot read --secret-file")?;
        let request_timeout = Duration::from_secs(arguments.request_timeout);
        // This client follows no redirect, and has no access token.
        Ok(Self { http_client: build_http_client()?, url, secrets, request_timeout })
    }

    /// Repeats `message` without a limit, until the response has a 2xx status.
    pub async fn deliver_message(&self, message: Message) {
        let mut backoff = Backoff::default();
        loop {
            let (error, retry_after) = match self.post_message(&message).await {
                Ok(response) if response.status().is_success() => {
                    return discard_body(response).await;
                }
                Ok(response) => (
                    anyhow!("the status is {}, expected 2xx", response.status()),
                    parse_retry_after(response.headers(), SystemTime::now()).unwrap_or_default(),
                ),
                Err(error) => (error.without_url().into(), Duration::ZERO),
            };
            let error = error.context(format!("cannot deliver {}", message.id));
            backoff.wait_after_error(&error, retry_after).await;
        }
    }

    async fn post_message(&self, Message { id, body }: &Message) -> reqwest::Result<Response> {
        let timestamp_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        (self.http_client.post(self.url.clone()))
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, concat!("basalt/", env!("CARGO_PKG_VERSION")))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_seconds)
            .header("webhook-signature", self.secrets.sign_message(id, timestamp_seconds, body))
            .body(body.clone())
            .timeout(self.request_timeout)
            .send()
            .await
    }
}

fn parse_url(text: &str, allows_http: bool) -> anyhow::Result<Url> {
    let url = Url::parse(text).context("--url is no valid URL")?;
    ensure!(matches!(url.scheme(), "http" | "https"), "--url must start with https:// or http://");
    let host = url.host_str().unwrap_or_default();
    ensure!(
        allows_http || !basalt_client::is_plaintext_url(&url),
        "--url would send the events unencrypted to {host}; use https or --allow-http"
    );
    Ok(url)
}

/// A date is relative to the response's `Date`, because the receiver's clock may differ from `now`.
fn parse_retry_after(headers: &header::HeaderMap, now: SystemTime) -> Option<Duration> {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let parse_date = |name| httpdate::parse_http_date(get_text(name)?).ok();
    match get_text(header::RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => parse_date(header::RETRY_AFTER)?
            .duration_since(parse_date(header::DATE).unwrap_or(now))
            .ok(),
    }
}

async fn discard_body(mut response: Response) {
    let mut byte_count = 0;
    while byte_count <= MAX_RESPONSE_BYTES
        && let Ok(Some(bytes)) = response.chunk().await
    {
        byte_count += bytes.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_retry_after_as_seconds_or_a_date() {
        const DATE: &str = "Thu, 01 Jan 1970 00:05:00 GMT";
        for (retry_after, date, expected_seconds) in [
            ("120", "", Some(120)),
            (DATE, "", Some(300)),
            (DATE, "Thu, 01 Jan 1970 00:04:00 GMT", Some(60)),
            (DATE, "Thu, 01 Jan 1970 00:06:00 GMT", None),
            ("soon", "", None),
        ] {
            let fields = [(header::RETRY_AFTER, retry_after), (header::DATE, date)];
            let headers = header::HeaderMap::from_iter(
                fields.map(|(name, text)| (name, text.parse().unwrap())),
            );
            let expected = expected_seconds.map(Duration::from_secs);
            assert_eq!(parse_retry_after(&headers, UNIX_EPOCH), expected, "{retry_after} {date}");
        }
    }

    #[test]
    fn requires_https_beyond_loopback() {
        for text in ["https://a.example", "http://localhost", "http://127.0.0.1:9", "http://[::1]"]
        {
            assert!(parse_url(text, false).is_ok(), "{text}");
        }
        assert!(parse_url("http://a.example", false).is_err());
        assert!(parse_url("http://a.example", true).is_ok());
        assert!(parse_url("ftp://a.example", true).is_err());
    }
}
