/** Errors, classified by what they imply for a payment. */

import type { Receipt } from "./types";

export abstract class BasaltError extends Error {
  override readonly name: string = this.constructor.name;
  /** Whether to repeat the call. That is safe with the same `paymentId`, and never with a new one. */
  abstract readonly isRetryable: boolean;
}

/** An argument or a file that it names is unusable. Nothing was sent. */
export class InvalidArgumentError extends BasaltError {
  readonly isRetryable = false;
}

/** The operation had no effect. For a decline, `message` is the reason. */
export class RejectedError extends BasaltError {
  readonly isRetryable = false;
  /** The proved decline, or the transaction that has used the payment id. */
  readonly receipt?: Receipt;
}

/** The sender has used the payment id with other terms, which `receipt` has. */
export class PaymentConflictError extends RejectedError {}

/** This call's transaction is proved never to execute. */
export class NotAcceptedError extends BasaltError {
  readonly isRetryable = true;
}

/** The transaction may have executed. A panic of the SDK also gives this error. */
export class OutcomeUnknownError extends BasaltError {
  /** False only if every node has answered `forbidden`, which a repeat with this token gets too. */
  readonly isRetryable: boolean = true;
  /** A node's last error code. `unauthenticated` and `forbidden` need another token first. */
  readonly code?: string;
}

/** The call's `signal` was aborted, with the reason `cause`. A payment may still execute. */
export class AbortError extends BasaltError {
  readonly isRetryable = true;
}

/** No node gave a valid answer to a read. */
export class UnavailableError extends BasaltError {
  /** Whether the cause may end by itself. */
  readonly isRetryable: boolean = true;
  /** The most specific error code that a node gave, such as `forbidden` or `not_retained`. */
  readonly code?: string;
  /** The heights that a node has named with the code `not_retained`. */
  readonly missingHeights?: { first: number; last: number };
}

/** The chain has restarted from a backup. Reconcile, accept the restart, and use a new client. */
export class ChainRestartedError extends BasaltError {
  readonly isRetryable = false;
  /** The last height that the restarted chain has kept. */
  readonly height: number = 0;
}

/** A saved receipt is malformed or fails verification. */
export class ProofError extends BasaltError {
  readonly isRetryable = false;
}
