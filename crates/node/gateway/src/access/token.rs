//! Access tokens: JSON Web Tokens (RFC 7519), and the file that names their issuers and revocations.

use std::collections::BTreeSet;
use std::{fmt::Display, sync::Arc};

use basalt_api::{ErrorCode, Problem};
use basalt_types::{AccountId, Hash};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

/// A token without a `kid` is checked against each key.
const MAX_KEYS: usize = 16;
/// Leaves half of the limit on a request's header to the other fields.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;
/// The end of the year 9999. A later `exp` is in milliseconds by mistake, and would never expire.
const MAX_EXPIRY_UNIX_SECONDS: u64 = 253_402_300_799;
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
    #[serde(rename = "exp")]
    pub expiry_unix_seconds: u64,
    /// The accounts that the holder may read and send from.
    #[serde(default)]
    pub accounts: BTreeSet<AccountId>,
    /// Further permissions.
    #[serde(default)]
    pub roles: Vec<Role>,
    /// The limit at each node. With 0, the holder can submit nothing.
    #[serde(default)]
    pub transfers_per_second: u32,
}

/// An Ed25519 key that signs tokens.
pub struct TokenIssuer(EncodingKey);

impl TokenIssuer {
    /// Creates the issuer with the secret `seed`.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(EncodingKey::from_ed_der(&[PKCS8_PREFIX, seed].concat()))
    }

    /// Returns the public key, for [`AccessFile::keys`].
    pub fn to_jwk(&self) -> Jwk {
        Jwk::from_encoding_key(&self.0, Algorithm::EdDSA).expect("every seed is a valid key")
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
#[serde(deny_unknown_fields)]
pub struct AccessFile {
    /// The public keys of the issuers.
    pub keys: Vec<Jwk>,
    /// The `jti` of each revoked token.
    #[serde(default)]
    pub revoked_ids: BTreeSet<String>,
    /// Each `sub` whose tokens are all revoked.
    #[serde(default)]
    pub revoked_subjects: BTreeSet<String>,
}

/// An [`AccessFile`] has too many keys, or one that cannot verify tokens.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AccessFileError {
    #[error("keys has {0} items, the limit is {MAX_KEYS}")]
    TooManyKeys(usize),
    #[error("the key at index {0} is no public key of Ed25519, ECDSA or RSA")]
    UnusableKey(usize),
}

struct IssuerKey {
    jwk: Arc<Jwk>,
    key: DecodingKey,
    validation: Validation,
}

/// A token whose signature is verified.
pub(crate) struct Grant {
    pub claims: Claims,
    issuer: Arc<Jwk>,
}

/// Decides which tokens are valid.
pub struct TokenPolicy {
    keys: Vec<IssuerKey>,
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
        let keys = file.keys.iter().enumerate().map(|(index, jwk)| {
            // With a symmetric key, every node could issue tokens.
            let key = DecodingKey::from_jwk(jwk).ok();
            let key = key.filter(|key| key.family() != AlgorithmFamily::Hmac);
            let key = key.ok_or(AccessFileError::UnusableKey(index))?;
            let mut validation = Validation::new_for_family(key.family());
            validation.set_audience(&[chain_id]);
            validation.set_required_spec_claims(&["aud"]);
            // `check_grant` checks the expiry, without leeway.
            (validation.validate_exp, validation.validate_nbf) = (false, true);
            Ok(IssuerKey { jwk: jwk.clone().into(), key, validation })
        });
        Ok(Self { keys: keys.collect::<Result<_, _>>()?, file })
    }

    /// Returns the claims of `token` if it is valid at `unix_seconds`.
    pub fn verify_claims(&self, token: &[u8], unix_seconds: u64) -> Result<Claims, Problem> {
        let grant = self.verify_token(token)?;
        self.check_grant(&grant, unix_seconds).map(|()| grant.claims)
    }

    pub(super) fn verify_token(&self, token: &[u8]) -> Result<Grant, Problem> {
        use jsonwebtoken::errors::ErrorKind;
        let header =
            jsonwebtoken::decode_header(token).ok().filter(|_| token.len() <= MAX_TOKEN_BYTES);
        let header = header.ok_or_else(|| {
            build_token_problem(format!("is no JSON Web Token of at most {MAX_TOKEN_BYTES} bytes"))
        })?;
        for IssuerKey { jwk, key, validation } in &self.keys {
            if header.kid.as_ref().zip(jwk.common.key_id.as_ref()).is_some_and(|(a, b)| a != b) {
                continue;
            }
            let cause = match jsonwebtoken::decode(token, key, validation) {
                Ok(data) => return Ok(Grant { claims: data.claims, issuer: jwk.clone() }),
                Err(error) => match error.into_kind() {
                    ErrorKind::InvalidAudience => "is for another chain".to_owned(),
                    ErrorKind::ImmatureSignature => "is not yet valid".to_owned(),
                    ErrorKind::MissingRequiredClaim(name) => format!("lacks the claim {name}"),
                    ErrorKind::Json(error) => format!("has invalid claims: {error}"),
                    _ => continue,
                },
            };
            return Err(build_token_problem(cause));
        }
        Err(build_token_problem("has no valid signature of a trusted issuer"))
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
            // These parameters are the public key. Its metadata, such as `kid`, may change.
            || !self.keys.iter().any(|key| key.jwk.algorithm == grant.issuer.algorithm)
        {
            return Err(build_token_problem("is revoked"));
        }
        Ok(())
    }
}

/// Returns the `jti` of `token`, without verifying it.
pub fn read_token_id(token: &str) -> Option<String> {
    jsonwebtoken::dangerous::insecure_decode::<Claims>(token).ok()?.claims.id
}
