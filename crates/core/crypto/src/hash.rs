//! BLAKE3 hashes with domain separation.

use borsh::BorshSerialize;

define_byte_array! {
    /// A BLAKE3 hash.
    #[derive(Default)]
    Hash, 32
}

/// The first byte of every unkeyed hash input, so that no two kinds of value share an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
#[allow(missing_docs)]
pub enum HashDomain {
    Genesis = 1,
    Transaction = 2,
    TransactionOutcome = 3,
    ChunkHeader = 4,
    ChunkBody = 5,
    ReceiptBatch = 6,
    ReceiptDetails = 7,
    ShardSummary = 8,
    BlockHeaderV1 = 9,
    BlockHeaderV2 = 32,
    /// A version that changes what a header proves has its own domain, so that an older client rejects its commit.
    BlockHeaderV3 = 64,
    BlockHeaderV4 = 65,
    BlockHeaderV5 = 66,
    HaltRequest = 33,
    BlockBody = 10,
    ChainState = 11,
    SigningPayload = 12,
    Seed = 13,
    WitnessPart = 14,
    WitnessManifest = 15,
    AccountLeaf = 16,
    AccountAuthority = 17,
    AccountRecord = 100,
    ExtendedAuthority = 101,
    CoSignature = 103,
    KeySet = 104,
    OpenHolds = 105,
    SigningKeys = 109,
    KeySetSignature = 119,
    DerivedKey = 18,
    Proposal = 19,
    PaymentKey = 40,
    PaymentLeaf = 41,
    PaymentBranch = 42,
    Multicast = 34,
    KeyPossession = 130,
    KeyGeneration = 137,
    Readiness = 80,
    ShardConfirmation = 81,
    Change = 96,
    EpochEnd = 97,
    AddressRecord = 98,
    CreditedSources = 48,
    ReceiptsRoot = 49,
    DivisibleBatch = 50,
    CreditSegment = 51,
    InboxRoot = 110,
    ShardLeaf = 111,
    ChunkHistory = 112,
    BlockHistory = 113,
    HistoryRoot = 114,
    PartRoles = 52,
    SegmentRoots = 53,
    Preview = 54,
    Restart = 120,
    RestartApproval = 121,
    TransactionSignature = 122,
}

impl Hash {
    /// Hashes `domain` followed by the canonical encoding of `value`.
    pub fn from_value<T: BorshSerialize + ?Sized>(domain: HashDomain, value: &T) -> Self {
        // BLAKE3 uses SIMD only on contiguous input, so the encoding is buffered.
        let mut input = Vec::with_capacity(128);
        input.push(domain as u8);
        value.serialize(&mut input).expect("writing to a Vec cannot fail");
        Self(blake3::hash(&input).into())
    }
}
