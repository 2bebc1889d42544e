//! Admission of transactions to a replica's mempool.

use std::sync::Arc;

use basalt_api::{Problem, limits::MAX_BATCH_TRANSACTIONS};
use basalt_mempool::AdmissionError;
use basalt_types::{Height, SignedTransaction};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Audience, Query, QueryKind, Replica};
use crate::Gateway;
use crate::concurrency::check_item_count;
use crate::routing::build_unavailable_problem;

/// A replica's verdict on one transaction. None is final, because the replica's state may be old.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Admission {
    Accepted,
    /// The transaction is invalid in the replica's state, possibly because it has executed.
    Invalid,
    Congested(String),
    /// The replica is not current. Another one may accept the transaction.
    Unavailable,
}

impl From<Result<(), AdmissionError>> for Admission {
    fn from(result: Result<(), AdmissionError>) -> Self {
        match result {
            Ok(()) => Self::Accepted,
            Err(AdmissionError::Unavailable) => Self::Unavailable,
            Err(error) if error.is_retryable() => Self::Congested(error.to_string()),
            Err(_) => Self::Invalid,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SubmitQuery {
    /// A replica whose state is below this height refuses the query.
    pub min_height: Height,
    pub transactions: Vec<SignedTransaction>,
}

impl Query for SubmitQuery {
    const KIND: QueryKind = QueryKind::Submit;
    type Reply = Vec<Admission>;

    fn get_audience(&self) -> Audience {
        Audience::Mempools
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("transactions", self.transactions.len(), MAX_BATCH_TRANSACTIONS)?;
        if replica.get_state_height() < Some(self.min_height) {
            return Err(replica.build_behind_problem(self.min_height));
        }
        let results = gateway.backend.submit_transactions(replica.shard, self.transactions).await;
        let results = results.ok_or_else(|| build_unavailable_problem(replica.shard))?;
        Ok(results.into_iter().map(Admission::from).collect())
    }
}
