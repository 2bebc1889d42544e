//! Nonce allocation.
//!
//! Tasks that share a [`Sender`] get consecutive nonces. Each `Sender` starts at a random distance
//! above the account's highest used nonce, so that two processes rarely collide. A collision of
//! different transactions costs a retry. Equal transactions would share an id and execute once,
//! which the random distance and a random expiry height make improbable.

use basalt_api::AccountResponse;
use basalt_runtime::{MAX_NONCE_RANGES, NonceError, NonceSet};
use basalt_types::{
    AccountId, Hash, Height, Nonce, Operation, SecretKey, SignedTransaction, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::Mutex;

use crate::{Client, ClientError, Rejection};

const MAX_NONCE_DISTANCE: u64 = 1 << 24;
/// A distance adds a range to the account's bounded list, so it is omitted from this length on.
const MAX_RANGES_FOR_DISTANCE: usize = MAX_NONCE_RANGES / 2;

/// An account with its signing key. Share one instance between all tasks that send from it.
#[derive(Debug)]
pub struct Sender {
    account: AccountId,
    pub(crate) secret_key: SecretKey,
    nonces: Mutex<NonceCounter>,
}

#[derive(Debug, Default)]
struct NonceCounter {
    next: Option<u64>,
    is_synchronized: bool,
}

/// A transaction whose outcome can be proved later. Persist it before submitting it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The fields to sign. Signing is deterministic, so every submission has the same bytes.
    pub transaction: Transaction,
    /// A height that was finalized before the transaction was created.
    pub created_after: Height,
}

impl Attempt {
    /// Returns whether the sender's proved `account` shows the nonce unused after the expiry. This
    /// needs no history, but the evidence disappears when the nonce floor passes the nonce.
    pub(crate) fn has_expired_unused(&self, account: &AccountResponse) -> bool {
        let Transaction { replay_key, expiry_height, .. } = self.transaction;
        let Some(nonce) = replay_key.get_nonce() else { return false };
        // At height 0 no gap counts as closed.
        let is_unused = |nonces: &NonceSet| {
            nonces.validate(nonce, Height(0), 0) != Err(NonceError::Used { nonce })
        };
        account.height >= expiry_height && get_proved_nonces(account).is_some_and(is_unused)
    }
}

impl Sender {
    /// Creates a sender. Its first transaction reads the account and checks the key.
    pub fn new(account: AccountId, secret_key: SecretKey) -> Self {
        Self { account, secret_key, nonces: Mutex::default() }
    }

    /// The sending account.
    pub fn account(&self) -> AccountId {
        self.account
    }

    pub(crate) fn sign_attempt(&self, chain_id: &Hash, attempt: &Attempt) -> SignedTransaction {
        attempt.transaction.clone().sign(chain_id, &self.secret_key)
    }

    /// Makes the next allocation read the account again.
    pub(crate) async fn invalidate_nonces(&self) {
        self.nonces.lock().await.is_synchronized = false;
    }

    /// Reserves `nonce_count` consecutive nonces and returns the first.
    async fn allocate_nonces(&self, client: &Client, nonce_count: u64) -> Result<u64, ClientError> {
        let account = self.account;
        let mut nonces = self.nonces.lock().await;
        let first = match nonces.next {
            Some(next) if nonces.is_synchronized => next,
            next => choose_first_nonce(&client.get_sender_account(self).await?, next),
        };
        let next = first.checked_add(nonce_count).ok_or(Rejection::NoncesExhausted { account })?;
        *nonces = NonceCounter { next: Some(next), is_synchronized: true };
        Ok(first)
    }
}

pub(crate) fn get_proved_nonces(account: &AccountResponse) -> Option<&NonceSet> {
    account.proof.as_ref().map(|proof| &proof.account.0.authority.nonces)
}

/// Returns whether a new [`Sender`] of `account` starts at a random nonce. Otherwise it takes the
/// lowest free one, which a stale `account` could share with an equal, earlier transaction.
pub fn allows_random_nonce(account: &AccountResponse) -> bool {
    get_proved_nonces(account).map_or(0, NonceSet::range_count) < MAX_RANGES_FOR_DISTANCE
}

fn choose_first_nonce(account: &AccountResponse, local_next: Option<u64>) -> u64 {
    let lowest_free = account.next_nonce.0;
    match local_next {
        Some(next) if next >= lowest_free => next,
        _ if !allows_random_nonce(account) => lowest_free,
        _ => lowest_free.saturating_add(rand::random_range(0..MAX_NONCE_DISTANCE)),
    }
}

impl Client {
    /// Returns the proved account of `sender` after checking that the sender's key controls it.
    pub async fn get_sender_account(
        &self,
        sender: &Sender,
    ) -> Result<AccountResponse, ClientError> {
        let account = sender.account;
        let state = self.get_account(account).await?.ok_or(Rejection::UnknownSender { account })?;
        let (public_key, expected) = (sender.secret_key.get_public_key(), state.public_key);
        if public_key != expected {
            return Err(Rejection::WrongKey { account, public_key, expected }.into());
        }
        Ok(state)
    }

    /// Assigns a nonce and an expiry height to each of `operations`, without submitting anything.
    pub async fn prepare_attempts(
        &self,
        sender: &Sender,
        operations: Vec<Operation>,
    ) -> Result<Vec<Attempt>, ClientError> {
        let from = sender.account;
        operations.iter().try_for_each(|operation| self.validate_operation(from, operation))?;
        let created_after = self.get_head_height().await?;
        let first_nonce = sender.allocate_nonces(self, operations.len() as u64).await?;
        let expiry_height = self.choose_expiry_height(created_after);
        let attempts =
            operations.into_iter().zip(first_nonce..=u64::MAX).map(|(operation, nonce)| {
                let transaction =
                    Transaction { from, replay_key: Nonce(nonce).into(), expiry_height, operation };
                Attempt { transaction, created_after }
            });
        Ok(attempts.collect())
    }

    pub(crate) fn choose_expiry_height(&self, head_height: Height) -> Height {
        let max_lifetime =
            self.options.expiry_blocks.min(self.spec.parameters().max_expiry_blocks / 2);
        let lifetime = max_lifetime - rand::random_range(0..=max_lifetime / 3);
        head_height.saturating_add(lifetime.into())
    }

    /// Checks the rules that do not depend on the ledger's state.
    pub(crate) fn validate_operation(
        &self,
        from: AccountId,
        operation: &Operation,
    ) -> Result<(), Rejection> {
        let (nonce, expiry_height) = (Nonce(0), Height(0));
        let transaction = Transaction {
            from,
            replay_key: nonce.into(),
            expiry_height,
            operation: operation.clone(),
        };
        basalt_runtime::validate_transaction(&self.spec, &transaction)
            .map_err(|error| Rejection::InvalidOperation(error.to_string()))
    }
}
