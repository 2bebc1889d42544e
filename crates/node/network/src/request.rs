//! Requests with responses, multiplexed over the connections of the mesh.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use basalt_types::PeerId;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::{
    config::Priority,
    frame::{FrameKind, Header},
    network::{Mesh, Network},
    peer_map::PeerMap,
};

/// Outbound requests without a response. Further requests fail with `TooManyRequests`.
const MAX_PENDING_REQUESTS: usize = 16_384;
/// Bytes of unanswered inbound requests that any peers may hold. Further requests are refused.
const SHARED_REQUEST_BYTES: usize = 48 << 20;
/// Further bytes that are divided equally, so that no group of peers can exclude the others.
const RESERVED_REQUEST_BYTES: usize = 32 << 20;
/// Bytes of unanswered inbound requests that one peer may hold.
pub(crate) const MAX_PEER_REQUEST_BYTES: usize = 10 << 20;
/// Minimum charge of a request, which covers its handler and bounds the number of requests.
pub(crate) const MIN_REQUEST_BYTES: usize = 4 << 10;
/// Time after which an unsent response is dropped.
const RESPONSE_LIFETIME: Duration = Duration::from_secs(5);

/// A request without a response. After `Disconnected` or `Timeout`, the peer may have processed it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RequestError {
    #[error("peer {peer} is not connected")]
    NotConnected { peer: PeerId },
    #[error("request has {byte_count} bytes, the limit is {max_bytes}")]
    Oversized { byte_count: usize, max_bytes: usize },
    #[error("{MAX_PENDING_REQUESTS} requests are already pending")]
    TooManyRequests,
    #[error("peer {peer} refused the request")]
    Refused { peer: PeerId },
    #[error("the connection to peer {peer} ended before the response")]
    Disconnected { peer: PeerId },
    #[error("peer {peer} did not respond within {timeout:?}")]
    Timeout { peer: PeerId, timeout: Duration },
}

/// Includes the peer, so that no peer can answer another's request.
type RequestKey = (PeerId, u32);
type ResponseSender = oneshot::Sender<Result<Bytes, RequestError>>;

/// Outbound requests that wait for their responses.
pub(crate) struct PendingRequests {
    next_request_id: AtomicU32,
    senders: Mutex<BTreeMap<RequestKey, ResponseSender>>,
}

/// Removes a pending request when its caller finishes or is cancelled.
struct PendingGuard<'a> {
    requests: &'a PendingRequests,
    key: RequestKey,
}

impl Drop for PendingGuard<'_> {
    fn drop(&mut self) {
        self.requests.senders.lock().remove(&self.key);
    }
}

impl PendingRequests {
    pub fn new() -> Self {
        // Peers may still hold responses for the previous process, so ids must not restart at 0.
        Self { next_request_id: AtomicU32::new(rand::random()), senders: Mutex::default() }
    }

    fn insert(
        &self,
        peer: PeerId,
        sender: ResponseSender,
    ) -> Result<PendingGuard<'_>, RequestError> {
        let mut senders = self.senders.lock();
        if senders.len() >= MAX_PENDING_REQUESTS {
            return Err(RequestError::TooManyRequests);
        }
        let key = (peer, self.next_request_id.fetch_add(1, Ordering::Relaxed));
        senders.insert(key, sender);
        Ok(PendingGuard { requests: self, key })
    }

    pub fn complete_request(&self, key: RequestKey, result: Result<Bytes, RequestError>) {
        let sender = self.senders.lock().remove(&key);
        if let Some(sender) = sender {
            let _ = sender.send(result);
        }
    }

    /// Fails all requests to `peer` with `Disconnected`.
    pub fn fail_requests(&self, peer: PeerId) {
        self.senders.lock().extract_if((peer, 0)..=(peer, u32::MAX), |_, _| true).for_each(drop);
    }
}

/// A request from an authenticated peer. Dropping it without a response sends a refusal.
pub struct InboundRequest {
    /// The sender.
    pub from: PeerId,
    /// The request body.
    pub payload: Bytes,
    header: Header,
    mesh: Weak<Mesh>,
    response: Option<Bytes>,
    permits: Option<[OwnedSemaphorePermit; 2]>,
}

impl InboundRequest {
    /// Sends `response`, or a refusal if it is oversized. It has the priority of the request, but at
    /// most `Transactions`, so that no requester can delay consensus messages or witnesses.
    pub fn send_response(mut self, response: Bytes) {
        self.response = Some(response);
    }
}

impl Drop for InboundRequest {
    fn drop(&mut self) {
        let Some(mesh) = self.mesh.upgrade() else { return };
        self.permits = None;
        let (kind, payload) = match self.response.take() {
            Some(payload) if payload.len() <= mesh.max_message_bytes as usize => {
                (FrameKind::Response, payload)
            }
            _ => (FrameKind::Refusal, Bytes::new()),
        };
        let priority = match self.header.priority {
            Priority::Sync => Priority::Sync,
            _ => Priority::Transactions,
        };
        let header = Header::new(priority, kind, self.header.request_id, &payload);
        mesh.enqueue_frame(&[self.from], header, payload, Instant::now() + RESPONSE_LIFETIME);
    }
}

/// Admission control and queue of inbound requests.
pub(crate) struct RequestInbox {
    mesh: Weak<Mesh>,
    shared_budget: Arc<Semaphore>,
    /// Each peer's reserved budget and its limit.
    peer_budgets: Mutex<PeerMap<[Arc<Semaphore>; 2]>>,
    sender: mpsc::Sender<InboundRequest>,
    receiver: tokio::sync::Mutex<mpsc::Receiver<InboundRequest>>,
}

impl RequestInbox {
    pub fn new(mesh: Weak<Mesh>) -> Self {
        let (sender, receiver) =
            mpsc::channel((SHARED_REQUEST_BYTES + RESERVED_REQUEST_BYTES) / MIN_REQUEST_BYTES);
        Self {
            mesh,
            shared_budget: Arc::new(Semaphore::new(SHARED_REQUEST_BYTES)),
            peer_budgets: Mutex::default(),
            sender,
            receiver: receiver.into(),
        }
    }

    /// Gives `peer` its budgets as one of `peer_count` peers.
    pub fn add_peer(&self, peer: PeerId, peer_count: usize) {
        let byte_counts = [RESERVED_REQUEST_BYTES / peer_count, MAX_PEER_REQUEST_BYTES];
        self.peer_budgets
            .lock()
            .push(peer, byte_counts.map(|count| Arc::new(Semaphore::new(count))));
    }

    /// Queues a request, or refuses it if a budget is exhausted.
    pub fn admit_request(&self, from: PeerId, header: Header, payload: Bytes) {
        let charged_bytes = header.message_bytes.max(MIN_REQUEST_BYTES as u32);
        let acquire =
            |budget: &Arc<Semaphore>| budget.clone().try_acquire_many_owned(charged_bytes).ok();
        let [reserved_budget, peer_budget] = self.peer_budgets.lock()[from].clone();
        let peer_permit = acquire(&peer_budget);
        let total_permit = acquire(&reserved_budget).or_else(|| acquire(&self.shared_budget));
        let permits = peer_permit.zip(total_permit).map(Into::into);
        let mesh = self.mesh.clone();
        let request = InboundRequest { from, payload, header, mesh, response: None, permits };
        if request.permits.is_some() {
            let _ = self.sender.try_send(request);
        }
    }
}

impl Network {
    /// Sends `payload` to `peer` and waits for the response. Fails at once without a connection.
    pub async fn send_request(
        &self,
        peer: PeerId,
        priority: Priority,
        payload: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let max_bytes = MAX_PEER_REQUEST_BYTES.min(self.mesh.max_message_bytes as usize);
        if payload.len() > max_bytes {
            return Err(RequestError::Oversized { byte_count: payload.len(), max_bytes });
        }
        let (sender, receiver) = oneshot::channel();
        // Inserting before the check ensures that a concurrent disconnection fails the request.
        let guard = self.mesh.pending_requests.insert(peer, sender)?;
        if !self.is_connected(peer) {
            return Err(RequestError::NotConnected { peer });
        }
        let header = Header::new(priority, FrameKind::Request, guard.key.1, &payload);
        self.mesh.enqueue_frame(&[peer], header, payload, Instant::now() + timeout);
        match tokio::time::timeout(timeout, receiver).await {
            Ok(result) => result.unwrap_or(Err(RequestError::Disconnected { peer })),
            Err(_) => Err(RequestError::Timeout { peer, timeout }),
        }
    }

    /// Waits for the next request from any peer. This is cancel safe.
    pub async fn receive_request(&self) -> InboundRequest {
        let mut receiver = self.mesh.request_inbox.receiver.lock().await;
        receiver.recv().await.expect("the inbox owns a sender")
    }
}
