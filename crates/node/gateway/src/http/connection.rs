//! Attribution of each connection to a client and an activity, which decide what is evicted.

use std::{net::IpAddr, sync::Arc};

use axum::body::Body;
use axum::extract::{MatchedPath, Request};
use axum::{http::HeaderMap, response::Response};
use basalt_api::{ErrorCode, Problem, routes};
use http_body_util::BodyExt;

use super::authorization::Authenticator;
use crate::concurrency::{ClientId, ConnectionLease, Requester, compute_class_id};
use crate::{Gateway, access::Caller};

/// The class of an established connection.
#[derive(Hash)]
enum Activity<'a> {
    Serving { route: Option<&'a str> },
    Idle,
}

/// An extension of each request that arrived on a socket.
pub(super) struct Connection {
    pub remote_address: IpAddr,
    pub trusted_proxies: Arc<[IpAddr]>,
    pub lease: ConnectionLease,
    /// Present if the listener requires tokens.
    pub authenticator: Option<Authenticator>,
}

/// Marks the connection as idle when it is dropped.
pub(super) struct ActivityGuard(Arc<Connection>, ClientId);

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        self.0.lease.reassign(self.1, compute_class_id(Activity::Idle));
    }
}

impl ActivityGuard {
    /// Gives `request` its [`Caller`], and attributes its connection, if it arrived on one, to its client
    /// and route. Fails if it is unauthorized, or if the connection is new and the node has no capacity.
    pub fn start(gateway: &Gateway, request: &mut Request) -> Result<Option<Self>, Problem> {
        let connection = request.extensions_mut().remove::<Arc<Connection>>();
        let caller = match connection.as_ref().and_then(|one| one.authenticator.as_ref()) {
            Some(authenticator) => authenticator.authorize_request(gateway, request)?,
            None => Some(Caller::Unrestricted),
        };
        let claims = caller.as_ref().and_then(Caller::get_claims);
        let subject = claims.map(|claims| ClientId::Subject(compute_class_id(&claims.subject)));
        let has_caller = caller.is_some();
        if let Some(caller) = caller {
            request.extensions_mut().insert(caller);
        }
        let Some(connection) = connection else { return Ok(None) };
        let client = subject.unwrap_or_else(|| {
            let Connection { remote_address, trusted_proxies, .. } = &*connection;
            identify_client(*remote_address, request.headers(), trusted_proxies)
        });
        let route = request.extensions().get().map(MatchedPath::as_str);
        let route_id = compute_class_id(route);
        Requester::update_current(|current| {
            (current.client, current.route_id) = (client, route_id)
        });
        // An orchestrator would restart a full node whose probes fail.
        let is_probe = matches!(route, Some(routes::HEALTH | routes::READINESS | routes::METRICS));
        let class_id = compute_class_id(Activity::Serving { route });
        // A client without a token evicts no connection.
        if !connection.lease.establish(client, class_id, has_caller && !is_probe) && !is_probe {
            let detail = "the node is at its limit of connections";
            return Err(Problem::new(ErrorCode::Overloaded, detail));
        }
        Ok(Some(Self(connection, client)))
    }

    /// Keeps the guard until the body of `response` is dropped.
    pub fn attach_to_body(self, response: Response) -> Response {
        let retain_guard = move |error| {
            let _ = &self;
            error
        };
        response.map(|body| Body::new(body.map_err(retain_guard)))
    }
}

/// Follows `X-Forwarded-For` from its end for as long as the addresses are `trusted_proxies`. The
/// client may have written the earlier entries.
fn identify_client(
    mut address: IpAddr,
    headers: &HeaderMap,
    trusted_proxies: &[IpAddr],
) -> ClientId {
    let values = headers.get_all("x-forwarded-for").into_iter().rev();
    let mut entries = values.flat_map(|value| value.as_bytes().rsplit(|&byte| byte == b','));
    while trusted_proxies.contains(&address.to_canonical())
        && let Some(entry) = entries.next()
        && let Some(forwarded_address) =
            parse_forwarded_address(String::from_utf8_lossy(entry).trim())
    {
        address = forwarded_address;
    }
    address.into()
}

/// Some proxies append the client's port.
fn parse_forwarded_address(text: &str) -> Option<IpAddr> {
    text.parse().or_else(|_| text.parse().map(|address: std::net::SocketAddr| address.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_forwarded_addresses_only_from_trusted_proxies() {
        let parse_address = |text: &str| text.parse::<IpAddr>().unwrap();
        let trusted_proxies = ["127.0.0.1", "192.0.2.1"].map(parse_address);
        for (remote_address, header, expected) in [
            ("192.0.2.9", "192.0.2.7", "192.0.2.9"),
            ("127.0.0.1", "192.0.2.6, 192.0.2.7", "192.0.2.7"),
            ("::ffff:127.0.0.1", "192.0.2.6,192.0.2.7, 192.0.2.1", "192.0.2.7"),
            ("127.0.0.1", "192.0.2.7:4711", "192.0.2.7"),
            ("127.0.0.1", "[2001:db8::1]:4711", "2001:db8::"),
            ("127.0.0.1", "192.0.2.7, unknown", "127.0.0.1"),
            ("127.0.0.1", "2001:db8:1:2:3:4:5:6", "2001:db8:1:2::"),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", header.parse().unwrap());
            let client = identify_client(parse_address(remote_address), &headers, &trusted_proxies);
            assert_eq!(client, ClientId::Address(parse_address(expected)), "header={header}");
        }
    }
}
