//! The connections of a restarted node, which take [`crate::Hardware::reconnection_time`].

use std::{collections::BTreeMap, time::Duration};

use basalt_protocol::Input;
use basalt_types::{PeerId, ValidatorId};
use rand::RngExt;

use super::{Simulation, machine::ProcessEvent};

/// The interval at which a driver tells its node about the connections.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Repeated failures give a long tail: two thirds of the connections take a fifth of the time.
const TAIL_EXPONENT: i32 = 4;

/// When the latest connection of each pair of nodes is established.
#[derive(Default)]
pub(super) struct ConnectionTimes(BTreeMap<[PeerId; 2], Duration>);

fn sort_pair(first: PeerId, second: PeerId) -> [PeerId; 2] {
    [first.min(second), first.max(second)]
}

impl ConnectionTimes {
    pub fn get_time(&self, first: PeerId, second: PeerId) -> Duration {
        self.0.get(&sort_pair(first, second)).copied().unwrap_or_default()
    }
}

impl Simulation {
    /// Draws the connection times of `node`, which has just restarted, and schedules their reports.
    pub(super) fn start_reconnection(&mut self, node: PeerId) {
        let (now, duration) = (self.now, self.scenario.hardware.reconnection_time);
        if duration.is_zero() {
            return;
        }
        let mut times = Vec::new();
        for peer in (0..self.scenario.stakes.len() as u16).map(PeerId).filter(|&id| id != node) {
            let time = self.connection_times.0.entry(sort_pair(node, peer)).or_default();
            if *time <= now {
                *time = now + duration.mul_f64(self.rng.random::<f64>().powi(TAIL_EXPONENT));
            }
            times.push((ValidatorId(peer.0), *time));
        }
        let mut report_time = now;
        while !times.is_empty() {
            times.retain(|&(_, time)| time > report_time);
            let input = Input::SetDisconnectedValidators(times.iter().map(|pair| pair.0).collect());
            self.schedule_event(report_time, node, ProcessEvent::ClientRequest(Box::new(input)));
            report_time += REPORT_INTERVAL;
        }
    }
}
