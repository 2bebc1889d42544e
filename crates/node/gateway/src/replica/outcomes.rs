//! Proved outcomes of transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_api::limits::{MAX_STATUS_IDS, MAX_STATUS_PAYMENTS};
use basalt_api::{ErrorCode, PaymentKey, Problem};
use basalt_history::{Lookup, Revision};
use basalt_types::{Hash, Height, Outcome, Transaction, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{BULK_QUERY_TIMEOUT, CachedChunk, DEFAULT_QUERY_TIMEOUT, Query, QueryKind, Replica};
use crate::Gateway;
use crate::{concurrency::check_item_count, decoded_size::DecodedSize};

/// A reply stops adding chunks once it has hashed this many outcomes, counting each chunk as at
/// least [`MIN_CHUNK_COST`]. The remaining ids are unknown until the next query.
const MAX_HASHED_OUTCOMES: usize = 500_000;
const MIN_CHUNK_COST: usize = 500;
/// A smaller look-up counts as memory of its connection, because it may then wait for a block.
const MIN_RESERVED_ITEMS: usize = 16;
/// A transaction also appears in a status and in a proof, each as a value and as JSON.
const RESPONSE_SIZE_FACTOR: usize = 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomesQuery {
    /// The answer covers the chunks through this height.
    pub chunk_height: Height,
    pub ids: Vec<TransactionId>,
}

/// Some transactions of one chunk, with their multiproof against its `outcomes_root`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ProvedChunk {
    pub height: Height,
    /// In ascending order of the index in the chunk.
    pub transactions: Vec<(u32, Transaction, Outcome)>,
    pub proof: Vec<Hash>,
}

/// An id that is neither absent nor in `chunks` is unknown.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomesReply {
    /// One flag per id. It has no proof.
    pub is_absent: Vec<bool>,
    pub chunks: Vec<ProvedChunk>,
    /// Present if the replica lacks the history of some id.
    pub problem: Option<Problem>,
}

impl OutcomesReply {
    fn count_bytes(&self) -> usize {
        let count_chunk_bytes = |ProvedChunk { transactions, proof, .. }: &ProvedChunk| {
            let heap_bytes = transactions.iter().map(|(_, one, _)| one.count_heap_bytes());
            (size_of_val(&transactions[..]) + heap_bytes.sum::<usize>()) * RESPONSE_SIZE_FACTOR
                + 3 * size_of_val(&proof[..])
        };
        self.chunks.iter().map(count_chunk_bytes).sum()
    }
}

fn get_expected_bytes(item_count: usize) -> Option<usize> {
    (item_count >= MIN_RESERVED_ITEMS)
        .then_some(item_count * size_of::<Transaction>() * RESPONSE_SIZE_FACTOR)
}

impl Query for OutcomesQuery {
    const KIND: QueryKind = QueryKind::Outcomes;
    type Reply = OutcomesReply;

    fn get_expected_bytes(&self) -> Option<usize> {
        get_expected_bytes(self.ids.len())
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.count_bytes()
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("ids", self.ids.len(), MAX_STATUS_IDS)?;
        replica.wait_for_index(self.chunk_height).await?;
        let replica = replica.clone();
        let build_reply = move || {
            let revision = replica.index.get_revision();
            let lookups = replica.index.find_transactions(&self.ids, self.chunk_height);
            let positions = lookups.iter().filter_map(|lookup| match lookup {
                Lookup::Executed(execution) => Some(Some((execution.height, execution.index))),
                Lookup::Unknown => Some(None),
                Lookup::Absent => None,
            });
            let is_absent = lookups.iter().map(|lookup| *lookup == Lookup::Absent).collect();
            Ok(OutcomesReply { is_absent, ..replica.prove_outcomes(positions, revision) })
        };
        gateway.limits.disk_reads.run_blocking(build_reply).await
    }
}

/// Asks for the transactions that used payment ids. The reply claims no absence.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentOutcomesQuery {
    /// The answer covers the chunks through this height.
    pub chunk_height: Height,
    pub keys: Vec<PaymentKey>,
}

impl Query for PaymentOutcomesQuery {
    const KIND: QueryKind = QueryKind::PaymentOutcomes;
    type Reply = OutcomesReply;

    fn get_expected_bytes(&self) -> Option<usize> {
        get_expected_bytes(self.keys.len())
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.count_bytes()
    }

    fn get_timeout(&self) -> Duration {
        if self.keys.len() == 1 { DEFAULT_QUERY_TIMEOUT } else { BULK_QUERY_TIMEOUT }
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("keys", self.keys.len(), MAX_STATUS_PAYMENTS)?;
        replica.wait_for_index(self.chunk_height).await?;
        let replica = replica.clone();
        let build_reply = move || {
            let keys = Vec::from_iter(self.keys.iter().map(|key| (key.from, key.payment_id)));
            let revision = replica.index.get_revision();
            let positions = replica.index.find_payments(&keys, self.chunk_height);
            Ok(replica.prove_outcomes(positions, revision))
        };
        gateway.limits.disk_reads.run_blocking(build_reply).await
    }
}

impl Replica {
    /// Proves the transaction at each height and index. `None` stands for one that a search of the
    /// index at `revision` did not find.
    fn prove_outcomes(
        &self,
        positions: impl IntoIterator<Item = Option<(Height, u32)>>,
        revision: Revision,
    ) -> OutcomesReply {
        let mut indexes_by_height = BTreeMap::<Height, BTreeSet<u32>>::new();
        let (mut chunks, mut total_cost, mut problem) = (Vec::new(), 0, None);
        for position in positions {
            match position {
                Some((height, index)) => {
                    _ = indexes_by_height.entry(height).or_default().insert(index)
                }
                None => _ = problem.get_or_insert_with(|| self.build_retention_problem(revision)),
            }
        }
        for (height, indexes) in indexes_by_height {
            if total_cost >= MAX_HASHED_OUTCOMES {
                let detail = format!("the proofs need more than {MAX_HASHED_OUTCOMES} outcomes");
                problem = Some(Problem::new(ErrorCode::Overloaded, detail));
                break;
            }
            match self.load_chunk(height) {
                Ok(cached)
                    if indexes.last() >= Some(&(cached.chunk.body.transactions.len() as u32)) =>
                {
                    self.index.discard_segment(height);
                    problem = Some(self.build_rebuilding_problem());
                }
                Ok(cached) => {
                    chunks.push(
                        cached.prove_outcomes(self.spec.chain_id(), &Vec::from_iter(indexes)),
                    );
                    total_cost += cached.chunk.body.transactions.len().max(MIN_CHUNK_COST);
                }
                Err(cause) if cause.retryable || problem.is_none() => {
                    problem = Some(Problem { missing_heights: None, ..cause })
                }
                Err(_) => {}
            }
        }
        OutcomesReply { is_absent: Vec::new(), chunks, problem }
    }
}

impl CachedChunk {
    /// Proves the transactions at `indexes`, which must be ascending.
    pub fn prove_outcomes(&self, chain_id: &Hash, indexes: &[u32]) -> ProvedChunk {
        let body = &self.chunk.body;
        let transactions = indexes.iter().map(|&index| {
            let transaction = body.transactions[index as usize].transaction.clone();
            (index, transaction, body.outcomes[index as usize])
        });
        ProvedChunk {
            height: self.chunk.header.height,
            transactions: transactions.collect(),
            proof: self.get_outcomes_trie(chain_id).prove(indexes),
        }
    }
}
