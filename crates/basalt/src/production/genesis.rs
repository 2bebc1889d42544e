//! `basalt genesis create`.

use std::{
    collections::BTreeMap,
    num::NonZeroU64,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use basalt_files::{CsvReader, NetworkNode, format_amount};
use basalt_genesis::{
    CommitteePolicy, GenesisPlan, Host, OpeningState, UserAccounts, ValidatorPlan,
};
use basalt_types::{
    Amount, ChainSpec, Currency, CurrencyId, GENESIS_VERSION, Parameters, ShardId, ValidatorId,
};
use clap::{Args, Subcommand};
use rayon::prelude::*;

use super::{
    bundle::Bundle,
    descriptor::{Descriptor, split_address},
    opening_balances::{OpeningBalances, read_currencies},
};
use crate::{
    home_setup::parse_region,
    options::ChainOptions,
    output::{print_chain_summary, print_line},
};

#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Assemble a genesis bundle from public keys, stakes, currencies and opening balances
    Create(CreateArguments),
}

#[derive(Args)]
pub struct CreateArguments {
    /// Name of the chain. Use a new one for every network: the chain id depends on it
    #[arg(long)]
    name: String,
    /// CSV file with the columns descriptor (a path relative to this file), stake and region
    #[arg(long = "validators", value_name = "FILE")]
    validators_path: PathBuf,
    /// CSV file with the columns code, decimals, supply (such as 1000000.00) and treasury_key
    #[arg(long = "currencies", value_name = "FILE")]
    currencies_path: PathBuf,
    /// CSV file with the columns account (numbered from 0), public_key, currency and amount (such as 12.50)
    #[arg(long = "balances", value_name = "FILE")]
    balances_path: Option<PathBuf>,
    /// Public key that may open accounts, as `basalt key generate` prints it
    #[arg(long, value_name = "KEY")]
    registrar_key: String,
    /// Public key that may freeze and recover accounts [default: none, so nobody can]
    #[arg(long, value_name = "KEY")]
    controller_key: Option<String>,
    /// Number of shards
    #[arg(long = "shards", value_name = "N")]
    shard_count: u16,
    /// Directory for genesis.json, peers.json, network.json and snapshots/
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    chain: ChainOptions,
}

impl GenesisCommand {
    pub fn run(self) -> Result<()> {
        let Self::Create(arguments) = self;
        create_bundle(arguments)
    }
}

fn create_bundle(arguments: CreateArguments) -> Result<()> {
    let CreateArguments { name, shard_count, .. } = arguments;
    let registrar_key = basalt_files::parse_public_key(&arguments.registrar_key)
        .context("--registrar-key")?
        .public_key();
    let bundle = Bundle { directory: &arguments.output_directory };
    let genesis_path = bundle.genesis_path();
    ensure!(!genesis_path.exists(), "{} exists; choose another --output", genesis_path.display());
    let (descriptors, validators) = read_validators(&arguments.validators_path)?;
    let currencies = read_currencies(&arguments.currencies_path)?;
    let users = match &arguments.balances_path {
        Some(path) => OpeningBalances::read(path, &currencies)?,
        None => OpeningBalances::default(),
    };
    let issued_amounts: Vec<u128> =
        (0..currencies.len() as u8).map(|index| users.sum_balances(CurrencyId(index))).collect();
    let mut opening_state =
        OpeningState::new(Box::new(users), currencies, registrar_key, shard_count)?;
    let controller_key = arguments.controller_key.as_deref().map(basalt_files::parse_public_key);
    let controller_key = controller_key.transpose().context("--controller-key")?;
    let mut plan = GenesisPlan {
        version: GENESIS_VERSION,
        name,
        parameters: Parameters::default(),
        committee: CommitteePolicy::default(),
        validators,
        controllers: controller_key.map(|key| opening_state.add_controllers(key.public_key())),
        opening_state,
    };
    let mut genesis = arguments.chain.build_genesis(&mut plan)?;
    ensure!(
        genesis.controllers == plan.controllers,
        "--controller-key requires protocol version 5"
    );
    genesis.shards.par_iter_mut().zip(0..shard_count).try_for_each(|(entry, index)| {
        let shard = ShardId(index);
        let state = plan.opening_state.build_shard(shard).freeze();
        entry.state_root = state.summary().state_root;
        bundle.write_snapshot(shard, &state)
    })?;

    let spec = ChainSpec::new(genesis)?;
    let create_node = |id: ValidatorId| {
        let entry = spec.genesis_validators().get_validator(id);
        NetworkNode {
            validator: Some(id),
            host: plan.validators[id.as_index()].host.name.clone(),
            region: entry.region.clone(),
            api_url: descriptors[id.as_index()].api_url.clone(),
            shards: entry.shards.clone(),
            stake: entry.stake,
            ..NetworkNode::default()
        }
    };
    let nodes = spec.genesis_validators().iter_validators().map(create_node).collect();
    let addresses = descriptors.into_iter().map(|descriptor| descriptor.peer_address).collect();
    bundle.write_metadata(&spec, nodes, addresses)?;
    print_chain_summary(&spec);
    print_currencies(&spec, &issued_amounts);
    warn_about_concentrated_stake(&plan.validators, &spec);
    Ok(())
}

fn read_validators(path: &Path) -> Result<(Vec<Descriptor>, Vec<ValidatorPlan>)> {
    let mut reader = CsvReader::open(path, &["descriptor", "stake", "region"], &[])?;
    let (mut descriptors, mut validators) = (Vec::<Descriptor>::new(), Vec::<ValidatorPlan>::new());
    while let Some(row) = reader.read_row()? {
        let descriptor =
            row.parse_with("descriptor", |name| Descriptor::read(&path.with_file_name(name)))?;
        let is_duplicate = |other: &Descriptor| {
            other.consensus_key == descriptor.consensus_key
                || other.network_key == descriptor.network_key
                || other.peer_address == descriptor.peer_address
        };
        if descriptors.iter().any(is_duplicate) {
            let cause = "an earlier descriptor has the same key or peer_address";
            return Err(row.build_error("descriptor", cause).into());
        }
        let (name, _) = split_address(&descriptor.peer_address)?;
        let earlier_hosts = validators.iter().map(|validator| &validator.host);
        let region = row.parse_with("region", |text| parse_region(text, earlier_hosts))?;
        let (supply, treasury) = Default::default();
        let unit = Currency { code: "stake".into(), decimals: 0, supply, treasury };
        row.check_split_amount("stake", &unit, "descriptor", |name| name == row.get("descriptor"))?;
        validators.push(ValidatorPlan {
            consensus_key: descriptor.consensus_key,
            possession_proof: descriptor.possession_proof,
            network_key: descriptor.network_key,
            stake: row.parse::<NonZeroU64>("stake")?.get(),
            host: Host { name, region },
        });
        descriptors.push(descriptor);
    }
    Ok((descriptors, validators))
}

/// Prints the totals against which an operator reconciles the opening balances.
fn print_currencies(spec: &ChainSpec, issued_amounts: &[u128]) {
    for (currency, &issued) in spec.genesis().currencies.iter().zip(issued_amounts) {
        let issued = u64::try_from(issued).expect("the opening balances do not exceed the supply");
        print_line!(
            "{:<11} {} in user accounts, {} in treasury account {}",
            format!("{}:", currency.code),
            format_amount(Amount(issued), currency),
            format_amount(Amount(currency.supply.0.strict_sub(issued)), currency),
            currency.treasury,
        );
    }
}

fn warn_about_concentrated_stake(validators: &[ValidatorPlan], spec: &ChainSpec) {
    let mut domain_stakes = BTreeMap::<_, u64>::new();
    for ValidatorPlan { host, stake, .. } in validators {
        for domain in [("host", &host.name), ("region", &host.region)] {
            let domain_stake = domain_stakes.entry(domain).or_default();
            *domain_stake = domain_stake.strict_add(*stake);
        }
    }
    for ((level, name), stake) in domain_stakes {
        if spec.genesis_validators().total_stake().strict_sub(stake)
            < spec.genesis_validators().quorum_stake()
        {
            let percentage = stake.strict_mul(100) / spec.genesis_validators().total_stake();
            eprintln!(
                "warning: {level} {name} has {percentage}% of stake; no block finalizes without it"
            );
        }
    }
}
