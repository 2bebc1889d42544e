//! Grants under sustained traffic, simulated with headers alone. One height is one second.

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{ChunkHeader, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HEIGHT_COUNT: usize = 20;

/// Credits indexed by source, then destination.
type CreditMatrix = Vec<Vec<u32>>;

struct HeightResult {
    /// The credits that each source sent to shard 0.
    sent_to_first: Vec<u32>,
    /// The credits that wait for a grant, over all shards.
    delayed_count: u32,
}

/// Runs a chain whose shards apply their whole inbox and send all that they are granted.
/// `add_traffic` adds the new credits of each height.
fn simulate_traffic(
    shard_count: u16,
    mut add_traffic: impl FnMut(&mut CreditMatrix),
) -> Vec<HeightResult> {
    let fixture = TestLedger::new(&TestConfig {
        shard_count,
        accounts_per_shard: 1,
        ..TestConfig::default()
    });
    let (spec, mut ledger) = (fixture.spec(), fixture.ledger().as_ref().clone());
    let template = fixture.build_chunk(ShardId(0), &[], 0).chunk.header;
    let mut backlog = vec![vec![0; shard_count.into()]; shard_count.into()];
    let mut results = Vec::new();
    for _ in 0..HEIGHT_COUNT {
        add_traffic(&mut backlog);
        let headers =
            Vec::from_iter(spec.iter_shards().zip(&mut backlog).map(|(shard, waiting)| {
                let previous = ledger.shards()[shard.as_index()].last_chunk;
                let mut header = ChunkHeader {
                    height: ledger.height().next(),
                    shard,
                    previous,
                    ..template.clone()
                };
                for entry in ledger.get_inbox(shard) {
                    header.applied_ages[entry.id.source.as_index()] = 1;
                }
                waiting[shard.as_index()] = 0;
                for (index, grant) in ledger.get_grants(spec, shard).into_iter().enumerate() {
                    let demand =
                        waiting[index].min(spec.parameters().max_batch_credits.into()) as u16;
                    header.credit_demands[index] = demand;
                    header.credit_counts[index] = demand.min(grant);
                    waiting[index] -= u32::from(demand.min(grant));
                }
                header
            }));
        ledger = ledger.apply_headers(spec, &Vec::from_iter(&headers)).unwrap();
        let sent_to_first = headers.iter().map(|header| header.credit_counts[0].into()).collect();
        results.push(HeightResult { sent_to_first, delayed_count: backlog.iter().flatten().sum() });
    }
    results
}

fn add_uniform_credits(random: &mut ChaCha8Rng, sources: &mut [Vec<u32>], credit_count: u32) {
    for _ in 0..credit_count {
        let source = &mut sources[random.random_range(0..sources.len())];
        let destination = random.random_range(0..source.len());
        source[destination] += 1;
    }
}

#[test]
fn a_flooded_destination_receives_a_steady_rate_divided_equally() {
    for shard_count in [4, 16, 64] {
        let results = simulate_traffic(shard_count, |backlog| {
            backlog.iter_mut().for_each(|source| source[0] += 3000)
        });
        let totals =
            Vec::from_iter(results.iter().map(|result| result.sent_to_first.iter().sum::<u32>()));
        assert_eq!(totals, [[6144, 2048].as_slice(), &[4096; HEIGHT_COUNT - 2]].concat());
        for result in &results[2..] {
            assert_eq!(
                result.sent_to_first[1..].iter().min(),
                Some(&(4096 / u32::from(shard_count - 1)))
            );
        }
    }
}

#[test]
fn a_flood_does_not_delay_a_source_with_little_traffic() {
    let mut rates = [0, 15].into_iter().cycle();
    let results = simulate_traffic(64, |backlog| {
        backlog[1][0] += rates.next().unwrap();
        backlog[2..].iter_mut().for_each(|source| source[0] += 400);
    });
    for (result, expected) in results[2..].iter().zip(rates) {
        assert_eq!(result.sent_to_first[1], expected);
        assert!(result.sent_to_first.iter().sum::<u32>() >= 4000);
    }
}

#[test]
fn uniform_traffic_never_waits() {
    for (shard_count, rate) in [(64, 100_000), (16, 30_000)] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let results = simulate_traffic(shard_count, |backlog| {
            add_uniform_credits(&mut random, backlog, rate)
        });
        assert!(
            results.iter().all(|result| result.delayed_count == 0),
            "shard_count={shard_count}"
        );
    }
}

#[test]
fn a_hot_source_waits_only_until_it_has_declared_its_demand() {
    for (shard_count, rate) in [(64, 100_000), (64, 25_000), (16, 30_000)] {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let results = simulate_traffic(shard_count, |backlog| {
            add_uniform_credits(&mut random, &mut backlog[..1], 7500);
            add_uniform_credits(&mut random, &mut backlog[1..], rate - 7500);
        });
        assert!(
            results[1..].iter().all(|result| result.delayed_count == 0),
            "shard_count={shard_count}, rate={rate}"
        );
    }
}
