/**
 * The objects of the HTTP API, with names in camel case. Every amount is a `bigint` of minor units,
 * and every time is a Unix time of the chain.
 */

export interface Transfer {
  type: "transfer";
  to: string;
  currency: string;
  amount: bigint;
  /** At most 64 UTF-8 bytes, shown on both statements. */
  reference?: string;
}

export interface Leg {
  /** It must be on the sender's shard, and sign. */
  from: string;
  to: string;
  currency: string;
  amount: bigint;
}

/** Applies from 1 to 16 legs together or not at all. */
export interface Payment {
  type: "payment";
  legs: readonly Leg[];
  /** No later block applies the legs. A co-signer requires it. Results from 10^15 are `bigint`s. */
  validUntilMs?: number | bigint;
  reference?: string;
}

/** Reserves the amounts of its legs. The receipt's `id` identifies the hold. */
export interface Hold extends Omit<Payment, "type"> {
  type: "hold";
  /** The account, on the sender's shard, that may settle or void the hold. */
  settler: string;
  /** At most 31 days ahead. No later block pays a leg. */
  expiresAtMs: number;
}

export interface OpenHold extends Omit<Hold, "type"> {
  id: string;
}

/** Ends `hold`, pays each leg its element of `amounts`, and releases the rest. Zeros void it. */
export interface Settlement {
  type: "settle";
  hold: OpenHold;
  amounts: readonly bigint[];
}

/** The account or its controller sends `close` and `reopen`, and only the controller the others. */
export interface StatusChange {
  type: "change_account";
  account: string;
  change: "freeze" | "unfreeze" | "close" | "reopen";
}

/** What `executeOrder` can send. */
export type Order = Transfer | Payment | Hold | Settlement | StatusChange;

export interface KeySet {
  threshold: number;
  publicKeys: string[];
}

/** What a receipt or an event can have. */
export type Operation =
  | Order
  | { type: "release"; hold: OpenHold }
  | { type: "open_account" | "rotate_key"; publicKey: string }
  | {
      type: "change_account";
      account: string;
      change: "set_keys" | "request_recovery" | "complete_recovery";
      keys: KeySet;
    };

/** The proved terms and outcome of a transaction. */
export interface Receipt {
  /** For a repeated payment id, the transaction that used it first. */
  id: string;
  state: "debited" | "credited" | "applied" | "declined";
  sender: string;
  operation: Operation;
  paymentId?: string;
  debitHeight: number;
  creditHeight?: number;
  /** The time of the block at `debitHeight`, if the proof has it. */
  timestampMs?: number;
  declineReason?: string;
  /** The index of the leg that caused `declineReason`. */
  declinedLeg?: number;
  openedAccount?: string;
  /** Whether another attempt with the payment id executed, and not this call's. */
  isRepeat: boolean;
  /**
   * After a completed recovery, whether the account is frozen now. Open holds keep it so. Absent in a
   * saved receipt, and if the account could not be read.
   */
  isAccountFrozen?: boolean;
}

/**
 * `pending`: the id is unused through `height`. `expired`: it was never used, and its window has
 * ended. `unknown`: no node has the evidence, so the payment may have executed.
 */
export type PaymentStatus =
  | { state: Receipt["state"]; height: number; receipt: Receipt }
  | { state: "pending" | "expired" | "unknown"; height: number; receipt?: undefined };

/** Minor units by currency code. */
export type Balances = Record<string, bigint>;

/** An account's available balances after the finalized block at `height`. */
export interface PastAccount {
  id: string;
  height: number;
  balances: Balances;
  /** What open holds reserve, in addition to `balances`. A gap in the history can hide it. */
  held?: Balances;
}

export interface Account extends PastAccount {
  shard: number;
  /** The only key, or the hash of `keys`, in hexadecimal. */
  publicKey: string;
  keys?: KeySet;
  held: Balances;
  /** The open holds that the account has sent. */
  holds?: OpenHold[];
  isFrozen?: true;
  isClosed?: true;
  recovery?: { publicKey: string; dueHeight: number; dueTimeMs: number };
}

/** A period. Only `untilTimeMs` is exclusive. */
export interface Bounds {
  fromHeight?: number;
  toHeight?: number;
  fromTimeMs?: number;
  untilTimeMs?: number;
}

export interface Period {
  fromHeight: number;
  toHeight: number;
  /** Whether the period extends beyond the latest block, so that it may gain entries. */
  isUnfinished: boolean;
  openingBalances: Balances;
  closingBalances: Balances;
  /** What open holds reserve, in addition to the balances. A gap in the history can hide it. */
  openingHeld?: Balances;
  closingHeld?: Balances;
}

interface HistoryItem {
  cursor: string;
  height: number;
  timestampMs?: number;
  /** The transaction. */
  id: string;
  paymentId?: string;
  /** The index of the leg that moved the money. */
  leg?: number;
}

export interface StatementEntry extends HistoryItem {
  direction: "debit" | "credit";
  counterparty: string;
  currency: string;
  amount: bigint;
  reference: string;
  /** The available balance in `currency` after this entry. */
  balance: bigint;
  holdId?: string;
  /** Only `capture` moved money between accounts. */
  holdEffect?: "reserve" | "release" | "capture";
}

export interface LedgerEvent extends HistoryItem {
  kind:
    | "debit"
    | "credit"
    | "declined"
    | "applied"
    | "account_opened"
    | "key_rotated"
    | "frozen"
    | "unfrozen"
    | "recovery_requested"
    | "recovered"
    | "closed"
    | "reopened"
    | "hold_created"
    | "hold_settled"
    | "hold_voided"
    | "hold_expired"
    | "reserved"
    | "released";
  account: string;
  /** The sender of the transaction. */
  from: string;
  operation: Operation;
  declineReason?: string;
  declinedLeg?: number;
  openedAccount?: string;
  /** For `recovered`: whether `account` is frozen after the block. Absent if no node proves that. */
  isAccountFrozen?: boolean;
  /** The available balance of `account` after a change of it. */
  balance?: bigint;
}

/** The selected events of a finalized block, by shard and in execution order. */
export interface BlockEvents {
  height: number;
  events: LedgerEvent[];
}
