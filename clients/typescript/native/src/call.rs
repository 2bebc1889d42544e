//! One call of the SDK, which JavaScript starts and polls. Nothing here blocks.

use basalt_binding::NotRunning;
use napi::{
    Error, Result,
    bindgen_prelude::{Function, Uint8Array},
    threadsafe_function::ThreadsafeFunctionCallMode,
};
use napi_derive::napi;

use crate::convert_failure;

#[napi(object)]
pub struct SigningRequest {
    pub public_key: Uint8Array,
    pub messages: Vec<Uint8Array>,
}

#[napi]
pub struct Call {
    call: basalt_binding::Call,
}

impl From<basalt_binding::Call> for Call {
    fn from(call: basalt_binding::Call) -> Self {
        Self { call }
    }
}

fn convert_state_error(error: NotRunning) -> Error {
    Error::from_reason(error.to_string())
}

#[napi]
impl Call {
    /// Keeps the event loop alive until `cancel`, and calls `on_progress` on it.
    #[napi(catch_unwind)]
    pub fn start(&self, on_progress: Function<'_, (), ()>) -> Result<()> {
        let on_progress = on_progress.build_threadsafe_function::<()>().build()?;
        Ok(self.call.start(move || {
            on_progress.call((), ThreadsafeFunctionCallMode::NonBlocking);
        })?)
    }

    #[napi(catch_unwind)]
    pub fn take_result(&self) -> Result<Option<String>> {
        self.call.take_result().map_err(convert_state_error)?.transpose().map_err(convert_failure)
    }

    #[napi(catch_unwind)]
    pub fn take_messages(&self) -> Result<Option<SigningRequest>> {
        let request = self.call.take_messages().map_err(convert_state_error)?;
        Ok(request.map(|(public_key, messages)| SigningRequest {
            public_key: public_key.0.to_vec().into(),
            messages: messages.into_iter().map(Into::into).collect(),
        }))
    }

    #[napi(catch_unwind)]
    pub fn send_signatures(&self, signatures: Vec<Uint8Array>) -> Result<()> {
        self.call.send_signatures(&signatures).map_err(convert_failure)
    }

    #[napi(catch_unwind)]
    pub fn cancel(&self) {
        self.call.cancel();
    }
}

#[napi(catch_unwind)]
pub fn create_panicking_call() -> Call {
    basalt_binding::create_panicking_call().into()
}
