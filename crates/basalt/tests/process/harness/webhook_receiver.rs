//! A webhook receiver on loopback, which verifies and records each request.

use std::sync::{Arc, Mutex};
use std::{io, net::SocketAddr};

use aws_lc_rs::hmac;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::{Router, extract::State, response::IntoResponse, serve::Listener};
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig, server::TlsStream};

use super::Workspace;

const SECRET: [u8; 32] = [9; 32];

#[derive(Clone, Copy)]
pub enum Reply {
    Status(u16),
    /// The request never gets a response.
    Hang,
}

#[derive(Default)]
struct Record {
    /// The replies to the next requests, last first. Further requests are acknowledged.
    replies: Vec<Reply>,
    /// The id and body of each request, and whether it was acknowledged.
    requests: Vec<(String, String, bool)>,
    has_invalid_request: bool,
}

pub struct WebhookReceiver {
    url: String,
    record: Arc<Mutex<Record>>,
}

impl WebhookReceiver {
    pub async fn start(workspace: &Workspace) -> Self {
        Self::start_server(workspace, "http", TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    /// Uses the certificate in the directory `tls` of `workspace`.
    pub async fn start_with_tls(workspace: &Workspace) -> Self {
        let certificate = CertificateDer::from_pem_file(workspace.resolve_path("tls/tls.crt"));
        let key = PrivateKeyDer::from_pem_file(workspace.resolve_path("tls/tls.key")).unwrap();
        let builder = ServerConfig::builder_with_provider(default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = builder.with_single_cert(vec![certificate.unwrap()], key).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self::start_server(workspace, "https", TlsListener(listener, Arc::new(config).into()))
    }

    fn start_server(
        workspace: &Workspace,
        scheme: &str,
        listener: impl Listener<Addr = SocketAddr>,
    ) -> Self {
        workspace.write_file("secret", format!("whsec_{}\n", STANDARD.encode(SECRET)));
        let url = format!("{scheme}://{}/hook", listener.local_addr().unwrap());
        let record = Arc::<Mutex<Record>>::default();
        let router = Router::new().fallback(handle_request).with_state(record.clone());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, record }
    }

    /// Returns the arguments of a relay to this receiver.
    pub fn format_command(&self) -> String {
        format!("webhook --url {} --secret-file secret --cursor cursor.json", self.url)
    }

    pub fn set_replies(&self, replies: &[Reply]) {
        self.record.lock().unwrap().replies = replies.iter().copied().rev().collect();
    }

    pub fn count_requests(&self) -> usize {
        self.record.lock().unwrap().requests.len()
    }

    /// Returns the acknowledged messages without duplicates. Asserts that all requests were valid, and
    /// that those with one id had one body.
    pub fn list_messages(&self) -> Vec<Value> {
        let record = self.record.lock().unwrap();
        assert!(!record.has_invalid_request);
        let mut messages = Vec::new();
        for (index, (id, body, is_acknowledged)) in record.requests.iter().enumerate() {
            let earlier = record.requests[..index].iter().filter(|request| request.0 == *id);
            assert!(earlier.clone().all(|request| request.1 == *body), "{id}");
            if *is_acknowledged && earlier.clone().all(|request| !request.2) {
                messages.push(body.parse().unwrap());
            }
        }
        messages
    }

    /// Returns the events of [`Self::list_messages`].
    pub fn list_events(&self) -> Vec<Value> {
        let get_events = |message: Value| message["data"]["events"].as_array().cloned();
        self.list_messages().into_iter().filter_map(get_events).flatten().collect()
    }
}

async fn handle_request(
    State(record): State<Arc<Mutex<Record>>>,
    uri: Uri,
    headers: HeaderMap,
    body: String,
) -> impl IntoResponse {
    let [id, timestamp, signature] = ["webhook-id", "webhook-timestamp", "webhook-signature"]
        .map(|name| headers.get(name).map_or("", |value| value.to_str().unwrap()));
    let key = hmac::Key::new(hmac::HMAC_SHA256, &SECRET);
    let expected = STANDARD.encode(hmac::sign(&key, format!("{id}.{timestamp}.{body}").as_bytes()));
    let reply = {
        let mut record = record.lock().unwrap();
        record.has_invalid_request |= signature != format!("v1,{expected}")
            || uri != "/hook"
            || headers.contains_key("authorization");
        let reply = record.replies.pop().unwrap_or(Reply::Status(204));
        record.requests.push((id.to_owned(), body, matches!(reply, Reply::Status(200..300))));
        reply
    };
    match reply {
        Reply::Status(code) => (StatusCode::from_u16(code).unwrap(), [("location", "/redirected")]),
        Reply::Hang => std::future::pending().await,
    }
}

struct TlsListener(TcpListener, TlsAcceptor);

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            let (stream, address) = Listener::accept(&mut self.0).await;
            if let Ok(stream) = self.1.accept(stream).await {
                return (stream, address);
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
