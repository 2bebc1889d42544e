//! Which fetched blocks are final. Retired keys can sign another history, so a block of an ended
//! epoch needs a hash link from a descendant, as it does in a client.

use std::{collections::BTreeMap, sync::Arc};

use basalt_history::{HistoryKind, HistoryRequest, MAX_HISTORY_RECORDS};
use basalt_types::{BlockHeader, ChainSpec, FinalizedBlock, Height};
use basalt_verify::{ProofError, ProofVerifier};

use super::block_sync::VerifiedBlocks;

pub(super) struct Finality(ProofVerifier);

impl Finality {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self(ProofVerifier::new(spec))
    }

    /// Checks that `header`, whose commit is verified, is final.
    pub fn check_header(&self, header: &BlockHeader) -> Result<(), ProofError> {
        self.0.check_finality(header).or_else(|_| {
            self.0.link_epoch_end();
            self.0.check_finality(header)
        })
    }

    /// Returns the length of the prefix of `blocks` that is proved final, or an error if a link
    /// names another block.
    pub fn count_final_blocks(&self, blocks: &VerifiedBlocks) -> Result<usize, ProofError> {
        for (index, (FinalizedBlock { block, commit }, _)) in blocks.iter().enumerate().rev() {
            match self.check_header(&block.header) {
                Ok(()) => return Ok(index + 1),
                // Current signers prove the parent final, but not their own block.
                Err(ProofError::RetiredKeys { .. }) => {
                    self.0.add_descendant(&block.header, commit).ok();
                }
                Err(error) => return Err(error),
            }
        }
        Ok(0)
    }

    /// Returns the request for the next blocks of the path to `height`.
    pub fn build_link_request(&self, height: Height) -> HistoryRequest {
        let heights = self.0.iter_link_path(height).take(MAX_HISTORY_RECORDS);
        let ranges = heights.map(|height| (height, height)).collect();
        HistoryRequest { kind: HistoryKind::Blocks, shard: None, ranges }
    }

    /// Follows the path to `height` as far as `blocks` have it, and returns whether it advanced.
    pub fn follow_links(&self, height: Height, blocks: &BTreeMap<Height, FinalizedBlock>) -> bool {
        let follow_link = |_| {
            let finalized = blocks.get(&self.0.iter_link_path(height).next()?)?;
            self.0.follow_link(&finalized.block.header).ok()
        };
        (0..MAX_HISTORY_RECORDS).map_while(follow_link).count() > 0
    }
}
