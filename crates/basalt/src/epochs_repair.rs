//! Replaces a damaged `genesis.epochs.json` in a home by the proofs in the node's store.

use anyhow::{Result, ensure};
use basalt_config::{Home, ProcessLock};
use basalt_files::{
    FileErrorKind, WithPath, get_epochs_path, read_genesis, read_spec, save_epochs,
};
use basalt_types::ChainSpec;

use crate::home_setup::open_store;

/// Does nothing unless the home has an intact genesis and a damaged epochs file.
pub fn repair_epochs_file(home: &Home) -> Result<()> {
    let genesis_path = home.genesis_path();
    let Ok(Ok(spec)) = read_genesis(&genesis_path).map(ChainSpec::new) else { return Ok(()) };
    let Err(error) = read_spec(&genesis_path) else { return Ok(()) };
    let is_damaged = match &error.kind {
        FileErrorKind::Version { .. } => false,
        FileErrorKind::Io(cause) => cause.kind() != std::io::ErrorKind::PermissionDenied,
        _ => true,
    };
    if !is_damaged {
        return Ok(());
    }
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    // Without any saved proof, retired keys could show the node another history.
    let store = open_store(home, &spec, &[])?;
    let spec = spec.with_restarts(store.read_restarts()?)?;
    let epoch_count = basalt_protocol::load_epochs(&spec, &store)?;
    ensure!(
        epoch_count > 0 || !spec.restarts().is_empty(),
        "{error}; data/ has no epoch proof, so replace the file by the published one"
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
