//! Killed and restarted nodes cost time, and never change a balance.

use std::{cell::Cell, fs, time::UNIX_EPOCH};

use basalt_api::{HeadQuery, TransactionQuery, TransactionState};
use basalt_chain::Duties;
use basalt_client::NodeClient;
use basalt_types::{Block, Height, Round, ShardId, ValidatorId};
use futures::future::{join_all, try_join_all};

use crate::harness::{ChainFollower, Ledger, Network, NetworkOptions, wait_for_value, wait_until};

const SOURCE_SHARD: ShardId = ShardId(0);
/// A kill can come too late for its height, in which case it is repeated at a later one.
const MAX_KILL_ATTEMPT_COUNT: i64 = 10;

/// Gives the next chunk producer of [`SOURCE_SHARD`] a transfer and kills the validator that
/// `select_target` picks for that height. Repeats until the transfer arrives before the height starts
/// and `has_effect` holds for its block. Asserts that each transfer is credited while the target is
/// down, and only once. Returns that height and the last debit height.
async fn kill_validator_on_duty(
    network: &mut Network,
    select_target: impl Fn(&Duties) -> Option<ValidatorId>,
    has_effect: impl Fn(&Block, ValidatorId) -> bool,
) -> (Height, Height) {
    let mut chain = ChainFollower::new(&network.ledger);
    for transfer_count in 1..=MAX_KILL_ATTEMPT_COUNT {
        let ledger = &network.ledger;
        let transfer = ledger.sign_transfer(0, 1, 1).await;
        let target = wait_for_value("a height has a suitable target", async || {
            chain.sync_to_head(ledger).await;
            select_target(&chain.get_next_duties())
        })
        .await;
        let producer = chain.get_next_duties().get_chunk_producer(SOURCE_SHARD);
        ledger
            .select_node(producer.as_index())
            .post_transaction(&transfer, TransactionQuery::default())
            .await;
        let accepted_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        network.kill_nodes([target.as_index()]);

        let ledger = &network.ledger;
        let (status, block) =
            tokio::join!(ledger.submit_transaction(&transfer), chain.apply_next_block(ledger));
        assert_eq!(status.state, TransactionState::Credited);
        network.start_nodes([target.as_index()]).await;
        // Every replica gets a turn as producer, in which it could apply the transfer again.
        network.ledger.wait_for_blocks(6).await;
        let changes =
            network.ledger.select_node(target.as_index()).get_balance_changes([0, 1]).await;
        assert_eq!(changes, [-transfer_count, transfer_count]);
        if accepted_ms < block.header.timestamp_ms && has_effect(&block, target) {
            return (block.header.height, status.debit_height.unwrap());
        }
    }
    panic!("none of {MAX_KILL_ATTEMPT_COUNT} kills affected its block");
}

fn omits_source_chunk(block: &Block, _target: ValidatorId) -> bool {
    block.body.find_chunk(SOURCE_SHARD).is_none()
}

#[tokio::test]
async fn finalizes_transfer_after_block_producer_is_killed() {
    let init_arguments = "--block-interval-ms 2000";
    let mut network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let select_proposer = |duties: &Duties| Some(duties.get_proposer(Round(0)));
    let has_substitute = |block: &Block, target| block.header.proposer != target;
    let (fault_height, debit_height) =
        kill_validator_on_duty(&mut network, select_proposer, has_substitute).await;
    assert!(debit_height >= fault_height);
}

#[tokio::test]
async fn finalizes_transfer_after_chunk_producer_is_killed() {
    let init_arguments = "--block-interval-ms 2000";
    let mut network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let select_producer = |duties: &Duties| Some(duties.get_chunk_producer(SOURCE_SHARD));
    let (fault_height, debit_height) =
        kill_validator_on_duty(&mut network, select_producer, omits_source_chunk).await;
    assert!(debit_height > fault_height);
}

#[tokio::test]
async fn omits_chunk_short_of_quorum_and_applies_its_transfer_later_once() {
    // A committee of 3 seats needs all of them, while consensus survives the loss of any validator.
    let init_arguments = "--seats 3 --unsafe-committees --block-interval-ms 2000";
    let mut network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let select_member = |duties: &Duties| {
        let has_other_duty = |id: &ValidatorId| {
            duties.get_aggregators(SOURCE_SHARD).contains(id)
                || [duties.get_chunk_producer(SOURCE_SHARD), duties.get_proposer(Round(0))]
                    .contains(id)
        };
        duties.find_committee(SOURCE_SHARD, 3)?.iter_validators().find(|id| !has_other_duty(id))
    };
    let (fault_height, debit_height) =
        kill_validator_on_duty(&mut network, select_member, omits_source_chunk).await;
    assert!(debit_height > fault_height);
    let metrics = try_join_all(network.ledger.nodes.iter().map(NodeClient::get_metrics))
        .await
        .unwrap()
        .concat();
    let series = r#"basalt_omitted_chunks_total{cause="no_quorum"} "#;
    assert!(metrics.lines().filter_map(|line| line.strip_prefix(series)).any(|count| count != "0"));
}

#[tokio::test]
async fn keeps_every_balance_after_all_nodes_are_killed_or_stopped() {
    let mut network =
        Network::start(NetworkOptions { account_count: 20, ..Default::default() }).await;
    join_all((0..20).map(|from| network.ledger.send_transfer(from, (from + 1) % 20, from + 1)))
        .await;

    network.kill_nodes(network.list_node_indexes());
    network.start_nodes(network.list_node_indexes()).await;

    let mut expected = [-1; 20];
    expected[0] = 19;
    assert_eq!(network.ledger.get_balance_changes(0..20).await, expected);
    network.ledger.send_transfer(0, 1, 19).await;

    network.stop_all_nodes().await;
    network.start_nodes(network.list_node_indexes()).await;

    expected[..2].copy_from_slice(&[0, 18]);
    assert_eq!(network.ledger.get_balance_changes(0..20).await, expected);
    network.workspace.run_command("audit --network net/network.json");
}

#[tokio::test]
async fn finalizes_transfers_throughout_rolling_restart() {
    let mut network = Network::start(NetworkOptions::default()).await;
    let ledger = Ledger::open(&network.workspace.resolve_path("net/network.json"));
    let (transfer_count, is_finished) = (Cell::new(0), Cell::new(false));
    let send_transfers = async {
        while !is_finished.get() {
            ledger.send_transfer(0, 1, 1).await;
            transfer_count.update(|count| count + 1);
        }
    };
    let restart_nodes = async {
        for node_index in network.list_node_indexes() {
            network.stop_node(node_index).await;
            network.ledger.wait_for_blocks(1).await;
            network.start_nodes([node_index]).await;
        }
        is_finished.set(true);
    };
    tokio::join!(send_transfers, restart_nodes);

    assert!(transfer_count.get() > 1);
    assert_eq!(
        ledger.get_balance_changes([0, 1]).await,
        [-transfer_count.get(), transfer_count.get()]
    );
}

#[tokio::test]
async fn resumes_after_vote_reset_when_over_a_third_of_stake_loses_its_disks() {
    let mut network = Network::start(NetworkOptions::default()).await;
    network.ledger.send_transfer(0, 1, 5).await;
    network.ledger.wait_for_blocks(2).await;
    let spec = network.ledger.spec.clone();
    let mut targets = Vec::new();
    for shard in spec.iter_shards() {
        let mut replicas = spec.genesis_placement().get_replicas(shard).to_vec();
        replicas.sort_by_key(|&id| spec.genesis_validators().get_validator(id).stake);
        targets.extend(replicas.split_off(2));
    }
    assert!(
        3 * spec.genesis_validators().sum_stake(targets.iter().copied())
            > spec.genesis_validators().total_stake()
    );

    let targets: Vec<usize> = targets.into_iter().map(ValidatorId::as_index).collect();
    network.kill_nodes(targets.clone());
    for &target in &targets {
        fs::remove_dir_all(network.workspace.resolve_path(&network.get_home(target)).join("data"))
            .unwrap();
        network.spawn_node(target);
    }
    wait_until("the chain has halted and all validators have its head", async || {
        let statuses = network.ledger.nodes.iter().map(NodeClient::get_node_status);
        let Ok(statuses) = try_join_all(statuses).await else { return false };
        assert!(targets.iter().all(|&target| !statuses[target].is_ready));
        let height = statuses[0].head_height;
        let query = HeadQuery { min_height: Some(height.next()), timeout_ms: Some(3000) };
        statuses.iter().all(|status| status.head_height == height)
            && !network.ledger.nodes[0].get_head(query).await.is_ok_and(|head| head.height > height)
    })
    .await;

    network.workspace.run_command("snapshot export --network net/network.json --dir backup");
    network.stop_all_nodes().await;
    crate::network_restore::restart_validators(&mut network, "backup");
    network.start_nodes(network.list_node_indexes()).await;

    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-12, 12]);
}
