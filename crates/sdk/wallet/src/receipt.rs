//! `basalt receipt`.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, anyhow};
use basalt_api::{
    PaymentIdText, PaymentKey, TransactionIdText, TransactionResponse, TransactionState,
};
use basalt_client::{SavedReceipt, verify_receipt};
use basalt_files::{WithPath, check_output_file, read_spec, write_json};
use clap::{Args, Subcommand};

use crate::{
    output::{Output, UnknownOutcome},
    status::{describe_status, describe_transaction, find_transaction},
    wallet::{NetworkArguments, NetworkPath, Wallet, build_receipt_output},
};

#[derive(Debug, Args)]
pub struct ReceiptArguments {
    #[command(subcommand)]
    command: ReceiptCommand,
}

#[derive(Debug, Subcommand)]
enum ReceiptCommand {
    /// Save an executed transaction with its proof
    Save {
        /// The transaction id
        id: TransactionIdText,
        /// The JSON file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Verify a saved receipt without a network, and print its proved terms
    Verify {
        /// The receipt
        file: PathBuf,
        /// A trusted genesis.json [default: that of the network file]
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
        #[command(flatten)]
        network: NetworkPath,
    },
}

pub async fn run_receipt_command(arguments: ReceiptArguments) -> anyhow::Result<Output> {
    let (spec, path) = match arguments.command {
        ReceiptCommand::Save { id, output, network } => {
            check_output_file(&output, &["id", "debit_height", "proof"])?;
            let wallet = Wallet::open(&network)?;
            let saved = wallet.client.export_receipt(fetch_receipt(&wallet, id).await?).await?;
            write_json(&output, &saved)?;
            // A receipt must be valid for a verifier that has only the genesis.
            (wallet.spec().clone_without_epochs(), output)
        }
        ReceiptCommand::Verify { file, genesis: Some(genesis), .. } => (read_spec(&genesis)?, file),
        ReceiptCommand::Verify { file, network, .. } => (network.read_file()?.read_spec()?, file),
    };
    let (spec, text) = (Arc::new(spec), fs::read_to_string(&path).with_path(&path)?);
    let receipt =
        verify_receipt(spec.clone(), &text).with_context(|| path.display().to_string())?;
    let spec = serde_json::from_str::<SavedReceipt>(&text)?.extend_spec(&spec)?;
    let description =
        describe_transaction(&spec, receipt.id, &receipt.status, Some(&receipt.operation));
    let mut text = format!("{description}\nTransaction {}", receipt.id);
    if let Some(payment_id) = receipt.payment_id {
        text += &format!(
            "\nPayment id {}",
            PaymentIdText::from_key(PaymentKey { from: receipt.id.from, payment_id })
        );
    }
    text += &format!("\nProved on chain {}", spec.chain_id());
    Ok(build_receipt_output(&spec, text, &receipt))
}

async fn fetch_receipt(
    wallet: &Wallet,
    id: TransactionIdText,
) -> anyhow::Result<TransactionResponse> {
    let response = find_transaction(wallet, id).await.context(UnknownOutcome)?;
    if response.proof.is_some() {
        return Ok(response);
    }
    let status = describe_status(response.id, &response.status);
    let error = anyhow!("no node gave a receipt; the transaction is {status}");
    let is_expired = response.status.state == TransactionState::Expired;
    Err(if is_expired { error } else { error.context(UnknownOutcome) })
}
