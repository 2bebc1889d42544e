//! Accounts, their leaf hashes and their proofs.
//!
//! ```text
//! authority = P(17,  public key || nonces || v(last_lock_height))
//!           | P(101, public key || nonces || v(last_lock_height) || extension)
//! leaf      = P(16, authority || balances || v(last_record_height))
//! ```
//!
//! The inputs of domains 16 and 17 omit their trailing zero fields, so an account without a record has the
//! hash of version 1. `P` pads with zeros, so omitting any other field would give two accounts one hash. The
//! extension has the holds. A credit does not open the authority, and so keeps a bounded size.

use std::cmp::Ordering;
use std::io::{self, Read, Write};

use basalt_trie::{LeafHasher, ProofError, compute_root};
use basalt_types::encoding::{
    build_invalid_data, count_encoded_bytes, read_value, read_varint, write_varint,
};
use basalt_types::{
    AccountId, Amount, Balances, CurrencyId, Hash, HashDomain, Height, Nonce, OpenHold, PublicKey,
    ReplayKey, Sequence, ShardSummary,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountMut, AuthorityExtension, HeapRanges, HoldList, NonceError, NonceSet, RangeList,
    append_encoded,
};

/// An encoded account adds this to its balance count for each field that follows the balances.
const TRAILING_FIELD_UNIT: usize = 64;
/// It adds this if its authority has an extension, which comes last, with any open holds.
const EXTENSION_FLAG: usize = 1024;

/// The part of an account that only its own transactions read. A credit needs only its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Authority<Ranges: RangeList = HeapRanges> {
    /// The only key, or the [id](basalt_types::KeySet::compute_id) of several.
    pub public_key: PublicKey,
    pub nonces: NonceSet<Ranges>,
    /// The execution height of the latest record with a lock of this account, or 0.
    pub last_lock_height: Height,
    extension: Option<Box<AuthorityExtension>>,
}

impl<Ranges: RangeList> Authority<Ranges> {
    /// Creates the authority of a new account.
    pub fn new(public_key: PublicKey) -> Self {
        let nonces = NonceSet::default().convert_storage();
        Self { public_key, nonces, last_lock_height: Height(0), extension: None }
    }

    /// The further fields, unless all have their default values.
    #[inline]
    pub fn extension(&self) -> Option<&AuthorityExtension> {
        self.extension.as_deref()
    }

    pub(crate) fn update_extension(&mut self, update: impl FnOnce(&mut AuthorityExtension)) {
        update(self.extension.get_or_insert_default());
        self.extension.take_if(|extension| **extension == AuthorityExtension::default());
    }

    /// Returns how many keys must sign, and the keys.
    #[inline]
    pub fn get_keys(&self) -> (u8, &[PublicKey]) {
        match self.extension().and_then(|extension| extension.keys.as_ref()) {
            Some(keys) => (keys.threshold(), keys.public_keys()),
            None => (1, std::slice::from_ref(&self.public_key)),
        }
    }

    /// Returns the number that the next transaction with a sequence must have.
    pub fn get_sequence(&self) -> u64 {
        self.extension().map_or(0, |extension| extension.sequence)
    }

    /// Returns the number that the account's signatures of a sequence cover.
    pub fn get_key_generation(&self) -> u64 {
        self.extension().map_or(0, |extension| extension.key_generation)
    }

    /// Returns the account's open holds, if it has any.
    #[inline]
    pub fn find_holds(&self) -> Option<&HoldList> {
        self.extension().map(|extension| &extension.holds).filter(|holds| !holds.is_empty())
    }

    /// Returns the open holds that the account has sent. See [`HoldList::as_slice`].
    #[inline]
    pub fn get_open_holds(&self) -> &[OpenHold] {
        self.find_holds().map_or(&[], HoldList::as_slice)
    }

    /// Returns how much of `currency` open holds reserve from the account.
    pub fn get_held_amount(&self, currency: CurrencyId) -> Amount {
        self.extension().map_or(Amount(0), |extension| extension.held.get(currency))
    }

    /// Returns [`Self::get_held_amount`] for all currencies.
    pub fn get_held_amounts(&self) -> Balances {
        self.extension().map(|extension| extension.held.clone()).unwrap_or_default()
    }

    /// Writes the list of the open holds, if there are any. All other encodings have only its hash.
    #[inline]
    pub fn write_holds<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.find_holds().map_or(Ok(()), |holds| holds.write_contents(writer))
    }

    /// Reads the output of [`Self::write_holds`], which must match that hash.
    #[inline]
    pub fn read_holds<R: Read>(&mut self, reader: &mut R) -> io::Result<()> {
        self.extension.as_mut().map_or(Ok(()), |extension| extension.holds.read_contents(reader))
    }

    /// Checks that the account can use the nonce or the sequence number of `replay_key` at `height`.
    #[inline]
    pub fn validate_replay_key(
        &self,
        replay_key: ReplayKey,
        height: Height,
        max_expiry_blocks: u32,
    ) -> Result<(), NonceError> {
        match replay_key {
            ReplayKey::Payment(_) | ReplayKey::Absent => Ok(()),
            ReplayKey::Nonce(nonce) => self.nonces.validate(nonce, height, max_expiry_blocks),
            ReplayKey::Sequence(Sequence { number, .. }) => {
                let expected = self.get_sequence();
                match number.cmp(&expected) {
                    Ordering::Equal => Ok(()),
                    Ordering::Less => Err(NonceError::SequenceUsed { number, expected }),
                    Ordering::Greater => Err(NonceError::SequenceAhead { number, expected }),
                }
            }
        }
    }

    /// Returns a copy with another storage of the nonce ranges.
    pub fn convert_storage<Other: RangeList>(&self) -> Authority<Other> {
        let Self { public_key, ref nonces, last_lock_height, ref extension } = *self;
        Authority {
            public_key,
            nonces: nonces.convert_storage(),
            last_lock_height,
            extension: extension.clone(),
        }
    }

    /// Writes the form that a witness has. Before version 5, `has_records` is false.
    #[inline]
    pub fn write_packed<W: Write>(&self, has_records: bool, writer: &mut W) -> io::Result<()> {
        (&self.public_key, &self.nonces).serialize(writer)?;
        if has_records {
            write_varint(
                &(self.last_lock_height.0 << 1 | u64::from(self.extension.is_some())),
                writer,
            )?;
        }
        self.extension.iter().try_for_each(|extension| extension.serialize(writer))
    }

    /// Returns the length of the output of [`Self::write_packed`].
    #[inline]
    pub fn count_packed_bytes(&self, has_records: bool) -> usize {
        struct Packed<'a, Ranges: RangeList>(&'a Authority<Ranges>, bool);
        impl<Ranges: RangeList> BorshSerialize for Packed<'_, Ranges> {
            #[inline]
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                self.0.write_packed(self.1, writer)
            }
        }
        count_encoded_bytes(&Packed(self, has_records))
    }

    /// Reads the output of [`Self::write_packed`].
    #[inline]
    pub fn read_packed<R: Read>(has_records: bool, reader: &mut R) -> io::Result<Self> {
        let (public_key, nonces) = read_value(reader)?;
        let tagged_height: u64 = if has_records { read_varint(reader)? } else { 0 };
        let extension = read_extension(tagged_height & 1 == 1, reader)?;
        Ok(Self { public_key, nonces, last_lock_height: Height(tagged_height >> 1), extension })
    }
}

#[inline]
fn read_extension<R: Read>(
    is_present: bool,
    reader: &mut R,
) -> io::Result<Option<Box<AuthorityExtension>>> {
    if !is_present {
        return Ok(None);
    }
    let extension: AuthorityExtension = read_value(reader)?;
    if extension == AuthorityExtension::default() {
        return Err(build_invalid_data("the extension of an authority must not be empty"));
    }
    Ok(Some(extension.into()))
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
        let Authority { public_key, nonces, last_lock_height, extension } = &self.authority;
        let fields = [self.last_record_height.0, last_lock_height.0];
        let field_count = fields.iter().rposition(|&field| field != 0).map_or(0, |index| index + 1);
        let balances = self.balances.values();
        (public_key, nonces).serialize(writer)?;
        let flag = usize::from(extension.is_some()) * EXTENSION_FLAG;
        write_varint(
            &((balances.len() + TRAILING_FIELD_UNIT * field_count + flag) as u64),
            writer,
        )?;
        let mut values = balances.iter().chain(&fields[..field_count]);
        values.try_for_each(|value| write_varint(value, writer))?;
        extension.iter().try_for_each(|extension| extension.serialize(writer))?;
        self.authority.write_holds(writer)
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (public_key, nonces) = read_value(reader)?;
        let (counts, mut balances) = (read_varint::<usize, _>(reader)?, Balances::default());
        balances.read_values(counts % TRAILING_FIELD_UNIT, reader)?;
        let mut fields = [Height(0); 2];
        let present = fields
            .get_mut(..(counts & !EXTENSION_FLAG) / TRAILING_FIELD_UNIT)
            .ok_or_else(|| build_invalid_data("the account has unknown trailing fields"))?;
        for field in present.iter_mut() {
            *field = read_value(reader)?;
        }
        if present.last() == Some(&Height(0)) {
            return Err(build_invalid_data("the last field of an account must not be zero"));
        }
        let [last_record_height, last_lock_height] = fields;
        let extension = read_extension(counts & EXTENSION_FLAG != 0, reader)?;
        let mut authority = Authority { public_key, nonces, last_lock_height, extension };
        authority.read_holds(reader)?;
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

/// Appends the input of `P(domain, value || v(height))`, without a height of 0.
#[inline]
fn append_padded(
    buffer: &mut Vec<u8>,
    domain: HashDomain,
    value: impl BorshSerialize,
    height: Height,
) {
    append_encoded(buffer, &(domain as u8, value));
    if height != Height(0) {
        append_encoded(buffer, &height);
    }
}

/// Returns the hash of each of `authorities`.
pub fn hash_authorities<'a, Ranges: RangeList + 'a>(
    authorities: impl Iterator<Item = &'a Authority<Ranges>>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(authorities.size_hint().1.unwrap_or(0));
    for Authority { public_key, nonces, last_lock_height, extension } in authorities {
        hasher.push(|buffer| match extension {
            None => append_padded(
                buffer,
                HashDomain::AccountAuthority,
                (public_key, nonces),
                *last_lock_height,
            ),
            Some(extension) => {
                let domain = HashDomain::ExtendedAuthority as u8;
                append_encoded(buffer, &(domain, public_key, nonces, last_lock_height, extension));
            }
        });
    }
    hasher.finalize()
}

/// Returns the leaf hash of each authority hash with its balances and its `last_record_height`.
pub fn hash_leaves<'a>(
    leaves: impl Iterator<Item = (&'a Hash, &'a Balances, Height)>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(leaves.size_hint().1.unwrap_or(0));
    for (hash, balances, height) in leaves {
        hasher.push(|buffer| {
            append_padded(buffer, HashDomain::AccountLeaf, (hash, balances), height)
        });
    }
    hasher.finalize()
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
