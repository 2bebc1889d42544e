//! The command line's load measurements.

use std::error::Error;
use std::{ops::Range, time::Duration};

use basalt_genesis::draw_stakes;
use basalt_sim::{Attack, BlockRecord, LoadCase, LoadGenerator, LoadReport, Scenario};
use serde_json::{Map, Value};

/// The length of the interval before the fault. The load starts with it.
const BEFORE_SECONDS: u32 = 5;

#[derive(clap::Args)]
#[command(next_help_heading = "Load measurement")]
pub struct LoadArguments {
    /// Measures one case on a scaled reference network, instead of running generated scenarios.
    #[arg(long = "load")]
    pub case: Option<LoadCase>,
    /// Offered transfers per second, for 64 shards.
    #[arg(long, default_value_t = 25_000, requires = "case")]
    rate: u32,
    /// Number of hosts, each with 8 validators.
    #[arg(long, default_value_t = 20, requires = "case", value_parser = clap::value_parser!(u16).range(4..=125))]
    hosts: u16,
    /// Uses the costs, tunnels and stolen CPU time of cloud machines, log-normal stakes, and 64 shards
    /// for 100 hosts.
    #[arg(long, requires = "case")]
    cloud: bool,
    /// Number of regions.
    #[arg(long, default_value_t = 4, requires = "case", value_parser = clap::value_parser!(u8).range(1..=4))]
    regions: u8,
    /// The cores of each host that are left for the simulated work.
    #[arg(long, requires = "case", value_parser = clap::value_parser!(u8).range(1..))]
    cores: Option<u8>,
    /// Draws the stakes of the reference network instead of equal ones.
    #[arg(long, requires = "case")]
    log_normal_stakes: bool,
    /// The block interval. The endorsement timeout is 60% of it.
    #[arg(long, default_value_t = 1000, requires = "case", value_parser = clap::value_parser!(u32).range(200..=1000))]
    block_interval_ms: u32,
    /// Duration of the fault.
    #[arg(long, default_value_t = 15, requires = "case", value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// Starts the load and the fault this long after a block is final.
    #[arg(long, default_value_t = 0, requires = "case")]
    phase_ms: u16,
    /// Duration of the load after the fault.
    #[arg(long, default_value_t = 8, requires = "case", value_parser = clap::value_parser!(u32).range(1..=3600))]
    after_seconds: u32,
    /// The time that a restarted node needs to connect to all peers.
    #[arg(long, default_value_t = 0, requires = "case")]
    reconnection_seconds: u16,
    /// Adds a coalition with this percentage of the stake to the fault. It crashes unless it attacks.
    #[arg(long, value_name = "PERCENT", requires = "case", value_parser = clap::value_parser!(u8).range(1..=33))]
    coalition: Option<u8>,
    /// What each validator of the coalition does.
    #[arg(long, requires = "coalition", value_delimiter = ',')]
    attacks: Vec<Attack>,
    /// Protocol settings as a JSON object. Sizes are for a 32nd of the transactions.
    #[arg(long, default_value = "{}", requires = "case")]
    config: String,
}

fn log_details(report: &LoadReport) {
    for record in &report.blocks {
        let chunks = || record.finalized.block.body.chunks.iter();
        tracing::warn!(
            "{:.2?} block {} round {} proposer {}: {} transactions, {} witness bytes, seats {:?}, times {:?}",
            record.finalized_at,
            record.head.height(),
            record.finalized.commit.round.0,
            record.finalized.block.header.proposer,
            chunks().map(|chunk| chunk.header.transaction_count).sum::<u32>(),
            chunks().map(|chunk| chunk.witness_bytes).sum::<u32>(),
            Vec::from_iter(chunks().map(|chunk| chunk.committee.seat_count())),
            Vec::from_iter(chunks().map(|chunk| 1000 * u16::from(chunk.header.delay_blocks)
                + chunk.certified_after_ms.min(999))),
        );
    }
    for ((kind, is_crossing), traffic) in &report.traffic {
        tracing::warn!("{kind}, is_crossing {is_crossing}: {traffic:?}");
    }
}

/// Prints the credit latencies of the transfers that were scheduled in `interval`, and its blocks.
fn print_interval(generator: &LoadGenerator, name: &str, interval: Range<Duration>) {
    let compute_seconds =
        |interval, percent| generator.compute_credit_latency(interval, percent).as_secs_f64();
    let [p50, p99, max] = [50, 99, 100].map(|percent| compute_seconds(interval.clone(), percent));
    println!("scheduled {name}: credit p50 {p50:.2} p99 {p99:.2} max {max:.2} s");
    let second = Duration::from_secs(1);
    let starts = (0..).map(|index| interval.start + index * second);
    let latencies = (starts.take_while(|start| interval.contains(start)))
        .map(|start| format!("{:.1}", compute_seconds(start..start + second, 99)));
    println!("  p99 of each second: {}", Vec::from_iter(latencies).join(" "));
    let print_blocks = |title: &str, format_block: fn(&BlockRecord) -> String| {
        let blocks = generator.simulation.blocks().iter();
        let blocks = blocks.filter(|record| interval.contains(&record.finalized_at));
        println!("  {title}: {}", Vec::from_iter(blocks.map(format_block)).join(" "));
    };
    print_blocks("chunks of each block, * for a failed round", |record| {
        let round = record.finalized.commit.round.0 as usize;
        format!("{}{}", record.chunks.len(), "*".repeat(round))
    });
    print_blocks("late chunks", |record| {
        (record.chunks.len() - record.finalized.block.body.count_timely_chunks()).to_string()
    });
    print_blocks("absent validators", |record| {
        let validators = record.head.validators().iter_validators();
        validators.filter(|&id| !record.head.duties().is_present(id)).count().to_string()
    });
}

impl LoadArguments {
    /// Prints the measurements before, during and after the fault of `case`.
    pub fn measure_case(&self, case: LoadCase, seed: u64) -> Result<(), Box<dyn Error>> {
        let build_scenario =
            if self.cloud { Scenario::from_cloud_hosts } else { Scenario::from_reference_hosts };
        let mut scenario = build_scenario(seed, self.hosts.into());
        scenario.hardware.core_count = self.cores.map_or(scenario.hardware.core_count, f64::from);
        scenario.hardware.reconnection_time = Duration::from_secs(self.reconnection_seconds.into());
        scenario.region_count = self.regions.into();
        scenario.parameters.block_interval_ms = self.block_interval_ms;
        scenario.parameters.endorsement_timeout_ms = self.block_interval_ms * 3 / 5;
        if self.log_normal_stakes {
            scenario.stakes = draw_stakes(seed, scenario.stakes.len() as u16);
        }
        let mut config = serde_json::to_value(&scenario.config)?;
        for (name, value) in serde_json::from_str::<Map<String, Value>>(&self.config)? {
            config[name] = value;
        }
        scenario.config = serde_json::from_value(config)?;
        case.limit_links(&mut scenario);
        let mut generator = LoadGenerator::start(scenario, self.rate.into())?;
        generator.reroutes_refusals = true;
        generator.simulation.run_for(Duration::from_millis(self.phase_ms.into()))?;
        let print_report = |name: &str, report: LoadReport| {
            log_details(&report);
            println!("{name}: {report}");
        };
        let load_start = generator.simulation.now();
        print_report("before", generator.run_for(BEFORE_SECONDS)?);
        let fault_start = generator.simulation.now();
        let duration = Duration::from_secs(self.seconds.into());
        case.start_fault(&mut generator, duration);
        if let Some(stake_percent) = self.coalition {
            generator.start_coalition(stake_percent, &self.attacks, duration);
        }
        generator.simulation.take_timeline();
        print_report("during", generator.run_for(self.seconds)?);
        println!("  ms after the median close, p10 p50 p90 p99:");
        for (name, offsets) in generator.simulation.take_timeline().list_offsets_ms() {
            let times = [10, 50, 90, 99].map(|percent| offsets[offsets.len() * percent / 100]);
            println!("    {name} {times:?}");
        }
        println!(
            "  committee growths: {}",
            generator.simulation.counters().get("node.committee_grown")
        );
        let counters = generator.simulation.counters().iter();
        let payloads = counters.filter_map(|(name, byte_count)| {
            Some(format!("{} {}", name.strip_prefix("payload_bytes.")?, byte_count / 1000))
        });
        println!("  kB for members: {}", Vec::from_iter(payloads).join(", "));
        let chunks = generator.simulation.blocks().iter().flat_map(|record| &record.chunks);
        let executed_count: usize = chunks.map(|chunk| chunk.body.transactions.len()).sum();
        let verified_count = generator.simulation.counters().get("node.transaction_verified");
        println!(
            "  verifications of a transfer in admission: {:.2}",
            verified_count as f64 / executed_count as f64
        );
        // Attacks do not end.
        if self.coalition.is_none() {
            generator.simulation.set_interceptor(None);
            print_report("after", generator.run_for(self.after_seconds)?);
        }
        let times = [load_start, fault_start, fault_start + duration, generator.simulation.now()];
        for (name, pair) in ["before", "during", "after"].into_iter().zip(times.windows(2)) {
            if pair[0] < pair[1] {
                print_interval(&generator, name, pair[0]..pair[1]);
            }
        }
        Ok(())
    }
}
