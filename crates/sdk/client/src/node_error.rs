//! The failures of requests to nodes.

use std::{
    collections::BTreeMap,
    error::Error,
    fmt::{self, Display},
    io, iter,
    time::Duration,
};

use basalt_api::{Disposition, ErrorCode, Problem};
use basalt_types::Height;
use reqwest::StatusCode;

use crate::{ClientError, NodeClient};

/// [`NodeFailures`] lists at most this many causes, each of at most `MAX_CAUSE_CHARS` characters.
const MAX_REPORTED_CAUSES: usize = 4;
const MAX_CAUSE_CHARS: usize = 240;
/// Delay after a proxy's status 429 or 503.
const PROXY_RETRY_AFTER: Duration = Duration::from_secs(1);

/// The failure of one request to one node. Its content is that node's unverified claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    /// The node answered with an error.
    #[error("{}: {}", .0.code, .0.detail.replace(char::is_control, " "))]
    Problem(Problem),
    /// An HTTP error without problem details, which comes from a proxy or from another service.
    #[error("HTTP {0}: {hint}", hint = explain_status(*.0))]
    Http(StatusCode),
    /// The node's TLS certificate is not trusted, so the node did not receive the request.
    #[error("{0}; {hint}", hint = explain_certificate_error(.0))]
    Certificate(String),
    /// A node's URL or the HTTP client's settings are unusable.
    #[error("{0}")]
    Configuration(String),
    /// No connection was established, so the node did not receive the request.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request timed out or the connection failed. The node may have processed the request.
    #[error("no response: {0}")]
    Transport(String),
    /// The response is malformed, too large or fails verification.
    #[error("invalid response: {}", .0.replace(char::is_control, " "))]
    InvalidResponse(String),
    /// The nodes have answered, but their proofs do not decide the question yet.
    #[error("{0}")]
    Undecided(String),
    /// One node's error is permanent, but another node may still answer.
    #[error("{permanent}; {temporary_api_url}: {temporary}")]
    Mixed {
        /// The most specific error.
        permanent: Box<NodeError>,
        /// The node whose error may end by itself.
        temporary_api_url: String,
        /// That node's error.
        temporary: Box<NodeError>,
    },
    /// Some node has proved a restart, so this is no mere claim.
    #[error("{}", ClientError::ChainRestarted { height: *height })]
    ChainRestarted {
        /// The last height that is kept.
        height: Height,
    },
}

fn explain_status(status: StatusCode) -> &'static str {
    match status.as_u16() {
        401 | 403 | 407 => "check the user name and password in the node's URL",
        429 => "the proxy limits the request rate",
        502..=504 => "the proxy got no answer from the node",
        _ => "the response is not from a Basalt node",
    }
}

fn explain_certificate_error(cause: &str) -> &'static str {
    // The default of `openssl req -x509`.
    if cause.contains("CaUsedAsEndEntity") {
        "the node's certificate has basicConstraints CA:TRUE, expected CA:FALSE"
    } else {
        "SSL_CERT_FILE names the trusted CA certificates"
    }
}

impl NodeError {
    pub(crate) fn from_invalid_response(cause: impl Display) -> Self {
        Self::InvalidResponse(cause.to_string())
    }

    /// Returns the error code, if the node answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Problem(problem) => Some(problem.code),
            // Nodes share their access rules, but not their data.
            Self::Mixed { permanent, temporary, .. } => {
                permanent.get_code().filter(|_| !permanent.is_examined()).or(temporary.get_code())
            }
            _ => None,
        }
    }

    /// Returns whether a node has examined the request. It has not if it refused the access token.
    pub(crate) fn is_examined(&self) -> bool {
        !matches!(self.get_code(), None | Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden))
    }

    /// Returns what the error implies for a submitted transaction, if the node is honest.
    pub fn get_disposition(&self) -> Disposition {
        match self {
            Self::Problem(problem) => problem.disposition,
            Self::Certificate(_) | Self::Configuration(_) | Self::Connect(_) => {
                Disposition::NotAccepted
            }
            Self::Http(_)
            | Self::Mixed { .. }
            | Self::Undecided(_)
            | Self::Transport(_)
            | Self::InvalidResponse(_)
            | Self::ChainRestarted { .. } => Disposition::Unknown,
        }
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Mixed { .. } => true,
            Self::ChainRestarted { .. } => false,
            _ => self.get_code().is_none_or(ErrorCode::is_retryable),
        }
    }

    /// Returns whether the same request may succeed later on the same node.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Problem(problem) => problem.code.is_retryable() && problem.retryable,
            Self::Http(status) => status.is_server_error() || matches!(status.as_u16(), 408 | 429),
            Self::Connect(_) | Self::Transport(_) | Self::Undecided(_) | Self::Mixed { .. } => true,
            Self::Certificate(_)
            | Self::Configuration(_)
            | Self::InvalidResponse(_)
            | Self::ChainRestarted { .. } => false,
        }
    }

    /// Returns the delay that the node requested before a retry.
    pub fn get_retry_after(&self) -> Option<Duration> {
        match self {
            Self::Problem(problem) => Some(Duration::from_millis(problem.retry_after_ms?.into())),
            Self::Http(status) if matches!(status.as_u16(), 429 | 503) => Some(PROXY_RETRY_AFTER),
            _ => None,
        }
    }
}

/// Like [`Error::source`], which however skips the error that an [`io::Error`] wraps.
fn get_cause<'a>(error: &&'a (dyn Error + 'static)) -> Option<&'a (dyn Error + 'static)> {
    match error.downcast_ref::<io::Error>() {
        Some(error) => Some(error.get_ref()?),
        None => (*error).source(),
    }
}

impl From<reqwest::Error> for NodeError {
    fn from(error: reqwest::Error) -> Self {
        let error = error.without_url();
        let root_cause = iter::successors(error.source(), get_cause).last().unwrap_or(&error);
        let message = root_cause.to_string();
        match root_cause.downcast_ref() {
            Some(rustls::Error::InvalidCertificate(_)) => Self::Certificate(message),
            _ if error.is_builder() => Self::Configuration(message),
            _ if error.is_connect() => Self::Connect(message),
            _ if message.starts_with("invalid HTTP version") => {
                Self::Transport(format!("{message}; a node with TLS needs an https URL"))
            }
            _ => Self::Transport(message),
        }
    }
}

/// The distinct errors of a call that no node answered, the most specific first. There is at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
pub struct NodeFailures {
    causes: Vec<(String, NodeError)>,
    /// The last error of each node, by URL, if it may end by itself.
    temporary_causes: BTreeMap<String, NodeError>,
}

impl NodeFailures {
    pub(crate) fn from_restart(height: Height) -> Self {
        let cause = ("the network".to_owned(), NodeError::ChainRestarted { height });
        Self { causes: vec![cause], temporary_causes: BTreeMap::new() }
    }

    pub(crate) fn record_error(&mut self, node: &NodeClient, error: NodeError) {
        let api_url = node.api_url().to_owned();
        if error.is_temporary() {
            self.temporary_causes.insert(api_url, error.clone());
        } else {
            self.temporary_causes.remove(&api_url);
        }
        self.causes.retain(|(_, cause)| *cause != error);
        self.causes.insert(0, (node.api_url().to_owned(), error));
        self.causes.sort_by_key(|(_, cause)| {
            let is_timeout = matches!(cause, NodeError::Transport(_));
            let (is_refused, is_bare) =
                (matches!(cause, NodeError::Connect(_)), matches!(cause, NodeError::Http(_)));
            (is_timeout, is_refused, cause.is_temporary(), is_bare)
        });
        self.causes.truncate(MAX_REPORTED_CAUSES);
    }

    /// Returns the most specific error with its node's URL. It is temporary if any node's is.
    pub(crate) fn into_first_cause(mut self) -> (String, NodeError) {
        let (api_url, error) = self.causes.remove(0);
        match self.temporary_causes.pop_first().filter(|_| !error.is_temporary()) {
            Some((temporary_api_url, temporary)) => {
                let (permanent, temporary) = (error.into(), temporary.into());
                (api_url, NodeError::Mixed { permanent, temporary_api_url, temporary })
            }
            None => (api_url, error),
        }
    }

    /// Returns whether a node has examined the request.
    pub(crate) fn is_examined(&self) -> bool {
        self.causes.iter().any(|(_, error)| error.is_examined())
    }

    /// Returns whether any of the errors may end by itself.
    pub fn is_temporary(&self) -> bool {
        !self.temporary_causes.is_empty()
    }
}

impl Display for NodeFailures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_cause = |(api_url, error): &(String, NodeError)| {
            format!("{api_url}: {:.MAX_CAUSE_CHARS$}", error.to_string())
        };
        formatter.write_str(&Vec::from_iter(self.causes.iter().map(format_cause)).join("; "))
    }
}

impl From<NodeFailures> for ClientError {
    fn from(failures: NodeFailures) -> Self {
        match failures.into_first_cause() {
            (_, NodeError::ChainRestarted { height }) => Self::ChainRestarted { height },
            (api_url, error) => Self::Unavailable { api_url, last_error: error.into() },
        }
    }
}
