//! Hash links to blocks before version 3. These have no skip links, so a client follows their parent
//! links in ranges of headers, from the nearest trusted hash.

use basalt_api::{HeaderRangeQuery, limits::MAX_RANGE_BLOCKS};
use basalt_types::{BlockHeader, Feature, Hash, Height};
use basalt_verify::{ProofError, ProofVerifier};

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::{Client, ClientError, NodeClient, NodeError};

/// Number of parent links that fit the default `read_timeout` at a round trip of 100 ms.
const MAX_PARENT_LINKS: u64 = 16_384;
/// Distance between two trusted hashes, which one request covers.
const TRUSTED_HASH_INTERVAL: u64 = MAX_RANGE_BLOCKS as u64;

impl Client {
    /// Returns the heights before version 3 that [`Self::spec`] lacks a trusted hash of. Pass them
    /// to [`Self::add_trusted_hash`] in this order, which is descending.
    pub async fn list_unlinked_heights(&self) -> Result<Vec<Height>, ClientError> {
        if self.spec.genesis().version.has(Feature::SkipLinks) {
            return Ok(Vec::new());
        }
        let mut height = self.get_head_height().await?;
        while height > Height(0) {
            let header = &self.get_block(height).await?.header;
            if !header.version.has(Feature::SkipLinks) {
                break;
            }
            // No skip link passes the last block before version 3.
            height = if header.skip_hash == Hash::default() {
                height.saturating_sub(1)
            } else {
                BlockHeader::compute_skip_height(height)
            };
        }
        let trusted_hashes = self.spec.get_trusted_hashes();
        let indexes = (1..=height.0 / TRUSTED_HASH_INTERVAL).rev();
        let heights = indexes.map(|index| Height(index * TRUSTED_HASH_INTERVAL));
        Ok(heights.filter(|height| !trusted_hashes.contains_key(height)).collect())
    }

    /// Proves the hash of the final block at `height` by links, and adds it to [`Self::spec`].
    pub async fn add_trusted_hash(&self, height: Height) -> Result<(), ClientError> {
        self.renew_trust().await?;
        let hash = self.link_height(&ProofVerifier::new(self.spec.clone()), height).await?;
        self.epochs.check_conflict().map_err(ClientError::from_several_nodes)?;
        if !self.spec.add_trusted_hash(height, hash) {
            let error = ProofError::Mismatch { field: "block hash" };
            return Err(ClientError::from_several_nodes(error.into()));
        }
        Ok(())
    }

    /// Links the block at `height` in `proofs`, and returns its hash.
    pub(crate) async fn link_height(
        &self,
        proofs: &ProofVerifier,
        height: Height,
    ) -> Result<Hash, ClientError> {
        let fetch_links = |next_height: Height| async move {
            let descendant = self.fetch_descendant(proofs, next_height).await?;
            if descendant.is_none_or(|one| one.header.version.has(Feature::SkipLinks)) {
                return Ok(());
            }
            match next_height.count_blocks_since(height) {
                0..=1 => Ok(()),
                2..=MAX_PARENT_LINKS => {
                    let (from_height, to_height) = (height.next(), next_height.saturating_sub(1));
                    self.follow_links(proofs, HeaderRangeQuery { from_height, to_height }).await
                }
                _ => Err(ClientError::Configuration(
                    "genesis.epochs.json needs the hashes that `basalt change link-history` adds"
                        .to_owned(),
                )),
            }
        };
        proofs.link_height(height, fetch_links).await
    }

    async fn follow_links(
        &self,
        proofs: &ProofVerifier,
        query: HeaderRangeQuery,
    ) -> Result<(), ClientError> {
        let request = |node: NodeClient| async move {
            let headers = node.list_headers(query).await?.headers;
            if !headers.iter().map(|header| header.0.height).eq(query.iter_heights()) {
                return Err(NodeError::from(ProofError::Mismatch { field: "height" }));
            }
            match headers.iter().try_for_each(|header| proofs.follow_link(&header.0)) {
                // A new epoch has invalidated the links, so the caller starts again.
                Err(ProofError::RetiredKeys { .. }) => Ok(()),
                result => Ok(result?),
            }
        };
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        Ok(self.pool.poll_nodes(1, options, request).await.map(drop)?)
    }
}
