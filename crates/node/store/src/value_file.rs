//! Small files that hold one checksummed value, and are replaced atomically.

use std::{marker::PhantomData, sync::Arc};

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Result;
use crate::error::allow_read_error;
use crate::format::{FILE_HEADER_BYTES, Magic, encode_file_header};
use crate::volume::Volume;

/// A file with one value of type `T`.
pub struct ValueFile<T> {
    volume: Arc<Volume>,
    path: String,
    magic: Magic,
    value_type: PhantomData<fn() -> T>,
}

impl<T: BorshSerialize + BorshDeserialize> ValueFile<T> {
    pub(crate) fn new(volume: &Arc<Volume>, path: &str, magic: Magic) -> Self {
        Self { volume: volume.clone(), path: path.into(), magic, value_type: PhantomData }
    }

    /// Returns `None` if the file is missing, corrupt or unreadable.
    pub fn read_value(&self) -> Result<Option<T>> {
        let Some(file) = self.volume.open_file(&self.path)? else { return Ok(None) };
        let bytes = allow_read_error(file.read_contents())?.unwrap_or_default();
        Ok(self.decode_value(&bytes))
    }

    /// Returns `None` if the file's `bytes` are corrupt.
    pub(crate) fn decode_value(&self, bytes: &[u8]) -> Option<T> {
        let checksummer = self.volume.get_checksummer(&self.path);
        let payload =
            bytes.get(FILE_HEADER_BYTES..).and_then(|rest| checksummer.strip_checksum(rest));
        payload.and_then(|payload| decode(payload).ok())
    }

    /// Durably replaces the value.
    pub fn write_value(&self, value: &T) -> Result<()> {
        let mut bytes = [encode_file_header(self.magic), encode(value)].concat();
        self.volume.get_checksummer(&self.path).append_checksum(&mut bytes, FILE_HEADER_BYTES);
        self.volume.replace_file(&self.path, &bytes).map(drop)
    }
}
