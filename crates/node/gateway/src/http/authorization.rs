//! What each route requires of a token. A route that is not listed here requires the role `ledger`,
//! and `operator` too unless it is a `GET`.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{FromRequestParts, MatchedPath, RawPathParams, Request};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::Response;
use basalt_api::{ErrorCode, Problem, routes};
use basalt_types::AccountId;
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::FutureExt;
use parking_lot::Mutex;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};

use super::codec::take_query_parameter;
use crate::Gateway;
use crate::access::{AccessControl, Caller, Grant, Role};

const SECURITY_SCHEME: &str = "access_token";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Requirement {
    /// The route has no data of the ledger or the node.
    Nothing,
    /// The route has what every verifier needs, and no account's data.
    Token,
    /// The path parameter `id` is an account in the scope.
    PathAccount,
    /// The handler checks the accounts of the request against its [`Caller`].
    ListedAccounts,
    Roles(&'static [Role]),
    /// Operators read the versions and the progress of nodes.
    MonitorOrOperator,
}

/// `route` is a path template, or `None` for a path without a route.
fn get_requirement(method: &Method, route: Option<&str>) -> Requirement {
    use routes::*;
    let Some(route) = route else { return Requirement::Token };
    match (matches!(*method, Method::GET | Method::HEAD), route) {
        (true, HEALTH | READINESS | OPENAPI) => Requirement::Nothing,
        (true, _) if route.starts_with("/status-page/") => Requirement::Nothing,
        (true, HEAD | BLOCKS | BLOCK | HEADERS | HEIGHTS | SHARDS) => Requirement::Token,
        (true, GENESIS | EPOCHS | VALIDATORS | CURRENCIES | STATUS_PAGE) => Requirement::Token,
        (true, _) if route.starts_with(ACCOUNT) => Requirement::PathAccount,
        (true, TRANSACTION | EVENTS) => Requirement::ListedAccounts,
        (false, TRANSACTIONS | TRANSACTION_BATCH) => Requirement::ListedAccounts,
        (false, TRANSACTION_STATUS | PAYMENT_STATUS | ACCOUNT_FLAGS) => Requirement::ListedAccounts,
        (true, METRICS) => Requirement::Roles(&[Role::Monitor]),
        (true, NODE_STATUS) => Requirement::MonitorOrOperator,
        (true, ADDRESSES) | (false, CHANGES) => Requirement::Roles(&[Role::Operator]),
        (true, _) | (false, ACCOUNT_LEAVES) => Requirement::Roles(&[Role::Ledger]),
        (false, _) => Requirement::Roles(&[Role::Ledger, Role::Operator]),
    }
}

fn get_route(request: &Request) -> Option<&str> {
    request.extensions().get().map(MatchedPath::as_str)
}

/// Checks the tokens of one connection.
pub(super) struct Authenticator {
    access: Arc<AccessControl>,
    /// The connection's last token, whose signature needs no second verification.
    verified: Mutex<Option<(Vec<u8>, Arc<Grant>)>>,
}

impl Authenticator {
    pub fn new(access: Arc<AccessControl>) -> Self {
        Self { access, verified: Mutex::default() }
    }

    /// Returns the caller, or `None` if the route needs none. Fails unless the route admits it.
    pub fn authorize_request(
        &self,
        gateway: &Gateway,
        request: &mut Request,
    ) -> Result<Option<Caller>, Problem> {
        let requirement = get_requirement(request.method(), get_route(request));
        if requirement == Requirement::Nothing {
            // The readiness of a listener depends on it.
            request.extensions_mut().insert(self.access.clone());
            return Ok(None);
        }
        let token = take_token(request).ok_or_else(|| {
            let detail = "the request lacks the header `Authorization: Bearer TOKEN`; commands \
                read the token from BASALT_TOKEN";
            Problem::new(ErrorCode::Unauthenticated, detail)
        })?;
        let mut verified = self.verified.lock();
        let grant = match &*verified {
            // A proxy's clients share its connections, so the comparison must not reveal a prefix.
            Some((known, grant)) if verify_slices_are_equal(known, &token).is_ok() => grant.clone(),
            _ => {
                let grant = self.access.verify_token(&token)?;
                verified.insert((token, grant)).1.clone()
            }
        };
        let caller = Caller::Holder(self.access.clone(), grant);
        caller.check_validity(gateway)?;
        match requirement {
            Requirement::Nothing | Requirement::Token | Requirement::ListedAccounts => {}
            Requirement::PathAccount => caller.check_accounts([parse_path_account(request)?])?,
            Requirement::Roles(roles) => {
                roles.iter().try_for_each(|&role| caller.check_role(role))?
            }
            Requirement::MonitorOrOperator if caller.has_role(Role::Operator) => {}
            Requirement::MonitorOrOperator => caller.check_role(Role::Monitor)?,
        }
        Ok(Some(caller))
    }
}

/// Returns a bearer token, or the password of basic authentication, which browsers and URLs can send.
/// A browser's `EventSource` can set no header, so a stream may have the token in its query.
fn take_token(request: &mut Request) -> Option<Vec<u8>> {
    if get_route(request) == Some(routes::EVENTS)
        && let Some(token) = take_query_parameter(request, "access_token")
    {
        return Some(token.into_bytes());
    }
    let (scheme, value) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let credentials = BASE64_STANDARD.decode(value.trim()).ok()?;
        return credentials.splitn(2, |&byte| byte == b':').nth(1).map(<[u8]>::to_vec);
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| value.trim().into())
}

/// Decodes the path parameter `id` as the route's handler does.
fn parse_path_account(request: &mut Request) -> Result<AccountId, Problem> {
    let (mut parts, body) = std::mem::take(request).into_parts();
    let parameters = RawPathParams::from_request_parts(&mut parts, &()).now_or_never();
    *request = Request::from_parts(parts, body);
    let parameters = parameters.and_then(Result::ok);
    let id = parameters.iter().flatten().find(|&(name, _)| name == "id");
    serde_json::from_value(id.map_or("", |(_, text)| text).into())
        .map_err(|error| Problem::new(ErrorCode::MalformedRequest, error))
}

/// Names the scheme in a refusal. The status page makes the browser ask for the token as a password.
pub(super) fn add_challenge(response: &mut Response, route: &str) {
    if response.status() == StatusCode::UNAUTHORIZED {
        let scheme =
            if route == routes::STATUS_PAGE { r#"Basic realm="basalt""# } else { "Bearer" };
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static(scheme));
    }
}

/// Marks each operation that needs a token on a node with `api.access_file`.
pub(super) fn describe_security(description: &mut utoipa::openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme(SECURITY_SCHEME, scheme);
    for (route, item) in &mut description.paths.paths {
        for (method, operation) in [(Method::GET, &mut item.get), (Method::POST, &mut item.post)] {
            if let Some(operation) = operation
                && get_requirement(&method, Some(route)) != Requirement::Nothing
            {
                let token = SecurityRequirement::new(SECURITY_SCHEME, [""; 0]);
                operation.security = Some(vec![token, SecurityRequirement::default()]);
            }
        }
    }
}
