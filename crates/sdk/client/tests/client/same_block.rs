//! Proofs of counted credits, and of version 4's credited forms, late chunks and divided batches.

use basalt_api::{
    ChunkProof, Encoded, PaymentKey, PaymentStatusResponse, TransactionResponse, TransactionState,
};
use basalt_runtime::testing::build_transfer;
use basalt_types::{AccountId, Height, PaymentId, ProtocolVersion, ShardId};
use basalt_verify::{ProofError, ProofVerifier};
use serde::Serialize;

use crate::mock_chain::MockChain;

/// The answers about one payment, by transaction id and by payment id.
#[derive(Clone, Serialize)]
pub struct Answers {
    transaction: TransactionResponse,
    payment: PaymentKey,
    lookup: PaymentStatusResponse,
}

#[derive(Serialize)]
pub struct CreditVectors {
    /// A kept credit; one that fell back; and the latter after the next block.
    valid: [Answers; 3],
    /// Claims that the credit that fell back is in its debit's block: with the finalized header,
    /// with the endorsed header, and with the summary of the endorsed header too.
    forged: [Answers; 3],
}

/// Receipts of that version stay valid. Its credits became final when a chunk applied them.
pub fn create_version_4_chain() -> MockChain {
    MockChain::with_version(11, ProtocolVersion::V4)
}

fn add_payment(chain: &mut MockChain, byte: u8) -> PaymentKey {
    let (from, payment_id) = (AccountId(2), PaymentId::new(1000, [byte; 10]));
    chain.mempool.push(chain.ledger.sign_payment(
        from,
        payment_id,
        build_transfer(AccountId(5), 9),
    ));
    PaymentKey { from, payment_id }
}

fn get_answers(chain: &MockChain, payment: PaymentKey) -> Answers {
    let transaction = chain.get_transaction(chain.find_payment(payment).unwrap());
    Answers { transaction, payment, lookup: chain.get_payments(&[payment]) }
}

/// Returns `debited` with the claim that the chunk `credit` has applied its credit.
fn claim_credit(debited: &Answers, credit: ChunkProof) -> Answers {
    let Answers { mut transaction, payment, mut lookup } = debited.clone();
    for status in [&mut transaction.status, &mut lookup.payments[0].status] {
        (status.state, status.credit_height) =
            (TransactionState::Credited, Some(credit.chunk_header.0.height));
    }
    lookup.proof.as_mut().unwrap().credits.push(credit.clone());
    transaction.proof.as_mut().unwrap().credit = Some(credit);
    Answers { transaction, payment, lookup }
}

pub fn build_credit_vectors() -> CreditVectors {
    let mut chain = create_version_4_chain();
    chain.ledger.has_same_block_credits = true;
    let kept_key = add_payment(&mut chain, 1);
    chain.finalize_blocks(1);
    let kept = get_answers(&chain, kept_key);

    let key = add_payment(&mut chain, 2);
    let endorsed_header = chain.finalize_fallback();
    assert!(endorsed_header.iter_credited_sources().eq([ShardId(0)]));
    let debited = get_answers(&chain, key);
    let mut credits = [(); 3].map(|()| chain.heights.last().unwrap().prove_chunk(ShardId(1)));
    credits[2].shard.summary = Encoded(endorsed_header.compute_summary());
    credits[2].chunk_header = Encoded(endorsed_header.clone());
    credits[1].chunk_header = Encoded(endorsed_header);
    let forged = credits.map(|credit| claim_credit(&debited, credit));
    chain.finalize_blocks(1);
    CreditVectors { valid: [kept, debited, get_answers(&chain, key)], forged }
}

/// Returns the proved heights of the debit and the credit.
fn verify_answers(answers: Answers) -> Result<(Option<Height>, Option<Height>), ProofError> {
    verify_answers_of_chain(&create_version_4_chain(), answers)
}

fn verify_answers_of_chain(
    chain: &MockChain,
    Answers { transaction, payment, lookup }: Answers,
) -> Result<(Option<Height>, Option<Height>), ProofError> {
    let verifier = ProofVerifier::new(chain.ledger.spec().clone());
    let result = verifier.verify_transaction(&transaction.id, &transaction);
    assert_eq!(verifier.verify_payments(&[payment], &lookup), result);
    result.map(|()| (transaction.status.debit_height, transaction.status.credit_height))
}

/// The answers about a payment that executed at height 2 and became final at height 3: before and
/// after its credit.
pub fn build_late_vectors() -> [Answers; 2] {
    let mut chain = create_version_4_chain();
    let key = add_payment(&mut chain, 1);
    chain.finalize_late_chunk();
    let debited = get_answers(&chain, key);
    chain.finalize_blocks(1);
    [debited, get_answers(&chain, key)]
}

#[test]
fn reports_the_block_of_a_late_chunk_and_its_credit() {
    let expected = [None, Some(Height(4))].map(|credit| Ok((Some(Height(3)), credit)));
    assert_eq!(build_late_vectors().map(verify_answers), expected);
}

/// A chain that has applied 64 of a batch's 65 credits at height 3, with the answers about the 64th
/// and the 65th, and a claim that the proof of the former credits the latter.
pub fn build_divided_vectors() -> (MockChain, [Answers; 3]) {
    let (mut chain, from) = (MockChain::with_version(65, ProtocolVersion::V4), AccountId(2));
    let keys = Vec::from_iter((0..65).map(|index| {
        let payment_id = PaymentId::new(1000, [index; 10]);
        let transfer = build_transfer(AccountId(2 * u64::from(index) + 1), 9);
        chain.mempool.push(chain.ledger.sign_payment(from, payment_id, transfer));
        PaymentKey { from, payment_id }
    }));
    chain.finalize_blocks(1);
    chain.finalize_smallest_chunks();
    let [credited, debited] = [63, 64].map(|index| get_answers(&chain, keys[index]));
    let forged = claim_credit(&debited, chain.heights.last().unwrap().prove_chunk(ShardId(1)));
    (chain, [credited, debited, forged])
}

#[test]
fn accepts_only_the_applied_credits_of_a_divided_batch() {
    let (chain, answers) = build_divided_vectors();
    let [credited, debited, forged] =
        answers.map(|answers| verify_answers_of_chain(&chain, answers));
    assert_eq!(
        [credited, debited],
        [Some(Height(3)), None].map(|credit| Ok((Some(Height(2)), credit)))
    );
    assert!(forged.is_err());
}

#[test]
fn accepts_a_kept_credit_and_refuses_one_that_fell_back() {
    let CreditVectors { valid, forged } = build_credit_vectors();
    let expected = [(2, Some(2)), (3, None), (3, Some(4))];
    assert_eq!(
        valid.map(verify_answers),
        expected.map(|(debit, credit)| Ok((Some(Height(debit)), credit.map(Height))))
    );
    let expected = [
        ProofError::Mismatch { field: "status" },
        ProofError::Mismatch { field: "chunk_header" },
        ProofError::Path { root_name: "shards_root" },
    ];
    assert_eq!(forged.map(verify_answers), expected.map(Err));
}

/// The answers about a payment whose late chunk became final at height 3, where it is counted, and claims
/// that the destination's chunks of the heights 2 and 4 count it.
pub fn build_counted_vectors() -> [Answers; 3] {
    let mut chain = MockChain::with_version(11, ProtocolVersion::V5);
    let key = add_payment(&mut chain, 1);
    chain.finalize_late_chunk();
    chain.finalize_blocks(1);
    let credited = get_answers(&chain, key);
    let [early, late] =
        [1, 3].map(|index| claim_credit(&credited, chain.heights[index].prove_chunk(ShardId(1))));
    [credited, early, late]
}

#[test]
fn accepts_only_the_first_chunk_that_counts_a_credit() {
    let chain = MockChain::with_version(11, ProtocolVersion::V5);
    let mismatch = Err(ProofError::Mismatch { field: "status" });
    assert_eq!(
        build_counted_vectors().map(|answers| verify_answers_of_chain(&chain, answers)),
        [Ok((Some(Height(3)), Some(Height(3)))), mismatch.clone(), mismatch]
    );
}
