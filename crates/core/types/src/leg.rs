//! Legs: the movements of money that a transaction requests.

use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::build_invalid_data;
use crate::{AccountId, Amount, CurrencyId, Operation, Reference, Transaction};

/// Maximum number of legs of one transaction.
pub const MAX_LEG_COUNT: usize = 16;

/// Returns the most credits of one transaction for a shard that accepts `window_credits` in a block.
/// Under congestion, two sources at a time get that many, and at least half remains for the others.
pub fn get_max_leg_credits(window_credits: u32) -> u32 {
    (window_credits / 4).clamp(1, MAX_LEG_COUNT as u32)
}

/// Moves `amount` of `currency` from one account to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
}

/// A list that cannot be [`Legs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the leg count is {leg_count}, expected 1 to {MAX_LEG_COUNT}")]
#[allow(missing_docs)]
pub struct LegCountError {
    pub leg_count: usize,
}

/// From 1 to [`MAX_LEG_COUNT`] legs. The binary form is one count byte and the legs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Legs(Box<[Leg]>);

impl Legs {
    /// Creates the list of `legs`, in their order.
    pub fn new(legs: impl IntoIterator<Item = Leg>) -> Result<Self, LegCountError> {
        let legs = Box::<[Leg]>::from_iter(legs);
        match legs.len() {
            1..=MAX_LEG_COUNT => Ok(Self(legs)),
            leg_count => Err(LegCountError { leg_count }),
        }
    }

    /// Iterates over the legs, each with the index by which a posting or a decline names it.
    pub fn iter_indexed(&self) -> impl Iterator<Item = (u8, Leg)> + Clone {
        (0..).zip(self.0.iter().copied())
    }
}

impl Deref for Legs {
    type Target = [Leg];

    fn deref(&self) -> &[Leg] {
        &self.0
    }
}

impl BorshSerialize for Legs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        self.0.iter().try_for_each(|leg| leg.serialize(writer))
    }
}

impl BorshDeserialize for Legs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // Collecting would grow the list and then shrink it, with two further allocations.
        let leg_count = u8::deserialize_reader(reader)?;
        let mut legs = Vec::with_capacity(leg_count.into());
        for _ in 0..leg_count {
            legs.push(Leg::deserialize_reader(reader)?);
        }
        Self::new(legs).map_err(build_invalid_data)
    }
}

/// The terms of [`Operation::Payment`]: legs that apply together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// Every debited account is on the sender's shard, and signs.
    pub legs: Legs,
    /// No block with a later timestamp applies the payment. Required if it has a co-signer.
    pub valid_until_ms: Option<u64>,
    /// The text on the statements of all legs.
    pub reference: Reference,
}

impl From<Payment> for Operation {
    fn from(payment: Payment) -> Self {
        Self::Payment(Box::new(payment))
    }
}

impl Operation {
    /// Returns the text that statements show, if the operation has one.
    pub fn find_reference(&self) -> Option<&Reference> {
        match self {
            Self::Transfer { reference, .. } => Some(reference),
            Self::Payment(payment) => Some(&payment.reference),
            _ => self.find_hold_terms().map(|terms| &terms.reference),
        }
    }

    /// Returns the legs of a payment, or those of the hold that the operation creates or ends.
    #[inline]
    pub fn find_legs(&self) -> Option<&Legs> {
        match self {
            Self::Payment(payment) => Some(&payment.legs),
            _ => self.find_hold_terms().map(|terms| &terms.legs),
        }
    }

    /// Returns the latest timestamp of a block that may apply the operation, if it has a limit.
    #[inline]
    pub fn find_deadline_ms(&self) -> Option<u64> {
        match self {
            Operation::Payment(payment) => payment.valid_until_ms,
            Operation::Hold(terms) => Some(terms.get_deadline_ms()),
            Operation::Settle(settlement) if !settlement.is_void() => {
                Some(settlement.hold.terms.expires_at_ms)
            }
            _ => None,
        }
    }
}

impl Transaction {
    /// Like [`Operation::find_deadline_ms`], with the deadline of any sequence number.
    #[inline]
    pub fn find_deadline_ms(&self) -> Option<u64> {
        self.operation
            .find_deadline_ms()
            .into_iter()
            .chain(self.replay_key.get_sequence().map(|one| one.valid_until_ms))
            .min()
    }

    /// Returns the leg that a posting or a decline names. The only leg of a transfer has no `index`,
    /// and that of a settlement has the held amount.
    pub fn find_leg(&self, index: Option<u8>) -> Option<Leg> {
        match (&self.operation, index) {
            (&Operation::Transfer { to, currency, amount, .. }, None) => {
                Some(Leg { from: self.from, to, currency, amount })
            }
            (operation, Some(index)) => operation.find_legs()?.get(usize::from(index)).copied(),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    const LEG: Leg =
        Leg { from: AccountId(1), to: AccountId(300), currency: CurrencyId(2), amount: Amount(5) };

    #[test]
    fn encodes_a_payment_as_fixed_bytes() {
        let (legs, reference) = (Legs::new([LEG; 2]).unwrap(), "hi".parse().unwrap());
        let operation = Operation::from(Payment { legs, valid_until_ms: Some(258), reference });
        let bytes = encode(&operation);
        assert_eq!(hex::encode(&bytes), "030201ac02020501ac020205010201000000000000026869");
        assert_eq!(decode(&bytes), Ok(operation));
    }

    #[test]
    fn accepts_from_1_to_16_legs() {
        for (leg_count, is_valid) in [(0, false), (1, true), (16, true), (17, false)] {
            let expected = (!is_valid).then_some(LegCountError { leg_count });
            assert_eq!(Legs::new(vec![LEG; leg_count]).err(), expected);
            let bytes = [vec![leg_count as u8], encode(&LEG).repeat(leg_count)].concat();
            assert_eq!(decode::<Legs>(&bytes).is_ok(), is_valid, "{leg_count} legs");
        }
    }
}
