//! `basalt group`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use basalt_api::{OperationJson, PaymentIdText};
use basalt_client::{AccountGroup, ClientError};
use basalt_files::{
    AtomicFile, check_output_file, lock_parent, parse_public_key, read_json, write_json,
};
use basalt_types::{AccountId, Hash, Leg, Operation, ShardId};
use clap::{Args, Subcommand};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    output::{Output, UnfinishedGroup, UnknownOutcome, format_table, print_progress},
    status::describe_leg,
    wallet::{NetworkArguments, Wallet},
};

#[derive(Debug, Args)]
pub struct GroupArguments {
    #[command(subcommand)]
    command: GroupCommand,
}

#[derive(Debug, Subcommand)]
enum GroupCommand {
    /// Open one account on each shard with the registrar's key, and write the group's file
    Open(OpenArguments),
    /// Print the member that can co-sign the payments of an account
    Member {
        #[command(flatten)]
        group: GroupPath,
        /// The sender of the payment
        #[arg(long, value_name = "ACCOUNT")]
        sender: String,
    },
    /// Show the verified balances of all members
    Show(GroupPath),
    /// Equalize the members' balances in one currency by transfers among them
    Rebalance {
        #[command(flatten)]
        group: GroupPath,
        /// The currency code
        #[arg(long, value_name = "CODE")]
        currency: String,
        /// The members' key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
        #[arg(long = "key", value_name = "KEY")]
        keys: Vec<PathBuf>,
    },
}

#[derive(Debug, Args)]
struct OpenArguments {
    /// The public key of all members, as `basalt key` prints it
    #[arg(long, value_name = "KEY")]
    public_key: String,
    /// The JSON file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// A UUIDv7 or ULID; a repeat with it opens only the missing members [default: new]
    #[arg(long, value_name = "ID")]
    payment_id: Option<PaymentIdText>,
    /// The registrar's key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
struct GroupPath {
    /// The file that `basalt group open` wrote
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Serialize, Deserialize, PartialEq)]
struct GroupFile {
    chain_id: Hash,
    members: Vec<AccountId>,
}

impl GroupPath {
    fn open_wallet(&self) -> anyhow::Result<(Wallet, AccountGroup)> {
        let (wallet, path) = (Wallet::open(&self.network)?, self.file.display());
        let GroupFile { chain_id, members } = read_json(&self.file)?;
        let expected = wallet.spec().chain_id();
        ensure!(chain_id == *expected, "{path} has chain_id {chain_id}, expected {expected}");
        let group = AccountGroup::new(wallet.spec(), members).with_context(|| path.to_string())?;
        Ok((wallet, group))
    }
}

pub async fn run_group_command(arguments: GroupArguments) -> anyhow::Result<Output> {
    match arguments.command {
        GroupCommand::Open(arguments) => open_group(arguments).await,
        GroupCommand::Member { group, sender } => {
            let (wallet, group) = group.open_wallet()?;
            let member = group.select_member(wallet.parse_account_argument("--sender", &sender)?);
            Ok(Output::new(member.to_string(), &json!({ "member": member })))
        }
        GroupCommand::Show(group) => show_group(&group).await,
        GroupCommand::Rebalance { group, currency, keys } => {
            rebalance_group(&group, &currency, &keys).await
        }
    }
}

async fn open_group(arguments: OpenArguments) -> anyhow::Result<Output> {
    let (path, supplied_id) = (&arguments.output, arguments.payment_id.as_ref());
    // An earlier run with the supplied id may have opened members.
    let mark_undecided = |error: anyhow::Error| match supplied_id {
        Some(_) => error.context(UnknownOutcome),
        None => error,
    };
    let wallet = Wallet::open(&arguments.network).map_err(mark_undecided)?;
    let key = parse_public_key(&arguments.public_key).context("--public-key")?;
    check_output_file(path, &["chain_id", "members"])
        .map_err(|error| mark_undecided(error.into()))?;
    // The directory must be writable before any account exists.
    AtomicFile::create(path).map_err(|error| mark_undecided(error.into()))?;
    let supplied_id = supplied_id.map(PaymentIdText::get_unverified_id);
    if let Ok(existing) = read_json::<GroupFile>(path) {
        let members = match supplied_id {
            Some(id) => wallet.apply_timeout(wallet.client.find_group_members(id)).await,
            None => Ok(Vec::new()),
        };
        let members = members.map_err(|error| mark_undecided(error.into()))?;
        ensure!(
            existing.chain_id == *wallet.spec().chain_id()
                && !members.is_empty()
                && members.iter().all(|member| existing.members.contains(member)),
            "{} already has a group of another id; choose another --output",
            path.display()
        );
    }
    let registrar = wallet.spec().get_registrar_account(ShardId(0));
    let registrar = wallet.load_sender(registrar, &arguments.keys).await.map_err(mark_undecided)?;
    let group_id = match supplied_id {
        Some(id) => id,
        None => wallet.apply_timeout(wallet.client.create_payment_id()).await?,
    };
    print_progress(format_args!("Payment id {group_id}"));
    let opening = async {
        let group =
            wallet.apply_timeout(wallet.client.open_group(&registrar, key, group_id)).await?;
        let file =
            GroupFile { chain_id: *wallet.spec().chain_id(), members: group.members().to_vec() };
        let _lock = lock_parent(path)?;
        ensure!(
            read_json::<GroupFile>(path).ok().is_none_or(|existing| existing == file),
            "{} has another group; choose another --output",
            path.display()
        );
        write_json(path, &file)?;
        Ok(file)
    };
    let file = opening.await.map_err(|error| match error.downcast_ref() {
        Some(ClientError::Rejected(_)) => error,
        _ => error.context(UnfinishedGroup(group_id)).context(UnknownOutcome),
    })?;
    Ok(Output::new(Vec::from_iter(file.members.iter().map(AccountId::to_string)).join("\n"), &file))
}

async fn show_group(path: &GroupPath) -> anyhow::Result<Output> {
    let (wallet, group) = path.open_wallet()?;
    let states =
        try_join_all(group.members().iter().map(|&member| wallet.get_opened_account(member)))
            .await?;
    let (mut rows, mut members) = (Vec::new(), Vec::new());
    for ((shard, account), state) in wallet.spec().iter_shards().zip(group.members()).zip(states) {
        let amounts = state
            .balances
            .iter()
            .map(|(code, &amount)| Ok(wallet.format_money(amount, wallet.parse_currency(code)?)));
        let amounts = amounts.collect::<anyhow::Result<Vec<_>>>()?;
        rows.push([shard.to_string(), account.to_string(), amounts.join(", ")]);
        members
            .push(json!({"account": account, "height": state.height, "balances": state.balances}));
    }
    Ok(Output::new(
        format_table(["shard", "member", "balances"], rows.into_iter()),
        &json!({ "members": members }),
    ))
}

async fn rebalance_group(path: &GroupPath, code: &str, keys: &[PathBuf]) -> anyhow::Result<Output> {
    let (wallet, group) = path.open_wallet()?;
    let currency = wallet.parse_with_current_currencies(|| wallet.parse_currency(code)).await?;
    let mut senders = vec![wallet.load_sender(group.members()[0], keys).await?];
    for &member in &group.members()[1..] {
        senders.push(match keys.first() {
            Some(_) => senders[0].with_account(member),
            None => wallet.load_sender(member, keys).await?,
        });
    }
    let receipts = wallet.apply_timeout(wallet.client.rebalance_group(&senders, currency)).await?;
    let (mut text, mut transfers) =
        (format!("Balanced {code} with {} transfers", receipts.len()), Vec::new());
    for receipt in receipts {
        if let Operation::Transfer { to, currency, amount, .. } = receipt.operation {
            text += &format!(
                "\n  {}",
                describe_leg(wallet.spec(), Leg { from: receipt.id.from, to, currency, amount })
            );
        }
        let operation = OperationJson::from_operation(wallet.spec(), &receipt.operation);
        transfers.push(json!({"id": receipt.id, "from": receipt.id.from, "operation": operation}));
    }
    Ok(Output::new(text, &json!({ "transfers": transfers })))
}
