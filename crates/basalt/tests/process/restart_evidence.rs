//! What the recovery commands conclude from homes, backups and trust files that are old or incomplete.

use std::fs;

use basalt_protocol::read_vote_height;
use basalt_types::{AccountId, Height, ShardId};
use serde_json::Value;

use crate::epochs::NETWORK;
use crate::harness::{Network, NetworkOptions, open_store, wait_until};
use crate::network_restore::*;

pub fn has_vote_record(network: &Network, home: &str) -> bool {
    read_vote_height(&open_store(&network.workspace.resolve_path(home))).unwrap().is_some()
}

/// Saves `home` as `name`, without its data.
pub fn save_home(network: &Network, home: &str, name: &str) {
    copy_directory(network, home, name);
    for entry in fs::read_dir(network.workspace.resolve_path(name)).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("data") {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
}

pub fn replace_home(network: &Network, home: &str, name: &str) {
    fs::remove_dir_all(network.workspace.resolve_path(home)).unwrap();
    copy_directory(network, name, home);
}

pub fn read_last_height(network: &Network, backup: &str) -> Height {
    let manifest = network.workspace.read_file(&format!("{backup}/manifest.json"));
    Height(manifest.parse::<Value>().unwrap()["last_height"].as_u64().unwrap())
}

/// Returns the paths in `home` whose names start with `prefix`, separated by spaces.
pub fn list_paths(network: &Network, home: &str, prefix: &str) -> String {
    let entries = fs::read_dir(network.workspace.resolve_path(home)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let paths = names.filter(|name| name.starts_with(prefix)).map(|name| format!("{home}/{name}"));
    Vec::from_iter(paths).join(" ")
}

/// Returns the new account of shard 0, and the public key that it has.
pub fn open_account(network: &Network, name: &str) -> (String, String) {
    let key = network.workspace.run_command(&format!("key generate {name}.key"));
    let opening = format!("account open {NETWORK} --shard 0 --public-key {key}");
    (network.workspace.run_command(&opening).trim().into(), key.trim().into())
}

#[tokio::test]
async fn a_restored_home_gets_no_empty_vote_record() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    let homes = list_homes(&network);
    save_home(&network, &homes[0], "before-approval");
    delete_data(&network, &homes[0]);
    approve_restart(&network, "restart.json", "--dir backup");
    save_home(&network, &homes[0], "after-approval");
    join_validators(&network, "restart.json", "backup");
    assert!(homes.iter().all(|home| has_vote_record(&network, home)));
    accept_restart(&mut network, "restart.json");

    let (home, workspace) = (&homes[0], &network.workspace);
    for name in ["before-approval", "after-approval"] {
        replace_home(&network, home, name);
        workspace.run_command(&format!("recovery approve restart.json --home {home}"));
        workspace.run_command(&format!("recovery join restart.json --home {home} --dir backup"));
        assert!(!has_vote_record(&network, home), "{name}");
    }
    replace_home(&network, home, "before-approval");
    workspace.run_command(&format!("validator join --home {home} --bundle net --rejoin"));
    assert!(!has_vote_record(&network, home));
    assert!(workspace.read_file(&format!("{home}/genesis.epochs.json")).contains("restarts"));
}

#[tokio::test]
async fn a_restart_from_an_older_branch_needs_the_height_above_which_it_undoes() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    let shared_height = network.ledger.wait_for_blocks(1).await;
    network.ledger.wait_for_blocks(4).await;
    export_backup(&network, "old");
    network.stop_all_nodes().await;
    copy_directory(&network, "net", "missed");
    approve_restart(&network, "first.json", &format!("--dir old --height {shared_height}"));
    join_validators(&network, "first.json", "old");
    accept_restart(&mut network, "first.json");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.wait_for_height(shared_height.saturating_add(4)).await;
    export_backup(&network, "new");
    network.stop_all_nodes().await;

    // A client that has missed the first restart learns from where it must reconcile.
    let (workspace, homes) = (&network.workspace, list_homes(&network));
    approve_restart(&network, "continued.json", "--dir new");
    let output =
        workspace.run_command("recovery accept continued.json --genesis missed/genesis.json");
    assert!(output.contains(&format!("only the blocks through {shared_height} ")), "{output}");

    workspace.run_command("recovery propose --dir old --output second.json");
    for command in [
        format!("recovery approve second.json --home {}", homes.join(" ")),
        format!("recovery join second.json --home {} --dir old", homes[0]),
        format!("recovery accept second.json {NETWORK}"),
    ] {
        let option = format!("--undo-above {shared_height}");
        workspace.assert_failure(&command, &option);
        workspace
            .assert_failure(&format!("{command} --undo-above {}", shared_height.next()), &option);
        let output = workspace.run_command(&format!("{command} {option}"));
        assert!(output.contains(&format!("only the blocks through {shared_height} ")), "{output}");
    }
}

#[tokio::test]
async fn no_command_replaces_a_restart_that_ends_a_fork_by_one_that_does_not() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    approve_restart(&network, "fork.json", "--dir backup --after-fork");
    accept_restart(&mut network, "fork.json");
    let (workspace, homes) = (&network.workspace, list_homes(&network));
    workspace.run_command("recovery propose --dir backup --output plain.json");
    let approve = format!("recovery approve plain.json --home {}", homes.join(" "));
    workspace.assert_failure(&approve, "--after-fork");
    for home in &homes {
        fs::remove_file(workspace.resolve_path(&list_paths(&network, home, "unused"))).unwrap();
    }
    workspace.run_command(&approve);
    workspace.assert_failure(&format!("recovery accept plain.json {NETWORK}"), "--after-fork");
    let join = format!("--home {} --dir backup", homes[0]);
    workspace.run_command(&format!("recovery join fork.json {join}"));
    workspace.assert_failure(&format!("recovery join plain.json {join}"), "--after-fork");
}

#[tokio::test]
async fn the_last_block_replaces_a_lost_list_of_restarts_or_a_corrupt_trust_file() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    let home = network.get_home(0);
    let trust_path = format!("{home}/genesis.epochs.json");
    network.ledger.wait_for_blocks(2).await;
    network.stop_node(0).await;
    network.workspace.write_file(&trust_path, [0; 16]);
    network.start_nodes([0]).await;

    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(0, 1, 7).await;
    export_backup(&network, "backup");
    network.stop_node(0).await;
    let workspace = &network.workspace;
    for path in ["backup/store/restarts".to_owned(), format!("{home}/data/restarts")] {
        fs::remove_file(workspace.resolve_path(&path)).unwrap();
    }
    workspace.run_command("snapshot verify --dir backup");
    let output = workspace.run_command("recovery propose --dir backup --output second.json");
    let expected = format!("keeps block {},", read_last_height(&network, "backup"));
    assert!(output.contains(&expected), "{output}");

    // Without both files, the data must not count as that of the first incarnation.
    let trust = workspace.read_file(&trust_path);
    workspace.write_file(&trust_path, [0; 16]);
    workspace.assert_failure(&format!("node --home {home}"), "by the published one");
    workspace.write_file(&trust_path, trust);
    network.start_nodes([0]).await;
}

#[tokio::test]
async fn reopen_needs_evidence_of_the_last_restart_and_continues_past_a_frozen_account() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    let (home, reopen) = (network.get_home(0), format!("recovery reopen {NETWORK}"));
    export_backup(&network, "first");
    network.ledger.select_node(0).wait_for_blocks(2).await;
    network.stop_all_nodes().await;
    restart_validators(&mut network, "first");
    network.start_nodes(list_validators(&network)).await;
    let old_data = list_paths(&network, &home, "data.before-");
    network.workspace.run_command(&format!("{reopen} --replaced-data {old_data}"));
    export_backup(&network, "second");
    let owners = ["alice", "bob"].map(|name| open_account(&network, name));
    network.stop_all_nodes().await;

    // This data ends at the restart's height only because it comes from the same backup.
    delete_data(&network, &home);
    network
        .workspace
        .run_command(&format!("snapshot restore --dir second --home {home} --offline"));
    restart_validators(&mut network, "second");
    network.start_nodes(list_validators(&network)).await;
    let (workspace, old_data) = (&network.workspace, list_paths(&network, &home, "data.before-"));
    workspace.assert_failure(&format!("{reopen} --replaced-data {old_data}"), "no undone opening");

    workspace.run_command(&format!("{reopen} --reserve 2"));
    let rows = owners.clone().map(|(account, key)| format!("{account},{key}\n"));
    workspace.write_file("issued.csv", format!("account,public_key\n{}", rows.concat()));
    workspace.run_command(&format!("account freeze {} {NETWORK}", owners[0].0));
    let output = workspace.create_command(&format!("{reopen} --accounts issued.csv")).output();
    let output = output.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(stdout.contains("1 of 2 listed") && stderr.contains(&owners[0].0), "{output:?}");
}

#[tokio::test]
async fn reopen_reserves_a_number_that_the_operators_list_lacks() {
    assert!(is_unlisted_number_reserved(3).await);
}

/// Nothing that is left shows the number.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn reopen_reserves_an_unlisted_number_although_all_disks_are_lost() {
    assert!(is_unlisted_number_reserved(4).await, "known issue: the number has two owners");
}

async fn is_unlisted_number_reserved(lost_disk_count: usize) -> bool {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    let (account, _) = open_account(&network, "alice");
    network.ledger.select_node(3).wait_for_blocks(2).await;
    network.stop_all_nodes().await;
    (0..lost_disk_count).for_each(|index| delete_data(&network, &network.get_home(index)));
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.workspace.write_file("issued.csv", "account,public_key\n");
    network.workspace.run_command(&format!("recovery reopen {NETWORK} --accounts issued.csv"));
    open_account(&network, "mallory").0 != account
}

#[tokio::test]
async fn a_default_restart_lists_an_undone_freeze_and_pauses_until_it_is_repeated() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    let freeze = format!("account freeze 10 {NETWORK}");
    network.workspace.run_command(&freeze);
    network.ledger.wait_for_blocks(2).await;
    network.stop_all_nodes().await;
    let (workspace, homes) = (&network.workspace, list_homes(&network));
    workspace.run_command("recovery propose --dir backup --output restart.json");
    workspace.run_command(&format!("recovery approve restart.json --home {}", homes.join(" ")));
    let paths = homes.iter().map(|home| list_paths(&network, home, "undone-"));
    let lists = paths.filter(|path| !path.is_empty()).map(|path| workspace.read_file(&path));
    assert!(lists.collect::<String>().contains(",freeze,BP"));
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    let restart = network.ledger.spec.restarts()[0].restart;
    assert_eq!(restart.resume_height, restart.height.saturating_add(62));
}

#[tokio::test]
async fn a_shard_without_replicas_stalls_no_other_shard_after_a_restart() {
    let init_arguments = FAST_BLOCKS;
    let options = NetworkOptions {
        validator_count: 12,
        shard_count: 4,
        init_arguments,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let spec = network.ledger.spec.clone();
    let get_replicas = |shard| spec.genesis_placement().get_replicas(shard).to_vec();
    let sum_stake = |shard| spec.genesis_validators().sum_stake(get_replicas(shard));
    let absent_shard = spec.iter_shards().min_by_key(|&shard| sum_stake(shard)).unwrap();
    let absent = get_replicas(absent_shard);
    let running = Vec::from_iter(
        list_validators(&network).filter(|&index| absent.iter().all(|id| id.as_index() != index)),
    );
    let count_running =
        |&shard: &ShardId| get_replicas(shard).iter().filter(|id| !absent.contains(id)).count();
    let destination = spec.iter_shards().max_by_key(count_running).unwrap();
    export_backup(&network, "outdated");
    // The restart keeps the debit's block, whose batch is still in the destination's inbox.
    let status = network.ledger.send_transfer(absent_shard.0.into(), destination.0.into(), 5).await;
    let height = status.debit_height.unwrap();
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    approve_restart(&network, "restart.json", &format!("--dir backup --height {height}"));
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    network.start_nodes(running.clone()).await;
    let node = &network.ledger.nodes[running[0]];
    wait_until("the destination has applied its inbox", async || {
        node.list_shards(Default::default()).await.is_ok_and(|listing| {
            let shard = &listing.shards[destination.as_index()];
            shard.inbox_credit_count == 0 && shard.last_chunk_height > height.saturating_add(12)
        })
    })
    .await;

    let (workspace, shard_count) = (&network.workspace, spec.shard_count());
    let account = AccountId::from_leaf_index(
        destination,
        spec.genesis().shards[destination.as_index()].account_count,
        shard_count,
    );
    let key = workspace.run_command("key generate owner.key");
    workspace.write_file("issued.csv", format!("account,public_key\n{account},{key}"));
    let reopen = format!("recovery reopen {NETWORK} --accounts issued.csv");
    workspace.assert_failure(&reopen, &format!("shard {absent_shard} is unavailable"));
    workspace.run_command(&format!("account close {account} --key owner.key {NETWORK}"));

    // No endorser has the chunks between the outdated backup and the restart.
    let is_replica = |index: usize| network.ledger.file.nodes[index].shards.contains(&absent_shard);
    let home =
        network.get_home(list_validators(&network).find(|&index| is_replica(index)).unwrap());
    delete_data(&network, &home);
    let restore = format!("snapshot restore --dir outdated --home {home}");
    network.workspace.assert_failure(&restore, &format!("shard {absent_shard} lacks heights"));
}

#[tokio::test]
async fn an_undone_opening_gets_no_second_number_under_a_successor_of_its_id() {
    let mut network =
        start_small_network("--block-interval-ms 250 --payment-id-window-ms 10000").await;
    export_backup(&network, "backup");
    let payment_id = network.ledger.create_client().create_opening_id(ShardId(0)).await.unwrap();
    let key = network.workspace.run_command("key generate owner.key");
    let opening = format!(
        "account open {NETWORK} --public-key {key} --payment-id {payment_id} --use-successor"
    );
    network.workspace.run_command(&opening);
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.workspace.run_command(&format!("recovery reopen {NETWORK} --reserve 1"));
    let client = network.ledger.create_client();
    let successor_ms = network.ledger.spec.restarts()[0].restart.created_ms + 12_000;
    wait_until("the id's successor is dated after the restart", async || {
        client.get_chain_time_ms().await.is_ok_and(|time_ms| time_ms > successor_ms)
    })
    .await;
    network.workspace.assert_failure(&opening, &format!("{payment_id} precedes a restart"));
}

#[tokio::test]
async fn reopen_covers_the_numbers_that_the_blocks_of_the_old_data_lack() {
    let mut network = start_small_network("--block-interval-ms 250 --observer 127.0.0.1").await;
    let home = network.get_home(4);
    export_backup(&network, "backup");
    network.ledger.select_node(4).wait_for_blocks(3).await;
    network.stop_node(4).await;
    let (account, _) = open_account(&network, "alice");
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network
        .workspace
        .run_command(&format!("recovery reopen {NETWORK} --replaced-data {home}/data"));
    assert_ne!(open_account(&network, "mallory").0, account);
}

#[tokio::test]
async fn an_approval_from_a_copy_of_the_keys_gives_that_copy_no_empty_vote_record() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    save_home(&network, &network.get_home(0), "spare");
    let workspace = &network.workspace;
    let lock_path = basalt_config::Home::new(workspace.resolve_path("spare")).lock_path();
    fs::remove_file(lock_path).unwrap();
    workspace.run_command("recovery propose --dir backup --output restart.json");
    let homes = list_homes(&network)[1..].join(" ");
    workspace.run_command(&format!("recovery approve restart.json --home spare {homes}"));
    join_validators(&network, "restart.json", "backup");
    assert!(has_vote_record(&network, &network.get_home(0)));
    workspace.run_command("recovery join restart.json --home spare --dir backup");
    assert!(!has_vote_record(&network, "spare"));
}

#[tokio::test]
async fn two_complete_homes_of_one_key_get_only_one_empty_vote_record() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    save_home(&network, &network.get_home(0), "spare");
    let (workspace, homes) = (&network.workspace, list_homes(&network)[1..].join(" "));
    workspace.run_command("recovery propose --dir backup --output restart.json");
    workspace.run_command(&format!("recovery approve restart.json --home spare {homes}"));
    join_validators(&network, "restart.json", "backup");
    workspace.run_command("recovery join restart.json --home spare --dir backup");
    assert!(has_vote_record(&network, "spare"));
    assert!(!has_vote_record(&network, &network.get_home(0)));
}

/// Nothing offline connects the two files.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn separately_approved_files_give_one_key_only_one_empty_vote_record() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    let (workspace, homes) = (&network.workspace, list_homes(&network));
    copy_directory(&network, &homes[0], "spare");
    workspace.run_command("recovery propose --dir backup --output first.json");
    workspace.write_file("second.json", workspace.read_file("first.json"));
    let other_homes = homes[1..].join(" ");
    for (name, home) in [("first.json", homes[0].as_str()), ("second.json", "spare")] {
        workspace.run_command(&format!("recovery approve {name} --home {home} {other_homes}"));
        workspace.run_command(&format!("recovery join {name} --home {home} --dir backup"));
    }
    assert!(has_vote_record(&network, &homes[0]));
    assert!(!has_vote_record(&network, "spare"), "known issue: the key can sign twice");
}

#[tokio::test]
async fn merged_approvals_of_two_homes_of_one_key_give_one_empty_vote_record() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    let (workspace, homes) = (&network.workspace, list_homes(&network));
    copy_directory(&network, &homes[0], "spare");
    workspace.run_command("recovery propose --dir backup --output restart.json");
    for (name, home) in [("first", homes[0].as_str()), ("second", "spare"), ("late", &homes[3])] {
        workspace.write_file(name, workspace.read_file("restart.json"));
        workspace.run_command(&format!("recovery approve {name} --home {home}"));
    }
    let approve = format!("recovery approve restart.json --home {} {}", homes[1], homes[2]);
    workspace.run_command(&format!("{approve} --merge first second"));
    // A key outside of the quorum may have joined already, with its old vote record.
    workspace.run_command(&format!("{approve} --merge late"));
    copy_directory(&network, &homes[3], "late-spare");
    delete_data(&network, &homes[3]);
    delete_data(&network, &homes[0]);
    for (home, expected) in
        [(homes[0].as_str(), true), ("spare", false), (&homes[3], false), ("late-spare", true)]
    {
        workspace.run_command(&format!("recovery join restart.json --home {home} --dir backup"));
        assert_eq!(has_vote_record(&network, home), expected, "{home}");
    }
}

#[tokio::test]
async fn reopen_needs_evidence_of_a_restart_that_another_has_replaced() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "first");
    copy_directory(&network, "first", "second");
    let (account, _) = open_account(&network, "alice");
    for backup in ["first", "second"] {
        network.ledger.select_node(1).wait_for_blocks(3).await;
        network.stop_all_nodes().await;
        if backup == "first" {
            delete_data(&network, &network.get_home(0));
        }
        restart_validators(&mut network, backup);
        network.start_nodes(list_validators(&network)).await;
    }
    let [partial, complete] = [0, 1].map(|index| {
        let old_data = list_paths(&network, &network.get_home(index), "data.before-");
        format!("recovery reopen {NETWORK} --replaced-data {old_data}")
    });
    network.workspace.assert_failure(&partial, "no undone opening");
    network.workspace.run_command(&complete);
    assert_ne!(open_account(&network, "mallory").0, account);
}

#[tokio::test]
async fn reopen_returns_an_account_after_a_fork_with_a_backup_that_lacks_the_history() {
    let mut network = start_small_network("--block-interval-ms 100").await;
    network.ledger.wait_for_height(Height(150)).await;
    network
        .workspace
        .run_command(&format!("snapshot export {NETWORK} --dir backup --skip-history"));
    let (account, key) = open_account(&network, "alice");
    network.stop_all_nodes().await;
    approve_restart(&network, "restart.json", "--dir backup --after-fork");
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    network.start_nodes(list_validators(&network)).await;
    network.workspace.write_file("issued.csv", format!("account,public_key\n{account},{key}\n"));
    let old_data = list_paths(&network, &network.get_home(0), "data.before-");
    let output = network.workspace.run_command(&format!(
        "recovery reopen {NETWORK} --replaced-data {old_data} --accounts issued.csv --reserve 0"
    ));
    assert!(output.contains("1 of 1 listed"), "{output}");
}

#[tokio::test]
async fn the_replaced_key_of_a_treasury_can_only_repeat_its_rotation() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    let treasury = network.ledger.spec.genesis().currencies[0].treasury;
    let rotate = |name| format!("account rotate-key {treasury} --new-key {name}.key {NETWORK}");
    let transfer = format!("transfer {NETWORK} --from {treasury} --to 1 --amount 1");
    for name in ["owner", "thief"] {
        network.workspace.run_command(&format!("key generate {name}.key"));
    }
    network.workspace.run_command(&rotate("owner"));
    let shard = network.ledger.spec.get_shard(treasury);
    let is_replica = |&index: &usize| network.ledger.file.nodes[index].shards.contains(&shard);
    let survivor = list_validators(&network).find(is_replica).unwrap();
    network.ledger.select_node(survivor).wait_for_blocks(3).await;
    network.stop_all_nodes().await;
    // The other replicas learn of the change from the restart's file.
    for index in list_validators(&network).filter(|&index| index != survivor) {
        delete_data(&network, &network.get_home(index));
    }
    // The second restart has no data with the change.
    for name in ["first.json", "second.json"] {
        approve_restart(&network, name, "--dir backup --pause-blocks 1");
        join_validators(&network, name, "backup");
        accept_restart(&mut network, name);
    }
    network.start_nodes(list_validators(&network)).await;
    network.ledger.send_transfer(0, 1, 7).await;
    for command in [transfer.clone(), rotate("thief")] {
        let output = network.workspace.create_command(&format!("{command} --timeout 4")).output();
        assert_eq!(output.as_ref().unwrap().status.code(), Some(3), "{output:?}");
    }
    network.workspace.run_command(&rotate("owner"));
    network.workspace.run_command(&format!("{transfer} --key owner.key"));
}

/// Nothing that is left shows the rotation.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn the_replaced_key_of_a_treasury_pays_nothing_although_all_disks_are_lost() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    let (workspace, treasury) =
        (&network.workspace, network.ledger.spec.genesis().currencies[0].treasury);
    workspace.run_command("key generate owner.key");
    workspace.run_command(&format!("account rotate-key {treasury} --new-key owner.key {NETWORK}"));
    network.stop_all_nodes().await;
    list_homes(&network).iter().for_each(|home| delete_data(&network, home));
    approve_restart(&network, "restart.json", "--dir backup --pause-blocks 1");
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    network.start_nodes(list_validators(&network)).await;
    let transfer = format!("transfer {NETWORK} --from {treasury} --to 1 --amount 1");
    let output = network.workspace.create_command(&transfer).output().unwrap();
    assert!(!output.status.success(), "known issue: the old key pays");
}
