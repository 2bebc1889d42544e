//! The pages of a shard's payment set, which its snapshots and its states in memory share.
//!
//! Each snapshot adds one immutable file with the pages that no earlier file has. A file is deleted
//! once neither a snapshot nor a state refers to it.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use basalt_runtime::{PageWriter, PaymentSet, StoredPage, SubtreeDescriptor};
use basalt_types::PaymentSetSummary;
use parking_lot::Mutex;

use crate::format::Magic;
use crate::record_file::{Extent, RecordFile, RecordWriter};
use crate::volume::{DiscardFile, QUARANTINE_EXTENSION, Volume};
use crate::{Result, StoreError};

const MAGIC: Magic = b"BSLTPAGE";
const EXTENSION: &str = ".pages";

/// The number of a page's file, and its position there.
pub(crate) type PageLocation = (u32, Extent);

struct PageFile {
    volume: Arc<Volume>,
    path: String,
    number: u32,
    /// A read-only store keeps the file open, because another process may delete it. Other stores
    /// open it for each read, which bounds their file descriptors.
    pinned: Option<RecordFile>,
    /// The pages that a read has found corrupt. No new snapshot refers to them.
    corrupt_offsets: Mutex<BTreeSet<u64>>,
}

impl PageFile {
    fn read_page(&self, extent: Extent) -> Result<Option<Vec<u8>>> {
        let result = match &self.pinned {
            Some(file) => file.read_value(extent),
            None => RecordFile::open(&self.volume, &self.path)
                .and_then(|file| file.map_or(Ok(None), |file| file.read_value(extent))),
        };
        if !matches!(result, Ok(Some(_))) {
            self.corrupt_offsets.lock().insert(extent.offset);
        }
        result
    }
}

struct FilePage {
    file: Arc<PageFile>,
    extent: Extent,
}

impl StoredPage for FilePage {
    fn read_bytes(&self) -> Option<Vec<u8>> {
        let result = self.file.read_page(self.extent);
        result.inspect_err(|error| tracing::warn!(%error, "cannot read a payment page")).ok()?
    }
}

/// The page files in one snapshot directory.
pub(crate) struct PageFiles {
    volume: Arc<Volume>,
    directory: String,
    /// Never held during I/O.
    files: Mutex<BTreeMap<u32, Arc<PageFile>>>,
    next_number: AtomicU32,
}

impl PageFiles {
    /// Registers the page files among `names`, the contents of `directory`.
    pub fn open(volume: &Arc<Volume>, directory: &str, names: &[String]) -> Result<Self> {
        let (files, next_number) = Default::default();
        let pages =
            Self { volume: volume.clone(), directory: directory.into(), files, next_number };
        // The number of a quarantined file is not used again.
        let names = names.iter().map(|name| name.trim_end_matches(QUARANTINE_EXTENSION));
        for number in names.filter_map(|name| name.strip_suffix(EXTENSION)?.parse::<u32>().ok()) {
            pages.next_number.fetch_max(number.saturating_add(1), Ordering::Relaxed);
            let Some(file) = RecordFile::open(volume, &pages.build_path(number))? else { continue };
            file.check_version(MAGIC)?;
            pages.register_file(number, volume.is_read_only().then_some(file));
        }
        Ok(pages)
    }

    fn build_path(&self, number: u32) -> String {
        format!("{}/{number:012}{EXTENSION}", self.directory)
    }

    fn register_file(&self, number: u32, pinned: Option<RecordFile>) -> Arc<PageFile> {
        let (volume, path) = (self.volume.clone(), self.build_path(number));
        let file =
            Arc::new(PageFile { volume, path, number, pinned, corrupt_offsets: Mutex::default() });
        self.files.lock().insert(number, file.clone());
        file
    }

    pub fn create_writer(&self) -> PageFileWriter<'_> {
        let mut corrupt_pages = BTreeSet::new();
        for file in self.files.lock().values() {
            corrupt_pages
                .extend(file.corrupt_offsets.lock().iter().map(|&offset| (file.number, offset)));
        }
        PageFileWriter { pages: self, output: None, located_files: BTreeSet::new(), corrupt_pages }
    }

    /// Rebuilds a set from its `descriptors`, unless a file is missing. With `checks_pages`, it also
    /// reads every page and returns `None` if one is corrupt.
    pub fn open_set(
        &self,
        summary: PaymentSetSummary,
        descriptors: Vec<SubtreeDescriptor<PageLocation>>,
        checks_pages: bool,
    ) -> Result<Option<PaymentSet>> {
        let (files, mut read_result) = (self.files.lock().clone(), Ok(()));
        let set = PaymentSet::from_pages(summary, descriptors, |(number, extent)| {
            let file = files.get(&number)?.clone();
            if checks_pages {
                file.read_page(extent).map_err(|error| read_result = Err(error)).ok()??;
            }
            Some(Arc::new(FilePage { file, extent }))
        });
        read_result.map(|()| set)
    }

    /// Discards the files that are not in `referenced` and that no state uses.
    pub fn discard_unused_files(
        &self,
        referenced: &BTreeSet<u32>,
        discard_file: DiscardFile,
    ) -> Result<()> {
        let is_unused = |number: &u32, file: &mut _| {
            !referenced.contains(number) && Arc::strong_count(file) == 1
        };
        let unused = Vec::from_iter(self.files.lock().extract_if(.., is_unused));
        unused.iter().try_for_each(|(_, file)| discard_file(&self.volume, &file.path))
    }
}

/// Writes one page file, which the first page creates.
pub(crate) struct PageFileWriter<'a> {
    pages: &'a PageFiles,
    output: Option<(Arc<PageFile>, RecordWriter<()>)>,
    located_files: BTreeSet<u32>,
    /// File numbers and offsets, as of the creation, so that a located page stays located.
    corrupt_pages: BTreeSet<(u32, u64)>,
}

impl PageFileWriter<'_> {
    /// Makes the written pages durable, and returns the files of all located pages.
    pub fn sync_pages(&mut self) -> Result<BTreeSet<u32>> {
        if let Some((_, writer)) = &mut self.output {
            writer.sync()?;
            self.pages.volume.sync_directory(&self.pages.directory)?;
        }
        Ok(self.located_files.clone())
    }
}

impl PageWriter for PageFileWriter<'_> {
    type Location = PageLocation;
    type Error = StoreError;

    fn write_page(&mut self, bytes: &[u8]) -> Result<Arc<dyn StoredPage>> {
        let (file, writer) = match &mut self.output {
            Some(output) => output,
            None => {
                let number = self.pages.next_number.fetch_add(1, Ordering::Relaxed);
                let file = self.pages.register_file(number, None);
                let writer = RecordWriter::create(&file.volume, &file.path, MAGIC)?;
                self.output.insert((file, writer))
            }
        };
        let extent = writer.append_bulk_record((), bytes)?;
        Ok(Arc::new(FilePage { file: file.clone(), extent }))
    }

    fn locate_page(&mut self, page: &dyn StoredPage) -> Option<PageLocation> {
        let FilePage { file, extent } = (page as &dyn Any).downcast_ref()?;
        self.pages.files.lock().get(&file.number).filter(|own| Arc::ptr_eq(own, file))?;
        if self.corrupt_pages.contains(&(file.number, extent.offset)) {
            return None;
        }
        self.located_files.insert(file.number);
        Some((file.number, *extent))
    }
}
