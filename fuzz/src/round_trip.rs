//! Decoders that also check that encoding inverts them.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, de::DeserializeOwned};

/// Decodes `bytes` and checks that they are the only encoding of the value.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    assert_eq!(encode(&value), bytes, "the decoder accepted a noncanonical encoding");
    Some(value)
}

/// Decodes `bytes` and checks that the value's own JSON decodes to an equal value.
pub fn decode_json<T: DeserializeOwned + Serialize + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value: T = serde_json::from_slice(bytes).ok()?;
    assert_eq!(serde_json::from_slice::<T>(&encode_json(&value)).unwrap(), value);
    Some(value)
}

pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).unwrap()
}

/// Parses `text` and checks that the value's own text parses to an equal value.
pub fn parse_text<T: FromStr + Display + PartialEq + Debug>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}
