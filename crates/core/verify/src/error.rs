//! Why a proof fails, and the two comparisons that every check is made of.

use basalt_trie::compute_root;
use basalt_types::{CertificateError, Hash, Height};

/// A response that its proof does not support.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProofError {
    #[error("the response has no proof")]
    Missing,
    #[error("the commit does not finalize the header: {0}")]
    Commit(#[from] CertificateError),
    /// The header may be authentic. See [`crate::ProofVerifier::verify_descendant`].
    #[error(
        "no block of current validators links to block {height}, so retired keys could have forged it"
    )]
    RetiredKeys { height: Height },
    #[error("the Merkle path does not yield {root_name}")]
    Path { root_name: &'static str },
    #[error("{field} differs from the proved value")]
    Mismatch { field: &'static str },
}

pub(crate) fn check_field(field: &'static str, is_equal: bool) -> Result<(), ProofError> {
    if is_equal { Ok(()) } else { Err(ProofError::Mismatch { field }) }
}

pub(crate) fn check_path(
    root_name: &'static str,
    root: Hash,
    leaf_count: u32,
    leaf: (u32, Hash),
    path: &[Hash],
) -> Result<(), ProofError> {
    if compute_root(leaf_count, &[leaf], path) == Ok(root) {
        Ok(())
    } else {
        Err(ProofError::Path { root_name })
    }
}
