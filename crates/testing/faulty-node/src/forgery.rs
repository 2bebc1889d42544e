//! Attempts to mint, hide or repeat a credit. Honest nodes must reject each forged message.

use std::sync::Arc;

use basalt_protocol::{HeightMessage, Message, Multicast, MulticastContent, Node};
use basalt_types::{
    Block, Chunk, Height, InboxSummary, Operation, ReceiptDelivery, SecretKey, ValidatorId,
};

/// A false value in the messages that a validator sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Forgery {
    /// Proposes blocks that state an empty inbox for each shard.
    InboxRoots,
    /// Proposes blocks whose watermarks claim that every counted credit is applied.
    Watermarks,
    /// Proposes blocks with a false peak of the history trie.
    HistoryPeaks,
    /// Proposes blocks with a false `history_root`.
    HistoryRoots,
    /// Sends chunk bodies whose credits count one block later.
    CreditHeights,
    /// Sends chunk bodies whose records have no predecessors.
    Records,
    /// Sends batches with a repeated transfer, an omitted one or a higher amount.
    Batches,
}

impl Forgery {
    /// Alters `message`, which validator `id` is about to send.
    pub fn forge_message(
        self,
        node: &Node,
        (id, network_key): (ValidatorId, &SecretKey),
        message: &mut Message,
    ) {
        match message {
            Message::AtHeight(_, HeightMessage::Proposal { proposal, signature, .. })
                if proposal.block.header.proposer == id && proposal.earlier_prevotes.is_none() =>
            {
                self.forge_block(Arc::make_mut(&mut Arc::make_mut(proposal).block));
                let digest = proposal.compute_digest(node.head().spec().signing_domain());
                *signature = network_key.sign(&digest);
            }
            Message::Chunks(chunks) => chunks.iter_mut().for_each(|chunk| self.forge_chunk(chunk)),
            Message::Receipts(batches) => self.forge_batches(batches),
            Message::Multicast { multicast: Multicast { content, .. }, .. } => match content {
                MulticastContent::Chunk { chunk, receipts } => {
                    self.forge_chunk(chunk);
                    self.forge_batches(receipts);
                }
                MulticastContent::Receipts(batches) => self.forge_batches(batches),
                MulticastContent::Transactions(_) => {}
            },
            _ => {}
        }
    }

    fn forge_block(self, Block { header, body }: &mut Block) {
        let empty_inbox = InboxSummary::new(&[], header.height);
        let inboxes = body.chunks.iter_mut().filter_map(|chunk| chunk.inbox.as_mut());
        match self {
            Self::InboxRoots => inboxes.for_each(|inbox| inbox.root = empty_inbox.root),
            Self::Watermarks => inboxes.for_each(|inbox| inbox.watermark = empty_inbox.watermark),
            Self::HistoryPeaks => body.history_peaks.iter_mut().for_each(|peak| peak.0[0] ^= 1),
            Self::HistoryRoots => header.history_root.0[0] ^= 1,
            Self::CreditHeights | Self::Records | Self::Batches => {}
        }
        header.body_hash = body.compute_hash();
    }

    fn forge_chunk(self, chunk: &mut Arc<Chunk>) {
        let body = &mut Arc::make_mut(chunk).body;
        if self == Self::CreditHeights {
            body.credit_heights.iter_mut().for_each(|height| *height = height.next());
        } else if self == Self::Records {
            body.records.iter_mut().for_each(|record| record.previous_record_height = Height(0));
        }
    }

    fn forge_batches(self, batches: &mut [ReceiptDelivery]) {
        for ReceiptDelivery { id, transfers, .. } in batches {
            let Some(first) = transfers.first_mut().filter(|_| self == Self::Batches) else {
                continue;
            };
            match (id.height.0 % 3, &mut first.operation) {
                (0, Operation::Transfer { amount, .. }) => amount.0 += 1,
                (1, _) => transfers.extend_from_within(..1),
                _ => drop(transfers.pop()),
            }
        }
    }
}
