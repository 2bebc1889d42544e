//! Operations and transactions, without a network.

use basalt_binding::{
    arguments::{parse_account, parse_bytes, parse_hex, parse_payment_id, parse_text},
    operations::{self, describe_operation, parse_transaction, resolve_operation, split_proofs},
    results::format_attempt,
};
use basalt_client::{Attempt, SignedAttempt};
use basalt_types::{
    Hash, Height, Nonce, PublicKey, Reference, ReplayKey, Signature, SigningDomain, Transaction,
    ed25519::build_message, encoding::encode,
};
use pyo3::{prelude::*, types::PyInt};
use serde_json::json;

use crate::error::{Error, Result};

/// The JSON of an operation, and the concatenated proofs of possession of its new keys.
#[derive(FromPyObject)]
pub struct OperationArgument(String, Option<Vec<u8>>);

impl From<OperationArgument> for operations::OperationArgument {
    fn from(OperationArgument(terms, proofs): OperationArgument) -> Self {
        Self(terms, proofs)
    }
}

/// The fields of Python's `Attempt` from which the others follow.
#[derive(FromPyObject)]
pub struct AttemptArgument {
    created_after: u64,
    transaction_hex: String,
    signature_hex: String,
    #[pyo3(default)]
    key_proof_hex: Option<String>,
}

impl From<AttemptArgument> for operations::AttemptArgument {
    fn from(attempt: AttemptArgument) -> Self {
        let AttemptArgument { created_after, transaction_hex, signature_hex, key_proof_hex } =
            attempt;
        Self { created_after, transaction_hex, signature_hex, key_proof_hex }
    }
}

#[pyfunction]
pub fn check_transfer(to: &str, amount: &Bound<'_, PyAny>, reference: &str) -> PyResult<()> {
    parse_account(to).map_err(Error::from)?;
    parse_text::<Reference>("reference", reference).map_err(Error::from)?;
    // A `bool` is an `int` too.
    if amount.is_exact_instance_of::<PyInt>()
        && amount.extract::<i64>().is_ok_and(|units| units > 0)
    {
        return Ok(());
    }
    let message = format!("amount is {}, expected an int from 1 to 2^63 - 1", amount.repr()?);
    Err(Error::from_value(message).into())
}

#[pyfunction]
pub fn encode_transaction(
    sender: &str,
    nonce: u64,
    expiry_height: u64,
    operation: OperationArgument,
    payment_id: Option<&str>,
    currency_codes: Vec<String>,
) -> Result<Vec<u8>> {
    let from = parse_account(sender)?;
    let replay_key = match (payment_id, nonce) {
        (None, _) => ReplayKey::Nonce(Nonce(nonce)),
        (Some(text), 0) => ReplayKey::Payment(parse_payment_id(text, from)?),
        _ => {
            return Err(Error::from_value(format!(
                "nonce is {nonce}, expected 0 with a payment_id"
            )));
        }
    };
    let terms = operations::OperationArgument::from(operation).parse_terms()?.0;
    let operation = resolve_operation(&terms, &currency_codes)?;
    Ok(encode(&Transaction { from, replay_key, expiry_height: Height(expiry_height), operation }))
}

#[pyfunction]
pub fn decode_transaction(encoded: &[u8], currency_codes: Vec<String>) -> Result<String> {
    let Transaction { from, replay_key, expiry_height, operation } = parse_transaction(encoded)?;
    if replay_key.get_sequence().is_some() {
        return Err(Error::from_value(
            "the transaction has a sequence, which only a Proposal represents",
        ));
    }
    let fields = json!({ "sender": from,
        "nonce": replay_key.get_nonce().unwrap_or_default().0,
        "expiry_height": expiry_height,
        "operation": describe_operation(operation, &currency_codes)?,
        "payment_id": replay_key.get_payment_id(),
    });
    Ok(fields.to_string())
}

#[pyfunction]
pub fn decode_payment_id(transaction_hex: &str) -> Result<Option<String>> {
    let transaction = parse_transaction(&parse_hex("transaction_hex", transaction_hex)?)?;
    Ok(transaction.replay_key.get_payment_id().map(|id| id.to_string()))
}

/// An attempt that waits for the signature of its `message`.
#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct DraftAttempt {
    attempt: Attempt,
    chain_id: Hash,
    digest: Hash,
}

#[pymethods]
impl DraftAttempt {
    #[new]
    fn new(
        encoded: &[u8],
        chain_id: &[u8],
        incarnation_id: &[u8],
        created_after: u64,
    ) -> Result<Self> {
        let chain_id = Hash(parse_bytes("chain_id", chain_id)?);
        let domain =
            SigningDomain::new(chain_id, Hash(parse_bytes("incarnation_id", incarnation_id)?));
        let transaction = parse_transaction(encoded)?;
        let digest = domain.compute_transaction_digest(&transaction.compute_hash(&chain_id));
        Ok(Self {
            attempt: Attempt { transaction, created_after: Height(created_after) },
            chain_id,
            digest,
        })
    }

    #[getter]
    fn get_message(&self) -> Vec<u8> {
        build_message(&self.digest)
    }

    fn add_signature(
        &self,
        public_key: &[u8],
        signature: &[u8],
        key_proof: Option<&[u8]>,
    ) -> Result<String> {
        let signature = Signature(parse_bytes("signature", signature)?);
        if !PublicKey(parse_bytes("public_key", public_key)?).verify(&self.digest, &signature) {
            return Err(Error::from_value(
                "invalid signature: it is not that of the signer's public_key",
            ));
        }
        let key_proofs = split_proofs("proof", key_proof.unwrap_or_default())?;
        let signed = SignedAttempt {
            attempt: self.attempt.clone(),
            signatures: signature.into(),
            key_proofs,
        };
        Ok(format_attempt(&self.chain_id, &signed).to_string())
    }
}
