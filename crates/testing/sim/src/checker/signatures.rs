//! Checks that an honest validator signs at most one value for each round and step.

use std::collections::BTreeMap;

use basalt_protocol::{HeightMessage, Message};
use basalt_types::{Hash, Height, PeerId, Round, SigningDomain, ValidatorId, VoteKind};

use crate::{Violation, changes::get_rotated_key_id, derive_network_key};

pub(crate) struct SignatureLog {
    domain: SigningDomain,

    /// Outlives restarts of the signers.
    signed_hashes: BTreeMap<(PeerId, Height, Round, &'static str), Hash>,
}

impl SignatureLog {
    pub fn new(domain: SigningDomain) -> Self {
        Self { domain, signed_hashes: BTreeMap::new() }
    }

    /// Exempts the earlier signatures of `node`, whose rollback counts as faulty stake.
    pub fn forget_signer(&mut self, node: PeerId) {
        self.signed_hashes.retain(|(signer, ..), _| *signer != node);
    }

    pub fn check_message(&mut self, node: PeerId, message: &Message) -> Result<(), Violation> {
        let &Message::AtHeight(height, ref message) = message else { return Ok(()) };
        let (round, step, hash) = match message {
            HeightMessage::Vote(signed) => match signed.vote.kind {
                VoteKind::Prevote(hash) => (signed.vote.round, "prevote", hash),
                VoteKind::Precommit(hash) => (signed.vote.round, "precommit", hash),
                VoteKind::Timeout => return Ok(()),
            },
            HeightMessage::Proposal { proposal, signature, .. } => {
                let digest = proposal.compute_digest(&self.domain);
                let key_ids = [ValidatorId(node.0), get_rotated_key_id(ValidatorId(node.0))];
                let is_signer =
                    |id| derive_network_key(id).get_public_key().verify(&digest, signature);
                if !key_ids.into_iter().any(is_signer) {
                    return Ok(());
                }
                (proposal.round, "proposal", digest)
            }
            _ => return Ok(()),
        };
        if *self.signed_hashes.entry((node, height, round, step)).or_insert(hash) != hash {
            return Err(Violation::Equivocation { node, height, round, step });
        }
        Ok(())
    }
}
