//! `basalt change`: the commands that change the validators and currencies.

mod file;
mod link_history;
mod propose;
mod submit;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basalt_api::{ShardListResponse, ValidatorJson, ValidatorListResponse};
use basalt_client::{Client, ClientOptions};
use basalt_config::Home;
use basalt_files::{
    NetworkFile, format_amount, lock_parent, read_genesis, read_trust_confirmation, save_epochs,
    write_json, write_trust_confirmation,
};
use basalt_protocol::MAX_TRUST_AGE_MS;
use basalt_types::ChainSpec;
use clap::{Args, Subcommand};

use crate::{
    home_setup::{get_unix_ms, save_address_records},
    output::print_line,
};
use file::{ChangeFile, print_change};

#[derive(Subcommand)]
pub enum ChangeCommand {
    /// Write a change file, or refuse a change that is invalid or too large for one step
    Propose(propose::ProposeArguments),
    /// Add validators' signatures to a change file. It needs no running node
    Approve(ApproveArguments),
    /// Send an approved change, and wait until it is active
    Submit(submit::SubmitArguments),
    /// Show the validators, the currencies and the pending change, and save the epoch proofs and addresses beside the genesis
    Status(NetworkArguments),
    /// Verify the blocks before version 3, and save the hashes that reads of them need beside the genesis
    LinkHistory(NetworkArguments),
}

#[derive(Args)]
pub struct NetworkArguments {
    /// The file that names the genesis and the nodes
    #[arg(long, value_name = "FILE", env = "BASALT_NETWORK", hide_env_values = true)]
    network: PathBuf,
}

#[derive(Args)]
pub struct ApproveArguments {
    /// The change file
    #[arg(value_name = "CHANGE")]
    path: PathBuf,
    /// The homes of the validators that approve
    #[arg(long = "home", value_name = "HOME", num_args = 1.., required = true)]
    homes: Vec<PathBuf>,
}

/// A client that saves the epochs that it learns.
struct Session {
    client: Client,
    genesis_path: PathBuf,
}

impl Session {
    async fn open(arguments: &NetworkArguments) -> Result<Self> {
        let network = NetworkFile::read(&arguments.network)?;
        let urls = network.nodes.iter().map(|node| node.api_url.as_str());
        let client = Client::new(network.read_spec()?.into(), urls, ClientOptions::default())?;
        let session = Self { client, genesis_path: network.genesis };
        // The nodes that list the epochs may be behind the head.
        let result = session.client.get_head_height().await;
        if result.is_err() {
            session.fetch_epochs().await;
        }
        session.save_epochs();
        result?;
        Ok(session)
    }

    /// Asks for epochs without reading the head. That fails while the chain is halted after the last
    /// block of an epoch, when a new machine needs the proof to join.
    async fn fetch_epochs(&self) {
        let _ = self.client.update_epochs().await;
    }

    /// Saves the announced addresses, through which a new home finds the validators.
    async fn save_addresses(&self) {
        let records = self.client.list_address_records().await.map_err(anyhow::Error::from);
        let save_records =
            |records| save_address_records(&self.genesis_path, self.client.spec(), records);
        if let Err(error) = records.and_then(save_records) {
            eprintln!("warning: cannot save the addresses of the validators: {error}");
        }
    }

    /// Records that the latest epoch is current, so that new nodes can start from the bundle.
    fn confirm_epoch(&self) {
        if !self.client.has_conflicting_epochs()
            && let Err(error) =
                write_trust_confirmation(&self.genesis_path, self.client.spec(), get_unix_ms())
        {
            eprintln!("warning: cannot confirm the validator set: {error}");
        }
    }

    fn save_epochs(&self) {
        if !self.client.has_conflicting_epochs()
            && let Err(error) = save_epochs(&self.genesis_path, self.client.spec())
        {
            eprintln!("warning: cannot save the validator sets: {error}");
        }
    }
}

impl ChangeCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Propose(arguments) => propose::propose_change(arguments).await,
            Self::Approve(arguments) => approve_change(&arguments),
            Self::Submit(arguments) => submit::submit_change(arguments).await,
            Self::LinkHistory(arguments) => link_history::link_history(&arguments).await,
            Self::Status(arguments) => show_validators(&arguments).await,
        }
    }
}

fn approve_change(ApproveArguments { path, homes }: &ApproveArguments) -> Result<()> {
    let _lock = lock_parent(path)?;
    let mut file = ChangeFile::read(path)?;
    for edit in &file.change.edits {
        if let &basalt_types::Edit::ActivateVersion { version, .. } = edit {
            basalt_types::ProtocolVersion::try_from(version).context(
                "an approval states that the validator runs the new version; upgrade it first",
            )?;
        }
    }
    for home in homes.iter().map(Home::new) {
        let (chain_id, expected) =
            (read_genesis(&home.genesis_path())?.compute_chain_id(), file.chain_id);
        ensure!(
            chain_id == expected,
            "{} has chain id {chain_id}, but the change has {expected}",
            home.path().display()
        );
        // During a rotation, only the network knows which of the keys is the current one.
        for keys in home.read_validator_keys()? {
            file.add_approval(&keys.consensus.to_bls_secret_key());
        }
    }
    write_json(path, &file)?;
    print_change(&file.change);
    print_line!(
        "Approved. {} has {} signatures",
        path.display(),
        file.approvals.count_signatures()
    );
    Ok(())
}

fn print_unconfirmed_history(history: &basalt_api::UnconfirmedHistoryJson) {
    let name =
        history.shard.map_or("the blocks".into(), |shard| format!("the history of shard {shard}"));
    let ids = Vec::from_iter(history.validators.iter().map(ToString::to_string));
    if ids.is_empty() {
        print_line!("  too few validators are online to take over {name}");
    } else {
        print_line!(
            "  these validators have not confirmed that they have {name}: {}",
            ids.join(", ")
        );
    }
}

/// A node before 0.4.0 lists no dependent shard even while the history is not handed over.
fn is_released(validator: &ValidatorJson) -> bool {
    validator.dependent_shards.as_ref().is_some_and(Vec::is_empty)
        && validator.unconfirmed_history.is_some()
}

/// Prints which retired validators are released, and what the others wait for.
fn print_releases(listing: &ValidatorListResponse) {
    let mut released_ids = Vec::new();
    for validator @ ValidatorJson { id, dependent_shards, .. } in &listing.validators {
        let unconfirmed_history = validator.unconfirmed_history.as_deref().unwrap_or_default();
        match dependent_shards.as_deref() {
            None => {}
            Some(_) if is_released(validator) => released_ids.push(id.to_string()),
            Some([]) => print_line!(
                "Validator {id} is not released, so keep its node running: the node that answered must be upgraded to confirm the handover of its history"
            ),
            Some(_) if !unconfirmed_history.is_empty() => {
                print_line!("Validator {id} is not released, so keep its node running:");
                unconfirmed_history.iter().for_each(print_unconfirmed_history);
            }
            Some(shards @ [first_shard, ..]) => print_line!(
                "Validator {id} is not released, so keep its node running: shard {first_shard} and {} more lack a newer certified snapshot or have earlier pending credits",
                shards.len() - 1
            ),
        }
    }
    if !released_ids.is_empty() {
        print_line!("Released validators, whose nodes can stop: {}", released_ids.join(", "));
    }
}

/// Prints the shards in which a retired replica has no successor yet.
fn print_missing_successors(spec: &ChainSpec, listing: &ShardListResponse) {
    let validators = spec.get_latest_validators();
    for (shard, entry) in spec.iter_shards().zip(&listing.shards) {
        let is_retired = |id| validators.config().retired.contains(id);
        let replica_count = entry.replicas.iter().filter(|id| !is_retired(id)).count();
        let target_count = spec.genesis_placement().get_replicas(shard).len();
        if replica_count < target_count {
            let state = match entry.learners[..] {
                [] => "no validator has room for it; add one with stake",
                _ => "a learner is syncing",
            };
            print_line!(
                "Shard {shard} has {replica_count} of {target_count} replicas, and {state}"
            );
        }
    }
}

async fn show_validators(arguments: &NetworkArguments) -> Result<()> {
    let session = Session::open(arguments).await?;
    session.save_addresses().await;
    // With an expired file, the answers may have come from retired keys.
    let confirmed_ms = read_trust_confirmation(&session.genesis_path)?;
    if confirmed_ms.is_some_and(|unix_ms| get_unix_ms().abs_diff(unix_ms) < MAX_TRUST_AGE_MS) {
        session.confirm_epoch();
    }
    let client = session.client;
    let listing = client.list_validators().await?;
    let validators = client.spec().get_latest_validators();
    let (epoch, total_stake) = (validators.epoch(), validators.total_stake());
    print_line!(
        "Epoch {epoch} since height {}, total stake {total_stake}",
        validators.first_height()
    );
    print_line!("{:>5} {:>16} {:>7}  {:<7} region", "id", "stake", "share", "state");
    for id in validators.iter_validators() {
        let member = validators.get_validator(id);
        let is_online = listing.validators.get(id.as_index()).is_some_and(|entry| entry.is_online);
        print_line!(
            "{:>5} {:>16} {:>6.2}%  {:<7} {}",
            id.0,
            member.stake,
            100.0 * member.stake as f64 / total_stake as f64,
            if is_online { "online" } else { "offline" },
            member.region.escape_debug()
        );
    }
    for currency in client.spec().iter_currencies() {
        let (code, supply) = (&currency.code, format_amount(currency.supply, currency));
        print_line!("Currency {code}: supply {supply}, treasury {}", currency.treasury);
    }
    print_releases(&listing);
    print_missing_successors(client.spec(), &client.list_shards().await?);
    submit::print_snapshot_renewal(client.spec(), &listing);
    if let Some(pending) = listing.pending_change {
        print_line!("Pending: {}", submit::describe_schedule(pending.first_height));
        print_change(&pending.change);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_a_release_only_from_a_node_that_checks_the_history() {
        let mut json = serde_json::json!({
            "id": 3, "stake": 1, "region": "local", "consensus_key": "00".repeat(96),
            "is_retired": true, "is_online": false, "dependent_shards": [],
        });
        assert!(!is_released(&serde_json::from_value(json.clone()).unwrap()));
        json["unconfirmed_history"] = serde_json::json!([]);
        assert!(is_released(&serde_json::from_value(json).unwrap()));
    }
}
