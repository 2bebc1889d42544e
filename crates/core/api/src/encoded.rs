//! Values that JSON carries in their canonical binary encoding.

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A value whose JSON form is its canonical encoding in hexadecimal: the bytes that a verifier
/// hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = encode(&self.0);
        let mut digits = vec![0; 2 * bytes.len()];
        hex::encode_to_slice(bytes, &mut digits).expect("digits has twice the length of bytes");
        serializer.serialize_str(str::from_utf8(&digits).expect("hex digits are ASCII"))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(<String as Deserialize>::deserialize(deserializer)?)
            .map_err(D::Error::custom)?;
        decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}
