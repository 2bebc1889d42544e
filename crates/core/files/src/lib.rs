//! Files and text formats shared by the Basalt command-line tools: `network.json`, `genesis.json`,
//! key files, CSV input, decimal amounts and the derived keys of test networks.

mod amount;
mod approvals;
mod csv_input;
mod csv_reader;
mod dates;
mod derived_keys;
mod disk;
mod epochs;
mod error;
mod key_file;
mod network;
mod replaced_keys_file;
mod restart_file;
mod terms;
mod undone_changes;

pub use amount::{AmountError, AmountNotation, NotationError, format_amount, parse_amount};
pub use approvals::{ApprovalError, Approvals};
pub use csv_reader::{CsvError, CsvReader, CsvRow, is_refused_control};
pub use dates::{Date, compute_day_start_ms, parse_date};
pub use derived_keys::DerivedKeys;
pub use disk::{
    AtomicFile, check_output_file, check_version, create_directory, lock_parent, read_genesis,
    read_json, refuse_protected_file, remove_synced, rename_synced, resolve_link,
    revoke_public_access, write_atomically, write_json,
};
pub use encoding_rs::Encoding;
pub use epochs::{
    build_spec, format_epochs, get_epochs_path, load_epochs, parse_epochs, read_spec,
    read_trust_confirmation, save_epochs, write_trust_confirmation,
};
pub use error::{FileError, FileErrorKind, WithPath};
pub use key_file::{
    KeySeed, PublicKeyError, UnmarkedKeyError, decode_public_key, format_public_key,
    parse_public_key, redact_error_message, refuse_unmarked_key,
};
pub use network::{NETWORK_FILE_VERSION, NetworkFile, NetworkNode, TestAccounts};
pub use replaced_keys_file::ReplacedKeysFile;
pub use restart_file::{RestartFile, RestartOverrides, accept_restart};
pub use terms::{TermError, parse_account, parse_currency, parse_positive_amount};
pub use undone_changes::{OldKeys, UndoneChanges, UndoneKeyChange};
