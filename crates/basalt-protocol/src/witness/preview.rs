//! Signature checks ahead of the endorsement window.
//!
//! Shortly before its height starts, a producer sends the signatures of its pending transactions
//! through relays to the committee, which is idle at that time. Members verify them and skip them
//! when they validate the witness. The witness stays complete, so a lost or false preview costs
//! only time.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use basalt_store::Store;
use basalt_types::ed25519::{SignatureClaim, verify_batch};
use basalt_types::{Height, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::{Lane, Message, context::Context, replica::Replica};

/// Time before the start of a height at which its preview is sent.
const LEAD_TIME_MS: u32 = 200;
/// Fewer signatures are not worth the messages.
const MIN_CLAIM_COUNT: usize = 64;
/// A full part has 57 kB.
const MAX_PART_CLAIMS: usize = 448;
const MAX_PART_COUNT: usize = 24;

/// Signatures that a shard's chunk at `height` will probably contain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct PreviewPart {
    pub height: Height,
    pub shard: ShardId,
    pub seat_count: u16,
    /// Selects the relay, like the index of a witness part.
    pub index: u8,
    pub claims: Vec<SignatureClaim>,
}

/// Claims that this node has verified itself.
pub(crate) type VerifiedClaims = Arc<Mutex<HashSet<SignatureClaim>>>;

#[derive(Default)]
struct Slot {
    received_indexes: BTreeSet<u8>,
    verified: VerifiedClaims,
}

/// The previews of the next two heights.
#[derive(Default)]
pub(crate) struct Previews {
    slots: BTreeMap<(Height, ShardId), Slot>,
    sent_height: Height,
}

impl Previews {
    /// Returns the verified claims for the chunk of `shard` at the current height.
    pub fn get_verified_claims(&mut self, context: &Context, shard: ShardId) -> VerifiedClaims {
        self.slots.entry((context.height(), shard)).or_default().verified.clone()
    }

    pub fn observe_head(&mut self, context: &Context) {
        self.slots.retain(|&(height, _), _| height >= context.height());
    }

    pub fn handle_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        part: Arc<PreviewPart>,
    ) {
        let (Some(own_id), Some(duties)) =
            (context.validator_id(), context.head.find_duties(part.height).cloned())
        else {
            return;
        };
        let Some(committee) = duties.find_committee(part.shard, part.seat_count) else { return };
        let Some(&relay) =
            duties.get_relays(part.shard, MAX_PART_COUNT).get(usize::from(part.index))
        else {
            return;
        };
        let expected_sender =
            if relay == own_id { duties.get_chunk_producer(part.shard) } else { relay };
        let slot = self.slots.entry((part.height, part.shard)).or_default();
        if from != expected_sender
            || part.claims.len() > MAX_PART_CLAIMS
            || !slot.received_indexes.insert(part.index)
        {
            return;
        }
        if relay == own_id {
            let recipients = context.sort_distant_first(committee.iter_validators());
            context.send(recipients, Message::Preview(part.clone()));
        }
        if committee.count_seats(own_id) == 0 {
            return;
        }
        let verified = Arc::downgrade(&slot.verified);
        let work = move |_: &Store| {
            // The set is gone once its height is final.
            let Some(verified) = verified.upgrade() else { return Ok(()) };
            if verify_batch(&part.claims) {
                verified.lock().extend(&part.claims);
            }
            Ok(())
        };
        context.spawn_job(Lane::Validation, "verify_preview", work, |_, ()| ());
    }

    /// Sends the previews of the chunks that this validator builds next.
    pub fn poll(&mut self, context: &mut Context, replicas: &BTreeMap<ShardId, Replica>) {
        let (height, start_time) = context.get_next_chunk_start();
        let send_time = start_time.saturating_sub(context.scale_ms(LEAD_TIME_MS));
        if !context.config.send_previews || height <= self.sent_height || !context.is_due(send_time)
        {
            return;
        }
        self.sent_height = height;
        for (&shard, replica) in replicas {
            if context.head.predict_chunk_producer(shard, height) == context.identity().id {
                send_preview(context, height, shard, replica);
            }
        }
    }
}

fn send_preview(context: &mut Context, height: Height, shard: ShardId, replica: &Replica) {
    let Some(duties) = context.head.find_duties(height).cloned() else { return };
    // The mempool still holds the transactions of a chunk that awaits finality.
    let unapplied =
        replica.follower.iter_unapplied_chunks().flat_map(|chunk| &chunk.body.transactions);
    let unapplied: HashSet<_> = unapplied.map(|signed| &signed.signature).collect();
    let plan = replica.planner.plan();
    let chunk_count = if unapplied.is_empty() { 1 } else { 2 };
    let candidates = replica.ingress.mempool.select_candidates(chunk_count * plan.byte_budget);
    let claims: Vec<_> = candidates
        .iter()
        .map(|verified| SignatureClaim {
            public_key: verified.public_key,
            digest: verified.hash,
            signature: verified.signed.signature,
        })
        .filter(|claim| !unapplied.contains(&claim.signature))
        .take(MAX_PART_COUNT * MAX_PART_CLAIMS)
        .collect();
    if claims.len() < MIN_CLAIM_COUNT {
        return;
    }
    let relays = duties.get_relays(shard, claims.len().div_ceil(MAX_PART_CLAIMS));
    for ((claims, &relay), index) in
        claims.chunks(claims.len().div_ceil(relays.len())).zip(&relays).zip(0..)
    {
        let part = PreviewPart {
            height,
            shard,
            seat_count: plan.redundancy.seat_count,
            index,
            claims: claims.to_vec(),
        };
        context.send([relay], Message::Preview(Arc::new(part)));
    }
}
