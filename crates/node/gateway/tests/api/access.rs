//! Tokens, their scopes and their rate limits.

use std::{net::Ipv4Addr, sync::Arc};

use basalt_api::ErrorCode::{Forbidden, NodeBehind, RateLimited, Unauthenticated};
use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, AccountResponse, BatchRequest, BatchResponse,
    BinaryBatch, ErrorCode, PaymentStatusRequest, Problem, StatusRequest, SubmitRequest,
    TransactionJson, routes,
};
use basalt_gateway::{
    AccessControl, AccessFile, AccessFileError, Claims, Role, ServerOptions, TokenIssuer,
    TokenPolicy,
};
use basalt_runtime::testing::build_hold;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Hash, Height, TransactionId};
use basalt_verify::ProofVerifier;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::Cluster;
use crate::payments::{create_key, sign_payment, start_gateways};

const OWN: AccountId = AccountId(2);
const OTHER: AccountId = AccountId(4);
const ORIGIN: &str = "https://app.example";

/// Each exception to "a token for one account reaches only that account".
const PUBLIC_ROUTES: [&str; 2] = [routes::HEALTH, routes::READINESS];
const VERIFIER_ROUTES: [&str; 11] = [
    routes::HEAD,
    routes::BLOCKS,
    routes::BLOCK,
    routes::HEADERS,
    routes::HEIGHTS,
    routes::SHARDS,
    routes::GENESIS,
    routes::EPOCHS,
    routes::VALIDATORS,
    routes::CURRENCIES,
    routes::ACCOUNT_FLAGS,
];

/// Node 0 with a listener that requires tokens. Both accounts have executed a payment.
struct Server {
    cluster: Cluster,
    executed_ids: [TransactionId; 2],
    url: String,
    issuer: TokenIssuer,
    access: Arc<AccessControl>,
}

fn create_claims() -> Claims {
    Claims {
        subject: "phone".into(),
        id: Some("first".into()),
        expiry_unix_seconds: 250_000_000_000,
        accounts: [OWN].into(),
        roles: Vec::new(),
        transfers_per_second: 1000,
    }
}

fn read_wall_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

async fn find_error_code(request: RequestBuilder) -> Option<ErrorCode> {
    let response = request.send().await.unwrap();
    if response.status().is_success() {
        return None;
    }
    Some(response.json::<Problem>().await.unwrap().code)
}

impl Server {
    async fn start() -> Self {
        let mut cluster = start_gateways();
        let payments = [OWN, OTHER].map(|id| sign_payment(&cluster, create_key(id.0, 0), 1));
        let executed_ids = payments.each_ref().map(|payment| cluster.compute_id(payment));
        cluster.finalize_block(&payments, &[]);
        cluster.finalize_blocks(1);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = Self {
            cluster,
            executed_ids,
            url,
            issuer: TokenIssuer::new(&[1; 32]),
            access: Arc::default(),
        };
        server.set_file(|_| {});
        let (access, allowed_origins) = (Some(server.access.clone()), vec![ORIGIN.to_owned()]);
        let options = ServerOptions { access, allowed_origins, ..Default::default() };
        tokio::spawn(server.cluster.nodes[0].gateway.clone().serve(listener, options));
        server
    }

    fn set_file(&self, edit: impl FnOnce(&mut AccessFile)) {
        let keys = vec![TokenIssuer::new(&[2; 32]).to_jwk(), self.issuer.to_jwk()];
        let mut file = AccessFile { keys, ..Default::default() };
        edit(&mut file);
        self.access.set_policy(TokenPolicy::new(self.cluster.spec().chain_id(), file).ok());
    }

    fn sign_token(&self, claims: &Claims) -> String {
        self.issuer.sign_token(self.cluster.spec().chain_id(), claims)
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.cluster.client.request(method, format!("{}{path}", self.url))
    }

    /// Finalizes a block whose timestamp is `offset_seconds` ahead of the wall clock.
    fn set_chain_time(&mut self, offset_seconds: i64) {
        let time_ms = 1000 * read_wall_seconds().strict_add_signed(offset_seconds);
        self.cluster.ledger.context.parent_timestamp_ms = time_ms;
        self.cluster.finalize_blocks(1);
    }

    async fn get_path(&self, path: &str, token: &str) -> Option<ErrorCode> {
        find_error_code(self.build_request(Method::GET, path).bearer_auth(token)).await
    }

    fn fill_path(&self, template: &str, account: AccountId) -> String {
        let key = create_key(account.0, 0);
        let id = match template.starts_with(routes::TRANSACTIONS) {
            true => {
                let executed_id = self.executed_ids.into_iter().find(|id| id.from == account);
                let unsent_id = self.cluster.compute_id(&sign_payment(&self.cluster, key, 1));
                executed_id.unwrap_or(unsent_id).to_string()
            }
            false => account.to_string(),
        };
        let segments = template.split('/').map(|segment| match segment {
            "{id}" => id.clone(),
            "{payment_id}" => key.payment_id.to_string(),
            "{shard}" | "{index}" => "0".into(),
            _ if segment.starts_with('{') => "2".into(),
            _ => segment.into(),
        });
        Vec::from_iter(segments).join("/")
    }

    /// Returns a request of each form in which the route can name `account`. Lists also have [`OWN`].
    fn list_requests(
        &self,
        method: &Method,
        route: &str,
        account: AccountId,
    ) -> Vec<RequestBuilder> {
        let (spec, path) = (self.cluster.spec(), self.fill_path(route, account));
        let (chain_id, keys) = (*spec.chain_id(), [OWN, account].map(|id| create_key(id.0, 0)));
        let payments = keys.map(|key| sign_payment(&self.cluster, key, 1));
        let ids = Vec::from_iter(payments.iter().map(|payment| self.cluster.compute_id(payment)));
        let signed = Vec::from_iter(payments.iter().map(|payment| payment.signed.clone()));
        let texts =
            Vec::from_iter(signed.iter().map(|one| TransactionJson::from_signed(spec, one)));
        let create_request = || self.build_request(method.clone(), &path);
        let (json, binary) = match route {
            routes::EVENTS => return vec![create_request().query(&[("account", account)])],
            routes::TRANSACTIONS => (
                json!(SubmitRequest { chain_id, transaction: texts[1].clone() }),
                encode(&(chain_id, &signed[1])),
            ),
            routes::TRANSACTION_BATCH => (
                json!(BatchRequest { chain_id, transactions: texts }),
                encode(&BinaryBatch { chain_id, transactions: signed }),
            ),
            routes::TRANSACTION_STATUS => (json!({ "ids": ids }), encode(&StatusRequest { ids })),
            routes::PAYMENT_STATUS => {
                let request = PaymentStatusRequest { payments: keys.into() };
                (json!(request), encode(&request))
            }
            _ => return vec![create_request()],
        };
        let binary =
            create_request().header("content-type", routes::BINARY_MEDIA_TYPE).body(binary);
        vec![create_request().json(&json), binary]
    }

    async fn list_operations(&self) -> Vec<(Method, String)> {
        let response = self.build_request(Method::GET, routes::OPENAPI).send().await.unwrap();
        let description: Value = response.json().await.unwrap();
        let mut operations = Vec::new();
        for (route, item) in description["paths"].as_object().unwrap() {
            for (method, operation) in item.as_object().unwrap() {
                assert_eq!(operation["security"].is_null(), PUBLIC_ROUTES.contains(&&route[..]));
                operations.push((method.to_uppercase().parse().unwrap(), route.clone()));
            }
        }
        assert!(operations.len() >= 35);
        operations
    }
}

/// A new route fails this test unless it refuses the token, or is added to the exceptions above.
#[tokio::test]
async fn token_reaches_nothing_outside_its_scope_on_any_route() {
    let mut server = Server::start().await;
    server.set_chain_time(3600);
    let token = server.sign_token(&create_claims());
    for (method, route) in server.list_operations().await {
        let is_public = PUBLIC_ROUTES.contains(&&route[..]);
        for request in server.list_requests(&method, &route, OWN) {
            let expected = (!is_public).then_some(Unauthenticated);
            assert_eq!(find_error_code(request).await, expected, "{method} {route}");
        }
        let is_exception = is_public || VERIFIER_ROUTES.contains(&&route[..]);
        for request in server.list_requests(&method, &route, OTHER) {
            let code = find_error_code(request.bearer_auth(&token)).await;
            assert_eq!(code == Some(Forbidden), !is_exception, "{method} {route}: {code:?}");
        }
        // The same requests are permitted for the token's account.
        let is_scoped = ["/v1/accounts/{", routes::TRANSACTIONS, "/v1/payments", routes::EVENTS];
        if is_scoped.iter().any(|prefix| route.starts_with(prefix)) {
            for request in server.list_requests(&method, &route, OWN) {
                let code = find_error_code(request.bearer_auth(&token)).await;
                assert_ne!(code, Some(Forbidden), "{method} {route}");
            }
        }
        let local_path = format!("{}{}", routes::LOCAL_PREFIX, server.fill_path(&route, OWN));
        let code = server.get_path(&local_path, &token).await;
        assert!(matches!(code, Some(Forbidden | ErrorCode::RouteNotFound)), "{local_path}");
    }
    // The recipient of both payments reaches them by their ids, and still not their senders.
    let recipient =
        server.sign_token(&Claims { accounts: [AccountId(3)].into(), ..create_claims() });
    for (route, expected) in [(routes::TRANSACTION, None), (routes::PAYMENT, Some(Forbidden))] {
        assert_eq!(server.get_path(&server.fill_path(route, OTHER), &recipient).await, expected);
    }
    let unsent = server.fill_path(routes::TRANSACTION, AccountId(6));
    assert_eq!(server.get_path(&unsent, &recipient).await, Some(Forbidden));
    let escaped = routes::format_account_path(OTHER).replace("BP", "%42P");
    for path in [&escaped, "/v1/events?shard=0"] {
        assert_eq!(server.get_path(path, &token).await, Some(Forbidden), "{path}");
    }
    let head = server.build_request(Method::HEAD, &escaped).bearer_auth(&token).send().await;
    assert_eq!(head.unwrap().status(), 403);
}

#[tokio::test]
async fn each_role_reaches_only_its_routes() {
    let server = Server::start().await;
    let monitor_routes = [routes::METRICS, routes::NODE_STATUS];
    let operator_routes = [routes::ADDRESSES, routes::CHANGES, routes::NODE_STATUS];
    for role in [Role::Ledger, Role::Monitor, Role::Operator] {
        let claims = Claims { accounts: [].into(), roles: vec![role], ..create_claims() };
        for (method, route) in server.list_operations().await {
            let contains = |routes: &[&str]| routes.contains(&&route[..]);
            let is_allowed = match role {
                _ if contains(&PUBLIC_ROUTES) || contains(&VERIFIER_ROUTES) => true,
                Role::Ledger => !contains(&monitor_routes) && !contains(&operator_routes),
                Role::Monitor => contains(&monitor_routes),
                Role::Operator => contains(&operator_routes),
            };
            for request in server.list_requests(&method, &route, OTHER) {
                let code = find_error_code(request.bearer_auth(server.sign_token(&claims))).await;
                assert_eq!(code != Some(Forbidden), is_allowed, "{role} {method} {route}");
            }
        }
    }
}

#[tokio::test]
async fn refuses_expired_foreign_and_altered_tokens() {
    let server = Server::start().await;
    let (claims, chain_id) = (create_claims(), server.cluster.spec().chain_id());
    let valid = server.sign_token(&claims);
    let wider = server.sign_token(&Claims { roles: vec![Role::Ledger], ..create_claims() });
    let [valid_parts, wider_parts] = [&valid, &wider].map(|token| Vec::from_iter(token.split('.')));
    // The header `{"alg":"none"}`.
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", valid_parts[1]);
    for token in [
        server.sign_token(&Claims { expiry_unix_seconds: 1, ..create_claims() }),
        // A time of 2027 in milliseconds.
        server.sign_token(&Claims { expiry_unix_seconds: 1_800_000_000_000, ..create_claims() }),
        server.issuer.sign_token(&Hash::default(), &claims),
        TokenIssuer::new(&[3; 32]).sign_token(chain_id, &claims),
        [valid_parts[0], wider_parts[1], valid_parts[2]].join("."),
        unsigned,
        "x".to_owned(),
    ] {
        // The connection has then verified another token.
        assert_eq!(server.get_path(routes::HEAD, &valid).await, None);
        assert_eq!(server.get_path(routes::HEAD, &token).await, Some(Unauthenticated), "{token}");
    }
    let request = server.build_request(Method::GET, routes::HEAD).basic_auth("any", Some(&valid));
    assert_eq!(find_error_code(request).await, None);

    let file = AccessFile { keys: vec![server.issuer.to_jwk()], ..Default::default() };
    let policy = TokenPolicy::new(chain_id, file).unwrap();
    let token = server.sign_token(&Claims { expiry_unix_seconds: 10, ..create_claims() });
    assert_eq!(
        [9, 10].map(|now| policy.verify_claims(token.as_bytes(), now).is_ok()),
        [true, false]
    );
    let symmetric = json!({"keys": [{"kty": "oct", "k": "A".repeat(43)}]});
    let result = TokenPolicy::new(chain_id, serde_json::from_value(symmetric).unwrap());
    assert_eq!(result.err(), Some(AccessFileError::SecretKey(0)));
}

#[tokio::test]
async fn revocation_ends_requests_and_streams_before_the_next_event() {
    let mut server = Server::start().await;
    let token = server.sign_token(&create_claims());
    let edits: [fn(&mut AccessFile); 3] = [
        |file| _ = file.revoked_ids.insert("first".into()),
        |file| _ = file.revoked_subjects.insert("phone".into()),
        |file| _ = file.keys.pop(),
    ];
    for (number, edit) in (1..).zip(edits) {
        server.set_file(|file| _ = file.revoked_ids.insert("second".into()));
        assert_eq!(server.get_path(routes::HEAD, &token).await, None);
        let path = format!("{}?access_token={token}&account={OWN}", routes::EVENTS);
        let stream = server.build_request(Method::GET, &path).send().await.unwrap();
        server.set_file(edit);
        let payment = sign_payment(&server.cluster, create_key(OWN.0, number), 1);
        server.cluster.finalize_block(&[payment], &[]);
        let text = stream.text().await.unwrap();
        assert!(text.contains("is revoked") && !text.contains("event: transaction"), "{text}");
        assert_eq!(server.get_path(routes::HEAD, &token).await, Some(Unauthenticated));
    }
    server.access.set_policy(None);
    assert_eq!(server.get_path(routes::HEAD, &token).await, Some(NodeBehind));
}

#[tokio::test]
async fn limits_the_transfers_of_each_subject() {
    let server = Server::start().await;
    let payments =
        (1..=10).map(|number| sign_payment(&server.cluster, create_key(OWN.0, number), 1));
    let transactions = Vec::from_iter(payments.map(|payment| payment.signed.clone()));
    let batch = encode(&BinaryBatch { chain_id: *server.cluster.spec().chain_id(), transactions });
    let submit_batch = |subject: &str, transfers_per_second| {
        let claims = Claims { subject: subject.into(), transfers_per_second, ..create_claims() };
        let request = server.build_request(Method::POST, routes::TRANSACTION_BATCH);
        let request = request.header("content-type", routes::BINARY_MEDIA_TYPE).body(batch.clone());
        request.bearer_auth(server.sign_token(&claims))
    };
    for subject in ["phone", "partner"] {
        let response: BatchResponse = crate::send_request(submit_batch(subject, 2)).await.unwrap();
        let codes = response.results.iter().map(|item| item.error.as_ref().map(|error| error.code));
        let codes = Vec::from_iter(codes);
        // The burst is 2 transfers, and a third is admitted as soon as any time has passed.
        let accepted_count = codes.iter().filter(|code| code.is_none()).count();
        assert!(codes[..2] == [None; 2] && codes[9] == Some(RateLimited), "{codes:?}");
        assert_eq!(
            std::mem::take(&mut server.cluster.network.lock().mempool).len(),
            accepted_count
        );
    }
    assert_eq!(find_error_code(submit_batch("reader", 0)).await, Some(Forbidden));
}

#[tokio::test]
async fn answers_preflights_and_lets_only_listed_origins_read() {
    let server = Server::start().await;
    for (origin, expected) in [(ORIGIN, Some(ORIGIN)), ("https://other.example", None)] {
        for (method, expected_status) in [(Method::OPTIONS, 200), (Method::POST, 401)] {
            let request =
                server.build_request(method, routes::TRANSACTIONS).header("origin", origin);
            let response = request.header("access-control-request-method", "POST").send().await;
            let response = response.unwrap();
            let get_header =
                |name| response.headers().get(name).map(|value| value.to_str().unwrap());
            assert_eq!(response.status(), expected_status);
            assert_eq!(get_header("access-control-allow-origin"), expected);
            assert_eq!(get_header("access-control-allow-credentials"), None);
            let headers = get_header("access-control-allow-headers");
            assert_eq!(
                headers.is_some_and(|list| list.contains("authorization")),
                expected_status == 200
            );
        }
    }
}

#[tokio::test]
async fn refusal_does_not_reveal_the_threshold_of_a_cosigner_outside_the_scope() {
    let server = Server::start().await;
    let spec = server.cluster.spec();
    let signed = &sign_payment(&server.cluster, create_key(OWN.0, 1), 1).signed;
    let transaction = TransactionJson::from_signed(spec, signed);
    let mut body = json!(SubmitRequest { chain_id: *spec.chain_id(), transaction });
    let fields = body["transaction"].as_object_mut().unwrap();
    let signature = fields.remove("signature").unwrap();
    let currency = fields["operation"]["currency"].clone();
    let legs = [OWN, OTHER]
        .map(|from| json!({"from": from, "to": AccountId(3), "currency": currency, "amount": "1"}));
    fields["operation"] = json!({"type": "payment", "legs": legs, "valid_until_ms": u32::MAX});
    let signatures = [OWN, OTHER].map(|id| json!({"account": id, "signature": signature}));

    let get_detail = async |accounts: &[AccountId], signature_count: usize| {
        let claims = Claims { accounts: accounts.iter().copied().collect(), ..create_claims() };
        let mut body = body.clone();
        body["transaction"]["signatures"] = json!(signatures[..signature_count]);
        let request = server.build_request(Method::POST, routes::TRANSACTIONS).json(&body);
        let response = request.bearer_auth(server.sign_token(&claims)).send().await.unwrap();
        let problem: Problem = response.json().await.unwrap();
        assert_eq!(problem.code, ErrorCode::InvalidSignature, "{problem:?}");
        problem.detail
    };
    assert_eq!(get_detail(&[OWN], 1).await, get_detail(&[OWN], 2).await);
    assert!(get_detail(&[OWN, OTHER], 1).await.contains("expected exactly 1"));
}

#[tokio::test]
async fn wrong_clock_revives_no_token_and_refuses_none_finally() {
    let mut server = Server::start().await;
    let [past_token, future_token] = [-3600, 3600].map(|offset| {
        let expiry_unix_seconds = read_wall_seconds().strict_add_signed(offset);
        server.sign_token(&Claims { expiry_unix_seconds, ..create_claims() })
    });
    for (chain_offset, expected) in [
        (-7200, [Some(NodeBehind), None, Some(NodeBehind)]),
        (600, [Some(Unauthenticated), None, None]),
        (7200, [Some(Unauthenticated), Some(NodeBehind), None]),
    ] {
        server.set_chain_time(chain_offset);
        let actual = [
            server.get_path(routes::HEAD, &past_token).await,
            server.get_path(routes::HEAD, &future_token).await,
            server.get_path(routes::READINESS, "").await,
        ];
        assert_eq!(actual, expected, "chain_offset={chain_offset}");
    }
    server.access.set_policy(None);
    assert_eq!(server.get_path(routes::READINESS, "").await, Some(NodeBehind));
}

#[tokio::test]
async fn token_starts_once_the_chain_time_has_reached_its_nbf() {
    use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};

    let mut server = Server::start().await;
    let (audience, now) = (server.cluster.spec().chain_id().to_string(), read_wall_seconds());
    let claims =
        serde_json::json!({"aud": audience, "sub": "a", "nbf": now + 600, "exp": now + 3600});
    let parts = [r#"{"alg":"EdDSA"}"#, &claims.to_string()].map(|part| BASE64.encode(part));
    let key = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let message = parts.join(".");
    let token = format!("{message}.{}", BASE64.encode(key.sign(message.as_bytes())));
    for (chain_offset, expected) in [(0, Some(Unauthenticated)), (600, None)] {
        server.set_chain_time(chain_offset);
        assert_eq!(server.get_path(routes::HEAD, &token).await, expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn accepts_a_fresh_token_while_the_chain_time_is_ahead() {
    let mut server = Server::start().await;
    let token = server
        .sign_token(&Claims { expiry_unix_seconds: read_wall_seconds() + 900, ..create_claims() });
    server.set_chain_time(1500);
    assert_eq!(server.get_path(routes::HEAD, &token).await, None, "known issue");
}

#[tokio::test]
async fn revocation_ends_a_stream_within_its_page() {
    const TRANSFER_COUNT: u64 = 4000;
    let mut server = Server::start().await;
    let sign_transfer = |nonce| server.cluster.ledger.sign_transfer(OWN, OWN, 1, nonce);
    let transfers = Vec::from_iter((1..=TRANSFER_COUNT / 2).map(sign_transfer));
    server.cluster.finalize_block(&transfers, &[]);
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let address = server.url.trim_start_matches("http://").parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let (token, height) = (server.sign_token(&create_claims()), server.cluster.history.len());
    let path =
        format!("{}?access_token={token}&account={OWN}&from_height={height}", routes::EVENTS);
    let request = format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; 4096]).await.unwrap();
    server.set_file(|file| _ = file.revoked_ids.insert("first".into()));
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    // The sockets' buffers hold a few hundred events.
    let event_count = text.matches("event: transaction").count() as u64;
    assert!(text.contains("is revoked") && event_count < TRANSFER_COUNT / 4, "{event_count}");
}

#[tokio::test]
async fn lagging_node_does_not_forbid_a_settler_its_hold() {
    let mut server = Server::start().await;
    let hold = build_hold(&[(OTHER.0, 3, 0, 1)], OWN, 60_000);
    let id = create_key(OTHER.0, 1).payment_id;
    let hold = server.cluster.ledger.sign_payment(OTHER, id, hold.into());
    let path = routes::format_transaction_path(&server.cluster.compute_id(&hold)) + "?min_height=1";
    let token = server.sign_token(&create_claims());
    assert_eq!(server.get_path(&path, &token).await, Some(Forbidden));
    server.cluster.nodes[0].is_paused = true;
    server.cluster.finalize_block(&[hold], &[]);
    assert_eq!(server.get_path(&path, &token).await, Some(NodeBehind));
    server.cluster.nodes[0].is_paused = false;
    server.cluster.finalize_blocks(1);
    assert_eq!(server.get_path(&path, &token).await, None);
}

#[tokio::test]
async fn charges_each_leg_of_a_hold() {
    let server = Server::start().await;
    let hold = build_hold(&[(OWN.0, OTHER.0, 0, 1); 16], OWN, 60_000);
    let sign_hold = |number| {
        let id = create_key(OWN.0, number).payment_id;
        server.cluster.ledger.sign_payment(OWN, id, hold.clone().into()).signed.clone()
    };
    let transactions = Vec::from_iter((1..=3).map(sign_hold));
    let batch = encode(&BinaryBatch { chain_id: *server.cluster.spec().chain_id(), transactions });
    let token = server.sign_token(&Claims { transfers_per_second: 4, ..create_claims() });
    let request = server.build_request(Method::POST, routes::TRANSACTION_BATCH).bearer_auth(token);
    let request = request.header("content-type", routes::BINARY_MEDIA_TYPE).body(batch);
    let response: BatchResponse = crate::send_request(request).await.unwrap();
    let codes = response.results.iter().map(|item| item.error.as_ref().map(|error| error.code));
    assert_eq!(Vec::from_iter(codes), [None, Some(RateLimited), Some(RateLimited)]);
}

#[tokio::test]
async fn proofs_for_one_account_have_no_credit_of_another() {
    let mut server = Server::start().await;
    let (token, verifier) =
        (server.sign_token(&create_claims()), ProofVerifier::new(server.cluster.spec().clone()));
    let mut nonces = 1..;
    let mut finalize_credits = |cluster: &mut Cluster, recipients: &[AccountId]| {
        let sign_transfer =
            |&to| cluster.ledger.sign_transfer(AccountId(1), to, 7, nonces.next().unwrap());
        let transfers = Vec::from_iter(recipients.iter().map(sign_transfer));
        cluster.finalize_block(&transfers, &[]);
        Height(cluster.history.len() as u64)
    };
    let check_history = |history: &AccountHistoryProof| {
        let batches = &history.leaf.as_ref().unwrap().inbox.batches;
        assert!(batches.is_empty() && history.last_entry.is_some());
    };
    let account_path = routes::format_account_path(OWN) + "?proof=true";
    let history_path = routes::format_account_history_path(OWN);
    for path in [&account_path, &format!("{account_path}&height=6"), &history_path] {
        let height = finalize_credits(&mut server.cluster, &[OTHER]);
        let request = server.build_request(Method::GET, path).bearer_auth(&token).send();
        let advance_chain = async {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            finalize_credits(&mut server.cluster, &[OTHER])
        };
        let response = tokio::join!(request, advance_chain).0.unwrap().error_for_status().unwrap();
        let bytes = response.bytes().await.unwrap();
        if *path != history_path {
            let account: AccountResponse = serde_json::from_slice(&bytes).unwrap();
            assert_eq!((account.height, verifier.verify_account(OWN, &account)), (height, Ok(())));
            let proof = account.proof.unwrap();
            assert!(proof.inbox.is_none());
            check_history(&proof.history.unwrap().0);
            continue;
        }
        let mut proof: AccountHistoryProof = decode(&bytes).unwrap();
        check_history(&proof);
        let query = AccountHistoryQuery::default();
        assert_eq!(verifier.verify_account_history(OWN, &query, &proof).unwrap().to_height, height);
        // The omitted inbox could hide a credit of the next height.
        proof.to_height = height.next();
        let expected = basalt_verify::ProofError::Mismatch { field: "watermark" };
        assert_eq!(verifier.verify_account_history(OWN, &query, &proof), Err(expected));
    }
}

#[tokio::test]
async fn new_metadata_of_an_issuer_key_revokes_no_token() {
    let server = Server::start().await;
    let token = server.sign_token(&create_claims());
    assert_eq!(server.get_path(routes::HEAD, &token).await, None);
    server.set_file(|file| file.keys[1]["kid"] = "first".into());
    // The connection has cached the token's verification.
    assert_eq!(server.get_path(routes::HEAD, &token).await, None);
}
