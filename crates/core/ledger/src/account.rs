//! Accounts, their leaf hashes and their proofs.
//!
//! ```text
//! authority = P(17,  public key || nonces || v(last_lock_height) || v(sequence) || u8 status)
//!           | P(101, u8 m || u8 n || n keys || nonces || v(last_lock_height) || v(sequence) || u8 status)
//! leaf      = P(16, authority || balances || v(last_record_height) || hash of the held totals)
//! ```
//!
//! An input omits its trailing zero fields, so an account without a record has the hash of version 1.
//! `P` pads with zeros, so omitting any other field would give two accounts one hash. No operation
//! sets a sequence number, a status, several keys or held totals. Their positions are fixed so that
//! a credit, which opens neither the authority nor the held totals, keeps a bounded size.

use std::io::{self, Read, Write};

use basalt_trie::{LeafHasher, ProofError, compute_root};
use basalt_types::encoding::{build_invalid_data, read_value, read_varint, write_varint};
use basalt_types::{
    AccountId, Amount, Balances, CurrencyId, Hash, HashDomain, Height, Nonce, PublicKey,
    ShardSummary,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountMut, HeapRanges, NonceSet, RangeList, append_encoded};

/// An encoded account adds this to its balance count for each field that follows the balances.
const TRAILING_FIELD_UNIT: usize = 64;

/// The part of an account that only its own transactions read. A credit needs only its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Authority<Ranges: RangeList = HeapRanges> {
    pub public_key: PublicKey,
    pub nonces: NonceSet<Ranges>,
    /// The execution height of the latest record with a lock of this account, or 0.
    pub last_lock_height: Height,
}

impl<Ranges: RangeList> Authority<Ranges> {
    /// Creates the authority of a new account.
    pub fn new(public_key: PublicKey) -> Self {
        let nonces = NonceSet::default().convert_storage();
        Self { public_key, nonces, last_lock_height: Height(0) }
    }

    /// Returns how many keys must sign, and the keys.
    #[inline]
    pub fn get_keys(&self) -> (u8, &[PublicKey]) {
        (1, std::slice::from_ref(&self.public_key))
    }

    /// Returns a copy with another storage of the nonce ranges.
    pub fn convert_storage<Other: RangeList>(&self) -> Authority<Other> {
        let Self { public_key, ref nonces, last_lock_height } = *self;
        Authority { public_key, nonces: nonces.convert_storage(), last_lock_height }
    }
}

/// One leaf of a shard's state.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Account {
    pub authority: Authority,
    pub balances: Balances,
    /// The execution height of the account's latest record, or 0.
    pub last_record_height: Height,
}

impl BorshSerialize for Account {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Authority { public_key, nonces, last_lock_height } = &self.authority;
        let fields = [self.last_record_height.0, last_lock_height.0];
        let field_count = fields.iter().rposition(|&field| field != 0).map_or(0, |index| index + 1);
        let balances = self.balances.values();
        (public_key, nonces).serialize(writer)?;
        write_varint(&((balances.len() + TRAILING_FIELD_UNIT * field_count) as u64), writer)?;
        let mut values = balances.iter().chain(&fields[..field_count]);
        values.try_for_each(|value| write_varint(value, writer))
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (public_key, nonces) = read_value(reader)?;
        let (counts, mut balances) = (read_varint::<usize, _>(reader)?, Balances::default());
        balances.read_values(counts % TRAILING_FIELD_UNIT, reader)?;
        let mut fields = [Height(0); 2];
        let present = fields
            .get_mut(..counts / TRAILING_FIELD_UNIT)
            .ok_or_else(|| build_invalid_data("the account has unknown trailing fields"))?;
        for field in present.iter_mut() {
            *field = read_value(reader)?;
        }
        if present.last() == Some(&Height(0)) {
            return Err(build_invalid_data("the last field of an account must not be zero"));
        }
        let [last_record_height, last_lock_height] = fields;
        let authority = Authority { public_key, nonces, last_lock_height };
        Ok(Self { authority, balances, last_record_height })
    }
}

impl Account {
    /// Creates an account with no used nonce.
    pub fn new(
        public_key: PublicKey,
        opening_balances: impl IntoIterator<Item = (CurrencyId, Amount)>,
    ) -> Self {
        let mut balances = Balances::default();
        opening_balances.into_iter().for_each(|(currency, amount)| balances.set(currency, amount));
        Self { authority: Authority::new(public_key), balances, last_record_height: Height(0) }
    }

    /// Borrows all parts of the account.
    pub fn as_parts_mut(&mut self) -> AccountMut<'_, HeapRanges> {
        let Self { authority, balances, last_record_height } = self;
        AccountMut { authority: Some(authority), balances, last_record_height }
    }

    /// The key that signs the account's transactions.
    pub fn public_key(&self) -> PublicKey {
        self.authority.public_key
    }

    /// Returns the balance in `currency` of the genesis. See [`Balances::get_unmasked`] for others.
    pub fn get_balance(&self, currency: CurrencyId) -> Amount {
        self.balances.get(currency)
    }

    /// Returns the highest used nonce, or `None` if the account has executed no transaction.
    pub fn get_highest_used_nonce(&self) -> Option<Nonce> {
        self.authority.nonces.get_highest_used()
    }

    /// Returns the account's leaf in its shard's `state_root`.
    pub fn compute_leaf_hash(&self) -> Hash {
        hash_accounts(std::slice::from_ref(self))[0]
    }
}

/// Returns `P(domain, value || v(height))` of each of `values`, without a height of 0.
fn hash_padded<T: BorshSerialize>(
    domain: HashDomain,
    values: impl Iterator<Item = (T, Height)>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(values.size_hint().1.unwrap_or(0));
    for (value, height) in values {
        hasher.push(|buffer| {
            append_encoded(buffer, &(domain as u8, value));
            if height != Height(0) {
                append_encoded(buffer, &height);
            }
        });
    }
    hasher.finalize()
}

/// Returns the hash of each of `authorities`.
pub fn hash_authorities<'a, Ranges: RangeList + 'a>(
    authorities: impl Iterator<Item = &'a Authority<Ranges>>,
) -> Vec<Hash> {
    let values = authorities.map(|Authority { public_key, nonces, last_lock_height }| {
        ((public_key, nonces), *last_lock_height)
    });
    hash_padded(HashDomain::AccountAuthority, values)
}

/// Returns the leaf hash of each authority hash with its balances and its `last_record_height`.
pub fn hash_leaves<'a>(
    leaves: impl Iterator<Item = (&'a Hash, &'a Balances, Height)>,
) -> Vec<Hash> {
    let values = leaves.map(|(hash, balances, height)| ((hash, balances), height));
    hash_padded(HashDomain::AccountLeaf, values)
}

/// Returns the leaf hash of each of `accounts`.
pub fn hash_accounts(accounts: &[Account]) -> Vec<Hash> {
    let authority_hashes = hash_authorities(accounts.iter().map(|account| &account.authority));
    let pairs = authority_hashes.iter().zip(accounts);
    hash_leaves(pairs.map(|(hash, account)| (hash, &account.balances, account.last_record_height)))
}

/// An account that is not proved by its [`AccountProof`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AccountProofError {
    #[error(transparent)]
    Path(#[from] ProofError),
    #[error("the proof yields state_root {actual}, expected {expected}")]
    StateRoot { actual: Hash, expected: Hash },
}

/// Checks that `sorted_leaves` and `proof` yield the state root of `summary`.
pub fn verify_leaves(
    summary: &ShardSummary,
    sorted_leaves: &[(u32, Hash)],
    proof: &[Hash],
) -> Result<(), AccountProofError> {
    validate_state_root(summary, compute_root(summary.account_count, sorted_leaves, proof)?)
}

/// Checks that `actual`, the root that a proof yields, is the state root of `summary`.
pub fn validate_state_root(summary: &ShardSummary, actual: Hash) -> Result<(), AccountProofError> {
    if actual != summary.state_root {
        return Err(AccountProofError::StateRoot { actual, expected: summary.state_root });
    }
    Ok(())
}

/// An account with its Merkle path to a state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct AccountProof {
    pub account: Account,
    pub path: Vec<Hash>,
}

impl AccountProof {
    /// Checks that `self.account` is the account `id`. The caller must have authenticated
    /// `summary` as that of the shard of `id`.
    pub fn verify(
        &self,
        id: AccountId,
        shard_count: u16,
        summary: &ShardSummary,
    ) -> Result<(), AccountProofError> {
        let index = u32::try_from(id.get_leaf_index(shard_count)).unwrap_or(u32::MAX);
        verify_leaves(summary, &[(index, self.account.compute_leaf_hash())], &self.path)
    }
}
