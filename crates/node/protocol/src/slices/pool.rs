//! The slice certificates that a proposer puts into its block.

use std::collections::{BTreeMap, BTreeSet};

use basalt_chain::{BlockError, ChainHead};
use basalt_types::{ShardId, SliceCertificate, ValidatorId};

use super::SliceJobResult;
use crate::Lane;
use crate::context::{Context, job::JobResult};

/// Holds at most one certificate for each shard, as a block does.
#[derive(Default)]
pub(super) struct CertificatePool {
    verified: BTreeMap<ShardId, SliceCertificate>,
    verifying_shards: BTreeSet<ShardId>,
}

fn is_awaited(head: &ChainHead, certificate: &SliceCertificate) -> bool {
    head.state().snapshot_cycles().find_awaiting_cycle(certificate.slice).is_some()
}

impl CertificatePool {
    pub fn list_certificates(&self, head: &ChainHead) -> Vec<SliceCertificate> {
        let certificates = self.verified.values();
        certificates.filter(|certificate| is_awaited(head, certificate)).cloned().collect()
    }

    /// A certificate that is ignored here reaches a later proposer.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        certificate: SliceCertificate,
    ) {
        let (head, slice) = (context.chain.head.clone(), certificate.slice);
        if self.verifying_shards.contains(&slice.shard)
            || self.verified.get(&slice.shard).is_some_and(|known| is_awaited(&head, known))
        {
            return;
        }
        let claim = match head.validate_slice_certificate(&certificate) {
            Ok(claim) => claim,
            // The sender has another head.
            Err(BlockError::UnknownSlice { .. }) => return,
            Err(error) => return context.ban_peer(from, error),
        };
        self.verifying_shards.insert(slice.shard);
        context.outbox.spawn_job(Lane::Background, "verify_certificates", move |_| {
            let is_valid = head.validators().scheme().verify_claims(&[claim]);
            let result = SliceJobResult::CertificateVerified { from, certificate, is_valid };
            Ok(JobResult::Slice(slice, result))
        });
    }

    pub fn finish_verification(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        certificate: SliceCertificate,
        is_valid: bool,
    ) {
        self.verifying_shards.remove(&certificate.slice.shard);
        if is_valid {
            self.verified.insert(certificate.slice.shard, certificate);
        } else {
            context.ban_peer(from, "invalid slice certificate");
        }
    }
}
