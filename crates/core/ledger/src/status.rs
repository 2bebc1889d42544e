//! The rarely used fields of an authority, and the status that follows from them at a height.
//!
//! Neither a change of the controllers nor a restart edits leaves. So a stored request can be void, and
//! only [`AccountStatus::new`] may interpret it. A freeze or a closure outlasts both, and any new role.

use std::io::{self, Read, Write};

use basalt_types::encoding::{build_invalid_data, read_value, read_varint, write_varint};
use basalt_types::{
    AccountId, Balances, ChainSpec, Height, KeySet, MAX_INCLUSION_DELAY_BLOCKS, ProtocolVersion,
    PublicKey,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Authority, HoldList, RangeList};

/// The point in the chain at which a chunk executes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionTime {
    /// The execution height.
    pub height: Height,
    /// The timestamp of the parent block.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub timestamp_ms: u64,
}

/// A controller's request to replace the keys of a frozen account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    /// [`KeySet::compute_id`] of the new keys.
    pub public_key: PublicKey,
    /// When the request executed.
    pub time: ExecutionTime,
}

/// The fields that most authorities lack. An authority never stores the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct AuthorityExtension {
    /// Present if the account has several keys. The authority's `public_key` is then their id.
    pub keys: Option<KeySet>,
    /// The number of key changes from version 6 on that [count](crate::raise_key_generation).
    pub key_generation: u64,
    /// The number that the next transaction with a sequence must have. Nothing resets it.
    pub sequence: u64,
    pub is_frozen: bool,
    pub is_closed: bool,
    pub recovery: Option<RecoveryRequest>,
    /// The sums of the legs of open holds that debit the account. They are never masked.
    pub held: Balances,
    /// The open holds that the account has sent.
    pub holds: HoldList,
}

/// The first byte of an extension has this flag if `keys` follows.
const KEYS_FLAG: u8 = 1;
/// It has this one if `key_generation` is not 0, and follows those.
const KEY_GENERATION_FLAG: u8 = 2;

impl BorshSerialize for AuthorityExtension {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { keys, key_generation, sequence, is_frozen, is_closed, recovery, held, holds } =
            self;
        let has_generation = *key_generation > 0;
        writer
            .write_all(&[KEYS_FLAG * u8::from(keys.is_some())
                + KEY_GENERATION_FLAG * u8::from(has_generation)])?;
        keys.iter().try_for_each(|keys| keys.serialize(writer))?;
        if has_generation {
            write_varint(key_generation, writer)?;
        }
        write_varint(sequence, writer)?;
        (is_frozen, is_closed, recovery, held, holds).serialize(writer)
    }
}

impl BorshDeserialize for AuthorityExtension {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let flags: u8 = read_value(reader)?;
        if flags > KEYS_FLAG + KEY_GENERATION_FLAG {
            return Err(build_invalid_data("the flags of an extension must be 0 to 3"));
        }
        let keys = (flags & KEYS_FLAG != 0).then(|| read_value(reader)).transpose()?;
        let key_generation = (flags & KEY_GENERATION_FLAG != 0).then(|| read_varint(reader));
        let key_generation = match key_generation.transpose()? {
            Some(0) => return Err(build_invalid_data("a key_generation of 0 must be omitted")),
            value => value.unwrap_or(0),
        };
        let sequence = read_varint(reader)?;
        let (is_frozen, is_closed, recovery, held, holds) = read_value(reader)?;
        Ok(Self { keys, key_generation, sequence, is_frozen, is_closed, recovery, held, holds })
    }
}

impl AuthorityExtension {
    /// Returns whether the account has sent an open hold, or is debited by one.
    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty() || self.held.values().iter().any(|&amount| amount > 0)
    }
}

/// A requested recovery that can still complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingRecovery {
    /// [`KeySet::compute_id`] of the new keys.
    pub public_key: PublicKey,
    /// A chunk can complete it once both fields have reached these values.
    pub due_time: ExecutionTime,
}

impl PendingRecovery {
    /// Returns whether a chunk that executes at `time` can complete the recovery.
    pub fn is_due(&self, time: ExecutionTime) -> bool {
        time.height >= self.due_time.height && time.timestamp_ms >= self.due_time.timestamp_ms
    }
}

/// The effective status of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct AccountStatus {
    /// The account sends nothing and is debited by no payment.
    pub is_frozen: bool,
    /// Advisory: the account still sends and receives.
    pub is_closed: bool,
    pub recovery: Option<PendingRecovery>,
}

impl AccountStatus {
    /// Returns the status of `account`, which has `authority`, under the rules of `height`.
    #[inline]
    pub fn new<Ranges: RangeList>(
        spec: &ChainSpec,
        account: AccountId,
        authority: &Authority<Ranges>,
        height: Height,
    ) -> Self {
        match authority.extension() {
            Some(&AuthorityExtension { is_frozen, is_closed, recovery, .. }) => {
                let request = recovery.filter(|_| !spec.is_system_account(account, height));
                let recovery = request.and_then(|request| evaluate_request(spec, request, height));
                Self { is_frozen, is_closed, recovery }
            }
            None => Self::default(),
        }
    }
}

/// Returns `None` if other controllers made `request`, or if the chain has restarted since: the replaced
/// blocks may have canceled it. The delay starts with the last block that could include the request.
fn evaluate_request(
    spec: &ChainSpec,
    RecoveryRequest { public_key, time }: RecoveryRequest,
    height: Height,
) -> Option<PendingRecovery> {
    let (delay_ms, first_height) = spec.read_controllers(height, |controllers, first_height| {
        (controllers.recovery_delay_ms, first_height)
    })?;
    if time.height < first_height
        || spec.find_restart(height).is_some_and(|restart| time.height <= restart.height)
    {
        return None;
    }
    let parameters = spec.parameters();
    let delay_blocks = delay_ms.div_ceil(parameters.block_interval_ms.into());
    let inclusion_delay_ms = parameters.get_max_inclusion_delay_ms(ProtocolVersion::V5);
    let due_time = ExecutionTime {
        height: time
            .height
            .saturating_add(delay_blocks.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into())),
        timestamp_ms: time.timestamp_ms.saturating_add(delay_ms).saturating_add(inclusion_delay_ms),
    };
    Some(PendingRecovery { public_key, due_time })
}
