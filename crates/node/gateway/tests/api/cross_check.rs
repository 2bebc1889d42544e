//! Routed listings with replicas that omit entries or falsify balances.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{Cursor, ErrorCode, Problem, StatementResponse, routes};
use basalt_runtime::{AccountProof, Balances, testing::OPENING_BALANCE};
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, Height, Outcome, ShardId, Transaction};

use crate::cluster::ReplyFault;
use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::past_payments::retry_while_overloaded;
use crate::pruned_blocks::prune_blocks;
use crate::retention::{finalize_debits, open_and_credit_account, prune_replicas};
use crate::{Cluster, OBSERVER, get_error_code, start_gateways};

/// The encoding of an event in a reply.
type Event = (Cursor, AccountId, bool, Transaction, Outcome);
/// The encoding of a statement page in a reply.
pub type Page =
    (Height, Vec<(Event, Amount)>, Option<Cursor>, Option<(Height, Balances)>, Balances);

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

/// Removes the entries and events at `heights`, and adds `balance_change` to the later balances.
fn omit_heights(heights: RangeInclusive<u64>, balance_change: u64) -> ReplyFault {
    Arc::new(move |reply| {
        let is_kept = |event: &Event| !heights.contains(&event.0.height.0);
        if let Ok(Ok((mut events, through))) =
            decode::<Result<(Vec<Event>, Cursor), Problem>>(&reply)
        {
            events.retain(is_kept);
            return Some(encode(&Ok::<_, Problem>((events, through))));
        }
        let Ok(Ok(mut page)) = decode::<Result<Page, Problem>>(&reply) else { return Some(reply) };
        page.1.retain(|(event, _)| is_kept(event));
        for (event, balance) in &mut page.1 {
            balance.0 += balance_change * u64::from(event.0.height.0 > *heights.end());
        }
        Some(encode(&Ok::<_, Problem>(page)))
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
pub fn finalize_canceling_transfers(cluster: &mut Cluster) {
    for (from, to) in [(ACCOUNT, AccountId(4)), (AccountId(4), ACCOUNT)] {
        cluster.finalize_block(&[cluster.ledger.sign_transfer(from, to, 5, 0)], &[]);
    }
}

#[tokio::test]
async fn replicas_cannot_falsify_a_balance_or_omit_an_entry() {
    for fault in [raise_balances(), omit_heights(3..=3, 0), omit_heights(3..=3, 3)] {
        let mut cluster = start_gateways();
        finalize_debits(&mut cluster, 2..=12);
        for query in ["limit=3", "order=descending", "balances=true&from_height=2&to_height=6"] {
            let expected = get_statement(&cluster, 4, query).await;
            for faulty_count in [1, 2] {
                set_faults(&cluster, &fault, faulty_count, false);
                let result = get_statement(&cluster, OBSERVER, query).await;
                assert_eq!(get_error_code(result), ErrorCode::ShardUnavailable, "query={query}");
            }
            set_faults(&cluster, &fault, 1, true);
            assert_eq!(get_statement(&cluster, OBSERVER, query).await, expected, "query={query}");
        }
    }
}

#[tokio::test]
async fn replicas_cannot_falsify_the_current_balance_by_withholding_its_proof() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=12);
    for (faulty_count, has_honest) in [(2, false), (3, true)] {
        set_faults(&cluster, &withhold_states(raise_balances()), faulty_count, has_honest);
        for query in ["from_height=2", "order=descending&limit=1", "from_height=13&balances=true"] {
            let result = get_statement(&cluster, OBSERVER, query).await;
            assert_eq!(get_error_code(result), ErrorCode::ShardUnavailable, "query={query}");
        }
    }
}

#[tokio::test]
async fn neither_of_two_compared_replicas_can_falsify_the_balances_of_a_statement() {
    for faulty_node in [0, 2] {
        let mut cluster = start_gateways();
        finalize_debits(&mut cluster, 2..=12);
        cluster.network.lock().reply_faults = [(faulty_node, raise_balances())].into();
        for query in
            ["limit=3", "limit=3&order=descending", "balances=true&from_height=4&to_height=6"]
        {
            let expected = get_statement(&cluster, 4, query).await.unwrap();
            let actual = get_statement(&cluster, OBSERVER, query).await;
            assert_eq!(actual, Ok(expected), "faulty_node={faulty_node}, query={query}");
        }
    }
}

#[tokio::test]
async fn one_healthy_replica_serves_a_statement() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=12);
    cluster.network.lock().reply_faults = [0, 2].map(|node| (node, Arc::new(|_| None) as _)).into();
    let expected = get_statement(&cluster, 4, "balances=true").await.unwrap();
    assert_eq!(get_statement(&cluster, OBSERVER, "balances=true").await, Ok(expected));
}

#[tokio::test]
async fn one_replica_cannot_omit_entries_that_cancel() {
    let mut cluster = start_gateways();
    finalize_canceling_transfers(&mut cluster);
    set_faults(&cluster, &omit_heights(2..=3, 0), 1, true);
    assert_eq!(list_entries(&cluster, OBSERVER, "").await.len(), 2);
    // The chunks decide between two replicas that differ.
    cluster.network.lock().disconnected_nodes = [4].into();
    assert_eq!(list_entries(&cluster, OBSERVER, "").await.len(), 2);
}

#[tokio::test]
async fn one_replica_among_unavailable_ones_cannot_omit_entries_that_cancel() {
    for is_suspended in [false, true] {
        let mut cluster = start_gateways();
        finalize_canceling_transfers(&mut cluster);
        set_faults(&cluster, &omit_heights(2..=3, 0), 1, is_suspended);
        cluster.network.lock().suspended_nodes.extend([2, 4].into_iter().filter(|_| is_suspended));
        for query in ["", "order=descending"] {
            let result = get_statement(&cluster, OBSERVER, query).await;
            assert!(result.as_ref().is_err_and(|problem| problem.retryable), "{result:?}");
        }
    }
}

#[tokio::test]
async fn one_replica_among_stopped_ones_lists_a_long_period_in_short_pages() {
    let mut cluster = start_gateways();
    for height in [2, 200, 1300] {
        while cluster.history.len() + 1 < height {
            cluster.finalize_blocks((height - 1 - cluster.history.len()).min(16));
            // A statement waits for the index, whose queue would otherwise overflow.
            get_statement(&cluster, 0, "").await.unwrap();
        }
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
        assert!(pages.len() > 1, "query={query}");
        assert_eq!((expected.len(), pages.concat()), (6, expected));
    }
    let request = request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
    assert_eq!(read_events(request, 1301).await.unwrap().len(), 6);
}

#[tokio::test]
async fn one_replica_among_stopped_ones_needs_no_block_before_the_opening_of_an_account() {
    let mut cluster = start_gateways();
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

/// Starts an archive that omits entries that cancel, at heights that the replicas have pruned.
fn start_lying_archive() -> Cluster {
    let mut cluster = start_gateways();
    let archive = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().allowed_observers = vec![archive];
    finalize_canceling_transfers(&mut cluster);
    finalize_debits(&mut cluster, 4..=12);
    prune_replicas(&cluster, 6);
    cluster.network.lock().reply_faults = [(archive, omit_heights(2..=3, 0))].into();
    cluster
}

#[tokio::test]
async fn one_archive_does_not_confirm_itself_through_two_relays() {
    let cluster = start_lying_archive();
    cluster.network.lock().disconnected_nodes = [4].into();
    let result = get_statement(&cluster, OBSERVER, "from_height=2").await;
    assert!(result.as_ref().is_err_and(|problem| problem.retryable), "{result:?}");
    cluster.network.lock().reply_faults.clear();
    assert_eq!(list_entries(&cluster, OBSERVER, "from_height=2").await.len(), 11);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn only_archive_cannot_omit_entries_that_cancel() {
    let cluster = start_lying_archive();
    // A late reply of any node makes the routing node read every chunk, which shows the omission.
    for _ in 0..20 {
        let page = get_statement(&cluster, 1, "from_height=2").await.ok();
        assert!(page.is_none_or(|page| page.entries[0].height == Height(2)), "known issue");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn only_archive_cannot_omit_an_entry_by_withholding_its_states() {
    let cluster = start_lying_archive();
    let archive = cluster.network.lock().allowed_observers[0];
    cluster.network.lock().reply_faults =
        [(archive, withhold_states(omit_heights(2..=2, 0)))].into();
    // A late reply of any node makes the routing node read every chunk, which shows the omission.
    for _ in 0..20 {
        let page = get_statement(&cluster, 1, "from_height=2").await.ok();
        assert!(page.is_none_or(|page| page.entries[0].height == Height(2)), "known issue");
    }
}

#[tokio::test]
async fn replica_with_the_longest_history_cannot_omit_events_that_the_others_retain() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(200);
    finalize_canceling_transfers(&mut cluster);
    for node in [2, 4] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| height.0 > 6).unwrap();
    }
    set_faults(&cluster, &omit_heights(202..=203, 0), 1, true);
    let request = request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
    assert_eq!(read_events(request, 203).await.unwrap().len(), 2);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn two_replicas_cannot_omit_entries_that_cancel() {
    let mut cluster = start_gateways();
    finalize_canceling_transfers(&mut cluster);
    set_faults(&cluster, &omit_heights(2..=3, 0), 2, false);
    let page = get_statement(&cluster, OBSERVER, "").await.ok();
    assert!(page.is_none_or(|page| page.entries.len() == 2), "known issue");
}

#[tokio::test]
async fn one_replica_cannot_falsify_the_anchor_from_which_an_archive_continues() {
    let mut cluster = start_gateways();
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

#[tokio::test]
async fn replicas_cannot_omit_an_event() {
    let account = format!("account={ACCOUNT}");
    // A long page of an account is proved by balances, which show only an omission that does not cancel.
    for (filter, last_height, omitted_heights, expected_count) in [
        ("shard=0", 3, 2..=3, 4),
        ("shard=0", 300, 2..=3, 4),
        (&account, 3, 2..=3, 2),
        (&account, 300, 2..=2, 2),
    ] {
        let mut cluster = start_gateways();
        finalize_canceling_transfers(&mut cluster);
        cluster.finalize_blocks(last_height as usize - 3);
        set_faults(&cluster, &omit_heights(omitted_heights, 0), 2, false);
        let request = request_events(&cluster, OBSERVER, &format!("{filter}&from_height=1"));
        let stream = tokio::spawn(read_events(request, last_height));
        // Only a rejected page leads to this many queries without ending the stream.
        while !stream.is_finished() && cluster.network.lock().queried_nodes.len() < 30 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        cluster.network.lock().reply_faults.clear();
        assert_eq!(stream.await.unwrap().unwrap().len(), expected_count, "filter={filter}");
    }
}

#[tokio::test]
async fn one_replica_cannot_omit_events_that_cancel_from_a_long_page() {
    let mut cluster = start_gateways();
    finalize_canceling_transfers(&mut cluster);
    cluster.finalize_blocks(297);
    set_faults(&cluster, &omit_heights(2..=3, 0), 1, true);
    let request = request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
    assert_eq!(read_events(request, 300).await.unwrap().len(), 2);
}
