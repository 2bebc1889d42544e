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
use basalt_files::{
    CsvReader, KeySeed, NetworkFile, ReplacedKeysFile, parse_account, parse_public_key,
};
use basalt_runtime::LOCK_LEAF_INDEX;
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Height, Operation, ProvenKey, Reference, Restart,
    SecretKey, ShardId,
};
use clap::Args;
use futures::{StreamExt, future::join_all, stream};

use super::replaced_data::{ReplacedData, read_approved_counts};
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

/// Returns the restarts since `lock_height`, at which the openings last resumed, and the last one.
fn list_pending_restarts(spec: &ChainSpec, lock_height: Height) -> Vec<&Restart> {
    let first_height = lock_height.min(spec.get_restart_height());
    let restarts = spec.restarts().iter().map(|signed| &signed.restart);
    restarts.filter(|restart| restart.height >= first_height).collect()
}

/// Returns how many further numbers each shard reserves if `replaced` is the only evidence. Fails unless that
/// covers each of `pending`, and each restart of its own that the chain has replaced, perhaps before its `reopen`.
fn compute_margin(
    spec: &ChainSpec,
    pending: &[&Restart],
    replaced: &[ReplacedData],
) -> Result<u64> {
    let mut required = Vec::from_iter(pending.iter().map(|&restart| (spec.restarts(), restart)));
    for list in replaced.iter().filter_map(|data| data.restarts.as_ref()) {
        required.extend(list.iter_difference(spec.restarts()).map(|restart| (list, restart)));
    }
    let mut max_unseen_ms = 0;
    for (list, restart) in required {
        let (height, covering) =
            (restart.height, replaced.iter().filter(|data| data.covers_restart(list, restart)));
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
    let approved_counts = read_approved_counts(&network.genesis)?;
    for counts in replaced.iter().map(|data| &data.account_counts).chain([&approved_counts]) {
        for (count, &other) in account_counts.iter_mut().zip(counts) {
            *count = other.max(*count);
        }
    }

    let urls = network.nodes.iter().map(|node| node.api_url.as_str());
    let client = Client::new(spec.clone(), urls, ClientOptions::default())?;
    let registrar =
        Registrar { client, secret_keys: seeds.iter().map(KeySeed::to_secret_key).collect() };
    let mut errors = Vec::new();
    let plans = spec.iter_shards().map(|shard| registrar.plan_shard(shard));
    let mut available = Vec::new();
    for (shard, result) in spec.iter_shards().zip(join_all(plans).await) {
        match result {
            Ok(plan) => available.push(plan),
            Err(error @ ClientError::Unavailable { .. }) => {
                errors.push(format!("shard {shard} is unavailable: {error}"));
            }
            Err(error) => bail!(error),
        }
    }
    let replaced_keys = ReplacedKeysFile::read(&network.genesis)?.list_signers().keys;
    for plan in &available {
        let account = spec.get_registrar_account(plan.shard);
        if let Some(key) = replaced_keys.get(&account) {
            let state = registrar.client.get_account(account).await?;
            ensure!(
                state.is_none_or(|state| state.public_key != key.public_key) || !plan.is_suspended,
                "the restart has undone a key change of registrar {account}; repeat it with `basalt account \
                 rotate-key` or `set-keys`, which need not wait for the pause, and then pass the new --key"
            );
        }
    }
    let shards = Vec::from_iter(available.iter().map(|plan| plan.shard));
    let lock_height = available.iter().map(|plan| plan.lock_height).min();
    let pending = list_pending_restarts(&spec, lock_height.with_context(|| errors.join("; "))?);
    let margin = match (issued.reserve, &issued.accounts) {
        (None, None) => compute_margin(&spec, &pending, &replaced)?,
        (reserve, _) => reserve.unwrap_or_default(),
    };
    let follows_fork = pending.iter().any(|restart| restart.follows_fork);
    let mut losing = Vec::new();
    for data in replaced.iter().filter(|_| follows_fork) {
        match data.has_lost_fork(&registrar.client).await {
            Ok(has_lost) => losing.extend(has_lost.then_some(data)),
            Err(error) => errors.push(describe_comparison_error(data, &error)),
        }
    }
    let may_resume = !follows_fork || !losing.is_empty() || issued.reserve.is_some();
    if !may_resume && available.iter().any(|plan| plan.is_suspended) {
        errors.push(
            "openings stay suspended, because no --replaced-data has the fork's losing branch; name the data \
             of a node that followed it, or add --reserve, which is 0 if it issued no other number"
                .into(),
        );
    }
    for plan in &mut available {
        plan.raise_account_count(account_counts[plan.shard.as_index()], margin)?;
    }
    let results = available.into_iter().map(|plan| registrar.resume_shard(plan, may_resume));
    let mut reserved_count = 0;
    for (shard, result) in shards.iter().zip(join_all(results).await) {
        match result {
            Ok(count) => reserved_count += count,
            Err(error) => errors.push(format!("cannot resume shard {shard}: {error:#}")),
        }
    }
    let state = if errors.is_empty() { ". Openings have resumed on all shards" } else { "" };
    print_line!("Reserved {reserved_count} account numbers{state}");

    let mut conflict_count = 0;
    for data in losing {
        match registrar.report_conflicts(data, &owners, &shards).await {
            Ok(count) => conflict_count += count,
            Err(error) => errors.push(describe_comparison_error(data, &error)),
        }
    }
    errors.iter().for_each(|error| eprintln!("error: {error}"));
    let owned =
        Vec::from_iter(owners.into_iter().filter_map(|(account, key)| Some((account, key?))));
    let mut height = registrar.client.get_head_height().await?;
    if !owned.is_empty() && height.next() < restart.resume_height {
        print_line!("Waiting for height {}, from which keys can rotate", restart.resume_height);
        while height.next() < restart.resume_height {
            height = registrar.client.wait_for_height(height.next()).await?;
        }
    }
    let reachable = owned.iter().filter(|(account, _)| shards.contains(&spec.get_shard(*account)));
    let rotations = stream::iter(reachable).map(async |&(account, key)| {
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
    ensure!(errors.is_empty(), "repeat the command once the errors above are resolved");
    Ok(())
}

fn describe_comparison_error(data: &ReplacedData, error: &anyhow::Error) -> String {
    let name = data.directory.display();
    format!("cannot tell which accounts both {name} and the kept branch have issued: {error:#}")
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
    /// The height at which its openings last resumed, or 0.
    lock_height: Height,
}

impl ShardPlan {
    /// Includes `issued_count` accounts, and `margin` more if the openings are suspended.
    fn raise_account_count(&mut self, issued_count: u64, margin: u64) -> Result<()> {
        let margin = if self.is_suspended { margin } else { 0 };
        let added_count = issued_count.saturating_sub(self.account_count).saturating_add(margin);
        ensure!(
            added_count <= MAX_RESERVED_ACCOUNTS,
            "shard {} would get {added_count} accounts, expected at most {MAX_RESERVED_ACCOUNTS}; check the numbers, \
             and those in genesis.issued.json",
            self.shard
        );
        self.account_count += added_count;
        Ok(())
    }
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
    /// Names each account of `shards` without a listed owner that the losing branch in `data` has issued, and that is not
    /// reserved. Returns their number.
    async fn report_conflicts(
        &self,
        data: &ReplacedData,
        owners: &Owners,
        shards: &[ShardId],
    ) -> Result<usize> {
        let (mut conflict_count, shard_count) = (0, self.client.spec().shard_count());
        let forked = data.list_forked_indexes(&self.client).await?;
        for (shard, indexes) in forked.into_iter().filter(|(shard, _)| shards.contains(shard)) {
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

    /// Checks the key, and reads the state of `shard`. It sends nothing.
    async fn plan_shard(&self, shard: ShardId) -> Result<ShardPlan, ClientError> {
        let (client, account) = (&self.client, self.client.spec().get_registrar_account(shard));
        let own_key = ProvenKey::from_secret_key(&self.secret_keys[0]);
        let signers = self.secret_keys.iter().map(|key| Arc::new(key.clone()) as Arc<dyn Signer>);
        let sender =
            client.create_sender(account, signers.collect()).await?.with_new_keys([own_key]);
        client.get_sender_account(&sender).await?;
        let is_suspended = client.has_suspended_openings(account).await?;
        let account_count = client.get_account_count(shard).await?.into();
        let proof = client.get_account(account).await?.and_then(|account| account.proof);
        let lock_height =
            proof.map_or(Height(0), |proof| proof.account.0.authority.last_lock_height);
        Ok(ShardPlan { shard, sender, is_suspended, account_count, lock_height })
    }

    /// Returns the number of accounts that it has opened. Without `may_resume`, a suspension stays.
    async fn resume_shard(&self, plan: ShardPlan, may_resume: bool) -> Result<u64> {
        let (client, ShardPlan { shard, sender, is_suspended, account_count, .. }) =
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
        if is_suspended && may_resume {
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
