//! Macros that define newtypes with their binary and text encodings.

/// Implements serde through `Display` and `FromStr`.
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
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::ids::parse_hex(text).map(Self)
            }
        }

        impl_serde_as_text!($name);
    };
}

/// Defines an unsigned integer newtype whose binary form is a varint.
macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        pub struct $name(pub $integer);

        impl borsh::BorshSerialize for $name {
            #[inline]
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                $crate::encoding::write_varint(&self.0, writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                $crate::encoding::read_varint(reader).map(Self)
            }
        }
    };
}

/// Implements `Display` and `FromStr` as plain decimal digits.
macro_rules! impl_decimal_text {
    ($($name:ident),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::ids::parse_decimal(text).map(Self)
            }
        }
    )*};
}
