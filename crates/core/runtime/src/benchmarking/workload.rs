//! One shard of the reference network, with outgoing transfers and incoming credits.

use std::sync::Arc;

use basalt_trie::compute_root;
use basalt_types::ed25519::SignatureClaim;
use basalt_types::encoding::{count_encoded_bytes, decode, encode};
use basalt_types::{
    AccountId, Amount, Chunk, ChunkHeader, CurrencyId, Feature, GENESIS_VERSION, Genesis, Height,
    Operation, Outcome, ProtocolVersion, ShardId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::testing::{TestConfig, TestLedger};
use crate::{
    Account, BuiltChunk, ChunkContext, ShardState, VerifiedBatch, VerifiedTransaction, build_chunk,
    derive_batches, derive_deliveries,
};

/// Number of shards in the ledger.
pub const SHARD_COUNT: u16 = 64;
/// The default number of accounts in each shard.
pub const ACCOUNT_COUNT: u32 = 625_000;
const SHARD: ShardId = ShardId(0);

/// Generates chunks of shard 0. The other shards have headers but no state.
pub struct Workload {
    /// The ledger that samples start from.
    pub fixture: TestLedger,
    /// Whether senders follow Zipf 0.8 and recipients Zipf 1.0, instead of a uniform distribution.
    pub is_skewed: bool,
    random: ChaCha8Rng,
}

/// The inputs of one chunk.
#[allow(missing_docs)]
pub struct Sample {
    pub context: ChunkContext,
    pub batches: Vec<Arc<VerifiedBatch>>,
    pub candidates: Vec<Arc<VerifiedTransaction>>,
}

impl Sample {
    /// Returns the signature claim of each candidate.
    pub fn list_signature_claims(&self) -> Vec<SignatureClaim> {
        Vec::from_iter(self.candidates.iter().map(|candidate| SignatureClaim {
            public_key: candidate.keys.compute_fingerprint(),
            digest: candidate.hash,
            signature: candidate.signed.signatures.as_slice()[0].signature,
        }))
    }

    /// Builds the chunk on `state` with the largest byte budget.
    pub fn build_chunk(&self, state: &ShardState) -> BuiltChunk {
        build_chunk(&self.context, state, &self.batches, &self.candidates, usize::MAX, false)
            .unwrap()
    }

    /// Returns the sorted indexes of the leaves that the chunk touches.
    pub fn list_leaf_indexes(&self) -> Vec<u32> {
        let credits = self.batches.iter().flat_map(|batch| &batch.batch().credits);
        let mut accounts: Vec<AccountId> = credits.map(|credit| credit.account).collect();
        for transaction in self.candidates.iter().map(|entry| &entry.signed.transaction) {
            if let Operation::Transfer { to, .. } = transaction.operation {
                accounts.extend([transaction.from, to]);
            }
        }
        accounts.retain(|account| account.get_shard(SHARD_COUNT) == SHARD);
        accounts.sort();
        accounts.dedup();
        accounts.iter().map(|account| account.get_leaf_index(SHARD_COUNT) as u32).collect()
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self::at_height(GENESIS_VERSION, Height(0))
    }
}

impl Workload {
    /// Creates the workload of a chain of `version` that has reached `height`. If it has records,
    /// each account's latest is at a uniformly random height.
    pub fn at_height(version: ProtocolVersion, height: Height) -> Self {
        Self::with_accounts(version, height, ACCOUNT_COUNT)
    }

    /// Like [`Self::at_height`], with `account_count` accounts in each shard.
    pub fn with_accounts(version: ProtocolVersion, height: Height, account_count: u32) -> Self {
        let config = TestConfig {
            shard_count: SHARD_COUNT,
            accounts_per_shard: account_count,
            ..TestConfig::default()
        };
        let mut states = vec![config.build_state(SHARD)];
        if version.has(Feature::AccountRecords) && height > Height(0) {
            let mut random = ChaCha8Rng::seed_from_u64(2);
            let accounts = states[0].iter_accounts().map(|account| Account {
                last_record_height: Height(random.random_range(1..=height.0)),
                ..account.clone()
            });
            states[0] = ShardState::from_accounts(SHARD, accounts);
        }
        let mut genesis = Genesis { version, ..config.build_genesis(&states) };
        genesis.shards = vec![genesis.shards[0]; SHARD_COUNT.into()];
        let mut fixture = TestLedger::from_genesis(genesis, states);
        let random = ChaCha8Rng::seed_from_u64(1);
        if height > Height(0) {
            // The position is the first field of a ledger's encoding.
            let mut position = fixture.ledger().position();
            let fields = encode(fixture.ledger()).split_off(count_encoded_bytes(&position));
            position.height = height;
            fixture.context.ledger = decode(&[encode(&position), fields].concat()).unwrap();
            let mut workload = Self { fixture, is_skewed: false, random: random.clone() };
            workload.end_stalls();
            fixture = workload.fixture;
        }

        // A first chunk declares high demands, so that grants do not limit a hot shard's chunk.
        let (mut chunk, spec) = (fixture.build_chunk(SHARD, &[], 0).chunk, fixture.spec().clone());
        chunk.header.credit_demands[1..].fill(spec.parameters().max_batch_credits);
        let state = &mut fixture.states[0];
        state.commit(state.execute_certified(&spec, &chunk).unwrap());
        let ledger = fixture.ledger().apply_headers(&spec, &[&chunk.header]);
        fixture.context.ledger = Arc::new(ledger.unwrap());
        Self { fixture, is_skewed: false, random }
    }

    /// The genesis state of shard 0.
    pub fn state(&self) -> &ShardState {
        &self.fixture.states[0]
    }

    /// Includes an empty chunk of every shard, so that none is stalled and shard 0 has grants.
    pub fn end_stalls(&mut self) {
        let (spec, chunk) =
            (self.fixture.spec().clone(), self.fixture.build_chunk(SHARD, &[], 0).chunk);
        let state = &mut self.fixture.states[0];
        state.commit(state.execute_certified(&spec, &chunk).unwrap());
        let summaries = spec.iter_shards().zip(self.fixture.ledger().shards());
        let headers = Vec::from_iter(summaries.map(|(shard, summary)| ChunkHeader {
            shard,
            previous: summary.last_chunk,
            ..chunk.header.clone()
        }));
        let ledger = self.fixture.ledger().apply_headers(&spec, &Vec::from_iter(&headers));
        self.fixture.context.ledger = Arc::new(ledger.unwrap());
    }

    fn draw_leaf_index(&mut self, zipf_exponent: f64) -> u32 {
        let account_count = self.state().summary().account_count;
        if !self.is_skewed {
            return self.random.random_range(0..account_count);
        }
        let rank = self.random.sample(Zipf::new(account_count.into(), zipf_exponent).unwrap());
        ChaCha8Rng::seed_from_u64(rank as u64).random_range(0..account_count)
    }

    fn generate_transfer(
        &mut self,
        source: ShardId,
        destination: ShardId,
    ) -> Arc<VerifiedTransaction> {
        let [from, to] = [(source, 0.8), (destination, 1.0)].map(|(shard, exponent)| {
            AccountId::from_leaf_index(shard, self.draw_leaf_index(exponent), SHARD_COUNT)
        });
        let amount = Amount(self.random.random_range(1..100_000));
        let reference = "order-123456".parse().unwrap();
        let operation = Operation::Transfer { to, currency: CurrencyId(0), amount, reference };
        self.fixture.sign_operation(from, self.random.random_range(0..1 << 20), operation)
    }

    /// Turns `chunk`, an empty one, into a chunk of `source` with one batch for shard 0.
    fn add_batch(
        &mut self,
        chunk: &mut Chunk,
        source: ShardId,
        transfer_count: usize,
    ) -> VerifiedBatch {
        let transfers = (0..transfer_count).map(|_| self.generate_transfer(source, SHARD));
        chunk.body.transactions = transfers.map(|transfer| transfer.signed.clone()).collect();
        chunk.body.outcomes = vec![Outcome::Applied; transfer_count];
        chunk.header.shard = source;
        chunk.header.previous = self.fixture.ledger().shards()[source.as_index()].last_chunk;
        let spec = self.fixture.spec();
        let batch = derive_batches(spec, chunk).remove(0);
        let delivery = derive_deliveries(spec, chunk).remove(0);
        let root = compute_root(
            SHARD_COUNT.into(),
            &[(0, crate::compute_batch_hash(chunk.header.version, &batch))],
            &delivery.proof,
        );
        chunk.header.receipts_root = root.unwrap();
        chunk.header.credit_counts[0] = batch.credits.len() as u16;
        VerifiedBatch::new(spec, delivery, &chunk.header.receipts_root).unwrap()
    }

    /// Generates `transfer_count` transfers from shard 0. Each of the first `credit_count` also has
    /// a transfer from its destination shard into shard 0.
    pub fn generate_sample(&mut self, transfer_count: usize, credit_count: usize) -> Sample {
        let mut transfer_counts = [0; SHARD_COUNT as usize];
        let mut candidates = Vec::new();
        for index in 0..transfer_count {
            let other_shard = ShardId(self.random.random_range(0..SHARD_COUNT));
            transfer_counts[other_shard.as_index()] += usize::from(index < credit_count);
            candidates.push(self.generate_transfer(SHARD, other_shard));
        }
        let mut context = self.fixture.context.clone();
        let (mut headers, mut batches) = (Vec::new(), Vec::new());
        let sources = context.spec.iter_shards().zip(transfer_counts).skip(1);
        for (source, transfer_count) in sources.filter(|&(_, count)| count > 0) {
            let mut chunk = self.fixture.build_chunk(SHARD, &[], 0).chunk;
            batches.push(Arc::new(self.add_batch(&mut chunk, source, transfer_count)));
            headers.push(chunk.header);
        }
        let ledger =
            context.ledger.apply_headers(&context.spec, &Vec::from_iter(&headers)).unwrap();
        context.ledger = Arc::new(ledger);
        Sample { context, batches, candidates }
    }
}
