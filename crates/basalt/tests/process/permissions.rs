//! Other users of a machine and other machines cannot read balances by default.

use std::fs::{self, Permissions};
use std::{os::unix::fs::PermissionsExt, path::Path};

use basalt_config::Home;

use crate::harness::{Network, NetworkOptions, Workspace};

fn assert_private_recursively(path: &Path) {
    let mode = fs::metadata(path).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_private_recursively(&entry.unwrap().path());
    }
}

#[tokio::test]
async fn creates_private_files_and_restricts_existing_public_directories() {
    let options = NetworkOptions { validator_count: 4, ..NetworkOptions::default() };
    let mut network = Network::start(options).await;
    let export = "snapshot export --network net/network.json --dir backup";
    network.workspace.run_command(export);
    network.stop_node(0).await;
    let home = network.get_home(0);
    for path in [&home, &format!("{home}/data"), "backup/store"] {
        let path = network.workspace.resolve_path(path);
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    }

    network.start_nodes([0]).await;
    network.workspace.run_command(export);

    network.stop_all_nodes().await;
    assert_private_recursively(&network.workspace.resolve_path("net"));
    assert_private_recursively(&network.workspace.resolve_path("backup"));
}

#[test]
fn testnet_api_listens_on_loopback_until_listen_ip_is_given() {
    let workspace = Workspace::new();
    workspace.write_file("hosts.csv", "host,region\nlocalhost,local\n");
    for (option, expected_ip) in
        [("", "127.0.0.1"), ("--listen-ip 0.0.0.0", "0.0.0.0"), ("", "0.0.0.0")]
    {
        let output = workspace.run_command(&format!(
            "testnet init --dir net --hosts hosts.csv --host localhost --seed 1 --validators 4
             --shards 2 --accounts 10 {option}"
        ));
        let home = Home::new(workspace.resolve_path("net/nodes/validator-0"));
        let config = home.read_config().unwrap();
        assert_eq!(config.api.listen_address.ip().to_string(), expected_ip);
        assert!(config.network.listen_address.ip().is_unspecified());
        assert!(output.contains(&format!("APIs listen on {expected_ip}")), "{output}");
    }
}
