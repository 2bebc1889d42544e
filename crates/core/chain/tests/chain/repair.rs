//! The replacement of replicas.

use basalt_chain::{BlockError, ChainHead};
use basalt_runtime::testing::derive_network_key;
use basalt_types::encoding::encode;
use basalt_types::*;

use crate::fixture::*;

const SHARD: ShardId = ShardId(0);
const REPAIR_AFTER_BLOCKS: u64 = 8;

/// A chain whose blocks have every permitted chunk and the acknowledgements of all running validators.
struct Network {
    chain: TestChain,
    silent: Vec<ValidatorId>,
    omits_shard: bool,
    /// The next block includes these.
    confirmations: Vec<ShardConfirmation>,
}

impl Network {
    fn new(shard_count: u16) -> Self {
        let (mut genesis, states) = build_genesis(shard_count, 4);
        genesis.parameters.repair_after_blocks = Some(REPAIR_AFTER_BLOCKS);
        Self {
            chain: TestChain::new((genesis, states)),
            silent: Vec::new(),
            omits_shard: false,
            confirmations: Vec::new(),
        }
    }

    /// Returns a network with a stopped replica, and the learner that the last block has chosen.
    fn start_repair() -> (Self, ValidatorId) {
        let mut network = Self::new(4);
        network.silent = vec![network.list_replicas()[0]];
        network.append_blocks(REPAIR_AFTER_BLOCKS);
        assert_eq!(network.list_learners(), []);
        network.append_blocks(1);
        let [learner] = network.list_learners()[..] else { panic!("expected one learner") };
        (network, learner)
    }

    fn list_replicas(&self) -> Vec<ValidatorId> {
        self.chain.head.following_duties().placement().get_replicas(SHARD).to_vec()
    }

    fn list_learners(&self) -> Vec<ValidatorId> {
        self.chain.head.following_duties().placement().get_learners(SHARD).to_vec()
    }

    fn get_durable_height(&self) -> Height {
        self.chain.head.state().get_durable_height(self.chain.head.spec(), SHARD)
    }

    fn sign_readiness(&self, validator: ValidatorId) -> Readiness {
        let head = &self.chain.head;
        let digest =
            Readiness::compute_digest(head.spec().signing_domain(), head.height().next(), SHARD);
        Readiness {
            shard: SHARD,
            validator,
            signature: derive_network_key(validator).sign(&digest),
        }
    }

    /// Returns a confirmation of the block `age_blocks` below the head.
    fn sign_confirmation(&self, validator: ValidatorId, age_blocks: i64) -> ShardConfirmation {
        let head = &self.chain.head;
        let height = Height(head.height().0.strict_add_signed(-age_blocks));
        let digest = ShardConfirmation::compute_digest(head.spec().signing_domain(), height, SHARD);
        let signature = derive_network_key(validator).sign(&digest);
        ShardConfirmation { shard: SHARD, validator, height, signature }
    }

    fn append_block(&mut self, ready: &[ValidatorId]) -> Block {
        let (spec, state) = (self.chain.head.spec(), self.chain.head.state());
        let shards = spec.iter_shards().filter(|&shard| {
            state.check_replication(spec, shard).is_ok() && !(self.omits_shard && shard == SHARD)
        });
        let body = BlockBody {
            chunks: shards.map(|shard| self.chain.certify_chunk(shard, usize::MAX)).collect(),
            acknowledgements: self.chain.acknowledge_without(&self.silent),
            readiness: ready.iter().map(|&validator| self.sign_readiness(validator)).collect(),
            confirmations: std::mem::take(&mut self.confirmations),
            ..BlockBody::default()
        };
        let durable_height = self.get_durable_height();
        let block = self.chain.append_block(self.chain.head.duties().get_base_proposer(), body);
        assert!(self.get_durable_height() >= durable_height);
        block
    }

    fn append_blocks(&mut self, block_count: u64) {
        (0..block_count).for_each(|_| drop(self.append_block(&[])));
    }
}

#[test]
fn learner_of_the_same_region_replaces_an_overdue_replica() {
    let (mut network, learner) = Network::start_repair();
    let (stopped, validators) = (network.silent[0], network.chain.head.validators().clone());
    assert_eq!(validators.get_validator(learner).region, validators.get_validator(stopped).region);

    let block = network.append_block(&[learner]);
    assert_eq!((network.list_replicas().len(), network.list_learners()), (5, vec![]));
    let head = &network.chain.head;
    assert!(!head.placement().get_replicas(SHARD).contains(&learner));
    let restored =
        ChainHead::from_checkpoint(head.spec().clone(), &block.header, &encode(head.state()));
    assert_eq!(restored.unwrap().state(), head.state());

    network.append_blocks(1);
    assert!(network.list_replicas().contains(&stopped));
    network.append_blocks(1);
    let replicas = network.list_replicas();
    assert!(replicas.len() == 4 && replicas.contains(&learner) && !replicas.contains(&stopped));
    assert_eq!(network.chain.head.state().get_former_replicas(SHARD), [stopped]);
}

#[test]
fn late_confirmations_advance_the_durable_height_and_keep_replicas() {
    let mut network = Network::new(4);
    network.silent = network.list_replicas()[..3].to_vec();
    for _ in 0..20 {
        network.append_blocks(3);
        let confirmations = network.silent.iter().map(|&id| network.sign_confirmation(id, 2));
        network.confirmations = confirmations.collect();
        let block = network.append_block(&[]);
        assert_eq!(network.get_durable_height(), block.header.height.saturating_sub(4));
        assert_eq!(network.list_learners(), []);
        let head = &network.chain.head;
        let restored =
            ChainHead::from_checkpoint(head.spec().clone(), &block.header, &encode(head.state()));
        assert_eq!(restored.unwrap().state(), head.state());
    }
}

#[test]
fn learner_with_a_confirmation_is_promoted_once() {
    for has_readiness in [false, true] {
        let (mut network, learner) = Network::start_repair();
        network.confirmations = vec![network.sign_confirmation(learner, 3)];
        network.append_block(&[learner][..has_readiness.into()]);
        assert_eq!((network.list_replicas().len(), network.list_learners()), (5, vec![]));
    }
}

#[test]
fn refuses_confirmations_that_are_old_repeated_or_not_by_a_member() {
    let mut network = Network::new(4);
    let [silent, acknowledging, ..] = network.list_replicas()[..] else { panic!("no replicas") };
    let outsider = network.chain.head.placement().get_replicas(ShardId(1))[0];
    network.silent = vec![silent, outsider];
    network.append_blocks(40);
    let learner = network.list_learners()[0];
    let sign = |validator, age_blocks| network.sign_confirmation(validator, age_blocks);
    let build_height_error = |height, min_height| {
        let [height, min_height, max_height] = [height, min_height, 40].map(Height);
        Some(BlockError::ConfirmationHeight { height, min_height, max_height })
    };
    let build_error = |shard, validator| Some(BlockError::Confirmation { shard, validator });
    let unknown_shard = ShardId(4);
    for (confirmations, expected) in [
        (vec![sign(silent, 39)], None),
        (vec![sign(silent, -1)], build_height_error(41, 1)),
        (vec![sign(learner, 32)], None),
        (vec![sign(learner, 33)], build_height_error(7, 8)),
        (vec![sign(acknowledging, 1)], build_height_error(39, 40)),
        (vec![sign(outsider, 0)], build_error(SHARD, outsider)),
        (
            vec![ShardConfirmation { height: Height(40), ..sign(silent, 1) }],
            build_error(SHARD, silent),
        ),
        (
            vec![ShardConfirmation { shard: unknown_shard, ..sign(silent, 0) }],
            build_error(unknown_shard, silent),
        ),
        (
            vec![sign(silent, 1), sign(silent, 0)],
            Some(BlockError::ConfirmationList { confirmation_count: 2 }),
        ),
    ] {
        let head = &network.chain.head;
        let proposer = head.duties().get_proposer(Round(1));
        let body = BlockBody { confirmations, ..BlockBody::default() };
        assert_eq!(head.build_block(proposer, head.get_next_timestamp_ms(), body).err(), expected);
    }
}

#[test]
fn one_acknowledgement_in_each_period_keeps_a_replica() {
    let mut network = Network::new(4);
    let replicas = network.list_replicas();
    network.append_blocks(1);
    for _ in 0..3 {
        network.silent = replicas[..2].to_vec();
        network.append_blocks(REPAIR_AFTER_BLOCKS - 1);
        assert_eq!(network.list_learners(), []);
        network.silent.clear();
        network.append_blocks(1);
    }
    assert_eq!(network.list_replicas(), replicas);
}

#[test]
fn returning_replica_cancels_the_repair_and_cannot_change_the_next_learner() {
    let (mut network, learner) = Network::start_repair();
    let (replicas, stopped) = (network.list_replicas(), std::mem::take(&mut network.silent));
    network.append_block(&[learner]);
    assert_eq!((network.list_replicas(), network.list_learners()), (replicas, vec![]));
    // Nor can proposers that record the candidate as absent.
    network.silent = stopped;
    network.append_blocks(REPAIR_AFTER_BLOCKS - 4);
    network.silent.push(learner);
    network.append_blocks(4);
    assert!(!network.chain.head.following_duties().is_present(learner));
    assert_eq!(network.list_learners(), [learner]);
}

#[test]
fn replica_that_returns_after_the_promotion_still_departs() {
    let (mut network, learner) = Network::start_repair();
    network.append_block(&[learner]);
    let returned = network.silent.remove(0);
    network.append_blocks(2);
    assert!(!network.list_replicas().contains(&returned));
}

#[test]
fn only_acknowledgements_after_the_promotion_make_chunks_durable() {
    let (mut network, learner) = Network::start_repair();
    network.silent = network.list_replicas()[..3].to_vec();
    let durable_height = network.get_durable_height();
    network.append_blocks(2);
    network.append_block(&[learner]);
    network.append_blocks(1);
    assert_eq!(network.get_durable_height(), durable_height);
    network.append_blocks(1);
    assert_eq!(network.get_durable_height(), network.chain.head.height().saturating_sub(2));
}

#[test]
fn departure_waits_for_the_successor_for_other_replicas_and_for_a_chunk() {
    for case in ["successor", "others", "chunk"] {
        let (mut network, learner) = Network::start_repair();
        let replicas = network.list_replicas();
        network.append_block(&[learner]);
        match case {
            "successor" => network.silent.push(learner),
            "others" => network.silent.extend(&replicas[1..3]),
            _ => network.omits_shard = true,
        }
        network.append_blocks(4);
        assert!(network.list_replicas().contains(&replicas[0]), "{case}");
        (network.silent, network.omits_shard) = (vec![replicas[0]], false);
        network.append_blocks(1);
        assert!(!network.list_replicas().contains(&replicas[0]), "{case}");
    }
}

#[test]
fn learner_that_is_never_ready_forfeits_its_turn() {
    let (mut network, learner) = Network::start_repair();
    network.append_blocks(65);
    assert_eq!(network.list_learners(), [learner]);
    network.append_blocks(1);
    let mut learners = network.list_learners();
    learners.retain(|&other| other != learner);
    network.append_block(&learners);
    assert_eq!(network.list_learners(), []);
    assert!(network.list_replicas().contains(&learners[0]));
}

#[test]
fn shard_without_chunks_gets_three_more_replicas_and_loses_none() {
    let mut network = Network { omits_shard: true, ..Network::new(3) };
    let replicas = network.list_replicas();
    network.append_blocks(64);
    let learners = network.list_learners();
    assert_eq!(learners.len(), 3);
    network.append_block(&learners);
    network.append_blocks(4);
    assert_eq!((network.list_replicas().len(), network.list_learners()), (7, vec![]));
    assert!(replicas.iter().all(|replica| network.list_replicas().contains(replica)));
}

#[test]
fn no_validator_gets_every_shard() {
    let mut network = Network::new(2);
    network.silent = vec![network.list_replicas()[0]];
    network.append_blocks(2 * REPAIR_AFTER_BLOCKS);
    let head = &network.chain.head;
    assert_eq!(head.state().count_missing_replicas(head.spec(), SHARD), 1);
    assert_eq!(network.list_learners(), []);
}

#[test]
fn rejects_readiness_that_is_forged_outdated_repeated_or_not_of_a_learner() {
    let (mut network, validator) = Network::start_repair();
    let outdated = network.sign_readiness(validator);
    network.append_blocks(1);
    let (valid, replica) = (network.sign_readiness(validator), network.list_replicas()[1]);
    let (shard, other) = (SHARD, network.sign_readiness(replica));
    let unknown_shard = ShardId(99);
    for (readiness, expected) in [
        (vec![outdated], BlockError::Readiness { shard, validator }),
        (vec![Readiness { validator, ..other }], BlockError::Readiness { shard, validator }),
        (vec![other], BlockError::Readiness { shard, validator: replica }),
        (
            vec![Readiness { shard: unknown_shard, ..valid }],
            BlockError::Readiness { shard: unknown_shard, validator },
        ),
        (vec![valid, valid], BlockError::ReadinessOrder { shard, validator }),
    ] {
        let mut block = network.chain.propose_block(ValidatorId(0), BlockBody::default());
        block.body.readiness = readiness;
        assert_eq!(network.chain.head.apply_block(&block).unwrap_err(), expected);
    }
}
