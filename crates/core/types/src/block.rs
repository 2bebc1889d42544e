//! Blocks: chunk headers with their certificates, and the votes that finalize them.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::read_value;
use crate::{
    AggregateSignature, Bitmap, BlsSignature, ChunkHeader, CommitteeId, DroppedCredits, Feature,
    Hash, HashDomain, Height, InboxSummary, ProtocolVersion, Readiness, Round, ShardConfirmation,
    ShardId, SignedChange, SliceCertificate, ValidatorId, ValidatorSet, Vote, VoteCertificate,
    VoteKind,
};

/// The part of a block that validators vote on and light clients verify.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    /// Version of the block format and of everything that the block commits to.
    pub version: ProtocolVersion,
    /// Number of the validator set that signs the block. The genesis set is epoch 0.
    pub epoch: u32,
    /// Position in the chain, from 1.
    pub height: Height,
    /// Hash of the preceding block, or the chain id at height 1.
    pub parent_hash: Hash,
    /// Scheduled start of this height, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The validator that built the block.
    pub proposer: ValidatorId,
    /// Hash of the [`BlockBody`].
    pub body_hash: Hash,
    /// Merkle root of every shard's [`crate::ShardLeaf`] after this block.
    pub shards_root: Hash,
    /// Hash of the chain state after this block, which includes every inbox. The last block of an
    /// epoch has [`crate::EpochProof::compute_commitment`] instead.
    pub chain_state_hash: Hash,
    /// Hash of the ancestor at [`Self::compute_skip_height`]. It is zero if that ancestor precedes
    /// the parent of the first block of version 3, and absent before version 3.
    pub skip_hash: Hash,
    /// Commits to the [`crate::BlockHistory`] of this block and of all earlier ones from version 5
    /// on. Absent before version 5.
    pub history_root: Hash,
}

impl BorshSerialize for BlockHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.epoch, self.height, self.parent_hash).serialize(writer)?;
        (self.timestamp_ms, self.proposer, self.body_hash).serialize(writer)?;
        (self.shards_root, self.chain_state_hash).serialize(writer)?;
        self.version.write_field(ProtocolVersion::V3, &self.skip_hash, writer)?;
        self.version.write_field(ProtocolVersion::V5, &self.history_root, writer)
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let version: ProtocolVersion = read_value(reader)?;
        Ok(Self {
            version,
            epoch: read_value(reader)?,
            height: read_value(reader)?,
            parent_hash: read_value(reader)?,
            timestamp_ms: read_value(reader)?,
            proposer: read_value(reader)?,
            body_hash: read_value(reader)?,
            shards_root: read_value(reader)?,
            chain_state_hash: read_value(reader)?,
            skip_hash: version.read_field(ProtocolVersion::V3, reader)?,
            history_root: version.read_field(ProtocolVersion::V5, reader)?,
        })
    }
}

impl BlockHeader {
    /// Returns `height` minus the last term of its greedy decomposition into terms `2^k - 1`. With
    /// these skew-binary links and the parent links, any ancestor is at most `3 log2(height)` away.
    pub fn compute_skip_height(height: Height) -> Height {
        let mut remainder = height.0;
        loop {
            let term = (1 << remainder.saturating_add(1).ilog2()) - 1;
            if term == remainder {
                return height.saturating_sub(term);
            }
            remainder -= term;
        }
    }

    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        let domain = match self.version {
            ProtocolVersion::V1 => HashDomain::BlockHeaderV1,
            ProtocolVersion::V2 => HashDomain::BlockHeaderV2,
            ProtocolVersion::V3 => HashDomain::BlockHeaderV3,
            ProtocolVersion::V4 => HashDomain::BlockHeaderV4,
            ProtocolVersion::V5 | ProtocolVersion::V6 => HashDomain::BlockHeaderV5,
        };
        Hash::from_value(domain, self)
    }
}

/// A chunk header with its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncludedChunk {
    /// The header of the form that takes effect.
    pub header: ChunkHeader,
    /// The committee that certifies the chunk.
    pub committee: CommitteeId,
    /// Endorsements of [`Self::compute_endorsed_hash`] by a quorum of that committee.
    pub endorsements: AggregateSignature,
    /// Size of the witness, for statistics only. Endorsements do not cover it, so the producer, an
    /// aggregator or the proposer can falsify it.
    pub witness_bytes: u32,
    /// Time from the start of the height until the proposer had the certificate. Advisory.
    pub certified_after_ms: u16,
    /// Present if `header` is the fallback form of the endorsed one. Only in versions 2 to 4.
    pub dropped_credits: Option<DroppedCredits>,
    /// The shard's counted batches after the block, which derives them. Absent before version 5,
    /// and until a block includes the chunk.
    pub inbox: Option<InboxSummary>,
}

impl BorshSerialize for IncludedChunk {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, self.committee, &self.endorsements).serialize(writer)?;
        (self.witness_bytes, self.certified_after_ms).serialize(writer)?;
        if self.header.version.has(Feature::CreditOverlay) {
            return self.inbox.serialize(writer);
        }
        self.header.version.write_field(ProtocolVersion::V2, &self.dropped_credits, writer)
    }
}

impl BorshDeserialize for IncludedChunk {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let header: ChunkHeader = read_value(reader)?;
        Ok(Self {
            committee: read_value(reader)?,
            endorsements: read_value(reader)?,
            witness_bytes: read_value(reader)?,
            certified_after_ms: read_value(reader)?,
            dropped_credits: match header.version.has(Feature::CreditOverlay) {
                true => None,
                false => header.version.read_field(ProtocolVersion::V2, reader)?,
            },
            inbox: header.version.read_field(ProtocolVersion::V5, reader)?,
            header,
        })
    }
}

/// Signatures of the validators that have stored the parent block and are ready for duties.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgements {
    /// Signatures of [`crate::SigningPayload::Acknowledgement`] for the parent block.
    pub aggregate: AggregateSignature,
    /// Signers that reached the proposer much later than a quorum did.
    pub late: Bitmap,
}

impl Acknowledgements {
    /// Returns whether the validator at `index` signed and was not late.
    pub fn is_timely(&self, index: usize) -> bool {
        self.aggregate.signers.contains(index) && !self.late.contains(index)
    }

    /// Returns the stake of the timely signers.
    pub fn sum_timely_stake(&self, validators: &ValidatorSet) -> u64 {
        validators
            .sum_stake(validators.iter_validators().filter(|id| self.is_timely(id.as_index())))
    }
}

/// The randomness from which the duties of one height are drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seed {
    /// Keys the draws.
    pub hash: Hash,
    /// Rises with each recent block that lacks a seed reveal. Committee quorums rise with it.
    pub bias_level: u16,
}

/// The contents of a block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockBody {
    /// The header's version. It selects the encoding of the body and is not part of it.
    pub version: ProtocolVersion,
    /// At most one chunk per shard, in shard order.
    pub chunks: Vec<IncludedChunk>,
    /// The signature of [`crate::SigningPayload::SeedReveal`], present exactly if the proposer is the
    /// height's base proposer.
    pub seed_reveal: Option<BlsSignature>,
    /// Who acknowledged the parent block.
    pub acknowledgements: Option<Acknowledgements>,
    /// The seed of this height, so that its committees follow from the block alone. Absent exactly
    /// in version 1.
    pub seed: Option<Seed>,
    /// The learners that are ready, in order of shard and validator. Empty before version 3.
    pub readiness: Vec<Readiness>,
    /// At most one certificate per shard, in shard order. Empty before version 3.
    pub slice_certificates: Vec<SliceCertificate>,
    /// A change of the validator set, which becomes pending. Absent before version 3.
    pub change: Option<Box<SignedChange>>,
    /// In order of shard and validator. Empty before version 4.
    pub confirmations: Vec<ShardConfirmation>,
    /// The left siblings of this block's leaf in the history, highest first. Any path then follows
    /// from a logarithmic number of blocks. Empty before version 5.
    pub history_peaks: Vec<Hash>,
}

impl BorshSerialize for BlockBody {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            chunks,
            seed_reveal,
            acknowledgements,
            seed,
            readiness,
            slice_certificates,
            change,
            confirmations,
            history_peaks,
        } = self;
        (chunks, seed_reveal, acknowledgements).serialize(writer)?;
        version.write_field(ProtocolVersion::V2, seed, writer)?;
        version.write_field(
            ProtocolVersion::V3,
            &(readiness, slice_certificates, change),
            writer,
        )?;
        version.write_field(ProtocolVersion::V4, confirmations, writer)?;
        version.write_field(ProtocolVersion::V5, history_peaks, writer)
    }
}

impl BlockBody {
    fn read_fields(version: ProtocolVersion, reader: &mut impl Read) -> io::Result<Self> {
        let (chunks, seed_reveal, acknowledgements) = BorshDeserialize::deserialize_reader(reader)?;
        let seed = version.read_field(ProtocolVersion::V2, reader)?;
        let (readiness, slice_certificates, change) =
            version.read_field(ProtocolVersion::V3, reader)?;
        Ok(Self {
            version,
            chunks,
            seed_reveal,
            acknowledgements,
            seed,
            readiness,
            slice_certificates,
            change,
            confirmations: version.read_field(ProtocolVersion::V4, reader)?,
            history_peaks: version.read_field(ProtocolVersion::V5, reader)?,
        })
    }

    /// Returns the hash that the header commits to.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::BlockBody, self)
    }

    /// Returns the chunk of `shard`, unless it was omitted.
    pub fn find_chunk(&self, shard: ShardId) -> Option<&IncludedChunk> {
        let index = self.chunks.binary_search_by_key(&shard, |chunk| chunk.header.shard).ok()?;
        Some(&self.chunks[index])
    }

    /// Returns the number of chunks that executed at this block's height.
    pub fn count_timely_chunks(&self) -> usize {
        self.chunks.iter().filter(|chunk| chunk.header.delay_blocks == 0).count()
    }

    /// Returns whether any chunk executed at an earlier height.
    pub fn has_late_chunk(&self) -> bool {
        self.count_timely_chunks() < self.chunks.len()
    }
}

/// A block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs)]
pub struct Block {
    pub header: BlockHeader,
    pub body: BlockBody,
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let header = BlockHeader::deserialize_reader(reader)?;
        Ok(Self { body: BlockBody::read_fields(header.version, reader)?, header })
    }
}

/// Precommits of one round by more than two-thirds of stake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Commit {
    pub round: Round,
    pub precommits: AggregateSignature,
}

impl Commit {
    /// Returns the precommits as a certificate for the block with `header`.
    pub fn to_certificate(&self, header: &BlockHeader) -> VoteCertificate {
        let kind = VoteKind::Precommit(header.compute_hash());
        let vote = Vote { height: header.height, round: self.round, kind };
        VoteCertificate { vote, aggregate: self.precommits.clone() }
    }
}

/// A block header with its proof of finality.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct FinalizedHeader {
    pub header: BlockHeader,
    pub commit: Commit,
}

/// A block with its proof of finality.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct FinalizedBlock {
    pub block: Arc<Block>,
    pub commit: Commit,
}

impl FinalizedBlock {
    /// Returns the header and commit, without the body.
    pub fn to_finalized_header(&self) -> FinalizedHeader {
        FinalizedHeader { header: self.block.header.clone(), commit: self.commit.clone() }
    }
}
