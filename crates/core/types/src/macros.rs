//! Macros that define newtypes with their binary and text encodings.

/// Defines an unsigned integer newtype whose binary form is a varint.
macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        pub struct $name(pub $integer);

        impl borsh::BorshSerialize for $name {
            #[inline(always)]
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
