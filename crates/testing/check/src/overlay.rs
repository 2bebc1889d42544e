//! Version 5: a credit counts from the first block, at or after its debit, with a chunk of its
//! destination. A later chunk may apply it, so balances are compared after all shards are replayed.

use std::{collections::BTreeMap, ops::Range};

use rustc_hash::FxHashMap;

use crate::{
    Report,
    chain::Chain,
    replay::{BatchId, ShardReplay},
    report::require,
    values::{Account, Currency, Height, Leg},
};

/// One balance that clients have read at version-5 heights.
#[derive(Clone, Default)]
pub struct ReadBalance {
    /// The balance before the first replayed height, if that is known.
    pub opening: Option<i128>,
    /// The opening balances that yield the outcomes of the account's transfers.
    pub possible_openings: Option<Range<i128>>,
    /// In ascending order, the height of each read, and its result minus the change of the leaf.
    pub reads: Vec<(Height, i128)>,
    /// How the sum of the unapplied counted credits changes at each height.
    pub unapplied_changes: BTreeMap<Height, i128>,
}

impl ReadBalance {
    /// Adds `amount`, which counts from `credit_height` and is in the leaf from `applied_height`.
    pub fn add_credit(&mut self, amount: u64, credit_height: Height, applied_height: Height) {
        *self.unapplied_changes.entry(credit_height).or_default() += i128::from(amount);
        *self.unapplied_changes.entry(applied_height).or_default() -= i128::from(amount);
    }
}

/// Checks the reads and the declines of each replayed shard. Returns the number of compared balances.
pub fn check_counted_credits(
    chain: &Chain,
    replays: &[ShardReplay],
    shard_count: usize,
    report: &Report,
) -> usize {
    let check_shard = |replay: &ShardReplay| {
        let mut balances = replay.read_balances.clone();
        let sent = replays.iter().flat_map(|source| &source.sent_legs);
        for (id, legs) in sent.filter(|(id, _)| id.destination == replay.shard) {
            add_unapplied_credits(chain, replay, (id, legs), &mut balances, report);
        }
        // The credits of an unreplayed debit are known once their deadline has passed.
        let (first_height, last_height) = (*chain.heights.start(), *chain.heights.end());
        let is_applied =
            |debit_height| replay.get_credit_deadline(chain, debit_height) <= last_height;
        let has_all_sources =
            replays.len() == shard_count && (first_height == 1 || is_applied(first_height - 1));
        let min_height = match first_height {
            1 => Some(0),
            _ => chain.find_counting_height(replay.shard, first_height),
        };
        let is_comparable = |height| {
            min_height.is_some_and(|min_height| height >= min_height)
                && (has_all_sources || is_applied(height))
        };
        let counts =
            balances.iter().map(|(&key, balance)| check_reads(key, balance, is_comparable, report));
        counts.sum::<usize>()
    };
    replays.iter().map(check_shard).sum()
}

/// Adds the counted `legs` of batch `id` that no replayed chunk has applied.
fn add_unapplied_credits(
    chain: &Chain,
    replay: &ShardReplay,
    (id, legs): (&BatchId, &[Leg]),
    balances: &mut FxHashMap<(Account, Currency), ReadBalance>,
    report: &Report,
) {
    let Some(credit_height) = chain.find_counting_height(replay.shard, id.debit_height) else {
        return;
    };
    for &leg in legs {
        if replay.find_applied_height(id, leg).is_none() {
            check_declines(replay, id, credit_height, report);
            if let Some(balance) = balances.get_mut(&(leg.to, leg.currency)) {
                balance.add_credit(leg.amount, credit_height, Height::MAX);
            }
        }
    }
}

/// Checks that no chunk of `replay`, which has not completed batch `id`, has ignored its funds.
pub fn check_declines(replay: &ShardReplay, id: &BatchId, credit_height: Height, report: &Report) {
    let decline_height = replay.last_decline_height;
    require!(
        report,
        P3,
        decline_height <= credit_height,
        "the chunk at height {decline_height} declines for insufficient funds without {id:?}, which counts from height {credit_height}"
    );
}

fn check_reads(
    (account, currency): (Account, Currency),
    balance: &ReadBalance,
    is_comparable: impl Fn(Height) -> bool,
    report: &Report,
) -> usize {
    let (mut opening, mut unapplied, mut compared_count) = (balance.opening, 0, 0);
    let mut changes = balance.unapplied_changes.iter().peekable();
    for &(height, remainder) in balance.reads.iter().filter(|read| is_comparable(read.0)) {
        while let Some((_, change)) = changes.next_if(|change| *change.0 <= height) {
            unapplied += change;
        }
        compared_count += usize::from(opening.is_some());
        let excess = remainder - unapplied - *opening.get_or_insert(remainder - unapplied);
        require!(
            report,
            P5,
            excess == 0,
            "{account} was read with an excess of {excess} {currency:?} at height {height}, where {unapplied} was counted and unapplied"
        );
    }
    if let Some((opening, possible)) = opening.zip(balance.possible_openings.as_ref()) {
        require!(
            report,
            P3,
            possible.contains(&opening),
            "the reads of {account} need the opening balance {opening} {currency:?}, and its outcomes one in {possible:?}"
        );
    }
    compared_count
}
