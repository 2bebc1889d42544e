//! The genesis, and network files.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use basalt_client::{SavedReceipt, verify_receipt};
use basalt_files::{NetworkFile, parse_epochs};
use basalt_types::{ChainSpec, Currency};
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use crate::{
    arguments::{find_currency, list_currency_codes},
    failure::{Failure, FailureKind, Result},
    keys::reseed_generator,
    results::ReceiptJson,
};

/// A node's URL and shards.
pub type EndpointArgument = (String, Vec<u16>);

/// The definition of a chain: the only input that a client trusts.
#[derive(Clone)]
pub struct Genesis {
    /// Only the epochs that the caller supplied. A new client must not trust what another has learned.
    pub trusted: Arc<ChainSpec>,
    /// Also the epochs of the client that returned this object, for their currencies.
    pub current: Arc<ChainSpec>,
    /// The file that a network file names. Its clients share the wallet's saved height.
    pub(crate) path: Option<PathBuf>,
}

impl From<ChainSpec> for Genesis {
    fn from(spec: ChainSpec) -> Self {
        let trusted = Arc::new(spec);
        Self { current: trusted.clone(), trusted, path: None }
    }
}

impl Genesis {
    /// Returns the currency with `code`.
    pub fn find_currency(&self, code: &str) -> Result<&Currency> {
        let id = find_currency(&list_currency_codes(&self.current), code)?;
        Ok(self.current.get_currency(id).expect("a listed currency exists"))
    }

    /// Parses the content of `genesis.json` and `genesis.epochs.json`.
    pub fn from_json(genesis_json: &str, epochs_json: Option<&str>) -> Result<Self> {
        let genesis = serde_json::from_str(genesis_json)?;
        Ok(Self::from(match epochs_json {
            Some(text) => parse_epochs(genesis, text).map_err(Failure::from_value)?,
            None => ChainSpec::new(genesis).map_err(Failure::from_value)?,
        }))
    }

    /// Converts major units such as `12.50` to minor units, without rounding.
    pub fn parse_amount(&self, text: &str, currency: &str) -> Result<u64> {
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

    /// Verifies an exported receipt without a network, and returns its JSON.
    pub fn verify_receipt(&self, content: &[u8]) -> Result<Value> {
        let verify_content = || -> Result<Value, Box<dyn std::error::Error>> {
            let text = str::from_utf8(content)?;
            let receipt = verify_receipt(self.trusted.clone(), text)?;
            let spec = serde_json::from_str::<SavedReceipt>(text)?.extend_spec(&self.trusted)?;
            Ok(json!(ReceiptJson::new(&spec, &receipt)))
        };
        verify_content().map_err(|error| Failure::new(FailureKind::Proof, error))
    }
}

/// Returns the nodes in random order, which spreads clients over them.
pub fn read_network_file(path: &Path) -> Result<(Genesis, Vec<EndpointArgument>)> {
    let mut network = NetworkFile::read(path)?;
    let genesis = Genesis { path: Some(network.genesis.clone()), ..network.read_spec()?.into() };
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
