//! Faults of machines and links, and their combined effect on one machine.

use std::time::Duration;

use basalt_types::PeerId;

use crate::Hardware;

pub(crate) const HEALTHY_DISK_LATENCY: Duration = Duration::from_millis(3);

/// A fault of `nodes` during an interval of virtual time.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Fault {
    pub start: Duration,
    pub duration: Duration,
    pub nodes: Vec<PeerId>,
    pub kind: FaultKind,
}

/// The state of the disk with which a stopped node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case", prefix = "fault.")]
pub enum Outage {
    /// The process is killed, possibly within a job. Unsynced writes survive.
    Kill,
    /// Unsynced writes are dropped or torn, including those of running jobs.
    PowerLoss,
    /// Bits flip in random files, and a file may be truncated.
    CorruptFiles,
    /// The disk reverts to its latest [`FaultKind::Backup`], or else to the genesis.
    OldDisk,
    /// All files are lost.
    EmptyDisk,
}

impl Outage {
    /// Returns whether synced data is lost, so that the node counts as faulty stake.
    pub(crate) fn loses_synced_data(self) -> bool {
        !matches!(self, Self::Kill | Self::PowerLoss)
    }
}

/// What happens to the nodes of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "fault.")]
#[allow(missing_docs)]
pub enum FaultKind {
    /// The process stops, and restarts when the fault ends.
    Outage(Outage),
    /// The disk is copied for a later [`Outage::OldDisk`].
    Backup,
    /// The disk has no free space. The node stops at its first failed write.
    FullDisk,
    /// A second process runs with the validator's keys and a copy of its disk. Together with
    /// [`Self::Pause`], the first one later continues from outdated memory.
    Duplicate,
    /// The process handles no input, while its clocks advance.
    Pause,
    /// Messages between the fault's nodes and all others are lost in the given directions.
    Partition {
        blocks_inbound: bool,
        blocks_outbound: bool,
    },
    /// Messages to and from the nodes are lost or duplicated, each with `probability`, and are
    /// reordered by a random delay.
    UnreliableLink {
        probability: f64,
        max_delay: Duration,
    },
    /// The endorsements, certificates and progress reports of chunks take up to `max_delay` longer
    /// to and from the nodes. Blocks stay on schedule, so chunks are late and later ones conflict with them.
    LateChunks {
        max_delay: Duration,
    },
    /// The wall clock jumps by `offset_ms`, and jumps back when the fault ends.
    ClockSkew {
        offset_ms: i64,
    },
    SlowCpu {
        factor: u32,
    },
    SlowDisk {
        latency: Duration,
    },
    /// Only the writes of blocks and votes take `latency`, so other writes can overtake them.
    SlowConsensusDisk {
        latency: Duration,
    },
    SlowLink {
        bytes_per_second: u64,
    },
}

/// The combined effect of a machine's active faults.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub is_stopped: bool,
    pub is_disk_full: bool,
    pub paused_until: Duration,
    pub loss_probability: f64,
    pub max_delay: Duration,
    pub max_chunk_delay: Duration,
    pub clock_offset_ms: i64,
    pub cpu_factor: u32,
    pub disk_latency: Duration,
    pub consensus_disk_latency: Option<Duration>,
    max_bytes_per_second: u64,
}

impl Conditions {
    pub fn from_faults<'a>(faults: impl IntoIterator<Item = &'a Fault>) -> Self {
        let mut conditions = Self {
            is_stopped: false,
            is_disk_full: false,
            paused_until: Duration::ZERO,
            loss_probability: 0.0,
            max_delay: Duration::from_millis(2),
            max_chunk_delay: Duration::ZERO,
            clock_offset_ms: 0,
            cpu_factor: 1,
            disk_latency: HEALTHY_DISK_LATENCY,
            consensus_disk_latency: None,
            max_bytes_per_second: u64::MAX,
        };
        faults.into_iter().for_each(|fault| conditions.add_fault(fault));
        conditions
    }

    /// Returns the rate of the uplink in bytes per second.
    pub fn limit_link_rate(&self, hardware: &Hardware) -> u64 {
        self.max_bytes_per_second.min(hardware.link_bytes_per_second)
    }

    fn add_fault(&mut self, fault: &Fault) {
        match fault.kind {
            FaultKind::Outage(_) => self.is_stopped = true,
            FaultKind::FullDisk => self.is_disk_full = true,
            FaultKind::Pause => {
                self.paused_until = self.paused_until.max(fault.start + fault.duration);
            }
            FaultKind::UnreliableLink { probability, max_delay } => {
                (self.loss_probability, self.max_delay) = (probability, max_delay);
            }
            FaultKind::LateChunks { max_delay } => self.max_chunk_delay = max_delay,
            FaultKind::ClockSkew { offset_ms } => self.clock_offset_ms += offset_ms,
            FaultKind::SlowCpu { factor } => self.cpu_factor = factor,
            FaultKind::SlowDisk { latency } => self.disk_latency = latency,
            FaultKind::SlowConsensusDisk { latency } => self.consensus_disk_latency = Some(latency),
            FaultKind::SlowLink { bytes_per_second } => {
                self.max_bytes_per_second = bytes_per_second
            }
            FaultKind::Backup | FaultKind::Duplicate | FaultKind::Partition { .. } => {}
        }
    }
}

impl Fault {
    /// Returns whether this fault drops every message from `from` to `to`.
    pub(crate) fn blocks_link(&self, from: PeerId, to: PeerId) -> bool {
        let FaultKind::Partition { blocks_inbound, blocks_outbound } = self.kind else {
            return false;
        };
        match (self.nodes.contains(&from), self.nodes.contains(&to)) {
            (true, false) => blocks_outbound,
            (false, true) => blocks_inbound,
            _ => false,
        }
    }
}
