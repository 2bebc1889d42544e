//! Listings of a chain that is longer than one window of the index.

use basalt_api::{Cursor, ErrorCode};
use basalt_types::{AccountId, Amount, CurrencyId, Height, Operation, ProtocolVersion, ShardId};

use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::retention::{finalize_debits, get_gap, prune_replicas};
use crate::{Cluster, OBSERVER, VERSIONS, start_gateways_with_windows};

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
    // Only a page without records ends with its window.
    for (version, first_end) in
        VERSIONS.into_iter().zip([Some(Cursor::from_height_end(Height(3))), None])
    {
        let cluster = start_gateways_with_windows(version, |node| if node == 4 { 1000 } else { 4 });
        assert_same_listings(cluster, first_end).await;
    }
}

async fn assert_same_listings(mut cluster: Cluster, first_end: Option<Cursor>) {
    finalize_sparse_entries(&mut cluster);
    assert_eq!(get_statement(&cluster, 4, "").await.unwrap().entries.len(), 15);
    let first_page = get_statement(&cluster, 0, "").await.unwrap();
    assert_eq!(first_page.next_cursor, first_end);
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
    for (version, last_pruned_height) in
        VERSIONS.into_iter().flat_map(|version| [(version, 6), (version, 12)])
    {
        let mut cluster = start_gateways_with_windows(version, |_| 4);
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
async fn page_without_records_does_not_read_the_whole_index() {
    let mut cluster = start_gateways_with_windows(ProtocolVersion::V4, |_| 128);
    finalize_debits(&mut cluster, 2..=2);
    let first_segment_path = cluster.seal_index_segment(0);
    finalize_debits(&mut cluster, 403..=404);
    cluster.seal_index_segment(0);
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
