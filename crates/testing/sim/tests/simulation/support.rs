use std::{cell::RefCell, ops::Range, rc::Rc, time::Duration};

use basalt_protocol::{Manifest, Message, VotingState};
use basalt_sim::{BlockRecord, FaultKind, Interceptor, Scenario, Simulation, Violation};
use basalt_types::{
    AccountId, Amount, CurrencyId, IncludedChunk, Nonce, Operation, PeerId, Reference, ShardId,
    Transaction,
};

pub type TestResult = Result<(), Violation>;

pub const USD: CurrencyId = CurrencyId(0);
pub const SECOND: Duration = Duration::from_secs(1);
pub const ISOLATION: FaultKind =
    FaultKind::Partition { blocks_inbound: true, blocks_outbound: true };

/// Returns the seed of every scripted scenario: `BASALT_SIM_SEED`, or 1. It prints the variable, so
/// that the output of a failed test has it.
pub fn get_seed() -> u64 {
    let text = std::env::var("BASALT_SIM_SEED").unwrap_or_else(|_| "1".into());
    println!("BASALT_SIM_SEED={text}");
    text.parse::<u32>().expect("BASALT_SIM_SEED must be a 32-bit number").into()
}

/// Returns `seed_count` seeds for a test that repeats its scenario. Each value of [`get_seed`] gives
/// different ones.
pub fn list_seeds(seed_count: u64) -> Range<u64> {
    let first_seed = get_seed() * seed_count;
    first_seed..first_seed + seed_count
}

/// Returns a simulation that has just finalized its third block.
pub fn start_simulation(scenario: Scenario) -> Result<Simulation, Violation> {
    println!("seed {}", scenario.seed);
    let mut simulation = Simulation::new(scenario);
    finalize_blocks(&mut simulation, 3)?;
    Ok(simulation)
}

/// Runs until `block_count` further blocks are finalized, and returns them.
pub fn finalize_blocks(
    simulation: &mut Simulation,
    block_count: u32,
) -> Result<&[BlockRecord], Violation> {
    let first_index = simulation.blocks().len();
    let end_index = first_index + block_count as usize;
    simulation
        .run_until((30 + 5 * block_count) * SECOND, |state| state.blocks().len() >= end_index)?;
    Ok(&simulation.blocks()[first_index..end_index])
}

pub fn list_chunks(blocks: &[BlockRecord], shard: ShardId) -> Vec<&IncludedChunk> {
    blocks.iter().filter_map(|record| record.finalized.block.body.find_chunk(shard)).collect()
}

pub fn count_chunks(blocks: &[BlockRecord]) -> usize {
    blocks.iter().map(|record| record.chunks.len()).sum()
}

pub fn list_replicas(simulation: &Simulation, shard: ShardId) -> Vec<PeerId> {
    simulation.head().placement().get_replicas(shard).iter().map(|&id| id.into()).collect()
}

/// Returns whether `node` votes and has the state of all its shards at the head.
pub fn is_current(simulation: &Simulation, node: PeerId) -> bool {
    simulation.get_status(node).is_some_and(|status| {
        let height = Some(simulation.head().height());
        status.voting_state == VotingState::Voting
            && status.shards.iter().all(|shard| shard.height == height)
    })
}

pub fn build_transfer(
    simulation: &Simulation,
    [from, to]: [AccountId; 2],
    nonce: u64,
    amount: u64,
) -> Transaction {
    let (amount, reference) = (Amount(amount), Reference::default());
    let operation = Operation::Transfer { to, currency: USD, amount, reference };
    let expiry_height = simulation.head().height().saturating_add(100);
    Transaction { from, replay_key: Nonce(nonce).into(), expiry_height, operation }
}

pub fn find_manifest(message: &Message) -> Option<Manifest> {
    message.find_part().map(|part| part.manifest.clone())
}

/// Delays each message by `find_delay(from, to, message)`, and drops it if that is `None`.
pub fn build_filter(
    mut find_delay: impl FnMut(PeerId, PeerId, &Message) -> Option<Duration> + 'static,
) -> Option<Interceptor> {
    Some(Box::new(move |from, to, message| {
        Vec::from_iter(find_delay(from, to, message).map(|delay| (delay, message.clone())))
    }))
}

/// Returns the manifests that are sent while `block_count` further blocks are finalized. Meanwhile,
/// it drops the messages that `is_dropped` selects.
pub fn collect_manifests(
    simulation: &mut Simulation,
    block_count: u32,
    is_dropped: fn(&Message) -> bool,
) -> Result<Vec<Manifest>, Violation> {
    let manifests = Rc::new(RefCell::new(Vec::new()));
    let shared_manifests = manifests.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        shared_manifests.borrow_mut().extend(find_manifest(message));
        (!is_dropped(message)).then_some(Duration::ZERO)
    }));
    finalize_blocks(simulation, block_count)?;
    Ok(manifests.take())
}

/// Returns the latest `block_count` blocks.
pub fn get_latest_blocks(simulation: &Simulation, block_count: usize) -> &[BlockRecord] {
    &simulation.blocks()[simulation.blocks().len() - block_count..]
}

/// Returns the most consecutive `blocks` that lack a chunk of any one shard.
pub fn find_longest_gap(blocks: &[BlockRecord]) -> usize {
    let shards = blocks[0].head.spec().iter_shards();
    let gaps = shards.flat_map(|shard| {
        blocks.split(move |record| record.finalized.block.body.find_chunk(shard).is_some())
    });
    gaps.map(<[_]>::len).max().unwrap_or(0)
}

/// Drops the witnesses that `is_dropped` selects, so that their chunks are omitted.
pub fn drop_witnesses(is_dropped: impl Fn(Manifest) -> bool + 'static) -> Option<Interceptor> {
    build_filter(move |_, _, message| {
        (!find_manifest(message).is_some_and(&is_dropped)).then_some(Duration::ZERO)
    })
}
