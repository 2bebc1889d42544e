//! The representation of idle subtrees: encoded records in memory, and then pages on disk.
//!
//! A packed subtree that receives further records keeps its page, and holds only those records in
//! memory. Ids with scattered creation times thus cannot force one page write each.

use std::any::Any;
use std::sync::{Arc, Mutex};

use basalt_types::encoding::read_value;
use basalt_types::{Hash, Height, PaymentSetSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use super::node::{Content, Entry, KEY_BITS, Node, Prefix, Tree};
use super::slice::RecordSlice;
use super::{PaymentSet, PaymentSetError};
use crate::append_encoded;

/// Larger pages take longer to unpack, and smaller ones need more nodes in memory.
/// [`super::get_max_chunk_pages`] makes this a validity rule.
pub(super) const MAX_PAGE_RECORDS: u64 = 256;
/// A subtree is packed after this many blocks without an insertion.
const IDLE_BLOCKS: u64 = 16;
/// With more unpacked records than this, at about 350 bytes each, all subtrees are packed.
const MAX_UNPACKED_RECORDS: u64 = 1 << 18;
/// A packed subtree gets a new page once at least this fraction of its records is in memory.
const REWRITE_DIVISOR: u64 = 8;

/// Bytes that a [`PageWriter`] has stored.
pub trait StoredPage: Any + Send + Sync {
    /// Returns the bytes, or `None` if they are corrupt or unreadable.
    fn read_bytes(&self) -> Option<Vec<u8>>;
}

/// The destination of [`PaymentSet::write_pages`].
pub trait PageWriter {
    /// Identifies a page after a restart.
    type Location;
    /// A failed write.
    type Error: From<PaymentSetError>;

    /// Stores `bytes`.
    fn write_page(&mut self, bytes: &[u8]) -> Result<Arc<dyn StoredPage>, Self::Error>;

    /// Returns the location of `page`, or `None` if this store does not have it.
    fn locate_page(&mut self, page: &dyn StoredPage) -> Option<Self::Location>;
}

/// The `record_count` records of a subtree through `last_height`.
pub(super) struct Page {
    stored: Arc<dyn StoredPage>,
    record_count: u64,
    last_height: Height,
}

#[derive(Clone)]
struct Storage {
    page: Option<Arc<Page>>,
    /// The encoded entries that `page` lacks.
    added: Arc<[u8]>,
}

/// The records of a subtree. Writing a page changes their storage for every copy of the set.
pub(super) struct PackedRecords(Mutex<Storage>);

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(entries));
    entries.iter().for_each(|entry| append_encoded(&mut bytes, entry));
    bytes
}

impl PackedRecords {
    fn get_storage(&self) -> Storage {
        self.0.lock().expect("no holder of the lock panics").clone()
    }

    /// Passes each entry to `visit`, in any order.
    pub fn visit_entries(&self, mut visit: impl FnMut(Entry)) -> Result<(), PaymentSetError> {
        let Storage { page, added } = self.get_storage();
        let stored = page.map_or(Some(Vec::new()), |page| page.stored.read_bytes());
        for mut bytes in [&stored.ok_or(PaymentSetError::CorruptPage)?[..], &added] {
            while !bytes.is_empty() {
                visit(read_value(&mut bytes).map_err(|_| PaymentSetError::CorruptPage)?);
            }
        }
        Ok(())
    }

    /// Returns the entries in ascending order.
    pub fn read_entries(&self) -> Result<Vec<Entry>, PaymentSetError> {
        let mut entries = Vec::with_capacity(MAX_PAGE_RECORDS as usize);
        self.visit_entries(|entry| entries.push(entry))?;
        entries.sort_by_key(|entry| entry.0);
        Ok(entries)
    }

    /// Reads and hashes the records of `node`, whose content this is.
    pub fn unpack_tree(&self, node: &Node) -> Result<Tree, PaymentSetError> {
        let tree =
            RecordSlice::build_tree(self.read_entries()?).filter(|tree| tree.hash == node.hash);
        let page = self.get_storage().page;
        Ok(Arc::new(Node { page, ..tree.ok_or(PaymentSetError::CorruptPage)? }))
    }
}

impl Node {
    fn from_storage(hash: Hash, record_count: u64, prefix: Prefix, storage: Storage) -> Tree {
        Self::new(hash, record_count, prefix, Content::Packed(PackedRecords(storage.into()))).into()
    }

    /// Appends the subtree's entries in ascending order.
    pub fn collect_entries(&self, entries: &mut Vec<Entry>) -> Result<(), PaymentSetError> {
        match &self.content {
            Content::Leaf(record) => entries.push((self.prefix.min_key, *record)),
            Content::Branch(children) => {
                children.iter().try_for_each(|child| child.collect_entries(entries))?
            }
            Content::Slice(slice) => entries.extend_from_slice(slice.get_entries()),
            Content::Packed(records) => entries.extend(records.read_entries()?),
            Content::Omitted => unreachable!("only a snapshot part omits nodes"),
        }
        Ok(())
    }
}

/// Packs the subtrees of `root` that are idle at `height`.
pub(super) fn pack_idle_subtrees(root: &Tree, height: Height) -> Result<Tree, PaymentSetError> {
    let root = pack_subtrees(root, height.saturating_sub(IDLE_BLOCKS))?;
    if root.leaf_count > MAX_UNPACKED_RECORDS { pack_all_subtrees(&root) } else { Ok(root) }
}

pub(super) fn pack_all_subtrees(root: &Tree) -> Result<Tree, PaymentSetError> {
    pack_subtrees(root, Height(u64::MAX))
}

fn pack_subtrees(node: &Tree, max_height: Height) -> Result<Tree, PaymentSetError> {
    let Node { hash, record_count, prefix, .. } = **node;
    if node.leaf_count == 0 {
        return Ok(node.clone());
    }
    if let Content::Branch([left, right]) = &node.content
        && record_count > MAX_PAGE_RECORDS
    {
        let (left, right) = (pack_subtrees(left, max_height)?, pack_subtrees(right, max_height)?);
        let is_unchanged = left.leaf_count + right.leaf_count == node.leaf_count;
        return Ok(if is_unchanged {
            node.clone()
        } else {
            Node::from_children(prefix, left, right)
        });
    }
    if node.modified_height > max_height {
        return Ok(node.clone());
    }
    let (mut entries, page) = (Vec::with_capacity(record_count as usize), node.page.clone());
    node.collect_entries(&mut entries)?;
    entries.retain(|(_, record)| page.as_ref().is_none_or(|page| record.height > page.last_height));
    let storage = Storage { page, added: encode_entries(&entries).into() };
    Ok(Node::from_storage(hash, record_count, prefix, storage))
}

/// A packed subtree as a snapshot lists it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SubtreeDescriptor<Location> {
    hash: Hash,
    record_count: u16,
    prefix: Prefix,
    /// The location, record count and last height of the page.
    page: (Location, u16, Height),
    added: Arc<[u8]>,
}

pub(super) fn write_subtree<W: PageWriter>(
    node: &Node,
    writer: &mut W,
    descriptors: &mut Vec<SubtreeDescriptor<W::Location>>,
) -> Result<(), W::Error> {
    let Node { hash, record_count, prefix, .. } = *node;
    let records = match &node.content {
        Content::Packed(records) => records,
        Content::Branch(children) => {
            return children.iter().try_for_each(|child| write_subtree(child, writer, descriptors));
        }
        Content::Leaf(_) | Content::Slice(_) | Content::Omitted => {
            unreachable!("the caller packs all subtrees")
        }
    };
    let mut storage = records.get_storage();
    if storage.page.as_ref().is_none_or(|page| {
        record_count.saturating_sub(page.record_count) * REWRITE_DIVISOR >= record_count
            || writer.locate_page(&*page.stored).is_none()
    }) {
        let entries = records.read_entries()?;
        let last_height = entries.iter().map(|(_, record)| record.height).max().unwrap_or_default();
        let page = Page {
            stored: writer.write_page(&encode_entries(&entries))?,
            record_count,
            last_height,
        };
        storage = Storage { page: Some(page.into()), added: Arc::default() };
        *records.0.lock().expect("no holder of the lock panics") = storage.clone();
    }
    let page = storage.page.expect("the subtree had a page or has received one");
    let location = writer.locate_page(&*page.stored).expect("the writer has the page");
    descriptors.push(SubtreeDescriptor {
        hash,
        record_count: record_count as u16,
        prefix,
        page: (location, page.record_count as u16, page.last_height),
        added: storage.added,
    });
    Ok(())
}

impl PaymentSet {
    /// Moves the packed records to `writer`, in this set and in its copies, and describes the whole
    /// set. Pages that `writer` already has are not written again.
    pub fn write_pages<W: PageWriter>(
        &self,
        writer: &mut W,
    ) -> Result<Vec<SubtreeDescriptor<W::Location>>, W::Error> {
        let mut descriptors = Vec::new();
        if let Some(root) = &self.root {
            write_subtree(&*pack_all_subtrees(root)?, writer, &mut descriptors)?;
        }
        Ok(descriptors)
    }

    /// Rebuilds the set with `summary` from the result of [`Self::write_pages`], without reading a
    /// page. Returns `None` if `open_page` does, or if `descriptors` are those of another set.
    pub fn from_pages<Location>(
        summary: PaymentSetSummary,
        descriptors: Vec<SubtreeDescriptor<Location>>,
        mut open_page: impl FnMut(Location) -> Option<Arc<dyn StoredPage>>,
    ) -> Option<Self> {
        let subtrees = descriptors.into_iter().map(|descriptor| {
            let SubtreeDescriptor { hash, record_count, prefix, page, added } = descriptor;
            let (location, page_record_count, last_height) = page;
            let stored = open_page(location).filter(|_| prefix.bit_count <= KEY_BITS)?;
            let page = Page { stored, record_count: page_record_count.into(), last_height };
            let storage = Storage { page: Some(page.into()), added };
            Some(Node::from_storage(hash, record_count.into(), prefix, storage))
        });
        Self::from_subtrees(summary, &subtrees.collect::<Option<Vec<_>>>()?)
    }
}
