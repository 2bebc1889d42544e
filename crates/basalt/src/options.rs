//! Options that several commands share.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use basalt_config::{ConfigOverride, ObserverConfig};
use basalt_genesis::{CommitteePolicy, DEFAULT_FAULT_THRESHOLD, GenesisPlan, PlanError};
use basalt_types::{GENESIS_VERSION, Genesis, Parameters, ParseError, ProtocolVersion, ShardId};
use basalt_wallet::MIN_PAYOUT_WINDOW_BLOCKS;
use clap::Args;

#[derive(Args)]
pub struct OverrideOptions {
    /// Override a config.toml value for this run; repeatable
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    pub overrides: Vec<ConfigOverride>,
}

#[derive(Args)]
#[command(next_help_heading = "Chain parameters")]
pub struct ChainOptions {
    /// Time between blocks; the endorsement timeout scales with it [default: 1000]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(10..=60_000))]
    block_interval_ms: Option<u32>,
    /// Time after its creation during which a payment id can execute [default: 3600000]
    #[arg(long, value_name = "MS")]
    payment_id_window_ms: Option<u64>,
    /// Blocks without an acknowledgement after which a replica is replaced [default: 600]
    #[arg(long, value_name = "N")]
    repair_after_blocks: Option<u64>,
    /// Time from a controller's request for new keys until it can complete [default: 86400000]
    #[arg(long, value_name = "MS")]
    recovery_delay_ms: Option<u64>,
    /// Seats per committee [default: the smallest safe number]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    seats: Option<u16>,
    /// Share of faulty stake that committees must tolerate, such as 0.1 or 10% [default: 1/3]
    #[arg(long, value_name = "SHARE", value_parser = parse_share)]
    fault_threshold: Option<f64>,
    /// Accept --seats even if it is not safe against the fault threshold
    #[arg(long, requires = "seats")]
    unsafe_committees: bool,
    /// Protocol version of the first block, to rehearse an upgrade [default: the latest]
    #[arg(long, value_name = "N", value_parser = parse_protocol_version)]
    protocol_version: Option<ProtocolVersion>,
}

impl ChainOptions {
    /// Applies the given options to `plan` and returns its genesis, with zero state roots.
    pub fn build_genesis(&self, plan: &mut GenesisPlan) -> Result<Genesis> {
        if let Some(interval_ms) = self.block_interval_ms {
            let defaults = Parameters::default();
            plan.parameters.block_interval_ms = interval_ms;
            plan.parameters.endorsement_timeout_ms =
                interval_ms * defaults.endorsement_timeout_ms / defaults.block_interval_ms;
        }
        // Repeating the implied window of a version-1 genesis must not change its version.
        if let Some(window_ms) = self.payment_id_window_ms
            && window_ms != plan.parameters.get_payment_id_window_ms()
        {
            let min_ms = MIN_PAYOUT_WINDOW_BLOCKS * u64::from(plan.parameters.block_interval_ms);
            ensure!(
                window_ms >= min_ms,
                "--payment-id-window-ms is {window_ms}, expected at least {min_ms}: a payout needs \
                 {MIN_PAYOUT_WINDOW_BLOCKS} block intervals"
            );
            plan.parameters.payment_id_window_ms = self.payment_id_window_ms;
        }
        if self
            .repair_after_blocks
            .is_some_and(|block_count| block_count != plan.parameters.get_repair_after_blocks())
        {
            plan.parameters.repair_after_blocks = self.repair_after_blocks;
        }
        if let Some(delay_ms) = self.recovery_delay_ms {
            let controllers =
                plan.controllers.as_mut().context("--recovery-delay-ms needs controllers")?;
            controllers.recovery_delay_ms = delay_ms;
        }
        // A parameter that the plan's version lacks describes a new network.
        if plan.parameters != plan.parameters.convert_to_version(plan.version) {
            plan.version = GENESIS_VERSION;
            plan.parameters = plan.parameters.convert_to_version(plan.version);
        }
        if let Some(version) = self.protocol_version {
            plan.version = version;
            plan.parameters = plan.parameters.convert_to_version(version);
        }
        if self.seats.is_some() || self.fault_threshold.is_some() {
            plan.committee = CommitteePolicy {
                sizes: Vec::new(),
                fault_threshold: self.fault_threshold.unwrap_or(DEFAULT_FAULT_THRESHOLD),
                allows_unsafe_sizes: self.unsafe_committees,
            };
        }
        if let Some(seat_count) = self.seats {
            plan.committee.set_seat_count(seat_count);
        }
        plan.build_without_roots().map_err(|error| match error {
            PlanError::UnsafeCommittee { .. } => {
                anyhow!(
                    "{error}; raise --seats, lower --fault-threshold or pass --unsafe-committees"
                )
            }
            _ => error.into(),
        })
    }
}

fn parse_protocol_version(text: &str) -> Result<ProtocolVersion> {
    let version = ProtocolVersion::try_from(text.parse::<u16>()?)?;
    let minimum = ProtocolVersion::FIRST_ROLLING;
    ensure!(version >= minimum, "this release produces no blocks of a version below {minimum}");
    Ok(version)
}

fn parse_share(text: &str) -> Result<f64, std::num::ParseFloatError> {
    match text.strip_suffix('%') {
        Some(percentage) => Ok(percentage.parse::<f64>()? / 100.0),
        None => text.parse(),
    }
}

/// The shards that an observer stores: `none`, `all` or a comma-separated list.
#[derive(Clone)]
pub enum ShardSelection {
    All,
    List(Vec<ShardId>),
}

impl FromStr for ShardSelection {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text {
            "all" => Ok(Self::All),
            "none" => Ok(Self::List(Vec::new())),
            _ => text.split(',').map(str::parse).collect::<Result<_, _>>().map(Self::List),
        }
    }
}

impl ShardSelection {
    pub fn to_observer_config(&self, genesis: &Genesis) -> Result<ObserverConfig> {
        let shards = match self {
            Self::All => (0..genesis.shards.len() as u16).map(ShardId).collect(),
            Self::List(shards) => shards.clone(),
        };
        Ok(ObserverConfig { shards: ObserverConfig { shards }.resolve_shards(genesis)? })
    }
}
