//! The part of a tree that a proof reveals, in flat arrays.
//!
//! Every committee member builds one for each witness. Its nodes need no allocation of their own,
//! and they are hashed together, a level at a time.

use std::io;

use basalt_types::encoding::read_value;
use basalt_types::{Hash, HashDomain, PaymentSetSummary};

use super::edit::{EditableTree, NodeStore};
use super::node::{Entry, KEY_BITS, Prefix, RecordKey, UnhashedBranch, hash_branches};
use super::proof::{Header, read_header, validate_root};
use super::{PaymentRecord, PaymentSetError};
use crate::hashing::hash_values;

#[derive(Clone, Copy)]
struct ProvedNode {
    record_count: u64,
    /// `None` for a leaf and for an omitted sibling.
    children: Option<[u32; 2]>,
    /// Empty for an omitted sibling.
    prefix: Prefix,
    /// 0 for a leaf and for a hashed node, and otherwise one more than the higher child.
    level: u8,
}

#[derive(Default)]
pub(crate) struct ProvedTree {
    root: Option<u32>,
    /// Children precede their parents.
    nodes: Vec<ProvedNode>,
    /// One for each node. Those of new leaves and branches are set by [`Self::hash_new_nodes`].
    hashes: Vec<Hash>,
    /// The index and the entry of each leaf, by index.
    leaves: Vec<(u32, Entry)>,
    hashed_node_count: usize,
}

impl ProvedTree {
    /// Reads the proof of the sorted `keys`, and verifies it against `summary`.
    pub fn read_proof(
        reader: &mut &[u8],
        summary: &PaymentSetSummary,
        keys: &[RecordKey],
    ) -> Result<Self, PaymentSetError> {
        let (PaymentSetSummary { root, record_count, .. }, mut tree) = (*summary, Self::default());
        if record_count == 0 || keys.is_empty() {
            tree.root = (record_count > 0).then(|| tree.add_omitted_node(root, record_count));
            return Ok(tree);
        }
        tree.root = Some(tree.read_paths(reader, record_count, None, keys)?);
        validate_root(tree.compute_root().0, root).map(|()| tree)
    }

    fn read_paths(
        &mut self,
        reader: &mut &[u8],
        record_count: u64,
        parent: Option<Prefix>,
        keys: &[RecordKey],
    ) -> io::Result<u32> {
        if keys.is_empty() {
            return Ok(self.add_omitted_node(read_value(reader)?, record_count));
        }
        Ok(match read_header(reader, record_count, parent)? {
            Header::Leaf(entry) => self.add_leaf(entry),
            Header::Branch(prefix, [left_count, right_count]) => {
                let [_, left_keys, right_keys, _] = prefix.split_items(keys, |key| key);
                let left = self.read_paths(reader, left_count, Some(prefix), left_keys)?;
                let right = self.read_paths(reader, right_count, Some(prefix), right_keys)?;
                self.add_branch(prefix, [left, right])
            }
        })
    }

    /// Returns the record of `key`, which must be one of the proved keys.
    pub fn find_record(&self, key: &RecordKey) -> Option<PaymentRecord> {
        let mut index = self.root?;
        loop {
            let ProvedNode { prefix, children, .. } = self.nodes[index as usize];
            match children {
                _ if !prefix.contains(key) => return None,
                Some(children) => index = children[usize::from(key.is_bit_set(prefix.bit_count))],
                None => {
                    let position = self.leaves.binary_search_by_key(&index, |leaf| leaf.0);
                    return Some(self.leaves[position.expect("a proved path ends at a leaf")].1.1);
                }
            }
        }
    }

    fn add_node(&mut self, node: ProvedNode, hash: Hash) -> u32 {
        self.nodes.push(node);
        self.hashes.push(hash);
        self.nodes.len() as u32 - 1
    }

    fn add_omitted_node(&mut self, hash: Hash, record_count: u64) -> u32 {
        let prefix = Prefix::default();
        self.add_node(ProvedNode { record_count, children: None, prefix, level: 0 }, hash)
    }

    fn add_leaf(&mut self, entry: Entry) -> u32 {
        let prefix = Prefix { bit_count: KEY_BITS, min_key: entry.0 };
        self.leaves.push((self.nodes.len() as u32, entry));
        let node = ProvedNode { record_count: 1, children: None, prefix, level: 0 };
        self.add_node(node, Hash::default())
    }

    fn hash_new_nodes(&mut self) {
        let start = std::mem::replace(&mut self.hashed_node_count, self.nodes.len());
        let leaves = &self.leaves[self.leaves.partition_point(|leaf| (leaf.0 as usize) < start)..];
        let leaf_hashes = hash_values(HashDomain::PaymentLeaf, leaves.iter().map(|leaf| &leaf.1));
        for (&(index, _), hash) in leaves.iter().zip(leaf_hashes) {
            self.hashes[index as usize] = hash;
        }
        let levels = self.nodes[start..].iter_mut().map(|node| std::mem::take(&mut node.level));
        let branches = Vec::from_iter(levels.zip(start as u32..).filter(|&(level, _)| level > 0));
        hash_branches(&mut self.hashes, branches, |index| {
            let ProvedNode { prefix, children, .. } = self.nodes[index];
            let children = children.expect("only a branch has a level").map(|child| child as usize);
            UnhashedBranch {
                prefix,
                counts: children.map(|one| self.nodes[one].record_count),
                children,
            }
        });
    }
}

impl NodeStore for ProvedTree {
    type Ref = u32;

    fn get_prefix(&self, &index: &u32) -> Prefix {
        self.nodes[index as usize].prefix
    }

    fn get_record_count(&self, &index: &u32) -> u64 {
        self.nodes[index as usize].record_count
    }

    fn get_children(&self, &index: &u32) -> Option<[u32; 2]> {
        self.nodes[index as usize].children
    }

    fn open_node(&mut self, &index: &u32) -> Result<u32, PaymentSetError> {
        let ProvedNode { prefix, children, .. } = self.nodes[index as usize];
        let is_open = children.is_some() || prefix.bit_count == KEY_BITS;
        assert!(is_open, "a decoded proof has the path of each of its keys");
        Ok(index)
    }

    fn add_leaves(&mut self, entries: &[Entry]) -> Vec<u32> {
        // An insertion copies at most every branch, and adds a leaf and a branch for each entry.
        let node_count = self.nodes.len() / 2 + 2 * entries.len();
        self.nodes.reserve(node_count);
        self.hashes.reserve(node_count);
        self.leaves.reserve(entries.len());
        entries.iter().map(|&entry| self.add_leaf(entry)).collect()
    }

    fn add_branch(&mut self, prefix: Prefix, children: [u32; 2]) -> u32 {
        let [left, right] = children.map(|index| &self.nodes[index as usize]);
        let (record_count, level) =
            (left.record_count + right.record_count, left.level.max(right.level) + 1);
        let node = ProvedNode { record_count, children: Some(children), prefix, level };
        self.add_node(node, Hash::default())
    }
}

impl EditableTree for ProvedTree {
    fn root_mut(&mut self) -> &mut Option<u32> {
        &mut self.root
    }

    fn compute_root(&mut self) -> (Hash, u64) {
        self.hash_new_nodes();
        let root = self.root.map(|root| (self.hashes[root as usize], self.get_record_count(&root)));
        root.unwrap_or_default()
    }
}
