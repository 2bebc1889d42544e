//! Routed listings with one replica that omits entries or falsifies balances.

use std::sync::Arc;

use basalt_api::{Cursor, ErrorCode, Problem};
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, Outcome, ShardId, Transaction};

use crate::cluster::ReplyFault;
use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::retention::{finalize_debits, prune_replicas};
use crate::{OBSERVER, get_error_code, start_gateways};

/// The encoding of an event in a reply.
type Event = (Cursor, AccountId, bool, Transaction, Outcome);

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

#[tokio::test]
async fn one_replica_cannot_falsify_the_balances_of_a_statement() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=12);
    let queries =
        ["limit=3", "limit=3&order=descending", "balances=true&from_height=4&to_height=6"];
    for faulty_node in [0, 2] {
        cluster.network.lock().reply_faults = [(faulty_node, raise_balances())].into();
        for query in queries {
            let expected = get_statement(&cluster, 4, query).await;
            assert_eq!(get_statement(&cluster, OBSERVER, query).await, expected, "query={query}");
        }
        // Two replicas that differ give no answer.
        cluster.network.lock().disconnected_nodes = [4].into();
        let result = get_statement(&cluster, OBSERVER, "").await;
        assert_eq!(get_error_code(result), ErrorCode::HistoryUnavailable);
        cluster.network.lock().disconnected_nodes.clear();
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn two_replicas_cannot_falsify_the_balances_of_a_statement() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=12);
    let expected = get_statement(&cluster, 4, "limit=3").await.unwrap();
    cluster.network.lock().reply_faults = [0, 2].map(|node| (node, raise_balances())).into();
    cluster.network.lock().disconnected_nodes = [4].into();
    let actual = get_statement(&cluster, OBSERVER, "limit=3").await.ok();
    assert!(actual.is_none_or(|page| page == expected), "known issue: the balances are false");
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
async fn one_replica_cannot_omit_an_event() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=4);
    let omit_event: ReplyFault = Arc::new(|reply| {
        let Ok(Ok((mut events, through))) = decode::<Result<(Vec<Event>, Cursor), Problem>>(&reply)
        else {
            return Some(reply);
        };
        events.remove(1);
        Some(encode(&Ok::<_, Problem>((events, through))))
    });
    cluster.network.lock().reply_faults = [(0, omit_event)].into();
    let request = request_events(&cluster, OBSERVER, &format!("account={ACCOUNT}&from_height=1"));
    let events = read_events(request, 4).await.unwrap();
    assert!(events.iter().map(|event| event.height.0).eq(2..=4));
}
