//! Routed listings with replicas that omit entries or falsify balances, with and without records.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, RecordEvidence, StatementResponse, routes};
use basalt_runtime::{AccountProof, testing::OPENING_BALANCE};
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, Chunk, Height, ProtocolVersion, ShardId};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::cluster::ReplyFault;
use crate::history::{
    ACCOUNT, finalize_activity, get_statement, list_entries, read_events, request_events,
};
use crate::past_payments::retry_while_overloaded;
use crate::pruned_blocks::prune_blocks;
use crate::retention::{finalize_debits, open_and_credit_account, prune_replicas};
use crate::{Cluster, OBSERVER, VERSIONS, get_error_code, start_gateways, start_gateways_at};

/// The encoding of a reply with records.
pub type Records = (Vec<(Height, RecordEvidence)>, Height);

/// Replaces each of the balances that the debits of heights 2 to 12 lead through by a higher one.
fn raise_balances() -> ReplyFault {
    Arc::new(|mut reply| {
        for height in 1..=12 {
            let balance = OPENING_BALANCE.0 - (2..=height).sum::<u64>();
            let (old, new) = (encode(&Amount(balance)), encode(&Amount(balance + 1000)));
            while let Some(index) = reply.windows(old.len()).position(|window| window == old) {
                reply[index..][..new.len()].copy_from_slice(&new);
            }
        }
        Some(reply)
    })
}

/// Removes the records at `heights`, and the transactions of their chunks.
fn omit_heights(heights: RangeInclusive<u64>) -> ReplyFault {
    Arc::new(move |reply| {
        if let Ok(Ok(mut records)) = decode::<Result<Records, Problem>>(&reply) {
            records.0.retain(|(height, _)| !heights.contains(&height.0));
            return Some(encode(&Ok::<_, Problem>(records)));
        }
        match decode::<Result<Chunk, Problem>>(&reply) {
            Ok(Ok(chunk)) if heights.contains(&chunk.header.height.0) => {
                Some(encode(&Ok::<_, Problem>(Chunk { body: Default::default(), ..chunk })))
            }
            _ => Some(reply),
        }
    })
}

/// Removes all records from the first `reply_count` replies with records. `get_last_height` returns
/// the last searched height for the index of such a reply.
fn empty_index_replies(reply_count: usize, get_last_height: fn(u64) -> u64) -> ReplyFault {
    let next_index = AtomicUsize::new(0);
    Arc::new(move |reply| {
        if let Ok(Ok(_)) = decode::<Result<Records, Problem>>(&reply)
            && let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < reply_count
        {
            let records: Records = (Vec::new(), Height(get_last_height(index as u64)));
            return Some(encode(&Ok::<_, Problem>(records)));
        }
        Some(reply)
    })
}

/// Calls every state pruned, and applies `fault` to the other replies.
fn withhold_states(fault: ReplyFault) -> ReplyFault {
    Arc::new(move |reply| match decode::<Result<(Height, AccountProof), Problem>>(&reply) {
        Ok(Ok(_)) => Some(encode(&Err::<(), _>(Problem::new(ErrorCode::NotRetained, "mock")))),
        _ => fault(reply),
    })
}

/// Makes the first `faulty_count` replicas of shard 0 faulty, and disconnects the others or not.
fn set_faults(cluster: &Cluster, fault: &ReplyFault, faulty_count: usize, has_honest: bool) {
    let (network, nodes) = (&mut *cluster.network.lock(), [0, 2, 4]);
    let (faulty, honest) = nodes.split_at(faulty_count);
    network.reply_faults = faulty.iter().map(|&node| (node, fault.clone())).collect();
    network.disconnected_nodes = honest.iter().copied().filter(|_| !has_honest).collect();
}

/// Finalizes a debit, and an equal credit at the next height.
fn finalize_canceling_transfers(cluster: &mut Cluster) {
    for (from, to) in [(ACCOUNT, AccountId(4)), (AccountId(4), ACCOUNT)] {
        cluster.finalize_block(&[cluster.ledger.sign_transfer(from, to, 5, 0)], &[]);
    }
}

/// Lists the heights of all pages, or returns the first error.
async fn try_list_heights(
    cluster: &Cluster,
    node: usize,
    query: &str,
) -> Result<Vec<u64>, Problem> {
    let (mut heights, mut page_query) = (Vec::new(), Some(query.to_owned()));
    while let Some(parameters) = page_query {
        let page = get_statement(cluster, node, &parameters).await?;
        heights.extend(page.entries.iter().map(|entry| entry.height.0));
        page_query = page.next_cursor.map(|cursor| format!("{query}&cursor={cursor}"));
    }
    Ok(heights)
}

#[tokio::test]
async fn replicas_cannot_falsify_a_balance_or_omit_an_entry() {
    for version in VERSIONS {
        for fault in [raise_balances(), omit_heights(3..=3)] {
            for query in ["limit=3", "order=descending", "balances=true&from_height=2&to_height=6"]
            {
                let mut cluster = start_gateways_at(version);
                finalize_debits(&mut cluster, 2..=12);
                let expected = list_entries(&cluster, 4, query).await;
                let expected_page = get_statement(&cluster, 4, query).await.unwrap();
                for faulty_count in [1, 2, 3] {
                    set_faults(&cluster, &fault, faulty_count, false);
                    let result = try_list_heights(&cluster, OBSERVER, query).await;
                    assert_eq!(
                        get_error_code(result),
                        ErrorCode::ShardUnavailable,
                        "{version} {query}"
                    );
                }
                set_faults(&cluster, &fault, 2, true);
                let page = get_statement(&cluster, OBSERVER, query).await.unwrap();
                // A scan and an index may name the same position by different cursors.
                let next_cursor = expected_page.next_cursor;
                assert_eq!(page.next_cursor.is_some(), next_cursor.is_some(), "{version} {query}");
                assert_eq!(StatementResponse { next_cursor, ..page }, expected_page);
                assert_eq!(
                    list_entries(&cluster, OBSERVER, query).await,
                    expected,
                    "{version} {query}"
                );
            }
        }
    }
}

#[tokio::test]
async fn replicas_cannot_falsify_the_current_balance_by_withholding_its_proof() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        finalize_debits(&mut cluster, 2..=12);
        for (faulty_count, has_honest) in [(2, false), (3, true)] {
            set_faults(&cluster, &withhold_states(raise_balances()), faulty_count, has_honest);
            for query in
                ["from_height=2", "order=descending&limit=1", "from_height=13&balances=true"]
            {
                let result = get_statement(&cluster, OBSERVER, query).await;
                assert_eq!(
                    get_error_code(result),
                    ErrorCode::ShardUnavailable,
                    "{version} {query}"
                );
            }
        }
    }
}

#[tokio::test]
async fn one_healthy_replica_serves_a_statement() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        finalize_debits(&mut cluster, 2..=12);
        set_faults(&cluster, &(Arc::new(|_| None) as _), 2, true);
        let expected = get_statement(&cluster, 4, "balances=true").await.unwrap();
        assert_eq!(get_statement(&cluster, OBSERVER, "balances=true").await, Ok(expected));
    }
}

#[tokio::test]
async fn two_replicas_cannot_omit_entries_that_cancel() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        finalize_canceling_transfers(&mut cluster);
        for (query, expected) in [("", [2, 3]), ("order=descending", [3, 2])] {
            set_faults(&cluster, &omit_heights(2..=3), 2, false);
            let result = try_list_heights(&cluster, OBSERVER, query).await;
            assert_eq!(get_error_code(result), ErrorCode::ShardUnavailable, "{version} {query}");
            set_faults(&cluster, &omit_heights(2..=3), 2, true);
            let node = if query.is_empty() { 1 } else { 3 };
            assert_eq!(try_list_heights(&cluster, node, query).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn one_replica_among_unavailable_ones_cannot_omit_entries_that_cancel() {
    for (version, is_suspended) in VERSIONS.into_iter().flat_map(|one| [(one, false), (one, true)])
    {
        let mut cluster = start_gateways_at(version);
        finalize_canceling_transfers(&mut cluster);
        set_faults(&cluster, &omit_heights(2..=3), 1, is_suspended);
        cluster.network.lock().suspended_nodes.extend([2, 4].into_iter().filter(|_| is_suspended));
        for query in ["", "order=descending"] {
            let result = try_list_heights(&cluster, OBSERVER, query).await;
            assert!(
                result.as_ref().is_err_and(|problem| problem.retryable),
                "{version} {result:?}"
            );
        }
    }
}

#[tokio::test]
async fn one_replica_cannot_stall_a_statement_with_empty_index_replies() {
    for has_honest in [true, false] {
        let mut cluster = start_gateways();
        cluster.finalize_blocks(199);
        finalize_debits(&mut cluster, 201..=202);
        // Each reply covers one height, so the target duration of a page permits 40 of them.
        set_faults(&cluster, &empty_index_replies(202, |index| index + 1), 1, has_honest);
        cluster.network.lock().reply_delays = [(0, Duration::from_millis(50))].into();
        let result = try_list_heights(&cluster, OBSERVER, "").await;
        let query_count = cluster.network.lock().queried_nodes.len();
        assert!(query_count < 70, "has_honest={has_honest} query_count={query_count}");
        let expected = has_honest.then(|| vec![201, 202]).ok_or(ErrorCode::ShardUnavailable);
        assert_eq!(result.map_err(|problem| problem.code), expected);
    }
}

#[tokio::test]
async fn limit_of_omitted_records_includes_those_that_are_read_ahead() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=140);
    set_faults(&cluster, &empty_index_replies(1, |_| 140), 1, true);
    let result = get_statement(&cluster, OBSERVER, "limit=50").await;
    assert_eq!(result.err().map(|problem| problem.code), Some(ErrorCode::ShardUnavailable));
    cluster.network.lock().queried_nodes.clear();
    assert_eq!(try_list_heights(&cluster, OBSERVER, "limit=50").await, Ok((2..=140).collect()));
    assert_ne!(cluster.network.lock().queried_nodes[0], 0);
}

#[tokio::test]
async fn one_replica_lists_a_long_period() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        for height in [2, 200, 1300] {
            cluster.finalize_blocks(height - 1 - cluster.history.len());
            finalize_debits(&mut cluster, height as u64..=height as u64 + 1);
        }
        cluster.network.lock().disconnected_nodes = [2, 4].into();
        for query in ["", "order=descending", "limit=3", "limit=3&order=descending"] {
            let expected = list_entries(&cluster, 0, query).await;
            let (mut pages, mut page_query) = (Vec::new(), Some(query.to_owned()));
            while let Some(parameters) = page_query {
                let read_page = async || get_statement(&cluster, OBSERVER, &parameters).await;
                let page = retry_while_overloaded(read_page).await.unwrap();
                page_query = page.next_cursor.map(|cursor| format!("{query}&cursor={cursor}"));
                pages.push(page.entries);
            }
            // Only a scan ends a page that is not full.
            let is_one_page = version == ProtocolVersion::V5 && !query.contains("limit");
            assert_eq!(pages.len() == 1, is_one_page, "{version} {query}");
            assert_eq!((expected.len(), pages.concat()), (6, expected));
        }
        let request =
            request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
        assert_eq!(read_events(request, 1301).await.unwrap().len(), 6);
    }
}

#[tokio::test]
async fn one_replica_needs_no_block_before_the_opening_of_an_account() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        cluster.finalize_blocks(40);
        open_and_credit_account(&mut cluster);
        prune_blocks(&cluster, 4);
        cluster.network.lock().disconnected_nodes = [2, 4].into();
        for query in ["order=ascending", "order=descending", "from_height=3&balances=true"] {
            let path = format!("{}?{query}", routes::format_statement_path(AccountId(32)));
            let page: StatementResponse = cluster.get_json(OBSERVER, &path).await.unwrap();
            assert_eq!((page.entries.len(), page.next_cursor), (1, None));
        }
    }
}

/// Checks that `fault` on the only node with heights 2 to 6 yields an error, and hides nothing.
async fn assert_lying_archive_fails(fault: ReplyFault) {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        let archive = cluster.add_node(None, &[ShardId(0)]);
        cluster.network.lock().allowed_observers = vec![archive];
        finalize_canceling_transfers(&mut cluster);
        finalize_debits(&mut cluster, 4..=12);
        prune_replicas(&cluster, 6);
        cluster.network.lock().reply_faults = [(archive, fault.clone())].into();
        // The observer reaches the archive through relays.
        for node in [1, OBSERVER] {
            for query in ["from_height=2", "from_height=2&order=descending"] {
                let result = try_list_heights(&cluster, node, query).await;
                assert!(
                    result.as_ref().is_err_and(|problem| problem.retryable),
                    "{version} {result:?}"
                );
            }
        }
        cluster.network.lock().reply_faults.clear();
        assert_eq!(try_list_heights(&cluster, 1, "from_height=2").await, Ok((2..=12).collect()));
    }
}

#[tokio::test]
async fn only_archive_cannot_omit_entries_that_cancel() {
    assert_lying_archive_fails(omit_heights(2..=3)).await;
}

#[tokio::test]
async fn only_archive_cannot_omit_an_entry_by_withholding_its_states() {
    assert_lying_archive_fails(withhold_states(omit_heights(2..=2))).await;
}

#[tokio::test]
async fn replica_with_the_longest_history_cannot_omit_events_that_the_others_retain() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        cluster.finalize_blocks(200);
        finalize_canceling_transfers(&mut cluster);
        for node in [2, 4] {
            let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
            chunks.prune(|height| height.0 > 6).unwrap();
        }
        set_faults(&cluster, &omit_heights(202..=203), 1, true);
        let request =
            request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
        assert_eq!(read_events(request, 203).await.unwrap().len(), 2);
    }
}

#[tokio::test]
async fn one_replica_cannot_falsify_the_balances_of_a_page_from_an_archive() {
    for version in VERSIONS {
        let mut cluster = start_gateways_at(version);
        let archive = cluster.add_node(None, &[ShardId(0)]);
        cluster.network.lock().allowed_observers = vec![archive];
        finalize_debits(&mut cluster, 2..=12);
        prune_replicas(&cluster, 6);
        cluster.network.lock().reply_faults = [(0, raise_balances())].into();
        for query in ["from_height=2", "from_height=2&order=descending"] {
            let expected = list_entries(&cluster, archive, query).await;
            assert_eq!(list_entries(&cluster, OBSERVER, query).await, expected);
        }
    }
}

#[tokio::test]
async fn replicas_cannot_omit_an_event() {
    let account = format!("account={ACCOUNT}");
    for version in VERSIONS {
        for (filter, last_height, expected_count) in
            [("shard=0", 3, 4), ("shard=0", 300, 4), (&account, 3, 2), (&account, 300, 2)]
        {
            let mut cluster = start_gateways_at(version);
            finalize_canceling_transfers(&mut cluster);
            cluster.finalize_blocks(last_height as usize - 3);
            set_faults(&cluster, &omit_heights(2..=3), 2, false);
            let request = request_events(&cluster, OBSERVER, &format!("{filter}&from_height=1"));
            let stream = tokio::spawn(read_events(request, last_height));
            // Only a rejected page leads to this many queries without ending the stream.
            while !stream.is_finished() && cluster.network.lock().queried_nodes.len() < 30 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert!(!stream.is_finished(), "{version} filter={filter}");
            cluster.network.lock().reply_faults.clear();
            assert_eq!(stream.await.unwrap().unwrap().len(), expected_count, "filter={filter}");
        }
    }
}

#[tokio::test]
async fn any_altered_byte_of_the_only_replica_yields_the_truth_or_an_error() {
    let mut cluster = start_gateways();
    finalize_activity(&mut cluster);
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 7, 1)], &[]);
    cluster.network.lock().disconnected_nodes = [2, 4].into();
    let (mut rng, mut error_count) = (StdRng::seed_from_u64(5), 0);
    for attempt in 0..400 {
        let query = ["balances=true", "order=descending", "from_height=3&to_height=4"][attempt % 3];
        let expected = list_entries(&cluster, 0, query).await;
        let (reply_index, position) = (rng.random_range(0..3), rng.random::<u32>() as usize);
        let (mask, reply_count) = (1_u8 << rng.random_range(0..8), AtomicUsize::new(0));
        let flip_bit = move |mut reply: Vec<u8>| {
            let index = position % reply.len();
            // A false height of a state only delays the answer, by `min_height`'s timeout.
            if reply_count.fetch_add(1, Ordering::Relaxed) == reply_index && index > 1 {
                reply[index] ^= mask;
            }
            Some(reply)
        };
        cluster.network.lock().reply_faults = [(0, Arc::new(flip_bit) as _)].into();
        match get_statement(&cluster, OBSERVER, query).await {
            Ok(page) => {
                assert!(expected.starts_with(&page.entries), "attempt={attempt}");
                assert!(
                    page.next_cursor.is_some() || page.entries == expected,
                    "attempt={attempt}"
                );
            }
            Err(problem) => {
                assert_eq!(
                    problem.code,
                    ErrorCode::ShardUnavailable,
                    "attempt={attempt} {problem}"
                );
                error_count += 1;
            }
        }
    }
    assert!(error_count > 100, "error_count={error_count}");
}
