//! Operations and attempts as arguments.

use std::cell::Cell;

use basalt_api::OperationJson;
use basalt_client::{Attempt, SignedAttempt};
use basalt_types::{
    Height, Operation, ProvenKey, Signature, Signatures, Transaction, encoding::decode,
};

use crate::{
    arguments::{find_currency, parse_bytes, parse_hex, parse_text},
    failure::{Failure, Result},
    keys::verify_possession,
};

/// The JSON of an operation, and the concatenated proofs of possession of its new keys.
pub struct OperationArgument(pub String, pub Option<Vec<u8>>);

impl OperationArgument {
    /// Verifies the proofs.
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

/// The inverse of [`resolve_operation`].
pub fn describe_operation(
    operation: Operation,
    currency_codes: &[String],
) -> Result<OperationJson> {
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

/// The fields of a stored attempt from which the others follow.
pub struct AttemptArgument {
    /// A height that was finalized before the transaction was created.
    pub created_after: u64,
    /// The encoded transaction.
    pub transaction_hex: String,
    /// One signature, or an encoded list.
    pub signature_hex: String,
    /// The concatenated proofs of possession.
    pub key_proof_hex: Option<String>,
}

impl AttemptArgument {
    pub(crate) fn parse_attempt(&self) -> Result<SignedAttempt> {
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
pub fn split_proofs(name: &str, bytes: &[u8]) -> Result<Vec<Signature>> {
    bytes
        .chunks(size_of::<Signature>())
        .map(|proof| parse_bytes(name, proof).map(Signature))
        .collect()
}

/// Decodes a transaction.
pub fn parse_transaction(encoded: &[u8]) -> Result<Transaction> {
    decode(encoded)
        .map_err(|error| Failure::from_value(format!("the transaction is malformed: {error}")))
}
