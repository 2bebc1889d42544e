//! The SDK's client behind a binding's client. A forked child and a closed client each get a new one.

use std::{
    mem, process,
    sync::{Arc, Mutex},
};

use basalt_client::{Client, ClientOptions, Endpoint, SavedHeight};
use basalt_types::{ChainSpec, Height};

use crate::{
    failure::{Failure, Result},
    genesis::Genesis,
    lock_mutex,
};

pub struct Connection {
    endpoints: Vec<Endpoint>,
    options: ClientOptions,
    /// Has the epochs that this connection has learned.
    pub spec: Arc<ChainSpec>,
    state: Mutex<ConnectionState>,
    saved_height: Mutex<Option<SavedHeight>>,
}

#[derive(Default)]
struct ConnectionState {
    /// The client, and the process whose runtime has its connections.
    client: Option<(Arc<Client>, u32)>,
    /// What the earlier clients have verified.
    height: Height,
    timestamp_ms: u64,
}

impl ConnectionState {
    fn update_position(&mut self) {
        if let Some((client, _)) = &self.client {
            self.height = self.height.max(client.get_verified_height());
            self.timestamp_ms = self.timestamp_ms.max(client.get_verified_timestamp_ms());
        }
    }

    /// Fails if the client has seen a restart or two histories. A new one must not forget that.
    fn check_history(&self) -> Result<()> {
        let Some((client, _)) = &self.client else { return Ok(()) };
        client.check_incarnation().map_err(|error| Failure::from_client(client.spec(), error))?;
        if client.has_conflicting_epochs() { Err(Failure::from_conflict()) } else { Ok(()) }
    }
}

impl Connection {
    pub fn new(
        genesis: &Genesis,
        endpoints: Vec<Endpoint>,
        options: ClientOptions,
    ) -> Result<Self> {
        let spec = Arc::new(genesis.trusted.clone_through_epoch(u32::MAX));
        let saved_height = genesis
            .path
            .as_ref()
            .map(|path| SavedHeight::read(path, *spec.incarnation_id()))
            .into();
        let connection = Self { endpoints, options, spec, state: Mutex::default(), saved_height };
        connection.get_client()?;
        Ok(connection)
    }

    /// Returns the client of this process. Its reads continue from the verified height.
    pub fn get_client(&self) -> Result<Arc<Client>> {
        let mut state = lock_mutex(&self.state);
        state.update_position();
        match &state.client {
            Some((client, process_id)) if *process_id == process::id() => return Ok(client.clone()),
            _ => state.check_history()?,
        }
        mem::forget(state.client.take());
        let client = Client::new(self.spec.clone(), self.endpoints.clone(), self.options.clone())
            .map_err(|error| Failure::from_client(&self.spec, error))?;
        let saved_height = lock_mutex(&self.saved_height).as_ref().map(|saved| saved.height);
        let client =
            Arc::new(client.with_saved_height(state.height.max(saved_height.unwrap_or_default())));
        state.client = Some((client.clone(), process::id()));
        Ok(client)
    }

    /// Stores the height that `client` has verified, if the genesis has a file. A failure is no error.
    pub fn save_height(&self, client: &Client) {
        let height = client.get_verified_height();
        if let Some(saved) = &mut *lock_mutex(&self.saved_height)
            && !client.has_conflicting_epochs()
        {
            let _ = saved.store_height(height);
            saved.height = saved.height.max(height);
        }
    }

    /// Returns the greatest verified height and timestamp.
    pub fn get_position(&self) -> (Height, u64) {
        let mut state = lock_mutex(&self.state);
        state.update_position();
        (state.height, state.timestamp_ms)
    }

    pub fn check_history(&self) -> Result<()> {
        lock_mutex(&self.state).check_history()
    }

    pub fn close(&self) {
        let mut state = lock_mutex(&self.state);
        state.update_position();
        if state.check_history().is_ok() {
            state.client.take_if(|(_, process_id)| *process_id == process::id());
        }
    }
}
