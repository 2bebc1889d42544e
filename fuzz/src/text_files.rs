//! What operators and users write: the genesis, configuration, CSV files and single values.

use std::{io::Write, sync::Arc};

use basalt_api::{Cursor, OperationJson};
use basalt_chain::ChainHead;
use basalt_client::{Approver, Proposal};
use basalt_config::{ConfigOverride, NodeConfig};
use basalt_files::{
    CsvReader, KeySeed, NetworkFile, RestartFile, format_amount, format_epochs, parse_amount,
    parse_epochs,
};
use basalt_runtime::testing::{build_payment, derive_account_key, derive_consensus_key};
use basalt_runtime::validate_witness_limit;
use basalt_types::encoding::encode;
use basalt_types::{
    AccountId, ChainSpec, Currency, Genesis, Hash, Height, KeySet, Reference, ReplayKey, SecretKey,
    Sequence, Transaction, TransactionId,
};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::ledger::{LEDGER, sign_transactions};
use crate::round_trip::{decode_canonical, decode_json, encode_json, parse_text};
use crate::{chain::check_duties, target::Seeds};

fn write_temporary_file(content: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    file
}

/// Mutations of the binary seed reach extreme integers sooner than those of the JSON seed.
pub fn build_genesis_seeds() -> Seeds {
    vec![encode_json(LEDGER.spec().genesis()), encode(LEDGER.spec().genesis())]
}

/// Checks that a chain can start from every genesis that passes validation.
pub fn check_genesis(input: &[u8]) -> Option<()> {
    let genesis: Genesis = decode_json(input).or_else(|| decode_canonical(input))?;
    let spec = Arc::new(ChainSpec::new(genesis).ok()?);
    assert_eq!(decode_json(&encode_json(spec.genesis())).as_ref(), Some(spec.genesis()));
    for shard in spec.iter_shards() {
        assert_eq!(spec.get_shard(spec.get_registrar_account(shard)), shard);
    }
    check_duties(&ChainHead::from_genesis(spec.clone()));
    validate_witness_limit(spec.genesis()).ok()
}

pub fn build_csv_seeds() -> Seeds {
    let account = AccountId(4);
    let plain = format!("to,amount,reference\n{account},12.50,\"a,\"\"b\"\" c\"\n{account},3,\n");
    let exported = format!("\u{feff}Payroll\r\n\r\nAmount;Name;To\r\n1.234,50;Zoë; {account}\r\n");
    let utf16 = exported.encode_utf16().flat_map(u16::to_le_bytes).collect();
    vec![plain.replace(',', "\t").replace('\n', "\r").into(), plain.into(), exported.into(), utf16]
}

/// Checks that line numbers increase and are bounded by the size of the file.
pub fn check_csv(input: &[u8]) -> Option<()> {
    let (file, currency) = (write_temporary_file(input), &LEDGER.spec().genesis().currencies[0]);
    let mut reader = CsvReader::open(file.path(), &["to", "amount"], &["reference"]).ok()?;
    let (mut previous_line, mut is_valid) = (1, true);
    while let Some(row) = reader.read_row().ok()? {
        let expected_lines = previous_line + 1..=input.len() as u64;
        assert!(expected_lines.contains(&row.line()), "{row:?}, expected {expected_lines:?}");
        previous_line = row.line();
        is_valid &= row.parse::<AccountId>("to").is_ok();
        is_valid &= row.parse_with("amount", |text| parse_amount(text, currency)).is_ok();
    }
    is_valid.then_some(())
}

pub fn build_config_seeds() -> Seeds {
    let network = json!({
        "version": 1,
        "chain_id": LEDGER.spec().chain_id(),
        "genesis": "genesis.json",
        "test_accounts": {"seed": 1, "account_count": 64},
        "nodes": [{"validator": 0, "api_url": "http://127.0.0.1:7100", "shards": [0]}],
    });
    let config = toml::to_string(&NodeConfig::default()).unwrap();
    let assignment = "log.format=json";
    vec![config.into(), assignment.into(), encode_json(&network), "07".repeat(32).into()]
}

/// Reads `input` as `config.toml`, an override of it, `network.json` and a key file.
pub fn check_config(input: &[u8]) -> Option<()> {
    let (file, text) = (write_temporary_file(input), String::from_utf8_lossy(input));
    let config = toml::from_str::<NodeConfig>(&text).ok().or_else(|| {
        NodeConfig::default().apply_override(&text.parse::<ConfigOverride>().ok()?).ok()
    });
    let results = [
        config.is_some(),
        NetworkFile::read(file.path()).is_ok(),
        KeySeed::read_file(file.path()).is_ok(),
    ];
    results.contains(&true).then_some(())
}

pub fn build_trust_seeds() -> Seeds {
    let first = LEDGER.spec();
    let spec = basalt_api::testing::restart_spec(first, Height(7), Hash([7; 32]), true);
    let restart = spec.restarts()[0].restart;
    let mut file = RestartFile::new(first, restart);
    for id in first.genesis_validators().iter_validators() {
        file.approvals.add_signature(&derive_consensus_key(id), &restart.compute_approval_digest());
    }
    vec![format_epochs(&spec).into(), encode_json(&file)]
}

/// Reads `input` as a trust file and as a restart file, and checks that the result can be saved.
pub fn check_trust_file(input: &[u8]) -> Option<()> {
    let genesis = || LEDGER.spec().genesis().clone();
    let spec = parse_epochs(genesis(), str::from_utf8(input).ok()?).ok().or_else(|| {
        serde_json::from_slice::<RestartFile>(input)
            .ok()?
            .apply_to_spec(LEDGER.spec(), <_>::default())
            .ok()
    })?;
    let saved = parse_epochs(genesis(), &format_epochs(&spec)).unwrap();
    assert_eq!(saved.incarnation_id(), spec.incarnation_id());
    Some(())
}

fn build_proposed_transaction() -> Transaction {
    Transaction {
        from: AccountId(4),
        replay_key: ReplayKey::Sequence(Sequence { number: 3, valid_until_ms: 1 << 40 }),
        expiry_height: Height(0),
        operation: build_payment(&[(4, 8, 0, 100), (8, 5, 1, 90)], Some(1 << 40)),
    }
}

pub fn build_proposal_seeds() -> Seeds {
    let (spec, transaction) = (LEDGER.spec(), build_proposed_transaction());
    let (sequence, hash) =
        (transaction.replay_key.get_sequence().unwrap(), transaction.compute_hash(spec.chain_id()));
    let secret_keys = [4, 8].map(AccountId).map(derive_account_key);
    let build_approver = |account| {
        let digest = transaction.compute_digest(spec.signing_domain(), &hash, account);
        let keys = KeySet::new(2, secret_keys.iter().map(SecretKey::get_public_key)).unwrap();
        let key_generation = account.0 % 3;
        let covered_id =
            transaction.replay_key.bind_key_generation(keys.find_covered_id(), key_generation);
        let digest = basalt_types::bind_digest(digest, covered_id);
        let approvals =
            secret_keys.iter().map(|key| (key.get_public_key(), key.sign(&digest))).collect();
        Approver { account, keys, key_generation, approvals }
    };
    vec![encode_json(&Proposal {
        version: 1,
        chain_id: *spec.chain_id(),
        incarnation_id: *spec.incarnation_id(),
        from: transaction.from,
        sequence: sequence.number,
        valid_until_ms: sequence.valid_until_ms,
        operation: OperationJson::from_operation(spec, &transaction.operation),
        created_after: Height(7),
        key_proofs: Vec::new(),
        approvers: [4, 8].map(AccountId).map(build_approver).into(),
    })]
}

/// Checks that the seed's approvals verify only for its own terms.
pub fn check_proposal(input: &[u8]) -> Option<()> {
    let proposal: Proposal = decode_json(input)?;
    let transaction = proposal.verify(LEDGER.spec()).ok()?;
    let has_approvals = proposal.approvers.iter().any(|approver| !approver.approvals.is_empty());
    assert!(!has_approvals || transaction == build_proposed_transaction(), "{proposal:?}");
    Some(())
}

pub fn build_value_seeds() -> Seeds {
    let id = sign_transactions(&LEDGER)[0].signed.transaction.compute_id(LEDGER.spec().chain_id());
    let cursor = Cursor { height: Height(300), index: 2 };
    let texts = [id.to_string(), id.from.to_string(), id.hash.to_string(), cursor.to_string()];
    let amounts = ["92233720368547758.07", "1\u{202f}234,5", "1'000'000", ".125"];
    texts.map(Vec::from).into_iter().chain(amounts.map(Vec::from)).collect()
}

/// Checks that formatting and then parsing restores each value that `input` parses as.
pub fn check_value(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    for decimals in [0, 2, 3, 18] {
        let currency = Currency { decimals, ..LEDGER.spec().genesis().currencies[0].clone() };
        if let Ok(amount) = parse_amount(text, &currency) {
            assert_eq!(parse_amount(&format_amount(amount, &currency), &currency), Ok(amount));
        }
    }
    let results = [
        parse_text::<TransactionId>(text).is_some(),
        parse_text::<AccountId>(text).is_some(),
        parse_text::<Hash>(text).is_some(),
        parse_text::<Cursor>(text).is_some(),
        text.parse::<Reference>().is_ok(),
    ];
    results.contains(&true).then_some(())
}
