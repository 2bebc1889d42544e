//! Secret key files, and public keys in arguments.
//!
//! A key file has mode 0600 and one line: [`SECRET_KEY_PREFIX`] and 64 hexadecimal digits. A public
//! key has [`PUBLIC_KEY_PREFIX`] instead, and ends with a period and its proof of possession. Releases up to
//! 0.2.0 wrote only the 64 digits of both.

use std::{
    fmt,
    fs::File,
    io::{self, ErrorKind, Read},
    os::unix::fs::MetadataExt,
    path::Path,
};

use basalt_types::{
    BlsSecretKey, MIN_REDACTED_DIGITS, ProvenKey, PublicKey, REDACTED_KEY, SECRET_KEY_PREFIX,
    SecretKey, Signature, has_secret_key_prefix, redact_secret_keys,
};
use rustix::process::{getegid, geteuid, getgroups};

use crate::{
    FileError, FileErrorKind, WithPath,
    disk::{sync_parent, write_temporary_file},
};

const MAX_KEY_FILE_BYTES: u64 = 1024;
const PUBLIC_KEY_PREFIX: &str = "basalt-public-key:";
const NODE_KEY_NAMES: [&str; 2] = ["consensus.key", "network.key"];
/// Release 0.4.0 printed this many check digits in place of the proof.
const CHECK_DIGIT_COUNT: usize = 8;
const SEED_DIGIT_COUNT: usize = 64;

/// Text that is not a public key. No variant quotes the text, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PublicKeyError {
    #[error("this is a secret key; `basalt key show FILE` prints its public key")]
    SecretKey,
    #[error(
        "digits without a prefix may be a secret key of release 0.2.0 or earlier; use the output of \
         `basalt key show FILE`, or ask the key's owner for it. It starts with {PUBLIC_KEY_PREFIX}"
    )]
    Unmarked,
    #[error(
        "expected {PUBLIC_KEY_PREFIX}, 64 digits, a period and 128 digits, as `basalt key show FILE` \
         prints them"
    )]
    Malformed,
    #[error(
        "the text has no proof of possession; its owner must print it again with `basalt key show \
         FILE` of release 0.5.0 or later"
    )]
    NoProof,
    #[error("the proof of possession is invalid; the text is mistyped, or holds a secret key")]
    InvalidProof,
}

/// Returns the text of `key` that [`parse_public_key`] accepts.
pub fn format_public_key(key: ProvenKey) -> String {
    format!("{PUBLIC_KEY_PREFIX}{}.{}", key.public_key(), key.proof())
}

/// Text that may publish a secret key without its prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the text has {SEED_DIGIT_COUNT} hexadecimal digits, so it may be a secret key; remove them, or \
     pass --allow-hex-text if they are public, such as a hash"
)]
pub struct UnmarkedKeyError;

/// Fails if `text`, which will be published or printed, has as many digits in a row as a secret key.
pub fn refuse_unmarked_key(text: &str) -> Result<(), UnmarkedKeyError> {
    let mut runs = text.split(|character: char| !character.is_ascii_hexdigit());
    if runs.any(|run| run.len() == SEED_DIGIT_COUNT) { Err(UnmarkedKeyError) } else { Ok(()) }
}

/// Parses a public key that a person has supplied.
pub fn parse_public_key(text: &str) -> Result<ProvenKey, PublicKeyError> {
    let (public_key, proof) = decode_public_key(text)?;
    ProvenKey::new(public_key, proof).ok_or(PublicKeyError::InvalidProof)
}

/// Like [`parse_public_key`], but leaves the slow [`ProvenKey::new`] to the caller.
pub fn decode_public_key(text: &str) -> Result<(PublicKey, Signature), PublicKeyError> {
    match text.trim().strip_prefix(PUBLIC_KEY_PREFIX) {
        _ if has_secret_key_prefix(text.as_bytes()) => Err(PublicKeyError::SecretKey),
        Some(text) => {
            let (key_digits, proof_digits) = text.split_once('.').unwrap_or((text, ""));
            let public_key = key_digits.parse().map_err(|_| PublicKeyError::Malformed)?;
            if [0, CHECK_DIGIT_COUNT].contains(&proof_digits.len()) {
                return Err(PublicKeyError::NoProof);
            }
            Ok((public_key, proof_digits.parse().map_err(|_| PublicKeyError::Malformed)?))
        }
        None if parse_seed(text.as_bytes()).is_some() => Err(PublicKeyError::Unmarked),
        None => Err(PublicKeyError::Malformed),
    }
}

/// Redacts whatever may be a secret key in the error `message`, if it comes from the arguments or the
/// environment of this process, or is quoted, as values from files are. Computed hashes remain.
pub fn redact_error_message(message: String) -> String {
    let sources = std::env::args_os().chain(std::env::vars_os().map(|(_, value)| value));
    let mut input = String::from_iter(sources.map(|text| format!("{} ", text.display())));
    let is_unquoted = |character| !['"', '\'', '`'].contains(&character);
    let has_prefix = has_secret_key_prefix(message.as_bytes());
    input += if has_prefix { &message } else { message.trim_matches(is_unquoted) };
    input.make_ascii_lowercase();
    // Escapes such as `%3A` can extend a run of digits, so a part of it suffices.
    redact_secret_keys(&message, |digits| {
        let digits = digits.to_ascii_lowercase();
        (MIN_REDACTED_DIGITS..=digits.len())
            .any(|end| input.contains(&digits[end - MIN_REDACTED_DIGITS..end]))
    })
}

/// Fails if `path` is a key file, which an output must not replace.
pub(crate) fn refuse_key_file(path: &Path) -> Result<(), FileError> {
    let has_key = |mut content: Vec<u8>| {
        // An editor may have added a byte order mark, or saved the file as UTF-16.
        content.retain(u8::is_ascii_graphic);
        has_secret_key_prefix(&content) || parse_seed(&content).is_some()
    };
    if path.is_file() && File::open(path).and_then(read_prefix).is_ok_and(has_key) {
        return Err(FileErrorKind::KeyExists).with_path(path);
    }
    Ok(())
}

pub(crate) fn read_prefix(file: File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Returns the seed in `text`, and whether it has [`SECRET_KEY_PREFIX`].
fn parse_seed(text: &[u8]) -> Option<([u8; 32], bool)> {
    let (text, mut seed) = (text.trim_ascii(), [0; 32]);
    let marked_digits = text.strip_prefix(SECRET_KEY_PREFIX.as_bytes());
    hex::decode_to_slice(marked_digits.unwrap_or(text), &mut seed).ok()?;
    Some((seed, marked_digits.is_some()))
}

/// The 32 secret bytes from which an Ed25519 or a BLS key is expanded.
#[derive(Clone, PartialEq, Eq)]
pub struct KeySeed(pub [u8; 32]);

impl KeySeed {
    /// Draws a seed from a cryptographically secure generator. It is no valid public key, so that
    /// nodes and SDKs refuse it in place of one. That excludes one value in 16.
    pub fn generate() -> Self {
        loop {
            let seed = rand::random();
            if !PublicKey(seed).has_prime_order() {
                return Self(seed);
            }
        }
    }

    /// Expands the seed into an Ed25519 key.
    pub fn to_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }

    /// Expands the seed into a BLS key.
    pub fn to_bls_secret_key(&self) -> BlsSecretKey {
        BlsSecretKey::from_seed(&self.0)
    }

    /// Reads a key file to sign with it. Fails if its mode gives other users any access, or a group
    /// that [`is_trusted_group`] refuses.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        Self::read_seed(path, true)
    }

    /// Like [`Self::read_file`], for a key that is about to get control of an account. Fails if the
    /// file may hold a public key, because anyone would then know the secret, or a node's key.
    pub fn read_unambiguous_file(path: &Path) -> Result<Self, FileError> {
        if is_node_key(path) {
            return Err(FileErrorKind::NodeKey).with_path(path);
        }
        Self::read_seed(path, false)
    }

    /// Reads a key file whatever its mode. Also returns whether it may hold a public key.
    pub fn read_file_of_any_mode(path: &Path) -> Result<(Self, bool), FileError> {
        if parse_seed(path.as_os_str().as_encoded_bytes()).is_some() && !path.exists() {
            return Err(FileErrorKind::KeyAsPath).with_path(Path::new(REDACTED_KEY));
        }
        let content = File::open(path).and_then(read_prefix).with_path(path)?;
        if content.trim_ascii().starts_with(PUBLIC_KEY_PREFIX.as_bytes()) {
            return Err(FileErrorKind::KeyPublic).with_path(path);
        }
        let (seed, is_marked) =
            parse_seed(&content).ok_or(FileErrorKind::KeyFormat).with_path(path)?;
        Ok((Self(seed), !is_marked && PublicKey(seed).has_prime_order()))
    }

    fn read_seed(path: &Path, accepts_ambiguous: bool) -> Result<Self, FileError> {
        let (seed, is_ambiguous) = Self::read_file_of_any_mode(path)?;
        let metadata = path.metadata().with_path(path)?;
        let mode = metadata.mode() & 0o777;
        let is_exposed = mode & 0o007 != 0
            || (mode & 0o070 != 0 && !is_trusted_group(path, metadata.uid(), metadata.gid()));
        if is_ambiguous && (is_exposed || !accepts_ambiguous) {
            return Err(FileErrorKind::KeyAmbiguous).with_path(path);
        }
        if is_exposed {
            return Err(FileErrorKind::KeyPermissions { mode }).with_path(path);
        }
        Ok(seed)
    }

    /// Atomically creates and syncs a key file with mode 0600. Fails if `path` exists.
    pub fn create_file(&self, path: &Path) -> Result<(), FileError> {
        let text = format!("{SECRET_KEY_PREFIX}{}\n", hex::encode(self.0));
        let file = write_temporary_file(path, text.as_bytes(), 0o600).with_path(path)?;
        let result = file.persist_noclobber(path).map_err(|failure| match failure.error.kind() {
            ErrorKind::AlreadyExists => FileErrorKind::KeyExists,
            _ => failure.error.into(),
        });
        result.with_path(path)?;
        sync_parent(path)
    }
}

/// A node's key files have the format of an account's, so only their names identify them.
fn is_node_key(path: &Path) -> bool {
    NODE_KEY_NAMES.iter().any(|name| path.ends_with(name))
}

/// Returns whether the group of a key file may have access to it. Kubernetes gives a process its
/// secrets and volumes through one of its groups. A user's own account key has no such reason.
fn is_trusted_group(path: &Path, owner_id: u32, group_id: u32) -> bool {
    let mut groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    groups.any(|group| group.as_raw() == group_id)
        && (is_node_key(path) || owner_id != geteuid().as_raw())
}

impl fmt::Debug for KeySeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeySeed(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn never_overwrites_an_edited_key_file() {
        let (file, digits) = (tempfile::NamedTempFile::new().unwrap(), "5e".repeat(32));
        for text in [format!("\u{feff}{digits}"), format!("# Payroll\n{SECRET_KEY_PREFIX}{digits}")]
        {
            for content in
                [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()]
            {
                fs::write(&file, content).unwrap();
                let error = crate::write_atomically(file.path(), b"line,to,amount").unwrap_err();
                assert!(matches!(error.kind, FileErrorKind::KeyExists), "{error}");
            }
        }
    }

    #[test]
    fn generates_no_secret_key_that_passes_for_a_public_key() {
        assert!((0..1000).all(|_| !PublicKey(KeySeed::generate().0).has_prime_order()));
    }

    #[test]
    fn never_overwrites_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, seed) = (directory.path().join("account.key"), KeySeed::generate());
        seed.create_file(&path).unwrap();
        let error = KeySeed::generate().create_file(&path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::KeyExists), "{error}");
        assert_eq!(KeySeed::read_file(&path).unwrap(), seed);
        for text in [fs::read_to_string(&path).unwrap(), hex::encode(seed.0)] {
            fs::write(&path, &text).unwrap();
            let error = crate::write_atomically(&path, b"line,to,amount").unwrap_err();
            assert!(matches!(error.kind, FileErrorKind::KeyExists), "{error}");
            assert_eq!(KeySeed::read_file(&path).unwrap(), seed);
        }
    }

    #[test]
    fn does_not_quote_a_key_that_is_passed_as_a_path() {
        let digits = hex::encode(KeySeed::generate().0);
        for text in [format!("{SECRET_KEY_PREFIX}{digits}"), digits.clone()] {
            let error = KeySeed::read_file(Path::new(&text)).unwrap_err();
            assert!(!error.to_string().contains(&digits), "{error}");
        }
    }

    #[test]
    fn opens_every_unmarked_secret_key_but_never_takes_a_public_key_as_a_new_one() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut ambiguous_count) = (directory.path().join("account.key"), 0);
        let write_file = |text: String, mode| {
            fs::write(&path, text + "\n").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        };
        for seed in (0..=255).map(|byte| KeySeed([byte; 32])) {
            let (digits, public_key) = (hex::encode(seed.0), seed.to_secret_key().get_public_key());
            write_file(digits.clone(), 0o600);
            assert_eq!(KeySeed::read_file(&path).unwrap(), seed);
            let is_ambiguous = KeySeed::read_unambiguous_file(&path).is_err();
            assert_eq!(parse_public_key(&digits), Err(PublicKeyError::Unmarked));
            ambiguous_count += usize::from(is_ambiguous);

            let marked = format!("{SECRET_KEY_PREFIX}{digits}");
            assert_eq!(parse_public_key(&marked), Err(PublicKeyError::SecretKey));
            write_file(marked, 0o600);
            assert_eq!(KeySeed::read_unambiguous_file(&path).unwrap(), seed);

            let key = ProvenKey::from_secret_key(&seed.to_secret_key());
            assert_eq!(parse_public_key(&format_public_key(key)), Ok(key));
            for mode in [0o600, 0o644] {
                write_file(public_key.to_string(), mode);
                let error = KeySeed::read_unambiguous_file(&path).unwrap_err();
                assert!(matches!(error.kind, FileErrorKind::KeyAmbiguous), "{error}");
            }
        }
        assert!((1..32).contains(&ambiguous_count), "ambiguous_count={ambiguous_count}");
    }

    #[test]
    fn reads_a_node_key_that_only_the_group_of_the_process_can_access() {
        let directory = tempfile::tempdir().unwrap();
        let (path, seed) = (directory.path().join(NODE_KEY_NAMES[0]), KeySeed::generate());
        seed.create_file(&path).unwrap();
        for (mode, is_accepted) in [(0o440, true), (0o660, true), (0o444, false), (0o662, false)] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            assert_eq!(KeySeed::read_file(&path).is_ok(), is_accepted, "mode={mode:o}");
        }
    }

    #[test]
    fn trusts_the_group_of_an_account_key_only_if_another_user_owns_it() {
        let (user_id, group_id) = (geteuid().as_raw(), getegid().as_raw());
        let (account_key, foreign_id) = (Path::new("account.key"), 4_000_000);
        assert!(is_trusted_group(account_key, foreign_id, group_id));
        assert!(!is_trusted_group(account_key, user_id, group_id));
        assert!(!is_trusted_group(account_key, foreign_id, foreign_id));
        assert!(!is_trusted_group(Path::new(NODE_KEY_NAMES[0]), user_id, foreign_id));
    }

    #[test]
    fn rejects_group_readable_or_malformed_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("account.key");
        KeySeed::generate().create_file(&path).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        let error = KeySeed::read_file(&path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::KeyPermissions { mode: 0o640 }), "{error}");
        fs::write(&path, "abcd").unwrap();
        let error = KeySeed::read_file(&path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::KeyFormat), "{error}");
    }

    #[test]
    fn rejects_a_public_key_with_any_changed_digit_or_without_a_proof() {
        let text = format_public_key(ProvenKey::from_secret_key(&SecretKey::from_seed(&[7; 32])));
        let (without_proof, _) = text.split_once('.').unwrap();
        for old_text in [without_proof, &format!("{without_proof}.0871f3aa")] {
            assert_eq!(parse_public_key(old_text), Err(PublicKeyError::NoProof));
        }
        let digits = text.char_indices().skip(PUBLIC_KEY_PREFIX.len());
        for (index, original) in digits.filter(|digit| digit.1 != '.') {
            for digit in "0123456789abcdef".chars().filter(|digit| *digit != original) {
                let changed = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                assert_eq!(parse_public_key(&changed), Err(PublicKeyError::InvalidProof));
            }
        }
    }

    #[test]
    fn refuses_text_with_the_digits_of_a_secret_key() {
        for (digit_count, expected) in [(63, Ok(())), (64, Err(UnmarkedKeyError)), (104, Ok(()))] {
            let digits = "A".repeat(digit_count);
            assert_eq!(refuse_unmarked_key(&digits), expected);
            assert_eq!(refuse_unmarked_key(&format!("key {digits}.")), expected);
        }
    }

    #[test]
    fn never_takes_a_node_key_as_an_account_key() {
        let directory = tempfile::tempdir().unwrap();
        let (path, seed) = (directory.path().join("consensus.key"), KeySeed::generate());
        seed.create_file(&path).unwrap();
        assert_eq!(KeySeed::read_file(&path).unwrap(), seed);
        let error = KeySeed::read_unambiguous_file(&path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::NodeKey), "{error}");
    }
}
