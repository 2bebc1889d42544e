//! Event streams on a chain with long block intervals.

use std::time::Duration;

use basalt_runtime::testing::TestConfig;
use basalt_types::Parameters;

use crate::{Cluster, cluster::clock::skip_time, history::request_events};

#[tokio::test]
async fn keeps_a_stream_open_between_two_blocks() {
    let parameters = Parameters { block_interval_ms: 60_000, ..Parameters::default() };
    let mut cluster = Cluster::start(&TestConfig { parameters, ..TestConfig::default() });
    cluster.finalize_blocks(1);
    let mut response = request_events(&cluster, 0, "shard=0&from_height=1").send().await.unwrap();
    let mut text = String::new();
    for height in 1..=2 {
        while text.matches("event: height").count() < height {
            let bytes = response.chunk().await.unwrap().unwrap_or_else(|| panic!("{text}"));
            text += str::from_utf8(&bytes).unwrap();
        }
        skip_time(Duration::from_secs(60)).await;
        cluster.finalize_blocks(1);
    }
}
