//! Held amounts at past heights, for an account whose later events fill several pages.

use std::{collections::BTreeMap, time::Duration};

use basalt_api::{ErrorCode, StatementQuery};
use basalt_client::ClientOptions;
use basalt_runtime::testing::{TestConfig, build_hold, build_transfer};
use basalt_types::{AccountId, Amount, Height, OpenHold, Operation, PaymentId};
use basalt_types::{ProtocolVersion, Settlement};
use basalt_verify::testing::TestChain;

use crate::history_node::{Fault, HistoryNetwork};

const HEIGHT_COUNT: u64 = 12;
const TRANSFERS_PER_BLOCK: u64 = 250;
const ACCOUNT: AccountId = AccountId(4);
const SETTLER: AccountId = AccountId(7);

type Amounts = BTreeMap<String, Amount>;

/// Returns a chain with the held amounts of `ACCOUNT` after each height. It sends or co-signs a hold in
/// each block, and every third block settles part of the oldest one.
fn build_chain() -> (TestChain, Vec<Amounts>) {
    let config = TestConfig { shard_count: 3, accounts_per_shard: 10, ..TestConfig::default() };
    let mut chain = TestChain::new(&config, ProtocolVersion::V5);
    let spec = chain.spec().clone();
    let sum_holds = |holds: &[OpenHold]| {
        let mut sums = vec![0; spec.count_currencies(Height(1))];
        for leg in holds.iter().flat_map(|hold| hold.terms.legs.iter()) {
            sums[leg.currency.as_index()] += leg.amount.0;
        }
        spec.iter_currencies()
            .map(|one| one.code.clone())
            .zip(sums.into_iter().map(Amount))
            .collect()
    };
    let (mut holds, mut expected) = (Vec::<OpenHold>::new(), vec![sum_holds(&[])]);
    for height in 1..=HEIGHT_COUNT {
        let (ledger, time_ms) = (&chain.ledger, chain.ledger.context.parent_timestamp_ms);
        let legs = [(ACCOUNT.0, 5, 0, 10 * height), (ACCOUNT.0, 5, 1, height)];
        let terms = build_hold(&legs, SETTLER, time_ms + 3_600_000);
        let sender = if height % 2 == 0 { ACCOUNT } else { AccountId(1) };
        let operation = Operation::Hold(terms.clone().into());
        let creation = ledger.sign_payment(sender, PaymentId::new(time_ms, [1; 10]), operation);
        holds.push(OpenHold { id: creation.signed.transaction.compute_id(spec.chain_id()), terms });
        let mut candidates = vec![creation];
        if height % 3 == 0 {
            let settlement =
                Settlement { hold: holds.remove(0), amounts: vec![Amount(3), Amount(0)] };
            candidates.push(ledger.sign_operation(
                SETTLER,
                height,
                Operation::Settle(settlement.into()),
            ));
        }
        candidates.extend((0..TRANSFERS_PER_BLOCK).map(|index| {
            ledger.sign_operation(
                ACCOUNT,
                height * TRANSFERS_PER_BLOCK + index,
                build_transfer(SETTLER, 1),
            )
        }));
        let chunks = ledger.build_all_chunks(&candidates);
        chain.include_chunks(&chunks);
        expected.push(sum_holds(&holds));
    }
    (chain, expected)
}

fn build_query(from_height: u64, to_height: u64) -> StatementQuery {
    let (from_height, to_height) = (Some(Height(from_height)), Some(Height(to_height)));
    StatementQuery {
        from_height,
        to_height,
        balances: Some(true),
        limit: Some(1),
        ..Default::default()
    }
}

#[tokio::test]
async fn proves_the_held_amounts_with_and_without_past_states() {
    let (chain, expected) = build_chain();
    let network = HistoryNetwork::new(chain);
    for fault in [Fault::None, Fault::LacksPastStates] {
        let client = network.create_client(&[fault]).await;
        for (height, expected) in (0..).map(Height).zip(&expected) {
            let account = client.get_account_at(ACCOUNT, height).await.unwrap().unwrap();
            assert_eq!(account.held.as_ref(), Some(expected), "{fault:?} at {height}");
        }
        for (from_height, to_height) in [(1, HEIGHT_COUNT), (2, 9), (3, 3), (11, 11)] {
            let page = client.get_statement(ACCOUNT, build_query(from_height, to_height)).await;
            let page = page.unwrap();
            assert_eq!(
                [page.opening_held, page.closing_held],
                [from_height - 1, to_height].map(|height| Some(expected[height as usize].clone())),
                "{fault:?} from {from_height} to {to_height}"
            );
        }
    }
}

#[tokio::test]
async fn omits_the_held_amounts_that_a_later_gap_hides() {
    let (chain, expected) = build_chain();
    let (network, gap) = (HistoryNetwork::new(chain), Fault::LacksPastStatesAndRecord(Height(6)));
    let page = network.create_client(&[gap]).await.get_statement(ACCOUNT, build_query(2, 2)).await;
    let page = page.unwrap();
    assert!(page.opening_balances.is_some() && page.closing_balances.is_some());
    assert_eq!([page.opening_held, page.closing_held], [None, None]);

    let client = network.create_client(&[gap, Fault::None]).await;
    let page = client.get_statement(ACCOUNT, build_query(2, 2)).await.unwrap();
    assert_eq!(page.closing_held.as_ref(), Some(&expected[2]));
}

#[tokio::test]
async fn fails_while_an_unavailable_node_may_have_the_held_amounts() {
    let options = ClientOptions { read_timeout: Duration::from_secs(3), ..Default::default() };
    let network = HistoryNetwork::new(build_chain().0);
    let client = network.create_client_with(&[Fault::AwaitsRecord(Height(6))], options).await;
    let error = client.get_account_at(ACCOUNT, Height(2)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable));
}

#[tokio::test]
async fn reads_the_figures_below_a_gap_from_an_earlier_anchor() {
    let (chain, expected) = build_chain();
    let client = HistoryNetwork::new(chain).create_client(&[Fault::HasGapAfter(Height(5))]).await;
    let page = client.get_statement(ACCOUNT, build_query(3, HEIGHT_COUNT)).await.unwrap();
    assert_eq!((page.entries[0].height, page.opening_held), (Height(3), Some(expected[2].clone())));
}

#[tokio::test]
async fn opening_figures_precede_from_height_even_if_the_period_ends_earlier() {
    let client = HistoryNetwork::new(build_chain().0).create_client(&[Fault::None]).await;
    let expected = client.get_statement(ACCOUNT, build_query(9, 9)).await.unwrap();
    let query = StatementQuery { until_time_ms: Some(2500), ..build_query(9, 9) };
    let page = client.get_statement(ACCOUNT, query).await.unwrap();
    assert_eq!(
        (page.to_height, page.opening_balances, page.opening_held),
        (Height(2), expected.opening_balances, expected.opening_held)
    );
}
