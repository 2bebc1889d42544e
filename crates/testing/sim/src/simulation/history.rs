//! The check that backfill and scrubbing have completed every honest node's history.

use basalt_protocol::{HistoryKind, HistoryStatus, ProtocolConfig};
use basalt_store::{MemoryFileSystem, Store};
use basalt_types::{Height, PeerId, ShardId};

use super::Simulation;

impl Simulation {
    /// Changes the settings with which nodes start from now on.
    pub fn set_config(&mut self, config: ProtocolConfig) {
        self.scenario.config = config;
    }

    /// Returns the disk of `node`, which a test may corrupt while the node runs.
    pub fn get_disk(&self, node: PeerId) -> &MemoryFileSystem {
        &self.machines[node.as_index()].disk
    }

    /// Returns whether `node` runs and reports no missing history.
    pub fn is_history_reported_complete(&self, node: PeerId) -> bool {
        let process = self.machines[node.as_index()].process.as_ref();
        process.is_some_and(|process| {
            process.status.is_some()
                && process.history_gaps.values().all(|status| status.gaps.is_empty())
        })
    }

    /// Returns the latest report of `node` about the records of `kind`.
    pub fn get_history_status(
        &self,
        node: PeerId,
        kind: HistoryKind,
        shard: Option<ShardId>,
    ) -> Option<&HistoryStatus> {
        self.machines[node.as_index()].process.as_ref()?.history_gaps.get(&(kind.into(), shard))
    }

    /// Returns what the running `node` knows to depend on each retired validator.
    pub fn get_retirements(&self, node: PeerId) -> Option<&basalt_chain::Retirements> {
        Some(&self.machines[node.as_index()].process.as_ref()?.retirements)
    }

    /// Returns the store of the running `node`.
    pub fn get_store(&self, node: PeerId) -> Option<&Store> {
        Some(&self.machines[node.as_index()].process.as_ref()?.store)
    }

    /// Opens a copy of the store of `node`. A read of the store itself would find corrupt records
    /// in place of the node's scrubber.
    pub fn copy_store(&self, node: PeerId) -> Store {
        let machine = &self.machines[node.as_index()];
        self.chain
            .open_store(&machine.disk.deep_copy(), &machine.role)
            .expect("a copy has no faults")
    }

    /// Returns whether `node` is a replica of `shard` or an observer.
    pub(super) fn has_shard_duties(&self, node: PeerId, shard: ShardId) -> bool {
        node.as_index() >= self.scenario.stakes.len()
            || self
                .head()
                .placement()
                .get_replicas(shard)
                .contains(&basalt_types::ValidatorId(node.0))
    }

    /// Checks that each honest node has every record and the first state of its retention window
    /// that any honest validator has, that those records are the finalized ones, and that its indexes
    /// locate their transactions.
    pub fn check_history(&self) -> Result<(), String> {
        let nodes = self.iter_checked_nodes();
        let stores: Vec<_> = nodes.map(|node| (node, self.copy_store(node))).collect();
        // `has_record` returns `None` for a store without the record's shard.
        let check_record =
            |name: String, shard: Option<ShardId>, has_record: &dyn Fn(&Store) -> Option<bool>| {
                let is_source = |(node, store): &(PeerId, Store)| {
                    self.head().validators().find_validator(*node).is_some()
                        && has_record(store) == Some(true)
                };
                match stores.iter().find(|(node, store)| {
                    shard.is_none_or(|shard| self.has_shard_duties(*node, shard))
                        && has_record(store) == Some(false)
                }) {
                    Some((node, _)) if stores.iter().any(is_source) => {
                        Err(format!("node {node} lacks {name}"))
                    }
                    _ => Ok(()),
                }
            };
        let first_height = self.scenario.config.get_retention_start(self.head().height());
        // Nodes may still be writing the newest heights.
        let last_height = self.head().height().saturating_sub(4);
        for (node, store) in &stores {
            let indexes = &self.machines[node.as_index()].indexes;
            let result = indexes.check_against_store(&self.chain.spec, store, last_height);
            result.map_err(|reason| format!("node {node} {reason}"))?;
        }
        for expected in self.blocks().iter().map(|record| &record.finalized.block) {
            let height = expected.header.height;
            if !(first_height..=last_height).contains(&height) {
                continue;
            }
            check_record(format!("block {height}"), None, &|store| {
                Some(
                    store
                        .blocks()
                        .get(&height)
                        .ok()?
                        .is_some_and(|actual| actual.block == *expected),
                )
            })?;
            for header in expected.body.chunks.iter().map(|chunk| &chunk.header) {
                let shard = header.shard;
                check_record(format!("chunk {height} of shard {shard}"), Some(shard), &|store| {
                    let chunk = store.get_shard(shard)?.chunks().get(&height).ok()?;
                    Some(chunk.is_some_and(|chunk| {
                        chunk.header == *header && chunk.body.compute_hash() == header.body_hash
                    }))
                })?;
                check_record(
                    format!("credit details {height} of shard {shard}"),
                    Some(shard),
                    &|store| {
                        let details = store.get_shard(shard)?.credit_details().get(&height).ok()?;
                        let expected = self.checker.model.find_credit_details(shard, height);
                        Some(details == Some(expected.cloned().unwrap_or_default()))
                    },
                )?;
            }
        }
        self.chain.spec.iter_shards().try_for_each(|shard| {
            let record = self.blocks().iter().rfind(|record| record.head.height() <= first_height);
            let height = record.map_or(Height(0), |record| {
                record.head.ledger().shards()[shard.as_index()].last_chunk.height
            });
            check_record(
                format!("the state of shard {shard} at height {first_height}"),
                Some(shard),
                &|store| {
                    let state =
                        store.get_shard(shard)?.load_state(self.head().spec(), height).ok()?;
                    Some(state.is_some_and(|state| state.summary().last_chunk.height == height))
                },
            )
        })
    }
}
