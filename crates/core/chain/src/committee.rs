//! Committees: the seats that certify one shard's chunk at one height.
//!
//! Validators are drawn in proportion to stake, and each seat has equal weight. A smaller committee
//! is a prefix of the draws of a larger one. The draw ignores participation.
//!
//! With nearly a third of stake stopped, any sample can lack a quorum. The *full committee* of all
//! validators then still has one.

use std::sync::Arc;

use basalt_types::{
    Bitmap, CommitteeId, CommitteeSize, Hash, SeatDraw, ShardId, TOTAL_STAKE_SEATS, ValidatorId,
    ValidatorSet, count_stake_seats,
};

use crate::QuorumTable;
use crate::draw::{Purpose, StakeTable, generate_fractions};
use crate::sequence::Sequence;

/// The size of the full committee. No drawn committee has this many seats.
pub const FULL_COMMITTEE_SIZE: CommitteeSize = CommitteeSize::new(TOTAL_STAKE_SEATS);

/// Returns whether a shard's replicas are left out of its committees. Leaving out more than an
/// eighth of the stake would raise the faulty share of the remainder too far.
pub(crate) fn excludes_replicas(replica_stake: u64, total_stake: u64) -> bool {
    replica_stake <= total_stake / 8
}

/// A validator with at least one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Member {
    pub validator: ValidatorId,
    pub seat_count: u16,
}

/// A permitted prefix of a committee, and the seats that selected validators hold in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// The length and its quorum.
    pub size: CommitteeSize,
    /// Number of seats of the selected validators.
    pub selected_seats: u16,
    /// Number of those validators.
    pub selected_members: u16,
    /// The most seats that one of them holds.
    pub max_member_seats: u16,
    /// Sum of the squares of those validators' seat counts.
    pub squared_seats: u32,
}

impl Prefix {
    /// Returns whether the selected validators can certify a chunk with this prefix.
    pub fn has_quorum(&self) -> bool {
        self.selected_seats >= self.size.quorum
    }
}

/// The holders of one committee's seats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// Number of seats, and how many of them certify a chunk.
    pub size: CommitteeSize,
    /// In the order of their first seats. A certificate's bitmap indexes this list.
    pub members: Vec<Member>,
    /// See [`CommitteeId::skipped_region`].
    pub skipped_region: Option<u8>,
    /// The permitted prefixes.
    table: Arc<QuorumTable>,
    /// The index in `members` and the number of seats of each draw, in order.
    assignments: Vec<(u16, u16)>,
}

impl Committee {
    pub(crate) fn draw(
        validators: &ValidatorSet,
        stakes: &StakeTable,
        sequence: &Sequence,
        seed: &Hash,
        shard: ShardId,
        size: CommitteeSize,
    ) -> Self {
        let mut draws = generate_fractions(seed, Purpose::Committee(shard))
            .map(|fraction| stakes.select_validator(fraction))
            .filter(|&validator| !sequence.excludes(validator));
        let capacity = validators.validator_count().min(size.seat_count.into());
        let mut members: Vec<Member> = Vec::with_capacity(capacity);
        let mut member_indexes: Vec<Option<u16>> = vec![None; validators.validator_count()];
        let mut assignments = Vec::with_capacity(capacity);
        let mut free_seats = size.seat_count;
        while free_seats > 0 {
            let validator = draws.next().expect("the stream is infinite");
            let seat_count = match (size.get_draw(), member_indexes[validator.as_index()]) {
                (SeatDraw::WithReplacement, _) => 1,
                (SeatDraw::WithoutReplacement, Some(_)) => 0,
                (SeatDraw::WithoutReplacement, None) => {
                    let stake = validators.get_validator(validator).stake;
                    count_stake_seats(stake, validators.total_stake()).min(free_seats)
                }
            };
            if seat_count == 0 {
                continue;
            }
            let member_index = *member_indexes[validator.as_index()].get_or_insert_with(|| {
                members.push(Member { validator, seat_count: 0 });
                members.len() as u16 - 1
            });
            members[usize::from(member_index)].seat_count += seat_count;
            assignments.push((member_index, seat_count));
            free_seats -= seat_count;
        }
        let (skipped_region, table) = (sequence.skipped_region, sequence.table.clone());
        Self { size, members, skipped_region, table, assignments }
    }

    /// Returns the full committee, in the order of the ids. It has no prefixes.
    ///
    /// Rounding the cumulative stake fills every seat, and gives each validator less than one seat
    /// more than its stake is worth.
    pub(crate) fn from_all_validators(validators: &ValidatorSet) -> Self {
        let (mut members, mut cumulative_stake, mut filled_seats) = (Vec::new(), 0_u64, 0);
        for validator in validators.iter_validators() {
            cumulative_stake =
                cumulative_stake.strict_add(validators.get_validator(validator).stake);
            let seat_count =
                count_stake_seats(cumulative_stake, validators.total_stake()) - filled_seats;
            members.extend((seat_count > 0).then_some(Member { validator, seat_count }));
            filled_seats += seat_count;
        }
        let (size, table) = (FULL_COMMITTEE_SIZE, QuorumTable::from_sizes(&[FULL_COMMITTEE_SIZE]));
        Self { size, members, skipped_region: None, table: table.into(), assignments: Vec::new() }
    }

    /// The value that names this committee in manifests and certificates.
    pub fn id(&self) -> CommitteeId {
        CommitteeId::new(self.size.seat_count, self.skipped_region).expect("it was drawn")
    }

    /// Returns the committee of `prefix`, which must be one of [`Self::iter_prefixes`].
    pub fn take_prefix(&self, prefix: &Prefix) -> Self {
        let (mut members, mut free_seats) = (Vec::<Member>::new(), prefix.size.seat_count);
        let mut assignments = Vec::new();
        for &(member_index, seat_count) in &self.assignments {
            let Some(remaining_seats) = free_seats.checked_sub(seat_count) else { break };
            match members.get_mut(usize::from(member_index)) {
                Some(member) => member.seat_count += seat_count,
                None => members.push(Member { seat_count, ..self.members[members.len()] }),
            }
            assignments.push((member_index, seat_count));
            free_seats = remaining_seats;
        }
        Self { size: prefix.size, members, assignments, table: self.table.clone(), ..*self }
    }

    /// Returns whether the selected validators hold the quorum of all seats.
    pub fn has_quorum(&self, is_selected: impl Fn(ValidatorId) -> bool) -> bool {
        let selected = self.members.iter().filter(|member| is_selected(member.validator));
        selected.map(|member| member.seat_count).sum::<u16>() >= self.size.quorum
    }

    /// Iterates over the permitted prefixes that end with a draw, shortest first.
    pub fn iter_prefixes(
        &self,
        is_selected: impl Fn(ValidatorId) -> bool,
    ) -> impl Iterator<Item = Prefix> {
        self.iter_table_prefixes(&self.table, is_selected)
    }

    /// Like [`Self::iter_prefixes`], with the sizes of `table`.
    pub fn iter_table_prefixes<'a>(
        &'a self,
        table: &'a QuorumTable,
        is_selected: impl Fn(ValidatorId) -> bool,
    ) -> impl Iterator<Item = Prefix> + 'a {
        let mut held_seats =
            Vec::from_iter(self.iter_validators().map(|id| is_selected(id).then_some(0_u32)));
        let (mut seat_count, mut selected_seats, mut squared_seats) = (0, 0, 0);
        let (mut selected_members, mut max_member_seats) = (0, 0);
        self.assignments.iter().filter_map(move |&(member_index, added_seats)| {
            seat_count += added_seats;
            if let Some(held) = &mut held_seats[usize::from(member_index)] {
                selected_seats += added_seats;
                selected_members += u16::from(*held == 0);
                squared_seats -= held.pow(2);
                *held += u32::from(added_seats);
                squared_seats += held.pow(2);
                max_member_seats = max_member_seats.max(*held as u16);
            }
            let size = table
                .find_size(seat_count)
                .filter(|size| size.get_draw() == self.size.get_draw())?;
            Some(Prefix { size, selected_seats, selected_members, max_member_seats, squared_seats })
        })
    }

    /// Iterates over the members' ids.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        self.members.iter().map(|member| member.validator)
    }

    /// Returns the number of seats of `validator`, which is 0 for a non-member.
    pub fn count_seats(&self, validator: ValidatorId) -> u16 {
        let member = self.members.iter().find(|member| member.validator == validator);
        member.map_or(0, |member| member.seat_count)
    }

    /// Returns the certificate bitmap of `sorted_signers`.
    pub fn build_bitmap(&self, sorted_signers: &[ValidatorId]) -> Bitmap {
        let has_signed =
            |&index: &usize| sorted_signers.binary_search(&self.members[index].validator).is_ok();
        Bitmap::from_indexes(self.members.len(), (0..self.members.len()).filter(has_signed))
    }

    /// Iterates over the members in the certificate bitmap `signers`.
    pub fn iter_signers<'a>(&'a self, signers: &'a Bitmap) -> impl Iterator<Item = Member> + 'a {
        signers.iter().filter_map(|index| self.members.get(index).copied())
    }
}
