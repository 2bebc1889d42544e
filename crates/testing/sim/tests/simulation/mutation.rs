use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, SafetyMessage};
use basalt_sim::{FaultKind, Outage, Scenario, mutate_message};
use basalt_types::{PeerId, Signature, ValidatorId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const TARGET: PeerId = PeerId(0);
/// `BASALT_MUTATION_SEEDS` overrides it for longer runs.
const DEFAULT_SEED_COUNT: u64 = 48;

/// Selects a sixth of the message kinds per seed. Otherwise the frequent kinds would get every
/// sender banned before a rare kind is sent.
fn is_kind_selected(seed: u64, message: &Message) -> bool {
    let mut hasher = DefaultHasher::new();
    (seed, discriminant(message)).hash(&mut hasher);
    if let Message::AtHeight(_, message) = message {
        discriminant(message).hash(&mut hasher);
    }
    hasher.finish().is_multiple_of(6)
}

fn find_part_signature(message: &Message) -> Option<Signature> {
    message.find_part().map(|part| part.signature)
}

/// Returns the number of mutated messages that the target received.
fn run_with_mutations(seed: u64) -> Result<u64, basalt_sim::Violation> {
    let mut scenario = Scenario::new(seed, 5, 2);
    scenario.config.max_direct_bytes *= seed as usize % 2;
    scenario.config.snapshot_interval_blocks = 2.try_into().expect("2 is not zero");
    // All its peers are faulty from the target's view, so no guarantee applies to it.
    scenario.adversary.validators = vec![ValidatorId(TARGET.0)];
    let mut simulation = start_simulation(scenario)?;
    let (spec, mut rng) = (simulation.head().spec().clone(), ChaCha8Rng::seed_from_u64(seed));
    let mutation_count = Rc::new(Cell::new(0));
    let shared_count = mutation_count.clone();
    let (mut forged_signatures, mut forged_votes) = (Vec::new(), Vec::new());
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        // Only this test can sign in an honest producer's name. Every other part that the target
        // relays is delivered.
        let part_signature = find_part_signature(message);
        if from == TARGET
            && part_signature.is_some_and(|signature| forged_signatures.contains(&signature))
        {
            return Vec::new();
        }
        // Likewise, a vote that this test has signed would prove a rollback to its honest voter.
        if let (TARGET, Message::Safety(SafetyMessage::LatestVote(signed))) = (from, message)
            && forged_votes.contains(signed)
        {
            return Vec::new();
        }
        let mut messages = vec![(Duration::from_millis(3), message.clone())];
        while to == TARGET && is_kind_selected(seed, message) && rng.random_bool(0.8) {
            let mut mutated = message.clone();
            mutate_message(&mut rng, &spec, ValidatorId(from.0), &mut mutated);
            if let Message::AtHeight(_, HeightMessage::Vote(signed)) = mutated {
                forged_votes.push(signed);
            }
            let signature = find_part_signature(&mutated);
            forged_signatures.extend(signature.filter(|_| signature != part_signature));
            messages.push((Duration::from_millis(rng.random_range(0..4)), mutated));
            shared_count.update(|count| count + 1);
        }
        messages
    })));
    // Each restart clears the target's bans, and makes it sync.
    for outage in [Outage::Kill, Outage::PowerLoss, Outage::EmptyDisk, Outage::Kill] {
        simulation.run_for(8 * SECOND)?;
        simulation.inject_fault(FaultKind::Outage(outage), [TARGET], SECOND);
    }
    simulation.run_for(8 * SECOND)?;
    Ok(mutation_count.get())
}

#[test]
fn mutated_messages_never_panic_a_node() {
    let override_count = std::env::var("BASALT_MUTATION_SEEDS").ok();
    let seed_count =
        override_count.map_or(DEFAULT_SEED_COUNT, |text| text.parse().expect("a seed count"));
    let run_seed =
        |seed| run_with_mutations(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let mutation_count: u64 = (0..seed_count).into_par_iter().map(run_seed).sum();
    println!("mutation_count {mutation_count}");
    assert!(mutation_count > 300 * seed_count, "mutation_count {mutation_count}");
}
