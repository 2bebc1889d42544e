//! Decides which records of a journal a run may rely on.
//!
//! A record names a block at or above every height in it and in its payout's earlier records. So a
//! chain that has the block of a record has all their payments.

use basalt_api::ErrorCode;

use crate::{
    Journal, Payout, PayoutError,
    journal::{FIRST_PROVED_VERSION, Record},
};

impl Payout<'_> {
    /// Continues from `journal`, and records this run in it. Call it before any other method.
    ///
    /// After an accepted restart, it drops the records above the restart's height. The run then
    /// proves their payments again, and pays the rows that the restart has undone.
    pub async fn load_journal(&mut self, mut journal: Journal) -> Result<(), PayoutError> {
        let (spec, sender) = (self.client.spec(), self.sender);
        let mut records = journal.take_records();
        if let Some(last) = records.last() {
            let (chain_id, expected) = (last.chain_id, *spec.chain_id());
            refuse_unless!(chain_id == expected, "its chain id is {chain_id}, expected {expected}");
            refuse_unless!(
                last.sender == sender,
                "its sender is {}, expected {sender}",
                last.sender
            );
        }
        records.retain(|record| record.payout_id == self.name);
        self.state.is_recorded = !records.is_empty();
        records.drain(..records.iter().rposition(|record| record.is_complete).unwrap_or(0));
        let record_count = records.len();
        if records.iter().any(|record| record.version < FIRST_PROVED_VERSION) {
            records.clear();
        }
        while records.pop_if(|record| !self.may_be_final(record)).is_some() {}
        if let Some(last) = records.last()
            && !self.is_final(last).await?
        {
            records.clear();
        }
        let keeps_all = records.len() == record_count;
        for record in records {
            self.state.paid.extend(record.paid);
            self.state.checked_height = record.checked_height;
        }
        self.state.saved_count = keeps_all.then_some(self.state.paid.len());
        self.journal = Some(journal);
        Ok(())
    }

    /// Returns false if an accepted restart has replaced the block of `record`.
    fn may_be_final(&self, record: &Record) -> bool {
        let (spec, incarnation_id) = (self.client.spec(), record.get_incarnation_id());
        incarnation_id == *spec.incarnation_id()
            || spec.restarts().iter().any(|signed| {
                signed.restart.parent == incarnation_id && record.height <= signed.restart.height
            })
    }

    /// Returns whether the chain is proved to have the block of `record`. Only a restart explains
    /// that it does not, because the record may be from the losing branch of a fork.
    async fn is_final(&self, record: &Record) -> Result<bool, PayoutError> {
        let (client, height) = (self.client, record.height);
        let is_current = record.get_incarnation_id() == *client.spec().incarnation_id();
        let head_height = client.get_head_height().await?;
        let has_block = head_height >= height
            && match client.get_block(height).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {
                    refuse_unless!(
                        !is_current,
                        "no node retains its block {height}, so its payments cannot be confirmed; \
                         nothing was sent. Name an archive with --node"
                    );
                    false
                }
                block => block?.header.compute_hash() == record.block_hash,
            };
        refuse_unless!(
            has_block || !is_current,
            "the chain lacks its block {height}, as on a recreated test network or after a restore \
             by an earlier release; nothing was sent. Move the journal away and run the payout again"
        );
        Ok(has_block)
    }
}
