//! One call of the SDK, which Python starts and polls. Nothing here blocks.

use std::{
    io::Write,
    mem,
    os::{
        fd::{IntoRawFd, RawFd},
        unix::net::UnixStream,
    },
    panic::AssertUnwindSafe,
    process,
    sync::{Arc, Mutex, OnceLock},
};

use basalt_client::{Signer, SignerError};
use basalt_types::{PublicKey, Signature};
use futures::{
    FutureExt,
    future::{BoxFuture, LocalBoxFuture},
};
use pyo3::{exceptions::PyRuntimeError, prelude::*, types::PyBytes};
use serde::Serialize;
use tokio::sync::oneshot;

use crate::{
    arguments::parse_bytes,
    failure::{Failure, Result},
    lock_mutex,
    runtime::spawn_task,
};

type CreateFuture =
    Box<dyn FnOnce(Arc<Progress>) -> LocalBoxFuture<'static, Result<String>> + Send>;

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

/// What a running call passes to Python.
pub struct Progress {
    queue: Arc<TokenQueue>,
    token: usize,
    result: OnceLock<Result<String>>,
    signing_requests: Mutex<Vec<SigningRequest>>,
}

/// A public key, and the messages that it is to sign.
type Messages<'py> = (Bound<'py, PyBytes>, Vec<Bound<'py, PyBytes>>);

struct SigningRequest {
    public_key: PublicKey,
    messages: Vec<Vec<u8>>,
    reply: oneshot::Sender<Vec<Signature>>,
}

impl Progress {
    fn notify_caller(&self) {
        lock_mutex(&self.queue.tokens).push(self.token);
        // A full socket is already readable, and a closed one has no caller.
        let _ = (&self.queue.writer).write(&[0]);
    }
}

/// A signer in Python. The caller runs it while it waits for the call.
pub struct CallerSigner {
    pub public_key: PublicKey,
    pub progress: Arc<Progress>,
}

impl Signer for CallerSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        let (reply, signatures) = oneshot::channel();
        let request =
            SigningRequest { public_key: self.public_key, messages: messages.to_vec(), reply };
        lock_mutex(&self.progress.signing_requests).push(request);
        self.progress.notify_caller();
        async { Ok(signatures.await?) }.boxed()
    }
}

enum CallState {
    Created(CreateFuture),
    Started(StartedCall),
    Canceled,
}

struct StartedCall {
    process_id: u32,
    progress: Arc<Progress>,
    /// Answers the messages that Python has taken.
    signature_reply: Option<oneshot::Sender<Vec<Signature>>>,
    /// Dropping it drops the call's future.
    _cancellation: oneshot::Sender<()>,
}

/// A future of the SDK. It runs from `start` until it ends, is canceled or is freed.
#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Call(Mutex<CallState>);

impl Call {
    /// Creates a call whose result is the JSON of the future's output.
    pub fn new<T: Serialize, F: Future<Output = Result<T>> + 'static>(
        create_future: impl FnOnce(Arc<Progress>) -> F + Send + 'static,
    ) -> Self {
        let create_future = move |progress| {
            async move { Ok(serde_json::to_string(&create_future(progress).await?)?) }.boxed_local()
        };
        Self(CallState::Created(Box::new(create_future)).into())
    }

    /// `access` must not enter the interpreter, which could run another user of the lock.
    fn access_started<T>(&self, access: impl FnOnce(&mut StartedCall) -> T) -> PyResult<T> {
        match &mut *lock_mutex(&self.0) {
            CallState::Started(call) if call.process_id == process::id() => Ok(access(call)),
            _ => Err(PyRuntimeError::new_err("the call does not run in this process")),
        }
    }
}

#[pymethods]
impl Call {
    fn start(&self, notifier: &Notifier, token: usize) -> PyResult<()> {
        let state = &mut *lock_mutex(&self.0);
        let CallState::Created(create_future) = mem::replace(state, CallState::Canceled) else {
            return Err(PyRuntimeError::new_err("the call has already started"));
        };
        let progress = Arc::new(Progress {
            queue: notifier.queue.clone(),
            token,
            result: OnceLock::new(),
            signing_requests: Mutex::default(),
        });
        let ((_cancellation, canceled), shared) = (oneshot::channel(), progress.clone());
        spawn_task(move || async move {
            let future = AssertUnwindSafe(create_future(shared.clone())).catch_unwind();
            tokio::select! {
                biased;
                _ = canceled => {}
                result = future => {
                    shared.result.get_or_init(|| result.unwrap_or_else(|panic| Err(Failure::from_panic(panic))));
                    shared.notify_caller();
                }
            }
        })?;
        let process_id = process::id();
        *state = CallState::Started(StartedCall {
            process_id,
            progress,
            signature_reply: None,
            _cancellation,
        });
        Ok(())
    }

    fn poll_result(&self, python: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        match self.access_started(|call| call.progress.clone())?.result.get() {
            None => Ok(None),
            Some(Ok(text)) => Ok(Some(text.into_pyobject(python)?.into_any().unbind())),
            Some(Err(failure)) => Err(failure.clone().into()),
        }
    }

    fn take_messages<'py>(&self, python: Python<'py>) -> PyResult<Option<Messages<'py>>> {
        let messages = self.access_started(|call| {
            let request = lock_mutex(&call.progress.signing_requests).pop()?;
            call.signature_reply = Some(request.reply);
            Some((request.public_key, request.messages))
        })?;
        Ok(messages.map(|(key, messages)| {
            (
                PyBytes::new(python, &key.0),
                messages.iter().map(|one| PyBytes::new(python, one)).collect(),
            )
        }))
    }

    fn send_signatures(&self, signatures: Vec<Vec<u8>>) -> PyResult<()> {
        let signatures =
            signatures.iter().map(|bytes| parse_bytes("signature", bytes).map(Signature));
        let signatures = signatures.collect::<Result<_>>()?;
        // The SDK may have stopped waiting for the signer.
        self.access_started(|call| {
            drop(call.signature_reply.take().map(|reply| reply.send(signatures)))
        })
    }

    fn cancel(&self) {
        *lock_mutex(&self.0) = CallState::Canceled;
    }
}

/// Lets tests and users check that a build survives a panic.
#[pyfunction]
pub fn create_panicking_call() -> Call {
    Call::new::<(), _>(|_| async { panic!("requested by create_panicking_call") })
}
