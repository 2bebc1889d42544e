//! Verification of a chunk's signatures, on several threads if the chunk is large.

use std::thread;

use basalt_types::ed25519::{SignatureClaim, verify_batch};

use crate::ExecutionError;

/// Up to this many signatures are one batch on the calling thread, which uses the least CPU time.
const MAX_SERIAL_SIGNATURE_COUNT: usize = 2500;
/// Maximum number of threads for one chunk, including the calling thread.
const MAX_THREAD_COUNT: usize = 4;

/// Checks all `claims`. The result does not depend on the number of threads.
pub(crate) fn verify_signatures(claims: &[SignatureClaim]) -> Result<(), ExecutionError> {
    let is_valid = match claims.len() {
        0 => true,
        1..=MAX_SERIAL_SIGNATURE_COUNT => verify_batch(claims),
        _ => verify_in_parallel(claims),
    };
    if is_valid { Ok(()) } else { Err(ExecutionError::InvalidSignature) }
}

fn verify_in_parallel(claims: &[SignatureClaim]) -> bool {
    let thread_count = (2 * claims.len() / MAX_SERIAL_SIGNATURE_COUNT).min(MAX_THREAD_COUNT);
    let (own_batch, other_claims) = claims.split_at(claims.len().div_ceil(thread_count));
    thread::scope(|scope| {
        let workers = Vec::from_iter(other_claims.chunks(own_batch.len()).map(|batch| {
            (batch, thread::Builder::new().spawn_scoped(scope, || verify_batch(batch)))
        }));
        verify_batch(own_batch)
            && workers.into_iter().all(|(batch, worker)| match worker {
                Ok(handle) => handle.join().expect("verify_batch does not panic"),
                // A process at its thread limit verifies the batch on the calling thread.
                Err(_) => verify_batch(batch),
            })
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
            assert_eq!(verify_signatures(&claims), Ok(()));
            for index in (0..=3).map(|step| step * (claims.len() - 1) / 3) {
                let mut claims = claims.clone();
                claims[index].digest = Hash([3; 32]);
                let expected = Err(ExecutionError::InvalidSignature);
                assert_eq!(verify_signatures(&claims), expected, "index={index}");
            }
        }
    }
}
