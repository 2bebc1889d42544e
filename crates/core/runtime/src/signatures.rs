//! Verification of a chunk's signatures, on several threads if the chunk is large.

use std::thread;

use basalt_types::ed25519::{SignatureClaim, SignatureHint, compute_hints, verify_hinted_batch};

use crate::ExecutionError;

/// Up to this many signatures are one batch on the calling thread, which uses the least CPU time.
const MAX_SERIAL_SIGNATURE_COUNT: usize = 2500;
/// Maximum number of threads for one chunk, including the calling thread.
const MAX_THREAD_COUNT: usize = 4;

/// Checks all `claims`, of which the first have `hints`. The result depends neither on the hints
/// nor on the number of threads.
pub(crate) fn verify_signatures(
    claims: &[SignatureClaim],
    hints: &[SignatureHint],
) -> Result<(), ExecutionError> {
    let verdicts = map_batches(claims, |start, batch| {
        verify_hinted_batch(batch, hints.get(start..).unwrap_or_default())
    });
    if verdicts.contains(&false) { Err(ExecutionError::InvalidSignature) } else { Ok(()) }
}

/// Like [`verify_signatures`], without the claims for which `is_verified` holds.
pub(crate) fn verify_remaining_signatures(
    claims: &[SignatureClaim],
    hints: &[SignatureHint],
    is_verified: impl Fn(&SignatureClaim) -> bool,
) -> Result<(), ExecutionError> {
    let (mut remaining_claims, mut remaining_hints) = (Vec::new(), Vec::new());
    for (index, claim) in claims.iter().enumerate().filter(|(_, claim)| !is_verified(claim)) {
        remaining_claims.push(*claim);
        remaining_hints.extend(hints.get(index));
    }
    verify_signatures(&remaining_claims, &remaining_hints)
}

/// Returns the hint of each of `claims`.
pub(crate) fn compute_signature_hints(claims: &[SignatureClaim]) -> Vec<SignatureHint> {
    map_batches(claims, |_, batch| compute_hints(batch)).concat()
}

/// Splits `claims` into one batch per thread, and returns `process` of each start index and batch.
fn map_batches<T: Send>(
    claims: &[SignatureClaim],
    process: impl Fn(usize, &[SignatureClaim]) -> T + Copy + Send,
) -> Vec<T> {
    let thread_count = match claims.len() {
        0 => return Vec::new(),
        1..=MAX_SERIAL_SIGNATURE_COUNT => return vec![process(0, claims)],
        claim_count => (2 * claim_count / MAX_SERIAL_SIGNATURE_COUNT).min(MAX_THREAD_COUNT),
    };
    let batch_size = claims.len().div_ceil(thread_count);
    thread::scope(|scope| {
        let workers =
            Vec::from_iter(claims.chunks(batch_size).enumerate().map(|(index, batch)| {
                let job = move || process(index * batch_size, batch);
                (job, (index > 0).then(|| thread::Builder::new().spawn_scoped(scope, job)))
            }));
        Vec::from_iter(workers.into_iter().map(|(job, worker)| match worker {
            Some(Ok(handle)) => handle.join().expect("process does not panic"),
            // The calling thread takes the first batch, and the others at the thread limit.
            None | Some(Err(_)) => job(),
        }))
    })
}

#[cfg(test)]
mod tests {
    use basalt_types::{Hash, SecretKey};

    use super::*;

    #[test]
    fn rejects_an_invalid_signature_in_the_batch_of_any_thread() {
        let (key, digest) = (SecretKey::from_seed(&[1; 32]), Hash([2; 32]));
        let claim = SignatureClaim {
            public_key: key.get_public_key(),
            digest,
            signature: key.sign(&digest),
        };
        for extra_count in [0, 1, MAX_SERIAL_SIGNATURE_COUNT + 1] {
            let claims = vec![claim; MAX_SERIAL_SIGNATURE_COUNT + extra_count];
            let hints = compute_signature_hints(&claims);
            assert!(hints == compute_hints(&claims), "extra_count={extra_count}");
            assert_eq!(verify_signatures(&claims, &hints), Ok(()));
            for index in (0..=3).map(|step| step * (claims.len() - 1) / 3) {
                let mut claims = claims.clone();
                claims[index].digest = Hash([3; 32]);
                let expected = Err(ExecutionError::InvalidSignature);
                assert_eq!(verify_signatures(&claims, &hints), expected, "index={index}");
            }
        }
    }
}
