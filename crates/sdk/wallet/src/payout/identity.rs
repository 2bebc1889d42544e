//! Decides which payout a run belongs to: the journal's, or a new one.
//!
//! A payout is a sender and a date. Equal payments from that date on are the payout's own, and
//! earlier ones are not. A deliberate repeat has a random salt, and owns only the ids that have it.

use anyhow::{Context, ensure};
use basalt_api::ErrorCode;
use basalt_client::ClientError;
use basalt_types::{AccountId, Height};
use clap::Args;
use jiff::{Timestamp, civil::Date, tz::Offset};

use super::{
    input::PayoutRow,
    journal::{Header, JOURNAL_VERSION, JournalEntry, JournalState, PaymentState, Record},
    journal_file::Journal,
    matching::match_payments,
};
use crate::{output::print_progress, wallet::Wallet};

#[derive(Debug, Args)]
pub struct IdentityArguments {
    /// The payout's date in UTC, such as 2027-02-01; equal payments before it are other payouts
    #[arg(long, value_name = "DATE", conflicts_with = "allow_repeat")]
    date: Option<Date>,
    /// Pay every row again, or continue the journal's unfinished repeat
    #[arg(long)]
    allow_repeat: bool,
}

/// Returns the UTC date of the block at `height`.
pub async fn get_block_date(wallet: &Wallet, height: Height) -> Result<Date, ClientError> {
    let timestamp_ms = wallet.client.get_block(height).await?.header.timestamp_ms;
    let timestamp = Timestamp::from_millisecond(timestamp_ms as i64).unwrap_or(Timestamp::MAX);
    Ok(Offset::UTC.to_datetime(timestamp).date())
}

/// Returns the header of the payout of `rows`. If that payout is new, `journal` starts it.
pub async fn select_payout(
    wallet: &Wallet,
    sender: AccountId,
    arguments: &IdentityArguments,
    rows: &[PayoutRow],
    journal: &mut Journal,
) -> anyhow::Result<Header> {
    let current = journal.state().header;
    if let Some(header) = &current {
        check_header(wallet, sender, header).await?;
    }
    let height = wallet.client.get_head_height().await?;
    let start_height = match (arguments.date, current) {
        (Some(_), Some(Header { date, start_height: Some(height), .. }))
            if date == arguments.date =>
        {
            Some(height)
        }
        (Some(date), _) => Some(find_start_height(wallet, date, height).await?),
        (None, _) => arguments.allow_repeat.then_some(height.next()),
    };
    if let Some(header) = current {
        let states = list_row_states(journal.state(), rows);
        if arguments.allow_repeat {
            let is_unfinished_repeat = match header.version {
                // Version 1 records neither that it is a repeat nor that it has finished.
                1 => states.iter().any(|&state| state != PaymentState::Credited),
                _ => header.repeat_salt.is_some() && !journal.state().is_finished,
            };
            if is_unfinished_repeat {
                print_progress(format_args!("Continuing the journal's unfinished payout"));
                return Ok(header);
            }
        } else if start_height <= Some(header.height.next()) {
            return Ok(Header { start_height: start_height.or(header.start_height), ..header });
        }
        let is_unknown = |entry: &JournalEntry| entry.get_state() == PaymentState::Unknown;
        ensure!(
            !states.contains(&PaymentState::NotSent)
                && !journal.state().entries.iter().any(is_unknown),
            "the journal has an interrupted earlier payout; nothing was sent. Finish that one without --date \
             and --allow-repeat, or give the new one its own --journal"
        );
    }
    let header = Header {
        version: JOURNAL_VERSION,
        chain_id: *wallet.spec().chain_id(),
        sender,
        height,
        block_hash: wallet.client.get_block(height).await?.header.compute_hash(),
        date: Some(arguments.date.unwrap_or(get_block_date(wallet, height).await?)),
        start_height,
        repeat_salt: arguments.allow_repeat.then(rand::random),
    };
    journal.stage_record(Record::Header(header));
    Ok(header)
}

/// Returns the states of the journaled `rows`, or none if the journal belongs to other rows.
fn list_row_states(journal: &JournalState, rows: &[PayoutRow]) -> Vec<PaymentState> {
    let indexes = match_payments(&journal.entries, rows.iter().map(|row| &row.payment));
    let entries = indexes.into_iter().flatten().filter_map(|index| journal.entries.get(index));
    entries.map(JournalEntry::get_state).collect()
}

/// Returns the height of the first block of `date`.
async fn find_start_height(wallet: &Wallet, date: Date, head: Height) -> anyhow::Result<Height> {
    let today = get_block_date(wallet, head).await?;
    ensure!(date <= today, "--date is {date}, expected at most the current date in UTC, {today}");
    let is_in_payout = async |height| match get_block_date(wallet, height).await {
        Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => Ok(None),
        result => result.map(|block_date| Some(block_date >= date)),
    };
    search_first_height(head, is_in_payout).await?.with_context(|| {
        let remedy = if date < today {
            format!("If no row of it was paid before today, pass --date {today}")
        } else {
            format!("If no row of it was paid, replace --date with --unpaid-below-height {head}")
        };
        format!(
            "no node retains the history since {date}, so the ledger cannot show which rows are \
         paid; nothing was sent. Pass the payout's journal as --journal, or an archive as \
         --node. {remedy}"
        )
    })
}

/// Returns the lowest height at which `predicate` holds, as it does at `head`. The predicate is
/// `None` for a pruned block, and so is the result if that block may be the first.
async fn search_first_height(
    head: Height,
    predicate: impl AsyncFn(Height) -> Result<Option<bool>, ClientError>,
) -> Result<Option<Height>, ClientError> {
    let (mut low, mut high, mut is_low_pruned, mut max_step) = (0, head.0, false, 1u64);
    while low + 1 < high {
        // Steps grow from the head, because only all nodes together can deny having a block.
        let middle = u64::midpoint(low, high).max(high.saturating_sub(max_step));
        max_step = max_step.saturating_mul(2);
        match predicate(Height(middle)).await? {
            Some(true) => high = middle,
            result => (low, is_low_pruned) = (middle, result.is_none()),
        }
    }
    Ok((!is_low_pruned).then_some(Height(high)))
}

async fn check_header(wallet: &Wallet, sender: AccountId, header: &Header) -> anyhow::Result<()> {
    let chain_id = wallet.spec().chain_id();
    ensure!(
        header.chain_id == *chain_id,
        "the journal's chain id is {}, expected {chain_id}",
        header.chain_id
    );
    ensure!(
        header.sender == sender,
        "the journal's sender is {}, expected {sender}",
        header.sender
    );
    ensure!(
        !is_recreated_network(wallet, header).await?,
        "the journal belongs to an earlier test network with the same genesis"
    );
    Ok(())
}

/// Returns whether `header` comes from another test network that was created from the same seed.
async fn is_recreated_network(wallet: &Wallet, header: &Header) -> anyhow::Result<bool> {
    Ok(wallet.is_test_network()
        && (wallet.client.get_head_height().await? < header.height
            || (wallet.client.get_block(header.height).await)
                .is_ok_and(|block| block.header.compute_hash() != header.block_hash)))
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn finds_the_first_block_of_a_date_only_if_its_predecessor_is_retained() {
        for (first, retained_from) in
            (1..=40).flat_map(|first| (1..=40).map(move |from| (first, from)))
        {
            let predicate =
                async |Height(height)| Ok((height >= retained_from).then_some(height >= first));
            let expected = (retained_from < first || retained_from == 1).then_some(Height(first));
            let actual = block_on(search_first_height(Height(40), predicate)).unwrap();
            assert_eq!(actual, expected, "first={first}, retained_from={retained_from}");
        }
    }
}
