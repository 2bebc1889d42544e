//! The checks that join the replays of several shards: receipts, supply and reported outcomes.

use rayon::prelude::*;

use crate::{
    Report,
    chain::Chain,
    history::History,
    replay::{BatchId, ShardReplay},
    report::require,
    transfer::Execution,
};

/// `replays` is in shard order.
fn find_replay(replays: &[ShardReplay], shard: usize) -> Option<&ShardReplay> {
    replays.binary_search_by_key(&shard, |replay| replay.shard).ok().map(|index| &replays[index])
}

/// Matches the debits and credits between the replayed shards.
pub fn check_receipts(chain: &Chain, replays: &[ShardReplay], shard_count: usize, report: &Report) {
    let (mut matched_count, mut same_block_count, mut in_flight_count) = (0, 0, 0);
    let mut supply_change: i128 = replays.iter().map(|replay| replay.total_change).sum();
    for replay in replays {
        for (id, applied) in &replay.applied_batches {
            let height = applied.get_last_height();
            require!(report, P3, id.source < shard_count, "{id:?} has no source shard");
            if let Some(source) = find_replay(replays, id.source)
                && id.debit_height >= *chain.heights.start()
            {
                require!(
                    report,
                    P3,
                    source.sent_batches.get(id).is_some_and(|sent| if applied.is_complete {
                        *sent == applied.totals
                    } else {
                        sent.amount > applied.totals.amount
                    }),
                    "the credits of {id:?} at height {height} differ from its debits"
                );
                matched_count += 1;
                same_block_count += u64::from(height == id.debit_height);
            }
        }
        for (id, totals) in &replay.sent_batches {
            let Some(destination) = find_replay(replays, id.destination) else { continue };
            let applied = destination.applied_batches.get(id);
            if applied.is_none_or(|applied| !applied.is_complete) {
                let deadline = destination.get_credit_deadline(chain, id.debit_height);
                require!(
                    report,
                    P4,
                    deadline > *chain.heights.end(),
                    "{id:?} was not applied by its deadline, height {deadline}"
                );
                in_flight_count += 1;
                supply_change += totals.amount - applied.map_or(0, |applied| applied.totals.amount);
            }
        }
    }
    let is_complete = replays.len() == shard_count && *chain.heights.start() == 1;
    require!(
        report,
        P3,
        !is_complete || supply_change == 0,
        "the sum of balances and credits in flight changed by {supply_change}"
    );
    let supply = if is_complete { "summed" } else { "not summed" };
    report.add_coverage(format!("receipts: {matched_count} batches compared with their debits, {same_block_count} of them in the same block, {in_flight_count} in flight; supply {supply}"));
}

/// Compares the outcomes that clients received with those of the replayed shards.
pub fn check_outcomes(history: &History, chain: &Chain, replays: &[ShardReplay], report: &Report) {
    let counts = history.shards.par_iter().enumerate().map(|(source, shard_history)| {
        let is_replayed = find_replay(replays, source).is_some();
        let (mut debit_count, mut credit_count) = (0, 0);
        for (id, transfer) in &shard_history.transfers {
            let execution = transfer.chain_execution.or(transfer.reported_execution);
            if execution.is_some_and(|execution| execution.height < *chain.heights.start()) {
                continue;
            }
            if is_replayed {
                transfer.check_debit(id, report);
                debit_count += 1;
            }
            if let Some(Execution { height, decline_reason: None, .. }) = execution
                && let Some(terms) = &transfer.terms
            {
                // The outer `None` is a destination without a replay, and the inner a missing credit.
                let credit_height =
                    terms.iter_paid_legs().try_fold(Some(height), |latest, (_, leg)| {
                        let replay = find_replay(replays, leg.to.get_shard(history.shards.len()))?;
                        let batch_id =
                            BatchId { debit_height: height, source, destination: replay.shard };
                        let batch_height = replay.find_credit_height(chain, &batch_id, leg);
                        let leg_height =
                            if source == replay.shard { Some(height) } else { batch_height };
                        Some(latest.zip(leg_height).map(|(one, other)| one.max(other)))
                    });
                if let Some(credit_height) = credit_height {
                    transfer.check_credit(id, credit_height, report);
                    credit_count += 1;
                }
            }
        }
        (debit_count, credit_count)
    });
    let (debit_count, credit_count) =
        counts.reduce(|| (0u64, 0u64), |left, right| (left.0 + right.0, left.1 + right.1));
    report.add_coverage(format!("outcomes: {debit_count} transfers compared with their source shard, {credit_count} with their destination"));
}
