//! The feed of events.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use basalt_api::{EventKind, LedgerEvent, OperationJson};
use basalt_client::{BlockEvents, Client, ClientError, ClientOptions, FeedQuery};
use basalt_runtime::testing::{TestConfig, build_payment};
use basalt_types::{AccountId, Amount, Height, Parameters, ProtocolVersion, ShardId};
use basalt_verify::testing::TestChain;
use futures::TryStreamExt;
use tokio::time::Instant;

use crate::history_node::{Fault, HistoryNetwork};

/// The chains go on after this height, so that no feed waits for a block.
const TO_HEIGHT: Height = Height(30);
const HEIGHT_COUNT: u64 = 45;

async fn list_events(client: &Client, query: FeedQuery) -> Result<Vec<LedgerEvent>, ClientError> {
    let query = FeedQuery { to_height: Some(TO_HEIGHT), ..query };
    let blocks: Vec<BlockEvents> = client.stream_events(query).try_collect().await?;
    assert!(blocks.is_sorted_by(|left, right| left.height < right.height));
    for BlockEvents { height, events } in &blocks {
        assert!(!events.is_empty() && events.iter().all(|event| event.height == *height));
    }
    Ok(blocks.into_iter().flat_map(|block| block.events).collect())
}

/// Checks that `events` are those through [`TO_HEIGHT`], with each balance from `first_height` on.
fn check_events(chain: &TestChain, events: &[LedgerEvent], first_height: Height) {
    let model = chain.list_events();
    let get_key =
        |one: &LedgerEvent| (one.height, one.account, one.kind == EventKind::Credit, one.id);
    let mut actual = Vec::from_iter(events.iter().map(get_key));
    actual.sort();
    let expected = model.iter().filter(|event| event.height <= TO_HEIGHT);
    assert_eq!(
        actual,
        Vec::from_iter(expected.map(|one| (one.height, one.account, one.is_credit, one.id)))
    );
    let mut balances = BTreeMap::new();
    for event in events {
        let (currency, amount) = match (&event.operation, event.decline_reason, event.leg) {
            (OperationJson::Transfer { currency, amount, .. }, None, None) => (currency, amount),
            (OperationJson::Payment { legs, .. }, None, Some(index)) => {
                (&legs[usize::from(index)].currency, &legs[usize::from(index)].amount)
            }
            _ => continue,
        };
        let get_opening = || chain.sum_balances(&model, event.account, Height(0));
        let balance =
            balances.entry(event.account).or_insert_with(get_opening).get_mut(currency).unwrap();
        balance.0 = if event.kind == EventKind::Credit {
            balance.0 + amount.0
        } else {
            balance.0 - amount.0
        };
        assert_eq!(event.balance, (event.height >= first_height).then_some(*balance), "{event:?}");
        assert_eq!(event.timestamp_ms, Some(1000 * event.height.0));
    }
}

#[tokio::test]
async fn yields_every_event_once_with_its_balance_from_an_honest_node_only() {
    for first_height in [1, 14].map(Height) {
        let network = HistoryNetwork::new(TestChain::generate(2, first_height, HEIGHT_COUNT));
        for faults in [&[Fault::None][..], &[Fault::OmitsEntries, Fault::None]] {
            let client = network.create_client(faults).await;
            let events = list_events(&client, FeedQuery::default()).await.unwrap();
            check_events(&network.get_chain(), &events, first_height);
        }
        let client = network.create_client(&[Fault::OmitsEntries]).await;
        let error = list_events(&client, FeedQuery::default()).await.unwrap_err().to_string();
        assert!(error.contains("differs from the proved value"), "{error}");
    }
}

#[tokio::test]
async fn partitions_and_resumed_feeds_have_the_same_events() {
    let network = HistoryNetwork::new(TestChain::generate(2, Height(14), HEIGHT_COUNT));
    let client = network.create_client(&[Fault::None]).await;
    let all_events = list_events(&client, FeedQuery::default()).await.unwrap();
    for (from_height, ids) in [(1, &[1][..]), (13, &[2, 0, 2]), (14, &[0, 1, 2]), (23, &[0])] {
        let (from_height, shards) =
            (Height(from_height), Vec::from_iter(ids.iter().copied().map(ShardId)));
        let mut expected = all_events.clone();
        expected.retain(|one| {
            one.height >= from_height && shards.contains(&client.spec().get_shard(one.account))
        });
        let query = FeedQuery { from_height, shards: Some(shards), ..FeedQuery::default() };
        assert_eq!(list_events(&client, query).await.unwrap(), expected);
    }
    let query = FeedQuery { account: Some(AccountId(4)), ..FeedQuery::default() };
    let get_key =
        |one: &LedgerEvent| (one.id, one.kind, one.balance.filter(|_| one.height >= Height(14)));
    let expected = all_events.iter().filter(|event| event.account == AccountId(4)).map(get_key);
    assert!(list_events(&client, query).await.unwrap().iter().map(get_key).eq(expected));

    let query = FeedQuery { shards: Some(vec![ShardId(3)]), ..FeedQuery::default() };
    let expected = "invalid client configuration: shards is [3], expected one or more from 0 to 2";
    assert_eq!(list_events(&client, query).await.unwrap_err().to_string(), expected);
}

#[tokio::test]
async fn yields_a_credit_with_its_balance_although_no_chunk_applies_it() {
    let parameters =
        Parameters { block_interval_ms: 200, endorsement_timeout_ms: 100, ..Parameters::default() };
    let config = TestConfig { shard_count: 2, parameters, ..TestConfig::default() };
    let mut chain = TestChain::new(&config, ProtocolVersion::V5);
    (0..3).for_each(|_| chain.include_chunks(&chain.ledger.build_all_chunks(&[])));
    let network = HistoryNetwork::new(chain.clone());
    let client = network.create_client(&[Fault::None]).await;
    let query = FeedQuery { shards: Some(vec![ShardId(1)]), ..FeedQuery::default() };
    let mut idle_blocks =
        pin!(client.stream_events(FeedQuery { include_empty: true, ..query.clone() }));
    assert_eq!(idle_blocks.try_next().await.unwrap().unwrap().events, []);

    let transfers =
        [5, 7].map(|amount| chain.ledger.sign_transfer(AccountId(2), AccountId(3), amount, amount));
    chain.include_chunks(&chain.ledger.build_all_chunks(&transfers));
    let halt_chain = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        *network.chain.lock() = chain;
    };
    let mut blocks = pin!(client.stream_events(query));
    let BlockEvents { height, events } =
        tokio::join!(blocks.try_next(), halt_chain).0.unwrap().unwrap();
    let balances = Vec::from_iter(events.iter().map(|event| event.balance));
    assert_eq!(
        (height, balances),
        (Height(4), [1_000_005, 1_000_012].map(Amount).map(Some).to_vec())
    );
}

#[tokio::test]
async fn yields_each_unapplied_leg_with_the_balance_of_its_own_currency() {
    let parameters =
        Parameters { block_interval_ms: 200, endorsement_timeout_ms: 100, ..Parameters::default() };
    let config = TestConfig { shard_count: 2, parameters, ..TestConfig::default() };
    let mut chain = TestChain::new(&config, ProtocolVersion::V5);
    (0..3).for_each(|_| chain.include_chunks(&chain.ledger.build_all_chunks(&[])));
    let payment = build_payment(&[(2, 3, 1, 5), (2, 3, 0, 70), (2, 3, 1, 900)], None);
    let transactions = [chain.ledger.sign_operation(AccountId(2), 0, payment)];
    chain.include_chunks(&chain.ledger.build_all_chunks(&transactions));
    let network = HistoryNetwork::new(chain);
    let client = network.create_client(&[Fault::None]).await;

    let shards = Some(vec![ShardId(1)]);
    let query = FeedQuery { from_height: Height(4), shards, ..FeedQuery::default() };
    let events = pin!(client.stream_events(query)).try_next().await.unwrap().unwrap().events;
    let expected = [(0, 1_000_005), (1, 1_000_070), (2, 1_000_905)];
    assert_eq!(
        Vec::from_iter(events.iter().map(|event| (event.leg, event.balance))),
        expected.map(|(leg, balance)| (Some(leg), Some(Amount(balance))))
    );
}

#[tokio::test]
async fn waits_through_an_outage_that_outlasts_a_read() {
    let network = HistoryNetwork::new(TestChain::generate(2, Height(1), HEIGHT_COUNT));
    let read_timeout = Duration::from_secs(1);
    let fault = Fault::LacksReplicasUntil(Instant::now() + 2 * read_timeout);
    let options = ClientOptions { read_timeout, ..ClientOptions::default() };
    let client = network.create_client_with(&[fault], options).await;
    let events = list_events(&client, FeedQuery::default()).await.unwrap();
    check_events(&network.get_chain(), &events, Height(1));
}

/// The node sends all requested heights, as release 0.5.0 does up to 4 MiB of encoded chunks.
#[tokio::test]
async fn keeps_only_one_page_of_the_events_that_a_node_sends() {
    const BLOCK_PAYMENTS: u64 = 600;
    let config = TestConfig { shard_count: 2, ..TestConfig::default() };
    let mut chain = TestChain::new(&config, ProtocolVersion::V5);
    let payment = build_payment(&[(2, 4, 0, 1); 16], None);
    // The rounds double to heights 7 through 14, of which two fill a page.
    for height in 1..=20 {
        let first_nonce = height * BLOCK_PAYMENTS;
        let nonces =
            (first_nonce..first_nonce + BLOCK_PAYMENTS).filter(|_| (7..=12).contains(&height));
        let sign_payment =
            |nonce| chain.ledger.sign_operation(AccountId(2), nonce, payment.clone());
        let payments = Vec::from_iter(nonces.map(sign_payment));
        chain.include_chunks(&chain.ledger.build_all_chunks(&payments));
    }
    let network = HistoryNetwork::new(chain);
    let client = network.create_client(&[Fault::None]).await;
    let (to_height, shards) = (Some(Height(12)), Some(vec![ShardId(0)]));
    let blocks = client.stream_events(FeedQuery { to_height, shards, ..FeedQuery::default() });
    let counts = blocks.map_ok(|block| (block.height.0, block.events.len() as u64));
    let expected = Vec::from_iter((7..=12).map(|height| (height, 32 * BLOCK_PAYMENTS)));
    assert_eq!(counts.try_collect::<Vec<_>>().await.unwrap(), expected);
    assert_eq!(*network.page_heights.lock(), [1, 3, 7, 9, 11].map(Height));
}

#[tokio::test]
async fn reads_all_shards_together_although_their_pages_end_at_different_heights() {
    let network = HistoryNetwork::new(TestChain::generate(2, Height(1), HEIGHT_COUNT));
    let client = network.create_client(&[Fault::EndsPagesEarly]).await;
    let events = list_events(&client, FeedQuery::default()).await.unwrap();
    check_events(&network.get_chain(), &events, Height(1));
    // Only a shard that is read before its buffer is empty starts above a later request.
    assert!(!network.page_heights.lock().is_sorted());
}
