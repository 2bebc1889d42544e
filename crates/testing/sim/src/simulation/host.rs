//! One host: the cores and links that its nodes share.

use std::{collections::VecDeque, time::Duration};

use basalt_types::PeerId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::machine::ProcessEvent;
use super::network::{Direction, Link, Transit};
use super::{Simulation, Task};
use crate::Scenario;
use crate::cpu::{Cpu, SchedulingClass};

/// Multiples of this number spread the speeds of any range of hosts evenly.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
/// Quantiles of the share of a noisy host's runnable time that is stolen.
const STOLEN_SHARES: [(f64, f64); 6] =
    [(0.0, 0.01), (0.5, 0.08), (0.75, 0.18), (0.9, 0.32), (0.95, 0.38), (1.0, 0.48)];
/// One noisy host in this many has a slow processor.
const SLOW_PROCESSOR_PERIOD: usize = 50;
const SLOW_PROCESSOR_FACTOR: f64 = 2.0;
/// The stolen share is drawn again after this time, and its mean after `EPISODE_SLICE_COUNT` of those.
const STEAL_SLICE: Duration = Duration::from_millis(40);
const EPISODE_SLICE_COUNT: u32 = 20;
const MIN_SPEED: f64 = 0.05;
/// A tunnel handles each message in the time of this many further bytes.
const TUNNEL_MESSAGE_BYTES: u32 = 4000;

fn interpolate_stolen_share(quantile: f64) -> f64 {
    let index = STOLEN_SHARES.partition_point(|point| point.0 <= quantile);
    let [(start, low), (end, high)] = [STOLEN_SHARES[index - 1], STOLEN_SHARES[index]];
    low + (high - low) * (quantile - start) / (end - start)
}

/// What a thread does once it has had its CPU time.
pub(super) enum CpuWork {
    Job { job_id: u64, started_at: Duration, disk_time: Duration },
    Message(Direction, Transit),
    Tunnel(Direction, Transit),
    Event(ProcessEvent),
}

pub(super) struct Host {
    pub uplink: Link,
    pub downlink: Link,
    /// Each task has its node and the `start_count` of that node's process.
    cpu: Cpu<(PeerId, u32, CpuWork)>,
    slowdown: f64,
    /// The mean stolen share over all time, and over the current episode.
    stolen_shares: [f64; 2],
    /// Its own, so that runs of different protocols have the same noise.
    rng: ChaCha8Rng,
    /// The messages behind the one that the tunnel handles. `None` while it is idle.
    tunnel_queue: Option<VecDeque<(Direction, Transit)>>,
    /// The time of the earliest [`Task::FinishCpuWork`] that is scheduled.
    next_completion: Duration,
}

impl Host {
    pub fn new(Scenario { hardware, seed, .. }: &Scenario, host_index: usize) -> Self {
        let fraction = (host_index as f64 * GOLDEN_RATIO).fract();
        let quantile = (host_index as f64 * std::f64::consts::SQRT_2).fract();
        let is_slow = hardware.has_noisy_hosts && host_index % SLOW_PROCESSOR_PERIOD == 13;
        Self {
            uplink: Link::default(),
            downlink: Link::default(),
            cpu: Cpu::new(hardware.core_count),
            slowdown: hardware.max_slowdown.powf(fraction)
                * if is_slow { SLOW_PROCESSOR_FACTOR } else { 1.0 },
            stolen_shares: [interpolate_stolen_share(quantile); 2],
            rng: ChaCha8Rng::seed_from_u64(seed ^ (host_index as u64) << 32),
            tunnel_queue: None,
            next_completion: Duration::MAX,
        }
    }
}

impl Simulation {
    /// Draws the speed of each host for the next slice of time.
    pub(super) fn steal_cpu_time(&mut self) {
        for host_index in 0..self.hosts.len() {
            let Host { cpu, stolen_shares: [mean, episode_mean], rng, .. } =
                &mut self.hosts[host_index];
            if rng.random_ratio(1, EPISODE_SLICE_COUNT) {
                *episode_mean = *mean * rng.random_range(0.3..1.7);
            }
            let share = *episode_mean * rng.random_range(0.2..1.8);
            cpu.set_speed(self.now, MIN_SPEED.max(1.0 - share));
            self.schedule_cpu_completion(host_index);
        }
        self.schedule_task(self.now + STEAL_SLICE, Task::StealCpuTime);
    }

    /// Passes `transit` through the tunnel of the host that sends or receives it.
    pub(super) fn enter_tunnel(&mut self, direction: Direction, transit: Transit) {
        if self.scenario.hardware.tunnel_byte_time.is_zero() {
            return self.leave_tunnel(direction, transit);
        }
        let host_index = self.machines[transit.get_node(direction).as_index()].host_index;
        let queue = &mut self.hosts[host_index].tunnel_queue;
        let is_idle = queue.is_none();
        queue.get_or_insert_default().push_back((direction, transit));
        if is_idle {
            self.start_tunnel_work(host_index);
        }
    }

    fn start_tunnel_work(&mut self, host_index: usize) {
        let queue = &mut self.hosts[host_index].tunnel_queue;
        let Some((direction, transit)) = queue.as_mut().and_then(VecDeque::pop_front) else {
            return *queue = None;
        };
        let byte_count = TUNNEL_MESSAGE_BYTES + transit.byte_count as u32;
        let (node, cost) =
            (transit.get_node(direction), self.scenario.hardware.tunnel_byte_time * byte_count);
        let work = CpuWork::Tunnel(direction, transit);
        self.start_cpu_work(node, SchedulingClass::Critical, cost, work);
    }

    pub(super) fn start_cpu_work(
        &mut self,
        node: PeerId,
        class: SchedulingClass,
        cost: Duration,
        work: CpuWork,
    ) {
        let machine = &self.machines[node.as_index()];
        let host = &mut self.hosts[machine.host_index];
        let cost = (cost * machine.conditions.cpu_factor).mul_f64(host.slowdown);
        host.cpu.start_task(self.now, class, cost, (node, machine.start_count, work));
        self.schedule_cpu_completion(machine.host_index);
    }

    pub(super) fn finish_cpu_work(&mut self, host_index: usize) {
        let host = &mut self.hosts[host_index];
        if host.next_completion != self.now {
            return;
        }
        host.next_completion = Duration::MAX;
        for (node, start_count, work) in host.cpu.take_finished_tasks(self.now) {
            match work {
                CpuWork::Job { job_id, started_at, disk_time } => {
                    let event = ProcessEvent::ExecuteJob { job_id, started_at };
                    let task = Task::Process { node, start_count, event };
                    self.schedule_task(self.now + disk_time, task);
                }
                CpuWork::Message(direction, transit) => self.finish_processing(direction, transit),
                CpuWork::Tunnel(direction, transit) => {
                    self.start_tunnel_work(host_index);
                    self.leave_tunnel(direction, transit);
                }
                CpuWork::Event(event) => {
                    let event = ProcessEvent::Dequeued(event.into());
                    self.schedule_task(self.now, Task::Process { node, start_count, event });
                    self.start_processing(node, Direction::Inbound);
                }
            }
        }
        self.schedule_cpu_completion(host_index);
    }

    fn schedule_cpu_completion(&mut self, host_index: usize) {
        let host = &mut self.hosts[host_index];
        if let Some(time) = host.cpu.find_next_completion()
            && time < host.next_completion
        {
            host.next_completion = time;
            self.schedule_task(time, Task::FinishCpuWork { host_index });
        }
    }
}
