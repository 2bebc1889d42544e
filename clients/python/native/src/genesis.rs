//! The genesis, and network files.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use basalt_api::select_registrar;
use basalt_client::{SavedReceipt, verify_receipt};
use basalt_files::{NetworkFile, format_epochs, parse_epochs, read_spec};
use basalt_types::{ChainSpec, Currency, ShardId, encoding::encode};
use pyo3::prelude::*;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use crate::{
    arguments::{find_currency, list_currency_codes, parse_account, parse_id_text},
    failure::{Failure, FailureKind, Result},
    keys::reseed_generator,
    results::ReceiptJson,
};

/// A node's URL and shards.
pub type EndpointArgument = (String, Vec<u16>);

/// The definition of a chain: the only input that a client trusts.
#[pyclass(frozen, module = "basalt_ledger")]
pub struct Genesis {
    /// Only the epochs that the caller supplied. A new client must not trust what another has learned.
    pub trusted: Arc<ChainSpec>,
    /// Also the epochs of the client that returned this object, for their currencies.
    pub current: Arc<ChainSpec>,
}

impl From<ChainSpec> for Genesis {
    fn from(spec: ChainSpec) -> Self {
        let trusted = Arc::new(spec);
        Self { current: trusted.clone(), trusted }
    }
}

impl Genesis {
    fn find_currency(&self, code: &str) -> Result<&Currency> {
        let id = find_currency(&list_currency_codes(&self.current), code)?;
        Ok(self.current.get_currency(id).expect("a listed currency exists"))
    }
}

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
        Ok(read_spec(&path)?.into())
    }

    /// Like `from_file`, from the content of both files.
    #[staticmethod]
    #[pyo3(signature = (genesis_json, epochs_json = None))]
    fn from_json(genesis_json: &str, epochs_json: Option<&str>) -> Result<Self> {
        let genesis = serde_json::from_str(genesis_json)?;
        Ok(Self::from(match epochs_json {
            Some(text) => parse_epochs(genesis, text).map_err(Failure::from_value)?,
            None => ChainSpec::new(genesis).map_err(Failure::from_value)?,
        }))
    }

    fn __reduce__<'py>(
        &self,
        python: Python<'py>,
    ) -> PyResult<(Bound<'py, PyAny>, (String, String))> {
        let texts = (json!(self.trusted.genesis()).to_string(), format_epochs(&self.trusted));
        Ok((python.get_type::<Self>().getattr("from_json")?, texts))
    }

    #[getter]
    fn chain_id(&self) -> [u8; 32] {
        self.trusted.chain_id().0
    }

    /// Identifies the latest accepted restart. Without one it equals `chain_id`.
    #[getter]
    fn incarnation_id(&self) -> [u8; 32] {
        self.trusted.incarnation_id().0
    }

    /// The protocol version of the first block.
    #[getter]
    fn version(&self) -> u16 {
        self.trusted.genesis().version.into()
    }

    #[getter]
    fn shard_count(&self) -> u16 {
        self.trusted.shard_count()
    }

    #[getter]
    fn block_interval_ms(&self) -> u32 {
        self.trusted.parameters().block_interval_ms
    }

    #[getter]
    fn max_expiry_blocks(&self) -> u32 {
        self.trusted.parameters().max_expiry_blocks
    }

    #[getter]
    fn payment_id_window_ms(&self) -> u64 {
        self.trusted.parameters().get_payment_id_window_ms()
    }

    /// In index order. `Client.genesis` also has those of the epochs that the client has learned.
    #[getter]
    fn currency_codes(&self) -> Vec<String> {
        list_currency_codes(&self.current)
    }

    /// The trusted proofs of later validator sets, in hexadecimal.
    #[getter]
    fn epoch_proofs(&self) -> Vec<String> {
        let proofs = self.trusted.list_epoch_proofs(0, usize::MAX);
        proofs.iter().map(|proof| hex::encode(encode(proof))).collect()
    }

    #[pyo3(name = "get_shard")]
    fn find_shard(&self, account_id: &str) -> Result<u16> {
        Ok(self.trusted.get_shard(parse_account(account_id)?).0)
    }

    /// Return the account that opens the accounts of `shard`.
    fn get_registrar_account(&self, shard: i64) -> Result<String> {
        Ok(self.trusted.get_registrar_account(parse_shard(&self.trusted, shard)?).to_string())
    }

    /// Return the registrar account that every retry of an opening under `payment_id` uses.
    fn select_registrar(&self, payment_id: &Bound<'_, PyAny>) -> PyResult<String> {
        let payment_id = parse_id_text(payment_id.str()?.to_str()?)?.get_unverified_id();
        Ok(select_registrar(&self.trusted, payment_id).to_string())
    }

    fn get_decimals(&self, currency: &str) -> Result<u8> {
        Ok(self.find_currency(currency)?.decimals)
    }

    /// Convert major units such as `12.50` to minor units, without rounding.
    fn parse_amount(&self, text: &str, currency: &str) -> Result<u64> {
        let currency = self.find_currency(currency)?;
        // The notations of spreadsheets are for payout files.
        let is_plain = text
            .split('.')
            .all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit()));
        let is_plain = is_plain && text.matches('.').count() <= 1;
        let amount = basalt_files::parse_amount(text, currency).ok().filter(|_| is_plain);
        amount.map(|amount| amount.0).ok_or_else(|| {
            let decimals = currency.decimals;
            Failure::from_value(format!(
                "amount is {text:?}, expected digits and at most {decimals} decimals"
            ))
        })
    }

    fn _verify_receipt(&self, content: &[u8]) -> Result<String> {
        let verify_content = || -> Result<Value, Box<dyn std::error::Error>> {
            let text = str::from_utf8(content)?;
            let receipt = verify_receipt(self.trusted.clone(), text)?;
            // The verified epochs of the receipt may add its currency.
            let spec = self.trusted.clone_through_epoch(u32::MAX);
            for proof in serde_json::from_str::<SavedReceipt>(text)?.epoch_proofs {
                spec.add_epoch(proof.0)?;
            }
            Ok(json!(ReceiptJson::new(&spec, &receipt)))
        };
        Ok(verify_content().map_err(|error| Failure::new(FailureKind::Proof, error))?.to_string())
    }
}

pub fn parse_shard(spec: &ChainSpec, shard: i64) -> Result<ShardId> {
    let shard_count = spec.shard_count();
    u16::try_from(shard).ok().filter(|&index| index < shard_count).map(ShardId).ok_or_else(|| {
        Failure::from_value(format!("shard is {shard}, expected 0 to {}", shard_count - 1))
    })
}

/// Returns the nodes in random order, which spreads clients over them.
#[pyfunction]
pub fn read_network_file(path: PathBuf) -> Result<(Genesis, Vec<EndpointArgument>)> {
    let mut network = NetworkFile::read(&path)?;
    let genesis = network.read_spec()?.into();
    reseed_generator()?;
    network.nodes.shuffle(&mut rand::rng());
    let nodes = network.nodes.into_iter();
    Ok((
        genesis,
        nodes
            .map(|node| (node.api_url, node.shards.iter().map(|shard| shard.0).collect()))
            .collect(),
    ))
}
