//! The payment set: the record of each payment id that a shard's senders have used.
//!
//! It is a Merkle crit-bit tree ordered by creation time. Its shape depends only on its keys, new
//! ids share most of their paths, and pruning any number of old records cuts along one path.

mod edit;
mod node;
mod packing;
mod parts;
mod proof;
mod proved_tree;
mod replay;
mod rules;
mod slice;
mod view;

use std::{fmt, io};

use basalt_types::encoding::DecodeError;
use basalt_types::{AccountId, Hash, Height, PaymentId, PaymentSetSummary};

pub(crate) use edit::EditableTree;
pub(crate) use node::RecordKey;
use node::{Content, Tree, join_subtrees};
pub use node::{PaymentRecord, compute_payment_sort_key};
pub use packing::{PageWriter, StoredPage, SubtreeDescriptor};
pub(crate) use parts::PART_RECORDS;
pub use parts::PaymentPart;
pub(crate) use proof::PathCounter;
pub use proof::{MAX_PAYMENT_PATH_BYTES, verify_payment_records};
pub(crate) use proved_tree::ProvedTree;
pub(crate) use rules::{ChunkPayments, is_pruning_due};
pub use rules::{
    MAX_PAYMENT_ID_LEAD_MS, count_retention_chunks, get_max_chunk_pages, validate_payment_time,
};
pub(crate) use view::PaymentView;

/// The proof bytes of one branch and its other child, or about those of one leaf.
const PATH_STEP_BYTES: usize = 36;

/// An invalid proof or snapshot part, or a failed read of a stored record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PaymentSetError {
    #[error("invalid payment proof: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the payment proof yields root {actual}, expected {expected}")]
    Root { actual: Hash, expected: Hash },
    #[error("a stored page of the payment set is corrupt or unreadable")]
    CorruptPage,
}

impl From<io::Error> for PaymentSetError {
    fn from(error: io::Error) -> Self {
        Self::Malformed(DecodeError(error.to_string()))
    }
}

/// The record of an id, if it has one.
type RecordResult = Result<Option<PaymentRecord>, PaymentSetError>;

/// An immutable payment set. Copies share their nodes, and reads may access the disk.
#[derive(Clone, Default)]
pub struct PaymentSet {
    summary: PaymentSetSummary,
    root: Option<Tree>,
}

impl PartialEq for PaymentSet {
    fn eq(&self, other: &Self) -> bool {
        self.summary == other.summary
    }
}

impl Eq for PaymentSet {}

impl fmt::Debug for PaymentSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PaymentSet").field(&self.summary).finish()
    }
}

impl PaymentSet {
    /// Returns the set that the chunk at `height` has produced in `view`.
    pub(crate) fn from_view(
        summary: PaymentSetSummary,
        view: &PaymentView,
        height: Height,
    ) -> Result<Self, PaymentSetError> {
        let root = view.root.as_ref().map(|root| packing::pack_idle_subtrees(root, height));
        Ok(Self { summary, root: root.transpose()? })
    }

    fn from_subtrees(summary: PaymentSetSummary, subtrees: &[Tree]) -> Option<Self> {
        let root = join_subtrees(subtrees);
        let actual = root.as_ref().map(|root| (root.hash, root.record_count)).unwrap_or_default();
        (actual == (summary.root, summary.record_count)).then_some(Self { summary, root })
    }

    /// The root, size and pruning state.
    pub fn summary(&self) -> PaymentSetSummary {
        self.summary
    }

    pub(crate) fn create_view(&self) -> PaymentView {
        PaymentView::new(self.root.clone())
    }

    /// Returns the record of the transaction in which `from` used `payment_id`, unless it is pruned.
    pub fn find_record(&self, from: AccountId, payment_id: PaymentId) -> RecordResult {
        self.create_view().find_record(&RecordKey::new(from, payment_id))
    }

    /// Returns [`Self::find_record`] of each of `payments`, faster than separate calls.
    pub fn find_records(&self, payments: &[(AccountId, PaymentId)]) -> Vec<RecordResult> {
        self.create_view().find_records(&RecordKey::derive_keys(payments))
    }

    /// Returns one proof of the presence or absence of all `payments`, which may have any order.
    pub fn prove_records(
        &self,
        payments: &[(AccountId, PaymentId)],
    ) -> Result<Vec<u8>, PaymentSetError> {
        self.create_view().prove_keys(&proof::derive_sorted_keys(payments))
    }

    /// Counts the records that determine the size of the proof of an id of `from`.
    pub fn estimate_proof(&self, from: AccountId, payment_id: PaymentId) -> ProofEstimate {
        let created_ms = payment_id.get_created_ms();
        let [newer_count, following_count, later_count] = [
            RecordKey::from_time(created_ms),
            RecordKey::new(from, payment_id),
            RecordKey::from_time(created_ms + 1),
        ]
        .map(|key| self.count_records_from(key));
        ProofEstimate { newer_count, same_time_count: following_count.saturating_sub(later_count) }
    }

    /// Counts the records from `key` on, including the whole page of `key`.
    fn count_records_from(&self, key: RecordKey) -> u64 {
        let (mut next, mut newer_count) = (self.root.as_ref(), 0);
        while let Some(node) = next.take() {
            match &node.content {
                Content::Branch([left, right]) if node.prefix.contains(&key) => {
                    let is_right = key.is_bit_set(node.prefix.bit_count);
                    newer_count += if is_right { 0 } else { right.record_count };
                    next = Some(if is_right { right } else { left });
                }
                _ if node.prefix.contains(&key) || node.prefix.min_key > key => {
                    newer_count += node.record_count;
                }
                _ => {}
            }
        }
        newer_count
    }
}

/// The position of an id in a payment set. The default is that of an id without a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProofEstimate {
    /// The records that are at least as new as the id.
    newer_count: u64,
    /// The records that have the id's creation time and follow its key.
    same_time_count: u64,
}

impl ProofEstimate {
    /// Returns the bytes that the id adds to a proof that has the paths of the newest record and of
    /// `sibling_count` ids with its creation time: one step for each doubling of the records between.
    pub fn count_bytes(&self, sibling_count: u64) -> usize {
        count_path_bytes(
            self.same_time_count.checked_div(sibling_count).unwrap_or(self.newer_count),
        )
    }

    /// Like [`Self::count_bytes`], in a proof of `id_count` ids that are spread over the newer records.
    pub fn count_shared_bytes(&self, sibling_count: u64, id_count: u64) -> usize {
        self.count_bytes(sibling_count).min(count_path_bytes(self.newer_count / id_count.max(1)))
    }
}

fn count_path_bytes(record_count: u64) -> usize {
    (2 * record_count + 1).ilog2() as usize * PATH_STEP_BYTES
}
