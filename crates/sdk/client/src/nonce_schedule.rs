//! Nonces that follow from the content of a batch, so that concurrent runs execute it once.
//!
//! Each operation owns the nonces with one residue modulo 2^32. A run signs it with the lowest of
//! them that is usable after some height, and only if it has not executed through that height. To
//! sign with a higher nonce than another run, a run must have seen the lower one as unusable, and
//! so it has seen whether that one executed.

use std::collections::{HashMap, HashSet};

use basalt_api::AccountResponse;
use basalt_runtime::{NonceError, NonceSet};
use basalt_types::{ChainSpec, Height, Nonce, Operation, Outcome, Transaction, encoding::encode};

use crate::{sender::get_proved_nonces, tracker::find_destination};

const MODULUS: u64 = 1 << u32::BITS;
/// Number of consecutive residues that are ordered by destination. A destination that is out of
/// capacity then leaves few gaps in the used nonces.
const WINDOW_OPERATIONS: usize = 8192;

/// Returns a distinct nonce residue for each of `operations`, whatever their order. The residues
/// are consecutive. Runs exclude each other only if this function gives them the same result.
pub fn derive_nonce_residues(spec: &ChainSpec, operations: &[Operation]) -> Vec<u32> {
    let hashes = operations.iter().map(|operation| *blake3::hash(&encode(operation)).as_bytes());
    let mut sorted = Vec::from_iter(hashes.zip(0_usize..));
    sorted.sort_unstable();
    let mut hasher = blake3::Hasher::new();
    sorted.iter().for_each(|(hash, _)| _ = hasher.update(hash));
    let prefix = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
    for window in sorted.chunks_mut(WINDOW_OPERATIONS) {
        window.sort_by_key(|&(_, index)| find_destination(spec, &operations[index]));
    }
    let mut residues = vec![0; operations.len()];
    for ((_, index), residue) in sorted.into_iter().zip(u32::from_le_bytes(prefix) / 2..) {
        residues[index] = residue;
    }
    residues
}

/// Makes a batch execute once, however many processes run it at the same time.
#[derive(Clone, Debug)]
pub struct Deduplication {
    /// The result of [`crate::Client::get_sender_account`]. The caller must have checked that no
    /// other process executed any entry through its height.
    pub account: AccountResponse,
    /// The distinct value of [`derive_nonce_residues`] for each entry.
    pub residues: Vec<u32>,
}

/// The sender's nonces as of `height`, and the entries that have not been applied through it.
pub(crate) struct NonceSchedule {
    pub height: Height,
    pub residues: Vec<u32>,
    nonces: NonceSet,
    max_expiry_blocks: u32,
    unapplied_entries: HashMap<u32, (usize, Operation)>,
    encoded_operations: HashSet<Vec<u8>>,
}

impl NonceSchedule {
    /// Returns `None` without an account proof, or without a distinct residue for each operation.
    pub fn new(
        spec: &ChainSpec,
        Deduplication { account, residues }: Deduplication,
        operations: impl ExactSizeIterator<Item = Operation> + Clone,
    ) -> Option<Self> {
        let entry_count = operations.len();
        let schedule = Self {
            height: account.height,
            nonces: get_proved_nonces(&account)?.clone(),
            max_expiry_blocks: spec.parameters().max_expiry_blocks,
            encoded_operations: operations.clone().map(|operation| encode(&operation)).collect(),
            unapplied_entries: residues.iter().copied().zip(operations.enumerate()).collect(),
            residues,
        };
        (schedule.unapplied_entries.len() == entry_count).then_some(schedule)
    }

    pub fn contains_operation(&self, operation: &Operation) -> bool {
        self.encoded_operations.contains(&encode(operation))
    }

    pub fn is_unusable(&self, nonce: Nonce) -> bool {
        self.validate_nonce(nonce) == Err(NonceError::Used { nonce })
    }

    fn validate_nonce(&self, nonce: Nonce) -> Result<(), NonceError> {
        self.nonces.validate(nonce, self.height.next(), self.max_expiry_blocks)
    }

    /// Returns the lowest usable nonce of each of the entries at `indexes`.
    pub fn select_nonces(&self, indexes: &[usize]) -> Result<Vec<Nonce>, NonceError> {
        // Only an insertion moves the floor over the closed gaps.
        let (mut nonces, next_nonce) = (self.nonces.clone(), self.nonces.get_next_nonce());
        nonces.insert(next_nonce, self.height.next(), self.max_expiry_blocks)?;
        let floor = nonces.floor().min(next_nonce).0;
        let select_nonce = |&index: &usize| {
            let mut nonce = Nonce(floor / MODULUS * MODULUS + u64::from(self.residues[index]));
            while self.is_unusable(nonce) {
                nonce.0 = nonce.0.saturating_add(MODULUS);
            }
            match self.validate_nonce(nonce) {
                Err(error @ NonceError::TooHigh { .. }) => Err(error),
                _ => Ok(nonce),
            }
        };
        indexes.iter().map(select_nonce).collect()
    }

    /// Records a transaction of the sender. Returns the index of the entry that it applied, if any.
    pub fn record_transaction(
        &mut self,
        transaction: &Transaction,
        outcome: Outcome,
        height: Height,
    ) -> Option<usize> {
        if height <= self.height {
            return None;
        }
        let nonce = transaction.replay_key.get_nonce()?;
        self.nonces.insert(nonce, height, self.max_expiry_blocks).ok()?;
        let residue = (nonce.0 % MODULUS) as u32;
        let (_, operation) = self.unapplied_entries.get(&residue)?;
        if *operation != transaction.operation || matches!(outcome, Outcome::Declined(_)) {
            return None;
        }
        self.unapplied_entries.remove(&residue).map(|(index, _)| index)
    }
}
