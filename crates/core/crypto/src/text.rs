//! The hexadecimal text form of hashes, keys and signatures.

/// Text that is not the hexadecimal form of a value of the expected size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected exactly {digit_count} hexadecimal digits")]
pub struct HexError {
    /// Twice the size of the value in bytes.
    pub digit_count: usize,
}

/// Parses exactly `N` bytes.
pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], HexError> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| HexError { digit_count: 2 * N })?;
    Ok(bytes)
}

/// Implements serde through `Display` and `FromStr`.
#[macro_export]
macro_rules! impl_serde_as_text {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Defines a fixed-size byte array whose text form is hexadecimal.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $byte_count:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $byte_count]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $byte_count];
                hex::encode_to_slice(self.0, &mut digits).expect("the buffer has 2 digits per byte");
                formatter.write_str(std::str::from_utf8(&digits).expect("hex digits are ASCII"))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::HexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::parse_hex(text).map(Self)
            }
        }

        impl_serde_as_text!($name);
    };
}
