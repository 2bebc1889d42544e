//! The extension module `basalt_ledger._native`, which binds `basalt-binding`.
//!
//! It converts arguments and has no rules of its own. Results cross as JSON, which the Python
//! package turns into its data classes. `_native.pyi` declares everything that is exported here.

mod call;
mod client;
mod delivery;
mod error;
mod genesis;
mod ids;
mod keys;
mod payments;
mod payout;
mod proposals;
mod transactions;

use pyo3::prelude::*;

// The interpreter's lock keeps a fork out of every function of this module.
#[pymodule(name = "_native", gil_used = true)]
mod native {
    use pyo3::{exceptions::PyImportError, prelude::*};

    #[pymodule_export]
    use crate::{
        call::{Call, Notifier, create_panicking_call, pause_runtime, resume_runtime},
        client::{Client, Feed, Statement},
        delivery::{Delivery, DeliveryGuard},
        genesis::{Genesis, read_network_file},
        ids::{
            create_payment_id, format_account_id, format_payment_id, get_created_ms,
            parse_account_id, parse_payment_id, redact_secret_keys,
        },
        keys::{
            SecretKey, build_possession_message, check_new_key, format_public_key, parse_public_key,
        },
        payments::{build_exchange, check_operation, sort_group},
        payout::read_payout_file,
        proposals::{approve_proposal, check_key_set, merge_proposals},
        transactions::{
            DraftAttempt, check_transfer, decode_payment_id, decode_transaction, encode_transaction,
        },
    };

    #[pymodule_init]
    fn check_panic_strategy(_module: &Bound<'_, PyModule>) -> PyResult<()> {
        basalt_binding::check_panic_strategy().map_err(PyImportError::new_err)
    }
}
