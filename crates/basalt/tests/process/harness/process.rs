//! Temporary directories and the `basalt` processes that run in them.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{wait_for_value, wait_until};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_basalt");
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

/// The working directory of a test's commands. It is kept, with all logs, if the test fails.
/// Every `arguments` parameter is split at whitespace.
pub struct Workspace {
    directory: TempDir,
}

impl Workspace {
    pub fn new() -> Self {
        Self { directory: TempDir::with_prefix("basalt-test-").unwrap() }
    }

    pub fn resolve_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn write_file(&self, relative_path: &str, content: impl AsRef<[u8]>) {
        fs::write(self.resolve_path(relative_path), content).unwrap();
    }

    pub fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.resolve_path(relative_path)).unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .stdin(Stdio::null());
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.create_command(arguments).output().unwrap();
        assert!(output.status.success(), "basalt {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that a command fails without a panic, and prints `expected` to standard error.
    pub fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.create_command(arguments).output().unwrap();
        let has_message = String::from_utf8_lossy(&output.stderr).contains(expected);
        assert!(
            has_message && matches!(output.status.code(), Some(1 | 2)),
            "basalt {arguments}: expected the error {expected:?}, got {output:?}"
        );
    }

    /// Starts a command whose output is appended to `<log_name>.log`.
    pub fn spawn_command(&self, log_name: &str, arguments: &str) -> Process {
        self.spawn_with_log(log_name, self.create_command(arguments))
    }

    /// Like [`Self::spawn_command`], but a shell runs `prelude` in the same process first.
    pub fn spawn_with_prelude(&self, log_name: &str, prelude: &str, arguments: &str) -> Process {
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"{prelude} && exec "$0" "$@""#), EXECUTABLE]);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        self.spawn_with_log(log_name, command)
    }

    /// Like [`Self::spawn_command`], but a write beyond [`Process::limit_file_size`] returns an
    /// error, as on a full disk, instead of killing the process with SIGXFSZ.
    #[cfg(target_os = "linux")]
    pub fn spawn_ignoring_file_size_signal(&self, log_name: &str, arguments: &str) -> Process {
        self.spawn_with_prelude(log_name, "trap '' XFSZ", arguments)
    }

    pub fn spawn_with_log(&self, log_name: &str, mut command: Command) -> Process {
        let log_path = self.resolve_path(&format!("{log_name}.log"));
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        Process { child: command.spawn().unwrap(), log_path }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the test's files and logs are in {}", self.directory.path().display());
        }
    }
}

/// A running command. Dropping it stops the command and its children.
pub struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Makes every later write beyond offset `max_bytes` of any file fail.
    #[cfg(target_os = "linux")]
    pub fn limit_file_size(&self, max_bytes: u64) {
        use rustix::process::{Resource, Rlimit, prlimit};
        let limit = Rlimit { current: Some(max_bytes), maximum: Some(max_bytes) };
        prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit).unwrap();
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    pub fn assert_running(&mut self) {
        let status = self.child.try_wait().unwrap();
        assert!(status.is_none(), "the process exited with {status:?}:\n{}", self.read_output());
    }

    /// Waits until the command, which must keep running, has printed `text`.
    pub async fn wait_for_output(&mut self, text: &str) {
        wait_until(&format!("the process prints {text:?}"), async || {
            self.assert_running();
            self.read_output().contains(text)
        })
        .await;
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for_value("the process exits", async || self.child.try_wait().unwrap()).await
    }

    /// Sends SIGTERM and asserts that the command exits with status 0.
    pub async fn terminate(mut self) {
        self.assert_running();
        self.send_signal(Signal::TERM);
        let status = self.wait_for_exit().await;
        assert!(status.success(), "the process exited with {status}:\n{}", self.read_output());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // SIGTERM comes first, so that `localnet` and `testnet start` stop their nodes.
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        if matches!(self.child.try_wait(), Ok(None)) {
            self.send_signal(Signal::TERM);
            self.send_signal(Signal::CONT);
        }
        while matches!(self.child.try_wait(), Ok(None)) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(2));
        }
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
