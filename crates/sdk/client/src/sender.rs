//! Senders, and the preparation of their transactions with payment ids.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    sync::Arc,
    time::Duration,
};

use basalt_api::{
    AccountResponse, PaymentKey, compute_min_signing_height, has_window_ended, list_new_keys,
    select_registrar,
};
use basalt_runtime::{MAX_PAYMENT_ID_LEAD_MS, TransactionError, validate_feature, validate_sender};
use basalt_types::{
    AccountId, Block, Feature, Height, KeySet, MIN_EXPIRY_BLOCKS, Operation, PaymentId, ProvenKey,
    PublicKey, ReplayKey, ShardId, Signature, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Client, ClientError, FailureCause, NodeError, PaymentStatus, Rejection, Signer, Verdict,
    client::HEDGE_DELAY, deadline::apply_deadline, declare_new_id, head::get_local_time_ms,
    lookup::check_decided, verdict::take_new_id,
};

/// A generated id's creation time is at most this far after the latest verified block.
const MAX_CLOCK_LEAD_MS: u64 = 5000;

/// [`KeyChecks`] forgets all accounts when it has this many.
const MAX_CHECKED_KEYS: usize = 65_536;

/// An account with its signing keys. Any number of tasks and processes may send from one account.
#[derive(Clone)]
pub struct Sender {
    account: AccountId,
    /// The account's `public_key` if `signers` belong to it.
    pub(crate) public_key: PublicKey,
    /// What its signatures [cover](basalt_types::bind_digest).
    pub(crate) key_set_id: Option<PublicKey>,
    /// Each with its `key_index`.
    pub(crate) signers: Arc<[(u8, Arc<dyn Signer>)]>,
    pub(crate) cosigners: Arc<[Sender]>,
    key_proofs: Arc<HashMap<PublicKey, Signature>>,
}

impl fmt::Debug for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Sender({}, public_key={})", self.account, self.public_key)
    }
}

/// Decides when a sender's key is compared with its account before signing: at its first use, after
/// a sign that it was replaced, and otherwise for one payment in each interval, which bounds the
/// cost for a client of many senders.
#[derive(Default)]
pub(crate) struct KeyChecks {
    keys: Mutex<HashMap<AccountId, PublicKey>>,
    repeated_at: Mutex<Option<Instant>>,
}

impl KeyChecks {
    fn start_check(&self, sender: &Sender, interval: Duration) -> bool {
        let is_known = self.keys.lock().get(&sender.account) == Some(&sender.public_key);
        let mut repeated_at = self.repeated_at.lock();
        let is_due = !is_known || repeated_at.is_none_or(|time| time.elapsed() >= interval);
        // Concurrent payments do not wait for the repeated check of a key that was right.
        if is_due && (is_known || repeated_at.is_none()) {
            *repeated_at = Some(Instant::now());
        }
        is_due
    }

    fn add_sender(&self, sender: &Sender) {
        let mut keys = self.keys.lock();
        if keys.len() >= MAX_CHECKED_KEYS {
            keys.clear();
        }
        keys.insert(sender.account, sender.public_key);
    }

    /// Calls [`Self::remove_account`] for any account whose keys or status `operation` changes.
    pub fn remove_changed_account(&self, from: AccountId, operation: &Operation) {
        match *operation {
            Operation::RotateKey { .. } => self.remove_account(from),
            Operation::ChangeAccount { account, .. } => self.remove_account(account),
            _ => {}
        }
    }

    /// Makes the next payment of `account` read it before signing.
    pub fn remove_account(&self, account: AccountId) {
        self.keys.lock().remove(&account);
    }
}

/// A transaction whose outcome can be proved later. Persist it before submitting it, unless its
/// payment id is stored elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The fields to sign, which determine the transaction id.
    pub transaction: Transaction,
    /// A height that was finalized before the transaction was created.
    pub created_after: Height,
}

impl Sender {
    /// Creates a sender. `signer` is a [`basalt_types::SecretKey`] or any other [`Signer`].
    pub fn new(account: AccountId, signer: impl Signer + 'static) -> Self {
        let keys = KeySet::from(signer.get_public_key());
        Self::from_key_set(account, &keys, [Arc::new(signer) as Arc<dyn Signer>])
            .expect("the set has exactly that key")
    }

    /// Creates the sender of an account with several `keys`. It signs with the first `signers` that
    /// reach the threshold, and fails if there are too few or one is not in the set.
    pub fn from_key_set(
        account: AccountId,
        keys: &KeySet,
        signers: impl IntoIterator<Item = Arc<dyn Signer>>,
    ) -> Result<Self, Rejection> {
        let signers = Vec::from_iter(signers);
        let selected =
            Self::select_keys(account, keys, signers.iter().map(|signer| signer.get_public_key()))?;
        let indexed = Vec::from_iter(
            selected
                .into_iter()
                .map(|(key_index, position)| (key_index, signers[position].clone())),
        );
        let (cosigners, key_proofs) = Default::default();
        Ok(Self {
            account,
            public_key: keys.compute_id(),
            key_set_id: keys.find_covered_id(),
            signers: indexed.into(),
            cosigners,
            key_proofs,
        })
    }

    /// Returns the sender of another `account` with the same keys, such as a member of the same group.
    pub fn with_account(&self, account: AccountId) -> Self {
        Self { account, ..self.clone() }
    }

    /// Returns the position in `public_keys` of each key that signs for `account`, by `key_index`.
    pub fn select_keys(
        account: AccountId,
        keys: &KeySet,
        public_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Result<BTreeMap<u8, usize>, Rejection> {
        let (mut selected, threshold) = (BTreeMap::new(), keys.threshold());
        for (position, public_key) in public_keys.into_iter().enumerate() {
            let key_index = keys
                .find_key_index(public_key)
                .ok_or(Rejection::UnlistedKey { account, public_key })?;
            if selected.len() < threshold.into() {
                selected.insert(key_index, position);
            }
        }
        if selected.len() < threshold.into() {
            return Err(Rejection::TooFewKeys { account, key_count: selected.len(), threshold });
        }
        Ok(selected)
    }

    /// Returns a copy that also signs for each of `cosigners` that a transaction debits. A co-signer
    /// whose keys are elsewhere uses [`Client::cosign_order`].
    pub fn with_cosigners(&self, cosigners: impl IntoIterator<Item = Sender>) -> Self {
        Self { cosigners: cosigners.into_iter().collect(), ..self.clone() }
    }

    /// Returns a copy that can give `keys` to an account. It cannot with any other.
    pub fn with_new_keys(&self, keys: impl IntoIterator<Item = ProvenKey>) -> Self {
        let proofs = keys.into_iter().map(|key| (key.public_key(), key.proof()));
        Self { key_proofs: Arc::new(proofs.collect()), ..self.clone() }
    }

    /// Returns the proof of each key that `operation` introduces.
    pub(crate) fn list_key_proofs(
        &self,
        operation: &Operation,
    ) -> Result<Vec<Signature>, Rejection> {
        let cause = "public_key has no proof of possession, so it may be a secret key; pass its \
            ProvenKey to Sender::with_new_keys";
        let proofs = list_new_keys(operation).iter().map(|key| self.key_proofs.get(key).copied());
        proofs.collect::<Option<_>>().ok_or_else(|| Rejection::InvalidOperation(cause.to_owned()))
    }

    /// The sending account.
    pub fn account(&self) -> AccountId {
        self.account
    }

    fn check_account(&self, state: Option<AccountResponse>) -> Result<AccountResponse, Rejection> {
        let account = self.account;
        let state = state.ok_or(Rejection::UnknownSender { account })?;
        let (public_key, expected) = (self.public_key, state.public_key);
        if public_key != expected {
            if let Some(keys) = &state.keys {
                Self::select_keys(
                    account,
                    keys,
                    self.signers.iter().map(|(_, signer)| signer.get_public_key()),
                )?;
            }
            return Err(Rejection::WrongKey { account, public_key, expected });
        }
        if state.is_frozen {
            return Err(Rejection::FrozenSender { account });
        }
        Ok(state)
    }
}

/// Returns `payment_id` with the last two bytes that [select](select_registrar) `shard`.
pub(crate) fn pin_opening_id(mut payment_id: PaymentId, shard: ShardId) -> PaymentId {
    payment_id.0[14..].copy_from_slice(&shard.0.to_be_bytes());
    payment_id
}

fn find_executed(statuses: &[PaymentStatus]) -> Option<usize> {
    statuses.iter().position(|status| matches!(status, PaymentStatus::Executed(_)))
}

impl Client {
    /// Returns the sender of `account` with `signers`, which may be one key or some of several.
    ///
    /// It does not fail if they cannot sign, because a repeat must still get its first outcome. The call
    /// that signs then names the cause.
    pub async fn create_sender(
        &self,
        account: AccountId,
        signers: Vec<Arc<dyn Signer>>,
    ) -> Result<Sender, ClientError> {
        let build_sender = |state: &Option<AccountResponse>| {
            Sender::from_key_set(account, &state.as_ref()?.get_key_set(), signers.clone()).ok()
        };
        self.get_recent_height().await?;
        // Only a mismatch needs the read barrier.
        if let Some(sender) = build_sender(&self.get_recent_authority(account).await?) {
            return Ok(sender);
        }
        if let Some(sender) = build_sender(&self.get_authority(account).await?) {
            return Ok(sender);
        }
        let public_keys = BTreeSet::from_iter(signers.iter().map(|signer| signer.get_public_key()));
        let own_keys = KeySet::new(public_keys.len() as u8, public_keys);
        let own_keys = own_keys.map_err(|error| Rejection::InvalidOperation(error.to_string()))?;
        Ok(Sender::from_key_set(account, &own_keys, signers)?)
    }

    /// Returns the proved account of `sender` after checking that the sender can sign for it.
    pub async fn get_sender_account(
        &self,
        sender: &Sender,
    ) -> Result<AccountResponse, ClientError> {
        let result = sender.check_account(self.get_authority(sender.account).await?);
        Ok(result.inspect_err(|_| self.key_checks.remove_account(sender.account))?)
    }

    /// Gives each of `operations` a new payment id and an expiry height. It submits nothing.
    pub async fn prepare_attempts(
        &self,
        sender: &Sender,
        operations: Vec<Operation>,
    ) -> Result<Vec<Attempt>, ClientError> {
        let from = sender.account;
        for operation in &operations {
            self.validate_operation(from, operation).await?;
        }
        self.refresh_for_signing(sender, &operations).await?;
        for operation in &operations {
            self.check_roles(from, operation).await?;
        }
        let build_attempt = |operation| {
            self.build_attempt(from, self.generate_operation_id(from, &operation), operation)
        };
        Ok(operations.into_iter().map(build_attempt).collect())
    }

    /// Prepares an attempt with the caller's `payment_id`. Of all attempts with one sender and
    /// id, from any process, at most one executes, and each returns that one's outcome. An opening
    /// comes from the registrar account that has used the id, or else from the one that it selects.
    ///
    /// It rejects the payment only if no earlier call can have an effect. Otherwise the submission
    /// of the attempt decides, or for an expired id a wait for the attempts of its successors.
    pub async fn prepare_payment(
        &self,
        sender: &Sender,
        payment_id: PaymentId,
        operation: Operation,
    ) -> Result<Attempt, ClientError> {
        let is_new = take_new_id(payment_id);
        self.validate_operation(sender.account, &operation).await?;
        let (from, result) = apply_deadline(self.options.read_timeout, async {
            let used_id = (!is_new).then_some(payment_id);
            let sender = &self.select_order_sender(sender, used_id, &operation).await?;
            let result = self.build_checked_attempt(sender, payment_id, &operation).await;
            Ok::<_, ClientError>((self.select_sender(sender, payment_id, &operation), result))
        })
        .await?;
        let rejection = match result {
            Err(ClientError::Rejected(rejection)) if !is_new => rejection,
            result => return result,
        };
        // No submission under an expired id would decide its successors.
        let is_expired = matches!(rejection, Rejection::PaymentIdExpired { .. });
        let (cause, timeout) = match rejection.get_cause() {
            cause if is_expired => (cause, self.options.transaction_timeout),
            FailureCause::Refused => (FailureCause::Undetermined, self.options.read_timeout),
            cause => (cause, self.options.read_timeout),
        };
        let key = PaymentKey { from, payment_id };
        let decision = self.decide_order(key, operation.find_deadline_ms(), cause, None);
        match apply_deadline(timeout, decision).await? {
            Verdict::NoEffect => Err(rejection.into()),
            Verdict::Executed(receipt) => {
                let payment_id = receipt.payment_id.unwrap_or(payment_id);
                Ok(self.build_attempt(receipt.id.from, payment_id, operation))
            }
            Verdict::Unknown(reason) if is_expired => {
                let attempt = self.build_attempt(from, payment_id, operation);
                Err(self.build_unknown(&attempt, None, reason))
            }
            Verdict::Unknown(_) => Ok(self.build_attempt(from, payment_id, operation)),
        }
    }

    /// Returns the account that sends `operation`. The id of an opening selects its registrar account.
    fn select_sender(
        &self,
        sender: &Sender,
        payment_id: PaymentId,
        operation: &Operation,
    ) -> AccountId {
        match operation {
            Operation::OpenAccount { .. } => select_registrar(&self.spec, payment_id),
            _ => sender.account,
        }
    }

    /// Like [`Self::prepare_payment`], but a rejection says nothing about earlier calls.
    pub(crate) async fn build_checked_attempt(
        &self,
        sender: &Sender,
        payment_id: PaymentId,
        operation: &Operation,
    ) -> Result<Attempt, ClientError> {
        self.validate_operation(sender.account, operation).await?;
        apply_deadline(self.options.read_timeout, async {
            let from = self.select_sender(sender, payment_id, operation);
            if matches!(operation, Operation::OpenAccount { .. })
                && let Some(registrar) = self.find_used_registrar(from, payment_id).await?
            {
                return Ok(self.build_attempt(registrar, payment_id, operation.clone()));
            }
            self.refresh_for_signing(sender, std::slice::from_ref(operation)).await?;
            self.check_roles(from, operation).await?;
            self.check_supplied_id(payment_id).await?;
            Ok(self.build_attempt(from, payment_id, operation.clone()))
        })
        .await
    }

    /// Prepares an attempt like [`Self::prepare_payment`], or with a new id. `expiry_blocks`
    /// replaces the client's option, and has the same cap.
    pub async fn prepare_attempt(
        &self,
        sender: &Sender,
        payment_id: Option<PaymentId>,
        operation: Operation,
        expiry_blocks: Option<u32>,
    ) -> Result<Attempt, ClientError> {
        let mut attempt = match payment_id {
            Some(payment_id) => self.prepare_payment(sender, payment_id, operation).await?,
            None => self.prepare_attempts(sender, vec![operation]).await?.remove(0),
        };
        attempt.transaction.expiry_height =
            self.draw_expiry_height(attempt.created_after, expiry_blocks);
        Ok(attempt)
    }

    /// Returns the height `expiry_blocks` above a recent head, limited by the chain's
    /// `max_expiry_blocks`. `None` selects the client's option.
    pub async fn choose_expiry_height(
        &self,
        expiry_blocks: Option<u32>,
    ) -> Result<Height, ClientError> {
        let height = self.get_recent_height().await?;
        Ok(height.saturating_add(self.limit_expiry_blocks(expiry_blocks).into()))
    }

    fn limit_expiry_blocks(&self, expiry_blocks: Option<u32>) -> u32 {
        let default = self.options.expiry_blocks.min(self.get_max_attempt_blocks());
        expiry_blocks.unwrap_or(default).min(self.spec.parameters().max_expiry_blocks)
    }

    /// Returns the longest lifetime of a prepared attempt, for which a refused repeat must wait.
    pub(crate) fn get_max_attempt_blocks(&self) -> u32 {
        (self.spec.parameters().max_expiry_blocks / 2).max(MIN_EXPIRY_BLOCKS)
    }

    /// With random expiries, processes that race for one id can usually tell which of them won.
    pub(crate) fn draw_expiry_height(&self, height: Height, expiry_blocks: Option<u32>) -> Height {
        let max_lifetime =
            self.limit_expiry_blocks(expiry_blocks).min(self.get_max_attempt_blocks());
        height.saturating_add((max_lifetime - rand::random_range(0..=max_lifetime / 3)).into())
    }

    /// Returns whether release 0.2.0 may have used `payment_id`. Only that release sent an opening
    /// from a registrar account that its id does not select, so a later id needs only one shard.
    pub(crate) async fn may_precede_upgrade(
        &self,
        payment_id: PaymentId,
    ) -> Result<bool, ClientError> {
        if self.spec.genesis().version.has(Feature::RegistrarSelection) {
            return Ok(false);
        }
        let head = &self.get_block(self.get_head_height().await?).await?.header;
        let height =
            compute_min_signing_height(&self.spec, payment_id, head.height, head.timestamp_ms);
        let is_upgraded = |block: Arc<Block>| block.header.version.has(Feature::RegistrarSelection);
        Ok(height == Height(0) || !self.get_block(height).await.is_ok_and(is_upgraded))
    }

    /// Returns the registrar account that has used `payment_id`, preferring `from`.
    async fn find_used_registrar(
        &self,
        from: AccountId,
        payment_id: PaymentId,
    ) -> Result<Option<AccountId>, ClientError> {
        if !self.may_precede_upgrade(payment_id).await? {
            return Ok(None);
        }
        let registrars =
            self.spec.iter_shards().map(|shard| self.spec.get_registrar_account(shard));
        let mut keys = Vec::from_iter(registrars.map(|from| PaymentKey { from, payment_id }));
        keys.sort_by_key(|key| key.from != from);
        let statuses = self.fetch_payment_group(&keys).await?;
        let index = find_executed(&statuses);
        if index.is_none() {
            check_decided(&statuses, payment_id)?;
        }
        Ok(index.map(|index| keys[index].from))
    }

    /// Refuses an id that selects a registrar account other than `from`, or that another has used.
    pub(crate) async fn check_opening_ids(
        &self,
        from: AccountId,
        payment_ids: &[PaymentId],
    ) -> Result<(), ClientError> {
        let reject = |cause| Err(Rejection::InvalidOperation(cause).into());
        for &id in payment_ids {
            let expected = select_registrar(&self.spec, id);
            if expected != from {
                return reject(format!("an opening with id {id} must come from {expected}"));
            }
        }
        match payment_ids.iter().min() {
            Some(&oldest_id) if self.may_precede_upgrade(oldest_id).await? => {}
            _ => return Ok(()),
        }
        for shard in self.spec.iter_shards().filter(|&shard| shard != self.spec.get_shard(from)) {
            let registrar = self.spec.get_registrar_account(shard);
            let statuses = self.fetch_payments(registrar, payment_ids).await?;
            if let Some(index) = find_executed(&statuses) {
                let id = payment_ids[index];
                return reject(format!(
                    "registrar account {registrar} has used id {id}; execute_payment returns its \
                     outcome"
                ));
            }
            let mut pairs = statuses.chunks(1).zip(payment_ids);
            pairs.try_for_each(|(status, &id)| check_decided(status, id))?;
        }
        Ok(())
    }

    /// Like [`Self::check_creation_time`], but also fails while blocks finalize with a time that is
    /// too early for the id. That is no rejection: the chain holds its time after a long outage.
    async fn check_supplied_id(&self, payment_id: PaymentId) -> Result<(), ClientError> {
        self.check_creation_time(payment_id)?;
        let is_early = || {
            payment_id.get_created_ms() > self.get_verified_timestamp_ms() + MAX_PAYMENT_ID_LEAD_MS
        };
        if is_early()
            && self.wait_for_height(self.get_verified_height().next()).await.is_ok()
            && is_early()
        {
            return Err(ClientError::from_several_nodes(NodeError::Transport(format!(
                "the chain's time is over 5 minutes before that of payment id {payment_id}; repeat \
                 the call with this id once the chain has resumed, and check the local clock"
            ))));
        }
        Ok(())
    }

    /// Reads a recent head, without a read barrier.
    ///
    /// Once per `max_staleness`, each signing account is read at the same time, and is not required.
    /// It reveals a wrong or replaced key before anything is signed; afterward, only the expiry
    /// proves that the signature has no effect.
    async fn refresh_for_signing(
        &self,
        sender: &Sender,
        operations: &[Operation],
    ) -> Result<(), ClientError> {
        let is_debited = |account| {
            let legs = operations
                .iter()
                .filter(|one| !matches!(one, Operation::Settle(_)))
                .filter_map(Operation::find_legs);
            legs.flat_map(|legs| legs.iter()).any(|leg| leg.from == account)
        };
        let cosigners = sender.cosigners.iter().filter(|one| is_debited(one.account));
        try_join_all([sender].into_iter().chain(cosigners).map(|one| self.refresh_signer(one)))
            .await
            .map(drop)
    }

    async fn refresh_signer(&self, sender: &Sender) -> Result<(), ClientError> {
        let is_check_due = self.key_checks.start_check(sender, self.options.max_staleness);
        let is_key_suspect = async {
            is_check_due
                && apply_deadline(HEDGE_DELAY, self.get_recent_authority(sender.account))
                    .await
                    .is_ok_and(|state| sender.check_account(state).is_err())
        };
        apply_deadline(self.options.read_timeout, async {
            let (height, is_key_suspect) = tokio::join!(self.get_recent_height(), is_key_suspect);
            height?;
            if is_key_suspect {
                self.get_sender_account(sender).await?;
            }
            if is_check_due {
                self.key_checks.add_sender(sender);
            }
            Ok(())
        })
        .await
    }

    /// Returns a new payment id with the time of a current head, which corrects the local clock. It
    /// fails while the chain is halted or resumes.
    pub async fn create_payment_id(&self) -> Result<PaymentId, ClientError> {
        self.wait_for_current_time().await?;
        let payment_id = self.generate_payment_id();
        declare_new_id(payment_id);
        Ok(payment_id)
    }

    /// Returns a new payment id that selects `shard` for an opening.
    pub async fn create_opening_id(&self, shard: ShardId) -> Result<PaymentId, ClientError> {
        let payment_id = pin_opening_id(self.create_payment_id().await?, shard);
        declare_new_id(payment_id);
        Ok(payment_id)
    }

    /// Returns a random id whose creation time is the local time, corrected by the chain's.
    pub(crate) fn generate_payment_id(&self) -> PaymentId {
        let local_ms = get_local_time_ms();
        let chain_ms = self.get_verified_timestamp_ms();
        PaymentId::new(local_ms.clamp(chain_ms, chain_ms + MAX_CLOCK_LEAD_MS), rand::random())
    }

    /// Returns a new id for `operation`. That of an opening selects the registrar account `from`.
    pub(crate) fn generate_operation_id(
        &self,
        from: AccountId,
        operation: &Operation,
    ) -> PaymentId {
        let payment_id = self.generate_payment_id();
        match operation {
            Operation::OpenAccount { .. } => pin_opening_id(payment_id, self.spec.get_shard(from)),
            _ => payment_id,
        }
    }

    /// Checks that `payment_id` can execute after the latest verified block.
    pub(crate) fn check_creation_time(&self, payment_id: PaymentId) -> Result<(), Rejection> {
        let (created_at_ms, chain_ms) =
            (payment_id.get_created_ms(), self.get_verified_timestamp_ms());
        if has_window_ended(&self.spec, payment_id, chain_ms) {
            return Err(Rejection::PaymentIdExpired { payment_id });
        }
        // The chain's time lags during a halt, so the local clock must agree.
        let local_ms = get_local_time_ms();
        if created_at_ms > chain_ms.max(local_ms) + MAX_PAYMENT_ID_LEAD_MS {
            return Err(Rejection::PaymentIdTooEarly { payment_id });
        }
        Ok(())
    }

    pub(crate) fn build_attempt(
        &self,
        from: AccountId,
        payment_id: PaymentId,
        operation: Operation,
    ) -> Attempt {
        let created_after = self.get_verified_height();
        let (replay_key, expiry_height) =
            (ReplayKey::Payment(payment_id), self.draw_expiry_height(created_after, None));
        Attempt {
            transaction: Transaction { from, replay_key, expiry_height, operation },
            created_after,
        }
    }

    /// Checks that the chain has `feature`. A node's refusal is retryable, because it may be behind.
    pub(crate) async fn check_feature(&self, feature: Option<Feature>) -> Result<(), ClientError> {
        if feature.is_none_or(|feature| self.verifier.proofs.has_feature(feature)) {
            return Ok(());
        }
        let head = self.get_block(self.get_head_height().await?).await?;
        validate_feature(feature, head.header.version)
            .map_err(|error| Rejection::InvalidOperation(error.to_string()).into())
    }

    /// Checks that the chain's version and roles let `from` send `operation`. Only a refusal needs the
    /// read barrier.
    pub(crate) async fn check_roles(
        &self,
        from: AccountId,
        operation: &Operation,
    ) -> Result<(), ClientError> {
        let transaction =
            self.build_attempt(from, self.generate_payment_id(), operation.clone()).transaction;
        self.check_feature(transaction.find_feature()).await?;
        self.check_hold_lifetime(operation)?;
        if !matches!(operation, Operation::ChangeAccount { .. } | Operation::Settle(_)) {
            return Ok(());
        }
        let find_error =
            |height: Height| validate_sender(&self.spec, &transaction, height.next()).err();
        if find_error(self.get_verified_height()).is_some()
            && let Some(error) = find_error(self.get_head_height().await?)
        {
            return Err(Rejection::InvalidOperation(error.to_string()).into());
        }
        Ok(())
    }

    /// Checks the rules that do not depend on the ledger's state.
    pub(crate) async fn validate_operation(
        &self,
        from: AccountId,
        operation: &Operation,
    ) -> Result<(), ClientError> {
        let attempt = self.build_attempt(from, self.generate_payment_id(), operation.clone());
        let validate = || basalt_runtime::validate_transaction(&self.spec, &attempt.transaction);
        let mut result = validate();
        if let Err(TransactionError::UnknownCurrency { .. }) = result {
            // A change may have added it after the client's latest epoch.
            Box::pin(self.fetch_head_height(None)).await?;
            result = validate();
        }
        result.map_err(|error| Rejection::InvalidOperation(error.to_string()).into())
    }
}
