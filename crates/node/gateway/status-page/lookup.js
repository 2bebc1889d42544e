// Look-ups of an account, a transaction, or a sender's payment id.

import { chain, fetchJson } from "./api.js";
import { formatPaymentId } from "./check_digits.js";
import { createElement, createUserText, formatAmount, formatTime, getElement } from "./format.js";
import { findHoldOutcome, getSender, listCosignedHolds } from "./holds.js";

const STATEMENT_PAGE_SIZE = 10;
const DAY_MS = 86_400_000;
const REFRESH_INTERVAL_MS = 2000;
// A result is marked as stale once its refresh has taken this long.
const MAX_REFRESH_MS = 5000;
const UNCHECKED_TRANSACTION_ID_LENGTH = 96;
const ACCOUNT_PATTERN = /^BP\d\d-\d+$/i;
const TRANSACTION_PATTERN = /^[0-9a-f]{96}([0-9a-f]{8})?$/i;
const PAYMENT_PATTERN = /^(?:(BP\d\d-\d+)[\s/]+)?((?:[0-9a-f-]{36}|[0-9a-z]{26})(?:\.[0-9a-z]*)?)$/i;
const SENDER_CHECK_DIGITS_PATTERN = /\.[0-9a-f]{8}$/i;

const STATE_DESCRIPTIONS = {
  pending: "Pending: not executed so far",
  debited: "Debited: the credit will follow",
  credited: "Paid: the debit and the credit are final",
  applied: "Applied",
  declined: "Declined: no money moved",
  expired: "Expired: this transaction never executed and never can. Another one may have made the same payment, or still may",
  unknown: "Unknown: no node retains this part of the history, so it may have executed. Use an archive's status page",
};
// These errors are answers about the id, like a result. Each maps to whether it is final.
const ANSWER_FINALITY = { account_not_found: false, transaction_not_found: false, malformed_request: true };
const OPERATION_NAMES = { transfer: "Transfer", payment: "Payment", hold: "Hold", settle: "Settlement or void of a hold", release: "Release of an expired hold", open_account: "Account opening", rotate_key: "Key rotation" };

const CHANGE_NAMES = {
  set_keys: "Key change",
  freeze: "Freeze",
  unfreeze: "Unfreeze",
  request_recovery: "Recovery request",
  complete_recovery: "Recovery",
  close: "Closure",
  reopen: "Reopening",
};

const HOLD_PREFIXES = { reserve: "held for ", release: "end of hold for " };

let lookupCount = 0;

const createLink = (id, text = id) => id && createElement("a", [text], { href: `#${id}` });
const createMessage = (text, className) => createElement("p", [text], { className });
const describeInvalidId = (text) => ({ summary: createMessage(text, "error"), isFinal: true });

function createFieldList(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== undefined);
  const items = entries.map(([name, value]) => [createElement("dt", [name]), createElement("dd", [value])]);
  return createElement("dl", items.flat());
}

const describePaymentId = ({ id, payment_id }) => payment_id && formatPaymentId(getSender(id), payment_id);

function describeLeg({ from, to, amount, currency }, index, settledAmount) {
  const text = settledAmount ? `${formatAmount(settledAmount, currency)} of the held ${formatAmount(amount, currency)}` : formatAmount(amount, currency);
  return [`Leg ${index}`, createElement("span", [text, " from ", createLink(from), " to ", createLink(to)])];
}

function describeKeys(keys) {
  const lines = keys && [`${keys.threshold} of these must sign:`, ...keys.public_keys];
  return lines && createElement("div", lines.map((line) => createElement("div", [line])));
}

function describeAccountStatus({ is_frozen, is_closed }) {
  const flags = [is_frozen && "Frozen: it receives, but cannot pay", is_closed && "Closed: do not pay it"].filter(Boolean);
  return flags.length ? createElement("span", [flags.join(". ")], { className: "error" }) : undefined;
}

// Returns what each leg pays if `operation` ends a hold.
const listPaidAmounts = ({ type, hold, amounts }) => (type === "release" ? hold.legs.map(() => "0") : amounts);

function describeHoldState({ isOpen, end, cause, hasEnded }) {
  if (isOpen) return "Open: the amounts are held, and nothing is paid so far";
  if (!end) return `${hasEnded ? "Ended, but it is unknown what it paid" : "Created, but it is unknown whether it is still open"}. ${cause}`;
  const { type, hold, amounts } = end.operation;
  if (type === "release") return "Expired: nothing was paid, and the amounts were released";
  if (amounts.every((amount) => amount === "0")) return "Voided: nothing was paid, and the amounts were released";
  return hold.legs.every((leg, index) => leg.amount === amounts[index]) ? "Settled in full" : "Settled in part: the rest was released";
}

// Each `describe` function of an id returns its `summary` element, and whether that `isFinal`.
async function describeTransaction(response) {
  const operation = response.operation ?? {};
  const outcome = operation.type === "hold" && response.state === "applied" ? await findHoldOutcome(response) : null;
  const paidAmounts = listPaidAmounts(outcome?.end?.operation ?? operation);
  // A settlement and a release repeat the terms of their hold.
  const terms = operation.hold ?? operation;
  const summary = createFieldList({
    State: outcome ? describeHoldState(outcome) : STATE_DESCRIPTIONS[response.state],
    "Ended by": createLink(outcome?.end?.id),
    "Ended at": formatTime(outcome?.end?.timestamp_ms),
    "Decline reason": response.decline_reason?.replaceAll("_", " "),
    "Declined leg": response.declined_leg,
    Type: OPERATION_NAMES[operation.type] ?? CHANGE_NAMES[operation.change],
    Time: formatTime(response.timestamp_ms),
    [operation.type === "release" ? "Account" : "Sender"]: createLink(getSender(response.id)),
    Hold: createLink(operation.hold?.id),
    Recipient: createLink(operation.to),
    "Changed account": createLink(operation.account),
    "New keys": describeKeys(operation.keys),
    "Opened account": createLink(response.opened_account),
    Amount: operation.amount && formatAmount(operation.amount, operation.currency),
    ...Object.fromEntries((terms.legs ?? []).map((leg, index) => describeLeg(leg, index, paidAmounts?.[index]))),
    Settler: createLink(terms.settler),
    Expires: formatTime(terms.expires_at_ms),
    "Valid until": formatTime(operation.valid_until_ms),
    Reference: terms.reference && createUserText(terms.reference),
    "Payment id": describePaymentId(response),
    "Transaction id": response.id,
    "Executed at height": response.debit_height,
    "Credited at height": response.credit_height,
    "As of height": response.height,
  });
  return { summary, isFinal: outcome ? Boolean(outcome.end) : !["pending", "debited", "unknown"].includes(response.state) };
}

async function describeTransactionId(id) {
  const response = await fetchJson(`transactions/${id}`, { min_height: chain.height });
  if (response.debit_height || id.length > UNCHECKED_TRANSACTION_ID_LENGTH) return describeTransaction(response);
  // The response's id has check digits, which would make a mistyped id look verified.
  const text = `Unknown: nothing is recorded under this id through height ${response.height}. It has no check digits, so it may be mistyped. Check the id.`;
  return { summary: createMessage(text, "secondary"), isFinal: false };
}

async function describePayment(sender, paymentId) {
  if (!sender) return describeInvalidId(`A payment id belongs to its sender. Enter both, such as BP95-1 ${paymentId}`);
  const response = await fetchJson(`accounts/${sender}/payments/${paymentId}`, { min_height: chain.height });
  if (response.id) return describeTransaction(response);
  const { from, height } = response;
  // A mistyped payment id is unused too, so that must not read as a permission to pay again.
  const state = SENDER_CHECK_DIGITS_PATTERN.test(paymentId) || response.state === "unknown" ? response.state : "unchecked";
  const text = {
    pending: `Pending: ${from} has not used this payment id through height ${height}. The payment may be in flight, so repeat it only with this id.`,
    expired: `Expired: ${from} never used this payment id, and never can. Its successor may have made the payment.`,
    unchecked: `Unknown: this id has no check digits that cover the sender, and nothing is recorded under it for ${from} through height ${height}. The payment may have executed under another id or sender. Check the id and the sender.`,
    unknown: `${STATE_DESCRIPTIONS.unknown}.`,
  }[state];
  return { summary: createMessage(text, "secondary"), isFinal: response.state === "expired" };
}

function describeEntry(entry) {
  const isDebit = entry.direction === "debit";
  const createAmount = (sign, amount) =>
    createElement("span", [sign + formatAmount(amount, entry.currency)], { className: "amount" });
  return {
    Time: formatTime(entry.timestamp_ms) ?? "–",
    Height: entry.height,
    Counterparty: createElement("span", [HOLD_PREFIXES[entry.hold_effect] ?? (isDebit ? "to " : "from "), createLink(entry.counterparty)]),
    Amount: createAmount(isDebit ? "−" : "+", entry.amount),
    Balance: createAmount("", entry.balance),
    Reference: createUserText(entry.reference),
    "Payment id": createLink(entry.id, describePaymentId(entry) ?? "none"),
  };
}

function appendEntry(table, entry) {
  const cells = Object.entries(describeEntry(entry));
  if (!table.tHead) table.createTHead().append(createElement("tr", cells.map(([title]) => createElement("th", [title]))));
  const row = table.tBodies[0].insertRow();
  for (const [title, content] of cells) row.appendChild(createElement("td", [content])).dataset.title = title;
}

function createTransferList(id, height, untilTimeMs) {
  const table = createElement("table", [createElement("caption", [`Transfers, newest first, loaded at height ${height}`]), createElement("tbody", [])]);
  const footer = createElement("div", []);
  const button = createElement("button", ["Show older transfers"], { onclick: appendPage });
  let cursor;
  async function appendPage() {
    footer.replaceChildren(createMessage("Loading…", "muted"));
    try {
      // A page of the API may be short or empty.
      let limit = STATEMENT_PAGE_SIZE;
      do {
        const parameters = { min_height: chain.height, to_height: height, until_time_ms: untilTimeMs, order: "descending", limit, cursor };
        const page = await fetchJson(`accounts/${id}/statement`, parameters);
        for (const entry of page.entries) appendEntry(table, entry);
        [cursor, limit] = [page.next_cursor, limit - page.entries.length];
      } while (cursor && limit > 0);
      footer.replaceChildren(cursor ? button : createMessage(table.tHead ? "No older transfers." : "No transfers.", "muted"));
    } catch (error) {
      const message = createMessage(`The list is incomplete. ${error.message}`, "error");
      footer.replaceChildren(message, ...(error.code === "not_retained" ? [] : [button]));
    }
  }
  appendPage();
  return createElement("div", [table, footer]);
}

function createStatement(id, height) {
  // The history entry keeps the date, for a return from another look-up.
  const dateInput = createElement("input", [], { type: "date", value: history.state?.throughDate ?? "" });
  const createList = () => createTransferList(id, height, dateInput.value ? Math.max(0, dateInput.valueAsNumber + DAY_MS) : undefined);
  let list = createList();
  dateInput.onchange = () => {
    history.replaceState({ throughDate: dateInput.value }, "");
    const next = createList();
    list.replaceWith(next);
    list = next;
  };
  return createElement("div", [createElement("label", ["Through (UTC) ", dateInput]), list]);
}

async function describeAccount(id) {
  const account = await fetchJson(`accounts/${id}`, { min_height: chain.height });
  const { keys, recovery } = account;
  const balances = Object.entries(account.balances).map(([code, amount]) => formatAmount(amount, code));
  const held = Object.entries(account.held ?? {}).filter(([, amount]) => amount !== "0");
  const describeHold = (hold) => createElement("div", [createLink(hold.id, `Until ${formatTime(hold.expires_at_ms)}`), ` with settler ${hold.settler}`]);
  // The balances remain useful without the history.
  const cosignedHolds = await listCosignedHolds(account).then(
    (holds) => holds.map(describeHold),
    (error) => [createMessage(`The list is incomplete. ${error.message}`, "error")],
  );
  const summary = createFieldList({
    Account: `${account.id} on shard ${account.shard}`,
    Balances: createElement("div", balances.map((balance) => createElement("div", [balance]))),
    "Held in addition": held.length ? createElement("div", held.map(([code, amount]) => createElement("div", [formatAmount(amount, code)]))) : undefined,
    "Open holds": account.holds && createElement("div", account.holds.map(describeHold)),
    "Co-signed holds": cosignedHolds.length ? createElement("div", cosignedHolds) : undefined,
    Status: describeAccountStatus(account),
    "Recovery requested": recovery && `To ${recovery.public_key}, due at height ${recovery.due_height} and ${formatTime(recovery.due_time_ms)}`,
    "Public key": keys ? undefined : account.public_key,
    Keys: describeKeys(keys),
    "As of height": account.height,
  });
  return { summary, isFinal: false, account };
}

async function describeId(id) {
  chain.currencies = (await fetchJson("currencies", { min_height: chain.height })).currencies;
  if (ACCOUNT_PATTERN.test(id)) return describeAccount(id);
  if (PAYMENT_PATTERN.test(id)) return describePayment(...id.match(PAYMENT_PATTERN).slice(1));
  if (TRANSACTION_PATTERN.test(id)) return describeTransactionId(id);
  return describeInvalidId("Expected a transaction id of 104 hexadecimal digits, an account such as BP95-1, or a sender and its payment id.");
}

// Never rejects. The result `hasFailed` if the node gave no answer about `id`.
function fetchLookup(id) {
  return describeId(id).catch(({ message, code }) => ({
    summary: createMessage(message, "error"),
    isFinal: ANSWER_FINALITY[code] ?? false,
    hasFailed: !(code in ANSWER_FINALITY),
  }));
}

// Returns a function that tells whether a later state of `listedAccount` has newer transfers. Equal
// balances do not exclude them.
function createTransferCheck(listedAccount) {
  let checkedHeight = listedAccount.height;
  return async ({ id, height, balances }) => {
    if (JSON.stringify(balances) !== JSON.stringify(listedAccount.balances)) return true;
    if (height <= checkedHeight) return false;
    const range = { min_height: height, from_height: checkedHeight + 1, to_height: height, limit: 1 };
    let cursor;
    do {
      const page = await fetchJson(`accounts/${id}/statement`, { ...range, cursor });
      if (page.entries.length) return true;
      cursor = page.next_cursor;
    } while (cursor);
    checkedHeight = height;
    return false;
  };
}

// Unchanged fields keep their nodes, so that a selection of them survives. Returns the visible element.
function updateSummary(current, next) {
  if (current.isEqualNode(next)) return current;
  if (!current.matches("dl") || current.children.length !== next.children.length) {
    current.replaceWith(next);
    return next;
  }
  [...next.children].forEach((field, index) => {
    if (!field.isEqualNode(current.children[index])) current.children[index].replaceWith(field);
  });
  return current;
}

// The style sheet dims a result that can change while its refresh fails or the node's figures are stale.
function markLookup({ canChange, isOverdue = false }) {
  const { classList } = getElement("lookup-result").parentElement;
  classList.toggle("changeable", canChange);
  classList.toggle("overdue", isOverdue);
}

// Shows the result for `id`, and refreshes it until it is final or another look-up starts.
async function showLookup(id) {
  const [lookupNumber, result] = [++lookupCount, getElement("lookup-result")];
  const isCurrent = () => lookupNumber === lookupCount;
  getElement("lookup-input").value = id;
  markLookup({ canChange: false });
  if (!id) return result.replaceChildren();
  let summary = createMessage("Looking up…", "muted");
  const scrollToResult = () => result.parentElement.scrollIntoView({ block: "nearest" });
  result.replaceChildren(summary);
  scrollToResult();
  // The statement reloads only on request, because its reader may have opened older pages.
  const button = createElement("button", ["Show newer transfers"], { onclick: () => (history.replaceState(null, ""), showLookup(id)) });
  let [hasAnswer, hasNewerTransfers] = [false, null];
  const markOverdue = () => isCurrent() && markLookup({ canChange: hasAnswer, isOverdue: true });
  for (let isFirst = true; isCurrent(); isFirst = false) {
    const timer = setTimeout(markOverdue, MAX_REFRESH_MS);
    const lookup = await fetchLookup(id);
    const { account } = lookup;
    const needsCheck = account && hasNewerTransfers && !button.isConnected;
    let isOverdue = Boolean(lookup.hasFailed);
    const handleCheckFailure = () => void (isOverdue = true);
    const offersReload = needsCheck && (await hasNewerTransfers(account).catch(handleCheckFailure));
    clearTimeout(timer);
    if (!isCurrent()) return;
    // A failure leaves the previous answer, with its height.
    if (!lookup.hasFailed || !hasAnswer) summary = updateSummary(summary, lookup.summary);
    hasAnswer ||= !lookup.hasFailed;
    markLookup({ canChange: hasAnswer && !lookup.isFinal, isOverdue });
    if (offersReload) summary.after(button);
    if (account && !hasNewerTransfers) {
      result.append(createStatement(id, account.height));
      hasNewerTransfers = createTransferCheck(account);
    }
    if (isFirst) scrollToResult();
    if (lookup.isFinal) return;
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

export function enableLookups() {
  // Unlike decodeURIComponent, URLSearchParams accepts a stray percent sign.
  const showFragment = () => showLookup(new URLSearchParams(`id=${location.hash.slice(1)}`).get("id"));
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${encodeURIComponent(getElement("lookup-input").value.trim())}`);
    showFragment();
  });
  window.addEventListener("hashchange", showFragment);
  showFragment();
}
