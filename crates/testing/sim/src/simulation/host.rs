//! One host: the cores and links that its nodes share.

use std::time::Duration;

use basalt_types::PeerId;

use super::machine::ProcessEvent;
use super::network::{Direction, Link, Transit};
use super::{Simulation, Task};
use crate::Hardware;
use crate::cpu::{Cpu, SchedulingClass};

/// Multiples of this number spread the speeds of any range of hosts evenly.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// What a thread does once it has had its CPU time.
pub(super) enum CpuWork {
    Job { job_id: u64, started_at: Duration, disk_time: Duration },
    Message(Direction, Transit),
}

pub(super) struct Host {
    pub uplink: Link,
    pub downlink: Link,
    /// Each task has its node and the `start_count` of that node's process.
    cpu: Cpu<(PeerId, u32, CpuWork)>,
    slowdown: f64,
    /// The time of the earliest [`Task::FinishCpuWork`] that is scheduled.
    next_completion: Duration,
}

impl Host {
    pub fn new(hardware: &Hardware, host_index: usize) -> Self {
        let fraction = (host_index as f64 * GOLDEN_RATIO).fract();
        Self {
            uplink: Link::default(),
            downlink: Link::default(),
            cpu: Cpu::new(hardware.core_count),
            slowdown: hardware.max_slowdown.powf(fraction),
            next_completion: Duration::MAX,
        }
    }
}

impl Simulation {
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
