//! Account reads that go to a random node each.

use anyhow::Result;
use basalt_api::AccountQuery;
use serde_json::json;

use super::ProbeClient;

const BARRIER_PROBABILITY: f64 = 0.4;
/// These reads are rare because each can make a replica replay its shard.
const PAST_HEIGHT_PROBABILITY: f64 = 0.01;

impl ProbeClient<'_> {
    pub async fn read_accounts(mut self) -> Result<()> {
        loop {
            let account = self.probe.choose_account();
            let height =
                rand::random_bool(PAST_HEIGHT_PROBABILITY).then(|| self.choose_past_height());
            let min_height =
                self.choose_min_height(BARRIER_PROBABILITY).filter(|_| height.is_none());
            let query = AccountQuery { min_height, height, proof: None };
            let request = json!({ "account": account, "min_height": min_height, "height": height });
            let reply =
                self.call_random_node("account", request, |node| node.get_account(account, query));
            if let Some(response) = reply.await? {
                self.observe_height(response.height);
                self.report_completion(self.seen_height);
            }
        }
    }
}
