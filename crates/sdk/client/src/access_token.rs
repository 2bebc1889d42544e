//! The token that a client presents to nodes which require one.

use std::{env, fmt, sync::Arc};

use basalt_types::AccountId;
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use parking_lot::RwLock;
use serde::Deserialize;

/// The claims of a token that select the accounts that it reaches.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Scope {
    accounts: Vec<AccountId>,
    roles: Vec<String>,
}

/// An access token, or none. Clones share it, so [`Self::replace`] renews it for a running client.
#[derive(Clone, Default)]
pub struct AccessToken(Arc<RwLock<String>>);

impl AccessToken {
    /// Takes the output of `basalt token create`. Empty `text` means no token.
    pub fn new(text: &str) -> Self {
        let token = Self::default();
        token.replace(text);
        token
    }

    /// Takes the value of `BASALT_TOKEN`, if that is set.
    pub fn from_environment() -> Self {
        Self::new(&env::var("BASALT_TOKEN").unwrap_or_default())
    }

    /// Makes all further requests use `text`, including the retries of running calls.
    pub fn replace(&self, text: &str) {
        text.trim().clone_into(&mut self.0.write());
    }

    /// Returns whether the token has neither the role `ledger` nor `account` among its claims.
    pub(crate) fn excludes_account(&self, account: AccountId) -> bool {
        let payload = self.0.read().split('.').nth(1).map(|text| URL_SAFE_NO_PAD.decode(text));
        let scope = payload.and_then(|bytes| serde_json::from_slice::<Scope>(&bytes.ok()?).ok());
        scope.is_some_and(|Scope { accounts, roles }| {
            !accounts.contains(&account) && !roles.iter().any(|role| role == "ledger")
        })
    }

    pub(crate) fn add_header(&self, request: reqwest::RequestBuilder) -> reqwest::RequestBuilder {
        let text = self.0.read();
        if text.is_empty() { request } else { request.bearer_auth(&*text) }
    }
}

impl fmt::Debug for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AccessToken(..)")
    }
}
