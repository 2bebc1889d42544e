//! What a client receives: API responses with their proofs, and Merkle multiproofs.

use std::sync::LazyLock;

use basalt_api::{
    AccountResponse, BatchResponse, BlockRangeResponse, BlockResponse, ChunkResponse, HeadResponse,
    Problem, StatementResponse, StatusResponse, TransactionResponse, routes,
};
use basalt_trie::{Trie, compute_root};
use basalt_types::{AccountId, Hash, encoding::encode};
use basalt_verify::ProofVerifier;

use crate::gateway_fixture::{GATEWAYS, REPLICA};
use crate::round_trip::{decode_canonical, decode_json};
use crate::target::Seeds;

const UNOPENED_ACCOUNT: AccountId = AccountId(1000);

static TRIE: LazyLock<Trie> =
    LazyLock::new(|| Trie::from_leaves((1..=21).map(|byte| Hash([byte; 32])).collect()));

fn fetch_body(path: &str) -> Vec<u8> {
    GATEWAYS.send_request(REPLICA, format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap().1
}

fn check_account(verifier: &ProofVerifier, input: &[u8]) -> Option<()> {
    let response: AccountResponse = decode_json(input)?;
    verifier.verify_account(response.id, &response).ok()?;
    let path = format!("{}?height={}", routes::format_account_path(response.id), response.height);
    assert_eq!(Some(AccountResponse { proof: None, ..response }), decode_json(&fetch_body(&path)));
    Some(())
}

fn check_unopened_account(verifier: &ProofVerifier, input: &[u8]) -> Option<()> {
    let problem: Problem = decode_json(input)?;
    assert!(verifier.verify_unopened_account(AccountId(0), &problem).is_err());
    verifier.verify_unopened_account(UNOPENED_ACCOUNT, &problem).ok()
}

fn check_transaction(verifier: &ProofVerifier, input: &[u8]) -> Option<()> {
    let response: TransactionResponse = decode_json(input)?;
    verifier.verify_transaction(&response.id, &response).ok()?;
    let body = fetch_body(&(routes::format_transaction_path(&response.id) + "?proof=true"));
    let [actual, expected] = [response, decode_json(&body).unwrap()].map(|response| {
        let proof = response.proof.unwrap();
        (proof.transaction, proof.outcome, proof.index, proof.debit.chunk_header)
    });
    assert_eq!(actual, expected);
    Some(())
}

fn check_head(verifier: &ProofVerifier, input: &[u8]) -> Option<()> {
    let response: HeadResponse = decode_json(input)?;
    verifier.verify_head(&response).ok()?;
    let finalized = &GATEWAYS.cluster.history[response.height.0 as usize - 1];
    assert_eq!(response.header.0, finalized.block.block.header);
    Some(())
}

type ResponseCheck = fn(&ProofVerifier, &[u8]) -> Option<()>;

const RESPONSE_CHECKS: &[ResponseCheck] = &[
    check_account,
    check_unopened_account,
    check_transaction,
    check_head,
    |_, input| decode_json::<StatementResponse>(input).map(drop),
    |_, input| decode_json::<ChunkResponse>(input).map(drop),
    |_, input| decode_json::<BlockResponse>(input).map(drop),
    |_, input| decode_json::<BlockRangeResponse>(input).map(drop),
    |_, input| decode_json::<BatchResponse>(input).map(drop),
    |_, input| decode_json::<StatusResponse>(input).map(drop),
    |_, input| decode_canonical::<BatchResponse>(input).map(drop),
    |_, input| decode_canonical::<StatusResponse>(input).map(drop),
];

/// A seed is an index into [`RESPONSE_CHECKS`] followed by a response body.
pub fn build_response_seeds() -> Seeds {
    let mut bodies = GATEWAYS.responses.clone();
    bodies.push(fetch_body(&(routes::format_account_path(UNOPENED_ACCOUNT) + "?proof=true")));
    let select_seeds = |check_index| {
        let inputs = bodies.iter().map(|body| [&[check_index], &body[..]].concat());
        let seeds = Vec::from_iter(inputs.filter(|input| check_api_response(input).is_some()));
        assert!(!seeds.is_empty(), "no response passes the check at index {check_index}");
        seeds
    };
    (0..RESPONSE_CHECKS.len() as u8).flat_map(select_seeds).collect()
}

/// Checks that a response whose proof verifies agrees with an honest replica.
pub fn check_api_response(input: &[u8]) -> Option<()> {
    let (&check_index, body) = input.split_first()?;
    let verifier = ProofVerifier::new(GATEWAYS.cluster.spec().clone());
    RESPONSE_CHECKS.get(usize::from(check_index))?(&verifier, body)
}

pub fn build_merkle_seeds() -> Seeds {
    let build_seed = |indexes: &[u32]| {
        let leaves = indexes.iter().map(|&index| (index, TRIE.get_level(0)[index as usize]));
        encode(&(TRIE.leaf_count(), Vec::from_iter(leaves), TRIE.prove(indexes)))
    };
    vec![build_seed(&[0]), build_seed(&[20]), build_seed(&[2, 3, 9, 16, 19])]
}

/// Checks that only the original leaves and their unique proof yield the root.
pub fn check_merkle_proof(input: &[u8]) -> Option<()> {
    let (leaf_count, leaves, proof): (u32, Vec<(u32, Hash)>, Vec<Hash>) = decode_canonical(input)?;
    let root = compute_root(leaf_count, &leaves, &proof).ok()?;
    if (leaf_count, root) != (TRIE.leaf_count(), TRIE.root()) {
        return None;
    }
    assert!(leaves.iter().all(|&(index, hash)| TRIE.get_level(0)[index as usize] == hash));
    assert_eq!(proof, TRIE.prove(&Vec::from_iter(leaves.iter().map(|&(index, _)| index))));
    Some(())
}
