//! Who may call the API: tokens, their scopes and their rate limits.

mod clock;
mod issuer_key;
mod token;

use std::collections::HashMap;
use std::{num::NonZeroU32, sync::Arc};

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::TransactionRules;
use basalt_types::{AccountId, Transaction};
use parking_lot::{Mutex, RwLock};
pub(crate) use token::Grant;
pub use token::{
    AccessFile, AccessFileError, Claims, MAX_TOKEN_BYTES, Role, TokenIssuer, TokenPolicy,
    read_token_id,
};

use crate::{Gateway, concurrency::RateLimit};
use clock::TokenClock;

/// The state that the requests of one listener share. Without a policy, it refuses every token.
#[derive(Default)]
pub struct AccessControl {
    policy: RwLock<Option<Arc<TokenPolicy>>>,
    /// By subject.
    rate_limits: Mutex<HashMap<String, RateLimit>>,
}

impl AccessControl {
    /// Applies `policy` to all further requests and events. `None` means that it is unreadable.
    pub fn set_policy(&self, policy: Option<TokenPolicy>) {
        *self.policy.write() = policy.map(Arc::new);
    }

    fn get_policy(&self) -> Result<Arc<TokenPolicy>, Problem> {
        self.policy.read().clone().ok_or_else(|| {
            let detail = "the node cannot read its api.access_file; use another node";
            Problem::new(ErrorCode::NodeBehind, detail)
        })
    }

    /// Fails while the node would refuse valid tokens.
    pub(crate) fn check_readiness(&self, gateway: &Gateway) -> Result<(), Problem> {
        self.get_policy().and(TokenClock::from_gateway(gateway).check_agreement())
    }

    pub(crate) fn verify_token(&self, token: &[u8]) -> Result<Arc<Grant>, Problem> {
        Ok(self.get_policy()?.verify_token(token)?.into())
    }
}

/// What the sender of a request may do.
#[derive(Clone)]
pub(crate) enum Caller {
    /// The node requires no tokens.
    Unrestricted,
    Holder(Arc<AccessControl>, Arc<Grant>),
}

fn build_scope_problem(detail: String) -> Result<(), Problem> {
    Err(Problem::new(ErrorCode::Forbidden, detail))
}

impl Caller {
    pub fn get_claims(&self) -> Option<&Claims> {
        match self {
            Self::Unrestricted => None,
            Self::Holder(_, grant) => Some(&grant.claims),
        }
    }

    /// Fails before either clock has reached the token's start, and once it has expired or is revoked.
    pub fn check_validity(&self, gateway: &Gateway) -> Result<(), Problem> {
        let Self::Holder(access, grant) = self else { return Ok(()) };
        let (policy, clock) = (access.get_policy()?, TokenClock::from_gateway(gateway));
        let [earlier, later] =
            [u64::min, u64::max].map(|select| select(clock.chain_seconds, clock.wall_seconds));
        grant.check_start(later)?;
        policy.check_grant(grant, earlier)?;
        if grant.claims.expiry_unix_seconds > later {
            return Ok(());
        }
        clock.check_difference(later - earlier).and(policy.check_grant(grant, later))
    }

    pub fn has_role(&self, role: Role) -> bool {
        self.get_claims().is_none_or(|claims| claims.roles.contains(&role))
    }

    pub fn check_role(&self, role: Role) -> Result<(), Problem> {
        if self.has_role(role) {
            return Ok(());
        }
        build_scope_problem(format!("the access token lacks the role {role}"))
    }

    pub fn has_account(&self, account: AccountId) -> bool {
        self.has_role(Role::Ledger)
            || self.get_claims().is_some_and(|claims| claims.accounts.contains(&account))
    }

    pub fn check_accounts(&self, ids: impl IntoIterator<Item = AccountId>) -> Result<(), Problem> {
        match ids.into_iter().find(|&id| !self.has_account(id)) {
            Some(id) => build_scope_problem(format!("the access token lacks account {id}")),
            None => Ok(()),
        }
    }

    /// Checks that the caller may submit the transactions of `senders`.
    pub fn check_senders(&self, ids: impl IntoIterator<Item = AccountId>) -> Result<(), Problem> {
        if self.get_claims().is_some_and(|claims| claims.transfers_per_second == 0) {
            return build_scope_problem("the access token has transfers_per_second 0".into());
        }
        self.check_accounts(ids)
    }

    /// Hides which signature of `transaction` is invalid if a signer is outside the scope. Otherwise
    /// a caller could name any account as a co-signer, and learn the threshold of its keys.
    pub fn redact_refusal(&self, transaction: &Transaction, problem: Problem) -> Problem {
        if problem.code != ErrorCode::InvalidSignature
            || transaction.list_signers().into_iter().all(|signer| self.has_account(signer))
        {
            return problem;
        }
        let detail = "the signatures are not valid for the signers' keys and this chain id".into();
        Problem { detail, ..problem }
    }

    /// Charges the rate limit for `transaction`: one transfer for each leg that it names, and at least one.
    pub fn charge_transfers(&self, transaction: &Transaction) -> Result<(), Problem> {
        let Self::Holder(access, grant) = self else { return Ok(()) };
        let Claims { subject, transfers_per_second, .. } = &grant.claims;
        let Some(rate) = NonZeroU32::new(*transfers_per_second) else {
            return self.check_senders([]);
        };
        let mut limits = access.rate_limits.lock();
        if limits.len() == limits.capacity() {
            limits.retain(|_, limit| !limit.is_idle());
            // The next search follows at least as many insertions as it visits entries.
            let entry_count = limits.len();
            limits.reserve(entry_count + 1);
        }
        let transfer_count = transaction.operation.find_legs().map_or(1, |legs| legs.len());
        let limit = limits.entry(subject.clone()).or_default();
        limit.admit_units(transfer_count, rate).map_err(|delay| {
            let detail = format!("the access token has transfers_per_second {rate}");
            let problem = Problem::new(ErrorCode::RateLimited, detail);
            Problem {
                retry_after_ms: problem.retry_after_ms.max(delay.as_millis().try_into().ok()),
                ..problem
            }
        })
    }
}
