//! Reed-Solomon coding of a witness into parts under a signed Merkle root.
//!
//! Decoding does not check that the parts form a codeword. Members that decode different bytes
//! from a faulty producer's parts each validate their own, which is no worse than conflicting chunks.

use std::{collections::BTreeMap, io, sync::Arc};

use basalt_chain::Duties;
use basalt_runtime::get_max_witness_bytes;
use basalt_trie::{Trie, compute_root};
use basalt_types::encoding::{build_invalid_data, read_value};
use basalt_types::{
    Bitmap, ChainSpec, CommitteeId, Hash, HashDomain, Height, ProtocolVersion, SecretKey, ShardId,
    Signature, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::delta::MAX_SEGMENT_COUNT;
use super::erasure::{Interpolator, compute_recovery_parts};

/// The number of times that one chunk's committee may grow.
pub const MAX_GROWTH_COUNT: u8 = 2;
pub(super) const MAX_DATA_PART_COUNT: usize = 128;

/// How many parts a witness has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartLayout {
    /// Size of the witness.
    pub witness_bytes: u32,
    /// Number of parts that decode it. The first parts are the witness itself.
    pub data_part_count: u16,
}

impl PartLayout {
    /// Returns the layout whose parts have at most about `part_bytes`.
    pub fn new(witness_bytes: usize, part_bytes: usize) -> Self {
        let data_part_count =
            witness_bytes.div_ceil(part_bytes.max(1)).clamp(1, MAX_DATA_PART_COUNT);
        Self { witness_bytes: witness_bytes as u32, data_part_count: data_part_count as u16 }
    }

    /// Returns the number of data and recovery parts together.
    pub fn count_parts(self) -> usize {
        usize::from(self.data_part_count) + self.count_recovery_parts()
    }

    fn count_recovery_parts(self) -> usize {
        usize::from(self.data_part_count).max(4)
    }

    /// Returns the size of each part: a multiple of the codec's 64-byte blocks.
    pub fn count_part_bytes(self) -> usize {
        (self.witness_bytes as usize).div_ceil(self.data_part_count.into()).next_multiple_of(64)
    }
}

/// What the bytes of a payload are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PayloadFormat {
    /// A whole witness.
    Witness,
    /// The prefetch segment with this index.
    Segment(u8),
    /// A witness as a delta against the chunk's segments.
    Delta(DeltaHeader),
}

/// What a member needs to know before it decodes a delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeltaHeader {
    /// The delta copies from the segments below this index.
    pub segment_count: u8,
    /// [`hash_segment_roots`] of those. A producer that has restarted may have signed others too.
    pub segments_hash: Hash,
    /// Size of the whole witness.
    pub witness_bytes: u32,
    /// For an *early* delta, which only release 0.5.0 sends, the proposal that its chunk follows. Members
    /// ignore the delta if another block becomes final, and the producer then sends an ordinary one.
    pub proposed_parent: Option<Hash>,
}

/// Commits to the `parts_root` of each segment.
pub fn hash_segment_roots(parts_roots: impl Iterator<Item = Hash>) -> Hash {
    Hash::from_value(HashDomain::SegmentRoots, &Vec::from_iter(parts_roots))
}

/// Release 0.4.0 reads five bytes, and uses the low tags for same-block credits.
const WITNESS_FORMAT_BYTES: [u8; 5] = [0; 5];
const SEGMENT_TAG: u8 = 0x80;
const DELTA_TAG: u8 = 0x81;

impl BorshSerialize for PayloadFormat {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Witness => WITNESS_FORMAT_BYTES.serialize(writer),
            Self::Segment(index) => (SEGMENT_TAG, index).serialize(writer),
            Self::Delta(header) => (DELTA_TAG, header).serialize(writer),
        }
    }
}

impl BorshDeserialize for PayloadFormat {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match read_value(reader)? {
            SEGMENT_TAG => read_value(reader).map(Self::Segment),
            DELTA_TAG => read_value(reader).map(Self::Delta),
            0 if read_value::<[u8; 4]>(reader)? == WITNESS_FORMAT_BYTES[1..] => Ok(Self::Witness),
            _ => Err(build_invalid_data(
                "the witness has same-block credits; set protocol.same_block_credits = false on its producer",
            )),
        }
    }
}

/// Returns the size limit of a segment. All segments of a chunk together have that of a witness.
pub fn get_max_segment_bytes(spec: &ChainSpec) -> usize {
    spec.parameters().max_witness_bytes as usize / MAX_SEGMENT_COUNT
}

/// Names one payload of a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct PayloadId {
    pub shard: ShardId,
    pub is_backup: bool,
    /// 0 for the first witness, 1 for the delta, from 2 on for growth, 127 for the early delta, and
    /// from 128 on for segments.
    pub index: u8,
}

impl PayloadId {
    const EARLY_DELTA_INDEX: u8 = 127;
    const FIRST_SEGMENT_INDEX: u8 = 128;

    pub(crate) fn from_segment(shard: ShardId, segment_index: u8) -> Self {
        let index = Self::FIRST_SEGMENT_INDEX.saturating_add(segment_index);
        Self { shard, is_backup: false, index }
    }

    /// Returns whether the payload may be sent before the parent of its height is final.
    pub fn may_precede_parent(self) -> bool {
        self.index >= Self::EARLY_DELTA_INDEX
    }

    /// Returns whether the payload is a prefetch segment.
    pub fn is_segment(self) -> bool {
        self.index >= Self::FIRST_SEGMENT_INDEX
    }

    /// Returns whether a valid manifest can have this id.
    pub(crate) fn is_valid(self) -> bool {
        match self.index.checked_sub(Self::FIRST_SEGMENT_INDEX) {
            Some(segment_index) => usize::from(segment_index) < MAX_SEGMENT_COUNT,
            None => self.index <= MAX_GROWTH_COUNT + 1 || self.index == Self::EARLY_DELTA_INDEX,
        }
    }
}

/// What a chunk producer signs for one payload of its witness.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Manifest {
    pub height: Height,
    pub shard: ShardId,
    /// Whether the signer is the backup producer.
    pub is_backup: bool,
    pub format: PayloadFormat,
    /// How often the committee has grown. The payload goes only to the added members.
    pub growth_index: u8,
    /// The index of the first part's relays. Each relay forwards one part for a chunk.
    pub first_relay_index: u16,
    /// The committee that receives the witness.
    pub committee: CommitteeId,
    /// The members of that committee that get no parts. It may have no bytes if there are none.
    pub skipped_members: Bitmap,
    pub layout: PartLayout,
    /// How long a member waits for a further part before it requests the missing ones.
    pub repair_delay_ms: u16,
}

impl Manifest {
    /// Returns the manifest of a witness that a whole committee gets without repairs.
    pub fn new(
        height: Height,
        shard: ShardId,
        committee: impl Into<CommitteeId>,
        layout: PartLayout,
    ) -> Self {
        Self {
            height,
            shard,
            committee: committee.into(),
            skipped_members: Bitmap::default(),
            layout,
            is_backup: false,
            format: PayloadFormat::Witness,
            growth_index: 0,
            first_relay_index: 0,
            repair_delay_ms: u16::MAX,
        }
    }

    /// Returns the shard and the payload index.
    pub fn get_payload_id(&self) -> PayloadId {
        let index = match (self.format, self.growth_index) {
            (PayloadFormat::Segment(index), _) => PayloadId::from_segment(self.shard, index).index,
            (PayloadFormat::Delta(DeltaHeader { proposed_parent: None, .. }), _) => 1,
            (PayloadFormat::Delta(_), _) => PayloadId::EARLY_DELTA_INDEX,
            (PayloadFormat::Witness, 0) => 0,
            (PayloadFormat::Witness, growth_index) => growth_index.min(MAX_GROWTH_COUNT + 1) + 1,
        };
        PayloadId { shard: self.shard, is_backup: self.is_backup, index }
    }

    fn is_within_limits(&self, spec: &ChainSpec) -> bool {
        let witness_sizes = 1..=get_max_witness_bytes(spec, ProtocolVersion::LATEST);
        let may_prefetch = !self.is_backup && self.growth_index == 0;
        let is_format_valid = match self.format {
            PayloadFormat::Witness => true,
            PayloadFormat::Segment(_) => {
                may_prefetch && self.layout.witness_bytes as usize <= get_max_segment_bytes(spec)
            }
            PayloadFormat::Delta(DeltaHeader { segment_count, witness_bytes, .. }) => {
                may_prefetch
                    && usize::from(segment_count) <= MAX_SEGMENT_COUNT
                    && witness_sizes.contains(&witness_bytes)
            }
        };
        is_format_valid
            && self.get_payload_id().is_valid()
            && witness_sizes.contains(&self.layout.witness_bytes)
            && (1..=MAX_DATA_PART_COUNT).contains(&self.layout.data_part_count.into())
    }

    /// Returns the validator that must have signed the manifest.
    pub fn get_producer(&self, duties: &Duties) -> ValidatorId {
        duties.select_producer(self.shard, self.is_backup)
    }

    /// Returns the validator that copies one part to the members in a region.
    pub fn get_relay(&self, duties: &Duties, region_index: u16, part_index: u16) -> ValidatorId {
        duties.get_relay(
            self.shard,
            region_index.into(),
            self.first_relay_index.wrapping_add(part_index),
        )
    }

    /// Returns the members that get the witness, or `None` if `duties` have no such committee.
    pub fn find_recipients(&self, duties: &Duties) -> Option<Vec<ValidatorId>> {
        let committee = duties.find_committee(self.shard, self.committee)?;
        if self.skipped_members != Bitmap::default() {
            // Relays would copy a padded bitmap with every part.
            self.skipped_members.check_bit_count(committee.members.len()).ok()?;
        }
        let members = committee.iter_validators().enumerate();
        Some(
            members
                .filter(|&(index, _)| !self.skipped_members.contains(index))
                .map(|(_, id)| id)
                .collect(),
        )
    }
}

/// One part of a witness, with everything needed to authenticate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct WitnessPart {
    pub manifest: Manifest,
    pub parts_root: Hash,
    /// The producer's signature of `manifest` and `parts_root`.
    pub signature: Signature,
    pub index: u16,
    pub proof: Vec<Hash>,
    pub bytes: Bytes,
}

fn compute_digest(spec: &ChainSpec, manifest: &Manifest, parts_root: &Hash) -> Hash {
    Hash::from_value(HashDomain::WitnessManifest, &(spec.signing_domain(), manifest, parts_root))
}

fn hash_part(bytes: &Bytes) -> Hash {
    Hash::from_value(HashDomain::WitnessPart, bytes)
}

impl WitnessPart {
    /// Returns whether the manifest is within the limits and signed by `producer`.
    pub fn verify_manifest(&self, spec: &ChainSpec, producer: ValidatorId) -> bool {
        let digest = compute_digest(spec, &self.manifest, &self.parts_root);
        self.manifest.is_within_limits(spec)
            && spec
                .get_validator_set(self.manifest.height)
                .members()
                .get(producer.as_index())
                .is_some_and(|member| member.network_key.verify(&digest, &self.signature))
    }

    /// Returns this part without its bytes and their proof. It only tells a member that the payload exists.
    pub(crate) fn to_notice(&self) -> Self {
        Self { proof: Vec::new(), bytes: Bytes::new(), manifest: self.manifest.clone(), ..*self }
    }

    /// Returns whether this is the result of [`Self::to_notice`].
    pub fn is_notice(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns whether the bytes belong to the root. The manifest must be verified.
    pub fn verify_bytes(&self) -> bool {
        let layout = self.manifest.layout;
        self.bytes.len() == layout.count_part_bytes()
            && compute_root(
                layout.count_parts() as u32,
                &[(self.index.into(), hash_part(&self.bytes))],
                &self.proof,
            )
            .is_ok_and(|root| root == self.parts_root)
    }
}

/// Builds the codec's tables, which would otherwise delay the first witness.
pub fn initialize_coding_tables() {
    compute_recovery_parts(&[[0; 64]], 1).expect("the layout is supported");
}

/// Returns all parts of `witness`, which must not be empty and must match `manifest.layout`.
pub fn encode_witness(
    spec: &ChainSpec,
    network_key: &SecretKey,
    manifest: Manifest,
    witness: impl Into<Bytes>,
) -> Vec<Arc<WitnessPart>> {
    let layout = manifest.layout;
    let (data_part_count, part_bytes) =
        (usize::from(layout.data_part_count), layout.count_part_bytes());
    let witness: Bytes = witness.into();
    let full_parts = witness.chunks_exact(part_bytes);
    // Padding only the remainder avoids a reallocation of the whole witness.
    let mut remainder = full_parts.remainder().to_vec();
    remainder.resize((data_part_count - full_parts.len()) * part_bytes, 0);
    let mut parts: Vec<Bytes> = full_parts.map(|part| witness.slice_ref(part)).collect();
    parts.extend(remainder.chunks(part_bytes).map(Bytes::copy_from_slice));
    let recovery_parts = compute_recovery_parts(&parts, layout.count_recovery_parts())
        .expect("the codec supports every layout");
    parts.extend(recovery_parts.into_iter().map(Bytes::from));

    let trie = Trie::from_leaves(parts.iter().map(hash_part).collect());
    let parts_root = trie.root();
    let signature = network_key.sign(&compute_digest(spec, &manifest, &parts_root));
    let build_part = |(bytes, index): (Bytes, u16)| {
        Arc::new(WitnessPart {
            manifest: manifest.clone(),
            parts_root,
            signature,
            index,
            proof: trie.prove(&[index.into()]),
            bytes,
        })
    };
    parts.into_iter().zip(0..).map(build_part).collect()
}

/// Rebuilds a witness from verified `parts`, keyed by index. Returns `None` with too few parts.
pub fn decode_witness(layout: PartLayout, parts: &BTreeMap<u16, Bytes>) -> Option<Vec<u8>> {
    let (data_part_count, part_bytes) =
        (usize::from(layout.data_part_count), layout.count_part_bytes());
    // Data parts have the lowest indexes, so all of them are selected.
    let selected = parts.iter().take(data_part_count);
    let selected = Vec::from_iter(selected.map(|(&index, bytes)| (index.into(), &bytes[..])));
    let is_valid = |&(index, bytes): &(usize, &[u8])| {
        index < layout.count_parts() && bytes.len() == part_bytes
    };
    if selected.len() < data_part_count || !selected.iter().all(is_valid) {
        return None;
    }
    let interpolator = Interpolator::new(&selected);
    let mut witness = Vec::with_capacity(data_part_count * part_bytes);
    for index in 0..layout.data_part_count {
        match parts.get(&index) {
            Some(bytes) => witness.extend_from_slice(bytes),
            None => interpolator.append_data_part(index.into(), &mut witness),
        }
    }
    witness.truncate(layout.witness_bytes as usize);
    Some(witness)
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, derive_network_key};

    use super::*;

    #[test]
    fn decodes_from_data_part_count_parts_but_not_from_fewer() {
        let (ledger, key) = (TestLedger::default(), derive_network_key(ValidatorId(0)));
        for (witness_bytes, data_part_count) in [(1, 1), (128, 2), (65, 5), (40_001, 7)] {
            let witness = Vec::from_iter((0..witness_bytes).map(|index| (index % 251) as u8 + 1));
            let layout = PartLayout { witness_bytes, data_part_count };
            let manifest = Manifest::new(Height(1), ShardId(0), 4, layout);
            let parts = encode_witness(ledger.spec(), &key, manifest, witness.clone());
            assert!(parts.iter().all(|part| part.verify_bytes()));
            let mut parts =
                BTreeMap::from_iter(parts.iter().map(|part| (part.index, part.bytes.clone())));
            while parts.len() >= data_part_count.into() {
                assert_eq!(decode_witness(layout, &parts).as_ref(), Some(&witness), "{layout:?}");
                parts.pop_first();
            }
            assert_eq!(decode_witness(layout, &parts), None);
        }
    }
}
