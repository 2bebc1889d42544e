//! Direct access to the data of a stopped node.

use std::{path::Path, sync::Arc, time::Instant};

use basalt_config::Home;
use basalt_files::read_genesis;
use basalt_store::{DiskFileSystem, Store, StoreOptions};

use super::{POLL_INTERVAL, TIMEOUT};

/// Opens the store of the home at `home_path`, without its shards.
pub fn open_store(home_path: &Path) -> Store {
    let home = Home::new(home_path);
    let chain_id = read_genesis(&home.genesis_path()).unwrap().compute_chain_id();
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let file_system = Arc::new(DiskFileSystem::new(home.data_directory()));
        match Store::open(file_system, &chain_id, &[], StoreOptions::default()) {
            Ok(store) => return store,
            // Between fork and exec, a child of another test holds a copy of an earlier lock.
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
