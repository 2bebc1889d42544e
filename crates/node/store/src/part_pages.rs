//! The pages of a downloaded snapshot's payment set, which are byte ranges of its parts.
//!
//! A load therefore writes nothing. The pages keep the snapshot's file open, so they outlive its
//! deletion. The first snapshot of the loaded state copies them to a page file.

use std::ops::Range;
use std::sync::Arc;

use basalt_runtime::{PageWriter, PaymentSetError, StoredPage};

use crate::record_file::{Extent, RecordFile};

struct PartPage {
    file: Arc<RecordFile>,
    extent: Extent,
    /// The page's position in the part.
    range: Range<usize>,
    /// The file has a checksum only of the whole part.
    checksum: u32,
}

impl StoredPage for PartPage {
    fn read_bytes(&self) -> Option<Vec<u8>> {
        let result = self.file.read_range(self.extent, self.range.clone());
        let value = result
            .inspect_err(|error| tracing::warn!(%error, "cannot read a payment page"))
            .ok()?;
        let bytes = value.map(|value| value.bytes);
        let bytes = bytes.filter(|bytes| crc32fast::hash(bytes) == self.checksum);
        if bytes.is_none() {
            self.file.file.volume.report_corruption(&self.file.file.path, "a page is absent");
        }
        bytes
    }
}

/// Finds the pages of one part, in ascending order, in that part instead of writing them.
pub(crate) struct PartPageLocator<'a> {
    file: &'a Arc<RecordFile>,
    extent: Extent,
    part: &'a [u8],
    /// The end of the previous page in `part`.
    offset: usize,
}

impl<'a> PartPageLocator<'a> {
    /// `part` must be the value at `extent` of `file`.
    pub fn new(file: &'a Arc<RecordFile>, extent: Extent, part: &'a [u8]) -> Self {
        Self { file, extent, part, offset: 0 }
    }
}

impl PageWriter for PartPageLocator<'_> {
    type Location = ();
    type Error = PaymentSetError;

    /// A part and a page encode entries alike, and only a few proof nodes separate two pages.
    fn write_page(&mut self, bytes: &[u8]) -> Result<Arc<dyn StoredPage>, PaymentSetError> {
        let start = (self.offset..self.part.len())
            .find(|&start| self.part[start..].starts_with(bytes))
            .ok_or(PaymentSetError::CorruptPage)?;
        self.offset = start + bytes.len();
        Ok(Arc::new(PartPage {
            file: self.file.clone(),
            extent: self.extent,
            range: start..self.offset,
            checksum: crc32fast::hash(bytes),
        }))
    }

    fn locate_page(&mut self, _: &dyn StoredPage) -> Option<()> {
        Some(())
    }
}
