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
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::format::Magic;
use crate::record_file::{Extent, RecordFile, RecordWriter};
use crate::volume::{DiscardFile, QUARANTINE_EXTENSION, Volume};
use crate::{Result, StoreError};

const MAGIC: Magic = b"BSLTPAGE";
const EXTENSION: &str = ".pages";

/// The number of a page's file, and its position there.
pub(crate) type PageLocation = (u32, Extent);

/// Fails if the disk lacks the space for a write of the given number of bytes.
pub(crate) type SpaceCheck<'a> = &'a dyn Fn(usize) -> Result<()>;

/// The first and last number of each run of files. A snapshot refers to mostly consecutive files.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileSet(Box<[(u32, u32)]>);

impl FileSet {
    pub fn new(numbers: BTreeSet<u32>) -> Self {
        let numbers = Vec::from_iter(numbers);
        let runs = numbers.chunk_by(|left, right| left + 1 == *right);
        Self(runs.map(|run| (run[0], run[run.len() - 1])).collect())
    }

    pub fn remove_from(&self, numbers: &mut BTreeSet<u32>) {
        self.0
            .iter()
            .for_each(|&(first, last)| numbers.extract_if(first..=last, |_| true).for_each(drop));
    }

    fn iter_numbers(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }
}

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
        if !matches!(result, Ok(Some(_))) && self.corrupt_offsets.lock().insert(extent.offset) {
            self.volume.report_corruption(&self.path, "a page is absent");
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
    /// The files that a state may use, and all files of a read-only store. Never held during I/O.
    files: Mutex<BTreeMap<u32, Arc<PageFile>>>,
    /// Keeps a file from being discarded while it is being registered.
    discard_lock: Mutex<()>,
    next_number: AtomicU32,
}

impl PageFiles {
    /// Registers the page files among `names`, the contents of `directory`.
    pub fn open(volume: &Arc<Volume>, directory: &str, names: &[String]) -> Result<Self> {
        let (files, discard_lock, next_number) = Default::default();
        let pages = Self {
            volume: volume.clone(),
            directory: directory.into(),
            files,
            discard_lock,
            next_number,
        };
        // The number of a quarantined file is not used again.
        let names = names.iter().map(|name| name.trim_end_matches(QUARANTINE_EXTENSION));
        for number in names.filter_map(|name| name.strip_suffix(EXTENSION)?.parse::<u32>().ok()) {
            pages.next_number.fetch_max(number.saturating_add(1), Ordering::Relaxed);
            if !volume.is_read_only() {
                pages.register_file(number, None);
            } else if let Some(file) = RecordFile::open(volume, &pages.build_path(number))? {
                pages.register_file(number, Some(file));
            }
        }
        Ok(pages)
    }

    fn build_path(&self, number: u32) -> String {
        format!("{}/{number:012}{EXTENSION}", self.directory)
    }

    fn register_file(&self, number: u32, pinned: Option<RecordFile>) -> Arc<PageFile> {
        let (volume, path) = (self.volume.clone(), self.build_path(number));
        let file = PageFile { volume, path, number, pinned, corrupt_offsets: Mutex::default() };
        self.files.lock().entry(number).or_insert_with(|| file.into()).clone()
    }

    /// Returns the file with `number`, unless it is missing.
    fn load_file(&self, number: u32) -> Result<Option<Arc<PageFile>>> {
        if let Some(file) = self.files.lock().get(&number) {
            return Ok(Some(file.clone()));
        }
        let _guard = self.discard_lock.lock();
        let exists = self.volume.open_file(&self.build_path(number))?.is_some();
        Ok(exists.then(|| self.register_file(number, None)))
    }

    /// Returns a set with every file that exists now.
    pub fn get_existing_files(&self) -> FileSet {
        let last_number = self.next_number.load(Ordering::Relaxed).checked_sub(1);
        FileSet(last_number.map(|last_number| (0, last_number)).into_iter().collect())
    }

    /// `check_space` gets the size of each page before it is written.
    pub fn create_writer<'a>(&'a self, check_space: SpaceCheck<'a>) -> PageFileWriter<'a> {
        let mut corrupt_pages = BTreeSet::new();
        for file in self.files.lock().values() {
            corrupt_pages
                .extend(file.corrupt_offsets.lock().iter().map(|&offset| (file.number, offset)));
        }
        let located_files = BTreeSet::new();
        PageFileWriter { pages: self, check_space, output: None, located_files, corrupt_pages }
    }

    /// Rebuilds a set from its `descriptors`, unless a file is missing. With `checks_pages`, it also
    /// reads every page and returns `None` if one is corrupt.
    pub fn open_set(
        &self,
        summary: PaymentSetSummary,
        descriptors: Vec<SubtreeDescriptor<PageLocation>>,
        checks_pages: bool,
    ) -> Result<Option<PaymentSet>> {
        let mut read_result = Ok(());
        let set = PaymentSet::from_pages(summary, descriptors, |(number, extent)| {
            let file = self.load_file(number).map_err(|error| read_result = Err(error)).ok()??;
            if checks_pages {
                file.read_page(extent).map_err(|error| read_result = Err(error)).ok()??;
            }
            Some(Arc::new(FilePage { file, extent }))
        });
        read_result.map(|()| set)
    }

    /// Of `released` and the registered files, discards those that no state uses and that
    /// `remove_referenced` leaves. A referenced file that no state uses leaves memory.
    pub fn discard_unused_files(
        &self,
        released: &FileSet,
        remove_referenced: impl FnOnce(&mut BTreeSet<u32>),
        discard_file: DiscardFile,
    ) -> Result<()> {
        let _guard = self.discard_lock.lock();
        let mut files = self.files.lock();
        let is_unused = |_: &u32, file: &mut Arc<PageFile>| {
            Arc::strong_count(file) == 1 && file.pinned.is_none()
        };
        let mut unused =
            BTreeSet::from_iter(files.extract_if(.., is_unused).map(|(number, _)| number));
        unused.extend(released.iter_numbers().filter(|number| !files.contains_key(number)));
        drop(files);
        remove_referenced(&mut unused);
        unused.iter().try_for_each(|&number| discard_file(&self.volume, &self.build_path(number)))
    }
}

/// Writes one page file, which the first page creates.
pub(crate) struct PageFileWriter<'a> {
    pages: &'a PageFiles,
    check_space: SpaceCheck<'a>,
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
        (self.check_space)(bytes.len())?;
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
