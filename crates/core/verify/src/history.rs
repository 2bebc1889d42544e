//! The leaves of `history_root`: the time of each block, and the records root of each of its chunks.

use basalt_api::{ChunkEntry, HistoryProof, TimeProof};
use basalt_trie::compute_root;
use basalt_types::{BlockHeader, BlockHistory, ChainSpec, Height, ShardId, compute_history_root};

use crate::ProofVerifier;
use crate::error::{ProofError, check_field, check_path};

/// Where a time falls in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimePosition {
    /// The first height with records.
    pub first_height: Height,
    /// The latest height of the proof.
    pub anchor_height: Height,
    /// The last block through `anchor_height` that precedes the time, or `None` if no block from
    /// `first_height` on does.
    pub height_before: Option<Height>,
}

/// Checks that `history` starts and has its blocks as the verified `anchor` commits.
pub(crate) fn check_history(
    anchor: &BlockHeader,
    history: &HistoryProof,
) -> Result<(), ProofError> {
    let get_index =
        |height: Height| u32::try_from(height.0.checked_sub(history.first_height.0)?).ok();
    let compute_trie_root = || {
        let build_leaf =
            |block: &BlockHistory| Some((get_index(block.height)?, block.compute_hash()));
        let leaves: Vec<_> = history.blocks.iter().map(build_leaf).collect::<Option<_>>()?;
        compute_root(get_index(anchor.height)?.checked_add(1)?, &leaves, &history.path).ok()
    };
    match compute_trie_root().map(|root| compute_history_root(history.first_height, root)) {
        Some(root) if root == anchor.history_root => Ok(()),
        _ => Err(ProofError::Path { root_name: "history_root" }),
    }
}

pub(crate) fn find_block(
    history: &HistoryProof,
    height: Height,
) -> Result<&BlockHistory, ProofError> {
    let index = history.blocks.binary_search_by_key(&height, |block| block.height);
    index.map(|index| &history.blocks[index]).map_err(|_| ProofError::Missing)
}

/// Checks that a block of the verified `history` has `entry` as its chunk of `shard`.
pub(crate) fn check_entry(
    spec: &ChainSpec,
    history: &HistoryProof,
    shard: ShardId,
    entry: &ChunkEntry,
) -> Result<(), ProofError> {
    let root = find_block(history, entry.height)?.chunks_root;
    let leaf = (shard.0.into(), entry.chunk.compute_hash());
    check_path("chunks_root", root, spec.shard_count().into(), leaf, &entry.path)
}

impl ProofVerifier {
    /// Returns where `time_ms` falls. Timestamps increase, so two adjacent blocks prove that.
    pub fn verify_time(&self, time_ms: u64, proof: &TimeProof) -> Result<TimePosition, ProofError> {
        let TimeProof { anchor, history } = proof;
        check_history(&anchor.header, history)?;
        self.verify_header(&anchor.header, &anchor.commit)?;
        let (first_height, anchor_height) = (history.first_height, anchor.header.height);
        let earlier_block = history.blocks.iter().rfind(|block| block.timestamp_ms < time_ms);
        let height_before = earlier_block.map(|block| block.height);
        let next_height = height_before.map_or(first_height, Height::next);
        let has_next_block =
            next_height > anchor_height || find_block(history, next_height).is_ok();
        check_field("the height of a time", has_next_block)?;
        Ok(TimePosition { first_height, anchor_height, height_before })
    }
}
