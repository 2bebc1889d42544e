//! The work of a listing follows its answer, and not a stall, an outdated index or slow replicas.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{sync::Arc, time::Duration};

use basalt_api::{AccountResponse, Problem, ShardHistoryProof, TransactionState, routes};
use basalt_runtime::testing::build_hold;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Height, OpenHold, Operation, Settlement, ShardId};

use crate::false_listings::Records;
use crate::history::{ACCOUNT, read_events, request_events};
use crate::payments::create_key;
use crate::records::get_binary;
use crate::retention::{finalize_debits, prune_replicas};
use crate::{Cluster, OBSERVER, start_gateways};

const HOLD_COUNT: u16 = 300;
const STALL_BLOCKS: usize = 600;

fn take_query_count(cluster: &Cluster) -> usize {
    std::mem::take(&mut cluster.network.lock().queried_nodes).len()
}

/// [`ACCOUNT`] sends holds on a co-signer, and a third account settles each in its own block.
fn finalize_settlements(cluster: &mut Cluster) {
    let (settler, terms) = (AccountId(6), build_hold(&[(4, 8, 0, 1)], AccountId(6), 3_600_000));
    for number in 0..HOLD_COUNT {
        let payment_id = create_key(ACCOUNT.0, number).payment_id;
        let hold = cluster.ledger.sign_payment(ACCOUNT, payment_id, terms.clone().into());
        let hold_id = cluster.compute_id(&hold);
        cluster.finalize_block(&[hold], &[]);
        let settlement = Settlement::full(OpenHold { id: hold_id, terms: terms.clone() });
        let operation = Operation::from(settlement);
        cluster.finalize_block(&[cluster.ledger.sign_payment(settler, payment_id, operation)], &[]);
    }
}

#[tokio::test]
async fn lists_the_holds_that_others_settle_even_if_an_outdated_index_omits_them() {
    let mut cluster = start_gateways();
    finalize_settlements(&mut cluster);
    let (filter, last_height) =
        (format!("account={ACCOUNT}&from_height=1"), cluster.history.len() as u64);
    let expected = read_events(request_events(&cluster, 0, &filter), last_height).await.unwrap();
    assert_eq!(expected.len(), 2 * usize::from(HOLD_COUNT));
    // Only the replies of an index ascend.
    let omit_settlements = |reply: Vec<u8>| match decode::<Result<Records, Problem>>(&reply) {
        Ok(Ok(mut records)) if records.0.len() > 1 && records.0[0].0 < records.0[1].0 => {
            records.0.retain(|(_, evidence)| evidence.transactions[0].0.from == ACCOUNT);
            Some(encode(&Ok::<_, Problem>(records)))
        }
        _ => Some(reply),
    };
    cluster.network.lock().reply_faults = [(0, Arc::new(omit_settlements) as _)].into();
    take_query_count(&cluster);
    let actual = read_events(request_events(&cluster, OBSERVER, &filter), last_height).await;
    assert!(actual.unwrap() == expected);
    // Without a penalty, the replica in the observer's region gets every query.
    assert!(cluster.network.lock().queried_nodes.iter().all(|&node| node == 0));
}

#[tokio::test]
async fn feeds_statuses_and_proofs_skip_a_stall_whose_blocks_only_peers_have() {
    let mut cluster = start_gateways();
    let transfers =
        [0, 1].map(|nonce| cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 1, nonce));
    cluster.finalize_block(&transfers[..1], &[]);
    cluster.finalize_block(&transfers[1..], &[ShardId(0)]);
    (0..STALL_BLOCKS).for_each(|_| cluster.finalize_block(&[], &[ShardId(0)]));
    // Single omissions resemble the stall.
    (0..60).for_each(|index| {
        cluster.finalize_block(&[], (index % 3 == 1).then_some(ShardId(0)).as_slice())
    });
    for (shard, from_height) in [(0, 2), (1, 500)] {
        let node = cluster.add_node(None, &[]);
        let path = routes::format_shard_history_path(ShardId(shard));
        let path = format!("{path}?from_height={from_height}&to_height={from_height}");
        let proof: ShardHistoryProof = get_binary(&cluster, node, &path).await.unwrap();
        assert_eq!(proof.chunks[0].0.header.height, Height(from_height));
        let query_count = take_query_count(&cluster);
        assert!(query_count < 80, "shard={shard} query_count={query_count}");
    }
    let node = cluster.add_node(None, &[]);
    let status = cluster.get_transaction(node, &transfers[1], "").await.unwrap().status;
    let credit_height = Some(Height(STALL_BLOCKS as u64 + 4));
    assert_eq!((status.state, status.credit_height), (TransactionState::Credited, credit_height));
    let query_count = take_query_count(&cluster);
    assert!(query_count < 80, "query_count={query_count}");
}

#[tokio::test]
async fn feed_of_pruned_heights_asks_the_replicas_only_once() {
    let mut cluster = start_gateways();
    let archive = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().allowed_observers = vec![archive];
    finalize_debits(&mut cluster, 2..=80);
    prune_replicas(&cluster, 60);
    let path =
        format!("{}?from_height=2&to_height=50", routes::format_shard_history_path(ShardId(0)));
    let proof: ShardHistoryProof = get_binary(&cluster, 1, &path).await.unwrap();
    assert_eq!(proof.chunks.len(), 49);
    let queried_nodes = cluster.network.lock().queried_nodes.clone();
    assert_eq!(queried_nodes.into_iter().filter(|&node| node != archive).count(), 3);
}

#[tokio::test]
async fn past_read_leaves_a_replica_that_sends_one_record_at_a_time() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=60);
    let path = format!("{}?height=58", routes::format_account_path(ACCOUNT));
    let expected: AccountResponse = cluster.get_json(0, &path).await.unwrap();
    let has_truncated = Arc::new(AtomicBool::new(false));
    let flag = has_truncated.clone();
    let keep_first_record = move |reply: Vec<u8>| match decode::<Result<Records, Problem>>(&reply) {
        Ok(Ok(mut records)) if records.0.len() > 8 => {
            flag.store(true, Ordering::Relaxed);
            records.0.truncate(1);
            Some(encode(&Ok::<_, Problem>(records)))
        }
        _ => Some(reply),
    };
    cluster.network.lock().reply_faults = [(0, Arc::new(keep_first_record) as _)].into();
    cluster.network.lock().reply_delays = [(0, Duration::from_millis(1500))].into();
    assert_eq!(cluster.get_json(OBSERVER, &path).await, Ok(expected));
    assert!(has_truncated.load(Ordering::Relaxed));
}
