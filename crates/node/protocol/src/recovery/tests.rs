//! `Recovery` of validator 0 among four of equal stake, with scripted peers.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_runtime::testing::{TestConfig, TestLedger, derive_consensus_key, derive_network_key};
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{bls::ShareSigner, *};

use super::*;
use crate::{Action, NodeSetup, Now, Role, context::job::JobResult};

const PEER: PeerId = PeerId(1);

struct Fixture {
    context: Context,
    record: VoteRecord,
    consensus: Consensus,
    recovery: Recovery,
    store: Store,
    sent_messages: Vec<Message>,
}

fn build_time(time_ms: u64) -> Now {
    Now { monotonic: Duration::from_millis(time_ms), unix_ms: time_ms }
}

#[test]
fn trust_expires_if_the_wall_clock_is_corrected_before_the_first_confirmation() {
    let is_expired_after_step = |(confirmed_ms, reply_count): (u64, u16)| {
        let mut context = Fixture::start_process(0, true).context;
        let mut trust = trust::Trust::new(&context, confirmed_ms);
        (1..=reply_count).for_each(|id| trust.handle_reply(ValidatorId(id), Height(0)));
        trust.poll(&mut context);
        context.timers.set_time(Now { unix_ms: trust::MAX_TRUST_AGE_MS, ..build_time(1) });
        trust.is_expired(&context)
    };
    let cases = [(0, 0), (0, 3), (trust::MAX_TRUST_AGE_MS, 0)];
    assert_eq!(cases.map(is_expired_after_step), [true, false, false]);
}

impl Fixture {
    /// Starts a process at `start_ms`, with a vote log that has signed nothing at height 1.
    fn start_process(start_ms: u8, has_log: bool) -> Self {
        let spec =
            TestLedger::new(&TestConfig { shard_count: 2, ..TestConfig::default() }).spec().clone();
        let id = ValidatorId(0);
        let role = Role::Validator {
            id,
            consensus_key: Arc::new(derive_consensus_key(id)),
            network_key: derive_network_key(id),
        };
        let head = Arc::new(ChainHead::from_genesis(spec.clone()));
        let store = Store::open(
            Arc::new(MemoryFileSystem::new()),
            spec.chain_id(),
            &[],
            StoreOptions::default(),
        )
        .unwrap();
        let setup = NodeSetup {
            other_keys: Vec::new(),
            spec,
            config: Default::default(),
            role,
            observers: Vec::new(),
            replaced_signers: Default::default(),
            trust_confirmed_ms: build_time(0).unix_ms,
            random_seed: [start_ms; 32],
        };
        let mut context = Context::new(setup, head, build_time(start_ms.into()));
        let unix_ms = context.timers.unix_ms();
        let record = VoteRecord { height: Height(1), ..VoteRecord::default() };
        let consensus = Consensus::new(&mut context, &record, Default::default());
        let recovery = Recovery::new(&mut context, has_log.then_some(&record), None, unix_ms);
        let mut fixture =
            Self { context, record, consensus, recovery, store, sent_messages: Vec::new() };
        fixture.poll_recovery();
        fixture
    }

    /// Starts a process that may resume at 7,000 ms, because a quorum is restarting.
    fn start_after_power_loss() -> Self {
        let mut fixture = Self::start_process(0, true);
        fixture.receive_replies(&[VotingState::Resumable; 3]);
        fixture
    }

    fn start_voting() -> Self {
        let mut fixture = Self::start_after_power_loss();
        assert_eq!(fixture.advance_clock(7000), VotingState::Voting);
        fixture
    }

    fn poll_recovery(&mut self) {
        self.recovery.poll(&mut self.context, &self.record, &mut self.consensus);
        for action in self.context.outbox.take_actions() {
            match action {
                Action::Send { message, .. } => self.sent_messages.push(message),
                Action::Run(job) => {
                    let result = job.run(&self.store, Duration::ZERO).unwrap().into_result();
                    if let Some(JobResult::HeadCompared { from, comparison }) = result {
                        self.recovery.finish_comparison(&mut self.context, from, comparison);
                    }
                    self.poll_recovery();
                }
                _ => {}
            }
        }
    }

    fn advance_clock(&mut self, time_ms: u64) -> VotingState {
        self.context.timers.set_time(build_time(time_ms));
        self.poll_recovery();
        self.recovery.voting_state
    }

    fn receive_replies(&mut self, voting_states: &[VotingState]) {
        self.receive_edited_replies(voting_states, |_| {});
    }

    fn receive_edited_replies(
        &mut self,
        voting_states: &[VotingState],
        edit_last: fn(&mut HeadReply),
    ) {
        let nonce = self.sent_messages.iter().find_map(|message| match message {
            Message::HeadQuery { nonce } => Some(*nonce),
            _ => None,
        });
        for (&voting_state, id) in voting_states.iter().zip(0_u16..) {
            let mut reply = HeadReply {
                nonce: nonce.unwrap(),
                height: Height(0),
                voting_state,
                allows_observers: false,
                has_precommit: false,
                latest_vote: None,
            };
            if usize::from(id) + 1 == voting_states.len() {
                edit_last(&mut reply);
            }
            self.recovery.handle_reply(&mut self.context, &self.record, ValidatorId(id), &reply);
        }
        self.poll_recovery();
    }

    /// Returns the first message that the node sends in response.
    fn receive_message(&mut self, message: SafetyMessage) -> Option<SafetyMessage> {
        self.sent_messages.clear();
        self.recovery.handle_safety_message(
            &mut self.context,
            &self.record,
            &self.consensus,
            PEER,
            message,
        );
        self.poll_recovery();
        let Message::Safety(answer) = self.sent_messages.first()? else { return None };
        Some(answer.clone())
    }

    fn has_banned_peer(&self) -> bool {
        self.context.peers.is_banned(&self.context.timers, PEER)
    }

    fn sign_vote(&self, signer: u16, height: u64, kind: VoteKind) -> SignedVote {
        let vote = Vote { height: Height(height), round: Round(0), kind };
        let digest =
            SigningPayload::Vote(vote).compute_digest(self.context.chain.spec.signing_domain());
        SignedVote { vote, share: derive_consensus_key(ValidatorId(signer)).sign_share(&digest) }
    }

    /// Headers of one height with different values of `timestamp_ms` conflict.
    fn certify_header(&self, height: u64, timestamp_ms: u64, signer_count: u16) -> FinalizedHeader {
        let hash = Hash::default();
        let header = BlockHeader {
            version: basalt_types::GENESIS_VERSION,
            epoch: 0,
            height: Height(height),
            parent_hash: hash,
            timestamp_ms,
            proposer: ValidatorId(1),
            body_hash: hash,
            shards_root: hash,
            chain_state_hash: hash,
            skip_hash: hash,
            history_root: Hash::default(),
        };
        self.sign_commit(header, signer_count)
    }

    /// Teaches the node the next epoch, in which validator 0 has the keys of `key_id`. Its head stays.
    fn learn_rotation(&self, key_id: ValidatorId) {
        let (spec, key) = (&self.context.chain.spec, derive_consensus_key(key_id));
        let keys = ValidatorKeys {
            consensus_key: key.get_public_key(),
            possession_proof: key.prove_possession(),
            network_key: derive_network_key(key_id).get_public_key(),
        };
        let (epoch, state_hash) = (spec.get_latest_validators().epoch(), Hash::default());
        let edits = vec![Edit::RotateKeys { validator: ValidatorId(0), keys }];
        let change = Change { epoch: epoch + 1, expiry_height: Height(0), edits };
        let header = BlockHeader {
            epoch,
            chain_state_hash: EpochProof::compute_commitment(&state_hash, &change),
            ..self.certify_header(100 * u64::from(change.epoch), 0, 3).header
        };
        let last_header = self.sign_commit(header, 3);
        assert_eq!(spec.add_epoch(EpochProof { last_header, state_hash, change }), Ok(true));
    }

    fn sign_commit(&self, header: BlockHeader, signer_count: u16) -> FinalizedHeader {
        let height = header.height.0;
        let kind = VoteKind::Precommit(header.compute_hash());
        let shares =
            Vec::from_iter((1..=signer_count).map(|id| self.sign_vote(id, height, kind).share));
        let signature =
            self.context.chain.head.validators().scheme().aggregate_shares(&shares).unwrap();
        let signers = Bitmap::from_indexes(4, 1..=signer_count.into());
        FinalizedHeader {
            header,
            commit: Commit {
                round: Round(0),
                precommits: AggregateSignature { signers, signature },
            },
        }
    }
}

#[test]
fn resumes_after_a_proven_or_suspected_halt() {
    use VotingState::{Resumable, Voting};
    for (replies, delay_ms) in
        [([Resumable, Resumable, Voting], 1000), ([Resumable, Voting, Voting], 3000)]
    {
        let mut fixture = Fixture::start_process(0, true);
        fixture.advance_clock(7000);
        fixture.receive_replies(&replies);
        assert_eq!(fixture.advance_clock(7000 + delay_ms - 1), Resumable);
        assert_eq!(fixture.advance_clock(7000 + delay_ms), Voting);
    }
}

#[test]
fn does_not_resume_before_observers_can_have_reconnected() {
    let mut fixture = Fixture::start_after_power_loss();
    assert_eq!(fixture.advance_clock(6999), VotingState::Resumable);
    assert_eq!(fixture.advance_clock(7000), VotingState::Voting);
}

#[test]
fn starts_before_block_1_without_the_wait_only_if_no_node_can_have_a_block() {
    let check_start = |reply_count, edit_last: fn(&mut HeadReply), expected_ms: u64| {
        let mut fixture = Fixture::start_process(0, true);
        fixture.record = VoteRecord::default();
        fixture.receive_edited_replies(&vec![VotingState::Resumable; reply_count], edit_last);
        assert_eq!(fixture.advance_clock(expected_ms - 1), VotingState::Resumable);
        assert_eq!(fixture.advance_clock(expected_ms), VotingState::Voting);
    };
    check_start(4, |_| {}, 1000);
    check_start(3, |_| {}, 7000);
    check_start(4, |reply| reply.allows_observers = true, 7000);
    check_start(4, |reply| reply.height = Height(1), 7000);
}

#[test]
fn never_resumes_without_a_log_or_a_quorum_of_logs() {
    use VotingState::{Rejoining, Resumable};
    for (has_log, last_reply, expected) in
        [(false, Resumable, Rejoining), (true, Rejoining, Resumable)]
    {
        let mut fixture = Fixture::start_process(0, has_log);
        fixture.receive_replies(&[Resumable, Resumable, last_reply]);
        assert_eq!(fixture.advance_clock(60_000), expected);
    }
}

#[test]
fn stops_voting_on_an_own_vote_that_the_log_lacks() {
    let mut fixture = Fixture::start_voting();
    let signed = fixture.sign_vote(0, 1, VoteKind::Prevote(Hash::default()));
    fixture.receive_message(SafetyMessage::LatestVote(signed));
    assert_eq!(fixture.advance_clock(60_000), VotingState::Rejoining);
    assert!(fixture.recovery.has_unrecorded_rollback);
}

#[test]
fn keeps_voting_on_logged_timeout_and_forged_votes() {
    let (mut fixture, hash) = (Fixture::start_voting(), Hash::default());
    let logged = fixture.record.voter.cast_prevote(hash, None).unwrap();
    for (signer, height, kind) in [(0, 1, logged), (0, 2, VoteKind::Timeout), (1, 2, logged)] {
        fixture.receive_message(SafetyMessage::LatestVote(fixture.sign_vote(signer, height, kind)));
        assert!(fixture.recovery.may_vote(), "{kind:?} at height {height}");
        assert_eq!(fixture.has_banned_peer(), signer != 0);
    }
}

#[test]
fn verifies_one_forged_vote_of_an_unknown_epoch_from_each_peer() {
    let (mut fixture, kind) = (Fixture::start_voting(), VoteKind::Prevote(Hash::default()));
    // Only a verification could recognize the second vote, which is authentic.
    for signer in [1, 0] {
        fixture.receive_message(SafetyMessage::LatestVote(fixture.sign_vote(
            signer,
            1 << 40,
            kind,
        )));
        assert!(fixture.recovery.may_vote() && !fixture.has_banned_peer());
    }
    let signed = fixture.sign_vote(0, 1 << 40, kind);
    fixture.recovery.check_own_vote(&mut fixture.context, &fixture.record, ValidatorId(2), signed);
    assert!(fixture.recovery.has_unrecorded_rollback);
}

#[test]
fn signs_and_compares_for_a_flooding_peer_only_within_its_quota() {
    let mut fixture = Fixture::start_voting();
    let process = ProcessId { started_unix_ms: u64::MAX, nonce: 0 };
    let mut future_head = fixture.certify_header(9, 0, 1);
    future_head.header.epoch = 9;
    for (time_ms, message, expected_count) in [
        (8000, SafetyMessage::OtherProcess(process), 16),
        (9000, SafetyMessage::Head(future_head.into()), 64),
    ] {
        fixture.advance_clock(time_ms);
        let answers = (0..1000).filter(|_| {
            fixture.receive_message(message.clone());
            !fixture.sent_messages.is_empty()
        });
        assert_eq!(answers.count(), expected_count);
    }
}

#[test]
fn flooding_peers_share_the_answer_bytes_and_leave_others_their_part() {
    let mut context = Fixture::start_voting().context;
    let mut count_answers = |peer, request_count| {
        let bytes = vec![0; 1 << 20];
        let answer =
            Message::SnapshotPart { shard: ShardId(0), height: Height(0), index: 0, bytes };
        (0..request_count).for_each(|_| context.send_answer(PeerId(peer), answer.clone()));
        context.outbox.take_actions().len()
    };
    // Each of the four validators has a share of 16 MiB.
    assert_eq!([1, 2, 3].map(|peer| count_answers(peer, 100)), [64, 16, 16]);
}

#[test]
fn halts_only_the_later_of_two_concurrent_processes() {
    let [mut earlier, mut later, mut restarted] =
        [0, 1, 2].map(|start_ms| Fixture::start_process(start_ms, true));
    let build_report =
        |fixture: &Fixture| SafetyMessage::OtherProcess(fixture.recovery.duplicates.own_process);
    assert_eq!(later.receive_message(build_report(&earlier)), None);
    assert_eq!(later.receive_message(build_report(&later)), None);
    assert_eq!(earlier.receive_message(build_report(&later)), None);
    earlier.advance_clock(1000);
    let Some(SafetyMessage::HaltRequest(request)) = earlier.receive_message(build_report(&later))
    else {
        panic!("the earlier process must object");
    };
    let halt_flags = [&mut earlier, &mut later, &mut restarted].map(|fixture| {
        fixture.receive_message(SafetyMessage::RelayedHaltRequest(request));
        fixture.recovery.is_halted
    });
    assert_eq!(halt_flags, [false, true, false]);

    let forged = HaltRequest { process: restarted.recovery.duplicates.own_process, ..request };
    restarted.receive_message(SafetyMessage::RelayedHaltRequest(forged));
    assert!(!restarted.recovery.is_halted && restarted.has_banned_peer());
}

#[test]
fn process_whose_clock_is_behind_dates_its_start_by_the_chain() {
    let mut copy = Fixture::start_process(0, true);
    let running = SafetyMessage::OtherProcess(ProcessId { started_unix_ms: 50_000, nonce: 0 });
    assert_eq!(copy.receive_message(running.clone()), None);
    copy.receive_message(SafetyMessage::Head(copy.certify_header(9, 60_000, 3).into()));
    copy.advance_clock(2000);
    assert_eq!(copy.receive_message(running), None);
    assert!(copy.recovery.duplicates.own_process.started_unix_ms > 50_000);
}

#[test]
fn process_whose_clock_is_behind_dates_its_start_by_the_slowest_peer_during_a_stall() {
    let mut copy = Fixture::start_process(0, true);
    let running = SafetyMessage::OtherProcess(ProcessId { started_unix_ms: 50_000, nonce: 0 });
    assert_eq!(copy.receive_message(running.clone()), None);
    // The first clock is wrong, and the last one is within the tolerance.
    for (id, unix_ms, expected) in [(1, 900_000, 900_000), (2, 60_000, 60_000), (3, 59_500, 60_000)]
    {
        copy.context.peers.pings.record_ping(&copy.context.timers, ValidatorId(id), 7);
        copy.context.handle_pong(ValidatorId(id), 7, unix_ms, None);
        copy.poll_recovery();
        assert_eq!(copy.recovery.duplicates.own_process.started_unix_ms, expected, "peer {id}");
    }
    copy.advance_clock(2000);
    assert_eq!(copy.receive_message(running), None);
}

#[test]
fn does_not_vote_below_a_certified_head() {
    for start_fixture in [Fixture::start_after_power_loss, Fixture::start_voting] {
        for (signer_count, is_certified) in [(2, false), (3, true)] {
            let mut fixture = start_fixture();
            fixture.receive_message(SafetyMessage::Head(
                fixture.certify_header(9, 0, signer_count).into(),
            ));
            fixture.advance_clock(60_000);
            assert_eq!(
                [fixture.recovery.may_vote(), fixture.has_banned_peer()],
                [!is_certified; 2]
            );
        }
    }
}

#[test]
fn halts_only_on_two_valid_commits_that_conflict() {
    // Every test header has the same parent_hash, so one of height 6 conflicts too.
    for (height, timestamp_ms, signer_count, expected) in
        [(5, 1, 3, true), (6, 0, 3, true), (5, 0, 3, false), (7, 1, 3, false), (5, 1, 2, false)]
    {
        let mut fixture = Fixture::start_voting();
        let heads = [
            fixture.certify_header(5, 0, 3),
            fixture.certify_header(height, timestamp_ms, signer_count),
        ];
        fixture.receive_message(SafetyMessage::Conflict(heads.into()));
        assert_eq!(
            [fixture.recovery.is_halted, !fixture.recovery.may_vote(), !fixture.has_banned_peer()],
            [expected; 3]
        );
    }
}

#[test]
fn ignores_a_halt_request_by_a_revoked_key() {
    let (mut fixture, new_key_id) = (Fixture::start_voting(), ValidatorId(9));
    fixture.learn_rotation(new_key_id);
    let process = fixture.recovery.duplicates.own_process;
    let digest = duplicate::compute_digest(&fixture.context, process);
    for (key_id, expected) in [(ValidatorId(0), false), (new_key_id, true)] {
        let signature = derive_network_key(key_id).sign(&digest);
        fixture
            .receive_message(SafetyMessage::RelayedHaltRequest(HaltRequest { process, signature }));
        assert_eq!([fixture.recovery.is_halted, fixture.has_banned_peer()], [expected, false]);
    }
}

#[test]
fn ignores_conflicts_of_old_epochs_while_behind() {
    for (latest_epoch, epoch) in [(0, 0), (1, 0), (1, 1), (2, 0), (2, 1), (2, 2)] {
        let mut fixture = Fixture::start_process(0, true);
        (0..latest_epoch).for_each(|index| fixture.learn_rotation(ValidatorId(9 + index)));
        let heads = [0, 1].map(|timestamp_ms| {
            let header = fixture.certify_header(100 * u64::from(epoch) + 5, timestamp_ms, 3).header;
            fixture.sign_commit(BlockHeader { epoch: epoch.into(), ..header }, 3)
        });
        fixture.receive_message(SafetyMessage::Conflict(heads.into()));
        assert_eq!(
            fixture.recovery.is_halted,
            epoch == latest_epoch,
            "epoch {epoch} of {latest_epoch}"
        );
    }
}
