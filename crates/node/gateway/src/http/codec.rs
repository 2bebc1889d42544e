//! Extractors whose rejections are problem details, and selection of JSON or binary bodies.

use std::{convert::Infallible, fmt::Display, time::Duration};

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{StatusCode, request::Parts};
use axum::response::{IntoResponse, Response};
use basalt_api::limits::{DEFAULT_WAIT_MS, MAX_BATCH_TRANSACTIONS, MAX_WAIT_MS};
use basalt_api::routes::{BINARY_MEDIA_TYPE, PROBLEM_MEDIA_TYPE};
use basalt_api::{ErrorCode, Problem};
use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::concurrency::check_item_count;

/// About twice the number of values in the largest valid request.
const MAX_JSON_VALUES: usize = 24 * MAX_BATCH_TRANSACTIONS;
const JSON_MEDIA_TYPE: &str = "application/json";

pub(super) type ApiResult<T> = Result<T, ApiError>;

pub(super) struct ApiError(Problem);

impl ApiError {
    pub fn new(code: ErrorCode, detail: impl Display) -> Self {
        Self(Problem::new(code, detail))
    }

    pub fn from_parse_error(error: impl Display) -> Self {
        Self::new(ErrorCode::MalformedRequest, error)
    }
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl IntoResponse for ApiError {
    fn into_response(mut self) -> Response {
        self.0 = crate::routing::remove_unconfirmed_gap(self.0);
        let status = StatusCode::from_u16(self.0.code.get_http_status())
            .expect("every code has a valid status");
        let mut response =
            (status, [(CONTENT_TYPE, PROBLEM_MEDIA_TYPE)], Json(&self.0)).into_response();
        if let Some(retry_after_ms) = self.0.retry_after_ms {
            response.headers_mut().insert(RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
        }
        response.extensions_mut().insert(self.0.code);
        response
    }
}

pub(super) struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0))
            .map_err(|rejection| ApiError::from_parse_error(rejection.body_text()))
    }
}

pub(super) struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query
            .map(|query| Self(query.0))
            .map_err(|rejection| ApiError::from_parse_error(rejection.body_text()))
    }
}

/// Removes the parameter `name` from the query of `request`, and returns its value undecoded.
pub(super) fn take_query_parameter(request: &mut Request, name: &str) -> Option<String> {
    let find_value = |pair: &str| Some(pair.strip_prefix(name)?.strip_prefix('=')?.to_owned());
    let pairs = request.uri().query()?.split('&');
    let value = pairs.clone().find_map(find_value)?;
    let others = Vec::from_iter(pairs.filter(|pair| find_value(pair).is_none()));
    *request.uri_mut() = format!("{}?{}", request.uri().path(), others.join("&")).parse().ok()?;
    Some(value)
}

fn is_media_type(header_value: &str, media_type: &str) -> bool {
    header_value
        .split(';')
        .next()
        .is_some_and(|essence| essence.trim().eq_ignore_ascii_case(media_type))
}

/// Bounds the memory of parsing. Serde buffers the content of a tagged enum before it checks any
/// field, which takes up to 80 times the size of the text.
fn check_json_value_count(json: &[u8]) -> Result<(), Problem> {
    let (mut bytes, mut is_in_string, mut value_count) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b'[' | b'{' if !is_in_string => value_count += 1,
            _ => {}
        }
    }
    check_item_count("the JSON body", value_count, MAX_JSON_VALUES)
}

/// A request body in the format that its `Content-Type` names.
pub(super) enum Body<J, B> {
    Json(J),
    Binary(B),
}

impl<S: Send + Sync, J: DeserializeOwned, B: BorshDeserialize> FromRequest<S> for Body<J, B> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let content_type = request.headers().get(CONTENT_TYPE).cloned();
        let bytes =
            Bytes::from_request(request, state).await.map_err(ApiError::from_parse_error)?;
        let content_type =
            content_type.as_ref().and_then(|value| value.to_str().ok()).unwrap_or_default();
        if is_media_type(content_type, JSON_MEDIA_TYPE) {
            check_json_value_count(&bytes)?;
            // Only a failure pays for axum's tracking of the path to the invalid field.
            let json = serde_json::from_slice(&bytes)
                .map(Json)
                .or_else(|_| Json::from_bytes(&bytes))
                .map_err(|rejection| ApiError::from_parse_error(rejection.body_text()))?;
            Ok(Self::Json(json.0))
        } else if is_media_type(content_type, BINARY_MEDIA_TYPE) {
            decode(&bytes).map(Self::Binary).map_err(ApiError::from_parse_error)
        } else {
            let detail = format!(
                "Content-Type is {content_type:?}, expected {JSON_MEDIA_TYPE} or {BINARY_MEDIA_TYPE}"
            );
            Err(ApiError::new(ErrorCode::UnsupportedMediaType, detail))
        }
    }
}

/// The response format that the `Accept` header selects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Json,
    Binary,
}

impl<S: Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let accept = parts.headers.get(ACCEPT).and_then(|value| value.to_str().ok());
        let first_choice = accept.and_then(|value| value.split(',').next()).unwrap_or_default();
        Ok(if is_media_type(first_choice, BINARY_MEDIA_TYPE) { Self::Binary } else { Self::Json })
    }
}

impl Format {
    /// Responds with the encoding of `value`, or with the JSON of `to_json(value)`.
    pub fn build_response<T: BorshSerialize, J: Serialize>(
        self,
        value: T,
        to_json: impl FnOnce(T) -> J,
    ) -> Response {
        match self {
            // A `Vec` takes the serializer's many small writes faster than the buffer of `Json`.
            Self::Json => {
                let body = serde_json::to_vec(&to_json(value)).expect("API types have string keys");
                ([(CONTENT_TYPE, JSON_MEDIA_TYPE)], body).into_response()
            }
            Self::Binary => encode(&value).into_response(),
        }
    }
}

/// Converts a request's `timeout_ms`.
pub(super) fn resolve_wait_timeout(timeout_ms: Option<u32>) -> Duration {
    Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS).into())
}
