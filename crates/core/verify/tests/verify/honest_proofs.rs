//! Every range of heights of random chains, against the model.

use std::collections::BTreeMap;

use basalt_api::{AccountHistoryQuery, LockQuery, ShardHistoryQuery, describe_balances};
use basalt_ledger::TransactionRules;
use basalt_types::encoding::{decode, encode};
use basalt_types::{Amount, ChainSpec, Height};
use basalt_verify::testing::{ModelEvent, TestChain};
use basalt_verify::{AccountEvent, check_credit_details, list_chunk_events};

use crate::{HEIGHT_COUNT, generate_chain};

const SEED_COUNT: u64 = 8;

fn select_events(
    events: &[ModelEvent],
    predicate: impl Fn(&ModelEvent) -> bool,
) -> Vec<ModelEvent> {
    events.iter().filter(|event| predicate(event)).cloned().collect()
}

/// Checks that each event's balance is the previous one plus its amount.
fn check_running_balances(
    spec: &ChainSpec,
    mut balances: BTreeMap<String, Amount>,
    events: &[AccountEvent],
) {
    for event in events {
        let expected =
            ModelEvent::from_events([event])[0].get_change().map(|(currency, change)| {
                let balance = balances.get_mut(&spec.get_currency(currency).unwrap().code).unwrap();
                balance.0 = balance.0.checked_add_signed(change).unwrap();
                *balance
            });
        assert_eq!(event.balance, expected, "{event:?}");
    }
}

#[test]
fn random_chains_have_late_chunks_and_credits_that_apply_late_or_in_part() {
    let chains = Vec::from_iter((0..SEED_COUNT).map(|seed| generate_chain(seed).0));
    let blocks = chains.iter().flat_map(|chain| &chain.blocks);
    let chunks = blocks.flat_map(|block| block.chunks.values()).map(|(chunk, _)| chunk);
    let chunks = Vec::from_iter(chunks.filter(|chunk| !chunk.body.records.is_empty()));
    assert!(chunks.iter().any(|chunk| chunk.header.delay_blocks == 2));
    assert!(chunks.iter().any(|chunk| chunk.header.partial_batch.is_some()));
    let list_credit_ages = |chunk: &&basalt_types::Chunk| {
        let heights = chunk.body.credit_heights.iter();
        Vec::from_iter(heights.map(|one| (one.0 > 0).then(|| chunk.header.height.0 - one.0)))
    };
    let ages = Vec::from_iter(chunks.iter().flat_map(list_credit_ages));
    assert!(ages.contains(&None) && ages.contains(&Some(1)) && ages.contains(&Some(4)), "{ages:?}");
}

#[test]
fn account_history_has_the_events_and_balances_of_every_range() {
    for seed in 0..SEED_COUNT {
        let (chain, verifier) = generate_chain(seed);
        let (spec, model, first) =
            (chain.spec(), chain.list_events(), chain.find_first_height().unwrap());
        for account in chain.list_active_accounts() {
            let read_history = |from: u64, to: u64| {
                let (from_height, to_height) = (Some(Height(from)), Some(Height(to)));
                let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
                let proof = chain.prove_account_history(account, &query);
                verifier.verify_account_history(account, &query, &proof).unwrap()
            };
            let all_events = read_history(1, HEIGHT_COUNT).events;
            let ends =
                (first.0 - 1..=HEIGHT_COUNT).flat_map(|to| [0, 1, 3].map(|count| (count, to)));
            for (from, to) in
                ends.map(|(count, to)| ((to + 1).saturating_sub(count).max(first.0), to))
            {
                let context = format!("seed={seed}, account={account}, heights={from}..={to}");
                let history = read_history(from, to);
                let is_listed = |height: Height| (from..=to).contains(&height.0);
                let expected =
                    select_events(&model, |one| one.account == account && is_listed(one.height));
                assert_eq!(ModelEvent::from_events(&history.events), expected, "{context}");
                let listed = all_events.iter().filter(|event| is_listed(event.cursor.height));
                assert!(listed.eq(&history.events), "cursors depend on the page, {context}");
                let ends = [(from - 1, &history.opening_balances), (to, &history.closing_balances)];
                for (height, balances) in ends {
                    let actual = describe_balances(spec, account, Height(height), balances);
                    assert_eq!(
                        actual,
                        chain.sum_balances(&model, account, Height(height)),
                        "{context}"
                    );
                }
                let opening = chain.sum_balances(&model, account, Height(from - 1));
                check_running_balances(spec, opening, &history.events);
                if to > 0 {
                    let is_open = chain.get_block(Height(to)).ledger.ledger().has_account(account);
                    assert_eq!(history.is_open, is_open, "{context}");
                }
            }
        }
    }
}

#[test]
fn current_balances_include_each_counted_credit_once() {
    for seed in 0..SEED_COUNT {
        let (chain, verifier) = generate_chain(seed);
        let model = chain.list_events();
        for height in (1..=HEIGHT_COUNT).map(Height) {
            let node = chain.clone_through(height);
            for response in
                chain.list_active_accounts().into_iter().filter_map(|id| node.prove_account(id))
            {
                assert_eq!(verifier.verify_account(response.id, &response), Ok(()));
                let expected = chain.sum_balances(&model, response.id, height);
                assert_eq!(response.balances, expected, "seed={seed}, height={height}");
            }
        }
    }
}

/// Checks the page of each shard from `from_height` on, as a node at the head of `node` proves it.
fn check_shard_pages(
    node: &TestChain,
    verifier: &basalt_verify::ProofVerifier,
    query: ShardHistoryQuery,
) {
    let (spec, model) = (node.spec(), node.list_events());
    for shard in spec.iter_shards() {
        let proof = node.prove_shard_history(shard, &query);
        let page = verifier.verify_shard_history(shard, &query, &proof).unwrap();
        if query.inbox == Some(true) {
            assert_eq!(page.to_height, query.to_height.unwrap_or(node.height()));
        }
        let heights = query.from_height..=page.to_height;
        let expected = select_events(&model, |one| {
            spec.get_shard(one.account) == shard && heights.contains(&one.height)
        });
        assert_eq!(ModelEvent::from_events(&page.events), expected, "{query:?}");
        for account in node.list_active_accounts() {
            let events =
                Vec::from_iter(page.events.iter().filter(|one| one.account == account).cloned());
            if proof.inbox.is_none() || events.iter().any(|event| event.balance.is_some()) {
                let opening =
                    node.sum_balances(&model, account, query.from_height.saturating_sub(1));
                check_running_balances(spec, opening, &events);
            }
        }
    }
}

#[test]
fn shard_history_has_the_events_and_balances_at_every_head() {
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let (chain, verifier) = generate_chain(seed);
        let first_height = chain.find_first_height().unwrap();
        for head in (first_height.0..=HEIGHT_COUNT).map(Height) {
            let node = chain.clone_through(head);
            for (age, inbox) in [(0, true), (0, false), (1, false), (5, true)] {
                let from_height = head.saturating_sub(age).max(first_height);
                for to_height in [None, Some(from_height)] {
                    let inbox = Some(inbox);
                    let query =
                        ShardHistoryQuery { min_height: None, from_height, to_height, inbox };
                    check_shard_pages(&node, &verifier, query);
                }
            }
        }
    }
}

#[test]
fn lock_pointers_lead_to_every_lock_from_a_height() {
    for seed in 0..SEED_COUNT {
        let (chain, verifier) = generate_chain(seed);
        let (model, first_height) = (chain.list_events(), chain.find_first_height().unwrap());
        for account in chain.list_active_accounts() {
            for from_height in (first_height.0..=HEIGHT_COUNT).map(Height) {
                let (mut query, mut locks) = (
                    LockQuery { from_height: Some(from_height), ..LockQuery::default() },
                    Vec::new(),
                );
                loop {
                    let proof = chain.prove_locks(account, &query, 2);
                    let page = verifier.verify_lock_history(account, &query, &proof).unwrap();
                    locks.extend(page.locks);
                    query.start = page.next_start;
                    if query.start.is_none() {
                        break;
                    }
                }
                let expected = select_events(&model, |one| {
                    one.account == account
                        && one.height >= from_height
                        && one.transaction.is_lock(3)
                });
                assert_eq!(ModelEvent::from_events(&locks), expected, "seed={seed}, {query:?}");
            }
        }
    }
}

#[test]
fn time_proof_names_the_last_block_before_the_time() {
    let (chain, verifier) = generate_chain(1);
    // The block at height `h` has the time `1000 * h`, and the records start at height 8.
    for (time_ms, expected) in
        [(0, None), (8000, None), (8001, Some(8)), (24_000, Some(23)), (u64::MAX, Some(24))]
    {
        let position = verifier.verify_time(time_ms, &chain.prove_time(time_ms)).unwrap();
        assert_eq!(
            (position.first_height, position.height_before),
            (Height(8), expected.map(Height))
        );
    }
    assert!(verifier.verify_time(15_500, &chain.prove_time(12_500)).is_err());
}

#[test]
fn chunks_before_the_records_yield_their_events() {
    let chain = TestChain::generate(3, Height(u64::MAX), HEIGHT_COUNT);
    let mut events = Vec::new();
    for (chunk, details) in chain.blocks.iter().flat_map(|block| block.chunks.values()) {
        assert_eq!(check_credit_details(chain.spec(), chunk, details), Ok(()));
        events.extend(list_chunk_events(chain.spec(), chunk, details, None));
    }
    assert_eq!(ModelEvent::from_events(&events), chain.list_events());
}

#[test]
fn watermark_replaces_the_inbox_exactly_if_it_is_above_the_page() {
    let mut counts = [0; 2];
    for seed in (0..SEED_COUNT).step_by(2) {
        let (chain, verifier) = generate_chain(seed);
        for node in (4..=HEIGHT_COUNT).map(|head| chain.clone_through(Height(head))) {
            for (account, age) in chain.list_active_accounts().into_iter().zip((0..3).cycle()) {
                let (shard, to_height) =
                    (node.spec().get_shard(account), node.height().saturating_sub(age));
                let query =
                    AccountHistoryQuery { to_height: Some(to_height), ..Default::default() };
                let mut proof = node.prove_account_history(account, &query);
                let expected = verifier.verify_account_history(account, &query, &proof).unwrap();
                let (Some(leaf), Some(entry)) =
                    (&mut proof.leaf, node.prove_entry(shard, node.height()))
                else {
                    continue;
                };
                (leaf.inbox, leaf.details) = Default::default();
                let is_complete = entry.chunk.inbox.watermark > to_height;
                counts[usize::from(is_complete)] += 1;
                proof.last_entry = Some(entry);
                let decoded = decode(&encode(&proof)).unwrap();
                let actual = verifier.verify_account_history(account, &query, &decoded).ok();
                assert_eq!(actual, is_complete.then_some(expected), "seed={seed}, {query:?}");
                // The watermark of an earlier chunk says nothing about the later credits.
                proof.last_entry = node.prove_entry(shard, node.height().saturating_sub(1));
                let result = verifier.verify_account_history(account, &query, &proof);
                assert!(proof.last_entry.is_none() || result.is_err(), "seed={seed}, {query:?}");
            }
        }
    }
    assert!(counts.iter().all(|&count| count > 10), "{counts:?}");
}
