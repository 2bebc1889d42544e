//! The choice between a chunk's two state roots, with the production runtime and block rules.
//!
//! At each height, shards 1 and 2 may pay shard 0, and shard 0 pays shard 2, so two chunks depend on
//! each other. The producer of shard 1 offers any batch, that of shard 0 may leave batches in its
//! inbox, and a proposer includes any chunks, starting from the proposal of any earlier round.
//!
//! States are equal if shard 0 has missed as many blocks and has an inbox of the same sources and
//! ages, both counted up to the values that rules distinguish. An inbox has at most three batches.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger, build_block_body};
use basalt_runtime::{
    BuiltChunk, LedgerState, OVERDUE_AGE_BLOCKS, STALL_BLOCKS, build_chunk, derive_batches,
};
use basalt_types::{AccountId, BlockBody, ShardId};
use stateright::{Checker, Model, Property};

const DESTINATION: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 3;
/// An account of the destination that sends nothing.
const RECIPIENT: AccountId = AccountId(3);
const MAX_INBOX_BATCHES: usize = 3;

/// What the producer of shard 1 offers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Offer {
    /// The batch of its chunk.
    Honest,
    /// Nothing, although its chunk has a batch.
    Withheld,
    /// The batch of another valid chunk.
    Conflicting,
    /// A batch, although its chunk has none.
    Invented,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Step {
    offer: Offer,
    /// Whether the destination applies more than its mandatory batches.
    applies_inbox: bool,
    /// Has a bit for each shard that the block includes.
    included_shards: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Production,
    /// Replicas apply the endorsed form of each included chunk.
    NoFallback,
}

/// What the latest block did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Event {
    #[default]
    Ordinary,
    CycleKept,
    /// The destination fell back, and shard 2 kept the destination's batch.
    IsolatedFallback,
    /// The chunks' forms depended on an earlier round, or voters accepted other forms.
    AmbiguousChoice,
}

#[derive(Clone, Debug)]
struct State {
    ledger: TestLedger,
    /// The amount that finalized chunks have debited for [`RECIPIENT`].
    debited_amount: u64,
    event: Event,
}

impl State {
    fn is_credited_exactly_once(&self) -> bool {
        let inbox = self.ledger.ledger().get_inbox(DESTINATION);
        let batches = inbox.iter().map(|entry| self.ledger.batches[&entry.id].batch());
        let pending_amount: u64 = batches.map(|batch| batch.credits[0].amount.0).sum();
        self.ledger.get_balance(RECIPIENT).0 + pending_amount
            == OPENING_BALANCE.0 + self.debited_amount
    }

    fn has_finalized_roots(&self) -> bool {
        let summaries = self.ledger.states.iter().map(|state| state.summary());
        summaries.eq(self.ledger.ledger().shards().iter().copied())
    }

    fn compute_key(&self) -> impl Hash + PartialEq + use<> {
        let ledger = self.ledger.ledger();
        let count_blocks = |height, limit| ledger.height().count_blocks_since(height).min(limit);
        let inbox =
            Vec::from_iter(ledger.get_inbox(DESTINATION).iter().map(|entry| {
                (entry.id.source, count_blocks(entry.id.height, OVERDUE_AGE_BLOCKS - 1))
            }));
        let omission_count = count_blocks(ledger.shards()[0].last_chunk.height, STALL_BLOCKS);
        let invariants = (self.is_credited_exactly_once(), self.has_finalized_roots());
        (inbox, omission_count, self.event, invariants)
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.compute_key().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.compute_key() == other.compute_key()
    }
}

/// Returns the credited form of each shard's chunk.
fn build_chunks(ledger: &TestLedger, step: Step) -> [BuiltChunk; 3] {
    let sign_transfer = |from, to, amount| {
        let nonce = ledger.get_account(AccountId(from)).authority.nonces.get_next_nonce();
        vec![ledger.sign_transfer(AccountId(from), to, amount, nonce.0)]
    };
    let build_source = |shard: u16, amount| {
        let transfers =
            if amount > 0 { sign_transfer(shard.into(), RECIPIENT, amount) } else { Vec::new() };
        ledger.build_chunk(ShardId(shard), &transfers, usize::MAX)
    };
    let mut inbox = ledger.ledger().get_inbox(DESTINATION);
    if !step.applies_inbox {
        // Each batch has one credit.
        inbox.truncate(ledger.ledger().count_mandatory_credits(ledger.spec(), DESTINATION));
    }
    let batches = Vec::from_iter(inbox.iter().map(|entry| Arc::clone(&ledger.batches[&entry.id])));
    let transfers = sign_transfer(0, AccountId(2), 1);
    let destination =
        build_chunk(&ledger.context, &ledger.states[0], &batches, &transfers, usize::MAX, false);
    let amount = if step.offer == Offer::Invented { 0 } else { 10 };
    let mut chunks = [destination.unwrap(), build_source(1, amount), build_source(2, 100)];
    let offered_chunk = match step.offer {
        Offer::Honest => Some(chunks[1].clone()),
        Offer::Withheld => None,
        Offer::Conflicting | Offer::Invented => Some(build_source(1, 1000)),
    };
    let offers = ledger.list_batches([&chunks[0], &chunks[2]].into_iter().chain(&offered_chunk));
    ledger.offer_batches(&mut chunks, &offers);
    chunks
}

fn propose_subset(ledger: &LedgerState, mut body: BlockBody, included_shards: u8) -> BlockBody {
    body.chunks.retain(|chunk| included_shards >> chunk.header.shard.0 & 1 == 1);
    ledger.choose_chunk_forms(&mut body);
    body
}

/// Returns whether every proposer of the chunks of `chosen` picks its forms, and no other.
fn is_only_choice(
    ledger: &LedgerState,
    certified: &BlockBody,
    chosen: &BlockBody,
    included_shards: u8,
) -> bool {
    let is_repeatable = (0..1 << SHARD_COUNT).all(|earlier_shards| {
        let mut body = certified.clone();
        for chunk in propose_subset(ledger, certified.clone(), earlier_shards).chunks {
            body.chunks[chunk.header.shard.as_index()] = chunk.clone();
        }
        propose_subset(ledger, body, included_shards) == *chosen
    });
    let rejects_other_form = |index: usize| {
        let mut body = chosen.clone();
        let chunk = &mut body.chunks[index];
        match chunk.dropped_credits.take() {
            Some(credits) => chunk.header.add_same_block_credits(credits),
            None => chunk.dropped_credits = chunk.header.drop_same_block_credits(),
        }
        body == *chosen || ledger.find_wrong_chunk_form(&body).is_some()
    };
    is_repeatable
        && ledger.find_wrong_chunk_form(chosen).is_none()
        && (0..chosen.chunks.len()).all(rejects_other_form)
}

impl Model for Variant {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let ledger = TestLedger::new(&TestConfig {
            shard_count: SHARD_COUNT,
            accounts_per_shard: 2,
            ..TestConfig::default()
        });
        vec![State { ledger, debited_amount: 0, event: Event::Ordinary }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        for offer in [Offer::Honest, Offer::Withheld, Offer::Conflicting, Offer::Invented] {
            for applies_inbox in [false, true] {
                let build_step = |included_shards| Step { offer, applies_inbox, included_shards };
                actions.extend((0..1 << SHARD_COUNT).map(build_step));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        if !state.has_finalized_roots() {
            return None;
        }
        let mut chunks = build_chunks(&state.ledger, step).to_vec();
        let certified = build_block_body(&chunks);
        let ledger = state.ledger.ledger();
        let body = propose_subset(ledger, certified.clone(), step.included_shards);
        chunks.retain(|built| body.find_chunk(built.chunk.header.shard).is_some());

        let mut next = state.clone();
        next.ledger.include_chunks(&chunks);
        for BuiltChunk { chunk, .. } in &chunks {
            let batches = derive_batches(state.ledger.spec(), chunk).into_iter();
            let sent = batches.filter(|batch| batch.id.destination == DESTINATION);
            next.debited_amount += sent.map(|batch| batch.credits[0].amount.0).sum::<u64>();
            if *self == Variant::NoFallback && chunk.header.shard == DESTINATION {
                let replica = &mut next.ledger.states[0];
                replica.clone_from(&state.ledger.states[0]);
                replica.commit(replica.execute_certified(state.ledger.spec(), chunk).unwrap());
            }
        }
        let has_credited = |shard, source| {
            let chunk = body.find_chunk(ShardId(shard));
            chunk.is_some_and(|chunk| chunk.header.iter_credited_sources().any(|id| id.0 == source))
        };
        next.event = match (has_credited(0, 2), has_credited(2, 0)) {
            _ if !is_only_choice(ledger, &certified, &body, step.included_shards) => {
                Event::AmbiguousChoice
            }
            (true, true) => Event::CycleKept,
            (false, true) if body.chunks[0].dropped_credits.is_some() => Event::IsolatedFallback,
            _ => Event::Ordinary,
        };
        Some(next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.ledger.ledger().get_inbox(DESTINATION).len() <= MAX_INBOX_BATCHES
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("exactly once", |_, state: &State| state.is_credited_exactly_once()),
            Property::always("finalized roots", |_, state: &State| state.has_finalized_roots()),
            Property::always("one choice", |_, state: &State| {
                state.event != Event::AmbiguousChoice
            }),
            Property::sometimes("a cycle", |_, state: &State| state.event == Event::CycleKept),
            Property::sometimes("a fallback that does not cascade", |_, state: &State| {
                state.event == Event::IsolatedFallback
            }),
            Property::sometimes("a stall with batches", |_, state: &State| {
                let ledger = state.ledger.ledger();
                ledger.is_stalled(DESTINATION) && !ledger.get_inbox(DESTINATION).is_empty()
            }),
        ]
    }
}

#[test]
fn credits_each_debit_once_in_every_reachable_state() {
    let checker = Variant::Production.checker().spawn_bfs().join();
    let (unique_count, state_count) = (checker.unique_state_count(), checker.state_count());
    println!("unique_state_count {unique_count}, state_count {state_count}");
    checker.assert_properties();
}

#[test]
fn credits_without_a_debit_if_there_is_no_fallback() {
    let condition = stateright::HasDiscoveries::AnyOf(["exactly once"].into());
    let checker = Variant::NoFallback.checker().finish_when(condition).spawn_bfs().join();
    assert!(checker.discovery("exactly once").is_some());
}
