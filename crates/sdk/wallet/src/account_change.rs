//! The subcommands of `basalt account` that change an account's keys or status.

use std::{ops::ControlFlow, path::PathBuf};

use anyhow::{Context, bail, ensure};
use basalt_api::{AccountResponse, RecoveryJson};
use basalt_files::parse_public_key;
use basalt_types::{AccountChange, AccountId, KeySet, Operation, ProvenKey};
use clap::{Args, Subcommand};

use crate::order::{CheckError, Order};
use crate::output::{Output, format_time};
use crate::status::describe_status;
use crate::wallet::{NetworkArguments, PaymentArguments, Wallet, build_receipt_output};

#[derive(Debug, Subcommand)]
pub enum ChangeCommand {
    /// Require several keys of an account, or return to one
    SetKeys(KeyChangeArguments),
    /// Stop an account from paying, with the controller's key; credits still land
    Freeze(ChangeArguments),
    /// End a freeze and cancel any requested recovery, with the controller's key
    Unfreeze(ChangeArguments),
    /// Name new keys for a frozen account, with the controller's key; this starts the recovery delay
    RequestRecovery(KeyChangeArguments),
    /// After the recovery delay, give the account the requested keys, and unfreeze it unless it has holds
    CompleteRecovery(KeyChangeArguments),
    /// Mark an account as closed, so that wallets refuse to pay it; it can still send
    Close(ClosureArguments),
    /// Remove that mark
    Reopen(ClosureArguments),
}

#[derive(Debug, Args)]
pub struct ChangeArguments {
    /// The account id
    account: String,
    /// The signing key file, pkcs11: URI or command:PROGRAM; repeat it for several [default: derived on a test network]
    #[arg(long = "key", value_name = "KEY")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Debug, Args)]
pub struct KeyChangeArguments {
    #[command(flatten)]
    change: ChangeArguments,
    /// A new public key, as `basalt key` prints it; repeat it for up to 8
    #[arg(long = "public-key", value_name = "KEY", required = true)]
    // Parsed later, because a usage error would quote a secret key.
    public_keys: Vec<String>,
    /// How many of the new keys must sign [required with several]
    #[arg(long, value_name = "N")]
    threshold: Option<u8>,
}

#[derive(Debug, Args)]
pub struct ClosureArguments {
    #[command(flatten)]
    change: ChangeArguments,
    /// Sign as the controller instead of as the account
    #[arg(long)]
    as_controller: bool,
}

impl KeyChangeArguments {
    async fn send_change(
        self,
        build_change: fn(KeySet) -> AccountChange,
        is_by_controller: bool,
    ) -> anyhow::Result<Output> {
        let keys =
            self.public_keys.iter().map(|text| parse_public_key(text).context("--public-key"));
        let keys = keys.collect::<anyhow::Result<Vec<_>>>()?;
        let threshold = self.threshold.or((keys.len() == 1).then_some(1));
        let threshold = threshold.context("--threshold is required with several keys")?;
        let change = build_change(KeySet::new(threshold, keys.iter().map(ProvenKey::public_key))?);
        self.change.send_change(change, is_by_controller, &keys).await
    }
}

impl ChangeArguments {
    async fn send_change(
        self,
        change: AccountChange,
        is_by_controller: bool,
        new_keys: &[ProvenKey],
    ) -> anyhow::Result<Output> {
        let (wallet, payment) = (self.payment.open_wallet(&self.network)?, &self.payment);
        let account = wallet.parse_account_argument("ACCOUNT", &self.account)?;
        let preparation = prepare_change(&wallet, account, is_by_controller);
        let (from, state) = wallet
            .apply_timeout(preparation)
            .await
            .map_err(|error| payment.classify_error(error))?;
        // A proposal executes later, when the recovery may be due.
        let check = check_recovery(&state, &change, wallet.client.get_verified_timestamp_ms())
            .or_else(|error| match payment.is_proposal() {
                true => Ok(()),
                false => Err(CheckError::from_refusal(error.to_string()).into()),
            });
        let is_completion = matches!(change, AccountChange::CompleteRecovery(_));
        let (subject, operation) =
            (describe_change(account, &change), Operation::ChangeAccount { account, change });
        let order = Order { new_keys, ..Order::new(payment, from, operation) };
        let receipt = match wallet
            .send_order(order, async { check }, wallet.load_sender(from, &self.keys))
            .await?
        {
            ControlFlow::Continue(receipt) => receipt,
            ControlFlow::Break(proposal) => return Ok(proposal),
        };
        let prefix = if receipt.is_repeat { "already " } else { "" };
        let mut text =
            format!("{subject}: {prefix}{}", describe_status(receipt.id, &receipt.status));
        // A later transaction may have changed the account again.
        if let Ok(Some(state)) =
            wallet.apply_timeout(wallet.client.get_recent_authority(account)).await
        {
            text += &format!("\nAt height {}: {}", state.height, describe_account_status(&state));
            if is_completion && state.recovery.is_some() {
                text += &format!(
                    "\nHolds keep it frozen. Check `basalt hold list {account}`, void those of a thief with \
                     `basalt hold void HOLD --as-controller`, and run `basalt account unfreeze {account}`"
                );
            }
        }
        Ok(build_receipt_output(wallet.spec(), text, &receipt))
    }
}

pub async fn run_change_command(command: ChangeCommand) -> anyhow::Result<Output> {
    match command {
        ChangeCommand::SetKeys(arguments) => {
            arguments.send_change(AccountChange::SetKeys, false).await
        }
        ChangeCommand::Freeze(arguments) => {
            arguments.send_change(AccountChange::Freeze, true, &[]).await
        }
        ChangeCommand::Unfreeze(arguments) => {
            arguments.send_change(AccountChange::Unfreeze, true, &[]).await
        }
        ChangeCommand::RequestRecovery(arguments) => {
            arguments.send_change(AccountChange::RequestRecovery, true).await
        }
        ChangeCommand::CompleteRecovery(arguments) => {
            arguments.send_change(AccountChange::CompleteRecovery, true).await
        }
        ChangeCommand::Close(ClosureArguments { change, as_controller }) => {
            change.send_change(AccountChange::Close, as_controller, &[]).await
        }
        ChangeCommand::Reopen(ClosureArguments { change, as_controller }) => {
            change.send_change(AccountChange::Reopen, as_controller, &[]).await
        }
    }
}

/// Returns the sender of a change of `account`, and the account's state.
async fn prepare_change(
    wallet: &Wallet,
    account: AccountId,
    is_by_controller: bool,
) -> anyhow::Result<(AccountId, AccountResponse)> {
    let state = wallet.client.get_authority(account).await?;
    let state = state.with_context(|| format!("account {account} has not been opened"))?;
    let from = match is_by_controller {
        true => wallet.spec().find_controller(account, state.height.next()).context(
            "the chain has no controllers; `basalt change propose --set-controllers` names them",
        )?,
        false => account,
    };
    Ok((from, state))
}

/// Refuses a `change` that would be declined, which would use up the payment id.
fn check_recovery(
    state: &AccountResponse,
    change: &AccountChange,
    timestamp_ms: u64,
) -> anyhow::Result<()> {
    let account = state.id;
    match (change, state.recovery) {
        (AccountChange::RequestRecovery(_), _) => {
            ensure!(
                state.is_frozen,
                "account {account} is not frozen; run `basalt account freeze` first"
            );
        }
        (AccountChange::CompleteRecovery(_), None) => {
            bail!(
                "account {account} has no requested recovery; an unfreeze, new controllers or a restart cancel one"
            )
        }
        (AccountChange::CompleteRecovery(keys), Some(recovery)) => {
            ensure!(
                recovery.public_key == keys.compute_id(),
                "the requested recovery of account {account} has other keys"
            );
            ensure!(
                state.height >= recovery.due_height && timestamp_ms >= recovery.due_time_ms,
                "the recovery of account {account} is not due until {}",
                describe_due_time(recovery)
            );
        }
        _ => {}
    }
    Ok(())
}

fn describe_due_time(recovery: RecoveryJson) -> String {
    format!(
        "height {} and {}",
        recovery.due_height,
        format_time(Some(recovery.due_time_ms.next_multiple_of(1000)))
    )
}

pub fn describe_keys(keys: &KeySet) -> String {
    match keys.public_keys() {
        [public_key] => format!("the key {public_key}"),
        all => {
            let list = Vec::from_iter(all.iter().map(ToString::to_string)).join(", ");
            format!("{} of the keys {list}", keys.threshold())
        }
    }
}

pub fn describe_change(account: AccountId, change: &AccountChange) -> String {
    match change {
        AccountChange::SetKeys(keys) => {
            format!("Key change of {account} to {}", describe_keys(keys))
        }
        AccountChange::Freeze => format!("Freeze of {account}"),
        AccountChange::Unfreeze => format!("Unfreeze of {account}"),
        AccountChange::RequestRecovery(keys) => {
            format!("Recovery request of {account} for {}", describe_keys(keys))
        }
        AccountChange::CompleteRecovery(keys) => {
            format!("Recovery of {account} to {} (any holds keep it frozen)", describe_keys(keys))
        }
        AccountChange::Close => format!("Closure of {account}"),
        AccountChange::Reopen => format!("Reopening of {account}"),
    }
}

/// Returns `active`, or the flags of `state`, followed by its threshold and any requested recovery.
pub fn describe_account_status(state: &AccountResponse) -> String {
    let mut text = match (state.is_frozen, state.is_closed) {
        (false, false) => "active",
        (true, false) => "frozen",
        (false, true) => "closed",
        (true, true) => "frozen and closed",
    }
    .to_owned();
    if let Some(keys) = &state.keys {
        text += &format!(", requires {} of {} keys", keys.threshold(), keys.public_keys().len());
    }
    if let Some(recovery) = state.recovery {
        text += &format!(
            ", recovery to {} due at {}",
            recovery.public_key,
            describe_due_time(recovery)
        );
    }
    text
}
