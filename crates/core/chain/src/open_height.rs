//! The past heights whose omitted chunks a block may still include.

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
