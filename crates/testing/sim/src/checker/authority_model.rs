//! The model's keys, sequence numbers and controller rules. It shares no rule with the runtime.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::Authority;
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Controllers, CurrencyId, DeclineReason, Hash, HashDomain,
    Height, KeySet, OpenHold, Operation, Outcome, PublicKey, ReplayKey, SignedTransaction,
    SigningDomain, Transaction,
};

use super::model::{MAX_INCLUSION_DELAY_BLOCKS, compute_inclusion_delay_ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Request {
    pub key_set_id: PublicKey,
    /// The execution height and its parent's timestamp.
    time: (Height, u64),
}

/// What an account stores apart from its balances, nonces and pointers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct AuthorityValue {
    pub keys: KeySet,
    pub key_generation: u64,
    pub sequence: u64,
    pub is_frozen: bool,
    is_closed: bool,
    pub request: Option<Request>,
    /// The held amounts above zero.
    pub held: BTreeMap<CurrencyId, u64>,
    pub holds: Vec<OpenHold>,
}

impl AuthorityValue {
    pub fn new(public_key: PublicKey) -> Arc<Self> {
        Arc::new(Self {
            keys: public_key.into(),
            key_generation: 0,
            sequence: 0,
            is_frozen: false,
            is_closed: false,
            request: None,
            held: BTreeMap::new(),
            holds: Vec::new(),
        })
    }

    /// Copies the stored fields of a replica's `authority`.
    pub fn from_authority(authority: &Authority) -> Arc<Self> {
        let stored = authority.extension().cloned().unwrap_or_default();
        let keys = stored.keys.unwrap_or_else(|| authority.public_key.into());
        assert_eq!(
            keys.compute_id(),
            authority.public_key,
            "public_key must be the id of the keys"
        );
        let request = stored.recovery.map(|request| Request {
            key_set_id: request.public_key,
            time: (request.time.height, request.time.timestamp_ms),
        });
        let (sequence, is_frozen, is_closed) =
            (stored.sequence, stored.is_frozen, stored.is_closed);
        let amounts = (0..).map(CurrencyId).zip(stored.held.values().iter().copied());
        let (held, holds) =
            (amounts.filter(|&(_, amount)| amount > 0).collect(), stored.holds.as_slice().to_vec());
        let key_generation = stored.key_generation;
        Arc::new(Self {
            keys,
            key_generation,
            sequence,
            is_frozen,
            is_closed,
            request,
            held,
            holds,
        })
    }
}

/// Returns whether `signed` has exactly the signatures that `signers`, sender first, require.
pub(super) fn has_valid_signatures(
    signed: &SignedTransaction,
    domain: &SigningDomain,
    signers: &[(AccountId, &AuthorityValue)],
) -> bool {
    let mut covered = signed.transaction.clone();
    if matches!(covered.replay_key, ReplayKey::Sequence(_)) {
        covered.expiry_height = Height(0);
    }
    let (hash, entries) = (covered.compute_hash(domain.chain_id()), signed.signatures.as_slice());
    let required_count: usize =
        signers.iter().map(|(_, one)| usize::from(one.keys.threshold())).sum();
    let has_signed = |(index, &(account, authority)): (u8, &(AccountId, &AuthorityValue))| {
        let keys = &authority.keys;
        let digest = match index {
            0 => domain.compute_transaction_digest(&hash),
            _ => {
                Hash::from_value(HashDomain::CoSignature, &(domain.incarnation_id(), hash, account))
            }
        };
        let set_id = (keys.public_keys().len() > 1).then(|| keys.compute_id());
        let digest = match (covered.replay_key, authority.key_generation, set_id) {
            (ReplayKey::Sequence(_), generation @ 1.., _) => {
                let id = Hash::from_value(HashDomain::KeyGeneration, &(set_id, generation));
                Hash::from_value(HashDomain::KeySetSignature, &(digest, id))
            }
            (_, _, Some(id)) => Hash::from_value(HashDomain::KeySetSignature, &(digest, id)),
            (_, _, None) => digest,
        };
        let valid = entries.iter().filter(|entry| {
            let key = keys.public_keys().get(usize::from(entry.key_index));
            entry.signer_index == index
                && key.is_some_and(|key| key.verify(&digest, &entry.signature))
        });
        valid.count() == usize::from(keys.threshold())
    };
    entries.len() == required_count && (0..).zip(signers).all(has_signed)
}

/// The accounts with special roles at the next height.
#[derive(Clone, Default)]
pub(crate) struct Roles {
    pub controllers: Option<Controllers>,
    /// The first height of these controllers.
    term_height: Height,
    /// The first height of the epoch.
    pub epoch_height: Height,
    /// The registrars, the treasuries and the controllers.
    system_accounts: Vec<AccountId>,
}

impl Roles {
    /// Derives the roles of `epoch` from the genesis and the changes.
    pub fn new(spec: &ChainSpec, epoch: u32) -> Self {
        let genesis = spec.genesis();
        let mut roles = Self { controllers: genesis.controllers.clone(), ..Self::default() };
        roles.system_accounts.extend(genesis.currencies.iter().map(|currency| currency.treasury));
        let registrars = (genesis.first_registrar_account.0..).take(genesis.shards.len());
        roles.system_accounts.extend(registrars.map(AccountId));
        let proofs = spec.list_epoch_proofs(0, epoch as usize);
        assert_eq!(proofs.len(), epoch as usize, "the checker must know every epoch");
        for proof in proofs {
            roles.epoch_height = proof.last_header.header.height.next();
            for edit in proof.change.edits {
                match edit {
                    basalt_types::Edit::AddCurrency { currency } => {
                        roles.system_accounts.push(currency.treasury)
                    }
                    basalt_types::Edit::SetControllers { controllers } => {
                        (roles.controllers, roles.term_height) =
                            (Some(controllers), roles.epoch_height);
                    }
                    _ => {}
                }
            }
        }
        roles.system_accounts.extend(roles.controllers.iter().flat_map(|one| &one.accounts));
        roles
    }

    /// Returns whether the sender of `transaction` has the role for its operation.
    pub fn permits(&self, spec: &ChainSpec, transaction: &Transaction) -> bool {
        let Operation::ChangeAccount { account, ref change } = transaction.operation else {
            return true;
        };
        let (from, has_status) = (transaction.from, !self.system_accounts.contains(&account));
        let is_controller =
            self.controllers.as_ref().is_some_and(|one| one.accounts.contains(&from))
                && spec.get_shard(from) == spec.get_shard(account);
        match change {
            AccountChange::SetKeys(_) => from == account,
            AccountChange::Close => has_status && (from == account || is_controller),
            AccountChange::Reopen => from == account || is_controller,
            AccountChange::Unfreeze => is_controller,
            _ => has_status && is_controller,
        }
    }

    /// Returns whether the recovery of `account` can complete at `time`, or `None` without a request.
    pub fn is_recovery_due(
        &self,
        spec: &ChainSpec,
        account: AccountId,
        authority: &AuthorityValue,
        time: (Height, u64),
    ) -> Option<bool> {
        let request = authority.request.filter(|_| !self.system_accounts.contains(&account))?;
        self.is_request_due(spec, request, time)
    }

    /// Returns `None` if new controllers or a restart have canceled `request`.
    fn is_request_due(
        &self,
        spec: &ChainSpec,
        request: Request,
        time: (Height, u64),
    ) -> Option<bool> {
        let (height, timestamp_ms) = request.time;
        let restart_heights = spec.restarts().iter().map(|signed| signed.restart.height);
        let restart_height = restart_heights.filter(|&height| height < time.0).max();
        let delay_ms = self.controllers.as_ref()?.recovery_delay_ms;
        let block_count = time.0.0.saturating_sub(height.0 + u64::from(MAX_INCLUSION_DELAY_BLOCKS));
        let is_due = block_count * u64::from(spec.parameters().block_interval_ms) >= delay_ms
            && time.1 >= timestamp_ms + compute_inclusion_delay_ms(spec.parameters()) + delay_ms;
        (height >= self.term_height && Some(height) > restart_height).then_some(is_due)
    }

    /// Executes the permitted `change` of `authority` at `time`.
    pub(super) fn execute_change(
        &self,
        spec: &ChainSpec,
        authority: &mut AuthorityValue,
        change: &AccountChange,
        time: (Height, u64),
    ) -> Outcome {
        match change {
            AccountChange::SetKeys(keys) => authority.keys = keys.clone(),
            AccountChange::Freeze => authority.is_frozen = true,
            AccountChange::Unfreeze => (authority.is_frozen, authority.request) = (false, None),
            AccountChange::Close => authority.is_closed = true,
            AccountChange::Reopen => authority.is_closed = false,
            AccountChange::RequestRecovery(_) if !authority.is_frozen => {
                return Outcome::Declined(DeclineReason::AccountNotFrozen);
            }
            AccountChange::RequestRecovery(keys) => {
                authority.request = Some(Request { key_set_id: keys.compute_id(), time });
            }
            AccountChange::CompleteRecovery(keys) => {
                let request = authority.request.filter(|one| one.key_set_id == keys.compute_id());
                match request.and_then(|request| self.is_request_due(spec, request, time)) {
                    None => return Outcome::Declined(DeclineReason::RecoveryNotRequested),
                    Some(false) => return Outcome::Declined(DeclineReason::RecoveryNotDue),
                    Some(true) => {}
                }
                authority.keys = keys.clone();
                if authority.held.is_empty() && authority.holds.is_empty() {
                    (authority.is_frozen, authority.request) = (false, None);
                }
            }
        }
        Outcome::Applied
    }
}
