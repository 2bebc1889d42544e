//! Decides which payout a run belongs to: the named one, or else the journal's latest.

use anyhow::{Context, ensure};
use basalt_types::AccountId;

use super::{
    ids::DERIVED_NAME_PREFIX,
    journal::{Header, JOURNAL_VERSION, JournalEntry, Record},
    journal_file::Journal,
};
use crate::wallet::Wallet;

/// Makes the payout `payout_id` the current one of `journal`, and returns its header.
pub async fn select_payout(
    wallet: &Wallet,
    sender: AccountId,
    payout_id: Option<&str>,
    journal: &mut Journal,
) -> anyhow::Result<Header> {
    let current = journal.state().header.clone();
    if let Some(header) = &current {
        check_header(wallet, sender, header).await?;
        ensure!(
            payout_id.is_none() || !header.is_legacy(),
            "it has an unnamed payout of an earlier release; nothing was sent. To finish or check \
             that payout, omit --payout-id. If this is another payout, move the journal away"
        );
    }
    let header = match (payout_id, current) {
        (None, Some(header)) if header.payout_id.is_none() => Header {
            version: JOURNAL_VERSION,
            payout_id: Some(derive_payout_id(&header, &journal.state().entries)),
            is_migrated: true,
            ..header
        },
        (_, Some(header)) if payout_id.is_none() || header.payout_id.as_deref() == payout_id => {
            return Ok(header);
        }
        _ => {
            let payout_id = payout_id.context(
                "it has no payout to continue; nothing was sent. Name the payout with --payout-id, \
                 such as --payout-id salaries-2027-01, and use that name in every rerun",
            )?;
            let height = wallet.client.get_head_height().await?;
            Header {
                version: JOURNAL_VERSION,
                chain_id: *wallet.spec().chain_id(),
                sender,
                height,
                block_hash: wallet.client.get_block(height).await?.header.compute_hash(),
                payout_id: Some(payout_id.to_owned()),
                is_migrated: false,
                date: None,
                repeat_salt: None,
            }
        }
    };
    journal.stage_record(Record::Header(header.clone()));
    Ok(header)
}

/// Returns a name for an unnamed payout that is equal for all copies of its journal.
fn derive_payout_id(header: &Header, entries: &[JournalEntry]) -> String {
    let encode_entry = |entry: &JournalEntry| serde_json::json!(entry.payment).to_string();
    let mut payments = Vec::from_iter(entries.iter().map(encode_entry));
    payments.sort_unstable();
    let start = header.date.clone().unwrap_or_else(|| header.height.to_string());
    let input = serde_json::json!([start, header.repeat_salt, payments]).to_string();
    format!("{DERIVED_NAME_PREFIX}{:.32}", blake3::hash(input.as_bytes()).to_hex())
}

async fn check_header(wallet: &Wallet, sender: AccountId, header: &Header) -> anyhow::Result<()> {
    let chain_id = wallet.spec().chain_id();
    ensure!(
        header.chain_id == *chain_id,
        "the journal's chain id is {}, expected {chain_id}",
        header.chain_id
    );
    ensure!(
        header.sender == sender,
        "the journal's sender is {}, expected {sender}",
        header.sender
    );
    ensure!(
        !is_recreated_network(wallet, header).await?,
        "the journal belongs to an earlier test network with the same genesis"
    );
    Ok(())
}

/// Returns whether `header` comes from another test network that was created from the same seed.
async fn is_recreated_network(wallet: &Wallet, header: &Header) -> anyhow::Result<bool> {
    Ok(wallet.is_test_network()
        && (wallet.client.get_head_height().await? < header.height
            || (wallet.client.get_block(header.height).await)
                .is_ok_and(|block| block.header.compute_hash() != header.block_hash)))
}
