//! Errors in a form that any thread can create. Each binding makes an exception of the JSON.

use std::{any::Any, fmt::Display};

use basalt_api::{Disposition, ErrorCode, HeightRange};
use basalt_client::{ClientError, Rejection, SubmissionError};
use basalt_files::{FileError, FileErrorKind, redact_error_message};
use basalt_payout::PayoutError;
use basalt_types::{ChainSpec, Height};
use serde::Serialize;
use serde_json::json;

use crate::results::ReceiptJson;

/// The result of every function of this crate.
pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// The same on every Unix system.
const EEXIST: i32 = 17;

/// A message, and the fields of its kind.
#[derive(Clone, Serialize)]
pub struct Failure {
    message: String,
    #[serde(flatten)]
    kind: Box<FailureKind>,
}

#[derive(Clone, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum FailureKind {
    Rejected {
        receipt: Option<ReceiptJson>,
    },
    PaymentConflict {
        receipt: Option<ReceiptJson>,
    },
    NotAccepted,
    OutcomeUnknown {
        code: Option<ErrorCode>,
        is_temporary: bool,
    },
    Unavailable {
        code: Option<ErrorCode>,
        is_temporary: bool,
        missing_heights: Option<HeightRange>,
    },
    ChainRestarted {
        height: Height,
    },
    Proof,
    File {
        errno: i32,
        path: String,
    },
    Value,
}

impl Failure {
    pub(crate) fn new(kind: FailureKind, message: impl Display) -> Self {
        Self { message: message.to_string(), kind: kind.into() }
    }

    /// Reports an invalid argument. `message` may quote a secret key that was passed by mistake.
    pub fn from_value(message: impl Display) -> Self {
        Self::new(FailureKind::Value, redact_secret_keys(&message.to_string()))
    }

    pub(crate) fn from_conflict() -> Self {
        let kind =
            FailureKind::Unavailable { code: None, is_temporary: false, missing_heights: None };
        Self::new(
            kind,
            "nodes gave two valid proofs of one epoch; get genesis.epochs.json from the network's operator",
        )
    }

    pub(crate) fn from_panic(panic: Box<dyn Any + Send>) -> Self {
        let cause = panic.downcast_ref::<String>().map(String::as_str);
        let cause = cause.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        let kind = FailureKind::OutcomeUnknown { code: None, is_temporary: true };
        Self::new(kind, format_args!("the SDK panicked: {cause}"))
    }

    /// Classifies `error` by what it implies for a payment.
    pub fn from_client(spec: &ChainSpec, error: impl Into<SubmissionError>) -> Self {
        let SubmissionError { error, receipt } = error.into();
        let receipt = receipt.map(|receipt| ReceiptJson::new(spec, &receipt));
        let kind = match &error {
            // Programs compare this message.
            ClientError::Rejected(Rejection::Declined { reason, .. }) => {
                let message = json!(reason).as_str().unwrap_or_default().to_owned();
                return Self::new(FailureKind::Rejected { receipt }, message);
            }
            ClientError::Rejected(Rejection::PaymentConflict { .. }) => {
                FailureKind::PaymentConflict { receipt }
            }
            ClientError::Unavailable { last_error, .. } => FailureKind::Unavailable {
                code: error.get_code(),
                is_temporary: last_error.is_temporary(),
                missing_heights: error.get_missing_heights(),
            },
            ClientError::Unknown { last_error, .. } => {
                // A token that has expired can be renewed, but its scope remains.
                let code = last_error.get_code();
                let is_temporary = code != Some(ErrorCode::Forbidden) || last_error.is_temporary();
                FailureKind::OutcomeUnknown { code, is_temporary }
            }
            ClientError::ChainRestarted { height } => {
                FailureKind::ChainRestarted { height: *height }
            }
            ClientError::Configuration(cause) => return Self::from_value(cause),
            _ => match error.get_disposition() {
                Disposition::Rejected => FailureKind::Rejected { receipt },
                Disposition::NotAccepted => FailureKind::NotAccepted,
                Disposition::Unknown => {
                    FailureKind::OutcomeUnknown { code: None, is_temporary: true }
                }
            },
        };
        Self::new(kind, error)
    }

    /// Converts an error of a payout.
    pub fn from_payout(spec: &ChainSpec, error: PayoutError) -> Self {
        match error {
            PayoutError::Client(error) => Self::from_client(spec, error),
            PayoutError::File(error) => error.into(),
            _ => Self::new(FailureKind::Value, redact_error_message(error.to_string())),
        }
    }
}

impl From<FileError> for Failure {
    fn from(FileError { path, kind }: FileError) -> Self {
        let path = redact_secret_keys(&path.to_string_lossy());
        let errno = match &kind {
            FileErrorKind::KeyAsPath => {
                return Self::from_value("path is a key, expected the path of a secret key file");
            }
            FileErrorKind::KeyExists => Some(EEXIST),
            FileErrorKind::Io(error) => error.raw_os_error(),
            _ => None,
        };
        let message = format!("{path}: {}", redact_error_message(kind.to_string()));
        Self::new(
            errno.map_or(FailureKind::Value, |errno| FailureKind::File { errno, path }),
            message,
        )
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        Self::from_value(error)
    }
}

/// Replaces whatever may be the digits of a secret key, with or without its prefix.
pub fn redact_secret_keys(text: &str) -> String {
    basalt_types::redact_secret_keys(text, |_| true)
}
