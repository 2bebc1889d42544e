//! Fuzz targets for every decoder of peer, disk and API input. `scripts/fuzz` runs them under
//! libFuzzer, and `tests/mutation.rs` runs them on deterministic mutations of their seeds.
//!
//! Further targets cover operator input, and compare the Ed25519 implementations. A target fails on
//! a violated property, a panic, or an input that grows the heap by over 4 MiB plus 64 bytes per
//! input byte.
//!
//! ```sh
//! cargo test -p basalt-fuzz                     # 2,000 seeded mutations per target
//! scripts/fuzz --seconds 600 witness block      # coverage-guided
//! BASALT_FUZZ_TARGET=witness target/fuzz/*/release/libfuzzer FILE    # reproduce one input
//! ```
//!
//! `scripts/fuzz` saves a failing input in `fuzz/artifacts/TARGET/`. After fixing the bug, move that
//! file to `fuzz/regressions/TARGET/` under a descriptive name, and `scripts/test` will replay it.

mod chain;
mod gateway;
mod gateway_fixture;
mod history_proofs;
mod ledger;
mod mempool;
mod messages;
mod payments;
mod prefetch;
mod proofs;
mod restarts;
mod round_trip;
mod signatures;
mod store;
mod target;
mod text_files;

#[allow(dead_code)]
#[path = "../../crates/core/chain/tests/chain/fixture.rs"]
mod test_chain;
#[allow(dead_code)]
#[path = "../../crates/node/gateway/tests/api/cluster.rs"]
mod test_cluster;
#[path = "../../crates/node/mempool/tests/pool/scenario.rs"]
mod test_scenario;

use basalt_network::fuzzing as frames;
pub use target::Target;

/// Every target.
pub const TARGETS: &[Target] = &[
    Target::new("frames", frames::build_frame_seeds, frames::check_frames),
    Target::new("message", messages::build_message_seeds, messages::check_message),
    Target::new("erasure", messages::build_erasure_seeds, messages::check_erasure),
    Target::new("witness", ledger::build_witness_seeds, ledger::check_witness),
    Target::new("segment", prefetch::build_segment_seeds, prefetch::check_segment),
    Target::new("delta", prefetch::build_delta_seeds, prefetch::check_delta),
    Target::new("signatures", signatures::build_batch_seeds, signatures::check_batch),
    Target::new("chunk", ledger::build_chunk_seeds, ledger::check_chunk),
    Target::new("mempool", mempool::build_scenario_seeds, mempool::check_scenario),
    Target::new("record", ledger::build_record_seeds, ledger::check_record),
    Target::new("receipts", ledger::build_receipt_seeds, ledger::check_receipts),
    Target::new("inbox-proof", ledger::build_inbox_seeds, ledger::check_inbox_proof),
    Target::new("snapshot-part", ledger::build_snapshot_seeds, ledger::check_snapshot_part),
    Target::new("payment-proof", payments::build_proof_seeds, payments::check_proof),
    Target::new("payment-part", payments::build_part_seeds, payments::check_part),
    Target::new("block", chain::build_block_seeds, chain::check_block),
    Target::new("checkpoint", chain::build_checkpoint_seeds, chain::check_checkpoint),
    Target::new("restart-notice", restarts::build_notice_seeds, restarts::check_notice),
    Target::new("log-segment", store::build_segment_seeds, store::check_segment_file),
    Target::new("vote-log", store::build_vote_seeds, store::check_vote_file),
    Target::new("voter-state", store::build_voter_seeds, store::check_voter_state),
    Target::new("snapshot-file", store::build_snapshot_seeds, store::check_snapshot_file),
    Target::new("index-file", gateway::build_index_seeds, gateway::check_index_file),
    Target::new("record-table", gateway::build_table_seeds, gateway::check_record_table),
    Target::new("peer-query", gateway::build_query_seeds, gateway::check_peer_query),
    Target::new("peer-reply", gateway::build_reply_seeds, gateway::check_peer_reply),
    Target::new("access-token", gateway::build_token_seeds, gateway::check_token),
    Target::new("api-request", gateway::build_request_seeds, gateway::check_api_request),
    Target::new("api-response", proofs::build_response_seeds, proofs::check_api_response),
    Target::new("history-proof", history_proofs::build_proof_seeds, history_proofs::check_proof),
    Target::new("merkle-proof", proofs::build_merkle_seeds, proofs::check_merkle_proof),
    Target::new("genesis", text_files::build_genesis_seeds, text_files::check_genesis),
    Target::new("csv", text_files::build_csv_seeds, text_files::check_csv),
    Target::new("config", text_files::build_config_seeds, text_files::check_config),
    Target::new("trust-file", text_files::build_trust_seeds, text_files::check_trust_file),
    Target::new("proposal", text_files::build_proposal_seeds, text_files::check_proposal),
    Target::new("text-value", text_files::build_value_seeds, text_files::check_value),
];

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
