//! The stakes, regions, currencies and controllers of each epoch, derived from the edits that nodes list. Proofs are not verified.

use serde::Deserialize;

use crate::CheckError;
use crate::chain::Chain;
use crate::network::{Controllers, Genesis, GenesisCurrency, Network, Validator};
use crate::values::Height;

#[derive(Deserialize)]
struct EpochList {
    epochs: Vec<Epoch>,
}

#[derive(Deserialize)]
struct Epoch {
    first_height: Height,
    change: Change,
}

#[derive(Deserialize)]
struct Change {
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Edit {
    AddValidator { region: String },
    RemoveValidator { validator: usize },
    SetStake { validator: usize, stake: u64 },
    SetRegion { validator: usize, region: String },
    RotateKeys,
    ActivateVersion,
    SetControllers { controllers: Controllers },
    AddCurrency { currency: GenesisCurrency },
}

/// For each epoch, its first height and the genesis with that epoch's edits.
pub struct Epochs(Vec<(Height, Genesis)>);

impl Epochs {
    /// Fetches the epochs through that of the last block of `chain`.
    pub fn fetch(network: &Network, chain: &Chain) -> Result<Self, CheckError> {
        let (mut genesis, mut epochs) = (network.genesis.clone(), Vec::new());
        epochs.push((0, genesis.clone()));
        let last_epoch = chain.blocks.last().map_or(0, |block| block.epoch);
        // A node that is behind lists too few epochs, so the next one is asked.
        for rotation in 0..(last_epoch + network.nodes.len()) as u64 {
            if epochs.len() > last_epoch {
                break;
            }
            let path = format!("/v1/epochs?after={}", epochs.len() - 1);
            let list: EpochList = network.fetch_with_failover(None, rotation, &path)?;
            for Epoch { first_height, change } in list.epochs {
                for edit in change.edits {
                    apply_edit(&mut genesis, first_height, edit).ok_or_else(|| {
                        let cause = "an edit names an unknown validator".to_owned();
                        CheckError::Response { url: path.clone(), cause }
                    })?;
                }
                epochs.push((first_height, genesis.clone()));
            }
        }
        Ok(Self(epochs))
    }

    pub fn get_epoch(&self, height: Height) -> usize {
        self.0.iter().rposition(|&(first_height, _)| first_height <= height).unwrap_or(0)
    }

    pub fn get_genesis(&self, epoch: usize) -> &Genesis {
        &self.0[epoch].1
    }
}

fn apply_edit(genesis: &mut Genesis, first_height: Height, edit: Edit) -> Option<()> {
    let Genesis { validators, currencies, .. } = genesis;
    match edit {
        Edit::AddCurrency { currency } => {
            currencies.push(GenesisCurrency { first_height, ..currency })
        }
        Edit::AddValidator { region } => {
            validators.push(Validator { stake: 0, region, shards: Vec::new() })
        }
        Edit::RemoveValidator { validator } => validators.get_mut(validator)?.stake = 0,
        Edit::SetStake { validator, stake } => validators.get_mut(validator)?.stake = stake,
        Edit::SetControllers { controllers } => {
            genesis.controllers = Some(Controllers { first_height, ..controllers })
        }
        Edit::SetRegion { validator, region } => validators.get_mut(validator)?.region = region,
        Edit::RotateKeys | Edit::ActivateVersion => {}
    }
    Some(())
}
