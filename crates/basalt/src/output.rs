//! Progress output of the operator commands.

use basalt_genesis::CommitteeReport;
use basalt_types::ChainSpec;

/// Like `println!`, but ignores a closed stdout, which must not abort a process that has children.
macro_rules! print_line {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($argument)*);
    }};
}
pub(crate) use print_line;

/// Prints the chain id, the size of the network, and the faults that its committees tolerate.
pub fn print_chain_summary(spec: &ChainSpec) {
    let replica_counts =
        spec.iter_shards().map(|shard| spec.genesis_placement().get_replicas(shard).len());
    print_line!("Chain id:   {}", spec.chain_id());
    print_line!(
        "Size:       {} validators, {} shards with at least {} replicas, {} user accounts",
        spec.genesis_validators().validator_count(),
        spec.shard_count(),
        replica_counts.min().unwrap_or(0),
        spec.genesis().currencies[0].treasury.0,
    );
    print_line!("Committees: {}", CommitteeReport::new(spec));
}
