//! The stop signals of commands that have no orderly shutdown.

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag::register_conditional_shutdown,
};

/// Makes SIGINT and SIGTERM end the process if it is the first of a container. The kernel discards
/// the signals for which process 1 has no handler.
pub fn exit_on_stop_signals() -> io::Result<()> {
    if std::process::id() == 1 {
        for signal in [SIGINT, SIGTERM] {
            register_conditional_shutdown(signal, 128 + signal, Arc::new(AtomicBool::new(true)))?;
        }
    }
    Ok(())
}
