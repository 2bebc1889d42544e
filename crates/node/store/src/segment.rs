//! The files of a log: numbered segments, and an index file for each sealed one.
//!
//! An index file is derived data: it is not synced, and a missing, corrupt or unreadable one is rebuilt
//! from its segment.

use std::collections::BTreeSet;
use std::sync::Arc;

use basalt_types::encoding::{decode, encode};

use crate::error::allow_read_error;
use crate::format::{FILE_HEADER_BYTES, Magic, encode_file_header};
use crate::record_file::{Extent, RecordFile, RecordWriter};
use crate::volume::Volume;
use crate::{LogKey, Result, StoreError};

const SEGMENT_MAGIC: Magic = b"BSLTSEGM";
const INDEX_MAGIC: Magic = b"BSLTINDX";
const SEGMENT_EXTENSION: &str = ".log";
const INDEX_EXTENSION: &str = ".index";

/// A segment as an earlier process left it.
pub(crate) enum LoadedSegment<K> {
    Sealed(Vec<(K, Extent)>),
    Active(RecordWriter<K>),
    /// It has no usable index file, and a read of it has failed. It is left unchanged.
    Unreadable,
}

/// The directory of one log.
pub(crate) struct SegmentFiles {
    pub volume: Arc<Volume>,
    pub directory: String,
}

fn parse_segments(names: &[String], extension: &str) -> BTreeSet<u32> {
    names.iter().filter_map(|name| name.strip_suffix(extension)?.parse().ok()).collect()
}

impl SegmentFiles {
    fn build_path(&self, segment: u32, extension: &str) -> String {
        format!("{}/{segment:010}{extension}", self.directory)
    }

    /// Creates the directory if it is missing, and returns its segments, whose names are durable.
    pub fn open_directory(&self) -> Result<BTreeSet<u32>> {
        let names = self.volume.open_directory(&self.directory)?;
        let segments = parse_segments(&names, SEGMENT_EXTENSION);
        for &orphan in parse_segments(&names, INDEX_EXTENSION).difference(&segments) {
            self.volume.remove_file(&self.build_path(orphan, INDEX_EXTENSION))?;
        }
        if !names.is_empty() {
            self.sync_directory()?;
        }
        Ok(segments)
    }

    pub fn sync_directory(&self) -> Result<()> {
        self.volume.sync_directory(&self.directory)
    }

    pub fn create_segment<K: LogKey>(&self, segment: u32) -> Result<RecordWriter<K>> {
        RecordWriter::create(
            &self.volume,
            &self.build_path(segment, SEGMENT_EXTENSION),
            SEGMENT_MAGIC,
        )
    }

    pub fn open_segment(&self, segment: u32) -> Result<Option<RecordFile>> {
        RecordFile::open(&self.volume, &self.build_path(segment, SEGMENT_EXTENSION))
    }

    /// Logs that a record of the group that starts at `segment` has failed its checksum or its read.
    pub fn report_absent_record(&self, segment: u32, read_error: Option<StoreError>) {
        let path = self.build_path(segment, SEGMENT_EXTENSION);
        match read_error {
            Some(error) => tracing::warn!(%error, "a record is unreadable"),
            None => self.volume.report_corruption(&path, "a record is absent"),
        }
    }

    pub fn remove_segment(&self, segment: u32, is_history: bool) -> Result<()> {
        let path = self.build_path(segment, SEGMENT_EXTENSION);
        if is_history {
            tracing::info!(path = self.volume.describe_path(&path), "deleting history");
        }
        self.volume.remove_file(&path)?;
        self.volume.remove_file(&self.build_path(segment, INDEX_EXTENSION))
    }

    /// Reads the index file of `segment`, or else recovers the segment itself.
    pub fn load_segment<K: LogKey>(&self, segment: u32) -> Result<Option<LoadedSegment<K>>> {
        let result = allow_read_error(self.recover_segment(segment))?;
        Ok(result.unwrap_or(Some(LoadedSegment::Unreadable)))
    }

    fn recover_segment<K: LogKey>(&self, segment: u32) -> Result<Option<LoadedSegment<K>>> {
        let Some(reader) = self.open_segment(segment)? else { return Ok(None) };
        if let Some(records) = allow_read_error(self.read_index_file(segment, &reader))?.flatten() {
            reader.check_version(SEGMENT_MAGIC)?;
            return Ok(Some(LoadedSegment::Sealed(records)));
        }
        let writer = RecordWriter::recover(reader, SEGMENT_MAGIC)?;
        self.volume.remove_file(&self.build_path(segment, INDEX_EXTENSION))?;
        Ok(Some(LoadedSegment::Active(writer)))
    }

    /// Returns the records of the sealed `segment`, oldest first, and whether no read error has cut
    /// that list short. A missing segment has none.
    pub fn read_extents<K: LogKey>(&self, segment: u32) -> Result<(Vec<(K, Extent)>, bool)> {
        let mut records = Vec::new();
        let result = self.open_segment(segment).and_then(|file| {
            let Some(file) = file else { return Ok(()) };
            match self.read_index_file(segment, &file) {
                Ok(Some(indexed)) => records = indexed,
                Err(error) if !error.is_read_error() => return Err(error),
                _ => file.scan_keys_into(SEGMENT_MAGIC, &mut records)?,
            }
            Ok(())
        });
        match result {
            Err(error) if !error.is_read_error() => Err(error),
            result => Ok((records, result.is_ok())),
        }
    }

    /// Omits the records beyond the end of `reader`, the file of `segment`.
    fn read_index_file<K: LogKey>(
        &self,
        segment: u32,
        reader: &RecordFile,
    ) -> Result<Option<Vec<(K, Extent)>>> {
        let path = self.build_path(segment, INDEX_EXTENSION);
        let Some(file) = self.volume.open_file(&path)? else { return Ok(None) };
        let bytes = file.read_contents()?;
        if !self.volume.check_header(&path, INDEX_MAGIC, &bytes)? {
            return Ok(None);
        }
        let payload =
            self.volume.get_checksummer(&path).strip_checksum(&bytes[FILE_HEADER_BYTES..]);
        let mut records: Option<Vec<(K, Extent)>> =
            payload.and_then(|payload| decode(payload).ok());
        let size = reader.file.get_size()?;
        records
            .iter_mut()
            .for_each(|records| records.retain(|(_, extent)| extent.get_end() <= size));
        Ok(records)
    }

    /// Syncs `segment`, which is open as `file`, and writes its index file.
    pub fn seal_segment<K: LogKey>(&self, segment: u32, mut file: RecordWriter<K>) -> Result<()> {
        // An index file must never list a record that a power loss can still remove.
        file.sync()?;
        if self.volume.is_read_only() {
            return Ok(());
        }
        let path = self.build_path(segment, INDEX_EXTENSION);
        let mut bytes = [encode_file_header(INDEX_MAGIC), encode(&file.records)].concat();
        self.volume.get_checksummer(&path).append_checksum(&mut bytes, FILE_HEADER_BYTES);
        self.volume.create_file(&path)?.write_bytes(0, &bytes)
    }
}
