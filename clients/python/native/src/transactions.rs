//! Operations and transactions, without a network.

use std::cell::Cell;

use basalt_api::OperationJson;
use basalt_client::{Attempt, SignedAttempt};
use basalt_types::{
    Hash, Height, Nonce, Operation, ProvenKey, PublicKey, Reference, ReplayKey, Signature,
    Signatures, SigningDomain, Transaction,
    ed25519::build_message,
    encoding::{decode, encode},
};
use pyo3::{prelude::*, types::PyInt};
use serde_json::json;

use crate::{
    arguments::{
        find_currency, parse_account, parse_bytes, parse_hex, parse_payment_id, parse_text,
    },
    failure::{Failure, Result},
    keys::verify_possession,
    results::format_attempt,
};

/// The JSON of an operation, and the concatenated proofs of possession of its new keys.
#[derive(FromPyObject)]
pub struct OperationArgument(String, Option<Vec<u8>>);

impl OperationArgument {
    pub fn parse_terms(&self) -> Result<(OperationJson, Vec<ProvenKey>)> {
        let terms = serde_json::from_str(&self.0)?;
        let keys = match &terms {
            OperationJson::OpenAccount { public_key } | OperationJson::RotateKey { public_key } => {
                std::slice::from_ref(public_key)
            }
            OperationJson::ChangeAccount { keys: Some(keys), .. } => keys.public_keys(),
            _ => &[],
        };
        let proofs = self.1.as_deref().unwrap_or_default().chunks(size_of::<Signature>());
        let new_keys = keys
            .iter()
            .zip(proofs)
            .map(|(&key, proof)| verify_possession(key, proof))
            .collect::<Result<_>>()?;
        Ok((terms, new_keys))
    }
}

/// Like [`OperationJson::to_operation`], for a caller that has only the currency codes.
pub fn resolve_operation(terms: &OperationJson, currency_codes: &[String]) -> Result<Operation> {
    let failure = Cell::new(None);
    let find_index = |code: &str| {
        find_currency(currency_codes, code).map_err(|error| failure.set(Some(error))).ok()
    };
    let result = terms.resolve_operation(find_index);
    result.map_err(|problem| failure.take().unwrap_or_else(|| Failure::from_value(problem.detail)))
}

fn describe_operation(operation: Operation, currency_codes: &[String]) -> Result<OperationJson> {
    let missing = Cell::new(None);
    let terms = OperationJson::describe_operation(&operation, |currency| {
        currency_codes.get(currency.as_index()).cloned().unwrap_or_else(|| {
            missing.set(Some(currency));
            String::new()
        })
    });
    match missing.get() {
        Some(currency) => {
            Err(Failure::from_value(format!("currency_codes lacks index {currency}")))
        }
        None => Ok(terms),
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

impl AttemptArgument {
    pub fn parse_attempt(&self) -> Result<SignedAttempt> {
        let transaction = parse_transaction(&parse_hex("transaction_hex", &self.transaction_hex)?)?;
        let key_proofs =
            parse_hex("key_proof_hex", self.key_proof_hex.as_deref().unwrap_or_default())?;
        Ok(SignedAttempt {
            attempt: Attempt { transaction, created_after: Height(self.created_after) },
            signatures: parse_signatures(&self.signature_hex)?,
            key_proofs: split_proofs("key_proof_hex", &key_proofs)?,
        })
    }
}

/// Parses one signature, or the encoding of a list, which never has the length of one.
fn parse_signatures(text: &str) -> Result<Signatures> {
    let list = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    match list.filter(|list: &Signatures| !list.as_slice().is_empty()) {
        Some(list) => Ok(list),
        None => Ok(parse_text::<Signature>("signature_hex", text)?.into()),
    }
}

/// Divides the concatenated proofs of possession in the argument `name`.
fn split_proofs(name: &str, bytes: &[u8]) -> Result<Vec<Signature>> {
    bytes
        .chunks(size_of::<Signature>())
        .map(|proof| parse_bytes(name, proof).map(Signature))
        .collect()
}

fn parse_transaction(encoded: &[u8]) -> Result<Transaction> {
    decode(encoded)
        .map_err(|error| Failure::from_value(format!("the transaction is malformed: {error}")))
}

#[pyfunction]
pub fn check_transfer(to: &str, amount: &Bound<'_, PyAny>, reference: &str) -> PyResult<()> {
    parse_account(to)?;
    parse_text::<Reference>("reference", reference)?;
    // A `bool` is an `int` too.
    if amount.is_exact_instance_of::<PyInt>()
        && amount.extract::<i64>().is_ok_and(|units| units > 0)
    {
        return Ok(());
    }
    let message = format!("amount is {}, expected an int from 1 to 2^63 - 1", amount.repr()?);
    Err(Failure::from_value(message).into())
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
            return Err(Failure::from_value(format!(
                "nonce is {nonce}, expected 0 with a payment_id"
            )));
        }
    };
    let operation = resolve_operation(&operation.parse_terms()?.0, &currency_codes)?;
    Ok(encode(&Transaction { from, replay_key, expiry_height: Height(expiry_height), operation }))
}

#[pyfunction]
pub fn decode_transaction(encoded: &[u8], currency_codes: Vec<String>) -> Result<String> {
    let Transaction { from, replay_key, expiry_height, operation } = parse_transaction(encoded)?;
    if replay_key.get_sequence().is_some() {
        return Err(Failure::from_value(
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
            return Err(Failure::from_value(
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
