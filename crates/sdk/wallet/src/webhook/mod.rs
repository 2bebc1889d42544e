//! `basalt webhook`, a relay from the SDK's verified feed to one HTTP receiver.
//!
//! The relay delivers one block at a time, and stores the next height once the receiver has
//! acknowledged every message of the block. The ledger is the only queue, so a slow receiver costs no
//! memory, and a crash repeats at most one block.

mod backoff;
mod cursor;
mod message;
mod receiver;
mod signature;

use std::time::{Duration, Instant};
use std::{fs, path::PathBuf, pin::pin, process::ExitCode};

use anyhow::Context;
use basalt_api::ErrorCode;
use basalt_client::{AccessToken, BlockEvents, ClientError, FeedQuery, TransportOptions};
use basalt_types::{Hash, Height};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};

use self::receiver::{Receiver, ReceiverArguments};
use self::{backoff::Backoff, cursor::CursorFile, message::Message};
use crate::events::SelectionArguments;
use crate::output::{print_progress, print_result};
use crate::wallet::{NetworkArguments, Wallet};

/// Other commands save the epochs when they exit, but a signal ends the relay.
const EPOCHS_SAVE_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Debug, Args)]
pub struct WebhookArguments {
    #[command(flatten)]
    receiver: ReceiverArguments,
    /// The file that stores the next height to deliver
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// The first height, if the cursor file does not exist yet
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// After a restart that ends a fork: the receiver undoes the events above this height, and gets the kept ones
    #[arg(long, value_name = "HEIGHT")]
    undo_above: Option<Height>,
    /// Exit after this height [default: follow the chain]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    #[command(flatten)]
    selection: SelectionArguments,
    /// The maximum number of concurrent requests, each for another account
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    concurrency: u16,
    /// A file with the nodes' access token, which may be replaced at any time [default: BASALT_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

struct Relay {
    arguments: WebhookArguments,
    wallet: Wallet,
    token: AccessToken,
    receiver: Receiver,
    query: FeedQuery,
}

pub async fn run_webhook(arguments: WebhookArguments) -> ExitCode {
    let result = async { Relay::open(arguments)?.deliver_with_retries().await }.await;
    // A `ChainRestarted` cause would select the exit status of a payment with an unknown outcome.
    let result = result.map_err(|error| anyhow::anyhow!("{error:#}"));
    result.map_or_else(|error| print_result(Err(error), false), |()| ExitCode::SUCCESS)
}

impl Relay {
    fn open(arguments: WebhookArguments) -> anyhow::Result<Self> {
        let receiver = Receiver::new(&arguments.receiver)?;
        let transport = TransportOptions::default();
        let token = transport.token.clone();
        let wallet = Wallet::open_with_transport(&arguments.network, transport)?;
        let selection = arguments.selection.build_query(&wallet)?;
        // Heights without events advance the cursor, which would otherwise fall behind the retention.
        let query = FeedQuery { to_height: arguments.to_height, include_empty: true, ..selection };
        let relay = Self { arguments, wallet, token, receiver, query };
        relay.load_token()?;
        Ok(relay)
    }

    fn load_token(&self) -> anyhow::Result<()> {
        let Some(path) = &self.arguments.token_file else { return Ok(()) };
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read --token-file {}", path.display()))?;
        // The file is empty while a shell redirection replaces it.
        if !text.trim().is_empty() {
            self.token.replace(&text);
        }
        Ok(())
    }

    /// Keeps the previous token while the file is unreadable, as during its replacement.
    fn reload_token(&self) {
        if let Err(error) = self.load_token() {
            print_progress(format_args!("warning: {error:#}; keeping the previous token"));
        }
    }

    /// Reopens the feed at the cursor after each error that may be temporary.
    async fn deliver_with_retries(&self) -> anyhow::Result<()> {
        let WebhookArguments { cursor, from_height, undo_above, .. } = &self.arguments;
        let mut cursor =
            CursorFile::open(cursor, self.wallet.spec(), &self.query, *from_height, *undo_above)?;
        let mut backoff = Backoff::default();
        loop {
            let from_height = cursor.get_next_height();
            let Err(error) = self.deliver_feed(&mut cursor).await else { return Ok(()) };
            let next_height = cursor.get_next_height();
            let is_retryable = error.downcast_ref().is_some_and(|error| self.is_retryable(error));
            let error = error.context(format!("cannot deliver from height {next_height} on"));
            if !is_retryable {
                return Err(error);
            }
            if next_height > from_height {
                backoff = Backoff::default();
            }
            backoff.wait_after_error(&error, Duration::ZERO).await;
        }
    }

    fn is_retryable(&self, error: &ClientError) -> bool {
        match error.get_code() {
            Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden) => {
                self.arguments.token_file.is_some()
            }
            Some(ErrorCode::NotRetained | ErrorCode::RequestTooLarge | ErrorCode::WrongChain) => {
                false
            }
            _ => matches!(error, ClientError::Unavailable { .. }),
        }
    }

    async fn deliver_feed(&self, cursor: &mut CursorFile) -> anyhow::Result<()> {
        let (client, spec) = (&self.wallet.client, self.wallet.spec());
        self.reload_token();
        if let Some(height) = cursor.get_restart_height() {
            // An outdated trust file fails here, before the receiver undoes anything.
            client.get_head_height().await?;
            self.receiver.deliver_message(Message::from_restart(spec, height)).await;
            cursor.store_height(cursor.get_next_height())?;
        }
        let from_height = cursor.get_next_height();
        print_progress(format_args!("Delivering from height {from_height}"));
        let mut blocks =
            pin!(client.stream_events(FeedQuery { from_height, ..self.query.clone() }));
        let mut epochs_deadline = Instant::now();
        while let Some(block) = blocks.try_next().await? {
            let next_height = block.height.next();
            let branch_id = (cursor.find_reviving_id(block.height))
                .unwrap_or_else(|| message::find_branch_id(spec, block.height));
            self.deliver_block(block, &branch_id).await;
            cursor.store_height(next_height)?;
            self.reload_token();
            if Instant::now() >= epochs_deadline {
                self.wallet.save_epochs();
                epochs_deadline = Instant::now() + EPOCHS_SAVE_INTERVAL;
            }
        }
        Ok(())
    }

    /// Delivers the messages of each account sequentially, and different accounts concurrently.
    async fn deliver_block(&self, mut block: BlockEvents, branch_id: &Hash) {
        // The sort is stable, so each account keeps its order of execution.
        block.events.sort_by_cached_key(|event| event.account);
        let accounts = block.events.chunk_by(|first, second| first.account == second.account);
        stream::iter(accounts)
            .for_each_concurrent(usize::from(self.arguments.concurrency), async |events| {
                for message in Message::from_account_events(branch_id, events) {
                    self.receiver.deliver_message(message).await;
                }
            })
            .await;
    }
}
