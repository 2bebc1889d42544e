//! The nonce residues with which concurrent payouts of one file exclude each other.

use basalt_client::derive_nonce_residues;
use basalt_types::ChainSpec;

use super::journal::JournalState;

/// Half of the gaps that an account may have between its used nonces.
const MAX_GAP_COUNT: usize = 512;

/// Returns the residue of each of the journal's entries at `indexes`. It follows from the rows that
/// were journaled together with the entry, so a resumed run agrees with a first run elsewhere.
pub fn select_residues(spec: &ChainSpec, journal: &JournalState, indexes: &[usize]) -> Vec<u32> {
    let get_operation = |index: usize| journal.entries[index].payment.to_operation();
    let groups =
        journal.groups.iter().map(|group| Vec::from_iter(group.clone().map(get_operation)));
    let all_residues = Vec::from_iter(groups.flat_map(|group| derive_nonce_residues(spec, &group)));
    let residues = Vec::from_iter(indexes.iter().map(|&index| all_residues[index]));
    if are_usable(residues.clone()) {
        return residues;
    }
    derive_nonce_residues(spec, &Vec::from_iter(indexes.iter().copied().map(get_operation)))
}

/// Returns whether `residues` are distinct and few enough of them are scattered.
fn are_usable(mut residues: Vec<u32>) -> bool {
    residues.sort_unstable();
    residues.is_sorted_by(|left, right| left < right)
        && residues.chunk_by(|left, right| right - left == 1).count() <= MAX_GAP_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_equal_residues_and_more_than_512_gaps() {
        assert!(are_usable((0..1024).step_by(2).collect()));
        assert!(!are_usable((0..1025).step_by(2).collect()));
        assert!(!are_usable(vec![2, 1, 2]));
    }
}
