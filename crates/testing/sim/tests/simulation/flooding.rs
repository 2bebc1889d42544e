use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, Request};
use basalt_sim::{Scenario, derive_network_key};
use basalt_types::{PeerId, Round, ValidatorId, encoding::count_encoded_bytes};

use crate::support::*;

#[test]
fn request_flood_is_answered_only_within_the_quota() -> TestResult {
    const FLOODER: PeerId = PeerId(0);
    const SERVER: PeerId = PeerId(1);
    for is_candidate_request in [false, true] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 4, 2))?;
        let (height, block_hash) = (simulation.head().height(), simulation.head().hash());
        let request = if is_candidate_request {
            Message::AtHeight(height, HeightMessage::CandidateRequest { block_hash })
        } else {
            Message::Request(Request::Blocks { first_height: height, min_skipped_blocks: 0 })
        };
        let mut flood = vec![(Duration::ZERO, request); 20_000];
        let answer_count = Rc::new(Cell::new(0));
        let shared_count = answer_count.clone();
        simulation.set_interceptor(Some(Box::new(move |from, to, message| {
            let mut messages = vec![(Duration::ZERO, message.clone())];
            match (from, to, message) {
                (FLOODER, SERVER, _) => messages.append(&mut flood),
                (
                    SERVER,
                    FLOODER,
                    Message::Blocks(_) | Message::AtHeight(_, HeightMessage::Candidate(_)),
                ) => shared_count.update(|count| count + 1),
                _ => {}
            }
            messages
        })));
        finalize_blocks(&mut simulation, 5)?;
        // The flood may span two intervals, each with a quota of 1,024 items.
        assert!((900..=2048).contains(&answer_count.get()), "answer_count {answer_count:?}");
    }
    Ok(())
}

#[test]
fn oversized_proposal_is_not_relayed() -> TestResult {
    const CHUNK_COUNT: usize = 2000;
    let mut scenario = Scenario::new(get_seed(), 6, 2);
    let proposer = start_simulation(scenario.clone())?.head().duties().get_proposer(Round(0));
    scenario.adversary.validators = vec![proposer];
    let mut simulation = start_simulation(scenario)?;
    let relayed_count = Rc::new(Cell::new(0));
    let shared_count = relayed_count.clone();
    let domain = *simulation.head().spec().signing_domain();
    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut message = message.clone();
        if let Message::AtHeight(_, HeightMessage::Proposal { proposal, signature, relay_role }) =
            &mut message
        {
            if ValidatorId(from.0) == proposer {
                let chunks = &mut Arc::make_mut(&mut Arc::make_mut(proposal).block).body.chunks;
                *chunks = chunks.iter().cycle().take(CHUNK_COUNT).cloned().collect();
                *signature = derive_network_key(proposer).sign(&proposal.compute_digest(&domain));
                *relay_role = Some(basalt_protocol::RelayRole::Primary);
            } else if count_encoded_bytes(proposal) > 100 * CHUNK_COUNT {
                shared_count.update(|count| count + 1);
            }
        }
        vec![(Duration::ZERO, message)]
    })));
    simulation.run_until(30 * SECOND, |state| state.counters().get("node.peer_banned") == 5)?;
    finalize_blocks(&mut simulation, 2)?;
    assert_eq!(relayed_count.get(), 0);
    Ok(())
}

#[test]
fn forwarder_is_banned_for_an_invalid_signature_but_not_for_another_key() -> TestResult {
    for (has_rotated_key, expects_ban) in [(true, false), (false, true)] {
        let mut scenario = Scenario::new(get_seed(), 6, 2);
        let forwarder = ValidatorId(0);
        scenario.adversary.validators = vec![forwarder];
        let mut simulation = start_simulation(scenario)?;
        let (domain, key) =
            (*simulation.head().spec().signing_domain(), derive_network_key(forwarder));
        let forwarded_count = Rc::new(Cell::new(0));
        let shared_count = forwarded_count.clone();
        simulation.set_interceptor(Some(Box::new(move |from, _, message| {
            let mut message = message.clone();
            if let Message::Transactions { transactions, .. } = &mut message
                && from == forwarder.into()
            {
                for (signed, public_key) in transactions {
                    *signed = signed.transaction.clone().sign(&domain, &key);
                    if has_rotated_key {
                        *public_key = key.get_public_key();
                    }
                    shared_count.update(|count| count + 1);
                }
            }
            vec![(Duration::ZERO, message)]
        })));
        finalize_blocks(&mut simulation, 15)?;
        assert!(forwarded_count.get() > 0);
        assert_eq!(simulation.counters().get("node.peer_banned") > 0, expects_ban);
    }
    Ok(())
}
