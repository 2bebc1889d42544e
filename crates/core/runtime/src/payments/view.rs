//! Search, insertion and pruning, on a whole tree or on the part that a proof reveals.

use std::collections::hash_map;
use std::sync::Arc;

use basalt_types::Hash;
use foldhash::HashMap;

use super::node::{Content, Entry, Node, RecordKey, Tree, build_leaves, join_subtrees};
use super::{PaymentRecord, PaymentSetError};

/// A tree during one operation, which unpacks each packed subtree at most once.
pub(crate) struct PaymentView {
    pub(super) root: Option<Tree>,
    pub(super) unpacked: HashMap<Hash, Tree>,
}

impl PaymentView {
    pub(super) fn new(root: Option<Tree>) -> Self {
        Self { root, unpacked: HashMap::default() }
    }

    /// Returns the leaf or branch that equals `node`.
    pub(super) fn open_node(&mut self, node: &Tree) -> Result<Tree, PaymentSetError> {
        match &node.content {
            Content::Leaf(_) | Content::Branch(_) => Ok(node.clone()),
            Content::Slice(slice) => Ok(slice.open_branch(node)),
            Content::Packed(records) => {
                let unpacked = match self.unpacked.entry(node.hash) {
                    hash_map::Entry::Occupied(entry) => entry.get().clone(),
                    hash_map::Entry::Vacant(entry) => {
                        entry.insert(records.unpack_tree(node)?).clone()
                    }
                };
                self.open_node(&unpacked)
            }
            Content::Omitted => unreachable!("a decoded proof has the path of each of its keys"),
        }
    }

    /// Returns the leaf of `key`, or the slice or packed subtree that may have it.
    fn find_content(&self, key: &RecordKey) -> Option<&Content> {
        let mut node = self.root.as_ref()?;
        while node.prefix.contains(key) {
            node = match &node.content {
                Content::Branch(children) => {
                    &children[usize::from(key.is_bit_set(node.prefix.bit_count))]
                }
                Content::Packed(_) if self.unpacked.contains_key(&node.hash) => {
                    &self.unpacked[&node.hash]
                }
                content => return Some(content),
            };
        }
        None
    }

    /// Returns the record of `key`, without hashing.
    pub fn find_record(&self, key: &RecordKey) -> Result<Option<PaymentRecord>, PaymentSetError> {
        match self.find_content(key) {
            None => Ok(None),
            Some(Content::Leaf(record)) => Ok(Some(*record)),
            Some(Content::Slice(slice)) => Ok(slice.find_entry(key).map(|entry| entry.1)),
            Some(Content::Packed(records)) => Ok(records
                .read_entries()?
                .iter()
                .find(|entry| entry.0 == *key)
                .map(|entry| entry.1)),
            Some(Content::Branch(_) | Content::Omitted) => {
                unreachable!("a decoded proof has the path of each of its keys")
            }
        }
    }

    /// Returns whether `key` has a record outside the packed subtrees. It never reads the disk.
    pub fn has_unpacked_record(&self, key: &RecordKey) -> bool {
        match self.find_content(key) {
            Some(Content::Slice(slice)) => slice.find_entry(key).is_some(),
            content => matches!(content, Some(Content::Leaf(_))),
        }
    }

    /// Adds `entries`, and returns those that it skipped because their key already had a record.
    pub fn insert_entries(
        &mut self,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<RecordKey>, PaymentSetError> {
        let mut repeats = Vec::new();
        entries.sort_by_key(|entry| entry.0);
        repeats
            .extend(entries.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0));
        entries.dedup_by_key(|entry| entry.0);
        let leaves = build_leaves(&entries);
        self.root = match self.root.clone() {
            Some(root) => Some(self.insert_leaves(&root, &leaves, &mut repeats)?),
            None => join_subtrees(&leaves),
        };
        Ok(repeats)
    }

    fn insert_leaves(
        &mut self,
        node: &Tree,
        leaves: &[Tree],
        repeats: &mut Vec<RecordKey>,
    ) -> Result<Tree, PaymentSetError> {
        if leaves.is_empty() {
            return Ok(node.clone());
        }
        let node = self.open_node(node)?;
        let [below, left, right, above] =
            node.prefix.split_items(leaves, |leaf| &leaf.prefix.min_key);
        let updated = match &node.content {
            Content::Branch(children) if left.len() + right.len() > 0 => Node::from_children(
                node.prefix,
                self.insert_leaves(&children[0], left, repeats)?,
                self.insert_leaves(&children[1], right, repeats)?,
            ),
            _ => {
                repeats.extend(left.iter().map(|leaf| leaf.prefix.min_key));
                node.clone()
            }
        };
        let mut tree = join_subtrees(&[below, &[updated], above].concat())
            .expect("the other leaves are outside the prefix");
        if let Some(created) = Arc::get_mut(&mut tree) {
            created.page.clone_from(&node.page);
        }
        Ok(tree)
    }

    /// Removes the records below `min_key`. That reads only the path of `min_key`.
    pub fn prune_records(&mut self, min_key: &RecordKey) -> Result<(), PaymentSetError> {
        if let Some(root) = self.root.clone() {
            self.root = self.prune_subtree(&root, min_key)?;
        }
        Ok(())
    }

    fn prune_subtree(
        &mut self,
        node: &Tree,
        min_key: &RecordKey,
    ) -> Result<Option<Tree>, PaymentSetError> {
        if node.prefix.contains(min_key)
            && let Content::Branch([left, right]) = &self.open_node(node)?.content
        {
            if min_key.is_bit_set(node.prefix.bit_count) {
                return self.prune_subtree(right, min_key);
            }
            return Ok(Some(match self.prune_subtree(left, min_key)? {
                Some(left) => Node::from_children(node.prefix, left, right.clone()),
                None => right.clone(),
            }));
        }
        Ok((node.prefix.min_key >= *min_key).then(|| node.clone()))
    }
}
