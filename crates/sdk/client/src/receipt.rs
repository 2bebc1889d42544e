//! Proved outcomes with their terms.

use std::{collections::HashSet, fmt, sync::Arc};

use basalt_api::{Encoded, TransactionResponse, TransactionState, TransactionStatus};
use basalt_types::{
    ChainSpec, EpochError, EpochProof, FinalizedHeader, Operation, PaymentId, Transaction,
    TransactionId,
};
use basalt_verify::{ProofError, ProofVerifier};
use futures::TryFutureExt;
use parking_lot::Mutex;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{MapAccess, Visitor},
};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{Attempt, Client, ClientError, head::HEAD_WAIT_BLOCKS};

/// The verified status and terms of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The transaction. For a repeated payment id, this is the one that used the id first.
    pub id: TransactionId,
    /// Absent if the transaction has a nonce.
    pub payment_id: Option<PaymentId>,
    /// Its status. `Expired` also describes a transaction whose nonce another one has used.
    #[serde(flatten)]
    pub status: TransactionStatus,
    /// The terms of the transaction `id`.
    #[serde(skip)]
    pub operation: Operation,
    /// Whether the outcome is that of another attempt with the same payment id. Concurrent attempts
    /// can be equal in every byte, and then neither is marked.
    pub is_repeat: bool,
}

impl Receipt {
    pub(crate) fn new(
        id: TransactionId,
        transaction: &Transaction,
        status: TransactionStatus,
    ) -> Self {
        let (payment_id, operation) =
            (transaction.replay_key.get_payment_id(), transaction.operation.clone());
        Self { id, payment_id, status, operation, is_repeat: false }
    }

    /// Converts the receipt of a payment id into that of `attempt`, whose transaction is `id`.
    pub(crate) fn relate_to_attempt(mut self, attempt: &Attempt, id: TransactionId) -> Self {
        self.is_repeat = self.id != id || self.status.debit_height <= Some(attempt.created_after);
        self
    }

    /// Sets the state `Refused` if the payment has other terms than `operation`.
    pub(crate) fn mark_conflict(mut self, operation: &Operation) -> Self {
        if self.operation != *operation {
            self.status = TransactionState::Refused.into();
        }
        self
    }
}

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
    #[error("the receipt has no proof; save a response to a request with proof=true")]
    MissingProof,
    #[error("the receipt is altered: the proof does not support its field {name:?}")]
    AddedField { name: String },
}

/// The JSON of a receipt that can be verified without a network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedReceipt {
    /// A status with its proof, as from [`crate::Client::get_transaction`].
    #[serde(flatten)]
    pub response: TransactionResponse,
    /// The proofs that lead from the genesis to the validators of the response's blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_proofs: Vec<Encoded<EpochProof>>,
    /// Later headers that link to the response's blocks, which need them once their epoch has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub descendants: Vec<Encoded<FinalizedHeader>>,
}

impl Client {
    /// Adds the epoch proofs and the descendants to a response of [`Self::get_transaction`]. It waits
    /// for the block after the credit, and omits that descendant if the chain is halted.
    pub async fn export_receipt(
        &self,
        response: TransactionResponse,
    ) -> Result<SavedReceipt, ClientError> {
        let (proofs, descendants) = (ProofVerifier::new(self.spec.clone()), Mutex::new(Vec::new()));
        let fetch_descendant = async |height| {
            let descendant = self.fetch_descendant(&proofs, height).await?;
            descendants.lock().extend(descendant.map(Encoded));
            Ok::<_, ClientError>(())
        };
        let chunks = response.proof.iter().flat_map(|one| one.credit.iter().chain([&one.debit]));
        let headers = Vec::from_iter(chunks.map(|chunk| chunk.shard.header.0.clone()));
        for header in &headers {
            let link = proofs.link_height(header.height, &fetch_descendant);
            if header.epoch < self.spec.get_latest_validators().epoch() {
                link.await?;
            } else {
                let link = self.wait_for_height(header.height.next()).and_then(|_| link);
                // The commit suffices until the epoch ends.
                let _ = timeout(self.get_block_interval() * HEAD_WAIT_BLOCKS, link).await;
            }
        }
        let descendants = descendants.into_inner();
        let headers = headers.iter().chain(descendants.iter().map(|one| &one.0.header));
        let epoch = headers.map(|header| header.epoch).max().unwrap_or(0);
        let epoch_proofs = self.spec.list_epoch_proofs(0, epoch as usize).into_iter().map(Encoded);
        Ok(SavedReceipt { response, epoch_proofs: epoch_proofs.collect(), descendants })
    }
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
    Other(Value),
}

impl Fields {
    /// Returns a name, at any depth, that is repeated, or that has a value although `decoded` lacks it.
    fn find_added_field(&self, decoded: &Value) -> Option<&str> {
        let mut names = HashSet::new();
        self.0.iter().find_map(|(name, field)| match (field, decoded.get(name)) {
            _ if !names.insert(name) => Some(name.as_str()),
            (Field::Object(fields), Some(decoded)) => fields.find_added_field(decoded),
            (Field::Other(_), Some(_)) => None,
            (Field::Other(value), None) if [Value::Null, json!([])].contains(value) => None,
            (_, None) => Some(name.as_str()),
        })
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

/// Verifies a saved receipt without a network, and returns its proved terms and outcome. `text` is
/// the JSON of a [`SavedReceipt`]. Only the epochs that `spec` knows protect against retired keys.
pub fn verify_receipt(spec: Arc<ChainSpec>, text: &str) -> Result<Receipt, ReceiptError> {
    let receipt: SavedReceipt = serde_json::from_str(text).map_err(ReceiptError::Malformed)?;
    check_added_fields(&receipt, text)?;
    let SavedReceipt { response: saved, epoch_proofs, descendants } = receipt;
    let proof = saved.proof.as_ref().ok_or(ReceiptError::MissingProof)?;
    // A receipt must not teach the caller's verifier an epoch.
    let spec = spec.clone_through_epoch(u32::MAX);
    epoch_proofs.into_iter().try_for_each(|proof| spec.add_epoch(proof.0).map(drop))?;
    let proofs = ProofVerifier::new(spec.into());
    if descendants.is_empty() {
        for chunk in proof.credit.iter().chain([&proof.debit]) {
            proofs.link_legacy_header(&chunk.shard.header.0, &chunk.shard.commit.0);
        }
    }
    let result = (descendants.iter().try_for_each(|one| proofs.verify_descendant(&one.0)))
        .and_then(|()| proofs.verify_transaction(&saved.id, &saved));
    result.map_err(|error| match error {
        ProofError::RetiredKeys { .. } => ReceiptError::RetiredKeys(error),
        _ => ReceiptError::Unproved(error),
    })?;
    Ok(Receipt::new(saved.id, &proof.transaction.0, saved.status))
}
