//! The phases of `basalt load`, and `basalt report`.

use std::{collections::BTreeSet, fs::File, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use basalt_files::{DerivedKeys, NetworkFile, WithPath};
use basalt_types::{ChainSpec, CurrencyId, Height};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, interval_at, sleep, sleep_until, timeout},
};

use crate::{
    LoadArguments, ReportCommand,
    balances::read_balances,
    blocks::{IDLE_TIMEOUT, record_blocks, wait_for_next_block, wait_until_idle},
    client::Client,
    context::{Results, RunContext},
    history::{History, get_unix_time},
    model::{BalanceKey, Model, select_balances},
    nodes::NodeMonitor,
    reads::run_reads,
    report::{RunRecord, RunSettings},
    schedule::{MixSettings, Schedule, Workload, WorkloadName, read_trace},
    shard::ShardTask,
    signer::{SIGNING_LEAD, check_expiry, sign_schedule},
};

const DEFAULT_CHECKED_BALANCES: usize = 100_000;
/// Smaller, because the report of a partition lists each checked balance.
const DEFAULT_PARTITIONED_CHECKED_BALANCES: usize = 1_000;
/// Time before `--start-at` at which the head is read for the chain's time and the first expiry.
const HEAD_REFRESH_LEAD: Duration = Duration::from_secs(3);
/// Time before `--start-at` at which a partition reads the opening balances, even on a busy network.
const OPENING_READ_LEAD: Duration = Duration::from_secs(10);
const REMAINING_BLOCKS_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `basalt load`. Fails if an answer contradicts the model, but not for unfinished transfers.
pub async fn run_load(arguments: LoadArguments) -> anyhow::Result<()> {
    let network = NetworkFile::read(&arguments.network)?;
    let accounts = (network.test_accounts.filter(|accounts| accounts.account_count > 0))
        .context("the network file has no test_accounts, whose keys the load generator needs")?;
    let spec = network.read_spec()?;
    check_expiry(spec.parameters())?;
    let schedule = build_schedule(&arguments, &spec, accounts.account_count)?;
    let (partition, shard_count) = (arguments.partition, spec.shard_count());
    let settings = RunSettings {
        chain_id: *spec.chain_id(),
        shard_count,
        schedule: schedule.to_string(),
        duration_ms: schedule.get_duration().as_millis() as u64,
        partition_count: partition.count,
    };
    crate::report::check_output_path(arguments.report.as_deref(), &["scheduled", "credited"])?;
    crate::report::check_output_path(arguments.history.as_deref(), &["type", "time_us"])?;
    if let Some(path) = &arguments.report {
        // An unwritable path must fail before the run, and a failed run must leave no old report.
        File::create(path).with_path(path)?;
    }
    let history = arguments.history.as_ref().map(|path| History::create(path).with_path(path));
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit of open files")?;
    let client = Client::new(spec, &network.nodes, partition.index, history.transpose()?)?;
    let client = Arc::new(client);
    let nodes = NodeMonitor::connect(client.clone(), &network.nodes, partition.index).await?;

    let is_partitioned = partition.count > 1;
    let default_count = if is_partitioned {
        DEFAULT_PARTITIONED_CHECKED_BALANCES
    } else {
        DEFAULT_CHECKED_BALANCES
    };
    let (balance_keys, is_sample) =
        select_balances(&schedule, arguments.checked_balances.unwrap_or(default_count));
    eprintln!("{schedule}, partition {partition}: reading {} balances", balance_keys.len());
    if !balance_keys.is_empty() {
        // The network gets busy at `--start-at` only if other partitions start then.
        let min_timeout = if is_partitioned { Duration::ZERO } else { IDLE_TIMEOUT };
        let busy_timeout = arguments.start_at.map_or(IDLE_TIMEOUT, |start_at_ms| {
            Duration::from_millis(start_at_ms).saturating_sub(get_unix_time() + OPENING_READ_LEAD)
        });
        wait_until_idle(&client, &nodes, busy_timeout.max(min_timeout)).await?;
    }
    let openings = read_balances(&client, &nodes, &balance_keys).await;
    let model = Model::new(openings, shard_count, accounts.account_count, is_partitioned);

    let start_unix = wait_for_start(&client, &nodes, arguments.start_at).await?;
    let start = Instant::now() + start_unix.saturating_sub(get_unix_time());
    let mut record = RunRecord::new(settings, partition.index, start_unix.as_millis() as u64);
    (record.check.selected_balances, record.check.is_sample) = (balance_keys.len(), is_sample);
    let context = Arc::new(RunContext {
        start_timestamp_ms: client.estimate_timestamp_ms(start),
        client,
        nodes,
        partition,
        start,
        deadline: start + schedule.get_duration() + Duration::from_secs(arguments.drain_seconds),
        schedule,
        linger: Duration::from_millis(arguments.linger_ms.into()),
        results: Mutex::new(Results::new(record, model)),
    });
    run_schedule(&context, &arguments, accounts.get_keys()).await;
    check_results(&context, &balance_keys).await;

    let history_result = context.client.close_history().context("cannot write the history");
    context.results.lock().record.publish_report(arguments.report.as_deref())?;
    history_result
}

fn build_schedule(
    arguments: &LoadArguments,
    spec: &ChainSpec,
    account_count: u64,
) -> anyhow::Result<Schedule> {
    if let Some(path) = &arguments.trace {
        // The treasury accounts precede the registrar's, and have derived keys too.
        let sender_count = spec.genesis().first_registrar_account.0;
        let transfers = read_trace(path, sender_count, |code| spec.find_currency(code))?;
        return Ok(Schedule::Trace(transfers));
    }
    Ok(Schedule::Workload(Workload {
        name: arguments.workload,
        hot_share: (arguments.hot_percent)
            .map_or(arguments.workload.get_hot_share(), |percent| f64::from(percent) / 100.0),
        transfers_per_second: arguments.rate.context("a workload needs --rate")?.into(),
        duration: Duration::from_secs(arguments.seconds.context("a workload needs --seconds")?),
        seed: arguments.seed,
        account_count,
        shard_count: spec.shard_count(),
        currency: CurrencyId(0),
        mix: (arguments.workload == WorkloadName::WalletMix)
            .then(|| MixSettings::new(spec, account_count, arguments.partition.count))
            .transpose()?,
    }))
}

/// Returns the Unix time of offset 0, shortly before it and with the client's head up to date.
async fn wait_for_start(
    client: &Client,
    nodes: &NodeMonitor,
    start_at_ms: Option<u64>,
) -> anyhow::Result<Duration> {
    let start_at = start_at_ms.map(Duration::from_millis);
    sleep(start_at.unwrap_or_default().saturating_sub(get_unix_time() + HEAD_REFRESH_LEAD)).await;
    wait_for_next_block(client, nodes).await?;
    let now = get_unix_time();
    let start = start_at.unwrap_or(now + SIGNING_LEAD);
    ensure!(start >= now, "the setup ended {} ms after --start-at", (now - start).as_millis());
    Ok(start)
}

/// Sends the transfers and the reads, and records the blocks until the last result is known.
async fn run_schedule(context: &Arc<RunContext>, arguments: &LoadArguments, keys: DerivedKeys) {
    let mut tasks = JoinSet::new();
    let mut shard_queues = Vec::new();
    for shard in context.client.spec.iter_shards() {
        let (sender, receiver) = mpsc::unbounded_channel();
        shard_queues.push(sender);
        tasks.spawn(ShardTask::new(context.clone(), shard).run(receiver));
    }
    let signer_context = context.clone();
    tasks.spawn_blocking(move || sign_schedule(&signer_context, keys, shard_queues));
    tasks.spawn(run_reads(context.clone(), arguments.reads_per_second, arguments.seed));

    sleep_until(context.start).await;
    let first_height = context.client.get_highest_height().next();
    // Only the first branch completes.
    tokio::select! {
        _ = tasks.join_all() => {}
        () = record_blocks(context, first_height, Height(u64::MAX)) => {}
        () = context.nodes.monitor_suspended_nodes() => {}
        () = context.nodes.monitor_height() => {}
        () = print_progress(context) => {}
    }
    let last_height = context.client.get_highest_height();
    let remaining_blocks = record_blocks(context, first_height, last_height);
    if timeout(REMAINING_BLOCKS_TIMEOUT, remaining_blocks).await.is_err() {
        let height = first_height.saturating_add(context.results.lock().record.blocks.len() as u64);
        eprintln!(
            "warning: blocks {height} through {last_height} could not be fetched; the chain figures \
             lack them, and the model accepts any delay of their chunks"
        );
    }
}

async fn print_progress(context: &RunContext) {
    let mut ticks = interval_at(context.start + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
    loop {
        ticks.tick().await;
        let line = context.results.lock().take_progress_line();
        let (second, height) =
            (context.get_offset().as_secs(), context.client.get_highest_height());
        eprintln!("{second:>4} s  height {height}  {line}");
    }
}

/// Reads the closing balances and adds the model's findings to the record.
async fn check_results(context: &RunContext, balance_keys: &BTreeSet<BalanceKey>) {
    let closings = read_balances(&context.client, &context.nodes, balance_keys).await;
    let Results { record, model, .. } = &mut *context.results.lock();
    let (check, changes) = model.replay_outcomes(&closings);
    record.check.merge(check);
    if context.partition.count == 1 {
        record.check.compare_balances(&changes, 1);
    } else {
        record.balance_changes = changes;
        eprintln!("`basalt report merge` compares the closing balances, given all partitions");
    }
}

/// Runs `basalt report`. Fails if the merged run has a mismatch.
pub fn run_report(ReportCommand::Merge { reports, output }: ReportCommand) -> anyhow::Result<()> {
    let read_report = |path: &PathBuf| {
        RunRecord::read_report(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let (first_path, other_paths) =
        reports.split_first().context("expected at least one report")?;
    let mut merged = read_report(first_path)?;
    for path in other_paths {
        let record = read_report(path)?;
        merged.merge(record).with_context(|| format!("cannot merge {}", path.display()))?;
    }
    if let missing_count @ 1.. = merged.count_missing_partitions() {
        eprintln!("warning: {missing_count} partitions are missing, so no balance is compared");
    }
    merged.publish_report(output.as_deref())
}
