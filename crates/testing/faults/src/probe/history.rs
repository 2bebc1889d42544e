//! Writes the history of the probe clients, in the format of `basalt load --history`.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use basalt_client::NodeError;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

/// The fields that a request and its reply share.
#[derive(Clone, Copy, Serialize)]
pub struct Call<'a> {
    pub client: &'a str,
    /// `None` if the SDK selects the nodes.
    pub node: Option<usize>,
    pub operation: &'static str,
}

#[derive(Serialize)]
struct Record<'a> {
    r#type: &'static str,
    time_us: u64,
    request_id: u64,
    #[serde(flatten)]
    call: Call<'a>,
    #[serde(flatten)]
    fields: Value,
}

pub struct History {
    writer: Mutex<BufWriter<File>>,
    created_at: Instant,
    created_at_unix: Duration,
    next_request_id: AtomicU64,
}

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            writer: Mutex::new(BufWriter::new(file)),
            created_at: Instant::now(),
            created_at_unix: SystemTime::UNIX_EPOCH.elapsed()?,
            next_request_id: AtomicU64::new(0),
        })
    }

    /// Records a request, awaits `future`, and records the reply that `describe_reply` returns.
    pub async fn record_call<T>(
        &self,
        call: Call<'_>,
        request: Value,
        future: impl Future<Output = T>,
        describe_reply: impl FnOnce(&T) -> Value,
    ) -> io::Result<T> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let write_record = |r#type, fields| {
            let time_us = (self.created_at_unix + self.created_at.elapsed()).as_micros() as u64;
            let line =
                serde_json::to_string(&Record { r#type, time_us, request_id, call, fields })?;
            writeln!(self.writer.lock(), "{line}")
        };
        write_record("request", request)?;
        let output = future.await;
        write_record("reply", describe_reply(&output))?;
        Ok(output)
    }

    pub fn flush(&self) -> io::Result<()> {
        self.writer.lock().flush()
    }
}

pub fn describe_node_reply(result: &Result<impl Serialize, NodeError>) -> Value {
    match result {
        Ok(response) => json!({ "response": response }),
        Err(NodeError::Problem(problem)) => json!({ "problem": problem }),
        Err(error) => json!({ "error": error.to_string() }),
    }
}
