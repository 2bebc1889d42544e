//! Peer messages and the erasure code of witness parts. The mutation test of `basalt-sim` covers
//! what a running node does with a decoded message.

use std::{collections::BTreeMap, sync::Arc};

use basalt_protocol::{
    HeadReply, HeightMessage, Manifest, Message, Multicast, MulticastContent, PartLayout, Proposal,
    Request, Route, SafetyMessage, SignedVote, VotingState, WitnessPart, decode_witness,
    encode_witness,
};
use basalt_runtime::testing::{derive_consensus_key, derive_network_key};
use basalt_types::bls::ShareSigner;
use basalt_types::encoding::encode;
use basalt_types::{
    Bitmap, Change, Commit, Edit, FinalizedBlock, Height, Round, ShardId, SignedChange,
    ValidatorId, Vote, VoteCertificate, VoteKind,
};
use borsh::BorshDeserialize;

use crate::ledger::{self, LEDGER};
use crate::{chain, round_trip::decode_canonical, target::Seeds};

const SENDER: ValidatorId = ValidatorId(0);

fn build_parts(data_part_count: u16, witness: &[u8]) -> Vec<Arc<WitnessPart>> {
    let layout = PartLayout { witness_bytes: witness.len() as u32, data_part_count };
    let manifest = Manifest::new(Height(3), ShardId(0), 4, layout);
    encode_witness(LEDGER.spec(), &derive_network_key(SENDER), manifest, witness.to_vec())
}

fn build_height_messages(finalized: &FinalizedBlock, signed: SignedVote) -> Vec<HeightMessage> {
    let (block, SignedVote { vote, share }) = (finalized.block.clone(), signed);
    let (included, block_hash) = (block.body.chunks[0].clone(), block.header.compute_hash());
    let (shard, header) = (included.header.shard, Box::new(included.header.clone()));
    let certificate = VoteCertificate { vote, aggregate: finalized.commit.precommits.clone() };
    let proposal = Arc::new(Proposal {
        round: vote.round,
        block: block.clone(),
        entry_certificate: Some(certificate.clone()),
        earlier_prevotes: Some(certificate.clone()),
    });
    let signature = derive_network_key(SENDER).sign(&block_hash);
    let part = build_parts(2, &[7; 100]).remove(3);
    let certificates = vec![(block_hash, certificate.aggregate.clone())];
    let preview = Arc::new(basalt_protocol::Preview { round: Round(1), certificates });
    let indexes = Bitmap::from_indexes(6, [1]);
    let roles = basalt_protocol::PartRoles {
        active: Bitmap::from_indexes(6, [3]),
        standby: indexes.clone(),
        signature: Some(signature),
    };
    vec![
        HeightMessage::RelayRefusal { payload_id: part.manifest.get_payload_id(), index: 3 },
        HeightMessage::PartRequest { payload_id: part.manifest.get_payload_id(), indexes },
        HeightMessage::WitnessPart { part: part.clone(), roles: roles.clone() },
        HeightMessage::RelayPart { part, routes: vec![Route { region_index: 1, roles }] },
        HeightMessage::Endorsement { shard, chunk_hash: header.compute_hash(), share },
        HeightMessage::ChunkAnnouncement { header, witness_bytes: 100 },
        HeightMessage::ChunkProgress { shard, evidence: Some(Box::new(included.clone())) },
        HeightMessage::CertifiedChunk(Box::new(included)),
        HeightMessage::Acknowledgement { share, speed: basalt_protocol::SpeedReport::UNKNOWN },
        HeightMessage::Proposal { proposal, signature, relay_role: None },
        HeightMessage::Preview { preview, signature },
        HeightMessage::Vote(signed),
        HeightMessage::Certificate(certificate),
        HeightMessage::CandidateRequest { block_hash },
        HeightMessage::Candidate(block),
        HeightMessage::ProposalRequest { round: Round(1) },
    ]
}

pub fn build_message_seeds() -> Seeds {
    let (built, block) = (ledger::build_chunks().remove(0), chain::build_blocks().remove(0));
    let (chunk, block_hash) = (built.chunk, block.header.compute_hash());
    let (shard, height) = (chunk.header.shard, chunk.header.height);
    let vote = Vote { height, round: Round(1), kind: VoteKind::Precommit(block_hash) };
    let signed = SignedVote { vote, share: derive_consensus_key(SENDER).sign_share(&block_hash) };
    let precommits = block.body.chunks[0].endorsements.clone();
    let commit = Commit { round: vote.round, precommits };
    let block = FinalizedBlock { block: Arc::new(block), commit };
    let requests = [
        Request::Blocks { first_height: height, min_skipped_blocks: 64 },
        Request::ChunkHeaders { shard, newest: chunk.header.compute_pointer(), floor: Height(1) },
        Request::Chunks { shard, pointers: vec![chunk.header.previous] },
        Request::Receipts(LEDGER.batches.keys().copied().collect()),
        Request::AppliedReceipts { shard, heights: vec![height] },
        Request::SnapshotOffer { shard },
        Request::SnapshotPart { shard, height, index: 0 },
        Request::SnapshotRange { key: (shard, height, 0), offset: 20 },
    ];
    let reply = HeadReply {
        allows_observers: true,
        has_precommit: true,
        nonce: 1,
        height,
        voting_state: VotingState::Voting,
        latest_vote: Some(signed),
    };
    let height_messages = build_height_messages(&block, signed);
    let content = MulticastContent::Chunk { chunk: Arc::new(chunk.clone()), receipts: Vec::new() };
    let edits = vec![Edit::RemoveValidator { validator: SENDER }];
    let change = Change { epoch: 1, expiry_height: height, edits };
    let change = SignedChange { change, approvals: block.commit.precommits.clone() };
    let mut messages = vec![
        Message::Multicast {
            multicast: Multicast { origin: SENDER, height, shard, content },
            signature: None,
        },
        Message::Transactions {
            shard,
            transactions: Vec::from_iter(
                chunk
                    .body
                    .transactions
                    .iter()
                    .map(|signed| (signed.clone(), basalt_types::PublicKey([0; 32]))),
            ),
        },
        Message::Receipts(built.deliveries),
        Message::ChunkHeaders(vec![chunk.header.clone()]),
        Message::Chunks(vec![Arc::new(chunk)]),
        Message::HeadQuery { nonce: 1 },
        Message::HeadReply(reply),
        Message::Head(height),
        Message::Change(Arc::new(change)),
        Message::EpochProofs(Vec::new()),
        Message::AddressRequest(vec![SENDER]),
        Message::Addresses(Vec::new()),
        Message::Safety(SafetyMessage::Head(block.to_finalized_header().into())),
        Message::Safety(SafetyMessage::LatestVote(signed)),
        Message::Ping { nonce: 1 },
        Message::Pong {
            nonce: 1,
            unix_ms: 2000,
            ready_height: Some(Height(1)),
            time_claim: Default::default(),
        },
        Message::Blocks(vec![block.clone()]),
        Message::Checkpoint { block, state: chain::build_checkpoint_seeds().remove(0) },
        Message::SnapshotOffer { shard, summary: LEDGER.states[0].summary() },
        Message::SnapshotPart { shard, height, index: 0, bytes: vec![1; 20] },
        Message::SnapshotRange(basalt_protocol::PartRange {
            key: (shard, height, 0),
            part_bytes: 40,
            offset: 20,
            bytes: vec![1; 20],
        }),
    ];
    messages.extend(requests.map(Message::Request));
    messages.extend(height_messages.into_iter().map(|message| Message::AtHeight(height, message)));
    messages.iter().map(encode).collect()
}

/// Checks that the encoding is canonical, and that an authentic part has a valid index.
pub fn check_message(input: &[u8]) -> Option<()> {
    if let Some(part) = decode_canonical::<Message>(input)?.find_part()
        && part.verify_manifest(LEDGER.spec(), SENDER)
        && part.verify_bytes()
    {
        assert!(usize::from(part.index) < part.manifest.layout.count_parts());
    }
    Some(())
}

pub fn build_erasure_seeds() -> Seeds {
    let lost_parts = Bitmap::from_indexes(256, (0..256).step_by(2));
    let witness: [u8; 500] = std::array::from_fn(|index| index as u8);
    [1_u8, 6, 128].map(|data_part_count| encode(&(data_part_count, &lost_parts, witness))).into()
}

/// Checks that any `data_part_count` parts of any layout decode to the witness, and fewer do not.
pub fn check_erasure(mut input: &[u8]) -> Option<()> {
    let (data_part_count, lost_parts) = <(u8, Bitmap)>::deserialize(&mut input).ok()?;
    if input.is_empty() || !(1..=128).contains(&data_part_count) {
        return None;
    }
    let parts = build_parts(data_part_count.into(), input);
    let received = parts.iter().filter(|part| !lost_parts.contains(part.index.into()));
    let received = BTreeMap::from_iter(received.map(|part| (part.index, part.bytes.clone())));
    let witness = decode_witness(parts[0].manifest.layout, &received);
    assert_eq!(witness.as_deref(), (received.len() >= data_part_count.into()).then_some(input));
    witness.map(drop)
}
