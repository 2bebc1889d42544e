//! The path of a message: the sender's CPU, its uplink, the link between regions, the recipient's
//! downlink and its CPU. Loss, duplication and partitions apply after the uplink.

use std::collections::VecDeque;
use std::hash::Hash;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, Priority};
use basalt_types::PeerId;
use basalt_types::encoding::{count_encoded_bytes, encode};
use rand::RngExt;

use super::host::CpuWork;
use super::machine::{Machine, ProcessEvent};
use super::{Simulation, Task};
use crate::MAX_REGION_COUNT;
use crate::adversary::Envelope;
use crate::cpu::SchedulingClass;

pub(crate) const ROUND_TRIPS_MS: [[u64; MAX_REGION_COUNT]; MAX_REGION_COUNT] =
    [[1, 70, 110, 60], [70, 1, 160, 130], [110, 160, 1, 160], [60, 130, 160, 1]];
pub(crate) const PACKET_BYTES: u64 = 1500;
const PACKET_OVERHEAD_BYTES: u64 = 80;
const PRIORITY_COUNT: usize = Priority::Sync as usize + 1;

/// A link on which a message delays those of equal and lower priority. Congestion control keeps
/// the queues at the senders, so their priorities and expiry also apply to shared links.
#[derive(Default)]
pub(super) struct Link {
    busy_until: [Duration; PRIORITY_COUNT],
}

impl Link {
    /// Rescales the queued transmission time after the bandwidth was divided by `ratio`.
    pub fn scale_backlog(&mut self, now: Duration, ratio: f64) {
        self.busy_until = self.busy_until.map(|time| now + time.saturating_sub(now).mul_f64(ratio));
    }

    /// Returns when the transmission starts and when it ends, or `None` if `transit` expires first.
    fn reserve_time(
        &mut self,
        now: Duration,
        transit: &Transit,
        bytes_per_second: u64,
    ) -> Option<(Duration, Duration)> {
        let duration = Duration::from_nanos(transit.byte_count * 1_000_000_000 / bytes_per_second);
        let queues = &mut self.busy_until[transit.message.get_priority() as usize..];
        let start = now.max(queues[0]);
        if start > now.max(transit.expires_at) {
            return None;
        }
        queues.iter_mut().for_each(|busy_until| *busy_until = now.max(*busy_until) + duration);
        Some((start, start + duration))
    }
}

/// One copy of a message.
#[derive(Clone)]
pub(super) struct Transit {
    incarnation_id: basalt_types::Hash,
    from: PeerId,
    to: PeerId,
    /// The `start_count` of the recipient when the copy left the uplink.
    start_count: u32,
    message: Rc<Message>,
    pub byte_count: u64,
    expires_at: Duration,
}

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Outbound,
    Inbound,
}

impl Direction {
    fn reverse(self) -> Self {
        match self {
            Self::Outbound => Self::Inbound,
            Self::Inbound => Self::Outbound,
        }
    }
}

/// The thread that encrypts and sends a node's messages, or the one that receives them.
#[derive(Default)]
pub(super) struct NetworkThread {
    queues: [VecDeque<Transit>; PRIORITY_COUNT],
    /// Due timers and finished jobs, with the `start_count` of their process.
    events: VecDeque<(u32, ProcessEvent)>,
    /// The queue at which the receiving thread continues.
    next_priority_index: usize,
    is_busy: bool,
    pacer: Pacer,
}

impl NetworkThread {
    /// Like the transport, it sends in the order of priority, and receives from the queues in turn.
    fn pop_transit(&mut self, direction: Direction) -> Option<Transit> {
        let first_index = match direction {
            Direction::Outbound => 0,
            Direction::Inbound => self.next_priority_index,
        };
        (first_index..first_index + PRIORITY_COUNT).find_map(|index| {
            self.next_priority_index = (index + 1) % PRIORITY_COUNT;
            self.queues[index % PRIORITY_COUNT].pop_front()
        })
    }
}

/// The rate limit that the QUIC transport applies to everything that a node sends.
#[derive(Default)]
struct Pacer {
    average_bytes_per_second: f64,
    updated_at: Duration,
    drained_at: Duration,
}

impl Pacer {
    const AVERAGING_SECONDS: f64 = 2.0;
    const GAIN: f64 = 12.0;
    const MIN_BYTES_PER_SECOND: f64 = 20e6;
    const BURST_BYTES: f64 = 240e3;

    /// Returns when a message of `byte_count` bytes may leave.
    fn reserve_time(&mut self, now: Duration, byte_count: u64) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.average_bytes_per_second *= (-elapsed.as_secs_f64() / Self::AVERAGING_SECONDS).exp();
        self.average_bytes_per_second += byte_count as f64 / Self::AVERAGING_SECONDS;
        let rate = Self::MIN_BYTES_PER_SECOND.max(Self::GAIN * self.average_bytes_per_second);
        self.drained_at =
            self.drained_at.max(now) + Duration::from_secs_f64(byte_count as f64 / rate);
        self.drained_at.saturating_sub(Duration::from_secs_f64(Self::BURST_BYTES / rate))
    }
}

/// The copies of one kind of message that have left their senders.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct Traffic {
    pub message_count: u64,
    pub byte_count: u64,
}

/// Returns the bytes of `message` that grow with the number of transactions.
pub(crate) fn count_weighted_bytes(message: &Message) -> usize {
    match message {
        Message::Multicast { multicast, .. } => {
            multicast.clone().into_messages().iter().map(count_weighted_bytes).sum()
        }
        Message::Transactions { transactions, .. } => count_encoded_bytes(transactions),
        Message::Chunks(chunks) => {
            chunks.iter().map(|chunk| count_encoded_bytes(&chunk.body.transactions)).sum()
        }
        Message::Receipts(deliveries) => {
            deliveries.iter().map(|delivery| count_encoded_bytes(&delivery.transfers)).sum()
        }
        _ => message.find_part().map_or(0, |part| part.bytes.len()),
    }
}

fn is_chunk_evidence(message: &Message) -> bool {
    use HeightMessage::{CertifiedChunk, ChunkProgress, Endorsement};
    matches!(
        message,
        Message::AtHeight(_, Endorsement { .. } | ChunkProgress { .. } | CertifiedChunk(_))
    )
}

impl Transit {
    pub fn get_node(&self, direction: Direction) -> PeerId {
        [self.from, self.to][direction as usize]
    }
}

impl Simulation {
    pub(super) fn send_message(&mut self, envelope: Envelope, expires_at: Duration) {
        let Envelope { from, recipients, message } = envelope;
        let bytes = encode(&message);
        assert!(bytes.len() <= message.get_max_bytes(), "node {from} sent {} bytes", bytes.len());
        (self.now, from, &recipients, &bytes).hash(&mut self.trace_hasher);
        tracing::trace!(
            "{:.3?} {from} -> {recipients:?}: {:.200}",
            self.now,
            format!("{message:?}")
        );

        let added_weight = self.scenario.hardware.transaction_weight as usize - 1;
        let payload_bytes = (bytes.len() + added_weight * count_weighted_bytes(&message)) as u64;
        let packet_count = payload_bytes.div_ceil(PACKET_BYTES - PACKET_OVERHEAD_BYTES);
        let byte_count = payload_bytes + packet_count * PACKET_OVERHEAD_BYTES;
        let incarnation_id = *self.machines[from.as_index()].spec.incarnation_id();
        let message = Rc::new(message);
        for to in recipients {
            let message = message.clone();
            let transit = Transit {
                incarnation_id,
                from,
                to,
                start_count: 0,
                message,
                byte_count,
                expires_at,
            };
            self.process_message(Direction::Outbound, transit);
        }
    }

    pub(super) fn process_message(&mut self, direction: Direction, transit: Transit) {
        if self.scenario.hardware.message_time.is_zero() {
            return self.forward_message(direction, transit);
        }
        let node = transit.get_node(direction);
        let thread = &mut self.machines[node.as_index()].network_threads[direction as usize];
        thread.queues[transit.message.get_priority() as usize].push_back(transit);
        self.wake_thread(node, direction);
    }

    /// Makes `event` wait for the thread that `node` shares between its event loop and its messages.
    pub(super) fn queue_event(&mut self, node: PeerId, event: ProcessEvent) {
        let machine = &mut self.machines[node.as_index()];
        let thread = &mut machine.network_threads[Direction::Inbound as usize];
        thread.events.push_back((machine.start_count, event));
        self.wake_thread(node, Direction::Inbound);
    }

    fn wake_thread(&mut self, node: PeerId, direction: Direction) {
        let threads = &self.machines[node.as_index()].network_threads;
        let is_shared = !self.scenario.hardware.event_time.is_zero();
        let is_other_busy = is_shared && threads[direction.reverse() as usize].is_busy;
        if !threads[direction as usize].is_busy && !is_other_busy {
            self.start_next_work(node, direction);
        }
    }

    /// Continues after work in `direction`. A shared thread alternates between the directions.
    pub(super) fn start_processing(&mut self, node: PeerId, direction: Direction) {
        self.machines[node.as_index()].network_threads[direction as usize].is_busy = false;
        if !self.scenario.hardware.event_time.is_zero() {
            self.wake_thread(node, direction.reverse());
        }
        self.wake_thread(node, direction);
    }

    fn start_next_work(&mut self, node: PeerId, direction: Direction) {
        let Machine { network_threads, start_count, process, .. } =
            &mut self.machines[node.as_index()];
        let is_boosted = self.scenario.hardware.boosts_central_duties
            && process.as_ref().is_some_and(|process| process.node.has_central_duty());
        let class = if is_boosted { SchedulingClass::Urgent } else { SchedulingClass::Critical };
        let thread = &mut network_threads[direction as usize];
        thread.events.retain(|(count, _)| count == start_count);
        if let Some((_, event)) = thread.events.pop_front() {
            thread.is_busy = true;
            let (cost, work) = (self.scenario.hardware.event_time, CpuWork::Event(event));
            return self.start_cpu_work(node, class, cost, work);
        }
        let next = std::iter::from_fn(|| thread.pop_transit(direction)).find(|transit| {
            matches!(direction, Direction::Inbound) || transit.expires_at >= self.now
        });
        thread.is_busy = next.is_some();
        if let Some(transit) = next {
            let hardware = &self.scenario.hardware;
            let cost =
                hardware.message_time + hardware.network_byte_time * transit.byte_count as u32;
            let work = CpuWork::Message(direction, transit);
            self.start_cpu_work(node, class, cost, work);
        }
    }

    pub(super) fn finish_processing(&mut self, direction: Direction, transit: Transit) {
        let node = transit.get_node(direction);
        let machine = &mut self.machines[node.as_index()];
        match direction {
            _ if machine.process.is_none() => {}
            Direction::Outbound if transit.message.get_priority() > Priority::Consensus => {
                let time = machine.network_threads[direction as usize]
                    .pacer
                    .reserve_time(self.now, transit.byte_count);
                self.schedule_task(time, Task::EnterTunnel(direction, transit));
            }
            _ => self.forward_message(direction, transit),
        }
        self.start_processing(node, direction);
    }

    fn forward_message(&mut self, direction: Direction, transit: Transit) {
        if let Direction::Outbound = direction {
            return self.enter_tunnel(direction, transit);
        }
        let Transit { incarnation_id, from, to: node, start_count, message, .. } = transit;
        if incarnation_id != *self.machines[node.as_index()].spec.incarnation_id() {
            self.send_restart_notice(from, node);
            return self.send_restart_notice(node, from);
        }
        let event = ProcessEvent::Message { from, message };
        self.schedule_task(self.now, Task::Process { node, start_count, event });
    }

    fn get_region_indexes(&self, transit: &Transit) -> [usize; 2] {
        [transit.from, transit.to]
            .map(|node| self.scenario.get_region_index(self.machines[node.as_index()].identity))
    }

    pub(super) fn leave_tunnel(&mut self, direction: Direction, transit: Transit) {
        match direction {
            Direction::Outbound => self.enter_uplink(transit),
            Direction::Inbound => self.process_message(direction, transit),
        }
    }

    fn enter_uplink(&mut self, transit: Transit) {
        let sender = &self.machines[transit.from.as_index()];
        let rate = sender.conditions.limit_link_rate(&self.scenario.hardware);
        let uplink = &mut self.hosts[sender.host_index].uplink;
        let is_useful = transit.expires_at >= self.now;
        let Some((_, sent_at)) =
            is_useful.then(|| uplink.reserve_time(self.now, &transit, rate)).flatten()
        else {
            return;
        };
        let [source, destination] = self.get_region_indexes(&transit);
        let key = (transit.message.get_kind(), source != destination);
        let traffic = self.traffic.entry(key).or_default();
        traffic.message_count += 1;
        traffic.byte_count += transit.byte_count;
        self.counters.add("network.bytes", transit.byte_count);
        let Some(interceptor) = &mut self.interceptor else {
            return self.propagate_message(transit, sent_at);
        };
        for (delay, replacement) in interceptor(transit.from, transit.to, &transit.message) {
            let message = Rc::new(replacement);
            self.propagate_message(Transit { message, ..transit }, sent_at + delay);
        }
    }

    fn propagate_message(&mut self, mut transit: Transit, mut sent_at: Duration) {
        let Transit { from, to, .. } = transit;
        let [sender, recipient] = [from, to].map(|node| self.machines[node.as_index()].conditions);
        let probability = sender.loss_probability.max(recipient.loss_probability);
        if self.active_faults.values().any(|fault| fault.blocks_link(from, to))
            || self.rng.random_bool(probability)
        {
            return;
        }
        // A message waits in its sender's queue for the connection.
        let connected_at = self.connection_times.get_time(from, to);
        if connected_at > sent_at.max(transit.expires_at) {
            return;
        }
        sent_at = sent_at.max(connected_at);
        if self.is_honest(from) && !self.is_honest(to) {
            self.adversary.observe_message(self.checker.head(), from, &transit.message);
        }
        let max_chunk_delay = sender.max_chunk_delay.max(recipient.max_chunk_delay);
        if !max_chunk_delay.is_zero() && is_chunk_evidence(&transit.message) {
            sent_at += max_chunk_delay.mul_f64(self.rng.random());
        }
        let [source, destination] = self.get_region_indexes(&transit);
        let is_shared =
            source != destination && self.scenario.hardware.region_link_bytes_per_second.is_some();
        let build_task = if is_shared { Task::EnterRegionLink } else { Task::EnterDownlink };
        transit.to = self.resolve_recipient(from, to);
        transit.start_count = self.machines[transit.to.as_index()].start_count;
        for _ in 0..1 + u8::from(self.rng.random_bool(probability)) {
            let delay = Duration::from_millis(ROUND_TRIPS_MS[source][destination]) / 2
                + sender.max_delay.max(recipient.max_delay).mul_f64(self.rng.random());
            self.schedule_task(sent_at + delay, build_task(transit.clone()));
        }
    }

    pub(super) fn enter_region_link(&mut self, transit: Transit) {
        let [source, destination] = self.get_region_indexes(&transit);
        let rate = self.scenario.hardware.region_link_bytes_per_second.unwrap_or(u64::MAX);
        let link = &mut self.region_links[source][destination];
        if let Some((_, end)) = link.reserve_time(self.now, &transit, rate) {
            self.schedule_task(end, Task::EnterDownlink(transit));
        }
    }

    /// The uplink has already charged the transmission time, so a copy only waits for earlier ones.
    pub(super) fn enter_downlink(&mut self, transit: Transit) {
        let downlink = &mut self.hosts[self.machines[transit.to.as_index()].host_index].downlink;
        let rate = self.scenario.hardware.link_bytes_per_second;
        match downlink.reserve_time(self.now, &transit, rate) {
            Some((start, _)) if start == self.now => self.enter_tunnel(Direction::Inbound, transit),
            Some((start, _)) => {
                self.schedule_task(start, Task::EnterTunnel(Direction::Inbound, transit))
            }
            None => {}
        }
    }
}
