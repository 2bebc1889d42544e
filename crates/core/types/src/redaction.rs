//! Keeps secret keys out of error messages that quote their input.

/// Precedes the 64 hexadecimal digits of a secret key. Releases up to 0.2.0 wrote no prefix.
pub const SECRET_KEY_PREFIX: &str = "basalt-secret-key-2:";
/// Replaces the digits of a key.
pub const REDACTED_KEY: &str = "<redacted>";
/// Fewer digits leave at least 100 bits of a key unknown. A UUID has 32.
pub const MIN_REDACTED_DIGITS: usize = 40;
const TRANSACTION_ID_DIGITS: usize = 104;

/// Returns whether `text` has [`SECRET_KEY_PREFIX`] in any letter case, even without its first word.
pub fn has_secret_key_prefix(text: &[u8]) -> bool {
    let suffix = &SECRET_KEY_PREFIX.as_bytes()["basalt-".len()..];
    text.windows(suffix.len()).any(|window| window.eq_ignore_ascii_case(suffix))
}

/// Replaces each run of at least [`MIN_REDACTED_DIGITS`] hexadecimal digits for which `is_input`
/// returns true, except for transaction ids. Apart from `is_input`, the time is linear, because API
/// requests determine `message`.
pub fn redact_secret_keys(message: &str, is_input: impl Fn(&str) -> bool) -> String {
    let is_delimiter = |character: char| !character.is_ascii_hexdigit();
    String::from_iter(message.split_inclusive(is_delimiter).flat_map(|part| {
        let (digits, delimiter) = part.split_at(part.trim_end_matches(is_delimiter).len());
        let may_be_key =
            digits.len() >= MIN_REDACTED_DIGITS && digits.len() != TRANSACTION_ID_DIGITS;
        [if may_be_key && is_input(digits) { REDACTED_KEY } else { digits }, delimiter]
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redacts_the_shared_vectors() {
        let text = include_str!("../../../../clients/redaction-vectors.json");
        for (message, expected) in serde_json::from_str::<Vec<(String, String)>>(text).unwrap() {
            assert_eq!(redact_secret_keys(&message, |_| true), expected);
            assert_eq!(redact_secret_keys(&message, |_| false), message);
        }
    }
}
