//! Nodes that serve a block of an ended epoch with a valid commit, which the later chain lacks.

use std::sync::Arc;
use std::time::Duration;

use basalt_api::testing::{derive_later_keys, sign_commit};
use basalt_audit::{AuditError, NodePool, export_trial_balance};
use basalt_types::{Change, Edit, EpochProof, Hash, Height, ValidatorId};

use crate::support::*;

#[tokio::test]
async fn trial_balance_refuses_a_block_that_its_successor_does_not_name() {
    let mut chain = TestChain::with_blocks(1);
    let mut fork = chain.clone();
    chain.add_blocks(4, &[]);
    fork.advance(&[], &[]);

    // Block 4 ends the epoch, and the new set signs block 5.
    let spec = Arc::new(chain.ledger.spec().clone_without_epochs());
    let (validator, state_hash) = (ValidatorId(0), Hash::default());
    let edits = vec![Edit::RotateKeys { validator, keys: derive_later_keys(validator) }];
    let change = Change { epoch: 1, expiry_height: Height(9), edits };
    let mut last_header = chain.blocks[&Height(4)].to_finalized_header();
    last_header.header.chain_state_hash = EpochProof::compute_commitment(&state_hash, &change);
    last_header.commit = sign_commit(&spec, &last_header.header, usize::MAX);
    spec.add_epoch(EpochProof { last_header, state_hash, change }).unwrap();
    let head = chain.blocks.get_mut(&Height(5)).unwrap();
    Arc::make_mut(&mut head.block).header.epoch = 1;
    head.commit = sign_commit(&spec, &head.block.header, usize::MAX);

    let expected_hash = chain.heads[2].hash();
    let chain = chain.into_shared();
    let nodes = serve_nodes(&[MockNode::new(&chain)]).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let export = async || {
        let pool = NodePool::new(spec.clone(), &nodes, Duration::from_secs(60)).unwrap();
        export_trial_balance(&pool, Some(Height(2)), file.path()).await
    };
    assert_eq!(export().await.unwrap().block_hash, expected_hash);
    chain.write().unwrap().blocks.insert(Height(2), fork.blocks[&Height(2)].clone());
    let error = export().await.unwrap_err();
    assert!(
        matches!(error, AuditError::ForgedBlock { expected, .. } if expected == expected_hash),
        "{error}"
    );
}
