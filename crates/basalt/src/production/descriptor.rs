//! The public description of a validator, from which a genesis is assembled.

use std::{num::NonZeroU16, path::Path};

use anyhow::{Context, Result, ensure};
use basalt_files::{KeySeed, check_version, read_json};
use basalt_types::{BlsPublicKey, BlsSignature, PublicKey};
use serde::{Deserialize, Serialize};

use crate::home_setup::parse_host;

const DESCRIPTOR_VERSION: u16 = 1;

/// The content of `descriptor.json`. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    version: u16,
    pub consensus_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
    pub network_key: PublicKey,
    /// The `host:port` at which other nodes reach the validator.
    pub peer_address: String,
    /// The URL that `network.json` gives to clients.
    pub api_url: String,
}

impl Descriptor {
    pub fn new(
        consensus_seed: &KeySeed,
        network_seed: &KeySeed,
        peer_address: String,
        api_url: String,
    ) -> Self {
        let consensus_key = consensus_seed.to_bls_secret_key();
        Self {
            version: DESCRIPTOR_VERSION,
            consensus_key: consensus_key.get_public_key(),
            possession_proof: consensus_key.prove_possession(),
            network_key: network_seed.to_secret_key().get_public_key(),
            peer_address,
            api_url,
        }
    }

    /// Reads a descriptor and verifies its proof of possession.
    pub fn read(path: &Path) -> Result<Self> {
        let descriptor: Self = read_json(path)?;
        check_version(path, descriptor.version, DESCRIPTOR_VERSION)?;
        ensure!(
            descriptor.consensus_key.verify_possession(&descriptor.possession_proof),
            "possession_proof is not valid for consensus_key"
        );
        split_address(&descriptor.peer_address)?;
        Ok(Self { api_url: parse_api_url(&descriptor.api_url)?, ..descriptor })
    }
}

/// Splits `host:port`.
pub fn split_address(address: &str) -> Result<(String, u16)> {
    let fields = address.rsplit_once(':').and_then(|(host, port)| {
        let name =
            parse_host(host).ok().filter(|name| name.starts_with('[') == host.starts_with('['));
        Some((name?, port.parse::<NonZeroU16>().ok()?.get()))
    });
    fields.with_context(|| format!("peer address {address:?} must have the form HOST:PORT"))
}

/// Checks an HTTP or HTTPS base URL and removes any trailing slash.
pub fn parse_api_url(text: &str) -> Result<String> {
    let url =
        reqwest::Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    // The password of a malformed URL cannot be located, so the URL is not quoted.
    let url = url.context("the API URL must be valid and start with http:// or https://")?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
}
