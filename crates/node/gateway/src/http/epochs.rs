//! Routes that read validator sets and submit changes.

use std::sync::Arc;

use axum::{Json, extract::State, response::Response};
use basalt_api::limits::MAX_LISTED_EPOCHS;
use basalt_api::{
    AddressListResponse, ChangeQuery, ChangeRequest, ChangeResponse, ChangeState,
    CurrencyListResponse, EpochListResponse, EpochQuery, ErrorCode, PendingChangeJson, Problem,
    ReadQuery, ValidatorJson, ValidatorListResponse, routes, schema,
};
use basalt_chain::{ChainHead, ONLINE_WINDOW_BLOCKS};
use basalt_types::{
    Change, ChangeError, Edit, ProtocolVersion, ShardId, SignedChange, ValidatorId,
};

use super::GatewayState;
use super::codec::{ApiResult, Body, Format, Query};
use crate::Gateway;

/// List the proofs that lead from one validator set to the next
#[utoipa::path(get, path = routes::EPOCHS, tag = "chain", params(EpochQuery),
    responses((status = 200, description = "The epochs", body = EpochListResponse)),
)]
pub(super) async fn list_epochs(
    State(gateway): GatewayState,
    Query(query): Query<EpochQuery>,
) -> Json<EpochListResponse> {
    let proofs = gateway.spec.list_epoch_proofs(query.after, MAX_LISTED_EPOCHS);
    Json(EpochListResponse { epochs: proofs.into_iter().map(Into::into).collect() })
}

/// List the currencies
#[utoipa::path(get, path = routes::CURRENCIES, tag = "chain", params(ReadQuery),
    responses((status = 200, description = "The currencies", body = CurrencyListResponse)),
)]
pub(super) async fn list_currencies(
    State(gateway): GatewayState,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<CurrencyListResponse>> {
    let height = gateway.select_head(query.min_height).await?.view.height();
    let currencies = gateway
        .spec
        .iter_currencies()
        .take(gateway.spec.count_currencies(height))
        .cloned()
        .collect();
    Ok(Json(CurrencyListResponse { height, currencies }))
}

/// List the peer addresses that validators have announced
#[utoipa::path(get, path = routes::ADDRESSES, tag = "chain",
    responses((status = 200, description = "The signed records", body = AddressListResponse)),
)]
pub(super) async fn list_addresses(State(gateway): GatewayState) -> Json<AddressListResponse> {
    Json(AddressListResponse { records: gateway.backend.list_address_records() })
}

async fn select_chain_head(
    gateway: &Arc<Gateway>,
    query: ReadQuery,
) -> Result<Arc<ChainHead>, Problem> {
    gateway.select_head(query.min_height).await?;
    let head = gateway.chain_head.lock().clone();
    head.ok_or_else(|| Problem::new(ErrorCode::NodeBehind, "the node has no chain state yet"))
}

/// List the current validators and the pending change
#[utoipa::path(get, path = routes::VALIDATORS, tag = "chain", params(ReadQuery),
    responses((status = 200, description = "The validators", body = ValidatorListResponse)),
)]
pub(super) async fn list_validators(
    State(gateway): GatewayState,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<ValidatorListResponse>> {
    let head = select_chain_head(&gateway, query).await?;
    let (config, retirements) = (head.validators().config(), gateway.retirements.lock().clone());
    let list_dependent_shards = |id| {
        let is_dependent = |&shard: &ShardId| {
            retirements.0.get(&id).is_none_or(|dependencies| dependencies.contains_shard(shard))
        };
        gateway.spec.iter_shards().filter(is_dependent).collect()
    };
    let list_unconfirmed_history = |id| {
        let entries = retirements.0.get(&id).into_iter().flat_map(|one| &one.unconfirmed_history);
        let build_entry = |(&shard, validators): (_, &Vec<_>)| basalt_api::UnconfirmedHistoryJson {
            shard,
            validators: validators.clone(),
        };
        entries.map(build_entry).collect()
    };
    let validators =
        config.members.iter().zip((0..).map(ValidatorId)).map(|(member, id)| ValidatorJson {
            id,
            stake: member.stake,
            region: member.region.clone(),
            consensus_key: member.consensus_key,
            is_retired: !config.is_member(id),
            is_online: head.state().is_online(id),
            dependent_shards: (!config.is_member(id)).then(|| list_dependent_shards(id)),
            unconfirmed_history: Some(list_unconfirmed_history(id)),
        });
    let pending_change = head.state().epochs().pending().map(|pending| PendingChangeJson {
        change: pending.change.as_ref().clone(),
        first_height: pending.find_first_height(),
    });
    Ok(Json(ValidatorListResponse {
        height: head.height(),
        epoch: config.epoch,
        validators: validators.collect(),
        pending_change,
        snapshot_renewal_height: (head.state().snapshot_cycles()).estimate_renewal_height(
            head.spec().parameters(),
            head.ledger(),
            config.first_height,
        ),
    }))
}

/// Submit a change of the validators or currencies, or check one that has no approvals
#[utoipa::path(post, path = routes::CHANGES, tag = "chain", params(ChangeQuery),
    request_body(content((ChangeRequest = "application/json"), (schema::Binary = "application/octet-stream"))),
    responses((status = 200, description = "The progress of the change",
        content((ChangeResponse = "application/json"), (schema::Binary = "application/octet-stream")))),
)]
pub(super) async fn submit_change(
    State(gateway): GatewayState,
    Query(ChangeQuery { min_height, abandon_history }): Query<ChangeQuery>,
    format: Format,
    body: Body<ChangeRequest, ChangeRequest>,
) -> ApiResult<Response> {
    let (Body::Json(request) | Body::Binary(request)) = body;
    let (chain_id, expected) = (request.chain_id, *gateway.spec.chain_id());
    if chain_id != expected {
        return Err(basalt_api::Problem::from_expected_chain(expected).into());
    }
    let head = select_chain_head(&gateway, ReadQuery { min_height }).await?;
    let (change, checked_head) = (request.change.clone(), head.clone());
    let handle_request = move || {
        handle_change(&checked_head, request)
            .map_err(|error| describe_change_error(&checked_head, error))
    };
    let (response, signed) = gateway.limits.change_checks.run_blocking(handle_request).await?;
    if response.state < ChangeState::Pending {
        check_running_releases(&gateway, &head, &change)?;
        if !abandon_history {
            gateway.check_departing_history(&head, &change).await?;
        }
    }
    signed.into_iter().for_each(|signed| gateway.backend.submit_change(signed));
    Ok(format.build_response(response, |response| response))
}

/// Fails if `change` activates a version that some validators' nodes lack or may lack, and the other online
/// validators are too few for it. An approval shows only the release of the command that has signed it.
fn check_running_releases(
    gateway: &Gateway,
    head: &ChainHead,
    change: &Change,
) -> Result<(), Problem> {
    for edit in &change.edits {
        let &Edit::ActivateVersion { version, .. } = edit else { continue };
        let (mut outdated, mut unknown) = (Vec::new(), Vec::new());
        for id in head.validators().iter_validators().filter(|&id| gateway.validator != Some(id)) {
            match gateway.backend.find_last_version(id.into()) {
                Some(last) if u16::from(last) < version.min(ProtocolVersion::LATEST.into()) => {
                    outdated.push(id);
                }
                Some(_) => {}
                None => unknown.push(id),
            }
        }
        let mut unready = Vec::new();
        for (ids, code, advice) in [
            (outdated, ErrorCode::InvalidChange, "upgrade and restart"),
            (unknown, ErrorCode::NodeBehind, "use a node that has connected to"),
        ] {
            unready.extend_from_slice(&ids);
            let is_ready = |id: &ValidatorId| head.state().is_online(*id) && !unready.contains(id);
            if !ids.is_empty()
                && head.state().check_ready_validators(head.spec(), change, is_ready).is_err()
            {
                let ids = Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ");
                let detail = format!(
                    "too few running nodes are known to support version {version}; {advice} these validators: {ids}"
                );
                return Err(Problem::new(code, detail));
            }
        }
    }
    Ok(())
}

/// A validator without an acknowledgement is known to be stopped only once the chain has a whole window
/// of blocks. Until then, a refusal for that reason is retryable.
fn describe_change_error(head: &ChainHead, error: ChangeError) -> Problem {
    use ChangeError::{LastReplica, OfflineValidator, OnlineStake, RotationQuorum};
    let height = head.height();
    match error {
        LastReplica { .. }
        | OfflineValidator { .. }
        | OnlineStake { .. }
        | RotationQuorum { .. }
            if height.0 <= ONLINE_WINDOW_BLOCKS
                && !head.validators().iter_validators().all(|id| head.state().is_online(id)) =>
        {
            let detail = format!(
                "the chain has only {height} blocks, which do not show yet which validators are online; repeat the request after block {ONLINE_WINDOW_BLOCKS}"
            );
            Problem::new(ErrorCode::NodeBehind, detail)
        }
        error => Problem::new(ErrorCode::InvalidChange, error),
    }
}

/// Returns the progress of the change, and the change itself if it is new, valid and approved.
fn handle_change(
    head: &ChainHead,
    ChangeRequest { change, approvals, .. }: ChangeRequest,
) -> Result<(ChangeResponse, Option<SignedChange>), ChangeError> {
    let proof = head.spec().list_epoch_proofs(change.epoch.saturating_sub(1), 1).pop();
    if let Some(proof) = proof.filter(|proof| proof.change == change) {
        let first_height = Some(proof.last_header.header.height.next());
        return Ok((ChangeResponse { state: ChangeState::Active, first_height }, None));
    }
    if let Some(pending) = head.state().epochs().pending().filter(|one| *one.change == change) {
        let first_height = pending.find_first_height();
        return Ok((ChangeResponse { state: ChangeState::Pending, first_height }, None));
    }
    head.state().validate_submitted_change(head.spec(), &change)?;
    let Some(approvals) = approvals else {
        return Ok((ChangeResponse { state: ChangeState::Valid, first_height: None }, None));
    };
    let signed = SignedChange { change, approvals: approvals.0 };
    head.verify_change(&signed)?;
    Ok((ChangeResponse { state: ChangeState::Accepted, first_height: None }, Some(signed)))
}
