//! The value of `--key`: a secret key file, a PKCS#11 URI or a signer command.

mod command;
mod pkcs11;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use basalt_client::Signer;
use basalt_files::{KeySeed, TestAccounts};
use basalt_types::{AccountId, ChainSpec};
use tokio::time::timeout;

/// Time in which an external signer must return its public key.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the signer that `key` names, or `None` if that is the path of a key file.
pub async fn connect_signer(key: &Path) -> anyhow::Result<Option<Arc<dyn Signer>>> {
    let connect = async {
        anyhow::Ok(match key.to_str().and_then(|text| text.split_once(':')) {
            Some((scheme, uri)) if scheme.eq_ignore_ascii_case("pkcs11") => {
                let signer = pkcs11::TokenSigner::connect(uri).await;
                Some(Arc::new(signer.context("cannot use the PKCS#11 key")?) as Arc<dyn Signer>)
            }
            Some(("command", program)) => {
                let signer = command::CommandSigner::connect(program).await;
                Some(Arc::new(signer.context("cannot use the signer command")?) as Arc<dyn Signer>)
            }
            _ => None,
        })
    };
    let result = timeout(CONNECT_TIMEOUT, connect).await;
    result.with_context(|| format!("the signer gave no public key within {CONNECT_TIMEOUT:?}"))?
}

/// Opens `key`, or derives the key of `account` on a test network.
pub async fn load_signer(
    spec: &ChainSpec,
    test_accounts: Option<TestAccounts>,
    account: AccountId,
    key: Option<&Path>,
) -> anyhow::Result<Arc<dyn Signer>> {
    if let Some(key) = key
        && let Some(signer) = connect_signer(key).await?
    {
        return Ok(signer);
    }
    let is_registrar = account == spec.get_registrar_account(spec.get_shard(account));
    let seed = match (key, test_accounts.map(TestAccounts::get_keys)) {
        (Some(path), _) => KeySeed::read_file(path)?,
        (None, Some(keys)) if is_registrar => keys.derive_registrar_seed(),
        (None, Some(keys)) => keys.derive_account_seed(account),
        (None, None) => bail!("--key is required: the key file of account {account}"),
    };
    Ok(Arc::new(seed.to_secret_key()))
}
