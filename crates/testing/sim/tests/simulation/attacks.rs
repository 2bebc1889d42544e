//! Coalitions that attack the throughput. `docs/coalitions.md` measures them on a larger network.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Attack, LoadGenerator, Scenario, Simulation, Violation};
use basalt_types::{Height, ShardId, ValidatorId};
use clap::ValueEnum;
use rayon::prelude::*;

use crate::support::*;

const SHARD_COUNT: u16 = 2;

/// Starts a network whose witnesses all go through relays.
fn start_attack(
    validator_count: usize,
    stake_percent: u8,
    attack: Attack,
) -> Result<(Simulation, Vec<ValidatorId>), Violation> {
    let mut scenario = Scenario::new(get_seed(), validator_count, SHARD_COUNT);
    (scenario.config.max_direct_bytes, scenario.config.part_bytes) = (0, 640);
    let coalition = scenario.choose_coalition(stake_percent);
    let mut simulation = start_simulation(scenario)?;
    simulation.start_attacks(&coalition, &[attack]);
    Ok((simulation, coalition))
}

#[test]
fn no_attack_of_a_fifth_of_stake_stops_a_shard_or_gets_an_honest_validator_banned() -> TestResult {
    Attack::value_variants().par_iter().try_for_each(|&attack| {
        let (mut simulation, _) = start_attack(20, 20, attack)?;
        let blocks = finalize_blocks(&mut simulation, 16)?;
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let chunk_count = list_chunks(blocks, shard).len();
            assert!(chunk_count >= 6, "{attack:?}: shard {shard} has {chunk_count} chunks");
        }
        Ok(())
    })
}

#[test]
fn withholding_relays_and_floods_leave_nine_tenths_of_the_rate_after_a_crash() -> TestResult {
    const OFFERED_RATE: f64 = 25_000.0;
    const WARMUP_SECONDS: u32 = 4;
    const SECOND_COUNT: u32 = 12;
    let cases: [&[Attack]; 3] = [&[], &[Attack::WithheldParts], &[Attack::RelayFlood]];
    let rates = cases.into_par_iter().map(|attacks| {
        let mut scenario = Scenario::from_reference_hosts(get_seed(), 10);
        scenario.config.max_upload_bytes = 0;
        let mut generator = LoadGenerator::start(scenario, OFFERED_RATE)?;
        generator.start_coalition(20, attacks, 60 * SECOND);
        let warmup_rate = generator.run_for(WARMUP_SECONDS)?.transfers_per_second;
        let rate = generator.run_for(SECOND_COUNT)?.transfers_per_second;
        Ok((rate, warmup_rate * f64::from(WARMUP_SECONDS) + rate * f64::from(SECOND_COUNT)))
    });
    let (rates, totals) = rates.collect::<Result<(Vec<f64>, Vec<f64>), Violation>>()?;
    println!("rates {rates:.0?}, totals {totals:.0?}");
    // Any excess over `OFFERED_RATE` is backlog of the warm-up, which `totals` accounts for.
    let crash_rate = rates[0].min(OFFERED_RATE);
    assert!(rates.iter().all(|&rate| rate >= 0.9 * crash_rate), "rates {rates:?}");
    assert!(totals.iter().all(|&total| total >= 0.9 * totals[0]), "totals {totals:?}");
    Ok(())
}

#[test]
fn members_replace_the_parts_of_known_withholders_without_a_repair_delay() -> TestResult {
    [Attack::WithheldParts, Attack::FalseRoles]
        .into_par_iter()
        .try_for_each(check_replacement_delays)
}

fn check_replacement_delays(attack: Attack) -> TestResult {
    let (mut simulation, coalition) = start_attack(48, 15, attack)?;
    finalize_blocks(&mut simulation, 30)?;
    let clock = Rc::new(RefCell::new(Duration::ZERO));
    let delays = Rc::new(RefCell::new(Vec::new()));
    let (shared_clock, shared_delays) = (clock.clone(), delays.clone());
    let (scenario, mut first_sent_at) = (simulation.scenario().clone(), BTreeMap::new());
    simulation.set_interceptor(build_filter(move |from, to, message| {
        let now = *shared_clock.borrow();
        let is_local = scenario.get_region_index(from) == scenario.get_region_index(to);
        match message {
            Message::AtHeight(height, HeightMessage::WitnessPart { part, .. }) if is_local => {
                first_sent_at.entry((*height, part.manifest.get_payload_id(), to)).or_insert(now);
            }
            Message::AtHeight(height, HeightMessage::PartRequest { payload_id, .. })
                if !coalition.contains(&ValidatorId(from.0)) =>
            {
                let sent_at = first_sent_at.get(&(*height, *payload_id, from));
                shared_delays.borrow_mut().extend(sent_at.map(|&time| now - time));
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }));
    for _ in 0..20_000 {
        *clock.borrow_mut() = simulation.now();
        simulation.run_for(Duration::from_millis(1))?;
    }
    let mut delays = delays.take();
    delays.sort();
    // The shortest repair delay is 30 ms.
    assert!(
        delays.len() > 20 && delays[delays.len() / 2] < Duration::from_millis(10),
        "{attack:?}: {delays:?}"
    );
    Ok(())
}

#[test]
fn relays_stop_forwarding_the_floods_of_a_producer() -> TestResult {
    let (mut simulation, coalition) = start_attack(12, 33, Attack::RelayFlood)?;
    let flood_bytes = Rc::new(RefCell::new(BTreeMap::<_, BTreeMap<Height, usize>>::new()));
    let shared_bytes = flood_bytes.clone();
    let mut producers = BTreeMap::new();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        if let Some(part) =
            message.find_part().filter(|part| part.manifest.layout.data_part_count >= 16)
        {
            let height = part.manifest.height;
            let producer = *producers.entry((height, part.manifest.shard)).or_insert(from);
            let is_relayed = !coalition.contains(&ValidatorId(from.0));
            *shared_bytes.borrow_mut().entry(producer).or_default().entry(height).or_default() +=
                usize::from(is_relayed) * part.bytes.len();
        }
        Some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 60)?;
    let turns = Vec::from_iter(flood_bytes.take().into_values().filter(|turns| turns.len() >= 4));
    assert!(!turns.is_empty());
    for byte_counts in turns.into_iter().map(|turns| Vec::from_iter(turns.into_values())) {
        assert!(byte_counts[0] > 1_000_000 && byte_counts.last() == Some(&0), "{byte_counts:?}");
    }
    Ok(())
}

#[test]
fn producer_copies_the_parts_that_relays_refuse() -> TestResult {
    let (mut simulation, _) = start_attack(24, 33, Attack::RefusedParts)?;
    // Without repairs, only the producer's copies can complete a witness.
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_request = matches!(message, Message::AtHeight(_, HeightMessage::PartRequest { .. }));
        (!is_request).then_some(Duration::ZERO)
    }));
    let blocks = finalize_blocks(&mut simulation, 12)?;
    assert_eq!(count_chunks(blocks), 12 * usize::from(SHARD_COUNT));
    Ok(())
}

/// The combination `all-withholding` of `scripts/coalitions.py`, on saturated hosts.
#[test]
#[should_panic(expected = "known issue")]
fn combined_attacks_of_a_fifth_of_stake_leave_85_percent_of_the_rate_after_a_crash() {
    // The share on so few hosts depends on the draws, so the seeds are fixed and their rates are summed.
    const SEEDS: [u64; 3] = [1, 2, 3];
    let combination = [
        Attack::IntermittentEndorsements,
        Attack::ExcessRequests,
        Attack::WithheldParts,
        Attack::WithheldVotes,
        Attack::WithheldCertificates,
        Attack::WithheldBodies,
        Attack::EmptyProposals,
        Attack::FalseReports,
    ];
    let measure_rate = |seed, attacks: &[Attack]| {
        let scenario = Scenario::from_reference_hosts(seed, 10);
        let mut generator = LoadGenerator::start(scenario, 50_000.0).unwrap();
        generator.run_for(2).unwrap();
        generator.start_coalition(20, attacks, 60 * SECOND);
        generator.run_for(20).unwrap().transfers_per_second
    };
    let sum_rates = |attacks: &[Attack]| -> f64 {
        let rates: Vec<f64> =
            SEEDS.into_par_iter().map(|seed| measure_rate(seed, attacks)).collect();
        rates.iter().sum()
    };
    let (crash_rate, rate) = rayon::join(|| sum_rates(&[]), || sum_rates(&combination));
    assert!(rate >= 0.85 * crash_rate, "known issue: rate {rate:.0}, crash_rate {crash_rate:.0}");
}
