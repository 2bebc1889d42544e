//! The inputs of a gateway: API requests, routed queries, their replies and index files.

use std::sync::{Arc, LazyLock};

use basalt_api::{AccountResponse, ChunkResponse, ErrorCode, Problem};
use basalt_gateway::{AccessFile, Claims, MAX_PEER_MESSAGE_BYTES, TokenIssuer, TokenPolicy};
use basalt_history::fuzzing;
use basalt_types::{AccountId, Chunk, Hash, PeerId};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::gateway_fixture::{GATEWAYS, OBSERVER, REPLICA, SHARD};
use crate::round_trip::{decode_canonical, decode_json};
use crate::{target::Seeds, test_cluster::ReplyFault};

pub fn build_request_seeds() -> Seeds {
    GATEWAYS.requests.clone()
}

/// Checks that every error of a replica and of a routing node is a well-formed problem.
pub fn check_api_request(input: &[u8]) -> Option<()> {
    let mut is_accepted = true;
    for node in [REPLICA, OBSERVER] {
        let (status, body) = GATEWAYS.send_request(node, input)?;
        is_accepted &= status.is_success();
        if !status.is_success() && !input.trim_ascii_start().starts_with(b"HEAD ") {
            let problem_status = decode_json::<Problem>(&body).map(|problem| problem.status);
            assert_eq!(problem_status, Some(status.as_u16()), "body {}", body.escape_ascii());
        }
    }
    is_accepted.then_some(())
}

fn create_claims() -> Claims {
    Claims {
        subject: "phone".into(),
        id: Some("first".into()),
        expiry_unix_seconds: 1,
        accounts: [AccountId(2)].into(),
        roles: Vec::new(),
        transfers_per_second: 1,
    }
}

pub fn build_token_seeds() -> Seeds {
    vec![TokenIssuer::new(&[1; 32]).sign_token(&Hash::default(), &create_claims()).into()]
}

/// Checks that no input has other claims than the only signed ones.
pub fn check_token(input: &[u8]) -> Option<()> {
    static POLICY: LazyLock<TokenPolicy> = LazyLock::new(|| {
        let keys = vec![TokenIssuer::new(&[1; 32]).to_jwk()];
        TokenPolicy::new(&Hash::default(), AccessFile { keys, ..Default::default() }).unwrap()
    });
    assert_eq!(POLICY.verify_claims(input, 0).ok()?, create_claims());
    Some(())
}

pub fn build_query_seeds() -> Seeds {
    GATEWAYS.queries.clone()
}

/// Checks that a replica of each shard answers within the size limit and without an internal error.
pub fn check_peer_query(input: &[u8]) -> Option<()> {
    let shard_count = GATEWAYS.cluster.spec().shard_count().into();
    GATEWAYS.cluster.nodes[..shard_count].iter().find_map(|node| {
        let query = Bytes::copy_from_slice(input);
        let reply = GATEWAYS.run_future(node.gateway.answer_peer_query(PeerId(0), query));
        assert!(reply.len() <= MAX_PEER_MESSAGE_BYTES);
        let Some(Err::<(), Problem>(problem)) = decode_canonical(&reply) else { return Some(()) };
        assert_ne!(problem.code, ErrorCode::Internal);
        None
    })
}

/// Passes each reply during the next request through `fault`.
fn intercept_replies(fault: ReplyFault) {
    let faults = (0..OBSERVER).map(|node| (node, fault.clone()));
    GATEWAYS.cluster.network.lock().reply_faults = faults.collect();
}

/// A seed is the index of a request, the index of one of the replies that it causes, and that reply.
pub fn build_reply_seeds() -> Seeds {
    let mut seeds = Vec::new();
    for (request, request_index) in GATEWAYS.requests.iter().zip(0..) {
        let (sender, receiver) = std::sync::mpsc::channel();
        intercept_replies(Arc::new(move |reply| sender.send(reply.clone()).ok().map(|()| reply)));
        GATEWAYS.send_request(OBSERVER, request);
        for (reply, reply_index) in receiver.try_iter().zip(0..=u8::MAX) {
            seeds.push([vec![request_index, reply_index], reply].concat());
        }
    }
    seeds
}

/// Checks that one faulty reply cannot change an account or a chunk in the observer's response.
pub fn check_peer_reply(input: &[u8]) -> Option<()> {
    let (&[request_index, reply_index], reply) = input.split_first_chunk()?;
    let request_index = usize::from(request_index) % GATEWAYS.requests.len();
    let replacements = std::iter::repeat_n(None, reply_index.into()).chain([Some(reply.to_vec())]);
    let replacements = Mutex::new(replacements);
    intercept_replies(Arc::new(move |reply| replacements.lock().next().flatten().or(Some(reply))));
    let (status, body) = GATEWAYS.send_request(OBSERVER, &GATEWAYS.requests[request_index])?;
    if !status.is_success() {
        return None;
    }
    let expected = &GATEWAYS.responses[request_index];
    assert_eq!(decode_json::<AccountResponse>(&body), decode_json(expected));
    assert_eq!(decode_json::<ChunkResponse>(&body), decode_json(expected));
    if let Some(chunk) = decode_canonical::<Chunk>(expected) {
        assert_eq!(decode_canonical(&body), Some(chunk));
    }
    Some(())
}

pub fn build_index_seeds() -> Seeds {
    let log = GATEWAYS.cluster.nodes[REPLICA].store.get_shard(SHARD).unwrap().chunks();
    let chunks = log.list_keys(..).into_iter().map(|height| log.get(&height).unwrap().unwrap());
    fuzzing::build_index_seeds(GATEWAYS.cluster.spec(), &Vec::from_iter(chunks))
}

pub fn check_index_file(input: &[u8]) -> Option<()> {
    let (spec, mut ids) = (GATEWAYS.cluster.spec(), GATEWAYS.ids.clone());
    ids.retain(|id| spec.get_shard(id.from) == SHARD);
    let store = GATEWAYS.cluster.nodes[REPLICA].store.get_shard(SHARD).unwrap();
    fuzzing::check_index_file(spec, store, &ids, input)
}

pub fn build_table_seeds() -> Seeds {
    let chunks = GATEWAYS.cluster.history.iter().flat_map(|finalized| &finalized.chunks);
    let spec = GATEWAYS.cluster.spec();
    let seeds =
        chunks.map(|(chunk, details)| basalt_history::build_table_seeds(spec, chunk, details));
    seeds.flatten().collect()
}

pub fn check_record_table(input: &[u8]) -> Option<()> {
    basalt_history::check_record_table(GATEWAYS.cluster.spec(), input)
}
