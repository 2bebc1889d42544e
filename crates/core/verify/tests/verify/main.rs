//! Honest proofs yield what an independent model has, and altered ones yield that or an error.

mod alterations;
mod divided_batches;
mod honest_proofs;

use basalt_types::Height;
use basalt_verify::{ProofVerifier, testing::TestChain};

const HEIGHT_COUNT: u64 = 24;

/// Returns a random chain and its verifier. For an odd seed, the records start after some heights.
fn generate_chain(seed: u64) -> (TestChain, ProofVerifier) {
    let chain = TestChain::generate(seed, Height(1 + seed % 2 * 7), HEIGHT_COUNT);
    let verifier = ProofVerifier::new(chain.spec().clone());
    (chain, verifier)
}
