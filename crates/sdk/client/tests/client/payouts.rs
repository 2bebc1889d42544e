//! The errors of a payout that has moved money.

use std::{sync::Arc, time::Duration};

use basalt_api::Disposition;
use basalt_client::ClientOptions;
use basalt_payout::{Payment, Payout, PayoutError, PayoutRow};
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{Amount, CurrencyId, ProtocolVersion, ShardId};

use crate::mock_chain::MockChain;
use crate::mock_node::{Behavior, MockNetwork, RECIPIENT, SENDER, create_sender};

/// The mock's nodes serve chunks, and not the account records of version 5.
fn create_network() -> Arc<MockNetwork> {
    let network = MockNetwork::new();
    *network.chain.lock() = MockChain::with_version(11, ProtocolVersion::V4);
    network
}

async fn pay_amounts(
    network: &Arc<MockNetwork>,
    behavior: Behavior,
    options: ClientOptions,
    amounts: &[u64],
) -> Result<(), PayoutError> {
    let client = network.create_client_with(&[behavior], options).await;
    let rows = Vec::from_iter(amounts.iter().zip(1..).map(|(&amount, line)| {
        let (currency, amount, reference) = (CurrencyId(0), Amount(amount), Default::default());
        let payment = Payment { to: RECIPIENT, currency, amount, reference };
        PayoutRow { line, id: String::new(), payment }
    }));
    let name = "rent".parse().unwrap();
    Payout::new(&client, SENDER, &name, &rows, Default::default())?.pay_rows(&create_sender()).await
}

#[tokio::test]
async fn refuses_rows_whose_ids_are_repeated_or_partly_empty() {
    let client = create_network().create_client_with(&[Behavior::Honest], Default::default()).await;
    for (ids, expected) in [
        (["a", "b", "c"], None),
        (["", "", ""], None),
        (["a", "b", "a"], Some("line 3: column id has the value \"a\": line 1 has it too")),
        (["a", "a ", "c"], Some("line 2: column id has the value \"a \": line 1 has it too")),
        (["a", "", "c"], Some("line 2: column id has the value \"\": it is empty")),
    ] {
        let rows = Vec::from_iter(ids.into_iter().zip(1..).map(|(id, line)| {
            let (currency, amount, reference) = (CurrencyId(0), Amount(line), Default::default());
            PayoutRow {
                line,
                id: id.into(),
                payment: Payment { to: RECIPIENT, currency, amount, reference },
            }
        }));
        match (
            Payout::new(&client, SENDER, &"rent".parse().unwrap(), &rows, Default::default()),
            expected,
        ) {
            (Ok(_), None) => {}
            (Err(PayoutError::Refused(message)), Some(expected)) if message.contains(expected) => {}
            (result, _) => panic!("{ids:?}: {:?}", result.err()),
        }
    }
}

fn assert_unknown(error: &PayoutError) {
    let is_unknown =
        matches!(error, PayoutError::Client(one) if one.get_disposition() == Disposition::Unknown);
    assert!(is_unknown, "{error:?}");
}

#[tokio::test]
async fn failure_after_a_paid_row_is_no_refusal() {
    // The declined row makes the run read the chunks of its own round.
    let (amounts, network) = ([1, OPENING_BALANCE.0 + 1], create_network());
    let behavior = Behavior::LacksChunksAbove(2);
    let error = pay_amounts(&network, behavior, Default::default(), &amounts).await.unwrap_err();
    assert_eq!(network.get_received_amount(), 1, "{error}");
    assert_unknown(&error);
}

#[tokio::test]
async fn rerun_that_waits_for_a_credit_is_no_refusal() {
    let network = create_network();
    network.chain.lock().stalled_shard = Some(ShardId(1));
    let wait_for_debit = async {
        while network.chain.lock().ledger.get_balance(SENDER) == OPENING_BALANCE {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        result = pay_amounts(&network, Behavior::Honest, Default::default(), &[1]) => {
            panic!("the run ended before its debit: {result:?}")
        }
        () = wait_for_debit => {}
    }
    let options =
        ClientOptions { transaction_timeout: Duration::from_secs(1), ..Default::default() };
    let error = pay_amounts(&network, Behavior::Honest, options, &[1]).await.unwrap_err();
    assert!(error.to_string().contains("its credit is not final"), "{error}");
    assert_unknown(&error);
    network.chain.lock().stalled_shard = None;
    assert_eq!(network.get_received_amount(), 1);
}
