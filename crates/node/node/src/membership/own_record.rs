//! Selects the peers that a validator asks for its own address record.
//!
//! A peer can hold a record that outranks the validator's current one, if the home has lost that
//! record. The validator signs a higher one once it has received it. Another process of the validator
//! can leave such a record too. It takes over the connection to do so, so each new connection gets the requests.

use std::collections::BTreeMap;

use basalt_types::PeerId;

/// More than one, because a request or its answer can be dropped. The limit keeps two processes of
/// one validator from replacing each other's record indefinitely.
const MAX_REQUESTS_PER_PEER: u8 = 3;

#[derive(Default)]
pub(super) struct OwnRecordRequests {
    /// The key index and the address that `request_counts` applies to.
    announcement: (usize, String),
    /// The id of the latest connection to each peer, and the requests on it.
    request_counts: BTreeMap<PeerId, (u64, u8)>,
}

impl OwnRecordRequests {
    /// Returns the `peers` to ask now, which come with their connection ids, and counts a request to each. The counts restart if
    /// `key_index` or `address` differs from the previous call.
    pub fn select_recipients(
        &mut self,
        key_index: usize,
        address: &str,
        peers: impl IntoIterator<Item = (PeerId, u64)>,
    ) -> Vec<PeerId> {
        let announcement = (key_index, address.to_owned());
        if self.announcement != announcement {
            *self = Self { announcement, request_counts: BTreeMap::new() };
        }
        let mut recipients = Vec::new();
        for (peer, connection_id) in peers {
            let (known_id, request_count) = self.request_counts.entry(peer).or_default();
            if std::mem::replace(known_id, connection_id) != connection_id {
                *request_count = 0;
            }
            if *request_count < MAX_REQUESTS_PER_PEER {
                *request_count += 1;
                recipients.push(peer);
            }
        }
        recipients
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use basalt_runtime::testing::{TestLedger, derive_network_key};
    use basalt_types::{AddressRecord, Hash, ValidatorId, ValidatorSet};

    use super::*;
    use crate::membership::AddressBook;

    const CHAIN_ID: Hash = Hash([1; 32]);
    const VALIDATOR: ValidatorId = ValidatorId(1);
    const FUTURE_SEQUENCE: u64 = u64::MAX / 2;

    /// An address book that is never saved.
    struct TestNode {
        validators: Arc<ValidatorSet>,
        book: AddressBook,
        requests: OwnRecordRequests,
        connection_id: u64,
    }

    impl TestNode {
        fn new(stored_record: Option<(u64, &str)>) -> Self {
            let validators = TestLedger::default().spec().get_latest_validators();
            let genesis_path = tempfile::tempdir().unwrap().path().join("genesis.json");
            let mut book = AddressBook::load(CHAIN_ID, &genesis_path, &validators);
            if let Some((sequence, address)) = stored_record {
                let key = derive_network_key(VALIDATOR);
                let record =
                    AddressRecord::sign(&CHAIN_ID, &key, VALIDATOR, sequence, address.into());
                book.insert_record(record, &validators);
            }
            Self { validators, book, requests: OwnRecordRequests::default(), connection_id: 0 }
        }

        /// Runs one request interval with `peer`, and returns whether it signed a record.
        fn exchange_records(&mut self, address: &str, peer: &mut Self) -> bool {
            let key = derive_network_key(VALIDATOR);
            let has_signed = self.book.announce_address(VALIDATOR, &key, address);
            for record in self.book.list_records([VALIDATOR]) {
                peer.book.insert_record(record, &self.validators);
            }
            for _ in self.requests.select_recipients(
                0,
                address,
                [(ValidatorId(0).into(), self.connection_id)],
            ) {
                for record in peer.book.list_records([VALIDATOR]) {
                    self.book.insert_own_record(record, &self.validators);
                }
            }
            has_signed
        }
    }

    #[test]
    fn replaces_a_record_that_was_signed_with_a_future_clock() {
        // The last home first signs the same sequence as the peer's record has.
        for stored_record in [None, Some((5, "new:1")), Some((FUTURE_SEQUENCE - 1, "first:1"))] {
            let mut peer = TestNode::new(Some((FUTURE_SEQUENCE, "old:1")));
            let mut node = TestNode::new(stored_record);
            for _ in 0..2 {
                node.exchange_records("new:1", &mut peer);
            }
            assert_eq!(peer.book.find_address(VALIDATOR).unwrap(), "new:1", "{stored_record:?}");
        }
    }

    #[test]
    fn two_processes_of_one_validator_stop_signing() {
        let [mut peer, mut first, mut second] = [None; 3].map(TestNode::new);
        for round in 0..20 {
            let has_signed = first.exchange_records("first:1", &mut peer)
                | second.exchange_records("second:1", &mut peer);
            assert!(!has_signed || round <= 3, "signed in round {round}");
        }
    }

    #[test]
    fn keeps_its_address_after_the_replaced_machine_has_run_again() {
        let [mut peer, mut current, mut replaced] = [None; 3].map(TestNode::new);
        let mut run_node = |node: &mut TestNode, address| {
            // A peer has one connection for each validator, so each process displaces the other's.
            node.connection_id += 1;
            for _ in 0..=MAX_REQUESTS_PER_PEER {
                node.exchange_records(address, &mut peer);
            }
        };
        run_node(&mut current, "new:1");
        run_node(&mut replaced, "old:1");
        run_node(&mut current, "new:1");
        assert_eq!(peer.book.find_address(VALIDATOR).unwrap(), "new:1");
    }

    #[test]
    fn asks_each_peer_three_times_for_each_key_and_address() {
        let mut requests = OwnRecordRequests::default();
        for (key_index, address, peer, expected_count) in [
            (0, "a:1", 0, 3),
            (0, "a:1", 2, 3),
            (0, "a:1", 0, 0),
            (0, "b:1", 0, 3),
            (1, "b:1", 0, 3),
        ] {
            let peers = [(ValidatorId(peer).into(), 1)];
            let recipients =
                (0..9).flat_map(|_| requests.select_recipients(key_index, address, peers));
            assert_eq!(recipients.count(), expected_count);
        }
    }
}
