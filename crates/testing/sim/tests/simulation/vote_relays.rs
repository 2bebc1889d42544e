//! In a large network, vote relays and collectors each finalize blocks without the others.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round, ValidatorId};

use crate::support::*;

/// The smallest network that has vote relays.
const VALIDATOR_COUNT: usize = 200;
/// A block that needs a spare copy or a validator on standby takes longer.
const MAX_LATENCY: Duration = Duration::from_millis(600);

/// The duties of one height.
struct Roles {
    collectors: Vec<ValidatorId>,
    /// By region.
    relays: Vec<Vec<ValidatorId>>,
}

impl Roles {
    fn is_relay(&self, node: PeerId) -> bool {
        self.relays.iter().flatten().any(|&id| node == id.into())
    }

    fn is_first_relay(&self, node: PeerId) -> bool {
        self.relays.iter().any(|relays| node == relays[0].into())
    }

    /// Returns whether `message` is a vote for a collector.
    fn is_collected(&self, to: PeerId, message: &HeightMessage) -> bool {
        matches!(message, HeightMessage::Vote(_)) && self.collectors.contains(&ValidatorId(to.0))
    }
}

/// Checks that all validators finalize the next block in time, although `rewrite_message` changes its
/// messages, and drops those for which it returns false.
fn check_next_block(
    simulation: &mut Simulation,
    rewrite_message: fn(&Roles, PeerId, PeerId, &mut HeightMessage) -> bool,
) -> TestResult {
    let (duties, start) =
        (simulation.head().duties(), simulation.get_height_start(PeerId(0)).unwrap());
    let roles =
        Roles { collectors: duties.get_collectors(Round(0)), relays: duties.draw_vote_relays() };
    assert_eq!(Vec::from_iter(roles.relays.iter().map(Vec::len)), [5; 4]);
    assert_eq!(roles.collectors.len(), 4);
    let height = duties.height();
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut message = message.clone();
        let is_kept = match &mut message {
            Message::AtHeight(at, inner) if *at == height => {
                rewrite_message(&roles, from, to, inner)
            }
            _ => true,
        };
        Vec::from_iter(is_kept.then_some((Duration::ZERO, message)))
    })));
    simulation.run_for(start + MAX_LATENCY - simulation.now())?;
    let nodes = simulation.scenario().iter_nodes();
    let behind = nodes.filter(|&node| simulation.get_status(node).unwrap().height < height);
    assert_eq!(Vec::from_iter(behind), []);
    Ok(())
}

fn start_network() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 3)?;
    simulation.run_for(SECOND / 5)?;
    Ok(simulation)
}

#[test]
fn relays_replace_the_collectors_although_one_relay_of_each_region_is_silent() -> TestResult {
    let mut simulation = start_network()?;
    check_next_block(&mut simulation, |roles, from, _, message| match message {
        HeightMessage::Certificate(_) => roles.is_relay(from) && !roles.is_first_relay(from),
        HeightMessage::VoteBatch { .. } => !roles.is_first_relay(from),
        _ => true,
    })
}

/// The simulator fails a run in which an honest validator is banned.
#[test]
fn relays_exclude_one_forged_share_and_ban_nobody_for_it() -> TestResult {
    let mut simulation = start_network()?;
    check_next_block(&mut simulation, |roles, _, to, message| {
        if let HeightMessage::VoteBatch { shares, .. } = message {
            shares
                .iter_mut()
                .filter(|(voter, _)| voter.0 == 1)
                .for_each(|(_, share)| share.0[0] ^= 2);
        }
        !roles.is_collected(to, message)
    })
}

#[test]
fn collectors_finalize_a_block_whose_relays_forge_every_share() -> TestResult {
    let mut simulation = start_network()?;
    check_next_block(&mut simulation, |_, _, _, message| {
        if let HeightMessage::VoteBatch { shares, .. } = message {
            shares.iter_mut().for_each(|(_, share)| share.0[0] ^= 2);
        }
        true
    })
}
