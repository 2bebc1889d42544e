//! One fault run: create a network, inject faults under load, wait for recovery, check and audit.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use basalt_check::{CheckOptions, Partition, run_check};
use basalt_files::{NetworkFile, read_json};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;
use tokio::{
    process::Child,
    time::{Instant, sleep},
};

use crate::{
    cluster::{Cluster, POLL_INTERVAL, build_logged_command},
    probe::Probe,
    schedule::{Fault, Schedule, StepGenerator},
};

const HOST: &str = "127.0.0.1";
/// Lets the probe's recoveries complete. An earlier binary or protocol version refuses the option.
const DEFAULT_CHAIN_PARAMETERS: &str = "--recovery-delay-ms 1000";
const MAX_CLOSING_READS: u64 = 20_000;
/// Duration of the load of `--upgrade-from`. The upgrade is in its middle.
const UPGRADE_LOAD_SECONDS: u64 = 20;

/// Inject faults into a new local network under load, then check the histories and audit the chain.
#[derive(Clone, clap::Parser)]
pub struct RunOptions {
    /// Path of the basalt binary
    #[arg(long, value_name = "FILE")]
    binary: PathBuf,
    /// Path of an earlier basalt binary that creates and loads the network first. Its nodes are killed under that load
    #[arg(long, value_name = "FILE")]
    upgrade_from: Option<PathBuf>,
    /// New directory for the network, histories and logs
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Steps to run in turn, each at least once
    #[arg(long, value_enum, value_delimiter = ',', default_value = "random")]
    schedule: Vec<Schedule>,
    /// Seed of the stakes, the workload and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Duration of the load. Steps repeat until it ends
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Transfers per second
    #[arg(long, default_value_t = 500)]
    rate: u32,
    /// A workload of `basalt load`
    #[arg(long, default_value = "skewed")]
    workload: String,
    /// Number of validators. The network also has one observer
    #[arg(long, default_value_t = 16)]
    validators: u16,
    /// Number of shards
    #[arg(long, default_value_t = 4)]
    shards: u16,
    /// Number of funded accounts
    #[arg(long, default_value_t = 2000)]
    accounts: u64,
    /// First of the two ports per node. The proxies use ephemeral ports
    #[arg(long, value_name = "PORT", default_value_t = 7300)]
    base_port: u16,
    /// Override a config.toml value of every node; repeatable
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<String>,
    /// Chain parameters for `basalt testnet init`, such as --block-interval-ms 250
    #[arg(last = true)]
    chain_parameters: Vec<String>,
}

/// Runs the schedule. It fails on a violation, a crashed node, a failed audit or no recovery.
pub async fn run_faults(options: &RunOptions) -> Result<()> {
    // The proxies need about three descriptors per ordered pair of nodes.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();

    let (network, mut cluster) = match &options.upgrade_from {
        Some(old_binary) => options.start_upgraded_network(old_binary.clone()).await?,
        None => options.start_network().await?,
    };
    let probe = Probe::create(&network, &options.directory.join("probe.jsonl")).await?;
    let load = options.start_load().await?;
    let fault_result = probe.run_during(options.run_schedule(&network, &mut cluster)).await;
    if let Err(error) = &fault_result {
        println!("schedule stopped: {error:#}");
    }
    // Each later stage runs after a failure too, because its output helps to find the cause.
    let results = [
        fault_result,
        options.finish_load(load).await,
        options.check_histories().await,
        options.audit_chain().await,
        cluster.kill_all_nodes().await,
    ];
    let failures: Vec<_> =
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "seed {} failed: {}", options.seed, failures.join("; "));
    println!("seed {} passed", options.seed);
    Ok(())
}

impl RunOptions {
    /// Starts `basalt` in the run's directory, with its output in `NAME.log`.
    fn spawn_basalt(&self, name: &str, arguments: &str) -> Result<Child> {
        let binary = fs::canonicalize(&self.binary)
            .with_context(|| format!("cannot find --binary {}", self.binary.display()))?;
        let mut command = build_logged_command(&binary, &self.get_log_path(name))?;
        Ok(command
            .current_dir(&self.directory)
            .arg(name)
            .args(arguments.split_whitespace())
            .spawn()?)
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.join(name).with_extension("log")
    }

    /// Waits for a successful exit, and returns the last line of the log.
    async fn wait_for_success(&self, name: &str, mut process: Child) -> Result<String> {
        let status = process.wait().await?;
        let log = fs::read_to_string(self.get_log_path(name))?;
        let last_line = log.lines().next_back().unwrap_or_default();
        ensure!(status.success(), "basalt {name} ended with {status}: {last_line}");
        Ok(last_line.to_owned())
    }

    async fn start_gateways(&self, network: &NetworkFile) -> Result<Cluster> {
        let mut cluster =
            Cluster::start(&self.binary, network, self.base_port, &self.overrides).await?;
        cluster.wait_for_recovery().await?;
        Ok(cluster)
    }

    async fn start_network(&self) -> Result<(NetworkFile, Cluster)> {
        let network = self.create_network().await?;
        let cluster = self.start_gateways(&network).await?;
        Ok((network, cluster))
    }

    /// Starts the network with `old_binary`, and replaces its nodes while its generator runs.
    async fn start_upgraded_network(&self, old_binary: PathBuf) -> Result<(NetworkFile, Cluster)> {
        let old = Self { binary: old_binary, seconds: UPGRADE_LOAD_SECONDS, ..self.clone() };
        let (network, old_cluster) = old.start_network().await?;
        let mut load = old.start_load().await?;
        sleep(Duration::from_secs(UPGRADE_LOAD_SECONDS / 2)).await;
        old_cluster.kill_all_nodes().await?;
        let cluster = self.start_gateways(&network).await?;
        // The old generator's own check may not decode the new blocks. The checker judges its history.
        println!("upgrade: the old load generator ended with {}", load.wait().await?);
        fs::rename(self.directory.join("load.jsonl"), self.directory.join("old-load.jsonl"))?;
        Ok((network, cluster))
    }

    async fn create_network(&self) -> Result<NetworkFile> {
        let Self { directory, seed, validators, shards, accounts, base_port, .. } = self;
        fs::create_dir(directory)
            .with_context(|| format!("cannot create --dir {}", directory.display()))?;
        fs::write(directory.join("hosts.csv"), format!("host,region\n{HOST},local\n"))?;
        let chain_parameters = match (&self.chain_parameters[..], &self.upgrade_from) {
            ([], None) => DEFAULT_CHAIN_PARAMETERS.to_owned(),
            (parameters, _) => parameters.join(" "),
        };
        let arguments = format!(
            "init --dir . --hosts hosts.csv --host {HOST} --listen-ip {HOST} --observer {HOST}
             --seed {seed} --validators {validators} --shards {shards} --accounts {accounts}
             --base-port {base_port} {chain_parameters}"
        );
        self.wait_for_success("testnet", self.spawn_basalt("testnet", &arguments)?).await?;
        Ok(NetworkFile::read(&directory.join("network.json"))?)
    }

    /// Returns once the generator has finished its setup, which needs a network without faults.
    async fn start_load(&self) -> Result<Child> {
        let Self { workload, rate, seconds, seed, .. } = self;
        let arguments = format!(
            "--network network.json --workload {workload} --rate {rate} --seconds {seconds}
             --seed {seed} --reads-per-second 50 --history load.jsonl --report report.json"
        );
        let mut process = self.spawn_basalt("load", &arguments)?;
        let has_submitted = || {
            fs::read_to_string(self.directory.join("load.jsonl"))
                .is_ok_and(|history| history.contains("\"submit\""))
        };
        while process.try_wait()?.is_none() && !has_submitted() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(process)
    }

    async fn run_schedule(&self, network: &NetworkFile, cluster: &mut Cluster) -> Result<()> {
        let mut generator = StepGenerator::new(network.nodes.clone(), self.seed);
        let started_at = Instant::now();
        let mut has_lost_data = false;
        for (index, &schedule) in self.schedule.iter().cycle().enumerate() {
            if index >= self.schedule.len()
                && started_at.elapsed() >= Duration::from_secs(self.seconds)
            {
                break;
            }
            let step = generator.draw_step(schedule);
            // Validators count as faulty from the loss of their data until they have recovered.
            if step.faults.iter().any(Fault::loses_data)
                && std::mem::replace(&mut has_lost_data, true)
            {
                cluster.wait_for_recovery().await?;
            }
            for Fault { kind, nodes } in &step.faults {
                println!(
                    "{:5.1}s: {kind:?} of {nodes:?} for {:.1?}",
                    started_at.elapsed().as_secs_f64(),
                    step.duration
                );
            }
            cluster.inject_faults(&step.faults, step.duration).await?;
            sleep(step.gap).await;
        }
        let ended_at = Instant::now();
        cluster.wait_for_recovery().await?;
        println!("recovery: confirmed after {:.1?}", ended_at.elapsed());
        Ok(())
    }

    async fn finish_load(&self, process: Child) -> Result<()> {
        self.wait_for_success("load", process).await?;
        let report: Value = read_json(&self.directory.join("report.json"))?;
        let counts = ["scheduled", "credited", "declined", "unfinished"]
            .map(|name| format!("{} {name}", report[name]));
        println!("load: {}", counts.join(", "));
        ensure!(report["credited"].as_u64() > Some(0), "basalt load credited no transfer");
        Ok(())
    }

    async fn check_histories(&self) -> Result<()> {
        let old_history = self.upgrade_from.as_ref().map(|_| "old-load.jsonl");
        let names = ["load.jsonl", "probe.jsonl"].into_iter().chain(old_history);
        let options = CheckOptions {
            network: self.directory.join("network.json"),
            histories: names.map(|name| self.directory.join(name)).collect(),
            complete_for: Some(Partition::ALL),
            closing_reads: MAX_CLOSING_READS,
            ..CheckOptions::default()
        };
        let report = tokio::task::spawn_blocking(move || run_check(&options)).await??;
        println!("{report}");
        ensure!(report.has_passed(), "the histories violate {:?}", report.list_violated_promises());
        Ok(())
    }

    async fn audit_chain(&self) -> Result<()> {
        let process = self.spawn_basalt("audit", "--network network.json")?;
        println!("audit: {}", self.wait_for_success("audit", process).await?);
        Ok(())
    }
}
