//! Private key files: 64 hexadecimal digits and a newline, with mode 0600.

use std::{
    fmt,
    fs::File,
    io::{ErrorKind, Read},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use basalt_types::{BlsSecretKey, SecretKey};

use crate::{
    FileError, FileErrorKind, WithPath,
    disk::{sync_parent, write_temporary_file},
};

const MAX_KEY_FILE_BYTES: u64 = 1024;

/// The 32 secret bytes from which an Ed25519 or a BLS key is expanded.
#[derive(Clone, PartialEq, Eq)]
pub struct KeySeed(pub [u8; 32]);

impl KeySeed {
    /// Draws a seed from a cryptographically secure generator.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Expands the seed into an Ed25519 key.
    pub fn to_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }

    /// Expands the seed into a BLS key.
    pub fn to_bls_secret_key(&self) -> BlsSecretKey {
        BlsSecretKey::from_seed(&self.0)
    }

    /// Reads a key file. Fails if its mode gives the group or other users any access.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let file = File::open(path).with_path(path)?;
        let mode = file.metadata().with_path(path)?.permissions().mode() & 0o777;
        let (mut digits, mut seed) = (Vec::new(), [0; 32]);
        file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut digits).with_path(path)?;
        if hex::decode_to_slice(digits.trim_ascii(), &mut seed).is_err() {
            return Err(FileErrorKind::KeyFormat).with_path(path);
        }
        if mode & 0o077 != 0 {
            return Err(FileErrorKind::KeyPermissions { mode }).with_path(path);
        }
        Ok(Self(seed))
    }

    /// Atomically creates and syncs a key file with mode 0600. Fails if `path` exists.
    pub fn create_file(&self, path: &Path) -> Result<(), FileError> {
        let text = hex::encode(self.0) + "\n";
        let file = write_temporary_file(path, text.as_bytes(), 0o600).with_path(path)?;
        let result = file.persist_noclobber(path).map_err(|failure| match failure.error.kind() {
            ErrorKind::AlreadyExists => FileErrorKind::KeyExists,
            _ => failure.error.into(),
        });
        result.with_path(path)?;
        sync_parent(path)
    }
}

impl fmt::Debug for KeySeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeySeed(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};

    use super::*;

    #[test]
    fn never_overwrites_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, seed) = (directory.path().join("account.key"), KeySeed::generate());
        seed.create_file(&path).unwrap();
        let error = KeySeed::generate().create_file(&path).unwrap_err();
        assert!(matches!(error.kind, FileErrorKind::KeyExists), "{error}");
        assert_eq!(KeySeed::read_file(&path).unwrap(), seed);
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
}
