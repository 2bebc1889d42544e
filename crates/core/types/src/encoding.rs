//! The canonical binary encoding: Borsh, with identifiers and amounts as LEB128 varints.
//!
//! Every value has exactly one encoding, so hashes of encodings identify values.

use std::io::{self, ErrorKind, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Like [`encode`], with one allocation of the exact size. That is faster if `value` is mostly bytes.
pub fn encode_exactly<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(count_encoded_bytes(value));
    value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// Returns the length of the canonical encoding of `value`, without allocating.
pub fn count_encoded_bytes<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Decodes `bytes`, which must hold exactly one value.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Reads one field of a larger value.
pub fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Reads a list, and rejects one of over `MAX_COUNT` elements before it allocates them. A list needs
/// this if its elements are much larger in memory than their shortest encoding.
pub fn read_bounded_list<const MAX_COUNT: usize, T: BorshDeserialize, R: Read>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let element_count = u32::deserialize_reader(reader)? as usize;
    if element_count > MAX_COUNT {
        let message =
            format!("the list has {element_count} elements, expected at most {MAX_COUNT}");
        return Err(build_invalid_data(message));
    }
    (0..element_count).map(|_| read_value(reader)).collect()
}

/// Writes `value` as an unsigned LEB128 varint.
#[inline(always)]
pub fn write_varint<T: Copy + Into<u64>, W: Write>(value: &T, writer: &mut W) -> io::Result<()> {
    let mut remaining: u64 = (*value).into();
    // Each write has a constant length and so compiles to one capacity check and one or two stores.
    loop {
        if remaining < 1 << 7 {
            return writer.write_all(&[remaining as u8]);
        }
        let [first, second, third, fourth] = [0, 7, 14, 21].map(|shift| (remaining >> shift) as u8);
        if remaining < 1 << 14 {
            return writer.write_all(&[first | 0x80, second]);
        }
        if remaining < 1 << 21 {
            return writer.write_all(&[first | 0x80, second | 0x80, third]);
        }
        remaining >>= 28;
        let continuation_bit = u8::from(remaining > 0) << 7;
        writer.write_all(&[
            first | 0x80,
            second | 0x80,
            third | 0x80,
            fourth | continuation_bit,
        ])?;
        if remaining == 0 {
            return Ok(());
        }
    }
}

/// Reads an unsigned LEB128 varint. Rejects padded encodings and values outside the range of `T`.
#[inline]
pub fn read_varint<T: TryFrom<u64>, R: Read>(reader: &mut R) -> io::Result<T> {
    let mut value = 0_u64;
    for shift in (0..64).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        if (shift > 0 && byte == 0) || (shift == 63 && byte > 1) {
            break;
        }
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return T::try_from(value).map_err(|_| build_invalid_data("varint is out of range"));
        }
    }
    Err(build_invalid_data("varint is padded or exceeds 64 bits"))
}

/// Writes a varint element count followed by each element as a varint.
#[inline]
pub fn write_varints<T: Copy + Into<u64>, W: Write>(
    values: &[T],
    writer: &mut W,
) -> io::Result<()> {
    write_varint(&(values.len() as u64), writer)?;
    values.iter().try_for_each(|value| write_varint(value, writer))
}

/// Reads the output of [`write_varints`]. Memory grows only with the bytes actually read.
pub fn read_varints<T: TryFrom<u64>, R: Read>(reader: &mut R) -> io::Result<Vec<T>> {
    let element_count: u32 = read_varint(reader)?;
    (0..element_count).map(|_| read_varint(reader)).collect()
}

/// Builds the error that a `BorshDeserialize` implementation returns for an invalid value.
pub fn build_invalid_data(message: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.to_string())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Height, ShardId};

    #[test]
    fn rejects_padded_oversized_and_truncated_varints() {
        assert_eq!(decode::<Height>(&[0xac, 0x02]), Ok(Height(300)));
        assert!(decode::<Height>(&[0x80, 0x00]).is_err());
        assert!(decode::<Height>(&[0x80]).is_err());
        assert!(decode::<Height>(&[[0xff; 9].as_slice(), &[0x02]].concat()).is_err());
        assert!(decode::<ShardId>(&encode(&Height(65_536))).is_err());
    }

    proptest! {
        #[test]
        fn round_trips_varints(value: u64, shift in 0..64_u32) {
            let height = Height(value >> shift);
            prop_assert_eq!(decode(&encode(&height)), Ok(height));
        }
    }
}
