//! Statements and event streams. A listing is the concatenation of the pages or connections of
//! one client, from a request without a cursor up to the next such request.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;

use crate::{
    Report,
    chain::Chain,
    network::Network,
    record::{Record, RequestKind, Response},
    replay::{BatchId, Posting, ShardReplay},
    report::require,
    values::{Account, Currency, Decimal, Height, Leg, Operation, TransactionId},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Debit,
    Credit,
    Reserved,
    Released,
    Declined,
    #[serde(alias = "account_opened", alias = "key_rotated", alias = "applied")]
    #[serde(alias = "frozen", alias = "unfrozen", alias = "closed", alias = "reopened")]
    #[serde(alias = "recovery_requested", alias = "recovered")]
    #[serde(
        alias = "hold_created",
        alias = "hold_settled",
        alias = "hold_voided",
        alias = "hold_expired"
    )]
    Administrative,
}

#[derive(Deserialize)]
pub struct StatementEntry {
    height: Height,
    id: TransactionId,
    direction: EntryKind,
    counterparty: Account,
    currency: Currency,
    amount: Decimal,
    balance: Decimal,
    leg: Option<u8>,
    hold_effect: Option<String>,
}

#[derive(Deserialize)]
pub struct Event {
    height: Height,
    kind: EntryKind,
    id: TransactionId,
    from: Account,
    account: Option<Account>,
    operation: Operation,
    leg: Option<u8>,
}

/// The common form of statement entries and events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub height: Height,
    pub kind: EntryKind,
    pub id: TransactionId,
    /// The leg of a debit or a credit, or that of a declined transfer.
    pub leg: Option<Leg>,
    pub leg_index: Option<u8>,
    /// The account that a controller has changed, or whose hold another has ended, if the entry is that account's.
    pub changed_account: Option<Account>,
}

/// An entry with the resulting balance, if that is known.
type Row = (Entry, Option<i128>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Account(Account),
    Shard(usize),
}

struct Listing {
    first_request_id: u64,
    kind: RequestKind,
    subject: Subject,
    is_descending: bool,
    from_height: Height,
    /// The height of the first page if `is_descending`, otherwise of the latest one.
    through_height: Height,
    /// Whether `rows` must have every entry through `through_height`, and not only a prefix.
    is_complete: bool,
    rows: Vec<Row>,
}

#[derive(Default)]
pub struct Listings(FxHashMap<u32, Vec<Listing>>);

impl Listings {
    pub fn add_page(
        &mut self,
        client_index: u32,
        request: &Record,
        response: Response,
    ) -> Result<(), &'static str> {
        let listings = self.0.entry(client_index).or_default();
        if request.cursor.is_none() {
            let subject =
                request.account.map(Subject::Account).or(request.shard.map(Subject::Shard));
            listings.push(Listing {
                first_request_id: request.request_id,
                kind: request.operation,
                subject: subject.ok_or("the request has neither account nor shard")?,
                is_descending: request.order.as_deref() == Some("descending"),
                from_height: request.from_height.ok_or("the request has no from_height")?,
                through_height: response.height.unwrap_or(0),
                is_complete: false,
                rows: Vec::new(),
            });
        }
        let listing = listings.last_mut().ok_or("the client's first request has a cursor")?;
        if !listing.is_descending {
            listing.through_height = response.height.unwrap_or(listing.through_height);
        }
        listing.is_complete = response.next_cursor.is_none();
        for row in response.entries {
            let StatementEntry { height, id, direction, counterparty, currency, .. } = row;
            let kind = match (direction, row.hold_effect.as_deref()) {
                (EntryKind::Debit, Some("reserve")) => EntryKind::Reserved,
                (EntryKind::Credit, Some("release")) => EntryKind::Released,
                _ => direction,
            };
            let account = request.account.ok_or("the request has no account")?;
            let (from, to) = if kind != EntryKind::Credit {
                (account, counterparty)
            } else {
                (counterparty, account)
            };
            let leg = Some(Leg { from, to, currency, amount: row.amount.0 });
            listing.rows.push((
                Entry { height, kind, id, leg, leg_index: row.leg, changed_account: None },
                Some(row.balance.0.into()),
            ));
        }
        for Event { height, kind, id, from, account, operation, leg: leg_index } in response.events
        {
            let leg = match operation.hold.as_deref().zip(leg_index) {
                Some((hold, index)) if kind == EntryKind::Released => {
                    hold.terms.legs.get(usize::from(index)).copied()
                }
                _ => operation.to_terms(from).and_then(|terms| terms.find_leg(leg_index)),
            };
            let changed_account = account.filter(|&one| {
                kind == EntryKind::Administrative
                    && one != from
                    && (operation.change.is_some() || operation.hold.is_some())
            });
            listing.rows.push((Entry { height, kind, id, leg, leg_index, changed_account }, None));
        }
        Ok(())
    }

    pub fn list_subjects(&self) -> FxHashSet<Subject> {
        self.0.values().flatten().map(|listing| listing.subject).collect()
    }

    /// Requires a replay of every shard through `chain`, in shard order.
    pub fn check_entries(
        &self,
        network: &Network,
        chain: &Chain,
        replays: &[ShardReplay],
        report: &Report,
    ) {
        let first_height = *chain.heights.start();
        let expected = build_expected_rows(network, chain, replays, self.list_subjects());
        // The model lacks the transfers of batches that were sent before the replay.
        let min_height = (replays.iter().flat_map(|replay| &replay.applied_batches))
            .filter(|(id, _)| id.debit_height < first_height)
            .fold(first_height, |min_height, (_, applied)| {
                min_height.max(applied.get_last_height() + 1)
            });
        let (mut listing_count, mut row_count) = (0, 0);
        for listing in self.0.values().flatten() {
            row_count += listing.check_rows(&expected[&listing.subject], min_height, report);
            listing_count += 1;
        }
        report.add_coverage(format!(
            "listings: {listing_count} statements and event streams with {row_count} entries"
        ));
    }
}

fn build_expected_rows(
    network: &Network,
    chain: &Chain,
    replays: &[ShardReplay],
    subjects: FxHashSet<Subject>,
) -> FxHashMap<Subject, Vec<Row>> {
    let mut rows: FxHashMap<_, _> =
        subjects.into_iter().map(|subject| (subject, Vec::new())).collect();
    let mut changes = FxHashMap::<(Account, Currency), i128>::default();
    let mut add_entry = |shard, entry: Entry| {
        let (account, amount) = match (entry.kind, entry.leg) {
            (EntryKind::Credit, Some(leg)) => (leg.to, i128::from(leg.amount)),
            (EntryKind::Debit | EntryKind::Reserved, Some(leg)) => {
                (leg.from, -i128::from(leg.amount))
            }
            (EntryKind::Released, Some(leg)) => (leg.from, i128::from(leg.amount)),
            _ => (entry.changed_account.unwrap_or(entry.id.from), 0),
        };
        let balance = entry.leg.filter(|_| *chain.heights.start() == 1).and_then(|leg| {
            let change = changes.entry((account, leg.currency)).or_default();
            *change += amount;
            Some(network.get_genesis_balance(account, leg.currency)? + *change)
        });
        for subject in [Subject::Account(account), Subject::Shard(shard)] {
            rows.entry(subject).and_modify(|rows| rows.push((entry, balance)));
        }
    };
    let counted_batches = group_counted_batches(chain, replays);
    for replay in replays {
        for posting in &replay.postings {
            let (ids, height, is_applied) = match posting {
                Posting::Local(entry) => {
                    add_entry(replay.shard, *entry);
                    continue;
                }
                Posting::Batch { id, height } => (std::slice::from_ref(id), *height, true),
                Posting::CountedCredits { height } => {
                    let ids = counted_batches.get(&(replay.shard, *height));
                    (ids.map_or(&[][..], Vec::as_slice), *height, false)
                }
            };
            for id in ids {
                let debits = replays.get(id.source).and_then(|source| source.listed_debits.get(id));
                let is_listed = |leg| {
                    replay.find_credit_height(chain, id, leg) == Some(height)
                        && (replay.find_applied_height(id, leg) == Some(height)) == is_applied
                };
                for &debit in debits.into_iter().flatten() {
                    if debit.leg.is_some_and(is_listed) {
                        add_entry(replay.shard, Entry { height, kind: EntryKind::Credit, ..debit });
                    }
                }
            }
        }
    }
    rows
}

/// Returns the batches with listed debits by destination and by the block that counts them, in the
/// order of their execution heights and sources.
fn group_counted_batches(
    chain: &Chain,
    replays: &[ShardReplay],
) -> FxHashMap<(usize, Height), Vec<BatchId>> {
    let mut ids = Vec::from_iter(replays.iter().flat_map(|replay| replay.listed_debits.keys()));
    ids.sort_by_key(|id| (chain.get_execution_height(id.source, id.debit_height), id.source));
    let mut groups = FxHashMap::<_, Vec<_>>::default();
    for &id in ids {
        if let Some(height) = chain.find_counting_height(id.destination, id.debit_height) {
            groups.entry((id.destination, height)).or_default().push(id);
        }
    }
    groups
}

impl Listing {
    /// Compares the entries from `min_height` on, and returns their number.
    fn check_rows(&self, all_rows: &[Row], min_height: Height, report: &Report) -> usize {
        let rows: Vec<_> = self.rows.iter().filter(|row| row.0.height >= min_height).collect();
        let Self { first_request_id, kind, subject, through_height, .. } = *self;
        let is_listed = |(entry, _): &&Row| {
            entry.height >= self.from_height.max(min_height)
                && (!self.is_descending || entry.height <= through_height)
                && (kind == RequestKind::Events
                    || !matches!(entry.kind, EntryKind::Declined | EntryKind::Administrative))
        };
        let mut expected_rows: Vec<_> = all_rows.iter().filter(is_listed).collect();
        let required_count = expected_rows
            .partition_point(|(entry, _)| self.is_complete && entry.height <= through_height);
        if self.is_descending {
            expected_rows.reverse();
        }
        let is_equal = |&index: &usize| {
            rows.get(index).zip(expected_rows.get(index)).is_some_and(|(actual, expected)| {
                actual.0 == expected.0
                    && actual.1.zip(expected.1).is_none_or(|(left, right)| left == right)
            })
        };
        let row_count = rows.len().max(required_count);
        let index = (0..row_count).take_while(is_equal).count();
        let (actual, expected) = (rows.get(index), expected_rows.get(index));
        require!(
            report,
            Listings,
            index == row_count,
            "entry {index} of {kind:?} of {subject:?} from request {first_request_id} is {actual:?}, expected {expected:?}"
        );
        row_count
    }
}
