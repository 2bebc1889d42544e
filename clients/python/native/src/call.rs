//! One call of the SDK, which Python starts and polls. Nothing here blocks.

use std::{
    io::Write,
    mem,
    os::{
        fd::{IntoRawFd, RawFd},
        unix::net::UnixStream,
    },
    sync::{Arc, Mutex},
};

use basalt_binding::{NotRunning, lock_mutex, runtime};
use pyo3::{exceptions::PyRuntimeError, prelude::*};

use crate::error::{Error, Result};

/// A public key, and the messages that it is to sign.
type Messages = ([u8; 32], Vec<Vec<u8>>);

/// Makes a socket readable when one of its calls has progressed.
#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Notifier {
    reader: Mutex<Option<UnixStream>>,
    queue: Arc<TokenQueue>,
}

struct TokenQueue {
    writer: UnixStream,
    tokens: Mutex<Vec<usize>>,
}

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        writer.set_nonblocking(true)?;
        let queue = Arc::new(TokenQueue { writer, tokens: Mutex::default() });
        Ok(Self { reader: Some(reader).into(), queue })
    }

    fn take_reader(&self) -> Option<RawFd> {
        lock_mutex(&self.reader).take().map(IntoRawFd::into_raw_fd)
    }

    fn take_tokens(&self) -> Vec<usize> {
        mem::take(&mut lock_mutex(&self.queue.tokens))
    }
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Call(pub basalt_binding::Call);

fn create_runtime_error(error: NotRunning) -> PyErr {
    PyRuntimeError::new_err(error.to_string())
}

#[pymethods]
impl Call {
    fn start(&self, notifier: &Notifier, token: usize) -> PyResult<()> {
        let queue = notifier.queue.clone();
        Ok(self.0.start(move || {
            lock_mutex(&queue.tokens).push(token);
            // A full socket is already readable, and a closed one has no caller.
            let _ = (&queue.writer).write(&[0]);
        })?)
    }

    fn poll_result(&self) -> PyResult<Option<String>> {
        Ok(self.0.take_result().map_err(create_runtime_error)?.transpose().map_err(Error::from)?)
    }

    fn take_messages(&self) -> PyResult<Option<Messages>> {
        let request = self.0.take_messages().map_err(create_runtime_error)?;
        Ok(request.map(|(public_key, messages)| (public_key.0, messages)))
    }

    fn send_signatures(&self, signatures: Vec<Vec<u8>>) -> Result<()> {
        Ok(self.0.send_signatures(&signatures)?)
    }

    fn cancel(&self) {
        self.0.cancel();
    }
}

#[pyfunction]
pub fn create_panicking_call() -> Call {
    Call(basalt_binding::create_panicking_call())
}

#[pyfunction]
pub fn pause_runtime() {
    runtime::pause_runtime();
}

#[pyfunction]
pub fn resume_runtime() {
    runtime::resume_runtime();
}
