//! Insertion and pruning, for both representations of a tree.

use basalt_types::Hash;

use super::PaymentSetError;
use super::node::{Entry, Prefix, RecordKey};
use super::packing::MAX_PAGE_RECORDS;

/// Creates and reads immutable nodes.
pub(crate) trait NodeStore {
    /// A cheap handle of a nonempty subtree.
    type Ref: Clone;

    fn get_prefix(&self, node: &Self::Ref) -> Prefix;
    fn get_record_count(&self, node: &Self::Ref) -> u64;
    /// Returns `None` unless `node` is an open branch.
    fn get_children(&self, node: &Self::Ref) -> Option<[Self::Ref; 2]>;
    /// Returns the leaf or the open branch that equals `node`.
    fn open_node(&mut self, node: &Self::Ref) -> Result<Self::Ref, PaymentSetError>;
    fn add_leaves(&mut self, entries: &[Entry]) -> Vec<Self::Ref>;
    fn add_branch(&mut self, prefix: Prefix, children: [Self::Ref; 2]) -> Self::Ref;
    /// Notes that `_extended` has the records of `_original` and further ones.
    fn inherit_page(&self, _extended: &mut Self::Ref, _original: &Self::Ref) {}
}

/// A tree that has at least the paths of the keys that are passed to it.
pub(crate) trait EditableTree: NodeStore + Sized {
    fn root_mut(&mut self) -> &mut Option<Self::Ref>;
    /// Returns the root hash and the number of records.
    fn compute_root(&mut self) -> (Hash, u64);

    /// Returns the number of pages that the paths of the sorted `keys` reach, without reading any.
    fn count_pages(&mut self, keys: &[RecordKey]) -> usize {
        self.root_mut().clone().map_or(0, |root| count_pages(self, &root, keys))
    }

    /// Adds `entries`, and returns those that it skipped because their key already had a record.
    fn insert_entries(
        &mut self,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<RecordKey>, PaymentSetError> {
        entries.sort_by_key(|entry| entry.0);
        let pairs = entries.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        let mut repeats = Vec::from_iter(pairs.map(|pair| pair[0].0));
        entries.dedup_by_key(|entry| entry.0);
        let keys = entries.iter().map(|entry| entry.0);
        let leaves = Vec::from_iter(keys.zip(self.add_leaves(&entries)));
        *self.root_mut() = match self.root_mut().clone() {
            Some(root) => Some(insert_leaves(self, root, &leaves, &mut repeats)?),
            None => (!leaves.is_empty()).then(|| join_subtrees(self, &leaves)),
        };
        Ok(repeats)
    }

    /// Removes the records below `min_key`. That reads only the path of `min_key`.
    fn prune_records(&mut self, min_key: &RecordKey) -> Result<(), PaymentSetError> {
        if let Some(root) = self.root_mut().clone() {
            *self.root_mut() = prune_subtree(self, root, min_key)?;
        }
        Ok(())
    }
}

fn count_pages<S: NodeStore>(store: &S, node: &S::Ref, keys: &[RecordKey]) -> usize {
    if keys.is_empty() {
        return 0;
    }
    let is_above_pages = store.get_record_count(node) > MAX_PAGE_RECORDS;
    let Some([left, right]) = is_above_pages.then(|| store.get_children(node)).flatten() else {
        return 1;
    };
    let [_, left_keys, right_keys, _] = store.get_prefix(node).split_items(keys, |key| key);
    count_pages(store, &left, left_keys) + count_pages(store, &right, right_keys)
}

/// Builds the tree over one or more disjoint `subtrees`, which ascend by the lowest key of their prefix.
pub(super) fn join_subtrees<S: NodeStore>(
    store: &mut S,
    subtrees: &[(RecordKey, S::Ref)],
) -> S::Ref {
    let [(first_key, _), .., (last_key, _)] = subtrees else { return subtrees[0].1.clone() };
    let prefix = Prefix::new(first_key, first_key.count_common_bits(last_key));
    let index = subtrees.partition_point(|(key, _)| !key.is_bit_set(prefix.bit_count));
    let (left, right) = subtrees.split_at(index);
    let children = [join_subtrees(store, left), join_subtrees(store, right)];
    store.add_branch(prefix, children)
}

fn insert_leaves<S: NodeStore>(
    store: &mut S,
    node: S::Ref,
    leaves: &[(RecordKey, S::Ref)],
    repeats: &mut Vec<RecordKey>,
) -> Result<S::Ref, PaymentSetError> {
    if leaves.is_empty() {
        return Ok(node);
    }
    let node = store.open_node(&node)?;
    let prefix = store.get_prefix(&node);
    let [below, left_leaves, right_leaves, above] = prefix.split_items(leaves, |leaf| &leaf.0);
    let mut tree = match store.get_children(&node) {
        Some([left, right]) if left_leaves.len() + right_leaves.len() > 0 => {
            let left = insert_leaves(store, left, left_leaves, repeats)?;
            let right = insert_leaves(store, right, right_leaves, repeats)?;
            store.add_branch(prefix, [left, right])
        }
        _ => {
            repeats.extend(left_leaves.iter().map(|leaf| leaf.0));
            node.clone()
        }
    };
    if below.len() + above.len() > 0 {
        tree = join_subtrees(store, &[below, &[(prefix.min_key, tree)], above].concat());
    }
    store.inherit_page(&mut tree, &node);
    Ok(tree)
}

fn prune_subtree<S: NodeStore>(
    store: &mut S,
    node: S::Ref,
    min_key: &RecordKey,
) -> Result<Option<S::Ref>, PaymentSetError> {
    let prefix = store.get_prefix(&node);
    if prefix.contains(min_key)
        && let opened = store.open_node(&node)?
        && let Some([left, right]) = store.get_children(&opened)
    {
        if min_key.is_bit_set(prefix.bit_count) {
            return prune_subtree(store, right, min_key);
        }
        return Ok(Some(match prune_subtree(store, left, min_key)? {
            Some(left) => store.add_branch(prefix, [left, right]),
            None => right,
        }));
    }
    Ok((prefix.min_key >= *min_key).then_some(node))
}
