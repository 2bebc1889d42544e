//! Set-up with generated keys: `validator`, `genesis` and `observer`.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt};

use basalt_api::TransactionState;
use basalt_config::Home;
use basalt_files::{KeySeed, read_json, write_json};
use basalt_types::{AccountId, Operation, SecretKey, ShardId};
use serde_json::{Value, json};

use crate::harness::{Ledger, Reservation, Workspace, create_transfer, open_store, wait_until};

const VALIDATOR_COUNT: u16 = 6;

/// The input files of a genesis with accounts 0 and 1, and the keys that their owners hold.
struct Ceremony {
    workspace: Workspace,
    registrar_key: SecretKey,
    treasury_key: SecretKey,
    user_key: SecretKey,
}

impl Ceremony {
    fn new(base_port: u16) -> Self {
        let workspace = Workspace::new();
        let mut validators = String::from("descriptor,stake,region\n");
        for id in 0..VALIDATOR_COUNT {
            let (api_port, peer_port) = (base_port + 2 * id, base_port + 2 * id + 1);
            workspace.run_command(&format!(
                "validator init --home v{id} --peer-address 127.0.0.1:{peer_port}
                 --api-url http://127.0.0.1:{api_port}"
            ));
            validators += &format!("v{id}/descriptor.json,{},region-{id}\n", 100 + id);
        }
        workspace.write_file("validators.csv", validators);
        let [registrar_key, treasury_key, user_key] =
            [(); 3].map(|()| KeySeed::generate().to_secret_key());
        let key = basalt_files::format_public_key(basalt_types::ProvenKey::from_secret_key(
            &treasury_key,
        ));
        let rows = format!("USD,2,1000000.00,{key}\nJPY,0,5000,{key}\n");
        workspace
            .write_file("currencies.csv", format!("code,decimals,supply,treasury_key\n{rows}"));
        let key =
            basalt_files::format_public_key(basalt_types::ProvenKey::from_secret_key(&user_key));
        let rows = format!("BP95-1;{key};USD;0\n0;{key};JPY;300\n0;{key};usd;1.250,50\n");
        workspace.write_file("balances.csv", format!("Account;Public Key;Currency;Amount\n{rows}"));
        Self { workspace, registrar_key, treasury_key, user_key }
    }

    fn format_create_command(&self) -> String {
        format!(
            "genesis create --name test --shards 2 --validators validators.csv --output bundle
             --currencies currencies.csv --balances balances.csv --registrar-key {}",
            basalt_files::format_public_key(basalt_types::ProvenKey::from_secret_key(
                &self.registrar_key
            ))
        )
    }
}

#[tokio::test]
async fn pays_through_archive_and_replaces_machine_with_generated_keys() {
    let reservation = Reservation::acquire().await;
    let get_address =
        |node_index: u16| format!("127.0.0.1:{}", reservation.base_port + 2 * node_index);
    let ceremony = Ceremony::new(reservation.base_port);
    let workspace = &ceremony.workspace;
    let output = workspace.run_command(&ceremony.format_create_command());
    assert!(
        output.contains("safe while under a third of stake is faulty")
            && output.contains("1250.50 in user accounts"),
        "{output}"
    );

    let archive_address = get_address(VALIDATOR_COUNT);
    let output = workspace.run_command(&format!(
        "observer init --home archive --bundle bundle --archive --api-listen {archive_address}"
    ));
    let allow_archive =
        format!("--set network.allowed_observers=['{}']", output.lines().last().unwrap());
    let start_validator = |home: &str, id| {
        let options = format!("--bundle bundle --api-listen {}", get_address(id));
        workspace.run_command(&format!("validator join --home {home} {options}"));
        workspace.spawn_command(home, &format!("node --home {home} {allow_archive}"))
    };
    let _archive = workspace.spawn_command("archive", "node --home archive");
    let mut validators: Vec<_> =
        (0..VALIDATOR_COUNT).map(|id| start_validator(&format!("v{id}"), id)).collect();

    let mut network: Value = read_json(&workspace.resolve_path("bundle/network.json")).unwrap();
    network["nodes"] =
        json!([{ "api_url": format!("http://{archive_address}"), "shards": [0, 1] }]);
    write_json(&workspace.resolve_path("bundle/archive.json"), &network).unwrap();
    let archive = Ledger::open(&workspace.resolve_path("bundle/archive.json"));
    let new_account = open_account_and_pay(&archive, &ceremony).await;
    assert_eq!(archive.get_balance(new_account, "USD").await, 530);
    assert_eq!(archive.get_balance(0, "USD").await, 125_020);
    assert_eq!(archive.get_balance(0, "JPY").await, 300);
    workspace.run_command("audit --network bundle/archive.json");

    validators.remove(0).terminate().await;
    fs::create_dir(workspace.resolve_path("replacement")).unwrap();
    fs::rename(workspace.resolve_path("v0/keys"), workspace.resolve_path("replacement/keys"))
        .unwrap();
    let _replacement = start_validator("replacement", 0);
    let replacement = Ledger::open(&workspace.resolve_path("bundle/network.json")).select_node(0);
    wait_until("the replacement is ready", async || {
        replacement.nodes[0].check_readiness().await.is_ok()
    })
    .await;
    assert_eq!(replacement.get_balance(new_account, "USD").await, 530);
    assert_eq!(replacement.get_balance(0, "USD").await, 125_020);
}

/// Opens an account on shard 1, pays it from the treasury and from account 0, and returns its number.
async fn open_account_and_pay(ledger: &Ledger, ceremony: &Ceremony) -> u64 {
    let registrar = ledger.spec.get_registrar_account(ShardId(1));
    let key = basalt_types::ProvenKey::from_secret_key(&ceremony.user_key);
    let registrar =
        basalt_client::Sender::new(registrar, ceremony.registrar_key.clone()).with_new_keys([key]);
    let opening = Operation::OpenAccount { public_key: key.public_key() };
    let receipt = ledger.create_client().execute_operation(&registrar, opening).await.unwrap();
    let AccountId(new_account) = receipt.status.opened_account.unwrap();

    let treasury = ledger.spec.genesis().currencies[0].treasury;
    for (from, key, amount) in
        [(treasury, &ceremony.treasury_key, 500), (AccountId(0), &ceremony.user_key, 30)]
    {
        let transfer = ledger.sign_operation(from, key, create_transfer(new_account, amount)).await;
        assert_eq!(ledger.submit_transaction(&transfer).await.state, TransactionState::Credited);
    }
    new_account
}

#[test]
fn writes_empty_vote_record_only_at_first_join_of_generated_keys() {
    let ceremony = Ceremony::new(7100);
    let workspace = &ceremony.workspace;
    workspace.run_command(&ceremony.format_create_command());
    let join_network = |home: &str, options: &str| {
        workspace.run_command(&format!("validator join --home {home} --bundle bundle {options}"));
        open_store(&workspace.resolve_path(home)).votes().load().unwrap()
    };
    assert_eq!(join_network("v0", ""), Some(Vec::new()));
    fs::remove_dir_all(workspace.resolve_path("v0/data")).unwrap();
    workspace.assert_failure(
        "validator init --home v0 --peer-address localhost:7101",
        "never overwritten",
    );
    assert_eq!(join_network("v0", ""), None);
    assert_eq!(join_network("v1", "--rejoin"), None);
    assert_eq!(join_network("v1", ""), None);
}

#[test]
fn completes_an_interrupted_init_and_binds_its_marker_to_the_keys() {
    let ceremony = Ceremony::new(7100);
    let workspace = &ceremony.workspace;
    let remove_file = |path: &str| fs::remove_file(workspace.resolve_path(path)).unwrap();
    // The command writes these files in the reverse order.
    let names = ["descriptor.json", "keys/consensus.key", "keys/network.key"];
    for id in 0..names.len() {
        names[..=id].iter().for_each(|name| remove_file(&format!("v{id}/{name}")));
        let init = format!("validator init --home v{id} --peer-address node-{id}:7101");
        workspace.run_command(&init);
        workspace.assert_failure(&init, "never overwritten");
    }
    workspace.run_command(&ceremony.format_create_command());
    fs::remove_dir_all(workspace.resolve_path("v3/keys")).unwrap();
    fs::rename(workspace.resolve_path("v4/keys"), workspace.resolve_path("v3/keys")).unwrap();
    for (id, expected) in [true, true, true, false].into_iter().enumerate() {
        workspace.run_command(&format!("validator join --home v{id} --bundle bundle"));
        let record = open_store(&workspace.resolve_path(&format!("v{id}"))).votes().load().unwrap();
        assert_eq!(record.is_some(), expected, "v{id}");
    }
}

#[test]
fn keeps_the_edited_addresses_of_a_restored_configuration() {
    let ceremony = Ceremony::new(7100);
    let (workspace, join) = (&ceremony.workspace, "validator join --home v0 --bundle bundle");
    workspace.run_command(&ceremony.format_create_command());
    workspace.run_command(join);
    let config = workspace.read_file("v0/config.toml").replace("127.0.0.1:7103", "moved:7103");
    workspace.write_file("v0/config.toml", config);
    workspace.run_command(join);
    assert!(workspace.read_file("v0/config.toml").contains("moved:7103"));
}

#[test]
fn starts_an_observer_whose_key_is_repeated_or_belongs_to_a_validator() {
    let ceremony = Ceremony::new(7100);
    let workspace = &ceremony.workspace;
    workspace.run_command(&ceremony.format_create_command());
    workspace.run_command("observer init --home observer --bundle bundle");
    workspace.write_file("observer/keys/network.key", workspace.read_file("v0/keys/network.key"));
    let key = basalt_types::PublicKey([7; 32]);
    let repeated_keys = format!("network.allowed_observers=['{key}','{key}']").parse().unwrap();
    let home = Home::new(workspace.resolve_path("observer")).load(&[repeated_keys]).unwrap();
    assert_eq!(home.role.find_validator_id(), None);
    assert_eq!(home.config.network.allowed_observers, [key]);
}

#[test]
fn generates_distinct_private_keys_and_binds_api_to_loopback() {
    let mut keys = BTreeSet::new();
    // Both ceremonies run the same commands, so derived keys would repeat.
    for ceremony in [Ceremony::new(7100), Ceremony::new(7100)] {
        let workspace = &ceremony.workspace;
        workspace.run_command(&ceremony.format_create_command());
        workspace.run_command("validator join --home v0 --bundle bundle");
        workspace.run_command("observer init --home gateway --bundle bundle");
        assert_eq!(
            Ledger::open(&workspace.resolve_path("bundle/network.json")).file.test_accounts,
            None
        );
        for path in ["v0/keys/consensus.key", "v0/keys/network.key", "gateway/keys/network.key"] {
            let permissions = fs::metadata(workspace.resolve_path(path)).unwrap().permissions();
            assert_eq!(permissions.mode() & 0o777, 0o600, "{path}");
            assert!(keys.insert(workspace.read_file(path)), "{path} repeats another key");
        }
        for home in ["v0", "gateway"] {
            let config = Home::new(workspace.resolve_path(home)).read_config().unwrap();
            assert!(config.api.listen_address.ip().is_loopback(), "{home}");
        }
        let key_path = workspace.resolve_path("v0/keys/consensus.key");
        fs::set_permissions(key_path, fs::Permissions::from_mode(0o644)).unwrap();
        workspace.assert_failure("node --home v0", "chmod");
    }
}

#[test]
fn rejects_descriptor_with_another_validators_possession_proof() {
    let ceremony = Ceremony::new(7100);
    let get_path = |id| ceremony.workspace.resolve_path(&format!("v{id}/descriptor.json"));
    let mut descriptor: Value = read_json(&get_path(1)).unwrap();
    descriptor["possession_proof"] =
        read_json::<Value>(&get_path(0)).unwrap()["possession_proof"].take();
    write_json(&get_path(1), &descriptor).unwrap();
    let expected =
        "line 3: column descriptor has the value \"v1/descriptor.json\": possession_proof";
    ceremony.workspace.assert_failure(&ceremony.format_create_command(), expected);
    assert!(!ceremony.workspace.resolve_path("bundle").exists());
}

#[test]
fn rejects_an_api_url_without_printing_its_password() {
    let workspace = Workspace::new();
    for url in ["ftp://user:secret@node", "https://user:secret/x@node", "user:secret@node"] {
        let arguments = format!("validator init --home v --peer-address node:1 --api-url {url}");
        let output = workspace.create_command(&arguments).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains("API URL") && !message.contains("secret"), "{message}");
        assert!(!workspace.resolve_path("v/keys").exists());
    }
}

#[test]
fn rejects_balances_file_without_accounts() {
    let ceremony = Ceremony::new(7100);
    ceremony.workspace.write_file("balances.csv", "account,public_key,currency,amount\n");
    ceremony.workspace.assert_failure(&ceremony.format_create_command(), "lists no account");
}

#[test]
fn rejects_bundle_with_wrong_chain_id_or_snapshot() {
    let ceremony = Ceremony::new(7100);
    let workspace = &ceremony.workspace;
    workspace.run_command(&ceremony.format_create_command());
    workspace.assert_failure(&ceremony.format_create_command(), "choose another --output");
    let init = "observer init --home archive --bundle bundle --archive";
    workspace.assert_failure(
        &format!("{init} --chain-id {}", "0".repeat(64)),
        "the bundle has chain id",
    );
    let get_path = |shard| workspace.resolve_path(&format!("bundle/snapshots/shard-{shard}.bin"));
    fs::copy(get_path(0), get_path(1)).unwrap();
    workspace.assert_failure(init, "shard-1.bin does not match the genesis");
}
