//! Late, withheld and conflicting chunks, with the production block rules and runtime.
//!
//! Sources pay one destination. A proposer takes at most one chunk of each shard, built on any of the
//! last four blocks, and the block rules decide whether it may. The destination's producer credits
//! the offer of any conflicting chunk of a source. Each [`Scope`] bounds some of these choices.
//!
//! States are equal if, relative to their heights, they agree on what the rules read: each shard's
//! latest inclusion, the grants and the inbox, also at the earlier blocks on which a chunk can build.

mod chain;
mod observer;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::{fmt, sync::Arc};

use basalt_runtime::{BuiltChunk, STALL_BLOCKS};
use basalt_types::{Height, MAX_INCLUSION_DELAY_BLOCKS, ProtocolVersion, ShardId};
use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

use self::chain::{Candidate, Chain, DESTINATION, Drain, Transfers, Transition};
use self::observer::{Event, Observer};

/// One more than the rules permit.
const MAX_TRIED_DELAY_BLOCKS: usize = MAX_INCLUSION_DELAY_BLOCKS as usize + 1;

#[derive(Clone)]
struct Scope {
    /// After an older version, any block may be the switch block.
    genesis_version: ProtocolVersion,
    min_applied_credits: u32,
    max_batch_credits: u16,
    source_count: u16,
    transfers: &'static [Transfers],
    /// Whether a block may omit or delay the chunk of a source.
    has_late_sources: bool,
    has_late_destination: bool,
    drains: &'static [Drain],
    /// The source chunks whose batches the destination may be offered.
    offers: &'static [Transfers],
    /// Adds the transactions with deadlines, and halts of the chain.
    has_deadlines: bool,
    max_height: Option<Height>,
    /// The events that some block must have.
    expected_events: &'static [Event],
}

#[derive(Clone, Debug, PartialEq)]
struct Step {
    chunks: Vec<Candidate>,
    transition: Transition,
}

#[derive(Clone)]
struct State {
    /// The chain after each of the latest blocks, newest first.
    chains: Vec<Arc<Chain>>,
    observer: Observer,
    events: BTreeSet<Event>,
    key: Vec<Vec<u64>>,
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "height {}: {:?}", self.chains[0].head.height(), self.events)
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.key, &self.events).hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        (&self.key, &self.events) == (&other.key, &other.events)
    }
}

fn count_omissions(chain: &Chain, shard: ShardId) -> u64 {
    let last_height = chain.head.ledger().shards()[shard.as_index()].last_chunk.height;
    chain.head.height().count_blocks_since(last_height)
}

impl Scope {
    fn iter_sources(&self) -> impl Iterator<Item = ShardId> + use<> {
        (1..=self.source_count).map(ShardId)
    }

    fn compute_key(&self, chains: &[Arc<Chain>], observer: &Observer) -> Vec<Vec<u64>> {
        let (tip, spec) = (&chains[0], chains[0].head.spec());
        let ledger = tip.head.ledger();
        let omissions = Vec::from_iter(spec.iter_shards().map(|shard| count_omissions(tip, shard)));
        // Grants are held in cycles of `STALL_BLOCKS`.
        let fold_count = |&count: &u64| count.min(STALL_BLOCKS + count % STALL_BLOCKS);
        let mut key = vec![omissions.iter().map(fold_count).collect()];
        for entry in ledger.get_inbox(DESTINATION) {
            let has_deadline = entry.debit_height > observer.stall_height;
            let count_blocks = |height| ledger.height().count_blocks_since(height);
            let age = count_blocks(entry.debit_height);
            key.push(vec![
                entry.id.source.0.into(),
                entry.credit_count.into(),
                has_deadline.into(),
                entry.is_divisible().into(),
                if has_deadline { age } else { age.min(STALL_BLOCKS) },
            ]);
            if !self.offers.is_empty() && count_blocks(entry.id.height) <= omissions[0].min(2) {
                let amount = tip.shards.batches[&entry.id].batch().credits.last().unwrap().amount;
                key.push(vec![count_blocks(entry.id.height), amount.0]);
            }
        }
        for (delay_blocks, chain) in (0..=MAX_INCLUSION_DELAY_BLOCKS.into()).zip(chains) {
            let is_relevant = |shard: ShardId| {
                delay_blocks <= omissions[shard.as_index()]
                    || (delay_blocks <= omissions[0] && !self.offers.is_empty())
            };
            let grants = self.iter_sources().filter(|&source| is_relevant(source));
            let grants =
                grants.map(|source| chain.head.ledger().get_grants(spec, source)[0].into());
            key.push(grants.collect());
            key.push(Vec::from_iter(
                (!chain.head.duties().is_switch_height()).then_some(delay_blocks),
            ));
            if self.has_deadlines {
                key.push(vec![chain.head.height().0, chain.shards.context.parent_timestamp_ms]);
            }
        }
        if self.has_deadlines {
            let flags = observer.is_executed.into_iter().chain(observer.is_ruled_out);
            key.push(flags.map(u64::from).collect());
            let transactions = tip.list_deadline_transactions();
            let nonces = &tip.shards.get_account(transactions[1].from).authority.nonces;
            key.push(basalt_types::encoding::encode(nonces).into_iter().map(u64::from).collect());
        }
        key
    }

    /// Returns the chunks of `shard` on top of `parent` that the block after `tip` accepts.
    fn list_candidates(&self, parent: &Chain, tip: &Chain, shard: ShardId) -> Vec<Candidate> {
        let mut candidates: Vec<Candidate> = Vec::new();
        let mut add_candidate = |built: BuiltChunk, label| {
            if candidates.iter().all(|known| known.built.chunk.header != built.chunk.header) {
                candidates.push(Candidate { built: Arc::new(built), label });
            }
        };
        if shard != DESTINATION {
            for &kind in self.transfers {
                let built = parent.build_source_chunk(self, shard, kind);
                if tip.accepts_chunk(&built) {
                    add_candidate(built, format!("{kind:?}"));
                }
            }
            return candidates;
        }
        for &drain in self.drains {
            let Some(built) = parent.build_destination_chunk(drain, tip) else { continue };
            add_candidate(parent.endorse_chunk(built.clone(), &[]), format!("{drain:?}"));
            for &kind in self.offers {
                let build_offer = |source| parent.build_source_chunk(self, source, kind);
                let offered = Vec::from_iter(self.iter_sources().map(build_offer));
                let label = format!("{drain:?}, offered {kind:?}");
                add_candidate(parent.endorse_chunk(built.clone(), &offered), label);
            }
        }
        candidates
    }

    fn check_promises(self) {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let (unique_count, state_count) = (checker.unique_state_count(), checker.state_count());
        println!("unique_state_count {unique_count}, state_count {state_count}");
        // The promises come first, so a violation is reported before missing coverage.
        for Property { name, expectation, .. } in checker.model().properties() {
            let path = checker.discovery(name).map(|path| path.into_actions());
            match expectation {
                Expectation::Always => assert_eq!(path, None, "violation {name}"),
                _ => assert!(path.is_some(), "no block has the event {name}"),
            }
        }
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (observer, events, key) = Default::default();
        vec![State { chains: vec![Arc::new(Chain::new(self))], observer, events, key }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        let tip = &state.chains[0];
        if Some(tip.head.height()) == self.max_height {
            return;
        }
        let transitions = [Transition::Regular, Transition::Halt].into_iter();
        let build_empty_step = |transition| Step { chunks: Vec::new(), transition };
        let mut steps = Vec::from_iter(
            transitions.take(1 + usize::from(self.has_deadlines)).map(build_empty_step),
        );
        if tip.head.duties().is_switch_height() {
            actions.push(build_empty_step(Transition::Switch));
        }
        for shard in tip.head.spec().iter_shards() {
            let may_be_late = if shard == DESTINATION {
                self.has_late_destination
            } else {
                self.has_late_sources
            };
            let parents = state.chains.iter().take(if may_be_late { usize::MAX } else { 1 });
            let candidates = parents.flat_map(|parent| self.list_candidates(parent, tip, shard));
            let choices = Vec::from_iter(candidates.map(Some).chain(may_be_late.then_some(None)));
            let extend_step = |step: Step| {
                choices.iter().map(move |choice| {
                    let chunks = step.chunks.iter().chain(choice).cloned().collect();
                    Step { chunks, ..step }
                })
            };
            steps = steps.into_iter().flat_map(extend_step).collect();
        }
        actions.extend(steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let endorsed = Vec::from_iter(step.chunks.iter().map(|chunk| (*chunk.built).clone()));
        let Ok((chain, chunks)) = state.chains[0].append_block(&endorsed, step.transition) else {
            return Some(State { events: [Event::InvalidBlock].into(), ..state.clone() });
        };
        let mut observer = state.observer.clone();
        let mut events = observer.observe_block(&chain, &chunks);
        for (built, header) in endorsed.iter().zip(chunks.iter().map(|chunk| &chunk.header)) {
            if header.delay_blocks > 0 && built.chunk.header.same_block_credits.is_some() {
                events.extend(match (&header.same_block_credits, header.partial_batch) {
                    (Some(_), _) => Some(Event::LateCreditedForm),
                    (None, partial) => partial.map(|_| Event::LateFallbackWithPartialBatch),
                });
            }
        }
        events.retain(|event| *event <= Event::FalseClaim || self.expected_events.contains(event));
        let earlier = state.chains.iter().take(MAX_TRIED_DELAY_BLOCKS).cloned();
        let chains = Vec::from_iter([Arc::new(chain)].into_iter().chain(earlier));
        Some(State { key: self.compute_key(&chains, &observer), chains, observer, events })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! build_properties {
            ($kind:ident, $is_expected:literal, $($event:ident),+) => {
                [$(Property::$kind(Event::$event.into(), |_, state: &State| {
                    state.events.contains(&Event::$event) == $is_expected
                })),+]
            };
        }
        let promises = build_properties!(
            always,
            false,
            InvalidBlock,
            WrongCredit,
            InboxOverflow,
            LateCredit,
            FalseClaim
        );
        let coverage = build_properties!(
            sometimes,
            true,
            CreditAfterTenBlocks,
            FullInboxAfterLateChunk,
            LateCreditedForm,
            LateFallbackWithPartialBatch,
            Expired,
            GapClosed,
            NeverUsed,
            LateChunkAtDeadline
        );
        let is_expected = |property: &Property<Self>| {
            self.expected_events.iter().any(|event| <&str>::from(event) == property.name)
        };
        promises.into_iter().chain(coverage.into_iter().filter(is_expected)).collect()
    }
}

const SMALL_SCOPE: Scope = Scope {
    genesis_version: basalt_types::GENESIS_VERSION,
    min_applied_credits: 4,
    max_batch_credits: 2,
    source_count: 1,
    transfers: &[Transfers::Full(1)],
    has_late_sources: true,
    has_late_destination: true,
    drains: &[Drain::Minimal],
    offers: &[],
    has_deadlines: false,
    max_height: None,
    expected_events: &[],
};

/// Batches of this size have two segments.
const DIVISIBLE_SCOPE: Scope = Scope {
    min_applied_credits: 66,
    max_batch_credits: 66,
    transfers: &[Transfers::Full(1), Transfers::Full(2)],
    drains: &[Drain::Minimal, Drain::Segment, Drain::All],
    offers: &[Transfers::Full(1)],
    ..SMALL_SCOPE
};

#[test]
fn no_includable_chunk_contradicts_a_final_answer() {
    Scope {
        genesis_version: ProtocolVersion::V2,
        transfers: &[Transfers::Empty, Transfers::Full(1)],
        has_late_destination: false,
        drains: &[Drain::All],
        has_deadlines: true,
        max_height: Some(Height(8)),
        expected_events: &[
            Event::Expired,
            Event::GapClosed,
            Event::NeverUsed,
            Event::LateChunkAtDeadline,
        ],
        ..SMALL_SCOPE
    }
    .check_promises();
}

#[test]
fn every_credit_applies_within_ten_blocks_before_and_after_a_switch() {
    for genesis_version in [ProtocolVersion::V1, ProtocolVersion::V2] {
        let expected_events = &[Event::CreditAfterTenBlocks];
        Scope { genesis_version, expected_events, ..SMALL_SCOPE }.check_promises();
    }
}

#[test]
fn whole_batches_from_before_a_switch_apply_once_and_in_time() {
    Scope {
        genesis_version: ProtocolVersion::V2,
        transfers: &[Transfers::Full(1)],
        has_late_sources: false,
        drains: &[Drain::Minimal],
        offers: &[],
        expected_events: &[Event::CreditAfterTenBlocks],
        ..DIVISIBLE_SCOPE
    }
    .check_promises();
}

#[test]
fn held_grants_never_overflow_the_inbox() {
    Scope {
        min_applied_credits: 6,
        max_batch_credits: 6,
        source_count: 2,
        max_height: Some(Height(5)),
        expected_events: &[Event::FullInboxAfterLateChunk],
        ..SMALL_SCOPE
    }
    .check_promises();
}

#[test]
fn divided_batches_apply_once_in_every_form() {
    Scope {
        genesis_version: basalt_types::ProtocolVersion::V4,
        min_applied_credits: 132,
        source_count: 2,
        max_height: Some(Height(3)),
        expected_events: &[Event::LateCreditedForm, Event::LateFallbackWithPartialBatch],
        ..DIVISIBLE_SCOPE
    }
    .check_promises();
}

#[test]
fn every_promise_holds_with_all_choices_for_four_blocks() {
    Scope {
        transfers: &[Transfers::Empty, Transfers::Full(1), Transfers::Full(2)],
        has_deadlines: true,
        max_height: Some(Height(4)),
        expected_events: &[Event::Expired, Event::LateChunkAtDeadline],
        ..DIVISIBLE_SCOPE
    }
    .check_promises();
}
