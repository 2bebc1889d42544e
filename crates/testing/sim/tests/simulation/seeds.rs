use basalt_sim::{Scenario, Simulation};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

fn run_seed(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(Scenario::from_seed(seed));
    assert_eq!(simulation.run_until_recovered(), Ok(()), "seed {seed}");
    simulation
}

#[test]
fn generated_scenarios_keep_every_guarantee() {
    let count_events = |seed| {
        let simulation = run_seed(seed);
        assert!(!simulation.blocks().is_empty(), "seed {seed}");
        simulation.counters().clone()
    };
    let counters: Vec<_> = (0..64_u64).into_par_iter().map(count_events).collect();
    for name in [
        "late.with_newer_conflicting_chunk",
        "late.with_tight_expiry",
        "claim.expired",
        "authority.frozen",
        "authority.early_recovery",
        "authority.recovered",
        "authority.sequence",
        "authority.several_signatures",
    ] {
        assert!(counters.iter().any(|counters| counters.get(name) > 0), "no seed has {name}");
    }
}

/// The journal has the bug that each has shown.
#[test]
fn seeds_that_have_failed_keep_every_guarantee() {
    [4529, 5140, 7199, 9762].into_par_iter().for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn seed_reproduces_the_same_trace() {
    let compute_traces = || -> Vec<_> {
        (100..108_u64).into_par_iter().map(|seed| run_seed(seed).get_trace_hash()).collect()
    };
    let mut traces = compute_traces();
    assert_eq!(traces, compute_traces());
    traces.sort_unstable();
    traces.dedup();
    assert_eq!(traces.len(), 8, "different seeds must give different traces");
}
