//! An append-only file of checksummed key-value records: a log segment or a snapshot.
//!
//! A scan stops at the first corrupt record header. It does not search for the next one, because
//! values contain client data, which could imitate a record.

use std::{ops::Range, sync::Arc};

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Result;
use crate::format::{CHECKSUM_BYTES, Checksummer, FILE_HEADER_BYTES, Magic, encode_file_header};
use crate::volume::{Volume, VolumeFile};

/// Maximum size of a stored value. A larger one is refused with
/// [`crate::StoreError::RecordTooLarge`].
pub const MAX_RECORD_BYTES: usize = 1 << 30;

/// A snapshot is synced in steps of this size, because one large fsync would delay the fsyncs of
/// votes and endorsements on the same disk.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;
const RECORD_HEADER_BYTES: usize = 9;
const MAX_PREFIX_BYTES: usize = RECORD_HEADER_BYTES + u8::MAX as usize + CHECKSUM_BYTES;

/// A record is its prefix (this header, the key and a checksum of both) followed by the value.
#[derive(BorshSerialize, BorshDeserialize)]
struct RecordHeader {
    key_bytes: u8,
    value_bytes: u32,
    value_checksum: u32,
}

impl RecordHeader {
    fn count_prefix_bytes(&self) -> usize {
        RECORD_HEADER_BYTES + usize::from(self.key_bytes) + CHECKSUM_BYTES
    }
}

/// The position of a whole record in its file.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub byte_count: u32,
}

impl Extent {
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.byte_count.into())
    }
}

/// Consecutive bytes of a stored value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValueRange {
    /// The size of the whole value.
    pub value_bytes: usize,
    /// The requested bytes, as far as the value has them.
    pub bytes: Vec<u8>,
}

impl ValueRange {
    pub(crate) fn from_value(mut value: Vec<u8>, range: Range<usize>) -> Self {
        let value_bytes = value.len();
        value.truncate(range.end);
        value.drain(..range.start.min(value.len()));
        Self { value_bytes, bytes: value }
    }
}

/// Reads the records of one file.
#[derive(Clone)]
pub(crate) struct RecordFile {
    pub file: VolumeFile,
    checksummer: Checksummer,
}

impl RecordFile {
    fn new(file: VolumeFile) -> Self {
        // The context omits the extension, which changes when a snapshot becomes complete.
        let stem = file.path.rsplit_once('.').map_or("", |(stem, _)| stem);
        Self { checksummer: file.volume.get_checksummer(stem), file }
    }

    pub fn open(volume: &Arc<Volume>, path: &str) -> Result<Option<Self>> {
        Ok(volume.open_file(path)?.map(Self::new))
    }

    fn get_prefix_checksummer(&self, offset: u64) -> Checksummer {
        self.checksummer.with_context(&offset.to_le_bytes())
    }

    /// Returns the header and the encoded key at the start of `bytes`, which were read at `offset`.
    fn decode_prefix<'a>(&self, offset: u64, bytes: &'a [u8]) -> Option<(RecordHeader, &'a [u8])> {
        let header: RecordHeader = decode(bytes.get(..RECORD_HEADER_BYTES)?).ok()?;
        let prefix = bytes.get(..header.count_prefix_bytes())?;
        let prefix = self.get_prefix_checksummer(offset).strip_checksum(prefix)?;
        Some((header, &prefix[RECORD_HEADER_BYTES..]))
    }

    /// Returns the value of the record at `extent`, unless the record is corrupt.
    pub fn read_value(&self, extent: Extent) -> Result<Option<Vec<u8>>> {
        let bytes = self.file.read_bytes(extent.offset, extent.byte_count as usize)?;
        Ok(bytes.and_then(|mut bytes| {
            let (header, _) = self.decode_prefix(extent.offset, &bytes)?;
            bytes.drain(..header.count_prefix_bytes());
            (crc32fast::hash(&bytes) == header.value_checksum).then_some(bytes)
        }))
    }

    /// Like [`Self::read_value`], for `range` of the value. Only a range from 0 reads the whole value
    /// and verifies its checksum, so the reader of further ranges must verify their concatenation.
    pub fn read_range(&self, extent: Extent, range: Range<usize>) -> Result<Option<ValueRange>> {
        if range.start == 0 {
            return Ok(self.read_value(extent)?.map(|value| ValueRange::from_value(value, range)));
        }
        let prefix_bytes = MAX_PREFIX_BYTES.min(extent.byte_count as usize);
        let prefix = self.file.read_bytes(extent.offset, prefix_bytes)?.unwrap_or_default();
        let Some((header, _)) = self.decode_prefix(extent.offset, &prefix) else { return Ok(None) };
        let value_bytes = header.value_bytes as usize;
        let range = range.start.min(value_bytes)..range.end.min(value_bytes);
        let offset = extent.offset + (header.count_prefix_bytes() + range.start) as u64;
        let bytes = self.file.read_bytes(offset, range.len())?;
        Ok(bytes.map(|bytes| ValueRange { value_bytes, bytes }))
    }

    /// Returns whether the file ends within the record at `offset`, as after an interrupted write.
    fn is_incomplete_record(&self, offset: u64) -> Result<bool> {
        let byte_count = self.file.get_size()?.saturating_sub(offset) as usize;
        let bytes = self.file.read_bytes(offset, byte_count.min(MAX_PREFIX_BYTES))?;
        let record_bytes = match self.decode_prefix(offset, &bytes.unwrap_or_default()) {
            Some((header, _)) => header.count_prefix_bytes() + header.value_bytes as usize,
            None => RECORD_HEADER_BYTES + CHECKSUM_BYTES,
        };
        Ok(byte_count < record_bytes)
    }

    /// Refuses a newer format version. A corrupt or unreadable header is no error, because records
    /// have their own checksums.
    pub fn check_version(&self, magic: Magic) -> Result<()> {
        let header = self.file.read_bytes(0, FILE_HEADER_BYTES).ok().flatten().unwrap_or_default();
        self.file.volume.check_header(&self.file.path, magic, &header).map(drop)
    }

    /// Lists the records up to the first corrupt prefix, without reading their values.
    pub fn scan_keys<K: BorshDeserialize>(&self, magic: Magic) -> Result<Vec<(K, Extent)>> {
        let mut records = Vec::new();
        self.scan_keys_into(magic, &mut records).map(|()| records)
    }

    /// Like [`Self::scan_keys`]. After an error, `records` has those that precede it.
    pub fn scan_keys_into<K: BorshDeserialize>(
        &self,
        magic: Magic,
        records: &mut Vec<(K, Extent)>,
    ) -> Result<()> {
        self.check_version(magic)?;
        let (mut offset, size) = (FILE_HEADER_BYTES as u64, self.file.get_size()?);
        while offset < size
            && let byte_count = (size - offset).min(MAX_PREFIX_BYTES as u64) as usize
            && let Some(bytes) = self.file.read_bytes(offset, byte_count)?
            && let Some((header, key)) = self.decode_prefix(offset, &bytes)
            && let Ok(key) = decode(key)
        {
            let byte_count = header.value_bytes.saturating_add(header.count_prefix_bytes() as u32);
            let extent = Extent { offset, byte_count };
            offset = extent.get_end();
            records.extend((offset <= size).then_some((key, extent)));
        }
        Ok(())
    }
}

/// Appends records to one file.
pub(crate) struct RecordWriter<K> {
    pub reader: RecordFile,
    /// The intact records, in file order.
    pub records: Vec<(K, Extent)>,
    synced_size: u64,
}

impl<K: BorshSerialize + BorshDeserialize> RecordWriter<K> {
    /// Creates a file without records. The caller must sync its directory.
    pub fn create(volume: &Arc<Volume>, path: &str, magic: Magic) -> Result<Self> {
        let file = volume.create_file(path)?;
        file.write_bytes(0, &encode_file_header(magic))?;
        Ok(Self { reader: RecordFile::new(file), records: Vec::new(), synced_size: 0 })
    }

    /// Verifies every record, and truncates the file after the last intact one. A tail that may
    /// hold synced records behind a corrupt header is first copied to another file.
    pub fn recover(reader: RecordFile, magic: Magic) -> Result<Self> {
        // This precedes the verification, so that the verified bytes are those on the disk.
        reader.check_version(magic)?;
        reader.file.rewrite_synced()?;
        let (mut records, mut is_corrupt) = (Vec::new(), false);
        for (key, extent) in reader.scan_keys(magic)? {
            match reader.read_value(extent)? {
                Some(_) => records.push((key, extent)),
                None => {
                    reader.file.volume.report_corruption(&reader.file.path, "a record is absent");
                    is_corrupt = true;
                }
            }
        }
        let mut writer = Self { reader, records, synced_size: 0 };
        let (file, file_header) = (&writer.reader.file, encode_file_header(magic));
        if file.get_size()? > writer.get_size() {
            if writer.reader.is_incomplete_record(writer.get_size())? {
                file.volume.report_corruption(&file.path, "the tail is truncated");
            } else {
                file.volume.report_corruption(&file.path, "the tail is quarantined");
                file.quarantine_tail(writer.get_size())?;
                is_corrupt = true;
            }
            file.truncate(writer.get_size())?;
        }
        // An incomplete last record is the normal result of a crash, and raises no alert.
        if is_corrupt {
            file.volume.count_corrupt_record();
        }
        if file.read_bytes(0, FILE_HEADER_BYTES)?.as_ref() != Some(&file_header) {
            file.write_bytes(0, &file_header)?;
        }
        writer.sync()?;
        Ok(writer)
    }

    pub fn get_size(&self) -> u64 {
        self.records.last().map_or(FILE_HEADER_BYTES as u64, |(_, extent)| extent.get_end())
    }

    pub fn count_unsynced_bytes(&self) -> u64 {
        self.get_size() - self.synced_size
    }

    pub fn append_record(&mut self, key: K, value: &[u8]) -> Result<Extent> {
        let (file, offset) = (&self.reader.file, self.get_size());
        file.volume.check_record_size(&file.path, value.len())?;
        let encoded_key = encode(&key);
        let mut record = encode(&RecordHeader {
            key_bytes: encoded_key.len().try_into().expect("every key type is below 256 bytes"),
            value_bytes: value.len() as u32,
            value_checksum: crc32fast::hash(value),
        });
        record.extend(encoded_key);
        self.reader.get_prefix_checksummer(offset).append_checksum(&mut record, 0);
        record.extend_from_slice(value);
        file.write_bytes(offset, &record)?;
        let extent = Extent { offset, byte_count: record.len() as u32 };
        self.records.push((key, extent));
        Ok(extent)
    }

    /// Like [`Self::append_record`], and syncs after every [`MAX_UNSYNCED_BYTES`].
    pub fn append_bulk_record(&mut self, key: K, value: &[u8]) -> Result<Extent> {
        let extent = self.append_record(key, value)?;
        if self.count_unsynced_bytes() >= MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok(extent)
    }

    pub fn sync(&mut self) -> Result<()> {
        if self.count_unsynced_bytes() > 0 {
            self.reader.file.sync()?;
            self.synced_size = self.get_size();
        }
        Ok(())
    }
}
