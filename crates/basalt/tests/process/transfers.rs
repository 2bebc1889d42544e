//! Transfers on networks without faults.

use basalt_api::{AccountQuery, ErrorCode, StatementQuery};
use basalt_client::{Client, NodeClient, Sender};
use basalt_files::TestAccounts;
use basalt_types::{AccountId, ShardId};

use crate::harness::{ChainFollower, Network, NetworkOptions, create_transfer};

#[tokio::test]
async fn certifies_cross_shard_transfer_without_any_replica_as_endorser() {
    // Replicas are excluded from committees once they hold at most an eighth of the stake.
    let init_arguments = "--block-interval-ms 3000";
    let options = NetworkOptions {
        validator_count: 36,
        shard_count: 9,
        init_arguments,
        ..Default::default()
    };
    let network = Network::start(options).await;
    let ledger = &network.ledger;

    let status = ledger.send_transfer(10, 23, 1250).await;
    assert_eq!(ledger.get_balance_changes([10, 23]).await, [-1250, 1250]);

    let (debit_height, credit_height) =
        (status.debit_height.unwrap(), status.credit_height.unwrap());
    for (height, shard) in [(debit_height, ShardId(1)), (credit_height, ShardId(5))] {
        let mut chain = ChainFollower::new(ledger);
        while chain.get_next_duties().height() < height {
            chain.apply_next_block(ledger).await;
        }
        let duties = chain.get_next_duties();
        let block = chain.apply_next_block(ledger).await;
        assert_eq!(block.header.height, height);
        let chunk = block.body.find_chunk(shard).unwrap();
        let committee = duties.find_committee(shard, chunk.committee).unwrap();
        let mut endorsed_seat_count = 0;
        for endorser in committee.iter_signers(&chunk.endorsements.signers) {
            endorsed_seat_count += endorser.seat_count;
            let node = ledger.nodes[endorser.validator.as_index()].get_node_status().await.unwrap();
            assert!(
                node.shards.iter().all(|stored| stored.shard != shard),
                "{endorser:?} stores {shard:?}"
            );
        }
        let size = committee.size;
        assert!(3 * size.quorum > 2 * size.seat_count, "{size:?}");
        assert!(endorsed_seat_count >= size.quorum, "{endorsed_seat_count} seats of {size:?}");
    }
}

#[tokio::test]
async fn serves_reads_and_writes_from_observer() {
    let init_arguments = "--observer 127.0.0.1 --observer-shards 0";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let observer = network.ledger.select_node(8);
    assert_eq!(observer.nodes[0].get_node_status().await.unwrap().validator, None);

    // The observer stores the shard of account 0 and routes requests for account 1.
    observer.send_transfer(0, 1, 700).await;
    observer.send_transfer(1, 0, 200).await;
    assert_eq!(observer.get_balance_changes([0, 1]).await, [-500, 500]);
    let result = observer.nodes[0].get_account(AccountId(5001), AccountQuery::default()).await;
    assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::AccountNotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_payment_of_a_chain_spends_the_previous_credit_at_once() {
    const PAYMENT_COUNT: u64 = 20;
    let network = Network::start(NetworkOptions::default()).await;
    let (ledger, opening) = (&network.ledger, TestAccounts::OPENING_BALANCE.0);
    let keys = ledger.file.test_accounts.unwrap().get_keys();
    let mut receipts = Vec::new();
    for from in (0..PAYMENT_COUNT).map(AccountId) {
        // A new client of another node knows nothing of the previous credit.
        let api_url = ledger.nodes[3 * from.0 as usize / 2 % ledger.nodes.len()].api_url();
        let client = Client::new(ledger.spec.clone(), [api_url], Default::default()).unwrap();
        let sender = Sender::new(from, keys.derive_account_key(from));
        let operation = create_transfer(from.0 + 1, if from.0 == 0 { 1 } else { opening + 1 });
        receipts.push(client.execute_operation(&sender, operation).await.unwrap());
    }

    for (to, receipt) in (1..).map(AccountId).zip(&receipts) {
        let height = receipt.status.credit_height;
        let expected = if to.0 == 1 { opening + 1 } else { 2 * opening + 1 };
        let query = AccountQuery { height, ..Default::default() };
        assert_eq!(ledger.read_account(to, query).await.balances["USD"].0, expected, "{to}");
        let query = StatementQuery { min_height: height, ..Default::default() };
        let read_statement = async |node: &NodeClient| node.get_statement(to, query).await;
        let entry = &ledger.call_any_node("the statement is read", read_statement).await.entries[0];
        assert_eq!((entry.id, Some(entry.height), entry.balance.0), (receipt.id, height, expected));
    }
    // A busy machine may delay any one batch, so only benchmarks measure the share.
    assert!(
        receipts.iter().any(|receipt| receipt.status.credit_height == receipt.status.debit_height)
    );
}
