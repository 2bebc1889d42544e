//! Statements and event streams.

use basalt_api::Direction::{Credit, Debit};
use basalt_api::{
    ErrorCode, EventKind, HeightEvent, LedgerEvent, Problem, StatementEntry, StatementResponse,
    routes,
};
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig};
use basalt_types::{AccountId, Amount, CurrencyId, Height, Operation, ProtocolVersion, ShardId};

use crate::{Cluster, OBSERVER, VERSIONS, get_error_code, start_gateways, start_gateways_at};

pub const ACCOUNT: AccountId = AccountId(2);

/// Finalizes heights 2 to 5 with each kind of activity of [`ACCOUNT`].
pub fn finalize_activity(cluster: &mut Cluster) {
    let ledger = cluster.ledger.clone();
    let euros = Operation::Transfer {
        to: ACCOUNT,
        currency: CurrencyId(1),
        amount: Amount(9),
        reference: "rent".parse().unwrap(),
    };
    let transactions = [
        ledger.sign_transfer(ACCOUNT, AccountId(3), 100, 0),
        ledger.sign_transfer(AccountId(3), ACCOUNT, 20, 0),
        ledger.sign_transfer(AccountId(5), ACCOUNT, 30, 0),
        ledger.sign_operation(AccountId(5), 1, euros),
    ];
    cluster.finalize_block(&transactions, &[]);
    cluster.finalize_block(&[], &[ShardId(0)]);
    cluster.finalize_block(
        &[
            ledger.sign_transfer(ACCOUNT, AccountId(98), 1, 1),
            ledger.sign_transfer(ACCOUNT, ACCOUNT, 5, 2),
        ],
        &[],
    );
    // A chunk declines a transfer to another shard only if the parent block has a chunk of its own.
    let cross_shard_decline = ledger.sign_transfer(ACCOUNT, AccountId(99), 1, 3);
    cluster.finalize_block(
        &[cross_shard_decline, ledger.sign_transfer(AccountId(4), ACCOUNT, 1, 0)],
        &[],
    );
}

pub async fn get_statement(
    cluster: &Cluster,
    node: usize,
    query: &str,
) -> Result<StatementResponse, Problem> {
    cluster
        .get_json(node, &format!("{}?min_height=1&{query}", routes::format_statement_path(ACCOUNT)))
        .await
}

pub async fn list_entries(cluster: &Cluster, node: usize, query: &str) -> Vec<StatementEntry> {
    let mut page = get_statement(cluster, node, query).await.unwrap();
    let mut entries = page.entries;
    while let Some(cursor) = page.next_cursor {
        page = get_statement(cluster, node, &format!("{query}&cursor={cursor}")).await.unwrap();
        entries.extend(page.entries);
    }
    entries
}

/// Reads a stream through `last_height`, or until its `problem` event.
pub async fn read_events(
    request: reqwest::RequestBuilder,
    last_height: u64,
) -> Result<Vec<LedgerEvent>, Problem> {
    let mut events = Vec::new();
    collect_events(request, last_height, &mut events).await.map(|()| events)
}

/// Like [`read_events`], but `events` also keeps those before a `problem` event.
pub async fn collect_events(
    request: reqwest::RequestBuilder,
    last_height: u64,
    events: &mut Vec<LedgerEvent>,
) -> Result<(), Problem> {
    let mut response = request.send().await.unwrap().error_for_status().unwrap();
    let mut text = String::new();
    loop {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
        let Some((complete, remainder)) = text.rsplit_once("\n\n") else { continue };
        for message in complete.split("\n\n") {
            let get_field =
                |name| message.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
            let data = get_field("data: ");
            match get_field("event: ") {
                "transaction" => {
                    let event: LedgerEvent = serde_json::from_str(data).unwrap();
                    assert_eq!(event.cursor.to_string(), get_field("id: "));
                    events.push(event);
                }
                "height"
                    if serde_json::from_str::<HeightEvent>(data).unwrap().height.0
                        >= last_height =>
                {
                    return Ok(());
                }
                "problem" => return Err(serde_json::from_str(data).unwrap()),
                _ => {}
            }
        }
        text = remainder.to_owned();
    }
}

pub fn request_events(cluster: &Cluster, node: usize, query: &str) -> reqwest::RequestBuilder {
    cluster.client.get(cluster.format_url(node, &format!("{}?{query}", routes::EVENTS)))
}

#[tokio::test]
async fn lists_each_debit_and_credit_with_its_resulting_balance() {
    // The chunk at height 4 applies the credits of height 2, which count earlier from version 5 on.
    for (version, credit_height) in VERSIONS.into_iter().zip([4, 2]) {
        assert_entries(start_gateways_at(version), credit_height).await;
    }
}

async fn assert_entries(mut cluster: Cluster, credit_height: u64) {
    finalize_activity(&mut cluster);
    let statement = get_statement(&cluster, 0, "").await.unwrap();
    assert_eq!(
        (statement.from_height, statement.height, statement.next_cursor),
        (Height(1), Height(5), None)
    );
    let rows = statement.entries.iter().map(|entry| {
        (
            entry.height.0,
            entry.direction,
            entry.counterparty.0,
            &*entry.currency,
            entry.balance.0,
            &*entry.reference,
        )
    });
    let expected_rows = [
        (2, Debit, 3, "USD", 999_900, ""),
        (credit_height, Credit, 3, "USD", 999_920, ""),
        (credit_height, Credit, 5, "USD", 999_950, ""),
        (credit_height, Credit, 5, "EUR", 1_000_009, "rent"),
        (4, Debit, 2, "USD", 999_945, ""),
        (4, Credit, 2, "USD", 999_950, ""),
        (5, Credit, 4, "USD", 999_951, ""),
    ];
    assert_eq!(Vec::from_iter(rows), expected_rows);
    assert!(
        statement.entries.iter().all(|entry| entry.timestamp_ms == Some(entry.height.0 * 1000))
    );

    let reversed = Vec::from_iter(statement.entries.iter().rev().cloned());
    for limit in 1..=8 {
        assert_eq!(
            list_entries(&cluster, OBSERVER, &format!("limit={limit}")).await,
            statement.entries
        );
        assert_eq!(
            list_entries(&cluster, 2, &format!("limit={limit}&order=descending")).await,
            reversed
        );
        assert_eq!(
            list_entries(&cluster, 1, &format!("limit={limit}&from_height=3")).await,
            statement.entries[if credit_height < 3 { 4 } else { 1 }..]
        );
    }
}

#[tokio::test]
async fn pages_through_more_chunks_than_one_page_reads() {
    let mut cluster = start_gateways();
    for amount in 1..=300 {
        let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(3), amount, amount);
        cluster.finalize_block(&[transfer], &[]);
    }
    let balances = (1..=300).map(|amount| OPENING_BALANCE.0 - amount * (amount + 1) / 2);
    let mut expected = Vec::from_iter(balances.map(Amount));
    for query in ["order=ascending&limit=1000", "order=descending&limit=1000"] {
        let entries = list_entries(&cluster, OBSERVER, query).await;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.balance)), expected, "{query}");
        expected.reverse();
    }
    let query = format!("from_height=1&account={ACCOUNT}");
    let events = read_events(request_events(&cluster, OBSERVER, &query), 301).await.unwrap();
    assert_eq!(events.len(), 300);
}

#[tokio::test]
async fn stops_before_credits_whose_details_have_not_arrived() {
    // A page has whole heights, and from version 5 on the credits count at the height of the debit.
    for (version, first_count) in VERSIONS.into_iter().zip([1, 0]) {
        let mut cluster = start_gateways_at(version);
        for node in &mut cluster.nodes {
            (node.stores_credit_details, node.receives_batches) = (false, false);
        }
        finalize_activity(&mut cluster);
        // The source chunks would yield the details.
        cluster.network.lock().disconnected_nodes = [1, 3, 5].into();
        let request = request_events(&cluster, 0, &format!("account={ACCOUNT}&from_height=1"));
        let stream = tokio::spawn(read_events(request, 5));
        let page = get_statement(&cluster, 0, "").await.unwrap();
        assert_eq!(page.entries.len(), first_count);
        let mut query = format!("cursor={}", page.next_cursor.unwrap());
        if let Ok(page) = get_statement(&cluster, 0, &query).await {
            // Height 3 has no chunk.
            assert_eq!((page.entries, page.next_cursor.unwrap().height), (Vec::new(), Height(3)));
            query = format!("cursor={}", page.next_cursor.unwrap());
        }
        assert_eq!(
            get_error_code(get_statement(&cluster, 0, &query).await),
            ErrorCode::HistoryUnavailable
        );
        assert!(!stream.is_finished());

        let details = cluster.nodes[4].store.get_shard(ShardId(0)).unwrap().credit_details();
        details.put(Height(4), &cluster.history[3].chunks[0].1).unwrap();
        assert_eq!(
            get_statement(&cluster, 0, &query).await.unwrap().entries.len(),
            7 - first_count
        );
        assert_eq!(stream.await.unwrap().unwrap().len(), 9);
    }
}

#[tokio::test]
async fn reports_pruned_history_instead_of_skipping_it() {
    for (version, first_balance) in [(ProtocolVersion::V4, 999_920), (ProtocolVersion::V5, 999_945)]
    {
        assert_pruned_history(start_gateways_at(version), Amount(first_balance)).await;
    }
}

async fn assert_pruned_history(mut cluster: Cluster, first_balance: Amount) {
    finalize_activity(&mut cluster);
    cluster.finalize_blocks(10);
    for node in [0, 2, 4] {
        cluster.nodes[node]
            .store
            .get_shard(ShardId(0))
            .unwrap()
            .chunks()
            .prune(|height| height.0 > 2)
            .unwrap();
    }
    assert_eq!(get_error_code(get_statement(&cluster, OBSERVER, "").await), ErrorCode::NotRetained);
    let statement = get_statement(&cluster, OBSERVER, "from_height=3").await.unwrap();
    assert_eq!((statement.from_height, statement.entries[0].balance), (Height(3), first_balance));
    for query in ["from_height=2", "cursor=2-0"] {
        assert_eq!(
            get_error_code(get_statement(&cluster, OBSERVER, query).await),
            ErrorCode::NotRetained
        );
        for filter in ["shard=0", &format!("account={ACCOUNT}")] {
            let request = request_events(&cluster, OBSERVER, &format!("{filter}&{query}"));
            assert_eq!(get_error_code(read_events(request, 15).await), ErrorCode::NotRetained);
        }
    }
}

#[tokio::test]
async fn reports_not_retained_only_if_every_replica_does() {
    // Shard 0 has more replicas than a route's attempt limit, and only the last keeps its history.
    const ARCHIVE: usize = 14;
    let config = TestConfig { shard_count: 2, replicas_per_shard: 8, ..TestConfig::default() };
    let mut cluster = Cluster::start(&config);
    let observer = cluster.add_node(None, &[]);
    cluster.finalize_blocks(1);
    finalize_activity(&mut cluster);
    cluster.finalize_blocks(10);
    for node in cluster.nodes[..ARCHIVE].iter().step_by(2) {
        node.store.get_shard(ShardId(0)).unwrap().chunks().prune(|height| height.0 > 2).unwrap();
    }
    let expected = get_statement(&cluster, ARCHIVE, "from_height=2").await.unwrap().entries;
    // Each request asks the replicas in a random order.
    for node in [0, observer].repeat(10) {
        cluster.network.lock().disconnected_nodes.insert(ARCHIVE);
        let problem = get_statement(&cluster, node, "from_height=2").await.unwrap_err();
        assert_eq!((problem.code, problem.retryable), (ErrorCode::HistoryUnavailable, true));
        cluster.network.lock().disconnected_nodes.clear();
        assert_eq!(list_entries(&cluster, node, "from_height=2").await, expected);
    }
}

#[tokio::test]
async fn resumes_a_stream_after_any_event_on_any_node() {
    let mut cluster = start_gateways();
    finalize_activity(&mut cluster);
    let events =
        read_events(request_events(&cluster, 0, "shard=0&from_height=0"), 5).await.unwrap();
    let (debit, credit, declined) = (EventKind::Debit, EventKind::Credit, EventKind::Declined);
    let expected_kinds =
        [debit, credit, credit, credit, declined, debit, credit, declined, debit, credit];
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.kind)), expected_kinds);

    for (index, event) in events.iter().enumerate() {
        assert_eq!(event.timestamp_ms, Some(event.height.0 * 1000));
        let request = request_events(&cluster, index % 7, "shard=0&cursor=1-0")
            .header("last-event-id", event.cursor.to_string());
        assert_eq!(read_events(request, 5).await.unwrap(), events[index + 1..]);
    }
    let request = request_events(&cluster, 0, &format!("account={ACCOUNT}&from_height=0"));
    let own_events = read_events(request, 5).await.unwrap();
    let expected = events.iter().filter(|event| event.account == ACCOUNT);
    assert!(
        own_events
            .iter()
            .map(|event| (event.id, event.kind))
            .eq(expected.map(|event| (event.id, event.kind)))
    );
    for (index, event) in own_events.iter().enumerate() {
        let request = request_events(
            &cluster,
            index % 7,
            &format!("account={ACCOUNT}&cursor={}", event.cursor),
        );
        assert_eq!(read_events(request, 5).await.unwrap(), own_events[index + 1..]);
    }
}

#[tokio::test]
async fn streams_a_chunk_that_exceeds_one_page_without_gaps() {
    let mut cluster = start_gateways();
    let stream =
        tokio::spawn(read_events(request_events(&cluster, OBSERVER, "shard=0&from_height=2"), 3));
    let transfers = Vec::from_iter(
        (0..2500).map(|nonce| cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 1, nonce)),
    );
    cluster.finalize_block(&transfers, &[]);
    cluster.finalize_block(&[], &[ShardId(0)]);
    let expected_ids =
        Vec::from_iter(transfers.iter().flat_map(|transfer| [cluster.compute_id(transfer); 2]));
    assert_eq!(
        Vec::from_iter(stream.await.unwrap().unwrap().iter().map(|event| event.id)),
        expected_ids
    );
    assert_eq!(
        list_entries(&cluster, OBSERVER, "limit=1000").await.last().unwrap().balance,
        Amount(997_500)
    );
}

#[tokio::test]
async fn stream_that_is_behind_reports_each_completed_height() {
    let mut cluster = start_gateways();
    crate::retention::finalize_debits(&mut cluster, 2..=4);
    let events = read_events(request_events(&cluster, 0, "shard=0&from_height=2"), 2).await;
    assert!(events.unwrap().iter().map(|event| event.height.0).eq([2, 2]));
}

#[tokio::test]
async fn stream_ignores_an_empty_last_event_id_and_escapes_line_separators() {
    let mut cluster = start_gateways();
    let (currency, reference) = (basalt_types::CurrencyId(0), "a\u{2028}b\u{85}".parse().unwrap());
    let operation = basalt_types::Operation::Transfer {
        to: ACCOUNT,
        currency,
        amount: basalt_types::Amount(1),
        reference,
    };
    cluster.finalize_block(&[cluster.ledger.sign_operation(ACCOUNT, 0, operation)], &[]);
    let url = cluster.format_url(0, &format!("{}?shard=0&from_height=2", routes::EVENTS));
    let mut response = cluster.client.get(url).header("last-event-id", "").send().await.unwrap();
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains("event: height") {
        bytes.extend(response.chunk().await.unwrap().unwrap());
    }
    assert!(bytes.is_ascii() && String::from_utf8_lossy(&bytes).contains(r"a\u2028b\u0085"));
}
