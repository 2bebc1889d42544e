//! A batch of 130 credits that applies at heights 2, 3 and 4.

use basalt_audit::{Backup, ExportOptions, Exporter};
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{AccountId, Height, ProtocolVersion};
use tempfile::TempDir;

use crate::support::*;

#[tokio::test]
async fn counts_only_the_unapplied_credits_as_in_flight_before_version_5() {
    check_divided_batch(ProtocolVersion::V4, |unapplied| unapplied).await;
}

#[tokio::test]
async fn counts_the_unapplied_part_of_a_counted_batch_once_as_balances() {
    check_divided_batch(ProtocolVersion::V5, |_| 0).await;
}

async fn check_divided_batch(version: ProtocolVersion, count_in_flight: fn(u64) -> u64) {
    let config = TestConfig { shard_count: 2, accounts_per_shard: 130, ..TestConfig::default() };
    let mut chain = TestChain::new(TestLedger::from_version(&config, version));
    let sign_transfer =
        |index| chain.ledger.sign_transfer(AccountId(2), AccountId(2 * index + 1), 1, index);
    chain.advance(&[], &Vec::from_iter((0..130).map(sign_transfer)));
    chain.byte_budget = 0;
    (2..=4).for_each(|_| chain.advance(&[], &[]));
    let spec = chain.ledger.spec().clone();
    let pool = start_nodes(&[MockNode::new(&chain.into_shared())]).await;
    assert_eq!(audit_network(&pool, None).await.unwrap().credits.applied_count, 130);
    for (height, unapplied) in [(1, 130), (2, 66), (3, 2), (4, 0)] {
        let in_flight = count_in_flight(unapplied);
        let (directory, height) = (TempDir::new().unwrap(), Some(Height(height)));
        let path = directory.path().join("backup");
        // The audit then starts within the batch.
        let options = ExportOptions { skip_history: true, ..ExportOptions::default() };
        let totals = export_trial_balance(&pool, height, &directory.path().join("trial.csv")).await;
        assert_eq!(totals.unwrap().supply[0].in_flight.0, in_flight);
        let csv = std::fs::read_to_string(directory.path().join("trial.csv")).unwrap();
        assert_eq!(csv.matches(",USD,10000.01,").count() as u64, 130 - in_flight);

        Exporter::export(pool.clone(), &path, &options, height).await.unwrap();
        let open_backup = || Backup::open(&path, spec.clone()).unwrap();
        assert_eq!(verify_backup(open_backup()).await.unwrap().supply[0].in_flight.0, in_flight);
        let report = audit_network(&pool, Some(open_backup())).await.unwrap();
        assert_eq!(report.credits.applied_count, unapplied);
    }
}
