//! `basalt recovery reopen`.
//!
//! A chunk orders its openings freely, so they cannot be given particular numbers. The command therefore
//! opens the missing numbers under the registrar's own key, then ends each shard's suspension of openings
//! with a lock, and then rotates each number whose owner is known to that owner's key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{io, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use basalt_client::{
    Attempt, BatchEntry, BatchJournal, Client, ClientError, ClientOptions, Receipt, Rejection,
    Sender, Signer,
};
use basalt_files::{CsvReader, KeySeed, NetworkFile, parse_account, parse_public_key};
use basalt_runtime::LOCK_LEAF_INDEX;
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Operation, ProvenKey, Reference, SecretKey,
    ShardId,
};
use clap::Args;
use futures::{StreamExt, future::try_join_all, stream};

use super::replaced_data::ReplacedData;
use crate::output::print_line;

/// Limits the accounts that a mistyped number opens on one shard.
const MAX_RESERVED_ACCOUNTS: u64 = 1_000_000;
const MAX_CONCURRENT_ROTATIONS: usize = 128;
/// Old data that ends longer before its restart is not enough, because the chain may have run on without its node.
const MAX_UNSEEN_MS: u64 = 60_000;
/// The numbers that each shard reserves for each block interval of a shorter time.
const MARGIN_PER_UNSEEN_BLOCK: u64 = 8;

#[derive(Args)]
pub struct ReopenArguments {
    /// The network.json of a client that has accepted the restart
    #[arg(long, value_name = "FILE", env = "BASALT_NETWORK", hide_env_values = true)]
    network: PathBuf,
    /// The registrar's key file; repeat it for several, of which the first gets the reserved accounts [default: derived on a test network]
    #[arg(long = "key", value_name = "FILE")]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    issued: IssuedNumbers,
}

/// The evidence of the numbers that the undone blocks have issued. All of it counts.
#[derive(Args)]
#[group(required = true, multiple = true)]
struct IssuedNumbers {
    /// CSV with the columns account and public_key. A row without a key only reserves its number
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// Reserve every number that these old data directories of nodes have seen issued
    #[arg(long, value_name = "DIR", num_args = 1..)]
    replaced_data: Vec<PathBuf>,
    /// Reserve this many further numbers on each shard. 0 states that no other number was issued
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_RESERVED_ACCOUNTS))]
    reserve: Option<u64>,
}

type Owners = BTreeMap<AccountId, Option<ProvenKey>>;

fn read_owners(path: &Path, allows_numbers: bool) -> Result<Owners> {
    let (mut reader, mut owners) =
        (CsvReader::open(path, &["account", "public_key"], &[])?, Owners::new());
    while let Some(row) = reader.read_row()? {
        let describe_row = || format!("{}: line {}", path.display(), row.line());
        let account = row.parse_with("account", |text| parse_account(text, allows_numbers))?;
        // The usual error would quote the cell, which may hold a secret key.
        let text = Some(row.get("public_key")).filter(|text| !text.is_empty());
        let key = text.map(parse_public_key).transpose().with_context(describe_row)?;
        if owners.insert(account, key).is_some_and(|earlier| earlier != key) {
            bail!("{}: an earlier row gives account {account} another key", describe_row());
        }
    }
    Ok(owners)
}

/// Returns how many further numbers each shard reserves if `replaced` is the only evidence. Fails unless that
/// covers each restart since `lock_height`, at which the openings last resumed, and the last one.
fn compute_margin(spec: &ChainSpec, lock_height: Height, replaced: &[ReplacedData]) -> Result<u64> {
    let (first_height, mut max_unseen_ms) = (lock_height.min(spec.get_restart_height()), 0);
    let restarts = spec.restarts().iter().map(|signed| signed.restart);
    for restart in restarts.filter(|restart| restart.height >= first_height) {
        let (height, covering) =
            (restart.height, replaced.iter().filter(|data| data.covered_restart == Some(restart)));
        let timestamp_ms = covering.map(|data| data.timestamp_ms).max().with_context(|| {
            format!(
                "--replaced-data ends below block {height} of the branch that the restart at this height \
                 has replaced, so it shows no undone opening; name the data of a node that ran until that \
                 restart, or pass --accounts or --reserve"
            )
        })?;
        let unseen_ms = restart.created_ms.saturating_sub(timestamp_ms);
        ensure!(
            unseen_ms <= MAX_UNSEEN_MS,
            "--replaced-data ends {} s before the restart at height {height}, and later blocks may have \
             issued more numbers; add --accounts or --reserve, which is 0 if the chain had stopped by then",
            unseen_ms / 1000
        );
        max_unseen_ms = unseen_ms.max(max_unseen_ms);
    }
    Ok(max_unseen_ms / u64::from(spec.parameters().block_interval_ms) * MARGIN_PER_UNSEEN_BLOCK)
}

pub async fn reopen_accounts(arguments: &ReopenArguments) -> Result<()> {
    let (network, issued) = (NetworkFile::read(&arguments.network)?, &arguments.issued);
    let spec = Arc::new(network.read_spec()?);
    let restart = spec
        .restarts()
        .last()
        .context("the trust file has no restart; run `basalt recovery accept` first")?
        .restart;
    let seeds = match (&arguments.keys[..], network.test_accounts) {
        ([], Some(accounts)) => vec![accounts.get_keys().derive_registrar_seed()],
        ([], None) => bail!("--key is required: the registrar's key file"),
        (paths, _) => {
            paths.iter().map(|path| KeySeed::read_file(path)).collect::<Result<_, _>>()?
        }
    };
    let owners =
        issued.accounts.as_ref().map(|path| read_owners(path, network.test_accounts.is_some()));
    let owners = owners.transpose()?.unwrap_or_default();
    let mut account_counts = vec![0; spec.shard_count().into()];
    for account in owners.keys() {
        let count = &mut account_counts[spec.get_shard(*account).as_index()];
        *count = account.get_leaf_index(spec.shard_count()).saturating_add(1).max(*count);
    }
    let replaced =
        issued.replaced_data.iter().map(|directory| ReplacedData::open(directory, &spec));
    let replaced = replaced.collect::<Result<Vec<_>>>()?;
    for data in &replaced {
        for (count, &other) in account_counts.iter_mut().zip(&data.account_counts) {
            *count = other.max(*count);
        }
    }

    let urls = network.nodes.iter().map(|node| node.api_url.as_str());
    let client = Client::new(spec.clone(), urls, ClientOptions::default())?;
    let registrar =
        Registrar { client, secret_keys: seeds.iter().map(KeySeed::to_secret_key).collect() };
    let margin = match (issued.reserve, &issued.accounts) {
        (None, None) => compute_margin(&spec, registrar.read_lock_height().await?, &replaced)?,
        (reserve, _) => reserve.unwrap_or_default(),
    };
    let plans = spec
        .iter_shards()
        .zip(account_counts)
        .map(|(shard, count)| registrar.plan_shard(shard, count, margin));
    let plans = try_join_all(plans).await?;
    let reserved_count: u64 =
        try_join_all(plans.into_iter().map(|plan| registrar.resume_shard(plan)))
            .await?
            .into_iter()
            .sum();
    print_line!("Reserved {reserved_count} account numbers. Openings have resumed on all shards");

    let mut conflict_count = 0;
    for data in replaced.iter().filter(|_| restart.follows_fork) {
        conflict_count += registrar.report_conflicts(data, &owners).await?;
    }
    let owned =
        Vec::from_iter(owners.into_iter().filter_map(|(account, key)| Some((account, key?))));
    let mut height = registrar.client.get_head_height().await?;
    if !owned.is_empty() && spec.is_restricted(height.next()) {
        print_line!("Waiting for height {}, from which keys can rotate", restart.resume_height);
        while spec.is_restricted(height.next()) {
            height = registrar.client.wait_for_height(height.next()).await?;
        }
    }
    let rotations = stream::iter(&owned).map(async |&(account, key)| {
        let result = registrar.return_account(account, key).await;
        result.inspect_err(|error| eprintln!("error: cannot return account {account}: {error:#}"))
    });
    let results: Vec<_> = rotations.buffer_unordered(MAX_CONCURRENT_ROTATIONS).collect().await;
    let (listed_count, returned_count) = (owned.len(), results.iter().flatten().count());
    print_line!("{returned_count} of {listed_count} listed accounts have their owners' keys");
    ensure!(
        returned_count == listed_count,
        "{} listed accounts lack their owners' keys; repeat the command once the errors above are resolved",
        listed_count - returned_count
    );
    ensure!(conflict_count == 0, "both branches of the fork have issued the accounts named above");
    Ok(())
}

struct Registrar {
    client: Client,
    /// Not empty. The first gets the reserved accounts.
    secret_keys: Vec<SecretKey>,
}

struct ShardPlan {
    shard: ShardId,
    sender: Sender,
    is_suspended: bool,
    /// The number of accounts that the shard must have.
    account_count: u64,
}

/// An opening that a repeat does not know of can only reserve one more number.
struct NoJournal;

impl BatchJournal for NoJournal {
    fn record_attempts(&mut self, _: &[(usize, Attempt)]) -> io::Result<()> {
        Ok(())
    }

    fn record_receipts(&mut self, _: &[(usize, Receipt)]) -> io::Result<()> {
        Ok(())
    }
}

impl Registrar {
    /// Returns the lowest height at which the openings of a shard last resumed, or 0.
    async fn read_lock_height(&self) -> Result<Height> {
        let spec = self.client.spec();
        let read_height = async |shard| {
            let account = self.client.get_account(spec.get_registrar_account(shard)).await?;
            let proof = account.and_then(|account| account.proof);
            anyhow::Ok(proof.map_or(Height(0), |proof| proof.account.0.authority.last_lock_height))
        };
        Ok(try_join_all(spec.iter_shards().map(read_height))
            .await?
            .into_iter()
            .min()
            .unwrap_or_default())
    }

    /// Names each account without a listed owner that the losing branch in `data` has issued, and that is not
    /// reserved. Returns their number.
    async fn report_conflicts(&self, data: &ReplacedData, owners: &Owners) -> Result<usize> {
        let (mut conflict_count, shard_count) = (0, self.client.spec().shard_count());
        for (shard, indexes) in data.list_forked_indexes(&self.client).await? {
            let accounts =
                indexes.map(|index| AccountId::from_leaf_index(shard, index as u32, shard_count));
            for account in accounts.filter(|account| !matches!(owners.get(account), Some(Some(_))))
            {
                let Some(state) = self.client.get_account(account).await? else { continue };
                if self.secret_keys.iter().all(|key| key.get_public_key() != state.public_key) {
                    eprintln!(
                        "error: the losing branch has issued account {account} too; unless both gave it to \
                         one owner, freeze it and stop all payments to it"
                    );
                    conflict_count += 1;
                }
            }
        }
        Ok(conflict_count)
    }

    /// Checks the key and the size of the task. It sends nothing.
    async fn plan_shard(
        &self,
        shard: ShardId,
        issued_count: u64,
        margin: u64,
    ) -> Result<ShardPlan> {
        let (client, account) = (&self.client, self.client.spec().get_registrar_account(shard));
        let own_key = ProvenKey::from_secret_key(&self.secret_keys[0]);
        let signers = self.secret_keys.iter().map(|key| Arc::new(key.clone()) as Arc<dyn Signer>);
        let sender =
            client.create_sender(account, signers.collect()).await?.with_new_keys([own_key]);
        client.get_sender_account(&sender).await?;
        let is_suspended = client.has_suspended_openings(account).await?;
        let current_count = u64::from(client.get_account_count(shard).await?);
        let account_count =
            issued_count.max(current_count).saturating_add(if is_suspended { margin } else { 0 });
        ensure!(
            account_count - current_count <= MAX_RESERVED_ACCOUNTS,
            "shard {shard} would get {} accounts, expected at most {MAX_RESERVED_ACCOUNTS}; check the numbers",
            account_count - current_count
        );
        Ok(ShardPlan { shard, sender, is_suspended, account_count })
    }

    /// Returns the number of accounts that it has opened.
    async fn resume_shard(&self, plan: ShardPlan) -> Result<u64> {
        let (client, ShardPlan { shard, sender, is_suspended, account_count }) =
            (&self.client, plan);
        let count_missing = async || {
            Ok::<_, ClientError>(
                account_count.saturating_sub(client.get_account_count(shard).await?.into()),
            )
        };
        let missing_count = count_missing().await?;
        let opening = Operation::OpenAccount { public_key: self.secret_keys[0].get_public_key() };
        client
            .execute_batch(
                &sender,
                &vec![BatchEntry::New(opening); missing_count as usize],
                &mut NoJournal,
            )
            .await?;
        ensure!(
            count_missing().await? == 0,
            "shard {shard} has not opened every number; repeat the command"
        );
        if is_suspended {
            let to =
                AccountId::from_leaf_index(shard, LOCK_LEAF_INDEX, client.spec().shard_count());
            let lock = Operation::Transfer {
                to,
                currency: CurrencyId(0),
                amount: Amount(1),
                reference: Reference::default(),
            };
            match client.execute_operation(&sender, lock).await {
                // The recipient of a lock does not exist.
                Ok(_) | Err(ClientError::Rejected(Rejection::Declined { .. })) => {}
                Err(error) => bail!(error),
            }
        }
        Ok(missing_count)
    }

    /// Fails unless `account` then has `key`.
    async fn return_account(&self, account: AccountId, key: ProvenKey) -> Result<()> {
        let state = self.client.get_account(account).await?;
        let current_key = state.context("it has not been opened")?.public_key;
        if current_key == key.public_key() {
            return Ok(());
        }
        let spec = self.client.spec();
        let is_registrar = account == spec.get_registrar_account(spec.get_shard(account));
        let own_key = self.secret_keys.iter().find(|key| key.get_public_key() == current_key);
        let own_key = own_key.filter(|_| !is_registrar).with_context(|| {
            format!(
                "it is not reserved, and keeps its key {current_key}; if its owner has rotated to that \
                 key, delete its row, and otherwise freeze it and stop all payments to it"
            )
        })?;
        let sender = Sender::new(account, own_key.clone()).with_new_keys([key]);
        let rotation = Operation::RotateKey { public_key: key.public_key() };
        Ok(self.client.execute_operation(&sender, rotation).await.map(drop)?)
    }
}
