//! The background work of `export --follow`: scrubbing, repair and metrics.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::{Router, http::StatusCode, routing::get};
use basalt_types::Height;
use tokio::net::TcpListener;

use crate::{BackupRepairer, Result};

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(60);
/// A repair reads every snapshot, so a large backup pauses this many times as long after it.
const REPAIR_PAUSE_FACTOR: u32 = 10;
/// Bounds that pause after a repair that waited for the network.
const MAX_REPAIR_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct BackupMonitor {
    repairer: BackupRepairer,
    is_incomplete: AtomicBool,
}

impl BackupMonitor {
    pub fn new(repairer: BackupRepairer) -> Arc<Self> {
        Arc::new(Self { repairer, is_incomplete: AtomicBool::new(false) })
    }

    /// Never returns, because an old gap must not keep new heights out of the backup.
    pub async fn maintain_backup(self: Arc<Self>) {
        loop {
            let started_at = Instant::now();
            // The scrubbing below covers older heights.
            let manifest = self.repairer.read_manifest();
            let base_height = manifest.map_or(Height(0), |manifest| manifest.base_height);
            let result = self.repairer.repair_backup(base_height).await;
            let was_incomplete = self.is_incomplete.swap(result.is_err(), Ordering::Relaxed);
            if let (Err(error), false) = (result, was_incomplete) {
                eprintln!("warning: the backup is incomplete: {error}");
            }
            let pause = started_at.elapsed() * REPAIR_PAUSE_FACTOR;
            let repair_at = Instant::now() + pause.clamp(MIN_REPAIR_INTERVAL, MAX_REPAIR_INTERVAL);
            while Instant::now() < repair_at {
                tokio::time::sleep(SCRUB_INTERVAL).await;
                if let Err(error) = self.repairer.scrub_records().await {
                    eprintln!("warning: cannot scrub the backup: {error}");
                }
            }
        }
    }

    fn encode_metrics(&self) -> Result<String> {
        let manifest = self.repairer.read_manifest()?;
        let mut samples = vec![
            ("backup_first_height", manifest.get_first_height().0),
            ("backup_last_height", manifest.last_height.0),
            ("backup_incomplete", self.is_incomplete.load(Ordering::Relaxed).into()),
        ];
        if let Ok(usage) = rustix::fs::statvfs(&self.repairer.directory) {
            samples.push(("disk_available_bytes", usage.f_bavail * usage.f_frsize));
            samples.push(("disk_capacity_bytes", usage.f_blocks * usage.f_frsize));
        }
        Ok(samples.iter().map(|(name, value)| format!("basalt_{name} {value}\n")).collect())
    }

    pub async fn serve_metrics(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let encode_metrics = async move || {
            self.encode_metrics()
                .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
        };
        axum::serve(listener, Router::new().route("/metrics", get(encode_metrics))).await
    }
}
