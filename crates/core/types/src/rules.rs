//! Protocol versions, and the rules that apply at each height.
//!
//! A chain follows the version of its genesis from height 0. It activates a later version at its
//! first finalized header of that version, the switch block. That block has no chunks, so every
//! chunk follows the version of the state after its parent block. Before it, an older block on which
//! validators had locked can still become final. Each header format has its own hash domain.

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
    /// Decoded and validated, but never produced.
    V2 = 2,
    /// The version with epochs.
    V3 = 3,
    /// A block includes a late chunk only while the recipients that it declined are still unknown.
    V4 = 4,
    /// The version with the credit overlay, account records and restarts.
    V5 = 5,
    /// The version in which each replica has one turn per cycle.
    V6 = 6,
}

/// A version number that this release does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("version is {0}, but this release supports 1 to {latest}", latest = ProtocolVersion::LATEST)]
pub struct UnsupportedVersion(pub u16);

impl ProtocolVersion {
    /// The highest version that this release implements.
    pub const LATEST: Self = Self::V6;
    /// A chain below this version switches to it as soon as its validators run this release. Every
    /// later version waits for a change that activates it, so its release is installed node by node.
    pub const FIRST_ROLLING: Self = Self::V3;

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
        crate::GENESIS_VERSION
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
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            6 => Ok(Self::V6),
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

/// The versions that a chain can activate, in ascending order.
const ACTIVATED_VERSIONS: [ProtocolVersion; 5] = [
    ProtocolVersion::V2,
    ProtocolVersion::V3,
    ProtocolVersion::V4,
    ProtocolVersion::V5,
    ProtocolVersion::V6,
];

/// The height of a chain state and the versions up to it. It is the first field of an encoded
/// state, and tells the decoder the version of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainPosition {
    /// Height of the last applied block.
    pub height: Height,
    /// The first height of each of [`ACTIVATED_VERSIONS`] that the chain has reached. A skipped
    /// version has the height of the next one.
    activation_heights: [Option<Height>; ACTIVATED_VERSIONS.len()],
}

impl ChainPosition {
    /// Returns height 0 of a chain whose genesis has `version`.
    pub fn from_genesis(version: ProtocolVersion) -> Self {
        let mut position = Self { height: Height(0), activation_heights: Default::default() };
        position.activate_version(version);
        position
    }

    /// Makes `version` apply from this height on, unless it already applies.
    pub fn activate_version(&mut self, version: ProtocolVersion) {
        for (activated, height) in ACTIVATED_VERSIONS.into_iter().zip(&mut self.activation_heights)
        {
            if activated <= version {
                height.get_or_insert(self.height);
            }
        }
    }

    /// Returns the first height that follows `version` or a later one, if the chain has reached it.
    pub fn find_activation_height(self, version: ProtocolVersion) -> Option<Height> {
        let index = ACTIVATED_VERSIONS.iter().position(|&activated| activated == version);
        index.map_or(Some(Height(0)), |index| self.activation_heights[index])
    }

    /// Returns the rules of `height`. Above this position, it assumes no further switch.
    pub fn get_protocol_rules(self, height: Height) -> ProtocolRules {
        let is_active = |&version: &_| {
            self.find_activation_height(version).is_some_and(|first| first <= height)
        };
        let version = ACTIVATED_VERSIONS.into_iter().rfind(is_active);
        ProtocolRules { version: version.unwrap_or(ProtocolVersion::V1) }
    }

    /// Returns the version of the state at this position.
    pub fn get_version(self) -> ProtocolVersion {
        self.get_protocol_rules(self.height).version
    }
}

impl BorshSerialize for ChainPosition {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let version = self.get_version();
        version.write_field(ProtocolVersion::V2, &(VERSION_MARKER, version), writer)?;
        let mut heights = self.activation_heights.iter().flatten().chain([&self.height]);
        heights.try_for_each(|height| BorshSerialize::serialize(height, writer))
    }
}

impl BorshDeserialize for ChainPosition {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut position = Self::from_genesis(ProtocolVersion::V1);
        let mut prefix = vec![u8::deserialize_reader(reader)?];
        if prefix[0] == VERSION_MARKER[0] {
            prefix.push(u8::deserialize_reader(reader)?);
        }
        if prefix != VERSION_MARKER {
            position.height = Height::deserialize_reader(&mut prefix.as_slice().chain(reader))?;
            return Ok(position);
        }
        let version = ProtocolVersion::deserialize_reader(reader)?;
        if version == ProtocolVersion::V1 {
            return Err(build_invalid_data("a version-1 state has no version field"));
        }
        let mut read_height = |minimum: Height| match Height::deserialize_reader(reader)? {
            height if height >= minimum => Ok(height),
            height => Err(build_invalid_data(format!(
                "height {height} is below the preceding activation height {minimum}"
            ))),
        };
        for activated in ACTIVATED_VERSIONS.into_iter().filter(|&activated| activated <= version) {
            position.height = read_height(position.height)?;
            position.activate_version(activated);
        }
        position.height = read_height(position.height)?;
        Ok(position)
    }
}

#[cfg(test)]
mod tests {
    use super::ProtocolVersion::{V1, V2, V3, V4, V5, V6};
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn encodes_a_version_1_position_as_its_height() {
        for height in [0, 1, 127, 128, 256, 1 << 14, u64::MAX].map(Height) {
            let mut position = ChainPosition { height, ..ChainPosition::from_genesis(V1) };
            assert_eq!(encode(&position), encode(&height));
            for version in [V1, V2, V3, V4, V5, V6] {
                position.activate_version(version);
                assert_eq!(decode(&encode(&position)), Ok(position));
            }
        }
    }

    #[test]
    fn rejects_positions_with_an_unknown_version_or_a_future_activation() {
        let decode_fields = |version: u16, heights: &[u8]| {
            decode::<ChainPosition>(&[&encode(&(VERSION_MARKER, version)), heights].concat())
        };
        assert!(decode_fields(2, &[5, 5]).is_ok());
        assert!(decode_fields(2, &[6, 5]).is_err());
        assert!(decode_fields(3, &[4, 4, 5]).is_ok());
        assert!(decode_fields(3, &[4, 3, 5]).is_err());
        assert!(decode_fields(1, &[5, 5]).is_err());
        assert_eq!(decode_fields(7, &[5]).unwrap_err().0, UnsupportedVersion(7).to_string());
    }

    #[test]
    fn applies_each_version_from_its_activation_height() {
        let list_versions = |activations: &[(u64, ProtocolVersion)]| {
            let mut position = ChainPosition::from_genesis(V1);
            for &(height, version) in activations {
                position.height = Height(height);
                position.activate_version(version);
            }
            [6, 7, 8, 9].map(|height| position.get_protocol_rules(Height(height)).version)
        };
        assert_eq!(list_versions(&[(7, V2), (9, V3)]), [V1, V2, V2, V3]);
        assert_eq!(list_versions(&[(8, V3), (9, V3)]), [V1, V1, V3, V3]);
    }
}
