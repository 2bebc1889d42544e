//! Sorted records in checksummed pages of a file. A search verifies each page that it reads, so
//! corruption is an error and never a false "not found".

use std::collections::btree_map::{BTreeMap, Entry};
use std::{io, marker::PhantomData};

use basalt_store::File;
use basalt_types::encoding::build_invalid_data;
use borsh::BorshSerialize;

use super::record::Record;

const PAGE_RECORD_COUNT: usize = 128;
pub(super) const CHECKSUM_BYTES: usize = 4;

/// Covers `offset` too, so that a page at the wrong position is detected.
fn compute_checksum(offset: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(offset as u32);
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

/// Appends `values` and their checksum to `file_bytes`.
pub(super) fn append_page<T: BorshSerialize>(file_bytes: &mut Vec<u8>, values: &[T]) {
    let offset = file_bytes.len();
    for value in values {
        value.serialize(file_bytes).expect("writing to a Vec cannot fail");
    }
    file_bytes.extend(compute_checksum(offset, &file_bytes[offset..]));
}

/// Returns the `content_bytes` bytes of the page at `offset`.
pub(super) fn read_page(
    file: &dyn File,
    offset: usize,
    content_bytes: usize,
) -> io::Result<Vec<u8>> {
    let mut page = vec![0; content_bytes + CHECKSUM_BYTES];
    file.read_bytes(offset as u64, &mut page)?;
    if page[content_bytes..] != compute_checksum(offset, &page[..content_bytes]) {
        return Err(build_invalid_data(format!(
            "checksum mismatch in the page at offset {offset}"
        )));
    }
    page.truncate(content_bytes);
    Ok(page)
}

/// Appends `sorted_records` to `file_bytes` as a table.
pub(super) fn append_table<R: Record>(file_bytes: &mut Vec<u8>, sorted_records: &[R]) {
    sorted_records.chunks(PAGE_RECORD_COUNT).for_each(|records| append_page(file_bytes, records));
}

/// A reader of one table of a file. It lives for one request, whose searches share its pages.
pub(super) struct Table<R> {
    offset: usize,
    record_count: usize,
    verified_pages: BTreeMap<usize, Vec<u8>>,
    record_type: PhantomData<R>,
}

impl<R: Record> Table<R> {
    pub fn new(offset: usize, record_count: u32) -> Self {
        Self {
            offset,
            record_count: record_count as usize,
            verified_pages: BTreeMap::new(),
            record_type: PhantomData,
        }
    }

    pub fn get_end_offset(&self) -> usize {
        self.offset + self.record_count * R::BYTE_COUNT + self.count_pages() * CHECKSUM_BYTES
    }

    /// Returns all records with `key`.
    pub fn find_records(&mut self, file: &dyn File, key: R::Key) -> io::Result<Vec<R>> {
        // Finds the first page whose last key is at least `key`.
        let (mut low, mut high) = (0, self.count_pages());
        while low < high {
            let middle = low.midpoint(high);
            let page = self.read_records(file, middle)?;
            if R::try_from_slice(&page[page.len() - R::BYTE_COUNT..])?.key() < key {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        let mut records = Vec::new();
        for page_index in low..self.count_pages() {
            for bytes in self.read_records(file, page_index)?.chunks(R::BYTE_COUNT) {
                let record = R::try_from_slice(bytes)?;
                if record.key() > key {
                    return Ok(records);
                }
                records.extend((record.key() == key).then_some(record));
            }
        }
        Ok(records)
    }

    fn count_pages(&self) -> usize {
        self.record_count.div_ceil(PAGE_RECORD_COUNT)
    }

    fn read_records(&mut self, file: &dyn File, page_index: usize) -> io::Result<&[u8]> {
        let first_record = page_index * PAGE_RECORD_COUNT;
        let offset = self.offset + first_record * R::BYTE_COUNT + page_index * CHECKSUM_BYTES;
        let record_count = PAGE_RECORD_COUNT.min(self.record_count - first_record);
        Ok(match self.verified_pages.entry(page_index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(read_page(file, offset, record_count * R::BYTE_COUNT)?)
            }
        })
    }
}
