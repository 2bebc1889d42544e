//! Receipts that are saved as JSON and verified without a network.

use std::{collections::HashSet, fmt, sync::Arc};

use basalt_api::{Encoded, TransactionResponse};
use basalt_types::{
    BlockHeader, ChainSpec, Commit, EpochError, EpochProof, FinalizedHeader, Height, Restart,
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{MapAccess, Visitor},
};
use serde_json::{Value, json};

use crate::{ProofError, ProofVerifier};

/// A saved receipt that proves nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReceiptError {
    #[error("the receipt is malformed: {0}")]
    Malformed(serde_json::Error),
    #[error("the receipt is altered or belongs to another chain: {0}")]
    Unproved(ProofError),
    #[error("the receipt has an invalid epoch proof: {0}")]
    Epoch(#[from] EpochError),
    #[error(
        "{0}; export the receipt again from the network, or trust those keys and verify with a genesis that has no epochs file"
    )]
    RetiredKeys(ProofError),
    #[error(
        "block {height} precedes a restart that ended a fork, so it may be of the losing branch; export \
         the receipt again from the network, and repeat the payment under its id if it is missing"
    )]
    PrecedesForkEnd { height: Height },
    #[error(
        "a restart after block {restart_height} has undone the receipt's block {height}; look up the \
         payment again, and repeat it under its id if it is missing"
    )]
    Undone { height: Height, restart_height: Height },
    #[error("the receipt has no proof; save a response to a request with proof=true")]
    MissingProof,
    #[error("the receipt is altered: the proof does not support its field {name:?}")]
    AddedField { name: String },
}

/// The JSON of a receipt that can be verified without a network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedReceipt {
    /// A status with its proof.
    #[serde(flatten)]
    pub response: TransactionResponse,
    /// The proofs that lead from the genesis to the validators of the response's blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<Encoded<EpochProof>>,
    /// Later headers that link to the response's blocks, which need them once their epoch has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub descendants: Vec<Encoded<FinalizedHeader>>,
}

/// Fails if `text` states more than `receipt`, its decoded form, and its true sender.
fn check_added_fields(receipt: &SavedReceipt, text: &str) -> Result<(), ReceiptError> {
    let stated: Fields = serde_json::from_str(text).map_err(ReceiptError::Malformed)?;
    let (mut decoded, from) = (json!(receipt), json!(receipt.response.id.from));
    let is_sender = |(name, value): &(String, Field)| {
        name == "from" && matches!(value, Field::Other(value) if *value == from)
    };
    if stated.0.iter().any(is_sender) {
        decoded["from"] = from;
    }
    let name = stated.find_added_field(&decoded);
    name.map_or(Ok(()), |name| Err(ReceiptError::AddedField { name: name.to_owned() }))
}

/// A JSON object with every value of a repeated key. Parsers differ in which one they keep.
struct Fields(Vec<(String, Field)>);

#[derive(Deserialize)]
#[serde(untagged)]
enum Field {
    Object(Fields),
    List(Vec<Field>),
    Other(Value),
}

impl Fields {
    /// Returns a name, at any depth, that is repeated, or that has a value although `decoded` lacks it.
    fn find_added_field(&self, decoded: &Value) -> Option<&str> {
        let mut names = HashSet::new();
        self.0.iter().find_map(|(name, field)| match (field, decoded.get(name)) {
            _ if !names.insert(name) => Some(name.as_str()),
            (_, Some(decoded)) => field.find_added_field(decoded),
            (Field::Other(Value::Null), None) => None,
            (Field::List(items), None) if items.is_empty() => None,
            (_, None) => Some(name.as_str()),
        })
    }
}

impl Field {
    fn find_added_field(&self, decoded: &Value) -> Option<&str> {
        match self {
            Self::Object(fields) => fields.find_added_field(decoded),
            Self::List(items) => (0..)
                .zip(items)
                .find_map(|(index, item): (usize, _)| item.find_added_field(&decoded[index])),
            Self::Other(_) => None,
        }
    }
}

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(entry) = map.next_entry()? {
            self.0.push(entry);
        }
        Ok(self)
    }
}

impl SavedReceipt {
    /// Returns a copy of `spec` with the verified epochs of this receipt, which may add its currency.
    pub fn extend_spec(&self, spec: &ChainSpec) -> Result<ChainSpec, EpochError> {
        let spec = spec.clone_through_epoch(u32::MAX);
        for Encoded(proof) in &self.epoch_proofs {
            let FinalizedHeader { header, commit } = &proof.last_header;
            if find_replacement(&spec, header, commit).is_none() {
                spec.add_epoch(proof.clone())?;
            }
        }
        Ok(spec)
    }
}

/// Returns the restart that has replaced `header`. A kept block may have been saved with the epochs and
/// the successor of a replaced branch.
fn find_replacement<'a>(
    spec: &'a ChainSpec,
    header: &BlockHeader,
    commit: &Commit,
) -> Option<&'a Restart> {
    spec.find_restart(header.height).filter(|_| spec.verify_commit(header, commit).is_err())
}

/// Verifies a saved receipt without a network, and returns its proved response. `text` is
/// the JSON of a [`SavedReceipt`]. Only the epochs that `spec` knows protect against retired keys.
pub fn verify_saved_receipt(
    spec: &ChainSpec,
    text: &str,
) -> Result<TransactionResponse, ReceiptError> {
    let receipt: SavedReceipt = serde_json::from_str(text).map_err(ReceiptError::Malformed)?;
    check_added_fields(&receipt, text)?;
    // A receipt must not teach the caller's verifier an epoch.
    let spec = receipt.extend_spec(spec)?;
    let SavedReceipt { response: saved, mut descendants, .. } = receipt;
    let proof = saved.proof.as_ref().ok_or(ReceiptError::MissingProof)?;
    for shard in proof.iter_chunks().map(|chunk| &chunk.shard) {
        if let Some(restart) = find_replacement(&spec, &shard.header.0, &shard.commit.0) {
            let height = shard.header.0.height;
            return Err(ReceiptError::Undone { height, restart_height: restart.height });
        }
    }
    descendants.retain(|one| find_replacement(&spec, &one.0.header, &one.0.commit).is_none());
    let spec = Arc::new(spec);
    let proofs = ProofVerifier::new(spec.clone());
    if descendants.is_empty() {
        for chunk in proof.iter_chunks() {
            proofs.link_legacy_header(&chunk.shard.header.0, &chunk.shard.commit.0);
        }
    }
    let result = (descendants.iter().try_for_each(|one| proofs.verify_descendant(&one.0)))
        .and_then(|()| proofs.verify_transaction(&saved.id, &saved));
    result.map_err(|error| match error {
        ProofError::RetiredKeys { height } if spec.precedes_fork_end(height) => {
            ReceiptError::PrecedesForkEnd { height }
        }
        ProofError::RetiredKeys { .. } => ReceiptError::RetiredKeys(error),
        _ => ReceiptError::Unproved(error),
    })?;
    Ok(saved)
}
