//! The workload and the faulty nodes of the tests.

use std::mem::discriminant;
use std::path::Path;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use basalt_api::{ErrorCode, SnapshotListResponse};
use basalt_audit::{
    AuditError, AuditReport, Backup, ExportOptions, Exporter, MemoryBudget, NodePool, TrialBalance,
};
use basalt_runtime::VerifiedTransaction;
use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer};
use basalt_store::StoreError;
use basalt_types::{
    AccountId, Hash, Height, PaymentId, ProtocolVersion, ShardId, encoding::encode,
};
use borsh::BorshSerialize;

pub use crate::fixture::chain::TestChain;
pub use crate::fixture::server::{MockNode, SharedChain, serve_nodes, start_nodes};

impl TestChain {
    /// Returns a chain of four shards with `block_count` blocks of [`Self::sign_transfers`].
    pub fn with_blocks(block_count: u64) -> Self {
        let mut chain = Self::new(TestLedger::default());
        chain.add_blocks(block_count, &[]);
        chain
    }

    /// Returns an empty chain of version 4, whose chunks apply the credits of their own block.
    pub fn with_same_block_credits() -> Self {
        let mut ledger = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
        ledger.has_same_block_credits = true;
        Self::new(ledger)
    }

    /// Returns a transfer of 5 minor units from each shard to the next one.
    pub fn sign_transfers(&self) -> Vec<Arc<VerifiedTransaction>> {
        let nonce = self.get_head().height().0;
        (4..8)
            .map(|from| self.ledger.sign_transfer(AccountId(from), AccountId(from + 1), 5, nonce))
            .collect()
    }

    pub fn add_blocks(&mut self, block_count: u64, omitted_shards: &[ShardId]) {
        (0..block_count).for_each(|_| self.advance(omitted_shards, &self.sign_transfers()));
    }

    /// Adds a block with `payment_count` payments of shard 0 that have ids.
    pub fn add_payments(&mut self, payment_count: u64) {
        let sign_payment = |index: u64| {
            let payment_id = PaymentId::new(index, [1; 10]);
            self.ledger.sign_payment(AccountId(4), payment_id, build_transfer(AccountId(5), 1))
        };
        self.advance(&[], &Vec::from_iter((0..payment_count).map(sign_payment)));
    }

    /// Deletes every record below `first_height`.
    pub fn prune_history(&mut self, first_height: Height) {
        self.blocks.retain(|height, _| *height >= first_height);
        self.encoded_chunks.retain(|key, _| key.1 >= first_height);
        self.snapshots.retain(|key, _| key.1 >= first_height);
    }

    pub fn into_shared(self) -> SharedChain {
        Arc::new(RwLock::new(self))
    }
}

/// Runs `command` with one shard at a time and with all at once. Both must have the same result.
async fn compare_budgets<T: std::fmt::Debug + PartialEq>(
    command: impl AsyncFn(MemoryBudget) -> basalt_audit::Result<T>,
) -> basalt_audit::Result<T> {
    let actual = command(MemoryBudget { state_memory_mib: 0 }).await;
    let expected = command(MemoryBudget::default()).await;
    assert_eq!(actual.as_ref().map_err(discriminant), expected.as_ref().map_err(discriminant));
    expected
}

pub async fn audit_network(
    pool: &Arc<NodePool>,
    backup: Option<Backup>,
) -> basalt_audit::Result<AuditReport> {
    compare_budgets(|budget| basalt_audit::audit_network(pool, backup.clone(), budget)).await
}

pub async fn audit_node(pool: &Arc<NodePool>) -> basalt_audit::Result<AuditReport> {
    compare_budgets(|budget| basalt_audit::audit_node(pool, budget)).await
}

pub async fn verify_backup(backup: Backup) -> basalt_audit::Result<AuditReport> {
    compare_budgets(|budget| basalt_audit::verify_backup(backup.clone(), budget)).await
}

pub async fn export_trial_balance(
    pool: &Arc<NodePool>,
    height: Option<Height>,
    path: &Path,
) -> basalt_audit::Result<TrialBalance> {
    let export_file = async |budget| {
        let totals = basalt_audit::export_trial_balance(pool, height, path, budget).await?;
        Ok((totals, std::fs::read_to_string(path).unwrap()))
    };
    Ok(compare_budgets(export_file).await?.0)
}

/// Starts one honest node among a paused, a lagging, a failing and two lying ones.
pub async fn start_faulty_nodes(chain: &SharedChain) -> Arc<NodePool> {
    let honest = MockNode::new(chain);
    let liar = MockNode { edit_response: falsify_response, ..honest.clone() };
    start_nodes(&[
        liar.clone(),
        MockNode::new(&TestChain::with_blocks(2).into_shared()),
        MockNode { delay: Duration::from_secs(3600), ..honest.clone() },
        honest.clone(),
        MockNode { edit_response: |_, _| Err(ErrorCode::Internal), ..honest },
        liar,
    ])
    .await
}

/// Runs an export once the cancelled tasks of a failed one have released the store.
pub async fn run_export(
    pool: &Arc<NodePool>,
    directory: &Path,
    options: &ExportOptions,
    height: Option<Height>,
) -> basalt_audit::Result<Exporter> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match Exporter::export(pool.clone(), directory, options, height).await {
            Err(AuditError::Store(StoreError::Locked { .. })) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            result => return result,
        }
    }
}

/// Flips a bit in the stored record with `header` in the log `directory`.
pub fn corrupt_record(directory: &Path, header: &impl BorshSerialize) {
    let (mut paths, header) = (crate::backup::list_files(directory), encode(header));
    paths.sort();
    for path in paths.iter().filter(|path| path.extension().is_some_and(|name| name == "log")) {
        let mut bytes = std::fs::read(path).unwrap();
        if let Some(offset) = bytes.windows(header.len()).position(|window| window == header) {
            bytes[offset] ^= 1;
            return std::fs::write(path, bytes).unwrap();
        }
    }
    panic!("{directory:?} has no such record");
}

fn falsify_response(_path: &str, mut body: Vec<u8>) -> Result<Vec<u8>, ErrorCode> {
    if let Ok(mut listing) = serde_json::from_slice::<SnapshotListResponse>(&body) {
        listing.snapshots.iter_mut().for_each(|snapshot| snapshot.chunk_hash = Hash([1; 32]));
        return Ok(serde_json::to_vec(&listing).unwrap());
    }
    let index = body.len() / 2;
    body[index] ^= 1;
    Ok(body)
}
