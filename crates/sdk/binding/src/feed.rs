//! The feed of events. A task reads ahead, and outlives the calls that take its blocks.

use std::{
    mem,
    panic::AssertUnwindSafe,
    pin::pin,
    process,
    sync::{Arc, Mutex},
};

use basalt_api::OperationJson;
use basalt_client::{BlockEvents, Client, FeedQuery};
use basalt_types::Height;
use futures::{FutureExt, StreamExt};
use serde_json::value::{RawValue, to_raw_value};
use tokio::{sync::mpsc, task::spawn_local};

use crate::{
    call::Call,
    client::create_call,
    connection::Connection,
    failure::{Failure, Result},
    lock_mutex,
};

/// The height and the JSON of a block.
type EncodedBlock = (Height, Box<RawValue>);

#[derive(Default)]
struct Reader {
    /// The default start, once the head is known.
    start_height: Option<Height>,
    /// `None` before the first read and after an error.
    blocks: Option<mpsc::Receiver<Result<EncodedBlock>>>,
    /// The caller may not have received it.
    last_block: Option<EncodedBlock>,
}

/// A feed that survives errors, canceled reads and forks.
pub struct Feed {
    connection: Arc<Connection>,
    query: FeedQuery,
    /// The reader, and the process whose runtime has its task.
    reader: Mutex<(Arc<tokio::sync::Mutex<Reader>>, u32)>,
}

impl Feed {
    pub(crate) fn new(connection: Arc<Connection>, query: FeedQuery) -> Self {
        Self { connection, query, reader: (Arc::default(), process::id()).into() }
    }

    fn get_reader(&self) -> Arc<tokio::sync::Mutex<Reader>> {
        let mut slot = lock_mutex(&self.reader);
        if slot.1 != process::id() {
            mem::forget(mem::replace(&mut *slot, (Arc::default(), process::id())));
        }
        slot.0.clone()
    }

    /// Returns the first block from `from_height` on, or `None` at the end of the feed.
    /// `from_height` must never decrease. An operation with empty `legs` stands for that of the
    /// preceding event, because a payment of 16 legs would otherwise be decoded 32 times.
    pub fn read_block(&self, from_height: Option<u64>) -> Result<Call> {
        let (reader, query) = (self.get_reader(), self.query.clone());
        create_call(&self.connection, async move |client, _| {
            let reader = &mut *reader.lock().await;
            let from_height = match from_height.map(Height).or(reader.start_height) {
                Some(height) => height,
                None => *reader.start_height.insert(client.get_head_height().await?.next()),
            };
            loop {
                // A restart may have undone the blocks that were read ahead.
                client.check_incarnation()?;
                if let Some((_, block)) =
                    reader.last_block.as_ref().filter(|(height, _)| *height >= from_height)
                {
                    return Ok(Some(block.clone()));
                }
                let start_task =
                    || spawn_reader(client.clone(), FeedQuery { from_height, ..query.clone() });
                match reader.blocks.get_or_insert_with(start_task).recv().await {
                    Some(Ok(block)) => reader.last_block = Some(block),
                    Some(Err(failure)) => {
                        reader.blocks = None;
                        return Err(failure.into());
                    }
                    None => return Ok(None),
                }
            }
        })
    }
}

fn encode_block(mut block: BlockEvents) -> Result<Box<RawValue>> {
    for events in block.events.chunk_by_mut(|left, right| left.id == right.id) {
        for event in &mut events[1..] {
            if !matches!(event.operation, OperationJson::Transfer { .. }) {
                let (legs, valid_until_ms, reference) = Default::default();
                event.operation = OperationJson::Payment { legs, valid_until_ms, reference };
            }
        }
    }
    Ok(to_raw_value(&block)?)
}

/// Starts a task that ends with the feed, after an error, or when the receiver is dropped.
fn spawn_reader(client: Arc<Client>, query: FeedQuery) -> mpsc::Receiver<Result<EncodedBlock>> {
    let (sender, receiver) = mpsc::channel(1);
    spawn_local(async move {
        let forward_blocks = async {
            let mut blocks = pin!(client.stream_events(query));
            while let Some(block) = blocks.next().await {
                let block = block.map_err(|error| Failure::from_client(client.spec(), error))?;
                let encoded = (block.height, encode_block(block)?);
                let _ = sender.send(Ok(encoded)).await;
            }
            Ok(())
        };
        // A panic must not look like the end of the feed.
        let result = tokio::select! {
            () = sender.closed() => return,
            result = AssertUnwindSafe(forward_blocks).catch_unwind() => result,
        };
        if let Err(failure) = result.unwrap_or_else(|panic| Err(Failure::from_panic(panic))) {
            let _ = sender.send(Err(failure)).await;
        }
    });
    receiver
}
