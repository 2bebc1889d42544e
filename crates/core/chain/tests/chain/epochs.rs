//! Changes of the validator set.

use std::sync::Arc;

use basalt_chain::{ACTIVATION_DELAY_BLOCKS, BlockError, ChainHead};
use basalt_runtime::testing::{derive_consensus_key, derive_network_key};
use basalt_types::encoding::encode;
use basalt_types::*;

use crate::fixture::*;

const JOINER: ValidatorId = ValidatorId(16);

fn derive_keys(key_id: ValidatorId) -> ValidatorKeys {
    let key = derive_consensus_key(key_id);
    ValidatorKeys {
        consensus_key: key.get_public_key(),
        possession_proof: key.prove_possession(),
        network_key: derive_network_key(key_id).get_public_key(),
    }
}

fn add_joiner() -> Edit {
    Edit::AddValidator { keys: derive_keys(JOINER), region: "new".into() }
}

fn remove_validator(id: u16) -> Edit {
    Edit::RemoveValidator { validator: ValidatorId(id) }
}

fn rotate_keys(id: u16) -> Edit {
    let keys = derive_keys(ValidatorId(ROTATED_KEY_OFFSET + id));
    Edit::RotateKeys { validator: ValidatorId(id), keys }
}

/// Validators with equal stakes, 16 by default, whose blocks have the acknowledgements of all but `silent`.
struct Network {
    chain: TestChain,
    silent: Vec<ValidatorId>,
    certifies_slices: bool,
    last_block: Option<FinalizedBlock>,
}

impl Network {
    fn new() -> Self {
        Self::with_shards(4, 4)
    }

    fn with_shards(shard_count: u16, replicas_per_shard: u16) -> Self {
        Self::from_chain(TestChain::new(build_genesis(shard_count, replicas_per_shard)))
    }

    fn from_chain(chain: TestChain) -> Self {
        let mut network =
            Self { chain, silent: Vec::new(), certifies_slices: false, last_block: None };
        network.append_blocks(2);
        network
    }

    fn get_stake(&self) -> u64 {
        self.chain.head.spec().genesis().validators[0].stake
    }

    fn sign_by_all(&self, payload: SigningPayload) -> AggregateSignature {
        self.chain.sign_without(payload, &[])
    }

    fn sign_change(&self, edits: Vec<Edit>) -> SignedChange {
        let head = &self.chain.head;
        let expiry_height = head.height().next();
        let change = Change { epoch: head.validators().epoch() + 1, expiry_height, edits };
        SignedChange { approvals: self.sign_by_all(change.to_payload()), change }
    }

    fn sign_commit(&self, header: &BlockHeader) -> Commit {
        let kind = VoteKind::Precommit(header.compute_hash());
        let vote = Vote { height: header.height, round: Round(0), kind };
        Commit { round: Round(0), precommits: self.sign_by_all(SigningPayload::Vote(vote)) }
    }

    fn validate_change(&self, change: &Change) -> Result<(), ChangeError> {
        self.chain.head.state().validate_change(self.chain.head.spec(), change).map(drop)
    }

    fn validate_edits(&self, edits: Vec<Edit>) -> Result<(), ChangeError> {
        self.validate_change(&self.sign_change(edits).change)
    }

    fn submit_edits(&self, edits: Vec<Edit>) -> Result<(), ChangeError> {
        let head = &self.chain.head;
        head.state().validate_submitted_change(head.spec(), &self.sign_change(edits).change)
    }

    fn append_block(&mut self, proposer: ValidatorId, change: Option<SignedChange>) {
        let acknowledgements = self.chain.acknowledge_without(&self.silent);
        let slices = self.chain.head.state().snapshot_cycles().iter_uncertified_slices();
        let certify_slice = |(slice, _)| SliceCertificate {
            slice,
            holders: self.sign_by_all(SigningPayload::Slice(slice)),
        };
        let slice_certificates =
            slices.filter(|_| self.certifies_slices).map(certify_slice).collect();
        let body = BlockBody {
            version: self.chain.head.rules().version,
            acknowledgements,
            change: change.map(Box::new),
            slice_certificates,
            ..BlockBody::default()
        };
        let block = self.chain.propose_block(proposer, body);
        let finalized =
            FinalizedBlock { commit: self.sign_commit(&block.header), block: block.into() };
        self.chain.head.verify_signatures(&finalized.block).unwrap();
        self.chain.head = self.chain.head.apply_finalized_block(&finalized).unwrap();
        self.last_block = Some(finalized);
    }

    fn append_blocks(&mut self, block_count: u64) {
        (0..block_count)
            .for_each(|_| self.append_block(self.chain.head.duties().get_base_proposer(), None));
    }

    fn include_change(&mut self, edits: Vec<Edit>) {
        self.append_block(
            self.chain.head.duties().get_base_proposer(),
            Some(self.sign_change(edits)),
        );
    }

    /// Appends blocks through the last one of the epoch.
    fn activate_change(&mut self, edits: Vec<Edit>) {
        self.include_change(edits);
        while self.chain.head.state().epochs().pending().is_some() {
            self.append_blocks(1);
        }
    }

    fn find_first_height(&self) -> Option<Height> {
        self.chain.head.state().epochs().pending().unwrap().find_first_height()
    }
}

#[test]
fn replaces_a_validator_in_two_steps() {
    let mut network = Network::new();
    network.activate_change(vec![add_joiner()]);
    assert_eq!(network.chain.head.validators().first_height(), Height(3 + ACTIVATION_DELAY_BLOCKS));
    let swap =
        vec![remove_validator(0), Edit::SetStake { validator: JOINER, stake: network.get_stake() }];
    assert_eq!(
        network.validate_edits(swap.clone()),
        Err(ChangeError::OfflineValidator { validator: JOINER })
    );
    network.append_blocks(1);
    network.activate_change(swap);

    let head = &network.chain.head;
    assert!(head.validators().iter_validators().eq((1..=16).map(ValidatorId)));
    assert!(!head.duties().is_present(ValidatorId(0)));
    assert_eq!(head.placement().get_learners(ShardId(0)).len(), 1);
    assert!(head.find_duties(head.height()).is_none(), "no chunk crosses the boundary");
    network.append_blocks(2);
    assert!(network.chain.head.find_duties(network.chain.head.height()).is_some());
}

#[test]
fn exactly_two_thirds_of_stake_are_no_quorum() {
    let network = Network::new();
    let (head, payload) =
        (&network.chain.head, network.sign_change(vec![add_joiner()]).change.to_payload());
    let aggregate = network.chain.sign_without(payload, &[ValidatorId(0)]);
    let verify_quorum = |silent_stake| {
        let mut config = EpochConfig::clone(head.validators().config());
        config.members.iter_mut().for_each(|member| member.stake = 20);
        config.members[0].stake = silent_stake;
        let digest = payload.compute_digest(head.spec().signing_domain());
        head.validators().with_config(config.into()).verify_quorum(digest, &aggregate)
    };
    assert_eq!(verify_quorum(149), Ok(()));
    let expected = CertificateError::InsufficientStake { signed_stake: 300, total_stake: 450 };
    assert_eq!(verify_quorum(150), Err(expected));
}

#[test]
fn activates_only_after_a_third_of_stake_has_revealed() {
    let mut network = Network::new();
    network.include_change(vec![remove_validator(0)]);
    for _ in 0..40 {
        let base_proposer = network.chain.head.duties().get_base_proposer();
        network.append_block(ValidatorId((base_proposer.0 + 1) % 16), None);
    }
    let mut revealers = std::collections::BTreeSet::new();
    while revealers.len() < 6 {
        assert_eq!(network.find_first_height(), None);
        revealers.insert(network.chain.head.duties().get_base_proposer());
        network.append_blocks(1);
    }
    let expected = network.chain.head.height().saturating_add(ACTIVATION_DELAY_BLOCKS);
    assert_eq!(network.find_first_height(), Some(expected));
}

#[test]
fn rejects_expired_conflicting_replayed_and_unapproved_changes() {
    let mut network = Network::new();
    let mut signed = network.sign_change(vec![add_joiner()]);
    let minority = Vec::from_iter((0..6).map(ValidatorId));
    signed.approvals = network.chain.sign_without(signed.change.to_payload(), &minority);
    let body = BlockBody { change: Some(signed.clone().into()), ..BlockBody::default() };
    let result =
        network.chain.head.verify_signatures(&network.chain.propose_block(ValidatorId(0), body));
    assert!(matches!(
        result,
        Err(BlockError::Change(ChangeError::Approvals(CertificateError::InsufficientStake { .. })))
    ));
    let keys = ValidatorKeys {
        possession_proof: derive_keys(ValidatorId(0)).possession_proof,
        ..derive_keys(JOINER)
    };
    let rogue = network.sign_change(vec![Edit::RotateKeys { validator: ValidatorId(0), keys }]);
    assert_eq!(
        network.chain.head.verify_change(&rogue),
        Err(ChangeError::PossessionProof { edit_index: 0 })
    );

    network.append_blocks(1);
    assert!(matches!(network.validate_change(&signed.change), Err(ChangeError::Expired { .. })));
    network.include_change(vec![add_joiner()]);
    assert_eq!(
        network.validate_edits(vec![remove_validator(1)]),
        Err(ChangeError::Pending { epoch: 1 })
    );
    network.append_blocks(ACTIVATION_DELAY_BLOCKS);
    let replayed = Change { expiry_height: Height(u64::MAX), ..signed.change };
    assert_eq!(
        network.validate_change(&replayed),
        Err(ChangeError::Epoch { actual: 1, expected: 2 })
    );
}

#[test]
fn refuses_unsafe_steps() {
    let mut network = Network::new();
    let (stake, validator) = (network.get_stake(), ValidatorId(1));
    let result = network.validate_edits(vec![remove_validator(0), remove_validator(1)]);
    assert!(matches!(result, Err(ChangeError::StepSize { .. })));
    let set_stake = |stake| vec![Edit::SetStake { validator, stake }];
    assert_eq!(network.validate_edits(set_stake(7 * stake)), Ok(()));
    assert_eq!(
        network.validate_edits(set_stake(8 * stake)),
        Err(ChangeError::StakeShare { validator })
    );
    assert_eq!(network.validate_edits(set_stake(u64::MAX)), Err(ChangeError::TotalStake));
    let keys = derive_keys(ValidatorId(2));
    assert_eq!(
        network.validate_edits(vec![Edit::RotateKeys { validator, keys }]),
        Err(ChangeError::Key { validator })
    );
    let result =
        network.validate_edits(vec![add_joiner(), Edit::SetStake { validator: JOINER, stake }]);
    assert_eq!(result, Err(ChangeError::UnknownValidator { validator: JOINER }));

    network.silent = network.chain.head.placement().get_replicas(ShardId(0))[1..].to_vec();
    network.append_blocks(33);
    assert!(matches!(
        network.validate_edits(vec![remove_validator(1)]),
        Err(ChangeError::OnlineStake { .. })
    ));
    assert_eq!(network.validate_edits(vec![remove_validator(network.silent[0].0)]), Ok(()));
    let edits = vec![remove_validator(0), Edit::SetStake { validator, stake: 3 * stake }];
    assert_eq!(network.validate_edits(edits), Err(ChangeError::LastReplica { shard: ShardId(0) }));
}

#[test]
fn verifier_follows_proofs_and_refuses_retired_keys() {
    let (mut network, retired_network) = (Network::new(), Network::new());
    let verifier = network.chain.head.spec().clone_without_epochs();
    let keys = derive_keys(ValidatorId(ROTATED_KEY_OFFSET + 1));
    network.activate_change(vec![Edit::RotateKeys { validator: ValidatorId(1), keys }]);
    network.append_blocks(1);
    let FinalizedHeader { header, commit } =
        network.last_block.as_ref().unwrap().to_finalized_header();
    let expected = CertificateError::UnknownEpoch { epoch: 1, latest_known_epoch: 0 };
    assert_eq!(verifier.verify_commit(&header, &commit), Err(expected));

    let [proof] = &network.chain.head.spec().list_epoch_proofs(0, 9)[..] else {
        panic!("expected one proof")
    };
    let mut forged = proof.clone();
    forged.change.edits = vec![remove_validator(2)];
    assert_eq!(verifier.add_epoch(forged), Err(EpochError::Commitment { epoch: 1 }));
    assert_eq!([(); 2].map(|()| verifier.add_epoch(proof.clone())), [Ok(true), Ok(false)]);
    assert_eq!(verifier.verify_commit(&header, &commit), Ok(()));
    assert_eq!(
        verifier.verify_commit(&proof.last_header.header, &proof.last_header.commit),
        Ok(())
    );

    for (epoch, height) in [(0, header.height), (1, header.height), (1, Height(1)), (2, Height(1))]
    {
        let forged = BlockHeader { epoch, height, ..header.clone() };
        assert!(verifier.verify_commit(&forged, &retired_network.sign_commit(&forged)).is_err());
    }
}

#[test]
fn checkpoints_restore_every_height_of_a_change_and_commit_to_its_configuration() {
    let mut network = Network::new();
    network.include_change(vec![add_joiner()]);
    for _ in 0..=ACTIVATION_DELAY_BLOCKS {
        let (head, header) =
            (&network.chain.head, &network.last_block.as_ref().unwrap().block.header);
        let restore_head =
            |bytes: &[u8]| ChainHead::from_checkpoint(Arc::clone(head.spec()), header, bytes);
        let checkpoint = encode(head.state());
        let restored = restore_head(&checkpoint).unwrap();
        assert_eq!(restored.validators().config(), head.validators().config());
        if head.state().epochs().pending().is_none() {
            let config = encode(head.validators().config());
            let start = checkpoint.windows(config.len()).position(|bytes| bytes == config).unwrap();
            for index in (start..start + config.len()).step_by(7) {
                let mut altered = checkpoint.clone();
                altered[index] ^= 1;
                assert!(restore_head(&altered).is_err());
            }
        }
        network.chain.head = restored;
        network.append_blocks(1);
    }
    assert_eq!(network.last_block.unwrap().block.header.epoch, 1);
}

#[test]
fn new_version_needs_five_sixths_of_stake_and_three_replicas_of_each_shard() {
    let mut network = Network::new();
    let activate_version = |version, is_forced| vec![Edit::ActivateVersion { version, is_forced }];
    assert_eq!(
        network.validate_edits(activate_version(4, false)),
        Err(ChangeError::Version { version: 4, current: basalt_types::GENESIS_VERSION.into() })
    );
    let validate_without = |is_forced, silent: &[u16]| {
        let (head, mut signed) =
            (&network.chain.head, network.sign_change(activate_version(7, is_forced)));
        let silent = Vec::from_iter(silent.iter().copied().map(ValidatorId));
        signed.approvals = network.chain.sign_without(signed.change.to_payload(), &silent);
        head.state().validate_signed_change(head.spec(), &signed).map(drop)
    };
    assert_eq!(validate_without(false, &[0, 1]), Ok(()));
    assert!(matches!(validate_without(false, &[0, 1, 2]), Err(ChangeError::ReadyStake { .. })));
    assert!(matches!(validate_without(false, &[0, 4]), Err(ChangeError::ReadyReplicas { .. })));
    assert_eq!(validate_without(true, &[0, 1, 2, 4]), Ok(()));

    network.activate_change(activate_version(7, false));
    let head = &network.chain.head;
    let proposer = ValidatorId((head.duties().get_base_proposer().0 + 1) % 16);
    let result = head.build_block(proposer, head.get_next_timestamp_ms(), BlockBody::default());
    assert_eq!(
        result,
        Err(BlockError::OutdatedVersion { version: basalt_types::GENESIS_VERSION, min_version: 7 })
    );
}

#[test]
fn further_removal_waits_for_a_snapshot_of_the_remaining_validators() {
    let mut network = Network::new();
    network.certifies_slices = true;
    network.append_blocks(24);
    network.activate_change(vec![remove_validator(0)]);
    let result = network.validate_edits(vec![remove_validator(1)]);
    let Err(ChangeError::UncoveredSnapshot { block_count, .. }) = result else {
        panic!("{result:?}")
    };
    // Each cycle starts within 16 blocks, and has 2 + 4 + 6 for its single part.
    assert_eq!(block_count, 28);
    network.append_blocks(24);
    assert_eq!(network.validate_edits(vec![remove_validator(1)]), Ok(()));
}

#[test]
fn releases_a_validator_without_a_successor_once_every_shard_has_a_newer_snapshot() {
    let (mut network, retired) = (Network::with_shards(2, 4), ValidatorId(0));
    let list_shards = |network: &Network| network.chain.head.list_dependent_shards();
    network.certifies_slices = true;
    network.activate_change(vec![remove_validator(retired.0)]);
    network.certifies_slices = false;
    network.append_blocks(20);
    assert_eq!(list_shards(&network), [(retired, vec![ShardId(0), ShardId(1)])].into());
    network.certifies_slices = true;
    network.append_blocks(1);
    assert_eq!(list_shards(&network), [(retired, vec![])].into());
    let placement = network.chain.head.placement();
    assert!(placement.get_replicas(ShardId(0)).contains(&retired));
    assert_eq!(placement.get_learners(ShardId(0)), []);

    // A later successor does not revoke the release.
    let joiner = ValidatorId(8);
    network.activate_change(vec![Edit::AddValidator {
        keys: derive_keys(joiner),
        region: "0".into(),
    }]);
    network.append_blocks(1);
    network.activate_change(vec![Edit::SetStake { validator: joiner, stake: network.get_stake() }]);
    assert_eq!(network.chain.head.placement().get_learners(ShardId(0)), [joiner]);
    assert_eq!(list_shards(&network), [(retired, vec![])].into());
}

#[test]
fn releases_no_validator_while_a_shard_has_no_certified_snapshot() {
    let mut network = Network::with_shards(2, 4);
    network.activate_change(vec![remove_validator(0)]);
    for _ in 0..20 {
        assert_eq!(network.chain.head.list_dependent_shards()[&ValidatorId(0)].len(), 2);
        network.append_blocks(1);
    }
}

#[test]
fn refuses_to_submit_a_removal_that_would_suspend_a_shard() {
    let mut network = Network::with_shards(2, 3);
    let create_error =
        |shard| Err(ChangeError::NoSuccessor { shard, replica_count: 1, required_count: 2 });
    // Shard 0 has the even ids.
    assert_eq!(network.submit_edits(vec![remove_validator(0)]), Ok(()));
    network.activate_change(vec![remove_validator(0)]);
    assert_eq!(network.submit_edits(vec![remove_validator(2)]), create_error(ShardId(0)));

    let joiner = ValidatorId(6);
    network.activate_change(vec![Edit::AddValidator {
        keys: derive_keys(joiner),
        region: "0".into(),
    }]);
    network.activate_change(vec![remove_validator(1)]);
    let stake = network.get_stake();
    let replace_validator =
        |id| vec![remove_validator(id), Edit::SetStake { validator: joiner, stake }];
    assert_eq!(network.submit_edits(replace_validator(2)), Ok(()));
    // Shard 0 lacks a replica too, and would get the only candidate.
    assert_eq!(network.submit_edits(replace_validator(3)), create_error(ShardId(1)));
}

#[test]
fn refuses_a_replacement_whose_successors_a_stalled_shard_would_take() {
    let (mut genesis, states) = build_genesis(2, 3);
    genesis.validators[4..].iter_mut().for_each(|validator| validator.stake *= 10);
    genesis.committee_sizes = vec![CommitteeSize { seat_count: 2, quorum: 2 }];
    let mut network = Network::from_chain(TestChain::new((genesis, states)));
    let joiners = [6, 7].map(ValidatorId);
    let add_joiner = |id| Edit::AddValidator { keys: derive_keys(id), region: "0".into() };
    network.activate_change(joiners.map(add_joiner).into());
    network.append_blocks(1);
    let stake = network.get_stake();
    let mut edits = Vec::from(joiners.map(|validator| Edit::SetStake { validator, stake }));
    edits.extend([remove_validator(1), remove_validator(3)]);
    assert_eq!(network.submit_edits(edits.clone()), Ok(()));

    // Shard 0 has the even ids. It has no chunks, so it is stalled and gets several learners at once.
    network.silent = vec![ValidatorId(0), ValidatorId(2)];
    network.append_blocks(network.chain.head.spec().parameters().get_repair_after_blocks() + 2);
    let expected =
        ChangeError::NoSuccessor { shard: ShardId(1), replica_count: 1, required_count: 2 };
    assert_eq!(network.submit_edits(edits), Err(expected));
}

#[test]
fn refuses_a_rotation_without_which_no_quorum_is_online() {
    let mut network = Network::with_shards(2, 3);
    let stake = network.get_stake();
    let expected =
        Err(ChangeError::RotationQuorum { online_stake: 4 * stake, total_stake: 6 * stake });
    assert_eq!(network.submit_edits(vec![rotate_keys(0)]), Ok(()));
    network.activate_change(vec![rotate_keys(0)]);
    // The acknowledgements of its previous keys are recent, but the new machine has not started.
    assert_eq!(network.submit_edits(vec![rotate_keys(1)]), expected);
    network.append_blocks(1);
    assert_eq!(network.submit_edits(vec![rotate_keys(1)]), Ok(()));

    network.silent = vec![ValidatorId(2)];
    network.append_blocks(33);
    assert_eq!(network.submit_edits(vec![rotate_keys(1)]), expected);
    assert_eq!(network.submit_edits(vec![rotate_keys(2)]), Ok(()));
}

#[test]
fn refuses_a_rotation_of_the_last_online_replica() {
    let mut network = Network::new();
    let replicas = network.chain.head.placement().get_replicas(ShardId(0)).to_vec();
    let expected_results = [(2, Ok(())), (1, Err(ChangeError::LastReplica { shard: ShardId(0) }))];
    for (online_count, expected) in expected_results {
        network.silent = replicas[online_count..].to_vec();
        network.append_blocks(33);
        assert_eq!(network.submit_edits(vec![rotate_keys(replicas[0].0)]), expected);
    }
}

#[test]
fn blocks_may_include_a_change_with_unsafe_consequences_only_before_version_4() {
    let error = ChangeError::NoSuccessor { shard: ShardId(0), replica_count: 1, required_count: 2 };
    for (version, expected) in [(ProtocolVersion::V3, Ok(())), (ProtocolVersion::V4, Err(error))] {
        let (mut genesis, states) = build_genesis(2, 3);
        genesis.version = version;
        let mut network = Network::from_chain(TestChain::new((genesis, states)));
        network.activate_change(vec![remove_validator(0)]);
        let (head, signed) = (&network.chain.head, network.sign_change(vec![remove_validator(2)]));
        assert_eq!(head.state().validate_signed_change(head.spec(), &signed).map(drop), expected);
    }
}

#[test]
fn refuses_keys_that_an_earlier_change_has_revoked() {
    let mut network = Network::new();
    network.activate_change(vec![rotate_keys(1)]);
    let (revoked, unused) = (derive_keys(ValidatorId(1)), derive_keys(JOINER));
    let consensus_only = ValidatorKeys { network_key: unused.network_key, ..revoked.clone() };
    for keys in [ValidatorKeys { network_key: revoked.network_key, ..unused }, consensus_only] {
        let validator = ValidatorId(2);
        let rotation = Edit::RotateKeys { validator, keys: keys.clone() };
        assert_eq!(network.submit_edits(vec![rotation]), Err(ChangeError::Key { validator }));
        let addition = Edit::AddValidator { keys, region: "new".into() };
        assert_eq!(
            network.submit_edits(vec![addition]),
            Err(ChangeError::Key { validator: JOINER })
        );
    }
    assert_eq!(network.submit_edits(vec![add_joiner()]), Ok(()));
}

#[test]
fn edit_of_a_learner_leaves_it_a_learner() {
    let mut network = Network::new();
    network.activate_change(vec![remove_validator(0)]);
    let learner = *network.chain.head.placement().get_learners(ShardId(0)).last().unwrap();
    let replicas = network.chain.head.placement().get_replicas(ShardId(0)).to_vec();
    let get_durable_height = |network: &Network| {
        network.chain.head.state().get_durable_height(network.chain.head.spec(), ShardId(0))
    };
    network.include_change(vec![Edit::SetRegion { validator: learner, region: "moved".into() }]);
    network.silent = replicas[2..].to_vec();
    let durable_height = get_durable_height(&network);
    while network.chain.head.validators().epoch() < 2 {
        network.append_blocks(1);
    }
    assert_eq!(network.chain.head.placement().get_replicas(ShardId(0)), replicas);
    assert_eq!(get_durable_height(&network), durable_height);
}

#[test]
fn refuses_stakes_that_cannot_fill_a_fixed_committee() {
    let (mut genesis, states) = build_genesis(4, 4);
    let seat_count = compute_max_seat_count(&genesis.validators);
    genesis.committee_sizes = vec![CommitteeSize::new(seat_count)];
    let mut network = Network { chain: TestChain::new((genesis, states)), ..Network::new() };
    network.append_blocks(2);
    assert_eq!(network.validate_edits(vec![add_joiner()]), Ok(()));
    // Each of 15 equal validators holds 1,333 of the 20,000 seats, which leaves out 5.
    assert_eq!(
        network.validate_edits(vec![remove_validator(0)]),
        Err(ChangeError::SeatCount { seat_count, max_seat_count: seat_count - 5 })
    );
}

#[test]
fn adds_only_a_valid_currency_with_an_opened_treasury_whose_leaves_fit_a_witness() {
    let currency =
        Currency { code: "GBP".into(), decimals: 2, supply: Amount(900), treasury: AccountId(1) };
    let add_currency = |currency| vec![Edit::AddCurrency { currency }];
    let mut network = Network::new();
    let treasury = AccountId(8);
    for (refused, expected) in [
        (Currency { code: "USD".into(), ..currency.clone() }, "must be unique"),
        (Currency { code: "gbp".into(), ..currency.clone() }, "uppercase"),
        (Currency { supply: Amount(1 << 63), ..currency.clone() }, "supply is"),
        (Currency { treasury, ..currency.clone() }, "has not been opened"),
    ] {
        let error = network.validate_edits(add_currency(refused)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let many = (0..31).map(|index| Currency { code: format!("C{index:02}"), ..currency.clone() });
    let error = network.validate_edits(many.flat_map(add_currency).collect()).unwrap_err();
    assert!(error.to_string().contains("currency count is 33"), "{error}");

    network.activate_change(add_currency(currency.clone()));
    let (spec, height) = (network.chain.head.spec(), network.chain.head.height());
    assert_eq!([height, height.next()].map(|height| spec.count_currencies(height)), [2, 3]);
    assert_eq!(spec.get_currency(CurrencyId(2)), Some(&currency));
    assert_eq!(spec.clone_through_epoch(1).find_currency("gbp"), Some(CurrencyId(2)));
    assert_eq!(spec.clone_through_epoch(0).find_currency("GBP"), None);
    assert!(network.validate_edits(add_currency(currency.clone())).is_err());

    let (mut genesis, states) = build_genesis(4, 4);
    genesis.parameters.max_witness_bytes =
        basalt_runtime::compute_max_mandatory_witness_bytes(&genesis) as u32;
    let mut network = Network { chain: TestChain::new((genesis, states)), ..Network::new() };
    network.append_blocks(2);
    let result = network.validate_edits(add_currency(currency));
    assert!(matches!(result, Err(ChangeError::WitnessLimit { .. })), "{result:?}");
}

#[test]
fn retired_replica_without_a_successor_does_not_block_a_new_version() {
    let mut network = Network::with_shards(2, 3);
    let replicas = network.chain.head.placement().get_replicas(ShardId(0)).to_vec();
    network.certifies_slices = true;
    network.activate_change(vec![remove_validator(replicas[0].0)]);
    let head = &network.chain.head;
    assert_eq!(head.placement().get_replicas(ShardId(0)), replicas);
    let signed = network.sign_change(vec![Edit::ActivateVersion { version: 7, is_forced: false }]);
    assert_eq!(head.verify_change(&signed), Ok(()));
}
