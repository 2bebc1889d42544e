//! The signals that stop a node.

use std::io::{self, IsTerminal};

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at once. The returned future yields the name of the first stop signal.
///
/// SIGHUP stops only a process that writes to a terminal, where it means that the terminal was
/// closed. A service receives it from reload commands and log rotation, and ignores it.
pub fn listen_for_stop_signal() -> io::Result<impl Future<Output = &'static str>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let has_terminal = io::stderr().is_terminal();
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => "SIGINT",
            _ = terminate.recv() => "SIGTERM",
            _ = hangup.recv(), if has_terminal => "SIGHUP",
        }
    })
}
