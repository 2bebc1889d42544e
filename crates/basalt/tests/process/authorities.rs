//! Freezes, recoveries, closures, key sets and proposals against real nodes.

use basalt_api::{
    AccountQuery, ErrorCode, SubmitRequest, TransactionJson, TransactionQuery, TransactionState,
    WaitStage,
};
use basalt_client::{NodeError, Proposal};
use basalt_types::{
    AccountChange, AccountId, Height, Operation, ReplayKey, Sequence, SignedTransaction,
    Transaction,
};
use serde_json::{Value, json};

use crate::harness::{Ledger, Network, NetworkOptions, Workspace, wait_until};
use crate::network_restore::{activate_change, export_backup, restart_validators};
use crate::payouts::{Fault, start_faulty_node};
use crate::wallet::{NETWORK, assert_failure, assert_unknown, run_json};

const OWNER: AccountId = AccountId(4);

pub async fn start_network() -> Network {
    let init_arguments = "--block-interval-ms 200 --recovery-delay-ms 6000";
    Network::start(NetworkOptions { init_arguments, ..NetworkOptions::default() }).await
}

/// Checks that every node, with or without the sender's shard, refuses `signed` with `expected`.
pub async fn assert_refused(ledger: &Ledger, signed: &SignedTransaction, expected: ErrorCode) {
    let client = ledger.create_client();
    let transaction = TransactionJson::from_signed(client.spec(), signed);
    let request = SubmitRequest { chain_id: *client.spec().chain_id(), transaction };
    let query =
        TransactionQuery { min_height: client.get_head_height().await.ok(), ..Default::default() };
    for node in &ledger.nodes {
        wait_until("the refusal is final", async || {
            match node.submit_transaction(&request, query).await {
                Err(NodeError::Problem(problem)) if !problem.retryable => {
                    assert_eq!(problem.code, expected, "{problem}");
                    true
                }
                result => {
                    assert!(result.is_err(), "{result:?}");
                    false
                }
            }
        })
        .await;
    }
}

/// Returns the kind and the height of each event of [`OWNER`].
pub fn list_events(workspace: &Workspace) -> Vec<(String, Height)> {
    let height = &run_json(workspace, "status")["height"];
    let lines =
        workspace.run_command(&format!("events --from-height 1 --to-height {height} {NETWORK}"));
    let events = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let own = events.filter(|event| event["account"] == json!(OWNER));
    own.map(|event| {
        (event["kind"].as_str().unwrap().into(), Height(event["height"].as_u64().unwrap()))
    })
    .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn freezes_recovers_and_closes_an_account_once_and_passes_the_audit() {
    let network = start_network().await;
    let (workspace, ledger, client) =
        (&network.workspace, &network.ledger, network.ledger.create_client());
    let [new_key, other_key] =
        ["new", "other"].map(|name| workspace.run_command(&format!("key generate {name}.key")));
    let [request, completion] = ["request", "complete"]
        .map(|step| format!("account {step}-recovery 4 --public-key {new_key}"));
    let treasury = client.spec().genesis().currencies[0].treasury;
    assert_failure(workspace, &request, "is not frozen");
    assert_failure(workspace, &format!("account freeze {treasury}"), "which cannot be frozen");
    assert_failure(workspace, "account freeze 4 --key new.key", "the signing key has public key");
    assert_failure(workspace, "account freeze 999999", "has not been opened");
    let freeze = Operation::ChangeAccount { account: OWNER, change: AccountChange::Freeze };
    let other_secret = basalt_files::DerivedKeys::new(1).derive_account_key(AccountId(6));
    assert_refused(
        ledger,
        &ledger.sign_operation(AccountId(6), &other_secret, freeze).await,
        ErrorCode::NotPermitted,
    )
    .await;

    let [freeze_id, payment_id, completion_id] = [
        client.create_payment_id().await.unwrap(),
        client.create_payment_id().await.unwrap(),
        client.create_payment_id().await.unwrap(),
    ];
    let freeze = format!("account freeze 4 --payment-id {freeze_id}");
    let receipt = run_json(workspace, &freeze);
    let payment = format!("transfer --from 4 --to 5 --amount 1 --payment-id {payment_id}");
    assert_failure(workspace, &payment, "is frozen");
    assert_refused(ledger, &ledger.sign_transfer(4, 5, 1).await, ErrorCode::AccountFrozen).await;
    assert_failure(workspace, "pay --leg 6,5,USD,1 --leg 4,5,USD,1", "is frozen");
    run_json(workspace, "transfer --from 5 --to 4 --amount 2");
    let saved = workspace.run_command(&format!(
        "receipt save {} --output freeze.json {NETWORK}",
        receipt["id"].as_str().unwrap()
    ));
    assert!(saved.starts_with(&format!("Freeze of {OWNER}: applied")), "{saved}");

    let completion = format!("{completion} --payment-id {completion_id}");
    assert_failure(workspace, &completion, "has no requested recovery");
    run_json(workspace, &request);
    assert_failure(
        workspace,
        &format!("account complete-recovery 4 --public-key {other_key}"),
        "has other keys",
    );
    let recovery = ledger.get_account(OWNER).await.recovery.unwrap();
    wait_until("the recovery is due", async || {
        client.get_head_height().await.is_ok_and(|height| height >= recovery.due_height)
            && client.get_verified_timestamp_ms() >= recovery.due_time_ms
    })
    .await;
    // No refusal has used a payment id, and the repeated freeze has no effect.
    for (command, is_repeat) in [(&completion, false), (&completion, true), (&freeze, true)] {
        assert_eq!(run_json(workspace, command)["is_repeat"], is_repeat, "{command}");
    }
    assert_failure(workspace, &payment, "the signing key has public key");
    run_json(workspace, &format!("{payment} --key new.key"));

    run_json(workspace, "account close 5 --as-controller");
    assert_eq!(run_json(workspace, &format!("{payment} --key new.key"))["is_repeat"], true);
    workspace.write_file("rows.csv", "to,amount,currency\n7,1,USD\n5,1,USD\n");
    let payout = "payout rows.csv --from 6 --payout-id wages";
    for command in ["transfer --from 6 --to 5 --amount 1", "pay --leg 6,5,USD,1", payout] {
        assert_failure(workspace, command, &format!("account {} is closed", AccountId(5)));
    }
    run_json(workspace, "account reopen 5");
    run_json(workspace, payout);

    let events = list_events(workspace);
    let kinds = Vec::from_iter(events.iter().map(|(kind, _)| kind.as_str()));
    assert_eq!(kinds, ["frozen", "credit", "recovery_requested", "recovered", "debit"]);
    for (index, &(_, height)) in events.iter().enumerate() {
        for proof in [None, Some(true)] {
            let past = ledger
                .read_account(
                    OWNER,
                    AccountQuery { height: Some(height), proof, ..Default::default() },
                )
                .await;
            let is_new_key = new_key.contains(&past.public_key.to_string());
            assert_eq!(
                (past.is_frozen, past.recovery.is_some(), is_new_key),
                (index < 3, index == 2, index >= 3),
                "event {index}"
            );
        }
    }
    workspace.run_command(&format!("audit {NETWORK}"));
    workspace.run_command(&format!("trial-balance {NETWORK} --output trial.csv"));
}

#[tokio::test(flavor = "multi_thread")]
async fn executes_the_offline_approvals_of_a_proposal_once() {
    let network = start_network().await;
    let (workspace, ledger, client) =
        (&network.workspace, &network.ledger, network.ledger.create_client());
    let [first, second, third, _] =
        ["a", "b", "c", "x"].map(|name| workspace.run_command(&format!("key generate {name}.key")));
    let set_keys = format!(
        "account set-keys 4 --public-key {first} --public-key {second} --public-key {third}"
    );
    assert_failure(workspace, &set_keys, "--threshold is required");
    assert_failure(workspace, &format!("{set_keys} --threshold 4"), "threshold is 4");
    run_json(workspace, &format!("{set_keys} --threshold 2"));
    let transfer = "transfer --from 4 --to 5 --amount";
    assert_failure(
        workspace,
        &format!("{transfer} 1 --key a.key --key a.key"),
        "requires 2 of its keys",
    );
    assert_failure(
        workspace,
        &format!("{transfer} 1 --key a.key --key x.key"),
        "is not among the keys",
    );
    assert_refused(ledger, &ledger.sign_transfer(4, 5, 1).await, ErrorCode::InvalidSignature).await;
    run_json(workspace, &format!("{transfer} 1 --key c.key --key a.key --key b.key"));

    run_json(workspace, &format!("{transfer} 20 --propose order.json"));
    run_json(workspace, &format!("{transfer} 300 --propose rival.json"));
    run_json(
        workspace,
        "pay --leg 4,5,USD,4000 --leg 6,5,USD,50000 --propose next.json --sequence 1",
    );
    assert_failure(workspace, &format!("{transfer} 1 --propose order.json"), "may hold approvals");
    workspace.write_file("copy.json", workspace.read_file("order.json"));
    let build_approval = |file, key| {
        format!("proposal approve {file}.json --key {key}.key --genesis net/genesis.json")
    };
    workspace.assert_failure(&build_approval("order", "x"), "is not among the keys");
    for (file, key) in [
        ("order", "a"),
        ("copy", "c"),
        ("rival", "a"),
        ("rival", "b"),
        ("next", "b"),
        ("next", "c"),
    ] {
        workspace.run_command(&build_approval(file, key));
    }
    let terms = workspace.run_command("proposal show order.json --genesis net/genesis.json");
    assert!(
        terms.starts_with(&format!("Transfer of 20.00 USD from {OWNER}"))
            && terms.contains("1 of the 2"),
        "{terms}"
    );
    workspace.write_file(
        "altered.json",
        workspace.read_file("order.json").replace("\"2000\"", "\"9000\""),
    );
    workspace.assert_failure(&build_approval("altered", "b"), "does not cover these terms");
    assert_failure(workspace, "proposal submit order.json", "requires 2 of its keys");
    assert_failure(workspace, "proposal submit order.json rival.json", "different proposals");
    assert_failure(
        workspace,
        "proposal submit next.json",
        &format!("account {} requires 1", AccountId(6)),
    );
    run_json(workspace, "proposal approve next.json --account 6");
    assert_unknown(workspace, "proposal submit next.json", "must execute first");

    // Concurrent submitters choose different expiry heights, and so different ids.
    let [mut proposal, copy] = ["order.json", "copy.json"]
        .map(|name| serde_json::from_str::<Proposal>(&workspace.read_file(name)).unwrap());
    proposal.merge(client.spec(), &copy).unwrap();
    let receipts =
        futures::future::try_join_all([(); 4].map(|()| client.submit_proposal(&proposal)))
            .await
            .unwrap();
    assert!(receipts.iter().all(|receipt| receipt.id == receipts[0].id), "{receipts:?}");
    assert_failure(workspace, "proposal submit rival.json", "which is another proposal");
    run_json(workspace, "proposal submit next.json");
    run_json(workspace, "account rotate-key 4 --new-key x.key --key a.key --key b.key");
    let repeat = run_json(workspace, "proposal submit order.json copy.json");
    assert_eq!((&repeat["id"], &repeat["is_repeat"]), (&json!(receipts[0].id), &json!(true)));
    assert_eq!(ledger.get_balance(5, "USD").await, 1_000_000_000 + 5_402_100);
    let account = ledger.get_account(OWNER).await;
    assert_eq!((account.keys, account.sequence), (None, 2));
    workspace.run_command(&format!("audit {NETWORK}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_under_new_controllers_gets_its_first_outcome() {
    let network = start_network().await;
    let (workspace, client) = (&network.workspace, network.ledger.create_client());
    let payment_id = client.create_payment_id().await.unwrap();
    let unfreeze = format!("account unfreeze 4 --payment-id {payment_id}");
    let first_id = run_json(workspace, &unfreeze)["id"].take();
    run_json(workspace, "account freeze 4");
    let [first, second] = [10, 11].map(AccountId);
    activate_change(&network, "change.json", &format!("--set-controllers {first},{second}")).await;

    assert_eq!(run_json(workspace, &unfreeze)["id"], first_id);
    let sender = basalt_client::Sender::new(first, basalt_types::SecretKey::from_seed(&[1; 32]));
    let operation = Operation::ChangeAccount { account: OWNER, change: AccountChange::Unfreeze };
    let repeat = client.execute_payment(&sender, payment_id, operation.clone()).await.unwrap();
    assert_eq!(json!(repeat.id), first_id);
    let repeat = client.execute_order(&sender, payment_id, operation, |_| {}).await.unwrap();
    assert_eq!(json!(repeat.id), first_id);
    assert!(network.ledger.get_account(OWNER).await.is_frozen);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_replaces_the_controllers() {
    let network = start_network().await;
    let (workspace, client) = (&network.workspace, network.ledger.create_client());
    let key = workspace.run_command("key generate thief.key");
    run_json(workspace, "account freeze 4");
    run_json(workspace, &format!("account request-recovery 4 --public-key {key}"));
    let propose = |accounts: [u64; 2]| {
        let [first, second] = accounts.map(AccountId);
        format!("change propose --output change.json --set-controllers {first},{second}")
    };
    assert_failure(workspace, &propose([10, 12]), "expected an opened account of that shard");
    assert_failure(workspace, &propose([4, 11]), "is frozen, and a role does not lift a freeze");
    let edits = workspace.run_command(&format!("{} {NETWORK}", propose([11, 10])));
    assert!(edits.contains("after 6000 ms"), "{edits}");
    for node_index in network.list_node_indexes() {
        workspace.run_command(&format!(
            "change approve change.json --home {}",
            network.get_home(node_index)
        ));
    }
    workspace.run_command(&format!("change submit change.json {NETWORK}"));
    client.wait_for_height(client.get_head_height().await.unwrap().next()).await.unwrap();

    let state = client.get_account(OWNER).await.unwrap().unwrap();
    assert_eq!((state.is_frozen, state.recovery), (true, None));
    assert_eq!(run_json(workspace, "status")["shards"][0]["controller"], json!(AccountId(10)));
    assert_eq!(run_json(workspace, "account unfreeze 4")["from"], json!(AccountId(10)));
    workspace.run_command(&format!("audit {NETWORK}"));
}

/// Generates a key file for each of `names`, and returns its `--public-key` argument.
fn generate_keys(workspace: &Workspace, names: &[&str]) -> Vec<String> {
    let generate_key = |name| workspace.run_command(&format!("key generate {name}.key"));
    names.iter().map(|name| format!("--public-key {}", generate_key(name).trim())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn submits_a_proposal_under_the_current_keys_and_closures() {
    let init_arguments = "--block-interval-ms 200 --protocol-version 5";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let workspace = &network.workspace;
    let keys = generate_keys(workspace, &["a", "b", "c", "d"]);
    let set_keys = |key_indexes: [usize; 3], signers| {
        let keys = key_indexes.map(|index| keys[index].as_str()).join(" ");
        run_json(workspace, &format!("account set-keys 4 --threshold 2 {keys} {signers}"));
    };
    set_keys([0, 1, 2], "");
    run_json(workspace, "transfer --from 4 --to 5 --amount 7 --propose order.json");
    for name in ["a", "b"] {
        run_json(workspace, &format!("proposal approve order.json --key {name}.key"));
    }
    let submission = "proposal submit order.json";
    set_keys([0, 2, 3], "--key a.key --key c.key");
    assert_unknown(workspace, submission, "has another key");

    // Both approving keys are in this set, but their approvals cover another.
    set_keys([0, 1, 3], "--key a.key --key c.key");
    assert_unknown(workspace, submission, "has another key");

    // The ledger now accepts the approvals, so a refusal would lead the owner to pay again.
    set_keys([0, 1, 2], "--key a.key --key b.key");
    run_json(workspace, "account close 5");
    assert_unknown(workspace, submission, "is closed");
    run_json(workspace, "account reopen 5");
    assert_eq!(run_json(workspace, submission)["is_repeat"], false);
    run_json(workspace, "account close 5");
    assert_eq!(run_json(workspace, submission)["is_repeat"], true);
    assert_eq!(network.ledger.get_balance(5, "USD").await, 1_000_000_000 + 700);

    // The setup of a key set before version 6 leaves no generation, and the next change starts one.
    activate_change(&network, "change.json", "--activate-version 6").await;
    let height = network.ledger.wait_for_blocks(3).await;
    set_keys([0, 1, 3], "--key a.key --key b.key");
    let last_height = network.ledger.wait_for_blocks(2).await;
    for (height, expected) in [(height, 0), (last_height, 1)] {
        let query = AccountQuery { height: Some(height), ..Default::default() };
        assert_eq!(network.ledger.read_account(OWNER, query).await.key_generation, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn completion_without_key_proofs_is_never_rejected_after_the_activation_of_version_6() {
    let init_arguments = "--block-interval-ms 200 --protocol-version 5 --recovery-delay-ms 2000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, client) = (&network.workspace, network.ledger.create_client());
    let key = &generate_keys(workspace, &["new"])[0];
    run_json(workspace, "account freeze 4");
    run_json(workspace, &format!("account request-recovery 4 {key}"));
    let recovery = network.ledger.get_account(OWNER).await.recovery.unwrap();
    wait_until("the recovery is due", async || {
        client.get_head_height().await.is_ok_and(|height| height >= recovery.due_height)
            && client.get_verified_timestamp_ms() >= recovery.due_time_ms
    })
    .await;
    for (name, sequence) in [("executed.json", 0), ("open.json", 1)] {
        let options = format!("--propose {name} --sequence {sequence}");
        run_json(workspace, &format!("account complete-recovery 4 {key} {options}"));
        // Release 0.5.0 writes this file.
        let mut proposal: Proposal = serde_json::from_str(&workspace.read_file(name)).unwrap();
        proposal.key_proofs.clear();
        workspace.write_file(name, json!(proposal).to_string());
        run_json(workspace, &format!("proposal approve {name} --account {}", proposal.from));
    }
    let first_id = run_json(workspace, "proposal submit executed.json")["id"].take();
    activate_change(&network, "change.json", "--activate-version 6").await;
    assert_eq!(run_json(workspace, "proposal submit executed.json")["id"], first_id);
    assert_unknown(workspace, "proposal submit open.json", "key_proofs must have the proof");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_change_revokes_queued_and_cosigned_approvals_for_ever() {
    let network = start_network().await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let keys = generate_keys(workspace, &["a", "b"]);
    run_json(workspace, &format!("account set-keys 6 {}", keys[0]));
    let propose = |name: &str, options: &str| {
        run_json(
            workspace,
            &format!("pay --leg 4,5,USD,1 --leg 6,5,USD,2 --propose {name} {options}"),
        );
        run_json(workspace, &format!("proposal approve {name}"));
        run_json(workspace, &format!("proposal approve {name} --key a.key"));
    };
    propose("first.json", "");
    propose("queued.json", "--sequence 1");
    run_json(workspace, &format!("account set-keys 6 {} --key a.key", keys[1]));
    run_json(workspace, &format!("account set-keys 6 {} --key b.key", keys[0]));
    assert_failure(workspace, "proposal submit first.json", "never will");
    propose("renewed.json", "");
    run_json(workspace, "proposal submit renewed.json");
    assert_failure(workspace, "proposal submit queued.json", "never will");

    // The ledger refuses them too, whoever submits them.
    let queued: Proposal = serde_json::from_str(&workspace.read_file("queued.json")).unwrap();
    let expiry_height = ledger.get_account(OWNER).await.height.saturating_add(120);
    let transaction = Transaction { expiry_height, ..queued.verify(&ledger.spec).unwrap() };
    let signatures = (0..).zip(&queued.approvers).map(|(signer_index, approver)| {
        let signature = *approver.approvals.values().next().unwrap();
        basalt_types::KeySignature { signer_index, key_index: 0, signature }
    });
    let signed = SignedTransaction { transaction, signatures: signatures.collect() };
    assert_refused(ledger, &signed, ErrorCode::InvalidSignature).await;
    assert_eq!(ledger.get_balance(5, "USD").await, 1_000_000_000 + 300);
    workspace.run_command(&format!("audit {NETWORK}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn proposal_pays_only_after_a_check_of_its_recipients() {
    let network = start_network().await;
    let workspace = &network.workspace;
    run_json(
        workspace,
        "hold create --leg 4,5,USD,1 --settler 6 --expires-in 600 --propose hold.json",
    );
    run_json(workspace, "transfer --from 4 --to 7 --amount 1 --propose order.json");
    for name in ["hold", "order"] {
        run_json(workspace, &format!("proposal approve {name}.json"));
    }
    run_json(workspace, "account close 5");
    assert_unknown(workspace, "proposal submit hold.json", "is closed");
    let url = start_faulty_node(
        network.ledger.nodes[0].api_url(),
        Fault::FailsAccountReads(AccountId(7)),
    )
    .await;
    assert_unknown(workspace, &format!("proposal submit order.json --node {url} --timeout 3"), "");
    assert_eq!(network.ledger.get_account(OWNER).await.sequence, 0);

    // Only a node can show whether a change has added this currency.
    workspace.write_file("added.json", workspace.read_file("order.json").replace("USD", "GBP"));
    let node = format!("--node http://127.0.0.1:{} --timeout 1", network.get_spare_port());
    assert_unknown(workspace, &format!("proposal submit added.json {node}"), "added currencies");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_registrar_with_several_keys_resumes_openings_after_a_restart() {
    let mut network = start_network().await;
    let (workspace, spec) = (&network.workspace, &network.ledger.spec);
    let keys = generate_keys(workspace, &["a", "b"]).join(" ");
    for registrar in spec.iter_shards().map(|shard| spec.get_registrar_account(shard)) {
        run_json(workspace, &format!("account set-keys {registrar} --threshold 2 {keys}"));
    }
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(network.list_node_indexes()).await;

    let workspace = &network.workspace;
    assert_failure(workspace, "recovery reopen --reserve 1 --key a.key", "requires 2 of its keys");
    let (signers, owner) = ("--key a.key --key b.key", &generate_keys(workspace, &["owner"])[0]);
    workspace.run_command(&format!("recovery reopen {NETWORK} --reserve 1 {signers}"));
    run_json(workspace, &format!("account open {owner} {signers}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_the_operations_of_version_5_until_its_activation() {
    let init_arguments = "--block-interval-ms 200 --protocol-version 4";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let network = Network::start(options).await;
    let commands = [
        "pay --leg 4,5,USD,1 --leg 6,5,USD,1",
        "account close 7",
        "transfer --from 4 --to 5 --amount 1 --propose order.json",
    ];
    for command in commands {
        assert_failure(
            &network.workspace,
            command,
            "rejected: invalid operation: the transaction requires protocol version 5",
        );
    }
    activate_change(&network, "change.json", "--activate-version 5").await;
    for command in commands {
        run_json(&network.workspace, command);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_submitter_of_executed_approvals_gets_the_state_expired() {
    let network = start_network().await;
    let (ledger, client) = (&network.ledger, network.ledger.create_client());
    let (spec, transfer) = (client.spec(), ledger.sign_transfer(4, 5, 8).await.transaction);
    let height = client.get_head_height().await.unwrap();
    let valid_until_ms = client.get_verified_timestamp_ms() + 3_600_000;
    let replay_key = ReplayKey::Sequence(Sequence { number: 0, valid_until_ms });
    let secret_key = basalt_files::DerivedKeys::new(1).derive_account_key(OWNER);
    let requests = [20, 21, 22, 23].map(|block_count| {
        let expiry_height = height.saturating_add(block_count);
        let signed = Transaction { replay_key, expiry_height, ..transfer.clone() }
            .sign(spec.signing_domain(), &secret_key);
        let transaction = TransactionJson::from_signed(spec, &signed);
        SubmitRequest { chain_id: *spec.chain_id(), transaction }
    });
    let query = TransactionQuery { wait: Some(WaitStage::Credit), ..Default::default() };
    let submissions =
        requests.iter().map(|request| ledger.nodes[0].submit_transaction(request, query));
    for response in futures::future::join_all(submissions).await.into_iter().flatten() {
        assert_ne!(response.status.state, TransactionState::Expired);
    }
    assert!(ledger.get_balance(5, "USD").await <= 1_000_000_000 + 8);

    let compute_id = |replay_key, block_count| {
        let expiry_height = height.saturating_add(block_count);
        Transaction { replay_key, expiry_height, ..transfer.clone() }.compute_id(spec.chain_id())
    };
    ledger.wait_for_height(height.saturating_add(26)).await;
    for node in &ledger.nodes {
        let error = node
            .get_transaction(&compute_id(replay_key, 24), Default::default())
            .await
            .unwrap_err();
        assert_eq!(error.get_disposition(), basalt_api::Disposition::Unknown);
        assert!(
            error.to_string().contains("its approvals have executed as transaction"),
            "{error}"
        );
        let response =
            node.get_transaction(&compute_id(transfer.replay_key, 24), Default::default()).await;
        assert_eq!(response.unwrap().status.state, TransactionState::Expired);
    }
    assert_unknown(
        &network.workspace,
        &format!("status {}", compute_id(replay_key, 24)),
        "have executed",
    );
}
