// What has become of a hold, and the holds that an account has co-signed. Statements show both.

import { chain, fetchJson } from "./api.js";

const SCAN_PAGE_SIZE = 1000;

// By hold id, the height through which a statement has shown no end.
const openHeights = new Map();
// The latest result of `listCosignedHolds`.
let cosigned = null;

// Digits 16 to 31 of a transaction id are its sender's number.
export function getSender(transactionId) {
  const number = BigInt(`0x${transactionId.slice(16, 32)}`);
  return `BP${String(98n - ((number * 100n) % 97n)).padStart(2, "0")}-${number}`;
}

async function* readEntries(account, range) {
  let cursor;
  do {
    const page = await fetchJson(`accounts/${account}/statement`, { min_height: chain.height, limit: SCAN_PAGE_SIZE, ...range, cursor });
    yield* page.entries;
    cursor = page.next_cursor;
  } while (cursor);
}

const fetchTransaction = (id) => fetchJson(`transactions/${id}`, { min_height: chain.height });

function ignoreForbidden(error) {
  if (error.code !== "forbidden") throw error;
}

async function findEndInStatement(account, { id, debit_height, height }) {
  const fromHeight = openHeights.get(id) ?? debit_height;
  for await (const entry of readEntries(account, { from_height: fromHeight, to_height: Math.max(height, fromHeight) })) {
    if (entry.hold_id === id && entry.hold_effect === "release") return { end: await fetchTransaction(entry.id) };
  }
  openHeights.set(id, Math.max(height, fromHeight));
  return { isOpen: true };
}

// Returns whether the applied `hold` `isOpen`, or the transaction that is its `end`, or the `cause` of
// knowing neither. Its end releases each leg in the statement of the debited account.
export async function findHoldOutcome(hold) {
  const sender = await fetchJson(`accounts/${getSender(hold.id)}`, { min_height: chain.height }).catch(ignoreForbidden);
  if (sender?.holds?.some(({ id }) => id === hold.id)) return { isOpen: true };
  try {
    for (const account of new Set(hold.operation.legs.map((leg) => leg.from))) {
      const outcome = await findEndInStatement(account, { ...hold, height: sender?.height ?? hold.height }).catch(ignoreForbidden);
      if (outcome) return outcome;
    }
    return { cause: "The access token covers no account that the hold debits." };
  } catch (error) {
    if (!["not_retained", "history_unavailable"].includes(error.code)) throw error;
    return { cause: error.message, hasEnded: Boolean(sender) };
  }
}

// Reads the statement backward until the holds explain the held amounts.
async function scanCosignedHolds({ id, height, held = {}, holds = [] }) {
  const sumAmounts = (amounts) => amounts.reduce((sum, amount) => sum + BigInt(amount), 0n);
  const ownDebits = holds.flatMap((hold) => hold.legs).filter((leg) => leg.from === id);
  let unlistedAmount = sumAmounts(Object.values(held)) - sumAmounts(ownDebits.map((leg) => leg.amount));
  if (unlistedAmount <= 0n) return [];
  const [openIds, endedIds] = [new Set(), new Set()];
  for await (const { hold_id, hold_effect, amount } of readEntries(id, { to_height: height, order: "descending" })) {
    if (!hold_id || getSender(hold_id) === id || endedIds.has(hold_id)) continue;
    (hold_effect === "reserve" ? openIds : endedIds).add(hold_id);
    if (hold_effect === "reserve" && (unlistedAmount -= BigInt(amount)) <= 0n) break;
  }
  const responses = await Promise.all([...openIds].reverse().map(fetchTransaction));
  return responses.map((response) => ({ ...response.operation, id: response.id }));
}

async function hasHoldEntries(account, range) {
  for await (const entry of readEntries(account, range)) if (entry.hold_id) return true;
  return false;
}

// Returns the open holds of other senders that debit `account`, oldest first. A refresh reads only new entries.
export async function listCosignedHolds(account) {
  const { id, height } = account;
  const known = cosigned?.id === id && cosigned.holds.length && cosigned.height <= height ? cosigned : null;
  const isUnchanged = known && !(await hasHoldEntries(id, { from_height: Math.min(known.height + 1, height), to_height: height }));
  const holds = isUnchanged ? known.holds : await scanCosignedHolds(account);
  cosigned = { id, height, holds };
  return holds;
}
