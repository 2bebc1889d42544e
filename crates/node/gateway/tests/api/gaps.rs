//! Listings of random chains whose archive has missed some heights that the validators have pruned.
//! Each event is delivered or inside `missing_heights`, and those name nothing that can be proved.

use std::{collections::BTreeMap, ops::RangeInclusive};

use basalt_api::{
    AccountHistoryQuery, Direction, ErrorCode, EventKind, LockHistoryProof, LockQuery, Problem,
    StatementOrder, StatementResponse, routes,
};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId};
use basalt_verify::ProofVerifier;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::history::{ACCOUNT, collect_events, get_statement, list_entries, request_events};
use crate::records::{
    ACCOUNTS, Change, finalize_random_block, get_binary, list_expected_changes,
    start_random_cluster, sum_changes,
};
use crate::retention::{finalize_debits, get_gap, prune_replicas};
use crate::{Cluster, OBSERVER, get_error_code, start_gateways};

const HEAD_HEIGHT: u64 = 90;
const ORDERS: [(StatementOrder, &str); 2] =
    [(StatementOrder::Ascending, "ascending"), (StatementOrder::Descending, "descending")];

/// Adds an archive of all shards, which the validators ask.
fn add_archive(cluster: &mut Cluster) -> usize {
    let shards = Vec::from_iter(cluster.spec().iter_shards());
    let archive = cluster.add_node(None, &shards);
    cluster.network.lock().allowed_observers.push(archive);
    archive
}

/// Makes all nodes before `archive` delete their blocks and chunks through the even `last_height`.
fn prune_others(cluster: &Cluster, archive: usize, last_height: u64) {
    for store in cluster.nodes[..archive].iter().map(|node| &node.store) {
        store.blocks().prune(|height| height.0 > last_height).unwrap();
        for stored in store.iter_shards() {
            stored.chunks().prune(|height| height.0 > last_height).unwrap();
        }
    }
}

/// What a reader has got that continues beyond each error's `missing_heights`.
#[derive(Default)]
struct Reading {
    changes: Vec<Change>,
    gaps: Vec<RangeInclusive<u64>>,
}

impl Reading {
    /// Removes the gap of `problem` from the start of `heights` in `order`.
    fn skip_gap(&mut self, problem: Problem, heights: &mut (u64, u64), order: StatementOrder) {
        assert!(problem.missing_heights.is_some(), "heights={heights:?} {problem:?}");
        let (code, gap) = get_gap(problem);
        assert_eq!(code, ErrorCode::NotRetained);
        let start = if order == StatementOrder::Ascending { heights.0 } else { heights.1 };
        assert!(gap.contains(&start), "heights={heights:?} gap={gap:?}");
        advance_heights(heights, (*gap.start(), *gap.end()), order);
        self.gaps.push(gap);
    }

    fn assert_complete(
        mut self,
        expected: &[Change],
        unprovable: &RangeInclusive<u64>,
        context: &str,
    ) {
        let is_named = |change: &&Change| self.gaps.iter().any(|gap| gap.contains(&change.0.0));
        self.changes.sort();
        let unnamed = |changes: &[Change]| {
            Vec::from_iter(changes.iter().filter(|one| !is_named(one)).copied())
        };
        assert_eq!(unnamed(&self.changes), unnamed(expected), "{context} gaps={:?}", self.gaps);
        for height in self.gaps.iter().flat_map(|gap| [gap.start(), gap.end()]) {
            assert!(unprovable.contains(height), "{context} gaps={:?} {unprovable:?}", self.gaps);
        }
    }
}

fn advance_heights(heights: &mut (u64, u64), (first, last): (u64, u64), order: StatementOrder) {
    match order {
        StatementOrder::Ascending => heights.0 = last + 1,
        StatementOrder::Descending => heights.1 = first - 1,
    }
}

async fn read_statement(
    cluster: &Cluster,
    (node, account): (usize, AccountId),
    (order, name): (StatementOrder, &str),
    limit: u32,
) -> Reading {
    let (mut reading, mut heights, mut cursor) = (Reading::default(), (1, HEAD_HEIGHT), None);
    while heights.0 <= heights.1 {
        let suffix = cursor.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        let path = format!(
            "{}?min_height=1&from_height={}&to_height={}&order={name}&limit={limit}{suffix}",
            routes::format_statement_path(account),
            heights.0,
            heights.1,
        );
        match cluster.get_json::<StatementResponse>(node, &path).await {
            Ok(page) => {
                reading.changes.extend(page.entries.iter().map(|entry| {
                    let sign = if entry.direction == Direction::Debit { -1 } else { 1 };
                    (entry.height, entry.id, sign * entry.amount.0.cast_signed())
                }));
                cursor = page.next_cursor;
                if cursor.is_none() {
                    break;
                }
            }
            Err(problem) => {
                if let Some(cursor) = cursor.take() {
                    advance_heights(&mut heights, (cursor.height.0, cursor.height.0), order);
                }
                reading.skip_gap(problem, &mut heights, order);
            }
        }
    }
    reading
}

async fn read_proofs(
    cluster: &Cluster,
    (node, account): (usize, AccountId),
    (order, name): (StatementOrder, &str),
    expected: &[Change],
) -> Reading {
    let (mut reading, mut heights) = (Reading::default(), (1, HEAD_HEIGHT));
    let verifier = ProofVerifier::new(cluster.spec().clone());
    while heights.0 <= heights.1 {
        let (from, to) = heights;
        let min_height = if order == StatementOrder::Ascending { from } else { to };
        let path = format!(
            "{}?min_height={min_height}&from_height={from}&to_height={to}&order={name}&past_leaf=true",
            routes::format_account_history_path(account),
        );
        let [min_height, from_height, to_height] =
            [min_height, from, to].map(|one| Some(Height(one)));
        let query = AccountHistoryQuery {
            min_height,
            from_height,
            to_height,
            order: Some(order),
            ..Default::default()
        };
        match get_binary(cluster, node, &path).await {
            Ok(proof) => {
                let page = verifier.verify_account_history(account, &query, &proof).expect(&path);
                let balance =
                    page.closing_balances.get_unmasked(cluster.spec(), account, Default::default());
                assert_eq!(balance, sum_changes(expected, page.to_height), "{path}");
                reading.changes.extend(page.events.iter().filter_map(|event| {
                    Some((event.cursor.height, event.id, event.get_balance_change()?.1))
                }));
                advance_heights(&mut heights, (page.from_height.0, page.to_height.0), order);
            }
            Err(problem) => reading.skip_gap(problem, &mut heights, order),
        }
    }
    reading
}

/// Reads the changes of `account` from the stream with `filter`. `expected` supplies their amounts.
async fn read_stream(
    cluster: &Cluster,
    (node, account): (usize, AccountId),
    filter: &str,
    expected: &[Change],
) -> Reading {
    let (mut reading, mut from_height, mut events) = (Reading::default(), 1, Vec::new());
    loop {
        let request = request_events(cluster, node, &format!("{filter}&from_height={from_height}"));
        let Err(problem) = collect_events(request, HEAD_HEIGHT, &mut events).await else { break };
        reading.gaps.push(get_gap(problem).1);
        from_height = reading.gaps.last().unwrap().end() + 1;
    }
    reading.changes.extend(events.iter().filter(|event| event.account == account).map(|event| {
        let is_credit = event.kind == EventKind::Credit;
        let change = expected.iter().find(|one| one.1 == event.id && (one.2 > 0) == is_credit);
        (event.height, event.id, change.unwrap().2)
    }));
    reading
}

#[tokio::test]
async fn every_event_is_delivered_or_named_and_only_unprovable_heights_are_named() {
    for seed in 0..6 {
        let (mut rng, mut held) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        let mut cluster = start_random_cluster(ProtocolVersion::V5);
        let archive = add_archive(&mut cluster);
        let gap = rng.random_range(15..30)..=2 * rng.random_range(17..22);
        for height in 1..=HEAD_HEIGHT {
            cluster.nodes[archive].is_paused |= height == *gap.start();
            // A longer stall would withdraw the grants of the late chunks.
            if height % 4 == 0 {
                held.clear();
                cluster.finalize_blocks(1);
            } else {
                finalize_random_block(&mut cluster, &mut rng, &mut held);
            }
            if height == *gap.end() {
                cluster.skip_to_head(archive);
            }
        }
        prune_others(&cluster, archive, *gap.end());
        for (account, node) in ACCOUNTS.into_iter().flat_map(|id| [(id, 2), (id, archive)]) {
            let (expected, shard) =
                (list_expected_changes(&cluster, account), cluster.spec().get_shard(account));
            let blocks = cluster.history.iter().map(|height| &height.block.block.body);
            let chunks = Vec::from_iter(blocks.filter_map(|body| body.find_chunk(shard)));
            // The chunks in the gap apply earlier credits, and a pointer to one is two blocks early.
            let below = chunks.iter().rfind(|chunk| chunk.header.height.0 < *gap.start()).unwrap();
            let watermark = below.inbox.unwrap().watermark;
            let first = if watermark > below.header.height { *gap.start() } else { watermark.0 };
            let unprovable = first..=gap.end() + 2;
            let (source, context) =
                ((node, account), format!("seed={seed} account={account} node={node}"));
            for order in ORDERS {
                let reading =
                    read_statement(&cluster, source, order, rng.random_range(2..40)).await;
                reading.assert_complete(&expected, &unprovable, &format!("{context} {}", order.1));
                let reading = read_proofs(&cluster, source, order, &expected).await;
                reading.assert_complete(
                    &expected,
                    &unprovable,
                    &format!("{context} proved {}", order.1),
                );
            }
            for filter in [format!("account={account}"), format!("shard={shard}")] {
                let reading = read_stream(&cluster, source, &filter, &expected).await;
                reading.assert_complete(&expected, &unprovable, &format!("{context} {filter}"));
            }
        }
    }
}

/// Returns a chain of 100 blocks without heights 21 to 64. [`ACCOUNT`] sends a lock at `lock_heights`.
fn build_chain_with_gap(lock_heights: &[u64]) -> Cluster {
    let mut cluster = start_gateways();
    let archive = add_archive(&mut cluster);
    let lock_account = AccountId::from_leaf_index(ShardId(0), u32::MAX, 2);
    for height in 2..=100 {
        cluster.nodes[archive].is_paused |= height == 21;
        let sign_lock = || cluster.ledger.sign_transfer(ACCOUNT, lock_account, 1, height);
        cluster.finalize_block(lock_heights.contains(&height).then(sign_lock).as_slice(), &[]);
        if height == 64 {
            cluster.skip_to_head(archive);
        }
    }
    prune_others(&cluster, archive, 64);
    cluster
}

#[tokio::test]
async fn finds_and_proves_times_on_both_sides_of_a_gap() {
    let cluster = build_chain_with_gap(&[]);
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for height in (3..20).chain(66..100) {
        let time_ms = 1000 * height + 500;
        let page = get_statement(&cluster, 1, &format!("until_time_ms={time_ms}")).await.unwrap();
        assert_eq!(page.to_height, Height(height));
        let proof =
            get_binary(&cluster, 1, &format!("{}?time_ms={time_ms}", routes::HEIGHTS)).await;
        let position = verifier.verify_time(time_ms, &proof.unwrap()).unwrap();
        assert_eq!(position.height_before, Some(Height(height)));
    }
}

#[tokio::test]
async fn proves_the_locks_below_a_gap() {
    for expected in [&[9, 5][..], &[80, 9]] {
        let (cluster, mut heights) = (build_chain_with_gap(expected), Vec::new());
        let (verifier, mut start) = (ProofVerifier::new(cluster.spec().clone()), None::<Height>);
        loop {
            let parameters = start
                .map_or("min_height=100".into(), |one| format!("min_height={one}&start={one}"));
            let path = format!("{}?{parameters}", routes::format_locks_path(ACCOUNT));
            let proof: LockHistoryProof = get_binary(&cluster, 1, &path).await.unwrap();
            let query = LockQuery { min_height: start, from_height: None, start };
            let page = verifier.verify_lock_history(ACCOUNT, &query, &proof).unwrap();
            heights.extend(page.locks.iter().map(|lock| lock.cursor.height.0));
            start = page.next_start;
            if start.is_none() {
                break;
            }
        }
        assert_eq!(heights, expected);
    }
}

#[tokio::test]
async fn credit_details_follow_from_their_source_chunk_and_are_lost_with_it() {
    let mut cluster = start_gateways();
    for node in &mut cluster.nodes {
        (node.stores_credit_details, node.receives_batches) = (false, false);
    }
    for nonce in 0..4 {
        cluster
            .finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 1, nonce)], &[]);
    }
    cluster.finalize_blocks(2);
    cluster.nodes.iter_mut().for_each(|node| node.stores_credit_details = true);
    cluster.finalize_blocks(80);
    assert_eq!(list_entries(&cluster, 0, "").await.len(), 4);
    // These reads displace the source chunks from the cache of their replica.
    for height in (20..30).map(Height) {
        let url = cluster.format_url(1, &routes::format_chunk_credits_path(ShardId(1), height));
        cluster.client.get(url).send().await.unwrap().error_for_status().unwrap();
    }
    for node in [1, 3, 5] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(1)).unwrap().chunks();
        chunks.prune(|height| height.0 > 6).unwrap();
    }
    cluster.network.lock().disconnected_nodes = [5].into();
    assert_eq!(
        get_error_code(get_statement(&cluster, OBSERVER, "from_height=2").await),
        ErrorCode::HistoryUnavailable
    );
    cluster.network.lock().disconnected_nodes.clear();
    let problem = get_statement(&cluster, OBSERVER, "from_height=2").await.unwrap_err();
    assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 2..=6));
}

#[tokio::test]
async fn opening_figures_are_those_before_from_height_even_if_the_period_ends_earlier() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=8);
    let expected = get_statement(&cluster, 0, "balances=true&from_height=7").await.unwrap();
    let query = "balances=true&from_height=7&until_time_ms=3000";
    let page = get_statement(&cluster, 0, query).await.unwrap();
    assert_eq!((page.to_height, page.opening_balances), (Height(2), expected.opening_balances));
    let result = get_statement(&cluster, 0, "balances=true&from_height=10").await;
    assert_eq!(get_error_code(result), ErrorCode::NodeBehind);
}

#[tokio::test]
async fn held_amounts_are_absent_only_if_no_node_can_have_their_evidence() {
    let mut cluster = start_gateways();
    let archive = add_archive(&mut cluster);
    finalize_debits(&mut cluster, 2..=20);
    for node in [0, 2, 4] {
        let snapshots = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().snapshots();
        snapshots.remove(Height(0)).unwrap();
    }
    prune_replicas(&cluster, 4);
    let query = "balances=true&from_height=9&to_height=9";
    assert!(get_statement(&cluster, 1, query).await.unwrap().closing_held.is_some());
    cluster.network.lock().disconnected_nodes = [archive].into();
    assert_eq!(
        get_error_code(get_statement(&cluster, 3, query).await),
        ErrorCode::HistoryUnavailable
    );
    cluster.network.lock().allowed_observers.clear();
    assert_eq!(get_statement(&cluster, 5, query).await.unwrap().closing_held, None);
}
