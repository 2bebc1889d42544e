//! Decides which payout a run belongs to: the named one, or else the journal's latest.

use anyhow::{Context, ensure};
use basalt_types::AccountId;

use super::{
    journal::{Header, JOURNAL_VERSION, Journal, Record},
    legacy::migrate_payout,
};
use crate::wallet::Wallet;

/// Makes the payout `payout_id` the current one of `journal`, whose file has `records`.
pub async fn select_payout(
    wallet: &Wallet,
    sender: AccountId,
    payout_id: Option<&str>,
    journal: &mut Journal,
    mut records: Vec<Record>,
) -> anyhow::Result<()> {
    let last_header = journal.header.clone();
    if let Some(header) = &last_header {
        check_header(wallet, sender, header).await?;
        ensure!(
            payout_id.is_none() || !header.is_legacy(),
            "it has an unnamed payout of an earlier release; nothing was sent. To finish or check \
             that payout, omit --payout-id. If this is another payout, move the journal away"
        );
        if header.payout_id.is_none() {
            let index = records.iter().rposition(|record| record.get_header().is_some());
            let records = records.split_off(index.unwrap_or_default() + 1);
            journal.stage_record(migrate_payout(wallet, header, records).await?);
            return Ok(());
        }
    }
    let last_name = last_header.as_ref().and_then(|header| header.payout_id.as_deref());
    let name = payout_id.or(last_name).context(
        "it has no payout to continue; nothing was sent. Name the payout with --payout-id, such \
         as --payout-id salaries-2027-01, and use that name in every rerun",
    )?;
    let mut is_selected = false;
    for record in records {
        if let Some(header) = record.get_header() {
            is_selected = header.payout_id.as_deref() == Some(name);
        }
        if is_selected {
            journal.apply_record(record).context("it is corrupt; move it away")?;
        }
    }
    if last_name != Some(name) {
        let height = wallet.client.get_head_height().await?;
        journal.stage_record(Record::Header(Header {
            version: JOURNAL_VERSION,
            chain_id: *wallet.spec().chain_id(),
            sender,
            height,
            block_hash: wallet.client.get_block(height).await?.header.compute_hash(),
            payout_id: Some(name.to_owned()),
            date: None,
            repeat_salt: None,
        }));
    }
    Ok(())
}

async fn check_header(wallet: &Wallet, sender: AccountId, header: &Header) -> anyhow::Result<()> {
    let (client, chain_id) = (&wallet.client, *wallet.spec().chain_id());
    ensure!(
        header.chain_id == chain_id,
        "its chain id is {}, expected {chain_id}",
        header.chain_id
    );
    ensure!(header.sender == sender, "its sender is {}, expected {sender}", header.sender);
    let is_recreated_network = wallet.is_test_network()
        && (client.get_head_height().await? < header.height
            || (client.get_block(header.height).await)
                .is_ok_and(|block| block.header.compute_hash() != header.block_hash));
    ensure!(!is_recreated_network, "it belongs to an earlier test network with the same genesis");
    Ok(())
}
