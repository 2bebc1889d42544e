//! Transfers a snapshot part that is too large for one message.
//!
//! A server answers the request for such a part with its size only. The requester then fetches it
//! range by range from one server, and verifies the whole. Its requests to other servers continue
//! meanwhile, so a false size delays no part of an ordinary size.

use basalt_kernel::Retry;
use basalt_store::{MAX_PART_BYTES, Store, StoreError, ValueRange};
use basalt_types::{Height, PeerId, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Message, Request, context::Context};

/// A larger part is sent in ranges of this size.
const RANGE_BYTES: usize = 1 << 20;
const RANGE_TIMEOUT_MS: u32 = 1500;
/// A transfer is abandoned after this many requests for one range.
const MAX_RANGE_ATTEMPTS: u32 = 4;

/// The shard, the snapshot's height and the part's index.
pub type PartKey = (ShardId, Height, u32);

/// Consecutive bytes of a large snapshot part. Without `bytes`, it only announces the part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct PartRange {
    pub key: PartKey,
    /// The size of the whole part.
    pub part_bytes: u32,
    pub offset: u32,
    pub bytes: Vec<u8>,
}

/// Returns the answer to a request for the part `key`.
pub(super) fn read_part_answer(
    store: &Store,
    key @ (shard, height, index): PartKey,
) -> Result<Option<Message>, StoreError> {
    let build_message = |bytes| Message::SnapshotPart { shard, height, index, bytes };
    Ok(read_range(store, key, 0..RANGE_BYTES)?.map(|ValueRange { value_bytes, bytes }| {
        if value_bytes <= RANGE_BYTES {
            return build_message(bytes);
        }
        let part_bytes = value_bytes as u32;
        Message::SnapshotRange(PartRange { key, part_bytes, offset: 0, bytes: Vec::new() })
    }))
}

/// Returns the answer to a request for the range at `offset` of the part `key`.
pub(super) fn read_range_answer(
    store: &Store,
    key: PartKey,
    offset: u32,
) -> Result<Option<Message>, StoreError> {
    let range = read_range(store, key, offset as usize..offset as usize + RANGE_BYTES)?;
    Ok(range.map(|ValueRange { value_bytes, bytes }| {
        Message::SnapshotRange(PartRange { key, part_bytes: value_bytes as u32, offset, bytes })
    }))
}

fn read_range(
    store: &Store,
    key @ (shard, height, index): PartKey,
    range: std::ops::Range<usize>,
) -> Result<Option<ValueRange>, StoreError> {
    match (store.slice_parts().get_range(&key, range.clone())?, store.get_shard(shard)) {
        (None, Some(stored)) => stored.snapshots().read_part_range(height, index, range),
        (part, _) => Ok(part),
    }
}

/// The effect of a received [`PartRange`].
pub(crate) enum RangeResult {
    Ignored,
    Appended,
    /// The whole part, unverified.
    Complete(Vec<u8>),
}

struct Transfer {
    source: PeerId,
    key: PartKey,
    part_bytes: usize,
    bytes: Vec<u8>,
    retry: Retry,
}

/// At most one transfer, which bounds the memory of a download.
#[derive(Default)]
pub(crate) struct LargePart(Option<Transfer>);

impl LargePart {
    /// The caller must need the part of `range`. An announcement starts a transfer, if none runs.
    pub fn handle_range(&mut self, from: PeerId, range: &PartRange) -> RangeResult {
        let Some(transfer) = &mut self.0 else {
            self.0 = (range.bytes.is_empty() && range.part_bytes as usize <= MAX_PART_BYTES).then(
                || Transfer {
                    source: from,
                    key: range.key,
                    part_bytes: range.part_bytes as usize,
                    bytes: Vec::new(),
                    retry: Retry::default(),
                },
            );
            return RangeResult::Ignored;
        };
        let offset = transfer.bytes.len();
        let range_bytes = RANGE_BYTES.min(transfer.part_bytes - offset);
        if (from, range.key, range.offset as usize, range.bytes.len())
            != (transfer.source, transfer.key, offset, range_bytes)
        {
            return RangeResult::Ignored;
        }
        transfer.bytes.extend_from_slice(&range.bytes);
        transfer.retry = Retry::default();
        let complete = self.0.take_if(|transfer| transfer.bytes.len() == transfer.part_bytes);
        complete.map_or(RangeResult::Appended, |transfer| RangeResult::Complete(transfer.bytes))
    }

    /// Requests the next range when that is due. Ends a transfer whose part `is_needed` rejects.
    pub fn poll(&mut self, context: &mut Context, is_needed: impl FnOnce(PartKey) -> bool) {
        self.0.take_if(|transfer| !is_needed(transfer.key));
        let Some(Transfer { source, key, bytes, retry, .. }) = &mut self.0 else { return };
        match retry.poll(&mut context.timers, 0, RANGE_TIMEOUT_MS) {
            None => {}
            Some(MAX_RANGE_ATTEMPTS..) => self.0 = None,
            Some(_) => {
                let request = Request::SnapshotRange { key: *key, offset: bytes.len() as u32 };
                context.send([*source], Message::Request(request));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::{Account, MAX_NONCE_RANGES, ShardState};
    use basalt_types::{Amount, CurrencyId, MAX_CURRENCY_COUNT, Nonce, SecretKey};

    use basalt_types::encoding::count_encoded_bytes;

    use super::*;
    use crate::MAX_MESSAGE_BYTES;

    const KEY: PartKey = (ShardId(0), Height(0), 0);

    fn open_store() -> Store {
        let files = std::sync::Arc::new(basalt_store::MemoryFileSystem::new());
        Store::open(files, &Default::default(), &[KEY.0], Default::default()).unwrap()
    }

    /// Returns the store of a holder of `part`.
    fn store_slice_part(part: &Vec<u8>) -> Store {
        let store = open_store();
        store.slice_parts().put(KEY, part).map(|()| store).unwrap()
    }

    fn build_range(store: &Store, offset: Option<usize>) -> PartRange {
        let answer = match offset {
            None => read_part_answer(store, KEY),
            Some(offset) => read_range_answer(store, KEY, offset as u32),
        };
        let answer = answer.unwrap().unwrap();
        assert!(count_encoded_bytes(&answer) <= MAX_MESSAGE_BYTES);
        let Message::SnapshotRange(range) = answer else { panic!("the part is not large") };
        range
    }

    #[test]
    fn sends_a_part_whole_up_to_the_size_of_a_range() {
        let (shard, height, index) = KEY;
        for (part_bytes, expected) in [(RANGE_BYTES, true), (RANGE_BYTES + 1, false)] {
            let bytes = vec![7; part_bytes];
            let answer = read_part_answer(&store_slice_part(&bytes), KEY).unwrap().unwrap();
            let is_whole = answer == Message::SnapshotPart { shard, height, index, bytes };
            assert_eq!(is_whole, expected, "{part_bytes} bytes");
        }
    }

    #[test]
    fn transfers_a_part_with_full_nonce_sets_and_all_currencies() {
        let balances = (0..MAX_CURRENCY_COUNT as u8).map(|id| (CurrencyId(id), Amount(u64::MAX)));
        let mut account = Account::new(SecretKey::from_seed(&[1; 32]).get_public_key(), balances);
        for number in 1..=MAX_NONCE_RANGES as u64 {
            let height = Height(number << 21);
            account.authority.nonces.insert(Nonce(number << 52), height, u32::MAX).unwrap();
        }
        let state = ShardState::from_accounts(KEY.0, vec![account; 4096]);
        let part = state.freeze().encode_part(0).unwrap();
        assert!(part.len() > 4 * crate::MAX_MESSAGE_BYTES);

        let replica_store = open_store();
        replica_store.get_shard(KEY.0).unwrap().snapshots().write(&state.freeze()).unwrap();
        for store in [replica_store, store_slice_part(&part)] {
            let mut transfer = LargePart::default();
            let mut result = transfer.handle_range(PeerId(1), &build_range(&store, None));
            for offset in (0..part.len()).step_by(RANGE_BYTES) {
                result = transfer.handle_range(PeerId(1), &build_range(&store, Some(offset)));
            }
            assert!(matches!(result, RangeResult::Complete(bytes) if bytes == part));
        }
    }

    #[test]
    fn ignores_other_sources_short_ranges_and_oversized_parts() {
        let (store, mut transfer) =
            (store_slice_part(&vec![7; RANGE_BYTES + 1]), LargePart::default());
        let (announcement, first) = (build_range(&store, None), build_range(&store, Some(0)));
        let oversized = PartRange { part_bytes: MAX_PART_BYTES as u32 + 1, ..announcement.clone() };
        transfer.handle_range(PeerId(2), &oversized);
        transfer.handle_range(PeerId(1), &announcement);
        let short = PartRange { bytes: vec![7], ..first.clone() };
        for (source, range) in [(2, &announcement), (2, &first), (1, &short)] {
            assert!(matches!(transfer.handle_range(PeerId(source), range), RangeResult::Ignored));
        }
        assert!(matches!(transfer.handle_range(PeerId(1), &first), RangeResult::Appended));
    }
}
