//! `basalt token`.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use basalt_files::{KeySeed, NetworkFile, lock_parent, parse_account, read_json, write_json};
use basalt_gateway::{
    AccessFile, Claims, MAX_TOKEN_BYTES, Role, TokenIssuer, TokenPolicy, read_token_id,
};
use basalt_types::Hash;
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use clap::{ArgGroup, Args, Subcommand, value_parser};
use strum::VariantNames;

use crate::output::print_line;

const MAX_LIFETIME_SECONDS: u64 = 10 * 366 * 86_400;

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Add an issuer's public key to an access file, which is created if it is absent
    Trust {
        /// The issuer's key file, from `basalt key generate`
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The file that nodes have as api.access_file
        #[arg(long, value_name = "FILE")]
        access_file: PathBuf,
    },
    /// Print a new token on standard output, and its id on standard error
    Create(CreateArguments),
    /// Add a token, or all tokens of a subject, to the revocations of an access file
    #[command(group = ArgGroup::new("target").required(true))]
    Revoke {
        /// The token itself, or the id that `token create` printed
        #[arg(group = "target", value_name = "TOKEN")]
        token: Option<String>,
        /// Revoke the token of another issuer that has exactly this jti claim
        #[arg(long, value_name = "ID", group = "target")]
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        jti: Option<String>,
        /// Revoke the current and future tokens of this subject
        #[arg(long, value_name = "NAME", group = "target")]
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        subject: Option<String>,
        /// The file that nodes have as api.access_file
        #[arg(long, value_name = "FILE")]
        access_file: PathBuf,
    },
}

#[derive(Args)]
#[command(group = ArgGroup::new("scope").required(true).multiple(true))]
pub struct CreateArguments {
    /// The issuer's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The file that names the genesis
    #[arg(long, value_name = "FILE", env = "BASALT_NETWORK", hide_env_values = true)]
    #[arg(default_value = "localnet/network.json")]
    network: PathBuf,
    /// The holder; its tokens share their rate limit
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    subject: String,
    /// An account that the holder may read and send from; repeatable
    #[arg(long = "account", value_name = "ACCOUNT", value_delimiter = ',', group = "scope")]
    accounts: Vec<String>,
    /// ledger: all accounts and shards; monitor: metrics and diagnostics; operator: changes; repeatable
    #[arg(long = "role", value_name = "ROLE", value_delimiter = ',', group = "scope")]
    #[arg(value_parser = PossibleValuesParser::new(Role::VARIANTS).try_map(|name| name.parse::<Role>()))]
    roles: Vec<Role>,
    /// The limit at each node; with 0 the holder can only read
    #[arg(long, value_name = "N", default_value_t = 0)]
    transfers_per_second: u32,
    /// The token's lifetime
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_LIFETIME_SECONDS))]
    expires_in: u64,
}

fn read_issuer(path: &Path) -> Result<TokenIssuer> {
    Ok(TokenIssuer::new(&KeySeed::read_unambiguous_file(path)?.0))
}

/// Applies `edit` to the access file at `path`, unless a node would refuse the result.
fn edit_access_file(
    path: &Path,
    may_create: bool,
    edit: impl FnOnce(&mut AccessFile),
) -> Result<()> {
    let _lock = lock_parent(path)?;
    let link_count =
        path.metadata().map_or(1, |metadata| std::os::unix::fs::MetadataExt::nlink(&metadata));
    anyhow::ensure!(
        link_count == 1,
        "{} has {link_count} hard links, and the others would keep the old content; use symbolic links",
        path.display()
    );
    let mut file =
        if may_create && !path.exists() { AccessFile::default() } else { read_json(path)? };
    edit(&mut file);
    TokenPolicy::new(&Hash::default(), file.clone()).with_context(|| path.display().to_string())?;
    Ok(write_json(path, &file)?)
}

impl TokenCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Trust { key, access_file } => {
                let jwk = read_issuer(&key)?.to_jwk();
                edit_access_file(&access_file, true, |file| {
                    file.keys.retain(|known| *known != jwk);
                    file.keys.push(jwk);
                })
            }
            Self::Create(arguments) => create_token(arguments),
            Self::Revoke { token, jti, subject, access_file } => {
                let id = token.map(|text| parse_token_id(text.trim())).transpose()?.or(jti);
                edit_access_file(&access_file, false, |file| {
                    file.revoked_ids.extend(id);
                    file.revoked_subjects.extend(subject);
                })
            }
        }
    }
}

/// Accepts a token or an id of `create_token`. Any other text in `revoked_ids` would revoke nothing.
fn parse_token_id(text: &str) -> Result<String> {
    if u128::from_str_radix(text, 16).is_ok_and(|id| format_token_id(id) == text) {
        return Ok(text.to_owned());
    }
    read_token_id(text.strip_prefix("Bearer ").unwrap_or(text)).context(
        "TOKEN is neither a complete token with a jti nor an id of 32 hexadecimal digits, so \
         nothing is revoked; see --subject and --jti",
    )
}

fn format_token_id(id: u128) -> String {
    format!("{id:032x}")
}

fn create_token(arguments: CreateArguments) -> Result<()> {
    let CreateArguments { subject, roles, transfers_per_second, .. } = arguments;
    let network = NetworkFile::read(&arguments.network)
        .context("cannot read the network file; set --network or BASALT_NETWORK")?;
    let allows_numbers = network.test_accounts.is_some();
    let accounts = arguments.accounts.iter().map(|text| parse_account(text, allows_numbers));
    let id = format_token_id(rand::random());
    let claims = Claims {
        subject,
        id: Some(id.clone()),
        expiry_unix_seconds: UNIX_EPOCH.elapsed()?.as_secs() + arguments.expires_in,
        accounts: accounts.collect::<Result<_, _>>()?,
        roles,
        transfers_per_second,
    };
    let token = read_issuer(&arguments.key)?.sign_token(network.read_spec()?.chain_id(), &claims);
    ensure!(
        token.len() <= MAX_TOKEN_BYTES,
        "the token has {} bytes, the limit is {MAX_TOKEN_BYTES}; name fewer accounts",
        token.len()
    );
    eprintln!("token id: {id}");
    print_line!("{token}");
    Ok(())
}
