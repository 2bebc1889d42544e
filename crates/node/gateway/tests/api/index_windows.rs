//! Listings of a chain that is longer than one window of the index.

use std::sync::Arc;

use basalt_api::{Cursor, ErrorCode, Problem};
use basalt_runtime::Balances;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, CurrencyId, Height, Operation, ShardId};

use crate::cross_check::{Page, finalize_canceling_transfers};
use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::retention::{finalize_debits, get_gap, prune_replicas};
use crate::{Cluster, OBSERVER, start_gateways_with_windows};

/// Finalizes debits, credits and a second currency through height 25, and nothing from 11 to 20.
fn finalize_sparse_entries(cluster: &mut Cluster) {
    finalize_debits(cluster, 2..=8);
    for idle_block_count in [0, 11] {
        cluster.finalize_blocks(idle_block_count);
        let nonce = cluster.history.len() as u64 + 1;
        let (currency, reference) = (CurrencyId(1), Default::default());
        let operation =
            Operation::Transfer { to: AccountId(4), currency, amount: Amount(7), reference };
        let debit = cluster.ledger.sign_operation(ACCOUNT, nonce, operation);
        let credit = cluster.ledger.sign_transfer(AccountId(4), ACCOUNT, 3, nonce);
        cluster.finalize_block(&[debit, credit], &[]);
    }
    finalize_debits(cluster, 22..=25);
}

#[tokio::test]
async fn lists_the_same_entries_and_balances_with_any_windows() {
    // Node 4 reads its whole index for each page, as release 0.3.0 does.
    let mut cluster = start_gateways_with_windows(|node| if node == 4 { 1000 } else { 4 });
    finalize_sparse_entries(&mut cluster);
    assert_eq!(get_statement(&cluster, 4, "").await.unwrap().entries.len(), 15);
    let first_page = get_statement(&cluster, 0, "").await.unwrap();
    assert_eq!(first_page.next_cursor, Some(Cursor::from_height_end(Height(3))));
    for period in ["", "from_height=4&to_height=23", "from_height=7&to_height=8", "to_height=15"] {
        for options in ["limit=1", "limit=100", "order=descending&limit=1", "order=descending"] {
            let query = format!("{period}&{options}");
            let expected = list_entries(&cluster, 4, &query).await;
            for node in [0, OBSERVER] {
                assert_eq!(list_entries(&cluster, node, &query).await, expected, "query={query}");
            }
        }
        let query = format!("{period}&balances=true");
        let expected = get_statement(&cluster, 4, &query).await.unwrap();
        for node in [0, OBSERVER] {
            let page = get_statement(&cluster, node, &query).await.unwrap();
            assert_eq!(page.opening_balances, expected.opening_balances, "query={query}");
            assert_eq!(page.closing_balances, expected.closing_balances, "query={query}");
        }
    }
    let filter = format!("account={ACCOUNT}&from_height=1");
    for node in [0, OBSERVER] {
        assert_eq!(
            read_events(request_events(&cluster, node, &filter), 25).await.unwrap().len(),
            15
        );
    }
}

#[tokio::test]
async fn continues_on_an_archive_or_names_the_gap() {
    for last_pruned_height in [6, 12] {
        let mut cluster = start_gateways_with_windows(|_| 4);
        let archive = cluster.add_node(None, &[ShardId(0)]);
        finalize_sparse_entries(&mut cluster);
        prune_replicas(&cluster, last_pruned_height);
        let problem = get_statement(&cluster, 0, "").await.unwrap_err();
        assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 1..=last_pruned_height));
        cluster.network.lock().allowed_observers = vec![archive];
        for query in ["from_height=2", "from_height=2&order=descending"] {
            let expected = list_entries(&cluster, archive, query).await;
            assert_eq!((list_entries(&cluster, 0, query).await, expected.len()), (expected, 15));
        }
    }
}

#[tokio::test]
async fn one_replica_cannot_skip_a_window_with_an_anchor() {
    let mut cluster = start_gateways_with_windows(|_| 4);
    finalize_canceling_transfers(&mut cluster);
    cluster.finalize_blocks(6);
    let expected = list_entries(&cluster, 4, "order=descending").await;
    // The balances of this anchor are true, because the entries above it cancel.
    let skip_to_anchor = Arc::new(|reply: Vec<u8>| match decode::<Result<Page, Problem>>(&reply) {
        Ok(Ok((height, _, Some(_), _, balances))) => {
            let anchor: Option<(Height, Balances)> = Some((Height(1), balances.clone()));
            Some(encode(&Ok::<Page, Problem>((height, Vec::new(), None, anchor, balances))))
        }
        _ => Some(reply),
    });
    cluster.network.lock().reply_faults = [(0, skip_to_anchor as _)].into();
    assert_eq!(list_entries(&cluster, OBSERVER, "order=descending").await, expected);
}

#[tokio::test]
async fn page_of_a_statement_does_not_read_the_whole_index() {
    let mut cluster = start_gateways_with_windows(|_| 128);
    finalize_debits(&mut cluster, 2..=2);
    let first_segment_path = cluster.seal_index_segment(0).await;
    finalize_debits(&mut cluster, 403..=404);
    cluster.seal_index_segment(0).await;
    finalize_debits(&mut cluster, 805..=805);
    cluster.network.lock().disconnected_nodes = [2, 4].into();
    let expected = get_statement(&cluster, 0, "balances=true").await.unwrap();
    // Any read of an emptied segment fails.
    std::fs::write(first_segment_path.with_file_name("00000000000000000257.index"), []).unwrap();
    assert_eq!(get_statement(&cluster, 0, "balances=true").await, Ok(expected));
    std::fs::write(first_segment_path, []).unwrap();
    let page = get_statement(&cluster, 0, "order=descending&limit=1").await.unwrap();
    assert_eq!(page.entries[0].height, Height(805));
}
