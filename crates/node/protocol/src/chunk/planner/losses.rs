//! Estimates which members will not endorse the next chunk, from the reports of earlier ones.

use super::{Observation, Share};
use crate::ChunkReport;

/// The number of reports whose median outlasts one that is false or lucky.
const REPORT_COUNT: usize = 5;
/// Records also list validators that are late only at times. Unless a report misses this much of
/// their share, allowing for the reported share takes fewer seats than doing without them all.
const CONFIRMED_SHARE: f64 = 0.75;
const MAX_SILENT_SHARE: Share = Share(1.0 / 3.0);

/// The endorsements that the next chunk must do without.
#[derive(Debug, PartialEq)]
pub(in crate::chunk) struct Losses {
    /// The share of reachable seats that will not endorse, whatever the load.
    pub silent_share: Share,
    /// Whether the validators that blocks record as missing are likely to be among those.
    pub confirms_records: bool,
}

/// Blocks record `recorded_share` of stake as missing, of which `unreachable_share` fails pings.
pub(in crate::chunk) fn estimate_losses(
    observations: &[Observation],
    recorded_share: Share,
    unreachable_share: Share,
) -> Losses {
    let get_silent_share = |report: ChunkReport| {
        let excluded_share =
            unreachable_share.saturating_sub(Share::from_percent(report.unreachable_percent));
        Share::from_percent(report.silent_percent).saturating_sub(excluded_share).0
    };
    let reports = observations.iter().rev().filter_map(|observation| observation.report);
    let mut shares = Vec::from_iter(reports.map(get_silent_share));
    shares.resize(REPORT_COUNT, 0.0);
    let latest_share = shares[0];
    shares.sort_by(f64::total_cmp);
    let is_confirmed = |report: ChunkReport| {
        let missing_percent = report.silent_percent.saturating_add(report.unreachable_percent);
        // Unreachable validators are uncounted anyway, and confirm no record of the others.
        Share::from_percent(missing_percent).saturating_sub(unreachable_share).0
            >= CONFIRMED_SHARE * recorded_share.saturating_sub(unreachable_share).0
    };
    Losses {
        silent_share: Share(latest_share.max(shares[REPORT_COUNT / 2]).min(MAX_SILENT_SHARE.0)),
        confirms_records: observations
            .last()
            .and_then(|latest| latest.report)
            .is_none_or(is_confirmed),
    }
}
