//! The wallet and the SDK with a token for some accounts, against a node with TLS.

use std::process::Command;

use basalt_api::{TransactionState, routes};
use basalt_client::{AccessToken, Client, ClientOptions, NodeClient, TransportOptions};
use basalt_types::AccountId;
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, Process, WebhookReceiver, has_programs, wait_until};
use crate::wallet::{NETWORK, run_json};

const CERTIFICATE_SCRIPT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/create-test-certificate");

/// A network whose node 0 requires TLS and tokens.
struct Deployment {
    _node: Process,
    network: Network,
    url: String,
}

impl Deployment {
    async fn start() -> Self {
        let mut network = Network::start(NetworkOptions::default()).await;
        network.stop_node(0).await;
        let workspace = &network.workspace;
        Self::create_certificate(&network);
        workspace.run_command("key generate issuer.key");
        workspace.run_command("token trust --key issuer.key --access-file access.json");
        let node = workspace.spawn_command(
            "gateway",
            &format!(
                "node --home {} --set api.access_file=../../../access.json
                 --set api.tls_certificate_file=../../../tls/tls.crt
                 --set api.tls_key_file=../../../tls/tls.key",
                network.get_home(0)
            ),
        );
        let url = network.ledger.nodes[0].api_url().replace("http:", "https:");
        let deployment = Self { _node: node, network, url };
        deployment.wait_until_ready().await;
        deployment
    }

    fn create_certificate(network: &Network) {
        let directory = network.workspace.resolve_path("tls");
        assert!(Command::new(CERTIFICATE_SCRIPT).arg(directory).output().unwrap().status.success());
    }

    fn build_transport(&self, token: &str) -> TransportOptions {
        let ca_certificates_pem = Some(self.network.workspace.read_file("tls/ca.crt").into());
        TransportOptions {
            ca_certificates_pem,
            token: AccessToken::new(token),
            ..Default::default()
        }
    }

    /// Also waits until the node has a certificate of the current authority.
    async fn wait_until_ready(&self) {
        let client = self.build_transport("").build_http_client().unwrap();
        wait_until("the node is ready", async || {
            let response = client.get(format!("{}{}", self.url, routes::READINESS)).send().await;
            response.is_ok_and(|response| response.status().is_success())
        })
        .await;
    }

    fn create_token(&self, options: &str) -> String {
        let command =
            format!("token create --key issuer.key --subject partner {options} {NETWORK}");
        self.network.workspace.run_command(&command).trim().to_owned()
    }

    /// Returns the exit status and all output of a command that has only this node.
    fn run_wallet(&self, token: &str, arguments: &str) -> (i32, String) {
        let workspace = &self.network.workspace;
        let mut command =
            workspace.create_command(&format!("{arguments} --node {} {NETWORK}", self.url));
        command
            .env("SSL_CERT_FILE", workspace.resolve_path("tls/ca.crt"))
            .env_remove("SSL_CERT_DIR");
        let output = command.env("BASALT_TOKEN", token).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(token.is_empty() || !text.contains(token), "{text}");
        (output.status.code().unwrap(), text)
    }

    fn assert_output(&self, token: &str, arguments: &str, expected: (i32, &str)) -> String {
        let (status, text) = self.run_wallet(token, arguments);
        assert!(status == expected.0 && text.contains(expected.1), "{arguments}: {status} {text}");
        text
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_verifies_every_operation_of_its_accounts_and_reaches_no_other() {
    if !has_programs(&["openssl"]) {
        return;
    }
    let deployment = Deployment::start().await;
    let (workspace, ledger) = (&deployment.network.workspace, &deployment.network.ledger);
    let token = &deployment.create_token("--account 2,4 --transfers-per-second 10");
    let assert_success =
        |arguments: &str, text| deployment.assert_output(token, arguments, (0, text));
    let assert_failure =
        |arguments: &str, text| deployment.assert_output(token, arguments, (1, text));

    let text = assert_success("transfer --from 2 --to 3 --amount 1 --json", "credited");
    let mut values = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
    let receipt = values.next().unwrap().unwrap();
    let [id, payment_id] = ["id", "payment_id"].map(|name| receipt[name].as_str().unwrap());
    assert_success(&format!("status {id} --json"), "credited");
    assert_success(&format!("status --from 2 --payment-id {payment_id} --json"), id);
    assert_success("balance 2", "9999999.00");
    assert_success("statement 2 --json", id);
    let height = &receipt["debit_height"];
    assert_success(&format!("events --account 2 --from-height 1 --to-height {height}"), id);
    assert_success("pay --leg 2,5,USD,1 --leg 4,5,USD,1 --json", "credited");

    // The rows exceed the token's burst, so the payout must retry some.
    let rows = String::from_iter((10..35).map(|number| format!("{},1\n", AccountId(number))));
    workspace.write_file("rows.csv", format!("to,amount\n{rows}"));
    assert_success("payout rows.csv --from 2 --currency USD --payout-id may", "");

    // The proposal debits an account outside the scope, whose owner approves it too.
    run_json(workspace, "pay --leg 4,5,USD,1 --leg 6,5,USD,1 --propose order.json");
    for number in [4, 6] {
        let seed =
            ledger.file.test_accounts.unwrap().get_keys().derive_account_seed(AccountId(number));
        seed.create_file(&workspace.resolve_path(&format!("{number}.key"))).unwrap();
        let approval = format!("proposal approve order.json --key {number}.key");
        workspace.run_command(&format!("{approval} --genesis net/genesis.json"));
    }
    assert_success("proposal submit order.json --json", "credited");
    assert_success("proposal submit order.json --json", "credited");
    let hold = assert_success("hold create --leg 2,9,USD,3 --settler 8 --expires-in 3600", "Held");
    let settlement = format!("hold settle {} --amount 2", hold.lines().next().unwrap());
    for (account, expected) in [(3, (1, "lacks account")), (8, (0, ""))] {
        let token =
            deployment.create_token(&format!("--account {account} --transfers-per-second 9"));
        deployment.assert_output(&token, &settlement, expected);
    }
    deployment.assert_output(
        &deployment.create_token("--account 3"),
        &format!("status {id}"),
        (0, "credited at"),
    );
    workspace.run_command("key generate new.key");
    assert_success("account rotate-key 4 --new-key new.key --json", "applied");

    run_json(workspace, "account close 7");
    assert_failure("transfer --from 2 --to 7 --amount 1", "is closed");
    assert_failure("transfer --from 2 --to 5000 --amount 1", "has not been opened");
    for arguments in ["balance 3", "statement 3"] {
        assert_failure(arguments, "forbidden: the access token lacks account");
    }
    assert_failure("events --from-height 1 --to-height 1", "lacks the role ledger");
    deployment.assert_output("", "balance 2", (1, "BASALT_TOKEN"));
    let reader = deployment.create_token("--account 2");
    // The wallet cannot read the sender's keys, and so signs nothing.
    assert_failure("transfer --from 3 --to 2 --amount 1", "lacks account");
    // A node that has seen the signature could still execute it, so the outcome is unknown.
    let expected = (3, "transfers_per_second 0");
    deployment.assert_output(&reader, "transfer --from 2 --to 3 --amount 1", expected);
    assert_eq!(ledger.get_balance_changes([2, 3, 4, 5, 34]).await, [-2900, 100, -200, 400, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_reloads_its_certificate_and_revocations() {
    if !has_programs(&["openssl"]) {
        return;
    }
    let deployment = Deployment::start().await;
    let (workspace, ledger) = (&deployment.network.workspace, &deployment.network.ledger);
    Deployment::create_certificate(&deployment.network);
    deployment.wait_until_ready().await;

    let first = deployment.create_token("--account 2");
    let transport = deployment.build_transport(&first);
    let (token, options) =
        (transport.token.clone(), ClientOptions { transport, ..Default::default() });
    let client = Client::new(ledger.spec.clone(), [&deployment.url[..]], options).unwrap();
    assert!(client.get_account(AccountId(2)).await.unwrap().is_some());
    let original_file = workspace.read_file("access.json");
    for text in ["partner", &first[..100], &first[1..], &"a".repeat(31), &"A".repeat(32)] {
        let command = format!("token revoke {text} --access-file access.json");
        workspace.assert_failure(&command, "nothing is revoked");
    }
    assert_eq!(workspace.read_file("access.json"), original_file);
    workspace.run_command(&format!("token revoke {} --access-file access.json", "a".repeat(32)));
    workspace.run_command("token revoke --jti order-88 --access-file access.json");
    let file: Value = serde_json::from_str(&workspace.read_file("access.json")).unwrap();
    assert_eq!(file["revoked_ids"], serde_json::json!(["a".repeat(32), "order-88"]));
    let mut command = workspace.create_command("token revoke --access-file access.json");
    assert!(command.arg(format!("Bearer {first}")).status().unwrap().success());
    wait_until("the token is revoked", async || {
        let result = client.get_account(AccountId(2)).await;
        result.is_err_and(|error| error.to_string().contains("the access token is revoked"))
    })
    .await;

    // Without chunks, the account's records prove that a transaction has expired.
    token.replace(&deployment.create_token("--account 2"));
    let mut transaction = ledger.sign_transfer(2, 3, 1).await.transaction;
    ledger.send_transfer(4, 3, 1).await;
    transaction.expiry_height = ledger.wait_for_blocks(2).await;
    client.wait_for_height(transaction.expiry_height).await.unwrap();
    let response = client.get_transaction(transaction.compute_id(ledger.spec.chain_id())).await;
    assert_eq!(response.unwrap().status.state, TransactionState::Expired);

    let plain_node = NodeClient::new(
        deployment.build_transport("").build_http_client().unwrap(),
        &deployment.url.replace("https:", "http:"),
    );
    let error = plain_node.get_genesis().await.unwrap_err().to_string();
    assert!(error.contains("needs an https URL"), "{error}");

    let auditor = deployment.create_token("--role ledger");
    deployment.assert_output(&auditor, "events --from-height 1 --to-height 2", (0, ""));
    workspace.write_file("access.json", "{");
    let (http_client, url) =
        (deployment.build_transport("").build_http_client().unwrap(), &deployment.url);
    wait_until("the node refuses every token", async || {
        let request = http_client.get(format!("{url}{}", routes::GENESIS)).bearer_auth(&auditor);
        request.send().await.unwrap().status() == 503
    })
    .await;
    workspace
        .assert_failure("token revoke --subject partner --access-file access.json", "access.json");

    let arguments = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout tls.key \
                     -out tls.crt -addext basicConstraints=CA:TRUE";
    let mut command = Command::new("openssl");
    command.args(arguments.split(' ')).current_dir(workspace.resolve_path("tls"));
    assert!(command.output().unwrap().status.success());
    wait_until("the error names the certificate's constraint", async || {
        let node =
            NodeClient::new(deployment.build_transport("").build_http_client().unwrap(), url);
        node.get_genesis().await.is_err_and(|error| error.to_string().contains("expected CA:FALSE"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn webhook_relay_uses_https_and_a_renewed_token_that_the_receiver_never_sees() {
    if !has_programs(&["openssl"]) {
        return;
    }
    let deployment = Deployment::start().await;
    let (workspace, ledger) = (&deployment.network.workspace, &deployment.network.ledger);
    let receiver = WebhookReceiver::start_with_tls(workspace).await;
    let arguments = format!("{} --account 3 --from-height 1", receiver.format_command());
    deployment.assert_output("", &arguments, (1, "BASALT_TOKEN"));

    workspace.write_file("token", deployment.create_token("--account 2"));
    let arguments = format!("{arguments} --token-file token --node {} {NETWORK}", deployment.url);
    let mut command = workspace.create_command(&arguments);
    command.env("SSL_CERT_FILE", workspace.resolve_path("tls/ca.crt")).env_remove("SSL_CERT_DIR");
    let mut relay = workspace.spawn_with_log("relay", command);
    ledger.send_transfer(2, 3, 7).await;
    relay.wait_for_output("lacks account").await;
    workspace.write_file("token", deployment.create_token("--account 3"));
    wait_until("the credit arrives", async || receiver.list_events().len() == 1).await;
    assert_eq!(receiver.list_events()[0]["kind"], "credit");
    std::fs::remove_file(workspace.resolve_path("token")).unwrap();
    relay.wait_for_output("keeping the previous token").await;
    ledger.send_transfer(4, 3, 7).await;
    wait_until("the next credit arrives", async || receiver.list_events().len() == 2).await;
}
