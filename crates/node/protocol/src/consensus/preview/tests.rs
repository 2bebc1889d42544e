use basalt_runtime::testing::{TestConfig, TestLedger, derive_consensus_key, derive_network_key};
use basalt_types::bls::ShareSigner;
use basalt_types::{Bitmap, BlsSignature, PeerId};

use super::*;
use crate::tests::fixture::{GENESIS, Step, TestNode, find_message};
use crate::{Action, Event};

fn build_claims() -> Vec<AggregateClaim> {
    let build_claim = |index: u8| {
        let (digest, signer) = (Hash([index; 32]), ValidatorId(index.into()));
        let share = derive_consensus_key(signer).sign_share(&digest);
        let signature = GENESIS.validators().scheme().aggregate_shares(&[share]).unwrap();
        AggregateClaim { digest, signers: vec![signer], signature }
    };
    (0..4).map(build_claim).collect()
}

fn build_previews(lists: &[&[AggregateClaim]]) -> Previews {
    let build_preview = |claims: &&[AggregateClaim]| {
        Arc::new(PreviewedClaims { claims: claims.to_vec(), is_valid: OnceLock::new() })
    };
    Previews(lists.iter().map(build_preview).collect())
}

#[test]
fn previews_do_not_change_the_verdict() {
    type Modification = fn(&mut [AggregateClaim]);
    let cases: [(Modification, bool); 5] = [
        (|_| {}, true),
        (|claims| claims[0].digest.0[0] ^= 1, false),
        (|claims| claims[0].signers.push(ValidatorId(7)), false),
        (|claims| claims[3].signature = claims[0].signature, false),
        (
            |claims| {
                (claims[0].signature, claims[3].signature) =
                    (claims[3].signature, claims[0].signature)
            },
            true,
        ),
    ];
    let valid = build_claims();
    for (case_index, (modify_claims, expected)) in cases.into_iter().enumerate() {
        let mut claims = valid.clone();
        modify_claims(&mut claims);
        let variants: [&[&[AggregateClaim]]; 6] = [
            &[],
            &[&claims[..2]],
            &[&claims[..2], &claims[2..]],
            &[&claims[..2], &claims[1..3]],
            &[&valid[..2], &valid[2..]],
            &[&[claims[1].clone(), claims[1].clone()]],
        ];
        for (variant_index, lists) in variants.into_iter().enumerate() {
            let actual =
                build_previews(lists).verify_claims(GENESIS.validators().scheme(), &claims, &[]);
            assert_eq!(actual, expected, "case_index {case_index}, variant_index {variant_index}");
        }
    }
}

#[test]
fn verifies_previewed_claims_once_and_separate_claims_always() {
    let (scheme, mut claims) = (GENESIS.validators().scheme(), build_claims());
    claims[0].signature = claims[1].signature;
    let previews = build_previews(&[&claims]);
    previews.0[0].is_valid.set(true).unwrap();
    assert!(previews.verify_claims(scheme, &claims, &[]));
    assert!(!previews.verify_claims(scheme, &claims, &claims[..1]));
}

#[derive(Debug, PartialEq)]
enum Output {
    Relayed,
    Banned(PeerId),
}

#[test]
fn relays_only_new_signed_previews_up_to_the_shard_count() {
    let config = TestConfig { shard_count: 40, replicas_per_shard: 2, ..TestConfig::default() };
    let ledger = TestLedger::new(&config);
    let head = ChainHead::from_genesis(ledger.spec().clone());
    let [proposer, relay, forger, other] =
        [0, 1, 2, 3].map(|round| head.duties().get_proposer(Round(round)));
    let receive_preview = |from, signer, digest_byte, certificate_count| {
        let signers = Bitmap::from_indexes(head.validators().validator_count(), 0..1);
        let aggregate = AggregateSignature { signers, signature: BlsSignature([0; 48]) };
        let certificates = vec![(Hash([digest_byte; 32]), aggregate); certificate_count];
        let preview = Arc::new(Preview { round: Round(0), certificates });
        let signature = derive_network_key(signer).sign(&preview.compute_digest(&head));
        Step::Receive(from, HeightMessage::Preview { preview, signature })
    };
    TestNode::open_with_ledger(relay, ledger.spec().clone(), &ledger).check_steps(
        |action| match action {
            Action::Report(Event::PeerBanned { peer, .. }) => Some(Output::Banned(*peer)),
            _ => matches!(find_message(action)?, HeightMessage::Preview { .. })
                .then_some(Output::Relayed),
        },
        [
            (receive_preview(proposer, proposer, 1, 16), vec![Output::Relayed]),
            (receive_preview(proposer, proposer, 1, 16), vec![]),
            (receive_preview(forger, forger, 2, 16), vec![Output::Banned(forger.into())]),
            (receive_preview(other, proposer, 2, 17), vec![Output::Banned(other.into())]),
            (receive_preview(proposer, proposer, 2, 16), vec![Output::Relayed]),
            (receive_preview(proposer, proposer, 3, 16), vec![]),
        ],
    );
}
