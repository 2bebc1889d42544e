/** Waits for the calls of the addon, which run on its own thread, and converts its errors. */

import {
  AbortError,
  BasaltError,
  ChainRestartedError,
  InvalidArgumentError,
  NotAcceptedError,
  OutcomeUnknownError,
  PaymentConflictError,
  ProofError,
  RejectedError,
  UnavailableError,
} from "./errors";
import { parseJson } from "./json";
import type { Signer } from "./keys";
import type { Call } from "./native";

/** The error for each kind of the addon's `Failure`. */
const ERROR_CLASSES: Record<string, new (message: string) => BasaltError> = {
  value: InvalidArgumentError,
  file: InvalidArgumentError,
  rejected: RejectedError,
  payment_conflict: PaymentConflictError,
  not_accepted: NotAcceptedError,
  unavailable: UnavailableError,
  chain_restarted: ChainRestartedError,
  proof: ProofError,
};

function convertError(error: Error & { code?: string }): BasaltError {
  if (error instanceof BasaltError) return error;
  // Only a failure and a panic have this code. The others are arguments of a wrong type.
  if (error.code !== "GenericFailure") return new InvalidArgumentError(error.message);
  if (!error.message.startsWith("{")) return new OutcomeUnknownError(error.message);
  type Failure = { kind: string; message: string; isTemporary?: boolean };
  const { kind, message, isTemporary, ...fields } = parseJson<Failure>(error.message);
  const converted = new (ERROR_CLASSES[kind] ?? OutcomeUnknownError)(message);
  return Object.assign(converted, fields, { isRetryable: isTemporary ?? converted.isRetryable });
}

/** Returns the result of `access`, which calls the addon, or throws a `BasaltError`. */
export function callAddon<T>(access: () => T): T {
  try {
    return access();
  } catch (error) {
    throw convertError(error as Error);
  }
}

export function checkSignal(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw new AbortError("the call was aborted", { cause: signal.reason });
}

/** The calls on one signal share a listener, because Node.js reports over ten as a leak. */
const callbacksBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function notifyCallbacks(this: AbortSignal): void {
  for (const callback of callbacksBySignal.get(this) ?? []) callback();
}

/** Calls `callback` when `signal` aborts, until the returned function is called. */
function subscribeToAbort(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = callbacksBySignal.get(signal) ?? new Set();
  callbacksBySignal.set(signal, callbacks.add(callback));
  if (callbacks.size === 1) signal.addEventListener("abort", notifyCallbacks);
  return () => {
    callbacks.delete(callback);
    if (callbacks.size === 0) signal.removeEventListener("abort", notifyCallbacks);
  };
}

/** Runs a call, signs its messages with `signers`, and returns the JSON of its result. */
export async function runCall(
  createCall: () => Call,
  signal: AbortSignal | undefined,
  signers: readonly Signer[] = [],
): Promise<string> {
  checkSignal(signal);
  const call = callAddon(createCall);
  let resume = () => {};
  const onProgress = () => resume();
  const unsubscribe = signal && subscribeToAbort(signal, onProgress);
  try {
    callAddon(() => call.start(onProgress));
    // The loop does not wait for a signer, so that one that hangs delays no abort or deadline.
    let signing: Promise<void> | undefined;
    let signingFailure: { error: unknown } | undefined;
    for (;;) {
      checkSignal(signal);
      if (signingFailure) throw signingFailure.error;
      const text = callAddon(() => call.takeResult());
      if (text !== null) return text;
      const request = signing ? null : callAddon(() => call.takeMessages());
      if (request) {
        signing = signMessages(call, signers, request.publicKey, request.messages)
          .catch((error) => {
            signingFailure = { error };
          })
          .finally(() => {
            signing = undefined;
            resume();
          });
      }
      // A signer may have aborted the signal.
      checkSignal(signal);
      await new Promise<void>((resolve) => {
        resume = resolve;
      });
    }
  } finally {
    unsubscribe?.();
    call.cancel();
  }
}

async function signMessages(
  call: Call,
  signers: readonly Signer[],
  publicKey: Uint8Array,
  messages: Uint8Array[],
): Promise<void> {
  const signer = signers.find((one) => Buffer.compare(one.publicKey, publicKey) === 0);
  if (!signer) throw new InvalidArgumentError("the signer's publicKey changed during the call");
  const signatures = await signer.signMessages(messages);
  callAddon(() => call.sendSignatures(signatures));
}
