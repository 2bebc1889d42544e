//! `basalt status`.

use basalt_api::{OperationJson, TransactionResponse, TransactionState};
use basalt_client::Receipt;
use basalt_types::TransactionId;
use clap::Args;
use serde_json::json;

use crate::{
    output::{Output, escape_controls, format_table, format_variant},
    wallet::{NetworkArguments, Wallet},
};

#[derive(Debug, Args)]
pub struct StatusArguments {
    /// The transaction id; without it, the status of the network
    id: Option<TransactionId>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub async fn show_status(arguments: StatusArguments) -> anyhow::Result<Output> {
    let wallet = Wallet::open(&arguments.network)?;
    match arguments.id {
        Some(id) => show_transaction(&wallet, id).await,
        None => show_network(&wallet).await,
    }
}

pub fn describe_status(Receipt { id, status }: &Receipt) -> String {
    let height = status.debit_height.unwrap_or_default();
    match status.state {
        TransactionState::Credited => {
            let credit_height = status.credit_height.unwrap_or_default();
            format!("debited at height {height}, credited at height {credit_height}")
        }
        TransactionState::Debited => format!("debited at height {height}; the credit will follow"),
        TransactionState::Applied => format!("applied at height {height}"),
        TransactionState::Declined => {
            format!("declined at height {height}: {}", format_variant(status.decline_reason))
        }
        TransactionState::Expired => "expired; it has not executed and never will".to_owned(),
        _ => format!("pending; it may execute through height {}", id.expiry_height),
    }
}

async fn show_transaction(wallet: &Wallet, id: TransactionId) -> anyhow::Result<Output> {
    let response = wallet.client.get_transaction(id).await?;
    let subject = match (&response.operation, response.status.opened_account) {
        (Some(OperationJson::Transfer { to, currency, amount, .. }), _) => {
            let money = wallet.format_money(*amount, wallet.parse_currency(currency)?);
            format!("Transfer of {money} from {} to {to}", id.from)
        }
        (Some(OperationJson::RotateKey { .. }), _) => format!("Key rotation of {}", id.from),
        (_, Some(account)) => format!("Opening of {account}"),
        _ => format!("Transaction of {}", id.from),
    };
    let text = format!("{subject}: {}", describe_status(&Receipt { id, status: response.status }));
    Ok(Output::new(text, &TransactionResponse { proof: None, ..response }))
}

async fn show_network(wallet: &Wallet) -> anyhow::Result<Output> {
    let (spec, response) = (wallet.spec(), wallet.client.list_shards().await?);
    let rows = response.shards.iter().map(|shard| {
        [
            shard.shard.to_string(),
            shard.account_count.to_string(),
            shard.last_chunk_height.to_string(),
            shard.inbox_credit_count.to_string(),
            if shard.is_stalled { "stalled" } else { "active" }.to_owned(),
        ]
    });
    let table = format_table(["shard", "accounts", "last_chunk", "pending_credits", "state"], rows);
    let text = format!(
        "Network {} with {} validators, finalized height {}\nChain id {}\n{table}",
        escape_controls(&spec.genesis().name),
        spec.validator_count(),
        response.height,
        spec.chain_id(),
    );
    let value = json!({
        "name": spec.genesis().name,
        "chain_id": spec.chain_id(),
        "validator_count": spec.validator_count(),
        "height": response.height,
        "shards": response.shards,
    });
    Ok(Output::new(text, &value))
}
