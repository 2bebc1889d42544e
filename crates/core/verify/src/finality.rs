//! Which headers are final, if the keys that have left the validator set may have leaked.
//!
//! A commit proves finality only in the latest known epoch. In an ended one, leaked keys can complete
//! the commit of a block that honest validators precommitted but never finalized. Such a header needs
//! a hash link from a *descendant*, which is either linked itself or signed by over a third of the
//! latest stake. One of those signers is honest, and precommits only a block whose ancestors are final.
//! A trusted hash of the [`basalt_types::ChainSpec`] counts as a link. Up to a restart that has ended
//! a fork, current keys have signed two branches, so only links count.

use std::collections::{BTreeMap, BTreeSet};

use basalt_types::{
    BlockHeader, Commit, Feature, FinalizedHeader, Hash, Height, ProtocolVersion, ValidatorSet,
};

use crate::{ProofError, ProofVerifier, error::check_field};

/// Number of verified headers that a verifier remembers. It then forgets the lower half, and the
/// other half holds the debit and credit blocks of four look-ups of 4,096 payments.
const MAX_CACHED_HEADERS: usize = 65_536;
/// Number of linked hashes at which a verifier forgets most of them.
const MAX_LINKED_HASHES: usize = 65_536;
/// It keeps those of multiples of this height, so that an ascending reader follows each link only twice.
const KEPT_LINK_INTERVAL: u64 = 4096;

#[cfg(feature = "testing")]
thread_local! {
    /// The number of calls of [`ProofVerifier::verify_header`] on this thread.
    pub static HEADER_CHECK_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Each key starts with the epoch that was the latest one, because a later one invalidates it.
#[derive(Debug, Default)]
pub(crate) struct VerifiedHeaders {
    /// Verifying a commit takes about a millisecond, and many responses share one header.
    final_headers: BTreeSet<(u32, Height, Hash)>,
    /// The ancestors that verified descendants name.
    linked_hashes: BTreeMap<(u32, Height), Hash>,
    /// The highest such descendant before version 3. Blocks up to it have only parent links.
    max_legacy_height: Height,
    /// The highest version of an accepted header.
    max_version: Option<ProtocolVersion>,
    /// The height and the `timestamp_ms` of the highest accepted header.
    head: (Height, u64),
}

impl ProofVerifier {
    /// Checks that `header` is finalized.
    pub fn verify_header(&self, header: &BlockHeader, commit: &Commit) -> Result<(), ProofError> {
        #[cfg(feature = "testing")]
        HEADER_CHECK_COUNT.with(|count| count.update(|count| count + 1));
        let latest_epoch = self.spec.get_latest_validators().epoch();
        let cache_key = (latest_epoch, header.height, header.compute_hash());
        if self.headers.lock().final_headers.contains(&cache_key) {
            return Ok(());
        }
        self.spec.verify_commit(header, commit)?;
        self.check_finality(header)?;
        let VerifiedHeaders { final_headers, max_version, head, .. } = &mut *self.headers.lock();
        *max_version = Some(header.version).max(*max_version);
        *head = (header.height, header.timestamp_ms).max(*head);
        if final_headers.len() >= MAX_CACHED_HEADERS {
            *final_headers = final_headers.iter().skip(MAX_CACHED_HEADERS / 2).copied().collect();
        }
        final_headers.insert(cache_key);
        Ok(())
    }

    /// Checks that `header`, whose commit is verified, is of the latest epoch or linked.
    pub fn check_finality(&self, header: &BlockHeader) -> Result<(), ProofError> {
        let latest_epoch = self.spec.get_latest_validators().epoch();
        if self.spec.needs_hash_link(header) {
            self.check_link(latest_epoch, header)
        } else {
            Ok(())
        }
    }

    /// Returns whether the genesis or an accepted header has `feature`.
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.get_max_version().has(feature)
    }

    /// Returns the highest version of the genesis and the accepted headers.
    pub fn get_max_version(&self) -> basalt_types::ProtocolVersion {
        self.headers.lock().max_version.unwrap_or(self.spec.genesis().version)
    }

    /// Returns the height and `timestamp_ms` of the highest accepted header, or zeros.
    pub fn get_head(&self) -> (Height, u64) {
        self.headers.lock().head
    }

    /// Returns the height and hash of the highest header that [`Self::verify_header`] has accepted.
    pub fn get_highest_block(&self) -> Option<(Height, Hash)> {
        self.headers.lock().final_headers.iter().map(|&(_, height, hash)| (height, hash)).max()
    }

    /// Checks that the ancestors of `descendant` are final, and links the two that it names.
    pub fn verify_descendant(&self, descendant: &FinalizedHeader) -> Result<(), ProofError> {
        let FinalizedHeader { header, commit } = descendant;
        self.spec.verify_commit(header, commit)?;
        self.add_descendant(header, commit)
    }

    /// Like [`Self::verify_descendant`], for a `commit` that is verified.
    pub fn add_descendant(&self, header: &BlockHeader, commit: &Commit) -> Result<(), ProofError> {
        let (height, latest) = (header.height, self.spec.get_latest_validators());
        if !self.has_current_signers(height, commit, &latest) {
            self.check_link(latest.epoch(), header)?;
        }
        self.link_ancestors(latest.epoch(), header);
        Ok(())
    }

    /// Like [`Self::verify_descendant`], for a `header` that is linked and so needs no commit.
    pub fn follow_link(&self, header: &BlockHeader) -> Result<(), ProofError> {
        let latest_epoch = self.spec.get_latest_validators().epoch();
        self.check_link(latest_epoch, header).map(|()| self.link_ancestors(latest_epoch, header))
    }

    fn link_ancestors(&self, latest_epoch: u32, header: &BlockHeader) {
        let height = header.height;
        let VerifiedHeaders { linked_hashes, max_legacy_height, .. } = &mut *self.headers.lock();
        if !header.version.has(Feature::SkipLinks) {
            *max_legacy_height = height.max(*max_legacy_height);
        }
        if linked_hashes.len() >= MAX_LINKED_HASHES {
            linked_hashes.retain(|&(_, height), _| height.0.is_multiple_of(KEPT_LINK_INTERVAL));
        }
        linked_hashes.insert((latest_epoch, height.saturating_sub(1)), header.parent_hash);
        if header.skip_hash != Hash::default() {
            let skip_height = BlockHeader::compute_skip_height(height);
            linked_hashes.insert((latest_epoch, skip_height), header.skip_hash);
        }
    }

    /// Links `header` if it precedes version 3 and over a third of the latest stake has signed it.
    /// This is only for receipts that earlier releases saved, which have no descendants and whose
    /// history may be deleted. It shows an honest precommit, which is weaker than finality.
    pub fn link_legacy_header(&self, header: &BlockHeader, commit: &Commit) {
        let latest = self.spec.get_latest_validators();
        if !header.version.has(Feature::SkipLinks)
            && self.has_current_signers(header.height, commit, &latest)
            && self.spec.verify_commit(header, commit).is_ok()
        {
            let linked_hashes = &mut self.headers.lock().linked_hashes;
            linked_hashes.entry((latest.epoch(), header.height)).or_insert(header.compute_hash());
        }
    }

    /// Returns the hash of the final block at `height`, which it links: from the successor if that
    /// suffices, and otherwise from the latest epoch. `fetch_descendant` must pass the block of its
    /// height to [`Self::verify_descendant`], and fail on any error but [`ProofError::RetiredKeys`].
    pub async fn link_height<E, F: Future<Output = Result<(), E>>>(
        &self,
        height: Height,
        mut fetch_descendant: impl FnMut(Height) -> F,
    ) -> Result<Hash, E> {
        let mut successor = Some(height.next());
        loop {
            let latest = self.spec.get_latest_validators();
            let next_height = match self.find_link(latest.epoch(), height) {
                Some((linked_height, hash)) if linked_height == height => return Ok(hash),
                Some((linked_height, _)) => linked_height,
                None => latest.first_height().max(height.next()),
            };
            fetch_descendant(successor.take().unwrap_or(next_height)).await?;
        }
    }

    /// Links the header of the latest epoch proof, on which the latest validator set already rests.
    /// A node needs that block before the latest epoch has any.
    pub fn link_epoch_end(&self) {
        let Some(ended_epoch) = self.spec.get_latest_validators().epoch().checked_sub(1) else {
            return;
        };
        let header = self.spec.list_epoch_proofs(ended_epoch, 1).remove(0).last_header.header;
        let key = (ended_epoch + 1, header.height);
        self.headers.lock().linked_hashes.insert(key, header.compute_hash());
    }

    /// Returns the heights whose headers link `height` if [`Self::follow_link`] gets them in this
    /// order. It assumes skip links until a followed header has shown that there are none.
    pub fn iter_link_path(&self, height: Height) -> impl Iterator<Item = Height> {
        let link = self.find_link(self.spec.get_latest_validators().epoch(), height);
        let max_legacy_height = self.headers.lock().max_legacy_height;
        let get_next_height = move |&current: &Height| {
            let skip_height = BlockHeader::compute_skip_height(current);
            let is_skipped = skip_height >= height && current > max_legacy_height;
            Some(if is_skipped { skip_height } else { current.saturating_sub(1) })
        };
        let path = std::iter::successors(link.map(|link| link.0), get_next_height);
        path.take_while(move |&current| current > height)
    }

    /// Returns the lowest linked height from `min_height` on, with the hash of its block.
    fn find_link(&self, epoch: u32, min_height: Height) -> Option<(Height, Hash)> {
        let trusted_hashes = self.spec.get_trusted_hashes();
        let trusted = trusted_hashes.range(min_height..).next();
        let range = (epoch, min_height)..=(epoch, Height(u64::MAX));
        let headers = self.headers.lock();
        let linked =
            headers.linked_hashes.range(range).next().map(|((_, height), hash)| (height, hash));
        let (&height, &hash) = trusted.into_iter().chain(linked).min_by_key(|link| link.0)?;
        Some((height, hash))
    }

    fn check_link(&self, latest_epoch: u32, header: &BlockHeader) -> Result<(), ProofError> {
        let height = header.height;
        let link = self.find_link(latest_epoch, height).filter(|link| link.0 == height);
        let (_, linked_hash) = link.ok_or(ProofError::RetiredKeys { height })?;
        check_field("block hash", header.compute_hash() == linked_hash)
    }

    /// Returns whether the keys that signed `commit` at `height` hold over a third of the stake of
    /// `latest`, and so include an honest one.
    fn has_current_signers(&self, height: Height, commit: &Commit, latest: &ValidatorSet) -> bool {
        let signers = self.spec.get_validator_set(height);
        !self.spec.precedes_fork_end(height)
            && latest.sum_stake_of_keys(&signers, &commit.precommits) > latest.total_stake() / 3
    }
}
