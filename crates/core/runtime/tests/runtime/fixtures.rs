//! Byte-exact encodings and hashes. A change to any of them is a change of protocol.

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{Account, Balances, NonceSet, ShardState};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, Amount, CurrencyId, Hash, Height, Nonce, ProtocolVersion, PublicKey, ShardId,
};

#[test]
fn encodes_and_hashes_an_account() {
    let balances =
        [(CurrencyId(0), Amount(500)), (CurrencyId(2), Amount(1)), (CurrencyId(3), Amount(0))];
    let mut account = Account::new(PublicKey([7; 32]), balances);
    for (nonce, height) in [(0, 1), (5, 2), (300, 3)] {
        account.authority.nonces.insert(Nonce(nonce), Height(height), 128).unwrap();
    }
    assert_eq!(hex::encode(encode(&account)), "07".repeat(32) + "0102040102a602010103f4030001");
    assert_eq!(
        account.compute_leaf_hash().to_string(),
        "0b2aa0c3ab8b464c27dda1937844ba438312b04fa9f4ce2cee2c64b09386ea67"
    );
    let state = ShardState::from_accounts(ShardId(0), vec![account; 3]);
    assert_eq!(
        state.summary().state_root.to_string(),
        "f97eb39f14ba028e8edc25e2d82d60676cf3d13e64cca1f5b26c3a212c171cd6"
    );
}

#[test]
fn rejects_noncanonical_account_fields() {
    assert!(decode::<Balances>(&[2, 0, 1]).is_ok());
    assert!(decode::<Balances>(&[2, 1, 0]).is_err(), "trailing zero");
    assert!(decode::<Balances>(&[33; 34]).is_err(), "33 currencies");
    assert!(decode::<NonceSet>(&[0, 1, 1, 1, 0]).is_ok());
    assert!(decode::<NonceSet>(&[0, 1, 0, 1, 0]).is_err(), "empty gap");
    assert!(decode::<NonceSet>(&[0, 1, 1, 0, 0]).is_err(), "empty range");
    assert!(decode::<NonceSet>(&encode(&(Nonce(u64::MAX), [1_u8; 4]))).is_err(), "overflow");
}

#[test]
fn encodes_a_version_1_witness_with_one_credit_and_one_transfer() {
    let config = TestConfig {
        shard_count: 2,
        accounts_per_shard: 3,
        currency_count: 1,
        parameters: basalt_types::Parameters {
            min_applied_credits: 4096,
            max_batch_credits: 2048,
            ..Default::default()
        },
        ..TestConfig::default()
    };
    let states = vec![config.build_state(ShardId(0)), config.build_state(ShardId(1))];
    let mut genesis = config.build_genesis(&states);
    genesis.version = ProtocolVersion::V1;
    genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
    let mut fixture = TestLedger::from_genesis(genesis, states);
    assert_eq!(
        fixture.spec().chain_id().to_string(),
        "20fe9991b8a4b14375a70ee3707ac9ec29c935f2078668e3694372b2393584db",
        "the hashes and the signature below depend on the genesis and its default parameters"
    );
    fixture
        .advance_without(&[ShardId(0)], &[fixture.sign_transfer(AccountId(1), AccountId(2), 7, 0)]);
    fixture.context.parent_hash = Hash([9; 32]);
    let chunks = fixture.advance(&[fixture.sign_transfer(AccountId(0), AccountId(3), 5, 0)]);
    let expected = [
        // Version, height, shard and demands.
        "0102000001",
        // One batch and its proof.
        "01000100078a728a4314c609761b1562c462b12965cd3866d2be4a528abc2fa7a5f6e49e62",
        "0000000000000000000000000000000000000000000000000000000000000000",
        // One transaction and its signature.
        "01000081010003000500",
        "3fbcb5d0a509bb3373de644f53ffac955010bff59b962eff8be1dcc30f041f51",
        "0025ad8a438220b2bfa39be62e3ef3048382a44b5c1e65bed39e77e6e8d93c03",
        // The leaves of the sender and of the credited account.
        "8a2eb034782b808c0576369cbee356e31260819d681759859be87e0becd77647000001c0843d",
        "8a6c32af2e2153f035e8652e87ed3fb14d40562737e2cc8406c12e7df146f0a901c0843d",
        // The state proof.
        "b6939577d74fdbf720f23b147cc99c72fcaed1ff41d778897d2d8871aae4e415",
        // The chunk hash.
        "bdab0a05359ebed80b953c26a39fd78ee80594537292163186417ad37d274538",
    ];
    assert_eq!(hex::encode(&chunks[0].witness), expected.concat());
}
