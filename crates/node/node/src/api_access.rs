//! The API's certificate and access file, which are reloaded while the node runs.

use std::path::{Path, PathBuf};
use std::{fmt::Display, fs, sync::Arc, time::Duration};

use basalt_config::ApiConfig;
use basalt_files::DerivedKeys;
use basalt_gateway::{AccessControl, ServerOptions, TlsIdentity, TokenPolicy};
use basalt_types::{ChainSpec, Genesis, Hash, ValidatorId};
use tokio::runtime::Handle;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The `[api]` table is unsafe or names an unusable file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ApiAccessError {
    #[error(
        "api.listen_address is beyond loopback, where any client could read every balance; set \
         api.access_file, or api.allow_unauthenticated = true if a firewall restricts the clients"
    )]
    Unauthenticated,
    #[error(
        "api.listen_address is beyond loopback, where tokens would travel unencrypted; set \
         api.tls_certificate_file, or api.trusted_proxies if a proxy terminates TLS"
    )]
    Unencrypted,
    #[error("api.tls_certificate_file and api.tls_key_file must be set together")]
    IncompleteTls,
    #[error(
        "api.allowed_origins has {0:?}, expected \"*\" or a form such as \"https://example.com\""
    )]
    Origin(String),
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
}

fn build_file_error(path: &Path, cause: impl Display) -> ApiAccessError {
    ApiAccessError::File { path: path.to_owned(), cause: cause.to_string() }
}

fn read_file(path: &Path) -> Result<Vec<u8>, ApiAccessError> {
    fs::read(path).map_err(|cause| build_file_error(path, cause))
}

/// The keys of a test network follow from the seed in its name, so its data is public anyway.
fn is_test_network(genesis: &Genesis) -> bool {
    let seed = genesis.name.strip_prefix("testnet-").and_then(|seed| seed.parse().ok());
    seed.zip(genesis.validators.first()).is_some_and(|(seed, validator)| {
        let key = DerivedKeys::new(seed).derive_network_seed(ValidatorId(0)).to_secret_key();
        key.get_public_key() == validator.network_key
    })
}

/// Browsers send an origin in lower case and without a path, so no other form could match.
fn is_valid_origin(origin: &str) -> bool {
    let is_host_byte =
        |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-' | b':' | b'[' | b']');
    origin == "*"
        || origin.split_once("://").is_some_and(|(scheme, host)| {
            [scheme, host].iter().all(|part| !part.is_empty() && part.bytes().all(is_host_byte))
        })
}

/// Browsers omit the default port from an origin.
fn normalize_origin(origin: &str) -> String {
    let port = match origin.split_once("://") {
        Some(("http", _)) => ":80",
        Some(("https", _)) => ":443",
        _ => "",
    };
    origin.strip_suffix(port).unwrap_or(origin).to_owned()
}

fn check_config(config: &ApiConfig, is_test_network: bool) -> Result<(), ApiAccessError> {
    if config.tls_certificate_file.is_some() != config.tls_key_file.is_some() {
        return Err(ApiAccessError::IncompleteTls);
    }
    if let Some(origin) = config.allowed_origins.iter().flatten().find(|one| !is_valid_origin(one))
    {
        return Err(ApiAccessError::Origin(origin.clone()));
    }
    if is_test_network || config.listen_address.ip().to_canonical().is_loopback() {
        return Ok(());
    }
    let is_encrypted = config.tls_key_file.is_some() || !config.trusted_proxies.is_empty();
    match config.access_file {
        None if config.allow_unauthenticated != Some(true) => Err(ApiAccessError::Unauthenticated),
        Some(_) if !is_encrypted => Err(ApiAccessError::Unencrypted),
        _ => Ok(()),
    }
}

/// Calls `apply` within a second of each change of the result of `read`, which was last `contents`.
async fn reload_files<T: PartialEq + Clone + Send + 'static>(
    contents: T,
    read: impl Fn() -> Result<T, ApiAccessError> + Clone + Send + 'static,
    apply: impl Fn(Result<T, String>) -> Result<(), String>,
) {
    let mut known = Ok(contents);
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let Ok(result) = tokio::task::spawn_blocking(read.clone()).await else { return };
        let result = result.map_err(|error| error.to_string());
        if result != known {
            known = result.clone();
            if let Err(error) = apply(result) {
                tracing::error!(%error, "cannot reload a file of the API");
            }
        }
    }
}

fn start_tls(paths: [PathBuf; 2], runtime: &Handle) -> Result<Arc<TlsIdentity>, ApiAccessError> {
    let path = paths[0].clone();
    let read = move || Ok([read_file(&paths[0])?, read_file(&paths[1])?]);
    let contents = read()?;
    let identity = TlsIdentity::new(&contents[0], &contents[1]);
    let identity = Arc::new(identity.map_err(|cause| build_file_error(&path, cause))?);
    let shared = identity.clone();
    runtime.spawn(reload_files(contents, read, move |result| {
        let [chain, key] = result?;
        let result = shared.replace_certificate(&chain, &key);
        result.map_err(|cause| build_file_error(&path, cause).to_string())?;
        tracing::info!("reloaded the API's certificate");
        Ok(())
    }));
    Ok(identity)
}

fn parse_policy(path: &Path, chain_id: &Hash, json: &[u8]) -> Result<TokenPolicy, ApiAccessError> {
    let file = serde_json::from_slice(json).map_err(|cause| build_file_error(path, cause))?;
    TokenPolicy::new(chain_id, file).map_err(|cause| build_file_error(path, cause))
}

fn start_access_control(
    path: PathBuf,
    chain_id: Hash,
    runtime: &Handle,
) -> Result<Arc<AccessControl>, ApiAccessError> {
    let (json, access) = (read_file(&path)?, Arc::new(AccessControl::default()));
    access.set_policy(Some(parse_policy(&path, &chain_id, &json)?));
    let (shared, read_path) = (access.clone(), path.clone());
    runtime.spawn(reload_files(
        json,
        move || read_file(&read_path),
        move |result| {
            let parse = |json: Vec<u8>| parse_policy(&path, &chain_id, &json);
            match result.and_then(|json| parse(json).map_err(|error| error.to_string())) {
                Ok(policy) => {
                    shared.set_policy(Some(policy));
                    tracing::info!("reloaded the API's access file");
                    Ok(())
                }
                // The new content may revoke a token, so the previous policy must not stay.
                Err(error) => {
                    shared.set_policy(None);
                    Err(error)
                }
            }
        },
    ));
    Ok(access)
}

/// Returns the options for `config` but the limit on connections, and reloads their files on `runtime`.
/// Relative paths start at `home_path`.
pub(crate) fn start_api_access(
    config: &ApiConfig,
    home_path: &Path,
    spec: &ChainSpec,
    runtime: &Handle,
) -> Result<ServerOptions, ApiAccessError> {
    check_config(config, is_test_network(spec.genesis()))?;
    let resolve = |path: &Option<PathBuf>| path.as_ref().map(|path| home_path.join(path));
    let tls_paths = resolve(&config.tls_certificate_file).zip(resolve(&config.tls_key_file));
    let access = resolve(&config.access_file)
        .map(|path| start_access_control(path, *spec.chain_id(), runtime))
        .transpose()?;
    // Without tokens, any page that a user visits could read the ledger through that user's browser.
    let default_origins = || Vec::from_iter(access.is_some().then(|| "*".to_owned()));
    let origins = config.allowed_origins.clone().unwrap_or_else(default_origins);
    Ok(ServerOptions {
        trusted_proxies: config.trusted_proxies[..].into(),
        tls: tls_paths.map(|paths| start_tls(paths.into(), runtime)).transpose()?,
        allowed_origins: origins.iter().map(|origin| normalize_origin(origin)).collect(),
        access,
        ..ServerOptions::default()
    })
}

#[cfg(test)]
mod tests {
    use basalt_config::NodeConfig;

    use super::{ApiAccessError::*, *};

    #[test]
    fn removes_only_the_default_port_from_an_origin() {
        for (origin, expected) in [
            ("https://a.example:443", "https://a.example"),
            ("http://[::1]:80", "http://[::1]"),
            ("http://a.example:443", "http://a.example:443"),
            ("https://a.example:8443", "https://a.example:8443"),
            ("*", "*"),
        ] {
            assert_eq!(normalize_origin(origin), expected);
        }
    }

    #[test]
    fn listens_beyond_loopback_only_with_tokens_and_tls_or_an_explicit_setting() {
        const PUBLIC: &str = "listen_address=0.0.0.0:1";
        for (assignments, expected) in [
            (&["listen_address=[::1]:1"][..], Ok(())),
            (&["access_file=a"], Ok(())),
            (&[PUBLIC], Err(Unauthenticated)),
            (&[PUBLIC, "allow_unauthenticated=false"], Err(Unauthenticated)),
            (&[PUBLIC, "tls_certificate_file=c", "tls_key_file=k"], Err(Unauthenticated)),
            (&[PUBLIC, "allow_unauthenticated=true"], Ok(())),
            (&[PUBLIC, "access_file=a"], Err(Unencrypted)),
            (&[PUBLIC, "access_file=a", r#"trusted_proxies=["192.0.2.1"]"#], Ok(())),
            (&[PUBLIC, "access_file=a", "tls_certificate_file=c", "tls_key_file=k"], Ok(())),
            (&["tls_key_file=k"], Err(IncompleteTls)),
            (&[r#"allowed_origins=["*", "http://a.example:80"]"#], Ok(())),
            (&[r#"allowed_origins=["https://a/"]"#], Err(Origin("https://a/".into()))),
        ] {
            let config = assignments.iter().fold(NodeConfig::default(), |config, text| {
                config.apply_override(&format!("api.{text}").parse().unwrap()).unwrap()
            });
            assert_eq!(check_config(&config.api, false), expected, "{assignments:?}");
        }
    }
}
