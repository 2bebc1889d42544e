//! The trait implementations that Malachite's round state machine requires.
//!
//! The state machine sees only block hashes and rounds. Validators, signatures and heights stay
//! outside it, so their types are placeholders.

use std::fmt;

use basalt_types::Hash;
use malachite_types as core;
use malachite_types::{NilOrVal, Round, SignedExtension, VoteType};

/// The context, and every type of it that has a single value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub(super) struct Unit;

/// Every type of the context that the state machine never constructs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Never {}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Value(pub Hash);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Proposal {
    pub round: Round,
    pub value: Value,
    pub prevoted_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Vote {
    round: Round,
    pub vote_type: VoteType,
    pub value: NilOrVal<Hash>,
}

impl core::Context for Unit {
    type Address = Self;
    type Height = Self;
    type ProposalPart = Never;
    type Proposal = Proposal;
    type Validator = Never;
    type ValidatorSet = Never;
    type Timeouts = core::LinearTimeouts;
    type Value = Value;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Self;

    fn select_proposer<'a>(&self, validators: &'a Never, _: Self, _: Round) -> &'a Never {
        validators
    }

    fn new_proposal(
        &self,
        _: Self,
        round: Round,
        value: Value,
        prevoted_round: Round,
        _: Self,
    ) -> Proposal {
        Proposal { round, value, prevoted_round }
    }

    fn new_prevote(&self, _: Self, round: Round, value: NilOrVal<Hash>, _: Self) -> Vote {
        Vote { round, vote_type: VoteType::Prevote, value }
    }

    fn new_precommit(&self, _: Self, round: Round, value: NilOrVal<Hash>, _: Self) -> Vote {
        Vote { round, vote_type: VoteType::Precommit, value }
    }
}

impl fmt::Display for Unit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("unit")
    }
}

impl core::Address for Unit {}

impl core::Height for Unit {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;
    fn increment_by(&self, _: u64) -> Self {
        Self
    }
    fn decrement_by(&self, _: u64) -> Option<Self> {
        None
    }
    fn as_u64(&self) -> u64 {
        0
    }
}

impl core::SigningScheme for Unit {
    type DecodingError = Self;
    type Signature = Self;
    type PublicKey = Self;
    type PrivateKey = Self;
    fn decode_signature(_: &[u8]) -> Result<Self, Self> {
        Ok(Self)
    }
    fn encode_signature(_: &Self) -> Vec<u8> {
        Vec::new()
    }
    fn decode_public_key(_: &[u8]) -> Result<Self, Self> {
        Ok(Self)
    }
    fn encode_public_key(_: &Self) -> Vec<u8> {
        Vec::new()
    }
}

impl core::ProposalPart<Unit> for Never {
    fn is_first(&self) -> bool {
        match *self {}
    }
    fn is_last(&self) -> bool {
        match *self {}
    }
}

impl core::Validator<Unit> for Never {
    fn address(&self) -> &Unit {
        match *self {}
    }
    fn public_key(&self) -> &Unit {
        match *self {}
    }
    fn voting_power(&self) -> u64 {
        match *self {}
    }
}

impl core::ValidatorSet<Unit> for Never {
    fn count(&self) -> usize {
        match *self {}
    }
    fn total_voting_power(&self) -> u64 {
        match *self {}
    }
    fn get_by_address(&self, _: &Unit) -> Option<&Self> {
        match *self {}
    }
    fn get_by_index(&self, _: usize) -> Option<&Self> {
        match *self {}
    }
}

impl core::Value for Value {
    type Id = Hash;
    fn id(&self) -> Hash {
        self.0
    }
}

impl core::Proposal<Unit> for Proposal {
    fn height(&self) -> Unit {
        Unit
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &Value {
        &self.value
    }
    fn take_value(self) -> Value {
        self.value
    }
    fn pol_round(&self) -> Round {
        self.prevoted_round
    }
    fn validator_address(&self) -> &Unit {
        &Unit
    }
}

impl core::Vote<Unit> for Vote {
    fn vote_type(&self) -> VoteType {
        self.vote_type
    }
    fn height(&self) -> Unit {
        Unit
    }
    fn round(&self) -> Round {
        self.round
    }
    fn validator_address(&self) -> &Unit {
        &Unit
    }
    fn value(&self) -> &NilOrVal<Hash> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Hash> {
        self.value
    }
    fn extension(&self) -> Option<&SignedExtension<Unit>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Unit>> {
        None
    }
    fn extend(self, _: SignedExtension<Unit>) -> Self {
        self
    }
}
