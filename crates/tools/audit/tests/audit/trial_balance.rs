//! The trial balance adds up to the supply at every height.

use std::fs;

use basalt_audit::{AuditError, Backup, ExportOptions, find_closing_height};
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{Amount, Height, ShardId};
use tempfile::TempDir;

use crate::support::*;

#[tokio::test]
async fn lists_balances_and_credits_in_flight_that_add_up_to_the_supply() {
    let mut chain = TestChain::with_same_block_credits();
    chain.ledger.has_same_block_credits = false;
    chain.add_blocks(1, &[]);
    chain.ledger.has_same_block_credits = true;
    chain.add_blocks(1, &[]);
    chain.add_blocks(1, &[ShardId(1)]);
    let (pool, directory) =
        (start_nodes(&[MockNode::new(&chain.into_shared())]).await, TempDir::new().unwrap());
    let path = directory.path().join("trial.csv");
    for (height, in_flight, expected_row) in [
        (Some(0), 0, "balance,BP86-4,USD,10000.00,"),
        (Some(1), 20, "in_flight,BP83-5,USD,0.05,1"),
        (Some(2), 0, "balance,BP86-4,USD,9999.90,"),
        (None, 5, "in_flight,BP83-5,USD,0.05,3"),
    ] {
        let totals = export_trial_balance(&pool, height.map(Height), &path).await.unwrap();
        assert_eq!(
            (totals.height.0, totals.supply[0].in_flight.0),
            (height.unwrap_or(3), in_flight)
        );
        let csv = fs::read_to_string(&path).unwrap();
        assert!(csv.lines().any(|row| row == expected_row), "{csv}");
        let rows =
            csv.lines().map(|row| Vec::from_iter(row.split(','))).filter(|row| row[2] == "USD");
        let amounts = rows.map(|row| row[3].replace('.', "").parse::<u64>().unwrap());
        assert_eq!(amounts.sum::<u64>(), 64_000_000);
    }
}

#[tokio::test]
async fn agrees_with_the_audit_and_a_backup_on_counted_credits_at_every_height() {
    let (mut chain, mut debit_count, mut has_credit_in_flight) =
        (TestChain::with_blocks(0), 0, false);
    for omitted in [&[][..], &[], &[ShardId(1)], &[ShardId(1)], &[], &[ShardId(0)], &[]] {
        chain.add_blocks(1, omitted);
        debit_count += u64::from(omitted != [ShardId(0)]);
        let (spec, directory) = (chain.ledger.spec().clone(), TempDir::new().unwrap());
        let pool = start_nodes(&[MockNode::new(&chain.clone().into_shared())]).await;
        let [path, backup_path] = ["trial.csv", "backup"].map(|name| directory.path().join(name));
        let totals = export_trial_balance(&pool, None, &path).await.unwrap();
        assert_eq!(audit_network(&pool, None).await.unwrap().supply, totals.supply);
        let options = ExportOptions { skip_history: true, ..ExportOptions::default() };
        run_export(&pool, &backup_path, &options, None).await.unwrap();
        let report = verify_backup(Backup::open(&backup_path, spec).unwrap()).await.unwrap();
        assert_eq!(report.supply, totals.supply);

        // Account 5 is on shard 1. Account 4 pays it 5 minor units in each chunk of shard 0.
        let csv = fs::read_to_string(&path).unwrap();
        let list_amounts = |prefix| {
            let rows = csv.lines().filter_map(|row| row.strip_prefix(prefix)?.split(',').next());
            Vec::from_iter(rows.map(|amount| amount.replace('.', "").parse::<u64>().unwrap()))
        };
        let in_flight: u64 = list_amounts("in_flight,BP83-5,USD,").iter().sum();
        let sent_count =
            chain.encoded_chunks.keys().filter(|key| key.0 == ShardId(1)).count() as u64;
        let expected = 1_000_000 + 5 * debit_count - 5 * sent_count - in_flight;
        assert_eq!(list_amounts("balance,BP83-5,USD,"), [expected], "{csv}");
        assert!(in_flight == 0 || omitted == [ShardId(1)], "{csv}");
        has_credit_in_flight |= in_flight > 0;
    }
    assert!(has_credit_in_flight);
}

#[tokio::test]
async fn counts_a_late_chunk_from_the_block_that_included_it() {
    let mut chain = TestChain::with_blocks(1);
    chain.advance(&[], &[]);
    let mut late_chunks = chain.build_chunks(&[], &chain.sign_transfers());
    late_chunks.truncate(1);
    chain.advance(&[ShardId(0)], &[]);
    chain.include_chunks(&late_chunks);
    chain.advance(&[], &[]);
    let (pool, directory) =
        (start_nodes(&[MockNode::new(&chain.into_shared())]).await, TempDir::new().unwrap());
    let path = directory.path().join("trial.csv");
    for (height, in_flight, expected_rows) in [
        (3, 0, ["balance,BP86-4,USD,9999.95,", "balance,BP83-5,USD,10000.00,"]),
        (4, 5, ["balance,BP86-4,USD,9999.90,", "in_flight,BP83-5,USD,0.05,4"]),
        (5, 0, ["balance,BP86-4,USD,9999.90,", "balance,BP83-5,USD,10000.05,"]),
    ] {
        let totals = export_trial_balance(&pool, Some(Height(height)), &path).await.unwrap();
        assert_eq!(totals.supply[0].in_flight.0, in_flight, "height={height}");
        let csv = fs::read_to_string(&path).unwrap();
        assert!(
            expected_rows.iter().all(|expected| csv.lines().any(|row| row == *expected)),
            "{csv}"
        );
    }
}

#[tokio::test]
async fn keeps_the_previous_file_if_the_sum_differs_from_the_supply() {
    let states = TestLedger::default().states;
    let mut genesis = TestConfig::default().build_genesis(&states);
    genesis.currencies[1].supply = Amount(63_999_999);
    let mut chain = TestChain::new(TestLedger::from_genesis(genesis, states));
    chain.add_blocks(1, &[]);
    let pool = start_nodes(&[MockNode::new(&chain.into_shared())]).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let previous = "kind,account,currency,amount,debit_height\nbalance,BP98-0,USD,1.00,\n";
    fs::write(&file, previous).unwrap();
    let error = export_trial_balance(&pool, None, file.path()).await.unwrap_err();
    assert!(matches!(error, AuditError::Supply { actual: 64_000_000, .. }), "{error}");
    assert_eq!(fs::read_to_string(&file).unwrap(), previous);
}

#[tokio::test]
async fn finds_the_last_height_of_a_period_only_if_two_retained_blocks_prove_it() {
    let mut chain = TestChain::with_blocks(12);
    let times = Vec::from_iter(chain.heads.iter().map(|head| head.timestamp_ms()));
    let pool = start_nodes(&[MockNode::new(&chain.clone().into_shared())]).await;
    for (height, &time_ms) in times.iter().enumerate().take(12).skip(1) {
        for (until_time_ms, expected) in [(time_ms, height - 1), (time_ms + 1, height)] {
            assert_eq!(find_closing_height(&pool, until_time_ms).await.unwrap().0, expected as u64);
        }
    }
    let error = find_closing_height(&pool, times[12] + 1).await.unwrap_err();
    assert!(matches!(error, AuditError::UnfinishedDay { height: Height(12) }), "{error}");

    chain.prune_history(Height(10));
    let pool = start_nodes(&[MockNode::new(&chain.into_shared())]).await;
    assert_eq!(find_closing_height(&pool, times[11]).await.unwrap(), Height(10));
    let error = find_closing_height(&pool, times[10]).await.unwrap_err();
    assert!(error.to_string().starts_with("no node served block 9"), "{error}");
}
