//! Verification of look-ups by sender and payment id.

use std::collections::HashMap;

use basalt_api::{
    AbsenceProof, OperationJson, OutcomesProof, PaymentKey, PaymentResponse, PaymentStatus,
    PaymentStatusResponse, PaymentsProof, TransactionState, has_window_ended,
};
use basalt_runtime::verify_payment_records;
use basalt_types::{ChainSpec, Height, PaymentId};

use crate::{
    ProofError, ProofVerifier, check_outcomes,
    error::check_field,
    verifier::{CreditChunks, check_status},
};

/// Returns whether the set of `proof` has the record of `payment_id` if any block ever executes it.
pub fn is_absence_decisive(proof: &AbsenceProof, spec: &ChainSpec, payment_id: PaymentId) -> bool {
    !proof.shard.summary.0.payments.is_pruned(payment_id)
        && has_window_ended(spec, payment_id, proof.shard.header.0.timestamp_ms)
}

/// Returns those of `keys` that belong to the shard and are unused through `height`, each as
/// `Pending` or `Expired`. A set below `height` proves only the latter. The caller must verify
/// `proof.shard`.
pub fn list_unused_payments(
    proof: &AbsenceProof,
    spec: &ChainSpec,
    keys: &[PaymentKey],
    height: Height,
) -> Result<Vec<(PaymentKey, TransactionState)>, ProofError> {
    let (header, set) = (&proof.shard.header.0, &proof.shard.summary.0.payments);
    let keys = keys.iter().filter(|key| spec.get_shard(key.from) == proof.shard_id);
    let pairs = Vec::from_iter(keys.clone().map(|key| (key.from, key.payment_id)));
    let records = verify_payment_records(set, &pairs, &proof.records)
        .map_err(|_| ProofError::Path { root_name: "the root of the payment set" })?;
    let unused = keys.zip(records).filter_map(|(key, record)| {
        let is_pending = match record {
            // A record has its execution height, which no block below it can include.
            Some(record) => record.height > height,
            None if is_absence_decisive(proof, spec, key.payment_id) => {
                return Some((*key, TransactionState::Expired));
            }
            None => !set.is_pruned(key.payment_id),
        };
        (is_pending && height <= header.height).then_some((*key, TransactionState::Pending))
    });
    Ok(unused.collect())
}

impl ProofVerifier {
    /// Checks that `response` is the status of the payment `key`, as [`Self::verify_payments`] does.
    pub fn verify_payment(
        &self,
        key: PaymentKey,
        response: &PaymentResponse,
    ) -> Result<(), ProofError> {
        let PaymentResponse { from, payment_id, height, ref payment, ref proof } = *response;
        check_field("payment_id", PaymentKey { from, payment_id } == key)?;
        self.verify_statuses(&[key], std::slice::from_ref(payment), height, proof.as_ref())
    }

    /// Checks every field of the status of each of `keys`. `pending` proves that the id is unused
    /// through `response.height`, and `expired` that it is unused for ever. `unknown` claims nothing,
    /// and `debited` does not exclude a credit.
    pub fn verify_payments(
        &self,
        keys: &[PaymentKey],
        response: &PaymentStatusResponse,
    ) -> Result<(), ProofError> {
        self.verify_statuses(keys, &response.payments, response.height, response.proof.as_ref())
    }

    fn verify_statuses(
        &self,
        keys: &[PaymentKey],
        payments: &[PaymentStatus],
        height: Height,
        proof: Option<&PaymentsProof>,
    ) -> Result<(), ProofError> {
        let proof = proof.ok_or(ProofError::Missing)?;
        check_field("payments", payments.len() == keys.len())?;
        let mut credits = CreditChunks::new();
        for credit in &proof.credits {
            self.add_credit_chunk(&mut credits, credit)?;
        }
        let mut executions = HashMap::new();
        for OutcomesProof { chunk, leaves, path } in &proof.chunks {
            let header = self.verify_chunk(chunk.chunk_header.0.shard, chunk)?;
            let mut hashes = Vec::with_capacity(leaves.len());
            for leaf in leaves {
                let id = leaf.transaction.0.compute_id(self.spec.chain_id());
                hashes.push((leaf.index, leaf.outcome.0.compute_leaf_hash(&id.hash)));
                executions
                    .insert(PaymentKey::from_transaction(&leaf.transaction.0), (id, leaf, chunk));
            }
            check_outcomes(header, &hashes, path)?;
        }
        let mut unused = HashMap::new();
        for absence in &proof.absences {
            self.verify_shard(absence.shard_id, &absence.shard)?;
            let is_later = absence.shard.header.0.height > height;
            for (key, state) in list_unused_payments(absence, &self.spec, keys, height)? {
                // An id that has expired in a later block may have been pending at `height`.
                unused
                    .insert(key, [state, if is_later { TransactionState::Pending } else { state }]);
            }
        }

        for (key, payment) in keys.iter().zip(payments) {
            let state = payment.status.state;
            if !state.is_executed() {
                let is_proved = state == TransactionState::Unknown
                    || unused.get(key).is_some_and(|states| states.contains(&state));
                check_field("status", is_proved && *payment == state.into())?;
                continue;
            }
            let &(id, leaf, chunk) = executions.get(&Some(*key)).ok_or(ProofError::Missing)?;
            let max_credit_height = payment.status.credit_height.unwrap_or_default();
            let status = self.derive_status(
                &leaf.transaction.0,
                leaf.outcome.0,
                chunk,
                &credits,
                max_credit_height,
            );
            check_status(payment.status, status, Some(height))?;
            check_field("id", payment.id == Some(id))?;
            let operation =
                OperationJson::from_operation(&self.spec, &leaf.transaction.0.operation);
            check_field("operation", payment.operation == Some(operation))?;
        }
        Ok(())
    }
}
