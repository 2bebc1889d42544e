//! Runs nodes as child processes. A node that exits is reported and never restarted.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use basalt_config::{ConfigOverride, Home, NodeConfig, ProcessLock};
use basalt_files::WithPath;
use rustix::process::{Pid, Signal, kill_process};

use crate::output::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Time between SIGTERM and SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

/// Stops its nodes when it is dropped.
pub struct Supervisor {
    executable: PathBuf,
    overrides: Vec<ConfigOverride>,
    nodes: Vec<(Home, Child)>,
}

/// Runs `task` until it completes or the process receives SIGINT or SIGTERM. The signal handlers
/// are installed before `task` starts, so it cannot leave a node running.
pub fn run_until_signal(task: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let stop_signal = basalt_node::listen_for_stop_signal()?;
        tokio::select! {
            biased;
            _ = stop_signal => Ok(()),
            result = task => result,
        }
    })
}

impl Supervisor {
    /// Checks `overrides`, which it passes to every node.
    pub fn new(overrides: &[ConfigOverride]) -> Result<Self> {
        overrides.iter().try_fold(NodeConfig::default(), NodeConfig::apply_override)?;
        let executable = std::env::current_exe().context("cannot locate the basalt executable")?;
        Ok(Self { executable, overrides: overrides.to_vec(), nodes: Vec::new() })
    }

    /// Starts the node of `home` unless it is running, and returns its process id.
    pub fn start_node(&mut self, home: Home) -> Result<u32> {
        if let Some(pid) = ProcessLock::find_owner(&home.lock_path())? {
            return Ok(pid);
        }
        crate::home_setup::confirm_test_trust(&home.genesis_path());
        let log_path = home.log_path();
        let log = File::options().create(true).append(true).open(&log_path).with_path(&log_path)?;
        // Whoever starts a test network thereby confirms the machine's clock.
        let unix_seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let child = Command::new(&self.executable)
            .args(["node", "--home"])
            .arg(home.path())
            .arg(format!("--set=protocol.confirmed_unix_seconds={unix_seconds}"))
            .args(self.overrides.iter().map(|assignment| format!("--set={assignment}")))
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start the node of {}", home.path().display()))?;
        let pid = child.id();
        self.nodes.push((home, child));
        Ok(pid)
    }

    pub fn count_running_nodes(&self) -> usize {
        self.nodes.len()
    }

    /// Waits until a node exits, reports it and returns its exit status.
    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        loop {
            for index in 0..self.nodes.len() {
                if let Ok(Some(status)) = self.nodes[index].1.try_wait() {
                    report_exit(&self.nodes.remove(index).0, status);
                    return status;
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn report_exit(home: &Home, status: ExitStatus) {
    print_line!("A node exited ({status}); its log is {}", home.log_path().display());
    if status.code().is_some_and(|code| code != 0)
        && let Ok(log) = fs::read_to_string(home.log_path())
        && let Some((_, message)) = format!("\n{log}").rsplit_once("\nerror: ")
    {
        print_line!("  {}", message.trim_end());
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        for (_, child) in &self.nodes {
            // SIGCONT lets a paused node handle SIGTERM. SIGKILL follows if either call fails.
            let _ = kill_process(Pid::from_child(child), Signal::TERM);
            let _ = kill_process(Pid::from_child(child), Signal::CONT);
        }
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !self.nodes.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
            self.nodes.retain_mut(|(_, child)| matches!(child.try_wait(), Ok(None)));
        }
        for (home, child) in &mut self.nodes {
            let path = home.path().display();
            print_line!("Killing the node of {path}: it did not stop within {SHUTDOWN_TIMEOUT:?}");
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
