//! The restarts of the chain that a scenario plans.

use std::time::Duration;

use basalt_types::PeerId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::generator::{choose_value, draw_duration};
use crate::{Fault, FaultKind, Scenario};

/// The operators stop the network, and continue it from a backup.
#[derive(Clone, Debug, Default)]
pub struct PlannedRestart {
    /// When the nodes stop.
    pub start: Duration,
    /// Time until they start again.
    pub downtime: Duration,
    /// The number of finalized blocks that the backup lacks.
    pub lost_block_count: u64,
    /// The number of blocks after the first in which only registrars send transactions.
    pub restricted_block_count: u64,
    /// See [`basalt_types::Restart::follows_fork`].
    pub follows_fork: bool,
    /// The nodes that keep their process, their disk and their trust file at first.
    pub missed_nodes: Vec<PeerId>,
    /// Time from the start of the others until those join too.
    pub join_delay: Duration,
}

impl Scenario {
    /// Plans one to three restarts among the other faults. A later one may use an older backup.
    pub(crate) fn draw_restarts(&mut self, rng: &mut ChaCha8Rng) {
        let ends = self.faults.iter().map(|fault| fault.start + fault.duration);
        let mut start = ends.max().unwrap_or_default().mul_f64(rng.random());
        for _ in 0..choose_value(rng, &[1, 1, 2, 3]) {
            start += draw_duration(rng, 2000, 30_000);
            let mut missed_nodes = Vec::from_iter(self.iter_nodes().skip(self.stakes.len()));
            // Other faulty stake would leave no quorum without the missed validators.
            if self.adversary.validators.is_empty() && self.lasting_fault.is_none() {
                missed_nodes.extend(self.select_faulty_validators().into_iter().map(PeerId::from));
            }
            missed_nodes.retain(|_| rng.random());
            if rng.random_bool(0.3) {
                // The replaced blocks are then dated after those that replace them, or long before.
                let duration = draw_duration(rng, 2000, 30_000).min(start);
                let offset_ms = choose_value(rng, &[-86_400_000, -60_000, 60_000, 86_400_000]);
                let (nodes, kind) =
                    (self.iter_nodes().collect(), FaultKind::ClockSkew { offset_ms });
                self.faults.push(Fault { start: start - duration, duration, nodes, kind });
            }
            let downtime = draw_duration(rng, 100, 30_000);
            self.restarts.push(PlannedRestart {
                start,
                downtime,
                lost_block_count: choose_value(rng, &[0, 1, 2, 5, 20, 60]),
                restricted_block_count: choose_value(rng, &[0, 0, 3]),
                follows_fork: rng.random_bool(0.3),
                missed_nodes,
                join_delay: draw_duration(rng, 1000, 40_000),
            });
            start += downtime;
        }
    }
}
