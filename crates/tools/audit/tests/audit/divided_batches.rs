//! A batch of 130 credits that applies at heights 2, 3 and 4.

use basalt_audit::{
    Backup, ExportOptions, Exporter, audit_network, export_trial_balance, verify_backup,
};
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{AccountId, Height};
use tempfile::TempDir;

use crate::support::*;

#[tokio::test]
async fn counts_only_the_unapplied_credits_as_in_flight() {
    let config = TestConfig { shard_count: 2, accounts_per_shard: 130, ..TestConfig::default() };
    let mut chain = TestChain::new(TestLedger::new(&config));
    let sign_transfer =
        |index| chain.ledger.sign_transfer(AccountId(2), AccountId(2 * index + 1), 1, index);
    chain.advance(&[], &Vec::from_iter((0..130).map(sign_transfer)));
    chain.byte_budget = 0;
    (2..=4).for_each(|_| chain.advance(&[], &[]));
    let spec = chain.ledger.spec().clone();
    let pool = start_nodes(&[MockNode::new(&chain.into_shared())]).await;
    assert_eq!(audit_network(&pool, None).await.unwrap().credits.applied_count, 130);
    for (height, in_flight) in [(1, 130), (2, 66), (3, 2), (4, 0)] {
        let (directory, height) = (TempDir::new().unwrap(), Some(Height(height)));
        let path = directory.path().join("backup");
        // The audit then starts within the batch.
        let options = ExportOptions { skip_history: true, ..ExportOptions::default() };
        let totals = export_trial_balance(&pool, height, &directory.path().join("trial.csv")).await;
        assert_eq!(totals.unwrap().supply[0].in_flight.0, in_flight);

        Exporter::export(pool.clone(), &path, &options, height).await.unwrap();
        let open_backup = || Backup::open(&path, spec.clone()).unwrap();
        assert_eq!(verify_backup(open_backup()).await.unwrap().supply[0].in_flight.0, in_flight);
        let report = audit_network(&pool, Some(open_backup())).await.unwrap();
        assert_eq!(report.credits.applied_count, in_flight);
    }
}
