//! A correct chain and history of two shards, served by a mock node.
//!
//! At height 2, account 0 pays 5 to account 1 of the other shard, which credits it at height 3.

use std::{fs, path::Path, sync::Arc};

use axum::{Json, Router, http::Uri};
use basalt_check::{CheckError, CheckOptions, Partition, Promise, Report, run_check};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use serde_json::{Value, json};

pub const GENESIS_TIME_MS: u64 = 0x01a2_f3c4_d5e6;
const REGION_COUNT: usize = 5;
pub const HEAD_HEIGHT: u64 = 20;
pub const EXPIRY_HEIGHT: u64 = 9;

pub fn format_hash(number: u64) -> String {
    format!("{number:064x}")
}

/// Returns an id of sender 0. The fixture's transfer has `number` 1.
pub fn format_id(number: u64) -> String {
    format!("{EXPIRY_HEIGHT:016x}{:016x}{}", 0, format_hash(number))
}

pub fn build_operation(amount: u64) -> Value {
    json!({ "id": format_id(1), "to": "BP95-1", "currency": "USD", "amount": amount.to_string() })
}

pub fn build_transaction(number: u64, nonce: u64, amount: u64) -> Value {
    let transaction = json!({ "from": "BP98-0", "nonce": nonce.to_string(), "operation": build_operation(amount) });
    json!({ "id": format_id(number), "transaction": transaction })
}

pub fn build_batches(amount: u64) -> Value {
    let credit = json!({ "account": "BP95-1", "currency": "USD", "amount": amount.to_string() });
    json!([{ "source_shard": 0, "debit_height": 2, "credits": [credit] }])
}

fn hash_seed_input(fields: &[&[u8]]) -> [u8; 32] {
    blake3::Hasher::new().update(&[13]).update(&fields.concat()).finalize().into()
}

/// The chain id and every seed reveal consist of zeros.
fn derive_seed(height: u64) -> [u8; 32] {
    match height {
        ..=2 => hash_seed_input(&[&[0; 32], &height.to_le_bytes()]),
        _ => hash_seed_input(&[
            &derive_seed(height - 1),
            &(height - 2).to_le_bytes(),
            &[1],
            &[0; 48],
        ]),
    }
}

pub struct Fixture {
    pub genesis: Value,
    pub options: CheckOptions,
    /// Response bodies by path.
    responses: Value,
    records: Vec<Value>,
}

impl Fixture {
    pub fn new() -> Self {
        let mut responses =
            json!({ "/v1/head": { "height": HEAD_HEIGHT, "hash": format_hash(HEAD_HEIGHT) } });
        for height in 1..=HEAD_HEIGHT {
            let hash = format_hash(height);
            let chunks = [0, 1].map(|shard| {
                responses[format!("/v1/shards/{shard}/chunks/{height}")] =
                    json!({ "hash": hash, "applied_batches": [], "transactions": [] });
                json!({ "shard": shard, "hash": hash, "account_count": 2, "transaction_count": 0 })
            });
            responses[format!("/v1/blocks/{height}")] = json!({
                "height": height, "hash": hash, "parent_hash": format_hash(height - 1),
                "timestamp_ms": GENESIS_TIME_MS + 1000 * height,
                "seed": const_hex::encode(derive_seed(height)), "seed_bias_level": 0,
                "seed_reveal": const_hex::encode([0; 48]), "chunks": chunks,
            });
        }
        let genesis = json!({
            "version": 2, "parameters": { "block_interval_ms": 1000 },
            "committee_sizes": [{ "seat_count": 180, "quorum": 121 }],
            "currencies": [{ "code": "USD", "supply": "9000000000", "treasury": "BP89-3" }],
            "shards": [{ "account_count": 2 }, { "account_count": 2 }],
            "validators": Vec::from_iter((0..30).map(|index| {
                json!({ "stake": 1, "shards": [], "region": (index % REGION_COUNT).to_string() })
            })),
        });
        let options = CheckOptions { complete_for: Some(Partition::ALL), ..Default::default() };
        let mut fixture = Self { genesis, options, responses, records: Vec::new() };
        for (height, shard) in (1..=HEAD_HEIGHT).flat_map(|height| [(height, 0), (height, 1)]) {
            fixture.set_certificate(height, shard, [180, 121], usize::MAX);
        }
        fixture.set_transaction(2, build_transaction(1, 0, 5));
        fixture.get_chunk(1, 3)["applied_batches"] = build_batches(5);
        fixture.add_head(Some(1), 1);
        fixture.add_call(
            json!({ "operation": "submit", "transfers": [build_operation(5)] }),
            json!({ "results": [{ "state": "accepted" }] }),
        );
        fixture.add_head(None, HEAD_HEIGHT);
        fixture
    }

    pub fn get_block(&mut self, height: u64) -> &mut Value {
        &mut self.responses[format!("/v1/blocks/{height}")]
    }

    pub fn get_chunk(&mut self, shard: u64, height: u64) -> &mut Value {
        &mut self.responses[format!("/v1/shards/{shard}/chunks/{height}")]
    }

    /// Draws a committee from the 30 equal validators. Its first `signer_count` members sign.
    pub fn set_certificate(&mut self, height: u64, shard: u8, size: [u16; 2], signer_count: usize) {
        self.set_regional_certificate((height, shard), size, signer_count, None);
    }

    /// Like [`Self::set_certificate`], without the validators of `skipped_region`.
    pub fn set_regional_certificate(
        &mut self,
        (height, shard): (u64, u8),
        [seat_count, quorum]: [u16; 2],
        signer_count: usize,
        skipped_region: Option<usize>,
    ) {
        let mut stream =
            ChaCha8Rng::from_seed(hash_seed_input(&[&derive_seed(height), &[3, shard]]));
        let (mut members, mut held_seats) = (Vec::new(), [0; 30]);
        if seat_count == 20_000 {
            members.extend(0..30);
            held_seats = std::array::from_fn(|index| [666, 667, 667][index % 3]);
        }
        while let free_seats @ 1.. = seat_count - held_seats.iter().sum::<u16>() {
            let validator = ((u128::from(stream.next_u64()) * 30) >> 64) as usize;
            if skipped_region == Some(validator % REGION_COUNT) {
                continue;
            }
            let held = &mut held_seats[validator];
            members.extend((*held == 0).then_some(validator));
            *held += if seat_count > 4096 { free_seats.min(666 - *held) } else { 1 };
        }
        let chunk = &mut self.get_block(height)["chunks"][usize::from(shard)];
        (chunk["seat_count"], chunk["quorum"]) = (json!(seat_count), json!(quorum));
        chunk["skipped_region"] = json!(skipped_region.map(|index| index.to_string()));
        chunk["seats"] = members.iter().map(|&id| json!([id, held_seats[id]])).collect();
        chunk["signers"] = members.into_iter().take(signer_count).collect();
    }

    pub fn get_submission_result(&mut self) -> &mut Value {
        &mut self.records[3]["response"]["results"][0]
    }

    pub fn set_transaction(&mut self, height: u64, transaction: Value) {
        self.get_chunk(0, height)["transactions"] = json!([transaction]);
        self.get_block(height)["chunks"][0]["transaction_count"] = json!(1);
    }

    /// Changes the amount of the fixture's transfer in the history and on the chain.
    pub fn set_amount(&mut self, amount: u64) {
        self.records[2]["transfers"][0] = build_operation(amount);
        self.set_transaction(2, build_transaction(1, 0, amount));
        self.get_chunk(1, 3)["applied_batches"] = build_batches(amount);
    }

    /// Adds a request and its reply after all earlier ones.
    pub fn add_call(&mut self, request: Value, response: Value) {
        self.add_reply(request, "response", response);
    }

    pub fn add_reply(&mut self, request: Value, field: &str, value: Value) {
        let request_id = self.records.len();
        let client = request["client"].as_str().unwrap_or("a").to_owned();
        let reply = json!({ "operation": request["operation"], field: value });
        for (record_type, fields) in [("request", request), ("reply", reply)] {
            let mut record = json!({ "type": record_type, "time_us": self.records.len(),
                                     "client": client, "node": 0, "request_id": request_id });
            record.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            self.records.push(record);
        }
    }

    pub fn add_head(&mut self, min_height: Option<u64>, height: u64) {
        self.add_call(
            json!({ "operation": "head", "min_height": min_height }),
            json!({ "height": height, "hash": format_hash(height) }),
        );
    }

    pub fn add_status(&mut self, height: u64, status: Value) {
        self.add_call(
            json!({ "operation": "status", "min_height": 1, "ids": [format_id(1)] }),
            json!({ "height": height, "statuses": [status] }),
        );
    }

    pub fn run(self) -> Result<Report, CheckError> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let api_url = format!("http://{}", listener.local_addr().unwrap());
        let responses = Arc::new(self.responses);
        let router =
            Router::new().fallback(async move |uri: Uri| Json(responses[uri.path()].clone()));
        runtime.spawn(axum::serve(listener, router).into_future());

        let directory = tempfile::tempdir().unwrap();
        let network = json!({
            "chain_id": format_hash(0), "genesis": "genesis.json",
            "test_accounts": { "account_count": 3 },
            "nodes": [{ "api_url": api_url, "shards": [0, 1] }],
        });
        let write_lines = |name: &str, lines: &[Value]| {
            let path = Path::join(directory.path(), name);
            fs::write(&path, lines.iter().map(|line| format!("{line}\n")).collect::<String>())
                .unwrap();
            path
        };
        write_lines("genesis.json", &[self.genesis]);
        let histories = vec![write_lines("history.jsonl", &self.records)];
        run_check(&CheckOptions {
            network: write_lines("network.json", &[network]),
            histories,
            ..self.options
        })
    }
}

/// Asserts that the fixture violates exactly `expected` after `change`.
#[track_caller]
pub fn assert_violations(expected: &[Promise], change: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    change(&mut fixture);
    let report = fixture.run().unwrap();
    assert_eq!(report.list_violated_promises(), expected, "{report}");
}
