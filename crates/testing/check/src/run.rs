//! The sequence of the checks.

use std::ops::RangeInclusive;

use rayon::{ThreadPoolBuilder, prelude::*};
use serde::Deserialize;

use crate::epochs::Epochs;
use crate::{
    CheckError, CheckOptions, Promise, Report,
    chain::Chain,
    history::{AccountRead, History},
    network::Network,
    ordering::check_order,
    overlay::check_counted_credits,
    payment_id::describe_answers,
    replay::{ReplayContext, replay_shard},
    report::require,
    settlement::{check_outcomes, check_receipts},
    values::{Account, Hash, Height},
};

/// Each request blocks one thread.
const MAX_CONCURRENT_REQUESTS: usize = 256;
const MAX_SHARD_REQUESTS: usize = 32;
const HEAD_PATH: &str = "/v1/head?min_height=1&timeout_ms=1000";

#[derive(Deserialize)]
struct Head {
    height: Height,
    hash: Hash,
}

/// Runs every check that `options` selects. Violations are in the report, and are not errors.
pub fn run_check(options: &CheckOptions) -> Result<Report, CheckError> {
    let mut network = Network::read(&options.network)?;
    let shard_count = network.get_shard_count();
    if let Some(&shard) = options.shards.iter().find(|&&shard| shard >= shard_count) {
        return Err(CheckError::UnknownShard { shard, shard_count });
    }
    let report = Report::default();
    let mut history = History::new(shard_count);
    for path in &options.histories {
        history.add_file(path, &report)?;
    }
    let heights = history.answers.iter().map(|answer| answer.height);
    let (first_height, last_height) =
        heights.clone().min().zip(heights.max()).ok_or(CheckError::EmptyHistory)?;
    let heights = first_height.max(1)..=last_height;
    let transfer_count: usize = history.shards.iter().map(|shard| shard.transfers.len()).sum();
    report.add_coverage(format!(
        "history: {} requests, {transfer_count} transfers, heights {heights:?}",
        history.request_count
    ));
    check_order(&mut history.answers, u64::from(options.clock_skew_ms) * 1000, &report);

    let result = if options.history_only {
        report.add_coverage("not checked: the chain, balances and listings".to_owned());
        Ok(())
    } else {
        let pool = ThreadPoolBuilder::new().num_threads(MAX_CONCURRENT_REQUESTS).build()?;
        pool.install(|| check_chain(options, &mut network, &mut history, heights, &report))
    };
    history.shards.par_iter().flat_map_iter(|shard| &shard.transfers).for_each(|(id, transfer)| {
        transfer.check_answers(id, shard_count, &report);
    });
    let payments = history.shards.iter().flat_map(|shard| &shard.payments);
    payments.clone().for_each(|(key, answers)| answers.check_answers(key, &report));
    report.add_coverage(describe_answers(payments.flat_map(|(_, answers)| &answers.answers)));
    match result {
        Err(error) if report.has_passed() => return Err(error),
        Err(error) => report.add_coverage(format!("stopped early: {error}")),
        Ok(()) => {}
    }
    Ok(report)
}

fn check_chain(
    options: &CheckOptions,
    network: &mut Network,
    history: &mut History,
    history_heights: RangeInclusive<Height>,
    report: &Report,
) -> Result<(), CheckError> {
    let shard_count = network.get_shard_count();
    let is_selected = |shard: &usize| options.shards.is_empty() || options.shards.contains(shard);
    let shards: Vec<_> = (0..shard_count).filter(is_selected).collect();
    let mut head_height = poll_heads(network, history, report)?;
    let seen_height = *history_heights.end();
    require!(
        report,
        P1,
        seen_height <= head_height,
        "a client saw height {seen_height}, but the highest head is {head_height}"
    );
    for read in read_closing_balances(network, &shards, options.closing_reads, head_height)? {
        head_height = head_height.max(read.height);
        history.shards[read.account.get_shard(shard_count)].reads.push(read);
    }

    let first_height = if options.skip_earlier_blocks { *history_heights.start() } else { 1 };
    let chain = Chain::fetch(network, first_height..=head_height)?;
    chain.check_hashes(network.chain_id, history, report);
    chain.check_seeds(network.chain_id, &network.genesis, report);
    let epochs = Epochs::fetch(network, &chain)?;
    chain.check_certificates(&epochs, report);
    network
        .genesis
        .currencies
        .clone_from(&epochs.get_genesis(epochs.get_epoch(head_height)).currencies);

    let context = ReplayContext {
        network,
        chain: &chain,
        epochs: &epochs,
        report,
        connection_count: (MAX_CONCURRENT_REQUESTS / shards.len()).clamp(1, MAX_SHARD_REQUESTS),
        listed_subjects: history.listings.list_subjects(),
        complete_range: options.complete_for.map(|partition| (partition, history_heights)),
    };
    let replays = (history.shards.par_iter_mut().with_max_len(1).enumerate())
        .filter(|(shard, _)| is_selected(shard))
        .map(|(shard, shard_history)| replay_shard(&context, shard, shard_history))
        .collect::<Result<Vec<_>, _>>()?;
    let transaction_count: usize = replays.iter().map(|replay| replay.transaction_count).sum();
    let read_count: usize = replays.iter().map(|replay| replay.compared_read_count).sum();
    report.add_coverage(format!("replay: {} of {shard_count} shards, {transaction_count} transactions, {read_count} account reads before version 5 compared", shards.len()));
    if chain.has_credit_overlay(head_height) {
        let balance_count = check_counted_credits(&chain, &replays, shard_count, report);
        report
            .add_coverage(format!("counted credits: {balance_count} version-5 balances compared"));
    }
    let change_count: usize = replays.iter().map(|replay| replay.change_count).sum();
    report.add_coverage(match first_height {
        1 => format!("authorities: {change_count} account changes applied"),
        _ => "not checked: keys, sequence numbers and statuses, which need the whole chain"
            .to_owned(),
    });
    check_receipts(&chain, &replays, shard_count, report);
    check_outcomes(history, &chain, &replays, report);
    if shards.len() == shard_count {
        history.listings.check_entries(network, &chain, &replays, report);
    } else {
        report.add_coverage("not checked: listings, which need all shards".to_owned());
    }
    if first_height == 1 && shards.len() == shard_count {
        for request in &history.unretained_requests {
            let message =
                format_args!("{request} with not_retained, but the nodes have every chunk");
            report.add_violation(Promise::P6, message);
        }
    } else {
        report.add_coverage("not checked: not_retained, which needs the whole chain".to_owned());
    }
    if first_height > 1 || !network.is_test_network() {
        report.add_coverage(
            "not checked: statement balances, and funds before an account's first read".to_owned(),
        );
    }
    if options.complete_for.is_none() {
        report.add_coverage(
            "not checked: transfers that nobody submitted (--complete-for)".to_owned(),
        );
    }
    Ok(())
}

/// Records every node's head, removes the nodes without one, and returns the greatest height.
fn poll_heads(
    network: &mut Network,
    history: &mut History,
    report: &Report,
) -> Result<Height, CheckError> {
    let heads: Vec<Option<Head>> = network
        .nodes
        .par_iter()
        .with_max_len(1)
        .map(|node| network.poll_node(node, HEAD_PATH))
        .collect();
    let mut replies = heads.iter();
    network.nodes.retain(|_| replies.next().is_some_and(Option::is_some));
    report.add_coverage(format!("heads: {} of {} nodes", network.nodes.len(), heads.len()));
    for head in heads.iter().flatten() {
        history.add_block_hash(head.height, head.hash, report);
    }
    let max_height = heads.iter().flatten().map(|head| head.height).max();
    max_height.ok_or_else(|| CheckError::NoReachableNode { path: HEAD_PATH.to_owned() })
}

fn read_closing_balances(
    network: &Network,
    shards: &[usize],
    max_count: u64,
    min_height: Height,
) -> Result<Vec<AccountRead>, CheckError> {
    let shard_count = network.get_shard_count() as u64;
    let reads = shards.par_iter().flat_map(|&shard| {
        let account_count = network.genesis.shards[shard].account_count;
        let read_count = account_count.min(max_count / shards.len() as u64);
        (0..read_count as usize).into_par_iter().with_max_len(1).map(move |index| {
            let index = index as u64;
            let account = Account(index * account_count / read_count * shard_count + shard as u64);
            let path = format!("/v1/accounts/{account}?min_height={min_height}");
            network.fetch_with_failover(Some(shard), index, &path)
        })
    });
    reads.collect()
}
