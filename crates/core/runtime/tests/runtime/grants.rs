//! Grants under sustained traffic, simulated with headers alone. One height is one second.

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{CreditLimits, LedgerState, ParentState, build_next_chunk};
use basalt_types::{AccountId, ChunkHeader, Parameters, ProtocolVersion, ShardId};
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

fn simulate_traffic(
    shard_count: u16,
    add_traffic: impl FnMut(&mut CreditMatrix),
) -> Vec<HeightResult> {
    simulate_window(shard_count, 4096, add_traffic)
}

/// Runs a chain whose shards apply their whole inbox, send all that they are granted and declare
/// `credit_window`. `add_traffic` adds the new credits of each height.
fn simulate_window(
    shard_count: u16,
    credit_window: u16,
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
                header.credit_demands[shard.as_index()] = credit_window;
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

#[test]
fn one_shard_receives_10000_credits_per_block_from_one_source_or_from_all() {
    for (shard_count, source_count) in [(2, 1), (64, 1), (4, 3), (64, 63)] {
        let results = simulate_window(shard_count, 12_288, |backlog| {
            for source in &mut backlog[1..=source_count] {
                source[0] += 10_000_u32.div_ceil(source_count as u32);
            }
        });
        // A source's first chunk precedes the declaration of its demand, and leaves a backlog.
        let delayed_count = results[10..].iter().map(|result| result.delayed_count).max();
        assert_eq!(
            delayed_count,
            Some(0),
            "shard_count={shard_count}, source_count={source_count}"
        );
    }
}

#[test]
fn the_credit_window_follows_the_byte_budget_of_the_destination() {
    let mut fixture = TestLedger::new(&TestConfig { shard_count: 2, ..TestConfig::default() });
    for (byte_budget, expected) in [(4 << 20, 12_288), (384_000, 9000), (1000, 6144)] {
        let chunks = [0, 1].map(|shard| fixture.build_chunk(ShardId(shard), &[], byte_budget));
        fixture.include_chunks(&chunks);
        assert_eq!(fixture.ledger().get_grants(fixture.spec(), ShardId(1))[0], expected);
    }
}

#[test]
fn a_chunk_below_the_usual_budget_keeps_the_credit_window_and_prefers_transactions() {
    let mut fixture = TestLedger::new(&TestConfig {
        shard_count: 2,
        accounts_per_shard: 8192,
        ..TestConfig::default()
    });
    let sign_transfers = |fixture: &TestLedger, shard: u64, indexes: std::ops::Range<u64>| {
        let sign_transfer =
            |index| fixture.sign_transfer(AccountId(2 * index + shard), AccountId(2 * index), 1, 0);
        Vec::from_iter(indexes.map(sign_transfer))
    };
    // The 8,000 credits of shard 0 become overdue.
    for indexes in [1..4001, 4001..8001, 0..0] {
        fixture.advance_without(&[ShardId(0)], &sign_transfers(&fixture, 1, indexes));
    }
    let (batches, candidates) =
        (Vec::from_iter(fixture.batches.values().cloned()), sign_transfers(&fixture, 0, 1..1001));
    let state = ParentState::new(&fixture.states[0], None);
    let [small, reduced] = [100_000, 360_000].map(|usual_budget| {
        let budgets = [100_000, usual_budget];
        let built =
            build_next_chunk(&fixture.context, &state, &batches, Some(&candidates), budgets, false);
        let header = built.unwrap().chunk.header;
        (header.credit_demands[0], header.transaction_count)
    });
    assert!(
        small.0 < 1000 && reduced.0 >= 4096 && reduced.1 > 2 * small.1,
        "{small:?}, {reduced:?}"
    );
}

#[test]
fn an_upgrade_raises_only_the_default_credit_limits() {
    use ProtocolVersion::{V1, V2, V3};
    for (genesis_version, stated, expected) in [
        (V1, (4096, 2048), (12_288, 12_288)),
        (V1, (4096, 1000), (4096, 1000)),
        (V2, (4096, 2048), (4096, 2048)),
    ] {
        let mut genesis = TestLedger::default().spec().genesis().clone();
        genesis.version = genesis_version;
        genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
        (genesis.parameters.min_applied_credits, genesis.parameters.max_batch_credits) = stated;
        let spec = basalt_types::ChainSpec::new(genesis).unwrap();
        let mut ledger = LedgerState::from_genesis(&spec);
        for (version, (min_applied_credits, max_batch_credits)) in
            [(genesis_version, stated), (V2, expected), (V3, expected)]
        {
            ledger.activate_version(version);
            let source_count = spec.shard_count() - 1;
            let expected =
                CreditLimits { version, min_applied_credits, max_batch_credits, source_count };
            assert_eq!(ledger.get_credit_limits(&spec), expected);
        }
    }
}

/// The first chunk of shard 0 need not apply the batch of 8, because 13 credits exceed the most
/// that can be mandatory. The second one must then apply more than `min_applied_credits`.
#[test]
fn two_chunks_drain_a_full_inbox_of_uneven_batches() {
    let parameters =
        Parameters { min_applied_credits: 8, max_batch_credits: 8, ..Parameters::default() };
    let mut fixture =
        TestLedger::new(&TestConfig { shard_count: 2, parameters, ..TestConfig::default() });
    let (mut nonces, mut mandatory_counts) = (0.., Vec::new());
    for (height, credit_count) in (1..).zip([5, 8, 3, 0, 0, 0, 0, 0, 0, 0]) {
        let transfers = Vec::from_iter((0..credit_count).zip(&mut nonces).map(|(index, nonce)| {
            fixture.sign_transfer(AccountId(1), AccountId(2 * index), 1, nonce)
        }));
        let mut chunks = vec![fixture.build_chunk(ShardId(1), &transfers, usize::MAX)];
        if height % 4 == 2 {
            let mut credit_count =
                fixture.ledger().count_mandatory_credits(fixture.spec(), ShardId(0));
            let batches = fixture.batches.values().map(|batch| batch.batch().credits.len());
            let mandatory_count = batches
                .map_while(|count| credit_count.checked_sub(count).map(|rest| credit_count = rest))
                .count();
            let mut producer = fixture.clone();
            producer.batches = producer.batches.into_iter().take(mandatory_count).collect();
            chunks.insert(0, producer.build_chunk(ShardId(0), &[], 0));
            mandatory_counts.push(mandatory_count);
        }
        fixture.include_chunks(&chunks);
    }
    assert_eq!((mandatory_counts, fixture.batches.len()), (vec![0, 1, 2], 0));
}

#[test]
fn a_shard_that_stalls_repeatedly_accumulates_a_bounded_number_of_batches() {
    let mut fixture = TestLedger::new(&TestConfig { shard_count: 2, ..TestConfig::default() });
    for nonce in 0..60 {
        let transfers = [fixture.sign_transfer(AccountId(1), AccountId(0), 1, nonce)];
        let chunks = [
            fixture.build_chunk(ShardId(0), &[], 0),
            fixture.build_chunk(ShardId(1), &transfers, usize::MAX),
        ];
        fixture.include_chunks(&chunks[usize::from(nonce % 5 != 0)..]);
    }
    assert_eq!(fixture.batches.len(), 21);
}
