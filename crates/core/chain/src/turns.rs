//! Which replicas of a shard produce its chunks, and in which order.
//!
//! A faulty producer can cancel the turns that follow its own, with a chunk that is late or never
//! certified. Each candidate therefore has one turn per cycle, whatever its region.

use basalt_types::ValidatorId;

/// Demotion leaves a shard at least this many running candidates, if it has as many.
const MIN_CANDIDATE_COUNT: usize = 3;

/// Returns the `replicas` that take turns: the present ones, and also the demoted ones that still run if
/// the turns would otherwise go to fewer than three, or to a third or less, of those that run.
pub(crate) fn list_candidates(
    replicas: &[ValidatorId],
    is_present: impl Fn(ValidatorId) -> bool,
    is_running: impl Fn(ValidatorId) -> bool,
) -> Vec<ValidatorId> {
    let running = || replicas.iter().copied().filter(|&id| is_running(id));
    let min_count = MIN_CANDIDATE_COUNT.max(running().count() / 3 + 1);
    let needs_demoted = running().filter(|&id| is_present(id)).count() < min_count;
    let is_candidate = |&id: &ValidatorId| is_present(id) || needs_demoted && is_running(id);
    let candidates = Vec::from_iter(replicas.iter().copied().filter(is_candidate));
    if candidates.is_empty() { replicas.to_vec() } else { candidates }
}

/// Maps consecutive ranks alternately to the two halves of a list. Its neighbors tend to fail together,
/// because they share a region, or an operator or a host has added them together.
pub(crate) fn interleave_halves(rank: usize, length: usize) -> usize {
    rank / 2 + rank % 2 * length.div_ceil(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demoted_replicas_that_run_return_if_too_few_candidates_run() {
        // p: present, s: present but stopped, d: demoted, x: absent and stopped.
        for (states, expected) in [
            ("pppd", "ppp"),
            ("pddd", "pddd"),
            ("ppdx", "ppd"),
            ("ppxx", "pp"),
            ("ssdd", "ssdd"),
            ("xxxx", "xxxx"),
            ("pppppddddddd", "ppppp"),
            ("ppppdddddddd", "ppppdddddddd"),
            ("ppppdddddxxx", "pppp"),
        ] {
            let get_state = |id: ValidatorId| char::from(states.as_bytes()[id.as_index()]);
            let replicas = Vec::from_iter((0..states.len() as u16).map(ValidatorId));
            let has_state = |expected: &'static str| move |id| expected.contains(get_state(id));
            let candidates = list_candidates(&replicas, has_state("ps"), has_state("pd"));
            assert_eq!(String::from_iter(candidates.into_iter().map(get_state)), expected);
        }
    }
}
