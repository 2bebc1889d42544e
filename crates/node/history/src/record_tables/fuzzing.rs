//! The fuzz target of record tables. An input is an account, the size of the directory and a table,
//! whose values get valid checksums.

use std::{io, ops::Range};

use basalt_ledger::derive_records;
use basalt_types::{AccountId, ChainSpec, Chunk, CreditDetails, Height, encoding::encode};
use borsh::BorshDeserialize;

use super::table::{CHECKSUM_BYTES, Checksum, TableReader, encode_table};

/// Returns one input for each record of `chunk`.
pub fn build_table_seeds(spec: &ChainSpec, chunk: &Chunk, details: &CreditDetails) -> Vec<Vec<u8>> {
    let records = derive_records(spec, chunk).unwrap();
    let (table, directory_bytes) =
        encode_table(Checksum::new(spec, Height(1)), chunk, &records, details);
    let build_seed = |account| [&encode(&(account, directory_bytes))[..], &table].concat();
    records.records().iter().map(|record| build_seed(record.account)).collect()
}

/// Returns `Some` if the table of `input` has a record of its account, with a complete path.
pub fn check_record_table(spec: &ChainSpec, mut input: &[u8]) -> Option<()> {
    let (account, directory_bytes) = <(AccountId, u32)>::deserialize(&mut input).ok()?;
    let (directory, values) = input.split_at_checked(directory_bytes as usize)?;
    let checksum = Checksum::new(spec, Height(1));
    let replace_checksum = |bytes: &[u8]| {
        let value = &bytes[..bytes.len().saturating_sub(CHECKSUM_BYTES)];
        [value, &checksum.compute_bytes(value)].concat()
    };
    let read_bytes = |range: Range<u32>| {
        let bytes = values.get(range.start as usize..range.end as usize);
        bytes.map(replace_checksum).ok_or(io::ErrorKind::UnexpectedEof.into())
    };
    let table = TableReader::new(checksum, &replace_checksum(directory), read_bytes).ok()?;
    let evidence = table.find_record(spec, account, |_| true).ok()??;
    assert_eq!(evidence.proof.record.account, account);
    evidence.proof.compute_root().ok().map(drop)
}
