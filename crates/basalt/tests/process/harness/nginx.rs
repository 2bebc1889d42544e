//! A real nginx that runs `deploy/nginx.conf`.

use std::net::{Ipv4Addr, TcpListener};
use std::{path::PathBuf, process::Command};

use super::{Process, Workspace, wait_until};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/run-test-nginx");

/// A reverse proxy with TLS and basic authentication. Dropping it stops nginx.
pub struct Nginx {
    /// `https://127.0.0.1:PORT`.
    pub url: String,
    /// The PEM file of the authority that signed the server's certificate.
    pub ca_certificate_path: PathBuf,
    _process: Process,
    _workspace: Workspace,
}

impl Nginx {
    /// The programs that [`Self::start`] runs.
    pub const PROGRAMS: &[&str] = &["nginx", "openssl"];
    pub const USERNAME: &str = "wallet";
    pub const PASSWORD: &str = "proxy-password";

    /// Starts a proxy for `upstream_url`, such as `http://127.0.0.1:7100`, and waits until it listens.
    pub async fn start(upstream_url: &str) -> Self {
        let workspace = Workspace::new();
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        let upstream_address = upstream_url.trim_start_matches("http://").trim_end_matches('/');
        let mut command = Command::new(SCRIPT);
        command.arg(workspace.resolve_path("")).arg(address.port().to_string());
        command.args([upstream_address, Self::USERNAME, Self::PASSWORD]);
        let mut process = workspace.spawn_with_log("nginx", command);
        wait_until("nginx listens", async || {
            process.assert_running();
            workspace.resolve_path("nginx.pid").exists()
        })
        .await;
        Self {
            url: format!("https://{address}"),
            ca_certificate_path: workspace.resolve_path("ca.crt"),
            _process: process,
            _workspace: workspace,
        }
    }

    /// Returns `url` with the valid username and password.
    pub fn format_authenticated_url(&self) -> String {
        self.url.replace("://", &format!("://{}:{}@", Self::USERNAME, Self::PASSWORD))
    }
}
