//! Hashes of whole histories. Those of versions 1 to 4 are what release 0.4.0 computes, and that of version 5 what 0.5.0 does.

use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer, derive_account_key};
use basalt_types::encoding::encode;
use basalt_types::{AccountId, Operation, PaymentId, ProtocolVersion, ShardId};

/// Returns the hash of every witness, chunk, delivery and final snapshot of a chain with each
/// operation and outcome, omitted chunks and small byte budgets.
fn hash_history(version: ProtocolVersion) -> String {
    let mut fixture = TestLedger::from_version(&TestConfig::default(), version);
    let mut hasher = blake3::Hasher::new();
    for step in 0..24_u64 {
        let mut candidates = Vec::from_iter((4..40).map(|from| {
            let (to, amount) = ((from * 7 + step * 13) % 80, (from + step) % 7 * 100_000 + 1);
            let (from, operation) = (AccountId(from), build_transfer(AccountId(to), amount));
            if from.0 % 5 == 0 && version != ProtocolVersion::V1 {
                return fixture.sign_payment(
                    from,
                    PaymentId(u128::from(step).to_be_bytes()),
                    operation,
                );
            }
            fixture.sign_operation(from, step * (1 + from.0 % 2), operation)
        }));
        let public_key = derive_account_key(AccountId(1000 + step)).get_public_key();
        let lock = build_transfer(AccountId::from_leaf_index(ShardId(1), u32::MAX, 4), 1);
        candidates.extend([
            fixture.sign_operation(
                AccountId(step % 4),
                step,
                Operation::OpenAccount { public_key },
            ),
            fixture.sign_operation(AccountId(40 + step), 0, Operation::RotateKey { public_key }),
            fixture.sign_operation(AccountId(1), 100 + step, lock),
        ]);
        let shards = (0..4).filter(|&shard| u64::from(shard) != step % 6).map(ShardId);
        let byte_budget = if step % 3 == 0 { 1500 } else { usize::MAX };
        let chunks = Vec::from_iter(
            shards.map(|shard| fixture.build_chunk(shard, &candidates, byte_budget)),
        );
        fixture.include_chunks(&chunks);
        for built in &chunks {
            hasher.update(&encode(&(&built.witness, &built.chunk, &built.deliveries)));
        }
    }
    for state in &fixture.states {
        hasher.update(&state.freeze().encode_part(0).unwrap());
    }
    hasher.finalize().to_hex()[..32].to_owned()
}

#[test]
fn released_versions_keep_every_byte() {
    let versions = [
        ProtocolVersion::V1,
        ProtocolVersion::V2,
        ProtocolVersion::V3,
        ProtocolVersion::V4,
        ProtocolVersion::V5,
    ];
    assert_eq!(
        versions.map(hash_history),
        [
            "02dff1b24dc33c747726192061f3ec87",
            "3d9e024e72005e883801e2f29e522ff9",
            "5d901fb0a52ae45047342c100e53bd71",
            "e1aa387a7c66bdb6ae520a76a2490db5",
            "52c7a00c09e479ae00c56a90147badb5"
        ]
    );
}
