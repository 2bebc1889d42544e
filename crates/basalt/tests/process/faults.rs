//! Killed and restarted nodes cost time, and never change a balance.

use std::{cell::Cell, fs};

use basalt_api::TransactionState;
use basalt_chain::Duties;
use basalt_types::{Block, Height, Round, ShardId, ValidatorId};
use futures::future::join_all;

use crate::harness::{ChainFollower, Ledger, Network, NetworkOptions, wait_for_value};

const SOURCE_SHARD: ShardId = ShardId(0);
/// A kill can come too late for its height, in which case it is repeated at a later one.
const MAX_KILL_ATTEMPT_COUNT: i64 = 10;

/// Submits a transfer from [`SOURCE_SHARD`] and kills the validator that `select_victim` picks for
/// the next height, until `has_effect` holds for the block of that height. Asserts that each transfer
/// is applied once while the victim is down. Returns that height and the last debit height.
async fn kill_validator_on_duty(
    network: &mut Network,
    select_victim: impl Fn(&Duties) -> Option<ValidatorId>,
    has_effect: impl Fn(&Block, ValidatorId) -> bool,
) -> (Height, Height) {
    let mut chain = ChainFollower::new(&network.ledger);
    for transfer_count in 1..=MAX_KILL_ATTEMPT_COUNT {
        let ledger = &network.ledger;
        let transfer = ledger.sign_transfer(0, 1, 1).await;
        let victim = wait_for_value("a height has a suitable victim", async || {
            chain.sync_to_head(ledger).await;
            select_victim(&chain.get_next_duties())
        })
        .await;
        network.kill_nodes([victim.as_index()]);

        let ledger = &network.ledger;
        let (status, block) =
            tokio::join!(ledger.submit_transaction(&transfer), chain.apply_next_block(ledger));
        assert_eq!(status.state, TransactionState::Credited);
        network.start_nodes([victim.as_index()]).await;
        // Every replica gets a turn as producer, in which it could apply the transfer again.
        network.ledger.wait_for_blocks(6).await;
        let changes =
            network.ledger.select_node(victim.as_index()).get_balance_changes([0, 1]).await;
        assert_eq!(changes, [-transfer_count, transfer_count]);
        if has_effect(&block, victim) {
            return (block.header.height, status.debit_height.unwrap());
        }
    }
    panic!("none of {MAX_KILL_ATTEMPT_COUNT} kills affected its block");
}

fn omits_source_chunk(block: &Block, _victim: ValidatorId) -> bool {
    block.body.find_chunk(SOURCE_SHARD).is_none()
}

#[tokio::test]
async fn finalizes_transfer_after_block_producer_is_killed() {
    let mut network = Network::start(NetworkOptions::default()).await;
    let select_proposer = |duties: &Duties| Some(duties.get_proposer(Round(0)));
    let has_substitute = |block: &Block, victim| block.header.proposer != victim;
    let (fault_height, debit_height) =
        kill_validator_on_duty(&mut network, select_proposer, has_substitute).await;
    assert!(debit_height >= fault_height);
}

#[tokio::test]
async fn finalizes_transfer_after_chunk_producer_is_killed() {
    let mut network = Network::start(NetworkOptions::default()).await;
    let select_producer = |duties: &Duties| Some(duties.get_chunk_producer(SOURCE_SHARD));
    let (fault_height, debit_height) =
        kill_validator_on_duty(&mut network, select_producer, omits_source_chunk).await;
    assert!(debit_height > fault_height);
}

#[tokio::test]
async fn omits_chunk_short_of_quorum_and_applies_its_transfer_later_once() {
    // A committee of 3 seats needs all of them, while consensus survives the loss of any validator.
    let init_arguments = "--seats 3 --unsafe-committees";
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
}

#[tokio::test]
async fn keeps_every_balance_after_all_nodes_are_killed() {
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
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [0, 18]);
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
    let mut victims = Vec::new();
    for shard in spec.iter_shards() {
        let mut replicas = spec.get_replicas(shard).to_vec();
        replicas.sort_by_key(|&id| spec.get_validator(id).stake);
        victims.extend(replicas.split_off(2));
    }
    assert!(3 * spec.sum_stake(victims.iter().copied()) > spec.total_stake());

    let victims: Vec<usize> = victims.into_iter().map(ValidatorId::as_index).collect();
    network.kill_nodes(victims.clone());
    for &victim in &victims {
        let home = network.get_home(victim);
        let command =
            format!("validator unsafe-reset-votes --home {home} --accept-double-signing-risk");
        network.workspace.assert_failure(&command, "has an intact vote record");
        fs::remove_dir_all(network.workspace.resolve_path(&home).join("data")).unwrap();
        network.workspace.run_command(&command);
    }
    network.start_nodes(victims).await;

    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-12, 12]);
}
