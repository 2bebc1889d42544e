//! The complete description of one simulation.

use std::num::NonZeroU64;
use std::time::Duration;

use basalt_protocol::ProtocolConfig;
use basalt_types::{Parameters, PeerId, ProtocolVersion, ShardId};

use crate::{AdversaryPlan, Fault, Hardware, PlannedChange, PlannedRestart, Recipients, Workload};

/// Number of regions with known round-trip times.
pub const MAX_REGION_COUNT: usize = 4;

/// A network, its workload and its faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Determines the chain id and every random choice.
    pub seed: u64,
    /// The stake of each validator.
    pub stakes: Vec<u64>,
    /// The last this many validators of `stakes` are not in the genesis. Their machines run from the
    /// start, and a change may add them.
    pub joiner_count: usize,
    /// Changes of the validator set, each submitted after the preceding one is active.
    pub changes: Vec<PlannedChange>,
    /// Restarts of the chain, in the order of their starts.
    pub restarts: Vec<PlannedRestart>,
    /// The shards of each observer. Observers are numbered after the validators.
    pub observers: Vec<Vec<ShardId>>,
    /// Nodes are assigned to this many regions in rotation, at most [`MAX_REGION_COUNT`].
    pub region_count: usize,
    /// Validators that the genesis assigns to the region after their actual one.
    pub mislabeled_validators: Vec<PeerId>,
    /// The hosts and links.
    pub hardware: Hardware,
    /// Number of shards.
    pub shard_count: u16,
    /// Number of funded accounts.
    pub account_count: u64,
    /// The used nonce ranges of each funded account. Their gaps never close.
    pub nonce_range_count: u64,
    /// Whether each account starts with a used nonce of its own. Otherwise untouched subtrees have equal
    /// hashes, which a delta copies from any segment.
    pub has_distinct_accounts: bool,
    /// Forces a committee size, even an unsafe one. `None` derives the default size.
    pub seat_count: Option<u16>,
    /// The version of the genesis. After an older one, the first block is a switch block.
    pub genesis_version: ProtocolVersion,
    /// The genesis parameters.
    pub parameters: Parameters,
    /// The settings of every node.
    pub config: ProtocolConfig,
    /// From this time on, an operator confirms the true time to each process that starts.
    pub time_confirmation_start: Duration,
    /// The generated client requests.
    pub workload: Workload,
    /// Whether most generated transactions have payment ids. Otherwise all have nonces.
    pub uses_payment_ids: bool,
    /// The share of generated batches that also have a payment with several legs, from version 5 on.
    pub leg_payment_share: f64,
    /// The same for a hold or a settlement.
    pub hold_share: f64,
    /// With it, the chain has controllers, and the workload changes keys and statuses and uses sequences.
    pub recovery_delay_ms: Option<u64>,
    /// Faults of machines and links.
    pub faults: Vec<Fault>,
    /// A fault of less than a third of stake that outlasts the others. Finality must return while
    /// it is still active.
    pub lasting_fault: Option<Fault>,
    /// The Byzantine validators.
    pub adversary: AdversaryPlan,
    /// Whether a validator with an old disk may contradict a signature that the disk lacks.
    pub permits_undetected_rollback: bool,
}

impl Scenario {
    /// Returns a fault-free network with equal stakes, four regions and a light workload.
    pub fn new(seed: u64, validator_count: usize, shard_count: u16) -> Self {
        Self {
            seed,
            stakes: vec![1000; validator_count],
            joiner_count: 0,
            changes: Vec::new(),
            restarts: Vec::new(),
            observers: Vec::new(),
            region_count: MAX_REGION_COUNT,
            mislabeled_validators: Vec::new(),
            hardware: Hardware::default(),
            shard_count,
            account_count: 8 * u64::from(shard_count),
            nonce_range_count: 0,
            has_distinct_accounts: false,
            seat_count: None,
            genesis_version: basalt_types::GENESIS_VERSION,
            parameters: Parameters::default(),
            config: ProtocolConfig {
                retention_blocks: Some(32),
                snapshot_interval_blocks: NonZeroU64::new(8).expect("8 is not zero"),
                // The default depends on the CPU, and a run may depend only on its seed.
                signature_hints: seed.is_multiple_of(4),
                ..ProtocolConfig::default()
            },
            workload: Workload {
                requests_per_second: 3,
                max_batch_length: 3,
                recipients: Recipients::Uniform,
            },
            time_confirmation_start: Duration::ZERO,
            uses_payment_ids: true,
            leg_payment_share: 0.0,
            hold_share: 0.0,
            recovery_delay_ms: None,
            faults: Vec::new(),
            lasting_fault: None,
            adversary: AdversaryPlan::default(),
            permits_undetected_rollback: false,
        }
    }

    /// Iterates over the validators, then the observers.
    pub fn iter_nodes(&self) -> impl Iterator<Item = PeerId> + use<> {
        (0..(self.stakes.len() + self.observers.len()) as u16).map(PeerId)
    }

    /// Returns the observers that may connect to `node`. Observers connect only to validators.
    pub fn list_observers(&self, node: PeerId) -> Vec<PeerId> {
        let is_validator = |node: PeerId| node.as_index() < self.stakes.len();
        self.iter_nodes().filter(|&peer| is_validator(node) && !is_validator(peer)).collect()
    }

    /// Returns the region of `node` according to the genesis.
    pub fn get_region_label(&self, node: PeerId) -> String {
        let offset = usize::from(self.mislabeled_validators.contains(&node));
        ((self.get_region_index(node) + offset) % self.region_count).to_string()
    }

    /// Returns the host of `node`. Hosts are assigned to regions in rotation too.
    pub fn get_host_index(&self, node: PeerId) -> usize {
        let index_in_region = node.as_index() / self.region_count / self.hardware.nodes_per_host;
        index_in_region * self.region_count + self.get_region_index(node)
    }

    /// Returns the region of `node`.
    pub fn get_region_index(&self, node: PeerId) -> usize {
        node.as_index() % self.region_count
    }
}
