//! Estimates the rate of random loss to each region from the acknowledgements of its peers.
//!
//! A peer can acknowledge or omit whatever it likes, and can ask for any amount of traffic. Its
//! rate is therefore capped, and weighted by its stake instead of its packets. One peer's loss can start
//! the repetition of short messages, but no peer can end it.

use std::time::{Duration, Instant};

use basalt_types::PeerId;

use super::{
    congestion::Feedback,
    repair::{LossRate, MAX_LOSS_RATE, MIN_LOSS_RATE},
};
use crate::network::Mesh;

/// Time constant of the averages.
const AVERAGING_SECONDS: f64 = 30.0;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Peers with half of the weight must report this rate to stop a region's repair packets.
const MAX_PEER_LOSS_RATE: f64 = 2.0 * MAX_LOSS_RATE;
/// A peer with fewer recent packets has proportionally less weight.
const FULL_WEIGHT_PACKETS: f64 = 16.0;
/// Time after the start, and after a loss on the path to any region, for which all have at least
/// [`MIN_LOSS_RATE`]. An idle validator loses about four packets in this time at 0.5%.
const LOSS_MEMORY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
struct PacketCounts {
    lost: f64,
    total: f64,
}

pub(super) struct LossEstimator {
    counts_by_validator: Vec<PacketCounts>,
    rates_by_region: Vec<LossRate>,
    updated_at: Instant,
    lossy_until: Instant,
}

impl LossEstimator {
    pub fn new(now: Instant) -> Self {
        let (counts_by_validator, rates_by_region) = Default::default();
        Self {
            counts_by_validator,
            rates_by_region,
            updated_at: now,
            lossy_until: now + LOSS_MEMORY,
        }
    }

    pub fn get_rate(&self, region_index: usize, now: Instant) -> LossRate {
        let LossRate(rate) = self.rates_by_region.get(region_index).copied().unwrap_or_default();
        LossRate(if now < self.lossy_until { rate.max(MIN_LOSS_RATE) } else { rate })
    }

    pub fn record_feedback(
        &mut self,
        mesh: &Mesh,
        peer: PeerId,
        feedback: &Feedback,
        now: Instant,
    ) {
        if !mesh.peers[peer].region.is_remote {
            return;
        }
        if feedback.lost_packets > 0 {
            self.lossy_until = now + LOSS_MEMORY;
        }
        let validator_count = self.counts_by_validator.len().max(peer.as_index() + 1);
        self.counts_by_validator.resize(validator_count, PacketCounts::default());
        let counts = &mut self.counts_by_validator[peer.as_index()];
        counts.lost += feedback.lost_packets as f64;
        counts.total += (feedback.delivered_packets + feedback.lost_packets) as f64;
        if now >= self.updated_at + UPDATE_INTERVAL {
            self.update_rates(mesh, now);
        }
    }

    fn update_rates(&mut self, mesh: &Mesh, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = (-elapsed.as_secs_f64() / AVERAGING_SECONDS).exp();
        let mut weighted_by_region = Vec::new();
        for (counts, peer) in self.counts_by_validator.iter_mut().zip(mesh.peers.iter()) {
            let region_count = weighted_by_region.len().max(peer.region.index + 1);
            weighted_by_region.resize(region_count, PacketCounts::default());
            if counts.total > 0.0 {
                let weight = peer.get_weight() as f64 * counts.total.min(FULL_WEIGHT_PACKETS);
                let weighted = &mut weighted_by_region[peer.region.index];
                weighted.lost += weight * MAX_PEER_LOSS_RATE.min(counts.lost / counts.total);
                weighted.total += weight;
            }
            *counts = PacketCounts { lost: counts.lost * decay, total: counts.total * decay };
        }
        let compute_rate = |counts: &PacketCounts| LossRate(counts.lost / counts.total.max(1.0));
        self.rates_by_region = weighted_by_region.iter().map(compute_rate).collect();
    }
}
