//! The proved balances and timestamps that a [statement](crate::statement) page is checked against.
//!
//! A node can call any block or state pruned, so only the [comparison](crate::comparison) can replace a
//! proof, and never at the height of the page itself. Without a comparison, the heights through the
//! next proved state are a gap.

use basalt_api::{AccountResponse, ErrorCode, HeightRange, Problem};
use basalt_runtime::Balances;
use basalt_types::{AccountId, Height, ShardId};
use parking_lot::Mutex;

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::{Client, ClientError, NodeClient, NodeError};

/// Why a page cannot be checked.
pub(crate) enum ProofFailure {
    /// The node has refused the state before `last_height` with `code`, and proved the one after it.
    Gap {
        last_height: Height,
        code: ErrorCode,
    },
    Unavailable(ClientError),
}

impl ProofFailure {
    /// Returns the error of a period from `from_height` that `node` has listed.
    pub fn into_error(self, node: &NodeClient, from_height: Height) -> ClientError {
        let (last, code) = match self {
            Self::Gap { last_height, code } => (last_height, code),
            Self::Unavailable(error) => return error,
        };
        let first = from_height.min(last);
        let detail = format!(
            "the only node gives no proof for heights {first} through {last}; from_height {} starts \
             after them, and a second node can confirm them",
            last.next()
        );
        let missing_heights = (!code.is_retryable()).then(|| Box::new(HeightRange { first, last }));
        let problem = Problem { missing_heights, ..Problem::new(code, detail) };
        let last_error = Box::new(NodeError::Problem(problem));
        ClientError::Unavailable { api_url: node.api_url().into(), last_error }
    }
}

/// The source of the proofs for a page of `account` that was listed at `head_height`.
#[derive(Clone, Copy)]
pub(crate) struct PageProofs<'a> {
    pub client: &'a Client,
    pub account: AccountId,
    pub head_height: Height,
    /// Whether a comparison with other nodes replaces a missing proof.
    pub is_compared: bool,
}

impl<'a> PageProofs<'a> {
    /// Returns the balances after `height`, unless their proof is waived.
    pub async fn find_balances(self, height: Height) -> Result<Option<Balances>, ProofFailure> {
        let spec = &self.client.spec;
        let genesis = &spec.genesis().shards[spec.get_shard(self.account).as_index()];
        let is_genesis = height == Height(0);
        if is_genesis
            && self.account.get_leaf_index(spec.shard_count()) >= genesis.account_count.into()
        {
            return Ok(Some(Balances::default()));
        }
        // The genesis has no header, but the first block normally leaves its state unchanged.
        let height = height.max(Height(1));
        Ok(match self.read_account(height).await? {
            Err(_) if self.is_compared => None,
            Err(code) => {
                self.prove_unopened(height, code).await?;
                Some(Balances::default())
            }
            Ok(None) => Some(Balances::default()),
            Ok(Some(response)) => (response.proof)
                .filter(|proof| {
                    !is_genesis || proof.shard.summary.0.state_root == genesis.state_root
                })
                .map(|proof| proof.account.0.balances),
        })
    }

    /// Returns false if a proof contradicts `is_earlier`, the claim whether the block at `height`
    /// precedes `time_ms`.
    pub async fn check_time(
        self,
        height: Height,
        time_ms: u64,
        is_earlier: bool,
    ) -> Result<bool, ProofFailure> {
        // A node has found the first block from a time on, but may have pruned the one before it.
        let may_be_missing = height < self.head_height && (self.is_compared || is_earlier);
        let request = |node| self.client.fetch_block(node, height);
        match self.read_retained(None, may_be_missing, request).await? {
            Ok(block) => Ok((block.header.timestamp_ms < time_ms) == is_earlier),
            Err(_) if self.is_compared => Ok(true),
            // The times of the blocks before an account's opening do not affect its statement.
            Err(code) => self.prove_unopened(height, code).await.map(|()| true),
        }
    }

    /// Searches for the first proved state above `missing_height`, which was refused with `code`.
    /// Fails with the gap unless the account does not exist in that state.
    async fn prove_unopened(
        self,
        mut missing_height: Height,
        mut code: ErrorCode,
    ) -> Result<(), ProofFailure> {
        let mut proved_height = self.head_height.next();
        while missing_height.next() < proved_height {
            let middle = Height(missing_height.0.midpoint(proved_height.0));
            match self.read_account(middle).await? {
                Ok(None) => return Ok(()),
                Ok(Some(_)) => proved_height = middle,
                Err(middle_code) => (missing_height, code) = (middle, middle_code),
            }
        }
        Err(ProofFailure::Gap { last_height: proved_height, code })
    }

    async fn read_account(
        self,
        height: Height,
    ) -> Result<Result<Option<AccountResponse>, ErrorCode>, ProofFailure> {
        let request = |node| self.client.fetch_account(node, self.account, Some(height));
        let shard = self.client.spec.get_shard(self.account);
        self.read_retained(Some(shard), height < self.head_height, request).await
    }

    /// With `may_be_missing`, returns the code with which a node calls the data missing, if no other
    /// supplies it when asked once. Only a node that asks for a retry is then waited for.
    async fn read_retained<T, F: Future<Output = Result<T, NodeError>>>(
        self,
        shard: Option<ShardId>,
        may_be_missing: bool,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<Result<T, ErrorCode>, ProofFailure> {
        let missing_code = Mutex::new(None);
        let request_once = async |node| {
            request(node).await.map_err(|error| match error.get_code() {
                Some(code @ (ErrorCode::NotRetained | ErrorCode::HistoryUnavailable))
                    if may_be_missing =>
                {
                    *missing_code.lock() = Some(code);
                    let problem = Problem::new(code, "the proof is missing");
                    NodeError::Problem(Problem {
                        retryable: false,
                        retry_after_ms: None,
                        ..problem
                    })
                }
                None if missing_code.lock().is_some() => NodeError::from_invalid_response(error),
                _ => error,
            })
        };
        let options = build_call_options(shard, self.client.options.read_timeout, HEDGE_DELAY);
        match self.client.pool.call_any(options, request_once).await {
            Ok(value) => Ok(Ok(value)),
            Err(failures) => missing_code.lock().map(Err).ok_or_else(|| {
                let cause = format!("no node gave a proof for the statement: {failures}");
                ProofFailure::Unavailable(ClientError::from_several_nodes(NodeError::Transport(
                    cause,
                )))
            }),
        }
    }
}
