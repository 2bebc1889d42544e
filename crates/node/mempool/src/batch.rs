//! Signature verification of one submission, in steps of bounded cost.

use std::{collections::VecDeque, sync::Arc};

use basalt_ledger::validate_feature;
use basalt_runtime::{TransactionError, VerifiedTransaction};
use basalt_types::ed25519::{SignatureClaim, find_invalid_indexes, verify_batch};
use basalt_types::{Height, ProtocolVersion, SigningDomain, Transaction};

use crate::{AdmissionError, CheckedTransaction};

/// Size of the first group of signatures. Each group is 4 times as large as the previous one, so
/// the work that is lost on a failed group is proportional to the valid signatures before it.
const FIRST_GROUP_COUNT: usize = 32;
/// Bounds the working memory of a job. A batch of co-signed transactions can have 60,000 signatures.
const MAX_GROUP_COUNT: usize = 8192;

/// The result of each transaction of a submission, with the signatures that remain to be verified.
#[derive(Clone, Debug)]
pub struct CheckedBatch {
    results: Vec<Result<CheckedTransaction, AdmissionError>>,
    unverified_indexes: VecDeque<usize>,
    /// The last chunk of the state against which the transactions were checked.
    pub(crate) chunk_height: Height,
    domain: SigningDomain,
}

impl CheckedBatch {
    pub(crate) fn new(
        results: Vec<Result<CheckedTransaction, AdmissionError>>,
        chunk_height: Height,
        domain: SigningDomain,
    ) -> Self {
        let unverified_indexes =
            (0..results.len()).filter(|&index| results[index].is_ok()).collect();
        Self { results, unverified_indexes, chunk_height, domain }
    }

    /// Returns the number of transactions that remain to be verified.
    pub fn count_unverified(&self) -> usize {
        self.unverified_indexes.len()
    }

    /// Passes each unverified transaction and its index to `check`, which returns the refusal, or
    /// whether the signature needs verification.
    pub(crate) fn filter_unverified(
        &mut self,
        mut check: impl FnMut(usize, &CheckedTransaction) -> Result<bool, AdmissionError>,
    ) {
        self.unverified_indexes.retain(|&index| {
            let result = &mut self.results[index];
            let verdict = check(index, result.as_ref().expect("a refusal is not unverified"));
            verdict.map_err(|error| *result = Err(error)) == Ok(true)
        });
    }

    /// Refuses the transactions that need a later protocol version than `version`.
    pub fn require_version(&mut self, version: ProtocolVersion) {
        self.require_validity(|transaction| validate_feature(transaction.find_feature(), version));
    }

    /// Refuses the transactions for which `validate` fails.
    pub fn require_validity(
        &mut self,
        validate: impl Fn(&Transaction) -> Result<(), TransactionError>,
    ) {
        self.filter_unverified(|_, checked| {
            validate(&checked.transaction.signed.transaction)?;
            Ok(true)
        });
    }

    /// Refuses the transactions whose keys have another fingerprint than that in `public_keys`.
    pub fn require_keys(&mut self, public_keys: &[basalt_types::PublicKey]) {
        self.filter_unverified(|index, checked| {
            let is_equal = checked.transaction.keys.has_fingerprint(public_keys[index]);
            is_equal.then_some(true).ok_or(TransactionError::InvalidSignature.into())
        });
    }

    /// Refuses all but the first `max_count` unverified transactions retryably.
    pub fn truncate_unverified(&mut self, max_count: usize) {
        for index in self.unverified_indexes.drain(max_count.min(self.count_unverified())..) {
            self.results[index] = Err(AdmissionError::Overloaded);
        }
    }

    /// Verifies signatures up to the first group that has an invalid one, without searching it.
    pub fn verify_valid_prefix(&mut self) {
        self.verify_groups(FIRST_GROUP_COUNT);
    }

    /// The same with the largest groups. It is the cheapest method if the signatures are valid.
    pub fn verify_together(&mut self) {
        self.verify_groups(MAX_GROUP_COUNT);
    }

    fn verify_groups(&mut self, mut group_count: usize) {
        while let (claims, positions) = self.list_claims(group_count)
            && let Some(&last_position) = positions.last()
            && verify_batch(&claims)
        {
            self.unverified_indexes.drain(..=last_position);
            group_count = MAX_GROUP_COUNT.min(4 * group_count);
        }
    }

    /// Decides the next `max_count` signatures. Finding the invalid ones takes a bisection.
    pub fn verify_next(&mut self, max_count: usize) {
        let (claims, positions) = self.list_claims(max_count);
        for claim_index in find_invalid_indexes(&claims, &verify_batch) {
            self.results[self.unverified_indexes[positions[claim_index]]] =
                Err(TransactionError::InvalidSignature.into());
        }
        self.unverified_indexes.drain(..positions.last().map_or(0, |position| position + 1));
    }

    /// Returns the result of each transaction, in order. Unverified ones are refused retryably.
    pub fn into_results(mut self) -> Vec<Result<CheckedTransaction, AdmissionError>> {
        self.truncate_unverified(0);
        self.results
    }

    /// Verifies all signatures in one step, and returns the result of each transaction.
    pub fn verify_signatures(mut self) -> Vec<Result<Arc<VerifiedTransaction>, AdmissionError>> {
        self.verify_next(usize::MAX);
        self.into_results().into_iter().map(|result| Ok(result?.transaction)).collect()
    }

    /// Returns the claims of the next transactions until they reach `max_count`, and for each claim
    /// the position of its transaction in `unverified_indexes`.
    fn list_claims(&self, max_count: usize) -> (Vec<SignatureClaim>, Vec<usize>) {
        let (mut claims, mut positions) = (Vec::new(), Vec::new());
        let unverified = self.unverified_indexes.iter().flat_map(|&index| &self.results[index]);
        for (position, checked) in unverified.enumerate() {
            if claims.len() >= max_count {
                break;
            }
            checked.transaction.visit_claims(&self.domain, |claim| claims.push(claim));
            positions.resize(claims.len(), position);
        }
        (claims, positions)
    }
}
