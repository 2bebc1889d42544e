//! Types shared by every part of the Basalt ledger: identifiers, wire types, their canonical
//! encoding, hashing, signatures and the genesis.

#[macro_use(impl_serde_as_text)]
extern crate basalt_crypto;
#[macro_use]
mod macros;

mod account_change;
mod address_record;
mod balances;
mod bitmap;
mod block;
pub mod bls;
mod chain_spec;
mod change;
mod chunk;
mod committee_id;
mod confirmation;
mod controllers;
pub mod encoding;
mod epoch_proof;
mod feature;
mod genesis;
mod history;
mod hold;
mod ids;
mod inbox;
mod key_set;
mod late;
mod leg;
mod outcome;
mod payment_id;
mod placement;
mod proven_key;
mod receipt;
mod redaction;
mod restart;
mod rules;
mod same_block;
mod signatures;
mod signing_domain;
mod slice;
mod transaction;
mod validator_set;
mod vote;

pub use account_change::AccountChange;
pub use address_record::AddressRecord;
pub use balances::Balances;
pub use basalt_crypto::{
    BlsPublicKey, BlsSecretKey, BlsSignature, Hash, HashDomain, PublicKey, SecretKey, Signature,
    SignatureShare, ed25519,
};
pub use bitmap::Bitmap;
pub use block::{
    Acknowledgements, Block, BlockBody, BlockHeader, Commit, FinalizedBlock, FinalizedHeader,
    IncludedChunk, Seed,
};
pub use bls::AggregateSignature;
pub use chain_spec::ChainSpec;
pub use change::{
    Change, ChangeError, Edit, EpochConfig, MAX_CHANGE_BYTES, MAX_CHANGE_EDITS, MAX_REGION_BYTES,
    SignedChange, ValidatorKeys,
};
pub use chunk::{
    BorrowedBody, Chunk, ChunkBody, ChunkHeader, ChunkPointer, MAX_CHUNK_ITEMS,
    MAX_ENCODED_CHUNK_BYTES, ShardSummary, StoredRecord,
};
pub use committee_id::{CommitteeId, MAX_SKIPPABLE_REGIONS};
pub use confirmation::{
    MAX_CONFIRMATION_AGE_BLOCKS, MAX_CONFIRMATIONS_PER_BLOCK, ShardConfirmation,
};
pub use controllers::{Controllers, DEFAULT_RECOVERY_DELAY_MS};
pub use epoch_proof::{EpochError, EpochProof};
pub use feature::Feature;
pub use genesis::{
    CommitteeSize, Currency, DEFAULT_CREDIT_LIMIT, DEFAULT_PAYMENT_ID_WINDOW_MS, GENESIS_VERSION,
    Genesis, GenesisError, GenesisShard, GenesisValidator, MAX_ACCOUNTS_PER_SHARD,
    MAX_CURRENCY_COUNT, MAX_INDEPENDENT_SEATS, MAX_SHARD_COUNT, MAX_VALIDATOR_COUNT,
    MIN_EXPIRY_BLOCKS, Parameters, SeatDraw, TOTAL_STAKE_SEATS, compute_max_seat_count,
    count_stake_seats,
};
pub use history::{BlockHistory, ChunkHistory, compute_history_root};
pub use hold::{
    GUARANTEED_HOLD_BYTES, Hold, MAX_CONGESTED_SENDER_HOLDS, MAX_HOLD_LIFETIME_MS,
    MAX_SENDER_HOLD_BYTES, MAX_SENDER_HOLDS, MAX_SHARD_HOLDS, OpenHold, Settlement,
};
pub use ids::{
    AccountId, Amount, CurrencyId, Height, Nonce, ParseError, PeerId, Round, ShardId, ValidatorId,
};
pub use inbox::{CountedBatch, InboxSummary, ShardLeaf, compute_inbox_root};
pub use key_set::{KeySet, KeySetError, bind_digest};
pub use late::{MAX_INCLUSION_DELAY_BLOCKS, iter_inclusion_heights};
pub use leg::{Leg, LegCountError, Legs, MAX_LEG_COUNT, Payment, get_max_leg_credits};
pub use outcome::{DeclineReason, Outcome};
pub use payment_id::{MAX_APPROVAL_LIFETIME_MS, PaymentId, PaymentSetSummary, ReplayKey, Sequence};
pub use placement::{Placement, Readiness, ShardPlacement};
pub use proven_key::ProvenKey;
pub use receipt::{
    BatchId, Credit, CreditDetails, CreditKey, MAX_CREDIT_KEY, PartialBatch, ReceiptBatch,
    ReceiptDelivery,
};
pub use redaction::{
    MIN_REDACTED_DIGITS, REDACTED_KEY, SECRET_KEY_PREFIX, has_secret_key_prefix, redact_secret_keys,
};
pub use restart::{
    MAX_RESTART_COUNT, ReplacedKey, ReplacedSigners, Restart, RestartError, RestartList,
    RestartNotice, RestartProof, SignedRestart,
};
pub use rules::{ChainPosition, ProtocolRules, ProtocolVersion, UnsupportedVersion};
pub use same_block::{CreditedSources, DroppedCredits, SameBlockCredits};
pub use signatures::{KeySignature, MAX_KEY_COUNT, MAX_SIGNER_COUNT, Signatures};
pub use signing_domain::SigningDomain;
pub use slice::{SliceCertificate, SliceId};
pub use transaction::{
    MAX_REFERENCE_BYTES, Operation, Reference, SignedTransaction, Transaction, TransactionId,
};
pub use validator_set::{CertificateError, ValidatorSet};
pub use vote::{SigningPayload, Vote, VoteCertificate, VoteKind};
