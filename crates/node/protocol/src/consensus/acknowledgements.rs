//! The acknowledgements of the parent block that a proposer puts into its block.

use std::time::Duration;

use basalt_types::{Acknowledgements, Bitmap, SignatureShare, SigningPayload, ValidatorId};

use crate::consensus::tally::{Aggregation, Tally};
use crate::driver::context::Context;

/// An acknowledgement that arrives this long after the quorum is late.
const LATE_AFTER_MS: u32 = 180;
/// Time after the first acknowledgement at which even less than a quorum is aggregated.
const PARTIAL_AFTER_MS: u32 = 450;
const AGGREGATION_INTERVAL_MS: u32 = 100;

pub(crate) struct AcknowledgementPool {
    tally: Tally,
    first_arrival: Option<Duration>,
    late_after: Option<Duration>,
    late_signers: Vec<ValidatorId>,
    /// Signers that have asked to be recorded as late.
    stalling_signers: Vec<ValidatorId>,
    next_aggregation: Duration,
    latest: Option<Acknowledgements>,
}

impl AcknowledgementPool {
    pub fn new(context: &Context) -> Self {
        Self {
            tally: Tally::new(
                SigningPayload::Acknowledgement { block_hash: context.head.hash() },
                1,
            ),
            first_arrival: None,
            late_after: None,
            late_signers: Vec::new(),
            stalling_signers: Vec::new(),
            next_aggregation: context.now,
            latest: None,
        }
    }

    pub fn get_latest(&self) -> Option<Acknowledgements> {
        self.latest.clone()
    }

    /// Returns whether a quorum has arrived but is not aggregated yet.
    pub fn is_quorum_pending(&self, context: &Context) -> bool {
        let quorum_stake = context.spec.quorum_stake();
        let lacks_quorum =
            |latest: &Acknowledgements| latest.sum_timely_stake(&context.spec) < quorum_stake;
        self.tally.weight() >= quorum_stake && self.latest.as_ref().is_none_or(lacks_quorum)
    }

    pub fn has_share(&self, signer: ValidatorId) -> bool {
        self.tally.has_share(signer)
    }

    pub fn handle_share(
        &mut self,
        context: &Context,
        from: ValidatorId,
        share: SignatureShare,
        is_stalling: bool,
    ) {
        if !self.tally.add_share(from, share, context.spec.get_validator(from).stake) {
            return;
        }
        self.stalling_signers.extend(is_stalling.then_some(from));
        self.first_arrival.get_or_insert(context.now);
        if self.tally.weight() >= context.spec.quorum_stake()
            && context.now
                > *self.late_after.get_or_insert(context.now + context.scale_ms(LATE_AFTER_MS))
        {
            self.late_signers.push(from);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let Some(first_arrival) = self.first_arrival else { return };
        // An earlier aggregate would count a miss against validators that are still on time.
        let earliest =
            self.late_after.unwrap_or(first_arrival + context.scale_ms(PARTIAL_AFTER_MS));
        if self.tally.weight() == context.spec.total_stake()
            || context.is_due(earliest.max(self.next_aggregation))
        {
            self.tally.start_aggregation(context, |node, output| {
                node.current.acknowledgements.finish_aggregation(&mut node.context, output);
            });
        }
    }

    fn finish_aggregation(&mut self, context: &mut Context, output: Aggregation) {
        self.next_aggregation = context.now + context.scale_ms(AGGREGATION_INTERVAL_MS);
        if let Some(verified) = self.tally.finish_aggregation(context, output) {
            let validator_count = context.spec.validator_count();
            let build_record = |late: &[ValidatorId]| Acknowledgements {
                aggregate: verified.to_aggregate_signature(validator_count),
                late: Bitmap::from_indexes(validator_count, late.iter().map(|id| id.as_index())),
            };
            // If over a third of stake stalls, the network is overloaded and nobody can take over
            // the duties. A record without a timely quorum would also hide stopped validators.
            let record = build_record(&[&self.late_signers[..], &self.stalling_signers].concat());
            let has_quorum = record.sum_timely_stake(&context.spec) >= context.spec.quorum_stake();
            self.latest = Some(if has_quorum { record } else { build_record(&self.late_signers) });
        }
    }
}
