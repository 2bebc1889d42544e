//! The snapshot parts of a payment set: consecutive records, with their proof against the root.
//!
//! A subtree inside the part is listed as its entries, one outside it as its hash, and any other
//! as its header and its children.

use std::{io, ops::Range};

use basalt_types::PaymentSetSummary;
use basalt_types::encoding::{build_invalid_data, decode, read_value};

use super::edit::NodeStore;
use super::node::{Content, Node, Prefix, Tree, build_leaves, join_subtrees};
use super::packing::{PageWriter, pack_all_subtrees, write_subtree};
use super::proof::{Header, NodeHeader, read_header, validate_root};
use super::{PaymentSet, PaymentSetError, PaymentView};
use crate::append_encoded;

pub(crate) const PART_RECORDS: u64 = 4096;

/// The verified records of one part, as packed subtrees.
#[derive(Clone, Default)]
pub struct PaymentPart(Vec<Tree>);

fn get_part_ranks(summary: &PaymentSetSummary, index: u32) -> Range<u64> {
    let start = u64::from(index) * PART_RECORDS;
    start..summary.record_count.min(start + PART_RECORDS)
}

/// Returns those of `ranks` that belong to each child, relative to that child.
fn split_ranks(Range { start, end }: &Range<u64>, left_count: u64) -> [Range<u64>; 2] {
    [
        left_count.min(*start)..left_count.min(*end),
        start.saturating_sub(left_count)..end.saturating_sub(left_count),
    ]
}

fn write_ranks(
    view: &mut PaymentView,
    buffer: &mut Vec<u8>,
    node: &Tree,
    parent: Option<Prefix>,
    ranks: &Range<u64>,
) -> Result<(), PaymentSetError> {
    if ranks.is_empty() {
        buffer.extend(node.hash.0);
    } else if *ranks == (0..node.record_count) {
        let mut entries = Vec::new();
        node.collect_entries(&mut entries)?;
        entries.iter().for_each(|entry| append_encoded(buffer, entry));
    } else if let node = &view.open_node(node)?
        && let Content::Branch(children) = &node.content
    {
        append_encoded(buffer, &NodeHeader { node, parent });
        for (child, ranks) in children.iter().zip(&split_ranks(ranks, children[0].record_count)) {
            write_ranks(view, buffer, child, Some(node.prefix), ranks)?;
        }
    }
    Ok(())
}

impl PaymentPart {
    /// Checks that `bytes` is part `index`, which must exist, of the set with `summary`.
    pub fn verify_bytes(
        summary: &PaymentSetSummary,
        index: u32,
        mut bytes: &[u8],
    ) -> Result<Self, PaymentSetError> {
        let (mut part, ranks) = (Self::default(), get_part_ranks(summary, index));
        let root = part.read_ranks(&mut bytes, summary.record_count, None, &ranks)?;
        decode::<()>(bytes)?;
        validate_root(root.hash, summary.root)?;
        part.0.iter().map(pack_all_subtrees).collect::<Result<_, _>>().map(Self)
    }

    /// Moves the part's records from memory to `writer`.
    pub fn write_pages<W: PageWriter>(&self, writer: &mut W) -> Result<(), W::Error> {
        self.0.iter().try_for_each(|subtree| write_subtree(subtree, writer, &mut Vec::new()))
    }

    fn read_ranks(
        &mut self,
        reader: &mut &[u8],
        record_count: u64,
        parent: Option<Prefix>,
        ranks: &Range<u64>,
    ) -> io::Result<Tree> {
        if ranks.is_empty() {
            let hash = read_value(reader)?;
            return Ok(Node::new(hash, record_count, Prefix::default(), Content::Omitted).into());
        }
        if *ranks != (0..record_count) {
            let Header::Branch(prefix, counts) = read_header(reader, record_count, parent)? else {
                unreachable!("a node with records inside and outside the part is a branch")
            };
            let [left_ranks, right_ranks] = split_ranks(ranks, counts[0]);
            let left = self.read_ranks(reader, counts[0], Some(prefix), &left_ranks)?;
            let right = self.read_ranks(reader, counts[1], Some(prefix), &right_ranks)?;
            return Ok(Node::from_children(prefix, left, right));
        }
        let entries = ranks.clone().map(|_| read_value(reader)).collect::<io::Result<Vec<_>>>()?;
        let tree = join_subtrees(&build_leaves(&entries));
        let tree = tree.ok_or_else(|| build_invalid_data("the keys of a part must ascend"))?;
        self.0.push(tree.clone());
        Ok(tree)
    }
}

impl PaymentSet {
    /// Returns part `index`, which counts from the first payment part and must exist.
    pub fn encode_part(&self, index: u32) -> Result<Vec<u8>, PaymentSetError> {
        let (mut buffer, ranks) = (Vec::new(), get_part_ranks(&self.summary, index));
        let root = self.root.as_ref().expect("an empty set has no part");
        write_ranks(&mut self.create_view(), &mut buffer, root, None, &ranks).map(|()| buffer)
    }

    /// Rebuilds the set with `summary`, unless `parts` are not all of its parts in order.
    pub fn from_parts<'a>(
        summary: PaymentSetSummary,
        parts: impl Iterator<Item = &'a PaymentPart>,
    ) -> Option<Self> {
        Self::from_subtrees(summary, &Vec::from_iter(parts.flat_map(|part| &part.0).cloned()))
    }
}
