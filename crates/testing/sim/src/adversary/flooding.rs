//! The adversary as a chunk producer that uses honest relays to multiply its traffic.

use std::ops::Range;

use basalt_chain::ChainHead;
use basalt_protocol::{
    HeightMessage, Manifest, Message, PartLayout, PartRoles, Route, SharedShardView, encode_witness,
};
use basalt_runtime::build_chunk;
use basalt_types::ShardId;
use basalt_types::encoding::write_varint;
use rand::{RngExt, seq::IteratorRandom};

use super::{Adversary, Behavior};

pub(super) const FLOODING_BEHAVIORS: [Behavior; 3] =
    [Behavior::IncompleteWitness, Behavior::PaddedWitness, Behavior::ConflictingLayouts];
const HINTS_TAG: u8 = 0xff;
const HINT_BYTES: usize = 64;

/// Returns the witness of an empty chunk, preceded by hints up to at most `witness_bytes`.
fn build_padded_witness(
    head: &ChainHead,
    view: &SharedShardView,
    witness_bytes: usize,
) -> Option<Vec<u8>> {
    let built =
        build_chunk(&head.get_chunk_context(), &view.read().as_ref()?.state, &[], &[], 0, false)
            .ok()?;
    let hint_count =
        (witness_bytes.checked_sub(built.witness.len())? / HINT_BYTES).checked_sub(1)?;
    let mut prefix = vec![HINTS_TAG];
    write_varint(&(hint_count as u32), &mut prefix).ok()?;
    Some([prefix, vec![0; hint_count * HINT_BYTES], built.witness].concat())
}

impl Adversary {
    /// Sizes and layouts are random, so that some are far above the relays' allowance and some
    /// just within it.
    pub(super) fn flood_relays(
        &mut self,
        head: &ChainHead,
        view: &SharedShardView,
        shard: ShardId,
        behavior: Behavior,
    ) {
        let witness_bytes =
            self.spec.parameters().max_witness_bytes as usize >> self.rng.random_range(0..8);
        let part_count = if self.rng.random() { 16 } else { 128 };
        match behavior {
            Behavior::PaddedWitness => {
                let Some(witness) = build_padded_witness(head, view, witness_bytes) else { return };
                self.send_to_relays(head, shard, witness, part_count, 0..2 * part_count);
            }
            Behavior::ConflictingLayouts => {
                for part_count in [2, 4, 8, 16, 32] {
                    let indexes = part_count + 1..2 * part_count;
                    self.send_to_relays(
                        head,
                        shard,
                        vec![0; witness_bytes / 4],
                        part_count,
                        indexes,
                    );
                }
            }
            _ => {
                self.send_to_relays(head, shard, vec![0; witness_bytes], part_count, 1..part_count)
            }
        }
        self.performed.push(behavior);
    }

    /// Asks the relays of `indexes` to forward their parts to a committee of the greatest length.
    fn send_to_relays(
        &mut self,
        head: &ChainHead,
        shard: ShardId,
        witness: Vec<u8>,
        data_part_count: usize,
        indexes: Range<usize>,
    ) {
        let duties = head.duties();
        let size = duties
            .get_quorum_table(shard)
            .iter_longest_sizes()
            .choose(&mut self.rng)
            .expect("a table has a size");
        let layout = PartLayout {
            witness_bytes: witness.len() as u32,
            data_part_count: data_part_count as u16,
        };
        let manifest = Manifest::new(duties.height(), shard, size.seat_count, layout);
        let producer = duties.get_chunk_producer(shard);
        let parts =
            encode_witness(&self.spec, &crate::derive_network_key(producer), manifest, witness);
        let roles = PartRoles::from_active_count(parts.len());
        let build_route = |region_index| Route { region_index, roles: roles.clone() };
        let home_region = head.topology().get_region_index(producer);
        for index in indexes {
            let relay = duties.get_relay(shard, home_region, index as u16);
            let routes = (0..crate::MAX_REGION_COUNT as u16).map(build_route).collect();
            let message = HeightMessage::RelayPart { part: parts[index].clone(), routes };
            self.send(producer, [relay], Message::AtHeight(duties.height(), message));
        }
    }
}
