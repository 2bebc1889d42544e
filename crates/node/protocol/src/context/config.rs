//! Local settings. Nodes of one network may differ in all of them.

use std::num::NonZeroU64;

use basalt_history::RetentionPolicy;
use basalt_types::{Height, ed25519::has_ifma};
use basalt_witness::DisseminationConfig;
use serde::{Deserialize, Serialize};

/// An empty node has no history that a checkpoint would divide, so it replays at most this many blocks.
const MAX_EMPTY_REPLAY_BLOCKS: u64 = 64;

/// See [`ProtocolConfig::validate_retention`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol.retention_start_height {retention_start_height} is above the stored head \
     {head_height}, and would delete all history; remove or lower the setting"
)]
pub struct RetentionError {
    retention_start_height: u64,
    head_height: Height,
}

/// The `[protocol]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProtocolConfig {
    /// Minimum number of recent heights whose blocks and chunks stay on disk. Unset, a replica
    /// deletes nothing, because this node may hold the only copy.
    #[serde(deserialize_with = "deserialize_retention")]
    pub retention_blocks: Option<u64>,
    /// Heights below this one are neither kept nor backfilled, for history that no copy has left.
    /// It has no effect while it is above the head.
    pub retention_start_height: u64,
    /// Number of heights between two checkpoints, and between two snapshots of a shard.
    pub snapshot_interval_blocks: NonZeroU64,
    /// Deletes no history whatever the retention, and catches up by replay instead of snapshots while peers can serve it.
    pub archive: bool,
    /// With less free space, the node keeps voting but takes no transactions. Unset, it is a sixteenth of
    /// the file system, and at most 1,024.
    pub disk_reserve_mib: Option<u32>,
    /// Upper bound on the size of the witnesses that this node produces.
    pub max_chunk_bytes: usize,
    /// How long before the start of its height a chunk may be sent after late chunks, for
    /// 1 s blocks. The endorsement deadline does not move.
    pub max_lead_ms: u16,
    /// Ignored. Release 0.4.0 needs `false` during a rolling upgrade, so homes have this key.
    #[serde(skip_serializing)]
    pub same_block_credits: Option<bool>,
    /// Ignored, like `same_block_credits`, which it tuned.
    #[serde(skip_serializing)]
    pub min_pipelined_bytes: Option<usize>,
    /// Sends the committee most of a large witness before its chunk closes. Members accept that
    /// whatever their own setting. See `journal/prefetch.md`.
    pub prefetch: bool,
    /// Typical size of a witness part. A payload has as few parts of up to twice this size as it can.
    pub part_bytes: usize,
    /// Recovery parts that relays copy to the committee at once, as a percentage of the parts that
    /// decode. They save the repair delay but cost every member their bytes, so the default is 0.
    /// Raise it on links with steady loss. See `journal/regional-relays.md`.
    pub spare_part_percent: usize,
    /// Recovery parts that are sent to each region, as the same percentage and including the spares.
    /// Relays hold them for repairs. With 0, a repair takes a round trip to the producer.
    pub standby_part_percent: usize,
    /// If one copy of a witness for each region exceeds this size, the producer uploads only one, and
    /// relays in its region make the others.
    pub max_upload_bytes: usize,
    /// A witness goes to its committee without relays if all copies total at most this size.
    pub max_direct_bytes: usize,
    /// Chooses relays and send orders by measured round trips rather than by the
    /// region labels of the genesis. Avoiding a slow relay makes members decode, so turn it off if
    /// the labels are correct and CPU is the limit. See `journal/round-trip-routing.md`.
    pub route_by_round_trip: bool,
    /// The spare seats of a first committee, as a percentage of the square root of the sum of its
    /// members' squared seat counts. Fewer save copies, but a certificate then waits for slower members.
    /// See `journal/fault-onset.md`.
    pub spare_seat_percent: u8,
    /// Replaces `spare_seat_percent` if it is higher, while most certificates are early. See
    /// `journal/fault-onset.md`.
    pub unloaded_spare_seat_percent: u8,
    /// Always uses the smallest committee with at least this many seats, or the largest one.
    /// Off by default, because adapting to participation halves the work in a healthy network. A
    /// high value avoids the few omitted heights when much stake fails at once, for networks with
    /// capacity to spare. See `journal/committees.md`.
    pub fixed_seat_count: Option<u16>,
    /// Adds 64 bytes per transaction to witnesses, which halves the signature time of validators
    /// without AVX-512 IFMA. Others gain nothing, so it is off by default on a CPU with IFMA. Turn it
    /// on there if many validators lack IFMA. See `journal/ed25519-without-ifma.md`.
    pub signature_hints: bool,
    /// A Unix time that the operator knows to have passed. It lets the chain time follow the clocks
    /// after a downtime that no validator has measured. See `journal/chain-time.md`.
    pub confirmed_unix_seconds: Option<u64>,
}

impl Default for ProtocolConfig {
    fn default() -> Self {
        Self {
            retention_blocks: None,
            retention_start_height: 0,
            snapshot_interval_blocks: NonZeroU64::new(256).expect("256 is not zero"),
            archive: false,
            disk_reserve_mib: None,
            max_chunk_bytes: 8 << 20,
            max_lead_ms: 500,
            same_block_credits: None,
            min_pipelined_bytes: None,
            prefetch: true,
            part_bytes: 60_000,
            spare_part_percent: 0,
            standby_part_percent: 40,
            max_upload_bytes: 1 << 20,
            max_direct_bytes: 256 << 10,
            route_by_round_trip: true,
            spare_seat_percent: 30,
            unloaded_spare_seat_percent: 70,
            fixed_seat_count: None,
            signature_hints: !has_ifma(),
            confirmed_unix_seconds: None,
        }
    }
}

impl ProtocolConfig {
    /// Returns the policy that these settings describe.
    pub fn get_retention(&self) -> RetentionPolicy {
        RetentionPolicy {
            retention_blocks: self.retention_blocks,
            start_height: Height(self.retention_start_height),
            snapshot_interval_blocks: self.snapshot_interval_blocks,
            is_archive: self.archive,
        }
    }

    pub(crate) fn get_dissemination(&self) -> DisseminationConfig {
        DisseminationConfig {
            part_bytes: self.part_bytes,
            spare_part_percent: self.spare_part_percent,
            standby_part_percent: self.standby_part_percent,
            max_upload_bytes: self.max_upload_bytes,
            max_direct_bytes: self.max_direct_bytes,
            route_by_round_trip: self.route_by_round_trip,
        }
    }

    /// Returns the first height that a node with the head `head_height` keeps.
    pub fn get_retention_start(&self, head_height: Height) -> Height {
        self.get_retention().get_first_height(head_height)
    }

    /// Refuses a `retention_start_height` that covers all history of a store with the head
    /// `head_height`. An empty store has none.
    pub fn validate_retention(&self, head_height: Height) -> Result<(), RetentionError> {
        let retention_start_height = self.retention_start_height;
        if head_height > Height(0) && Height(retention_start_height) > head_height {
            return Err(RetentionError { retention_start_height, head_height });
        }
        Ok(())
    }

    /// Returns the number of missing heights from which a checkpoint or snapshot replaces replay.
    pub(crate) fn get_max_replay_blocks(&self) -> u64 {
        if self.archive { u64::MAX } else { self.snapshot_interval_blocks.get().saturating_mul(4) }
    }

    /// Like [`Self::get_max_replay_blocks`], for the blocks after `head_height`.
    pub(crate) fn get_min_skipped_blocks(&self, head_height: Height) -> u64 {
        let is_empty = head_height == Height(0) && !self.archive;
        self.get_max_replay_blocks().min(if is_empty { MAX_EMPTY_REPLAY_BLOCKS } else { u64::MAX })
    }
}

/// Refuses 0, which many programs read as no limit.
fn deserialize_retention<'de, D: serde::Deserializer<'de>>(
    input: D,
) -> Result<Option<u64>, D::Error> {
    match u64::deserialize(input)? {
        0 => Err(serde::de::Error::custom("retention_blocks is 0; omit it to keep all history")),
        retention_blocks => Ok(Some(retention_blocks)),
    }
}

#[cfg(test)]
mod tests {
    use serde::de::value::{Error, MapDeserializer};

    use super::*;

    #[test]
    fn refuses_a_retention_of_zero() {
        let parse_config = |value: Option<u64>| {
            let entries = value.map(|value| ("retention_blocks", value)).into_iter();
            ProtocolConfig::deserialize(MapDeserializer::<_, Error>::new(entries))
        };
        assert_eq!(parse_config(None).unwrap().retention_blocks, None);
        assert_eq!(parse_config(Some(1)).unwrap().retention_blocks, Some(1));
        let error = parse_config(Some(0)).unwrap_err();
        assert!(error.to_string().contains("omit it to keep all history"), "{error}");
    }

    #[test]
    fn refuses_a_retention_start_above_the_head_of_a_non_empty_store() {
        let config = ProtocolConfig { retention_start_height: 500, ..ProtocolConfig::default() };
        let expected = RetentionError { retention_start_height: 500, head_height: Height(499) };
        assert_eq!(config.validate_retention(Height(499)), Err(expected));
        assert_eq!(config.validate_retention(Height(500)), Ok(()));
        assert_eq!(config.validate_retention(Height(0)), Ok(()));
    }

    #[test]
    fn keeps_all_history_until_a_retention_is_set() {
        for (retention_blocks, retention_start_height, archive, expected) in [
            (None, 0, false, 0),
            (Some(100), 0, false, 999_900),
            (Some(100), 0, true, 0),
            (None, 500, false, 500),
            (Some(100), 500, false, 999_900),
            (None, 1_000_000, false, 1_000_000),
            (None, 1_000_001, false, 0),
        ] {
            let defaults = ProtocolConfig::default();
            let retention_blocks = retention_blocks.or(defaults.retention_blocks);
            let config =
                ProtocolConfig { retention_blocks, retention_start_height, archive, ..defaults };
            assert_eq!(config.get_retention_start(Height(1_000_000)), Height(expected));
        }
    }
}
