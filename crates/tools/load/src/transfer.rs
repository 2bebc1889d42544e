//! A signed transfer, and what the client knows about its execution.

use std::time::Duration;

use basalt_types::{DeclineReason, Height, SignedTransaction, TransactionId};

use crate::schedule::ScheduledTransfer;

/// A transfer that is ready for submission. Every retry sends the same `signed` value.
#[derive(Clone, Debug)]
pub struct SignedTransfer {
    pub scheduled: ScheduledTransfer,
    pub id: TransactionId,
    pub signed: SignedTransaction,
}

/// The finalization of one step of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finality {
    /// Height of the block that holds the step.
    pub height: Height,
    /// Time since the start of the run at which the client learned of it.
    pub offset: Duration,
}

/// The finalized steps of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The transfer may have executed, or may still execute.
    Unknown,
    /// The transfer did not execute and never will.
    NeverExecuted,
    Debited {
        debit: Finality,
    },
    /// A hold or a void has no credit, and repeats its execution as one.
    Credited {
        debit: Finality,
        credit: Finality,
    },
    Declined {
        decline: Finality,
        reason: DeclineReason,
    },
}

impl Progress {
    /// Returns the debit or the decline.
    pub fn get_execution(self) -> Option<Finality> {
        match self {
            Self::Debited { debit } | Self::Credited { debit, .. } => Some(debit),
            Self::Declined { decline, .. } => Some(decline),
            Self::Unknown | Self::NeverExecuted => None,
        }
    }

    /// Returns the credit or the decline. A transfer that ends with neither is unfinished.
    pub fn get_completion(self) -> Option<Finality> {
        match self {
            Self::Credited { credit, .. } => Some(credit),
            Self::Declined { decline, .. } => Some(decline),
            Self::Unknown | Self::NeverExecuted | Self::Debited { .. } => None,
        }
    }
}

/// The last known state of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferResult {
    pub transfer: ScheduledTransfer,
    pub progress: Progress,
    pub refusal_count: u32,
}
