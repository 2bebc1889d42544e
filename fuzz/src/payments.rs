//! Proofs and snapshot parts of a payment set.

use basalt_runtime::{PaymentPart, verify_payment_records};
use basalt_types::{AccountId, PaymentId};

use crate::ledger::{LEDGER, PAYER, build_payment_id};
use crate::target::Seeds;

/// Returns a used id and an unused one.
fn list_payments() -> [(AccountId, PaymentId); 2] {
    [0, 99].map(|number| (PAYER, build_payment_id(number)))
}

pub fn build_proof_seeds() -> Seeds {
    vec![LEDGER.states[0].payments().prove_records(&list_payments()).unwrap()]
}

/// Checks that a set of ids has only one valid proof.
pub fn check_proof(input: &[u8]) -> Option<()> {
    let summary = LEDGER.states[0].summary().payments;
    let records = verify_payment_records(&summary, &list_payments(), input).ok()?;
    assert!(matches!(records[..], [Some(_), None]));
    assert_eq!(build_proof_seeds(), [input]);
    Some(())
}

pub fn build_part_seeds() -> Seeds {
    vec![LEDGER.states[0].payments().encode_part(0).unwrap()]
}

/// Checks that only the canonical part matches the root.
pub fn check_part(input: &[u8]) -> Option<()> {
    PaymentPart::verify_bytes(&LEDGER.states[0].summary().payments, 0, input).ok()?;
    assert_eq!(build_part_seeds(), [input]);
    Some(())
}
