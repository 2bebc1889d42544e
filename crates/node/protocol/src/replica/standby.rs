//! Unverified copies of the transactions that wait at other replicas.
//!
//! An owner reports to its standby while transactions wait at it. Once its reports stop,
//! the standby verifies the copies that have not executed, and sends them to all replicas.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use basalt_mempool::MAX_POOL_TRANSACTIONS;
use basalt_types::{Hash, Height, PublicKey, ShardId, SignedTransaction, ValidatorId};

use super::ingress::MAX_MESSAGE_TRANSACTIONS;
use crate::context::Context;

/// The longest time between two reports to a standby that has copies.
pub(super) const HEARTBEAT_INTERVAL_MS: u32 = 200;
/// An owner is absent after this time without a report. Its producers have transactions for longer.
const ABSENCE_TIMEOUT_MS: u32 = 600;

type StandbyCopy = (SignedTransaction, PublicKey);

/// Returns the standby of this node: the next present replica of `shard`, in another region if possible.
pub(super) fn find_standby(context: &Context, shard: ShardId) -> Option<ValidatorId> {
    let (head, own_id) = (&context.chain.head, context.chain.validator_id()?);
    let get_region = |id| head.topology().get_region_index(id);
    let replicas = head.placement().get_replicas(shard).iter().copied();
    let others = replicas.filter(|&id| id != own_id && head.duties().is_present(id));
    others.min_by_key(|&id| (get_region(id) == get_region(own_id), id < own_id, id))
}

#[derive(Default)]
struct OwnerCopies {
    /// The time of the latest report, or of the latest attempt to take over.
    timer_start: Duration,
    /// Each copy with the number of its arrival, on which alone any order depends.
    copies: HashMap<Hash, (u64, StandbyCopy)>,
}

#[derive(Default)]
pub(super) struct StandbyCopies {
    owners: BTreeMap<ValidatorId, OwnerCopies>,
    arrival_count: u64,
    /// No copy has expired before this height.
    expiry_height: Height,
}

impl StandbyCopies {
    /// Notes a report of `owner`, and stores its `copies`. Each owner may fill half of what the others
    /// leave of [`MAX_POOL_TRANSACTIONS`]. It keeps its transactions, so a refusal loses nothing.
    pub fn handle_report(
        &mut self,
        context: &Context,
        owner: ValidatorId,
        copies: Vec<StandbyCopy>,
    ) {
        let used_count: usize = self.owners.values().map(|stored| stored.copies.len()).sum();
        let stored = self.owners.entry(owner).or_default();
        stored.timer_start = context.timers.now();
        let free_count = MAX_POOL_TRANSACTIONS.saturating_sub(used_count + stored.copies.len()) / 2;
        for copy in copies.into_iter().take(free_count) {
            let hash = copy.0.transaction.compute_hash(context.chain.spec.chain_id());
            self.arrival_count += 1;
            stored.copies.insert(hash, (self.arrival_count, copy));
        }
    }

    pub fn remove_executed(&mut self, hashes: &[Hash]) {
        for stored in self.owners.values_mut().filter(|stored| !stored.copies.is_empty()) {
            hashes.iter().for_each(|hash| _ = stored.copies.remove(hash));
        }
    }

    /// Drops expired copies, and passes those of absent owners to `verify_copies`, oldest first.
    /// It returns whether it has capacity for them.
    pub fn take_over_copies(
        &mut self,
        context: &mut Context,
        mut verify_copies: impl FnMut(&mut Context, ValidatorId, Vec<StandbyCopy>) -> bool,
    ) {
        let (now, height) = (context.timers.now(), context.chain.height());
        let is_new_height = std::mem::replace(&mut self.expiry_height, height) != height;
        let timeout = context.timers.scale_ms(ABSENCE_TIMEOUT_MS);
        self.owners.retain(|&owner, OwnerCopies { timer_start, copies }| {
            if is_new_height {
                copies.retain(|_, (_, (signed, _))| signed.transaction.expiry_height >= height);
            }
            if !copies.is_empty() && context.timers.poll_deadline(*timer_start + timeout).is_ready()
            {
                *timer_start = now;
                let mut order = Vec::from_iter(copies.iter().map(|(&hash, copy)| (copy.0, hash)));
                order.sort_unstable();
                for batch in order.chunks(MAX_MESSAGE_TRANSACTIONS) {
                    let list = batch.iter().map(|(_, hash)| copies[hash].1.clone()).collect();
                    if !verify_copies(context, owner, list) {
                        _ = context.timers.poll_deadline(now + timeout);
                        break;
                    }
                    batch.iter().for_each(|(_, hash)| _ = copies.remove(hash));
                }
            }
            !copies.is_empty()
        });
    }
}
