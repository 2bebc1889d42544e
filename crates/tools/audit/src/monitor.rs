//! The background work of `export --follow`: scrubbing, repair and metrics.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::{Router, http::StatusCode, routing::get};
use tokio::net::TcpListener;

use crate::BackupRepairer;

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const SCRUBS_PER_REPAIR: usize = 60;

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
            let result = self.repairer.repair_gaps().await;
            let was_incomplete = self.is_incomplete.swap(result.is_err(), Ordering::Relaxed);
            if let (Err(error), false) = (result, was_incomplete) {
                eprintln!("warning: the backup is incomplete: {error}");
            }
            for _ in 0..SCRUBS_PER_REPAIR {
                tokio::time::sleep(SCRUB_INTERVAL).await;
                if let Err(error) = self.repairer.scrub_records().await {
                    eprintln!("warning: cannot scrub the backup: {error}");
                }
            }
        }
    }

    pub async fn serve_metrics(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let encode_metrics = async move || match self.repairer.read_manifest() {
            Ok(manifest) => Ok(format!(
                "basalt_backup_first_height {}\nbasalt_backup_last_height {}\nbasalt_backup_incomplete {}\n",
                manifest.get_first_height(),
                manifest.last_height,
                u8::from(self.is_incomplete.load(Ordering::Relaxed)),
            )),
            Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
        };
        axum::serve(listener, Router::new().route("/metrics", get(encode_metrics))).await
    }
}
