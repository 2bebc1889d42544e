//! The past heights whose omitted chunks a block may still include.
//!
//! A chunk that executes at height `p` may become final in block `i`, from `p` to `p + 2`:
//!
//! - Order: The shard's latest chunk is below `p`. Of several chunks with one predecessor, at most
//!   one becomes final.
//! - Committee: The parent hash, seats and quorum are those of `p`. No draw is added, so the
//!   capture bound is unchanged.
//! - Time: The timestamp of block `i - 1` exceeds that of block `p - 1` by at most the *inclusion
//!   delay*: five block intervals, or half the payment id window if that is less.
//! - Versions, epochs: A chunk that executed at or below a switch block, or the last block of an
//!   epoch, is not includable after it.
//! - Recipients: An account exists for the chunk if it existed at block `p - 1`.
//! - Credits: Grants and mandatory credits are those of `i`, and a credit's age counts from the
//!   block of its debit.
//! - Before version 5: The credited form holds exactly if each credited source's chunk of `p` is
//!   in block `i` or an earlier one. Chunks that are late together keep their credits.
//! - Durability: Endorsers keep an omitted chunk for as long as it is includable.

use basalt_types::Hash;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::duties::DrawInput;

/// What the chunks of one past height are checked against.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenHeight {
    pub parent_hash: Hash,
    pub parent_timestamp_ms: u64,
    #[borsh(serialize_with = "write_draw_input", deserialize_with = "read_draw_input")]
    pub draw_input: DrawInput,
}

fn write_draw_input(input: &DrawInput, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    (input, input.seed_bias_level, &input.placement).serialize(writer)
}

fn read_draw_input(reader: &mut impl std::io::Read) -> std::io::Result<DrawInput> {
    let (input, seed_bias_level, placement) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(DrawInput { seed_bias_level, placement, ..input })
}
