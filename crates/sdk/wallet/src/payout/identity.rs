//! Decides which payout a run belongs to: the named one, or else that of an earlier release.

use anyhow::{Context, bail, ensure};
use basalt_api::ErrorCode;
use basalt_types::AccountId;

use super::{
    journal::{PayoutState, Record},
    legacy::{migrate_payout, prove_recorded_credits},
};
use crate::wallet::Wallet;

/// Returns what the journal's `records` show about the payout `payout_id`.
pub async fn select_payout(
    wallet: &Wallet,
    sender: AccountId,
    payout_id: Option<&str>,
    records: Vec<Record>,
) -> anyhow::Result<PayoutState> {
    let (mut headers, mut legacy_records) = (Vec::new(), Vec::new());
    for record in records {
        if let Record::Header(header) = record {
            headers.push(header);
            legacy_records.clear();
        } else {
            legacy_records.push(record);
        }
    }
    if let Some(header) = headers.last() {
        check_header(wallet, sender, header).await?;
        ensure!(
            payout_id.is_none() || !header.is_legacy(),
            "it has an unnamed payout of an earlier release; nothing was sent. To finish or check \
             that payout, omit --payout-id. If this is another payout, move the journal away"
        );
    }
    if let Some(header) = headers.pop_if(|header| header.payout_id.is_empty()) {
        let state = migrate_payout(wallet, header, legacy_records).await?;
        return prove_recorded_credits(wallet, &state).await.map(|()| state);
    }
    let last_name = headers.last().map(|header| header.payout_id.as_str());
    let name = payout_id.or(last_name).context(
        "it has no payout to continue; nothing was sent. If a release before 0.3.0 has run this \
         file, a name would start a second payout: pass that run's journal as --journal, or first \
         remove the rows that it paid. Name a payout with --payout-id, such as salaries-2027-01, \
         and use that name in every rerun",
    )?;
    ensure!(
        payout_id.is_some() || headers.last().is_some_and(PayoutState::is_legacy),
        "its latest payout is {name:?}; nothing was sent. Pass that name as --payout-id to \
         continue it, or a new name for a new payout"
    );
    let mut state = PayoutState {
        chain_id: *wallet.spec().chain_id(),
        sender,
        payout_id: name.to_owned(),
        is_latest_record: last_name == Some(name),
        ..Default::default()
    };
    // Only from version 4 on does a header's block follow its credits. Release 0.3.0 copied those
    // of earlier releases into such a header without a proof.
    let mut needs_proofs = state.is_legacy();
    for header in headers.into_iter().filter(|header| header.payout_id == state.payout_id) {
        needs_proofs |= header.previous_checksum.is_none();
        state.paid.extend(header.paid);
        (state.saved_count, state.checked_height) = (state.paid.len(), header.checked_height);
    }
    if needs_proofs {
        prove_recorded_credits(wallet, &state).await?;
    }
    Ok(state)
}

async fn check_header(
    wallet: &Wallet,
    sender: AccountId,
    header: &PayoutState,
) -> anyhow::Result<()> {
    let (client, chain_id) = (&wallet.client, *wallet.spec().chain_id());
    ensure!(
        header.chain_id == chain_id,
        "its chain id is {}, expected {chain_id}",
        header.chain_id
    );
    ensure!(header.sender == sender, "its sender is {}, expected {sender}", header.sender);
    let context = "the chain is unavailable, so keep the journal and run the command again";
    let head_height = client.get_head_height().await.context(context)?;
    client.track_branch();
    let is_same_chain = head_height >= header.height
        && match client.get_block(header.height).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => bail!(
                "no node retains its block {}, so a restore from a backup may have undone its \
                 payments; nothing was sent. Name an archive with --node",
                header.height
            ),
            block => block.context(context)?.header.compute_hash() == header.block_hash,
        };
    ensure!(
        is_same_chain,
        "the chain lacks its block {}, as after a restore from a backup or on a recreated test \
         network; nothing was sent. If its payout has a name, move the journal away and run that \
         payout again",
        header.height
    );
    Ok(())
}
