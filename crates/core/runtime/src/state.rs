//! The full state of one shard, and chunk execution on it.

use basalt_trie::{Trie, TrieUpdate, compute_update};
use basalt_types::ed25519::SignatureClaim;
use basalt_types::{
    AccountId, ChainSpec, Chunk, ChunkHeader, ChunkPointer, Hash, ShardId, ShardSummary,
};

use crate::account_page::{AccountPage, PAGE_ACCOUNTS};
use crate::execution::{ChunkInput, Execution, ParentSource, apply_chunk};
use crate::header_rules::validate_previous;
use crate::hold_index::HoldIndex;
use crate::partial_state::{PartialState, find_leaf_index, list_leaf_accesses};
use crate::payments::{ChunkPayments, is_pruning_due};
use crate::signatures::verify_signatures;
use crate::witness::{count_witness_bytes, validate_witness_bytes};
use crate::witness_size::estimate_credit_bytes;
use crate::{
    Account, AccountProof, Authority, ChunkContext, ExecutionError, HeaderError, ParentState,
    PaymentSet,
};

/// Every account of one shard, the trie over them, and the payment set.
#[derive(Clone, PartialEq, Eq)]
pub struct ShardState {
    pub(crate) shard: ShardId,
    pub(crate) last_chunk: ChunkPointer,
    pub(crate) pages: Vec<AccountPage>,
    pub(crate) trie: Trie,
    pub(crate) payments: PaymentSet,
    pub(crate) holds: HoldIndex,
}

impl std::fmt::Debug for ShardState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ShardState(shard={}, {:?})", self.shard, self.summary())
    }
}

/// The changes of one executed chunk, ready for [`ShardState::commit`].
#[derive(Clone, Debug)]
pub struct StateUpdate {
    pub(crate) before: ShardSummary,
    pub(crate) after: ShardSummary,
    pub(crate) state: PartialState,
    /// `None` if the chunk touches no leaf.
    pub(crate) trie_update: Option<TrieUpdate>,
    pub(crate) payments: PaymentSet,
    transaction_hashes: Vec<Hash>,
}

impl StateUpdate {
    /// The hash of each transaction of the chunk.
    pub fn transaction_hashes(&self) -> &[Hash] {
        &self.transaction_hashes
    }

    /// Returns the update of the chunk with `header`, if this one was computed from that chunk's
    /// endorsed form. The inclusion height changes only the pointer to the chunk.
    pub fn into_form(self, header: &ChunkHeader) -> Option<Self> {
        let mut endorsed = header.clone();
        endorsed.remove_delay();
        (endorsed.compute_pointer() == self.after.last_chunk)
            .then(|| Self { after: header.compute_summary(), ..self })
    }
}

impl ShardState {
    /// Builds the genesis state of `shard` from its `accounts` in leaf index order.
    pub fn from_accounts(shard: ShardId, accounts: impl IntoIterator<Item = Account>) -> Self {
        let mut accounts = accounts.into_iter().peekable();
        let (mut pages, mut leaf_hashes) = (Vec::new(), Vec::with_capacity(accounts.size_hint().0));
        while accounts.peek().is_some() {
            let page_accounts = accounts.by_ref().take(PAGE_ACCOUNTS).collect();
            pages.push(AccountPage::new(page_accounts, &mut leaf_hashes));
        }
        Self::from_pages(shard, ChunkPointer::default(), pages, leaf_hashes, PaymentSet::default())
    }

    pub(crate) fn from_pages(
        shard: ShardId,
        last_chunk: ChunkPointer,
        pages: Vec<AccountPage>,
        leaf_hashes: Vec<Hash>,
        payments: PaymentSet,
    ) -> Self {
        let mut holds = HoldIndex::default();
        for (index, account) in (0..).zip(pages.iter().flat_map(|page| page.iter())) {
            holds.update_leaf(index, &[], account.authority.get_open_holds());
        }
        Self { shard, last_chunk, pages, trie: Trie::from_leaves(leaf_hashes), payments, holds }
    }

    /// The shard that this state belongs to.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The payment ids that the shard's senders have used.
    pub fn payments(&self) -> &PaymentSet {
        &self.payments
    }

    /// The state root, account count, latest committed chunk and payment set.
    pub fn summary(&self) -> ShardSummary {
        ShardSummary {
            state_root: self.trie.root(),
            account_count: self.trie.leaf_count(),
            last_chunk: self.last_chunk,
            payments: self.payments.summary(),
            hold_count: self.holds.hold_count(),
        }
    }

    /// Returns the account `id`, or `None` if it is unopened or belongs to another shard.
    pub fn get_account(&self, spec: &ChainSpec, id: AccountId) -> Option<&Account> {
        self.find_leaf_index(spec, id).map(|index| self.get_leaf(index))
    }

    /// Returns the authority of [`Self::get_account`].
    pub fn find_authority(&self, spec: &ChainSpec, id: AccountId) -> Option<&Authority> {
        self.get_account(spec, id).map(|account| &account.authority)
    }

    /// Like [`Self::get_account`], with the proof against the current state root.
    pub fn prove_account(&self, spec: &ChainSpec, id: AccountId) -> Option<AccountProof> {
        let index = self.find_leaf_index(spec, id)?;
        Some(AccountProof {
            account: self.get_leaf(index).clone(),
            path: self.trie.prove(&[index]),
        })
    }

    /// Iterates over all accounts in leaf index order.
    pub fn iter_accounts(&self) -> impl Iterator<Item = &Account> {
        self.pages.iter().flat_map(|page| page.iter())
    }

    pub(crate) fn find_leaf_index(&self, spec: &ChainSpec, id: AccountId) -> Option<u32> {
        find_leaf_index(spec, self.shard, self.trie.leaf_count(), id)
    }

    pub(crate) fn get_leaf(&self, index: u32) -> &Account {
        self.pages[index as usize / PAGE_ACCOUNTS].get(index as usize % PAGE_ACCOUNTS)
    }

    /// Copies the leaves that `input` touches.
    pub(crate) fn extract_partial_state(&self, input: &ChunkInput) -> PartialState {
        ParentState::new(self, None).extract_leaves(list_leaf_accesses(input))
    }

    /// Re-executes `chunk`, which a committee has certified, and compares every derived field.
    ///
    /// Signatures, header-level rules and the existence of recipients on other shards are trusted.
    /// The caller must have authenticated `chunk.header`.
    pub fn execute_certified(
        &self,
        spec: &ChainSpec,
        chunk: &Chunk,
    ) -> Result<StateUpdate, ExecutionError> {
        self.replay_execution(spec, chunk).map(|(update, _)| update)
    }

    /// Like [`Self::execute_certified`], for an untrusted `chunk` that the block after `context` may
    /// include. Execution relies on the header's version and heights, so those are validated first.
    /// It refuses a chunk with so many accounts that their witness would usually be twice the limit.
    /// The update may be committed only once a finalized block has the chunk.
    pub fn execute_includable(
        &self,
        context: &ChunkContext,
        chunk: &Chunk,
    ) -> Result<StateUpdate, ExecutionError> {
        let (mut header, expected) = (chunk.header.clone(), context.ledger.height().next());
        let error = HeaderError::Height { actual: header.height, expected };
        header.set_inclusion_height(expected).ok_or(error)?;
        context.ledger.validate_header(&context.spec, &header)?;
        let input = self.build_certified_input(&context.spec, chunk)?;
        // The work grows with the accounts, which an invented body names without their paths.
        let leaf_count = list_leaf_accesses(&input).len();
        let usual_bytes = leaf_count * estimate_credit_bytes(self.trie.leaf_count(), leaf_count);
        validate_witness_bytes(context, usual_bytes / 2)?;
        self.execute_certified(&context.spec, chunk)
    }

    /// Like [`Self::execute_certified`], and also returns the unverified signatures.
    pub fn replay_execution(
        &self,
        spec: &ChainSpec,
        chunk: &Chunk,
    ) -> Result<(StateUpdate, Vec<SignatureClaim>), ExecutionError> {
        let input = self.build_certified_input(spec, chunk)?;
        let partial_state = self.extract_partial_state(&input);
        let proof = self.trie.prove(&partial_state.list_indexes());
        let payments = ChunkPayments::new(&input, self.payments.create_view());
        self.execute_chunk(&input, partial_state, payments, &proof, chunk)
    }

    /// Re-executes `chunk` on top of `context`, that of its execution height, and checks every rule
    /// of that height, signatures included.
    ///
    /// A chunk has no receipt proofs, so only the ids, order and credit counts of incoming batches
    /// are checked. The caller compares their contents with [`crate::derive_batches`].
    pub fn audit_chunk(
        &self,
        context: &ChunkContext,
        chunk: &Chunk,
    ) -> Result<StateUpdate, ExecutionError> {
        let (update, signature_claims) = self.audit_execution(context, chunk)?;
        verify_signatures(&signature_claims, &[])?;
        Ok(update)
    }

    /// Like [`Self::audit_chunk`], but the caller must verify the returned signatures, which it can
    /// do on other threads.
    pub fn audit_execution(
        &self,
        context: &ChunkContext,
        chunk: &Chunk,
    ) -> Result<(StateUpdate, Vec<SignatureClaim>), ExecutionError> {
        let mut header = chunk.header.clone();
        header.remove_delay();
        context.ledger.validate_header(&context.spec, &header)?;
        if chunk.header.same_block_credits.is_some() {
            let mut fallback = chunk.clone();
            fallback.drop_same_block_credits();
            let (_, signature_claims) = self.audit_execution(context, &fallback)?;
            return Ok((self.execute_certified(&context.spec, chunk)?, signature_claims));
        }
        let input = ChunkInput {
            parent_hash: context.parent_hash,
            parent_timestamp_ms: context.parent_timestamp_ms,
            parent: ParentSource::Ledger(&context.ledger),
            resume_height: context.ledger.get_resume_height(&context.spec, self.shard),
            ..self.build_certified_input(&context.spec, chunk)?
        };
        let partial_state = self.extract_partial_state(&input);
        let inbox = context.ledger.get_inbox(self.shard);
        let proof = self.trie.prove(&partial_state.list_indexes());
        let mut payments = ChunkPayments::new(&input, self.payments.create_view());
        let payment_proof = payments.build_proof()?;
        let witness_bytes =
            count_witness_bytes(&input, &inbox, &partial_state, proof.len(), &payment_proof)?;
        validate_witness_bytes(context, witness_bytes)?;
        self.execute_chunk(&input, partial_state, payments, &proof, chunk)
    }

    fn execute_chunk(
        &self,
        input: &ChunkInput,
        partial_state: PartialState,
        mut payments: ChunkPayments,
        proof: &[Hash],
        chunk: &Chunk,
    ) -> Result<(StateUpdate, Vec<SignatureClaim>), ExecutionError> {
        let mut trie_update = None;
        let execution = apply_chunk(input, partial_state, &mut payments, |leaf_count, leaves| {
            Ok(trie_update.insert(compute_update(leaf_count, leaves, proof)?).root())
        })?;
        execution.validate_results(chunk)?;
        let Execution { header, state, transaction_hashes, signature_claims, .. } = execution;
        let (before, after) = (input.before, header.compute_summary());
        let payments = PaymentSet::from_view(header.payments, &payments.tree, header.height)?;
        let update =
            StateUpdate { before, after, state, trie_update, payments, transaction_hashes };
        Ok((update, signature_claims))
    }

    fn build_certified_input<'a>(
        &self,
        spec: &'a ChainSpec,
        Chunk { header, body }: &'a Chunk,
    ) -> Result<ChunkInput<'a>, HeaderError> {
        if header.shard != self.shard {
            return Err(HeaderError::WrongShard { actual: header.shard, expected: self.shard });
        }
        validate_previous(header.previous, &self.summary())?;
        Ok(ChunkInput {
            spec,
            height: header.get_execution_height(),
            delay_blocks: header.delay_blocks,
            shard: self.shard,
            parent_hash: header.parent_hash,
            parent_timestamp_ms: header.payments.timestamp_ms,
            version: header.version,
            before: self.summary(),
            is_pruning: is_pruning_due(spec, &self.payments.summary())
                && header.payments.unpruned_chunk_count == 0,
            parent: ParentSource::CertifiedBody(body),
            // The committee has checked the shard's own pause, which needs the ledger.
            resume_height: spec.get_resume_height(header.get_execution_height()),
            credit_demands: &header.credit_demands,
            incoming: &body.incoming,
            partial_batch: header.partial_batch.map(|partial| partial.id),
            transactions: &body.transactions,
            same_block_credits: header.same_block_credits.as_ref(),
        })
    }

    /// Writes `update`, without hashing.
    ///
    /// # Panics
    /// If `update` was not computed from the current state.
    pub fn commit(&mut self, update: StateUpdate) {
        assert_eq!(update.before, self.summary(), "the update was computed from another state");
        let indexes = update.state.leaves.iter().map(|leaf| leaf.index);
        let indexes = indexes.filter(|&index| index < update.before.account_count);
        ParentState::new(self, None).prefetch_leaves(indexes);
        for leaf in &update.state.leaves {
            let (balances, last_record_height) = (leaf.balances.clone(), leaf.last_record_height);
            let authority = update.state.get_authority(leaf).map(Authority::convert_storage);
            let Some(authority) = authority else {
                let account = self.get_leaf_mut(leaf.index);
                (account.balances, account.last_record_height) = (balances, last_record_height);
                continue;
            };
            let account = Account { authority, balances, last_record_height };
            if leaf.has_holds {
                let before = std::mem::replace(self.get_leaf_mut(leaf.index), account.clone());
                let [before, after] = [&before, &account].map(|one| one.authority.get_open_holds());
                self.holds.update_leaf(leaf.index, before, after);
            } else if leaf.index < update.before.account_count {
                *self.get_leaf_mut(leaf.index) = account;
            } else {
                self.push_leaf(account);
            }
        }
        if let Some(trie_update) = &update.trie_update {
            self.trie.apply_update(trie_update);
        }
        self.payments = update.payments;
        self.last_chunk = update.after.last_chunk;
        assert_eq!(self.summary(), update.after, "the committed state differs from the header");
    }

    fn get_leaf_mut(&mut self, index: u32) -> &mut Account {
        self.pages[index as usize / PAGE_ACCOUNTS].get_mut(index as usize % PAGE_ACCOUNTS)
    }

    fn push_leaf(&mut self, account: Account) {
        match self.pages.last_mut().filter(|page| !page.is_full()) {
            Some(page) => page.push(account),
            None => self.pages.push_mut(AccountPage::default()).push(account),
        }
    }
}
