//! The records of an unpacked page with the hashes of all its nodes, from which a search creates
//! only the nodes of its path.

use std::{ops::Range, sync::Arc};

use basalt_types::{Hash, HashDomain};

use super::node::{
    Content, Entry, KEY_BITS, Node, Prefix, RecordKey, Tree, UnhashedBranch, hash_branches,
};
use crate::hashing::hash_values;

/// A node of a page, which has at most 256 records.
#[derive(Clone, Copy)]
struct Shape {
    /// The length of the node's prefix.
    bit_count: u8,
    /// 0 for a leaf, and otherwise one more than the higher child.
    level: u8,
    /// The node's entries are `start..end`.
    start: u16,
    end: u16,
    /// The indexes of a branch's children.
    children: [u16; 2],
}

impl Shape {
    fn get_range(self) -> Range<usize> {
        self.start.into()..self.end.into()
    }

    fn get_prefix(self, entries: &[Entry]) -> Prefix {
        Prefix::new(&entries[usize::from(self.start)].0, self.bit_count)
    }
}

/// Returns the leaves of `entries` and then the branches, of which the root is the last.
fn list_shapes(entries: &[Entry]) -> Vec<Shape> {
    let mut shapes = Vec::with_capacity(2 * entries.len());
    shapes.extend((0..entries.len() as u16).map(|start| Shape {
        bit_count: KEY_BITS,
        level: 0,
        start,
        end: start + 1,
        children: [0; 2],
    }));
    // The left children that await their sibling, each with the prefix length of its parent.
    let mut open_branches: Vec<(u16, u8)> = Vec::new();
    for (mut right, (key, _)) in (0..).zip(entries) {
        let next_entry = entries.get(usize::from(right) + 1);
        let next_bit_count = next_entry.map(|(next_key, _)| key.count_common_bits(next_key));
        while let Some((left, bit_count)) =
            open_branches.pop_if(|&mut (_, bit_count)| Some(bit_count) > next_bit_count)
        {
            let children = [left, right];
            let [first, last] = children.map(|index| shapes[usize::from(index)]);
            let level = first.level.max(last.level) + 1;
            right = shapes.len() as u16;
            shapes.push(Shape { bit_count, level, start: first.start, end: last.end, children });
        }
        open_branches.extend(next_bit_count.map(|bit_count| (right, bit_count)));
    }
    shapes
}

/// Returns the hash of each of `shapes`.
fn hash_shapes(entries: &[Entry], shapes: &[Shape]) -> Vec<Hash> {
    let mut hashes = hash_values(HashDomain::PaymentLeaf, entries.iter());
    hashes.resize(shapes.len(), Hash::default());
    let branches = (entries.len()..shapes.len()).map(|index| (shapes[index].level, index as u32));
    hash_branches(&mut hashes, branches.collect(), |index| {
        let children = shapes[index].children.map(usize::from);
        let counts = children.map(|child| shapes[child].get_range().len() as u64);
        UnhashedBranch { prefix: shapes[index].get_prefix(entries), counts, children }
    });
    hashes
}

struct UnpackedPage {
    /// In ascending order of keys.
    entries: Vec<Entry>,
    shapes: Vec<Shape>,
    hashes: Vec<Hash>,
}

/// The records of one subtree of an unpacked page.
pub(super) struct RecordSlice {
    page: Arc<UnpackedPage>,
    shape: Shape,
}

impl RecordSlice {
    /// Hashes the tree of `entries` and returns its root. Returns `None` unless they have ascending
    /// keys and the number of records of a page.
    pub fn build_tree(entries: Vec<Entry>) -> Option<Node> {
        if !(1..=super::packing::MAX_PAGE_RECORDS).contains(&(entries.len() as u64))
            || !entries.is_sorted_by(|first, second| first.0 < second.0)
        {
            return None;
        }
        let shapes = list_shapes(&entries);
        let (root_index, hashes) = (shapes.len() - 1, hash_shapes(&entries, &shapes));
        Some(Self::build_node(&Arc::new(UnpackedPage { entries, shapes, hashes }), root_index))
    }

    fn build_node(page: &Arc<UnpackedPage>, index: usize) -> Node {
        let shape = page.shapes[index];
        let content = match &page.entries[shape.get_range()] {
            &[(_, record)] => Content::Leaf(record),
            _ => Content::Slice(Self { page: page.clone(), shape }),
        };
        let (record_count, prefix) =
            (shape.get_range().len() as u64, shape.get_prefix(&page.entries));
        Node {
            leaf_count: record_count,
            ..Node::new(page.hashes[index], record_count, prefix, content)
        }
    }

    /// Returns the branch that equals `node`, whose content this is.
    pub fn open_branch(&self, node: &Node) -> Tree {
        let children =
            self.shape.children.map(|index| Arc::new(Self::build_node(&self.page, index.into())));
        Arc::new(Node { content: Content::Branch(children), page: node.page.clone(), ..*node })
    }

    /// Returns the entries in ascending order.
    pub fn get_entries(&self) -> &[Entry] {
        &self.page.entries[self.shape.get_range()]
    }

    /// Returns the entry with `key`.
    pub fn find_entry(&self, key: &RecordKey) -> Option<&Entry> {
        let entries = self.get_entries();
        entries.binary_search_by_key(key, |entry| entry.0).ok().map(|index| &entries[index])
    }
}
