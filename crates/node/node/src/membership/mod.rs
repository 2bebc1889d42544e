//! Keeps the mesh in line with the validator set, the announced addresses and `config.toml`.
//!
//! It has a thread of its own, because it reads and writes files in the home.

mod addresses;
mod announcer;
mod config_watcher;
mod own_record;

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use basalt_chain::{ChainHead, Retirements};
use basalt_config::LoadedHome;
use basalt_files::{KeySeed, save_epochs};
use basalt_network::{Network, Priority, ValidatorEndpoint};
use basalt_protocol::Message;
use basalt_types::{
    AddressRecord, EpochConfig, PeerId, PublicKey, ValidatorId, ValidatorSet, encoding::encode,
};
use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;

pub use self::addresses::{AddressBook, read_address_records};
use self::{
    addresses::MAX_RECORDS_PER_MESSAGE, announcer::Announcer, own_record::OwnRecordRequests,
};
use crate::NodeError;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const ADDRESS_REQUEST_INTERVAL: Duration = Duration::from_secs(3);
const MESSAGE_LIFETIME: Duration = Duration::from_secs(10);
const MAX_QUEUED_MESSAGES: usize = 4096;
/// A longer address message is dropped before it is queued.
pub(crate) const MAX_ADDRESS_MESSAGE_BYTES: usize = 512 * MAX_RECORDS_PER_MESSAGE;

/// The observers that may connect.
pub(crate) type SharedObservers = Arc<RwLock<Vec<PeerId>>>;

/// The valid records of the address book.
pub(crate) type SharedAddressRecords = Arc<RwLock<Vec<AddressRecord>>>;

/// The event loop's end of the thread, which ends when this is dropped.
pub(crate) struct MembershipHandle {
    head: Arc<Mutex<Arc<ChainHead>>>,
    retirements: Arc<Mutex<Arc<Retirements>>>,
    trust_confirmed_ms: Arc<Mutex<Option<u64>>>,
    /// `None` only wakes the thread.
    sender: mpsc::SyncSender<Option<(PeerId, Message)>>,
    pub observers: SharedObservers,
}

impl MembershipHandle {
    pub fn report_head(&self, head: Arc<ChainHead>) {
        let is_changing = head.following_duties().validators().epoch() != head.validators().epoch();
        *self.head.lock() = head;
        if is_changing {
            self.report_epoch();
        }
    }

    pub fn report_retirements(&self, retirements: Arc<Retirements>) {
        *self.retirements.lock() = retirements;
    }

    pub fn report_trust_confirmation(&self, unix_ms: u64) {
        *self.trust_confirmed_ms.lock() = Some(unix_ms);
    }

    pub fn report_epoch(&self) {
        let _ = self.sender.try_send(None);
    }

    /// Passes on a [`Message::Addresses`] or a [`Message::AddressRequest`].
    pub fn report_message(&self, from: PeerId, message: Message) {
        let _ = self.sender.try_send(Some((from, message)));
    }
}

pub(crate) struct Membership {
    home: LoadedHome,
    config_watcher: config_watcher::ConfigWatcher,
    pub retirements: Arc<Mutex<Arc<Retirements>>>,
    /// The latest set that a proof shows.
    validators: Arc<ValidatorSet>,
    /// The validators after the included change, if no proof shows their epoch yet.
    pending_config: Option<Arc<EpochConfig>>,
    /// The latest epoch in the home's file, if this process has written it.
    stored_epoch: u32,
    /// A confirmation that the trust file does not have yet.
    trust_confirmed_ms: Arc<Mutex<Option<u64>>>,
    released: BTreeSet<PeerId>,
    book: AddressBook,
    pub address_records: SharedAddressRecords,
    /// This validator's network keys, oldest first.
    keys: Vec<(PublicKey, KeySeed)>,
    /// The index in `keys` of the one that handshakes try first.
    preferred_key_index: Option<usize>,
    announcer: Announcer,
    own_record_requests: OwnRecordRequests,
    /// The peers of which a request, or a list of records, has been handled in this interval.
    heard_peers: BTreeSet<(PeerId, bool)>,
    next_request_at: Instant,
}

/// The state of a removed validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retirement {
    /// The network may still depend on it.
    Pending,
    Released,
}

/// Returns `None` unless `validator` is removed.
pub(crate) fn find_retirement(
    retirements: &Retirements,
    validator: ValidatorId,
) -> Option<Retirement> {
    let dependencies = retirements.0.get(&validator)?;
    Some(if dependencies.is_empty() { Retirement::Released } else { Retirement::Pending })
}

impl Membership {
    /// `home.spec` must have the epochs of the store.
    pub fn new(home: LoadedHome) -> Self {
        let validators = home.spec.get_latest_validators();
        let book = AddressBook::load(*home.spec.chain_id(), &home.home.genesis_path(), &validators);
        let seeds = home.validator_keys.iter().map(|keys| keys.network.clone());
        Self {
            retirements: Arc::default(),
            // The first poll reads the file again, which may have changed since it was loaded.
            config_watcher: Default::default(),
            address_records: Arc::new(book.list_records(validators.iter_validators()).into()),
            pending_config: None,
            stored_epoch: 0,
            trust_confirmed_ms: Arc::default(),
            released: BTreeSet::new(),
            keys: seeds.map(|seed| (seed.to_secret_key().get_public_key(), seed)).collect(),
            preferred_key_index: None,
            announcer: Announcer::new(Instant::now()),
            own_record_requests: OwnRecordRequests::default(),
            heard_peers: BTreeSet::new(),
            next_request_at: Instant::now(),
            home,
            validators,
            book,
        }
    }

    /// Returns every validator id of the latest set, with its announced and its configured address.
    pub fn list_endpoints(&self) -> Vec<ValidatorEndpoint> {
        let configured = &self.home.config.network.validator_addresses;
        let build_endpoint = |(id, member): (ValidatorId, &basalt_types::GenesisValidator)| {
            let addresses =
                self.book.find_address(id).into_iter().chain(configured.get(id.as_index()));
            let mut addresses = Vec::from_iter(addresses.filter(|one| !one.is_empty()).cloned());
            addresses.dedup();
            ValidatorEndpoint {
                public_key: member.network_key,
                pending_key: (self.pending_config.as_ref())
                    .and_then(|config| config.members.get(id.as_index()))
                    .map(|pending| pending.network_key),
                addresses,
                region: member.region.clone(),
                stake: member.stake,
            }
        };
        (0..).map(ValidatorId).zip(self.validators.members()).map(build_endpoint).collect()
    }

    /// Starts the thread. The mesh must have started with `observers`.
    pub fn spawn(
        mut self,
        network: Network,
        head: Arc<ChainHead>,
        observers: Vec<PeerId>,
    ) -> Result<MembershipHandle, NodeError> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_MESSAGES);
        let (head, observers) = (Arc::new(Mutex::new(head)), Arc::new(RwLock::new(observers)));
        let handle = MembershipHandle {
            head: head.clone(),
            retirements: self.retirements.clone(),
            trust_confirmed_ms: self.trust_confirmed_ms.clone(),
            sender,
            observers: observers.clone(),
        };
        let run_thread = move || {
            let mut next_poll_at = Instant::now();
            loop {
                match receiver.recv_timeout(next_poll_at.saturating_duration_since(Instant::now()))
                {
                    Ok(Some((from, message))) if Instant::now() < next_poll_at => {
                        self.handle_message(&network, from, message)
                    }
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                    result => {
                        let head = head.lock().clone();
                        self.poll(&network, &head, &observers);
                        next_poll_at = Instant::now() + POLL_INTERVAL;
                        if let Ok(Some((from, message))) = result {
                            self.handle_message(&network, from, message);
                        }
                    }
                }
            }
        };
        std::thread::Builder::new()
            .name("membership".into())
            .spawn(run_thread)
            .map_err(NodeError::Threads)?;
        Ok(handle)
    }

    fn handle_message(&mut self, network: &Network, from: PeerId, message: Message) {
        if !self.heard_peers.insert((from, matches!(message, Message::Addresses(_)))) {
            return;
        }
        match message {
            Message::Addresses(records) => {
                for record in records.into_iter().take(MAX_RECORDS_PER_MESSAGE) {
                    if Some(record.validator) == self.find_own_id() {
                        self.book.insert_own_record(record, &self.validators);
                    } else {
                        self.book.insert_record(record, &self.validators);
                    }
                }
            }
            Message::AddressRequest(validators) => {
                let records =
                    self.book.list_records(validators.into_iter().take(MAX_RECORDS_PER_MESSAGE));
                if !records.is_empty() {
                    send_message(network, &[from], &Message::Addresses(records));
                }
            }
            _ => {}
        }
    }

    fn poll(&mut self, network: &Network, head: &ChainHead, observers: &SharedObservers) {
        self.heard_peers.clear();
        let latest = self.home.spec.get_latest_validators();
        let mut released =
            BTreeSet::from_iter(self.retirements.lock().iter_refused().map(PeerId::from));
        if self.find_own_id().is_some_and(|id| released.contains(&id.into())) {
            // Every validator would refuse this node's dials.
            released
                .extend((0..latest.validator_count() as u16).map(ValidatorId).map(PeerId::from));
        }
        let is_new_epoch =
            std::mem::replace(&mut self.validators, latest).epoch() != self.validators.epoch();
        if is_new_epoch {
            self.book.verify_records(&self.validators);
        }
        let upcoming = head.state().epochs().get_upcoming_config(head.spec());
        let pending = (upcoming.epoch > self.validators.epoch()).then(|| upcoming.clone());
        let has_new_pending = pending.is_some() != self.pending_config.is_some();
        self.pending_config = pending;
        self.select_key(network, head);
        let has_released = std::mem::replace(&mut self.released, released) != self.released;
        // A revocation does not wait for the disk.
        if is_new_epoch || has_new_pending || has_released {
            self.update_peers(network, observers);
        }
        self.exchange_addresses(network, &observers.read().clone());
        let has_new_addresses = self.book.take_change_flag();
        if let Err(error) = self.book.save_changes() {
            tracing::warn!(%error, "cannot store the addresses of validators");
        }
        if is_new_epoch || has_new_addresses {
            *self.address_records.write() =
                self.book.list_records(self.validators.iter_validators());
        }
        if self.reload_config() || has_new_addresses {
            self.update_peers(network, observers);
        }
        if self.stored_epoch < self.validators.epoch() {
            match save_epochs(&self.home.home.genesis_path(), &self.home.spec) {
                Ok(()) => self.stored_epoch = self.validators.epoch(),
                Err(error) => tracing::warn!(%error, "cannot store the epoch proofs"),
            }
        }
        let (confirmed_ms, path) =
            (self.trust_confirmed_ms.lock().take(), self.home.home.genesis_path());
        if let Some(unix_ms) = confirmed_ms
            && let Err(error) =
                basalt_files::write_trust_confirmation(&path, &self.home.spec, unix_ms)
        {
            tracing::warn!(%error, "cannot store the confirmation of the validators");
        }
        self.delete_opening_states(head);
    }

    /// Deletes the home's copies of the opening states once other validators hold later snapshots.
    fn delete_opening_states(&self, head: &ChainHead) {
        let (directory, cycles) =
            (self.home.home.opening_directory(), head.state().snapshot_cycles());
        // The block after a restart discards the certified snapshots.
        if head.height() > head.spec().get_restart_height()
            && head.spec().iter_shards().all(|shard| cycles.find_certified(shard).is_some())
            && directory.exists()
            && let Err(error) = std::fs::remove_dir_all(&directory)
        {
            tracing::warn!(%error, "cannot delete {}", directory.display());
        }
    }

    fn update_peers(&self, network: &Network, observers: &SharedObservers) {
        let allowed_keys = &self.home.config.network.allowed_observers;
        match network.update_peers(&self.list_endpoints(), &self.released, allowed_keys) {
            Ok(ids) => *observers.write() = ids,
            Err(error) => tracing::error!(%error, "cannot update the peers"),
        }
    }

    /// Returns whether the peers in `config.toml` have changed.
    fn reload_config(&mut self) -> bool {
        let path = self.home.home.config_path();
        let has_changed =
            self.config_watcher.reload_if_changed(&path, || self.home.reload_peer_settings());
        if has_changed {
            tracing::info!("peer settings reloaded");
        }
        has_changed
    }

    fn find_own_id(&self) -> Option<ValidatorId> {
        self.home.role.find_validator_id()
    }

    fn find_key_index(&self, validators: &ValidatorSet) -> Option<usize> {
        let member = validators.members().get(self.find_own_id()?.as_index())?;
        self.keys.iter().position(|(key, _)| *key == member.network_key)
    }

    /// Prefers a new key from one block before its epoch, because the peers then close the
    /// connections of the old one. Peers that are ahead of this node need one of the newer keys, and
    /// peers that are behind one of the older ones.
    fn select_key(&mut self, network: &Network, head: &ChainHead) {
        let following = head.following_duties().validators();
        let latest = std::cmp::max_by_key(following, &self.validators, |set| set.epoch());
        let Some(index) = self.find_key_index(latest).or(self.keys.len().checked_sub(1)) else {
            return;
        };
        if self.preferred_key_index.replace(index) == Some(index) {
            return;
        }
        let (older, newer) = self.keys.split_at(index);
        let seeds = Vec::from_iter(newer.iter().chain(older.iter().rev()).map(|(_, seed)| seed.0));
        if let Err(error) = network.set_local_keys(&seeds) {
            tracing::error!(%error, "cannot switch the network key");
        }
    }

    fn exchange_addresses(&mut self, network: &Network, observers: &[PeerId]) {
        let own_id = self.find_own_id();
        let ids = (0..self.validators.validator_count() as u16).map(ValidatorId);
        let (connected, unreachable): (Vec<_>, Vec<_>) = ids
            .filter(|&id| Some(id) != own_id && !self.released.contains(&id.into()))
            .partition(|&id| network.is_connected(id.into()));
        let connected = Vec::from_iter(connected.into_iter().map(PeerId::from));
        let observers = observers.iter().copied().filter(|&peer| network.is_connected(peer));
        let peers = BTreeSet::from_iter(connected.iter().copied().chain(observers));
        let announcement = (self.find_key_index(&self.validators))
            .zip(self.home.config.network.public_address.as_ref());
        if Instant::now() >= self.next_request_at {
            let mut recipients = announcement.map_or_else(Vec::new, |(key_index, address)| {
                let connections =
                    peers.iter().filter_map(|&peer| Some((peer, network.get_connection_id(peer)?)));
                self.own_record_requests.select_recipients(key_index, address, connections)
            });
            // One message has all ids, because a peer handles one request in each poll interval.
            let mut ids = Vec::from_iter(own_id.filter(|_| !recipients.is_empty()));
            if recipients.is_empty() && !unreachable.is_empty() {
                recipients.extend(connected.into_iter().choose(&mut rand::rng()));
            }
            ids.extend(
                unreachable
                    .into_iter()
                    .sample(&mut rand::rng(), MAX_RECORDS_PER_MESSAGE - ids.len()),
            );
            if !ids.is_empty() {
                self.next_request_at = Instant::now() + ADDRESS_REQUEST_INTERVAL;
                send_message(network, &recipients, &Message::AddressRequest(ids));
            }
        }
        let (Some(own_id), Some((key_index, address))) = (own_id, announcement) else {
            return;
        };
        if self.book.announce_address(own_id, &self.keys[key_index].1.to_secret_key(), address) {
            self.announcer = Announcer::new(Instant::now());
        }
        let recipients = self.announcer.select_recipients(peers, Instant::now());
        send_message(network, &recipients, &Message::Addresses(self.book.list_records([own_id])));
    }
}

fn send_message(network: &Network, recipients: &[PeerId], message: &Message) {
    network.send_message(
        recipients,
        Priority::Sync,
        encode(message).into(),
        Instant::now() + MESSAGE_LIFETIME,
    );
}
