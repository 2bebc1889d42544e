//! Reed-Solomon coding of a witness into parts under a signed Merkle root.
//!
//! Decoding does not check that the parts form a codeword. Members that decode different bytes
//! from a faulty producer's parts each validate their own, which is no worse than conflicting chunks.

use std::{collections::BTreeMap, io, sync::Arc};

use basalt_chain::Duties;
use basalt_runtime::get_max_witness_bytes;
use basalt_trie::{Trie, compute_root};
use basalt_types::{
    Bitmap, ChainSpec, Hash, HashDomain, Height, ProtocolVersion, SecretKey, ShardId, Signature,
    ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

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

/// Encoded as five zero bytes. Release 0.4.0 uses the other values
/// for same-block credits, and nodes drop such messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadFormat;

impl PayloadFormat {
    const BYTES: [u8; 5] = [0; 5];
}

impl BorshSerialize for PayloadFormat {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Self::BYTES.serialize(writer)
    }
}

impl BorshDeserialize for PayloadFormat {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        (<[u8; 5]>::deserialize_reader(reader)? == Self::BYTES).then_some(Self).ok_or_else(|| {
            basalt_types::encoding::build_invalid_data(
                "the witness has same-block credits; set protocol.same_block_credits = false on its producer",
            )
        })
    }
}

/// Names one payload of a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct PayloadId {
    pub shard: ShardId,
    pub is_backup: bool,
    /// 0 for the first payload, and from 2 on for growth.
    pub index: u8,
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
    /// Size of the committee that receives the witness.
    pub seat_count: u16,
    /// The members of that committee that get no parts. It may have no bytes if there are none.
    pub skipped_members: Bitmap,
    pub layout: PartLayout,
    /// How long a member waits for a further part before it requests the missing ones.
    pub repair_delay_ms: u16,
}

impl Manifest {
    /// Returns the manifest of a witness that a whole committee gets without repairs.
    pub fn new(height: Height, shard: ShardId, seat_count: u16, layout: PartLayout) -> Self {
        Self {
            height,
            shard,
            seat_count,
            skipped_members: Bitmap::default(),
            layout,
            is_backup: false,
            format: PayloadFormat,
            growth_index: 0,
            first_relay_index: 0,
            repair_delay_ms: u16::MAX,
        }
    }

    /// Returns the shard and the payload index.
    pub fn get_payload_id(&self) -> PayloadId {
        let index = match self.growth_index {
            0 => 0,
            growth_index => growth_index.saturating_add(1),
        };
        PayloadId { shard: self.shard, is_backup: self.is_backup, index }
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
        let committee = duties.find_committee(self.shard, self.seat_count)?;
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
        let layout = self.manifest.layout;
        let digest = compute_digest(spec, &self.manifest, &self.parts_root);
        self.manifest.growth_index <= MAX_GROWTH_COUNT
            && (1..=get_max_witness_bytes(spec, ProtocolVersion::LATEST))
                .contains(&layout.witness_bytes)
            && (1..=MAX_DATA_PART_COUNT).contains(&layout.data_part_count.into())
            && spec
                .get_validator_set(self.manifest.height)
                .members()
                .get(producer.as_index())
                .is_some_and(|member| member.network_key.verify(&digest, &self.signature))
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
