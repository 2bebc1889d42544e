//! The times at which the nodes reached the steps of each height.

use std::collections::BTreeMap;
use std::time::Duration;

use basalt_protocol::HeightStep;
use basalt_types::Height;

/// All reported steps of an interval.
#[derive(Default)]
pub struct Timeline(BTreeMap<Height, BTreeMap<&'static str, Vec<Duration>>>);

impl Timeline {
    pub(crate) fn record_step(&mut self, height: Height, step: HeightStep, time: Duration) {
        self.0.entry(height).or_default().entry(step.into()).or_default().push(time);
    }

    /// Returns each step's sorted times, in ms after the median closing of its height's chunks. It omits
    /// the first and the last height with chunks, which may be incomplete.
    pub fn list_offsets_ms(&self) -> Vec<(&'static str, Vec<i64>)> {
        let closing: &str = HeightStep::ChunkClosed.into();
        let heights = Vec::from_iter(self.0.values().filter(|steps| steps.contains_key(closing)));
        let mut offsets: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for steps in heights.iter().rev().skip(1).rev().skip(1) {
            let origin_ms = steps[closing][steps[closing].len() / 2].as_millis() as i64;
            for (&name, times) in *steps {
                let times_ms = times.iter().map(|time| time.as_millis() as i64 - origin_ms);
                offsets.entry(name).or_default().extend(times_ms);
            }
        }
        offsets.values_mut().for_each(|times| times.sort_unstable());
        let mut offsets = Vec::from_iter(offsets);
        offsets.sort_by_key(|(_, times)| times[times.len() / 2]);
        offsets
    }
}
