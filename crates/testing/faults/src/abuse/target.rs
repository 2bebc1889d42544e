//! A local network, and the validator that receives all requests.

use std::fs::{self, File};
use std::process::{Child, Command};
use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use basalt_client::{NodeClient, build_http_client};
use basalt_files::{DerivedKeys, NetworkFile};
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Nonce, Operation, SignedTransaction,
    Transaction,
};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};

use crate::cluster::POLL_INTERVAL;

/// As many as one of 64 shards has with 40 million accounts.
const ACCOUNTS_PER_SHARD: u64 = 625_000;
/// A light run divides the numbers of accounts and transfers by this.
const LIGHT_DIVISOR: u64 = 20;
/// The documented memory of a validator, and the accounts of its shard.
const MAX_VALIDATOR_BYTES: u64 = 1_000_000_000;
const DOCUMENTED_ACCOUNT_COUNT: u64 = 3_125_000;
/// The memory of an account and its trie nodes.
const BYTES_PER_ACCOUNT: u64 = 168;
/// Spreads consecutive indexes over a shard, so that their Merkle paths differ.
const ACCOUNT_STRIDE: u64 = 61;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Stops the network when it is dropped.
pub(super) struct Localnet(Child);

impl Drop for Localnet {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}

/// A replica of shard 0.
pub(super) struct Target {
    pub client: NodeClient,
    pub api_url: String,
    pub spec: ChainSpec,
    pub is_light: bool,
    started_at: Instant,
    pub keys: DerivedKeys,
    pid: u32,
}

impl Target {
    pub async fn start(
        binary: &Path,
        directory: &Path,
        file_limit: Option<u32>,
        is_light: bool,
    ) -> Result<(Localnet, Self)> {
        fs::create_dir(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let (log_path, network_path) = (directory.join("localnet.log"), directory.join("net"));
        let log = File::create(&log_path)?;
        let prelude = file_limit.map(|limit| format!("ulimit -n {limit} &&")).unwrap_or_default();
        let (validator_count, divisor) = if is_light { (4, LIGHT_DIVISOR) } else { (8, 1) };
        let arguments = format!(
            "--validators {validator_count} --shards 2 --accounts {} --base-port 0 \
             --set threads.worker_count=4",
            2 * ACCOUNTS_PER_SHARD / divisor
        );
        let script = format!(r#"{prelude} exec "$0" localnet --dir "$1" {arguments}"#);
        let mut command = Command::new("sh");
        command.args(["-c", &script]).args([binary, &network_path]);
        let mut localnet = Localnet(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        let network_path = network_path.join("network.json");
        while !network_path.exists() {
            ensure!(localnet.0.try_wait()?.is_none(), "localnet exited; see {log_path:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let network = NetworkFile::read(&network_path)?;
        let node = network.nodes.iter().find(|node| node.shards.iter().any(|shard| shard.0 == 0));
        let node = node.context("no node stores shard 0")?;
        let target = Self {
            client: NodeClient::new(build_http_client()?, &node.api_url)
                .with_timeout(REQUEST_TIMEOUT),
            api_url: node.api_url.clone(),
            spec: ChainSpec::new(network.read_genesis()?)?,
            is_light,
            started_at: Instant::now(),
            keys: network.test_accounts.context("network.json has no test_accounts")?.get_keys(),
            pid: node.pid.context("network.json has no pid")?,
        };
        Ok((localnet, target))
    }

    /// Makes the kernel refuse the validator's allocations beyond the documented memory, less that of
    /// the accounts that its shard lacks. The node then aborts.
    pub fn limit_memory(&self) -> Result<()> {
        let missing_count = DOCUMENTED_ACCOUNT_COUNT - self.scale_count(ACCOUNTS_PER_SHARD);
        // The limit counts mappings, which include the untouched pages of thread stacks.
        let mapped_bytes = self.read_memory_bytes("VmData:").context("the validator has exited")?;
        let untouched_bytes = mapped_bytes - self.read_memory_bytes("RssAnon:").unwrap_or(0);
        let max_bytes =
            Some(MAX_VALIDATOR_BYTES - missing_count * BYTES_PER_ACCOUNT + untouched_bytes);
        let limit = Rlimit { current: max_bytes, maximum: max_bytes };
        prlimit(Pid::from_raw(self.pid as i32), Resource::Data, limit)?;
        Ok(())
    }

    /// Returns the number of accounts or transfers that replaces `count` in this run.
    pub fn scale_count(&self, count: u64) -> u64 {
        if self.is_light { count / LIGHT_DIVISOR } else { count }
    }

    /// Returns `None` if the validator has exited.
    pub fn read_peak_resident_mb(&self) -> Option<u64> {
        Some(self.read_memory_bytes("VmHWM:")? / 1_000_000)
    }

    fn read_memory_bytes(&self, field_name: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let kib: u64 = status.split_once(field_name)?.1.split_whitespace().next()?.parse().ok()?;
        Some(kib * 1024)
    }

    /// Uses the clock, because the API may be unavailable. A block takes at least 1 s.
    pub fn estimate_expiry_height(&self) -> Height {
        Height(self.started_at.elapsed().as_secs() + 80)
    }

    /// Signs one transfer from shard 0 to shard 1 for each pair of a nonce and a recipient index.
    pub fn sign_transfers(
        &self,
        sender_index: u64,
        amount: Amount,
        expiry_height: Height,
        transfers: impl IntoIterator<Item = (u64, u64)>,
    ) -> Vec<SignedTransaction> {
        let from = self.get_account(0, sender_index);
        let key = self.keys.derive_account_key(from);
        let sign_transfer = |(nonce, recipient_index)| {
            let (to, reference) = (self.get_account(1, recipient_index), Default::default());
            let operation = Operation::Transfer { to, currency: CurrencyId(0), amount, reference };
            Transaction { from, replay_key: Nonce(nonce).into(), expiry_height, operation }
                .sign(self.spec.signing_domain(), &key)
        };
        transfers.into_iter().map(sign_transfer).collect()
    }

    pub fn get_account(&self, shard: u64, index: u64) -> AccountId {
        AccountId(2 * (index * ACCOUNT_STRIDE % self.scale_count(ACCOUNTS_PER_SHARD)) + shard)
    }
}
