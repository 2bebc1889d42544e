//! The failure of one request to one node.

use std::{error::Error, fmt::Display, time::Duration};

use basalt_api::{Disposition, ErrorCode, Problem};

/// The failure of one request to one node. Its content is that node's unverified claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    /// The node answered with an error.
    #[error("{}: {}", .0.code, .0.detail.replace(char::is_control, " "))]
    Problem(Problem),
    /// No connection was established, so the node did not receive the request.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request timed out or the connection failed. The node may have processed the request.
    #[error("no response: {0}")]
    Transport(String),
    /// The response is malformed, too large or fails verification.
    #[error("invalid response: {}", .0.replace(char::is_control, " "))]
    InvalidResponse(String),
}

impl NodeError {
    pub(crate) fn from_invalid_response(cause: impl Display) -> Self {
        Self::InvalidResponse(cause.to_string())
    }

    /// Returns the error code, if the node answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Problem(problem) => Some(problem.code),
            _ => None,
        }
    }

    /// Returns what the error implies for a submitted transaction, if the node is honest.
    pub fn get_disposition(&self) -> Disposition {
        match self {
            Self::Problem(problem) => problem.disposition,
            Self::Connect(_) => Disposition::NotAccepted,
            Self::Transport(_) | Self::InvalidResponse(_) => Disposition::Unknown,
        }
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        self.get_code().is_none_or(ErrorCode::is_retryable)
    }

    /// Returns the delay that the node requested before a retry.
    pub fn get_retry_after(&self) -> Option<Duration> {
        let Self::Problem(problem) = self else { return None };
        problem.retry_after_ms.map(|delay_ms| Duration::from_millis(delay_ms.into()))
    }
}

impl From<reqwest::Error> for NodeError {
    fn from(error: reqwest::Error) -> Self {
        let mut root_cause: &dyn Error = &error;
        while let Some(source) = root_cause.source() {
            root_cause = source;
        }
        if error.is_connect() || error.is_builder() {
            Self::Connect(root_cause.to_string())
        } else {
            Self::Transport(root_cause.to_string())
        }
    }
}
