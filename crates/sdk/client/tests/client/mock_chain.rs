//! A chain with real state, proofs and commits that advances on demand.

use basalt_api::{
    AbsenceProof, AccountProof, AccountResponse, ChunkProof, Encoded, ErrorCode, HeadResponse,
    OperationJson, OutcomeLeaf, OutcomesProof, PaymentKey, PaymentStatus, PaymentStatusResponse,
    PaymentsProof, ShardProof, TransactionProof, TransactionResponse, TransactionState,
    TransactionStatus,
    testing::{finalize_chunks, sign_commit},
};
use basalt_runtime::TransactionRules;
use basalt_runtime::{
    Account, BuiltChunk, VerifiedTransaction, build_shards_trie,
    testing::{TestConfig, TestLedger},
};
use basalt_trie::Trie;
use basalt_types::*;
use basalt_verify::{sum_balances, testing::prove_inbox};
use std::{collections::BTreeMap, sync::Arc};

/// The mock's blocks are one second apart.
const PAYMENT_WINDOW_BLOCKS: u64 = 100;
const MAX_EXPIRY_BLOCKS: u32 = 16;

fn build_parameters(max_expiry_blocks: u32) -> Parameters {
    let payment_id_window_ms = Some(1000 * PAYMENT_WINDOW_BLOCKS);
    Parameters { max_expiry_blocks, payment_id_window_ms, ..Parameters::default() }
}

#[derive(Clone)]
pub struct MockChain {
    pub ledger: TestLedger,
    pub heights: Vec<FinalizedHeight>,
    pub mempool: Vec<Arc<VerifiedTransaction>>,
    /// Number of validators, out of 4, that sign the following blocks.
    pub signer_count: usize,
    /// The following blocks have no skip link to a lower height.
    pub first_skip_height: Height,
    /// The following blocks have no chunk of this shard.
    pub stalled_shard: Option<ShardId>,
}

#[derive(Clone)]
pub struct FinalizedHeight {
    pub block: FinalizedBlock,
    /// The latest chunk of each shard.
    pub chunks: Vec<Chunk>,
    leaves: Vec<ShardLeaf>,
}

impl FinalizedHeight {
    pub fn prove_chunk(&self, shard: ShardId) -> ChunkProof {
        let ShardLeaf { summary, inbox_root } = self.leaves[shard.as_index()];
        let proof = ShardProof {
            header: Encoded(self.block.block.header.clone()),
            commit: Encoded(self.block.commit.clone()),
            summary: Encoded(summary),
            path: build_shards_trie(&self.leaves).prove(&[shard.0.into()]),
            inbox_root,
        };
        ChunkProof {
            shard: proof,
            chunk_header: Encoded(self.chunks[shard.as_index()].header.clone()),
        }
    }
}

impl MockChain {
    /// Creates a chain of 2 shards and 22 accounts at height 1.
    pub fn new() -> Self {
        Self::with_accounts(11)
    }

    /// Creates a chain of 2 shards at height 1.
    pub fn with_accounts(accounts_per_shard: u32) -> Self {
        Self::with_expiry(accounts_per_shard, MAX_EXPIRY_BLOCKS)
    }

    pub fn with_expiry(accounts_per_shard: u32, max_expiry_blocks: u32) -> Self {
        Self::with_parameters(accounts_per_shard, build_parameters(max_expiry_blocks))
    }

    pub fn with_parameters(accounts_per_shard: u32, parameters: Parameters) -> Self {
        Self::create_chain(accounts_per_shard, parameters, GENESIS_VERSION)
    }

    /// Like [`Self::with_accounts`], for a genesis of `version`.
    pub fn with_version(accounts_per_shard: u32, version: ProtocolVersion) -> Self {
        Self::create_chain(accounts_per_shard, build_parameters(MAX_EXPIRY_BLOCKS), version)
    }

    fn create_chain(
        accounts_per_shard: u32,
        parameters: Parameters,
        version: ProtocolVersion,
    ) -> Self {
        let config =
            TestConfig { shard_count: 2, accounts_per_shard, parameters, ..TestConfig::default() };
        let ledger = TestLedger::from_version(&config, version);
        let mut chain = Self {
            ledger,
            heights: Vec::new(),
            mempool: Vec::new(),
            signer_count: 3,
            first_skip_height: Height(0),
            stalled_shard: None,
        };
        chain.finalize_blocks(1);
        chain
    }

    pub fn height(&self) -> Height {
        Height(self.heights.len() as u64)
    }

    pub fn finalize_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.finalize_block();
        }
    }

    pub fn pass_payment_window(&mut self) {
        self.finalize_blocks(PAYMENT_WINDOW_BLOCKS + 2);
    }

    fn finalize_block(&mut self) {
        let mut chunks = self.ledger.build_all_chunks(&self.mempool);
        chunks.retain(|built| Some(built.chunk.header.shard) != self.stalled_shard);
        self.include_chunks(&chunks);
    }

    /// Finalizes a block in which shard 1 falls back, because the batch that shard 0 offered it had
    /// one more credit. Returns the header that the committee of shard 1 endorsed.
    pub fn finalize_fallback(&mut self) -> ChunkHeader {
        let withheld = self.ledger.sign_transfer(AccountId(20), AccountId(21), 1, 0);
        let mut chunks = self.ledger.build_all_chunks(&[&self.mempool[..], &[withheld]].concat());
        chunks[0] = self.ledger.build_chunk(ShardId(0), &self.mempool, usize::MAX);
        self.include_chunks(&chunks);
        chunks.remove(1).chunk.header
    }

    /// Finalizes a block without shard 0, and then one with the chunk that the first block omitted.
    pub fn finalize_late_chunk(&mut self) {
        let late_chunk = self.ledger.build_chunk(ShardId(0), &self.mempool, usize::MAX);
        self.include_chunks(&[self.ledger.build_chunk(ShardId(1), &[], usize::MAX)]);
        self.include_chunks(&[late_chunk, self.ledger.build_chunk(ShardId(1), &[], usize::MAX)]);
    }

    /// Finalizes a block whose chunks apply as few credits as a producer can.
    pub fn finalize_smallest_chunks(&mut self) {
        self.include_chunks(&[0, 1].map(|shard| self.ledger.build_chunk(ShardId(shard), &[], 0)));
    }

    fn include_chunks(&mut self, built_chunks: &[BuiltChunk]) {
        self.mempool.clear();
        let parent_hash = self.ledger.context.parent_hash;
        let chunks = self.ledger.include_chunks(built_chunks);
        let block = finalize_chunks(&mut self.ledger, parent_hash, &chunks, self.signer_count);
        let earlier_chunks = self.heights.last().into_iter().flat_map(|at| at.chunks.clone());
        let latest = earlier_chunks.chain(chunks).map(|chunk| (chunk.header.shard, chunk));
        let chunks = BTreeMap::from_iter(latest).into_values().collect();
        let skip_height = BlockHeader::compute_skip_height(block.block.header.height);
        let skip_hash = match skip_height.0 as usize {
            _ if skip_height < self.first_skip_height => Hash::default(),
            0 => *self.ledger.spec().chain_id(),
            height => self.heights[height - 1].block.block.header.compute_hash(),
        };
        self.heights.push(FinalizedHeight {
            block,
            chunks,
            leaves: self.ledger.ledger().list_shard_leaves(),
        });
        self.edit_latest_header(|header| header.skip_hash = skip_hash);
    }

    /// Applies `edit` to the latest header, and signs it again.
    pub fn edit_latest_header(&mut self, edit: impl FnOnce(&mut BlockHeader)) {
        let finalized = &mut self.heights.last_mut().unwrap().block;
        let header = &mut Arc::make_mut(&mut finalized.block).header;
        edit(header);
        self.ledger.context.parent_hash = header.compute_hash();
        finalized.commit = sign_commit(self.ledger.spec(), header, self.signer_count);
    }

    pub fn add_transaction(&mut self, signed: SignedTransaction) -> Result<(), ErrorCode> {
        let spec = self.ledger.spec();
        let Transaction { from, replay_key, .. } = signed.transaction;
        let hash = signed.transaction.compute_hash(spec.chain_id());
        let authority = &self.ledger.get_account(from).authority;
        let (public_key, max_expiry_blocks) =
            (authority.public_key, spec.parameters().max_expiry_blocks);
        if let ReplayKey::Nonce(nonce) = replay_key
            && authority.nonces.validate(nonce, self.height().next(), max_expiry_blocks).is_err()
        {
            return Err(ErrorCode::NonceUsed);
        }
        let digest = spec.signing_domain().compute_transaction_digest(&hash);
        if !public_key.verify(&digest, &signed.signatures.find_single().unwrap()) {
            return Err(ErrorCode::InvalidSignature);
        }
        self.mempool.push(Arc::new(VerifiedTransaction { signed, hash, keys: public_key.into() }));
        Ok(())
    }

    pub fn get_head(&self) -> HeadResponse {
        let FinalizedHeader { header, commit } =
            self.heights.last().unwrap().block.to_finalized_header();
        HeadResponse {
            chain_id: *self.ledger.spec().chain_id(),
            height: header.height,
            hash: header.compute_hash(),
            timestamp_ms: header.timestamp_ms,
            header: Encoded(header),
            commit: Encoded(commit),
        }
    }

    pub fn get_account(&self, id: AccountId) -> Option<AccountResponse> {
        let spec = self.ledger.spec();
        let shard = spec.get_shard(id);
        let proof = self.ledger.states[shard.as_index()].prove_account(spec, id)?;
        let inbox = prove_inbox(&self.ledger, shard).proof;
        let balances = sum_balances(spec, id, &proof.account, &inbox);
        let account = Account { balances, ..proof.account.clone() };
        let response = AccountResponse::from_account(spec, id, self.height(), &account);
        let proof = AccountProof {
            shard: self.prove_shard_of(id),
            account: Encoded(proof.account),
            path: proof.path,
            inbox: (!inbox.batches.is_empty()).then_some(Encoded(inbox)),
            history: None,
        };
        Some(AccountResponse { proof: Some(proof), ..response })
    }

    pub fn prove_shard_of(&self, id: AccountId) -> ShardProof {
        self.heights.last().unwrap().prove_chunk(self.ledger.spec().get_shard(id)).shard
    }

    pub fn get_transaction(&self, id: TransactionId) -> TransactionResponse {
        let height = Some(self.height());
        let max_expiry_blocks = self.ledger.spec().parameters().max_expiry_blocks;
        let first_height = id.expiry_height.saturating_sub(max_expiry_blocks.into());
        let mut heights = self.heights.iter().skip(first_height.saturating_sub(1).0 as usize);
        let Some(proof) = heights.find_map(|at| self.prove_transaction(at, id)) else {
            let is_expired = id.expiry_height <= self.height();
            let state =
                if is_expired { TransactionState::Expired } else { TransactionState::Pending };
            return TransactionResponse {
                payment_id: None,
                id,
                height,
                status: state.into(),
                operation: None,
                proof: None,
            };
        };
        let (spec, operation) = (self.ledger.spec(), &proof.transaction.0.operation);
        let destination = self.find_destination(&proof.transaction.0);
        let is_local = destination == Some(spec.get_shard(id.from));
        let credit = if is_local { Some(&proof.debit) } else { proof.credit.as_ref() };
        let get_height = |proof: &ChunkProof| proof.chunk_header.0.height;
        let status = TransactionStatus::from_outcome(
            proof.outcome.0,
            destination.is_some(),
            get_height(&proof.debit),
            credit.map(get_height),
        );
        let operation = Some(OperationJson::from_operation(spec, operation));
        let payment_id = proof.transaction.0.replay_key.get_payment_id();
        TransactionResponse { id, payment_id, height, status, operation, proof: Some(proof) }
    }

    /// Returns the transaction that has used the payment id.
    pub fn find_payment(&self, key: PaymentKey) -> Option<TransactionId> {
        let chunks = self.heights.iter().flat_map(|at| &at.chunks);
        let mut transactions = chunks.flat_map(|chunk| &chunk.body.transactions);
        let signed = transactions
            .find(|signed| PaymentKey::from_transaction(&signed.transaction) == Some(key))?;
        Some(signed.transaction.compute_id(self.ledger.spec().chain_id()))
    }

    pub fn get_payments(&self, keys: &[PaymentKey]) -> PaymentStatusResponse {
        let (mut payments, mut proof) = (Vec::new(), PaymentsProof::default());
        for &key in keys {
            let Some(id) = self.find_payment(key) else {
                let end_ms = key.payment_id.get_created_ms() + 1000 * PAYMENT_WINDOW_BLOCKS;
                let is_expired = end_ms < self.get_head().timestamp_ms;
                let state =
                    if is_expired { TransactionState::Expired } else { TransactionState::Pending };
                payments.push(state.into());
                continue;
            };
            let TransactionResponse { status, operation, proof: execution, .. } =
                self.get_transaction(id);
            let TransactionProof { debit, transaction, outcome, index, path, credit, .. } =
                execution.unwrap();
            let leaves = vec![OutcomeLeaf { index, transaction, outcome }];
            proof.chunks.push(OutcomesProof { chunk: debit, leaves, path });
            proof.credits.extend(credit);
            payments.push(PaymentStatus { id: Some(id), status, operation });
        }
        let mut pairs_by_shard = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            let pairs = pairs_by_shard.entry(self.ledger.spec().get_shard(key.from)).or_default();
            pairs.push((key.from, key.payment_id));
        }
        for (shard_id, pairs) in pairs_by_shard {
            let records =
                self.ledger.states[shard_id.as_index()].payments().prove_records(&pairs).unwrap();
            let shard = self.prove_shard_of(pairs[0].0);
            proof.absences.push(AbsenceProof { shard_id, shard, records });
        }
        PaymentStatusResponse { height: self.height(), payments, proof: Some(proof) }
    }

    /// Only the first credit of a transaction may be for another shard.
    fn find_destination(&self, transaction: &Transaction) -> Option<ShardId> {
        Some(self.ledger.spec().get_shard(transaction.list_credits().next()?.account))
    }

    fn prove_transaction(
        &self,
        at: &FinalizedHeight,
        id: TransactionId,
    ) -> Option<TransactionProof> {
        let spec = self.ledger.spec();
        let source = spec.get_shard(id.from);
        let Chunk { header, body } = &at.chunks[source.as_index()];
        let hashes =
            body.transactions.iter().map(|signed| signed.transaction.compute_hash(spec.chain_id()));
        let index = hashes.clone().position(|hash| hash == id.hash)?;
        let leaves =
            hashes.zip(&body.outcomes).map(|(hash, outcome)| outcome.compute_leaf_hash(&hash));
        let (transaction, outcome) =
            (body.transactions[index].transaction.clone(), body.outcomes[index]);
        let destination = self.find_destination(&transaction);
        let credit = destination.filter(|_| outcome == Outcome::Applied).and_then(|destination| {
            let (batch, key) =
                (header.get_batch_id(destination), transaction.list_credits().next()?.get_key());
            let later_heights = self.heights.iter().skip(header.height.0 as usize - 1);
            let mut proofs = later_heights.map(|at| at.prove_chunk(destination));
            proofs.find(|ChunkProof { chunk_header: Encoded(chunk), .. }| {
                chunk.counts_batch(destination, header.height) || chunk.covers_credit(batch, key)
            })
        });
        Some(TransactionProof {
            further_credits: Vec::new(),
            debit: at.prove_chunk(source),
            transaction: Encoded(transaction),
            outcome: Encoded(outcome),
            index: index as u32,
            path: Trie::from_leaves(leaves.collect()).prove(&[index as u32]),
            credit,
        })
    }
}
