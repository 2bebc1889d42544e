//! The behaviors of the abusive client.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use basalt_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_BODY_BYTES};
use basalt_api::{BlockRangeQuery, ReadQuery, routes};
use basalt_files::TestAccounts;
use basalt_types::{Amount, Height, ShardId, SignedTransaction, encoding::count_encoded_bytes};
use clap::ValueEnum;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{interval, sleep, timeout};
use tokio::{net::TcpStream, task::JoinSet};

use super::largest::{Kind, Shape, execute_transaction, set_largest_key_sets};
use super::{honest::FIRST_SENDER_INDEX, target::Target};

pub(super) const SECOND: Duration = Duration::from_secs(1);
pub(super) const SETUP_TIMEOUT: Duration = Duration::from_secs(100);
const NONCE_RANGE_COUNT: u64 = 1020;
const UNFUNDED_AMOUNT: Amount = Amount(2 * TestAccounts::OPENING_BALANCE.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Case {
    /// 200 connections request a large chunk and never read it
    UnreadDownloads,
    /// 256 event streams over large chunks are never read
    UnreadStreams,
    /// 256 connections read past states, statements, histories and streams of accounts with 18,000 payments of 16 legs
    AccountReads,
    /// 288 connections read the blocks, chunks, histories and streams of those accounts' shards
    ShardReads,
    /// 64 connections look up the most transactions and payments that a request may have
    LargestLookups,
    /// The three previous cases at once
    LargestReads,
    /// 16 connections declare a body of 4 MiB and send none
    DeclaredBodies,
    /// 4,100 long polls
    LongPolls,
    /// 8,200 idle connections
    IdleSockets,
    /// 8,200 idle connections to a node with 4,096 file descriptors
    FewDescriptors,
    /// 16 connections send 4 MiB of nested JSON arrays
    LargeJson,
    /// 800 accounts with 1,020 nonce ranges each send 1,600 declined transfers/s
    NonceRanges,
    /// 1,000 accounts send 10,000 declined transfers/s
    Declines,
    /// 48 connections send full batches of invalid signatures for the honest accounts
    InvalidSignatures,
    /// 16 connections send 4 MiB of valid payments with 16 legs and signers each
    LargestPayments,
    /// The same with holds and payments of 17 signers, half of them with 8 of 8 keys each
    LargestApprovals,
    /// The same with one signature for 16 legs: payments, holds, and settlements of invented holds
    LargestLegs,
}

impl Case {
    pub fn get_file_limit(self) -> Option<u32> {
        (self == Self::FewDescriptors).then_some(4096)
    }

    /// Prepares the ledger, and returns the tasks that run the case until they are aborted.
    pub async fn start_abusers(self, target: &Arc<Target>) -> Result<JoinSet<()>> {
        let format_get = |path: &str| format!("GET {path} HTTP/1.1\r\n\r\n");
        let post_header = format!(
            "POST {} HTTP/1.1\r\nContent-Type: application/json\r\n\
             Content-Length: {MAX_BODY_BYTES}\r\n\r\n",
            routes::TRANSACTIONS
        );
        let (connection_count, request) = match self {
            Self::UnreadDownloads => {
                let height = fill_nonce_ranges(target, 200).await?;
                (200, format_get(&routes::format_chunk_path(ShardId(0), height)))
            }
            Self::UnreadStreams => {
                let height = fill_nonce_ranges(target, 200).await?;
                (256, format_get(&format!("/v1/events?shard=0&from_height={height}")))
            }
            Self::AccountReads | Self::ShardReads | Self::LargestLookups | Self::LargestReads => {
                return super::reads::start_readers(self, target).await;
            }
            Self::DeclaredBodies => (16, post_header),
            Self::LongPolls => (4100, format_get("/v1/head?min_height=999999&timeout_ms=30000")),
            Self::IdleSockets | Self::FewDescriptors => (8200, String::new()),
            Self::LargeJson => {
                let arrays = "[0],".repeat(MAX_BODY_BYTES / 4);
                let body = format!(r#"{{"transaction":{{"operation":{{"to":[{arrays}"#);
                (16, post_header + &body[..MAX_BODY_BYTES])
            }
            Self::NonceRanges => {
                fill_nonce_ranges(target, 800).await?;
                return Ok(JoinSet::from_iter([send_declines(target.clone(), 800, 2)]));
            }
            Self::Declines => {
                return Ok(JoinSet::from_iter([send_declines(target.clone(), 1000, 10)]));
            }
            Self::LargestPayments => {
                let shape = Shape {
                    kind: Kind::Payment,
                    has_distinct_debits: true,
                    has_separate_sender: false,
                    has_key_sets: false,
                };
                return send_largest_batches(target, [shape; 4]).await;
            }
            Self::LargestLegs => {
                let kinds = [Kind::Payment, Kind::Payment, Kind::Hold, Kind::Settlement];
                let shapes = kinds.map(|kind| Shape {
                    kind,
                    has_distinct_debits: kind == Kind::Settlement,
                    has_separate_sender: false,
                    has_key_sets: false,
                });
                return send_largest_batches(target, shapes).await;
            }
            Self::LargestApprovals => {
                set_largest_key_sets(target).await?;
                let kinds = [
                    (Kind::Payment, true),
                    (Kind::Hold, true),
                    (Kind::Hold, false),
                    (Kind::Hold, false),
                ];
                let shapes = kinds.map(|(kind, has_key_sets)| Shape {
                    kind,
                    has_distinct_debits: true,
                    has_separate_sender: true,
                    has_key_sets,
                });
                return send_largest_batches(target, shapes).await;
            }
            Self::InvalidSignatures => return Ok(start_forgers(target, 48)),
        };
        let reads_response = !matches!(self, Self::UnreadDownloads | Self::UnreadStreams);
        let request = Arc::<str>::from(request);
        let start_connection = |_| repeat_request(target.clone(), request.clone(), reads_response);
        Ok((0..connection_count).map(start_connection).collect())
    }
}

/// Sends `request` on a new connection 1 s after each response, or every 11 s without reading.
async fn repeat_request(target: Arc<Target>, request: Arc<str>, reads_response: bool) {
    loop {
        if let Ok(mut stream) =
            TcpStream::connect(target.api_url.trim_start_matches("http://")).await
            && stream.write_all(request.as_bytes()).await.is_ok()
        {
            match reads_response {
                true => _ = stream.read_u8().await,
                false => sleep(10 * SECOND).await,
            }
        }
        sleep(SECOND).await;
    }
}

/// Returns whether no transaction of `batch` was refused.
pub(super) async fn submit_batch(target: &Target, batch: &[SignedTransaction]) -> bool {
    let query = ReadQuery { min_height: Some(Height(1)) };
    let result = target.client.submit_batch(target.spec.chain_id(), batch, query).await;
    result.is_ok_and(|response| response.results.iter().all(|item| item.error.is_none()))
}

/// Uses every other nonce of `sender_count` senders, and returns the height of the largest chunk.
async fn fill_nonce_ranges(target: &Arc<Target>, sender_count: u64) -> Result<Height> {
    const TASK_COUNT: u64 = 64;
    let sender_count = target.scale_count(sender_count);
    let fill_senders = |first_index| {
        let target = target.clone();
        async move {
            for index in (first_index..sender_count).step_by(TASK_COUNT as usize) {
                let transfers = (0..NONCE_RANGE_COUNT).map(|range| (2 * range + 1, 0));
                let expiry_height = target.estimate_expiry_height();
                let batch = target.sign_transfers(index, Amount(1), expiry_height, transfers);
                while !submit_batch(&target, &batch).await {
                    sleep(SECOND).await;
                }
            }
        }
    };
    let tasks = JoinSet::from_iter((0..TASK_COUNT).map(fill_senders));
    timeout(SETUP_TIMEOUT, tasks.join_all()).await.context("the setup was not accepted")?;
    loop {
        let blocks = target.client.list_blocks(BlockRangeQuery::default()).await?.blocks;
        let counts = blocks.iter().map(|block| (block.transaction_counts[0], block.height));
        if let Some((Some(0), _)) = counts.clone().next_back()
            && let Some((Some(transaction_count), height)) = counts.max()
        {
            eprintln!("  the largest chunk has {transaction_count} transactions");
            return Ok(height);
        }
    }
}

async fn send_declines(target: Arc<Target>, sender_count: u64, batches_per_second: u32) {
    let sender_count = target.scale_count(sender_count);
    let (mut timer, mut requests) = (interval(SECOND / batches_per_second), JoinSet::new());
    for nonce in 2 * NONCE_RANGE_COUNT.. {
        timer.tick().await;
        let (target, expiry_height) = (target.clone(), target.estimate_expiry_height());
        requests.spawn(async move {
            let batch = Vec::from_iter((0..sender_count).flat_map(|index| {
                let transfer = (nonce, nonce * sender_count + index);
                target.sign_transfers(index, UNFUNDED_AMOUNT, expiry_height, [transfer])
            }));
            submit_batch(&target, &batch).await
        });
    }
}

/// Four connections repeat a full batch of each of `shapes`, whose first payment or hold has executed.
async fn send_largest_batches(target: &Arc<Target>, shapes: [Shape; 4]) -> Result<JoinSet<()>> {
    let (mut batches, mut numbers) = (Vec::new(), 0..);
    for shape in shapes {
        let first =
            shape.sign_transaction(target, numbers.next().expect("the range is endless"))?;
        if shape.kind != Kind::Settlement {
            execute_transaction(target, &first, &[])
                .await
                .context("the largest transaction is invalid")?;
        }
        let (mut batch, mut body_bytes) =
            (Vec::new(), count_encoded_bytes(&(target.spec.chain_id(), 0_u32)));
        for number in numbers.by_ref().take(MAX_BATCH_TRANSACTIONS) {
            let signed = shape.sign_transaction(target, number)?;
            body_bytes += count_encoded_bytes(&signed);
            if body_bytes > MAX_BODY_BYTES {
                break;
            }
            batch.push(signed);
        }
        batches.push(batch);
    }
    let copies = batches.into_iter().flat_map(|batch| vec![batch; 4]);
    Ok(copies.map(|batch| repeat_batch(target.clone(), batch)).collect())
}

async fn repeat_batch(target: Arc<Target>, batch: Vec<SignedTransaction>) {
    loop {
        submit_batch(&target, &batch).await;
    }
}

fn start_forgers(target: &Arc<Target>, connection_count: usize) -> JoinSet<()> {
    let expiry_height = target.estimate_expiry_height();
    let mut batch = Vec::from_iter((0..MAX_BATCH_TRANSACTIONS as u64).flat_map(|index| {
        target.sign_transfers(FIRST_SENDER_INDEX + index, Amount(1), Height(1), [(2, index)])
    }));
    batch.iter_mut().for_each(|signed| signed.transaction.expiry_height = expiry_height);
    (0..connection_count).map(|_| repeat_batch(target.clone(), batch.clone())).collect()
}
