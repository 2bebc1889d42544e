//! A validator's duties in snapshot cycles, which make shards recoverable without their replicas.
//!
//! The holders of a slice download it and send their signatures to the shard's replicas. Those
//! aggregate them, and send the certificate to each base proposer until a block includes it. No
//! height waits for any of this.
//!
//! Holders ask replicas of their own region, or its first holder if it has no replica, so a slice
//! crosses between regions only in that case. In a small network a validator may hold slices of
//! every shard, which it neither executes nor serves.

mod collector;
mod download;
mod pool;

use std::collections::BTreeMap;

use basalt_types::{Height, ShardId, SignatureShare, SliceCertificate, SliceId, ValidatorId};

use self::{collector::ShareCollector, download::SliceDownload, pool::CertificatePool};
use crate::PartRange;
use crate::consensus::tally::Aggregation;
use crate::context::{Context, height_context::HeightContext};

/// The result of a job for one slice.
pub(crate) enum SliceJobResult {
    PartsListed { missing_indexes: Vec<u32> },
    PartStored { from: ValidatorId, result: Result<(), String> },
    Signed(SignatureShare),
    SharesAggregated(Aggregation),
    CertificateVerified { from: ValidatorId, certificate: SliceCertificate, is_valid: bool },
}

/// A slice that has opened and lacks a certificate.
struct OpenSlice {
    /// The extension with which this validator becomes a holder. `None` if it never does.
    first_extension: Option<u64>,
    download: Option<SliceDownload>,
    /// Present on the shard's replicas.
    collector: Option<ShareCollector>,
}

#[derive(Default)]
pub(crate) struct Slices {
    open: BTreeMap<SliceId, OpenSlice>,
    /// The slices of `open` with a download or a collector.
    active: Vec<SliceId>,
    pool: CertificatePool,
    /// The head that `open` reflects.
    observed_height: Height,
}

impl Slices {
    /// Returns verified certificates that the next block may include, in shard order.
    pub fn list_certificates(&self, chain: &HeightContext) -> Vec<SliceCertificate> {
        self.pool.list_certificates(&chain.head)
    }

    pub fn handle_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        key: (ShardId, Height, u32),
        bytes: &[u8],
    ) {
        for download in self.open.values_mut().filter_map(|open| open.download.as_mut()) {
            download.handle_part(context, from, key, bytes);
        }
    }

    pub fn handle_range(&mut self, context: &mut Context, from: ValidatorId, range: &PartRange) {
        for download in self.open.values_mut().filter_map(|open| open.download.as_mut()) {
            download.handle_range(context, from, range);
        }
    }

    pub fn handle_share(&mut self, from: ValidatorId, slice: SliceId, share: SignatureShare) {
        if let Some(collector) = self.find_collector(slice) {
            collector.handle_share(from, share);
        }
    }

    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        certificate: SliceCertificate,
    ) {
        self.pool.handle_certificate(context, from, certificate);
    }

    pub fn handle_job_result(
        &mut self,
        context: &mut Context,
        slice: SliceId,
        result: SliceJobResult,
    ) {
        let download = self.open.get_mut(&slice).and_then(|open| open.download.as_mut());
        match (result, download) {
            (SliceJobResult::PartsListed { missing_indexes }, Some(download)) => {
                download.set_missing_indexes(context, missing_indexes)
            }
            (SliceJobResult::PartStored { from, result }, Some(download)) => {
                download.finish_part(context, from, result)
            }
            (SliceJobResult::Signed(share), Some(download)) => download.set_share(share),
            (SliceJobResult::SharesAggregated(output), _) => {
                if let Some(collector) = self.find_collector(slice) {
                    collector.finish_aggregation(context, output);
                }
            }
            (SliceJobResult::CertificateVerified { from, certificate, is_valid }, _) => {
                self.pool.finish_verification(context, from, certificate, is_valid)
            }
            (_, None) => {}
        }
    }

    /// Must run only on a validator that has caught up.
    pub fn poll(&mut self, context: &mut Context) {
        if self.observed_height != context.chain.head.height() {
            self.observe_head(context);
        }
        for slice in &self.active {
            let open = self.open.get_mut(slice).expect("an active slice is open");
            if let Some(download) = open.download.as_mut().filter(|_| !context.is_disk_full) {
                download.poll(context);
            }
            open.collector.iter_mut().for_each(|collector| collector.poll(context));
        }
    }

    fn find_collector(&mut self, slice: SliceId) -> Option<&mut ShareCollector> {
        self.open.get_mut(&slice)?.collector.as_mut()
    }

    fn observe_head(&mut self, context: &mut Context) {
        let (head, own_id) = (context.chain.head.clone(), context.chain.identity().id);
        let cycles = head.state().snapshot_cycles();
        self.observed_height = head.height();
        self.open.retain(|&slice, _| cycles.find_awaiting_cycle(slice).is_some());
        self.active.clear();
        for (slice, cycle) in cycles.iter_uncertified_slices() {
            let tick_count = cycles.count_ticks(slice.shard, head.height());
            let Some(extension_count) = cycle.count_extensions(slice.index, tick_count) else {
                continue;
            };
            let draw_holders = || head.draw_holders(cycle, slice.index);
            let open = self.open.entry(slice).or_insert_with(|| OpenSlice {
                first_extension: draw_holders().find_first_extension(own_id),
                download: None,
                collector: None,
            });
            if open.first_extension.is_some_and(|first| first <= extension_count) {
                open.download.get_or_insert_with(|| {
                    SliceDownload::start(context, slice, cycle, &draw_holders())
                });
            }
            if head.placement().get_replicas(slice.shard).contains(&own_id) {
                open.collector.get_or_insert_with(|| ShareCollector::new(slice, draw_holders()));
            }
            if open.download.is_some() || open.collector.is_some() {
                self.active.push(slice);
            }
        }
    }
}
