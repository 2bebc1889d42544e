//! `basalt change propose`.

use std::{fmt::Display, path::Path, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, anyhow, bail, ensure};
use basalt_chain::READY_REPLICA_COUNT;
use basalt_files::{parse_amount, write_json};
use basalt_genesis::Host;
use basalt_types::{
    AccountId, Amount, ChainSpec, Change, Controllers, Currency, Edit, EpochConfig, Height,
    ValidatorId, ValidatorKeys,
};
use clap::Args;

use super::file::{ChangeFile, print_change};
use super::{NetworkArguments, Session};
use crate::{home_setup::parse_region, output::print_line, production::Descriptor};

const ACCOUNT_READ_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

#[derive(Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// The change file to create
    #[arg(long, value_name = "CHANGE")]
    output: PathBuf,
    /// Number of blocks after which no block may include the change
    #[arg(long, value_name = "N", default_value_t = 604_800)]
    expiry_blocks: u64,
    /// Rekey or remove a validator although it may have the only copy of some history
    #[arg(long)]
    abandon_history: bool,
    #[command(flatten)]
    edits: EditArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Edits (each may be repeated)")]
#[group(required = true, multiple = true)]
struct EditArguments {
    /// Add a validator without stake, from the descriptor of `validator init`
    #[arg(long, value_name = "REGION=FILE", value_parser = parse_pair::<String, PathBuf>)]
    add_validator: Vec<(String, PathBuf)>,
    /// Remove a validator for good
    #[arg(long, value_name = "ID")]
    remove_validator: Vec<u16>,
    /// Set a validator's stake. It can rise only while the validator is online
    #[arg(long, value_name = "ID=STAKE", value_parser = parse_pair::<u16, u64>)]
    set_stake: Vec<(u16, u64)>,
    /// Set a validator's region
    #[arg(long, value_name = "ID=REGION", value_parser = parse_pair::<u16, String>)]
    set_region: Vec<(u16, String)>,
    /// Replace a validator's keys, from the descriptor of `validator rotate-keys`
    #[arg(long, value_name = "ID=FILE", value_parser = parse_pair::<u16, PathBuf>)]
    rotate_keys: Vec<(u16, PathBuf)>,
    /// Add a currency. SUPPLY is in major units, and the existing account TREASURY holds all of it
    #[arg(long, value_name = "CODE,DECIMALS,SUPPLY,TREASURY", value_parser = parse_currency)]
    add_currency: Vec<Currency>,
    /// Replace the controllers with these opened accounts, one of each shard. It allows no other edit
    #[arg(long, value_name = "ACCOUNT,...", value_delimiter = ',')]
    set_controllers: Vec<AccountId>,
    /// Time from their request for an account's new keys until it can complete [default: unchanged, or 86400000]
    #[arg(long, value_name = "MS", requires = "set_controllers")]
    recovery_delay_ms: Option<u64>,
    /// Require this protocol version from the first height of the epoch. Older releases then halt
    #[arg(long, value_name = "VERSION")]
    activate_version: Option<u16>,
    /// Let two-thirds of stake activate the version, without five-sixths and three replicas per shard
    #[arg(long, requires = "activate_version")]
    force_version: bool,
}

fn parse_pair<K: FromStr<Err: Display>, V: FromStr<Err: Display>>(text: &str) -> Result<(K, V)> {
    let (key, value) = text.split_once('=').context("expected two values with = between them")?;
    Ok((
        key.parse().map_err(|error| anyhow!("{key:?}: {error}"))?,
        value.parse().map_err(|error| anyhow!("{value:?}: {error}"))?,
    ))
}

fn parse_currency(text: &str) -> Result<Currency> {
    let [code, decimals, supply, treasury] = Vec::from_iter(text.split(',').map(str::trim))[..]
    else {
        bail!("expected four values, such as GBP,2,1000000.00,BP98-0");
    };
    let decimals = decimals.parse().ok().filter(|&decimals| decimals <= 18);
    let currency = Currency {
        code: code.to_ascii_uppercase(),
        decimals: decimals.context("DECIMALS must be 0 to 18")?,
        supply: Amount(0),
        treasury: treasury.parse().map_err(|error| anyhow!("TREASURY: {error}"))?,
    };
    let supply = parse_amount(supply, &currency).map_err(|error| anyhow!("SUPPLY: {error}"))?;
    Ok(Currency { supply, ..currency })
}

fn read_keys(path: &Path) -> Result<ValidatorKeys> {
    let Descriptor { consensus_key, possession_proof, network_key, .. } =
        Descriptor::read(path).with_context(|| format!("descriptor {}", path.display()))?;
    Ok(ValidatorKeys { consensus_key, possession_proof, network_key })
}

impl EditArguments {
    fn build_edits(self, config: &EpochConfig, spec: &ChainSpec) -> Result<Vec<Edit>> {
        let create_host = |region: &String| Host { name: String::new(), region: region.clone() };
        let members = config.iter_validators().map(|id| &config.members[id.as_index()]);
        let mut hosts = Vec::from_iter(members.map(|member| create_host(&member.region)));
        let mut check_region = |text: &str| {
            let region = parse_region(text, &hosts).with_context(|| format!("region {text:?}"))?;
            hosts.push(create_host(&region));
            anyhow::Ok(region)
        };
        let mut edits = Vec::new();
        for (region, path) in self.add_validator {
            edits.push(Edit::AddValidator {
                keys: read_keys(&path)?,
                region: check_region(&region)?,
            });
        }
        for id in self.remove_validator {
            edits.push(Edit::RemoveValidator { validator: ValidatorId(id) });
        }
        for (id, stake) in self.set_stake {
            edits.push(Edit::SetStake { validator: ValidatorId(id), stake });
        }
        for (id, region) in self.set_region {
            edits.push(Edit::SetRegion {
                validator: ValidatorId(id),
                region: check_region(&region)?,
            });
        }
        for (id, path) in self.rotate_keys {
            edits.push(Edit::RotateKeys { validator: ValidatorId(id), keys: read_keys(&path)? });
        }
        edits.extend(self.add_currency.into_iter().map(|currency| Edit::AddCurrency { currency }));
        if !self.set_controllers.is_empty() {
            let mut controllers = Controllers::new(self.set_controllers, spec.shard_count());
            let current_delay_ms =
                spec.read_controllers(Height(u64::MAX), |current, _| current.recovery_delay_ms);
            controllers.recovery_delay_ms = self
                .recovery_delay_ms
                .or(current_delay_ms)
                .unwrap_or(controllers.recovery_delay_ms);
            edits.push(Edit::SetControllers { controllers });
        }
        edits.extend(
            self.activate_version
                .map(|version| Edit::ActivateVersion { version, is_forced: self.force_version }),
        );
        Ok(edits)
    }
}

/// Fails if `change` gives a role to a frozen account, which could not use it.
async fn check_named_accounts(client: &basalt_client::Client, change: &Change) -> Result<()> {
    let accounts = change.edits.iter().flat_map(|edit| match edit {
        Edit::SetControllers { controllers } => &controllers.accounts[..],
        Edit::AddCurrency { currency } => std::slice::from_ref(&currency.treasury),
        _ => &[],
    });
    for &account in accounts {
        // A stalled shard must not prevent the replacement of a stolen controller.
        let read = tokio::time::timeout(ACCOUNT_READ_TIMEOUT, client.get_authority(account)).await;
        ensure!(
            !matches!(read, Ok(Ok(Some(state))) if state.is_frozen),
            "refused: account {account} is frozen, and a role does not lift a freeze"
        );
    }
    Ok(())
}

pub async fn propose_change(arguments: ProposeArguments) -> Result<()> {
    let ProposeArguments { network, output, expiry_blocks, abandon_history, edits } = arguments;
    ensure!(!output.exists(), "{} exists, and may hold approvals", output.display());
    let Session { client, .. } = Session::open(&network).await?;
    let (validators, height) =
        (client.spec().get_latest_validators(), client.get_verified_height());
    let change = Change {
        epoch: validators.epoch() + 1,
        expiry_height: height.saturating_add(expiry_blocks),
        edits: edits.build_edits(validators.config(), client.spec())?,
    };
    let next = validators.config().apply_change(&change, height).context("refused")?;
    // The limits of one step depend on the chain state, which nodes have.
    client
        .send_change(&change, None, abandon_history)
        .await?
        .map_err(super::submit::describe_refusal)?;
    check_named_accounts(&client, &change).await?;

    let file = ChangeFile::new(client.spec().signing_domain(), change);
    basalt_files::check_output_file(&output, &["chain_id", "change", "edits"])?;
    write_json(&output, &file)?;
    print_change(&file.change);
    for (id, member) in next.members.iter().enumerate().skip(validators.validator_count()) {
        print_line!("Key {} gets validator id {id}", member.consensus_key);
    }
    print_line!(
        "Wrote {}. It needs the approvals of stake {} of {}",
        output.display(),
        file.change.compute_required_stake(validators.total_stake()),
        validators.total_stake()
    );
    if file.change.requires_readiness() {
        print_line!(
            "They must include {READY_REPLICA_COUNT} replicas of each shard, or all if it has fewer"
        );
    }
    Ok(())
}
