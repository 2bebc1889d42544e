//! Protocol versions, and the rules that apply at each height.
//!
//! A chain with a version-2 genesis follows version 2 from height 0. A chain with a version-1
//! genesis switches at its first finalized version-2 header, the switch block. That block has no
//! chunks, so every chunk follows the version of the state after its parent block.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Height, encoding::build_invalid_data};

/// Starts an encoded [`ChainPosition`] from version 2 on. As a padded varint, it is not a height.
const VERSION_MARKER: [u8; 2] = [0x80, 0x00];

/// Version of the validity rules and of the formats that blocks commit to. It encodes as a `u16`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub enum ProtocolVersion {
    /// Decoded and validated, but never produced.
    V1 = 1,
    /// The version of new blocks.
    V2 = 2,
}

/// A version number that this release does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("version is {0}, but this release supports 1 to {latest}", latest = ProtocolVersion::LATEST)]
pub struct UnsupportedVersion(pub u16);

impl ProtocolVersion {
    /// The version of every block and genesis that this release creates.
    pub const LATEST: Self = Self::V2;

    /// Writes a `field` that exists from version `since` on, in a value of this version.
    pub fn write_field<T: BorshSerialize>(
        self,
        since: Self,
        field: &T,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        if self >= since { field.serialize(writer) } else { Ok(()) }
    }

    /// Reads the output of [`Self::write_field`]. Before version `since`, returns the default.
    pub fn read_field<T: BorshDeserialize + Default>(
        self,
        since: Self,
        reader: &mut impl Read,
    ) -> io::Result<T> {
        if self >= since { T::deserialize_reader(reader) } else { Ok(T::default()) }
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl From<ProtocolVersion> for u16 {
    fn from(version: ProtocolVersion) -> Self {
        version as Self
    }
}

impl TryFrom<u16> for ProtocolVersion {
    type Error = UnsupportedVersion;

    fn try_from(number: u16) -> Result<Self, UnsupportedVersion> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            _ => Err(UnsupportedVersion(number)),
        }
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u16::from(*self).fmt(formatter)
    }
}

impl BorshSerialize for ProtocolVersion {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&u16::from(*self), writer)
    }
}

impl BorshDeserialize for ProtocolVersion {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        u16::deserialize_reader(reader)?.try_into().map_err(build_invalid_data)
    }
}

/// The rules of one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtocolRules {
    /// Selects the validity rules and formats.
    pub version: ProtocolVersion,
}

impl ProtocolRules {
    /// Returns whether this release builds chunks under these rules.
    pub fn is_latest(self) -> bool {
        self.version == ProtocolVersion::LATEST
    }
}

/// The height of a chain state and the versions up to it. It is the first field of an encoded
/// state, and tells the decoder the version of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainPosition {
    /// Height of the last applied block.
    pub height: Height,
    /// The first height of version 2, once the chain has reached it.
    pub switch_height: Option<Height>,
}

impl ChainPosition {
    /// Returns height 0 of a chain whose genesis has `version`.
    pub fn from_genesis(version: ProtocolVersion) -> Self {
        Self {
            height: Height(0),
            switch_height: (version >= ProtocolVersion::V2).then_some(Height(0)),
        }
    }

    /// Returns the rules of `height`. Above this position, it assumes no further switch.
    pub fn get_protocol_rules(self, height: Height) -> ProtocolRules {
        let has_switched = self.switch_height.is_some_and(|switch_height| height >= switch_height);
        ProtocolRules {
            version: if has_switched { ProtocolVersion::V2 } else { ProtocolVersion::V1 },
        }
    }

    /// Returns the version of the state at this position.
    pub fn get_version(self) -> ProtocolVersion {
        self.get_protocol_rules(self.height).version
    }
}

impl BorshSerialize for ChainPosition {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(switch_height) = self.switch_height {
            BorshSerialize::serialize(
                &(VERSION_MARKER, ProtocolVersion::V2, switch_height),
                writer,
            )?;
        }
        BorshSerialize::serialize(&self.height, writer)
    }
}

impl BorshDeserialize for ChainPosition {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut prefix = vec![u8::deserialize_reader(reader)?];
        if prefix[0] == VERSION_MARKER[0] {
            prefix.push(u8::deserialize_reader(reader)?);
        }
        if prefix != VERSION_MARKER {
            let height = Height::deserialize_reader(&mut prefix.as_slice().chain(reader))?;
            return Ok(Self { height, switch_height: None });
        }
        let (version, switch_height, height) =
            <(ProtocolVersion, Height, Height)>::deserialize_reader(reader)?;
        if version != ProtocolVersion::V2 || switch_height > height {
            return Err(build_invalid_data(format!(
                "a state at height {height} cannot have version {version} from switch_height {switch_height}"
            )));
        }
        Ok(Self { height, switch_height: Some(switch_height) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn encodes_a_version_1_position_as_its_height() {
        for height in [0, 1, 127, 128, 256, 1 << 14, u64::MAX].map(Height) {
            let position = ChainPosition { height, switch_height: None };
            assert_eq!(encode(&position), encode(&height));
            for position in [position, ChainPosition { height, switch_height: Some(height) }] {
                assert_eq!(decode(&encode(&position)), Ok(position));
            }
        }
    }

    #[test]
    fn rejects_positions_with_an_unknown_version_or_a_future_switch() {
        let decode_fields = |version: u16, switch_height| {
            decode::<ChainPosition>(&encode(&(
                VERSION_MARKER,
                version,
                Height(switch_height),
                Height(5),
            )))
        };
        assert!(decode_fields(2, 5).is_ok());
        assert!(decode_fields(2, 6).is_err());
        assert!(decode_fields(1, 5).is_err());
        assert_eq!(decode_fields(3, 5).unwrap_err().0, UnsupportedVersion(3).to_string());
    }

    #[test]
    fn applies_version_2_from_the_switch_height() {
        let position = ChainPosition { height: Height(9), switch_height: Some(Height(7)) };
        assert_eq!(position.get_protocol_rules(Height(6)).version, ProtocolVersion::V1);
        assert_eq!(position.get_protocol_rules(Height(7)).version, ProtocolVersion::V2);
    }
}
