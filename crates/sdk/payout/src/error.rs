//! Why a run stops.

use std::fmt::Display;

use basalt_api::Disposition;
use basalt_client::ClientError;
use basalt_files::{FileError, redact_error_message};

use crate::JournalError;

const MAX_REPORTED_ROWS: usize = 20;

/// The failure of a payout. Running the payout again is always safe.
#[derive(Debug, thiserror::Error)]
pub enum PayoutError {
    /// The rows are invalid, or paying them could pay one twice.
    #[error("{0}")]
    Refused(String),
    /// The payout file is unreadable.
    #[error(transparent)]
    File(#[from] FileError),
    /// The journal is unusable.
    #[error(transparent)]
    Journal(#[from] JournalError),
    /// A call of the SDK failed. Its disposition is `Unknown` if the run has left a payment open, or
    /// may have made one.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Returns [`PayoutError::Refused`] with the formatted message unless the condition holds.
macro_rules! refuse_unless {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::PayoutError::Refused(format!($($message)+)));
        }
    };
}

impl PayoutError {
    /// Creates an error whose disposition is `Unknown`.
    pub(crate) fn from_interruption(cause: String) -> Self {
        ClientError::BatchInterrupted(cause.into()).into()
    }

    /// Converts a failure after a possible payment, so that it does not claim to have had no effect.
    pub(crate) fn into_interruption(self) -> Self {
        match self {
            Self::Client(error) if error.get_disposition() == Disposition::Unknown => error.into(),
            error => Self::from_interruption(redact_error_message(
                error.to_string().replace("; nothing was sent", ""),
            )),
        }
    }

    /// Converts the failure of a read into a refusal that starts with `advice`.
    pub(crate) fn explain_missing_history(self, advice: impl Display) -> Self {
        match self {
            Self::Client(error) if error.get_disposition() == Disposition::Unknown => error.into(),
            error => Self::Refused(format!("{advice}: {error}")),
        }
    }
}

/// Fails with the first of `errors`, each of which describes one row of `subject`.
pub(crate) fn report_rows(subject: impl Display, errors: &[String]) -> Result<(), PayoutError> {
    refuse_unless!(
        errors.is_empty(),
        "{subject} has {} invalid row(s); nothing was sent\n  {}",
        errors.len(),
        errors[..errors.len().min(MAX_REPORTED_ROWS)].join("\n  ")
    );
    Ok(())
}
