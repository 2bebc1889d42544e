//! Key sets and proposals, without a network.

use basalt_binding::{Failure, arguments::parse_account, keys};
use basalt_client::Proposal;
use basalt_types::KeySet;
use pyo3::prelude::*;

use crate::{
    call::Call,
    error::{Error, Result},
    genesis::Genesis,
    keys::SignerArgument,
};

#[pyfunction]
pub fn check_key_set(keys_json: &str) -> Result<()> {
    Ok(serde_json::from_str::<KeySet>(keys_json).map(drop)?)
}

/// Returns the JSON of the proposal with the approvals of all `copies`, after verifying each.
#[pyfunction]
pub fn merge_proposals(genesis: &Genesis, copies: Vec<String>) -> Result<String> {
    let copies = copies
        .iter()
        .map(|text| serde_json::from_str(text))
        .collect::<Result<Vec<Proposal>, _>>()?;
    let mut merged = copies.first().cloned().ok_or_else(|| Error::from_value("copies is empty"))?;
    copies
        .iter()
        .try_for_each(|copy| merged.merge(&genesis.0.current, copy))
        .map_err(Error::from_value)?;
    Ok(serde_json::to_string(&merged)?)
}

#[pyfunction]
pub fn approve_proposal(
    genesis: &Genesis,
    proposal_json: &str,
    account_id: &str,
    key: SignerArgument,
) -> Result<Call> {
    let mut proposal: Proposal = serde_json::from_str(proposal_json)?;
    let (spec, account, create_signer) = (
        genesis.0.current.clone(),
        parse_account(account_id)?,
        keys::SignerArgument::from(key).parse_signer()?,
    );
    Ok(Call(basalt_binding::Call::new(move |progress| async move {
        let result = proposal.approve(&spec, account, &create_signer(progress)).await;
        result.map(|()| proposal).map_err(|error| Failure::from_client(&spec, error))
    })))
}
