//! A node alters any byte or any structural part of a proof, or answers with the proof of another
//! request. The verifier must return an error, or the truth about the heights that it then covers.

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, AccountResponse, BatchTransfer, Encoded, LockQuery,
    ShardHistoryProof, ShardHistoryQuery, StatementOrder,
};
use basalt_runtime::{InboxProof, testing::TestConfig};
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId};
use basalt_verify::{ProofError, ProofVerifier, sum_balances, testing::TestChain};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{HEIGHT_COUNT, generate_chain};

const SEED_COUNT: u64 = 6;
const REQUESTS_PER_SEED: usize = 24;
const ALTERATIONS_PER_REQUEST: usize = 100;

/// Runs `check` on random requests. It returns how many altered proofs were refused.
fn check_requests(check: impl Fn(&TestChain, &ProofVerifier, &mut ChaCha8Rng) -> usize) {
    let mut refusal_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let ((chain, verifier), mut random) =
            (generate_chain(seed), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..REQUESTS_PER_SEED {
            let node = chain.clone_through(Height(random.random_range(12..=HEIGHT_COUNT)));
            refusal_count += check(&node, &verifier, &mut random);
        }
    }
    // Otherwise the alterations would mostly miss the proofs.
    let total_count = SEED_COUNT as usize * REQUESTS_PER_SEED * ALTERATIONS_PER_REQUEST;
    assert!(refusal_count > total_count / 4, "{refusal_count} of {total_count} were refused");
}

/// Returns `value` with one changed byte, if that still decodes.
fn alter_byte<T: BorshSerialize + BorshDeserialize>(
    value: &T,
    random: &mut ChaCha8Rng,
) -> Option<T> {
    let mut bytes = encode(value);
    let index = random.random_range(0..bytes.len());
    bytes[index] = bytes[index].wrapping_add(*[1, 255, 128].choose(random).unwrap());
    decode(&bytes).ok()
}

/// Omits, repeats or reorders elements, or takes one from `others`.
fn alter_list<T: Clone>(list: &mut Vec<T>, others: &[T], random: &mut ChaCha8Rng) {
    let [index, other_index] = [(); 2].map(|()| random.random_range(0..list.len().max(1)));
    match random.random_range(0..6) {
        0 => list.splice(index..index, others.choose(random).cloned()).for_each(drop),
        _ if list.is_empty() => {}
        1 => drop(list.remove(index)),
        2 => list.truncate(index),
        3 => drop(list.drain(..=index)),
        4 => list.insert(other_index, list[index].clone()),
        _ => list.swap(index, other_index),
    }
}

fn alter_height(height: &mut Height, random: &mut ChaCha8Rng) {
    height.0 = height.0.saturating_add_signed(random.random_range(-3..=3));
}

fn draw_heights(node: &TestChain, random: &mut ChaCha8Rng) -> (Height, Height) {
    let from = random.random_range(node.find_first_height().unwrap().0..=node.height().0);
    (Height(from), Height(random.random_range(from..=node.height().0)))
}

fn draw_account(node: &TestChain, random: &mut ChaCha8Rng) -> AccountId {
    *node.list_active_accounts().choose(random).unwrap()
}

fn draw_account_query(node: &TestChain, random: &mut ChaCha8Rng) -> AccountHistoryQuery {
    let (from_height, to_height) = draw_heights(node, random);
    AccountHistoryQuery {
        min_height: None,
        from_height: Some(from_height.saturating_add(random.random_range(0..2))),
        to_height: Some(to_height),
        order: [StatementOrder::Ascending, StatementOrder::Descending].choose(random).copied(),
        limit: [3, 100].choose(random).copied(),
        past_leaf: None,
    }
}

/// `other` is an honest proof of another request.
fn alter_account_proof(
    node: &TestChain,
    mut proof: AccountHistoryProof,
    other: &AccountHistoryProof,
    random: &mut ChaCha8Rng,
) -> Option<AccountHistoryProof> {
    let record_index = random.random_range(0..proof.records.len().max(1));
    match random.random_range(0..14) {
        0..=2 => return alter_byte(&proof, random),
        3 => {
            proof = AccountHistoryProof {
                from_height: proof.from_height,
                to_height: proof.to_height,
                ..other.clone()
            }
        }
        4 | 5 => alter_list(&mut proof.records, &other.records, random),
        6 => alter_height(&mut proof.from_height, random),
        7 => alter_height(&mut proof.to_height, random),
        8 => proof.leaf = other.leaf.clone().filter(|_| random.random()),
        9 => {
            // This hides the oldest records behind a true entry.
            let entry = proof.records.drain(record_index..).next()?.entry;
            let shard = ShardId(random.random_range(0..3));
            let lower_entry =
                node.prove_entry(shard, entry.height.saturating_sub(1).max(Height(1)));
            proof.predecessor = if random.random() { Some(entry) } else { lower_entry };
        }
        10 => {
            alter_list(&mut proof.records.get_mut(record_index)?.evidence.transactions, &[], random)
        }
        11 => alter_list(&mut proof.leaf.as_mut()?.inbox.batches, &[], random),
        _ => {
            let records = proof.records.iter_mut().map(|record| &mut record.evidence.details);
            let batches =
                records.chain(proof.leaf.as_mut().map(|leaf| &mut leaf.details)).flatten();
            let mut transfers = Vec::from_iter(batches.flat_map(|batch| &mut batch.transfers));
            transfers.retain(|transfer| matches!(transfer, BatchTransfer::Listed(_)));
            let index = random.random_range(0..transfers.len().max(1));
            let transfer = &mut **transfers.get_mut(index)?;
            let BatchTransfer::Listed(transaction) = transfer else { unreachable!() };
            *transfer = match random.random() {
                true => BatchTransfer::Omitted(transaction.compute_hash(node.spec().chain_id())),
                false => BatchTransfer::Listed(alter_byte(transaction, random)?),
            };
        }
    }
    Some(proof)
}

#[test]
fn altered_account_history_yields_the_truth_or_an_error() {
    check_requests(|node, verifier, random| {
        let (account, query) = (draw_account(node, random), draw_account_query(node, random));
        let other_account = if random.random() { account } else { draw_account(node, random) };
        let other = node.prove_account_history(other_account, &draw_account_query(node, random));
        let proof = node.prove_account_history(account, &query);
        let (from_height, to_height) = query.get_range(proof.history.first_height, node.height());
        let is_refused = |_: &usize| {
            let Some(altered) = alter_account_proof(node, proof.clone(), &other, random) else {
                return false;
            };
            let Ok(page) = verifier.verify_account_history(account, &query, &altered) else {
                return true;
            };
            match query.order.unwrap() {
                StatementOrder::Ascending => assert_eq!(page.from_height, from_height),
                StatementOrder::Descending => assert_eq!(page.to_height, to_height),
            }
            assert!(from_height <= page.from_height && page.to_height <= to_height);
            assert_eq!(page.from_height <= page.to_height, from_height <= to_height);
            let (from_height, to_height) = (Some(page.from_height), Some(page.to_height));
            let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
            let honest = node.prove_account_history(account, &query);
            assert_eq!(verifier.verify_account_history(account, &query, &honest), Ok(page));
            false
        };
        (0..ALTERATIONS_PER_REQUEST).filter(is_refused).count()
    });
}

fn draw_shard_query(node: &TestChain, random: &mut ChaCha8Rng) -> ShardHistoryQuery {
    let (from_height, to_height) = draw_heights(node, random);
    let (to_height, inbox) = (Some(to_height).filter(|_| random.random()), Some(random.random()));
    ShardHistoryQuery { min_height: None, from_height, to_height, inbox }
}

fn alter_shard_proof(
    node: &TestChain,
    mut proof: ShardHistoryProof,
    other: &ShardHistoryProof,
    random: &mut ChaCha8Rng,
) -> Option<ShardHistoryProof> {
    let chunk_index = random.random_range(0..proof.chunks.len().max(1));
    match random.random_range(0..12) {
        0..=2 => return alter_byte(&proof, random),
        3 => proof = other.clone(),
        4 => alter_list(&mut proof.chunks, &other.chunks, random),
        5 => alter_list(&mut proof.chunks.get_mut(chunk_index)?.0.body.transactions, &[], random),
        6 => alter_list(&mut proof.chunks.get_mut(chunk_index)?.1.batches, &[], random),
        7 => alter_list(proof.chunks.get_mut(chunk_index)?.1.batches.first_mut()?, &[], random),
        8 if random.random() => proof.last_entry.clone_from(&other.last_entry),
        8 => {
            // An earlier chunk may have left no batch unapplied.
            let header = &proof.chunks.get(chunk_index)?.0.header;
            (proof.last_entry, proof.inbox) = (node.prove_entry(header.shard, header.height), None);
        }
        9 => proof.inbox = other.inbox.clone().filter(|_| random.random()),
        10 => alter_list(&mut proof.inbox.as_mut()?.proof.batches, &[], random),
        _ => alter_list(proof.inbox.as_mut()?.transfers.first_mut()?, &[], random),
    }
    Some(proof)
}

#[test]
fn altered_shard_history_yields_the_truth_or_an_error() {
    check_requests(|node, verifier, random| {
        let [shard, other_shard] = [(); 2].map(|()| ShardId(random.random_range(0..2)));
        let (query, other_query) = (draw_shard_query(node, random), draw_shard_query(node, random));
        let proof = node.prove_shard_history(shard, &query);
        let other = node.prove_shard_history(other_shard, &other_query);
        let whole_query = ShardHistoryQuery { to_height: None, inbox: Some(true), ..query };
        let whole_proof = node.prove_shard_history(shard, &whole_query);
        let truth =
            verifier.verify_shard_history(shard, &whole_query, &whole_proof).unwrap().events;
        let is_refused = |_: &usize| {
            let Some(altered) = alter_shard_proof(node, proof.clone(), &other, random) else {
                return false;
            };
            let Ok(page) = verifier.verify_shard_history(shard, &query, &altered) else {
                return true;
            };
            assert!(page.to_height <= query.to_height.unwrap_or(node.height()));
            let expected = truth.iter().filter(|event| event.cursor.height <= page.to_height);
            assert_eq!(page.events, Vec::from_iter(expected.cloned()));
            false
        };
        (0..ALTERATIONS_PER_REQUEST).filter(is_refused).count()
    });
}

#[test]
fn altered_lock_history_yields_the_truth_or_an_error() {
    check_requests(|node, verifier, random| {
        let (account, from_height) =
            (draw_account(node, random), Some(draw_heights(node, random).0));
        let query = LockQuery { from_height, ..LockQuery::default() };
        let proof = node.prove_locks(account, &query, usize::MAX);
        let other = node.prove_locks(draw_account(node, random), &LockQuery::default(), usize::MAX);
        let truth = verifier.verify_lock_history(account, &query, &proof).unwrap().locks;
        let is_refused = |_: &usize| {
            let mut altered = proof.clone();
            match random.random_range(0..5) {
                0 | 1 => altered = alter_byte(&proof, random).unwrap_or(altered),
                2 => alter_list(&mut altered.records, &other.records, random),
                3 => altered.predecessor = altered.records.pop().map(|record| record.entry),
                _ => altered.leaf = other.leaf.clone().filter(|_| random.random()),
            }
            let Ok(mut page) = verifier.verify_lock_history(account, &query, &altered) else {
                return true;
            };
            if let start @ Some(_) = page.next_start {
                let query = LockQuery { start, ..query };
                let rest = node.prove_locks(account, &query, usize::MAX);
                page.locks
                    .extend(verifier.verify_lock_history(account, &query, &rest).unwrap().locks);
            }
            assert_eq!(page.locks, truth);
            false
        };
        (0..ALTERATIONS_PER_REQUEST).filter(is_refused).count()
    });
}

#[test]
fn altered_balance_proof_yields_the_truth_or_an_error() {
    check_requests(|node, verifier, random| {
        let (spec, id) = (node.spec(), AccountId(random.random_range(0..7)));
        let truth = node.prove_account(id).unwrap();
        let older = node.clone_through(draw_heights(node, random).0).prove_account(id).unwrap();
        let older = older.proof.unwrap();
        let older_batches = older.inbox.unwrap_or_default().0.batches;
        let is_refused = |_: &usize| {
            let mut proof = truth.proof.clone().unwrap();
            let InboxProof { mut batches } = proof.inbox.take().unwrap_or_default().0;
            match random.random_range(0..7) {
                0 | 1 => alter_list(&mut batches, &older_batches, random),
                2 => batches = alter_byte(&batches, random).unwrap_or(batches),
                3 => (batches, proof.shard.inbox_root) = (Vec::new(), None),
                4 => {
                    (batches, proof.shard.inbox_root) =
                        (older_batches.clone(), older.shard.inbox_root)
                }
                5 => proof.account = alter_byte(&proof.account, random).unwrap_or(proof.account),
                _ => proof.shard = alter_byte(&proof.shard, random).unwrap_or(proof.shard),
            }
            // The stated fields are the ones that the altered proof implies.
            let (inbox, mut account) = (InboxProof { batches }, proof.account.0.clone());
            account.balances = sum_balances(spec, id, &account, &inbox);
            let stated =
                AccountResponse::from_account(spec, id, proof.shard.header.0.height, &account);
            proof.inbox = Some(Encoded(inbox));
            let response = AccountResponse { proof: Some(proof), ..stated.clone() };
            let is_refused = verifier.verify_account(id, &response).is_err();
            assert!(is_refused || stated == AccountResponse { proof: None, ..truth.clone() });
            is_refused
        };
        (0..ALTERATIONS_PER_REQUEST).filter(is_refused).count()
    });
}

#[test]
fn an_older_anchor_cannot_delay_a_height_that_is_complete() {
    let config = TestConfig { shard_count: 2, ..TestConfig::default() };
    let (mut chain, shard) = (TestChain::new(&config, ProtocolVersion::V5), ShardId(1));
    let transfer = chain.ledger.sign_transfer(AccountId(2), AccountId(3), 5, 0);
    chain.include_chunks(&chain.ledger.build_all_chunks(&[transfer]));
    let verifier = ProofVerifier::new(chain.spec().clone());
    let read_page = |min_height| {
        let (min_height, from_height) = (Some(Height(min_height)), Height(1));
        let query = ShardHistoryQuery { min_height, from_height, ..Default::default() };
        let proof = chain.prove_shard_history(shard, &query);
        verifier.verify_shard_history(shard, &query, &proof).map(|page| page.to_height)
    };
    let expected = [Ok(Height(0)), Err(ProofError::Mismatch { field: "the heights of a page" })];
    assert_eq!([1, 2].map(read_page), expected);
}
