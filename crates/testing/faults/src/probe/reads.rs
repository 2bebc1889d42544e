//! Account reads that go to a random node each.

use anyhow::Result;
use basalt_api::AccountQuery;
use basalt_types::AccountId;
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
            let query = AccountQuery { min_height, height, ..Default::default() };
            let request = json!({ "account": account, "min_height": min_height, "height": height });
            let reply =
                self.call_random_node("account", request, |node| node.get_account(account, query));
            if let Some(response) = reply.await? {
                self.observe_height(response.height);
                self.report_completion(self.seen_height);
            }
        }
    }

    /// Also reads genesis accounts, because the probe's own are all in their shard's last subtree.
    pub async fn read_past_accounts(mut self) -> Result<()> {
        let genesis_account_count = self.probe.spec.genesis().first_registrar_account.0;
        loop {
            self.observe_height(self.probe.get_max_completed_height());
            let account = if rand::random() {
                self.probe.choose_account()
            } else {
                AccountId(rand::random_range(..genesis_account_count))
            };
            let height = Some(self.choose_past_height());
            let query = AccountQuery { min_height: None, height, ..Default::default() };
            let request = json!({ "account": account, "min_height": null, "height": height });
            let reply =
                self.call_random_node("account", request, |node| node.get_account(account, query));
            if reply.await?.is_some() {
                self.report_completion(self.seen_height);
            }
        }
    }
}
