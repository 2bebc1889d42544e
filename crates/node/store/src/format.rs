//! The header of every file, and checksums.
//!
//! Integers are little-endian, and keys and values use the canonical encoding. Checksums are
//! CRC-32. Every file starts with 16 bytes: an 8-byte magic, the `u32` version and a checksum of
//! both. The checksums of record headers, indexes and vote sectors also cover the chain id and the
//! location. The version in `chain-id` is raised before any other write, so older releases exit.
//!
//! | File | Magic | After the file header |
//! |---|---|---|
//! | `chain-id` | `BSLTCHID` | The chain id and a checksum |
//! | `NUMBER.log` | `BSLTSEGM` | Records: `u8` key size, `u32` value size, value checksum, key, checksum of these four, value. The last record of a key wins |
//! | `NUMBER.index` | `BSLTINDX` | For a full segment: `u32` count, each record's key, `u64` offset and `u32` size, then a checksum |
//! | `HEIGHT.snapshot` | `BSLTSNAP` | Records as in a segment: the shard summary, then the parts. Unless it was downloaded, a list of pages replaces the payment parts. An incomplete file ends in `.download` or `.temporary` |
//! | `NUMBER.pages` | `BSLTPAGE` | Records as in a segment, with empty keys. Each holds up to 256 records of the payment set |
//! | `HEIGHT-DESTINATION.batch` | `BSLTBTCH` | A restored credit batch and a checksum. Older releases ignore it |
//! | `released-validators` | `BSLTRLSD` | The released and the restricted validators, each as a `u32` count and `u16` ids, and a checksum. It is derived data, which older releases ignore |
//! | `restarts` | `BSLTRSTS` | A [`RestartList`](basalt_types::RestartList) and a checksum. Absent before the first restart |
//! | `restart-notice` | `BSLTNOTC` | The [`RestartNotice`](basalt_types::RestartNotice) that has halted the node, and a checksum |
//! | `votes` | `BSLTVOTE` | Padding to 4,096 bytes, then two equal slots that are overwritten alternately. Each 512-byte sector has a `u64` sequence number, the `u32` record size, 496 record bytes and a checksum |
//!
//! A backup's `store/` has the same layout, but its checkpoints also hold the batches in flight.

/// The latest version of the data directory. All earlier versions are readable.
///
/// It covers the stored values too: a release that stores anything that its predecessor cannot
/// decode must raise it, because an undecodable value counts as corrupt.
pub const FORMAT_VERSION: u32 = 5;
/// The version that every new file states. Later versions differ only by the stored values and by
/// further files, so only `chain-id` states them.
pub(crate) const FILE_VERSION: u32 = 2;
/// Size of a file header: the magic, the format version and a checksum of both.
pub(crate) const FILE_HEADER_BYTES: usize = 16;
pub(crate) const CHECKSUM_BYTES: usize = 4;

/// The first bytes of a file, which identify its type.
pub(crate) type Magic = &'static [u8; 8];

/// Computes CRC-32 checksums that also cover a context, such as the chain id and the location, so
/// that intact data in the wrong location is invalid.
#[derive(Clone, Copy, Default)]
pub(crate) struct Checksummer(u32);

impl Checksummer {
    /// Returns a checksummer that also covers `context`.
    pub fn with_context(self, context: &[u8]) -> Self {
        Self(self.compute_checksum(context))
    }

    /// Returns the CRC-32 of the context followed by `bytes`.
    pub fn compute_checksum(self, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(bytes);
        hasher.finalize()
    }

    /// Appends the checksum of `bytes[start..]` to `bytes`.
    pub fn append_checksum(self, bytes: &mut Vec<u8>, start: usize) {
        bytes.extend(self.compute_checksum(&bytes[start..]).to_le_bytes());
    }

    /// Returns `bytes` without the trailing checksum, if that checksum is valid.
    pub fn strip_checksum(self, bytes: &[u8]) -> Option<&[u8]> {
        let (payload, checksum) = bytes.split_last_chunk()?;
        (self.compute_checksum(payload) == u32::from_le_bytes(*checksum)).then_some(payload)
    }
}

pub(crate) fn encode_file_header(magic: Magic) -> Vec<u8> {
    encode_versioned_header(magic, FILE_VERSION)
}

pub(crate) fn encode_versioned_header(magic: Magic, version: u32) -> Vec<u8> {
    let mut header = [magic.as_slice(), &version.to_le_bytes()].concat();
    Checksummer::default().append_checksum(&mut header, 0);
    header
}

/// Returns the format version in the header at the start of `bytes`, unless the header is corrupt.
pub(crate) fn decode_file_header(magic: &[u8; 8], bytes: &[u8]) -> Option<u32> {
    let header = Checksummer::default().strip_checksum(bytes.get(..FILE_HEADER_BYTES)?)?;
    Some(u32::from_le_bytes(header.strip_prefix(magic)?.try_into().ok()?))
}
