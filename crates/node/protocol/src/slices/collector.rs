//! A replica's aggregation of the holders' signatures for one slice.

use basalt_chain::Holders;
use basalt_types::{
    Height, SignatureShare, SigningPayload, SliceCertificate, SliceId, ValidatorId,
};

use super::SliceJobResult;
use crate::consensus::tally::{Aggregation, Tally};
use crate::context::{Context, job::JobResult};
use crate::{Lane, Message};

pub(super) struct ShareCollector {
    slice: SliceId,
    holders: Holders,
    tally: Tally,
    /// Whether the shares have changed since they were last compared with the quorum.
    has_changed: bool,
    certificate: Option<SliceCertificate>,
    /// The head at which the certificate was last sent.
    sent_at: Height,
}

impl ShareCollector {
    pub fn new(slice: SliceId, holders: Holders) -> Self {
        let tally = Tally::new(SigningPayload::Slice(slice), 1);
        Self { slice, holders, tally, has_changed: false, certificate: None, sent_at: Height(0) }
    }

    pub fn handle_share(&mut self, from: ValidatorId, share: SignatureShare) {
        self.has_changed |=
            self.holders.members().contains(&from) && self.tally.add_share(from, share, 1);
    }

    pub fn finish_aggregation(&mut self, context: &mut Context, output: Aggregation) {
        self.has_changed = true;
        let Some(verified) = self.tally.finish_aggregation(context, output) else { return };
        let validators = context.chain.head.validators();
        if self.holders.has_quorum(validators, |id| verified.signers.contains(&id)) {
            let holders = verified.to_aggregate_signature(validators.validator_count());
            self.certificate = Some(SliceCertificate { slice: self.slice, holders });
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let head = &context.chain.head;
        if let Some(certificate) = &self.certificate {
            if std::mem::replace(&mut self.sent_at, head.height()) != head.height() {
                let proposer = head.following_duties().get_base_proposer();
                context.send([proposer], Message::SliceCertificate(certificate.clone()));
            }
        } else if std::mem::take(&mut self.has_changed)
            && self.holders.has_quorum(head.validators(), |id| self.tally.has_share(id))
            && let Some(aggregate) = self.tally.prepare_aggregation(&context.chain)
        {
            let slice = self.slice;
            context.outbox.spawn_job(Lane::Background, "aggregate_shares", move |_| {
                Ok(JobResult::Slice(slice, SliceJobResult::SharesAggregated(aggregate())))
            });
        }
    }
}
