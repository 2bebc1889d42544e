//! The writes that must be on disk before a signature leaves the node.
//!
//! One job at a time syncs the pending blocks and then the vote record. A record for a new height
//! replaces the lock of the previous one, so that height's block must be on disk first.

use std::{sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::Timers;
use basalt_store::{Store, StoreError};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    Block, ChainSpec, EpochProof, FinalizedBlock, Height, ValidatorId, VoteCertificate,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::context::height_context::HeightContext;
use crate::context::job::JobResult;
use crate::{HeightMessage, Lane, Message, Voter, context::Context};

/// With this many unwritten blocks, the node stops advancing its head.
const MAX_PENDING_BLOCKS: usize = 256;
/// Time without a write after which the measured write time is outdated.
const MAX_WRITE_TIME_AGE_MS: u32 = 1000;
/// The fixed timeouts cover the variation of writes that take up to this long.
const MAX_COVERED_WRITE_TIME: Duration = Duration::from_millis(300);
/// A write that takes this long has hung. Disks do not scale with a short block interval.
const HUNG_WRITE_MS: u32 = 10_000;
const MIN_HUNG_WRITE_TIME: Duration = Duration::from_secs(5);
/// Replaces the record of an outdated vote log. It does not decode, so the log counts as corrupt.
const OUTDATED_MARKER: &[u8] = b"outdated";

/// What a validator has signed at its latest height.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteRecord {
    pub height: Height,
    pub voter: Voter,
    pub entry_certificate: Option<VoteCertificate>,
    /// The block of the latest precommit, with the prevotes that justified it.
    pub lock: Option<(VoteCertificate, Arc<Block>)>,
}

impl VoteRecord {
    /// Returns `None` if the log is missing or corrupt. An empty record means no vote so far.
    pub fn load(store: &Store) -> Result<Option<Self>, StoreError> {
        let bytes = store.votes().load()?;
        Ok(bytes.and_then(|bytes| {
            if bytes.is_empty() { Some(Self::default()) } else { decode(&bytes).ok() }
        }))
    }
}

/// Returns the height of the vote record, unless that is missing, corrupt or outdated.
pub fn read_vote_height(store: &Store) -> Result<Option<Height>, StoreError> {
    Ok(VoteRecord::load(store)?.map(|record| record.height))
}

/// Records that the validator has signed nothing at `height` or above. If that is false, it may
/// sign twice and counts as faulty stake.
pub fn reset_vote_record(store: &Store, height: Height) -> Result<(), StoreError> {
    store.blocks().sync()?;
    store.votes().write_synced(&encode(&VoteRecord { height, ..VoteRecord::default() }))
}

/// Keeps the validator from resuming from its vote record, if it has one.
pub(crate) fn discard_vote_record(store: &Store) -> Result<(), StoreError> {
    store.votes().write_synced(OUTDATED_MARKER)
}

/// Adds the stored epochs to `spec`, up to the first unreadable proof. Returns their number.
pub fn load_epochs(spec: &ChainSpec, store: &Store) -> Result<u32, StoreError> {
    let mut stored_epoch = 0;
    for height in store.epoch_proofs().list_keys(..) {
        let proof = store.epoch_proofs().get(&height)?;
        let next_proof = proof.filter(|proof| proof.change.epoch == stored_epoch + 1);
        stored_epoch += u32::from(next_proof.is_some_and(|proof| spec.add_epoch(proof).is_ok()));
    }
    Ok(stored_epoch)
}

/// Returns the head of the stored chain, and its block unless it is the genesis.
pub fn load_head(
    spec: &Arc<ChainSpec>,
    store: &Store,
) -> Result<(ChainHead, Option<FinalizedBlock>), StoreError> {
    let mut latest = (ChainHead::from_genesis(spec.clone()), None);
    for height in store.checkpoints().iter_keys_descending(Height(0)..=Height(u64::MAX)) {
        if let (Some(state), Some(finalized)) =
            (store.checkpoints().get(&height)?, store.blocks().get(&height)?)
            && finalized.block.header.epoch <= spec.get_latest_validators().epoch()
            && let Ok(head) =
                ChainHead::from_checkpoint(spec.clone(), &finalized.block.header, &state)
            && head.record_epoch(&finalized).is_ok()
        {
            latest = (head, Some(finalized));
            break;
        }
    }
    while let Some(finalized) = store.blocks().get(&latest.0.height().next())?
        && let Ok(head) = latest.0.apply_block(&finalized.block)
        && head.record_epoch(&finalized).is_ok()
    {
        latest = (head, Some(finalized));
    }
    Ok(latest)
}

/// Messages that wait for a write, each with its recipients.
pub(crate) type DeferredMessages = Vec<(Vec<ValidatorId>, Message)>;

#[derive(Default)]
struct Batch {
    epoch_proofs: Vec<EpochProof>,
    blocks: Vec<FinalizedBlock>,
    checkpoints: Vec<Arc<ChainHead>>,
    invalidates_log: bool,
    record: Option<VoteRecord>,
    messages: DeferredMessages,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.messages.is_empty() && !self.has_writes()
    }

    fn has_writes(&self) -> bool {
        !self.blocks.is_empty() || self.record.is_some() || self.invalidates_log
    }

    fn write_synced(&self, store: &Store) -> Result<(), StoreError> {
        if self.invalidates_log {
            discard_vote_record(store)?;
        }
        for proof in &self.epoch_proofs {
            store.epoch_proofs().put(proof.last_header.header.height, proof)?;
        }
        if !self.epoch_proofs.is_empty() {
            store.epoch_proofs().sync()?;
        }
        for finalized in &self.blocks {
            store.blocks().put(finalized.block.header.height, finalized)?;
        }
        if !self.blocks.is_empty() {
            store.blocks().sync()?;
        }
        for head in &self.checkpoints {
            store.checkpoints().put(head.height(), &encode(head.state()))?;
            store.checkpoints().sync()?;
        }
        self.record.as_ref().map_or(Ok(()), |record| store.votes().write_synced(&encode(record)))
    }
}

struct RunningBatch {
    started_at: Duration,
    voter: Option<(Height, Voter)>,
    has_writes: bool,
    last_block_height: Option<Height>,
}

pub(crate) struct WriteAhead {
    record: VoteRecord,
    /// The height and the voter of the record that this process wrote last.
    synced_voter: Option<(Height, Voter)>,
    pending: Batch,
    /// The latest epoch whose proof is on disk or being written.
    stored_epoch: u32,
    running: Option<RunningBatch>,
    /// When the latest write ended.
    written_at: Duration,
    /// Durations of the last two writes.
    write_times: [Duration; 2],
}

impl WriteAhead {
    pub fn new(record: VoteRecord, stored_epoch: u32) -> Self {
        Self {
            record,
            stored_epoch,
            synced_voter: None,
            pending: Batch::default(),
            running: None,
            written_at: Duration::ZERO,
            write_times: Default::default(),
        }
    }

    /// The latest record, whether or not it is on disk yet.
    pub fn record(&self) -> &VoteRecord {
        &self.record
    }

    /// Returns how long a write currently takes. One slow write, as across a pause, does not count.
    pub fn get_write_time(&self) -> Duration {
        self.write_times[0].min(self.write_times[1])
    }

    /// Returns by how much a write may exceed [`Self::get_write_time`], which is the shorter of two.
    /// It is zero for a disk whose variation the fixed timeouts cover.
    pub fn get_write_margin(&self) -> Duration {
        self.get_write_time().saturating_sub(MAX_COVERED_WRITE_TIME)
    }

    /// Returns whether no write has ended recently, is running or is pending.
    pub fn poll_outdated_write_time(&self, timers: &mut Timers) -> bool {
        self.running.is_none()
            && !self.pending.has_writes()
            && timers.poll_delay(self.written_at, MAX_WRITE_TIME_AGE_MS).is_ready()
    }

    /// Returns how long the running write has taken so far.
    pub fn get_running_time(&self, timers: &Timers) -> Duration {
        self.running.as_ref().map_or(Duration::ZERO, |batch| timers.now() - batch.started_at)
    }

    /// Returns whether the running write has taken so long that the disk counts as failed.
    pub fn has_hung_write(&self, timers: &Timers) -> bool {
        self.get_running_time(timers) >= timers.scale_ms(HUNG_WRITE_MS).max(MIN_HUNG_WRITE_TIME)
    }

    /// Returns whether a record of `height` with `voter` is on disk.
    pub fn is_voter_synced(&self, height: Height, voter: Voter) -> bool {
        self.synced_voter == Some((height, voter))
    }

    pub fn is_full(&self) -> bool {
        self.pending.blocks.len() >= MAX_PENDING_BLOCKS
    }

    pub fn store_block(&mut self, finalized: FinalizedBlock, checkpoint: Option<Arc<ChainHead>>) {
        self.pending.blocks.push(finalized);
        self.pending.checkpoints.extend(checkpoint);
    }

    pub fn store_record(&mut self, record: VoteRecord) {
        assert!(record.height >= self.record.height, "the vote record's height must not decrease");
        self.pending.record = Some(record.clone());
        self.record = record;
    }

    /// Keeps later processes from resuming from the log. The peers that revealed its rollback hold
    /// their evidence only in memory.
    pub fn invalidate_log(&mut self) {
        self.pending.invalidates_log = true;
        // A pending record would replace the marker, and its signatures must not leave the node.
        self.pending.record = None;
        self.pending.messages.clear();
    }

    /// Sends `message` once everything stored so far is on disk.
    pub fn send_after_sync(
        &mut self,
        chain: &HeightContext,
        recipients: Vec<ValidatorId>,
        message: HeightMessage,
    ) {
        self.send_message_after_sync(recipients, Message::AtHeight(chain.height(), message));
    }

    /// Like [`Self::send_after_sync`], for a message that belongs to no height.
    pub fn send_message_after_sync(&mut self, recipients: Vec<ValidatorId>, message: Message) {
        self.pending.messages.push((recipients, message));
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.running.is_some() || self.pending.is_empty() {
            return;
        }
        self.running = Some(RunningBatch {
            started_at: context.timers.now(),
            voter: self.pending.record.as_ref().map(|record| (record.height, record.voter)),
            has_writes: self.pending.has_writes(),
            last_block_height: self.pending.blocks.last().map(|last| last.block.header.height),
        });
        self.pending.epoch_proofs =
            context.chain.spec.list_epoch_proofs(self.stored_epoch, usize::MAX);
        self.stored_epoch += self.pending.epoch_proofs.len() as u32;
        let batch = std::mem::take(&mut self.pending);
        context.outbox.spawn_job(Lane::ConsensusDisk, "write_votes", move |store| {
            batch.write_synced(store)?;
            Ok(JobResult::VotesWritten(batch.messages))
        });
    }

    pub fn finish_write(&mut self, context: &mut Context, messages: DeferredMessages) {
        let batch = self.running.take().expect("a write is running");
        self.synced_voter = batch.voter.or(self.synced_voter);
        if let Some(height) = batch.last_block_height {
            context.outbox.set_synced_height(height);
        }
        // A batch of only messages says nothing about the disk.
        if batch.has_writes {
            self.written_at = context.timers.now();
            self.write_times = [self.write_times[1], self.written_at - batch.started_at];
        }
        for (recipients, message) in messages {
            context.send(recipients, message);
        }
    }
}
