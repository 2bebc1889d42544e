//! The cores of one host. As on Linux, running threads share them by the weight of their niceness.

use std::time::Duration;

/// The niceness of a production thread, in descending order of weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SchedulingClass {
    Urgent,
    Critical,
    Validation,
    Background,
}

/// The kernel's weights of niceness -10, 0, 6 and 12.
const WEIGHTS: [f64; 4] = [9548.0, 1024.0, 272.0, 70.0];

struct Thread<T> {
    class: SchedulingClass,
    remaining_nanoseconds: f64,
    task: T,
}

pub(crate) struct Cpu<T> {
    core_count: f64,
    /// The share of its time for which each core runs.
    speed: f64,
    threads: Vec<Thread<T>>,
    updated_at: Duration,
}

impl<T> Cpu<T> {
    pub fn new(core_count: f64) -> Self {
        Self { core_count, speed: 1.0, threads: Vec::new(), updated_at: Duration::ZERO }
    }

    pub fn set_speed(&mut self, now: Duration, speed: f64) {
        self.advance_time(now);
        self.speed = speed;
    }

    pub fn start_task(&mut self, now: Duration, class: SchedulingClass, cost: Duration, task: T) {
        self.advance_time(now);
        self.threads.push(Thread { class, remaining_nanoseconds: cost.as_nanos() as f64, task });
    }

    pub fn take_finished_tasks(&mut self, now: Duration) -> Vec<T> {
        self.advance_time(now);
        let finished = self.threads.extract_if(.., |thread| thread.remaining_nanoseconds < 1.0);
        finished.map(|thread| thread.task).collect()
    }

    /// Returns when the next task finishes, unless another one starts first.
    pub fn find_next_completion(&self) -> Option<Duration> {
        let shares = self.compute_core_shares();
        let compute_delay =
            |thread: &Thread<T>| thread.remaining_nanoseconds / shares[thread.class as usize];
        let delay = self.threads.iter().map(compute_delay).min_by(f64::total_cmp)?;
        Some(self.updated_at + Duration::from_nanos(delay.ceil() as u64))
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).as_nanos() as f64;
        let shares = self.compute_core_shares();
        for thread in &mut self.threads {
            thread.remaining_nanoseconds -= elapsed * shares[thread.class as usize];
        }
    }

    /// Returns the share of one core that a thread of each class gets.
    fn compute_core_shares(&self) -> [f64; WEIGHTS.len()] {
        let mut counts = [0.0; WEIGHTS.len()];
        self.threads.iter().for_each(|thread| counts[thread.class as usize] += 1.0);
        let mut free_cores = self.core_count;
        std::array::from_fn(|class| {
            let weight: f64 =
                (class..WEIGHTS.len()).map(|index| counts[index] * WEIGHTS[index]).sum();
            let share = (free_cores * WEIGHTS[class] / weight).min(1.0);
            free_cores -= share * counts[class];
            share * self.speed
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{SchedulingClass::*, *};

    #[test]
    fn lower_classes_delay_a_critical_thread_only_by_their_weight() {
        for (core_count, validation_count, expected_ms) in
            [(1.0, 0, 1024), (1.0, 1, 1296), (2.0, 3, 1024), (2.0, 8, 1600)]
        {
            let (mut cpu, cost) = (Cpu::new(core_count), Duration::from_millis(1024));
            cpu.start_task(Duration::ZERO, Critical, cost, Critical);
            for _ in 0..validation_count {
                cpu.start_task(Duration::ZERO, Validation, cost, Validation);
            }
            let completion = cpu.find_next_completion().unwrap();
            assert_eq!(completion.as_millis(), expected_ms);
            assert_eq!(cpu.take_finished_tasks(completion), [Critical]);
        }
    }
}
