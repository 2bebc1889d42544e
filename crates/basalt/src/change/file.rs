//! The file that carries a change from its proposer to the validators and back.

use std::path::Path;

use anyhow::Result;
use basalt_files::{Approvals, check_version, read_json};
use basalt_types::{
    AggregateSignature, BlsSecretKey, Change, Edit, Hash, SigningDomain, ValidatorKeys,
    ValidatorSet,
};
use serde::{Deserialize, Serialize};

use crate::output::print_line;

const CHANGE_FILE_VERSION: u16 = 1;

/// A change with the signatures that it has so far. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    version: u16,
    pub chain_id: Hash,
    /// Absent in the first incarnation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation_id: Option<Hash>,
    pub change: Change,
    pub approvals: Approvals,
}

impl ChangeFile {
    pub fn new(domain: &SigningDomain, change: Change) -> Self {
        let chain_id = *domain.chain_id();
        let incarnation_id = Some(*domain.incarnation_id()).filter(|&id| id != chain_id);
        Self {
            version: CHANGE_FILE_VERSION,
            chain_id,
            incarnation_id,
            change,
            approvals: Approvals::default(),
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version, CHANGE_FILE_VERSION)?;
        Ok(file)
    }

    fn compute_digest(&self) -> Hash {
        let incarnation_id = self.incarnation_id.unwrap_or(self.chain_id);
        self.change.to_payload().compute_digest(&SigningDomain::new(self.chain_id, incarnation_id))
    }

    pub fn add_approval(&mut self, key: &BlsSecretKey) {
        self.approvals.add_signature(key, &self.compute_digest());
    }

    /// Aggregates the valid approvals of `validators`, which must hold the required stake.
    pub fn aggregate_approvals(&self, validators: &ValidatorSet) -> Result<AggregateSignature> {
        let required_stake = self.change.compute_required_stake(validators.total_stake());
        Ok(self.approvals.aggregate_signatures(
            validators,
            self.compute_digest(),
            required_stake,
        )?)
    }
}

/// Prints what an approval of `change` agrees to.
pub fn print_change(change: &Change) {
    let Change { epoch, expiry_height, edits } = change;
    let hash = change.compute_hash();
    print_line!("Change {hash} to epoch {epoch}, valid through height {expiry_height}:");
    // The possession proof does not cover the network key, so approvers must see both keys.
    let format_keys = |keys: &ValidatorKeys| {
        format!("consensus_key {} and network_key {}", keys.consensus_key, keys.network_key)
    };
    for edit in edits {
        let description = match edit {
            Edit::AddValidator { keys, region } => {
                format!("add a validator in region {region:?} with {}", format_keys(keys))
            }
            Edit::RemoveValidator { validator } => format!("remove validator {validator}"),
            Edit::SetStake { validator, stake } => {
                format!("set the stake of validator {validator} to {stake}")
            }
            Edit::SetRegion { validator, region } => {
                format!("move validator {validator} to region {region:?}")
            }
            Edit::ActivateVersion { version, is_forced } => {
                let suffix =
                    if *is_forced { ", even if only two-thirds of stake run it" } else { "" };
                format!("activate protocol version {version}{suffix}")
            }
            Edit::AddCurrency { currency } => format!(
                "add the currency {:?} with {} decimals and a supply of {} minor units, held by {}",
                currency.code, currency.decimals, currency.supply, currency.treasury
            ),
            Edit::SetControllers { controllers } => format!(
                "let {} freeze any account of their shards, and replace its keys after {} ms",
                Vec::from_iter(controllers.accounts.iter().map(ToString::to_string)).join(", "),
                controllers.recovery_delay_ms
            ),
            Edit::RotateKeys { validator, keys } => {
                format!("replace the keys of validator {validator} by {}", format_keys(keys))
            }
        };
        print_line!("  {description}");
    }
}
