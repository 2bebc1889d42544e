//! Committees: the seats that certify one shard's chunk at one height.
//!
//! Validators are drawn in proportion to stake, and each seat has equal weight. A smaller committee
//! is a prefix of the draws of a larger one. The draw ignores participation.

use basalt_types::{
    Bitmap, CommitteeSize, Hash, SeatDraw, ShardId, ValidatorId, count_stake_seats,
};

use crate::draw::{Purpose, generate_fractions};
use crate::topology::Topology;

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

/// The holders of one committee's seats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// Number of seats, and how many of them certify a chunk.
    pub size: CommitteeSize,
    /// In the order of their first seats. A certificate's bitmap indexes this list.
    pub members: Vec<Member>,
}

impl Committee {
    pub(crate) fn draw(
        topology: &Topology,
        seed: &Hash,
        shard: ShardId,
        size: CommitteeSize,
    ) -> Self {
        let spec = &topology.spec;
        let mut excluded = spec.get_replicas(shard);
        if !excludes_replicas(spec.sum_stake(excluded.iter().copied()), spec.total_stake()) {
            excluded = &[];
        }
        let mut draws = generate_fractions(seed, Purpose::Committee(shard))
            .map(|fraction| topology.all_validators.select_validator(fraction))
            .filter(|validator| !excluded.contains(validator));
        let mut members: Vec<Member> = Vec::new();
        let mut member_indexes: Vec<Option<u16>> = vec![None; spec.validator_count()];
        let mut free_seats = size.seat_count;
        while free_seats > 0 {
            let validator = draws.next().expect("the stream is infinite");
            let seat_count = match (size.get_draw(), member_indexes[validator.as_index()]) {
                (SeatDraw::WithReplacement, _) => 1,
                (SeatDraw::WithoutReplacement, Some(_)) => 0,
                (SeatDraw::WithoutReplacement, None) => {
                    let stake = spec.get_validator(validator).stake;
                    count_stake_seats(stake, spec.total_stake()).min(free_seats)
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
            free_seats -= seat_count;
        }
        Self { size, members }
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
