//! `basalt change submit`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use basalt_api::{ChangeResponse, ChangeState, Problem, ValidatorListResponse};
use basalt_client::ClientError;
use basalt_types::{AggregateSignature, ChainSpec, Change, Height};
use clap::Args;
use tokio::time::{sleep, timeout};

use super::{NetworkArguments, Session, file::ChangeFile};
use crate::output::print_line;

const EPOCH_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct SubmitArguments {
    /// The change file, or several copies whose approvals are combined
    #[arg(value_name = "CHANGE", required = true)]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
    /// Stop waiting after this many seconds. Repeating the command is safe
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    timeout: u32,
    /// Rekey or remove a validator although it may have the only copy of some history
    #[arg(long)]
    abandon_history: bool,
}

pub fn describe_refusal(problem: Problem) -> anyhow::Error {
    anyhow!("refused: {}", problem.detail.replace(char::is_control, " "))
}

pub fn describe_schedule(first_height: Option<Height>) -> String {
    first_height.map_or("waiting for the seed reveals of a third of stake".to_owned(), |height| {
        format!("the epoch starts at height {height}")
    })
}

/// Prints how long the shards need for the snapshots that permit the next large step.
pub fn print_snapshot_renewal(spec: &ChainSpec, listing: &ValidatorListResponse) {
    let Some(height) = listing.snapshot_renewal_height else { return };
    let block_count = height.count_blocks_since(listing.height);
    let wait_ms = block_count.saturating_mul(spec.parameters().block_interval_ms.into());
    print_line!(
        "Shards renew their snapshots until about height {height}, in {} min. Until then, at most 10% of stake may leave, earlier steps included",
        wait_ms.div_ceil(60_000)
    );
}

fn merge_files(paths: &[PathBuf], spec: &ChainSpec) -> Result<ChangeFile> {
    let mut merged = ChangeFile::new(spec.signing_domain(), ChangeFile::read(&paths[0])?.change);
    for path in paths {
        let ChangeFile { chain_id, incarnation_id, change, approvals, .. } =
            ChangeFile::read(path)?;
        let (name, expected) = (path.display(), merged.chain_id);
        ensure!(chain_id == expected, "{name} has chain id {chain_id}, expected {expected}");
        ensure!(change == merged.change, "{name} has another change than {}", paths[0].display());
        ensure!(
            incarnation_id == merged.incarnation_id,
            "{name} belongs to another incarnation of the chain; propose the change again"
        );
        merged.approvals.merge_signatures(approvals);
    }
    Ok(merged)
}

/// Returns the proved first height of the epoch of `change`, or `None` if `spec` lacks that epoch.
fn find_first_height(spec: &ChainSpec, change: &Change) -> Result<Option<Height>> {
    let Some(proof) = spec.list_epoch_proofs(change.epoch.saturating_sub(1), 1).pop() else {
        return Ok(None);
    };
    ensure!(
        proof.change == *change,
        "another change has started epoch {}; propose this one again",
        change.epoch
    );
    Ok(Some(proof.last_header.header.height.next()))
}

/// Returns once `epoch` is known, even if the chain has halted before its first block.
async fn poll_epochs(session: &Session, epoch: u32) {
    while session.client.spec().get_latest_validators().epoch() < epoch {
        sleep(EPOCH_POLL_INTERVAL).await;
        session.fetch_epochs().await;
    }
}

/// Returns once a block of the change's epoch is final.
async fn wait_for_epoch(
    session: &Session,
    change: &Change,
    approvals: &AggregateSignature,
    abandon_history: bool,
) -> Result<Height> {
    let (client, spec, mut last_message) = (&session.client, session.client.spec(), String::new());
    let mut epoch_poll = std::pin::pin!(poll_epochs(session, change.epoch));
    loop {
        // The call verifies a head, and with it any new epoch.
        let result = tokio::select! {
            result = client.send_change(change, Some(approvals), abandon_history) => Some(result),
            () = &mut epoch_poll => None,
        };
        if let Some(first_height) = find_first_height(spec, change)? {
            session.save_epochs();
            session.save_addresses().await;
            print_line!(
                "Saved the proof of epoch {}; waiting for block {first_height}",
                change.epoch
            );
            loop {
                match client.wait_for_height(first_height).await {
                    Err(ClientError::Unavailable { .. }) if !client.has_conflicting_epochs() => {
                        sleep(Duration::from_millis(spec.parameters().block_interval_ms.into()))
                            .await;
                    }
                    result => return Ok(result.map(|_| first_height)?),
                }
            }
        }
        let message = match result.expect("without a result, the epoch is known") {
            Ok(Ok(ChangeResponse {
                state: ChangeState::Valid | ChangeState::Accepted, ..
            })) => "Submitted".to_owned(),
            Ok(Ok(response)) => format!("Included: {}", describe_schedule(response.first_height)),
            Ok(Err(problem)) => bail!(describe_refusal(problem)),
            Err(error @ ClientError::Unavailable { .. }) if !client.has_conflicting_epochs() => {
                format!("Retrying: {error}")
            }
            Err(error) => bail!(error),
        };
        if message != last_message {
            print_line!("{message}");
            last_message = message;
        }
        sleep(Duration::from_millis(spec.parameters().block_interval_ms.into())).await;
    }
}

pub async fn submit_change(arguments: SubmitArguments) -> Result<()> {
    let session = Session::open(&arguments.network).await?;
    let spec = session.client.spec();
    let file = merge_files(&arguments.paths, spec)?;
    let Change { epoch, expiry_height, .. } = file.change;
    let first_height = match find_first_height(spec, &file.change)? {
        Some(first_height) => {
            session.save_addresses().await;
            first_height
        }
        None => {
            let approvals = file.aggregate_approvals(&spec.get_latest_validators())?;
            let activation =
                wait_for_epoch(&session, &file.change, &approvals, arguments.abandon_history);
            let seconds = arguments.timeout;
            let first_height = timeout(Duration::from_secs(seconds.into()), activation)
                .await
                .ok()
                .with_context(|| {
                    format!(
                        "the change is not active after {seconds} s, but a block through height \
                     {expiry_height} may include it; repeat the command to keep waiting"
                    )
                })??;
            // Only the real validators had these approvals, so no retired key has forged this epoch.
            session.confirm_epoch();
            first_height
        }
    };
    session.save_epochs();
    // The change has succeeded whether or not a node answers.
    if let Ok(listing) = session.client.list_validators().await {
        print_snapshot_renewal(spec, &listing);
    }
    print_line!("Epoch {epoch} is active since height {first_height}");
    Ok(())
}
