//! Whether the same bytes can execute after a [`TransactionError`].

use crate::{NonceError, TransactionError};

/// What an error shows about later attempts of the same transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permanence {
    /// It has never executed and never can, at any time and in any state.
    Permanent,
    /// It is invalid in the state or at the time that was read. It may have executed earlier, and
    /// another transaction or a change of the chain may make it valid.
    StateDependent,
    /// It becomes valid as the chain advances, so the same bytes should be submitted again.
    Temporary,
}

impl TransactionError {
    /// Classifies the error for the gateway, the mempool and the chunk builder.
    pub fn get_permanence(&self) -> Permanence {
        match self {
            Self::ZeroAmount
            | Self::UnusableKey { .. }
            | Self::NotRegistrar { .. }
            | Self::ZeroLegAmount { .. }
            | Self::ForeignDebit { .. }
            | Self::TooManyCredits { .. }
            | Self::MissingDeadline { .. }
            | Self::CoSignedNonce { .. }
            | Self::NotOwner { .. }
            | Self::ForeignAccount { .. }
            | Self::ForeignSettler { .. }
            | Self::AmountCount { .. }
            | Self::ExcessAmount { .. }
            | Self::SubmittedRelease
            | Self::MalformedRelease { .. }
            | Self::MissingReplayKey => Permanence::Permanent,
            Self::UnknownCurrency { .. }
            | Self::Expired { .. }
            | Self::UnknownSender { .. }
            | Self::InvalidSignature
            | Self::Nonce(
                NonceError::Used { .. }
                | NonceError::TooHigh { .. }
                | NonceError::SequenceUsed { .. },
            )
            | Self::PaymentIdUnsupported
            | Self::PaymentUsed { .. }
            | Self::PaymentExpired { .. }
            | Self::UnknownCoSigner { .. }
            | Self::InvalidCoSignature { .. }
            | Self::SignatureCount { .. }
            | Self::FrozenSender { .. }
            | Self::NoController
            | Self::NotController { .. }
            | Self::SystemAccount { .. }
            | Self::NotSettler { .. }
            | Self::ApprovalExpired { .. }
            | Self::UnknownHold => Permanence::StateDependent,
            Self::ExpiryTooFar { .. }
            | Self::Nonce(NonceError::TooManyGaps { .. } | NonceError::SequenceAhead { .. })
            | Self::PaymentTooEarly { .. }
            | Self::Restricted { .. }
            | Self::InactiveFeature { .. }
            | Self::ApprovalTooLong { .. }
            | Self::HoldTooLong { .. }
            | Self::EarlyRelease { .. } => Permanence::Temporary,
        }
    }
}
