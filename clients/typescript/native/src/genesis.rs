//! The genesis, and network files.

use std::path::Path;

use basalt_binding::arguments::list_currency_codes;
use basalt_files::read_spec;
use napi::Result;
use napi_derive::napi;

use crate::{call::Call, convert_failure};

#[napi]
pub struct Genesis {
    pub(crate) genesis: basalt_binding::Genesis,
}

#[napi]
impl Genesis {
    #[napi(factory, catch_unwind)]
    pub fn from_file(path: String) -> Result<Self> {
        Ok(Self { genesis: read_spec(Path::new(&path)).map_err(convert_failure)?.into() })
    }

    #[napi(factory, catch_unwind)]
    pub fn from_json(genesis_json: String, epochs_json: Option<String>) -> Result<Self> {
        let genesis = basalt_binding::Genesis::from_json(&genesis_json, epochs_json.as_deref());
        Ok(Self { genesis: genesis.map_err(convert_failure)? })
    }

    #[napi(catch_unwind)]
    pub fn list_currency_codes(&self) -> Vec<String> {
        list_currency_codes(&self.genesis.current)
    }

    #[napi(catch_unwind)]
    pub fn get_decimals(&self, currency: String) -> Result<u8> {
        Ok(self.genesis.find_currency(&currency).map_err(convert_failure)?.decimals)
    }

    #[napi(catch_unwind)]
    pub fn parse_amount(&self, text: String, currency: String) -> Result<String> {
        Ok(self.genesis.parse_amount(&text, &currency).map_err(convert_failure)?.to_string())
    }

    #[napi(catch_unwind)]
    pub fn verify_receipt(&self, content: String) -> Call {
        let genesis = self.genesis.clone();
        basalt_binding::Call::new(async move |_| genesis.verify_receipt(content.as_bytes())).into()
    }
}

/// Returns the genesis, and the JSON of each node's URL and shards.
#[napi(catch_unwind)]
pub fn read_network_file(path: String) -> Result<(Genesis, String)> {
    let (genesis, endpoints) =
        basalt_binding::read_network_file(Path::new(&path)).map_err(convert_failure)?;
    Ok((Genesis { genesis }, serde_json::json!(endpoints).to_string()))
}
