//! Creates each kind of backup at random heights, interrupts and damages it, and continues the chain
//! from the restored stores alone.

use std::sync::Arc;

use basalt_audit::{
    Backup, ExportOptions, NodePool, Result, audit_network, restore_backup, verify_backup,
};
use basalt_protocol::ProtocolConfig;
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{Edit, Height, ShardId, ValidatorId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::backup::{damage_file, list_files};
use crate::restore::read_pending_batches;
use crate::support::*;

const SEED_COUNT: u64 = 12;
/// Number of further seeds, whose chains have changes.
const CHANGE_SEED_COUNT: u64 = 6;

struct Scenario {
    rng: ChaCha8Rng,
    chain: SharedChain,
    pool: Arc<NodePool>,
    /// Backups that together have every shard.
    backups: Vec<(TempDir, ExportOptions)>,
    stalled_shard: Option<ShardId>,
    /// Whether each epoch starts with a change, so that the backups end in later epochs.
    has_changes: bool,
}

impl Scenario {
    async fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut chain = TestChain::with_blocks(1);
        chain.ledger.has_same_block_credits = rng.random();
        let options = ExportOptions {
            skip_history: seed % 3 == 1,
            retention_blocks: (seed % 3 == 2).then(|| rng.random_range(1..6)),
            base_interval_blocks: rng.random_range(2..12),
            ..ExportOptions::default()
        };
        let shard_lists = if rng.random() { vec![vec![]] } else { vec![vec![0, 3], vec![1, 2]] };
        let create_backup = |shards: Vec<u16>| {
            let shards = shards.into_iter().map(ShardId).collect();
            (TempDir::new().unwrap(), ExportOptions { shards, ..options.clone() })
        };
        let (backups, chain) =
            (shard_lists.into_iter().map(create_backup).collect(), chain.into_shared());
        let pool = start_nodes(&[MockNode::new(&chain)]).await;
        Self { rng, chain, pool, backups, stalled_shard: None, has_changes: seed >= SEED_COUNT }
    }

    fn extend_chain(&mut self) {
        if self.rng.random_ratio(1, 3) {
            let shard = ShardId(self.rng.random_range(0..4));
            self.stalled_shard = self.rng.random_ratio(3, 4).then_some(shard);
        }
        let mut chain = self.chain.write().unwrap();
        if self.has_changes && chain.get_head().state().epochs().pending().is_none() {
            let region = format!("region-{}", chain.get_head().height());
            chain.next_edits = Some(vec![Edit::SetRegion { validator: ValidatorId(0), region }]);
        }
        chain.add_blocks(self.rng.random_range(1..8), self.stalled_shard.as_slice());
        if self.rng.random() {
            chain.take_snapshots();
        }
    }

    async fn export_backup(&self, index: usize) -> Result<()> {
        let (directory, options) = &self.backups[index];
        let exporter = run_export(&self.pool, directory.path(), options, None).await?;
        exporter.create_repairer().repair_backup(Height(0)).await
    }

    /// Exports while the node lacks a recent block, a recent chunk or the snapshots of a shard.
    async fn interrupt_export(&mut self, index: usize) {
        let original = self.chain.read().unwrap().clone();
        let (mut chain, shard) = (original.clone(), ShardId(self.rng.random_range(0..4)));
        let height = chain.get_head().height().saturating_sub(self.rng.random_range(0..5));
        match self.rng.random_range(0..3) {
            0 => {
                drop(chain.blocks.remove(&height.min(chain.get_head().height().saturating_sub(1))))
            }
            1 => drop(chain.encoded_chunks.remove(&(shard, height))),
            _ => chain.snapshots.retain(|key, _| key.0 != shard),
        }
        *self.chain.write().unwrap() = chain;
        let result = self.export_backup(index).await;
        println!("interrupted export: {result:?}");
        *self.chain.write().unwrap() = original;
    }

    fn damage_backup(&mut self, index: usize) {
        let mut paths = list_files(self.backups[index].0.path());
        paths.sort();
        let Some(path) = paths.choose(&mut self.rng) else { return };
        let offset = (0..path.metadata().unwrap().len() as usize).choose(&mut self.rng);
        let kind = self.rng.random_range(0..3);
        println!("damaging {path:?}: kind={kind} offset={offset:?}");
        match kind {
            0 => damage_file(path, offset),
            1 => damage_file(path, None),
            _ => {
                std::fs::write(path, &std::fs::read(path).unwrap()[..offset.unwrap_or(0)]).unwrap()
            }
        }
    }

    /// Replaces the states and the batches in flight of the chain by those of restored stores.
    async fn restore_network(&mut self) {
        let spec = self.chain.read().unwrap().ledger.spec().clone();
        let (mut states, mut batches) = (Vec::new(), Vec::new());
        for shard in spec.iter_shards() {
            let has_shard = |backup: &&(_, ExportOptions)| {
                backup.1.shards.is_empty() || backup.1.shards.contains(&shard)
            };
            let (directory, _) = self.backups.iter().find(has_shard).unwrap();
            let backup =
                Backup::open(directory.path(), spec.clone_without_epochs().into()).unwrap();
            let files = Arc::new(MemoryFileSystem::new());
            let open_store = || {
                Store::open(files.clone(), spec.chain_id(), &[shard], StoreOptions::default())
                    .unwrap()
            };
            let retention_blocks = self.rng.random::<bool>().then(|| self.rng.random_range(1..20));
            let config = ProtocolConfig { retention_blocks, ..ProtocolConfig::default() };
            restore_backup(&backup, &Arc::new(open_store()), &config).await.unwrap();
            files.lose_power(self.rng.random());
            let store = open_store();
            let state = store.get_shard(shard).unwrap().load_state(&spec, Height(u64::MAX));
            states.push(state.unwrap().unwrap());
            batches.extend(read_pending_batches(&self.chain.read().unwrap(), &store));
        }
        let ledger = &mut self.chain.write().unwrap().ledger;
        ledger.states = states;
        ledger.batches =
            batches.into_iter().map(|batch| (batch.batch().id, batch.into())).collect();
    }
}

#[tokio::test]
async fn every_transfer_is_credited_once_after_the_restore_of_a_damaged_backup() {
    for seed in 0..SEED_COUNT + CHANGE_SEED_COUNT {
        println!("seed={seed}");
        let mut scenario = Scenario::new(seed).await;
        (0..scenario.rng.random_range(0..4)).for_each(|_| scenario.extend_chain());
        for _ in 0..6 {
            for index in 0..scenario.backups.len() {
                for _ in 0..scenario.rng.random_range(0..3) {
                    scenario.extend_chain();
                    scenario.interrupt_export(index).await;
                }
                scenario.damage_backup(index);
                scenario.export_backup(index).await.unwrap();
            }
            scenario.extend_chain();
        }
        let find_epoch =
            |scenario: &Scenario| scenario.chain.read().unwrap().get_head().validators().epoch();
        while scenario.has_changes && find_epoch(&scenario) == 0 {
            scenario.extend_chain();
        }
        for (index, (directory, _)) in scenario.backups.iter().enumerate() {
            scenario.export_backup(index).await.unwrap();
            let spec = scenario.chain.read().unwrap().ledger.spec().clone_without_epochs().into();
            verify_backup(Backup::open(directory.path(), spec).unwrap(), Default::default())
                .await
                .unwrap();
        }
        scenario.restore_network().await;
        (0..12).for_each(|_| scenario.chain.write().unwrap().advance(&[], &[]));
        let report = audit_network(&scenario.pool, None, Default::default()).await.unwrap();
        assert_eq!(report.credits.applied_count, report.transaction_count, "seed={seed}");
    }
}
