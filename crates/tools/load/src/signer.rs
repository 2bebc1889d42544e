//! Assigns payment ids to the schedule and signs it ahead of time.

use std::{collections::HashMap, thread, time::Duration};

use aws_lc_rs::signature::Ed25519KeyPair;
use basalt_files::{DerivedKeys, KeySeed};
use basalt_types::ed25519::{Signature, build_message};
use basalt_types::{
    Hash, Height, KeySignature, MAX_INCLUSION_DELAY_BLOCKS, Operation, Parameters, PaymentId,
    SignedTransaction, SigningDomain, Transaction, TransactionId,
};
use rayon::prelude::*;
use tokio::{sync::mpsc::UnboundedSender, time::Instant};

use crate::{
    context::RunContext,
    schedule::{Action, ScheduledTransfer},
    transfer::{Progress, SignedTransfer, TransferResult},
};

/// Time between signing a transfer and its scheduled time. It absorbs bursts.
pub const SIGNING_LEAD: Duration = Duration::from_secs(1);
/// The span of the schedule that is signed together.
const SIGNING_INTERVAL: Duration = Duration::from_millis(100);
/// About a quarter of `SIGNING_INTERVAL` on a CPU without AVX-512.
const MIN_TRANSFERS_PER_THREAD: usize = 256;
/// Transfers scheduled while this many are pending are never sent, and count as unfinished. This
/// also bounds the channels to the shard tasks.
const MAX_PENDING_TRANSFERS: usize = 4_000_000;

/// A replica that trails the highest known height would refuse the longest expiry.
fn compute_expiry_blocks(parameters: &Parameters) -> u64 {
    u64::from(parameters.max_expiry_blocks) * 7 / 8
}

/// Refuses a chain on which a transfer would expire within [`SIGNING_LEAD`].
pub fn check_expiry(parameters: &Parameters) -> anyhow::Result<()> {
    let Parameters { max_expiry_blocks, block_interval_ms, .. } = *parameters;
    let lead_blocks = (SIGNING_LEAD.as_millis() as u64).div_ceil(block_interval_ms.into());
    anyhow::ensure!(
        compute_expiry_blocks(parameters) > lead_blocks + u64::from(MAX_INCLUSION_DELAY_BLOCKS),
        "with max_expiry_blocks {max_expiry_blocks} and block_interval_ms {block_interval_ms}, \
         transfers that are signed {SIGNING_LEAD:?} ahead expire before they can execute"
    );
    Ok(())
}

/// Signs this partition's transfers and sends each to its shard's element of `shard_queues`.
/// Blocks until shortly before the end of the schedule.
pub fn sign_schedule(
    context: &RunContext,
    keys: DerivedKeys,
    shard_queues: Vec<UnboundedSender<Vec<SignedTransfer>>>,
) {
    let spec = &context.client.spec;
    let expiry_blocks = compute_expiry_blocks(spec.parameters());
    let mut transfers = (context.schedule.iter())
        .filter(|transfer| context.partition.contains(transfer.get_sender(), spec.shard_count()))
        .peekable();
    // The holds that await their settlement, by number.
    let mut hold_ids = HashMap::new();
    while let Some(&ScheduledTransfer { offset, .. }) = transfers.peek() {
        thread::sleep((context.start + offset).duration_since(Instant::now() + SIGNING_LEAD));
        let is_in_interval = |next: &ScheduledTransfer| next.offset < offset + SIGNING_INTERVAL;
        let batch = std::iter::from_fn(|| transfers.next_if(is_in_interval)).collect();
        let batch = admit_transfers(context, batch, &mut hold_ids);

        let expiry_height = context.client.get_highest_height().saturating_add(expiry_blocks);
        let sign_row = |(row, hold_id): (ScheduledTransfer, _)| {
            // Random bits keep apart identical rows, and runs with one seed.
            let created_ms = context.start_timestamp_ms + row.offset.as_millis() as u64;
            let payment_id = PaymentId::new(created_ms, rand::random());
            let operation = row.build_operation(context.start_timestamp_ms, hold_id);
            sign_transfer(row, operation, payment_id, expiry_height, spec.signing_domain(), keys)
        };
        let signed: Vec<_> =
            batch.into_par_iter().with_min_len(MIN_TRANSFERS_PER_THREAD).map(sign_row).collect();

        let mut shard_batches = vec![Vec::new(); shard_queues.len()];
        for transfer in signed {
            if let Action::Hold { terms, is_abandoned: false } = transfer.scheduled.action {
                hold_ids.insert(terms.number, transfer.id);
            }
            shard_batches[spec.get_shard(transfer.id.from).as_index()].push(transfer);
        }
        for (queue, batch) in shard_queues.iter().zip(shard_batches) {
            queue.send(batch).expect("a shard task reads its queue until it is closed");
        }
    }
}

/// Counts `batch` as pending, and records the rows that cannot be sent as unfinished. Returns the others,
/// each settlement with the id that it removes from `hold_ids`.
fn admit_transfers(
    context: &RunContext,
    batch: Vec<ScheduledTransfer>,
    hold_ids: &mut HashMap<u64, TransactionId>,
) -> Vec<(ScheduledTransfer, Option<TransactionId>)> {
    let limit = if Instant::now() < context.deadline { MAX_PENDING_TRANSFERS } else { 0 };
    let max_count = limit.saturating_sub(context.results.lock().pending_count);
    let (mut admitted, mut unsent) = (Vec::with_capacity(batch.len()), Vec::new());
    for transfer in batch {
        let hold_id = match transfer.action {
            Action::Settlement { terms, .. } => Some(hold_ids.remove(&terms.number)),
            _ => None,
        };
        if admitted.len() < max_count && hold_id != Some(None) {
            admitted.push((transfer, hold_id.flatten()));
        } else {
            unsent.push(TransferResult {
                transfer,
                progress: Progress::NeverExecuted,
                refusal_count: 0,
            });
        }
    }
    let mut results = context.results.lock();
    results.pending_count += admitted.len() + unsent.len();
    results.record_results(unsent);
    admitted
}

pub fn sign_transfer(
    scheduled: ScheduledTransfer,
    operation: Operation,
    payment_id: PaymentId,
    expiry_height: Height,
    domain: &SigningDomain,
    keys: DerivedKeys,
) -> SignedTransfer {
    let from = scheduled.get_sender();
    let transaction = Transaction { from, replay_key: payment_id.into(), expiry_height, operation };
    let id = transaction.compute_id(domain.chain_id());
    let signers = (0..).zip([from].into_iter().chain(scheduled.find_cosigner()));
    let signatures = signers.map(|(signer_index, account)| {
        let digest = transaction.compute_digest(domain, &id.hash, account);
        let signature = sign_digest(keys.derive_account_seed(account), &digest);
        KeySignature { signer_index, key_index: 0, signature }
    });
    let signatures = signatures.collect();
    SignedTransfer { scheduled, id, signed: SignedTransaction { transaction, signatures } }
}

/// Equals `seed.to_secret_key().sign(digest)` in less than half the time.
fn sign_digest(seed: KeySeed, digest: &Hash) -> Signature {
    let key = Ed25519KeyPair::from_seed_unchecked(&seed.0).expect("the seed has 32 bytes");
    let signature = key.sign(&build_message(digest));
    Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_chain_on_which_signed_transfers_expire_unsent() {
        let is_accepted = |max_expiry_blocks| {
            let block_interval_ms = 300;
            check_expiry(&Parameters { max_expiry_blocks, block_interval_ms, ..Default::default() })
                .is_ok()
        };
        assert_eq!([4, 7, 8, 128].map(is_accepted), [false, false, true, true]);
    }

    #[test]
    fn signs_like_secret_key() {
        for byte in 0..=u8::MAX {
            let (seed, digest) = (KeySeed([byte; 32]), Hash([!byte; 32]));
            let expected = seed.to_secret_key().sign(&digest);
            assert_eq!(sign_digest(seed, &digest), expected);
        }
    }
}
