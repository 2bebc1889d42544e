//! The proofs of an account's or a shard's history, and of a time.

use std::sync::LazyLock;

use basalt_api::{AccountHistoryProof, AccountHistoryQuery, LockQuery, ShardHistoryQuery};
use basalt_types::{AccountId, Height, ShardId, encoding::encode};
use basalt_verify::testing::{ModelEvent, TestChain};
use basalt_verify::{AccountEvent, ProofVerifier};

use crate::{round_trip::decode_canonical, target::Seeds};

const ACCOUNT: AccountId = AccountId(4);
const SHARD: ShardId = ShardId(2);
const FIRST_HEIGHT: Height = Height(4);
const FROM_HEIGHT: Height = Height(10);
/// The block at height `h` has the time `1000 * h`.
const TIME_MS: u64 = 7500;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::generate(1, FIRST_HEIGHT, 12));
static MODEL: LazyLock<Vec<ModelEvent>> = LazyLock::new(|| CHAIN.list_events());
static VERIFIER: LazyLock<ProofVerifier> =
    LazyLock::new(|| ProofVerifier::new(CHAIN.spec().clone()));

fn build_queries() -> (AccountHistoryQuery, ShardHistoryQuery) {
    (
        AccountHistoryQuery { from_height: Some(FROM_HEIGHT), ..Default::default() },
        ShardHistoryQuery { from_height: FROM_HEIGHT, ..Default::default() },
    )
}

/// Returns a page whose leaf has the watermark of its anchor instead of the inbox.
fn prove_past_leaf(query: AccountHistoryQuery) -> AccountHistoryProof {
    let prove_at = |height| {
        let node = CHAIN.clone_through(Height(height));
        let entry = node.prove_entry(CHAIN.spec().get_shard(ACCOUNT), Height(height))?;
        let to_height = entry.chunk.inbox.watermark.saturating_sub(1).min(node.height());
        let mut proof = node.prove_account_history(ACCOUNT, &query);
        let leaf = proof.leaf.as_mut().filter(|_| to_height >= FROM_HEIGHT)?;
        (leaf.inbox, leaf.details) = Default::default();
        Some(AccountHistoryProof { last_entry: Some(entry), to_height, ..proof })
    };
    (FROM_HEIGHT.0..=CHAIN.height().0).find_map(prove_at).expect("some page has no top record")
}

/// A seed is the kind of a proof, followed by its encoding.
pub fn build_proof_seeds() -> Seeds {
    let (account_query, shard_query) = build_queries();
    let short_query = AccountHistoryQuery { to_height: Some(FROM_HEIGHT), ..account_query };
    let inbox_query = ShardHistoryQuery { inbox: Some(true), ..shard_query };
    vec![
        encode(&(0_u8, CHAIN.prove_account_history(ACCOUNT, &account_query))),
        encode(&(0_u8, CHAIN.prove_account_history(ACCOUNT, &short_query))),
        encode(&(0_u8, prove_past_leaf(account_query))),
        encode(&(1_u8, CHAIN.prove_shard_history(SHARD, &shard_query))),
        encode(&(1_u8, CHAIN.prove_shard_history(SHARD, &inbox_query))),
        encode(&(2_u8, CHAIN.prove_locks(ACCOUNT, &LockQuery::default(), usize::MAX))),
        encode(&(3_u8, CHAIN.prove_time(TIME_MS))),
    ]
}

fn assert_events(
    events: &[AccountEvent],
    to_height: Height,
    is_listed: impl Fn(AccountId) -> bool,
) {
    let heights = FROM_HEIGHT..=to_height;
    let expected =
        MODEL.iter().filter(|one| heights.contains(&one.height) && is_listed(one.account));
    assert_eq!(ModelEvent::from_events(events), Vec::from_iter(expected.cloned()));
}

/// Checks that whatever a proof yields is what the model has.
pub fn check_proof(input: &[u8]) -> Option<()> {
    let ((kind, bytes), (account_query, shard_query)) = (input.split_first()?, build_queries());
    match kind {
        0 => {
            let proof = decode_canonical(bytes)?;
            let page = VERIFIER.verify_account_history(ACCOUNT, &account_query, &proof).ok()?;
            assert_events(&page.events, page.to_height, |account| account == ACCOUNT);
        }
        1 => {
            let page = VERIFIER
                .verify_shard_history(SHARD, &shard_query, &decode_canonical(bytes)?)
                .ok()?;
            assert_events(&page.events, page.to_height, |one| CHAIN.spec().get_shard(one) == SHARD);
        }
        2 => {
            let proof = decode_canonical(bytes)?;
            let page = VERIFIER.verify_lock_history(ACCOUNT, &LockQuery::default(), &proof).ok()?;
            assert!(ModelEvent::from_events(&page.locks).iter().all(|lock| MODEL.contains(lock)));
        }
        3 => {
            let position = VERIFIER.verify_time(TIME_MS, &decode_canonical(bytes)?).ok()?;
            assert_eq!(
                (position.first_height, position.height_before),
                (FIRST_HEIGHT, Some(Height(7)))
            );
        }
        _ => return None,
    }
    Some(())
}
