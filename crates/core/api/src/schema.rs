//! OpenAPI schemas of the values that JSON carries as strings, and of binary bodies.

use utoipa::openapi::{KnownFormat, ObjectBuilder, RefOr, Schema, SchemaFormat, Type};

macro_rules! define_text_schema {
    ($($name:ident, $pattern:literal, $description:literal;)*) => {$(
        #[doc = $description]
        pub struct $name;

        impl utoipa::PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let text = ObjectBuilder::new().schema_type(Type::String);
                text.pattern(Some($pattern)).description(Some($description)).into()
            }
        }

        impl utoipa::ToSchema for $name {}
    )*};
}

define_text_schema! {
    AccountId, "^[Bb][Pp][0-9]{2}-[0-9]+$", "An account number with MOD 97-10 check digits, such as `BP95-1`.";
    Amount, "^[0-9]+$", "An unsigned 64-bit number of minor units.";
    Nonce, "^[0-9]+$", "An unsigned 64-bit number that a sender uses once.";
    PaymentId, "^([0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}|[0-7][0-9A-Za-z]{25})$", "A UUIDv7, or on input a ULID. Its first 48 bits are its creation time in milliseconds.";
    PaymentIdText, "^([0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}|[0-7][0-9A-Za-z]{25})([.][0-9a-fA-F]{6,8})?$", "A payment id, optionally followed by a period and the check digits of the id and its sender.";
    Hash, "^[0-9a-fA-F]{64}$", "A BLAKE3 hash.";
    PublicKey, "^[0-9a-fA-F]{64}$", "An Ed25519 public key.";
    Signature, "^[0-9a-fA-F]{128}$", "An Ed25519 signature.";
    TransactionId, "^[0-9a-fA-F]{96}([0-9a-fA-F]{8})?$", "Expiry height (8 bytes), sender (8 bytes) and hash of a transaction, then their CRC-32, which is optional on input.";
    Encoded, "^([0-9a-fA-F]{2})*$", "The canonical binary encoding of a value, in hexadecimal.";
    Cursor, "^[0-9]+-[0-9]+$", "A position in the history of a shard. It is valid on every node.";
    DeclineReason, "^(insufficient_funds|unknown_recipient|shard_full|deadline_passed|unknown_account|account_frozen|account_not_frozen|recovery_not_requested|recovery_not_due|hold_expired|hold_not_found|too_many_holds)$", "Why a transaction only used its nonce.";
}

/// A body in the canonical binary encoding.
pub struct Binary;

impl utoipa::PartialSchema for Binary {
    fn schema() -> RefOr<Schema> {
        let bytes = ObjectBuilder::new().schema_type(Type::String);
        let bytes = bytes.format(Some(SchemaFormat::KnownFormat(KnownFormat::Binary)));
        bytes.description(Some("The canonical Borsh encoding of the value.")).into()
    }
}

impl utoipa::ToSchema for Binary {}

/// The keys of an account.
#[derive(utoipa::ToSchema)]
pub struct KeySet {
    /// Exactly this many of the keys sign.
    pub threshold: u8,
    /// From 1 to 8 distinct keys. Responses list them in ascending order, which defines each `key_index`.
    pub public_keys: Vec<PublicKey>,
}
