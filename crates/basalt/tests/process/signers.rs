//! Wallet commands whose key is in SoftHSM or behind a signer command, and their stop signals.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    process::Command,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    harness::{Network, NetworkOptions, Workspace, has_programs, report_skipped_test},
    payouts::{Fault, start_faulty_node},
    wallet::NETWORK,
};

const SOFTHSM_MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
/// Signs with `key.pem`, as a program for a KMS would.
const SIGNER_SCRIPT: &str = r#"#!/usr/bin/env bash
set -eu
to_hex() { od -An -v -tx1 | tr -d ' \n'; echo; }
[[ $1 == sign ]] || { openssl pkey -in key.pem -pubout -outform DER | tail -c 32 | to_hex; exit; }
while read -r line; do
    printf "$(sed 's/../\\x&/g' <<<"$line")${SUFFIX:-}" >message
    openssl pkeyutl -sign -rawin -inkey key.pem -in message | to_hex
done
"#;

fn run_script(workspace: &Workspace, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).env("SOFTHSM2_CONF", "softhsm2.conf");
    let output = command.current_dir(workspace.resolve_path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
}

/// Returns the JSON result or error of a wallet command.
fn run_wallet(workspace: &Workspace, arguments: &str, variables: &[(&str, &str)]) -> Value {
    let mut command = workspace.create_command(&format!("{arguments} --json"));
    command.env("SOFTHSM2_CONF", "softhsm2.conf").env("BASALT_NETWORK", "net/network.json");
    let output = command.envs(variables.iter().copied()).output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(result.get("error").is_some().into()), "{output:?}");
    result
}

fn assert_error(result: &Value, expected: &str) {
    assert!(
        result["error"]["message"].as_str().is_some_and(|text| text.contains(expected)),
        "{result}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn signs_with_softhsm_and_with_a_signer_command() {
    if !has_programs(&["softhsm2-util", "openssl", "bash"]) {
        return;
    }
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    run_script(
        workspace,
        "mkdir tokens; echo \"directories.tokendir = $PWD/tokens\" >softhsm2.conf; echo 4711 >pin
         softhsm2-util --init-token --free --label bank --pin 4711 --so-pin 0815
         openssl genpkey -algorithm ed25519 -out hsm.pem
         softhsm2-util --import hsm.pem --token bank --label payroll --id 01 --pin 4711
         openssl genpkey -algorithm ed25519 -out hsm.pem
         softhsm2-util --import hsm.pem --token bank --label second --id 02 --pin 4711
         rm hsm.pem; openssl genpkey -algorithm ed25519 -out key.pem",
    );
    workspace.write_file("signer", SIGNER_SCRIPT);
    fs::set_permissions(workspace.resolve_path("signer"), Permissions::from_mode(0o700)).unwrap();
    let uri = format!("pkcs11:token=bank;object=payroll?module-path={SOFTHSM_MODULE}");
    let (token_key, command_key) = (format!("{uri}&pin-source=pin"), "command:./signer");
    let run = |arguments: &str| run_wallet(workspace, arguments, &[]);
    let show_key =
        |key: &str| run(&format!("key show {key}"))["public_key_text"].as_str().unwrap().to_owned();

    run(&format!("account rotate-key 5 --public-key {}", show_key(&token_key)));
    let transfer = "transfer --from 5 --to 1 --amount 1 --key";
    assert_error(&run(&format!("{transfer} {uri}")), "the token needs a PIN");
    assert_error(
        &run(&format!("{transfer} {}", token_key.replace("payroll", "other"))),
        "0 Ed25519 objects",
    );
    let result = run_wallet(workspace, &format!("{transfer} {uri}"), &[("BASALT_PKCS11_PIN", "")]);
    assert_error(&result, "the token needs a PIN");
    let second_key = token_key.replace("payroll", "second").replace("pkcs11:", "PKCS11:");
    let [first_text, second_text] = [&token_key, &second_key].map(|key| show_key(key));
    run(&format!(
        "account set-keys 6 --threshold 2 --public-key {first_text} --public-key {second_text}"
    ));
    let receipt =
        run(&format!("transfer --from 6 --to 3 --amount 1 --key {token_key} --key {second_key}"));
    assert_eq!(receipt["state"], "credited", "{receipt}");
    let receipt =
        run_wallet(workspace, &format!("{transfer} {uri}"), &[("BASALT_PKCS11_PIN", "4711")]);
    assert_eq!(receipt["state"], "credited", "{receipt}");
    let payout = "payout rows.csv --from 5 --currency USD --payout-id a --key";
    workspace.write_file("rows.csv", format!("to,amount\n{}", "2,0.01\n".repeat(500)));
    assert_eq!(run(&format!("{payout} {token_key}"))["paid_now"], 500);

    run(&format!("account rotate-key 5 --key {token_key} --public-key {}", show_key(command_key)));
    assert_error(&run(&format!("{transfer} {token_key}")), "the signing key has public key");
    assert_error(&run(&format!("{transfer} command:false")), "`false public-key` failed");
    assert_error(&run(&format!("{transfer} command:true")), "expected 1 line(s) of 64 hexadecimal");
    let result = run_wallet(workspace, &format!("{transfer} {command_key}"), &[("SUFFIX", "x")]);
    assert_error(&result, "invalid signature");
    workspace.write_file("rows.csv", format!("to,amount\n{}", "2,0.01\n".repeat(505)));
    assert_eq!(run(&format!("{payout} {command_key}"))["paid_now"], 5);
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 505]);
}

#[tokio::test(flavor = "multi_thread")]
async fn command_that_runs_as_process_1_stops_on_a_signal() {
    let unshare = ["--user", "--map-root-user", "--pid", "--fork", "--kill-child"];
    if !Command::new("unshare")
        .args(unshare)
        .arg("true")
        .status()
        .is_ok_and(|status| status.success())
    {
        return report_skipped_test("unshare cannot create a PID namespace");
    }
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::DropsSubmissions).await;
    for (signal, expected) in [(Signal::TERM, 143), (Signal::INT, 130)] {
        let transfer = workspace
            .create_command(&format!("transfer --from 0 --to 1 --amount 1 {NETWORK} --node {url}"));
        let mut command = Command::new("unshare");
        command.args(unshare).arg(transfer.get_program()).args(transfer.get_args());
        command.current_dir(workspace.resolve_path(""));
        let mut process = workspace.spawn_with_log(&format!("transfer-{expected}"), command);
        process.wait_for_output("Submitting transaction").await;
        let children =
            fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.get_id())).unwrap();
        kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), signal).unwrap();
        assert_eq!(
            process.wait_for_exit().await.code(),
            Some(expected),
            "{}",
            process.read_output()
        );
    }
}
