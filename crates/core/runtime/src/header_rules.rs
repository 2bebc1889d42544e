//! The rules that every voter checks on a chunk header, without the body.

use basalt_types::{
    AccountId, BatchId, ChainSpec, ChunkHeader, ChunkPointer, Feature, Height,
    MAX_ACCOUNTS_PER_SHARD, MAX_INCLUSION_DELAY_BLOCKS, PartialBatch, ProtocolVersion, ShardId,
    ShardSummary,
};

use crate::{InboxEntry, LedgerState};

/// A chunk header that cannot follow the current ledger.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum HeaderError {
    #[error(
        "the chunk of shard {shard} follows that of shard {preceding}, expected ascending order"
    )]
    ShardOrder { shard: ShardId, preceding: ShardId },
    #[error("shard {shard} must be below shard_count {shard_count}")]
    UnknownShard { shard: ShardId, shard_count: u16 },
    #[error("the chunk has shard {actual}, expected {expected}")]
    WrongShard { actual: ShardId, expected: ShardId },
    #[error("each per-shard list in the chunk of shard {shard} must have {shard_count} elements")]
    ListLength { shard: ShardId, shard_count: u16 },
    #[error("the chunk has height {actual}, expected {expected}")]
    Height { actual: Height, expected: Height },
    #[error(
        "the chunk has execution_height {execution_height}, expected at least {min_execution_height}"
    )]
    ExecutionHeight { execution_height: Height, min_execution_height: Height },
    #[error("the chunk has version {actual}, expected {expected}")]
    Version { actual: ProtocolVersion, expected: ProtocolVersion },
    #[error("the chunk has previous {actual:?}, expected {expected:?}")]
    Previous { actual: ChunkPointer, expected: ChunkPointer },
    #[error("account_count is {actual}, expected {minimum} to {MAX_ACCOUNTS_PER_SHARD}")]
    AccountCount { actual: u32, minimum: u32 },
    #[error("credit_count {credit_count} for shard {destination} exceeds its grant {grant}")]
    GrantExceeded { destination: ShardId, credit_count: u16, grant: u16 },
    #[error("demand {demand} for shard {destination} exceeds max_demand {max_demand}")]
    DemandTooHigh { destination: ShardId, demand: u16, max_demand: u16 },
    #[error("applied age {age} names no unapplied batch from shard {source_shard}")]
    AppliedAge { source_shard: ShardId, age: u64 },
    #[error("the chunk must apply the overdue batch {id:?}")]
    MandatoryBatch { id: BatchId },
    #[error("credit_count {credit_count} of batch {id:?} is not the next segments of its source")]
    PartialBatch { id: BatchId, credit_count: u16 },
    #[error(
        "the credited sources of shard {shard} must be a nonempty bitmap of {shard_count} bits, without its own"
    )]
    CreditedSources { shard: ShardId, shard_count: u16 },
    #[error(
        "the chunk of shard {shard} applies batches of its own height under the credit overlay"
    )]
    SameBlockCredits { shard: ShardId },
    #[error("the chunk applies a batch of its own height before the older batch {id:?}")]
    OvertakenBatch { id: BatchId },
    #[error("the chunk declines a transfer to {account} as unknown, but that account exists")]
    OpenedRecipient { account: AccountId },
    #[error("the unknown_recipients of shard {shard} must be in strictly ascending order of shard")]
    RecipientOrder { shard: ShardId },
}

/// Checks that `previous` is the latest chunk of `summary`.
pub(crate) fn validate_previous(
    previous: ChunkPointer,
    summary: &ShardSummary,
) -> Result<(), HeaderError> {
    if previous != summary.last_chunk {
        return Err(HeaderError::Previous { actual: previous, expected: summary.last_chunk });
    }
    Ok(())
}

impl LedgerState {
    /// Checks that the next block may include `header`. The caller checks `parent_hash`.
    pub fn validate_header(
        &self,
        spec: &ChainSpec,
        header: &ChunkHeader,
    ) -> Result<(), HeaderError> {
        let (shard, shard_count) = (header.shard, spec.shard_count());
        let summary = self.find_summary(shard)?;
        let lengths =
            [header.credit_counts.len(), header.credit_demands.len(), header.applied_ages.len()];
        if lengths != [usize::from(shard_count); 3] {
            return Err(HeaderError::ListLength { shard, shard_count });
        }
        let (actual, expected) = (header.height, self.height().next());
        if actual != expected {
            return Err(HeaderError::Height { actual, expected });
        }
        let (actual, expected) = (header.version, self.rules().version);
        if actual != expected {
            return Err(HeaderError::Version { actual, expected });
        }
        validate_previous(header.previous, summary)?;
        self.validate_execution_height(header)?;
        let (actual, minimum) = (header.account_count, summary.account_count);
        if !(minimum..=MAX_ACCOUNTS_PER_SHARD).contains(&actual) {
            return Err(HeaderError::AccountCount { actual, minimum });
        }
        self.validate_unknown_recipients(spec, header)?;
        self.validate_outgoing_credits(spec, header)?;
        self.validate_applied_ages(spec, header)?;
        self.validate_credited_sources(spec, header)
    }

    /// Checks that `header` executed after the shard's latest chunk became final, after the switch
    /// to its version, and recently enough.
    fn validate_execution_height(&self, header: &ChunkHeader) -> Result<(), HeaderError> {
        let activation_height = self.position().find_activation_height(header.version);
        let min_execution_height = (header.previous.height.next())
            .max(activation_height.unwrap_or(header.height).next())
            .max(header.height.saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into()));
        let execution_height = header.get_execution_height();
        if execution_height < min_execution_height {
            return Err(HeaderError::ExecutionHeight { execution_height, min_execution_height });
        }
        Ok(())
    }

    /// Checks that no block since the execution has opened a recipient that `header` declined. The
    /// accounts of a shard are opened in ascending order, so the lowest one stands for all.
    fn validate_unknown_recipients(
        &self,
        spec: &ChainSpec,
        header: &ChunkHeader,
    ) -> Result<(), HeaderError> {
        let accounts = &header.unknown_recipients;
        if !accounts.is_sorted_by(|&first, &second| spec.get_shard(first) < spec.get_shard(second))
        {
            return Err(HeaderError::RecipientOrder { shard: header.shard });
        }
        let opened = accounts.iter().find(|&&account| self.has_account(account));
        opened.map_or(Ok(()), |&account| Err(HeaderError::OpenedRecipient { account }))
    }

    /// Checks the only rules that the credited form of a chunk has beyond its fallback form.
    pub(crate) fn validate_credited_sources(
        &self,
        spec: &ChainSpec,
        header: &ChunkHeader,
    ) -> Result<(), HeaderError> {
        let Some(credits) = &header.same_block_credits else { return Ok(()) };
        let (sources, shard, shard_count) =
            (&credits.sources.shards, header.shard, spec.shard_count());
        if header.version.has(Feature::CreditOverlay) {
            return Err(HeaderError::SameBlockCredits { shard });
        }
        if sources.check_bit_count(shard_count.into()).is_err()
            || sources.contains(shard.as_index())
            || sources.iter().next().is_none()
        {
            return Err(HeaderError::CreditedSources { shard, shard_count });
        }
        // A source with a batch that became final later has no other chunk of this execution height,
        // so that batch can only cause the fallback.
        let entries = self.get_inbox(shard).into_iter();
        let mut ids = entries
            .filter(|entry| entry.debit_height < header.get_execution_height())
            .map(|entry| entry.id);
        ids.find(|&id| sources.contains(id.source.as_index()) && !header.covers_inbox_batch(id))
            .map_or(Ok(()), |id| Err(HeaderError::OvertakenBatch { id }))
    }

    pub(crate) fn find_summary(&self, shard: ShardId) -> Result<&ShardSummary, HeaderError> {
        let shard_count = self.shards().len() as u16;
        self.shards().get(shard.as_index()).ok_or(HeaderError::UnknownShard { shard, shard_count })
    }

    fn validate_outgoing_credits(
        &self,
        spec: &ChainSpec,
        header: &ChunkHeader,
    ) -> Result<(), HeaderError> {
        let limits = self.get_credit_limits(spec);
        for (destination, grant) in spec.iter_shards().zip(self.get_grants(spec, header.shard)) {
            let credit_count = header.credit_counts[destination.as_index()];
            if credit_count > grant {
                return Err(HeaderError::GrantExceeded { destination, credit_count, grant });
            }
            let demand = header.credit_demands[destination.as_index()];
            let max_demand = if destination == header.shard {
                limits.get_max_declared_window()
            } else {
                limits.max_batch_credits
            };
            if demand > max_demand {
                return Err(HeaderError::DemandTooHigh { destination, demand, max_demand });
            }
        }
        Ok(())
    }

    fn validate_applied_ages(
        &self,
        spec: &ChainSpec,
        header: &ChunkHeader,
    ) -> Result<(), HeaderError> {
        let inbox = self.get_inbox(header.shard);
        let mut unmatched_ages = header.applied_ages.clone();
        let execution_height = header.get_execution_height();
        for entry in inbox.iter().filter(|entry| entry.debit_height < execution_height) {
            let age = &mut unmatched_ages[entry.id.source.as_index()];
            if *age == execution_height.count_blocks_since(entry.id.height) {
                *age = 0;
            }
        }
        let mut sources = spec.iter_shards().zip(unmatched_ages);
        if let Some((source_shard, age)) = sources.find(|&(_, age)| age > 0) {
            return Err(HeaderError::AppliedAge { source_shard, age });
        }
        validate_partial_batch(header, &inbox)?;
        let mut mandatory_count = self.count_mandatory_credits(spec, header.shard);
        for &InboxEntry { id, credit_count, .. } in &inbox {
            let required_count = mandatory_count.min(credit_count.into());
            let partial_count = header.find_partial_batch(id).map_or(0, |part| part.credit_count);
            if usize::from(partial_count) < required_count && !header.covers_inbox_batch(id) {
                return Err(HeaderError::MandatoryBatch { id });
            }
            mandatory_count -= required_count;
        }
        Ok(())
    }
}

/// Checks that the partial batch is the oldest one of its source that `header` leaves in `inbox`,
/// and that the chunk applies whole segments of it.
fn validate_partial_batch(header: &ChunkHeader, inbox: &[InboxEntry]) -> Result<(), HeaderError> {
    let Some(PartialBatch { id, credit_count, .. }) = header.partial_batch else { return Ok(()) };
    let oldest = inbox
        .iter()
        .find(|entry| entry.id.source == id.source && !header.covers_inbox_batch(entry.id));
    let is_valid = oldest.is_some_and(|entry| {
        entry.id == id
            && entry.debit_height < header.get_execution_height()
            && (1..entry.credit_count).contains(&credit_count)
            && entry.round_up_credits(credit_count.into()) == usize::from(credit_count)
    });
    if is_valid { Ok(()) } else { Err(HeaderError::PartialBatch { id, credit_count }) }
}
