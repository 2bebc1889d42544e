//! The whole tree of a replica during one operation.

use std::collections::hash_map;
use std::sync::Arc;

use basalt_types::Hash;
use foldhash::HashMap;

use super::edit::{EditableTree, NodeStore};
use super::node::{Content, Entry, Node, Prefix, RecordKey, Tree, build_leaves};
use super::{PaymentSetError, RecordResult};

/// A tree during one operation, which unpacks each packed subtree at most once.
pub(crate) struct PaymentView {
    pub(super) root: Option<Tree>,
    pub(super) unpacked: HashMap<Hash, Tree>,
}

impl PaymentView {
    pub(super) fn new(root: Option<Tree>) -> Self {
        Self { root, unpacked: HashMap::default() }
    }

    /// Returns the node after `node` on the path of `key`.
    fn find_next_node<'a>(&'a self, node: &'a Node, key: &RecordKey) -> Option<&'a Node> {
        match &node.content {
            _ if !node.prefix.contains(key) => None,
            Content::Branch(children) => {
                Some(&children[usize::from(key.is_bit_set(node.prefix.bit_count))])
            }
            Content::Packed(_) => self.unpacked.get(&node.hash).map(Arc::as_ref),
            _ => None,
        }
    }

    /// Returns the leaf of `key` under `node`, or the slice or packed subtree that may have it.
    fn find_content<'a>(&'a self, mut node: &'a Node, key: &RecordKey) -> Option<&'a Content> {
        while let Some(next) = self.find_next_node(node, key) {
            node = next;
        }
        node.prefix.contains(key).then_some(&node.content)
    }

    /// Returns the record of `key`, without hashing.
    pub fn find_record(&self, key: &RecordKey) -> RecordResult {
        self.root.as_ref().map_or(Ok(None), |root| self.find_record_under(root, key))
    }

    /// Returns [`Self::find_record`] of each of `keys`. The searches descend one level at a time
    /// together, so that their cache misses overlap.
    pub fn find_records(&self, keys: &[RecordKey]) -> Vec<RecordResult> {
        let Some(root) = self.root.as_deref() else { return vec![Ok(None); keys.len()] };
        let mut nodes = vec![root; keys.len()];
        let mut active_indexes = Vec::from_iter(0..keys.len());
        while !active_indexes.is_empty() {
            active_indexes.retain(|&index| {
                let next = self.find_next_node(nodes[index], &keys[index]);
                next.inspect(|next| nodes[index] = next).is_some()
            });
        }
        nodes.into_iter().zip(keys).map(|(node, key)| self.find_record_under(node, key)).collect()
    }

    fn find_record_under(&self, node: &Node, key: &RecordKey) -> RecordResult {
        match self.find_content(node, key) {
            None => Ok(None),
            Some(Content::Leaf(record)) => Ok(Some(*record)),
            Some(Content::Slice(slice)) => Ok(slice.find_entry(key).map(|entry| entry.1)),
            Some(Content::Packed(records)) => {
                let mut found = None;
                records.visit_entries(|(other, record)| {
                    if other == *key {
                        found = Some(record);
                    }
                })?;
                Ok(found)
            }
            Some(Content::Branch(_) | Content::Omitted) => {
                unreachable!("a search ends at records")
            }
        }
    }

    /// Returns whether `key` has a record outside the packed subtrees. It never reads the disk.
    pub fn has_unpacked_record(&self, key: &RecordKey) -> bool {
        match self.root.as_ref().and_then(|root| self.find_content(root, key)) {
            Some(Content::Slice(slice)) => slice.find_entry(key).is_some(),
            content => matches!(content, Some(Content::Leaf(_))),
        }
    }
}

impl NodeStore for PaymentView {
    type Ref = Tree;

    fn get_prefix(&self, node: &Tree) -> Prefix {
        node.prefix
    }

    fn get_record_count(&self, node: &Tree) -> u64 {
        node.record_count
    }

    fn get_children(&self, node: &Tree) -> Option<[Tree; 2]> {
        let Content::Branch(children) = &node.content else { return None };
        Some(children.clone())
    }

    fn open_node(&mut self, node: &Tree) -> Result<Tree, PaymentSetError> {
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
            Content::Omitted => unreachable!("only a snapshot part omits nodes"),
        }
    }

    fn add_leaves(&mut self, entries: &[Entry]) -> Vec<Tree> {
        build_leaves(entries)
    }

    fn add_branch(&mut self, prefix: Prefix, [left, right]: [Tree; 2]) -> Tree {
        Node::from_children(prefix, left, right)
    }

    fn inherit_page(&self, extended: &mut Tree, original: &Tree) {
        if original.page.is_some()
            && let Some(created) = Arc::get_mut(extended)
        {
            created.page.clone_from(&original.page);
        }
    }
}

impl EditableTree for PaymentView {
    fn root_mut(&mut self) -> &mut Option<Tree> {
        &mut self.root
    }

    fn compute_root(&mut self) -> (Hash, u64) {
        self.root.as_ref().map(|root| (root.hash, root.record_count)).unwrap_or_default()
    }
}
