//! The operator that submits a scenario's changes of the validator set.

use std::time::Duration;

use basalt_protocol::Input;
use basalt_types::bls::ShareSigner;
use basalt_types::{
    AggregateSignature, Bitmap, Change, ChangeError, Edit, Hash, PeerId, SignedChange,
    SigningPayload, ValidatorId, ValidatorSet,
};
use rand::seq::IteratorRandom;

use super::machine::ProcessEvent;
use super::{Simulation, Task};
use crate::Violation;
use crate::changes::get_rotated_key_id;
use crate::genesis::derive_public_keys;
use crate::signatures::LinearKey;

const SUBMISSION_INTERVAL: Duration = Duration::from_secs(2);
const EXPIRY_BLOCKS: u64 = 20;
/// Covers a reveal wait in which nearly a third of stake withholds, and failed rounds.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);

impl Simulation {
    /// Returns `edits` as the next change, or the reason for which the chain refuses it.
    pub fn approve_change(&self, edits: Vec<Edit>) -> Result<SignedChange, ChangeError> {
        let (head, validators) = (self.head(), self.head().validators());
        let expiry_height = head.height().saturating_add(EXPIRY_BLOCKS);
        let change = Change { epoch: validators.epoch() + 1, expiry_height, edits };
        head.state().validate_submitted_change(head.spec(), &change)?;
        Ok(SignedChange { approvals: self.sign_by_all(validators, change.to_payload()), change })
    }

    /// Returns the signatures of all `validators`, which may be those of any epoch.
    pub fn sign_by_all(
        &self,
        validators: &ValidatorSet,
        payload: SigningPayload,
    ) -> AggregateSignature {
        self.sign_digest(validators, payload.compute_digest(self.chain.spec.signing_domain()))
    }

    pub(super) fn sign_digest(
        &self,
        validators: &ValidatorSet,
        digest: Hash,
    ) -> AggregateSignature {
        let sign_share = |id: ValidatorId| {
            let is_rotated =
                validators.get_validator(id).network_key != derive_public_keys(id).network_key;
            LinearKey::new(if is_rotated { get_rotated_key_id(id) } else { id }).sign_share(&digest)
        };
        let shares = Vec::from_iter(validators.iter_validators().map(sign_share));
        let signature =
            validators.scheme().aggregate_shares(&shares).expect("the shares are valid");
        let indexes = validators.iter_validators().map(ValidatorId::as_index);
        AggregateSignature {
            signers: Bitmap::from_indexes(validators.validator_count(), indexes),
            signature,
        }
    }

    /// Returns whether the quorum or a shard needs `validator` while the scenario's Byzantine and
    /// lastingly faulty validators acknowledge nothing. It does not rely on the chain's own check.
    fn is_indispensable(&self, validator: ValidatorId) -> bool {
        let (head, scenario) = (self.head(), &self.scenario);
        let is_available = |id: &ValidatorId| {
            *id != validator
                && !scenario.adversary.validators.contains(id)
                && !scenario.lasting_fault.iter().any(|fault| fault.nodes.contains(&(*id).into()))
        };
        let validators = head.validators();
        let available_stake =
            validators.sum_stake(validators.iter_validators().filter(is_available));
        let mut replicas =
            head.spec().iter_shards().map(|shard| head.placement().get_replicas(shard));
        available_stake < validators.quorum_stake()
            || replicas.any(|ids| ids.contains(&validator) && !ids.iter().any(is_available))
    }

    pub(super) fn submit_planned_change(&mut self) {
        let Some(planned) = self.scenario.changes.get(self.head().validators().epoch() as usize)
        else {
            return;
        };
        let mut result = self.approve_change(planned.edits.clone());
        // A validator that lasting faults have made indispensable may never rotate its keys.
        if matches!(
            result,
            Err(ChangeError::RotationQuorum { .. } | ChangeError::LastReplica { .. })
        ) && self.now > planned.start + CHANGE_TIMEOUT / 2
        {
            let is_kept = |edit: &&Edit| !matches!(edit, Edit::RotateKeys { validator, .. } if self.is_indispensable(*validator));
            result = self.approve_change(planned.edits.iter().filter(is_kept).cloned().collect());
        }
        if planned.start <= self.now
            && let Ok(signed) = result
        {
            let node = self.scenario.iter_nodes().choose(&mut self.rng).expect("there is a node");
            let event = ProcessEvent::ClientRequest(Box::new(Input::SubmitChange(signed.into())));
            self.schedule_event(self.now, node, event);
        }
        self.schedule_task(self.now + SUBMISSION_INTERVAL, Task::SubmitChange);
    }

    /// Submits `edits` as the next change, and runs until it is active.
    pub fn apply_change(&mut self, edits: Vec<Edit>) -> Result<(), Violation> {
        self.scenario.plan_change(edits);
        self.schedule_task(self.now, Task::SubmitChange);
        self.finish_changes()
    }

    /// Runs until every planned change is active.
    pub fn finish_changes(&mut self) -> Result<(), Violation> {
        while let epoch = self.head().validators().epoch()
            && let Some(planned) = self.scenario.changes.get(epoch as usize).cloned()
        {
            let timeout = planned.start.saturating_sub(self.now) + CHANGE_TIMEOUT;
            if let Err(mut violation) =
                self.run_until(timeout, |state| state.head().validators().epoch() > epoch)
            {
                if let Violation::NoProgress { reason, .. } = &mut violation {
                    *reason += &format!(
                        "; change {epoch}: {:?}",
                        self.approve_change(planned.edits).map(drop)
                    );
                }
                return Err(violation);
            }
        }
        Ok(())
    }

    /// Iterates over the nodes that must recover: the honest ones, without retired validators.
    pub(super) fn iter_checked_nodes(&self) -> impl Iterator<Item = PeerId> {
        let retired = &self.head().validators().config().retired;
        self.scenario
            .iter_nodes()
            .filter(|&node| self.is_honest(node) && !retired.contains(&ValidatorId(node.0)))
    }
}
