//! `--propose` and `basalt proposal`: a transaction whose approvals are collected offline.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use basalt_client::{Approver, ClientError, Proposal};
use basalt_files::{NetworkFile, lock_parent, read_json, read_spec, write_json};
use basalt_types::{AccountId, ChainSpec, Operation, ProvenKey, PublicKey};
use clap::{Args, Subcommand};

use crate::output::{Output, UnknownOutcome, format_time, print_progress};
use crate::signers::load_signer;
use crate::status::{describe_operation, describe_transaction};
use crate::wallet::{
    NetworkArguments, NetworkPath, PaymentArguments, Wallet, build_receipt_output,
};

#[derive(Debug, Args)]
pub struct ProposeArguments {
    /// Send nothing, and write a proposal for `basalt proposal approve` to this new file
    #[arg(long, value_name = "FILE", conflicts_with = "payment_id")]
    pub propose: Option<PathBuf>,
    /// The proposal can execute for this long
    #[arg(long, value_name = "HOURS", default_value_t = 168, requires = "propose")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=168))]
    lifetime_hours: u64,
    /// The proposal's sequence number; those of a sender execute in order [default: its next]
    #[arg(long, value_name = "N", requires = "propose")]
    sequence: Option<u64>,
}

#[derive(Debug, Args)]
pub struct ProposalArguments {
    #[command(subcommand)]
    command: ProposalCommand,
}

#[derive(Debug, Subcommand)]
enum ProposalCommand {
    /// Show the terms and the approvals of a proposal; needs no node
    Show(OfflineArguments),
    /// Add the approval of one key to the file; needs no node
    Approve {
        #[command(flatten)]
        proposal: OfflineArguments,
        /// The key file, pkcs11: URI or command:PROGRAM [default: derived on a test network]
        #[arg(long, value_name = "KEY")]
        key: Option<PathBuf>,
        /// The account to approve for [default: the only one that has the key]
        #[arg(long, value_name = "ACCOUNT")]
        account: Option<String>,
    },
    /// Execute an approved proposal; a repeat does nothing and reports the first outcome
    Submit {
        /// The proposal, or several copies with different approvals
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

#[derive(Debug, Args)]
struct OfflineArguments {
    /// The proposal
    file: PathBuf,
    #[command(flatten)]
    network: NetworkPath,
    /// Use this genesis file instead of a network file
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl OfflineArguments {
    fn read_chain(&self) -> anyhow::Result<(ChainSpec, Option<NetworkFile>)> {
        if let Some(path) = &self.genesis {
            return Ok((read_spec(path)?, None));
        }
        let network = self.network.read_file()?;
        Ok((network.read_spec()?, Some(network)))
    }
}

impl Wallet {
    /// With `--propose`, writes the proposal of `operation` and returns the command's output.
    pub async fn write_proposal(
        &self,
        payment: &PaymentArguments,
        from: AccountId,
        operation: &Operation,
        new_keys: &[ProvenKey],
    ) -> anyhow::Result<Option<Output>> {
        let ProposeArguments { propose: Some(path), lifetime_hours, sequence } = &payment.proposal
        else {
            return Ok(None);
        };
        ensure!(!path.exists(), "{} exists, and may hold approvals", path.display());
        let lifetime = Duration::from_hours(*lifetime_hours);
        let creation =
            self.client.create_proposal(from, operation.clone(), new_keys, lifetime, *sequence);
        let proposal = self.apply_timeout(creation).await?;
        write_json(path, &proposal)?;
        let text = format!(
            "{}\nNothing was sent. Wrote {}",
            describe_proposal(self.spec(), &proposal)?,
            path.display()
        );
        Ok(Some(Output::new(text, &proposal)))
    }
}

/// Verifies `proposal`, and returns the terms that its approvals cover.
fn describe_terms(spec: &ChainSpec, proposal: &Proposal) -> anyhow::Result<String> {
    let (subject, details) =
        describe_operation(spec, proposal.from, &proposal.verify(spec)?.operation);
    let Proposal { from, sequence, valid_until_ms, .. } = *proposal;
    Ok(format!(
        "{subject}{details}\nSequence {sequence} of {from} on chain {}, valid until {}",
        spec.chain_id(),
        format_time(Some(valid_until_ms))
    ))
}

fn describe_approvals(proposal: &Proposal) -> String {
    let describe = |approver: &Approver| {
        let (account, count, threshold) =
            (approver.account, approver.approvals.len(), approver.keys.threshold());
        let generation = match approver.key_generation {
            0 => String::new(),
            generation => format!(" in key generation {generation}"),
        };
        format!(
            "Account {account} has {count} of the {threshold} approvals that it needs{generation}"
        )
    };
    Vec::from_iter(proposal.approvers.iter().map(describe)).join("\n")
}

fn describe_proposal(spec: &ChainSpec, proposal: &Proposal) -> anyhow::Result<String> {
    Ok(format!("{}\n{}", describe_terms(spec, proposal)?, describe_approvals(proposal)))
}

pub async fn run_proposal_command(arguments: ProposalArguments) -> anyhow::Result<Output> {
    match arguments.command {
        ProposalCommand::Show(arguments) => {
            let ((spec, _), proposal) = (arguments.read_chain()?, read_json(&arguments.file)?);
            Ok(Output::new(describe_proposal(&spec, &proposal)?, &proposal))
        }
        ProposalCommand::Approve { proposal, key, account } => {
            approve_proposal(&proposal, key.as_deref(), account.as_deref()).await
        }
        ProposalCommand::Submit { files, network } => submit_proposal(&files, &network).await,
    }
}

/// A key can belong to several accounts, and its holder may have checked the legs of only one.
fn select_account(proposal: &Proposal, public_key: PublicKey) -> anyhow::Result<AccountId> {
    let owners =
        proposal.approvers.iter().filter(|one| one.keys.find_key_index(public_key).is_some());
    match Vec::from_iter(owners)[..] {
        [approver] => Ok(approver.account),
        [] => {
            bail!("public key {public_key} is not among the keys of any account that must approve")
        }
        _ => bail!("public key {public_key} belongs to several of the accounts; pass --account"),
    }
}

async fn approve_proposal(
    arguments: &OfflineArguments,
    key: Option<&Path>,
    account: Option<&str>,
) -> anyhow::Result<Output> {
    let (spec, network) = arguments.read_chain()?;
    let test_accounts = network.and_then(|network| network.test_accounts);
    let account = account.map(|text| basalt_files::parse_account(text, test_accounts.is_some()));
    let account = account.transpose().context("--account")?;
    let mut proposal: Proposal = read_json(&arguments.file)?;
    print_progress(format_args!("Approving: {}", describe_terms(&spec, &proposal)?));
    let signer = load_signer(&spec, test_accounts, account.unwrap_or(proposal.from), key).await?;
    let account = account.map_or_else(|| select_account(&proposal, signer.get_public_key()), Ok)?;
    proposal.approve(&spec, account, &signer).await?;
    // Another signer may have written the file meanwhile.
    let _lock = lock_parent(&arguments.file)?;
    proposal.merge(&spec, &read_json(&arguments.file)?)?;
    write_json(&arguments.file, &proposal)?;
    Ok(Output::new(describe_approvals(&proposal), &proposal))
}

async fn submit_proposal(files: &[PathBuf], network: &NetworkArguments) -> anyhow::Result<Output> {
    // Without the network, nothing shows whether an earlier submission has executed the approvals.
    let wallet = Wallet::open(network).context(UnknownOutcome)?;
    let read_copies = || {
        let mut proposal: Proposal = read_json(&files[0])?;
        for path in files {
            proposal
                .merge(wallet.spec(), &read_json(path)?)
                .with_context(|| path.display().to_string())?;
        }
        Ok(proposal)
    };
    let proposal = wallet.parse_with_current_currencies(read_copies).await.map_err(|error| {
        let is_unavailable = matches!(error.downcast_ref(), Some(ClientError::Unavailable { .. }));
        if is_unavailable { error.context(UnknownOutcome) } else { error }
    })?;
    let receipt = wallet
        .apply_timeout(wallet.client.submit_proposal(&proposal))
        .await
        .map_err(|failure| failure.error)?;
    let prefix = if receipt.is_repeat { "Already executed. " } else { "" };
    let text =
        describe_transaction(wallet.spec(), receipt.id, &receipt.status, Some(&receipt.operation));
    Ok(build_receipt_output(wallet.spec(), format!("{prefix}{text}"), &receipt))
}
