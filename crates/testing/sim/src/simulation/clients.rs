//! Client requests, and the checks of their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_mempool::AdmissionError;
use basalt_protocol::{Input, RequestId};
use basalt_runtime::TransactionRules;
use basalt_types::{AccountId, Hash, Height, PeerId, SignedTransaction, Transaction};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::machine::ProcessEvent;
use super::{Simulation, Task};
use crate::checker::Checker;
use crate::genesis::TestChain;
use crate::workload::Wallets;
use crate::{Scenario, Violation};

const READ_PROBABILITY: f64 = 0.25;
const DELAYED_SUBMISSION_PROBABILITY: f64 = 0.1;

enum Request {
    Submit(Vec<Transaction>),
    /// `min_height` was finalized somewhere before the request, so a client may have seen it.
    Read {
        min_height: Height,
    },
}

/// One run of a node, from a start to the next stop.
#[derive(Clone, Copy)]
struct ProcessId {
    node: PeerId,
    start_count: u32,
}

struct Acceptance {
    process: ProcessId,
    /// The height of the state against which the signature was checked, or a lower one.
    view_height: Height,
    transaction: Transaction,
}

pub(super) struct Clients {
    wallets: Wallets,
    request_count: u64,
    open_requests: BTreeMap<RequestId, (ProcessId, Height, Request)>,
    accepted: BTreeMap<Hash, Acceptance>,
    /// The transactions that a replica has refused as `Unavailable`.
    unavailable: BTreeSet<Hash>,
    /// Unexecuted transactions of replaced branches, each with the transaction that repeats its order.
    delayed: Vec<(SignedTransaction, Option<Transaction>)>,
}

impl Clients {
    pub fn new(scenario: &Scenario, chain: &TestChain) -> Self {
        let wallets = Wallets::new(scenario, chain);
        Self {
            wallets,
            request_count: 0,
            open_requests: BTreeMap::new(),
            accepted: BTreeMap::new(),
            unavailable: BTreeSet::new(),
            delayed: Vec::new(),
        }
    }

    /// Accepts the restart of `chain`, to which `checker` has been rewound.
    pub fn restart(&mut self, chain: &TestChain, checker: &mut Checker) {
        self.accepted.clear();
        self.delayed.clear();
        for signed in self.wallets.restart(chain) {
            let hash = signed.transaction.compute_hash(chain.spec.chain_id());
            let account_count =
                checker.model.count_accounts(chain.spec.get_shard(signed.transaction.from));
            let is_opened = |signer: &AccountId| {
                signer.get_leaf_index(chain.spec.shard_count()) < account_count.into()
            };
            if checker.model.find_outcome(&hash).is_none()
                && signed.transaction.list_signers().iter().all(is_opened)
            {
                self.delayed.push((signed, None));
            }
        }
    }
}

impl Simulation {
    /// Signs `transaction` with the key of each signer, submits it to `node`, and returns its hash.
    pub fn submit_transaction(&mut self, node: PeerId, transaction: Transaction) -> Hash {
        let hash = transaction.compute_hash(self.chain.spec.chain_id());
        let signed = self.clients.wallets.sign_transaction(&self.checker.model, transaction);
        self.submit_batch(node, vec![signed]);
        hash
    }

    /// Tells the running process of `node` whether its free space is below the reserve.
    pub fn set_disk_full(&mut self, node: PeerId, is_full: bool) {
        let event = ProcessEvent::ClientRequest(Box::new(Input::SetDiskFull(is_full)));
        self.schedule_event(self.now, node, event);
    }

    /// Asks `node` for a read barrier. An answer below the current head is a violation.
    pub fn request_read_barrier(&mut self, node: PeerId) {
        let min_height = self.head().height();
        self.send_request(node, Request::Read { min_height }, |request| Input::ReadBarrier {
            request,
        });
    }

    /// Returns the transactions that replicas have refused as `Unavailable` since the last call.
    pub fn take_unavailable_transactions(&mut self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.clients.unavailable)
    }

    /// Returns whether an honest node has accepted the transaction.
    pub fn is_accepted(&self, transaction_hash: &Hash) -> bool {
        self.clients.accepted.contains_key(transaction_hash)
    }

    pub(super) fn send_client_request(&mut self) {
        let workload = self.scenario.workload;
        let Some(mean_interval) = Duration::from_secs(1).checked_div(workload.requests_per_second)
        else {
            return;
        };
        let delay = mean_interval.mul_f64(self.rng.random_range(0.0..2.0));
        self.schedule_task(self.now + delay, Task::SendClientRequest);
        if self.rng.random_bool(READ_PROBABILITY) {
            let node = self.scenario.iter_nodes().choose(&mut self.rng);
            return self.request_read_barrier(node.expect("a network has nodes"));
        }
        let batch = self.clients.wallets.generate_batch(&self.checker.model, workload);
        let spec = &self.chain.spec;
        for signed in &batch {
            self.checker.claims.add_transaction(spec, signed.transaction.clone());
        }
        let replicas =
            self.checker.head().placement().get_replicas(spec.get_shard(batch[0].transaction.from));
        let replica = *replicas.choose(&mut self.rng).expect("a shard has replicas");
        self.submit_batch(replica.into(), batch);
    }

    /// Submits each delayed transaction with its old signature, and repeats its order.
    pub(super) fn submit_delayed_transactions(&mut self) {
        let spec = self.chain.spec.clone();
        let is_running = self.head().height() > spec.get_restart_height();
        let mut delayed = std::mem::take(&mut self.clients.delayed);
        for (signed, repeat) in delayed.iter_mut().filter(|_| is_running) {
            let shard = spec.get_shard(signed.transaction.from);
            let replicas = self.checker.head().placement().get_replicas(shard);
            let node = PeerId::from(*replicas.choose(&mut self.rng).expect("a shard has replicas"));
            let repeat = repeat.get_or_insert_with(|| {
                let repeat =
                    self.clients.wallets.repeat_order(&self.checker.model, &signed.transaction);
                let transactions = [&signed.transaction, &repeat];
                self.checker.add_order(transactions.map(|one| one.compute_hash(spec.chain_id())));
                self.counters.add("restart.repeated_order", 1);
                repeat
            });
            if self.rng.random_bool(DELAYED_SUBMISSION_PROBABILITY) {
                self.counters.add("restart.delayed_transaction", 1);
                self.submit_batch(node, vec![signed.clone()]);
                self.submit_transaction(node, repeat.clone());
            }
        }
        self.clients.delayed = delayed;
    }

    fn submit_batch(&mut self, node: PeerId, transactions: Vec<SignedTransaction>) {
        let shard = self.chain.spec.get_shard(transactions[0].transaction.from);
        let unsigned = transactions.iter().map(|signed| signed.transaction.clone()).collect();
        let build_input = |request| Input::Submit { request, shard, transactions };
        self.send_request(node, Request::Submit(unsigned), build_input);
    }

    fn send_request(
        &mut self,
        node: PeerId,
        request: Request,
        build_input: impl FnOnce(RequestId) -> Input,
    ) {
        // Clients reject the answers of another incarnation.
        let status = self.get_status(node).filter(|_| !self.has_missed_restart(node));
        let Some(status) = status else { return };
        let view_height = status.shards.iter().map(|shard| shard.height).min().flatten();
        let process = ProcessId { node, start_count: self.machines[node.as_index()].start_count };
        self.clients.request_count += 1;
        let id = RequestId(self.clients.request_count);
        self.clients.open_requests.insert(id, (process, view_height.unwrap_or_default(), request));
        self.schedule_event(self.now, node, ProcessEvent::ClientRequest(Box::new(build_input(id))));
    }

    pub(super) fn finish_submission(
        &mut self,
        node: PeerId,
        id: RequestId,
        results: Vec<Result<(), AdmissionError>>,
    ) {
        let Some((process, view_height, Request::Submit(transactions))) =
            self.clients.open_requests.remove(&id)
        else {
            panic!("node {node} answered {id:?}, which is not an open submission");
        };
        assert_eq!(results.len(), transactions.len(), "result count of {id:?}");
        for (transaction, result) in transactions.into_iter().zip(results) {
            let hash = transaction.compute_hash(self.chain.spec.chain_id());
            tracing::debug!("{:.3?} node {node}: {result:?} for {hash} {transaction:?}", self.now);
            self.counters.add(if result.is_ok() { "client.accepted" } else { "client.refused" }, 1);
            if result == Err(AdmissionError::Unavailable) {
                self.clients.unavailable.insert(hash);
            }
            if result.is_ok() && self.is_honest(node) {
                self.clients
                    .accepted
                    .insert(hash, Acceptance { process, view_height, transaction });
            }
        }
    }

    pub(super) fn finish_read(
        &mut self,
        node: PeerId,
        id: RequestId,
        height: Option<Height>,
    ) -> Result<(), Violation> {
        let Some((_, _, Request::Read { min_height })) = self.clients.open_requests.remove(&id)
        else {
            panic!("node {node} answered {id:?}, which is not an open read");
        };
        match height {
            Some(height) if height < min_height && self.is_honest(node) => {
                return Err(Violation::StaleRead { node, height, min_height });
            }
            Some(_) => self.counters.add("client.read_answered", 1),
            None => self.counters.add("client.read_refused", 1),
        }
        Ok(())
    }

    fn is_running(&self, ProcessId { node, start_count }: ProcessId) -> bool {
        let machine = &self.machines[node.as_index()];
        machine.start_count == start_count && machine.process.is_some()
    }

    pub(super) fn find_unanswered_request(&self) -> Option<RequestId> {
        let mut requests = self.clients.open_requests.iter();
        requests.find(|(_, (process, ..))| self.is_running(*process)).map(|(&id, _)| id)
    }

    /// Returns an unexecuted transaction that a running process accepted, unless another one used
    /// its nonce, its sender's key changed, or it expires below `min_expiry_height`.
    pub(super) fn find_unresolved_transaction(&self, min_expiry_height: Height) -> Option<Hash> {
        let is_unresolved = |Acceptance { process, view_height, transaction }: &Acceptance| {
            self.is_running(*process)
                && transaction.expiry_height >= min_expiry_height
                && !self.checker.model.is_superseded(transaction, *view_height)
        };
        self.clients.accepted.iter().find(|(_, entry)| is_unresolved(entry)).map(|(&hash, _)| hash)
    }
}
