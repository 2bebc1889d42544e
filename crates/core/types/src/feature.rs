//! The named rules that protocol versions have introduced. Code asks for a [`Feature`] instead of
//! comparing version numbers. Only encodings name the version that added a field.

use crate::{ProtocolRules, ProtocolVersion};

/// A rule that applies from one protocol version on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Transactions can have payment ids, and each shard keeps a payment set.
    PaymentIds,
    /// Blocks record their seed, and committee quorums rise with its bias level.
    SeedBias,
    /// Shards declare credit windows, and a credit has a deadline that a bounded witness can keep.
    CreditWindows,
    /// Changes of the configuration start new epochs.
    Epochs,
    /// Block headers link to a distant ancestor.
    SkipLinks,
    /// The next two blocks may include a chunk that missed its own.
    LateInclusion,
    /// Large credit batches apply in segments, and those that waited through a stall have no deadline.
    DivisibleBatches,
    /// A chunk may reach more pages of the payment set.
    LargePaymentProofs,
    /// Absent replicas are replaced.
    ReplicaRepair,
    /// All validators keep slices of certified snapshots.
    SnapshotCycles,
    /// A payment id selects the one registrar that may use it for an opening.
    RegistrarSelection,
    /// Payouts with a name send transactions. Earlier blocks have none of them.
    NamedPayouts,
    /// A block includes a late chunk only while the recipients that it declined are still unknown.
    UnknownRecipientLists,
    /// The committee of all validators may certify a chunk.
    FullCommittees,
    /// Blocks hold confirmations of single shards.
    ShardConfirmations,
    /// A change is invalid if it could stop the chain or a shard, and needs no retired replica.
    ChangeConsequences,
    /// The bound of a mandatory witness includes the proofs of partly applied batches.
    SegmentProofBound,
    /// The base of a backup has the chunks whose credits are in flight.
    PendingChunkBackups,
    /// Balances include the counted credit batches that their shard has not applied yet.
    CreditOverlay,
    /// Chunks commit to a record of each account that they change, and blocks to all earlier records.
    AccountRecords,
    /// A decline for an unknown recipient refers to the earliest block that any late chunk can see.
    DelayedOpenings,
    /// A restart can replace the blocks above a height, and gives signatures a new domain.
    Restarts,
    /// An account can require several of its keys, and a transaction can have several signatures
    /// and a sequence number.
    KeySets,
    /// A payment applies up to 16 legs together, and a congested shard grants credits for all of them.
    MultiLegPayments,
    /// Controllers freeze and recover accounts, and an account can be marked as closed.
    Controllers,
    /// A hold reserves amounts until its settlement or its release.
    Holds,
    /// The API accepts a new key only with its proof of possession.
    KeyProofs,
    /// Load and a missing certified snapshot raise the pace of a shard's snapshot cycles.
    CycleClocks,
    /// Members accept a witness as a delta against segments that precede it.
    Prefetch,
    /// A replica tells the routing node how long its backlog is.
    BacklogLengths,
    /// Members accept a witness part without bytes as the notice of a payload.
    PartNotices,
    /// Relays forward a minimum for each shard that carries a step from idle.
    MinimumAllowance,
    /// A committee may skip a region, and each sequence of seats has its own quorums.
    RegionalCommittees,
    /// Acknowledgements carry a latency, and an absent proposer of a running region keeps the
    /// aggregators in that region.
    SpeedReports,
    /// Consecutive chunk producers of one region have distant ids.
    InterleavedTurns,
    /// Each candidate of a shard produces once per cycle, and demotion leaves several running ones.
    TurnCycles,
    /// Voters accept chunk certificates ahead of their proposal.
    Previews,
    /// The timely quorum that counts misses is one of the stake that has not stopped.
    RunningQuorums,
    /// The completion of a recovery needs the proofs of its keys too.
    CompletionKeyProofs,
    /// A change of an account's keys permanently revokes its signatures of sequence numbers.
    KeyGenerations,
    /// The pause after a restart admits the settlement of a hold that is about to expire.
    ExpiringSettlements,
    /// Each sender can have a few open holds, however many its shard has.
    GuaranteedHolds,
    /// The pause after a restart counts each shard's chunks, from the last step of the chain time on.
    ShardPauses,
}

impl Feature {
    /// Returns the first version that has this rule.
    pub const fn get_first_version(self) -> ProtocolVersion {
        match self {
            Self::PaymentIds | Self::SeedBias | Self::CreditWindows => ProtocolVersion::V2,
            Self::Epochs
            | Self::SkipLinks
            | Self::LateInclusion
            | Self::DivisibleBatches
            | Self::LargePaymentProofs
            | Self::ReplicaRepair
            | Self::SnapshotCycles
            | Self::NamedPayouts
            | Self::RegistrarSelection => ProtocolVersion::V3,
            Self::UnknownRecipientLists
            | Self::FullCommittees
            | Self::ShardConfirmations
            | Self::ChangeConsequences
            | Self::SegmentProofBound
            | Self::PendingChunkBackups => ProtocolVersion::V4,
            Self::CreditOverlay
            | Self::AccountRecords
            | Self::CycleClocks
            | Self::DelayedOpenings
            | Self::Prefetch
            | Self::BacklogLengths
            | Self::PartNotices
            | Self::MinimumAllowance
            | Self::RegionalCommittees
            | Self::SpeedReports
            | Self::InterleavedTurns
            | Self::Restarts
            | Self::KeySets
            | Self::MultiLegPayments
            | Self::Controllers
            | Self::Holds
            | Self::KeyProofs => ProtocolVersion::V5,
            Self::TurnCycles
            | Self::Previews
            | Self::RunningQuorums
            | Self::KeyGenerations
            | Self::CompletionKeyProofs
            | Self::GuaranteedHolds
            | Self::ShardPauses
            | Self::ExpiringSettlements => ProtocolVersion::V6,
        }
    }
}

impl ProtocolVersion {
    /// Returns whether values of this version follow `feature`.
    #[inline]
    pub fn has(self, feature: Feature) -> bool {
        self >= feature.get_first_version()
    }
}

impl ProtocolRules {
    /// Returns whether `feature` applies.
    #[inline]
    pub fn has(self, feature: Feature) -> bool {
        self.version.has(feature)
    }
}
