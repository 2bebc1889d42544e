//! The shards for which this node answers. They change with the placement.

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use basalt_store::Store;
use basalt_types::{ChainSpec, Placement, ShardId, ValidatorId};
use parking_lot::RwLock;

use super::Replica;
use crate::{Backend, GatewaySetup, batch_cache::BatchCache};

/// The placement, and this node's id in it.
pub(super) struct Assignment {
    validator: Option<ValidatorId>,
    placement: RwLock<Arc<Placement>>,
}

impl Assignment {
    /// An observer is a replica of each shard that it stores.
    pub fn is_replica(&self, shard: ShardId) -> bool {
        self.validator.is_none_or(|id| self.placement.read().get_replicas(shard).contains(&id))
    }
}

/// One [`Replica`] for each shard of the store. A learner's index is built while it syncs.
pub(crate) struct ReplicaTable {
    pub(super) spec: Arc<ChainSpec>,
    pub(super) backend: Arc<dyn Backend>,
    pub(super) store: Arc<Store>,
    pub batches: Arc<BatchCache>,
    pub(super) index_directory: PathBuf,
    pub(super) index_window_heights: NonZeroU64,
    pub(super) assignment: Arc<Assignment>,
    /// Indexed by shard.
    replicas: Vec<OnceLock<Arc<Replica>>>,
}

impl ReplicaTable {
    pub fn open(setup: &GatewaySetup) -> io::Result<Self> {
        let table = Self {
            spec: setup.spec.clone(),
            backend: setup.backend.clone(),
            store: setup.store.clone(),
            batches: Arc::default(),
            index_directory: setup.index_directory.clone(),
            index_window_heights: setup.index_window_heights,
            assignment: Arc::new(Assignment {
                validator: setup.validator,
                placement: RwLock::new(setup.spec.genesis_placement().clone()),
            }),
            replicas: setup.spec.iter_shards().map(|_| OnceLock::new()).collect(),
        };
        table.open_new_shards().map(|()| table)
    }

    /// Opens the index of each shard that the store has gained. Calls must not overlap.
    pub fn open_new_shards(&self) -> io::Result<()> {
        for shard in self.spec.iter_shards() {
            if self.store.get_shard(shard).is_some() && self.find_stored(shard).is_none() {
                let replica = Arc::new(Replica::open(self, shard)?);
                self.replicas[shard.as_index()].get_or_init(|| replica);
            }
        }
        Ok(())
    }

    /// Indexes the queued chunks until none remains, alternating between the shards.
    pub fn append_queued_chunks(&self) {
        while self.iter_stored().filter(|replica| replica.append_queued_chunk()).count() > 0 {}
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        self.assignment.placement.read().clone()
    }

    pub fn set_placement(&self, placement: Arc<Placement>) {
        *self.assignment.placement.write() = placement;
    }

    /// Returns the data of `shard`, unless this node is only its learner or has departed from it.
    pub fn get(&self, &shard: &ShardId) -> Option<&Arc<Replica>> {
        self.find_stored(shard).filter(|replica| replica.is_current())
    }

    /// Iterates over the results of [`Self::get`].
    pub fn iter_served(&self) -> impl Iterator<Item = &Arc<Replica>> {
        self.spec.iter_shards().filter_map(|shard| self.get(&shard))
    }

    pub fn find_stored(&self, shard: ShardId) -> Option<&Arc<Replica>> {
        self.replicas.get(shard.as_index())?.get()
    }

    pub fn iter_stored(&self) -> impl Iterator<Item = &Arc<Replica>> {
        self.replicas.iter().filter_map(OnceLock::get)
    }
}
