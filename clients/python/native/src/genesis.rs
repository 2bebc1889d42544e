//! The genesis, and network files.

use std::{collections::BTreeMap, path::PathBuf};

use basalt_api::select_registrar;
use basalt_binding::{
    EndpointArgument,
    arguments::{list_currency_codes, parse_account, parse_id_text, parse_shard},
};
use basalt_files::{format_epochs, read_spec};
use basalt_types::encoding::encode;
use pyo3::prelude::*;
use serde_json::json;

use crate::error::{Error, Result};

/// The definition of a chain: the only input that a client trusts.
#[pyclass(frozen, module = "basalt_ledger")]
pub struct Genesis(pub basalt_binding::Genesis);

#[pymethods]
impl Genesis {
    #[new]
    #[pyo3(signature = (document, epoch_proofs = Vec::new(), block_hashes = None))]
    fn new(
        document: &Bound<'_, PyAny>,
        epoch_proofs: Vec<String>,
        block_hashes: Option<BTreeMap<String, String>>,
    ) -> PyResult<Self> {
        let text: String =
            document.py().import("json")?.call_method1("dumps", (document,))?.extract()?;
        let epochs = json!({ "version": 1, "proofs": epoch_proofs, "block_hashes": block_hashes.unwrap_or_default() });
        Ok(Self::from_json(&text, Some(&epochs.to_string()))?)
    }

    /// Read `genesis.json`, and the `genesis.epochs.json` beside it if that exists.
    #[staticmethod]
    fn from_file(path: PathBuf) -> Result<Self> {
        Ok(Self(read_spec(&path)?.into()))
    }

    /// Like `from_file`, from the content of both files.
    #[staticmethod]
    #[pyo3(signature = (genesis_json, epochs_json = None))]
    fn from_json(genesis_json: &str, epochs_json: Option<&str>) -> Result<Self> {
        Ok(Self(basalt_binding::Genesis::from_json(genesis_json, epochs_json)?))
    }

    fn __reduce__<'py>(
        &self,
        python: Python<'py>,
    ) -> PyResult<(Bound<'py, PyAny>, (String, String))> {
        let texts = (json!(self.0.trusted.genesis()).to_string(), format_epochs(&self.0.trusted));
        Ok((python.get_type::<Self>().getattr("from_json")?, texts))
    }

    #[getter]
    fn chain_id(&self) -> [u8; 32] {
        self.0.trusted.chain_id().0
    }

    /// Identifies the latest accepted restart. Without one it equals `chain_id`.
    #[getter]
    fn incarnation_id(&self) -> [u8; 32] {
        self.0.trusted.incarnation_id().0
    }

    /// The protocol version of the first block.
    #[getter]
    fn version(&self) -> u16 {
        self.0.trusted.genesis().version.into()
    }

    #[getter]
    fn shard_count(&self) -> u16 {
        self.0.trusted.shard_count()
    }

    #[getter]
    fn block_interval_ms(&self) -> u32 {
        self.0.trusted.parameters().block_interval_ms
    }

    #[getter]
    fn max_expiry_blocks(&self) -> u32 {
        self.0.trusted.parameters().max_expiry_blocks
    }

    #[getter]
    fn payment_id_window_ms(&self) -> u64 {
        self.0.trusted.parameters().get_payment_id_window_ms()
    }

    /// In index order. `Client.genesis` also has those of the epochs that the client has learned.
    #[getter]
    fn currency_codes(&self) -> Vec<String> {
        list_currency_codes(&self.0.current)
    }

    /// The trusted proofs of later validator sets, in hexadecimal.
    #[getter]
    fn epoch_proofs(&self) -> Vec<String> {
        let proofs = self.0.trusted.list_epoch_proofs(0, usize::MAX);
        proofs.iter().map(|proof| hex::encode(encode(proof))).collect()
    }

    #[pyo3(name = "get_shard")]
    fn find_shard(&self, account_id: &str) -> Result<u16> {
        Ok(self.0.trusted.get_shard(parse_account(account_id)?).0)
    }

    /// Return the account that opens the accounts of `shard`.
    fn get_registrar_account(&self, shard: i64) -> Result<String> {
        Ok(self.0.trusted.get_registrar_account(parse_shard(&self.0.trusted, shard)?).to_string())
    }

    /// Return the registrar account that every retry of an opening under `payment_id` uses.
    fn select_registrar(&self, payment_id: &Bound<'_, PyAny>) -> PyResult<String> {
        let payment_id =
            parse_id_text(payment_id.str()?.to_str()?).map_err(Error::from)?.get_unverified_id();
        Ok(select_registrar(&self.0.trusted, payment_id).to_string())
    }

    fn get_decimals(&self, currency: &str) -> Result<u8> {
        Ok(self.0.find_currency(currency)?.decimals)
    }

    /// Convert major units such as `12.50` to minor units, without rounding.
    fn parse_amount(&self, text: &str, currency: &str) -> Result<u64> {
        Ok(self.0.parse_amount(text, currency)?)
    }

    fn _verify_receipt(&self, content: &[u8]) -> Result<String> {
        Ok(self.0.verify_receipt(content)?.to_string())
    }
}

#[pyfunction]
pub fn read_network_file(path: PathBuf) -> Result<(Genesis, Vec<EndpointArgument>)> {
    let (genesis, endpoints) = basalt_binding::read_network_file(&path)?;
    Ok((Genesis(genesis), endpoints))
}
