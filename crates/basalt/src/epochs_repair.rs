//! Replaces a damaged `genesis.epochs.json` in a home by the proofs in the node's store.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use basalt_config::{Home, ProcessLock};
use basalt_files::{
    FileErrorKind, WithPath, get_epochs_path, read_genesis, read_spec, save_epochs,
};
use basalt_protocol::{load_epochs, read_last_block};
use basalt_types::{CertificateError, ChainSpec};

use crate::home_setup::open_store;

/// A transient read error must not prevent the start.
const READ_RETRY_COUNT: u32 = 3;
const READ_RETRY_DELAY: Duration = Duration::from_millis(300);

/// Does nothing unless the home has an intact genesis and a damaged epochs file.
pub fn repair_epochs_file(home: &Home) -> Result<()> {
    let genesis_path = home.genesis_path();
    let Ok(Ok(spec)) = read_genesis(&genesis_path).map(ChainSpec::new) else { return Ok(()) };
    let mut result = read_spec(&genesis_path);
    for _ in 0..READ_RETRY_COUNT {
        if result.as_ref().is_err_and(|error| matches!(error.kind, FileErrorKind::Io(_))) {
            sleep(READ_RETRY_DELAY);
            result = read_spec(&genesis_path);
        }
    }
    let Err(error) = result else { return Ok(()) };
    let is_damaged = match &error.kind {
        FileErrorKind::Version { .. } => false,
        // An unreadable file may be intact, and know more than data/. This error is that of invalid UTF-8.
        FileErrorKind::Io(cause) => cause.kind() == std::io::ErrorKind::InvalidData,
        _ => true,
    };
    if !is_damaged {
        return Ok(());
    }
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let store = open_store(home, &spec, &[])?;
    let spec = spec.with_restarts(store.read_restarts()?)?;
    let epoch_count = load_epochs(&spec, &store)?;
    let last_block = read_last_block(&store)?;
    let is_sufficient =
        match last_block.map(|last| spec.verify_commit(&last.block.header, &last.commit)) {
            Some(Ok(())) => true,
            // Without any saved proof, retired keys could show the node another history.
            None | Some(Err(CertificateError::UnknownEpoch { .. })) => {
                epoch_count > 0 || !spec.restarts().is_empty()
            }
            // The block follows a restart that data/ no longer records.
            Some(Err(_)) => false,
        };
    ensure!(
        is_sufficient,
        "{error}; data/ does not prove its epoch and incarnation, so replace the file by the published one"
    );
    let path = get_epochs_path(&genesis_path);
    let damaged_path = path.with_extension("json.damaged");
    std::fs::rename(&path, &damaged_path).with_path(&path)?;
    save_epochs(&genesis_path, &spec)?;
    eprintln!(
        "warning: {error}; moved it to {} and saved the {epoch_count} epoch proofs of data/",
        damaged_path.display()
    );
    Ok(())
}
