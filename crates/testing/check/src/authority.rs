//! The keys, sequence numbers and statuses of one shard's accounts. They are known only in a replay
//! from height 1.

use rustc_hash::FxHashMap;
use serde::Deserialize;

use crate::{
    network::Genesis,
    replay::{ReplayContext, Transaction},
    report::require,
    transfer::Execution,
    values::{
        Account, AccountChange, ChangeKind, DeclineReason, Hash, Height, KeySet, OperationType,
        TransactionId,
    },
};

const MAX_INCLUSION_DELAY_BLOCKS: u64 = 2;
const MAX_APPROVAL_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;

/// The fields of an account read that the model determines.
#[derive(Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct AuthorityRead {
    /// Present if the account has several keys.
    pub keys: Option<KeySet>,
    pub sequence: u64,
    pub is_frozen: bool,
    pub is_closed: bool,
    pub recovery: Option<Recovery>,
}

/// A chunk can complete the recovery once its parent block has reached both values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Recovery {
    due_height: Height,
    due_time_ms: u64,
}

#[derive(Default)]
struct Authority {
    /// `None` is one key that the model does not know.
    keys: Option<KeySet>,
    sequence: u64,
    is_frozen: bool,
    is_closed: bool,
    /// The execution height of the request, its keys, and when it is due.
    request: Option<(Height, KeySet, Recovery)>,
}

impl Authority {
    /// New controllers cancel the requests of earlier ones.
    fn find_request(&self, genesis: &Genesis) -> Option<(&KeySet, Recovery)> {
        let (height, keys, recovery) = self.request.as_ref()?;
        (*height >= genesis.controllers.as_ref()?.first_height).then_some((keys, *recovery))
    }
}

pub struct AuthorityModel<'a> {
    context: &'a ReplayContext<'a>,
    shard: usize,
    /// Only the accounts that differ from the default.
    authorities: FxHashMap<Account, Authority>,
}

impl<'a> AuthorityModel<'a> {
    /// Returns `None` unless the replay starts at height 1.
    pub fn new(context: &'a ReplayContext<'a>, shard: usize) -> Option<Self> {
        let model = Self { context, shard, authorities: FxHashMap::default() };
        (*context.chain.heights.start() == 1).then_some(model)
    }

    fn get_genesis(&self, height: Height) -> &'a Genesis {
        self.context.epochs.get_genesis(self.context.epochs.get_epoch(height))
    }

    pub fn is_frozen(&self, account: Account) -> bool {
        self.authorities.get(&account).is_some_and(|authority| authority.is_frozen)
    }

    pub fn is_controller(&self, account: Account, height: Height) -> bool {
        self.get_genesis(height).controllers.iter().any(|one| one.accounts.contains(&account))
    }

    /// Returns whether a chunk of `height` can complete the recovery of `account`, or `None` without a request.
    pub fn is_recovery_due(&self, account: Account, height: Height) -> Option<bool> {
        let genesis = self.get_genesis(height);
        let authority =
            self.authorities.get(&account).filter(|_| !genesis.is_system_account(account))?;
        let (_, due) = authority.find_request(genesis)?;
        let timestamp_ms = self.context.chain.get_timestamp_ms(height - 1).unwrap_or(0);
        Some(height > due.due_height && timestamp_ms >= due.due_time_ms)
    }

    /// `public_key` is absent from some histories.
    pub fn check_read(
        &self,
        account: Account,
        height: Height,
        public_key: Option<Hash>,
        actual: &AuthorityRead,
    ) {
        let (genesis, default) = (self.get_genesis(height), Authority::default());
        let authority = self.authorities.get(&account).unwrap_or(&default);
        let single_key = authority.keys.as_ref().and_then(KeySet::find_single_key);
        let expected = AuthorityRead {
            keys: authority.keys.clone().filter(|_| single_key.is_none()),
            sequence: authority.sequence,
            is_frozen: authority.is_frozen,
            is_closed: authority.is_closed,
            recovery: authority
                .find_request(genesis)
                .filter(|_| !genesis.is_system_account(account))
                .map(|request| request.1),
        };
        require!(
            self.context.report,
            P5,
            *actual == expected
                && public_key.zip(single_key).is_none_or(|(left, right)| left == right),
            "{account} was read with {actual:?} and {public_key:?} at height {height}, expected {expected:?} and {single_key:?}"
        );
    }

    /// Checks that `transaction` was authorized at `height`, its execution height, and uses its sequence number.
    pub fn authorize_transaction(
        &mut self,
        id: TransactionId,
        transaction: &Transaction,
        height: Height,
    ) {
        let ReplayContext { chain, report, .. } = self.context;
        let Transaction { from, sequence, valid_until_ms, ref operation, ref signatures, .. } =
            *transaction;
        let is_frozen = self.is_frozen(from);
        require!(
            report,
            P6,
            !is_frozen,
            "{id:?} executed at height {height}, but its sender is frozen"
        );
        for account in operation.legs.iter().flatten().map(|leg| leg.from).chain([from]) {
            let keys = self.authorities.get(&account).and_then(|authority| authority.keys.as_ref());
            let threshold = keys.map_or(1, |keys| keys.threshold);
            let signature_count = match signatures.is_empty() {
                true => usize::from(account == from),
                false => signatures.iter().filter(|one| one.account == account).count(),
            };
            require!(
                report,
                P6,
                signature_count == threshold,
                "{id:?} has {signature_count} signatures of {account}, whose threshold is {threshold}"
            );
        }
        if let Some(number) = sequence {
            let expected = &mut self.authorities.entry(from).or_default().sequence;
            require!(
                report,
                P4,
                number == *expected,
                "{id:?} has sequence {number}, expected {expected}"
            );
            *expected += 1;
            let timestamp_ms = chain.get_timestamp_ms(height - 1);
            let lifetime_ms =
                valid_until_ms.zip(timestamp_ms).and_then(|(end, start)| end.checked_sub(start));
            require!(
                report,
                P6,
                timestamp_ms.is_none()
                    || lifetime_ms.is_some_and(|ms| ms <= MAX_APPROVAL_LIFETIME_MS),
                "{id:?} has valid_until_ms {valid_until_ms:?}, and parent_timestamp_ms {timestamp_ms:?}"
            );
        }
        if operation.r#type == OperationType::RotateKey {
            self.authorities.entry(from).or_default().keys = None;
        }
    }

    /// Checks the sender's role and the outcome of `change`, and applies it. `has_holds` is of its account.
    pub fn apply_change(
        &mut self,
        id: TransactionId,
        change: &AccountChange,
        execution: Execution,
        has_holds: bool,
    ) {
        let ReplayContext { chain, report, .. } = self.context;
        let height = chain.get_execution_height(self.shard, execution.height);
        let genesis = self.get_genesis(height);
        let AccountChange { account, kind, ref keys } = *change;
        let shard_count = genesis.shards.len();
        require!(
            report,
            P6,
            account.get_shard(shard_count) == self.shard && is_permitted(genesis, id.from, change),
            "{id:?} executed {change:?} at height {height}, but its sender lacks the role"
        );
        let is_unknown = execution.decline_reason == Some(DeclineReason::UnknownAccount);
        let account_count = chain.get_account_count_before(self.shard, height);
        // Whether an account that this chunk opens exists already depends on the order in the chunk.
        let may_be_unknown =
            account_count.is_none_or(|count| account.get_leaf_index(shard_count) >= count);
        let timestamp_ms = chain.get_timestamp_ms(height - 1).unwrap_or(0);
        let authority = self.authorities.entry(account).or_default();
        let expected = match (kind, authority.find_request(genesis)) {
            _ if is_unknown && may_be_unknown => execution.decline_reason,
            (ChangeKind::RequestRecovery, _) if !authority.is_frozen => {
                Some(DeclineReason::AccountNotFrozen)
            }
            (ChangeKind::CompleteRecovery, Some((requested, due)))
                if keys.as_ref() == Some(requested) =>
            {
                (height <= due.due_height || timestamp_ms < due.due_time_ms)
                    .then_some(DeclineReason::RecoveryNotDue)
            }
            (ChangeKind::CompleteRecovery, _) => Some(DeclineReason::RecoveryNotRequested),
            _ => None,
        };
        require!(
            report,
            P6,
            execution.decline_reason == expected,
            "{id:?} with {change:?} has {execution:?}, expected decline_reason {expected:?}"
        );
        if execution.decline_reason.is_some() {
            return;
        }
        match kind {
            ChangeKind::SetKeys => authority.keys.clone_from(keys),
            ChangeKind::Freeze => authority.is_frozen = true,
            ChangeKind::Unfreeze => (authority.is_frozen, authority.request) = (false, None),
            ChangeKind::RequestRecovery => {
                let recovery = compute_recovery(genesis, height, timestamp_ms);
                authority.request = keys.clone().map(|keys| (height, keys, recovery));
            }
            ChangeKind::CompleteRecovery if has_holds => authority.keys.clone_from(keys),
            ChangeKind::CompleteRecovery => {
                (authority.keys, authority.is_frozen, authority.request) =
                    (keys.clone(), false, None);
            }
            ChangeKind::Close | ChangeKind::Reopen => {
                authority.is_closed = kind == ChangeKind::Close
            }
        }
    }
}

fn is_permitted(genesis: &Genesis, from: Account, change: &AccountChange) -> bool {
    let is_owner = from == change.account;
    let is_controller =
        genesis.controllers.as_ref().is_some_and(|one| one.accounts.contains(&from));
    let has_status = !genesis.is_system_account(change.account);
    match change.kind {
        ChangeKind::SetKeys => is_owner,
        ChangeKind::Close => has_status && (is_owner || is_controller),
        ChangeKind::Reopen => is_owner || is_controller,
        ChangeKind::Unfreeze => is_controller,
        _ => has_status && is_controller,
    }
}

/// Returns when a request is due that executes at `height`, after a block with `timestamp_ms`.
fn compute_recovery(genesis: &Genesis, height: Height, timestamp_ms: u64) -> Recovery {
    let delay_ms = genesis.controllers.as_ref().map_or(0, |one| one.recovery_delay_ms);
    let delay_blocks = delay_ms.div_ceil(genesis.parameters.block_interval_ms.into());
    Recovery {
        due_height: height - 1 + MAX_INCLUSION_DELAY_BLOCKS + delay_blocks,
        due_time_ms: timestamp_ms + genesis.parameters.get_inclusion_delay_ms() + delay_ms,
    }
}
