//! Access tokens: JSON Web Tokens (RFC 7519), and the file that names their issuers and revocations.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt::Display, sync::Arc};

use basalt_api::{ErrorCode, Problem};
use basalt_types::{AccountId, Hash};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::issuer_key::IssuerKey;

/// A token without a `kid` is checked against each key.
const MAX_KEYS: usize = 16;
/// Leaves half of the limit on a request's header to the other fields.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;
/// The end of the year 9999. A later `exp` is in milliseconds by mistake, and would never expire.
const MAX_EXPIRY_UNIX_SECONDS: u64 = 253_402_300_799;
/// An issuer often sets `nbf` to its current time, and its clock may be ahead of the node's.
const NOT_BEFORE_LEEWAY_SECONDS: f64 = 5.0;
/// The PKCS #8 encoding of an Ed25519 key, up to its seed (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A permission beyond the token's accounts.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// Every account, and the data of whole shards.
    Ledger,
    /// The node's metrics and diagnostics.
    Monitor,
    /// Changes of the configuration, and the validators' addresses.
    Operator,
}

/// The payload of a token. Other claims are ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The holder. Its tokens share their rate limit.
    #[serde(rename = "sub")]
    pub subject: String,
    /// Identifies the token for a revocation.
    #[serde(rename = "jti", default)]
    pub id: Option<String>,
    /// The Unix time from which the token is invalid.
    #[serde(rename = "exp", deserialize_with = "deserialize_unix_seconds")]
    pub expiry_unix_seconds: u64,
    /// The accounts that the holder may read and send from.
    #[serde(default)]
    pub accounts: BTreeSet<AccountId>,
    /// Further permissions.
    #[serde(default, deserialize_with = "deserialize_roles")]
    pub roles: Vec<Role>,
    /// The limit at each node. With 0, the holder can submit nothing.
    #[serde(default)]
    pub transfers_per_second: u32,
}

/// Rounds down, because RFC 7519 permits a fraction.
fn deserialize_unix_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    f64::deserialize(deserializer).map(|seconds| seconds as u64)
}

/// Skips the roles that an identity provider adds for other services.
fn deserialize_roles<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Role>, D::Error> {
    let values = Vec::<Value>::deserialize(deserializer)?;
    Ok(values.iter().filter_map(|value| value.as_str()?.parse().ok()).collect())
}

#[derive(Deserialize)]
struct TokenHeader {
    alg: String,
    kid: Option<String>,
    /// Extensions that a verifier must understand. None is supported.
    crit: Option<Value>,
}

/// The claims that only the verification of a token needs.
#[derive(Deserialize)]
struct Restrictions {
    aud: Option<Value>,
    nbf: Option<f64>,
}

/// The decoded parts of a token, which is not yet verified.
struct SignedToken<'a> {
    header: TokenHeader,
    payload: Vec<u8>,
    message: &'a str,
    signature: Vec<u8>,
}

impl<'a> SignedToken<'a> {
    fn parse(token: &'a [u8]) -> Option<Self> {
        let text = str::from_utf8(token).ok().filter(|_| token.len() <= MAX_TOKEN_BYTES)?;
        let (message, signature) = text.rsplit_once('.')?;
        let (header, payload) = message.split_once('.')?;
        let decode_part = |part| BASE64_URL_SAFE_NO_PAD.decode(part).ok();
        let header = serde_json::from_slice(&decode_part(header)?).ok()?;
        Some(Self {
            header,
            payload: decode_part(payload)?,
            message,
            signature: decode_part(signature)?,
        })
    }

    fn parse_claims<T: serde::de::DeserializeOwned>(&self) -> Result<T, Problem> {
        serde_json::from_slice(&self.payload)
            .map_err(|error| build_token_problem(format!("has invalid claims: {error}")))
    }
}

/// An Ed25519 key that signs tokens.
pub struct TokenIssuer(EncodingKey);

impl TokenIssuer {
    /// Creates the issuer with the secret `seed`.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(EncodingKey::from_ed_der(&[PKCS8_PREFIX, seed].concat()))
    }

    /// Returns the public key, for [`AccessFile::keys`].
    pub fn to_jwk(&self) -> Value {
        let jwk = Jwk::from_encoding_key(&self.0, Algorithm::EdDSA);
        serde_json::json!(jwk.expect("every seed is a valid key"))
    }

    /// Returns a token that is valid only on the chain `chain_id`.
    pub fn sign_token(&self, chain_id: &Hash, claims: &Claims) -> String {
        let mut payload = serde_json::json!(claims);
        payload["aud"] = chain_id.to_string().into();
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &payload, &self.0)
            .expect("every seed is a valid key")
    }
}

/// The content of `api.access_file`: a JSON Web Key Set (RFC 7517) with the revocations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessFile {
    /// The public keys of the issuers. Those that cannot verify tokens are skipped.
    pub keys: Vec<Value>,
    /// The `jti` of each revoked token.
    #[serde(default)]
    pub revoked_ids: BTreeSet<String>,
    /// Each `sub` whose tokens are all revoked.
    #[serde(default)]
    pub revoked_subjects: BTreeSet<String>,
    /// Further members of an issuer's published set, which have no effect.
    #[serde(flatten)]
    pub other_members: BTreeMap<String, Value>,
}

/// An [`AccessFile`] is unsafe, or has no usable key.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AccessFileError {
    #[error("keys has {0} items, the limit is {MAX_KEYS}")]
    TooManyKeys(usize),
    #[error("the key at index {0} is secret; nodes need only public keys")]
    SecretKey(usize),
    #[error(
        "no key verifies signatures with Ed25519, P-256, P-384, P-521 or RSA of 2048 to 8192 bits"
    )]
    NoUsableKey,
    #[error("the member {0:?} revokes nothing, expected revoked_ids or revoked_subjects")]
    UnknownRevocation(String),
}

/// A token whose signature is verified.
pub(crate) struct Grant {
    pub claims: Claims,
    issuer: Arc<IssuerKey>,
    /// The claim `nbf`.
    start_unix_seconds: Option<f64>,
}

impl Grant {
    pub(super) fn check_start(&self, unix_seconds: u64) -> Result<(), Problem> {
        let max_start_seconds = unix_seconds as f64 + NOT_BEFORE_LEEWAY_SECONDS;
        if self.start_unix_seconds.is_some_and(|start| start > max_start_seconds) {
            return Err(build_token_problem("is not yet valid"));
        }
        Ok(())
    }
}

/// Decides which tokens are valid.
pub struct TokenPolicy {
    audience: Value,
    keys: Vec<Arc<IssuerKey>>,
    file: AccessFile,
}

pub(super) fn build_token_problem(cause: impl Display) -> Problem {
    Problem::new(ErrorCode::Unauthenticated, format!("the access token {cause}"))
}

impl TokenPolicy {
    /// Accepts the tokens for `chain_id` that `file` permits.
    pub fn new(chain_id: &Hash, file: AccessFile) -> Result<Self, AccessFileError> {
        if file.keys.len() > MAX_KEYS {
            return Err(AccessFileError::TooManyKeys(file.keys.len()));
        }
        // With a private or symmetric key, every node could issue tokens.
        let is_secret = |jwk: &Value| jwk.get("d").or(jwk.get("k")).is_some_and(Value::is_string);
        if let Some(index) = file.keys.iter().position(is_secret) {
            return Err(AccessFileError::SecretKey(index));
        }
        // RFC 7517 ignores unknown members, but a misspelled revocation must not leave a token valid.
        let is_revocation = |name: &&String| name.to_lowercase().contains("revo");
        if let Some(name) = file.other_members.keys().find(is_revocation) {
            return Err(AccessFileError::UnknownRevocation(name.clone()));
        }
        let mut keys = Vec::new();
        for (index, jwk) in file.keys.iter().enumerate() {
            let issuer_keys = IssuerKey::parse_jwk(jwk);
            if issuer_keys.is_empty() {
                tracing::warn!(
                    index,
                    "skipping a key of the access file that cannot verify tokens"
                );
            }
            keys.extend(issuer_keys.into_iter().map(Arc::new));
        }
        if keys.is_empty() && !file.keys.is_empty() {
            return Err(AccessFileError::NoUsableKey);
        }
        Ok(Self { audience: chain_id.to_string().into(), keys, file })
    }

    /// Returns the claims of `token` if it is valid at `unix_seconds`.
    pub fn verify_claims(&self, token: &[u8], unix_seconds: u64) -> Result<Claims, Problem> {
        let grant = self.verify_token(token)?;
        grant.check_start(unix_seconds)?;
        self.check_grant(&grant, unix_seconds).map(|()| grant.claims)
    }

    pub(super) fn verify_token(&self, token: &[u8]) -> Result<Grant, Problem> {
        let token = SignedToken::parse(token).ok_or_else(|| {
            build_token_problem(format!("is no JSON Web Token of at most {MAX_TOKEN_BYTES} bytes"))
        })?;
        let TokenHeader { alg, kid, crit } = &token.header;
        if crit.is_some() {
            return Err(build_token_problem("has the unsupported header parameter crit"));
        }
        let mut keys = self.keys.iter().filter(|key| key.matches_header(alg, kid.as_deref()));
        let issuer =
            keys.find(|key| key.verify_signature(token.message.as_bytes(), &token.signature));
        let issuer = issuer
            .ok_or_else(|| build_token_problem("has no valid signature of a trusted issuer"))?;
        let Restrictions { aud, nbf } = token.parse_claims()?;
        let audience = aud.ok_or_else(|| build_token_problem("lacks the claim aud"))?;
        if audience != self.audience
            && !audience.as_array().is_some_and(|all| all.contains(&self.audience))
        {
            return Err(build_token_problem("is for another chain"));
        }
        Ok(Grant { claims: token.parse_claims()?, issuer: issuer.clone(), start_unix_seconds: nbf })
    }

    /// Checks what can change after a token's verification.
    pub(super) fn check_grant(&self, grant: &Grant, unix_seconds: u64) -> Result<(), Problem> {
        let Claims { subject, id, expiry_unix_seconds, .. } = &grant.claims;
        if unix_seconds >= *expiry_unix_seconds {
            return Err(build_token_problem(format!("expired at Unix time {expiry_unix_seconds}")));
        }
        if *expiry_unix_seconds > MAX_EXPIRY_UNIX_SECONDS {
            let cause = format!("has exp {expiry_unix_seconds}, expected a Unix time in seconds");
            return Err(build_token_problem(cause));
        }
        if self.file.revoked_subjects.contains(subject)
            || id.as_ref().is_some_and(|id| self.file.revoked_ids.contains(id))
            || !self.keys.iter().any(|key| key.is_equivalent(&grant.issuer))
        {
            return Err(build_token_problem("is revoked"));
        }
        Ok(())
    }
}

/// Returns the `jti` of `token`, without verifying it.
pub fn read_token_id(token: &str) -> Option<String> {
    SignedToken::parse(token.as_bytes())?.parse_claims::<Claims>().ok()?.id
}

#[cfg(test)]
mod tests;
