//! Structure-aware mutation of real messages.
//!
//! A mutated message always decodes. The hashes and signatures that cover the mutated field are
//! usually recomputed, so that the message passes authentication and reaches the code behind it.

use std::sync::Arc;

use basalt_protocol::{HeightMessage, Message, PartLayout, WitnessPart, encode_witness};
use basalt_types::bls::ShareSigner;
use basalt_types::encoding::{decode, encode};
use basalt_types::{Block, ChainSpec, Hash, HashDomain, Height, SigningPayload, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, RngExt};

use crate::derive_network_key;
use crate::signatures::LinearKey;

const BOUNDARY_VALUES: [u64; 10] =
    [0, 1, 2, 127, 255, 256, u16::MAX as u64, u32::MAX as u64, i64::MAX as u64, u64::MAX];

/// Changes one byte or one integer of the encoding of `value`.
pub(crate) fn mutate_value<T: BorshSerialize + BorshDeserialize>(
    rng: &mut impl Rng,
    value: &mut T,
) {
    let original = encode(value);
    loop {
        let mut bytes = original.clone();
        // Lengths, tags and identifiers are small, while most other bytes belong to hashes.
        let offsets = (0..rng.random_range(1..16)).map(|_| rng.random_range(0..bytes.len()));
        let offset = offsets.min_by_key(|&offset| bytes[offset] / 64).expect("there is an offset");
        let boundary = *BOUNDARY_VALUES.choose(rng).expect("there are boundary values");
        let end = bytes.len().min(offset + (1 << rng.random_range(0..4)));
        match rng.random_range(0..5) {
            0 => bytes[offset] ^= 1 << rng.random_range(0..8),
            1 => bytes[offset] = bytes[offset].wrapping_add_signed(rng.random_range(-2..=2)),
            2 => bytes[offset..end].copy_from_slice(&boundary.to_le_bytes()[..end - offset]),
            3 => drop(bytes.splice(offset..=offset, encode(&Height(boundary)))),
            // If the field at `offset` is the length of a list, the list gains or loses elements.
            _ if rng.random() => {
                bytes[offset] = bytes[offset].wrapping_add(1);
                bytes.splice(end..end, vec![boundary as u8; if rng.random() { 1 } else { 32 }]);
            }
            _ => {
                let element_count = usize::from(std::mem::take(&mut bytes[offset]));
                let byte_count = element_count * if rng.random() { 1 } else { 32 };
                bytes.drain(end..bytes.len().min(end + byte_count));
            }
        }
        if let Ok(mutated) = decode(&bytes)
            && bytes != original
        {
            *value = mutated;
            return;
        }
    }
}

fn mutate_list<T: BorshSerialize + BorshDeserialize + Clone>(
    rng: &mut impl Rng,
    list: &mut Vec<T>,
) {
    match rng.random_range(0..8) {
        0 => list.truncate(list.len() / 2),
        1 => list.extend_from_within(..),
        2 => list.reverse(),
        _ => list.choose_mut(rng).into_iter().for_each(|element| mutate_value(rng, element)),
    }
}

fn mutate_block(rng: &mut impl Rng, block: &mut Block) {
    match rng.random_range(0..3) {
        0 => return mutate_value(rng, &mut block.header),
        1 => mutate_list(rng, &mut block.body.chunks),
        _ => mutate_value(rng, block),
    }
    block.header.body_hash = block.body.compute_hash();
}

fn mutate_part(rng: &mut impl Rng, spec: &ChainSpec, sender: ValidatorId, part: &mut WitnessPart) {
    let key = derive_network_key(sender);
    if rng.random() {
        mutate_value(rng, &mut part.manifest);
        let signed_fields = (spec.signing_domain(), &part.manifest, part.parts_root);
        part.signature = key.sign(&Hash::from_value(HashDomain::WitnessManifest, &signed_fields));
        return;
    }
    let mut witness = part.bytes.to_vec();
    witness.truncate(part.manifest.layout.witness_bytes as usize);
    mutate_value(rng, &mut witness);
    if !witness.is_empty() {
        part.manifest.layout = PartLayout::new(witness.len(), witness.len());
        *part = WitnessPart::clone(&encode_witness(spec, &key, part.manifest.clone(), witness)[0]);
    }
}

/// Mutates `message` as its faulty `sender` could.
pub fn mutate_message(
    rng: &mut impl Rng,
    spec: &ChainSpec,
    sender: ValidatorId,
    message: &mut Message,
) {
    match message {
        _ if rng.random_bool(0.3) => mutate_value(rng, message),
        Message::AtHeight(_, HeightMessage::Proposal { proposal, signature, .. }) => {
            let proposal = Arc::make_mut(proposal);
            match rng.random() {
                true => mutate_value(rng, proposal),
                false => mutate_block(rng, Arc::make_mut(&mut proposal.block)),
            }
            *signature =
                derive_network_key(sender).sign(&proposal.compute_digest(spec.signing_domain()));
        }
        Message::AtHeight(_, HeightMessage::Vote(signed)) => {
            mutate_value(rng, &mut signed.vote);
            let digest = SigningPayload::Vote(signed.vote).compute_digest(spec.signing_domain());
            signed.share = LinearKey::new(sender).sign_share(&digest);
        }
        Message::AtHeight(
            _,
            HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. },
        ) => {
            mutate_part(rng, spec, sender, Arc::make_mut(part));
        }
        Message::Multicast { multicast, .. } => {
            *message =
                multicast.clone().into_messages().choose(rng).expect("it has content").clone();
            mutate_message(rng, spec, sender, message);
        }
        Message::Chunks(chunks) => {
            mutate_list(rng, chunks);
            for chunk in chunks.iter_mut().map(Arc::make_mut) {
                chunk.header.body_hash = chunk.body.compute_hash();
            }
        }
        Message::Transactions { transactions, .. } => mutate_list(rng, transactions),
        Message::Receipts(deliveries) => mutate_list(rng, deliveries),
        Message::Blocks(blocks) => mutate_list(rng, blocks),
        Message::ChunkHeaders(headers) => mutate_list(rng, headers),
        _ => mutate_value(rng, message),
    }
}
