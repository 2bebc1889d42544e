//! Detects edits of `config.toml` by its content, because `chown` and some copies keep its modification time.

use std::{fmt::Display, fs, path::Path};

#[derive(Default)]
pub(super) struct ConfigWatcher {
    /// The content that was last applied.
    content: Option<Vec<u8>>,
    logged_error: Option<String>,
}

impl ConfigWatcher {
    /// Calls `reload` unless the file at `path` has been applied, and returns whether that has changed
    /// a setting. Each further call repeats a failed reload.
    pub fn reload_if_changed<E: Display>(
        &mut self,
        path: &Path,
        reload: impl FnOnce() -> Result<bool, E>,
    ) -> bool {
        let content = fs::read(path).ok();
        if content.is_some() && content == self.content {
            return false;
        }
        match reload() {
            Ok(has_changed) => {
                (self.content, self.logged_error) = (content, None);
                has_changed
            }
            Err(error) => {
                let error = error.to_string();
                if self.logged_error.as_ref() != Some(&error) {
                    tracing::warn!(%error, "keeping the previous peer settings");
                }
                (self.content, self.logged_error) = (None, Some(error));
                false
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_a_failed_reload_and_detects_an_edit_with_the_same_modification_time() {
        let (file, mut watcher) =
            (tempfile::NamedTempFile::new().unwrap(), ConfigWatcher::default());
        let mut poll_file = |result| watcher.reload_if_changed::<&str>(file.path(), || result);
        assert!(!poll_file(Err("permission denied")));
        assert!(poll_file(Ok(true)));
        assert!(!poll_file(Ok(true)));
        let modified_at = file.as_file().metadata().unwrap().modified().unwrap();
        fs::write(file.path(), "edited").unwrap();
        file.as_file().set_modified(modified_at).unwrap();
        assert!(poll_file(Ok(true)));
    }
}
