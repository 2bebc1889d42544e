use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Scenario, Violation};
use basalt_types::PeerId;

use crate::support::*;

/// Returns the producer and the first relay with its region label, for each chunk of 20 blocks,
/// while `silent_relay` answers no ping.
fn list_first_relays(
    mut scenario: Scenario,
    route_by_round_trip: bool,
    silent_relay: Option<PeerId>,
) -> Result<Vec<(PeerId, PeerId)>, Violation> {
    (scenario.config.max_direct_bytes, scenario.config.route_by_round_trip) =
        (0, route_by_round_trip);
    let mut simulation = start_simulation(scenario.clone())?;
    let first_relays = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded_relays = first_relays.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        if let Message::AtHeight(height, HeightMessage::RelayPart { part, .. }) = message
            && scenario.get_region_label(from) == scenario.get_region_label(to)
        {
            recorded_relays
                .borrow_mut()
                .entry((*height, part.manifest.shard))
                .or_insert((from, to));
        }
        let is_dropped = Some(from) == silent_relay && matches!(message, Message::Pong { .. });
        (!is_dropped).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 20)?;
    Ok(first_relays.take().into_values().collect())
}

#[test]
fn producers_prefer_near_relays_despite_wrong_region_labels() -> TestResult {
    let mislabeled_validators = (0..20).map(PeerId).collect();
    let scenario =
        Scenario { region_count: 2, mislabeled_validators, ..Scenario::new(get_seed(), 40, 4) };
    let count_remote_relays = |route_by_round_trip| {
        let is_remote = |&(producer, relay): &(PeerId, PeerId)| {
            scenario.get_region_index(producer) != scenario.get_region_index(relay)
        };
        list_first_relays(scenario.clone(), route_by_round_trip, None)
            .map(|relays| relays.into_iter().filter(is_remote).count())
    };
    let (by_label, by_round_trip) = (count_remote_relays(false)?, count_remote_relays(true)?);
    assert!(4 * by_round_trip < by_label, "{by_round_trip} remote relays, {by_label} by label");
    Ok(())
}

#[test]
fn producers_avoid_a_relay_as_soon_as_it_misses_a_ping() -> TestResult {
    const SILENT_RELAY: PeerId = PeerId(0);
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 100, 8) };
    scenario.stakes[0] = 20_000;
    for (silent_relay, expected) in [(None, true), (Some(SILENT_RELAY), false)] {
        let relays = list_first_relays(scenario.clone(), true, silent_relay)?;
        assert_eq!(relays.iter().any(|&(_, relay)| relay == SILENT_RELAY), expected);
    }
    Ok(())
}
