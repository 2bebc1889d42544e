//! Keeps secret keys out of error messages that quote their input.

use std::ops::RangeInclusive;

/// Precedes the 64 hexadecimal digits of a secret key. Releases up to 0.2.0 wrote no prefix.
pub const SECRET_KEY_PREFIX: &str = "basalt-secret-key-2:";
/// Replaces the digits of a key.
pub const REDACTED_KEY: &str = "<redacted>";
/// The lengths of a whole or truncated key.
const KEY_DIGIT_COUNTS: RangeInclusive<usize> = 32..=64;

/// Replaces every run of digits of a key's length if `message` has [`SECRET_KEY_PREFIX`], or 64
/// digits after a quotation mark. Other messages keep their hashes and public keys, which they do
/// not quote. The time is linear, because API requests determine `message`.
pub fn redact_secret_keys(message: String) -> String {
    let starts_with_key = |text: &str| text.bytes().take_while(u8::is_ascii_hexdigit).count() == 64;
    if !message.contains(SECRET_KEY_PREFIX)
        && !message.split(['"', '\'', '`']).skip(1).any(starts_with_key)
    {
        return message;
    }
    let is_delimiter = |character: char| !character.is_ascii_hexdigit();
    String::from_iter(message.split_inclusive(is_delimiter).flat_map(|part| {
        let (digits, delimiter) = part.split_at(part.trim_end_matches(is_delimiter).len());
        [if KEY_DIGIT_COUNTS.contains(&digits.len()) { REDACTED_KEY } else { digits }, delimiter]
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redacts_marked_and_quoted_keys_only() {
        let digits = "aB".repeat(32);
        for text in ["é \"KEY\" or `KEY`", "/basalt-secret-key-2:KEY", "KEY: 'KEY\\n'"] {
            let expected = text.replace("KEY", REDACTED_KEY);
            assert_eq!(redact_secret_keys(text.replace("KEY", &digits)), expected);
        }
        for text in ["chain id KEY", "basalt-public-key:KEY", "\"KEY00\"", SECRET_KEY_PREFIX] {
            let text = text.replace("KEY", &digits);
            assert_eq!(redact_secret_keys(text.clone()), text);
        }
    }
}
