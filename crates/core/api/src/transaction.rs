//! Signed transactions in JSON, and the bodies that submit them.

use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Hash, Height, Hold, KeySet, KeySignature, Leg, Legs,
    MAX_KEY_COUNT, MAX_SIGNER_COUNT, Nonce, Operation, Payment, PaymentId, PublicKey, Reference,
    ReplayKey, Sequence, Settlement, Signature, Signatures, SignedTransaction, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ChangeKind, ErrorCode, HoldJson, Problem, schema};

/// Returns the code of `currency`, or `#` and its index if no such currency is known.
pub fn get_currency_code(spec: &ChainSpec, currency: CurrencyId) -> String {
    spec.get_currency(currency).map_or_else(|| format!("#{currency}"), |entry| entry.code.clone())
}

/// One movement of money within a payment.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct LegJson {
    /// The debited account. It must be on the sender's shard, and sign.
    #[schema(value_type = schema::AccountId)]
    pub from: AccountId,
    /// The recipient, on any shard.
    #[schema(value_type = schema::AccountId)]
    pub to: AccountId,
    /// A code from `/v1/currencies`.
    pub currency: String,
    /// Minor units.
    #[schema(value_type = schema::Amount)]
    pub amount: Amount,
}

impl LegJson {
    /// Converts from the wire type. `get_code` returns the code of a currency.
    pub fn from_legs(legs: &Legs, get_code: impl Fn(CurrencyId) -> String) -> Vec<Self> {
        let describe = |&Leg { from, to, currency, amount }| Self {
            from,
            to,
            currency: get_code(currency),
            amount,
        };
        legs.iter().map(describe).collect()
    }

    /// Converts to the wire type. Fails if `find_currency` does, or the count is not from 1 to 16.
    pub fn to_legs(
        legs: &[Self],
        find_currency: impl Fn(&str) -> Result<CurrencyId, Problem>,
    ) -> Result<Legs, Problem> {
        let legs = legs.iter().map(|&Self { from, to, ref currency, amount }| {
            Ok(Leg { from, to, currency: find_currency(currency)?, amount })
        });
        Legs::new(legs.collect::<Result<Vec<_>, Problem>>()?)
            .map_err(|error| Problem::new(ErrorCode::MalformedRequest, error.to_string()))
    }
}

/// What a transaction does.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum OperationJson {
    /// Moves money from the sender to another account.
    Transfer {
        /// The recipient.
        #[schema(value_type = schema::AccountId)]
        to: AccountId,
        /// A code from `/v1/currencies`.
        currency: String,
        /// Minor units.
        #[schema(value_type = schema::Amount)]
        amount: Amount,
        /// Text of at most 64 UTF-8 bytes, shown on both statements.
        #[serde(default)]
        #[schema(value_type = String, max_length = 64)]
        reference: Reference,
    },
    /// Opens an account on the sender's shard. The sender must be a registrar account.
    OpenAccount {
        /// The key of the new account.
        #[schema(value_type = schema::PublicKey)]
        public_key: PublicKey,
    },
    /// Replaces the sender's key.
    RotateKey {
        /// The new key.
        #[schema(value_type = schema::PublicKey)]
        public_key: PublicKey,
    },
    /// Applies up to 16 legs together or not at all. Requires protocol version 5.
    Payment {
        /// No leg can spend what another one credits.
        #[schema(min_items = 1, max_items = 16)]
        legs: Vec<LegJson>,
        /// No block with a later timestamp applies the payment. Required if a leg debits an account
        /// other than the sender.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        valid_until_ms: Option<u64>,
        /// Text of at most 64 UTF-8 bytes, shown on the statements of all legs.
        #[serde(default)]
        #[schema(value_type = String, max_length = 64)]
        reference: Reference,
    },
    /// Changes the keys or the status of an account on the sender's shard.
    ChangeAccount {
        /// The account to change.
        #[schema(value_type = schema::AccountId)]
        account: AccountId,
        /// What changes, and who may send it.
        change: ChangeKind,
        /// The new keys.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<schema::KeySet>)]
        keys: Option<KeySet>,
    },
    /// Moves the amounts of up to 16 legs from available to held. Requires protocol version 5.
    Hold {
        /// The most that a settlement can pay.
        #[schema(min_items = 1, max_items = 16)]
        legs: Vec<LegJson>,
        /// The account, on the sender's shard, that may settle or void the hold.
        #[schema(value_type = schema::AccountId)]
        settler: AccountId,
        /// No block with a later timestamp pays a leg. At most 31 days ahead.
        expires_at_ms: u64,
        /// No block with a later timestamp creates the hold.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        valid_until_ms: Option<u64>,
        /// Text of at most 64 UTF-8 bytes, shown on the statements of all legs.
        #[serde(default)]
        #[schema(value_type = String, max_length = 64)]
        reference: Reference,
    },
    /// Ends a hold, pays its legs and releases the rest. The sender must be the hold's settler.
    Settle {
        /// The hold, as its sender's account lists it.
        hold: HoldJson,
        /// What each leg pays, up to its held amount. All zero is a void.
        #[schema(value_type = Vec<schema::Amount>, min_items = 1, max_items = 16)]
        amounts: Vec<Amount>,
    },
    /// Only in responses: a producer ended an expired hold. Nobody signed it.
    Release {
        /// The hold.
        hold: HoldJson,
    },
}

impl OperationJson {
    /// Converts from the wire type.
    pub fn from_operation(spec: &ChainSpec, operation: &Operation) -> Self {
        Self::describe_operation(operation, |currency| get_currency_code(spec, currency))
    }

    /// Like [`Self::from_operation`], for a caller that has only the currency codes.
    pub fn describe_operation(
        operation: &Operation,
        get_code: impl Fn(CurrencyId) -> String,
    ) -> Self {
        match operation.clone() {
            Operation::Transfer { to, currency, amount, reference } => {
                Self::Transfer { to, currency: get_code(currency), amount, reference }
            }
            Operation::OpenAccount { public_key } => Self::OpenAccount { public_key },
            Operation::RotateKey { public_key } => Self::RotateKey { public_key },
            Operation::Payment(payment) => {
                let Payment { legs, valid_until_ms, reference } = *payment;
                Self::Payment {
                    legs: LegJson::from_legs(&legs, get_code),
                    valid_until_ms,
                    reference,
                }
            }
            Operation::Hold(terms) => {
                let Hold { legs, settler, expires_at_ms, valid_until_ms, reference } = *terms;
                let legs = LegJson::from_legs(&legs, get_code);
                Self::Hold { legs, settler, expires_at_ms, valid_until_ms, reference }
            }
            Operation::Settle(settlement) => Self::Settle {
                hold: HoldJson::from_hold(&settlement.hold, get_code),
                amounts: settlement.amounts,
            },
            Operation::Release(hold) => {
                Self::Release { hold: HoldJson::from_hold(&hold, get_code) }
            }
            Operation::ChangeAccount { account, change } => Self::ChangeAccount {
                account,
                change: ChangeKind::from_change(&change),
                keys: change.find_keys().cloned(),
            },
        }
    }

    /// Converts to the wire type. Fails if no such currency is known.
    pub fn to_operation(&self, spec: &ChainSpec) -> Result<Operation, Problem> {
        self.resolve_operation(|code| spec.find_currency(code))
    }

    /// Like [`Self::to_operation`], for a caller that has only the currency codes.
    pub fn resolve_operation(
        &self,
        find_currency: impl Fn(&str) -> Option<CurrencyId>,
    ) -> Result<Operation, Problem> {
        let find_currency = |code: &str| {
            find_currency(code).ok_or_else(|| {
                Problem::new(
                    ErrorCode::MalformedRequest,
                    format!("currency {code:?} does not exist"),
                )
            })
        };
        Ok(match self.clone() {
            Self::Transfer { to, currency, amount, reference } => {
                Operation::Transfer { to, currency: find_currency(&currency)?, amount, reference }
            }
            Self::OpenAccount { public_key } => Operation::OpenAccount { public_key },
            Self::RotateKey { public_key } => Operation::RotateKey { public_key },
            Self::Payment { legs, valid_until_ms, reference } => {
                Payment { legs: LegJson::to_legs(&legs, find_currency)?, valid_until_ms, reference }
                    .into()
            }
            Self::Hold { legs, settler, expires_at_ms, valid_until_ms, reference } => {
                let legs = LegJson::to_legs(&legs, find_currency)?;
                Hold { legs, settler, expires_at_ms, valid_until_ms, reference }.into()
            }
            Self::Settle { hold, amounts } => {
                Settlement { hold: hold.to_hold(find_currency)?, amounts }.into()
            }
            Self::Release { hold } => Operation::Release(hold.to_hold(find_currency)?.into()),
            Self::ChangeAccount { account, change, keys } => {
                Operation::ChangeAccount { account, change: change.to_change(keys)? }
            }
        })
    }
}

/// The signature of one key of a signing account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignatureJson {
    /// The sender or a co-signer.
    #[schema(value_type = schema::AccountId)]
    pub account: AccountId,
    /// The index of the key among the account's keys.
    #[serde(default)]
    pub key_index: u8,
    /// The signature of the account's digest.
    #[schema(value_type = schema::Signature)]
    pub signature: Signature,
}

impl SignatureJson {
    /// Describes the signatures of `signed` that belong to one of its signers.
    pub fn from_signed(signed: &SignedTransaction) -> Vec<Self> {
        let signers = signed.transaction.list_signers();
        let describe = |&KeySignature { signer_index, key_index, signature }| {
            Some(Self { account: *signers.get(usize::from(signer_index))?, key_index, signature })
        };
        signed.signatures.as_slice().iter().filter_map(describe).collect()
    }

    /// Converts `entries`. Fails unless each belongs to another key of a signer of `transaction`.
    pub fn to_signatures(
        entries: &[Self],
        transaction: &Transaction,
    ) -> Result<Signatures, Problem> {
        let (signers, mut signatures) = (transaction.list_signers(), Signatures::default());
        for &Self { account, key_index, signature } in entries {
            let mut indexes = 0..MAX_SIGNER_COUNT;
            let detail =
                match indexes.find(|&index| signers.get(usize::from(index)) == Some(&account)) {
                    None => format!("account {account} is not a signer of the transaction"),
                    Some(_) if key_index >= MAX_KEY_COUNT => {
                        format!("key_index {key_index} must be below {MAX_KEY_COUNT}")
                    }
                    Some(signer_index) => {
                        if signatures
                            .insert(KeySignature { signer_index, key_index, signature })
                            .is_none()
                        {
                            continue;
                        }
                        format!("key_index {key_index} of account {account} has two signatures")
                    }
                };
            return Err(Problem::new(ErrorCode::MalformedRequest, detail));
        }
        Ok(signatures)
    }
}

/// A signed transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionJson {
    /// The sender.
    #[schema(value_type = schema::AccountId)]
    pub from: AccountId,
    /// Names the payment. A sender can use it once. Required unless there is a `nonce` or a `sequence`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::PaymentId>)]
    pub payment_id: Option<PaymentId>,
    /// The alternative to `payment_id`. Single-use per sender, in any order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Nonce>)]
    pub nonce: Option<Nonce>,
    /// The alternative for approvals that are collected offline: the account's current `sequence`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
    /// With `sequence`: the Unix time after which the transaction is invalid, at most 7 days ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub valid_until_ms: Option<u64>,
    /// The last height at which the transaction may execute.
    #[schema(value_type = u64)]
    pub expiry_height: Height,
    /// What the transaction does.
    pub operation: OperationJson,
    /// The signature of a sender that has one key and no co-signer. Required unless there are `signatures`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Signature>)]
    pub signature: Option<Signature>,
    /// The signatures of every signing account, in any order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<SignatureJson>,
    /// For an operation with one new key: that key's proof of possession, which is the part of
    /// its text after the period. Required from protocol version 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Signature>)]
    pub key_proof: Option<Signature>,
    /// The same for several new keys, in the ascending order of the keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<schema::Signature>)]
    pub key_proofs: Vec<Signature>,
}

impl TransactionJson {
    /// Converts from the wire type, which has no `key_proof`.
    pub fn from_signed(spec: &ChainSpec, signed: &SignedTransaction) -> Self {
        let Transaction { from, replay_key, expiry_height, ref operation } = signed.transaction;
        let operation = OperationJson::from_operation(spec, operation);
        let (payment_id, nonce) = (replay_key.get_payment_id(), replay_key.get_nonce());
        let signature = signed.signatures.find_single();
        Self {
            from,
            payment_id,
            nonce,
            sequence: replay_key.get_sequence().map(|sequence| sequence.number),
            valid_until_ms: replay_key.get_sequence().map(|sequence| sequence.valid_until_ms),
            expiry_height,
            operation,
            signature,
            signatures: if signature.is_some() {
                Vec::new()
            } else {
                SignatureJson::from_signed(signed)
            },
            key_proof: None,
            key_proofs: Vec::new(),
        }
    }

    /// Returns `key_proof` and `key_proofs`.
    pub fn list_key_proofs(&self) -> Vec<Signature> {
        self.key_proof.iter().chain(&self.key_proofs).copied().collect()
    }

    /// Returns a copy with the `proofs` of its new keys.
    pub fn with_key_proofs(self, proofs: &[Signature]) -> Self {
        match *proofs {
            [proof] => Self { key_proof: Some(proof), ..self },
            _ => Self { key_proofs: proofs.to_vec(), ..self },
        }
    }

    /// Converts to the wire type. Fails if the genesis has no such currency.
    pub fn to_signed(&self, spec: &ChainSpec) -> Result<SignedTransaction, Problem> {
        let Self { from, expiry_height, signature, .. } = *self;
        let replay_key = match (self.payment_id, self.nonce, self.sequence, self.valid_until_ms) {
            (Some(payment_id), None, None, None) => ReplayKey::Payment(payment_id),
            (None, Some(nonce), None, None) => ReplayKey::Nonce(nonce),
            (None, None, Some(number), Some(valid_until_ms)) => {
                ReplayKey::Sequence(Sequence { number, valid_until_ms })
            }
            _ => {
                let detail = "a transaction must have exactly one of payment_id and nonce, or only sequence with valid_until_ms";
                return Err(Problem::new(ErrorCode::MalformedRequest, detail));
            }
        };
        let operation = self.operation.to_operation(spec)?;
        let transaction = Transaction { from, replay_key, expiry_height, operation };
        let signatures = match (signature, &self.signatures[..]) {
            (Some(signature), []) => signature.into(),
            (None, entries @ [_, ..]) => SignatureJson::to_signatures(entries, &transaction)?,
            _ => {
                let detail = "a transaction must have exactly one of signature and signatures";
                return Err(Problem::new(ErrorCode::MalformedRequest, detail));
            }
        };
        Ok(SignedTransaction { transaction, signatures })
    }
}

/// Submits one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// The chain that the transaction was signed for.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// The transaction.
    pub transaction: TransactionJson,
}

/// Submits independent transactions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// The chain that the transactions were signed for.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// At most 4,096 transactions, of any shards.
    pub transactions: Vec<TransactionJson>,
}

/// The binary form of [`BatchRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BinaryBatch {
    /// The chain that the transactions were signed for.
    pub chain_id: Hash,
    /// At most 4,096 transactions, of any shards.
    pub transactions: Vec<SignedTransaction>,
}
