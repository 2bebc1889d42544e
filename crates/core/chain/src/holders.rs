//! The holders of a snapshot slice, and which of them make a certificate.
//!
//! Holders are drawn like the independent seats of a committee. A certificate needs the quorum of a
//! permitted prefix, which has an honest signer unless the draw is captured, or more than a third of
//! all stake, which always has one.

use basalt_types::bls::AggregateClaim;
use basalt_types::{
    CommitteeSize, SeatDraw, SigningPayload, SliceCertificate, ValidatorId, ValidatorSet,
};

use crate::committee::excludes_replicas;
use crate::draw::{Purpose, generate_fractions};
use crate::{BlockError, ChainHead, SnapshotCycle};

/// Keeps a slice with few holders from needing many extensions.
const MIN_EXTENSION_MEMBERS: usize = 3;

/// The validators that may be asked to store one slice.
#[derive(Clone, Debug)]
pub struct Holders {
    /// The draws, each with the quorum of the prefix that ends with it, if that is permitted.
    seats: Vec<(ValidatorId, Option<u16>)>,
    /// Distinct, in the order of their first draws. Their stake exceeds two-thirds, so the honest
    /// ones among them can make a certificate.
    members: Vec<ValidatorId>,
    /// The smallest number of leading members that can make a certificate.
    initial_count: usize,
}

fn exceeds_third(validators: &ValidatorSet, stake: u64) -> bool {
    stake > validators.total_stake() / 3
}

impl Holders {
    /// All validators that may store the slice. Earlier ones are more likely to.
    pub fn members(&self) -> &[ValidatorId] {
        &self.members
    }

    /// The members that store the slice from its opening.
    pub fn initial_members(&self) -> &[ValidatorId] {
        &self.members[..self.initial_count]
    }

    /// Returns the number of extensions after which `validator` stores the slice, if it is a member.
    /// The first extension adds a fifth, which replaces two silent holders, and each further one half.
    pub fn find_first_extension(&self, validator: ValidatorId) -> Option<u64> {
        let rank = self.members.iter().position(|&member| member == validator)?;
        let extend = |&count: &usize| {
            let divisor = if count == self.initial_count { 5 } else { 2 };
            Some(count + MIN_EXTENSION_MEMBERS.max(count / divisor))
        };
        let counts = std::iter::successors(Some(self.initial_count), extend);
        Some(counts.take_while(|&count| count <= rank).count() as u64)
    }

    /// Returns whether the validators for which `has_signed` holds make a certificate.
    pub fn has_quorum(
        &self,
        validators: &ValidatorSet,
        has_signed: impl Fn(ValidatorId) -> bool,
    ) -> bool {
        let signers = self.members.iter().copied().filter(|&member| has_signed(member));
        let mut signed_seats = 0;
        exceeds_third(validators, validators.sum_stake(signers))
            || self.seats.iter().any(|&(validator, quorum)| {
                signed_seats += u16::from(has_signed(validator));
                quorum.is_some_and(|quorum| signed_seats >= quorum)
            })
    }
}

impl ChainHead {
    /// Draws the holders of the slice at `slice_index` of `cycle`, from the validators of its start.
    pub fn draw_holders(&self, cycle: &SnapshotCycle, slice_index: u8) -> Holders {
        let topology = self.duties().topology().get_topology_at(cycle.start_height);
        let validators = &topology.validators;
        let version = self.get_protocol_rules(cycle.start_height).version;
        let table = topology.committee_rules.get_quorum_table(version, cycle.seed.bias_level);
        let is_independent = |size: &CommitteeSize| size.get_draw() == SeatDraw::WithReplacement;
        let longest_size = table.iter_longest_sizes().find(is_independent);
        let max_seat_count = longest_size.map_or(0, |size| size.seat_count);
        // The quorum table allows for exactly this exclusion.
        let replicas = self.spec().genesis_placement().get_replicas(cycle.shard);
        let replica_stake = validators.sum_stake(replicas.iter().copied());
        let is_excluding = excludes_replicas(replica_stake, validators.total_stake());
        let draws =
            generate_fractions(&cycle.seed.hash, Purpose::Holders(cycle.shard, slice_index))
                .map(|fraction| topology.all_validators.select_validator(fraction))
                .filter(|validator| !(is_excluding && replicas.contains(validator)));

        let (mut seats, mut members, mut initial_count) = (Vec::new(), Vec::new(), None);
        let (mut is_member, mut member_stake) = (vec![false; validators.validator_count()], 0);
        for validator in draws {
            let needs_members = member_stake < validators.quorum_stake();
            if needs_members && !std::mem::replace(&mut is_member[validator.as_index()], true) {
                members.push(validator);
                member_stake += validators.get_validator(validator).stake;
            }
            let mut quorum = None;
            if seats.len() < max_seat_count.into() {
                quorum = table.find_size(seats.len() as u16 + 1).map(|size| size.quorum);
                seats.push((validator, quorum));
            } else if !needs_members {
                break;
            }
            if quorum.is_some() || exceeds_third(validators, member_stake) {
                initial_count.get_or_insert(members.len());
            }
        }
        let initial_count = initial_count.expect("the members have over a third of stake");
        Holders { seats, members, initial_count }
    }

    /// Checks that the next block may include `certificate`, provided the returned claim holds.
    pub fn validate_slice_certificate(
        &self,
        certificate: &SliceCertificate,
    ) -> Result<AggregateClaim, BlockError> {
        let SliceCertificate { slice, ref holders } = *certificate;
        let cycle = self.state().snapshot_cycles().find_awaiting_cycle(slice);
        let cycle = cycle.ok_or(BlockError::UnknownSlice { slice })?;
        let digest = SigningPayload::Slice(slice).compute_digest(self.signing_domain());
        let claim = self.validators().build_digest_claim(digest, holders)?;
        let has_signed = |validator: ValidatorId| holders.signers.contains(validator.as_index());
        if !self.draw_holders(cycle, slice.index).has_quorum(self.validators(), has_signed) {
            return Err(BlockError::InsufficientHolders { slice });
        }
        Ok(claim)
    }
}
