//! One call of the SDK, which a binding starts and polls. Nothing here blocks.

use std::{
    io, mem,
    panic::AssertUnwindSafe,
    process,
    sync::{Arc, Mutex},
};

use basalt_client::{Signer, SignerError};
use basalt_types::{PublicKey, Signature};
use futures::{
    FutureExt,
    future::{BoxFuture, LocalBoxFuture},
};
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

/// What a running call passes to its caller.
pub struct Progress {
    notify_caller: Box<dyn Fn() + Send + Sync>,
    result: Mutex<Option<Result<String>>>,
    signing_requests: Mutex<Vec<SigningRequest>>,
}

/// A public key, and the messages that it is to sign.
pub type Messages = (PublicKey, Vec<Vec<u8>>);

struct SigningRequest {
    public_key: PublicKey,
    messages: Vec<Vec<u8>>,
    reply: oneshot::Sender<Vec<Signature>>,
}

/// A signer in the binding's language. The caller runs it while it waits for the call.
pub(crate) struct CallerSigner {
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
        (self.progress.notify_caller)();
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
    /// Answers the messages that the caller has taken.
    signature_reply: Option<oneshot::Sender<Vec<Signature>>>,
    /// Dropping it drops the call's future.
    _cancellation: oneshot::Sender<()>,
}

/// A future of the SDK. It runs from `start` until it ends, is canceled or is freed.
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

    /// Runs the call. The SDK's thread calls `notify_caller` for the result and each signing request.
    pub fn start(&self, notify_caller: impl Fn() + Send + Sync + 'static) -> io::Result<()> {
        let state = &mut *lock_mutex(&self.0);
        let CallState::Created(create_future) = mem::replace(state, CallState::Canceled) else {
            return Err(io::Error::other("the call has already started"));
        };
        let progress = Arc::new(Progress {
            notify_caller: Box::new(notify_caller),
            result: Mutex::default(),
            signing_requests: Mutex::default(),
        });
        let ((_cancellation, canceled), shared) = (oneshot::channel(), progress.clone());
        spawn_task(move || async move {
            let future = AssertUnwindSafe(create_future(shared.clone())).catch_unwind();
            tokio::select! {
                biased;
                _ = canceled => {}
                result = future => {
                    let result = result.unwrap_or_else(|panic| Err(Failure::from_panic(panic)));
                    *lock_mutex(&shared.result) = Some(result);
                    (shared.notify_caller)();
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

    /// Returns the result once the call has ended, and only once.
    pub fn take_result(&self) -> Result<Option<Result<String>>, NotRunning> {
        self.access_started(|call| lock_mutex(&call.progress.result).take())
    }

    /// Returns a signing request, which `send_signatures` must answer before the next is taken.
    pub fn take_messages(&self) -> Result<Option<Messages>, NotRunning> {
        self.access_started(|call| {
            let request = lock_mutex(&call.progress.signing_requests).pop()?;
            call.signature_reply = Some(request.reply);
            Some((request.public_key, request.messages))
        })
    }

    /// Answers the last signing request, unless the SDK has stopped waiting for it.
    pub fn send_signatures(&self, signatures: &[impl AsRef<[u8]>]) -> Result<()> {
        let signatures =
            signatures.iter().map(|bytes| parse_bytes("signature", bytes.as_ref()).map(Signature));
        let signatures = signatures.collect::<Result<_>>()?;
        if let Ok(Some(reply)) = self.access_started(|call| call.signature_reply.take()) {
            let _ = reply.send(signatures);
        }
        Ok(())
    }

    /// Drops the future and `notify_caller`. A submitted transaction may still execute.
    pub fn cancel(&self) {
        *lock_mutex(&self.0) = CallState::Canceled;
    }

    fn access_started<T>(
        &self,
        access: impl FnOnce(&mut StartedCall) -> T,
    ) -> Result<T, NotRunning> {
        match &mut *lock_mutex(&self.0) {
            CallState::Started(call) if call.process_id == process::id() => Ok(access(call)),
            _ => Err(NotRunning),
        }
    }
}

/// The call has not started, is canceled, or runs in the parent of a fork.
#[derive(Debug, thiserror::Error)]
#[error("the call does not run in this process")]
pub struct NotRunning;

/// Lets tests and users check that a build survives a panic.
pub fn create_panicking_call() -> Call {
    Call::new::<(), _>(|_| async { panic!("requested by create_panicking_call") })
}
